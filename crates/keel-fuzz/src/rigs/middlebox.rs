//! The real NAT and firewall on an owner with a backup, with tables so small that a short input fills them.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::{Arc, LazyLock};

use keel_functions::{Flow, Middlebox, Occupancy, Plan};
use keel_state::testing::Pair;
use keel_state::{Engine, HashKey, ShardId, Side, Slot, Store};

pub const CLIENT: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(100, 64, 0, 7), 5000);
pub const SERVER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 443);

pub static NAT: LazyLock<Arc<Plan>> = LazyLock::new(|| plan(true, false));
pub static FIREWALL: LazyLock<Arc<Plan>> = LazyLock::new(|| plan(false, true));
pub static BOTH: LazyLock<Arc<Plan>> = LazyLock::new(|| plan(true, true));

fn plan(nat: bool, firewall: bool) -> Arc<Plan> {
    let text = format!(
        "subscribers = {{ prefixes = ['100.64.0.0/10'], max = 4, flow_limit = 6 }}
         flows = {{ max = 12 }}
         timeouts = {{ udp_s = 30, tcp_s = 100, tcp_transitory_s = 20, icmp_s = 10 }}
         nat = {{ enabled = {nat}, pool = ['198.18.0.1-198.18.0.2'], first_port = 65531, port_block = 2 }}
         firewall = {{ enabled = {firewall}, rules = [
             {{ action = 'drop', direction = 'out', protocol = 'tcp', destination_ports = '25' }},
             {{ action = 'accept', direction = 'in', source = '192.0.2.0/24', source_ports = '1-1023' }},
         ] }}"
    );
    Arc::new(
        Plan::new(toml::from_str(&text).expect("the settings parse"), 1).expect("the settings are valid"),
    )
}

pub fn store(plan: &Arc<Plan>) -> Store<Flow, Occupancy> {
    Store::new(plan.records_per_shard(), HashKey([1, 2]), Occupancy::new(plan.clone()))
}

pub fn pair(plan: &Arc<Plan>, shards: u16) -> Pair<Middlebox> {
    let for_stores = plan.clone();
    Pair::new(shards, || Middlebox::new(plan.clone(), [0; 32]), move || store(&for_stores))
}

/// The records of the first shard, which must be the same on the backup.
pub fn records(pair: &Pair<Middlebox>) -> Vec<Flow> {
    let of = |engine: &Engine<Middlebox>| -> Vec<Flow> {
        let store = engine.store(ShardId(0)).expect("it is a holder");
        store.records_from(Slot(0)).map(|(_, flow)| *flow).collect()
    };
    let records = of(pair.owner());
    assert_eq!(records, of(pair.backup()), "the backup differs from the owner");
    records
}

/// Returns the packet as it leaves, having checked that one which does not leave changes nothing.
pub fn send(pair: &mut Pair<Middlebox>, side: Side, packet: &[u8]) -> Option<Vec<u8>> {
    let before = records(pair);
    let Some((left_by, packet)) = pair.send(side, packet).pop() else {
        assert_eq!(records(pair), before, "a dropped packet changed the state");
        return None;
    };
    assert_eq!(left_by, side.opposite());
    Some(packet)
}

/// A UDP packet to the server.
pub fn udp(from: SocketAddrV4) -> Vec<u8> {
    let builder = etherparse::PacketBuilder::ipv4(from.ip().octets(), SERVER.ip().octets(), 64);
    let mut packet = Vec::new();
    builder.udp(from.port(), SERVER.port()).write(&mut packet, b"data").expect("the packet is small");
    packet
}
