//! IPv6 packets from both sides, through the firewall and the parser of neighbour discovery. etherparse reads what leaves.

use std::collections::BTreeSet;
use std::net::{Ipv6Addr, SocketAddr};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use etherparse::{Icmpv6Type, NetSlice, PacketBuilder, SlicedPacket, TransportSlice};
use keel_functions::{Plan, Wide};
use keel_packet::fragment::Fragment;
use keel_packet::icmp_error::Complaint;
use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Headers, Ordinary, Refusal, Transport, ipv6, ndp};
use keel_state::{Event, Side};

use crate::rigs::middlebox;
use crate::script::{script, steps};

pub(super) const FROM_OUTSIDE: u8 = 1 << 0;
/// The packet's length and checksum are made right.
pub(super) const REPAIRED: u8 = 1 << 1;
pub(super) const THEN_TAKE_OVER: u8 = 1 << 2;
pub(super) const THEN_WAIT: u8 = 1 << 3;

const CLIENT: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0x100, 0, 0, 0, 0, 7);
const SERVER: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0xf00, 0, 0, 0, 0, 1);

static PLAN: LazyLock<Arc<Plan>> = LazyLock::new(|| {
    let section = "path.mtu = 1280
        ipv6.icmp_source = '2001:db8::1'
        ipv6.prefixes = [{ prefix = '2001:db8:100::/40', subscriber_length = 56 }]";
    middlebox::plan(true, true, section)
});

pub fn run(input: &[u8]) {
    let (mut pair, mut opened) = (middlebox::pair::<Wide>(&PLAN, 1), BTreeSet::new());
    for (choice, bytes) in steps(input).filter(|(_, bytes)| bytes.first().is_none_or(|first| first >> 4 != 4))
    {
        let packet = &if choice & REPAIRED != 0 { repair(bytes) } else { bytes.to_vec() };
        let side = if choice & FROM_OUTSIDE != 0 { Side::Outside } else { Side::Inside };
        check_parsers(packet);
        let counts = |pair: &keel_state::testing::Pair<keel_functions::Middlebox<Wide>>| {
            [pair.owner().events().get(Event::PacketsLooped), middlebox::answers(pair)]
        };
        let (before, counted) = (middlebox::records(&pair), counts(&pair));
        let left = pair.send(side, packet);
        let [is_hairpin, is_refused] = [0, 1].map(|at| counts(&pair)[at] > counted[at]);
        let due_side = if is_hairpin || is_refused { side } else { side.opposite() };
        assert!(left.iter().all(|(left_by, piece)| *left_by == due_side && piece.len() <= PLAN.mtu()));
        if is_hairpin {
            assert_eq!(side, Side::Inside, "a packet from outside went round");
        } else if left.is_empty() || is_refused {
            assert_eq!(middlebox::records(&pair), before, "a dropped packet changed the state");
        } else if Headers::<SocketAddr>::read(packet) == Err(Refusal::Fragment) {
            assert!(
                left.iter().all(|(_, piece)| Fragment::parse(piece).is_ok()),
                "a fragment left malformed"
            );
            opened.extend(
                middlebox::records(&pair)
                    .iter()
                    .filter(|_| side == Side::Inside)
                    .map(|it| [it.inside(), it.remote()]),
            );
        } else {
            let mut due = [&packet[..7], &[packet[7] - 1], &packet[8..]].concat();
            // A SYN-ACK that challenges a SYN loses that flag.
            if let Ok(headers) = Headers::<SocketAddr>::read(&due)
                && let Transport::Tcp(Segment { kind: Kind::Syn { .. }, acknowledgement: Some(_), .. }) =
                    headers.transport
                && left[0].1 != due
            {
                _ = headers.without_syn(&mut due);
            }
            assert_eq!(left, [(due_side, due)]);
            match (side, ends(packet)) {
                (Side::Inside, ends) => opened.extend(ends),
                (_, Some([from, to])) => {
                    assert!(opened.contains(&[to, from]) || to.port() == 500, "a stranger got in")
                }
                _ => {}
            }
        }
        if choice & THEN_TAKE_OVER != 0 {
            pair.take_over();
        }
        pair.advance(Duration::from_secs(if choice & THEN_WAIT != 0 { 15 } else { 0 }));
    }
}

fn check_parsers(packet: &[u8]) {
    if let Some(kind) = Ordinary::of::<SocketAddr>(packet) {
        let headers = kind.headers::<SocketAddr>(packet);
        assert_eq!(Headers::read(packet), Ok(headers), "the two parsers differ");
        assert!(
            kind == Ordinary::Datagram || headers.tcp_checksum_is_valid(packet),
            "a damaged segment is ordinary"
        );
    }
    if let (Ok(headers), Some(ends)) = (Headers::<SocketAddr>::read(packet), ends(packet)) {
        assert_eq!([headers.source, headers.destination], ends, "a host would find other ends");
    }
    if let Some(message) = ndp::Message::parse_ip(packet).filter(|it| !it.destination.is_multicast()) {
        assert_eq!(ndp::Message::parse_ip(&message.to_ip([2; 6])), Some(message));
    }
}

