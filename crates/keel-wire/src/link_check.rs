//! Judges the link to one router by the echoes that come back over it.
//!
//! BFD's packets are small, and a session outlives the loss of a good share of them. So at each beat the node also sends itself
//! a full-size packet by way of the router, and a small one behind it. A full-size echo counts as lost only once a later echo has
//! come back. Thus no delay or stall of the whole link looks like loss, and nor does a router that returns none.
//!
//! A link that is merely full is not faulty. Its traffic would fill the next node's link, and anyone can send that. It is known by its
//! standing queue, which delays every echo that gets through, or by its [load](super::link_load). But one that is full with less than other nodes' links carry is too slow.
//! Load alone proves nothing, since a busy link can be faulty too. So that excuse runs out, and the link is then tried without its traffic.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::time::Duration;

use keel_cluster::RouterLoss;
use keel_state::Time;

use super::link_load::Load;

/// The rounds over which loss is counted.
const WINDOW: usize = 256;
/// So many lost make a link lossy: about one in twenty, there and back.
const LOSSY: u32 = 12;
/// A link that is avoided must lose fewer than this to be used again.
const CLEAN: u32 = 4;
/// While the others have lost fewer, a link that loses every large echo is not held to a multiple of that. Over a longer
/// run, a node whose beats are quicker than theirs could get ahead in a fault that all share.
const FEW: u32 = 2 * LOSSY;
/// The rounds over which the others also count their loss, to show whether they share such a run.
const LATEST: usize = 32;
/// Their older loss still lengthens the run by up to this many, since it may come in bursts. More would not leave time for a takeover.
const OLDER: u32 = 8;
/// Chance seldom makes a run this long. After one, the next may be only a longer burst of the same kind.
const BURST: u32 = 5;
/// Chance next to never makes one this long. So it can be remembered for `REMEMBERED` rounds more, which spans the lulls between bursts.
const LONG_BURST: u32 = 8;
const REMEMBERED: u32 = 6000;
/// An outage counts as no more than this. A long one is for BFD to deal with, and says nothing of the link once it is over.
const OUTAGE: u32 = 3;
/// A link is given up only for a loss among these last rounds, and not for a fault that has been mended.
const RECENT: usize = 8;
/// Later rounds go by other queues, and overtake one whose CPU has stalled. So two echoes that are both missing are waited for this many rounds.
const PATIENCE: usize = 32;
/// A link is full while the quickest of its last echoes took this much longer than the link needs.
const STANDING_QUEUE: Duration = Duration::from_micros(500);
/// What it needs is the least that it has taken. That grows by this in each round without loss, since the way may become longer.
const DRIFT: Duration = Duration::from_micros(1);
/// Loss that is too slight to act on is warned of once it has been in the window for this many rounds.
const LASTING: usize = 4 * WINDOW;
/// Slight loss is added up, as in a CUSUM test. Each round adds the losses in the window less this many, so a link that loses under 0.4% stays in use.
const TOLERATED: u32 = 1;
/// Short bursts that overflow a queue are cheap to send. So a slight loss counts only if the small echo right behind it took no more than this over the median.
const UNDELAYED: Duration = Duration::from_micros(100);
/// A round adds no more than this, so that it takes lasting loss and not a few bursts.
const MOST_IN_ROUND: u32 = 2;
/// The link is avoided at this sum, which takes 20 s at the least, and is not clean until it has fallen to a quarter.
const TOO_MUCH: u32 = 4096;
/// A heavy load excuses a lossy link for this many rounds. The trial that follows moves shards, so it waits for a short flood to end.
const LONGEST_EXCUSE: u32 = 36_000;
/// How long a link must be clean before it is used again. That doubles each time that it soon fails again, as when only load brings the loss out.
const SHORTEST_PROBATION: Duration = Duration::from_secs(4);
const LONGEST_PROBATION: Duration = Duration::from_secs(512);
const SOON: Duration = Duration::from_secs(60);

/// What is wrong with a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    /// It loses far more than other nodes' links, or lately did, so it is not used.
    Avoided,
    /// It is lossy, but the other nodes could do no better.
    Lossy,
    /// It loses packets because more are sent than it can carry.
    Full,
    /// It keeps losing a few.
    Slight,
    /// No echo comes back.
    Unchecked,
}

/// One echo of each size.
#[derive(Clone, Copy, Default)]
struct Round {
    large_is_back: bool,
    small_is_back: bool,
    /// The node was overloaded, so the card or the kernel may have dropped them.
    is_excused: bool,
    /// The link had a standing queue, or a heavy load.
    is_full: bool,
    /// It had a standing queue under a light load.
    is_slow: bool,
    /// It had a heavy load, and no standing queue to show that it was full.
    is_busy: bool,
    sent_at: Time,
    /// Of the first to come back.
    round_trip: Option<Duration>,
}

