//! An overloaded worker refuses new flows, and so saves the cost of all their later packets too.
//!
//! A flow loads three workers: where it enters, its owner and its backup. So each of them can have it refused.

use std::time::Duration;

use super::Engine;
use crate::{Event, NetworkFunction, ShardId, Side, Time};

/// One new flow in so many is let through all the same. Refusing cannot end an overload that junk or live flows cause, and
/// would then shut everyone out for as long as that lasts.
const ALWAYS_ADMITTED: u32 = 64;
/// How long an owner refuses new flows after a backup has said that it is behind. That is a few of such a worker's rounds.
const BACKUP_SPARED_FOR: Duration = Duration::from_millis(10);

/// How busy a worker is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Load {
    /// It has room for more.
    #[default]
    Bearable,
    /// It keeps up only by refusing new flows: those of its own shards, and any that it can tell before it hands them off.
    Full,
    /// Even so it has a backlog, and asks the owners of the shards that it backs up to refuse them too.
    Behind,
}

#[derive(Default)]
pub(super) struct Refusal {
    pub load: Load,
    since_admitted: u32,
}

impl Refusal {
    /// Whether to refuse a new flow for which there is no room.
    #[inline]
    pub fn refuses(&mut self) -> bool {
        self.since_admitted = (self.since_admitted + 1) % ALWAYS_ADMITTED;
        self.since_admitted != 0
    }
}

impl<F: NetworkFunction> Engine<F> {
    /// Says how busy the worker is, until the next call.
    pub fn set_load(&mut self, load: Load) {
        self.refusal.load = load;
    }

    /// If it is too busy, drops those packets from the wire that are plainly new flows, whoever owns them.
    #[inline]
    pub fn refuse_early(&mut self, packets: &mut Vec<(Side, &[u8])>) {
        if self.refusal.load != Load::Bearable {
            let before = packets.len();
            packets.retain(|&(side, packet)| {
                !(self.function.opens_flow(side, packet) && self.refusal.refuses())
            });
            self.events.add(Event::DropOverloaded, before - packets.len());
        }
    }

    pub(super) fn spare_backup(&mut self, now: Time, shard: ShardId) {
        self.shards[shard.index()].refuses_until = now + BACKUP_SPARED_FOR;
    }
}