/// The source and the destination of TCP, UDP or an echo.
fn ends(packet: &[u8]) -> Option<[SocketAddr; 2]> {
    let SlicedPacket { net: Some(NetSlice::Ipv6(ip)), transport, .. } = SlicedPacket::from_ip(packet).ok()?
    else {
        return None;
    };
    let (from, to) = match transport? {
        TransportSlice::Tcp(tcp) => (tcp.source_port(), tcp.destination_port()),
        TransportSlice::Udp(udp) => (udp.source_port(), udp.destination_port()),
        TransportSlice::Icmpv6(icmp) => {
            match (icmp.type_u8(), u16::from_be_bytes(*icmp.bytes5to8().first_chunk()?)) {
                (128, identifier) => (identifier, 0),
                (129, identifier) => (0, identifier),
                _ => return None,
            }
        }
        _ => return None,
    };
    Some([(ip.header().source_addr(), from).into(), (ip.header().destination_addr(), to).into()])
}

pub(super) fn repair(bytes: &[u8]) -> Vec<u8> {
    let mut packet = bytes.to_vec();
    let Some((source, destination)) = ipv6::addresses(bytes) else { return packet };
    packet[4..6].copy_from_slice(&((bytes.len() - ipv6::HEADER_LEN) as u16).to_be_bytes());
    let Ok(ip) = etherparse::Ipv6Slice::from_slice(&packet) else { return packet };
    let (protocol, message) = (ip.payload().ip_number.0, ip.payload().payload);
    let checksum_at = match (protocol, message.len()) {
        (6, 20..) => 16,
        (ipv6::ICMP, 4..) => 2,
        _ => return packet,
    };
    let sealed = ipv6::packet([source, destination], 0, protocol, message, checksum_at);
    [&packet[..packet.len() - message.len()], &sealed[ipv6::HEADER_LEN..]].concat()
}

pub fn seeds() -> Vec<Vec<u8>> {
    conversations_with(SERVER)
}

/// A question and its answer in each protocol: plain, behind extension headers, in fragments, and with an error about it.
pub(super) fn conversations_with(server: Ipv6Addr) -> Vec<Vec<u8>> {
    let conversation = |protocol: usize| {
        [(CLIENT, 5000, server, 443), (server, 443, CLIENT, 5000)].map(|(from, from_port, to, to_port)| {
            let (ip, mut packet) = (PacketBuilder::ipv6(from.octets(), to.octets(), 64), Vec::new());
            let echo = etherparse::IcmpEchoHeader { id: 9, seq: 1 };
            match (protocol, from == CLIENT) {
                (0, true) => ip.tcp(from_port, to_port, 1, 1000).syn().write(&mut packet, &[1; 20]),
                (0, false) => ip.tcp(from_port, to_port, 9, 1000).syn().ack(2).write(&mut packet, &[1; 20]),
                (1, _) => ip.udp(from_port, to_port).write(&mut packet, &[1; 32]),
                (2, true) => ip.icmpv6(Icmpv6Type::EchoRequest(echo)).write(&mut packet, &[1; 32]),
                (2, false) => ip.icmpv6(Icmpv6Type::EchoReply(echo)).write(&mut packet, &[1; 32]),
                _ => ip.write(&mut packet, 50.into(), &[1; 40]),
            }
            .expect("the packet is small");
            packet
        })
    };
    let behind = |packet: &[u8], kind: u8, body: [u8; 6], payload: &[u8]| {
        [
            &packet[..4],
            &(8 + payload.len() as u16).to_be_bytes(),
            &[kind],
            &packet[7..40],
            &[packet[6], 0],
            &body,
            payload,
        ]
        .concat()
    };
    let extended = |packet: &[u8]| {
        [(60, [1, 4, 0, 0, 0, 0]), (43, [4, 0, 0, 0, 0, 0]), (0, [0; 6])]
            .into_iter()
            .fold(packet.to_vec(), |it, (kind, body)| behind(&it, kind, body, &it[40..]))
    };
    let halves = |choice, it: &[u8]| {
        [
            (choice, behind(it, 44, [0, 1, 0, 0, 0, 1], &it[40..64])),
            (choice, behind(it, 44, [0, 24, 0, 0, 0, 1], &it[64..])),
        ]
    };
    let (out, back) = (REPAIRED, REPAIRED | FROM_OUTSIDE);
    let scripts = (0..4).map(conversation).flat_map(|[question, answer]| {
        let error = Complaint::TimeExceeded.about(&extended(&question), server);
        [
            script([(out, extended(&question)), (back, extended(&answer))]),
            script([halves(0, &question), halves(FROM_OUTSIDE, &answer)].concat()),
            script([(out | THEN_TAKE_OVER, question), (back, answer), (back, error)]),
        ]
    });
    let solicitation =
        ndp::Message { kind: ndp::Kind::Solicitation, source: CLIENT, destination: server, target: server };
    scripts.chain([script([(out, solicitation.to_ip([2; 6]))])]).collect()
}
