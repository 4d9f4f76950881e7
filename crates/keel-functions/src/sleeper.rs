//! What is asked of a flow that [sleeps](Flow::is_asleep): the key by which a new flow finds it, and for how long its port has been idle.

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_state::ShardTime;

use crate::{Flow, Layout};

/// How long after its deadline a flow may still pass a packet (rule 9).
const LATEST_MS: i32 = 1000;

/// Sleepers lie in the order of their external address, which is zero if they have none, their subscriber, port and protocol.
pub(crate) fn key(address: Ipv4Addr, subscriber: u64, port: u16, protocol: u8) -> u128 {
    u128::from(address.to_bits()) << 96
        | u128::from(subscriber) << 32
        | u128::from(port) << 16
        | u128::from(protocol)
}

pub(crate) fn external_in(key: u128) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits((key >> 96) as u32), (key >> 16) as u16)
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
