//! An overloaded worker refuses new flows, and so saves the cost of all their later packets too.

use super::Engine;
use crate::{Event, NetworkFunction, Side};

/// One new flow in so many is let in all the same. Refusing cannot end an overload that junk or live flows cause, and
/// would then shut everyone out for as long as that lasts.
const ALWAYS_ADMITTED: u32 = 16;

#[derive(Default)]
pub(super) struct Refusal {
    is_on: bool,
    since_admitted: u32,
}

impl Refusal {
    /// Whether to drop a packet that belongs to no live flow.
    #[inline]
    pub fn refuses(&mut self) -> bool {
        self.is_on && {
            self.since_admitted = (self.since_admitted + 1) % ALWAYS_ADMITTED;
            self.since_admitted != 0
        }
    }
}

impl<F: NetworkFunction> Engine<F> {
    /// Says whether the worker is too busy to open flows.
    pub fn refuse_new_flows(&mut self, is_on: bool) {
        self.refusal.is_on = is_on;
    }

    /// If it is, drops those packets from the wire that are plainly new flows, whoever owns them. Every flow that enters here
    /// adds to this worker's load, and its owner may well have room for it.
    #[inline]
    pub fn refuse_early(&mut self, packets: &mut Vec<(Side, &[u8])>) {
        if self.refusal.is_on {
            let before = packets.len();
            packets.retain(|&(side, packet)| {
                !(self.function.opens_flow(side, packet) && self.refusal.refuses())
            });
            self.events.add(Event::DropOverloaded, before - packets.len());
        }
    }
}
