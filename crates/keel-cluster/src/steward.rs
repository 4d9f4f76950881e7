//! Decides how this node rewrites the map.
//!
//! There is no elected controller. Each node looks only at the shards that it may rewrite (rule 5), and works
//! out one next step for each from what it knows now. It remembers nothing, so a write that is lost, late or
//! beaten by another needs no handling: the next look starts from whatever the map has become.

use std::time::Duration;

use keel_state::{Cause, Entry, Epoch, Holder, MAX_BACKUPS, Member, Report, ShardId, Standing, Time};

use crate::invariants::check_rewrite;
use crate::members::Willingness;
use crate::{Health, Map, Members, Opinions, Placement, Settings};

/// Planned copies that one owner makes at a time. Each takes a third copy's worth of memory somewhere.
const MOVES_AT_ONCE: usize = 2;

/// A shard that has not drained by now is handed over all the same, at the cost of the packets that it holds.
const DRAIN_PATIENCE: Duration = Duration::from_millis(100);

/// What to do next about one shard.
pub enum Step {
    /// Propose this in place of its entry.
    Write(Entry),
    /// Have the worker stop the shard and drain its log.
    Stop(Epoch),
    /// Have the worker throw away its partial copy.
    Abandon(Epoch),
}

/// Everything that a decision rests on.
pub struct Steward<'a> {
    /// This node.
    pub me: Member,
    /// The cluster's settings.
    pub settings: &'a Settings,
    /// The nodes that have registered.
    pub members: &'a Members,
    /// Where shards should be.
    pub placement: &'a Placement,
    /// What this node thinks of the others.
    pub detector: &'a dyn Opinions,
    /// The newest entries known.
    pub map: &'a Map,
    /// The workers' newest report on each shard.
    pub reports: &'a [Option<Report>],
    /// The epoch in which each shard was last told to stop, and when.
    pub stopped: &'a [(Epoch, Time)],
    /// This node's clock.
    pub now: Time,
    /// Whether the members have been the same for long enough to plan with.
    pub calm: bool,
}

