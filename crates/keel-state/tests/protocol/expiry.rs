//! Rule 9: only the owner expires state, and never early.

use std::collections::VecDeque;
use std::time::Duration;

use keel_state::testing::{Network, Refused, first_entry};
use keel_state::*;
use zerocopy::IntoBytes;

use crate::counting::{Count, Counting, IDLE, SHARD, Story, Wire, reads_counting_packets};

#[test]
fn a_deadline_carries_across_a_takeover() {
    let mut story = Story::new(&[1]);
    story.0.advance(Duration::from_secs(1000));
    story.count(0, 7);
    story.0.settle();
    story.0.down.push(0);
    story.0.advance(IDLE / 2);
    story.adopt(&[1, 2], 2, &[1, 2]);
    story.run(IDLE.as_millis() as u64 / 2);
    assert_eq!(story.records(1).len(), 1);
    story.run(1000);
    assert_eq!((story.records(1), story.records(2)), (vec![], vec![]));
}

#[test]
fn a_backup_expires_nothing_by_itself() {
    let mut story = Story::new(&[1]);
    story.count(0, 7);
    story.0.settle();
    story.0.down.push(0);
    story.0.advance(10 * IDLE);
    story.run(10);
    assert_eq!(story.records(1).len(), 1);
}

#[test]
fn a_jump_of_the_backups_clock_is_forgotten_once_the_owner_has_answered() {
    let mut story = Story::new(&[1]);
    story.count(0, 7);
    story.0.settle();
    story.count(0, 8);
    // So far this looks just like a pause, in which the batch waited.
    let (owners_time, backups_time) = (story.0.now, story.0.now + 10 * IDLE);
    story.0.now = backups_time;
    let batch = story.0.in_flight.pop_front().unwrap();
    story.0.deliver(&batch);
    story.0.now = owners_time;
    story.0.settle_with(|datagram| datagram.to == 0);
    story.count(0, 9);
    // The owner has sent its last batch, and never sees the later time.
    story.0.now = backups_time;
    story.0.settle_with(|datagram| datagram.to == 1);
    story.0.down.push(0);
    story.adopt(&[1, 2], 2, &[1, 2]);
    story.run(IDLE.as_millis() as u64);
    assert_eq!(story.records(1).len(), 3);
}

#[test]
fn a_deadline_counts_from_the_packet_and_not_from_the_last_maintenance() {
    let mut story = Story::new(&[1]);
    story.0.now = story.0.now + IDLE / 2;
    let packet = (Side::Inside, [7u32, 0].as_bytes());
    story.0.engines[0].handle_packets(story.0.now, [packet], &mut Wire::default());
    story.run(IDLE.as_millis() as u64);
    assert_eq!(story.records(1).len(), 1);
}

#[test]
fn records_expire_although_the_gate_is_never_empty() {
    let mut story = Story::new(&[1]);
    story.count(0, 7);
    story.run(IDLE.as_millis() as u64);
    for _ in 0..1000 {
        story.read(0, 8);
        story.0.advance(Duration::from_millis(1));
        story.0.settle();
    }
    assert_eq!(story.records(1), []);
}

#[test]
fn only_a_table_that_is_nearly_full_goes_without_the_grace() {
    for (flows, left) in [(8000, 8000), (9900, 9900 - 1200)] {
        let mut story = Story::new(&[1]);
        (0..flows).for_each(|flow| _ = story.insert(0, flow));
        story.run(IDLE.as_millis() as u64 + 50);
        // Once there is room again, the rest have their grace.
        assert!(story.records(1).len().abs_diff(left) < 100, "{} of {flows}", story.records(1).len());
    }
}

/// Counts as usual, and reports each record that expires.
struct Reporting;

impl NetworkFunction for Reporting {
    reads_counting_packets!();

