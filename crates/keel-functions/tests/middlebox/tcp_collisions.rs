//! Connections whose numbers are chosen to be mistaken for each other's neither stop a node nor leave a record behind.

use std::net::SocketAddrV4;

use keel_functions::{BlockEvent, Flow};
use keel_state::{Format, Formats, NetworkFunction, ShardId, Side};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use zerocopy::IntoBytes;

use crate::fragments::pieces;
use crate::icmp_errors::error;
use crate::rig::Rig;
use crate::wire::{SERVER, Tcp, edit_ip, subscriber, with_port};

const MAPPINGS: [&str; 5] = [
    "nat.enabled = false",
    "",
    "nat.mapping = 'endpoint-independent'",
    "nat.mapping = 'endpoint-independent'\nnat.filtering = 'address-dependent'",
    "nat.mapping = 'endpoint-independent'\nnat.filtering = 'endpoint-independent'",
];
const ACCEPT: &str = "firewall.rules = [{ action = 'accept' }]";
/// Each is added to a policy that accepts everything, unless it has rules of its own. The first three need no NAT.
const POLICIES: [&str; 7] = [
    "",
    "timeouts = { tcp_s = 100, tcp_transitory_s = 300 }",
    "firewall.rules = [{ action = 'drop', direction = 'in' }]",
    "nat.bypass = [{ destination = '192.0.2.0/24' }]",
    "nat.pool = ['198.18.0.2']",
    "nat.pool = ['198.18.0.3']\nnat.bypass = [{ destination = '0.0.0.0/0', destination_ports = '443' }]",
    "subscribers.flow_limit = 1",
];

struct History {
    rig: Rig,
    random: StdRng,
    /// The first numbers of connections.
    numbers: Vec<u32>,
    /// The two ends' of the connection that most segments are of.
    current: [u32; 2],
    /// The subscriber's end of that connection, and the other: a server, or a subscriber that is reached by a hairpin.
    ends: [SocketAddrV4; 2],
}

impl History {
    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        *all.choose(&mut self.random).unwrap()
    }

    fn change_connection(&mut self) {
        self.current = [0; 2].map(|_| *self.numbers.choose(&mut self.random).unwrap());
    }

    /// Sends a segment from one of the two `ends`, now and then in an unusual form.
    fn send(&mut self, from: usize, segment: Tcp) {
        let (records, sender, receiver) = (self.rig.records(), self.ends[from], self.ends[1 - from]);
        let flows = records.iter().filter(|it| it.is_flow() && it.inside() == receiver);
        let to = flows.max_by_key(|it| it.remote() == sender).map_or(receiver, Flow::external);
        let side = if sender.ip() == SERVER.ip() { Side::Outside } else { Side::Inside };
        let packet = segment.between(sender, to);
        let packets = match self.random.random_range(0..24) {
            0 => pieces(&packet, 24),
            1 => vec![edit_ip(&packet, |ip| ip.time_to_live = self.random.random_range(1..3))],
            2 => vec![error(*sender.ip(), [3, 3], 0, &segment.between(to, sender), 64)],
            _ => vec![packet],
        };
        packets.iter().for_each(|packet| _ = self.rig.outcome(side, packet));
    }

    fn shake_hands(&mut self) {
        self.change_connection();
        let opener = self.pick(&[0, 0, 1]);
        let [own, other] = [opener, 1 - opener].map(|it| self.current[it]);
        let syn = Tcp::syn(own.wrapping_sub(1));
        let answer = Tcp::syn(other.wrapping_sub(1)).ack(own);
        let all =
            [(opener, syn.clone()), (opener, syn), (1 - opener, answer), (opener, Tcp::at(own).ack(other))];
        let count = self.pick(&[1, 3, 4, 4]);
        all.into_iter().take(count).for_each(|(from, segment)| self.send(from, segment));
    }

    fn send_any(&mut self) {
        let from = self.random.random_range(0..2);
        let [own, other] =
            [from, 1 - from].map(|it| self.current[it].wrapping_add(self.pick(&[0, 0, 0, 0, 1, 9])));
        let segment = match self.random.random_range(0..10) {
            0..2 => Tcp::syn(own.wrapping_sub(1)).data(self.pick(&[0, 0, 9])),
            2..4 => Tcp::syn(own.wrapping_sub(1)).ack(other),
            4 => Tcp::fin(own).ack(other),
            5 => Tcp::rst(own),
            6 => Tcp::rst(own).ack(other),
            _ => Tcp::at(own).ack(other).data(self.pick(&[0, 9])),
        };
        self.send(from, segment);
    }

    fn confirm_events(&mut self) {
        for (shard, report) in self.rig.pair.take_reports() {
            if let Some((event, sinks)) = BlockEvent::from_report(&report) {
                self.rig.pair.transact(shard, |function, state| function.confirm(state, &event, sinks));
            }
        }
    }

    /// The most former connections that a flow has. None may be without its flow.
    fn most_formers(&self) -> usize {
        let records = self.rig.records();
        let ends = |it: &Flow| [it.inside(), it.external(), it.remote()];
        let is_former = |it: &&Flow| {
            let is_event = BlockEvent::from_report(it.as_bytes()).is_some();
            !it.is_flow()
                && !it.holds_port()
                && !is_event
                && !it.is_waiting_syn()
                && it.remote().port() != 0
                && it.inside().port() != 0
        };
        let formers: Vec<_> = records.iter().filter(is_former).map(ends).collect();
        let flows: Vec<_> = records.iter().filter(|it| it.is_flow() && !it.is_resting()).map(ends).collect();
        assert!(formers.iter().all(|it| flows.contains(it)), "a former connection has no flow: {records:?}");
        flows.iter().map(|flow| formers.iter().filter(|it| *it == flow).count()).max().unwrap_or(0)
    }
}

