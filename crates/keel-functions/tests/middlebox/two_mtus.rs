//! Packets that leave from a node whose MTU is not their owner's.

use std::net::SocketAddr;
use std::sync::Arc;

use keel_functions::{DropReason, Middlebox, Occupancy, Plan, Wide};
use keel_packet::fragment::Fragment;
use keel_packet::label;
use keel_state::Side::{self, Inside, Outside};
use keel_state::testing::{Network, first_entry, member};
use keel_state::{HashKey, Settings, ShardId, Store};

use crate::fragments;
use crate::ipv6::packets as v6;
use crate::rig::settings;
use crate::ways::{WAYS, Way, source_of, udp, with_all_ways};

/// Node 0 is the owner, and all packets leave from node 1: because it parks them, or else as the exit.
struct Cluster {
    network: Network<Middlebox<Wide>>,
    way: Way,
    parks: bool,
    external: SocketAddr,
}

impl Cluster {
    fn new(way: Way, mtus: [usize; 2], parks: bool) -> Self {
        let changes =
            |mtu| format!("path.mtu = {mtu}\n ipv6.nat64.lowest_ipv6_mtu = 1500\n flows.max = 1000");
        let plan = |mtu| Arc::new(Plan::new(settings(&with_all_ways(&changes(mtu))), 1).unwrap());
        let (mut plans, any) = (mtus.map(plan).into_iter(), plan(1500));
        let mut network = Network::new(
            2,
            Settings { park_from: Some(0), ..Settings::new(1) },
            || Middlebox::new(plans.next().unwrap(), [1; 32]),
            move || Store::new(any.records_per_shard(), HashKey([1, 2]), Occupancy::new(any.clone())),
        );
        (0..2).for_each(|node| network.adopt(node, ShardId(0), &first_entry(&[0, 1])));
        network.finish_work();
        if !parks {
            network.engines[0].set_exits(vec![member(1)]);
        }
        let mut cluster = Self { network, way, parks, external: way.client() };
        cluster.external = source_of(&cluster.send(Inside, &cluster.datagram(Inside, 100))[0].1);
        cluster
    }

    fn datagram(&self, side: Side, len: usize) -> Vec<u8> {
        let (from, to) = match side {
            Inside => (self.way.client(), self.way.name_for(self.way.server())),
            Outside => (self.way.server(), self.external),
        };
        let payload = (0..len - if from.is_ipv6() { 48 } else { 28 }).map(|at| (at % 251) as u8);
        udp(from, to, &Vec::from_iter(payload))
    }

    fn send(&mut self, side: Side, packet: &[u8]) -> Vec<(Side, Vec<u8>)> {
        let packet = if side == Inside { self.way.wrap(packet) } else { packet.to_vec() };
        self.network.inject(self.parks.into(), side, &packet);
        self.network.finish_work();
        let left = std::mem::take(&mut self.network.emitted);
        for (node, _, packet) in &left {
            let len = unlabelled(packet).len();
            assert!(
                len <= self.network.engines[*node].function().plan().mtu(),
                "{:?}: {len} bytes",
                self.way
            );
        }
        left.into_iter().map(|(_, side, packet)| (side, packet)).collect()
    }
}

fn unlabelled(packet: &[u8]) -> &[u8] {
    label::read(packet).map_or(packet, |(_, inner)| inner)
}

/// The payloads of some fragments, which must be in order and complete.
fn joined(pieces: &[(Side, Vec<u8>)]) -> Vec<u8> {
    pieces.iter().enumerate().fold(Vec::new(), |whole, (at, (_, piece))| {
        let piece = Fragment::parse(unlabelled(piece)).unwrap();
        assert_eq!((piece.offset, piece.is_last), (whole.len(), at + 1 == pieces.len()));
        [&whole, piece.payload].concat()
    })
}

#[test]
fn a_sender_who_forbids_fragments_is_told_a_length_that_passes() {
    let by_exit = WAYS.into_iter().flat_map(|way| [(way, Inside, false, 1450), (way, Outside, false, 1450)]);
    for (way, side, parks, len) in
        by_exit.chain([Way::Nat64, Way::DsLite].map(|way| (way, Outside, true, 1400)))
    {
        let mut cluster = Cluster::new(way, [1500, 1400], parks);
        let sent = cluster.datagram(side, len);
        let left = cluster.send(side, &sent);
        if (way, side) == (Way::DsLite, Outside) {
            assert!(joined(&left).ends_with(&sent[28..]), "the tunnel itself is split");
            continue;
        }
        assert_eq!(Vec::from_iter(left.iter().map(|it| it.0)), [side], "{way:?}");
        let error = if side == Inside { way.unwrap(&left[0].1) } else { &left[0].1 };
        let (message, kind) =
            if error[0] >> 4 == 6 { (&error[40..], [2, 0]) } else { (&error[20..], [3, 4]) };
        let told = usize::from(u16::from_be_bytes([message[6], message[7]]));
        let due = match (way, side) {
            (Way::Nat64, Inside) => 1420,
            (Way::Nat64, Outside) => 1380,
            _ => 1400,
        };
        assert_eq!((&message[..2], told), (&kind[..], due), "{way:?}, {side:?}");
        assert_eq!(cluster.network.engines[1].drops().get(DropReason::TooBig), 1);
        let left = cluster.send(side, &cluster.datagram(side, told));
        assert_eq!(Vec::from_iter(left.iter().map(|it| it.0)), [side.opposite()], "{way:?}");
    }
}

#[test]
fn an_exit_cuts_fragments_smaller() {
    for (way, side) in WAYS.into_iter().flat_map(|way| [(way, Inside), (way, Outside)]) {
        let mut cluster = Cluster::new(way, [1500, 1400], false);
        // Each fragment that is in a tunnel would be a datagram of its own.
        let sent = cluster.datagram(side, if (way, side) == (Way::DsLite, Outside) { 1440 } else { 4290 });
        let pieces = if sent[0] >> 4 == 6 { v6::pieces(&sent, 1432) } else { fragments::pieces(&sent, 1432) };
        let left = Vec::from_iter(pieces.iter().flat_map(|piece| cluster.send(side, piece)));
        assert!(joined(&left).ends_with(&sent[48..]), "{way:?}, {side:?}");
    }
}

#[test]
fn an_exit_splits_a_packet_that_its_owner_has_numbered() {
    let mut cluster = Cluster::new(Way::Numbered, [1500, 1400], false);
    let [sent] = &fragments::pieces(&cluster.datagram(Inside, 1450), 1480)[..] else {
        panic!("it is not whole")
    };
    assert!(keel_packet::fragment::is_allowed(sent));
    assert!(joined(&cluster.send(Inside, sent)).ends_with(&sent[28..]));
}

#[test]
fn a_realms_parked_packet_need_not_fit_its_owner() {
    let mut cluster = Cluster::new(Way::Numbered, [1400, 1500], true);
    let left = cluster.send(Outside, &cluster.datagram(Outside, 1500));
    assert_eq!(Vec::from_iter(left.iter().map(|(side, it)| (*side, unlabelled(it).len()))), [(Inside, 1500)]);
}
