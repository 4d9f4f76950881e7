//! The records of [former](crate::former) connections, counted against the side that opened their successors.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use keel_state::Side;

use super::footprint::add;
use crate::Flow;

#[derive(Default)]
pub(crate) struct Formers {
    own: BTreeMap<Ipv4Addr, u32>,
    inbound: usize,
}

impl Formers {
    /// Those of the flows that a subscriber opened.
    #[inline]
    pub fn of(&self, subscriber: Ipv4Addr) -> u32 {
        self.own.get(&subscriber).copied().unwrap_or(0)
    }

    /// Those of all flows from outside.
    pub fn inbound(&self) -> usize {
        self.inbound
    }

    /// Counts a record in, with a `step` of 1, or out, with -1.
    #[cold]
    pub(super) fn count(&mut self, former: &Flow, step: i32) {
        match former.opener() {
            Side::Inside => _ = add(&mut self.own, *former.inside().ip(), step),
            Side::Outside => self.inbound = self.inbound.strict_add_signed(step as isize),
        }
    }
}
