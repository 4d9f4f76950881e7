//! IPv4 packets from both sides, through the NAT, the firewall or both, with expiries and takeovers in between.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use etherparse::icmpv4::DestUnreachableHeader;
use etherparse::{Icmpv4Type, PacketBuilder};
use keel_functions::{BlockEvent, Flow, Middlebox, Plan};
use keel_packet::fragment::{self, Fragment};
use keel_state::testing::Pair;
use keel_state::{Record, ShardId, Side};

use crate::mend::{answer, put, repair};
use crate::rigs::forwarding::{self, is_fragment};
use crate::rigs::middlebox::{self, BOTH, BYPASSED, CLIENT, FIREWALL, NARROW, NAT, SERVER};
use crate::script::{script, steps};

const FROM_OUTSIDE: u8 = 1 << 0;
const REPAIRED: u8 = 1 << 1;
/// The packet is readdressed to answer the last that left, whose external port the fuzzer could hardly guess.
const ANSWER: u8 = 1 << 2;
const THEN_TAKE_OVER: u8 = 1 << 3;
/// The bits above the flags say how long to wait afterwards. If that is odd, the log's events are confirmed first.
const WAIT_SHIFT: u8 = 4;

fn plans() -> Vec<&'static Arc<Plan>> {
    [&*NAT, &FIREWALL, &BOTH].into_iter().chain(&*NARROW).collect()
}

pub fn run(input: &[u8]) {
    let Some((&functions, input)) = input.split_first() else { return };
    let plan = plans()[usize::from(functions) % plans().len()];
    let mut pair = middlebox::pair(plan, 1);
    let (mut last, mut fragments) = (None::<Vec<u8>>, [Vec::new(), Vec::new()]);
    for (choice, bytes) in steps(input) {
        let mut packet = bytes.to_vec();
        if let Some(last) = last.as_ref().filter(|_| choice & ANSWER != 0) {
            answer(&mut packet, last);
        }
        if choice & REPAIRED != 0 {
            packet = repair(&packet);
        }
        let side = if choice & FROM_OUTSIDE != 0 { Side::Outside } else { Side::Inside };
        let whole = reassemble(&mut fragments[side as usize], &packet);
        last = middlebox::send(&mut pair, plan, side, &packet, whole.as_deref()).or(last);
        if choice & THEN_TAKE_OVER != 0 {
            take_over(&mut pair);
        }
        let wait = u64::from(choice >> WAIT_SHIFT);
        if wait % 2 == 1 {
            confirm(&mut pair);
        }
        pair.advance(Duration::from_secs(wait.pow(2)));
    }
}

/// The datagram of a fragment, if all that have ever had its identity make up exactly one.
fn reassemble(fragments: &mut Vec<Vec<u8>>, packet: &[u8]) -> Option<Vec<u8>> {
    let identity = Fragment::parse(packet).ok().filter(|_| is_fragment(packet))?.identity;
    if !fragments.iter().any(|old| old == packet) {
        fragments.push(packet.to_vec());
    }
    let place =
        |piece: &[u8]| Fragment::parse(piece).ok().filter(|it| it.identity == identity).map(|it| it.offset);
    let mut pieces: Vec<_> =
        fragments.iter().map(Vec::as_slice).filter(|piece| place(piece).is_some()).collect();
    pieces.sort_by_key(|piece| place(piece));
    forwarding::join(&pieces)
}

fn confirm(pair: &mut Pair<Middlebox>) {
    for (shard, report) in pair.take_reports() {
        let (event, sinks) = BlockEvent::from_report(&report).expect("only events are reported");
        pair.transact(shard, |middlebox, state| middlebox.confirm(state, &event, sinks));
    }
}

/// Filling the new backup takes a few milliseconds, in which a flow that is due may end. Nothing else may change.
fn take_over(pair: &mut Pair<Middlebox>) {
    let before = middlebox::records(pair);
    pair.take_over();
    let after = middlebox::records(pair);
    let now = pair.owner().owned_time(pair.now(), ShardId(0)).expect("it is the owner");
    let is_due = |record: &Flow| now.millis_since(record.deadline()) >= 0;
    assert!(before == after || before.iter().any(is_due), "a takeover changed a record");
    // The other records follow from flows that end. Such a flow may go on with a former connection, and that one's deadline.
    let others: Vec<_> = before.iter().filter(|record| !record.is_flow()).copied().collect();
    let was_former = |flow: &Flow| {
        let standing = |it: &Flow| (it.inside(), it.external(), it.remote(), it.deadline(), it.packets());
        others.iter().any(|other| standing(other) == standing(flow))
    };
    let [before, after] =
        [before, after].map(|all| all.into_iter().filter(Flow::is_flow).collect::<Vec<_>>());
    let gone: Vec<_> = before.iter().filter(|flow| !after.contains(flow)).collect();
    assert!(gone.iter().all(|flow| is_due(flow)), "a takeover lost a flow");
    let ends = |flow: &Flow| (flow.protocol(), flow.inside(), flow.external(), flow.remote());
    for new in after.iter().filter(|flow| !before.contains(flow)) {
        let has_ended = gone.iter().any(|old| ends(old) == ends(new));
        assert!(has_ended && (new.is_resting() || was_former(new)), "a takeover made a flow");
    }
}