impl Steward<'_> {
    /// The next step for each shard that needs one from this node.
    pub fn steps(&self) -> Vec<(ShardId, Step)> {
        let growing = self
            .map
            .iter()
            .filter(|&(shard, entry)| entry.is_some_and(|entry| self.is_growing(shard, entry)));
        let mut moves = MOVES_AT_ONCE.saturating_sub(growing.count());
        let step = |(shard, entry): (ShardId, Option<&Entry>)| {
            let Some(entry) = entry else { return Some((shard, Step::Write(self.create(shard, None)?))) };
            let step = match self.standing(shard, entry) {
                Some(Standing::Owner { complete_backups, drained, .. }) => self
                    .replace_backups(shard, entry, complete_backups)
                    .map(Step::Write)
                    .or_else(|| self.walk(shard, entry, complete_backups, drained, &mut moves)),
                Some(Standing::Complete) => self.take_over(shard, entry).map(Step::Write),
                Some(Standing::Filling) if self.members.has_ended(entry.owner.member) => {
                    Some(Step::Abandon(entry.epoch))
                }
                _ if self.is_lost(shard, entry) => self.create(shard, Some(entry)).map(Step::Write),
                _ => None,
            };
            Some((shard, step?))
        };
        self.map.iter().filter_map(step).inspect(|(shard, step)| self.check(*shard, step)).collect()
    }

    fn check(&self, shard: ShardId, step: &Step) {
        if let Step::Write(new) = step {
            let old = self.map.get(shard);
            check_rewrite(shard, self.me, old.and_then(|old| self.standing(shard, old)), old, new);
        }
    }

    /// Whether this node is a backup that has abandoned its copy.
    pub fn is_stranded(&self, shard: ShardId, entry: &Entry) -> bool {
        self.standing(shard, entry) == Some(Standing::Bystander) && entry.holder(self.me).is_some()
    }

    /// Whether this node owns the shard, and it is not where it should be.
    pub(crate) fn is_misplaced(&self, shard: ShardId, entry: &Entry) -> bool {
        entry.owner.member == self.me && {
            let wanted = self.choose(shard, Vec::new(), |_| true);
            wanted.first() != Some(&self.me)
                || entry.holders().count() != wanted.len()
                || wanted.iter().any(|&member| entry.holder(member).is_none())
        }
    }

    /// A report from another epoch says nothing about this one.
    fn standing(&self, shard: ShardId, entry: &Entry) -> Option<Standing> {
        self.reports[shard.index()].filter(|report| report.epoch == entry.epoch).map(|report| report.standing)
    }

    fn health(&self, member: Member) -> Health {
        match self.detector.peer(member.node) {
            _ if member == self.me => Health::Settled,
            _ if self.members.has_ended(member) => Health::Failed,
            Some(peer) if peer.member == member => peer.health,
            _ => Health::Suspected,
        }
    }

    /// This node and those in contact with it, the best for `shard` first.
    fn reachable(&self, shard: ShardId) -> impl Iterator<Item = Member> {
        self.placement.ranking(shard).filter_map(|node| match self.detector.peer(node) {
            Some(peer) => peer.health.in_contact().then_some(peer.member),
            None => (node == self.me.node).then_some(self.me),
        })
    }

    /// Makes up `chosen` to the number of copies, from the reachable nodes that are `fit`.
    fn choose(&self, shard: ShardId, mut chosen: Vec<Member>, fit: impl Fn(Member) -> bool) -> Vec<Member> {
        for willingness in Willingness::BEST_FIRST {
            let candidates = self
                .reachable(shard)
                .filter(|&member| fit(member) && self.members.willingness(member.node) == willingness);
            self.placement.fill(&mut chosen, self.settings.copies, candidates, |member| member.node);
        }
        chosen
    }

    /// The entry after `old`, with this node as owner, `kept` carried over, and empty backups to make up the
    /// number. With no backup to be had there is no entry: the shard stalls rather than run on one copy.
    fn successor(&self, shard: ShardId, old: &Entry, mut kept: Vec<Holder>, cause: Cause) -> Option<Entry> {
        let epoch = old.epoch.next();
        let owner = old.holder(self.me).expect("only a holder writes a successor");
        let holders = std::iter::once(self.me).chain(kept.iter().map(|kept| kept.member)).collect();
        let holders = self.choose(shard, holders, |member| self.health(member) == Health::Settled);
        let new = self.choose(shard, holders, |_| true).split_off(1 + kept.len());
        kept.extend(new.into_iter().map(|member| Holder { member, since: epoch }));
        (!kept.is_empty()).then_some(Entry { epoch, owner, backups: kept, cause, ..*old })
    }

    /// For a backup with a complete copy.
    fn take_over(&self, shard: ShardId, entry: &Entry) -> Option<Entry> {
        if self.health(entry.owner.member) != Health::Failed {
            return None;
        }
        let survives =
            |backup: &Holder| backup.member != self.me && self.health(backup.member) != Health::Failed;
        self.successor(
            shard,
            entry,
            entry.backups.iter().copied().filter(survives).collect(),
            Cause::Takeover,
        )
    }

    fn replace_backups(&self, shard: ShardId, entry: &Entry, complete: u8) -> Option<Entry> {
        let stays = |&(at, backup): &(usize, &Holder)| match self.health(backup.member) {
            Health::Failed => false,
            // It would take the shard from us, but cannot without a complete copy.
            Health::Outranks => complete >> at & 1 == 1,
            _ => true,
        };
        let kept: Vec<_> =
            entry.backups.iter().enumerate().filter(stays).map(|(_, backup)| *backup).collect();
        if kept.len() == entry.backups.len() {
            return None;
        }
        self.successor(shard, entry, kept, Cause::BackupFailed)
    }

    fn is_growing(&self, shard: ShardId, entry: &Entry) -> bool {
        entry.owner.member == self.me
            && match self.standing(shard, entry) {
                Some(Standing::Owner { complete_backups, .. }) => !all_complete(entry, complete_backups),
                _ => true,
            }
    }

    /// One step towards the placement: add a backup, hand over, or drop a backup. None of them leaves fewer
    /// complete copies than are wanted (rule 8).
    fn walk(
        &self,
        shard: ShardId,
        entry: &Entry,
        complete: u8,
        drained: bool,
        moves: &mut usize,
    ) -> Option<Step> {
        let (stopped_in, stopped_at) = self.stopped[shard.index()];
        let stopped = stopped_in == entry.epoch;
        let drained = drained || self.now.since(stopped_at) >= DRAIN_PATIENCE;
        let steady = entry.holders().all(|holder| self.health(holder.member).in_contact());
        if !(stopped || self.calm && steady && all_complete(entry, complete)) {
            return None;
        }
        let may_grow = !self.must_hand_over(entry);
        let fit = |member| entry.holder(member).is_some() || may_grow && self.may_join(member, entry);
        let wanted = self.choose(shard, Vec::new(), fit);
        let mut next = Entry { epoch: entry.epoch.next(), cause: Cause::Move, ..entry.clone() };
        // A failover takes what backups it can get, so even one of those may be cut off from another.
        let best = wanted.iter().find(|&&member| self.hears_all(member, entry.holders()));
        let heir = entry.backups.iter().position(|backup| Some(&backup.member) == best);
        let heir = heir.filter(|&at| self.health(entry.backups[at].member) == Health::Settled);
        if stopped {
            // If there is no heir after all, the same entry with a new epoch ends the stop.
            if let Some(heir) = heir {
                drained.then(|| std::mem::swap(&mut next.owner, &mut next.backups[heir]))?;
            }
        } else if let Some(&member) = wanted.iter().find(|&&member| entry.holder(member).is_none())
            && entry.backups.len() < MAX_BACKUPS
        {
            *moves = moves.checked_sub(1)?;
            next.backups.push(Holder { member, since: next.epoch });
        } else if heir.is_some() {
            return Some(Step::Stop(entry.epoch));
        } else {
            let surplus = entry.backups.iter().position(|backup| !wanted.contains(&backup.member))?;
            (entry.holders().count() > self.settings.copies).then(|| next.backups.remove(surplus))?;
        }
        Some(Step::Write(next))
    }

    /// Whether this node has lost its routers, and a backup could forward in its place. The shard's packets are lost
    /// until one does, so the handover must not wait for a copy to a better node. The new owner makes that copy.
    fn must_hand_over(&self, entry: &Entry) -> bool {
        let can_lead = |backup: &Holder| {
            self.members.willingness(backup.member.node) == Willingness::Ready
                && self.health(backup.member) == Health::Settled
                && self.hears_all(backup.member, entry.holders())
        };
        self.members.is_unrouted(self.me.node) && entry.backups.iter().any(can_lead)
    }

    /// Whether a planned move may give a node a copy. One that is cut off from a holder could be handed the shard,
    /// lose it to that holder, and be given it again, for as long as the link is broken. A draining backup does not
    /// count, or neither end of such a link could be drained.
    fn may_join(&self, member: Member, entry: &Entry) -> bool {
        let stays = |&it: &&Holder| *it == entry.owner || !self.members.is_draining(it.member.node);
        self.health(member) == Health::Settled && self.hears_all(member, entry.holders().filter(stays))
    }

    fn hears_all<'a>(&self, member: Member, holders: impl Iterator<Item = &'a Holder>) -> bool {
        let mut others = holders.filter(|holder| holder.member != member);
        !others.any(|holder| self.detector.is_cut_from(member.node, holder.member.node))
    }

    /// Rule 11: whether every holder has ended or has said that it has no complete copy. One that is merely
    /// out of reach is waited for, however long it takes.
    fn is_lost(&self, shard: ShardId, entry: &Entry) -> bool {
        entry.holders().all(|holder| match self.detector.peer(holder.member.node) {
            _ if holder.member == self.me => self.is_stranded(shard, entry),
            _ if self.members.has_ended(holder.member) => true,
            Some(peer) => peer.member == holder.member && peer.stranded.contains(&(shard, entry.epoch)),
            None => false,
        })
    }

    /// An empty shard, for a new cluster or in place of one that is `lost`.
    fn create(&self, shard: ShardId, lost: Option<&Entry>) -> Option<Entry> {
        let epoch = lost.map_or(Epoch(1), |lost| lost.epoch.next());
        let chosen = self.calm.then(|| self.choose(shard, Vec::new(), |_| true))?;
        let mut holders = chosen.into_iter().map(|member| Holder { member, since: epoch });
        let owner = holders.next().filter(|owner| owner.member == self.me)?;
        let backups: Vec<_> = holders.collect();
        let (cause, losses, opens_at_ms) = match lost {
            Some(lost) => {
                (Cause::Afresh, lost.losses.saturating_add(1), self.settings.rest.as_millis() as u64)
            }
            None => (Cause::Created, 0, 0),
        };
        (!backups.is_empty()).then_some(Entry { epoch, owner, backups, cause, losses, opens_at_ms })
    }
}

fn all_complete(entry: &Entry, complete: u8) -> bool {
    complete.count_ones() as usize == entry.backups.len()
}
