//! Has a node *stand aside* when it is neither dead nor well: it keeps dropping its packets for want of time, or keeps losing touch.
//!
//! Its heartbeats still come, so its peers would keep it. Only the node can tell whose fault the loss is. It compares itself with
//! them, so nobody stands aside unless most do better. It then hands its shards over as if it had no routers, and stays in contact,
//! since it is better than nothing as a backup. A slow one first has itself replaced as it would for a hung worker, if that exposes no shard.

use std::collections::VecDeque;
use std::time::Duration;

use keel_state::{NodeId, Time};
use tracing::{info, warn};

use super::Control;
use crate::detector::Peer;
use crate::heartbeat::{Fitness, Unfit};
use crate::{Delivery, PathReport};

/// A worker is judged by stretches of at least this length, and is failing once so many in a row have gone badly.
const STRETCH: Duration = Duration::from_millis(400);
const BAD_STRETCHES: u32 = 3;
/// One has gone badly if the worker dropped this share of its packets while it was late. What it drops at other times is a peer's fault.
/// So it has if it made packets wait beyond the hold for this share of the time. Those of the shards that it backs up are dropped elsewhere.
/// And so it has if it let a ring overflow for as long.
const MUCH_DROPPED: f64 = 0.1;
/// A worker has room unless it is late for this share of a stretch.
const OFTEN_LATE: f64 = 0.25;
/// A failing worker is starved if it had a CPU for less than this share of the time in which it had work. If not, it is flooded, and so
/// would its peers be. No count of packets can tell that: a flood makes the owner's dearer than those that its peers only hand off.
const STARVED: f64 = SLOW;
/// A starved worker is slow if it gets through less than this share of what its peers' would. Their machines may be just as crowded.
const SLOW: f64 = 2.0 / 3.0;
/// After a failover, a survivor's time goes to copies for a while.
const BUSY_FOR: Duration = Duration::from_secs(5);
/// A node flaps if it has lost touch with all its peers so often within this time. At half as many, it is no better than one that does.
const LAPSES: usize = 4;
const LAPSES_WITHIN: Duration = Duration::from_secs(10);
/// It stays aside until it has been well for this long. That doubles if it has to stand aside again `SOON` after its return.
const SHORTEST_ABSENCE: Duration = Duration::from_secs(2);
const LONGEST_ABSENCE: Duration = Duration::from_secs(512);
const SOON: Duration = Duration::from_secs(60);

/// What a node finds of itself.
#[derive(Default)]
pub(super) struct SelfCheck {
    workers: Vec<WorkerCheck>,
    /// When a heartbeat last showed that its sender hears this node, and for how long this node has run since.
    in_touch_at: Option<Time>,
    out_of_touch_for: Duration,
    looked_at: Time,
    /// When each ended.
    lapses: VecDeque<Time>,
    /// The same, with the stalls that were too short for a lapse, but are one to a peer that hears nobody else.
    silences: VecDeque<Time>,
    busy_until: Time,
    /// Why it should be out, and until when.
    sentence: Option<(Unfit, Time)>,
    absence: Duration,
    returned_at: Option<Time>,
    /// Whether it is out, and since when the others have seemed to need it all the same.
    is_aside: bool,
    /// Whether it has acted as a hung node ever since it stood aside.
    is_being_replaced: bool,
    needed_since: Option<Time>,
}

#[derive(Clone, Default)]
struct WorkerCheck {
    /// Of its last report.
    reported_at: Option<Time>,
    delivery: Delivery,
    hold: Duration,
    /// The time up to then is in the stretches.
    counted_at: Time,
    present: Stretch,
    finished: Stretch,
    bad_in_a_row: u32,
    with_room_in_a_row: u32,
}

#[derive(Clone, Copy, Default)]
struct Stretch {
    length: Duration,
    late: Duration,
    beyond_hold: Duration,
    overflowing: Duration,
    busy: Duration,
    /// Input was waiting.
    behind: Duration,
    cpu_time: Duration,
    handled: u64,
    /// While it was late.
    dropped: u64,
}

impl Stretch {
    fn is_bad(&self) -> bool {
        self.dropped as f64 > MUCH_DROPPED * (self.handled + self.dropped) as f64
            || self.beyond_hold.max(self.overflowing) > self.length.mul_f64(MUCH_DROPPED)
    }

    fn is_starved(&self) -> bool {
        self.cpu_time < self.busy.max(self.behind).max(self.overflowing).mul_f64(STARVED)
    }

    fn has_room(&self) -> bool {
        !self.is_bad() && self.late <= self.length.mul_f64(OFTEN_LATE)
    }
}

/// In thousands a second.
fn pace(packets: u64, time: Duration) -> f64 {
    packets as f64 / time.as_secs_f64() / 1000.0
}

