//! The [lists](keel_state::Record::listed_under) in which a flow that is awake can be found without its far end.

use crate::tcp::Phase;
use crate::{Flow, Layout, SubscriberId};

/// That of a subscriber's translated connections which both ends have closed, oldest first. Their ports may be resting.
#[inline(always)]
pub(crate) fn of_closed(subscriber: SubscriberId) -> u64 {
    !subscriber.to_bits()
}

/// That of the other flows which share the port of a `record`.
#[inline(always)]
pub(crate) fn of_port(record: &Flow) -> u64 {
    crate::occupancy::word_for(record.protocol_number(), record.external())
}

impl<L: Layout> Flow<L> {
    #[inline(always)]
    pub(crate) fn list(&self) -> Option<u64> {
        if self.tcp.has_fin_or_rst() && self.is_closed() && self.tcp.phase() == Phase::Closed {
            return self.is_translated().then(|| of_closed(self.subscriber()));
        }
        (self.shares_port() && self.is_flow()).then(|| of_port(self.as_ipv4()))
    }
}
