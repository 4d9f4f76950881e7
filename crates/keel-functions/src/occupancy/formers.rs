//! The records of [former](crate::former) connections, counted against the side that opened their successors.

use keel_packet::Protocol;
use keel_state::Side;

use super::counts::{Counts, word_for};
use crate::{Flow, Layout, SubscriberId};

#[derive(Default)]
pub(crate) struct Formers {
    /// By their subscriber and that side.
    by_subscriber: Counts<2>,
    inbound: usize,
    /// The SYNs that wait, by their external and inside ends.
    waiting: Counts<2>,
}

impl Formers {
    /// Those of the flows that a subscriber opened.
    #[inline]
    pub fn of(&self, subscriber: SubscriberId) -> u32 {
        self.opened_by(Side::Inside, subscriber)
    }

    /// Those of a subscriber's flows that this side opened.
    #[inline]
    pub fn opened_by(&self, side: Side, subscriber: SubscriberId) -> u32 {
        self.by_subscriber.of([subscriber.to_bits(), side as u64])
    }

    /// Those of all flows from outside.
    pub fn inbound(&self) -> usize {
        self.inbound
    }

    /// Whether a caller's SYN waits for an answer that needs this `mapping`.
    #[inline]
    pub fn waits_for(&self, mapping: &Flow) -> bool {
        self.waiting.len() > 0 && mapping.is(Protocol::Tcp) && self.waiting.of(ends_of(mapping)) > 0
    }

    /// Counts a record in, with a `step` of 1, or out, with -1.
    #[cold]
    pub(super) fn count<L: Layout>(&mut self, former: &Flow<L>, step: i32) {
        self.by_subscriber.add([former.subscriber().to_bits(), former.opener() as u64], step);
        if former.opener() == Side::Outside {
            self.inbound = self.inbound.strict_add_signed(step as isize);
        }
        if former.is_waiting_syn() {
            self.waiting.add(ends_of(former.as_ipv4()), step);
        }
    }
}

fn ends_of(record: &Flow) -> [u64; 2] {
    [record.external(), record.inside()].map(|end| word_for(Protocol::Tcp as u8, end))
}
