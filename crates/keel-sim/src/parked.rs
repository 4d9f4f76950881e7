//! A parked packet of mixed or bulk traffic, between the gate that released its headers and the wire.
//!
//! From the first of those moments it may leave, so its judge holds it to every promise then, as if it had.

use keel_state::Side;

use crate::scene::Scene;
use crate::{Nanos, Promise, Verdict, broken};

pub struct Approved {
    pub side: Side,
    /// The rewritten headers, and the payload that was sent.
    pub bytes: Vec<u8>,
    pub judged_at: Nanos,
}

impl Approved {
    pub fn new(side: Side, headers: &[u8], sent: &[u8], judged_at: Nanos) -> Self {
        Self { side, bytes: [headers, sent.get(headers.len()..).unwrap_or_default()].concat(), judged_at }
    }

    /// It leaves from where it was parked.
    pub fn leave(self, side: Side, bytes: &[u8], scene: &Scene<'_>) -> Verdict {
        if (side, bytes) != (self.side, &self.bytes) {
            let due = format!("{:?} as {:02x?}", self.side, self.bytes);
            broken(Promise::Survival, format!("a parked packet came out {side:?} as {bytes:02x?}, not {due}"))
        } else if scene.now - self.judged_at > scene.timeline.longest_hold() {
            broken(
                Promise::FailClosed,
                format!("a packet left after it was parked for too long: {bytes:02x?}"),
            )
        } else {
            Ok(())
        }
    }
}