/// Of full-size echoes in the window.
#[derive(Clone, Copy, Default)]
struct Loss {
    all: u32,
    /// Those that neither overload nor a full link explains.
    blamed: u32,
    /// Those of them that met no queue at all.
    unqueued: u32,
    /// Those that only a full link does.
    crowded_out: u32,
    /// Those of them for which it was too slow.
    too_slow: u32,
    /// Those whose small echo came back, since the last that got through.
    too_large: u32,
    is_recent: bool,
}

#[derive(Default)]
pub(super) struct LinkCheck {
    rounds: VecDeque<Round>,
    next_number: u64,
    loss: Loss,
    /// For how many rounds some of that has been blamed on the link.
    lossy_for: usize,
    /// The sum of slight loss, up to `TOO_MUCH`.
    excess: u32,
    /// For how many rounds it has been lossy and busy, less those in which it was not lossy.
    excused_for: u32,
    /// For how many more rounds a long burst is remembered.
    bursty_for: u32,
    least_round_trip: Option<Duration>,
    /// While the link is avoided, when it was last seen to be bad.
    bad_at: Option<Time>,
    restored_at: Option<Time>,
    probation: Duration,
}

impl LinkCheck {
    /// Returns the number of the two echoes that are now to be sent. Here and in `handle_echo`, `now` is on any clock by which to time them.
    pub fn begin_round(&mut self, now: Time, is_overloaded: bool, load: Load) -> u64 {
        self.rounds.drain(..self.rounds.len().saturating_sub(WINDOW - 1));
        let has_queue = self.has_standing_queue();
        // What the node still carries goes by its other links.
        let load = if self.is_avoided() { load.min(Load::Normal) } else { load };
        self.rounds.push_back(Round {
            sent_at: now,
            is_slow: has_queue && load == Load::Light,
            is_busy: !has_queue && load == Load::Heavy,
            ..Round::default()
        });
        // A worker takes a moment to find that it is overloaded.
        self.rounds.iter_mut().rev().take(RECENT).for_each(|round| round.is_excused |= is_overloaded);
        let crowded = match load {
            _ if has_queue => PATIENCE,
            Load::Heavy => PATIENCE,
            // It may have met the last echoes, and may still be going on.
            Load::Burst => 2,
            Load::Normal | Load::Light => 0,
        };
        self.rounds.iter_mut().rev().take(crowded).for_each(|round| round.is_full = true);
        if self.loss.all == 0 {
            self.least_round_trip = self.least_round_trip.map(|least| least + DRIFT);
        }
        self.lossy_for = if self.loss.blamed > 0 { self.lossy_for + 1 } else { 0 };
        self.next_number += 1;
        self.next_number
    }

    pub fn handle_echo(&mut self, now: Time, number: u64, is_large: bool) {
        let age = self.next_number.checked_sub(number).and_then(|age| usize::try_from(age).ok());
        if let Some(round) = age.and_then(|age| self.rounds.iter_mut().nth_back(age)) {
            *if is_large { &mut round.large_is_back } else { &mut round.small_is_back } = true;
            let took = *round.round_trip.get_or_insert(now.since(round.sent_at));
            self.least_round_trip = Some(self.least_round_trip.map_or(took, |least| least.min(took)));
        }
    }

    /// For when the echoes have been going to another Ethernet address.
    pub fn forget_rounds(&mut self) {
        self.rounds.clear();
        self.least_round_trip = None;
    }

