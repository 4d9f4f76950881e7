//! The events of the port-block log, as the node gets them.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;
use std::time::Duration;

use keel_functions::DropReason::{BacklogFull, TableFull};
use keel_functions::Happening::{Assigned, Held, Released};
use keel_functions::{BlockEvent, Checkpoint, LogEntry, Sinks};

use crate::rig::{CALENDAR_MS, Rig};
use crate::wire::{CLIENT, subscriber, with_port};

const MINUTE_MS: u64 = 60_000;

fn rig(changes: &str) -> Rig {
    Rig::new(&format!("log.directory = 'unused'\n{changes}"))
}

fn reported(rig: &mut Rig<impl keel_functions::Layout>) -> Vec<(BlockEvent, Sinks)> {
    rig.pair.take_reports().iter().map(|(_, report)| BlockEvent::from_report(report).unwrap()).collect()
}

/// Confirms what has been reported, and returns it.
pub fn deliver(rig: &mut Rig<impl keel_functions::Layout>, sinks: Sinks) -> Vec<BlockEvent> {
    let events: Vec<_> = reported(rig).into_iter().map(|(event, _)| event).collect();
    for event in &events {
        rig.pair.transact(Default::default(), |function, state| function.confirm(state, event, sinks));
    }
    events
}

#[test]
fn a_block_is_logged_when_it_is_taken_every_hour_and_when_it_is_freed() {
    for mapping in ["per-flow", "endpoint-independent"] {
        let mut rig = rig(&format!("nat.mapping = '{mapping}'\ntimeouts.udp_s = 4000"));
        let external = rig.open(CLIENT).unwrap();
        rig.open(with_port(CLIENT, 1)).unwrap();
        let block = SocketAddrV4::new(*external.ip(), external.port() / 64 * 64);
        let event = |happening| BlockEvent {
            time_ms: CALENDAR_MS,
            happening,
            since_ms: CALENDAR_MS,
            subscriber: (*CLIENT.ip()).into(),
            block,
            run: None,
        };
        for (seconds, due) in
            [(0.0, Some(Assigned)), (3601.0, Some(Held)), (400.0, None), (121.0, Some(Released))]
        {
            rig.wait(seconds);
            assert_eq!(deliver(&mut rig, Sinks::DISK), Vec::from_iter(due.map(event)));
        }
        assert_eq!(rig.records(), []);
    }
}

#[test]
fn an_event_is_repeated_by_any_owner_until_every_sink_has_it() {
    let mut rig = rig("log.collector = 'unused:4739'");
    rig.open(CLIENT).unwrap();
    let [event] = deliver(&mut rig, Sinks::DISK)[..] else { panic!("there is not exactly one event") };
    rig.pair.take_over();
    rig.wait(9.0);
    assert_eq!(reported(&mut rig), [(event, Sinks::COLLECTOR)]);
    rig.wait(9.0);
    assert_eq!(deliver(&mut rig, Sinks::COLLECTOR), [event]);
    rig.wait(61.0);
    assert_eq!(reported(&mut rig), []);
}

#[test]
fn an_event_that_the_disks_lack_is_repeated_within_ten_seconds_however_old_it_is() {
    let mut rig = rig("");
    rig.open(CLIENT).unwrap();
    let [report] = reported(&mut rig)[..] else { panic!("there is not exactly one event") };
    for turn in 1..=10 {
        let now_ms = CALENDAR_MS + turn * 10_000;
        rig.pair.transact(Default::default(), |function, _| function.set_calendar(now_ms));
        rig.wait(10.0);
        assert!(reported(&mut rig).contains(&report));
    }
}

#[test]
fn with_the_backlog_full_only_new_blocks_are_refused() {
    let mut rig = rig("log.backlog = 2");
    let opened = [0, 1, 2].map(|n| rig.open(subscriber(n, 1)).err());
    assert_eq!((opened, rig.open(subscriber(0, 2)).err()), ([None, None, Some(BacklogFull)], None));
    assert_eq!(deliver(&mut rig, Sinks::DISK).len(), 2);
    assert!(rig.open(subscriber(2, 1)).is_ok());
}

#[test]
fn a_late_confirmation_is_not_taken_for_that_of_the_next_subscribers_event() {
    let mut rig = rig("nat.first_port = 65472\nnat.port_rest_s = 0");
    rig.open(subscriber(0, 1)).unwrap();
    let [first] = deliver(&mut rig, Sinks::DISK)[..] else { panic!("there is not exactly one event") };
    rig.wait(301.0);
    deliver(&mut rig, Sinks::DISK);
    rig.open(subscriber(1, 1)).unwrap();
    let lost = reported(&mut rig);
    rig.pair.transact(Default::default(), |function, state| function.confirm(state, &first, Sinks::DISK));
    rig.wait(9.0);
    assert_eq!(reported(&mut rig), lost);
}

