//! A record that is wider than a delta, with keys that are wider than 128 bits: a flow of IPv6 that is translated.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_state::testing::{Datagram, Network, Refused, first_entry, next_entry};
use keel_state::*;
use zerocopy::{FromBytes, Immutable, IntoBytes};

const SHARD: ShardId = ShardId(0);
const IDLE: Duration = Duration::from_secs(30);
const SLOTS: usize = 3000;

/// The five-tuple.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Ends {
    source: [u8; 16],
    destination: [u8; 16],
    ports: [u16; 2],
    protocol: u32,
}

impl Ends {
    /// Each of four flows in a row differs from one that is all zeros in only one of the fields.
    fn of(flow: u32) -> Self {
        let number = |field| if flow % 4 == field { flow } else { 0 };
        let address = |field| (0x2001_0db8_u128 << 96 | u128::from(number(field))).to_be_bytes();
        Self {
            source: address(0),
            destination: address(1),
            ports: [number(2) as u16, 443],
            protocol: number(3),
        }
    }

    fn key(&self) -> [Key; 3] {
        let rest =
            u128::from(self.ports[0]) << 48 | u128::from(self.ports[1]) << 32 | u128::from(self.protocol);
        [u128::from_be_bytes(self.source), u128::from_be_bytes(self.destination), rest].map(Key)
    }
}

/// 96 bytes. The destination lies across the 64th, and the label wholly beyond it.
#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct WideFlow {
    packets: u32,
    deadline: ShardTime,
    unused: [u8; 32],
    ends: Ends,
    label: [u32; 4],
}

impl Record for WideFlow {
    type Key = [Key; 3];

    const INDEXES: usize = 1;

    fn key(&self, _: usize) -> [Key; 3] {
        self.ends.key()
    }

    fn is_alike(&self, other: &Self) -> bool {
        self.ends == other.ends
    }

    fn deadline(&self) -> ShardTime {
        self.deadline
    }

    fn set_deadline(&mut self, deadline: ShardTime) {
        self.deadline = deadline;
    }
}

/// It leaves with its flow's count and label. One that comes with a label gives it to the flow.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Packet {
    ends: Ends,
    packets: u32,
    label: u32,
}

struct Labelling;

fn count(flow: &mut WideFlow, now: ShardTime, &Packet { ends, label, .. }: &Packet, bytes: &mut [u8]) {
    (flow.packets, flow.deadline) = (flow.packets + 1, now.after(IDLE));
    flow.label = if label == 0 { flow.label } else { [label; 4] };
    bytes.copy_from_slice(Packet { ends, packets: flow.packets, label: flow.label[3] }.as_bytes());
}

impl NetworkFunction for Labelling {
    type Record = WideFlow;
    type Derived = ();
    type Parsed = Packet;
    type Drop = Refused;

    fn steer(&self, _: Side, _: &[u8]) -> Result<ShardId, Refused> {
        Ok(SHARD)
    }

    fn classify(&self, _: Side, bytes: &[u8]) -> Result<ClassifiedBy<Self>, Refused> {
        let packet = Packet::read_from_bytes(bytes).map_err(|_| Refused::Malformed)?;
        Ok(Classified { index: 0, key: packet.ends.key(), parsed: packet })
    }

    fn process(
        &mut self,
        state: &mut Transaction<'_, WideFlow, ()>,
        packet: &Packet,
        found: Option<Slot>,
        bytes: &mut [u8],
    ) -> Result<Fate, Refused> {
        let new =
            WideFlow { packets: 0, deadline: state.now(), unused: [7; 32], ends: packet.ends, label: [0; 4] };
        let mut flow = found.map_or(new, |slot| state.get(slot));
        count(&mut flow, state.now(), packet, bytes);
        state.put(found, &flow).ok_or(Refused::Full)?;
        Ok(Fate::Leaves(Side::Outside))
    }
}

