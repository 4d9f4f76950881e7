//! Verdicts that wait for the wire to be flushed.
//!
//! The link sends a train as soon as it is full. A verdict in it could then let its packet overtake one that was released
//! earlier, and is still waiting for the wire here.

use keel_memory::append;
use keel_state::{Member, WorkerNumber};

/// Neighbours for one worker go to the link together, up to so many bytes. As much of a datagram may then stay empty.
const TOGETHER: usize = 256;

#[derive(Default)]
pub(super) struct Verdicts {
    groups: Vec<Group>,
    bytes: Vec<u8>,
}

struct Group {
    to: Member,
    worker: WorkerNumber,
    count: usize,
    len: usize,
}

impl Verdicts {
    #[inline(always)]
    pub fn push(&mut self, to: Member, worker: WorkerNumber, head: &[u8], body: &[u8]) {
        let len = append(&mut self.bytes, head, body).len();
        match self.groups.last_mut() {
            Some(last) if last.to == to && last.worker == worker && last.len + len <= TOGETHER => {
                (last.count, last.len) = (last.count + 1, last.len + len)
            }
            _ => self.groups.push(Group { to, worker, count: 1, len }),
        }
    }

    /// Gives them all to `send`, oldest first, each group with the number of its verdicts.
    pub fn drain(&mut self, mut send: impl FnMut(Member, WorkerNumber, usize, &[u8])) {
        let mut rest = &self.bytes[..];
        for Group { to, worker, count, len } in self.groups.drain(..) {
            send(to, worker, count, rest.split_off(..len).expect("each group has its bytes"));
        }
        self.bytes.clear();
    }
}
