//! Whose a packet is, and in which shard, by as little of it as will tell. It has not been checked.

use std::hint::select_unpredictable;
use std::net::IpAddr;

use keel_packet::icmp_error::Quote;
use keel_packet::{Endpoint, Ordinary, Protocol, ip, ipv4, ipv6};
use keel_state::{ShardId, Side};

use super::Middlebox;
use crate::{DropReason, Layout};

impl<L: Layout> Middlebox<L> {
    #[inline(always)]
    pub(super) fn shard_of(&self, side: Side, packet: &[u8]) -> Result<ShardId, DropReason> {
        if L::End::reads_as_ipv6(packet)
            && let Some((source, destination)) = ipv6::addresses(packet)
        {
            if !ipv6::is_plain_tcp_or_udp(packet) && !self.is_enveloped(side, packet) {
                return self.steer_other(side, packet);
            }
            let local = if side == Side::Inside { source } else { destination };
            return self.plan.shard_of_ipv6(local).ok_or(DropReason::NotASubscriber);
        }
        let (source, destination) = match ipv4::addresses(packet) {
            Err(_) if self.is_enveloped(side, packet) => return self.steer_labelled(packet),
            addresses => addresses?,
        };
        if ipv4::protocol(packet) == Some(Protocol::Icmp as u8) {
            return self.steer_other(side, packet);
        }
        self.plan.steer(
            side,
            select_unpredictable(side == Side::Inside, source.to_bits(), destination.to_bits()).into(),
        )
    }

    /// For a packet that may be an ICMP error.
    #[cold]
    #[inline(never)]
    pub(super) fn steer_other(&self, side: Side, packet: &[u8]) -> Result<ShardId, DropReason> {
        let (source, destination) = ip::addresses(packet)?;
        // A router on the way to a subscriber complains from its own address.
        let source = || Quote::<L::End>::read(packet).map_or(source, |quote| quote.addresses()[1]);
        match if side == Side::Inside { source() } else { destination } {
            IpAddr::V4(local) => self.plan.steer(side, local),
            IpAddr::V6(local) => self.plan.shard_of_ipv6(local).ok_or(DropReason::NotASubscriber),
        }
    }

    /// Behind a pool address, a subscriber is known by its block of ports.
    #[inline(always)]
    pub(super) fn subscriber_behind(&self, side: Side, packet: &[u8]) -> Option<u64> {
        if let Some(ends) = L::End::of_ipv6(packet) {
            return Some(self.plan.subscriber_at(ends[side as usize]).to_bits());
        }
        let (realm, packet) = self.contents(side, packet);
        let (source, destination) = ipv4::addresses(packet).ok()?;
        if let Some(realm) = realm {
            return Some((realm.address_for(source).to_bits() >> 64) as u64);
        }
        let (address, block) = match (side, Ordinary::ends::<L::End>(packet)) {
            (Side::Inside, _) => (source, None),
            (Side::Outside, Some(&[.., high, low])) if self.plan.is_in_pool(destination) => {
                (destination, self.plan.block_around(u16::from_be_bytes([high, low])))
            }
            (Side::Outside, _) => (destination, None),
        };
        Some(u64::from(address.to_bits()) << 16 | block.map_or(0, |[first, _]| u64::from(first)))
    }
}
