//! IPv4 packets from both sides, through the NAT, the firewall or both, with expiries and takeovers in between.

use std::time::Duration;

use etherparse::PacketBuilder;
use keel_functions::{Flow, Middlebox};
use keel_packet::checksum::Sum;
use keel_packet::{Headers, Protocol};
use keel_state::testing::Pair;
use keel_state::{Record, ShardId, Side};

use crate::rigs::middlebox::{self, BOTH, CLIENT, FIREWALL, NAT, SERVER};
use crate::script::{script, steps};

const FROM_OUTSIDE: u8 = 1 << 0;
const REPAIRED: u8 = 1 << 1;
/// The packet is readdressed to answer the last that left, whose external port the fuzzer could hardly guess.
const ANSWER: u8 = 1 << 2;
const THEN_TAKE_OVER: u8 = 1 << 3;
/// The bits above the flags say how long to wait afterwards.
const WAIT_SHIFT: u8 = 4;

pub fn run(input: &[u8]) {
    let Some((&functions, input)) = input.split_first() else { return };
    let mut pair = middlebox::pair([&NAT, &FIREWALL, &BOTH][usize::from(functions) % 3], 1);
    let mut last = None;
    for (choice, bytes) in steps(input) {
        let mut packet = bytes.to_vec();
        if let Some(last) = last.filter(|_| choice & ANSWER != 0) {
            answer(&mut packet, &last);
        }
        if choice & REPAIRED != 0 {
            packet = repair(&packet);
        }
        let side = if choice & FROM_OUTSIDE != 0 { Side::Outside } else { Side::Inside };
        if let Some(left) = middlebox::send(&mut pair, side, &packet) {
            last = Some(check_rewrite(&packet, &left));
        }
        if choice & THEN_TAKE_OVER != 0 {
            take_over(&mut pair);
        }
        pair.advance(Duration::from_secs(u64::from(choice >> WAIT_SHIFT).pow(2)));
    }
}

/// Filling the new backup takes a few milliseconds, in which a flow that is due may end. Nothing else may change.
fn take_over(pair: &mut Pair<Middlebox>) {
    let before = middlebox::records(pair);
    pair.take_over();
    let after = middlebox::records(pair);
    let now = pair.owner().owned_time(pair.now(), ShardId(0)).expect("it is the owner");
    let gone: Vec<_> = before.iter().filter(|flow| !after.contains(flow)).collect();
    assert!(gone.iter().all(|flow| now.millis_since(flow.deadline()) >= 0), "a takeover lost a flow");
    let ends = |flow: &Flow| (flow.protocol(), flow.inside(), flow.external(), flow.remote());
    for new in after.iter().filter(|flow| !before.contains(flow)) {
        assert!(new.is_resting() && gone.iter().any(|old| ends(old) == ends(new)), "a takeover made a flow");
    }
}

fn check_rewrite(came: &[u8], left: &[u8]) -> Headers {
    let [before, after] = [came, left].map(|packet| Headers::parse(packet).expect("a bad packet passed"));
    assert_eq!((came.len(), before.transport, before.ttl - 1), (left.len(), after.transport, after.ttl));
    assert!(after.protocol() != Protocol::Tcp || after.tcp_checksum_is_valid(left));
    after
}

fn header_len(packet: &[u8]) -> usize {
    packet.first().map_or(0, |first| usize::from(first & 0xf) * 4).max(20)
}

/// Overwrites as much of the packet as there is.
fn put(packet: &mut [u8], at: usize, field: &[u8]) {
    packet.iter_mut().skip(at).zip(field).for_each(|(byte, new)| *byte = *new);
}

fn answer(packet: &mut [u8], to: &Headers) {
    put(packet, 12, [to.destination.ip().octets(), to.source.ip().octets()].as_flattened());
    let ports = [to.destination.port(), to.source.port()].map(u16::to_be_bytes);
    match to.protocol() {
        Protocol::Icmp => put(packet, header_len(packet) + 4, &ports[1]),
        _ => put(packet, header_len(packet), ports.as_flattened()),
    }
}

/// Puts right the length and checksums, which would otherwise stop nearly every mutation at the door.
pub fn repair(damaged: &[u8]) -> Vec<u8> {
    let mut packet = damaged.to_vec();
    let Some((ip, payload)) = packet.split_at_mut_checked(header_len(damaged)) else { return packet };
    put(ip, 2, &(damaged.len() as u16).to_be_bytes());
    seal(ip, 10, Sum::default());
    if ip[9] == Protocol::Tcp as u8 {
        let [high, low] = (payload.len() as u16).to_be_bytes();
        seal(payload, 16, Sum::of(&ip[12..20]) + Sum::of(&[0, ip[9], high, low]));
    }
    packet
}

fn seal(bytes: &mut [u8], checksum_at: usize, pseudo_header: Sum) {
    put(bytes, checksum_at, &[0; 2]);
    put(bytes, checksum_at, &(pseudo_header + Sum::of(bytes)).checksum());
}

/// An exchange in each protocol, for each choice of functions.
pub fn seeds() -> Vec<Vec<u8>> {
    let ip = || PacketBuilder::ipv4(CLIENT.ip().octets(), SERVER.ip().octets(), 64);
    let syn = |sequence| ip().tcp(CLIENT.port(), SERVER.port(), sequence, 1000).syn();
    let [mut opening, mut accepting, mut ping, mut pong] = Default::default();
    let written = [
        syn(0).write(&mut opening, &[]),
        syn(7).ack(1).write(&mut accepting, &[]),
        ip().icmpv4_echo_request(1, 1).write(&mut ping, &[]),
        ip().icmpv4_echo_reply(1, 1).write(&mut pong, &[]),
    ];
    assert!(written.iter().all(Result::is_ok));
    let exchanges = [[opening, accepting], [ping, pong], [CLIENT; 2].map(middlebox::udp)]
        .map(|[first, second]| script([(REPAIRED, first), (REPAIRED | ANSWER | FROM_OUTSIDE, second)]));
    (0..3)
        .flat_map(|functions| exchanges.iter().map(move |steps| [&[functions], &steps[..]].concat()))
        .collect()
}
