//! What a worker hears of the faults around it, and passes on to the shards that it owns (rule 9).

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::{Engine, Role, Shard};
use crate::owner::Owner;
use crate::{BurstFunction, Credit, Cut, Event, FaultKind, ShardId, Time};

/// So many credits are remembered.
const MOST_CREDITS: usize = 4096;

pub(super) struct Surroundings {
    is_routed: bool,
    /// In order.
    unfed: Vec<ShardId>,
    pub cuts: Vec<Cut>,
    /// The last partition, and when this worker heard of it. A shard that had no owner then has missed that.
    partition: Option<(Range<Time>, Time)>,
    /// When it was last told of trouble. A shard may have missed that in the same way.
    troubled_at: Option<Time>,
    detection_time: Duration,
    /// Whether every node reads notes in the log.
    pub logs_notes: bool,
    credits: VecDeque<(Time, ShardId, Credit)>,
}

impl Default for Surroundings {
    fn default() -> Self {
        let (cuts, partition, troubled_at, detection_time, logs_notes, credits) = Default::default();
        Self {
            is_routed: true,
            unfed: Vec::new(),
            cuts,
            partition,
            troubled_at,
            detection_time,
            logs_notes,
            credits,
        }
    }
}

impl Surroundings {
    /// Whether the routers' packets of a shard can get here and back.
    pub fn reach(&self, shard: ShardId) -> bool {
        self.is_routed && self.unfed.binary_search(&shard).is_err()
    }
}

impl<F: BurstFunction> Engine<F> {
    /// Says whether the routers' packets can get to this node and back, directly or by way of peers. While they cannot, no flow
    /// of its shards expires (rule 9).
    pub fn set_routed(&mut self, is_routed: bool) {
        self.surroundings.is_routed = is_routed;
    }

    /// Says, in order, the shards of which that is not so although it is of the node, since peers may hand their packets to another.
    pub fn set_unfed(&mut self, shards: Vec<ShardId>) {
        self.surroundings.unfed = shards;
    }

    /// Says which faults keep some packets from this node's shards, from `now` on (rule 9).
    pub fn set_cuts(&mut self, now: Time, cuts: &[Cut]) {
        if std::mem::replace(&mut self.surroundings.cuts, cuts.to_vec()).contains(&Cut::Partition) {
            self.surroundings.partition.iter_mut().for_each(|(span, at)| (span.end, *at) = (now, now));
        }
        self.for_each_owner(|owner| owner.note_cuts(now, cuts));
    }

    /// Says that in this `span`, nodes that had no way to this one were in the routes (rule 9).
    pub fn note_partition(&mut self, now: Time, span: Range<Time>) {
        self.for_each_owner(|owner| owner.note_partition(now, &span));
        self.surroundings.partition = Some((span, now));
    }

    /// Says how long this node takes to notice that it has lost a router. A fault may have begun so long before it is seen.
    pub fn set_detection_time(&mut self, time: Duration) {
        self.surroundings.detection_time = time;
        self.for_each_owner(|owner| owner.faults_mut().set_detection_time(time));
    }

    /// The latest known faults that this worker's shards have made up for, each with its end. The oldest comes first.
    pub fn credits(&self) -> impl DoubleEndedIterator<Item = (Time, ShardId, Credit)> {
        self.surroundings.credits.iter().copied()
    }

    /// Tells a new owner what this worker knows.
    pub(super) fn introduce(&self, now: Time, owner: &mut Owner<F::Record, F::Derived>) {
        let Surroundings { cuts, partition, troubled_at, detection_time, .. } = &self.surroundings;
        if self.function.longest_idle_timeout().is_none() {
            return owner.note_service(now, true, true, None, false);
        }
        owner.faults_mut().gives_credit = true;
        owner.set_time(now);
        let time = owner.log.clock.time(now);
        owner.faults_mut().set_detection_time(*detection_time);
        if troubled_at.is_some_and(|at| owner.faults().has_missed(time, now.since(at))) {
            owner.faults_mut().note_trouble(time);
        }
        if let Some((span, _)) =
            partition.as_ref().filter(|(_, at)| owner.faults().has_missed(time, now.since(*at)))
        {
            owner.note_partition(now, span);
        }
        owner.note_cuts(now, cuts);
    }

    /// This worker's owner of a shard turns out to have been replaced. What it gave since its last commit has reached no copy.
    pub(super) fn withdraw_credits(&mut self, id: ShardId) {
        let committed_at = self.shards[id.index()].commits.advanced_at;
        self.surroundings.credits.retain(|&(at, shard, _)| shard != id || Some(at) < committed_at);
    }

    /// Says that a fault may just have lost packets of any shard, as when a node fails that the routers send them to (rule 9).
    pub fn note_trouble(&mut self, now: Time) {
        self.surroundings.troubled_at = Some(now);
        self.trouble_owners(now);
    }

    pub(super) fn trouble_owners(&mut self, now: Time) {
        self.for_each_owner(|owner| {
            let time = owner.log.clock.time(now);
            owner.faults_mut().note_trouble(time);
        });
    }

    /// Has an owner note whether its shard forwards, by the last [sample](Self::sample_commits). Packets that are only late are no fault.
    pub(super) fn note_service(&mut self, now: Time, shard: ShardId) {
        let Shard { role: Role::Owner(owner), commits, .. } = &mut self.shards[shard.index()] else { return };
        owner.log.clock.note_turn(now);
        let commits = commits.is_in_time(&owner.log, now, self.settings.hold);
        let longest = self.function.longest_idle_timeout();
        owner.faults_mut().gives_credit |= longest.is_some();
        owner.note_service(
            now,
            self.surroundings.reach(shard),
            commits,
            longest,
            self.surroundings.logs_notes,
        );
        while let Some(credit) = owner.faults_mut().credits.pop() {
            let credits = &mut self.surroundings.credits;
            credits.drain(..credits.len().saturating_sub(MOST_CREDITS - 1));
            credits.push_back((now, shard, credit));
            self.events.add(Event::ShardOutages, (credit.kind == FaultKind::Stop).into());
        }
    }

    /// No fault matters to a function whose records have no idle timeout.
    pub(super) fn for_each_owner(&mut self, mut visit: impl FnMut(&mut Owner<F::Record, F::Derived>)) {
        for shard in self.active.iter().filter(|_| self.function.longest_idle_timeout().is_some()) {
            if let Role::Owner(owner) = &mut self.shards[shard.index()].role {
                visit(owner);
            }
        }
    }
}
