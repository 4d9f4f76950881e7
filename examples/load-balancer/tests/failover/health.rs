//! Which backend a connection goes to, as health checks fail and the settings change.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use etherparse::{PacketBuilder, PacketBuilderStep, TcpHeader};
use keel_node::simple::Function;
use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Headers, Transport};
use keel_state::testing::Pair;
use keel_state::{HashKey, ShardId, Side, Store};
use load_balancer::{Balancer, Load, Settings};

const SERVICE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 18, 0, 1), 80);
const SHARDS: u16 = 2;

/// Backends are told apart by their ports.
fn backend(port: u16) -> SocketAddrV4 {
    SocketAddrV4::new([10, 0, 0, 1].into(), port)
}

fn client(port: u16) -> SocketAddrV4 {
    SocketAddrV4::new([198, 51, 100, 1].into(), port)
}

fn balancer(ports: impl IntoIterator<Item = u16>) -> Balancer {
    let backends = ports.into_iter().map(backend).collect();
    let settings = Settings { service: SERVICE, backends, check_interval_ms: 600_000, check_failures: 3 };
    Balancer::new(&settings, SHARDS.try_into().unwrap()).unwrap()
}

fn pair(backends: u16) -> Pair<Balancer> {
    Pair::new(SHARDS, || balancer(1..=backends), || Store::new(64, HashKey([1, 2]), Load::default()))
}

fn builder(from: SocketAddrV4, to: SocketAddrV4) -> PacketBuilderStep<TcpHeader> {
    PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), 64).tcp(from.port(), to.port(), 1, 1024)
}

fn segment(from: SocketAddrV4, to: SocketAddrV4, is_syn: bool, acknowledged: Option<u32>) -> Vec<u8> {
    let tcp = builder(from, to);
    let tcp =
        acknowledged.into_iter().fold(if is_syn { tcp.syn() } else { tcp }, |tcp, number| tcp.ack(number));
    let mut packet = Vec::new();
    tcp.write(&mut packet, &[]).unwrap();
    packet
}

fn parse(packet: &[u8]) -> (SocketAddrV4, SocketAddrV4, Segment) {
    let Ok(Headers { source, destination, transport: Transport::Tcp(segment), .. }) = Headers::parse(packet)
    else {
        panic!("it is not TCP")
    };
    (source, destination, segment)
}

/// Has these backends accept so many checks, while the others are silent.
fn check(pair: &mut Pair<Balancer>, times: u16, up: &[u16]) {
    for turn in 0..times {
        pair.transact(ShardId(turn % SHARDS), Balancer::tick);
        for (_, probe) in pair.send_burst([]) {
            let (prober, backend, syn) = parse(&probe);
            if up.contains(&backend.port()) {
                let sent = pair.send(Side::Inside, &segment(backend, prober, true, Some(syn.sequence + 1)));
                let [(Side::Inside, reset)] = &sent[..] else { panic!("the answer led to {sent:?}") };
                let (_, to, reset) = parse(reset);
                assert_eq!((to, reset.kind, reset.sequence), (backend, Kind::Rst, syn.sequence + 1));
            }
        }
    }
}

/// The backend that a SYN, or else an ACK, from this port of a client goes to.
fn goes_to(pair: &mut Pair<Balancer>, port: u16, is_syn: bool) -> u16 {
    parse(&pair.send(Side::Outside, &segment(client(port), SERVICE, is_syn, (!is_syn).then_some(2)))[0].1)
        .1
        .port()
}

#[test]
fn a_backend_is_down_after_three_failures_and_up_after_one_answer() {
    let mut pair = pair(2);
    check(&mut pair, 1, &[1, 2]);
    assert_eq!([1, 2].map(|port| goes_to(&mut pair, port, true)), [1, 2]);
    // The third may yet be answered.
    check(&mut pair, 3, &[1]);
    assert_eq!(goes_to(&mut pair, 2, true), 2);
    check(&mut pair, 1, &[1]);
    pair.owner_mut().function_mut().update(balancer([2, 1]));
    assert_eq!([2, 3, 4].map(|port| goes_to(&mut pair, port, true)), [1; 3]);
    check(&mut pair, 1, &[1, 2]);
    assert_eq!([5, 6].map(|port| goes_to(&mut pair, port, true)), [2; 2]);
}

#[test]
fn if_all_are_down_all_are_used_and_a_repeated_syn_stays_with_its_backend() {
    let mut pair = pair(2);
    check(&mut pair, 4, &[]);
    assert_eq!(pair.owner().function().troubles().len(), 2);
    assert_eq!([1, 1, 2, 2].map(|port| goes_to(&mut pair, port, true)), [1, 1, 2, 2]);
}

#[test]
fn the_last_of_the_most_backends_is_checked_too() {
    let mut pair = pair(256);
    check(&mut pair, 4, &[256]);
    assert_eq!(goes_to(&mut pair, 1, true), 256);
}

