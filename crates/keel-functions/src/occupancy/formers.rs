//! The records of [former](crate::former) connections, counted against the side that opened their successors.

use keel_state::Side;

use super::counts::Counts;
use crate::{Flow, Layout, SubscriberId};

#[derive(Default)]
pub(crate) struct Formers {
    own: Counts,
    inbound: usize,
}

impl Formers {
    /// Those of the flows that a subscriber opened.
    #[inline]
    pub fn of(&self, subscriber: SubscriberId) -> u32 {
        self.own.of([subscriber.to_bits()])
    }

    /// Those of all flows from outside.
    pub fn inbound(&self) -> usize {
        self.inbound
    }

    /// Counts a record in, with a `step` of 1, or out, with -1.
    #[cold]
    pub(super) fn count<L: Layout>(&mut self, former: &Flow<L>, step: i32) {
        match former.opener() {
            Side::Inside => _ = self.own.add([former.subscriber().to_bits()], step),
            Side::Outside => self.inbound = self.inbound.strict_add_signed(step as isize),
        }
    }
}
