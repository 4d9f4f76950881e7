//! The events of the port-block log, as the node gets them.

use std::net::SocketAddrV4;

use keel_functions::DropReason::BacklogFull;
use keel_functions::Happening::{Assigned, Held, Released};
use keel_functions::{BlockEvent, Sinks};

use crate::rig::{CALENDAR_MS, Rig};
use crate::wire::{CLIENT, subscriber, with_port};

fn rig(changes: &str) -> Rig {
    Rig::new(&format!("log.directory = 'unused'\n{changes}"))
}

fn reported(rig: &mut Rig) -> Vec<(BlockEvent, Sinks)> {
    rig.pair.take_reports().iter().map(|(_, report)| BlockEvent::from_report(report).unwrap()).collect()
}

/// Confirms what has been reported, and returns it.
fn deliver(rig: &mut Rig, sinks: Sinks) -> Vec<BlockEvent> {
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
            subscriber: *CLIENT.ip(),
            block,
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
