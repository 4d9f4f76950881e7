//! How the event of a flow is stored: its fields and a checksum, in COBS, and then a zero. So damage spoils no later record.

use std::net::{Ipv6Addr, SocketAddr};

use keel_functions::{OpenedFlow, Protocol, SubscriberName};
use keel_packet::nat64::Prefix;
use keel_state::Side;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// No record is longer, before it is encoded.
const LONGEST: usize = 128;
const SUM_LEN: usize = 4;
/// Of a flow of NAT44.
pub(super) const USUAL_LEN: u64 = 42;

/// Unlike the record in a shard's table, this must be read by every later release.
#[derive(Serialize, Deserialize)]
pub(super) struct Stored {
    time_ms: u64,
    subscriber: SubscriberName,
    protocol: Protocol,
    opener: Side,
    /// Inside, external and remote.
    ends: [SocketAddr; 3],
    nat64_prefix: Option<(Ipv6Addr, u8)>,
}

/// Some whole records of a segment.
pub(in crate::block_log) struct Page {
    pub flows: Vec<OpenedFlow>,
    pub len: u64,
    pub is_damaged: bool,
}

impl Page {
    pub fn of(mut bytes: Vec<u8>) -> Self {
        let mut page = Self { flows: Vec::new(), len: bytes.len() as u64, is_damaged: false };
        for record in bytes.split_inclusive_mut(|&byte| byte == 0) {
            match decode(record).and_then(Stored::flow) {
                Some(flow) => page.flows.push(flow),
                None => page.is_damaged = true,
            }
        }
        page
    }
}

impl Stored {
    pub fn of(flow: &OpenedFlow) -> Self {
        let &OpenedFlow { time_ms, subscriber, protocol, opener, inside, external, remote, nat64_prefix } =
            flow;
        let nat64_prefix = nat64_prefix.map(|it| (it.network(), it.length()));
        Self { time_ms, subscriber, protocol, opener, ends: [inside, external, remote], nat64_prefix }
    }

    fn flow(self) -> Option<OpenedFlow> {
        let Self { time_ms, subscriber, protocol, opener, ends: [inside, external, remote], nat64_prefix } =
            self;
        let is_sound = nat64_prefix.is_none_or(|(_, length)| Prefix::LENGTHS.contains(&length));
        let nat64_prefix = nat64_prefix.map(|(network, length)| Prefix::new(network, length));
        is_sound.then_some(OpenedFlow {
            time_ms,
            subscriber,
            protocol,
            opener,
            inside,
            external,
            remote,
            nat64_prefix,
        })
    }
}

/// Adds a record to `out`.
pub(super) fn encode(out: &mut Vec<u8>, value: &impl Serialize) {
    let (mut plain, mut encoded) = ([0; LONGEST + SUM_LEN], [0; 2 * LONGEST]);
    let len = postcard::to_slice(value, &mut plain[..LONGEST]).expect("the longest fits").len();
    let (fields, rest) = plain.split_at_mut(len);
    rest[..SUM_LEN].copy_from_slice(&sum(fields));
    let len = cobs::encode(&plain[..len + SUM_LEN], &mut encoded);
    out.extend_from_slice(&encoded[..len]);
    out.push(0);
}

/// The record that `bytes` begin with, if it is sound.
pub(super) fn decode<T: DeserializeOwned>(bytes: &mut [u8]) -> Option<T> {
    let end = memchr::memchr(0, bytes)?;
    let len = cobs::decode_in_place(&mut bytes[..end]).ok()?;
    let (fields, its_sum) = bytes[..len].split_last_chunk()?;
    (sum(fields) == *its_sum).then(|| postcard::from_bytes(fields).ok())?
}

fn sum(fields: &[u8]) -> [u8; SUM_LEN] {
    (XxHash3_64::oneshot(fields) as u32).to_be_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_log::fixtures::flow;

    fn bytes_of(flows: &[OpenedFlow]) -> Vec<u8> {
        let mut bytes = Vec::new();
        flows.iter().for_each(|flow| encode(&mut bytes, &Stored::of(flow)));
        bytes
    }

    fn usual() -> OpenedFlow {
        OpenedFlow { time_ms: 1 << 41, ..flow(["100.64.0.1:51234", "198.18.0.1:17411", "192.0.2.7:443"]) }
    }

    #[test]
    fn the_longest_flow_is_read_back_and_a_usual_one_is_short() {
        let longest = OpenedFlow {
            time_ms: u64::MAX,
            subscriber: "2001:db8:ffff:ffff::/64".parse().unwrap(),
            nat64_prefix: Some(Prefix::WELL_KNOWN),
            ..flow(["[2001:db8::1]:65535"; 3])
        };
        let page = Page::of(bytes_of(&[longest, usual()]));
        assert_eq!((page.flows, page.is_damaged), (vec![longest, usual()], false));
        assert_eq!(bytes_of(&[usual()]).len() as u64, USUAL_LEN);
    }

    #[test]
    fn damage_is_noticed_and_spoils_no_later_record_but_one_that_it_joins() {
        let flows = [1, 2, 3].map(|time_ms| OpenedFlow { time_ms, ..usual() });
        for (at, byte) in (0..bytes_of(&flows[..1]).len()).flat_map(|at| [(at, 0), (at, 0xff)]) {
            let mut bytes = bytes_of(&flows);
            if std::mem::replace(&mut bytes[at], byte) != byte {
                let page = Page::of(bytes);
                assert!(page.is_damaged && flows[1..].ends_with(&page.flows) && !page.flows.is_empty());
            }
        }
    }

    #[test]
    fn format_sample() {
        keel_samples::check("flow-log", |_| {
            [
                keel_samples::bytes("a record", &bytes_of(&[usual()])),
                keel_samples::message::<Stored>("Stored"),
                keel_samples::message::<super::super::segment::Header>("Header"),
                keel_samples::message::<super::super::FlowRequest>("FlowRequest"),
                keel_samples::message::<super::super::requests::Reply>("Reply"),
                keel_samples::message::<crate::block_log::ReadLines>("ReadLines"),
            ]
            .concat()
        });
    }
}