/// A shard whose calendar runs, with a disk that can be down. The collector, if there is one, never confirms.
struct Hours {
    rig: Rig,
    minute: u64,
    disk: Vec<LogEntry>,
}

impl Hours {
    fn new(changes: &str) -> Self {
        Self { rig: rig(changes), minute: 0, disk: Vec::new() }
    }

    /// Each minute has `traffic`, and a checkpoint.
    fn pass(&mut self, minutes: u64, has_disk: bool, mut traffic: impl FnMut(&mut Rig)) {
        for _ in 0..minutes {
            traffic(&mut self.rig);
            self.rig
                .pair
                .transact(Default::default(), |function, state| function.checkpoint(state, Duration::ZERO));
            for (shard, report) in self.rig.pair.take_reports().into_iter().filter(|_| has_disk) {
                let (entry, sinks) = LogEntry::from_report(&report).unwrap();
                self.disk.extend(sinks.has(Sinks::DISK).then_some(entry));
                if let Some(event) = entry.event() {
                    self.rig
                        .pair
                        .transact(shard, |function, state| function.confirm(state, &event, Sinks::DISK));
                }
            }
            self.minute += 1;
            let now_ms = CALENDAR_MS + self.minute * MINUTE_MS;
            self.rig.pair.transact(Default::default(), |function, _| function.set_calendar(now_ms));
            self.rig.wait(60.0);
        }
    }

    /// The minutes that the disk's `held` events of [`CLIENT`] are dated.
    fn held(&self) -> Vec<u64> {
        let events = self.disk.iter().filter_map(|entry| entry.event());
        let held =
            events.filter(|event| event.happening == Held && event.subscriber == (*CLIENT.ip()).into());
        let minutes: BTreeSet<_> = held.map(|event| (event.time_ms - CALENDAR_MS) / MINUTE_MS).collect();
        minutes.into_iter().collect()
    }

    /// The last checkpoint, once it is certain that the disk has every event that it counts.
    fn expect_whole(&self) -> Checkpoint {
        let (mut numbers, mut last) = (BTreeSet::new(), None);
        for entry in &self.disk {
            match entry {
                LogEntry::Event(_, serial) => drop(numbers.insert(serial.number)),
                LogEntry::Checkpoint(checkpoint) => last = Some(*checkpoint),
            }
        }
        let last = last.unwrap();
        assert_eq!(numbers, (1..=last.last.number).collect());
        last
    }
}

fn keep_open(rig: &mut Rig) {
    rig.open(CLIENT).unwrap();
}

#[test]
fn a_held_block_comes_up_every_hour_with_the_collector_down_and_the_backlog_and_the_table_full() {
    let mut hours = Hours::new("log.collector = 'down:4739'\nlog.backlog = 4\nflows.max = 20");
    hours.pass(200, true, |rig| {
        keep_open(rig);
        (1..9).for_each(|n| _ = rig.open(subscriber(100 + n, 1)));
        (1..40).for_each(|port| _ = rig.open(with_port(CLIENT, port)));
    });
    assert_eq!(hours.rig.open(with_port(CLIENT, 99)), Err(TableFull));
    assert_eq!(hours.held(), [60, 120, 180]);
    assert_eq!(hours.expect_whole().punctual_from_ms, CALENDAR_MS);
}

#[test]
fn the_hours_that_the_disks_missed_are_logged_afterwards_by_any_owner_and_not_vouched_for() {
    let mut hours = Hours::new("log.backlog = 1");
    hours.pass(10, true, keep_open);
    hours.pass(240, false, keep_open);
    hours.rig.pair.take_over();
    hours.pass(20, true, keep_open);
    assert_eq!(hours.held(), [60, 120, 180, 240]);
    assert!(hours.expect_whole().punctual_from_ms > CALENDAR_MS + 250 * MINUTE_MS);
}

#[test]
fn a_release_does_not_wait_for_room_and_takes_no_waiting_event_with_it() {
    let mut hours = Hours::new("log.backlog = 1\nflows.max = 2");
    hours.pass(10, true, keep_open);
    hours.pass(55, false, keep_open);
    hours.pass(10, false, |_| ());
    hours.pass(5, true, |_| ());
    let happenings: BTreeSet<_> = hours.disk.iter().filter_map(|it| Some(it.event()?.happening)).collect();
    assert_eq!(happenings, [Assigned, Held, Released].into());
    hours.expect_whole();
    assert_eq!(hours.rig.records(), []);
}

#[test]
fn a_checkpoint_does_not_vouch_for_a_time_in_which_the_shard_stood_still() {
    let mut hours = Hours::new("");
    hours.pass(2, true, keep_open);
    hours.minute += 50;
    hours.pass(2, true, keep_open);
    assert!(hours.expect_whole().punctual_from_ms > CALENDAR_MS + 53 * MINUTE_MS);
}
