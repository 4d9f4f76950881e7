//! The real NAT and firewall on an owner with a backup, with tables so small that a short input fills them.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::{Arc, LazyLock};

use keel_functions::{Flow, Layout, Middlebox, Note, Occupancy, Plan};
use keel_packet::icmp_error::IcmpError;
use keel_packet::{Headers, Ordinary};
use keel_state::testing::Pair;
use keel_state::{Engine, Event, HashKey, Record, ShardId, Side, Slot, Store};

use super::forwarding::{self, is_fragment};

pub const CLIENT: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(100, 64, 0, 7), 5000);
pub const SERVER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 443);

/// Packets between this and a subscriber are not translated, where the plan is one of [`NARROW`].
pub const BYPASSED: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 53);

pub static NAT: LazyLock<Arc<Plan>> = LazyLock::new(|| plan(true, false, WIDE));
pub static FIREWALL: LazyLock<Arc<Plan>> = LazyLock::new(|| plan(false, true, WIDE));
pub static BOTH: LazyLock<Arc<Plan>> = LazyLock::new(|| plan(true, true, WIDE));
/// These have the least MTU and let another protocol pass. With a NAT, they have a bypass and a log.
pub static NARROW: LazyLock<[Arc<Plan>; 5]> = LazyLock::new(|| {
    let path = "path.mtu = 576\n firewall.pass_protocols = [47]";
    let nat = |firewall, mapping, filtering| {
        let more = format!(
            "{path}
             nat.mapping = '{mapping}'
             nat.filtering = '{filtering}'
             nat.bypass = [{{ destination = '192.0.2.2/32' }}, {{ destination = '0.0.0.0/0', destination_ports = '53' }}]
             log = {{ directory = 'unused', backlog = 3 }}"
        );
        plan(true, firewall, &more)
    };
    [
        plan(false, true, path),
        nat(true, "per-flow", "address-and-port-dependent"),
        nat(true, "endpoint-independent", "address-and-port-dependent"),
        nat(true, "endpoint-independent", "address-dependent"),
        nat(false, "endpoint-independent", "endpoint-independent"),
    ]
});

/// Segments of any length reach the TCP tracker.
const WIDE: &str = "path.mtu = 65535";

pub fn plan(nat: bool, firewall: bool, more: &str) -> Arc<Plan> {
    let text = format!(
        "subscribers = {{ prefixes = ['100.64.0.0/10'], max = 4, flow_limit = 6 }}
         flows = {{ max = 12 }}
         timeouts = {{ udp_s = 30, tcp_s = 100, tcp_transitory_s = 20, icmp_s = 10 }}
         nat.enabled = {nat}
         nat.pool = ['198.18.0.1-198.18.0.2']
         nat.first_port = 65531
         nat.port_block = 2
         firewall.enabled = {firewall}
         firewall.rules = [
             {{ action = 'drop', direction = 'out', protocol = 'tcp', destination_ports = '25' }},
             {{ action = 'accept', direction = 'in', source = '192.0.2.0/24', source_ports = '1-1023' }},
         ]
         {more}"
    );
    Arc::new(
        Plan::new(toml::from_str(&text).expect("the settings parse"), 1).expect("the settings are valid"),
    )
}

pub fn store<L: Layout>(plan: &Arc<Plan>) -> Store<Flow<L>, Occupancy> {
    Store::new(plan.records_per_shard(), HashKey([1, 2]), Occupancy::new(plan.clone()))
}

pub fn pair<L: Layout>(plan: &Arc<Plan>, shards: u16) -> Pair<Middlebox<L>> {
    let for_stores = plan.clone();
    Pair::new(shards, || Middlebox::new(plan.clone(), [0; 32]), move || store(&for_stores))
}

