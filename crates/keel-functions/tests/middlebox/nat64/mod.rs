//! NAT64. What leaves is compared, byte for byte, with the packet that etherparse builds in the other family.

mod errors;
mod lengths;
mod policy;
pub mod same_as_nat44;
mod sizes;
mod translation;

use std::net::{Ipv6Addr, SocketAddrV4, SocketAddrV6};

use keel_functions::Wide;

pub use crate::ipv6::packets as v6;
use crate::ipv6::{HOMES, with_prefixes};
use crate::rig::Rig;
use crate::wire::{self, edit_ip};

const PREFIX: &str = "ipv6.nat64.prefixes = ['2001:db8:64::/96']";
const OPEN: &str = "nat.mapping = 'endpoint-independent'\n nat.filtering = 'endpoint-independent'";
/// What subscribers call [`wire::SERVER`].
const SERVER: SocketAddrV6 = embedded(wire::SERVER);

pub const fn embedded(end: SocketAddrV4) -> SocketAddrV6 {
    SocketAddrV6::new(
        Ipv6Addr::from_bits(0x2001_0db8_0064 << 80 | end.ip().to_bits() as u128),
        end.port(),
        0,
        0,
    )
}

/// They have the usual prefix unless they name others.
pub fn with_nat64(changes: &str) -> String {
    let prefix = if changes.contains("nat64.prefixes") { "" } else { PREFIX };
    with_prefixes(HOMES, &format!("{prefix}\n{changes}"))
}

fn rig(changes: &str) -> Rig<Wide> {
    Rig::in_layout(1, &with_nat64(changes))
}

/// A rig with a UDP flow from the client to the server, and that flow's external end.
fn with_flow(changes: &str) -> (Rig<Wide>, SocketAddrV4) {
    let mut rig = rig(changes);
    let external = rig.outbound(&v6::udp(v6::CLIENT, SERVER)).unwrap();
    (rig, external)
}

/// An IPv4 `packet` as NAT64 sends it: one hop on, free to be split if it is short, and with the identification of what `left`.
fn as_sent(packet: &[u8], left: &[u8]) -> Vec<u8> {
    edit_ip(packet, |ip| {
        (ip.time_to_live, ip.dont_fragment) = (ip.time_to_live - 1, packet.len() > 1260);
        ip.identification = u16::from_be_bytes([left[4], left[5]]);
    })
}

fn splittable(packet: &[u8]) -> Vec<u8> {
    edit_ip(packet, |ip| (ip.dont_fragment, ip.identification) = (false, 7))
}

fn without_checksum(datagram: &[u8]) -> Vec<u8> {
    [&datagram[..26], &[0, 0], &datagram[28..]].concat()
}