/// For each plan: an exchange in each protocol, and one of each kind of packet that does not simply leave as it came.
pub fn seeds() -> Vec<Vec<u8>> {
    let exchanges = [usual_exchanges(), unusual_exchanges()].concat();
    let with_plan =
        |plan| exchanges.iter().map(move |steps| [vec![plan as u8], script(steps.clone())].concat());
    (0..plans().len()).flat_map(with_plan).collect()
}

type Steps = Vec<(u8, Vec<u8>)>;

const OUT: u8 = REPAIRED;
const IN: u8 = REPAIRED | FROM_OUTSIDE;

fn usual_exchanges() -> Vec<Steps> {
    let ip = || PacketBuilder::ipv4(CLIENT.ip().octets(), SERVER.ip().octets(), 64);
    let syn = |sequence| ip().tcp(CLIENT.port(), SERVER.port(), sequence, 1000).syn();
    let [mut opening, mut accepting, mut ping, mut pong, mut error] = Default::default();
    let written = [
        syn(0).write(&mut opening, &[]),
        syn(7).ack(1).write(&mut accepting, &[]),
        ip().icmpv4_echo_request(1, 1).write(&mut ping, &[]),
        ip().icmpv4_echo_reply(1, 1).write(&mut pong, &[]),
        ip().icmpv4(Icmpv4Type::DestinationUnreachable(DestUnreachableHeader::Port))
            .write(&mut error, &[0; 40]),
    ];
    assert!(written.iter().all(Result::is_ok));
    let exchange = |[first, second]: [Vec<u8>; 2]| {
        let error = |choice| (choice | ANSWER, Vec::clone(&error));
        vec![(OUT, first), error(IN), (IN | ANSWER, second), error(OUT)]
    };
    [[opening, accepting], [ping, pong], [CLIENT; 2].map(middlebox::udp)].map(exchange).into()
}

fn unusual_exchanges() -> Vec<Steps> {
    let udp = |from: SocketAddrV4, to: SocketAddrV4, ttl, len| {
        let (builder, mut packet) =
            (PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), ttl), Vec::new());
        builder.udp(from.port(), to.port()).write(&mut packet, &vec![7; len]).expect("the packet is small");
        packet
    };
    let in_pieces = |packet: Vec<u8>| {
        let mut pieces = Vec::new();
        fragment::split(&packet, 68, None, |piece| pieces.insert(0, (OUT, piece.to_vec())));
        pieces
    };
    let too_long = udp(CLIENT, SERVER, 64, 600);
    let mut may_be_split = too_long.clone();
    put(&mut may_be_split, 6, &[0]);
    let mut ping = Vec::new();
    let builder = PacketBuilder::ipv4([192, 0, 2, 2], CLIENT.ip().octets(), 64).icmpv4_echo_request(9, 1);
    builder.write(&mut ping, &[]).expect("the packet is small");
    // The client's flow has one of these.
    let ports = (1..=2).flat_map(|host| {
        (65_531..=65_534).map(move |port| SocketAddrV4::new(Ipv4Addr::new(198, 18, 0, host), port))
    });
    let neighbour = SocketAddrV4::new(Ipv4Addr::new(100, 64, 0, 8), 5000);
    let to_each_port = |steps: &dyn Fn(SocketAddrV4) -> Steps| {
        let opening = [SERVER, BYPASSED].map(|remote| (OUT, udp(CLIENT, remote, 64, 0)));
        opening.into_iter().chain(ports.clone().flat_map(steps)).collect()
    };
    vec![
        in_pieces(udp(CLIENT, SERVER, 64, 100)),
        vec![(OUT, udp(CLIENT, SERVER, 1, 0)), (OUT, too_long), (OUT, may_be_split)],
        vec![(IN, ping)],
        to_each_port(&|port| vec![(IN, udp(BYPASSED, port, 64, 0))]),
        to_each_port(&|port| vec![(OUT, udp(neighbour, port, 64, 0)), (OUT, udp(neighbour, port, 2, 0))]),
        to_each_port(&|port| in_pieces(udp(neighbour, port, 64, 60))),
    ]
}
