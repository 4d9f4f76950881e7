//! Packets come both from the routers and from other nodes, and the worker is short of time for them.

use std::time::Duration;

use keel_worker::Io;

use super::{MS, OTHERS, Way, owner, run_round};

/// With the hand-offs at the rates below, that is a little over a third of the packets.
const WIRE_SENDS_EVERY: Duration = Duration::from_micros(5);

/// The percentages that the routers' packets and the handed-off ones lose, if so much of the latter's traffic comes all at once first.
fn losses(hand_offs_every: Duration, burst: Duration) -> [f64; 2] {
    losses_and_waits(hand_offs_every, burst).0
}

fn losses_and_waits(hand_offs_every: Duration, burst: Duration) -> ([f64; 2], Vec<Duration>) {
    let (mut worker, mut queue) = owner(Way::Peer(MS / 10));
    queue.is_spread = true;
    let began = queue.now();
    queue.offer(burst, hand_offs_every);
    queue.trains.iter_mut().for_each(|(arrived, _)| *arrived = began);
    queue.offer(2000 * MS, hand_offs_every);
    let handed_off =
        queue.trains.iter().map(|(_, train)| train.len()).sum::<usize>() / (queue.head.len() + 16);
    let sent = (2000 * MS).div_duration_f64(WIRE_SENDS_EVERY) as u32;
    // The odd nanosecond tells these from the others.
    let packet = |number| [u64::from(number) % OTHERS, (began + WIRE_SENDS_EVERY * number).as_nanos() + 1];
    queue.coming = (0..sent).map(packet).collect();
    queue.meter.waits.take();
    while !queue.trains.is_empty() || !queue.ring.is_empty() || !queue.coming.is_empty() {
        run_round(&mut worker, &mut queue);
    }
    let waits = queue.meter.waits.take();
    let of_wire = waits.iter().filter(|wait| wait.as_nanos() % 2 == 1).count();
    let losses = [(of_wire, sent as usize), (waits.len() - of_wire, handed_off)]
        .map(|(carried, offered)| 100.0 - 100.0 * carried as f64 / offered as f64);
    (losses, waits)
}

#[test]
fn a_worker_that_is_a_tenth_short_costs_every_flow_about_a_tenth() {
    let losses = losses(Duration::from_nanos(3700), Duration::ZERO);
    assert!(losses.iter().all(|percent| (5.0..15.0).contains(percent)), "{losses:?}");
}

/// A packet waits in the peers' queues three times, and is part of an outage once it is 10 ms late.
#[test]
fn a_worker_that_is_short_keeps_its_peers_waiting_for_little() {
    let (_, mut waits) = losses_and_waits(Duration::from_nanos(3700), Duration::ZERO);
    waits.retain(|wait| wait.as_nanos() % 2 == 0);
    let at = waits.len() * 9 / 10;
    let wait = *waits.select_nth_unstable(at).1;
    assert!(wait < 2 * MS, "a tenth of the hand-offs wait for over {wait:?}");
}

/// The burst takes longer than the ring lasts, and the worker is four fifths busy without it.
#[test]
fn a_burst_of_hand_offs_costs_the_routers_packets_nothing() {
    assert_eq!(losses(Duration::from_nanos(7500), 24 * MS), [0.0; 2]);
}
