//! However an outsider opens flows, and however long it keeps them, subscribers can still open their own.

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_functions::DropReason::{self, InboundShare, Quota};
use keel_state::Side;

use crate::rig::Rig;
use crate::wire::{CLIENT, SERVER, Tcp, ping, subscriber, udp, with_port};

const OPEN: &str = "nat.mapping = 'endpoint-independent'\nnat.filtering = 'endpoint-independent'\n";
const BY_ADDRESS: &str = "nat.mapping = 'endpoint-independent'\nnat.filtering = 'address-dependent'\n";
const ACCEPT: &str = "firewall.rules = [{ action = 'accept', direction = 'in' }]\n";
const BYPASS: &str = "nat.bypass = [{ destination = '192.0.2.0/24' }]\n";

/// Each way in which the server's address may open flows.
fn ways_in() -> [String; 4] {
    [
        OPEN.to_owned(),
        BY_ADDRESS.to_owned(),
        format!("{ACCEPT}{BYPASS}"),
        format!("{ACCEPT}nat.enabled = false\n"),
    ]
}

/// Sends to each of the ends from each of `ports` ports, and returns how many got in and the last refusal.
fn flood(rig: &mut Rig, ends: &[SocketAddrV4], ports: u16) -> (usize, Option<DropReason>) {
    let packets =
        (1000..1000 + ports).flat_map(|port| ends.iter().map(move |&end| udp(with_port(SERVER, port), end)));
    let verdicts: Vec<_> = packets.map(|packet| rig.inbound(&packet)).collect();
    (verdicts.iter().flatten().count(), verdicts.iter().rev().find_map(|verdict| verdict.err()))
}

fn open_all(rig: &mut Rig, subscribers: std::ops::Range<u32>) -> Vec<SocketAddrV4> {
    subscribers.map(|n| rig.open(subscriber(n, 1)).unwrap()).collect()
}

#[test]
fn an_outsider_gets_its_share_of_the_table_and_no_more() {
    for way in ways_in() {
        for (setting, share) in
            [("", 0.25), ("flows.inbound_share = 0.5", 0.5), ("flows.inbound_share = 0", 0.0)]
        {
            let mut rig = Rig::new(&format!("{way}flows.max = 4000\n{setting}"));
            let victims = open_all(&mut rig, 0..8);
            let (opened, refusal) = flood(&mut rig, &victims, 600);
            assert_eq!(refusal, Some(InboundShare), "{way}");
            assert!((0.85 * share..=share).contains(&(opened as f64 / 4000.0)), "{way}{setting}: {opened}");
            rig.take_over();
            assert_eq!(flood(&mut rig, &victims, 600), (opened, refusal));
            let others = open_all(&mut rig, 8..18);
            assert_eq!(flood(&mut rig, &others, 1).0 == 10, share > 0.0, "others can still be reached");
            open_all(&mut rig, 18..500);
            assert!(rig.open(subscriber(0, 2)).is_ok());
        }
    }
}

#[test]
fn the_share_is_of_what_subscribers_leave() {
    let mut rig = Rig::new(&format!("{ACCEPT}nat.enabled = false\nflows.max = 1000"));
    let victims = open_all(&mut rig, 0..800);
    let peers = (0..).map(|n| SocketAddrV4::new(Ipv4Addr::from_bits(0xc613_0001 + n), 1000));
    let verdicts: Vec<_> = peers.zip(victims).map(|(peer, to)| rig.inbound(&udp(peer, to)).err()).collect();
    assert_eq!(verdicts, [vec![None; 50], vec![Some(InboundShare); 750]].concat());
    open_all(&mut rig, 800..950);
}

#[test]
fn a_victim_keeps_its_whole_quota_and_its_rate() {
    for way in ways_in() {
        let mut rig = Rig::new(&format!("{way}subscribers = {{ flow_limit = 40, new_flows_per_s = 80 }}"));
        let victim = open_all(&mut rig, 0..1);
        assert_eq!(flood(&mut rig, &victim, 500).1, Some(Quota), "{way}");
        rig.take_over();
        (2..=40).for_each(|port| assert!(rig.open(subscriber(0, port)).is_ok(), "{way}: flow {port}"));
        assert_eq!(rig.open(subscriber(0, 41)), Err(Quota));
    }
}

