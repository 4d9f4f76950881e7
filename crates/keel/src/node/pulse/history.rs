//! The failures that this node has seen, for `keel events`. They are in memory only, and the oldest make room.

use std::collections::{BTreeMap, VecDeque};

use keel_cluster::{Duty, Health, Members, Verdict};
use keel_state::{Cause, Entry, Epoch, Member, Report, ShardId, Standing, Time};

use crate::admin::{Shards, Sighting, Steps};

/// A node that is cut off suspects every peer at once, and that should not wipe out all that came before.
const KEPT: usize = 1024;

/// One loss of contact with one peer.
struct Case {
    peer: Member,
    heard_at: Time,
    planned: bool,
    steps: Steps,
    shards: Shards,
    /// The shards rewritten for it that have yet to get a second copy, each with the epoch of the rewrite.
    exposed: Vec<(ShardId, Epoch)>,
}

pub(super) struct History {
    me: Member,
    cases: VecDeque<Case>,
    /// To tell whom a new entry leaves out.
    map: BTreeMap<ShardId, Entry>,
}

impl Case {
    fn after(&self, now: Time) -> Option<f64> {
        Some(now.since(self.heard_at).as_micros() as f64 / 1000.0)
    }
}

impl History {
    pub fn new(me: Member) -> Self {
        Self { me, cases: VecDeque::new(), map: BTreeMap::new() }
    }

    pub fn judge(&mut self, now: Time, verdict: Verdict, members: &Members) {
        let Verdict { member, was, health, heard_at } = verdict;
        if was.in_contact() && !health.in_contact() {
            let planned = members.get(member.node).is_some_and(|node| node.duty == Duty::Leave);
            let case = self.open(member, heard_at, planned);
            case.steps.suspected_ms = case.after(now);
        }
        let Some(case) = self.cases.iter_mut().rfind(|case| case.peer.node == member.node) else { return };
        if health.in_contact() {
            case.steps.back_ms = case.steps.back_ms.or(case.after(now));
        } else if health == Health::Failed && case.peer == member {
            case.steps.confirmed_ms = case.steps.confirmed_ms.or(case.after(now));
        }
    }

    /// Only the owner of the new entry records it, so that each shard is counted once in the cluster.
    pub fn adopt(&mut self, now: Time, shard: ShardId, entry: &Entry) {
        let Some(old) = self.map.insert(shard, entry.clone()) else { return };
        if entry.owner != self.me || !(entry.cause.is_failover() || entry.cause == Cause::Afresh) {
            return;
        }
        for peer in old.holders().filter(|&peer| !entry.is_holder(peer)) {
            let case = match self.cases.iter().rposition(|case| case.peer == peer) {
                Some(at) => &mut self.cases[at],
                None => self.open(peer, now, false),
            };
            *match entry.cause {
                Cause::Afresh => &mut case.shards.lost,
                _ if peer == old.owner => &mut case.shards.taken_over,
                _ => &mut case.shards.given_new_backup,
            } += 1;
            (case.steps.map_rewritten_ms, case.steps.two_copies_ms) = (case.after(now), None);
            case.exposed.push((shard, entry.epoch));
        }
    }

    pub fn report(&mut self, now: Time, report: Report) {
        if !matches!(report.standing, Standing::Owner { complete_backups: 1.., .. }) {
            return;
        }
        for case in self.cases.iter_mut().filter(|case| !case.exposed.is_empty()) {
            case.exposed.retain(|&(shard, epoch)| shard != report.shard || epoch > report.epoch);
            if case.exposed.is_empty() {
                case.steps.two_copies_ms = case.after(now);
            }
        }
    }

    pub fn sightings(&self, now: Time, members: &Members) -> Vec<Sighting> {
        let sighting = |case: &Case| Sighting {
            peer: case.peer,
            name: members.name(case.peer.node),
            ago: now.since(case.heard_at),
            planned: case.planned,
            steps: case.steps,
            shards: case.shards,
        };
        self.cases.iter().map(sighting).collect()
    }

    fn open(&mut self, peer: Member, heard_at: Time, planned: bool) -> &mut Case {
        if self.cases.len() == KEPT {
            self.cases.pop_front();
        }
        let (steps, shards, exposed) = Default::default();
        self.cases.push_back(Case { peer, heard_at, planned, steps, shards, exposed });
        self.cases.back_mut().expect("one was just added")
    }
}

#[cfg(test)]
mod tests {
    use keel_state::testing::{first_entry, member};

    use super::*;

    fn at(ms: u64) -> Time {
        Time::from_nanos(ms * 1_000_000)
    }

    fn entry(epoch: u32, [owner, backup]: [usize; 2], cause: Cause) -> Entry {
        Entry { epoch: Epoch(epoch), cause, ..first_entry(&[owner, backup]) }
    }

    fn judge(history: &mut History, ms: u64, was: Health, health: Health) {
        let verdict = Verdict { member: member(1), was, health, heard_at: at(1000) };
        history.judge(at(ms), verdict, &Members::default());
    }

    #[test]
    fn times_each_step_and_waits_for_the_last_shard() {
        let mut history = History::new(member(0));
        history.adopt(at(0), ShardId(0), &entry(1, [1, 0], Cause::Created));
        history.adopt(at(0), ShardId(1), &entry(1, [0, 1], Cause::Created));
        judge(&mut history, 1040, Health::Settled, Health::Suspected);
        judge(&mut history, 1042, Health::Suspected, Health::Failed);
        history.adopt(at(1045), ShardId(0), &entry(2, [0, 2], Cause::Takeover));
        history.adopt(at(1046), ShardId(1), &entry(2, [0, 2], Cause::BackupFailed));
        for (ms, shard, epoch, complete_backups) in
            [(1047, 1, 1, 1), (1048, 1, 2, 0), (1100, 0, 2, 1), (1200, 1, 2, 1)]
        {
            let standing =
                Standing::Owner { complete_backups, caught_up_kept: 0, drained: false, resting: false };
            history.report(at(ms), Report { shard: ShardId(shard), epoch: Epoch(epoch), standing });
        }
        let [seen] = &history.sightings(at(2000), &Members::default())[..] else { panic!("one failure") };
        let Steps { suspected_ms, confirmed_ms, map_rewritten_ms, two_copies_ms, back_ms } = seen.steps;
        assert_eq!(
            [suspected_ms, confirmed_ms, map_rewritten_ms, two_copies_ms],
            [40.0, 42.0, 46.0, 200.0].map(Some)
        );
        assert_eq!((back_ms, seen.shards.taken_over, seen.shards.given_new_backup), (None, 1, 1));
    }

    #[test]
    fn keeps_its_bound() {
        let mut history = History::new(member(0));
        (0..2 * KEPT).for_each(|_| judge(&mut history, 1040, Health::Settled, Health::Suspected));
        assert_eq!(history.cases.len(), KEPT);
    }
}