/// The records of the first shard, which must be the same on the backup.
pub fn records<L: Layout>(pair: &Pair<Middlebox<L>>) -> Vec<Flow<L>> {
    let of = |engine: &Engine<Middlebox<L>>| -> Vec<Flow<L>> {
        let store = engine.store(ShardId(0)).expect("it is a holder");
        store.records_from(Slot(0)).map(|(_, flow)| *flow).collect()
    };
    let records = of(pair.owner());
    assert_eq!(records, of(pair.backup()), "the backup differs from the owner");
    for (index, (at, record)) in
        (0..<Flow>::INDEXES).flat_map(|index| records.iter().enumerate().map(move |it| (index, it)))
    {
        assert!(
            records[..at].iter().all(|other| other.key(index) != record.key(index)),
            "two records share a key"
        );
    }
    records
}

/// Returns the packet as it is forwarded, having checked all that leaves, and that one which is not changes nothing.
/// If it is a fragment, `whole` is the datagram that it may complete, where that is beyond doubt.
pub fn send(
    pair: &mut Pair<Middlebox>,
    plan: &Plan,
    side: Side,
    packet: &[u8],
    whole: Option<&[u8]>,
) -> Option<Vec<u8>> {
    let counts = |pair: &Pair<Middlebox>| [pair.owner().events().get(Event::PacketsLooped), answers(pair)];
    if let Some(kind) = Ordinary::of::<SocketAddrV4>(packet) {
        let headers = kind.headers(packet);
        assert_eq!(Headers::parse(packet), Ok(headers), "the two parsers differ");
        assert!(
            kind == Ordinary::Datagram || headers.tcp_checksum_is_valid(packet),
            "a damaged segment is ordinary"
        );
    }
    let (before, counted) = (records(pair), counts(pair));
    let pieces = pair.send(side, packet);
    let (after, [is_hairpin, is_refused]) = (records(pair), [0, 1].map(|at| counts(pair)[at] > counted[at]));
    let came = if is_fragment(packet) { whole } else { Some(packet) };

    assert!(!is_hairpin || side == Side::Inside, "a packet from outside went round");
    let due_side = if is_hairpin || is_refused { side } else { side.opposite() };
    assert!(pieces.iter().all(|(left_by, piece)| *left_by == due_side && piece.len() <= plan.mtu()));
    let left = match &pieces.iter().map(|(_, piece)| &piece[..]).collect::<Vec<_>>()[..] {
        [] => None,
        [one] => Some(one.to_vec()),
        many => {
            assert!(
                is_fragment(packet) || keel_packet::fragment::is_allowed(packet),
                "it was not to be split"
            );
            Some(forwarding::join(many).expect("the fragments make up one datagram"))
        }
    };
    match (came, &left) {
        (_, None) => {}
        (None, Some(left)) => _ = forwarding::ends(left),
        (Some(came), Some(left)) if is_refused => forwarding::check_complaint(came, left, is_hairpin),
        (Some(came), Some(left)) => {
            forwarding::check_forwarded(
                came,
                left,
                &[side, Side::Outside][..=usize::from(is_hairpin)],
                &after,
            );
        }
    }

    let forwarded = left.filter(|_| !is_refused);
    if came.into_iter().chain(forwarded.as_deref()).any(|packet| IcmpError::parse(packet).is_ok()) {
        assert_eq!(after, before, "an ICMP error changed the state");
    } else if forwarded.is_none() && is_hairpin {
        let changed = after.iter().filter(|record| record.is_flow() && !before.contains(record));
        assert!(changed.count() <= 1, "a hairpin that was dropped changed more than its sender's flow");
    } else if forwarded.is_none() {
        assert_eq!(after, before, "a dropped packet changed the state");
    }
    forwarded
}

/// How many ICMP errors and RSTs the owner has made.
pub fn answers<L: keel_functions::Layout>(pair: &Pair<Middlebox<L>>) -> u64 {
    [Note::IcmpErrorsSent, Note::ResetsSent].map(|it| pair.owner().function().notes().get(it)).iter().sum()
}

/// A UDP packet to the server.
pub fn udp(from: SocketAddrV4) -> Vec<u8> {
    let builder = etherparse::PacketBuilder::ipv4(from.ip().octets(), SERVER.ip().octets(), 64);
    let mut packet = Vec::new();
    builder.udp(from.port(), SERVER.port()).write(&mut packet, b"data").expect("the packet is small");
    packet
}
