//! The failures that this node has seen, for `keel events`. They are in memory only, and the oldest make room.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use keel_cluster::{Duty, Health, Members, Verdict};
use keel_state::{Cause, Entry, Epoch, Member, Report, ShardId, Standing, Time};

use crate::admin::{Shards, Sighting, Steps, has_ended};

/// A node that is cut off suspects every peer at once, and that should not wipe out all that came before.
const MOST_CASES: usize = 1024;

/// One loss of contact with one peer.
struct Case {
    peer: Member,
    heard_at: Time,
    planned: bool,
    was_shut_out: bool,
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
    /// For each shard that has not been protected since, the last owner that it was taken from.
    deposed: BTreeMap<ShardId, Member>,
    /// The shards of which this node's table may lack released changes.
    kept: BTreeSet<ShardId>,
    /// The shards that this node took over with such a table, and cannot serve yet, each with its last owner.
    recovering: BTreeMap<ShardId, Member>,
}

impl Case {
    fn after(&self, now: Time) -> Option<f64> {
        Some(now.since(self.heard_at).as_micros() as f64 / 1000.0)
    }
}

impl History {
    pub fn new(me: Member) -> Self {
        let (cases, map, deposed, kept, recovering) = Default::default();
        Self { me, cases, map, deposed, kept, recovering }
    }

    pub fn judge(&mut self, now: Time, verdict: Verdict, members: &Members) {
        let Verdict { member, was, health, heard_at, is_shut_out } = verdict;
        if was.in_contact() && !health.in_contact() {
            let planned = members.get(member.node).is_some_and(|node| node.duty == Duty::Leave);
            let case = self.open(member, heard_at, planned);
            case.steps.suspected_ms = case.after(now);
        }
        let Some(case) = self.cases.iter_mut().rfind(|case| case.peer.node == member.node) else { return };
        if health.in_contact() {
            case.steps.back_ms = case.steps.back_ms.or(case.after(now));
        } else if health == Health::Failed && case.peer == member {
            case.was_shut_out |= is_shut_out && case.steps.confirmed_ms.is_none();
            case.steps.confirmed_ms = case.steps.confirmed_ms.or(case.after(now));
        }
    }

    /// Only the owner of the new entry records it, so that each shard is counted once in the cluster.
    pub fn adopt(&mut self, now: Time, shard: ShardId, entry: &Entry, members: &Members) {
        let Some(old) = self.map.insert(shard, entry.clone()) else { return };
        if entry.owner == self.me {
            match entry.cause {
                Cause::Afresh => self.record_loss(now, shard, &old, entry, members),
                Cause::Readmitted => self.record_readmission(now, &old, entry),
                cause if cause.is_failover() => self.record_failover(now, shard, &old, entry),
                _ => {}
            }
        }
        if entry.past.is_empty() {
            self.deposed.remove(&shard);
        } else if entry.cause.is_failover() && entry.owner != old.owner {
            self.deposed.insert(shard, old.owner);
        }
        if entry.owner != self.me || entry.cause == Cause::Afresh {
            self.recovering.remove(&shard);
        }
    }

    pub fn report(&mut self, now: Time, report: Report) {
        if report.standing == Standing::Kept {
            self.kept.insert(report.shard);
        } else {
            self.kept.remove(&report.shard);
        }
        let Standing::Owner { complete_backups, .. } = report.standing else { return };
        if let Some(deposed) = self.recovering.remove(&report.shard) {
            let case = self.case_of(deposed, now);
            case.shards.recovered += 1;
            case.steps.recovered_ms = case.after(now);
        }
        if complete_backups != 0 {
            self.record_second_copy(now, report);
        }
    }

    pub fn sightings(&self, now: Time, members: &Members) -> Vec<Sighting> {
        let sighting = |case: &Case| Sighting {
            peer: case.peer,
            name: members.name(case.peer.node),
            ago: now.since(case.heard_at),
            planned: case.planned,
            was_shut_out: case.was_shut_out,
            steps: case.steps,
            shards: case.shards,
        };
        self.cases.iter().map(sighting).collect()
    }

    fn record_failover(&mut self, now: Time, shard: ShardId, old: &Entry, entry: &Entry) {
        // A quick recovery is over before the worker has reported it.
        if self.kept.contains(&shard) {
            self.recovering.insert(shard, old.owner);
        }
        for peer in old.holders().filter(|&peer| !entry.is_holder(peer)) {
            let shards = &mut self.record_rewrite(now, peer, shard, entry).shards;
            *if peer == old.owner { &mut shards.taken_over } else { &mut shards.given_new_backup } += 1;
            shards.kept += usize::from(entry.lists(peer));
        }
    }

    /// The loss is put down to the nodes that lost their memory. The last holders may well be alive, if they had only a
    /// partial copy or one that could not be brought up to date.
    fn record_loss(&mut self, now: Time, shard: ShardId, old: &Entry, entry: &Entry, members: &Members) {
        let deposed = self.deposed.get(&shard).copied().filter(|&deposed| !old.lists(deposed));
        for peer in old.listed().chain(deposed).filter(|&peer| has_ended(peer, members.iter())) {
            self.record_rewrite(now, peer, shard, entry).shards.lost += 1;
        }
    }

    fn record_readmission(&mut self, now: Time, old: &Entry, entry: &Entry) {
        for peer in entry.holders().filter(|&peer| !old.is_holder(peer)) {
            let case = self.case_of(peer, now);
            case.shards.readmitted += 1;
            case.steps.readmitted_ms = case.after(now);
        }
    }