/// Returns the most former connections that a flow had.
fn run(seed: u64, format: Format) -> usize {
    println!("seed {seed}");
    let mut random = StdRng::seed_from_u64(seed);
    let (mapping, room) = (seed as usize % MAPPINGS.len(), [3, 6, 12, 60][random.random_range(0..4)]);
    let mut base = format!("flows.max = {room}\nsubscribers.max = 2\n{}\n", MAPPINGS[mapping]);
    if mapping > 0 {
        base += &format!("nat.port_rest_s = {}\n", [0, 5][random.random_range(0..2)]);
        base += ["", "log = { directory = 'unused', backlog = 4 }\n"][random.random_range(0..2)];
    }
    // A pending SYN is known by a digest, and these two have the same if only one of them is read as having had data.
    let [one, other] = [0; 2].map(|_| random.random::<u32>());
    let mut numbers = vec![one, one.wrapping_mul(0x0e8b_2f51), other, 0];
    numbers.extend([9, 5000, 1 << 31, 50_000_000].map(|apart| one.wrapping_add(apart)));
    numbers.truncate(random.random_range(3..9));
    let (rig, ends) = (Rig::new(&format!("{base}{ACCEPT}")), [subscriber(0, 5000), SERVER]);
    let mut it = History { rig, random, numbers, current: [one, other], ends };
    it.rig.pair.functions_mut().for_each(|it| it.use_format(format));
    let mut most = 0;
    for _ in 0..250 {
        match it.random.random_range(0..200) {
            0 => it.rig.end_flows(|_| true),
            1..7 => {
                let seconds = it.pick(&[0.05, 1.0, 11.0, 119.0, 121.0, 240.05, 241.0, 7199.0, 7440.05]);
                it.rig.wait(seconds);
            }
            7..9 => it.rig.take_over(),
            9..11 => {
                let policy = it.pick(&POLICIES[..if mapping == 0 { 3 } else { POLICIES.len() }]);
                let rules = if policy.contains("rules") { "" } else { ACCEPT };
                let plan = it.rig.apply(&format!("{base}{rules}\n{policy}"));
                if it.random.random() {
                    it.rig.rejudge();
                    let is_live = |flow: &&Flow| flow.is_flow() && flow.has_former();
                    let occupancy = it.rig.pair.owner().store(ShardId(0)).unwrap().derived();
                    let is_forbidden = |flow: &Flow| plan.forbids(ShardId(0), &occupancy.listed(flow));
                    assert!(!it.rig.records().iter().filter(is_live).any(is_forbidden));
                }
            }
            11 if mapping > 0 => _ = it.rig.release(),
            12..14 => it.confirm_events(),
            14..19 => {
                let [one, other] = [0, 1].map(|n| subscriber(n, 5000));
                let all = [[one, SERVER], [other, SERVER], [one, other], [one, with_port(SERVER, 80)]];
                it.ends = it.pick(&all);
            }
            19..45 => it.change_connection(),
            45..75 => it.shake_hands(),
            _ => it.send_any(),
        }
        most = most.max(it.most_formers());
    }
    [7441.0, 1.0, 300.0, 1.0].into_iter().for_each(|seconds| it.rig.wait(seconds));
    it.confirm_events();
    assert_eq!(it.rig.records(), []);
    most
}

#[test]
fn no_history_of_a_few_flows_panics_or_leaks() {
    for format in [Formats::RUNTIME.oldest, Formats::RUNTIME.newest] {
        assert_eq!((0..200).map(|seed| run(seed, format)).max(), Some(4));
    }
}