#[test]
fn a_worker_that_has_not_been_asking_asks_before_it_chooses() {
    let (mut pair, syn) = (pair(3), segment(client(1), SERVICE, true, None));
    let probes = Vec::from_iter(pair.send(Side::Outside, &syn).iter().map(|(_, packet)| parse(packet)));
    assert_eq!(Vec::from_iter(probes.iter().map(|(from, ..)| from.ip())), [SERVICE.ip(); 3]);
    assert_eq!(pair.send(Side::Outside, &syn), []);
    for &(prober, backend, probe) in &probes[1..] {
        pair.send(Side::Inside, &segment(backend, prober, true, Some(probe.sequence + 1)));
    }
    assert!((1..=6).all(|port| goes_to(&mut pair, port, true) != 1));
}

/// Port 1 of the client has a connection whose first sequence number the backend took to be `first`, and port 2 has only sent a SYN.
/// The backend is then replaced.
fn with_backend_taken_out(first: Option<u32>) -> Pair<Balancer> {
    let mut pair = pair(1);
    check(&mut pair, 1, &[1]);
    assert_eq!([1, 2].map(|port| goes_to(&mut pair, port, true)), [1; 2]);
    first
        .inspect(|first| _ = pair.send(Side::Inside, &segment(backend(1), client(1), true, Some(first + 1))));
    assert_eq!(goes_to(&mut pair, 1, false), 1);
    pair.take_over();
    pair.owner_mut().function_mut().update(balancer([2]));
    check(&mut pair, 1, &[2]);
    pair
}

#[test]
fn a_backend_that_is_taken_out_keeps_only_its_established_connections() {
    for mut pair in [None, Some(1)].map(with_backend_taken_out) {
        let packets = [(1, true), (1, false), (2, true)];
        assert_eq!(packets.map(|(port, is_syn)| goes_to(&mut pair, port, is_syn)), [1, 1, 2]);
    }
    let mut fast_open = Vec::new();
    builder(client(1), SERVICE).syn().write(&mut fast_open, &[0; 100]).unwrap();
    assert_eq!(parse(&with_backend_taken_out(Some(101)).send(Side::Outside, &fast_open)[0].1).1, backend(1));
}

#[test]
fn a_syn_that_has_been_answered_stays_with_a_backend_that_is_taken_out_but_not_with_one_that_is_down() {
    for (backends, next) in [(&[2][..], 1), (&[1, 2], 2)] {
        let mut pair = pair(1);
        check(&mut pair, 1, &[1]);
        goes_to(&mut pair, 1, true);
        pair.send(Side::Inside, &segment(backend(1), client(1), true, Some(2)));
        pair.take_over();
        pair.owner_mut().function_mut().update(balancer(backends.iter().copied()));
        check(&mut pair, 4, &[2]);
        assert_eq!([true, false].map(|is_syn| goes_to(&mut pair, 1, is_syn)), [next; 2]);
    }
}

#[test]
fn a_worker_whose_first_probes_were_lost_asks_again_before_it_chooses() {
    let mut pair = pair(2);
    check(&mut pair, 1, &[]);
    std::thread::sleep(Duration::from_secs(1));
    let sent = pair.send(Side::Outside, &segment(client(1), SERVICE, true, None));
    assert_eq!(Vec::from_iter(sent.iter().map(|(_, packet)| *parse(packet).0.ip())), [*SERVICE.ip(); 2]);
}

#[test]
fn it_gets_no_new_connection_from_the_port_of_one_of_those() {
    assert_eq!(goes_to(&mut with_backend_taken_out(Some(7000)), 1, true), 2);
}

#[test]
fn a_new_connection_inherits_no_fin() {
    let mut pair = pair(1);
    let fin = |from, to| {
        let mut packet = Vec::new();
        builder(from, to).fin().ack(2).write(&mut packet, &[]).unwrap();
        packet
    };
    check(&mut pair, 1, &[1]);
    goes_to(&mut pair, 1, true);
    pair.send(Side::Inside, &fin(backend(1), client(1)));
    goes_to(&mut pair, 1, true);
    pair.send(Side::Inside, &segment(backend(1), client(1), true, Some(2)));
    goes_to(&mut pair, 1, false);
    pair.send(Side::Outside, &fin(client(1), SERVICE));
    pair.advance(Duration::from_mins(10));
    assert_eq!(pair.send(Side::Inside, &segment(backend(1), client(1), false, Some(3))).len(), 1);
}

#[test]
fn a_late_copy_of_its_syn_does_not_move_a_connection_whose_backend_is_down() {
    let mut pair = pair(2);
    check(&mut pair, 1, &[1]);
    goes_to(&mut pair, 1, true);
    pair.send(Side::Inside, &segment(backend(1), client(1), true, Some(2)));
    goes_to(&mut pair, 1, false);
    check(&mut pair, 4, &[2]);
    assert_eq!(
        [(1, true), (1, false), (2, true)].map(|(port, is_syn)| goes_to(&mut pair, port, is_syn)),
        [1, 1, 2]
    );
}

#[test]
fn a_check_that_is_refused_has_failed_at_once_and_only_once() {
    let mut pair = pair(1);
    for troubles in [0, 0, 1] {
        pair.transact(ShardId(0), Balancer::tick);
        let ((prober, backend, probe), mut reset) = (parse(&pair.send_burst([])[0].1), Vec::new());
        builder(backend, prober).rst().ack(probe.sequence + 1).write(&mut reset, &[]).unwrap();
        pair.send_burst([(Side::Inside, &reset[..]); 2]);
        assert_eq!(pair.owner().function().troubles().len(), troubles);
    }
}