    fn record_rewrite(&mut self, now: Time, peer: Member, shard: ShardId, entry: &Entry) -> &mut Case {
        let case = self.case_of(peer, now);
        (case.steps.map_rewritten_ms, case.steps.two_copies_ms) = (case.after(now), None);
        case.exposed.push((shard, entry.epoch));
        case
    }

    fn record_second_copy(&mut self, now: Time, report: Report) {
        for case in self.cases.iter_mut().filter(|case| !case.exposed.is_empty()) {
            case.exposed.retain(|&(shard, epoch)| shard != report.shard || epoch > report.epoch);
            if case.exposed.is_empty() {
                case.steps.two_copies_ms = case.after(now);
            }
        }
    }

    /// The newest case of this peer, or a new one if this node never missed it.
    fn case_of(&mut self, peer: Member, now: Time) -> &mut Case {
        match self.cases.iter().rposition(|case| case.peer == peer) {
            Some(at) => &mut self.cases[at],
            None => self.open(peer, now, false),
        }
    }

    fn open(&mut self, peer: Member, heard_at: Time, planned: bool) -> &mut Case {
        if self.cases.len() == MOST_CASES {
            // An old suspicion that changed nothing goes before a failover. A recent one may yet become one.
            let mut older = self.cases.iter().take(MOST_CASES / 2);
            self.cases.remove(older.position(|case| case.shards == Shards::default()).unwrap_or(0));
        }
        let (steps, shards, exposed) = Default::default();
        self.cases.push_back(Case { peer, heard_at, planned, was_shut_out: false, steps, shards, exposed });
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
        let verdict = Verdict { member: member(1), was, health, heard_at: at(1000), is_shut_out: false };
        history.judge(at(ms), verdict, &Members::default());
    }

    #[test]
    fn times_each_step_and_waits_for_the_last_shard() {
        let mut history = History::new(member(0));
        history.adopt(at(0), ShardId(0), &entry(1, [1, 0], Cause::Created), &Members::default());
        history.adopt(at(0), ShardId(1), &entry(1, [0, 1], Cause::Created), &Members::default());
        judge(&mut history, 1040, Health::Settled, Health::Suspected);
        judge(&mut history, 1042, Health::Suspected, Health::Failed);
        history.adopt(at(1045), ShardId(0), &entry(2, [0, 2], Cause::Takeover), &Members::default());
        history.adopt(at(1046), ShardId(1), &entry(2, [0, 2], Cause::BackupFailed), &Members::default());
        for (ms, shard, epoch, complete_backups) in
            [(1047, 1, 1, 1), (1048, 1, 2, 0), (1100, 0, 2, 1), (1200, 1, 2, 1)]
        {
            let standing = Standing::Owner {
                complete_backups,
                caught_up_kept: 0,
                has_enlisted: false,
                is_resized: false,
                drained: false,
                resting: false,
            };
            history.report(at(ms), Report { shard: ShardId(shard), epoch: Epoch(epoch), standing });
        }
        let [seen] = &history.sightings(at(2000), &Members::default())[..] else { panic!("one failure") };
        let Steps { suspected_ms, confirmed_ms, map_rewritten_ms, two_copies_ms, back_ms, .. } = seen.steps;
        assert_eq!(
            [suspected_ms, confirmed_ms, map_rewritten_ms, two_copies_ms],
            [40.0, 42.0, 46.0, 200.0].map(Some)
        );
        assert_eq!((back_ms, seen.shards.taken_over, seen.shards.given_new_backup), (None, 1, 1));
    }

    #[test]
    fn a_recovery_counts_once_the_shard_serves_with_its_flows() {
        let recovered = |standing, causes: &[Cause]| {
            let (mut history, shard, members) = (History::new(member(0)), ShardId(0), Members::default());
            history.adopt(at(0), shard, &entry(1, [1, 2], Cause::BackupFailed), &members);
            history.report(at(1), Report { shard, epoch: Epoch(1), standing });
            for (epoch, &cause) in (2..).zip(causes) {
                history.adopt(at(2), shard, &entry(epoch, [0, 2], cause), &members);
            }
            let count =
                |history: &History| history.cases.iter().map(|case| case.shards.recovered).sum::<usize>();
            assert_eq!(count(&history), 0);
            let standing = Standing::Owner {
                complete_backups: 0,
                caught_up_kept: 0,
                has_enlisted: false,
                is_resized: false,
                drained: false,
                resting: false,
            };
            history.report(at(3), Report { shard, epoch: Epoch(1 + causes.len() as u32), standing });
            count(&history)
        };
        assert_eq!(recovered(Standing::Kept, &[Cause::Recovery]), 1);
        // It had just been readmitted.
        assert_eq!(recovered(Standing::Kept, &[Cause::Takeover]), 1);
        assert_eq!(recovered(Standing::Complete, &[Cause::Takeover]), 0);
        assert_eq!(recovered(Standing::Kept, &[Cause::Recovery, Cause::Afresh]), 0);
    }

    #[test]
    fn keeps_its_bound_and_forgets_suspicions_before_a_failover() {
        let mut history = History::new(member(0));
        history.adopt(at(0), ShardId(0), &entry(1, [1, 0], Cause::Created), &Members::default());
        history.adopt(at(1), ShardId(0), &entry(2, [0, 2], Cause::Takeover), &Members::default());
        (0..2 * MOST_CASES).for_each(|_| judge(&mut history, 1040, Health::Settled, Health::Suspected));
        assert_eq!((history.cases.len(), history.cases[0].shards.taken_over), (MOST_CASES, 1));
    }
}
