//! The other tests of this crate are of IPv4 in narrow records. These show that they speak for wide records, and for IPv6.

use std::collections::BTreeSet;

use keel_functions::{Flow, Layout};
use keel_state::Side::{Inside, Outside};
use keel_state::{Record, Side};
use rand::prelude::*;

use super::packets::{SERVER, home, tcp, udp_with};
use super::rig;
use crate::rig::Rig;
use crate::wire::{self, Tcp};

/// One packet between the server and a port of a subscriber, after a pause.
pub struct Step {
    pub wait_s: f64,
    pub side: Side,
    pub subscriber: u8,
    pub port: u16,
    /// Otherwise it is UDP.
    pub segment: Option<Tcp>,
}

/// Each port has two connections, whose segments come in any order.
pub fn steps(seed: u64) -> impl Iterator<Item = Step> {
    let mut random = StdRng::seed_from_u64(seed);
    (0..1500).map(move |_| {
        let (side, first) =
            (*[Inside, Outside].choose(&mut random).unwrap(), random.random_range(1..=2) * 1_000_000);
        let [own, theirs] = [side, side.opposite()].map(|side| first + 500_000 * side as u32);
        let segments = [
            Tcp::syn(own),
            Tcp::syn(own).ack(theirs + 1),
            Tcp::at(own + 1).ack(theirs + 1),
            Tcp::at(own + 1).ack(theirs + 1).data(600),
            Tcp::fin(own + 1).ack(theirs + 1),
            Tcp::rst(own + 1).ack(theirs + 1),
        ];
        Step {
            wait_s: if random.random_bool(0.02) { 100.0 } else { 0.0 },
            side,
            subscriber: random.random_range(1..=2),
            port: random.random_range(1..=2),
            segment: segments.get(random.random_range(0..=segments.len())).cloned(),
        }
    })
}

impl Step {
    fn ends<E>(&self, local: E, remote: E) -> (E, E) {
        if self.side == Inside { (local, remote) } else { (remote, local) }
    }

    /// From outside it goes to the external end that `rig` has for it, if any.
    pub fn in_ipv4(&self, rig: &Rig) -> Vec<u8> {
        let inside = wire::subscriber(self.subscriber.into(), self.port);
        let is_its =
            |it: &Flow| it.inside() == inside && (it.protocol() as u8 == 6) == self.segment.is_some();
        let flow = rig.records().into_iter().find(is_its).filter(|_| self.side == Outside);
        let (from, to) = self.ends(flow.map_or(inside, |it| it.external()), wire::SERVER);
        self.segment.as_ref().map_or_else(|| wire::udp_with(from, to, &[0; 600]), |it| it.between(from, to))
    }

    fn in_ipv6(&self) -> Vec<u8> {
        let (from, to) = self.ends(home(self.subscriber, self.port as u8, self.port), SERVER);
        self.segment.as_ref().map_or_else(|| udp_with(from, to, &[0; 600]), |it| tcp(it, from, to))
    }
}

pub fn states<L: Layout>(rig: &Rig<L>) -> Vec<(bool, &'static str, u64, u32)> {
    rig.records()
        .iter()
        .filter(|it| !it.counts_identifications())
        .map(|it| (it.is_flow(), it.state_name(), it.packets(), it.deadline().0))
        .collect()
}

#[test]
fn ipv6_gets_the_verdicts_of_an_ipv4_firewall_whether_or_not_it_is_parked() {
    const SETTINGS: &str = "nat.enabled = false\n subscribers.flow_limit = 3
        firewall.rules = [{ action = 'accept', direction = 'in', destination_ports = '2' }]";
    let mut seen = BTreeSet::new();
    for seed in 0..4 {
        let (mut ipv4, mut ipv6) = (Rig::new(SETTINGS), rig(SETTINGS));
        ipv6.pair.parks = seed % 2 == 1;
        for step in steps(seed) {
            ipv4.wait(step.wait_s);
            ipv6.wait(step.wait_s);
            let verdict = ipv4.send_as_it_is(step.side, &step.in_ipv4(&ipv4)).map(drop);
            assert_eq!((ipv6.verdict(step.side, &step.in_ipv6()), states(&ipv6)), (verdict, states(&ipv4)));
            seen.extend(
                states(&ipv6).iter().map(|&(is_flow, state, ..)| if is_flow { state } else { "former" }),
            );
            seen.extend(verdict.err().map(<&str>::from));
        }
    }
    assert!(
        ["established", "closing", "reset", "former", "out_of_window", "quota", "rule"]
            .iter()
            .all(|it| seen.contains(it)),
        "{seen:?}"
    );
}

#[test]
fn the_nat_and_its_log_do_the_same_in_wide_records() {
    for (seed, nat) in
        (0..).zip(["", "nat = { mapping = 'endpoint-independent', filtering = 'address-dependent' }"])
    {
        let settings = format!("log.directory = 'unused'\n {nat}");
        let (mut narrow, mut wide) = (Rig::new(&settings), rig(&settings));
        for step in steps(seed) {
            narrow.wait(step.wait_s);
            wide.wait(step.wait_s);
            let packet = step.in_ipv4(&narrow);
            assert_eq!(wide.outcome(step.side, &packet), narrow.outcome(step.side, &packet));
            assert_eq!(wide.records(), Vec::from_iter(narrow.records().into_iter().map(Flow::widened)));
        }
        let reports = narrow.pair.take_reports();
        assert!(!reports.is_empty() && wide.pair.take_reports() == reports);
    }
}