    /// `usual` is the [loss](Self::report) that half of the cluster does not exceed, if that is known.
    pub fn judge(&mut self, now: Time, usual: Option<RouterLoss>) {
        self.loss = self.count();
        let Some((usual, latest)) = usual.map(|it| (u32::from(it.all), u32::from(it.latest))) else { return };
        let Loss { blamed, unqueued, crowded_out, too_slow, too_large, is_recent, .. } = self.loss;
        let bar = LOSSY + 4 * usual;
        // Losing every one is no chance, so it need only be ahead of the others, who may share the fault.
        // All that they have lost counts under overload, after bursts, or if it is so much that no link could reach the bar.
        let is_overloaded = self.rounds.back().is_some_and(|round| round.is_excused);
        let burst = self.longest_burst();
        self.bursty_for = if burst >= LONG_BURST { REMEMBERED } else { self.bursty_for.saturating_sub(1) };
        let is_in_doubt = is_overloaded || burst >= BURST || self.bursty_for > 0 || bar > WINDOW as u32;
        let theirs = if is_in_doubt && !self.is_avoided() { usual } else { latest.max(usual.min(OLDER)) };
        let lead = if theirs < FEW { too_large.saturating_sub(theirs) } else { 0 };
        let is_lossy = blamed >= bar || lead >= LOSSY;
        // Greater loss is acted on at once, and should not delay the link's return.
        if !is_lossy {
            let sum = (self.excess + unqueued + too_slow).saturating_sub(TOLERATED + 4 * usual);
            self.excess = sum.min(self.excess + MOST_IN_ROUND).min(TOO_MUCH);
        }
        self.excused_for = match blamed + crowded_out >= bar {
            _ if self.is_avoided() => 0,
            true => self.excused_for + u32::from(self.rounds.back().is_some_and(|round| round.is_busy)),
            false => self.excused_for.saturating_sub(1),
        };
        let is_due_for_trial = self.excused_for >= LONGEST_EXCUSE;
        match self.bad_at {
            None if is_recent && (is_lossy || self.excess == TOO_MUCH || is_due_for_trial) => {
                let has_relapsed = self.restored_at.is_some_and(|at| now.since(at) < SOON);
                self.probation =
                    if has_relapsed { LONGEST_PROBATION.min(2 * self.probation) } else { SHORTEST_PROBATION };
                self.bad_at = Some(now);
            }
            Some(_) if blamed >= CLEAN + 2 * usual || lead >= CLEAN || self.excess > TOO_MUCH / 4 => {
                self.bad_at = Some(now);
            }
            // If the others are lossy too, there is nothing to gain by waiting.
            Some(bad_at) if usual >= LOSSY || now.since(bad_at) >= self.probation => {
                (self.bad_at, self.restored_at) = (None, Some(now));
            }
            _ => {}
        }
    }

    /// How many of the last 256 full-size echoes were lost, for whatever reason. A link that is newer than that gives its share of as many,
    /// or a node that had just started would seem to escape a fault that all have. One that is avoided gives the most: it may be clean only
    /// because it is idle, and the nodes must not give up the same router one after another.
    pub fn loss(&self) -> u8 {
        if self.is_avoided() {
            return u8::MAX;
        }
        (self.loss.all as usize * WINDOW / self.rounds.len().max(1)).try_into().unwrap_or(u8::MAX)
    }

    /// What the other nodes are told. An echo that may yet come is among the latest losses, since too many only make them wait.
    /// But a router that returns none must not hide what the node's other links lose. Then only what it had lost before counts,
    /// since the others' runs stand where they were.
    pub fn report(&self) -> RouterLoss {
        if self.is_avoided() {
            return RouterLoss::MOST;
        }
        let rounds = || self.rounds.iter().rev().take(LATEST);
        let missing = rounds().filter(|round| !round.large_is_back).count() as u8;
        let all = self.loss();
        RouterLoss {
            routers: 0,
            all,
            latest: if rounds().any(Round::is_back) { missing } else { all.min(LATEST as u8) },
        }
    }

    /// Whether echoes used to come back, and none of the latest has.
    pub fn has_fallen_silent(&self) -> bool {
        self.least_round_trip.is_some() && !self.rounds.iter().rev().take(LATEST).any(Round::is_back)
    }

    pub fn is_avoided(&self) -> bool {
        self.bad_at.is_some()
    }

    pub fn fault(&self) -> Option<Fault> {
        if self.is_avoided() {
            Some(Fault::Avoided)
        } else if self.loss.blamed >= LOSSY {
            Some(Fault::Lossy)
        } else if self.loss.crowded_out >= LOSSY {
            Some(Fault::Full)
        } else if self.lossy_for >= LASTING {
            Some(Fault::Slight)
        } else {
            (self.rounds.len() == WINDOW && !self.rounds.iter().any(Round::is_back))
                .then_some(Fault::Unchecked)
        }
    }

    fn has_standing_queue(&self) -> bool {
        let quickest = self.rounds.iter().rev().filter_map(|round| round.round_trip).take(RECENT).min();
        quickest
            .zip(self.least_round_trip)
            .is_some_and(|(quickest, least)| quickest >= least + STANDING_QUEUE)
    }

    /// The longest run of large echoes that it has lost, and not their small ones, that has since ended.
    fn longest_burst(&self) -> u32 {
        let (mut run, mut longest) = (0, 0);
        for round in self.rounds.iter().rev().skip_while(|round| !round.large_is_back) {
            run = if round.large_is_back { 0 } else { run + u32::from(round.small_is_back) };
            longest = longest.max(run);
        }
        longest
    }

    fn median_round_trip(&self) -> Duration {
        let mut all: Vec<_> = self.rounds.iter().filter_map(|round| round.round_trip).collect();
        all.sort_unstable();
        all.get(all.len() / 2).copied().unwrap_or_default()
    }

