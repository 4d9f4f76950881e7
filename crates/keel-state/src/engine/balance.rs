//! Every packet that a worker takes is sent on, still held, or counted as dropped (rule 21).
//!
//! A parked packet counts as being where its headers are, and then its verdict. So the owner's count of a drop is the only one.

use strum::VariantArray;

use super::{Engine, Role};
use crate::{BurstFunction, Event};

impl<F: BurstFunction> Engine<F> {
    /// How many packets have gone to exits, since this node had no routers.
    pub fn sent_to_exits(&self) -> u64 {
        self.detours.sent_to_exits.get()
    }

    /// How many packets have vanished, or have been counted twice. Between any two calls it is zero, unless there is a bug.
    ///
    /// The caller says how many it has `taken` from the wire, stale ones too, and how many it has been given to `transmit`.
    /// The packets that are held are counted one by one.
    pub fn unaccounted(&self, taken: u64, transmitted: u64) -> u64 {
        let mut events = self.events.clone();
        for shard in &self.active {
            if let Role::Owner(owner) = &self.shards[shard.index()].role {
                owner.uncounted().iter().for_each(|&(event, count)| events.add(event, count));
            }
        }
        let sum = |of: &[Event]| of.iter().map(|&event| events.get(event)).sum::<u64>();
        let came = taken + sum(&[Event::PacketsHandedIn, Event::VerdictsReceived, Event::Emitted]);
        let went_on = sum(&[Event::PacketsHandedOff, Event::VerdictsSent, Event::ReportsReleased]);
        let ended = sum(&[Event::PacketsReplaced, Event::PacketsConsumed]);
        let is_drop = |event: &&Event| <&str>::from(**event).starts_with("drop_");
        let dropped = Event::VARIANTS.iter().filter(is_drop).map(|&event| events.get(event));
        let dropped = dropped.chain(self.drops.iter().map(|(_, count)| count)).sum::<u64>();
        let held = (self.held() - self.parking.count()) as u64;
        let consumed = events.get(Event::PacketsConsumed);
        came.abs_diff(transmitted + self.sent_to_exits() + went_on + ended + dropped + held)
            + self.function.consumed().map_or(0, |on_purpose| on_purpose.abs_diff(consumed))
    }
}
