//! What the engine does for a function that changes records in place.

use std::time::Duration;

use keel_state::testing::{Network, Refused, first_entry, next_entry};
use keel_state::*;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::counting::SHARD;

#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Lease {
    flow: u32,
    packets: u32,
    deadline: ShardTime,
}

impl Record for Lease {
    type Key = Key;

    const INDEXES: usize = 1;

    fn key(&self, _: usize) -> Key {
        Key(self.flow.into())
    }

    fn is_alike(&self, other: &Self) -> bool {
        self.flow == other.flow
    }

    fn deadline(&self) -> ShardTime {
        self.deadline
    }

    fn set_deadline(&mut self, deadline: ShardTime) {
        self.deadline = deadline;
    }
}

/// A packet is a flow's number and the seconds that the flow is to last, and it leaves with the flow's count in place of
/// those. With no seconds, it ends its flow. Only the fast path ever counts beyond one.
struct Leasing;

impl NetworkFunction for Leasing {
    type Record = Lease;
    type Derived = ();
    type Parsed = [u32; 2];
    type Drop = Refused;

    fn steer(&self, _: Side, _: &[u8]) -> Result<ShardId, Refused> {
        Ok(SHARD)
    }

    fn classify(&self, _: Side, packet: &[u8]) -> Result<Classified<[u32; 2]>, Refused> {
        let parsed = <[u32; 2]>::read_from_bytes(packet).unwrap();
        Ok(Classified { index: 0, key: Key(parsed[0].into()), parsed })
    }

    fn process(
        &mut self,
        state: &mut Transaction<'_, Lease, ()>,
        &[flow, seconds]: &[u32; 2],
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, Refused> {
        if let (Some(slot), 0) = (found, seconds) {
            state.remove(slot);
            return Ok(Fate::Taken);
        }
        let deadline = state.now().after(Duration::from_secs(seconds.into()));
        state.put(found, &Lease { flow, packets: 1, deadline }).ok_or(Refused::Full)?;
        packet[4..].copy_from_slice(1u32.as_bytes());
        Ok(Fate::Leaves(Side::Outside))
    }
}

impl BurstFunction for Leasing {
    fn ordinary_kind(&self, _: &[u32; 2]) -> Option<usize> {
        Some(0)
    }

    fn process_in_place(
        &mut self,
        found: InPlace<'_, Lease>,
        &[_, seconds]: &[u32; 2],
        packet: &mut [u8],
    ) -> Option<Side> {
        (seconds > 0).then(|| {
            found.record.packets += 1;
            found.record.deadline = found.now.after(Duration::from_secs(seconds.into()));
            packet[4..].copy_from_slice(found.record.packets.as_bytes());
            Side::Outside
        })
    }
}

/// Node 0 owns the shard and node 1 backs it up.
fn network(slots: usize) -> Network<Leasing> {
    network_with(Settings::new(1), slots)
}

fn network_with(settings: Settings, slots: usize) -> Network<Leasing> {
    let mut network = Network::new(3, settings, || Leasing, move || Store::new(slots, HashKey([1, 2]), ()));
    (0..3).for_each(|node| network.adopt(node, SHARD, &first_entry(&[0, 1])));
    network.finish_work();
    network
}

fn inject(network: &mut Network<Leasing>, packets: &[[u32; 2]]) {
    network.inject_burst(0, packets.iter().map(|packet| (Side::Inside, packet.as_bytes())));
}

/// The flow and count of each packet that leaves.
fn send(network: &mut Network<Leasing>, packets: &[[u32; 2]]) -> Vec<[u32; 2]> {
    inject(network, packets);
    network.settle();
    network.emitted.drain(..).map(|(_, _, packet)| <[u32; 2]>::read_from_bytes(&packet).unwrap()).collect()
}

fn counts(network: &Network<Leasing>, node: usize) -> Vec<[u32; 2]> {
    let records = network.engines[node].store(SHARD).unwrap().records_from(Slot(0));
    records.map(|(_, lease)| [lease.flow, lease.packets]).collect()
}

#[test]
fn packets_of_one_flow_that_come_back_to_back_share_one_change() {
    let mut network = network(10);
    send(&mut network, &[[7, 60]]);
    let mut log_bytes = |packets: &[[u32; 2]]| {
        inject(&mut network, packets);
        assert!(network.emitted.is_empty(), "a packet left before its change was acknowledged");
        let bytes: usize = network.in_flight.iter().map(|datagram| datagram.bytes.len()).sum();
        assert_eq!(send(&mut network, &[]).len(), packets.len());
        bytes
    };
    assert_eq!(log_bytes(&[[7, 60]; 20]), log_bytes(&[[7, 60]]));
    assert_eq!(counts(&network, 1), [[7, 22]]);
}

/// So many that they fill several batches, and only some of those arrive.
#[test]
fn no_packet_leaves_ahead_of_the_batch_that_has_its_change() {
    let packets: Vec<_> = (0..1000).map(|flow| [flow, 60]).collect();
    for batches in 1..6 {
        let mut network = network(1000);
        send(&mut network, &packets);
        inject(&mut network, &packets);
        network.in_flight.truncate(batches);
        let sent = std::mem::take(&mut network.in_flight);
        sent.iter().for_each(|batch| network.deliver(batch));
        network.settle_with(|datagram| datagram.to == 0);
        let on_backup = counts(&network, 1).iter().filter(|[_, packets]| *packets == 2).count();
        assert!((1..1000).contains(&on_backup));
        assert_eq!(network.emitted.len(), on_backup);
    }
}

/// The slots are guessed before the burst's first packet ends its flow, and the second takes its slot.
#[test]
fn a_packet_whose_guess_is_wrong_does_not_touch_that_record() {
    let mut network = network(1);
    send(&mut network, &[[7, 60]]);
    assert_eq!(send(&mut network, &[[7, 0], [8, 60], [7, 60]]), [[8, 1]]);
    assert_eq!(counts(&network, 1), [[8, 1]]);
}

#[test]
fn a_deadline_that_is_brought_forward_in_place_is_kept() {
    let mut network = network(10);
    send(&mut network, &[[7, 60]]);
    send(&mut network, &[[7, 1]]);
    network.advance(Duration::from_secs(2));
    network.finish_work();
    assert!(counts(&network, 0).is_empty() && counts(&network, 1).is_empty());
}

#[test]
fn a_record_that_is_changed_in_place_goes_to_a_new_backup_with_its_packet() {
    let mut network = network(1000);
    send(&mut network, &Vec::from_iter((0..1000).map(|flow| [flow, 60])));
    network.down.push(1);
    let entry = next_entry(&first_entry(&[0, 1]), &[0, 2]);
    [0, 2].into_iter().for_each(|node| network.adopt(node, SHARD, &entry));
    assert_eq!(send(&mut network, &[[999, 60], [999, 60]]), [[999, 2], [999, 3]]);
    assert_eq!(counts(&network, 2), [[999, 3]]);
}

#[test]
fn the_log_is_bounded_for_changes_in_place_too() {
    let mut network = network_with(Settings { log_bytes: 4000, ..Settings::new(1) }, 10);
    send(&mut network, &[[7, 60]]);
    (0..1000).for_each(|_| inject(&mut network, &[[7, 60]]));
    assert!(network.engines[0].events().get(Event::DropLogFull) > 0);
}
