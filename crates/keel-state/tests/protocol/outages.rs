//! Rule 9: no record expires because its shard could not forward, and no other shard keeps one for longer.

use std::time::Duration;

use keel_state::testing::{Datagram, Network, Refused, first_entry, next_entry};
use keel_state::*;
use zerocopy::IntoBytes;

use crate::counting::{Count, Counting, IDLE, SHARD, reads_counting_packets};

const IDLE_S: u64 = IDLE.as_secs();
const STEP: Duration = Duration::from_millis(10);

/// Counts as usual, but says what its timeout is, and lets its records sleep. A packet from outside prolongs none, and finds only one that is live.
struct Patient;

impl NetworkFunction for Patient {
    reads_counting_packets!();

    fn process(
        &mut self,
        state: &mut Transaction<'_, Count, ()>,
        parsed: &Self::Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, Refused> {
        let least = if parsed.0 == Side::Inside { Vitality::Asleep } else { Vitality::Live };
        match found.map(|slot| state.get(slot)) {
            Some(record) if state.vitality(self, &record) < least => Err(Refused::Malformed),
            _ => Counting.process(state, parsed, found, packet),
        }
    }

    fn idle_timeout(&self, _: &Count) -> Option<Timeout> {
        Some(IDLE.into())
    }

    fn longest_idle_timeout(&self) -> Option<Timeout> {
        Some(IDLE.into())
    }

    fn may_sleep(&self, _: &Count) -> bool {
        true
    }

    fn is_hit_by(&self, _: &Count, cut: &Cut) -> bool {
        !matches!(cut, Cut::Shards(stopped) if !stopped.contains(&ShardId(3)))
    }
}

impl BurstFunction for Patient {}

/// One shard on three nodes. Flows 1 and 2 have each had a packet, and most of their timeout has passed.
struct Shard {
    network: Network<Patient>,
    entry: Entry,
}

impl Shard {
    fn new() -> Self {
        Self::in_format(Formats::RUNTIME.newest)
    }

    fn in_format(format: Format) -> Self {
        let mut network =
            Network::new(3, Settings::new(1), || Patient, || Store::new(1000, HashKey([1, 2]), ()));
        network.engines.iter_mut().for_each(|it| it.use_format(format));
        let mut shard = Self { network, entry: first_entry(&[0, 1]) };
        (0..3).for_each(|node| shard.network.adopt(node, SHARD, &shard.entry));
        shard.run(1);
        assert_eq!([1, 2].map(|flow| shard.count(flow)), [Some(1); 2]);
        shard.run(IDLE_S - 5);
        shard
    }

    fn owner(&mut self) -> &mut Engine<Patient> {
        &mut self.network.engines[self.entry.owner.node.index()]
    }

    /// The count that a packet of the flow leaves with, if it does.
    fn count(&mut self, flow: u32) -> Option<u8> {
        self.send(Side::Inside, flow)
    }

    fn lets_far_end_in(&mut self, flow: u32) -> bool {
        self.send(Side::Outside, flow).is_some_and(|count| count > 0)
    }

    fn send(&mut self, side: Side, flow: u32) -> Option<u8> {
        self.network.inject(self.entry.owner.node.index(), side, [flow, 0].as_bytes());
        self.network.settle();
        self.network.emitted.pop().map(|(_, _, packet)| packet[4])
    }

    fn flows(&mut self) -> Vec<u32> {
        self.owner().store(SHARD).unwrap().records_from(Slot(0)).map(|(_, count)| count.flow).collect()
    }

    fn run(&mut self, seconds: u64) {
        self.run_with(seconds * 1000, |_| true);
    }

    fn run_with(&mut self, millis: u64, passes: impl Fn(&Datagram) -> bool) {
        for _ in 0..millis / STEP.as_millis() as u64 {
            self.network.advance(STEP);
            self.network.settle_with(&passes);
        }
    }

