//! A real shard logs by calendars that are wrong, and every answer is compared with what its table held at the time.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use etherparse::PacketBuilder;
use keel_functions::{LogEntry, Middlebox, Occupancy, Plan, Sinks};
use keel_state::testing::Pair;
use keel_state::{HashKey, Side, Slot, Store};
use rand::prelude::*;

use super::{SHARD, block};
use crate::block_log::gap::Gap;
use crate::block_log::{Answer, Entry, Excerpt, Files, Present};

const SECOND: i64 = 1000;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
const BEGINNING_MS: i64 = 1_800_000_000_000;
/// The first ports of all the blocks that there are.
const BLOCKS: [u16; 4] = [65_280, 65_344, 65_408, 65_472];

/// What was true at one time.
struct Moment {
    true_ms: i64,
    /// Of the owner's calendar.
    error_ms: i64,
    /// By the shard's clock, until then.
    lost_ms: i64,
    holders: BTreeMap<u16, Ipv4Addr>,
}

struct Shard {
    plan: Arc<Plan>,
    pair: Pair<Middlebox>,
    root: PathBuf,
    error_ms: i64,
    lost_ms: i64,
    /// Whether the other nodes' calendars are right. If not, they are as wrong as the owner's.
    has_right_peers: bool,
    has_disks: bool,
    entries: Vec<Entry>,
    moments: Vec<Moment>,
}

impl Shard {
    fn new(name: &str, error_ms: i64) -> Self {
        let settings = "subscribers.prefixes = ['100.64.0.0/24']\nlog.directory = 'unused'\nflows.max = 100\n\
                        timeouts.udp_s = 700\nnat = { pool = ['198.18.0.1'], first_port = 65280, port_rest_s = 1 }";
        let plan = Arc::new(Plan::new(toml::from_str(settings).unwrap(), 1).unwrap());
        let (for_store, for_function) = (plan.clone(), plan.clone());
        let store = move || {
            Store::new(for_store.records_per_shard(), HashKey([1, 2]), Occupancy::new(for_store.clone()))
        };
        let pair = Pair::new(1, || Middlebox::new(for_function.clone(), [1; 32]), store);
        let root = std::env::temp_dir().join(format!("keel-log-{}-{name}", std::process::id()));
        let (entries, moments) = Default::default();
        Self {
            plan,
            pair,
            root,
            error_ms,
            lost_ms: 0,
            has_right_peers: false,
            has_disks: true,
            entries,
            moments,
        }
    }

    fn true_ms(&self) -> i64 {
        BEGINNING_MS + self.lost_ms + (self.pair.now().as_nanos() / 1_000_000) as i64
    }

    fn set_calendar(&mut self, ahead_ms: i64) {
        let calendar_ms = (self.true_ms() + self.error_ms + ahead_ms) as u64;
        self.pair.transact(SHARD, |function, _| function.set_calendar(calendar_ms));
    }

    /// Time passes, each of `hosts` sends a packet, and there is a checkpoint.
    fn tick(&mut self, ms: i64, hosts: &[u8]) {
        self.set_calendar(ms);
        self.pair.advance(Duration::from_millis(ms as u64));
        self.set_calendar(0);
        for &host in hosts {
            let (mut packet, builder) =
                (Vec::new(), PacketBuilder::ipv4([100, 64, 0, host], [8, 8, 8, 8], 64));
            builder.udp(5000, 9).write(&mut packet, &[]).unwrap();
            self.pair.send(Side::Inside, &packet);
        }
        self.pair.transact(SHARD, |function, state| function.checkpoint(state, Duration::ZERO));
        for (_, report) in self.pair.take_reports().into_iter().filter(|_| self.has_disks) {
            let (mut entry, _) = LogEntry::from_report(&report).unwrap();
            if let (LogEntry::Checkpoint(checkpoint), true) = (&mut entry, self.has_right_peers) {
                checkpoint.peers_ahead_ms = -self.error_ms;
            }
            self.entries.push((SHARD, entry));
            if let Some(event) = entry.event() {
                self.pair.transact(SHARD, |function, state| function.confirm(state, &event, Sinks::DISK));
            }
        }
        let records = self.pair.owner().store(SHARD).unwrap().records_from(Slot(0));
        let ports = records.map(|(_, record)| record).filter(|record| record.holds_port());
        let holders = ports.map(|it| (it.external().port() / 64 * 64, *it.inside().ip())).collect();
        let (true_ms, error_ms, lost_ms) = (self.true_ms() + 100, self.error_ms, self.lost_ms);
        self.moments.push(Moment { true_ms, error_ms, lost_ms, holders });
    }

