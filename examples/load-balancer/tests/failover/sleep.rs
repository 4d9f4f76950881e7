//! Connections that a fault keeps beyond their timeouts.

use std::net::SocketAddrV4;
use std::time::Duration;

use keel_node::simple::Function;
use keel_state::testing::Pair;
use keel_state::{Cut, HashKey, ShardId, Side, Store};
use load_balancer::{Balancer, Load, Settings};
use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{IpProtocol, Ipv4Packet, Ipv4Repr, TcpPacket};

const SERVICE: &str = "203.0.113.1:80";
const BACKEND: &str = "10.0.0.1:8080";
const ROOM: u16 = 16;

fn balancer(backend: &str) -> Balancer {
    let (service, backends) = (SERVICE.parse().unwrap(), vec![backend.parse().unwrap()]);
    let settings = Settings { service, backends, check_interval_ms: 0, check_failures: 3 };
    Balancer::new(&settings, 1.try_into().unwrap()).unwrap()
}

/// Whether a segment passes between a client's `port` and the service.
fn passes(pair: &mut Pair<Balancer>, side: Side, port: u16, is_syn: bool) -> bool {
    let client = SocketAddrV4::new([198, 51, 100, 1].into(), port);
    let (from, to): (SocketAddrV4, SocketAddrV4) = match side {
        Side::Outside => (client, SERVICE.parse().unwrap()),
        Side::Inside => (BACKEND.parse().unwrap(), client),
    };
    let (src_addr, dst_addr, mut packet) = (*from.ip(), *to.ip(), [0; 40]);
    let ip = Ipv4Repr { src_addr, dst_addr, next_header: IpProtocol::Tcp, payload_len: 20, hop_limit: 64 };
    ip.emit(&mut Ipv4Packet::new_unchecked(&mut packet[..]), &ChecksumCapabilities::default());
    let mut tcp = TcpPacket::new_unchecked(&mut packet[20..]);
    tcp.set_src_port(from.port());
    tcp.set_dst_port(to.port());
    tcp.set_header_len(20);
    tcp.set_syn(is_syn);
    tcp.set_ack(!is_syn);
    tcp.fill_checksum(&src_addr.into(), &dst_addr.into());
    !pair.send(side, &packet).is_empty()
}

/// The table is full of connections that have timed out while two nodes were dead.
fn asleep() -> Pair<Balancer> {
    let mut pair =
        Pair::new(1, || balancer(BACKEND), || Store::new(ROOM.into(), HashKey([1, 2]), Load::default()));
    assert!((1..=ROOM).all(|port| passes(&mut pair, Side::Outside, port, true)));
    pair.set_cuts(&[Cut::Suspected]);
    pair.advance(Duration::from_secs(1000));
    assert_eq!(pair.owner().store(ShardId(0)).unwrap().sleepers(), usize::from(ROOM));
    pair
}

#[test]
fn only_its_backend_wakes_a_connection_whatever_outage_follows() {
    let mut pair = asleep();
    for is_routed in [false, true] {
        pair.owner_mut().set_routed(is_routed);
        [10, 5000].into_iter().for_each(|ms| pair.advance(Duration::from_millis(ms)));
    }
    let sides = [Side::Outside, Side::Inside, Side::Outside];
    assert_eq!(sides.map(|side| passes(&mut pair, side, 1, false)), [false, true, true]);
}

#[test]
fn none_wakes_to_a_backend_that_has_been_removed() {
    let mut pair = asleep();
    pair.owner_mut().function_mut().update(balancer("10.0.0.2:8080"));
    assert!(!passes(&mut pair, Side::Inside, 1, false));
}

#[test]
fn new_connections_take_the_room_of_sleepers_at_once_and_of_no_others() {
    let mut pair = asleep();
    assert!(passes(&mut pair, Side::Inside, 1, false));
    assert_eq!(
        (100..200).filter(|&port| passes(&mut pair, Side::Outside, port, true)).count(),
        usize::from(ROOM - 1)
    );
    assert!(passes(&mut pair, Side::Outside, 1, false));
}