    fn count(&self) -> Loss {
        let newest_first = || self.rounds.iter().rev().skip_while(|round| !round.is_back());
        let (mut loss, mut outage, median) = (Loss::default(), 0, OnceCell::new());
        for (age, round) in newest_first().enumerate() {
            outage = if round.is_back() { 0 } else { outage + 1 };
            let waited = if round.small_is_back { 0 } else { PATIENCE };
            if !round.large_is_back && outage <= OUTAGE && age >= waited {
                loss.all += 1;
                let is_blamed = !round.is_excused && !round.is_full;
                let is_prompt = |took| took <= *median.get_or_init(|| self.median_round_trip()) + UNDELAYED;
                loss.blamed += u32::from(is_blamed);
                loss.unqueued += u32::from(is_blamed && round.round_trip.is_some_and(is_prompt));
                loss.crowded_out += u32::from(!round.is_excused && round.is_full);
                loss.too_slow += u32::from(!round.is_excused && round.is_slow);
                loss.is_recent |= age < waited + RECENT;
            }
        }
        // No overload loses every large packet, and not one small one. A queue that is limited in bytes does.
        // Without overload, a round that is lost whole says nothing either way.
        let is_in_run = |round: &&Round| {
            !round.large_is_back && !round.is_full && (round.small_is_back || !round.is_excused)
        };
        let too_large =
            newest_first().take_while(is_in_run).filter(|round| round.small_is_back).count() as u32;
        Loss { blamed: loss.blamed.max(too_large), too_large, ..loss }
    }
}

