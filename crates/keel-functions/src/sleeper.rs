//! What is asked of a flow that [sleeps](Flow::is_asleep): the key by which a new flow finds it, and for how long its port has been idle.

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_state::ShardTime;

use crate::{Flow, Layout};

/// How long after its deadline a flow may still pass a packet (rule 9).
pub(crate) const LATEST_MS: i32 = 1000;

/// Sleepers lie together by their external address, which is zero if they have none, and then by their subscriber, port and protocol.
/// The top byte spreads them over the store's parts.
pub(crate) fn key(address: Ipv4Addr, subscriber: u64, port: u16, protocol: u8) -> u128 {
    let spread = match address.is_unspecified() {
        true => (subscriber.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8,
        false => address.octets().into_iter().fold(0, u8::wrapping_add),
    };
    u128::from(spread) << 120
        | u128::from(address.to_bits()) << 88
        | u128::from(subscriber) << 24
        | u128::from(port) << 8
        | u128::from(protocol)
}

/// Whether two keys have the same external address and subscriber.
pub(crate) fn have_one_holder(one: u128, other: u128) -> bool {
    one >> 24 == other >> 24
}

pub(crate) fn external_in(key: u128) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits((key >> 88) as u32), (key >> 8) as u16)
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
        let external = self.as_ipv4().external();
        let address = if self.is_translated() { *external.ip() } else { Ipv4Addr::UNSPECIFIED };
        key(address, self.subscriber().to_bits(), external.port(), self.protocol_of_port() as u8)
    }
}
