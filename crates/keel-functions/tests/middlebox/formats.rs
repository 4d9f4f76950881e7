//! Samples of the records, of the messages that carry them between workers, and of the policy.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;
use std::sync::Arc;

use keel_functions::{Layout, Middlebox, Narrow, Occupancy, Plan, Wide};
use keel_samples::{bytes, check};
use keel_state::testing::{Network, first_entry, member, next_entry};
use keel_state::{Format, HashKey, NetworkFunction, Settings, ShardId, Side, Store};
use zerocopy::IntoBytes;

use crate::rig::{Rig, settings};
use crate::wire::{self, CLIENT, SERVER, Tcp};

const IPV6: &str = "ipv6 = { icmp_source = '2001:db8::1', prefixes = [{ prefix = '2001:db8:100::/40', subscriber_length = 56 }] }";
const LOGGED: &str = "nat.mapping = 'endpoint-independent'\nlog.directory = 'blocks'";

fn ipv6_packet() -> Vec<u8> {
    let [from, to] = ["2001:db8:100:700::1", "2001:db8:f00::2"]
        .map(|it| it.parse::<std::net::Ipv6Addr>().unwrap().octets());
    let mut packet = Vec::new();
    etherparse::PacketBuilder::ipv6(from, to, wire::TTL).udp(5000, 443).write(&mut packet, b"hello").unwrap();
    packet
}

fn with_lanes(changes: &str) -> String {
    format!("{changes}\nnat.placement.lanes = true")
}

fn records<L: Layout>(format: Format, changes: &str, more: &[Vec<u8>]) -> String {
    let mut rig = Rig::<L>::in_layout(1, &with_lanes(changes));
    rig.pair.use_format(format);
    let external = rig.outbound(&Tcp::syn(100).between(CLIENT, SERVER)).unwrap();
    rig.inbound(&Tcp::syn(900).ack(101).between(SERVER, external)).unwrap();
    for packet in [wire::udp(CLIENT, SERVER), wire::ping(CLIENT, SERVER)].iter().chain(more) {
        rig.send(Side::Inside, packet).unwrap();
    }
    rig.records().iter().map(|record| bytes("record", record.as_bytes())).collect()
}

#[test]
fn records_format_sample() {
    check("records", |format| {
        [
            records::<Narrow>(format, "", &[]),
            records::<Narrow>(format, LOGGED, &[]),
            records::<Wide>(format, IPV6, &[ipv6_packet()]),
        ]
        .join("\n")
    });
}

#[test]
fn sharding_format_sample() {
    let outbound = [1, 777, 70_000].map(|n| (Side::Inside, wire::udp(wire::subscriber(n, 1), SERVER)));
    let inbound =
        [1, 200].map(|n| (Side::Outside, wire::udp(SERVER, SocketAddrV4::new([198, 18, 0, n].into(), 2000))));
    let packets = [&outbound[..], &inbound, &[(Side::Inside, ipv6_packet())]].concat();
    check("sharding", |_| {
        let changes = with_lanes(&format!("nat.pool = ['198.18.0.0/24']\n{IPV6}"));
        let function = Middlebox::<Wide>::new(Arc::new(Plan::new(settings(&changes), 48).unwrap()), [0; 32]);
        packets.iter().map(|(side, packet)| bytes(function.steer(*side, packet).unwrap(), packet)).collect()
    });
}

#[test]
fn policy_format_sample() {
    let rules = "firewall.rules = [{ action = 'drop', protocol = 'tcp', destination = '192.0.2.0/24', destination_ports = '25' }]";
    check("policy", |_| {
        let plan = Plan::new(settings(&with_lanes(&[LOGGED, IPV6, rules].join("\n"))), 1).unwrap();
        serde_json::to_string_pretty(plan.policy()).unwrap() + "\n"
    });
}