impl BurstFunction for Labelling {
    /// Half of the packets take each path.
    fn ordinary_kind(&self, packet: &Packet) -> Option<usize> {
        (packet.label + packet.packets).is_multiple_of(2).then_some(0)
    }

    fn process_in_place(
        &mut self,
        found: InPlace<'_, WideFlow>,
        packet: &Packet,
        bytes: &mut [u8],
    ) -> Option<Side> {
        count(found.record, found.now, packet, bytes);
        Some(Side::Outside)
    }
}

/// Three nodes, and what each flow has left with.
struct Cluster {
    network: Network<Labelling>,
    entry: Entry,
    left_with: BTreeMap<u32, [u32; 2]>,
    sent: u32,
}

impl Cluster {
    /// Node 0 owns so many flows, which node 1 backs up. A new backup would need a fill.
    fn with_flows(flows: u32) -> Self {
        let message_bytes = Settings::safe_message_bytes::<WideFlow>();
        let settings = Settings { message_bytes, verify_rate: 100_000, copy_rate: 5000, ..Settings::new(1) };
        let network = Network::new(
            3,
            settings,
            || Labelling,
            || Store::new(SLOTS, HashKey([0x243f_6a88_85a3_08d3, 0x1319_8a2e_0370_7344]), ()),
        );
        let mut cluster = Self { network, entry: first_entry(&[0, 1]), left_with: BTreeMap::new(), sent: 0 };
        (0..3).for_each(|node| cluster.network.adopt(node, SHARD, &cluster.entry));
        (1..=flows).for_each(|flow| cluster.expect_to_go_on(flow, flow));
        cluster.run(1100);
        cluster
    }

    fn rewrite(&mut self, holders: &[usize]) {
        self.entry = next_entry(&self.entry, holders);
        (0..3).for_each(|node| self.network.adopt(node, SHARD, &self.entry));
    }

    fn send(&mut self, flow: u32, label: u32) {
        self.sent += 1;
        let packet = Packet { ends: Ends::of(flow), packets: self.sent / 3, label };
        self.network.inject(self.entry.owner.node.index(), Side::Inside, packet.as_bytes());
    }

    /// A packet of the flow leaves with the next count, and with this `label` or else the last.
    fn expect_to_go_on(&mut self, flow: u32, label: u32) {
        self.send(flow, label);
        self.network.settle();
        let [packets, last_label] = self.left_with.entry(flow).or_default();
        (*packets, *last_label) = (*packets + 1, if label == 0 { *last_label } else { label });
        let left = Packet::read_from_bytes(&self.network.emitted.pop().expect("it leaves").2).unwrap();
        assert_eq!((left.ends, left.packets, left.label), (Ends::of(flow), *packets, *last_label));
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.network.advance(Duration::from_millis(1));
            self.network.settle();
        }
    }

    fn records(&self, node: usize) -> Vec<(Slot, WideFlow)> {
        self.network.engines[node]
            .store(SHARD)
            .unwrap()
            .records_from(Slot(0))
            .map(|(at, it)| (at, *it))
            .collect()
    }

    fn events(&self, node: usize, event: Event) -> u64 {
        self.network.engines[node].events().get(event)
    }
}

#[test]
fn seven_of_them_fit_in_a_transaction_and_that_in_a_usual_message() {
    assert_eq!((size_of::<WideFlow>(), Transaction::<WideFlow, ()>::MAX_RECORDS), (96, 7));
    assert!(Settings::safe_message_bytes::<WideFlow>() <= Settings::new(1).message_bytes);
}

#[test]
fn a_packet_logs_only_what_it_changed() {
    let mut cluster = Cluster::with_flows(1);
    let bytes_for = |cluster: &mut Cluster, label| {
        cluster.send(1, label);
        let bytes = cluster.network.in_flight.iter().map(|Datagram { bytes, .. }| bytes.len()).sum::<usize>();
        cluster.network.settle();
        bytes
    };
    assert!(bytes_for(&mut cluster, 0) < 64);
    assert!(bytes_for(&mut cluster, 9) > 2 * size_of::<WideFlow>());
    assert_eq!(cluster.records(0), cluster.records(1));
}

