//! What `keel capture` is given.

use std::time::Duration;

use keel_functions::MOST_TAPS;
use keel_state::{BurstFunction, Side, Time};

use crate::rig::Rig;
use crate::wire::{self, CLIENT, SERVER};

fn tap(rig: &mut Rig, id: u64) -> Option<keel_functions::Catch> {
    rig.pair.owner_mut().function_mut().tap(id, (*CLIENT.ip()).into(), after(5))
}

fn after(seconds: u64) -> Time {
    Time::default() + Duration::from_secs(seconds)
}

#[test]
fn a_tap_has_each_packet_as_it_came_and_as_it_left_and_nobody_elses() {
    let (mut rig, request) = (Rig::new(""), wire::udp(CLIENT, SERVER));
    tap(&mut rig, 0).unwrap();
    let sent = rig.send(Side::Inside, &request).unwrap();
    let answer = wire::udp(SERVER, wire::ends(&sent).0);
    let delivered = rig.send(Side::Outside, &answer).unwrap();
    let neighbours = rig.open(wire::subscriber(99, 1)).unwrap();
    rig.inbound(&wire::udp(SERVER, neighbours)).unwrap();
    let caught = tap(&mut rig, 0).unwrap().packets.into_iter().map(|it| (it.side, it.is_leaving, it.bytes));
    let expected = [
        (Side::Inside, false, request),
        (Side::Outside, true, sent),
        (Side::Outside, false, answer),
        (Side::Inside, true, delivered),
    ];
    assert_eq!(Vec::from_iter(caught), expected);
}

#[test]
fn taps_are_bounded_in_bytes_number_and_time_and_stop_parking_only_meanwhile() {
    let (mut rig, packet) = (Rig::new(""), wire::udp_with(CLIENT, SERVER, &[0; 1000]));
    assert_eq!((0..9).filter_map(|id| tap(&mut rig, id)).count(), MOST_TAPS);
    (0..5000).for_each(|_| drop(rig.send(Side::Inside, &packet).unwrap()));
    let catch = tap(&mut rig, 0).unwrap();
    assert!(catch.missed > 0 && catch.missed + catch.packets.len() as u64 == 10_000);
    let function = rig.pair.owner_mut().function_mut();
    let may_park = [4, 5].map(|seconds| {
        function.end_taps(after(seconds));
        function.headers_len(Side::Inside, &packet).is_some()
    });
    assert_eq!(may_park, [false, true]);
}