    fn run(&mut self, minutes: i64, hosts: &[u8]) {
        (0..minutes).for_each(|_| self.tick(MINUTE, hosts));
    }

    /// The calendar gains, and the shard's clock with it, as the boot clock does.
    fn slew(&mut self, ms: i64) {
        (self.error_ms, self.lost_ms) = (self.error_ms + ms, self.lost_ms - ms);
    }

    fn files(&self) -> Files {
        Files::at(self.root.clone(), self.plan.clone())
    }

    fn write(&mut self) {
        self.files().prepare().unwrap();
        self.files().append(&std::mem::take(&mut self.entries)).unwrap();
    }

    /// As it looks to someone whose own calendar is right.
    fn present(&mut self) -> Present {
        let mut checkpoint = None;
        self.pair.transact(SHARD, |function, state| checkpoint = function.present_checkpoint(state));
        Present { checkpoint: checkpoint.unwrap(), others_ahead_ms: vec![-self.error_ms] }
    }

    /// Fails at a wrong answer. Returns for how many of the blocks there is a gap.
    fn check(&self, moment: &Moment, present: Option<&Present>) -> usize {
        let times = moment.true_ms as u64..=moment.true_ms as u64;
        let is_gap = |&port: &u16| {
            let mut excerpt: Excerpt = self.files().search(block(port), &times).unwrap();
            excerpt.present.extend(present.cloned());
            let answer = Answer::new(&excerpt, &times, u64::MAX);
            let named: Vec<_> = answer.holders.iter().map(|it| it.subscriber.id().ipv4().unwrap()).collect();
            let truth = Vec::from_iter(moment.holders.get(&port).copied());
            let is_right = named == truth || answer.gap.is_some() && named.is_empty();
            assert!(is_right, "{:?}: {truth:?} had {port} at {times:?}, but {answer:?}", self.root);
            answer.gap.is_some()
        };
        BLOCKS.into_iter().filter(is_gap).count()
    }

    /// Of all the moments, by the files alone.
    fn gaps(&mut self) -> Vec<usize> {
        self.write();
        self.moments.iter().map(|moment| self.check(moment, None)).collect()
    }
}

impl Drop for Shard {
    fn drop(&mut self) {
        let _ = std::fs::remove_dir_all(&self.root);
    }
}

#[test]
fn a_fast_calendar_that_is_put_back_blames_nobody_for_the_next_holders_packets() {
    let mut shard = Shard::new("put-back", HOUR);
    shard.run(70, &[]);
    shard.run(5, &[1, 2, 3, 4]);
    shard.run(15, &[]);
    shard.run(5, &[5, 6, 7, 8]);
    shard.error_ms = 0;
    shard.run(70, &[5, 6, 7, 8]);
    assert_eq!(shard.gaps()[160..164], [0; 4], "once the repeated hour is over, there are answers again");
}

#[test]
fn a_slow_calendar_that_is_put_forward_does_not_hide_a_block_that_is_held() {
    let mut shard = Shard::new("put-forward", -2 * HOUR);
    shard.run(300, &[]);
    shard.run(2, &[1]);
    shard.error_ms = 0;
    shard.run(130, &[1]);
    assert_eq!(shard.gaps()[425..431], [0; 6]);
}

/// As when a backup that was paused takes over with the time of an old batch.
#[test]
fn a_shards_clock_that_has_lost_hours_does_not_hide_a_block_that_is_held() {
    let mut shard = Shard::new("lost-hours", 0);
    // The assignment is just before the hour, so a search that begins with that hour does not see it.
    shard.run(297, &[]);
    shard.run(5, &[1]);
    shard.lost_ms = 2 * HOUR;
    shard.run(50, &[1]);
    assert_eq!(shard.gaps()[130..295], [0; 165], "while its clock was right");
}

#[test]
fn a_calendar_that_was_wrong_for_a_while_leaves_the_time_before_it_as_it_was() {
    let mut shard = Shard::new("for-a-while", 0);
    for (error_ms, host) in [(0, 1), (365 * 24 * HOUR, 2), (0, 3)] {
        shard.error_ms = error_ms;
        shard.run(20, &[host]);
    }
    assert_eq!(shard.gaps()[..19], [0; 19]);
}

#[test]
fn a_calendar_that_drifted_and_was_slewed_back_blames_nobody() {
    for sign in [1, -1] {
        let mut shard = Shard::new("slewed", 0);
        shard.has_right_peers = true;
        for (minute, gain_ms) in (0..).zip([0, 5, 0, -5, 0].into_iter().flat_map(|s| [sign * s * SECOND; 40]))
        {
            shard.slew(gain_ms);
            shard.tick(MINUTE, &[1 + minute / 7]);
        }
        let gaps = shard.gaps();
        assert_eq!([&gaps[..35], &gaps[165..199]].concat(), [0; 69], "while it was right");
    }
}

