//! The fast paths against the slow one, for every family, every kind of packet and record, and whatever can happen to a shard meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddrV4, SocketAddrV6};
use std::sync::Arc;
use std::time::Duration;

use keel_functions::{Flow, Layout, Middlebox, Narrow, Plan, Policy, Realm, Wide};
use keel_state::Side::{Inside, Outside};
use keel_state::{BurstFunction, Formats, NetworkFunction, Plain, ShardId, Side, Slot};
use rand::prelude::*;

use crate::fast_path::{General, SHARDS, pair, state};
use crate::ipv6::packets as v6;
use crate::nat64::embedded;
use crate::realms::{self, with_realms};
use crate::rig::settings;
use crate::wire::{self, SERVER, Tcp, edit_ip, subscriber, with_port};

const SEEDS: u64 = 120;
const BURSTS: usize = 120;
const TIMEOUTS: [&str; 3] = [
    "timeouts = { udp_s = 4, dns_s = 2, icmp_s = 2, tcp_s = 200, tcp_transitory_s = 3 }",
    "timeouts = { udp_s = 2, dns_s = 1, icmp_s = 2, tcp_s = 6, tcp_transitory_s = 2 }",
    "timeouts = { udp_s = 4, tcp_s = 9 }
     subscribers.classes = [{ name = 'brief', prefixes = ['100.64.0.1/32'], timeouts = { udp_s = 1, tcp_s = 3 } }]",
];
const FUNCTIONS: [&str; 5] = [
    "firewall.enabled = false",
    "",
    "nat.mapping = 'endpoint-independent'\n nat.filtering = 'endpoint-independent'\n log.directory = 'unused'",
    "nat.mapping = 'endpoint-independent'\n nat.filtering = 'address-dependent'",
    "firewall.rules = [{ action = 'accept', direction = 'in' }]
     nat.forwards = [{ protocol = 'tcp', external = '198.18.0.1:80', inside = '100.64.0.0:5000' }]",
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Family {
    Ipv4,
    Ipv6,
    Nat64,
    In(Realm),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Transport {
    Tcp,
    Udp,
    Ping,
}

/// Two hosts that mostly behave.
struct Conversation {
    family: Family,
    transport: Transport,
    inside: SocketAddrV4,
    /// As far as it is known.
    external: SocketAddrV4,
    remote: SocketAddrV4,
    /// Who sends the next SYN, and how many segments of its handshake have been sent.
    opener: Side,
    handshake: usize,
    /// By side.
    next: [u32; 2],
}

impl Conversation {
    fn new(number: u16, families: &[Family], random: &mut StdRng) -> Self {
        let inside = subscriber(u32::from(number) % 3, 5000 + number);
        Self {
            family: *families.choose(random).unwrap(),
            transport: *[Transport::Tcp, Transport::Tcp, Transport::Udp, Transport::Udp, Transport::Ping]
                .choose(random)
                .unwrap(),
            inside,
            external: "198.18.0.1:80".parse().unwrap(),
            remote: with_port(SERVER, *[443, 53].choose(random).unwrap()),
            opener: if random.random_bool(0.2) { Outside } else { Inside },
            handshake: 0,
            next: [u32::MAX - 2000, random.random()],
        }
    }

    fn inside_v6(&self) -> SocketAddrV6 {
        v6::home(self.inside.ip().octets()[3], 0, self.inside.port())
    }

    fn segment(&mut self, random: &mut StdRng) -> (Side, Tcp) {
        if random.random_bool(0.02) {
            (self.handshake, self.next) = (0, random.random());
            self.opener = if random.random_bool(0.3) { Outside } else { Inside };
        }
        let any_side = *[Inside, Outside].choose(random).unwrap();
        let side =
            *[self.opener, self.opener.opposite(), self.opener].get(self.handshake).unwrap_or(&any_side);
        let [own, theirs] = [side, side.opposite()].map(|side| self.next[side as usize]);
        let mut astray = |usual: u32, chance: f64| match random.random_bool(chance) {
            true => usual
                .wrapping_add_signed(*[-700, -100, -1, 1, 100, -140_000, 1 << 30].choose(random).unwrap()),
            false => usual,
        };
        let (sequence, acknowledged) = (astray(own, 0.03), astray(theirs, 0.15));
        let len = *[0, 0, 1, 100, 700, 1400].choose(random).unwrap();
        let window = *[0, 500, 10_000, 10_000, random.random()].choose(random).unwrap();
        self.handshake += 1;
        let segment = match (self.handshake, random.random_range(0..60)) {
            (1, scale) | (4.., scale @ 0) => Tcp::syn(own.wrapping_sub(1)).scale(scale % 9),
            (2, 0..10) => Tcp::syn(own.wrapping_sub(1)).ack(theirs),
            (2, scale) | (4.., scale @ 1) => Tcp::syn(own.wrapping_sub(1)).scale(scale % 9).ack(theirs),
            (_, 2) => Tcp::rst(sequence),
            (_, 3 | 4) => Tcp::fin(sequence).ack(acknowledged),
            _ => Tcp::at(sequence).ack(acknowledged).window(window).data(len),
        };
        if sequence == own {
            self.next[side as usize] = own.wrapping_add(segment.len as u32 + u32::from(segment.header.fin));
        }
        (side, segment)
    }

    fn packet(&mut self, random: &mut StdRng) -> (Side, Vec<u8>) {
        let (side, segment) = self.segment(random);
        if random.random_bool(0.02) {
            self.remote = with_port(self.remote, *[443, 53, 4500].choose(random).unwrap());
        }
        let payload = &vec![7; segment.len];
        if self.family == Family::Ipv6 || self.family == Family::Nat64 && side == Inside {
            let remote = if self.family == Family::Ipv6 { v6::SERVER } else { embedded(self.remote) };
            let ends = [self.inside_v6(), remote];
            let [from, to] = [side, side.opposite()].map(|side| ends[side as usize]);
            let packet = match self.transport {
                Transport::Tcp => v6::tcp(&segment, from, to),
                _ => v6::udp_with(from, to, payload),
            };
            return (side, if random.random_bool(0.02) { v6::with_hop_limit(&packet, 1) } else { packet });
        }
        let (from, to) =
            if side == Inside { (self.inside, self.remote) } else { (self.remote, self.external) };
        let mut packet = match (self.transport, side) {
            (Transport::Tcp, _) => segment.between(from, to),
            (Transport::Udp, _) => wire::udp_with(from, to, payload),
            // Half of those without ports are ESP, some of it long enough to be given an identification.
            (Transport::Ping, _) if self.inside.port() % 2 == 1 => edit_ip(
                &wire::udp_with(from, to, &payload.repeat(20)[..(20 * payload.len()).min(700)]),
                |ip| ip.protocol = 50.into(),
            ),
            (Transport::Ping, Inside) => wire::ping(from, to),
            (Transport::Ping, Outside) => wire::pong(from, to),
        };
        if self.transport == Transport::Udp && random.random_bool(0.1) {
            packet[26..28].fill(0);
        }
        let packet = edit_ip(&packet, |ip| match random.random_range(0..40) {
            0 => ip.time_to_live = 1,
            1 => ip.options = [1, 1, 1, 0].into(),
            2..10 => ip.dont_fragment = false,
            _ => {}
        });
        match (self.family, side) {
            (Family::In(realm), Inside) => (side, realms::from(realm, &packet)),
            _ => (side, packet),
        }
    }

    fn learn_from<L: Layout>(&mut self, flow: &Flow<L>) {
        let [inside, external, _] = flow.listed_ends().map(Into::into);
        if let std::net::SocketAddr::V4(external) = external
            && flow.is_flow()
            && (inside.port() == self.inside.port()
                || flow.is_tunnel() && self.transport == Transport::Ping && inside.ip() == *self.inside.ip())
        {
            self.external = external;
        }
    }
}

/// Returns what it has met: the states of records, and the packets that were plain.
fn compare<L: Layout>(seed: u64, families: &[Family], complete: fn(&str) -> String) -> BTreeSet<String> {
    let (random, mut met) = (&mut StdRng::seed_from_u64(seed), BTreeSet::new());
    // `[ipv6]` needs the firewall.
    let functions = FUNCTIONS[usize::from(L::HAS_IPV6)..].choose(random).unwrap();
    let plan_with = |timeouts: &str| {
        let changes = format!(
            "flows.max = 400\n nat.pool = ['198.18.0.1-198.18.0.2']\n nat.port_rest_s = 1\n {functions}\n {timeouts}"
        );
        Plan::new(settings(&complete(&changes)), SHARDS).unwrap()
    };
    let mut plan = Arc::new(plan_with(TIMEOUTS.choose(random).unwrap()));
    let (mut fast, mut general) = (pair::<L, _>(&plan, |it| it), pair(&plan, General::<L>));
    macro_rules! both {
        ($($call:tt)*) => { (fast.$($call)*, general.$($call)*).0 };
    }
    if random.random_bool(0.3) {
        both!(use_format(Formats::RUNTIME.oldest));
    }
    let mut conversations = Vec::from_iter((0..6).map(|number| Conversation::new(number, families, random)));
    let mut ties = BTreeMap::new();
    for burst in 0..BURSTS {
        let mut packets = Vec::new();
        for _ in 0..random.random_range(1..6) {
            let conversation = conversations.choose_mut(random).unwrap();
            let first = packets.len();
            packets.extend((0..random.random_range(1..4)).map(|_| conversation.packet(random)));
            if is_plain(&fast, &packets[first]) {
                let family =
                    format!("{:?}", conversation.family).replace(|it: char| !it.is_alphanumeric(), " ");
                let family = family.split(' ').find(|it| *it != "In").unwrap();
                met.insert(format!("{family} {:?} {:?}", conversation.transport, packets[first].0));
            }
        }
        for (record, tie) in packets.iter().filter_map(|packet| record_and_tie(&fast, packet)) {
            assert_eq!(*ties.entry(record).or_insert(tie), tie, "a flow's two directions have two ties");
        }
        let packets = || packets.iter().map(|(side, packet)| (*side, &packet[..]));
        let place = format!("seed {seed}, burst {burst}");
        assert_eq!(fast.send_burst(packets()), general.send_burst(packets()), "{place}");
        let expected = state(general.owner());
        assert_eq!(state(fast.owner()), expected, "{place}");
        assert_eq!(state(fast.backup()), expected, "{place}");
        assert!(fast.owner().drops().iter().eq(general.owner().drops().iter()), "{place}");
        assert_eq!(fast.take_reports(), general.take_reports(), "{place}");
        for (_, record) in expected.iter().flat_map(|(records, _)| records) {
            conversations.iter_mut().for_each(|it| it.learn_from(record));
            met.extend(
                record.is_flow().then(|| format!("{} from {:?}", record.state_name(), record.opener())),
            );
            met.extend(record.is_flow().then(|| format!("{} {}", record.state_name(), record.protocol())));
            met.extend(record.has_former().then(|| "former".to_owned()));
        }
        match random.random_range(0..40) {
            0 => both!(take_over()),
            1 | 2 => both!(fail_over()),
            3 => both!(finish_upgrade()),
            4 | 5 => {
                let steps = Policy::steps(&plan, &plan_with(TIMEOUTS.choose(random).unwrap())).unwrap();
                plan =
                    steps.last().map_or(plan.clone(), |policy| Arc::new(plan.with_policy(policy).unwrap()));
                fast.functions_mut().for_each(|it| it.set_plan(plan.clone()));
                general.functions_mut().for_each(|it| it.0.set_plan(plan.clone()));
            }
            6 => both!(advance(Duration::from_secs(70))),
            7..10 => both!(advance(Duration::from_secs(3))),
            _ => both!(advance(Duration::from_millis(burst as u64 * 7 % 300))),
        }
    }
    met
}

/// For a packet that has a kind and a record: what tells that record from others, and the packet's tie.
fn record_and_tie<L: Layout>(
    pair: &keel_state::testing::Pair<Middlebox<L>>,
    (side, packet): &(Side, Vec<u8>),
) -> Option<(Vec<u128>, u32)> {
    let (owner, function) = (pair.owner(), pair.owner().function());
    let class =
        function.classify(*side, packet).ok().filter(|it| function.ordinary_kind(&it.parsed).is_some())?;
    let record = owner.store(function.steer(*side, packet).ok()?)?.record_with(class.index, class.key)?;
    let key = keel_state::Record::key(record, 0);
    Some((keel_state::RecordKey::parts(&key).iter().map(|part| part.0).collect(), function.tie(&class)))
}

/// Whether the owner would take the fastest path for a packet, if it came now.
fn is_plain<L: Layout>(
    pair: &keel_state::testing::Pair<Middlebox<L>>,
    (side, packet): &(Side, Vec<u8>),
) -> bool {
    let attempt = || {
        let (owner, function) = (pair.owner(), pair.owner().function());
        let (shard, class): (ShardId, _) =
            (function.steer(*side, packet).ok()?, function.classify(*side, packet).ok()?);
        let record = owner.store(shard)?.record_with(class.index, class.key)?;
        let (now, kind) = (keel_state::Record::deadline(record), function.ordinary_kind(&class.parsed)?);
        // A stand-in, so that the owner's identifications stay as they are.
        let stand_in = Middlebox::<L>::new(function.plan().clone(), [0; 32]);
        stand_in.process_plain(
            Plain { record, slot: Slot(0), shard, now, kind },
            &class.parsed,
            &mut packet.clone(),
        )
    };
    attempt().is_some()
}

fn expect_to_meet(met: impl Iterator<Item = BTreeSet<String>>, families: &[&str]) {
    let met = BTreeSet::from_iter(met.flatten());
    let states = ["opening", "established", "closing", "closed", "reset", "answered", "asleep"];
    let states =
        states.into_iter().flat_map(|it| ["Inside", "Outside"].map(|side| format!("{it} from {side}")));
    let kinds = ["Tcp Inside", "Tcp Outside", "Udp Inside", "Udp Outside"];
    let plain = families.iter().flat_map(|family| kinds.map(|kind| format!("{family} {kind}")));
    let missed = Vec::from_iter(
        states
            .chain(plain)
            .chain(["former", "resting from Inside", "answered esp", "answered icmp"].map(str::to_owned))
            .filter(|it| !met.contains(it)),
    );
    assert!(missed.is_empty(), "no seed has met {missed:?}");
}

#[test]
fn in_narrow_records() {
    expect_to_meet((0..SEEDS).map(|seed| compare::<Narrow>(seed, &[Family::Ipv4], str::to_owned)), &["Ipv4"]);
}

#[test]
fn in_wide_records() {
    let home = Realm::Softwire(*v6::home(9, 0, 0).ip());
    let families =
        [Family::Ipv4, Family::Ipv6, Family::Nat64, Family::In(home), Family::In(Realm::Numbered(300))];
    let complete =
        |changes: &str| with_realms(&format!("ipv6.nat64.prefixes = ['2001:db8:64::/96']\n {changes}"));
    let met = (0..2 * SEEDS).map(|seed| compare::<Wide>(seed, &families, complete));
    expect_to_meet(met, &["Ipv4", "Ipv6", "Nat64", "Softwire", "Numbered"]);
}