    fn run_unrouted(&mut self, seconds: u64) {
        self.owner().set_routed(false);
        self.run(seconds);
        self.owner().set_routed(true);
    }

    /// The owner is down for a usual failover, and then the shard goes to its backup and the third node.
    fn fail_over(&mut self) {
        let [owner, backup] = [self.entry.owner, self.entry.backups[0]].map(|it| it.node.index());
        self.network.down = vec![owner];
        self.run_with(300, |_| true);
        self.network.down.clear();
        let next = next_entry(&self.entry, &[backup, 3 - owner - backup]);
        self.entry = Entry { past: Vec::new(), cause: Cause::Takeover, ..next };
        (0..3).for_each(|node| self.network.adopt(node, SHARD, &self.entry));
    }

    /// Both flows let their far ends in for most of so many `seconds`, and flow 1 then has a packet. Flow 2 lets none in when they are
    /// over, and is gone within a timeout of the last fault.
    fn expect_grace(mut self, seconds: u64) {
        self.run(seconds - 1);
        assert_eq!([1, 2].map(|flow| self.lets_far_end_in(flow)), [true; 2]);
        assert_eq!((self.count(1), self.flows()), (Some(2), vec![1, 2]));
        self.run(3);
        assert_eq!([1, 2].map(|flow| self.lets_far_end_in(flow)), [true, false]);
        self.run(IDLE_S - seconds);
        assert_eq!(self.flows(), [1]);
    }
}

#[test]
fn an_outage_of_weeks_keeps_the_flows() {
    for (days, has_backup) in [12, 13, 30, 60].into_iter().flat_map(|days| [(days, true), (days, false)]) {
        let mut shard = Shard::new();
        shard.owner().set_routed(!has_backup);
        shard.network.down = if has_backup { vec![] } else { vec![1] };
        for _ in 0..days {
            shard.run(1);
            shard.network.advance(Duration::from_hours(24));
        }
        shard.owner().set_routed(true);
        shard.network.down.clear();
        shard.expect_grace(IDLE_S);
    }
}

#[test]
fn a_shard_that_the_routers_cannot_reach_keeps_its_flows_and_then_gives_them_a_whole_timeout() {
    for seconds in [2, 10, 3 * IDLE_S] {
        let mut shard = Shard::new();
        shard.run_unrouted(seconds);
        shard.expect_grace(IDLE_S);
    }
}

#[test]
fn so_does_one_whose_backup_does_not_answer() {
    let mut shard = Shard::new();
    shard.run_with(2000 * IDLE_S, |message| message.from != 1);
    shard.expect_grace(IDLE_S);
}

#[test]
fn so_does_one_whose_owner_was_paused() {
    let mut shard = Shard::new();
    shard.network.down = vec![0];
    shard.run(2 * IDLE_S);
    shard.network.down.clear();
    shard.expect_grace(IDLE_S);
}

#[test]
fn so_does_one_that_had_no_owner() {
    let mut shard = Shard::new();
    shard.network.down = vec![0];
    shard.run(2 * IDLE_S);
    shard.fail_over();
    shard.expect_grace(IDLE_S);
}

/// The owner dies with three batches on their way, which the backup gets `seconds` later. Returns by how many milliseconds
/// the shard's clock is behind after the takeover.
fn take_over_after_late_batches(shard: &mut Shard, seconds: u64, down: &[usize]) -> i32 {
    (0..3).for_each(|_| shard.network.inject(0, Side::Outside, [9u32, 0].as_bytes()));
    let late = std::mem::take(&mut shard.network.in_flight);
    assert_eq!(late.len(), 3);
    shard.network.down = down.to_vec();
    shard.run(seconds);
    shard.network.down = vec![0];
    for batch in &late {
        shard.network.deliver(batch);
        shard.network.advance(STEP);
    }
    shard.fail_over();
    let now = shard.network.now;
    ShardTime((now.as_nanos() / 1_000_000) as u32).millis_since(shard.owner().owned_time(now, SHARD).unwrap())
}

#[test]
fn batches_that_waited_out_the_backups_pause_do_not_set_the_clock_back() {
    for seconds in [1, 14, 3 * IDLE_S] {
        let mut shard = Shard::new();
        let behind_ms = take_over_after_late_batches(&mut shard, seconds, &[0, 1]);
        shard.expect_grace(IDLE_S);
        // The last batch also waited for two steps in which the backup ran.
        assert_eq!(behind_ms, 2 * STEP.as_millis() as i32);
    }
}

/// The backup takes this for a batch that waited, so its clock is ahead of the one that set the deadline.
#[test]
fn no_flow_expires_early_if_the_owners_clock_stood_still_while_the_backup_was_paused() {
    let mut shard = Shard::new();
    shard.network.inject(0, Side::Inside, [1u32, 0].as_bytes());
    shard.network.now = shard.network.now + Duration::from_millis(400);
    shard.network.settle_with(|message| message.to == 1);
    shard.fail_over();
    shard.run_with(1000 * IDLE_S - 310, |_| true);
    assert!(shard.lets_far_end_in(1));
    assert_eq!(shard.count(1), Some(3));
}

/// The packet that would have kept it is lost in the break.
#[test]
fn no_flow_expires_in_a_break_of_under_a_second() {
    let mut shard = Shard::new();
    shard.run_with(4900, |_| true);
    assert_eq!(shard.count(2), Some(2));
    shard.owner().set_routed(false);
    shard.run_with(200, |_| true);
    shard.owner().set_routed(true);
    shard.run_with(20, |_| true);
    assert!(shard.lets_far_end_in(1));
    assert_eq!(shard.count(1), Some(2), "it expired in the break");
}

#[test]
fn nor_in_a_failover_after_which_an_idle_one_is_under_a_second_late() {
    let mut shard = Shard::new();
    shard.run_with(4950, |_| true);
    shard.fail_over();
    shard.run_with(20, |_| true);
    assert!(shard.lets_far_end_in(1));
    assert_eq!(shard.count(1), Some(2));
    shard.run_with(730, |_| true);
    assert!(!shard.lets_far_end_in(2));
    shard.run(IDLE_S - 1);
    assert_eq!(shard.count(1), Some(3));
    shard.run(1);
    assert_eq!(shard.flows(), [1]);
}

/// The keepalive is due five seconds before the timeout, and its sender does not try again.
#[test]
fn a_flow_whose_only_keepalive_is_lost_in_a_failover_goes_on() {
    let mut shard = Shard::new();
    shard.fail_over();
    shard.run(IDLE_S - 5);
    assert!(!shard.lets_far_end_in(1));
    assert_eq!(shard.count(1), Some(2), "it expired for want of that packet");
}

/// The owner's last notes are of any age when the fault comes.
#[test]
fn so_does_one_whose_shard_is_handed_over_just_after_a_short_fault() {
    for millis in (0..250).step_by(50) {
        let mut shard = Shard::new();
        shard.run_with(millis, |_| true);
        for cuts in [&[Cut::Suspected][..], &[]] {
            let now = shard.network.now;
            shard.owner().set_cuts(now, cuts);
        }
        shard.run_with(20, |_| true);
        shard.entry = Entry { past: Vec::new(), ..next_entry(&shard.entry, &[1, 0]) };
        (0..3).for_each(|node| shard.network.adopt(node, SHARD, &shard.entry));
        shard.run(IDLE_S - 5);
        assert_eq!(shard.count(1), Some(2), "it expired, {millis} ms later");
    }
}

/// Whether a message is an owner's notes of format 16.
fn is_notes(message: &Datagram) -> bool {
    message.channel == Channel::Log && matches!(message.bytes[0], 7 | 8)
}

#[test]
fn a_new_backup_that_missed_its_first_notes_takes_over_with_no_outage() {
    let mut shard = Shard::in_format(Formats::RUNTIME.oldest);
    shard.entry = next_entry(&shard.entry, &[0, 1, 2]);
    (0..3).for_each(|node| shard.network.adopt(node, SHARD, &shard.entry));
    let mut is_first = true;
    shard.network.settle_with(|it| !(it.to == 2 && is_notes(it) && std::mem::take(&mut is_first)));
    shard.network.finish_work();
    shard.entry.backups.reverse();
    shard.fail_over();
    shard.run(6);
    assert!(!is_first && !shard.lets_far_end_in(1));
    assert_eq!(shard.owner().credits().count(), 0);
}

#[test]
fn so_does_an_heir_that_missed_the_latest_ones() {
    let mut shard = Shard::in_format(Formats::RUNTIME.oldest);
    shard.run_with(1500, |it| !is_notes(it));
    let (now, epoch) = (shard.network.now, shard.entry.epoch);
    shard.owner().stop(now, SHARD, epoch);
    shard.run_with(10, |_| true);
    shard.entry = Entry { past: Vec::new(), ..next_entry(&shard.entry, &[1, 0]) };
    (0..3).for_each(|node| shard.network.adopt(node, SHARD, &shard.entry));
    shard.run(5);
    assert!(!shard.lets_far_end_in(1));
    assert_eq!(shard.owner().credits().count(), 0);
}

#[test]
fn no_loss_of_messages_beside_the_log_makes_up_an_outage() {
    for cause in [Cause::Move, Cause::Takeover] {
        let mut shard = Shard::new();
        shard.run_with(1500, |it| !is_notes(it));
        shard.entry = Entry { past: Vec::new(), cause, ..next_entry(&shard.entry, &[1, 0]) };
        (0..3).for_each(|node| shard.network.adopt(node, SHARD, &shard.entry));
        shard.run(5);
        assert!(!shard.lets_far_end_in(1));
        assert_eq!(shard.owner().credits().count(), 0);
    }
}

/// The second outage gives every flow its 3 s, and the takeover comes when some have had them.
#[test]
fn a_new_owner_goes_on_with_the_walk_and_pays_no_flow_twice() {
    let mut shard = Shard::new();
    (3..600).for_each(|flow| _ = shard.count(flow));
    shard.run_unrouted(2);
    shard.run(20);
    let deadlines = |shard: &mut Shard| {
        Vec::from_iter(shard.owner().store(SHARD).unwrap().records_from(Slot(0)).map(|(_, it)| it.deadline()))
    };
    let before = deadlines(&mut shard);
    shard.run_unrouted(3);
    while deadlines(&mut shard) == before {
        shard.run_with(10, |_| true);
    }
    assert_eq!(deadlines(&mut shard).last(), before.last(), "the walk is over");
    shard.fail_over();
    shard.run(1);
    for (after, before) in deadlines(&mut shard).into_iter().zip(before) {
        assert!((3000..3100).contains(&after.millis_since(before)), "{before:?} became {after:?}");
    }
}

/// The backup finds batches that have waited for it, and the owner is by then paused too.
#[test]
fn two_short_stalls_are_no_outage() {
    let mut shard = Shard::new();
    shard.network.inject(0, Side::Outside, [9u32, 0].as_bytes());
    shard.network.now = shard.network.now + Duration::from_millis(130);
    shard.network.settle_with(|message| message.to == 1);
    shard.fail_over();
    shard.run(6);
    assert_eq!((shard.lets_far_end_in(1), shard.owner().credits().count()), (false, 0));
}

#[test]
fn trouble_during_a_handover_lets_the_heirs_flows_sleep() {
    let mut shard = Shard::new();
    let (now, epoch) = (shard.network.now, shard.entry.epoch);
    shard.owner().stop(now, SHARD, epoch);
    shard.network.engines.iter_mut().for_each(|it| it.note_trouble(now));
    shard.run_with(20, |_| true);
    shard.entry = Entry { past: Vec::new(), ..next_entry(&shard.entry, &[1, 0]) };
    (0..3).for_each(|node| shard.network.adopt(node, SHARD, &shard.entry));
    shard.run(IDLE_S - 5);
    assert_eq!((shard.lets_far_end_in(1), shard.count(1)), (false, Some(2)));
}

#[test]
fn failovers_that_follow_each_other_closely_are_an_outage() {
    let mut shard = Shard::new();
    for _ in 0..4 * IDLE_S {
        shard.fail_over();
        shard.run_with(200, |_| true);
    }
    shard.run(IDLE_S / 10);
    assert!(shard.lets_far_end_in(1));
    assert_eq!(shard.count(1), Some(2));
    shard.run(IDLE_S - 1);
    assert_eq!(shard.flows(), [1]);
}

#[test]
fn an_owner_from_the_other_side_of_a_partition_keeps_hairpins_to_its_own_shards() {
    let mut shard = Shard::new();
    for (is_cut, seconds) in [(true, 2 * IDLE_S), (false, 1)] {
        for node in 0..2 {
            let others = Cut::Shards((0..64).filter(|it| it % 2 != node).map(ShardId).collect());
            let now = shard.network.now;
            shard.network.engines[usize::from(node)].set_cuts(now, is_cut.then_some(others).as_slice());
        }
        shard.run(seconds);
    }
    shard.fail_over();
    shard.expect_grace(IDLE_S - 2);
}

#[test]
fn an_owner_that_never_saw_a_cut_keeps_the_flows_that_it_hit() {
    let many = (0..100).map(|n| format!("10.{}.0.0/16", 2 * n).parse().unwrap()).collect();
    for cut in
        [Cut::Partition, Cut::Suspected, Cut::Shards([ShardId(3)].into()), Cut::Routes(Side::Inside, many)]
    {
        let (mut shard, is_known) = (Shard::new(), cut != Cut::Suspected);
        for (cuts, seconds) in [(&[cut][..], 2 * IDLE_S), (&[], 1)] {
            let now = shard.network.now;
            shard.owner().set_cuts(now, cuts);
            shard.run(seconds);
        }
        for _ in 0..2 {
            shard.run(5);
            shard.fail_over();
        }
        if is_known {
            shard.expect_grace(IDLE_S - 12);
        } else {
            shard.run(IDLE_S - 13);
            assert_eq!((shard.lets_far_end_in(1), shard.count(1)), (false, Some(2)));
        }
    }
}

/// The backup cannot tell this from an owner whose clock stood still, so its own goes back.
#[test]
fn batches_that_were_held_up_on_their_way_hide_no_outage() {
    for seconds in [1, 14] {
        let mut shard = Shard::new();
        assert!(take_over_after_late_batches(&mut shard, seconds, &[0]) >= 1000 * seconds as i32);
        shard.expect_grace(IDLE_S);
    }
}

#[test]
fn a_packet_that_comes_before_the_owner_knows_that_the_outage_is_over_finds_its_flow() {
    let mut shard = Shard::new();
    shard.owner().set_routed(false);
    shard.run(2 * IDLE_S);
    assert_eq!(shard.count(1), Some(2));
}

#[test]
fn such_a_flow_has_a_whole_timeout_after_the_next_outage() {
    let mut shard = Shard::new();
    shard.owner().set_routed(false);
    shard.run(2);
    assert_eq!(shard.count(1), Some(2));
    shard.run_with(100, |_| true);
    shard.owner().set_routed(true);
    shard.run(IDLE_S / 2);
    shard.run_unrouted(2);
    shard.run(IDLE_S - 1);
    assert_eq!([1, 2].map(|flow| shard.lets_far_end_in(flow)), [true, false]);
    shard.run(2);
    assert_eq!(shard.flows(), []);
}

#[test]
fn the_grace_goes_on_across_failovers_and_they_do_not_renew_it() {
    let mut shard = Shard::new();
    shard.run_unrouted(2 * IDLE_S);
    // The second owner after these has never been anything but a new backup.
    for _ in 0..2 {
        shard.run(5);
        shard.fail_over();
    }
    shard.expect_grace(IDLE_S - 11);
}

#[test]
fn a_backup_that_takes_over_in_an_outage_knows_of_it() {
    let mut shard = Shard::new();
    shard.owner().set_routed(false);
    shard.run(2 * IDLE_S);
    shard.fail_over();
    shard.expect_grace(IDLE_S);
}

#[test]
fn an_owner_that_was_replaced_unawares_expires_on_time_once_it_has_the_shard_again() {
    let mut shard = Shard::new();
    shard.entry = Entry { awaits_kept: true, ..next_entry(&shard.entry, &[1, 2]) };
    (1..3).for_each(|node| shard.network.adopt(node, SHARD, &shard.entry));
    let is_heard = |message: &Datagram| message.from != 0 && message.to != 0;
    shard.run_with(1000, is_heard);
    shard.network.inject(1, Side::Inside, [1u32, 0].as_bytes());
    shard.run_with(8000, is_heard);
    shard.network.adopt(0, SHARD, &shard.entry);
    shard.run(1);
    for holders in [[1, 0], [0, 1]] {
        shard.entry = next_entry(&shard.entry, &holders);
        (0..3).for_each(|node| shard.network.adopt(node, SHARD, &shard.entry));
        shard.run(1);
    }
    shard.run(IDLE_S - 12);
    assert_eq!(shard.flows(), [1]);
    shard.run(2);
    assert_eq!(shard.flows(), []);
}

#[test]
fn a_usual_failover_is_no_outage() {
    let mut shard = Shard::new();
    shard.fail_over();
    shard.expect_grace(4);
}

#[test]
fn a_second_outage_stops_the_grace_and_does_not_restart_it() {
    let mut shard = Shard::new();
    for _ in 0..IDLE_S / 2 - 2 {
        shard.run_unrouted(IDLE_S);
        shard.run(2);
    }
    shard.run_unrouted(IDLE_S);
    assert_eq!(shard.owner().events().get(Event::ShardOutages), IDLE_S / 2 - 2);
    shard.expect_grace(4);
}

/// Nodes that lose their routers together each take the others to have some, and hand them their shards.
#[test]
fn handovers_in_a_second_outage_take_nothing_off_its_length() {
    let mut shard = Shard::new();
    shard.run_unrouted(IDLE_S);
    shard.run(IDLE_S - 2);
    shard.network.engines.iter_mut().for_each(|engine| engine.set_routed(false));
    for turn in 0..200 {
        shard.run_with(20, |_| true);
        shard.entry = Entry { past: Vec::new(), ..next_entry(&shard.entry, &[1 - turn % 2, turn % 2]) };
        (0..3).for_each(|node| shard.network.adopt(node, SHARD, &shard.entry));
    }
    shard.network.engines.iter_mut().for_each(|engine| engine.set_routed(true));
    shard.run(1);
    assert!(shard.lets_far_end_in(1));
}

#[test]
fn a_flow_that_opens_after_an_outage_has_only_its_timeout() {
    let mut shard = Shard::new();
    shard.run_unrouted(10);
    shard.run(1);
    shard.count(3);
    shard.run(IDLE_S + 1);
    assert_eq!(shard.flows(), []);
}

/// A crowded virtual machine does so. Its packets wait for less than they may.
#[test]
fn an_owner_that_stutters_gives_no_flow_more_time() {
    let mut shard = Shard::new();
    for _ in 0..50 {
        shard.network.down = vec![0];
        shard.run_with(120, |message| message.to != 0);
        shard.network.down.clear();
        shard.run_with(20, |_| true);
    }
    assert!(!shard.lets_far_end_in(1));
    assert_eq!(shard.owner().events().get(Event::ShardOutages), 0);
}

/// Each stop is too short to lose a packet by itself, but the one that is in the gate goes stale.
#[test]
fn an_owner_that_keeps_dropping_stale_packets_has_an_outage() {
    let mut shard = Shard::new();
    for _ in 0..40 {
        shard.network.inject(0, Side::Outside, [9u32, 0].as_bytes());
        shard.network.down = vec![0];
        let batches = std::mem::take(&mut shard.network.in_flight);
        shard.run_with(200, |_| true);
        shard.network.down.clear();
        shard.network.now = shard.network.now + STEP;
        batches.iter().for_each(|it| shard.network.deliver(it));
        shard.network.settle();
        shard.run_with(20, |_| true);
    }
    assert_eq!(shard.owner().events().get(Event::DropStale), 40);
    assert!(shard.lets_far_end_in(1));
}

/// No turn comes between the end of the cut and the packet.
#[test]
fn a_far_end_gets_in_before_the_walk_has_come_to_a_flow_that_timed_out_before_its_cut_was_seen() {
    let mut shard = Shard::new();
    shard.run_with(5200, |_| true);
    for (cuts, seconds) in [(&[Cut::Shards([ShardId(3)].into())][..], 2), (&[], 0)] {
        let now = shard.network.now;
        shard.owner().set_cuts(now, cuts);
        shard.run(seconds);
    }
    assert!(shard.lets_far_end_in(1));
    assert_eq!(shard.owner().events().get(Event::RecordsCredited), 0);
}

/// Both flows were due five seconds into the suspicion.
#[test]
fn a_partition_gives_time_only_from_its_own_start_and_until_its_own_end() {
    for (began_s, ended_s, has_left_s) in [(10, 0, None), (20, 0, Some(IDLE_S)), (20, 8, Some(IDLE_S - 8))] {
        let mut shard = Shard::new();
        let now = shard.network.now;
        shard.owner().set_cuts(now, &[Cut::Suspected]);
        shard.run(20);
        let now = shard.network.now;
        let ago = |seconds: u64| Time::from_nanos(now.as_nanos() - seconds * 1_000_000_000);
        shard.owner().note_partition(now, ago(began_s)..ago(ended_s));
        shard.owner().set_cuts(now, &[]);
        match has_left_s {
            Some(seconds) => shard.expect_grace(seconds),
            None => assert_eq!((shard.lets_far_end_in(1), shard.count(1)), (false, Some(2))),
        }
    }
}

#[test]
fn a_flow_outlasts_a_fault_that_slow_bfd_shows_only_after_its_timeout() {
    let mut shard = Shard::new();
    shard.owner().set_detection_time(Duration::from_millis(900));
    shard.run_with(5800, |_| true);
    assert!(!shard.lets_far_end_in(1));
    shard.run_unrouted(2);
    shard.expect_grace(IDLE_S);
}

#[test]
fn an_owner_that_was_replaced_while_it_was_paused_tells_of_no_outage() {
    for is_replaced in [false, true] {
        let mut shard = Shard::new();
        shard.network.down = vec![0];
        let entry = Entry { cause: Cause::Takeover, ..next_entry(&shard.entry, &[1, 2]) };
        (1..3).filter(|_| is_replaced).for_each(|node| shard.network.adopt(node, SHARD, &entry));
        shard.run(5);
        shard.network.down.clear();
        shard.run_with(100, |_| true);
        assert_eq!(shard.owner().credits().count(), 1);
        shard.network.adopt(0, SHARD, &entry);
        assert_eq!(shard.owner().credits().count(), usize::from(!is_replaced));
    }
}

#[test]
fn a_function_that_knows_no_cuts_is_hit_by_the_loss_of_a_whole_side_and_by_no_less() {
    let record = zerocopy::FromZeros::new_zeroed();
    let ipv6 = Cut::Routes(Side::Outside, ["::/0".parse().unwrap()].into_iter().collect());
    assert_eq!(
        [Cut::of_side(Side::Outside), ipv6].map(|cut| Counting.is_hit_by(&record, &cut)),
        [true, false]
    );
}