impl WorkerCheck {
    /// A worker that keeps up reports at least once in a `grace`.
    fn note(&mut self, now: Time, report: &PathReport, grace: Duration) {
        let (new, old) = (report.delivery, std::mem::replace(&mut self.delivery, report.delivery));
        let Some(reported_at) = self.reported_at.replace(now) else { return self.counted_at = now };
        self.present.busy += new.busy.saturating_sub(old.busy);
        self.present.cpu_time += new.cpu_time.saturating_sub(old.cpu_time);
        self.present.handled += new.handled.saturating_sub(old.handled);
        self.present.overflowing += new.overflowing.saturating_sub(old.overflowing);
        self.hold = report.hold;
        let wait = now.since(reported_at.min(report.read_up_to));
        let is_behind = wait > grace;
        let is_late = new.is_overloaded || is_behind;
        self.present.dropped += if is_late { new.dropped.saturating_sub(old.dropped) } else { 0 };
        self.count_time(now, wait, is_late, is_behind);
    }

    /// A worker reports only between rounds, and those of a very slow one take seconds.
    fn note_silence(&mut self, now: Time) {
        if let Some(reported_at) = self.reported_at.filter(|_| now.since(self.counted_at) >= STRETCH) {
            self.count_time(now, now.since(reported_at), true, true);
        }
    }

    /// Its input has had to `wait` for so long.
    fn count_time(&mut self, now: Time, wait: Duration, is_late: bool, is_behind: bool) {
        let (length, stretch) = (now.since(std::mem::replace(&mut self.counted_at, now)), &mut self.present);
        stretch.length += length;
        if is_behind {
            stretch.behind += length;
        }
        if is_late {
            stretch.late += length;
            stretch.beyond_hold += wait.saturating_sub(self.hold).min(length);
        }
        if stretch.length >= STRETCH {
            self.finished = std::mem::take(stretch);
            let extend = |run: u32, goes_on: bool| if goes_on { run.saturating_add(1) } else { 0 };
            self.bad_in_a_row = extend(self.bad_in_a_row, self.finished.is_bad());
            self.with_room_in_a_row = extend(self.with_room_in_a_row, self.finished.has_room());
        }
    }
}

impl SelfCheck {
    /// What it tells its peers.
    pub fn fitness(&self) -> Fitness {
        let stretches = || self.workers.iter().map(|worker| &worker.finished);
        match self.sentence {
            Some((why, _)) if self.is_aside => Fitness::Aside(why),
            Some(_) => Fitness::Failing,
            None if stretches().any(Stretch::is_bad) || self.lapses.len() >= LAPSES / 2 => Fitness::Failing,
            None if self.silences.len() >= LAPSES / 2 => Fitness::Strained,
            // Or the last to get over a trouble that all have shared would stand aside.
            None if self.workers.iter().any(|it| it.with_room_in_a_row < BAD_STRETCHES) => Fitness::Strained,
            None => {
                let (handled, busy) =
                    (stretches().map(|it| it.handled).sum(), stretches().map(|it| it.busy).sum());
                Fitness::Fit { pace: pace(handled, busy).ceil() as u16 }
            }
        }
    }

    pub fn is_aside(&self) -> bool {
        self.is_aside
    }

    /// A peer that has just started cannot say that it would have done better, and its end may be why this node lost touch.
    pub fn forget_lapses(&mut self) {
        self.lapses.clear();
    }

    /// Takes in that the node has got work by a failover.
    pub fn note_failover(&mut self, now: Time) {
        self.busy_until = now + BUSY_FOR;
    }

    fn prolong(&mut self, now: Time) {
        self.sentence.iter_mut().for_each(|(_, until)| *until = now + self.absence);
    }
}

impl Control {
    pub(super) fn check_worker(&mut self, now: Time, report: &PathReport) {
        let check = &mut self.self_check;
        check.workers.resize_with(check.workers.len().max(report.worker + 1), WorkerCheck::default);
        check.workers[report.worker].note(now, report, 2 * self.settings.probe_interval());
    }

    /// Takes in that a peer hears this node. A stall is a lapse only if the peers would not have sat it out.
    pub(super) fn note_touch(&mut self, now: Time) {
        let (timers, check) = (self.detector.timers(), &mut self.self_check);
        let longest = self.settings.min_timeout + 2 * timers.heartbeat();
        let was_cut_off = std::mem::take(&mut check.out_of_touch_for) > longest;
        let Some(gap) = check.in_touch_at.replace(now).map(|at| now.since(at)) else { return };
        if gap > longest {
            check.silences.push_back(now);
        }
        if was_cut_off || gap > timers.timeout() + timers.heartbeat() {
            check.lapses.push_back(now);
            check.prolong(now);
        }
    }

    /// Decides whether the node stands aside, and returns whether it is then to be replaced even if its workers are `working`.
    pub(super) fn review_fitness(&mut self, now: Time, working: bool) -> bool {
        let was_aside = self.self_check.is_aside;
        self.self_check.is_aside = self.stands_aside(now, working);
        if self.self_check.is_aside != was_aside {
            self.plan_at = now;
            self.self_check
                .sentence
                .filter(|_| !was_aside)
                .inspect(|(why, _)| warn!("{}", why.warning(&self.members.name(self.me.node))));
        }
        // An entry that lists it again after that had nobody else, which its writer may know before this node does.
        self.self_check.is_being_replaced = (self.self_check.is_being_replaced || !was_aside)
            && self.self_check.fitness() == Fitness::Aside(Unfit::Slow)
            && self.has_copies_to_replace(now);
        self.self_check.is_being_replaced
    }

