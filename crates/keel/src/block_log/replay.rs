//! Sends delivered events again if the collector may have died without reading them.
//!
//! A collector's kernel goes on acknowledging while its program hangs, until its buffer is full. If the program is then
//! killed, the kernel resets the connection, where it would close one with nothing unread. So after any end but a close,
//! as many events as such a buffer can hold are sent again.

use std::collections::VecDeque;

use keel_functions::BlockEvent;

/// Linux lets a socket's buffer grow to 6 MB, which is this many events.
const KEPT: usize = 300_000;

#[derive(Default)]
pub(super) struct Replay {
    /// The newest that were delivered, oldest first.
    kept: VecDeque<BlockEvent>,
    /// So many of the oldest are of connections that failed,
    doubtful: usize,
    /// and so many of those have yet to be sent on this one.
    owed: usize,
}

impl Replay {
    pub fn handle_delivery(&mut self, event: BlockEvent) {
        if self.kept.len() == KEPT {
            self.kept.pop_front();
            (self.doubtful, self.owed) = (self.doubtful.saturating_sub(1), self.owed.saturating_sub(1));
        }
        self.kept.push_back(event);
    }

    /// All that was owed has been sent and acknowledged, so it is now like any other event of this connection.
    pub fn handle_all_acknowledged(&mut self) {
        if self.owed == 0 {
            self.doubtful = 0;
        }
    }

    /// `was_closed` if the collector closed the connection, and so had read all that it had acknowledged.
    pub fn handle_end(&mut self, was_closed: bool) {
        if was_closed {
            self.kept.truncate(self.doubtful);
        }
        (self.doubtful, self.owed) = (self.kept.len(), self.kept.len());
    }

    /// The newest that are owed, since those are the likeliest to be lost, and the last to be pushed out.
    pub fn take(&mut self, most: usize) -> impl Iterator<Item = BlockEvent> {
        let end = self.owed;
        self.owed = end.saturating_sub(most);
        self.kept.range(self.owed..end).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_log::fixtures::event;

    #[test]
    fn only_a_close_after_they_were_acknowledged_ends_the_doubt_about_events() {
        let [one, two, three] = [1, 2, 3].map(|number| event(number).1.event().unwrap());
        let mut replay = Replay::default();
        [one, two].into_iter().for_each(|it| replay.handle_delivery(it));
        assert!(replay.take(9).eq([]));
        replay.handle_end(false);
        assert!(replay.take(1).eq([two]));
        replay.handle_all_acknowledged();
        replay.handle_delivery(three);
        replay.handle_end(true);
        assert!(replay.take(9).eq([one, two]));
        replay.handle_all_acknowledged();
        replay.handle_end(true);
        assert!(replay.take(9).eq([]));
    }
}