/// The log is the same as if none had, so every answer is by the logged dates.
#[test]
fn calendars_that_all_drifted_together_leave_no_trace_and_are_believed() {
    let [mut steady, drifted] = [0, 5].map(|most| {
        let mut shard = Shard::new(&format!("all-slewed-{most}"), 0);
        for (minute, gain_ms) in (0..).zip([0, most, 0, -most, 0].into_iter().flat_map(|s| [s * SECOND; 40]))
        {
            shard.slew(gain_ms);
            shard.tick(MINUTE, &[1 + minute / 7]);
        }
        shard
    });
    assert!(steady.entries == drifted.entries);
    assert!(drifted.moments.iter().any(|it| it.error_ms == 200 * SECOND));
    assert_eq!(steady.gaps()[1..199], [0; 198]);
}

/// The network holds up the last batch of an owner that dies, and the calendars are then put forward by `step_ms`.
fn after_a_late_batch(name: &str, step_ms: i64) -> Shard {
    let mut shard = Shard::new(name, -step_ms);
    shard.run(5, &[]);
    shard.run(5, &[1]);
    shard.pair.take_over_after_delay(SHARD, Duration::from_secs(14), |function, state| {
        function.checkpoint(state, Duration::ZERO)
    });
    shard.error_ms = 0;
    shard.run(5, &[1]);
    shard
}

#[test]
fn a_shards_clock_that_a_takeover_has_set_back_leaves_earlier_answers() {
    let mut shard = after_a_late_batch("late-batch", 0);
    assert_eq!(shard.present().checkpoint.era.after, 1, "the clock was not set back");
    let gaps = shard.gaps();
    assert_eq!([&gaps[1..9], &gaps[11..14]].concat(), [0; 11]);
}

#[test]
fn a_takeover_that_sets_the_shards_clock_back_hides_no_step_of_the_calendar() {
    for step_ms in [14 * SECOND, -14 * SECOND] {
        let mut shard = after_a_late_batch("late-batch-and-step", step_ms);
        assert!((shard.present().checkpoint.skew_ms - step_ms).abs() < 100);
        // The block was assigned then, and by a fast calendar 14 s later.
        assert_eq!(shard.gaps()[5] > 0, step_ms < 0);
    }
}

/// As in the logs of earlier releases, which have the same lines if every calendar was that slow until then.
#[test]
fn time_that_a_shards_clock_has_lost_unnoted_makes_gaps() {
    let mut shard = Shard::new("lost-seconds", 0);
    shard.run(5, &[]);
    shard.run(5, &[1]);
    assert_eq!(shard.gaps()[5], 0);
    shard.lost_ms = 14 * SECOND;
    shard.run(5, &[1]);
    assert_eq!(shard.gaps()[5], 1);
}

#[test]
fn a_stall_after_the_worker_has_read_the_calendar_is_no_step() {
    let mut shard = Shard::new("stall", 0);
    shard.run(5, &[1]);
    let (before, clock) = (shard.present().checkpoint, shard.pair.now());
    let calendar = Duration::from_millis(shard.true_ms() as u64);
    shard.pair.transact(SHARD, |function, _| {
        function.follow_calendar(1 + calendar.as_millis() as u64, || (calendar, clock))
    });
    shard.pair.advance(Duration::from_secs(2));
    let after = shard.present().checkpoint;
    assert!(after.era == before.era && after.time_ms >= before.time_ms + 2000, "{before:?}, {after:?}");
}

/// Too small to begin an era, but they add up to minutes.
#[test]
fn many_small_steps_blame_nobody() {
    for sign in [1, -1] {
        let mut shard = Shard::new("small-steps", 0);
        for tick in 0..400 {
            shard.error_ms += sign * if tick < 200 { 450 } else { -450 };
            shard.tick(5 * SECOND, &[1 + (tick / 47) as u8]);
        }
        shard.gaps();
    }
}

/// A shard's clock loses a little in each failover, and nothing gives that back.
#[test]
fn the_skew_of_many_failovers_leaves_an_answer_that_it_cannot_change() {
    let mut shard = Shard::new("failovers", 0);
    shard.run(5, &[]);
    shard.run(1, &[1]);
    for _ in 0..40 {
        shard.lost_ms += 20;
        shard.run(1, &[1]);
    }
    shard.write();
    // The packet that took the block.
    let Moment { true_ms, holders, .. } = &shard.moments[5];
    let block = block(*holders.keys().next().unwrap());
    let ask = |tolerance_ms| {
        let times = (true_ms - tolerance_ms) as u64..=(true_ms + tolerance_ms) as u64;
        let answer = Answer::new(&shard.files().search(block, &times).unwrap(), &times, u64::MAX);
        (answer.holders.len(), answer.gap)
    };
    assert_eq!([0, SECOND, MINUTE].map(ask), [(0, Some(Gap::Calendar)), (1, None), (1, None)]);
}