/// A flow is opened by a parked packet, changed by way of a relay, copied to a new backup, and expired.
#[test]
fn messages_format_sample() {
    let plan = Arc::new(Plan::new(settings(""), 1).unwrap());
    check("worker-messages", |format| {
        let for_stores = plan.clone();
        let store = move || Store::new(64, HashKey([1, 2]), Occupancy::new(for_stores.clone()));
        let function = || Middlebox::<Narrow>::new(plan.clone(), [1; 32]);
        let mut network =
            Network::new(3, Settings { park_from: Some(0), ..Settings::new(1) }, function, store);
        network.engines.iter_mut().for_each(|engine| engine.use_format(format));
        let mut sent = BTreeSet::new();
        let mut settle = |network: &mut Network<_>| {
            network.settle_with(|it| {
                sent.insert(bytes(format!("{:?}", it.channel), &it.bytes));
                true
            })
        };
        let first = first_entry(&[0, 1]);
        for entry in [first.clone(), next_entry(&first, &[0, 1, 2])] {
            (0..3).for_each(|n| network.adopt(n, ShardId(0), &entry));
            for arrives_at in [2, 0] {
                settle(&mut network);
                network.inject(arrives_at, Side::Inside, &wire::udp_with(CLIENT, SERVER, &[0; 100]));
            }
            settle(&mut network);
            network.engines[0].set_detours(vec![(member(1).node, member(2))]);
        }
        for _ in 0..2 {
            network.advance(std::time::Duration::from_hours(1));
            settle(&mut network);
        }
        assert_eq!(network.emitted.len(), 4);
        sent.into_iter().collect()
    });
}

/// Each kind of packet that has a usual change is logged in just those bytes, after a word for its slot.
#[test]
fn usual_changes_format_sample() {
    const BATCH_HEAD: usize = 43;
    let plan = Arc::new(Plan::new(settings(""), 1).unwrap());
    check("usual-changes", |format| {
        let for_stores = plan.clone();
        let store = move || Store::new(64, HashKey([1, 2]), Occupancy::new(for_stores.clone()));
        let function = || Middlebox::<Narrow>::new(plan.clone(), [1; 32]);
        let mut network = Network::new(2, Settings::new(1), function, store);
        network.engines.iter_mut().for_each(|engine| engine.use_format(format));
        (0..2).for_each(|n| network.adopt(n, ShardId(0), &first_entry(&[0, 1])));
        let mut send = |side, packet: Vec<u8>| {
            network.advance(std::time::Duration::from_millis(7));
            network.finish_work();
            network.inject(0, side, &packet);
            let change = network.in_flight.back().unwrap().bytes[BATCH_HEAD..].to_vec();
            network.settle();
            let (.., packet) = network.emitted.pop().unwrap();
            (change, keel_packet::Headers::<SocketAddrV4>::read(&packet).unwrap().source)
        };
        let (_, udp) = send(Side::Inside, wire::udp(CLIENT, SERVER));
        let (_, tcp) = send(Side::Inside, Tcp::syn(100).between(CLIENT, SERVER));
        send(Side::Outside, wire::udp(SERVER, udp));
        send(Side::Outside, Tcp::syn(900).ack(101).between(SERVER, tcp));
        send(Side::Inside, Tcp::at(101).ack(901).data(10).between(CLIENT, SERVER));
        send(Side::Outside, Tcp::at(901).ack(111).data(20).between(SERVER, tcp));
        let usual = [
            (Side::Inside, wire::udp(CLIENT, SERVER), 10),
            (Side::Outside, wire::udp(SERVER, udp), 10),
            (Side::Inside, Tcp::at(111).ack(921).data(30).between(CLIENT, SERVER), 18),
            (Side::Outside, Tcp::at(921).ack(141).data(40).between(SERVER, tcp), 18),
            (Side::Inside, Tcp::fin(141).ack(961).between(CLIENT, SERVER), 20),
        ];
        let sample = |(side, packet, len)| {
            let (change, _) = send(side, packet);
            assert_eq!(change.len(), len);
            bytes("change", &change)
        };
        usual.map(sample).concat()
    });
}