#[test]
fn flows_go_on_through_a_failover_a_copy_amid_packets_and_a_second_failover() {
    let mut cluster = Cluster::with_flows(2000);
    assert_eq!((cluster.records(0).len(), cluster.records(0)), (2000, cluster.records(1)));
    cluster.network.down = vec![0];
    cluster.rewrite(&[1, 2]);
    for step in 0..1000 {
        cluster.expect_to_go_on(1 + step * 37 % 2200, step % 3);
        cluster.run(1);
    }
    assert!(
        (100..2000).contains(&cluster.events(1, Event::RecordsCopied)),
        "packets and the copy did not meet"
    );
    assert_eq!(cluster.records(1), cluster.records(2));
    assert!(cluster.events(2, Event::VerifyPasses) > 0);
    assert_eq!(cluster.events(2, Event::VerifyDifferences), 0);

    cluster.network.down = vec![1];
    cluster.rewrite(&[2, 0]);
    (1..=2200).for_each(|flow| cluster.expect_to_go_on(flow, 0));
}

#[test]
fn a_burst_that_changes_whole_records_fits_its_batches() {
    let mut cluster = Cluster::with_flows(64);
    cluster.rewrite(&[0, 2]);
    let packets: Vec<_> =
        (1..=64).map(|flow| Packet { ends: Ends::of(flow), packets: flow / 8, label: 1000 }).collect();
    cluster.network.inject_burst(0, packets.iter().map(|packet| (Side::Inside, packet.as_bytes())));
    cluster.network.settle_with(|message| {
        assert!(message.bytes.len() <= Settings::safe_message_bytes::<WideFlow>());
        true
    });
    cluster.run(100);
    assert_eq!((cluster.network.emitted.len(), cluster.records(0)), (64, cluster.records(2)));
}

#[test]
fn an_owner_that_was_replaced_undoes_what_never_left() {
    let mut cluster = Cluster::with_flows(10);
    for (flow, label) in [(1, 0), (2, 77), (2, 0), (3, 78), (11, 0)] {
        cluster.send(flow, label);
    }
    cluster.network.in_flight.clear();
    cluster.rewrite(&[1, 0]);
    cluster.run(20);
    assert!(cluster.events(0, Event::BatchesUndone) > 0 && cluster.events(0, Event::CopiesDiscarded) == 0);
    assert_eq!(cluster.records(0), cluster.records(1));
    cluster.rewrite(&[0, 1]);
    (1..=11).for_each(|flow| cluster.expect_to_go_on(flow, 0));
}

#[test]
fn idle_flows_expire_on_a_new_owner_and_leave_its_index() {
    let mut cluster = Cluster::with_flows(100);
    cluster.network.down = vec![0];
    cluster.rewrite(&[1, 2]);
    cluster.network.advance(IDLE / 2);
    cluster.run(1000);
    cluster.expect_to_go_on(50, 5);
    cluster.network.advance(IDLE / 2);
    cluster.run(500);
    assert_eq!((cluster.records(1).len(), cluster.records(1)), (1, cluster.records(2)));
    cluster.left_with.retain(|&flow, _| flow == 50);
    (1..=100).for_each(|flow| cluster.expect_to_go_on(flow, 0));
}

#[test]
fn a_digest_covers_the_last_bit() {
    let mut cluster = Cluster::with_flows(10);
    assert_eq!(cluster.events(1, Event::VerifyDifferences), 0);
    cluster.network.engines[1].flip_bit(SHARD, Slot(3), 8 * size_of::<WideFlow>() - 1);
    cluster.run(100);
    assert!(cluster.events(1, Event::VerifyDifferences) > 0);
}