#[test]
fn whatever_the_calendars_do_an_answer_is_right_or_a_gap() {
    let seeds = std::env::var("KEEL_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    let (mut asked, mut gaps) = (0, 0);
    for seed in 0..seeds {
        let mut random = StdRng::seed_from_u64(seed);
        let (is_steady, is_lossy) = (seed % 8 == 0, seed % 2 == 1);
        let mut shard = Shard::new(&format!("seed-{seed}"), 0);
        live(&mut shard, &mut random, is_steady, is_lossy);
        let present = shard.present();
        // A disk is missing for some of the time, and entries come in any order.
        let missing = random.random_range(0..shard.entries.len());
        let missing = missing..missing + if is_lossy { random.random_range(0..30) } else { 0 };
        let kept = shard.entries.iter().enumerate().filter(|(at, _)| !missing.contains(at));
        shard.entries = kept.map(|(_, entry)| *entry).collect();
        shard.entries.shuffle(&mut random);
        shard.write();
        for moment in shard.moments[..shard.moments.len() - 1].choose_multiple(&mut random, 25) {
            let (has_kept_time, was_right) = (moment.lost_ms == shard.lost_ms, moment.error_ms == 0);
            if has_kept_time {
                let found = shard.check(moment, Some(&present));
                assert!(found == 0 || !is_steady, "seed {seed} has a gap for no reason");
                (asked, gaps) = (asked + BLOCKS.len(), gaps + found);
            }
            // The files alone do, if they are whole and the calendar was right then or in the end.
            if !is_lossy && (was_right || has_kept_time && shard.error_ms == 0) {
                shard.check(moment, None);
            }
        }
    }
    assert!(4 * gaps < 3 * asked, "{gaps} of {asked} answers are gaps");
}

#[test]
fn beside_peers_that_are_right_a_calendar_may_also_be_slewed() {
    // In the first, the checkpoints of several hours are lost.
    for seed in
        [219].into_iter().chain(0..std::env::var("KEEL_SEEDS").map_or(7, |seeds| seeds.parse().unwrap()))
    {
        let (mut random, mut shard) = (StdRng::seed_from_u64(seed), Shard::new(&format!("slewed-{seed}"), 0));
        shard.has_right_peers = true;
        live(&mut shard, &mut random, false, seed % 2 == 1);
        shard.write();
        let present = shard.present();
        for moment in shard.moments.choose_multiple(&mut random, 25) {
            shard.check(moment, Some(&present));
        }
    }
}

/// Some hours of subscribers who come and go, steps of the calendar, failovers and outages of the disks.
fn live(shard: &mut Shard, random: &mut StdRng, is_steady: bool, is_lossy: bool) {
    let longest_tick_ms = *[10 * SECOND, 2 * MINUTE, 10 * MINUTE].choose(random).unwrap();
    let (mut hosts, mut gain_percent) = (Vec::new(), 0);
    for tick in 0..200 {
        let size_ms = *[5 * SECOND, 10 * MINUTE, 3 * HOUR, 400 * 24 * HOUR].choose(random).unwrap();
        let size_ms = random.random_range(SECOND..size_ms);
        match if tick == 0 { 0 } else { random.random_range(0..200) } {
            0..3 if !is_steady => shard.error_ms = if random.random() { size_ms } else { -size_ms },
            3..9 => shard.error_ms = 0,
            9 if !is_steady && tick % 3 == 0 => shard.lost_ms += size_ms.min(3 * HOUR),
            10..14 => shard.pair.take_over(),
            14..16 if is_lossy => shard.has_disks = false,
            16..26 => shard.has_disks = true,
            26..46 => hosts.push(random.random_range(1..200)),
            46..76 if !hosts.is_empty() => drop(hosts.swap_remove(random.random_range(0..hosts.len()))),
            _ => {}
        }
        let tick_ms = random.random_range(SECOND..longest_tick_ms);
        if shard.has_right_peers && tick % 20 == 0 {
            // No faster than chrony does it.
            gain_percent = random.random_range(-8..=8);
        }
        shard.slew(tick_ms * gain_percent / 100);
        shard.tick(tick_ms, &hosts);
    }
}