    fn process(
        &mut self,
        state: &mut Transaction<'_, Count, ()>,
        parsed: &Self::Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, Refused> {
        Counting.process(state, parsed, found, packet)
    }

    fn expire(&mut self, state: &mut Transaction<'_, Count, ()>, slot: Slot) {
        state.emit(Exit::Report, &[0; 64]);
        state.remove(slot);
    }
}

impl BurstFunction for Reporting {}

#[test]
fn records_that_are_due_together_wait_for_room_in_the_gate_for_their_reports() {
    let settings = Settings { held_bytes: 600, ..Settings::new(1) };
    let mut network = Network::new(2, settings, || Reporting, || Store::new(100, HashKey([1, 2]), ()));
    (0..2).for_each(|node| network.adopt(node, SHARD, &first_entry(&[0, 1])));
    for flow in 0..100u32 {
        network.inject(0, Side::Inside, [flow, 0].as_bytes());
        network.settle();
    }
    network.advance(IDLE + Duration::from_secs(1));
    for _ in 0..100 {
        network.settle();
        network.advance(Duration::from_millis(1));
    }
    assert_eq!((network.reports.len(), network.engines[1].store(SHARD).unwrap().flows()), (100, 0));
}

#[test]
fn an_expiry_that_was_put_off_does_not_outlive_its_slot_in_a_table_that_shrinks() {
    let settings = Settings { held_bytes: 600, copy_rate: 1000, ..Settings::new(1) };
    let mut network = Network::new(2, settings, || Reporting, crate::counting::Tables);
    let sizing = Sizing::new(TableSize::of(100));
    let first = Entry { sizing: Some(sizing), ..first_entry(&[0, 1]) };
    (0..2).for_each(|node| network.adopt(node, SHARD, &first));
    let count = |network: &mut Network<Reporting>, flows: std::ops::Range<u32>| {
        for flow in flows {
            network.inject(0, Side::Inside, [flow, 0].as_bytes());
            network.settle();
        }
    };
    count(&mut network, 0..100);
    network.advance(IDLE / 2);
    count(&mut network, 0..20);
    let shrinking = Entry {
        epoch: first.epoch.next(),
        sizing: Some(sizing.towards(TableSize::of(20))),
        cause: Cause::Policy,
        ..first
    };
    (0..2).for_each(|node| network.adopt(node, SHARD, &shrinking));
    network.settle();
    network.advance(IDLE / 2 + Duration::from_secs(1));
    let left = Vec::from_iter(network.engines[0].store(SHARD).unwrap().records_from(Slot(20)).map(|it| it.0));
    assert!((1..80).contains(&left.len()), "{} were put off", left.len());
    for slot in left {
        network.settle();
        network.engines[0].transact(network.now, SHARD, |_, state| state.remove(slot)).unwrap();
    }
    network.settle();
    for is_gate_full in [true, false] {
        for _ in 0..50 {
            for flow in (0..20u32).filter(|_| is_gate_full) {
                network.inject(0, Side::Inside, [flow, 0].as_bytes());
            }
            network.advance(Duration::from_millis(1));
            network.settle();
        }
        assert_eq!(network.engines[0].store(SHARD).unwrap().capacity(), 20);
    }
    assert_eq!([0, 1].map(|node| network.engines[node].store(SHARD).unwrap().flows()), [20; 2]);
}

/// Gives each flow a record for a tenth of a second, and then one more turn, as a port's rest does.
struct Brief;

const BRIEF: Duration = Duration::from_millis(100);

impl NetworkFunction for Brief {
    reads_counting_packets!();

    fn process(
        &mut self,
        state: &mut Transaction<'_, Count, ()>,
        &(_, flow): &Self::Parsed,
        _: Option<Slot>,
        _: &mut [u8],
    ) -> Result<Fate, Refused> {
        state.insert(&Count { flow, packets: 1, deadline: state.now().after(BRIEF) }).ok_or(Refused::Full)?;
        Ok(Fate::Taken)
    }

    fn expire(&mut self, state: &mut Transaction<'_, Count, ()>, slot: Slot) {
        match state.get(slot) {
            Count { packets: 0, .. } => state.remove(slot),
            count => state.update(slot, &Count { packets: 0, deadline: state.now().after(BRIEF), ..count }),
        }
    }
}

impl BurstFunction for Brief {}

/// Each round takes so long, and the table has room for the flows of nearly a second.
#[test]
fn expiry_keeps_up_with_any_rate_at_which_flows_open() {
    for (round_ms, flows_in_ms) in [(1, 800), (10, 200)] {
        let store = move || {
            Store::new(900 * flows_in_ms, HashKey([0x243f_6a88_85a3_08d3, 0x1319_8a2e_0370_7344]), ())
        };
        let mut network = Network::new(2, Settings::new(1), || Brief, store);
        (0..2).for_each(|node| network.adopt(node, SHARD, &first_entry(&[0, 1])));
        let packets: Vec<_> = (0..2000 * flows_in_ms as u32).map(|flow| [flow, 0]).collect();
        for round in packets.chunks(round_ms * flows_in_ms) {
            network.inject_burst(0, round.iter().map(|packet| (Side::Inside, packet.as_bytes())));
            network.settle();
            network.advance(Duration::from_millis(round_ms as u64));
            network.settle();
        }
        let engine = &network.engines[0];
        let refused = engine.drops().get(Refused::Full) + engine.events().get(Event::DropLogFull);
        assert_eq!(refused, 0, "at {flows_in_ms} flows in a millisecond");
    }
}

/// Messages take 2 ms each way, so that new flows alone keep a third of the log unacknowledged, or all of it.
#[test]
fn expiry_keeps_up_although_new_flows_fill_the_log() {
    for flows_in_ms in [50, 400] {
        let store = || Store::new(100_000, HashKey([0x243f_6a88_85a3_08d3, 0x1319_8a2e_0370_7344]), ());
        let mut network = Network::new(2, Settings { log_bytes: 8000, ..Settings::new(1) }, || Brief, store);
        (0..2).for_each(|node| network.adopt(node, SHARD, &first_entry(&[0, 1])));
        let packets: Vec<_> = (0..3000 * flows_in_ms as u32).map(|flow| [flow, 0]).collect();
        let mut on_the_way = VecDeque::new();
        for round in packets.chunks(flows_in_ms) {
            let arriving = std::mem::replace(&mut on_the_way, std::mem::take(&mut network.in_flight));
            arriving.iter().for_each(|datagram| network.deliver(datagram));
            network.inject_burst(0, round.iter().map(|packet| (Side::Inside, packet.as_bytes())));
            network.advance(Duration::from_millis(1));
        }
        let engine = &network.engines[0];
        let (now, records) = (engine.owned_time(network.now, SHARD), engine.store(SHARD).unwrap());
        let late_ms = records.records_from(Slot(0)).map(|(_, it)| now.unwrap().millis_since(it.deadline));
        let latest = late_ms.max().unwrap();
        assert!(latest < 1000, "{latest} ms late at {flows_in_ms} flows in a millisecond");
        assert_eq!(engine.drops().get(Refused::Full), 0);
    }
}