impl Round {
    fn is_back(&self) -> bool {
        self.large_is_back || self.small_is_back
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::link_load::tests::Meter;

    #[derive(Default)]
    struct Link {
        check: LinkCheck,
        now: Time,
        is_overloaded: bool,
        delay: Duration,
        /// How much more it carries than the other nodes' links, as a share of that.
        surplus: f64,
        meter: Meter,
    }

    impl Link {
        /// Returns whether it was ever avoided. `passes` is told whether an echo is large.
        fn run(&mut self, rounds: usize, usual: u8, passes: impl FnMut(bool) -> bool) -> bool {
            self.run_against(
                rounds,
                RouterLoss { routers: 0, all: usual, latest: usual / (WINDOW / LATEST) as u8 },
                passes,
            )
        }

        /// The same, where the others' loss need not be spread evenly.
        fn run_against(
            &mut self,
            rounds: usize,
            usual: RouterLoss,
            mut passes: impl FnMut(bool) -> bool,
        ) -> bool {
            (0..rounds).fold(false, |was_avoided, _| {
                let load = self.meter.beat([1.0 + self.surplus; 4], self.check.loss() == 0);
                let number = self.check.begin_round(self.now, self.is_overloaded, load);
                for is_large in [true, false].into_iter().filter(|&is_large| passes(is_large)) {
                    self.check.handle_echo(self.now + self.delay, number, is_large);
                }
                self.now = self.now + Duration::from_millis(10);
                self.check.judge(self.now, Some(usual));
                was_avoided | self.check.is_avoided()
            })
        }
    }

    fn losing(share: f64, seed: u64) -> impl FnMut(bool) -> bool {
        let mut random = StdRng::seed_from_u64(seed);
        move |_| !random.random_bool(share)
    }

    #[test]
    fn a_link_that_loses_large_packets_is_avoided_until_it_is_mended() {
        for is_overloaded in [false, true] {
            let mut link = Link { is_overloaded, ..Link::default() };
            assert!(!link.run(1000, 0, |_| true));
            assert!(link.run(12, 0, |is_large| !is_large));
            link.run(10_000, 0, |is_large| !is_large);
            link.run(390, 0, |_| true);
            assert_eq!(link.check.fault(), Some(Fault::Avoided));
            link.run(300, 0, |_| true);
            assert_eq!(link.check.fault(), None);
        }
    }

    /// Ten in 256 is 2% each way.
    #[test]
    fn a_link_that_loses_large_packets_is_avoided_in_time_though_the_others_lose_a_few() {
        for usual in [5, 10, 13] {
            let mut link = Link::default();
            link.run(300, usual, |_| true);
            assert!(link.run(25, usual, |is_large| !is_large), "it is still in use at {usual}");
            assert!((0..300).all(|_| link.run(1, usual + 2, |is_large| !is_large)), "it is used again");
        }
    }

    #[test]
    fn a_link_that_loses_large_packets_is_avoided_in_time_though_the_others_lose_a_tenth() {
        let mut link = Link::default();
        link.run(300, 26, |_| true);
        assert!(link.run(30, 26, |is_large| !is_large), "it is still in use");
    }

    /// Three links, each of which hears of the others' loss some rounds late.
    struct Trio {
        links: [Link; 3],
        heard: VecDeque<[RouterLoss; 3]>,
    }

    impl Trio {
        /// All have lost this `share` for 4 s.
        fn after_losing(share: f64, seed: u64, late: usize) -> Self {
            let mut trio =
                Self { links: Default::default(), heard: vec![[RouterLoss::MOST; 3]; late].into() };
            let mut passes = losing(share, seed);
            for _ in 0..300 {
                trio.heard.iter_mut().for_each(|heard| *heard = [RouterLoss::MOST; 3]);
                trio.round(|_, is_large| passes(is_large));
            }
            assert!((0..100).all(|_| trio.round(|_, is_large| passes(is_large)) == [false; 3]));
            trio
        }

        /// Returns which are avoided. `passes` is also told the link.
        fn round(&mut self, mut passes: impl FnMut(usize, bool) -> bool) -> [bool; 3] {
            let heard = self.heard.pop_front().unwrap();
            let avoided = [0, 1, 2].map(|me| {
                let usual = heard[(me + 1) % 3].worst(heard[(me + 2) % 3]);
                self.links[me].run_against(1, usual, |is_large| passes(me, is_large))
            });
            self.heard.push_back(self.links.each_ref().map(|link| link.check.report()));
            avoided
        }
    }

    #[test]
    fn a_link_that_loses_large_packets_on_top_of_a_tenth_that_all_lose_is_avoided_in_time_and_stays_so() {
        for seed in 0..20 {
            let (mut trio, mut passes) = (Trio::after_losing(0.1, seed, 2), losing(0.1, seed + 100));
            let mut round = || trio.round(|link, is_large| passes(is_large) && !(is_large && link == 0));
            assert!((0..30).any(|_| round()[0]), "it is still in use");
            assert!((0..500).all(|_| round() == [true, false, false]), "{seed}");
        }
    }

    /// The router loses `large` of the large packets, on top of a `share` of all.
    #[test]
    fn a_router_that_loses_most_large_packets_after_many_takes_no_link_out() {
        for (share, large) in [(0.1, 1.0), (0.2, 1.0), (0.4, 1.0), (0.1, 0.5), (0.1, 0.8), (0.2, 0.9)] {
            for seed in 0..10 {
                let mut trio = Trio::after_losing(share, seed, 10);
                let (mut passes, mut fits) = (losing(share, seed + 100), losing(large, seed + 200));
                let mut round = || trio.round(|_, is_large| passes(is_large) && (!is_large || fits(true)));
                assert!((0..500).all(|_| round() == [false; 3]), "{share}, {large}, {seed}");
            }
        }
    }

    #[test]
    fn a_run_of_lost_large_packets_must_be_long_while_all_lose_some_and_longer_after_bursts_or_overload() {
        for (is_overloaded, burst, rounds) in [(false, 0, 19), (true, 0, 100), (false, 5, 100)] {
            let (mut link, usual) =
                (Link { is_overloaded, ..Link::default() }, RouterLoss { routers: 0, all: 26, latest: 0 });
            link.run_against(300, usual, |_| true);
            link.run_against(burst, usual, |is_large| !is_large);
            link.run_against(100, usual, |_| true);
            assert!(!link.run_against(rounds, usual, |is_large| !is_large));
        }
    }

    #[test]
    fn a_long_burst_is_remembered_for_a_minute() {
        for (quiet, is_avoided) in [(5000, false), (7000, true)] {
            let mut link = Link::default();
            link.run(300, 26, |_| true);
            link.run(8, 26, |is_large| !is_large);
            link.run(quiet, 26, |_| true);
            assert_eq!(link.run(30, 26, |is_large| !is_large), is_avoided, "after {quiet} rounds");
        }
    }

    #[test]
    fn a_router_that_loses_all_large_packets_and_then_all_echoes_takes_no_link_out() {
        for (share, rounds) in
            [0.0, 0.1].into_iter().flat_map(|it| [15, 20, 30, 60].map(|rounds| (it, rounds)))
        {
            let mut trio = Trio::after_losing(share, 0, 2);
            assert!((0..rounds).all(|_| trio.round(|_, is_large| !is_large) == [false; 3]));
            assert!((0..300).all(|_| trio.round(|_, _| false) == [false; 3]), "{share}, {rounds}");
        }
    }

    /// Each loses a tenth of them, in bursts of 50 ms on average. A long one is the same as a small MTU until it ends.
    #[test]
    #[should_panic = "a link is avoided"]
    fn open_bug_links_that_all_lose_large_packets_in_bursts_of_their_own_stay_in_use() {
        let (mut trio, mut random) = (Trio::after_losing(0.1, 0, 2), StdRng::seed_from_u64(0));
        let mut is_losing = [false; 3];
        for _ in 0..360_000 {
            is_losing = is_losing.map(|was| random.random_bool(if was { 0.8 } else { 0.2 / 9.0 }));
            assert!(
                trio.round(|link, is_large| !is_large || !is_losing[link]) == [false; 3],
                "a link is avoided"
            );
        }
    }

    /// Links that are all at their limit lose as much, and the busiest of them may then pass only small packets.
    #[test]
    #[should_panic = "it is still in use"]
    fn open_bug_a_link_that_loses_large_packets_is_avoided_though_the_others_lose_a_quarter() {
        let mut link = Link::default();
        link.run(300, 64, |_| true);
        assert!(link.run(1000, 64, |is_large| !is_large), "it is still in use");
    }

    /// Each hears of the others' loss 100 ms late.
    #[test]
    fn a_router_that_loses_all_large_packets_after_a_few_takes_no_link_out() {
        for (seed, share) in (0..60).zip([0.0, 0.02, 0.04].into_iter().cycle()) {
            let mut links: [Link; 3] = Default::default();
            let (mut passes, mut heard) =
                (losing(share, seed), VecDeque::from([[RouterLoss::default(); 3]; 10]));
            for round in 0..900 {
                let losses = heard.pop_front().unwrap();
                for (me, link) in links.iter_mut().enumerate() {
                    let usual = if round < 300 {
                        RouterLoss::MOST
                    } else {
                        losses[(me + 1) % 3].worst(losses[(me + 2) % 3])
                    };
                    assert!(
                        !link.run_against(1, usual, |is_large| passes(is_large)
                            && !(is_large && round >= 400)),
                        "{seed}"
                    );
                }
                heard.push_back(links.each_ref().map(|link| link.check.report()));
            }
        }
    }

    #[test]
    fn a_share_of_loss_counts_unless_the_node_is_overloaded() {
        for seed in 0..20 {
            assert!(Link::default().run(256, 0, losing(0.12, seed)));
            let mut link = Link { is_overloaded: true, ..Link::default() };
            assert!(!link.run(3000, 0, losing(0.3, seed)));
            link.is_overloaded = false;
            assert!(!link.run(300, 0, |_| true));
        }
    }

    #[test]
    fn an_outage_or_a_router_that_returns_nothing_is_not_loss() {
        let mut link = Link::default();
        for (rounds, passes) in [(300, true), (100, false), (300, true), (300, false)] {
            assert!(!link.run(rounds, 0, |_| passes));
        }
        assert_eq!(link.check.fault(), Some(Fault::Unchecked));
    }

    #[test]
    fn a_router_that_returns_nothing_adds_nothing_to_the_latest_loss() {
        let mut link = Link::default();
        link.run(300, 0, |_| true);
        link.run(LATEST, 0, |_| false);
        assert_eq!(link.check.report(), RouterLoss::default());
    }

    #[test]
    fn a_fault_that_all_share_takes_no_link_out() {
        for share in [0.005, 0.01, 0.02, 0.04, 0.1, 0.5] {
            let mut links: [Link; 3] = Default::default();
            let mut losses = [0, 1, 2].map(|seed| losing(share, seed));
            for _ in 0..20_000 {
                for me in 0..3 {
                    let usual = links[(me + 1) % 3].check.report().worst(links[(me + 2) % 3].check.report());
                    assert!(!links[me].run_against(1, usual, &mut losses[me]), "{share}");
                }
            }
        }
    }

    #[test]
    fn a_link_is_used_again_once_the_others_are_as_bad() {
        let mut link = Link::default();
        assert!(link.run(300, 0, |is_large| !is_large));
        assert!(!link.run(300, 200, |is_large| !is_large));
        assert_eq!(link.check.fault(), Some(Fault::Lossy));
        // It is mended a little later than they are.
        link.run(RECENT, 200, |_| true);
        assert!(!link.run(300, 0, |_| true));
    }

    #[test]
    fn a_link_that_a_flood_fills_is_warned_of_and_stays_in_use() {
        for (seed, share) in (0..40).zip([0.1, 0.2, 0.3, 0.4].into_iter().cycle()) {
            let mut link = Link::default();
            link.run(300, 0, |_| true);
            link.delay = Duration::from_millis(1);
            assert!(!link.run(3000, 0, losing(share, seed)), "{share}");
            assert_eq!(link.check.fault(), Some(Fault::Full));
            link.delay = Duration::ZERO;
            assert!(!link.run(300, 0, |_| true));
            assert!(link.run(256, 0, losing(0.2, seed)));
        }
    }

    #[test]
    fn a_full_queue_with_room_for_small_packets_is_not_a_small_mtu() {
        let mut link = Link::default();
        link.run(300, 0, |_| true);
        link.delay = Duration::from_millis(1);
        assert!(!link.run(1000, 0, |is_large| !is_large));
    }

    #[test]
    fn a_way_that_has_become_longer_is_not_full() {
        let mut link = Link::default();
        link.run(300, 0, |_| true);
        link.delay = Duration::from_millis(2);
        link.run(2000, 0, |_| true);
        assert!(link.run(256, 0, losing(0.2, 0)));
    }

    /// As behind a cloud's limit on bandwidth.
    #[test]
    fn a_flood_that_a_policer_cuts_takes_no_link_out() {
        let mut link = Link::default();
        link.run(300, 0, |_| true);
        link.surplus = 0.5;
        assert!(!link.run(30_000, 0, losing(0.2, 0)), "a flood took the link out");
        assert_eq!(link.check.fault(), Some(Fault::Full));
        link.surplus = 0.0;
        assert!(!link.run(300, 0, |_| true));
        // One that counts bytes has room left for small packets only.
        link.surplus = 0.5;
        assert!(!link.run(3000, 0, |is_large| !is_large), "a flood took the link out");
    }

    /// They cost a small part of what it takes to fill the link.
    #[test]
    fn short_bursts_that_overflow_a_policer_or_a_queue_take_no_link_out() {
        // Every so many rounds: what a burst adds to the load of one, how it delays the small echo, and whether that passes.
        for (every, surplus, delay, passes) in [(10, 0.5, 0, true), (40, 0.1, 200, true), (40, 0.1, 0, false)]
        {
            let mut link = Link::default();
            for _ in 0..10_000 / every {
                (link.surplus, link.delay) = (0.0, Duration::ZERO);
                assert!(!link.run(every - 1, 0, |_| true), "{every}, {delay}");
                (link.surplus, link.delay) = (surplus, Duration::from_micros(delay));
                assert!(!link.run(1, 0, |is_large| passes && !is_large), "{every}, {delay}");
            }
        }
    }

    /// A limit: these are also the inputs of a flood at a policer, while the other nodes' links are nearly as full.
    #[test]
    fn a_lossy_link_that_carries_no_more_than_the_others_is_avoided_only_while_it_loses() {
        let mut link = Link::default();
        link.run(300, 0, |_| true);
        assert!(link.run(300, 0, losing(0.2, 0)));
        link.run(4000, 0, |_| true);
        assert_eq!(link.check.fault(), None);
    }

    /// A limit: for the first five minutes these are the inputs of a flood.
    #[test]
    fn a_faulty_link_that_has_just_become_the_busiest_is_warned_of_and_stays_in_use() {
        let mut link = Link::default();
        link.run(300, 0, |_| true);
        link.surplus = 0.5;
        assert!(!link.run(30_000, 0, losing(0.2, 0)));
        assert_eq!(link.check.fault(), Some(Fault::Full));
    }

    /// Its load stays heavy, as when the node has a second router.
    #[test]
    fn a_faulty_link_of_the_busiest_node_is_avoided_in_the_end_and_until_it_is_mended() {
        for loses_all_large in [false, true] {
            let (mut link, mut share) = (Link { surplus: 0.5, ..Link::default() }, losing(0.2, 0));
            let mut loss = |is_large: bool| if loses_all_large { !is_large } else { share(is_large) };
            link.run(300, 0, |_| true);
            assert!(link.run(37_000, 0, &mut loss), "it stays in use");
            assert!((0..3000).all(|_| link.run(1, 0, &mut loss)), "it is used again");
            link.run(4000, 0, |_| true);
            assert_eq!(link.check.fault(), None);
        }
    }

    #[test]
    fn a_faulty_link_is_not_used_again_because_the_nodes_others_are_busy() {
        let mut link = Link::default();
        assert!(link.run(12, 0, |is_large| !is_large));
        link.surplus = 0.5;
        assert!((0..3000).all(|_| link.run(1, 0, |is_large| !is_large)), "it is used again");
    }

    /// Floods whichever of three nodes' links is the first in use, through a policer. Returns how many were avoided in each round.
    fn follow_the_routes_with_a_flood(rounds: usize) -> Vec<usize> {
        let (mut links, mut policer): ([Link; 3], _) = (Default::default(), losing(0.2, 0));
        let round = |_| {
            let flooded = links.iter().position(|link| !link.check.is_avoided());
            for me in 0..3 {
                let usual = links[(me + 1) % 3].check.loss().max(links[(me + 2) % 3].check.loss());
                links[me].surplus = if flooded == Some(me) { 0.5 } else { 0.0 };
                links[me].run(1, usual, |is_large| flooded != Some(me) || policer(is_large));
            }
            links.iter().filter(|link| link.check.is_avoided()).count()
        };
        (0..rounds).map(round).collect()
    }

    #[test]
    fn a_flood_that_goes_on_takes_out_one_link_at_a_time_and_for_a_few_seconds() {
        let avoided = follow_the_routes_with_a_flood(100_000);
        assert!(avoided.iter().all(|&links| links <= 1));
        assert!(avoided.iter().sum::<usize>() <= 2 * 500);
    }

    /// Until the link has been tried without its traffic, these are the inputs of a fault.
    #[test]
    #[should_panic = "a flood took the link out"]
    fn open_bug_a_flood_that_a_policer_cuts_for_over_six_minutes_takes_no_link_out() {
        assert!(!follow_the_routes_with_a_flood(40_000).contains(&1), "a flood took the link out");
    }

    #[test]
    fn a_queue_that_stalls_is_not_loss_and_a_dead_one_is() {
        for (rounds, is_avoided) in [(30, false), (60, true)] {
            let mut link = Link::default();
            link.run(300, 0, |_| true);
            let mut echoes = 0..;
            assert_eq!(link.run(rounds, 0, |_| echoes.next().unwrap() % 4 >= 2), is_avoided);
        }
    }

    #[test]
    fn a_link_that_is_avoided_is_not_one_that_does_better() {
        let mut link = Link::default();
        link.run(12, 0, |is_large| !is_large);
        link.run(300, 0, |_| true);
        assert_eq!((link.check.is_avoided(), link.check.loss()), (true, u8::MAX));
    }

    #[test]
    fn slight_loss_is_warned_of_while_it_lasts() {
        let (mut link, mut echoes) = (Link::default(), 0..);
        let mut one_in_a_hundred = |_| echoes.next().unwrap() % 200 != 0;
        link.run(500, 0, &mut one_in_a_hundred);
        assert_eq!(link.check.fault(), None);
        assert!(!link.run(600, 0, &mut one_in_a_hundred));
        assert_eq!(link.check.fault(), Some(Fault::Slight));
        link.run(260, 0, |_| true);
        assert_eq!(link.check.fault(), None);
    }

    #[test]
    fn a_link_that_loses_one_in_fifty_is_avoided() {
        let mut echoes = 0..;
        assert!(Link::default().run(6000, 0, |_| echoes.next().unwrap() % 100 != 0), "it stays in use");
    }

    #[test]
    fn a_link_with_slight_loss_is_avoided_once_and_until_it_is_mended() {
        for (seed, share) in (0..12).zip([0.01, 0.02, 0.03].into_iter().cycle()) {
            let (mut link, mut loss) = (Link::default(), losing(share, seed));
            link.run(9000, 0, &mut loss);
            for _ in 0..30_000 {
                assert!(link.run(1, 0, &mut loss), "{share}");
            }
            link.run(4000, 0, |_| true);
            assert_eq!(link.check.fault(), None);
        }
    }

    #[test]
    fn the_odd_lost_packet_or_rare_outage_takes_no_link_out() {
        assert!(!Link::default().run(360_000, 0, losing(0.001, 0)));
        let mut echoes = 0..;
        assert!(!Link::default().run(60_000, 0, |_| echoes.next().unwrap() % 2000 >= 20));
    }

    /// A limit: these are also the inputs of a sound link whose policer is overflowed for 2 ms in each second, which anyone can do.
    #[test]
    fn a_link_that_loses_one_in_five_hundred_stays_in_use() {
        assert!(!Link::default().run(60_000, 0, losing(0.002, 0)));
    }

    #[test]
    fn a_link_that_is_full_with_less_than_others_carry_is_avoided() {
        for (surplus, is_avoided) in [(-0.2, true), (0.0, false), (1.0, false)] {
            let mut link = Link::default();
            link.run(300, 0, |_| true);
            (link.delay, link.surplus) = (Duration::from_millis(1), surplus);
            assert!(!link.run(2000, 0, losing(0.2, 0)));
            assert_eq!(link.run(1000, 0, losing(0.2, 0)), is_avoided, "{surplus}");
        }
    }

    #[test]
    fn a_link_that_fails_again_waits_longer() {
        let mut link = Link::default();
        let waits = [(); 3].map(|()| {
            link.run(12, 0, |is_large| !is_large);
            (0..).find(|_| !link.run(1, 0, |_| true)).unwrap() / 100
        });
        assert_eq!(waits, [6, 10, 18]);
    }
}
