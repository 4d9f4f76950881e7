//! Subscribers who have the same addresses as each other. A tunnel's header is made by etherparse.

mod apart;
mod ds_lite;
mod numbered;
mod outages;
mod same_as_nat44;

use std::net::Ipv6Addr;

use keel_functions::{Realm, Wide};

pub use crate::ipv6::packets::in_tunnel;
use crate::ipv6::{HOMES, with_prefixes};
use crate::rig::Rig;

pub const AFTR: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0xaf, 0, 0, 0, 0, 1);
const OPEN: &str = "nat.mapping = 'endpoint-independent'\n nat.filtering = 'endpoint-independent'";
/// The first two are of one subscriber.
const REALMS: [Realm; 6] = [
    home(7, 1),
    home(7, 2),
    home(8, 1),
    Realm::Numbered(1),
    Realm::Numbered(300),
    Realm::Numbered(Realm::HIGHEST),
];

const fn home(subscriber: u16, router: u16) -> Realm {
    Realm::Softwire(Ipv6Addr::new(0x2001, 0xdb8, 0x100, subscriber << 8, 0, 0, 0, router))
}

/// Every realm may have the addresses of `subscribers.prefixes`.
pub fn with_realms(changes: &str) -> String {
    let ds_lite = format!("ipv6.ds_lite.address = '{AFTR}'\n ipv6.ds_lite.sources = ['100.64.0.0/10']");
    let numbered =
        [1, 300, Realm::HIGHEST].map(|id| format!("{{ id = {id}, prefixes = ['100.64.0.0/10'] }}"));
    with_prefixes(HOMES, &format!("{ds_lite}\n subscribers.realms = [{}]\n{changes}", numbered.join(",")))
}

fn rig(changes: &str) -> Rig<Wide> {
    Rig::in_layout(1, &with_realms(changes))
}

/// An IPv4 packet as Keel gets it from a realm.
pub fn from(realm: impl Into<Option<Realm>>, packet: &[u8]) -> Vec<u8> {
    match realm.into() {
        Some(Realm::Softwire(home)) => in_tunnel([home, AFTR], packet),
        Some(Realm::Numbered(vlan @ ..4095)) => {
            [&(0x8100_a000 | vlan).to_be_bytes()[..], &[8, 0], packet].concat()
        }
        Some(Realm::Numbered(vni)) => {
            [&[8, 0, 0, 0][..], &(vni << 8).to_be_bytes(), &[2; 12], &[8, 0], packet].concat()
        }
        None => packet.to_vec(),
    }
}

/// An IPv4 packet as Keel must send it to a realm.
pub fn to(realm: impl Into<Option<Realm>>, packet: &[u8]) -> Vec<u8> {
    match realm.into() {
        Some(Realm::Softwire(home)) => in_tunnel([AFTR, home], packet),
        Some(Realm::Numbered(number)) => [&keel_packet::label::for_network(number), packet].concat(),
        None => packet.to_vec(),
    }
}

fn after_hops(hops: u8, packet: &[u8]) -> Vec<u8> {
    crate::wire::edit_ip(packet, |ip| ip.time_to_live -= hops)
}
