//! What an all-seeing observer remembers, in order to judge each packet that leaves.

use keel_state::{Entry, Epoch};

use crate::Violation;
use crate::function::{Packet, Trail};

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct History {
    /// The longest trails that two nodes have had at one time.
    copied: Vec<Trail>,
    /// The trails that changing packets have carried out since the shard last started afresh, shortest first,
    /// each with the epoch in which it left.
    written: Vec<(Trail, Epoch)>,
    /// The longest that any packet has carried out since then.
    pub released: Trail,
    losses: u32,
    /// Parked packets that have a verdict, and have not left.
    pub approved: Vec<Packet>,
}

impl History {
    /// Takes note that two nodes now have `trail`.
    pub fn note_copied(&mut self, trail: Trail) {
        if !self.was_copied(trail) {
            self.copied.retain(|&shorter| !trail.extends(shorter));
            self.copied.push(trail);
            self.copied.sort();
        }
    }

    pub fn note_afresh(&mut self, losses: u32) {
        (self.written, self.released, self.losses) = (Vec::new(), Trail::default(), losses);
    }

    /// Judges a packet that the owner in `entry` has released.
    pub fn note_released(&mut self, packet: Packet, entry: &Entry) -> Result<(), Violation> {
        let trail = packet.trail;
        if !self.was_copied(trail) {
            return Err(Violation::ReleasedFromOneCopy);
        }
        if entry.losses < self.losses {
            return Ok(());
        }
        // An owner that has been replaced may still let a committed packet go after its successor's, as the
        // network might delay one. So order is demanded within an epoch, and one line of descent across them.
        let forks = !trail.extends(self.released) && !self.released.extends(trail);
        let stale = self.losses == 0 && !trail.extends(packet.floor);
        let repeats =
            |&(other, epoch): &(Trail, Epoch)| other == trail || other > trail && epoch <= entry.epoch;
        if forks || stale || packet.mark != 0 && self.written.iter().any(repeats) {
            return Err(Violation::FlowWentBack);
        }
        if packet.mark != 0 {
            self.written.push((trail, entry.epoch));
            self.written.sort();
        }
        self.released = self.released.max(trail);
        Ok(())
    }

    fn was_copied(&self, trail: Trail) -> bool {
        self.copied.iter().any(|copied| copied.extends(trail))
    }
}
