//! The IPFIX records that say that a flow has opened (RFC 8158, sections 4.6.1 and 4.6.2).

use std::net::IpAddr;

use keel_functions::{OpenedFlow, Protocol, Realm};
use keel_state::Side;

/// Its number and its length.
type Field = [u16; 2];

const TIME: Field = [323, 8];
const NAT_EVENT: Field = [230, 1];
const FIREWALL_EVENT: Field = [233, 1];
const ORIGINATING_REALM: Field = [229, 1];
const INTERNAL_REALM: Field = [464, 8];
const INGRESS_VRF: Field = [234, 4];
/// ipNextHopIPv6Address. Of a record that has a source of each family, nfdump shows only IPv4's.
const SOFTWIRE: Field = [62, 16];
const PROTOCOL: Field = [4, 1];
/// The source is the subscriber, whichever side opened the flow.
const SOURCE: Field = [8, 4];
const SOURCE_IPV6: Field = [27, 16];
const SOURCE_PORT: Field = [7, 2];
const DESTINATION: Field = [12, 4];
const DESTINATION_IPV6: Field = [28, 16];
const DESTINATION_PORT: Field = [11, 2];
const POST_SOURCE: Field = [225, 4];
const POST_SOURCE_PORT: Field = [227, 2];
const POST_DESTINATION: Field = [226, 4];
const POST_DESTINATION_PORT: Field = [228, 2];

const NAT44: u16 = 300;
const NAT64: u16 = 301;
const IPV6: u16 = 302;
const DS_LITE: u16 = 303;
const IN_REALM: u16 = 304;

/// These fields, among those that every translated flow has.
macro_rules! translated {
    ($($field:expr),*) => {
        &[
            TIME, NAT_EVENT, ORIGINATING_REALM, PROTOCOL, $($field,)* SOURCE_PORT, DESTINATION_PORT,
            POST_SOURCE, POST_DESTINATION, POST_SOURCE_PORT, POST_DESTINATION_PORT,
        ]
    };
}

pub(super) const TEMPLATES: [(u16, &[Field]); 5] = [
    (NAT44, translated![SOURCE, DESTINATION]),
    // nfdump discards the first field, so these two name the subscriber in another too.
    (DS_LITE, translated![INTERNAL_REALM, SOFTWIRE, SOURCE, DESTINATION]),
    (IN_REALM, translated![INTERNAL_REALM, INGRESS_VRF, SOURCE, DESTINATION]),
    (NAT64, translated![SOURCE_IPV6, DESTINATION_IPV6]),
    (
        IPV6,
        &[
            TIME,
            FIREWALL_EVENT,
            ORIGINATING_REALM,
            PROTOCOL,
            SOURCE_IPV6,
            DESTINATION_IPV6,
            SOURCE_PORT,
            DESTINATION_PORT,
        ],
    ),
];

/// The records of those `flows` that take this template.
pub(super) fn records(template: u16, fields: &[Field], flows: &[OpenedFlow]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for flow in flows.iter().filter(|flow| template_of(flow) == template) {
        for &field in fields {
            bytes.extend(&value(flow, field).to_be_bytes()[size_of::<u128>() - usize::from(field[1])..]);
        }
    }
    bytes
}

fn template_of(flow: &OpenedFlow) -> u16 {
    match flow.nat64_prefix {
        Some(_) => NAT64,
        None if flow.remote.is_ipv6() => IPV6,
        None if Realm::behind(flow.subscriber.network()).is_some() => IN_REALM,
        None if flow.subscriber.network().addr().is_ipv6() => DS_LITE,
        None => NAT44,
    }
}

fn value(flow: &OpenedFlow, field: Field) -> u128 {
    let bits = |address| match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    };
    match (field, flow.nat64_prefix, flow.remote.ip()) {
        (TIME, ..) => flow.time_ms.into(),
        (NAT_EVENT, None, _) => 4,
        (NAT_EVENT, Some(_), _) => 6,
        (FIREWALL_EVENT, ..) => 1,
        (ORIGINATING_REALM, ..) => 1 + u128::from(flow.opener == Side::Outside),
        (INTERNAL_REALM, ..) => bits(flow.subscriber.network().addr()) >> u64::BITS,
        (INGRESS_VRF, ..) => Realm::behind(flow.subscriber.network()).map_or(0, |(id, _)| id.into()),
        (SOFTWIRE, ..) => bits(flow.subscriber.network().addr()),
        (PROTOCOL, _, IpAddr::V6(_)) if flow.protocol == Protocol::Icmp => keel_packet::ipv6::ICMP.into(),
        (PROTOCOL, ..) => flow.protocol as u128,
        (SOURCE | SOURCE_IPV6, ..) => bits(flow.inside.ip()),
        (SOURCE_PORT, ..) => flow.inside.port().into(),
        (POST_SOURCE, ..) => bits(flow.external.ip()),
        (POST_SOURCE_PORT, ..) => flow.external.port().into(),
        (DESTINATION_IPV6, Some(prefix), IpAddr::V4(remote)) => prefix.embed(remote).to_bits(),
        (DESTINATION | DESTINATION_IPV6 | POST_DESTINATION, _, remote) => bits(remote),
        (DESTINATION_PORT | POST_DESTINATION_PORT, ..) => flow.remote.port().into(),
        _ => unreachable!("no template has any other field"),
    }
}
