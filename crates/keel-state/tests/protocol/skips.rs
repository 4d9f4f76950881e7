//! Rule 9: no rest is cut short by a clock that stood still or jumped.

use std::collections::VecDeque;
use std::time::Duration;

use keel_state::testing::{Network, Refused, first_entry, next_entry};
use keel_state::*;
use zerocopy::IntoBytes;

use crate::counting::{Count, Counting, IDLE, SHARD, reads_counting_packets};

const STEP: Duration = Duration::from_millis(10);

/// Each record is a rest.
struct Resting;

impl NetworkFunction for Resting {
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

    fn longest_idle_timeout(&self) -> Option<Timeout> {
        Some(IDLE.into())
    }

    fn fixed_lifetime(&self, _: &Count) -> Option<Duration> {
        Some(IDLE)
    }
}

impl BurstFunction for Resting {}

/// One shard on three nodes, each with a clock of its own.
struct Shard {
    network: Network<Resting>,
    entry: Entry,
    clocks: [Time; 3],
}

impl Shard {
    fn new() -> Self {
        let mut network =
            Network::new(3, Settings::new(1), || Resting, || Store::new(100, HashKey([1, 2]), ()));
        network.leaps_are_pauses = true;
        let mut shard = Self { clocks: [network.now; 3], network, entry: first_entry(&[0, 1]) };
        shard.publish();
        shard.run(Duration::from_secs(1));
        shard
    }

    fn on(&mut self, node: usize) -> &mut Network<Resting> {
        self.network.now = self.clocks[node];
        self.network.down = (0..3).filter(|&it| it != node).collect();
        &mut self.network
    }

    fn publish(&mut self) {
        let entry = self.entry.clone();
        (0..3).for_each(|node| self.on(node).adopt(node, SHARD, &entry));
    }

    fn give_to(&mut self, holders: [usize; 2]) {
        self.entry = Entry { past: Vec::new(), cause: Cause::Takeover, ..next_entry(&self.entry, &holders) };
        self.publish();
    }

    fn step(&mut self, node: usize) {
        self.clocks[node] = self.clocks[node] + STEP;
        let network = self.on(node);
        let arrived: VecDeque<_>;
        (arrived, network.in_flight) = network.in_flight.drain(..).partition(|it| it.to == node);
        arrived.iter().for_each(|it| network.deliver(it));
        network.advance(Duration::ZERO);
    }

    fn run(&mut self, time: Duration) {
        (0..3 * time.as_millis() / STEP.as_millis()).for_each(|turn| self.step(turn as usize % 3));
    }

    fn begin_rest(&mut self) {
        let owner = self.entry.owner.node.index();
        self.on(owner).inject(owner, Side::Inside, [1u32, 0].as_bytes());
    }

    fn jump(&mut self, node: usize, by: Duration) {
        self.clocks[node] = self.clocks[node] + by;
    }

    /// The rest ends no sooner than `left` from now, and within a second of that.
    #[track_caller]
    fn expect_rest(&mut self, left: Duration) {
        let owner = self.entry.owner.node.index();
        for (time, records) in [(left - STEP, 1), (Duration::from_secs(1), 0)] {
            self.run(time);
            let store = self.network.engines[owner].store(SHARD).unwrap();
            assert_eq!(store.records_from(Slot(0)).count(), records, "after {time:?}");
        }
    }
}

/// The backup takes that for a batch that has waited, and the owner dies before it can answer.
#[test]
fn no_rest_is_cut_short_if_the_owners_clock_stood_still_while_the_backup_was_paused() {
    for paused in [Duration::from_millis(800), IDLE / 2, IDLE * 2] {
        let mut shard = Shard::new();
        shard.jump(1, paused);
        shard.begin_rest();
        shard.step(1);
        shard.give_to([1, 2]);
        shard.expect_rest(IDLE - STEP);
    }
}

/// The shard stays, or goes to its backup, or from there to a node that had no copy at the time.
#[test]
fn no_rest_is_cut_short_if_the_owners_clock_jumps_forward() {
    let second = Duration::from_secs(1);
    for (by, moves) in [second * 2, IDLE, IDLE * 1000].into_iter().flat_map(|by| [(by, 0), (by, 1), (by, 2)])
    {
        let mut shard = Shard::new();
        shard.begin_rest();
        shard.run(second * 5);
        shard.jump(0, by);
        shard.run(second);
        for holders in [[1, 2], [2, 0]].into_iter().take(moves) {
            shard.give_to(holders);
            shard.run(second);
        }
        shard.expect_rest(IDLE - second * (6 + moves as u32));
    }
}

#[test]
fn a_rest_that_begins_after_a_jump_is_no_longer_and_nor_is_one_after_the_backups() {
    for (node, holders) in [(0, None), (1, Some([1, 2]))] {
        let mut shard = Shard::new();
        shard.jump(node, IDLE * 1000);
        shard.run(Duration::from_secs(2));
        shard.begin_rest();
        shard.run(Duration::from_secs(1));
        holders.into_iter().for_each(|it| shard.give_to(it));
        shard.expect_rest(IDLE - Duration::from_secs(1));
    }
}

/// Together they are more than half of what a deadline can count.
#[test]
fn a_rest_ends_after_jumps_that_add_up_to_weeks() {
    let mut shard = Shard::new();
    shard.begin_rest();
    for _ in 0..3 {
        shard.jump(0, Duration::from_hours(10 * 24));
        shard.run(Duration::from_millis(400));
    }
    // It may last for its whole length from the last jump.
    for (time, records) in [(IDLE - Duration::from_millis(1220), 1), (Duration::from_millis(1500), 0)] {
        shard.run(time);
        assert_eq!(shard.network.engines[0].store(SHARD).unwrap().records_from(Slot(0)).count(), records);
    }
}

/// By itself it is more than half of what a deadline can count.
#[test]
fn a_rest_ends_after_one_jump_of_weeks() {
    for (days, holders) in [(25, None), (40, None), (49, None), (3650, None), (30, Some([1, 2]))] {
        let mut shard = Shard::new();
        shard.begin_rest();
        shard.run(10 * STEP);
        shard.jump(0, Duration::from_hours(days * 24));
        shard.run(Duration::from_secs(1));
        holders.into_iter().for_each(|it| shard.give_to(it));
        shard.expect_rest(IDLE - Duration::from_secs(1) - 10 * STEP);
    }
}