    /// Whether some entry lists this node, and its peers could hold that shard without leaving it exposed (rule 18).
    fn has_copies_to_replace(&self, now: Time) -> bool {
        let is_fit = |peer: &&Peer| self.is_heard(now, peer) && peer.view.ready;
        let others = Vec::from_iter(self.detector.peers().filter(is_fit).map(|peer| peer.member.node));
        others.len() >= self.settings.copies
            && (self.members.share_zone(self.me.node, others[0])
                || others.iter().any(|&node| !self.members.share_zone(node, others[0])))
            && self.map.iter().any(|(_, entry)| entry.is_some_and(|entry| entry.lists(self.me)))
    }

    fn stands_aside(&mut self, now: Time, working: bool) -> bool {
        let check = &mut self.self_check;
        check.workers.iter_mut().filter(|_| working).for_each(|worker| worker.note_silence(now));
        // With no packets to drop, only this shows that it is still slow.
        if !check.workers.iter().all(|it| it.finished.has_room()) {
            check.prolong(now);
        }
        check.out_of_touch_for +=
            now.since(std::mem::replace(&mut check.looked_at, now)).min(self.settings.stall());
        for ends in [&mut check.lapses, &mut check.silences] {
            while ends.pop_front_if(|at| now.since(*at) > LAPSES_WITHIN).is_some() {}
        }
        if check.sentence.take_if(|(_, until)| now >= *until).is_some() {
            info!("this node has been well for {:?}, and serves again", check.absence);
            // One more lapse is enough, for as long as the earlier ones count.
            check.lapses.drain(..check.lapses.len().saturating_sub(LAPSES - 1));
            check.workers.iter_mut().for_each(|worker| worker.bad_in_a_row = 0);
            (check.returned_at, check.is_aside) = (Some(now), false);
        }
        if check.sentence.is_none() {
            let Some(why) = self.find_unfit(now) else { return false };
            let check = &mut self.self_check;
            let has_relapsed = check.returned_at.is_some_and(|at| now.since(at) < SOON);
            check.absence =
                if has_relapsed { LONGEST_ABSENCE.min(2 * check.absence) } else { SHORTEST_ABSENCE };
            check.sentence = Some((why, now + check.absence));
        }
        // Of two that would go together, and may share a shard, the one with the lower number goes first.
        let stays = |peer: &Peer| {
            peer.view.ready
                && !peer.view.unrouted
                && (peer.view.fitness != Fitness::Failing || peer.member.node > self.me.node)
        };
        let is_needed = !self.can_be_spared_by(now, stays);
        // While it hears nobody it is of no use, and after that it takes a moment to hear everybody.
        let (patience, check) = (self.detector.turn() + self.timers().timeout(), &mut self.self_check);
        let is_in_touch = check.out_of_touch_for <= self.settings.min_timeout;
        check.needed_since = (is_needed && is_in_touch).then(|| check.needed_since.unwrap_or(now));
        !is_needed || check.is_aside && check.needed_since.is_none_or(|at| now.since(at) < patience)
    }

    fn find_unfit(&self, now: Time) -> Option<Unfit> {
        let check = &self.self_check;
        let failing =
            check.workers.iter().filter(|it| it.bad_in_a_row >= BAD_STRETCHES && now >= check.busy_until);
        let starved = failing.filter(|it| it.finished.is_starved());
        let own_pace = starved.map(|it| pace(it.finished.handled, it.finished.length)).min_by(f64::total_cmp);
        let flaps = check.lapses.len() >= LAPSES;
        if own_pace.is_none() && !flaps {
            return None;
        }
        let pace_of = |peer: &Peer| match peer.view.fitness {
            Fitness::Fit { pace } if self.is_heard(now, peer) => Some(pace),
            _ => None,
        };
        let mut paces: Vec<_> = self.detector.peers().filter_map(pace_of).collect();
        if 2 * paces.len() <= self.detector.peers().count() {
            return None;
        }
        // A peer that has had no packet cannot tell.
        paces.retain(|&pace| pace > 0);
        paces.sort_unstable();
        let is_slow = own_pace
            .zip(paces.get(paces.len() / 2))
            .is_some_and(|(own, &usual)| own < SLOW * f64::from(usual));
        is_slow.then_some(Unfit::Slow).or(flaps.then_some(Unfit::Flapping))
    }

    /// The nodes that stand aside, as far as this one hears, and why.
    pub fn standing_aside(&self, now: Time) -> impl Iterator<Item = (NodeId, Unfit)> {
        // One that flaps is often silent.
        let peers = self.detector.peers().filter(move |peer| now.since(peer.heard_at) < SHORTEST_ABSENCE);
        let all = peers
            .map(|peer| (peer.member.node, peer.view.fitness))
            .chain([(self.me.node, self.self_check.fitness())]);
        all.filter_map(
            |(node, fitness)| if let Fitness::Aside(why) = fitness { Some((node, why)) } else { None },
        )
    }
}
