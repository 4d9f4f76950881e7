//! Each kind of subscriber, so that one test can speak for all.

use std::net::SocketAddr::{self, V4, V6};

use keel_functions::Realm;

use crate::ipv6::packets as v6;
use crate::{nat64, realms, wire};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    Nat44,
    /// Its port is forwarded.
    Forward,
    Untranslated,
    Ipv6,
    Nat64,
    DsLite,
    Numbered,
}

pub const WAYS: [Way; 7] =
    [Way::Nat44, Way::Forward, Way::Untranslated, Way::Ipv6, Way::Nat64, Way::DsLite, Way::Numbered];

/// With all of them, and with nothing but the guards to keep anybody out.
pub fn with_all_ways(changes: &str) -> String {
    realms::with_realms(&format!(
        "ipv6.nat64.prefixes = ['2001:db8:64::/96']\n ipv6.transparent = true
         nat.mapping = 'endpoint-independent'\n nat.filtering = 'endpoint-independent'
         nat.forwards = [{{ protocol = 'udp', external = '198.18.0.1:80', inside = '100.64.0.8:5000' }},
                         {{ protocol = 'tcp', external = '198.18.0.1:80', inside = '100.64.0.8:5000' }}]
         subscribers.classes = [{{ name = 'public', prefixes = ['100.65.0.0/16'], translate = false }}]
         firewall.rules = [{{ action = 'accept', direction = 'in' }}]\n {changes}"
    ))
}

impl Way {
    pub fn client(self) -> SocketAddr {
        match self {
            Self::Ipv6 | Self::Nat64 => v6::CLIENT.into(),
            Self::Forward => wire::subscriber(8, 5000).into(),
            Self::Untranslated => wire::subscriber(0x1_0007, 5000).into(),
            _ => wire::CLIENT.into(),
        }
    }

    pub fn server(self) -> SocketAddr {
        if self == Self::Ipv6 { v6::SERVER.into() } else { wire::SERVER.into() }
    }

    /// What the subscriber calls a far end.
    pub fn name_for(self, remote: SocketAddr) -> SocketAddr {
        match remote {
            V4(remote) if self == Self::Nat64 => nat64::embedded(remote).into(),
            _ => remote,
        }
    }

    /// A subscriber's packet as Keel gets it.
    pub fn wrap(self, packet: &[u8]) -> Vec<u8> {
        realms::from(self.realm(), packet)
    }

    /// What the subscriber gets of a packet that Keel has sent.
    pub fn unwrap(self, packet: &[u8]) -> &[u8] {
        &packet[realms::to(self.realm(), &[0; 2]).len() - 2..]
    }

    fn realm(self) -> Option<Realm> {
        match self {
            Self::DsLite => Some(Realm::Softwire(*v6::CLIENT.ip())),
            Self::Numbered => Some(Realm::Numbered(300)),
            _ => None,
        }
    }
}

pub fn udp(from: SocketAddr, to: SocketAddr, payload: &[u8]) -> Vec<u8> {
    match (from, to) {
        (V4(from), V4(to)) => wire::udp_with(from, to, payload),
        (V6(from), V6(to)) => v6::udp_with(from, to, payload),
        _ => panic!("{from} and {to} are of two families"),
    }
}

pub fn tcp(segment: &wire::Tcp, from: SocketAddr, to: SocketAddr) -> Vec<u8> {
    match (from, to) {
        (V4(from), V4(to)) => segment.between(from, to),
        (V6(from), V6(to)) => v6::tcp(segment, from, to),
        _ => panic!("{from} and {to} are of two families"),
    }
}

pub fn source_of(packet: &[u8]) -> SocketAddr {
    keel_packet::Headers::read(packet).unwrap().source
}
