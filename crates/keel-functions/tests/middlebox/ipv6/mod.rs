//! The IPv6 firewall, beside the NAT.

mod errors;
mod filtering;
mod headers;
pub mod packets;
pub mod same_as_ipv4;
mod subscribers;

use keel_functions::{DropReason, Wide};
use keel_state::Side;

use crate::rig::Rig;

pub const ICMP_SOURCE: &str = "2001:db8::1";
pub const HOMES: &str = "{ prefix = '2001:db8:100::/40', subscriber_length = 56 }";

/// Settings with an `[ipv6]` that has these prefixes.
pub fn with_prefixes(prefixes: &str, changes: &str) -> String {
    format!("ipv6.icmp_source = '{ICMP_SOURCE}'\n ipv6.prefixes = [{prefixes}]\n {changes}")
}

fn rig(changes: &str) -> Rig<Wide> {
    Rig::in_layout(1, &with_prefixes(HOMES, changes))
}

impl Rig<Wide> {
    /// A packet that passes must have changed only in its hop limit, and one that does not must have changed no record. A SYN-ACK that
    /// passes only as a bare acknowledgement counts as refused.
    #[track_caller]
    fn verdict(&mut self, side: Side, packet: &[u8]) -> Result<(), DropReason> {
        let (before, left) = (self.records(), self.send(side, packet));
        match &left {
            Ok(left) if crate::wire::has_lost_syn(packet, left) => return Err(DropReason::OutOfWindow),
            Ok(left) => assert_eq!(*left, packets::forwarded(packet)),
            Err(_) => assert_eq!(self.records(), before),
        }
        left.map(drop)
    }
}
