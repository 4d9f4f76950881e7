//! A worker stops for longer than its ring lasts, again and again, and catches up in between.

use std::time::Duration;

use keel_worker::Io;

use super::{MS, PACKETS_IN_READ, RING_SLOTS, ROUND_TAKES, Way, has_been_overloaded, owner};

/// What it reports after ten stalls of 20 ms, each of which leaves so many packets in the ring after the first read.
fn overflowing(left: usize) -> Duration {
    let (mut worker, mut queue) = owner(Way::Sibling);
    let mut reports = Vec::new();
    for stall in 0..15 {
        if stall < 10 {
            queue.meter.spend(20 * MS);
            queue.ring.resize(PACKETS_IN_READ + left, [0, queue.now().as_nanos()]);
        }
        let until = queue.now() + 30 * MS;
        while queue.now() < until {
            worker.receive(&mut queue, &mut Vec::new());
            queue.meter.spend(ROUND_TAKES);
            reports.extend(worker.flush(&mut queue));
        }
    }
    assert!(!has_been_overloaded(&worker));
    reports.last().unwrap().delivery.overflowing
}

#[test]
fn its_node_learns_for_how_long_the_ring_overflowed() {
    assert_eq!(overflowing(RING_SLOTS).as_millis(), 200);
    assert_eq!(overflowing(RING_SLOTS - 1), Duration::ZERO);
}