#[test]
fn closed_connections_from_outside_count_against_the_outside() {
    let mut rig = Rig::new(&format!("{OPEN}subscribers.flow_limit = 4"));
    let external = rig.outbound(&Tcp::syn(0).between(CLIENT, SERVER)).unwrap();
    let mut knock = |port| {
        let from = with_port(SERVER, port);
        rig.inbound(&Tcp::syn(0).between(from, external))?;
        rig.outbound(&Tcp::rst(0).ack(1).between(CLIENT, from))
    };
    assert_eq!((1000..1100).filter(|&port| knock(port).is_ok()).count(), 16);
    assert_eq!(rig.open_and_close(with_port(CLIENT, 1)), Ok(()));
}

#[test]
fn a_scan_of_the_prefixes_does_not_fill_the_table_of_subscribers() {
    for way in &ways_in()[2..] {
        let mut rig = Rig::new(&format!("{way}subscribers.max = 400"));
        let scan = (1000..3000).filter(|&n| rig.inbound(&ping(SERVER, subscriber(n, 0))).is_ok());
        assert_eq!(scan.count(), 100, "{way}");
        rig.take_over();
        assert_eq!(rig.inbound(&ping(SERVER, subscriber(3000, 0))), Err(InboundShare));
        open_all(&mut rig, 0..300);
    }
}

#[test]
fn an_outsider_keeps_only_its_share_of_the_blocks_and_entries_of_subscribers_who_have_left() {
    let shares = [("", 5), ("flows.inbound_share = 0.5", 10)];
    let limits = ["nat.first_port = 64256", "subscribers.max = 20"];
    for (limit, (share, kept)) in limits.into_iter().flat_map(|limit| shares.map(|share| (limit, share))) {
        let mut rig = Rig::new(&format!("{OPEN}{limit}\n{share}"));
        let victims = open_all(&mut rig, 0..20);
        // All are reached for as long as their own flows last, and each packet in that time has its whole timeout.
        for reached in [20, 20, 20, kept, kept] {
            assert_eq!(flood(&mut rig, &victims, 1).0, reached, "{limit}");
            rig.wait(250.0);
            rig.take_over();
        }
        open_all(&mut rig, 20..40 - kept as u32);
    }
}

#[test]
fn a_victim_keeps_half_the_ports_of_its_block_limit() {
    for way in [OPEN, BY_ADDRESS] {
        let mut rig = Rig::new(&format!("{way}nat.block_limit = 2\nnat.port_block = 8"));
        let mappings: Vec<_> = (0..16).map(|port| rig.open(subscriber(0, port)).unwrap()).collect();
        let mut last = (0, None);
        for _ in 0..4 {
            last = flood(&mut rig, &mappings, 1);
            rig.wait(250.0);
            rig.take_over();
        }
        (100..108).for_each(|port| assert!(rig.open(subscriber(0, port)).is_ok(), "{way}: port {port}"));
        assert_eq!(last.0, 8, "{way}");
    }
}

#[test]
fn hairpins_and_fragments_are_no_way_round_the_share() {
    let mut rig = Rig::new(&format!("{OPEN}flows.inbound_share = 0\npath.mtu = 576"));
    let victim = rig.open(subscriber(1, 1)).unwrap();
    assert_eq!(rig.outcome(Side::Inside, &udp(CLIENT, victim)), (vec![], Some(InboundShare)));
    let stranger = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 66), 1);
    let whole = crate::wire::udp_with(stranger, victim, &[0; 1000]);
    let mut last = None;
    keel_packet::fragment::split(&whole, 576, None, |piece| last = Some(rig.outcome(Side::Outside, piece)));
    assert_eq!(last, Some((vec![], Some(InboundShare))));
}
