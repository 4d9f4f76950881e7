//! What is asked of a flow that [sleeps](Flow::is_asleep): the key by which a new flow finds it, and for how long its port has been idle.

use std::net::Ipv4Addr;
use std::ops::RangeInclusive;

use keel_state::ShardTime;

use crate::{Flow, Layout, SubscriberId};

/// How long after its deadline a flow may still pass a packet (rule 9).
pub(crate) const LATEST_MS: i32 = 1000;

const SUBSCRIBER_SHIFT: u32 = u8::BITS;
const ADDRESS_SHIFT: u32 = SUBSCRIBER_SHIFT + u64::BITS;

/// Sleepers lie together by their external address, which is zero if they have none, then by their subscriber, and then by the protocol of their port.
pub(crate) fn key(address: Ipv4Addr, subscriber: SubscriberId, protocol: u8) -> u128 {
    u128::from(address.to_bits()) << ADDRESS_SHIFT
        | u128::from(subscriber.to_bits()) << SUBSCRIBER_SHIFT
        | u128::from(protocol)
}

/// The external address and the subscriber.
pub(crate) fn holder_in(key: u128) -> (Ipv4Addr, SubscriberId) {
    (
        Ipv4Addr::from_bits((key >> ADDRESS_SHIFT) as u32),
        SubscriberId::from_bits((key >> SUBSCRIBER_SHIFT) as u64),
    )
}

/// The keys that have the same of both.
pub(crate) fn keys_of_holder(key: u128) -> RangeInclusive<u128> {
    key & !0xff..=key | 0xff
}

pub(crate) fn keys_on(address: Ipv4Addr) -> RangeInclusive<u128> {
    key(address, SubscriberId::from_bits(0), 0)..=key(address, SubscriberId::from_bits(!0), !0)
}

impl<L: Layout> Flow<L> {
    /// For how long a sleeper has surely let nothing through. One that was ended on purpose has lost its own deadline.
    pub(crate) fn slept_ms(&self, now: ShardTime) -> i32 {
        let overdue_ms = now.millis_since(self.deadline);
        if overdue_ms >= ShardTime::MAX_SPAN.as_millis() as i32 {
            0
        } else {
            overdue_ms.saturating_sub(LATEST_MS).max(0)
        }
    }

    /// It takes the flow by value, so that a caller's copy can stay in registers.
    #[cold]
    #[inline(never)]
    pub(crate) fn key_as_sleeper(self) -> u128 {
        let address =
            if self.is_translated() { *self.as_ipv4().external().ip() } else { Ipv4Addr::UNSPECIFIED };
        key(address, self.subscriber(), self.protocol_of_port() as u8)
    }
}
