//! An explanation changes nothing, and says what then happens to the packet.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};

use keel_functions::Outcome;
use keel_state::Side;
use rand::prelude::*;

use crate::rig::Rig;
pub use crate::rig::explain;
use crate::wire::{self, CLIENT, SERVER, Tcp};

const RULES: &str = "firewall.rules = [
    { action = 'accept', destination_ports = '443' },
    { action = 'drop', protocol = 'udp', destination_ports = '444' },
]";

fn any_packet(rig: &Rig, random: &mut StdRng) -> (Side, Vec<u8>) {
    let remote =
        SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, random.random_range(1..3)), random.random_range(443..447));
    let inside = wire::subscriber(random.random_range(1..12), random.random_range(5000..5003));
    let external = rig.records().choose(random).map_or(inside, |flow| flow.external());
    let (side, from, to) = match random.random_range(0..20) {
        0 => (Side::Inside, remote, remote),
        1 => (Side::Inside, inside, CLIENT),
        2..12 => (Side::Inside, inside, remote),
        _ => (Side::Outside, remote, external),
    };
    let packet = match random.random_range(0..8) {
        0 => wire::ping(from, to),
        1 => wire::pong(from, to),
        2 => Tcp::syn(1000).between(from, to),
        3 => Tcp::at(random.random()).ack(1001).between(from, to),
        4 => wire::udp_with(from, to, &[0; 1600]),
        _ => wire::udp(from, to),
    };
    (side, wire::edit_ip(&packet, |ip| ip.time_to_live = if random.random_ratio(1, 15) { 1 } else { 64 }))
}

#[test]
fn it_agrees_with_what_happens_to_random_packets() {
    let (mut random, mut endings) = (StdRng::seed_from_u64(1), BTreeSet::new());
    for settings in [
        "subscribers.flow_limit = 4",
        "flows.max = 30",
        "subscribers.new_flows_per_s = 1",
        "nat = { mapping = 'endpoint-independent', filtering = 'endpoint-independent' }\nflows.inbound_share = 0.0001",
        "nat = { first_port = 65280, port_block = 64 }",
        "nat = { mapping = 'endpoint-independent', filtering = 'address-dependent' }",
        "nat = { mapping = 'endpoint-independent', filtering = 'endpoint-independent' }",
        "log = { directory = 'unused', backlog = 5 }",
        "nat.enabled = false",
    ] {
        let mut rig = Rig::new(&format!("{settings}\n{RULES}"));
        for _ in 0..1500 {
            rig.wait(if random.random_ratio(1, 200) { 200.0 } else { 0.02 });
            let (side, packet) = any_packet(&rig, &mut random);
            let before = (rig.records(), rig.live_flows());
            let explained = explain(&mut rig, side, &packet).outcome;
            assert_eq!((rig.records(), rig.live_flows()), before, "{settings}");
            let (left, dropped) = rig.outcome(side, &packet);
            match &explained {
                Outcome::Dropped { counter, icmp_error, .. } => {
                    assert_eq!(
                        dropped.map(|reason| format!("drop_{}", <&str>::from(reason))).as_ref(),
                        Some(counter)
                    );
                    assert_eq!(left.len(), usize::from(*icmp_error), "{settings}: {explained:?}");
                    endings.insert(counter.clone());
                }
                &Outcome::Forwarded { side, source, destination, port_is_drawn, pieces, .. } => {
                    assert_eq!((dropped, left.len(), left[0].0), (None, pieces, side), "{settings}");
                    let (real_source, real_destination) = wire::ends(&left[0].1);
                    assert_eq!(
                        ((*real_source.ip()).into(), real_destination.into()),
                        (source.ip(), destination),
                        "{settings}"
                    );
                    assert!(port_is_drawn || source == real_source.into(), "{settings}");
                    endings.insert(format!("forwarded, drawn: {port_is_drawn}"));
                }
            }
        }
    }
    for reason in [
        "rule",
        "quota",
        "rate_limit",
        "inbound_share",
        "table_full",
        "pool_full",
        "backlog_full",
        "no_flow",
        "out_of_window",
        "ttl_expired",
        "too_big",
    ] {
        assert!(endings.contains(&format!("drop_{reason}")), "{reason} is not among {endings:?}");
    }
    assert!(endings.contains("forwarded, drawn: true") && endings.contains("forwarded, drawn: false"));
}

#[test]
fn it_names_the_rule_or_the_flow_that_decides() {
    let mut rig = Rig::new(RULES);
    let mut verdict = |port| {
        let explained = explain(&mut rig, Side::Inside, &wire::udp(CLIENT, wire::with_port(SERVER, port)));
        explained.firewall.map(|firewall| (firewall.rule, firewall.accepts))
    };
    assert_eq!(
        [443, 444, 445].map(&mut verdict),
        [(Some(0), true), (Some(1), false), (None, true)].map(Some)
    );

    let external = rig.open(CLIENT).unwrap();
    let answer = explain(&mut rig, Side::Outside, &wire::udp(SERVER, external));
    assert!(answer.firewall.is_none() && answer.filtering.is_none());
    assert_eq!(answer.flow.map(|flow| (flow.inside, flow.packets)), Some((CLIENT.into(), 1)));
    assert_eq!(answer.room.map(|room| (room.flows, room.blocks)), Some((1, 1)));
    let stranger = explain(&mut rig, Side::Outside, &wire::udp(wire::with_port(SERVER, 9), external));
    assert_eq!(stranger.filtering.map(|filtering| filtering.invited_by), Some(None));
}
