//! Decides how this node rewrites the map.
//!
//! There is no elected controller. Each node looks only at the shards that it may rewrite (rule 5), and works
//! out one next step for each from what it knows now. It remembers nothing, so a write that is lost, late or
//! beaten by another needs no handling: the next look starts from whatever the map has become.

mod awaited;
mod enlistment;
mod exposure;
mod failover;
mod homes;
mod moves;
mod relayed;

use keel_state::{Cause, Entry, Epoch, Member, NodeId, Report, ShardId, Standing, TableSize, Time};

pub use self::awaited::Awaited;
use crate::invariants::check_rewrite;
use crate::members::{Duty, Willingness};
use crate::placement::spread;
use crate::{Health, Map, Members, Opinions, Placement, Settings};

/// Planned copies that one owner makes at a time. Each takes a third copy's worth of memory somewhere.
const MOVES_AT_ONCE: usize = 2;

/// What to do next about one shard.
#[derive(Clone)]
pub enum Step {
    /// Propose this in place of its entry.
    Write(Entry),
    /// Have the worker stop the shard and drain its log.
    Stop(Epoch),
    /// Have the worker throw away a table that can never serve.
    Abandon(Epoch),
}

/// Everything that a decision rests on.
pub struct Reconciler<'a> {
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
    /// The version of this node's policy.
    pub policy: u64,
    /// The size that it gives every table.
    pub table_size: Option<TableSize>,
    /// Until when a port may rest by an earlier policy, whose rest was longer.
    pub rests_until: Time,
}

impl Reconciler<'_> {
    /// The next step for each shard that needs one from this node.
    pub fn steps(&self) -> Vec<(ShardId, Step)> {
        let mut moves = self.free_moves();
        let step = |(shard, entry): (ShardId, Option<&Entry>)| {
            let Some(entry) = entry else { return Some((shard, Step::Write(self.create(shard, None)?))) };
            let step = match self.standing(shard, entry) {
                Some(Standing::Owner { complete_backups: complete, caught_up_kept, drained, .. }) => self
                    .replace_backups(shard, entry, complete)
                    .or_else(|| self.refill(shard, entry))
                    .or_else(|| self.readmit(shard, entry, complete, caught_up_kept))
                    .or_else(|| self.cover(shard, entry, complete, caught_up_kept, &mut moves))
                    .or_else(|| self.discharge(shard, entry))
                    .map(Step::Write)
                    .or_else(|| self.walk(shard, entry, complete, drained, &mut moves))
                    .or_else(|| self.let_kept_copies_go(shard, entry, complete).map(Step::Write))
                    .or_else(|| self.record_policy(shard, entry, complete).map(Step::Write))
                    .or_else(|| self.finish_resize(shard, entry).map(Step::Write)),
                // It has no holder left to ask what it has missed (rule 14).
                Some(Standing::Kept)
                    if !entry.lists(self.me) && entry.holders().all(|it| self.members.has_ended(it)) =>
                {
                    Some(Step::Abandon(entry.epoch))
                }
                Some(Standing::Complete | Standing::Kept) => self.take_over(shard, entry).map(Step::Write),
                Some(Standing::Recovering { awaited }) => {
                    self.waits_in_vain(entry, awaited).then_some(Step::Abandon(entry.epoch))
                }
                Some(Standing::Filling) => {
                    self.cannot_lead(shard, entry, entry.owner).then_some(Step::Abandon(entry.epoch))
                }
                _ if self.is_lost(shard, entry) => self.create(shard, Some(entry)).map(Step::Write),
                _ => None,
            };
            Some((shard, step?))
        };
        self.map.iter().filter_map(step).inspect(|(shard, step)| self.check(*shard, step)).collect()
    }

    /// How many more copies may be begun now.
    fn free_moves(&self) -> usize {
        let growing = self
            .map
            .iter()
            .filter(|&(shard, entry)| entry.is_some_and(|entry| self.is_growing(shard, entry)));
        MOVES_AT_ONCE.saturating_sub(growing.count())
    }

    fn check(&self, shard: ShardId, step: &Step) {
        if let Step::Write(new) = step {
            let old = self.map.get(shard);
            let standing = old.and_then(|old| self.standing(shard, old));
            check_rewrite(shard, self.me, standing, self.members, old, new);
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
        // The placement takes a moment to catch up with the members, and a failover cannot wait for it.
        let is_unranked =
            move |&node: &NodeId| !self.calm && !self.placement.ranking(shard).any(|it| it == node);
        let unranked = self.members.all().map(|node| node.member.node).filter(is_unranked);
        self.placement.ranking(shard).chain(unranked).filter_map(|node| match self.detector.peer(node) {
            Some(peer) => {
                (peer.health.in_contact() && !self.detector.is_missing(node)).then_some(peer.member)
            }
            None => (node == self.me.node).then_some(self.me),
        })
    }

    /// Makes up `chosen` to the number of copies, from the reachable nodes that are `fit`.
    fn choose(&self, shard: ShardId, mut chosen: Vec<Member>, fit: impl Fn(Member) -> bool) -> Vec<Member> {
        // The zones are the members' own word, since the placement may not know a node yet.
        let share_zone = |one, other| self.members.share_zone(one, other);
        // A second zone matters more than a backup's routers, but is no reason to keep a node from draining.
        for duty in [Duty::Serve, Duty::Drain, Duty::Leave] {
            if duty == Duty::Leave && chosen.len() < self.settings.copies && self.lets_leavers_go(&chosen) {
                break;
            }
            let candidates = self
                .by_willingness(shard)
                .filter(|&member| self.members.duty(member.node) == duty && fit(member));
            spread(&mut chosen, self.settings.copies, candidates, |member| member.node, share_zone);
        }
        chosen
    }

    /// The reachable nodes again, with those that can serve before those that can only keep a copy.
    fn by_willingness(&self, shard: ShardId) -> impl Iterator<Item = Member> {
        Willingness::BEST_FIRST.into_iter().flat_map(move |willingness| {
            self.reachable(shard).filter(move |member| self.members.willingness(member.node) == willingness)
        })
    }

    fn hears_all(&self, member: Member, holders: impl Iterator<Item = Member>) -> bool {
        let mut others = holders.filter(|&holder| holder != member);
        !others.any(|holder| self.detector.is_cut_from(member.node, holder.node))
    }

    /// Once the shard is protected, an entry with the same holders and no past frees the kept copies' memory.
    fn let_kept_copies_go(&self, shard: ShardId, entry: &Entry, complete: u8) -> Option<Entry> {
        let is_handing_over = self.stopped[shard.index()].0 == entry.epoch;
        let keeps_any = !entry.past.is_empty() || entry.keeps_unlisted && !self.may_have_enlisted_any(entry);
        (keeps_any && all_complete(entry, complete) && !is_handing_over)
            .then(|| self.next_entry(shard, entry, self.me, entry.backups.clone(), Cause::Protected))
            // If they are awaited, the entry must say so, and whether they may still be enlisted, and that is all.
            .filter(|new| !(new.awaits_kept && entry.awaits_kept && new.may_enlist == entry.may_enlist))
    }

    /// Writes this node's policy into an entry that needs no other change (rule 17). That waits for any backup that is filling,
    /// whose copy would begin again in a new epoch.
    fn record_policy(&self, shard: ShardId, entry: &Entry, complete: u8) -> Option<Entry> {
        let is_handing_over = self.stopped[shard.index()].0 == entry.epoch;
        // A node that lacked the policy may have started the shard afresh.
        let sizes = entry.sizing.zip(self.table_size);
        let is_missized =
            entry.policy == self.policy && sizes.is_some_and(|(its, ours)| its.towards(ours) != its);
        // Every rest that began under this entry is the policy's, and the earlier ones are over by now.
        let has_rested = entry.policy == self.policy
            && self.map.learnt_at(shard).is_some_and(|at| self.now.since(at).as_secs() > entry.rest_s.into());
        let rest_s = self.rest_s().max(if has_rested { 0 } else { entry.rest_s });
        let is_outdated = entry.policy < self.policy || is_missized || entry.rest_s != rest_s;
        (is_outdated && all_complete(entry, complete) && !is_handing_over).then(|| Entry {
            rest_s,
            ..self.next_entry(shard, entry, self.me, entry.backups.clone(), Cause::Policy)
        })
    }

    /// The longest that a port may be resting for, by all that this node knows of policies.
    fn rest_s(&self) -> u32 {
        let rest = self.settings.rest.max(self.rests_until.since(self.now));
        rest.as_secs_f64().ceil() as u32
    }

    /// Lets the shard use its new size, once every holder has a table of that (rule 19).
    fn finish_resize(&self, shard: ShardId, entry: &Entry) -> Option<Entry> {
        let is_handing_over = self.stopped[shard.index()].0 == entry.epoch;
        let is_resized =
            matches!(self.standing(shard, entry), Some(Standing::Owner { is_resized: true, .. }));
        (is_resized && !is_handing_over).then(|| {
            let sizing = entry.sizing.map(|sizing| sizing.finished_in(entry.epoch.next()));
            self.next_entry(
                shard,
                &Entry { sizing, ..entry.clone() },
                self.me,
                entry.backups.clone(),
                Cause::Policy,
            )
        })
    }

    /// Whether a member has an older policy than this node, and so could open no flow in a shard that it got from here.
    fn is_behind(&self, member: Member) -> bool {
        self.detector.policy_of(member.node).is_some_and(|version| version < self.policy)
    }

    /// The entry after `old`. Its past is empty if this node owns the shard, and knows every new holder to be complete
    /// and to have a batch of this epoch (rule 15), and the shard is not exposed for want of a node that `old` lists
    /// (rule 18). Otherwise every copy that `old` lists is kept.
    fn next_entry(
        &self,
        shard: ShardId,
        old: &Entry,
        owner: Member,
        backups: Vec<Member>,
        cause: Cause,
    ) -> Entry {
        let is_up_to_date = |member: &Member| match self.standing(shard, old) {
            Some(Standing::Owner { complete_backups, .. }) => {
                let place = old.backups.iter().position(|backup| backup == member);
                *member == self.me || place.is_some_and(|at| is_in(complete_backups, at))
            }
            _ => false,
        };
        let holders: Vec<_> = std::iter::once(owner).chain(backups.iter().copied()).collect();
        let awaits_kept =
            old.listed().any(|member| !self.members.has_ended(member) && self.would_cover(member, &holders));
        let past = match holders.iter().all(is_up_to_date) && !awaits_kept {
            true => Vec::new(),
            false => old.past_with_this_epoch(|member| self.members.has_ended(member)),
        };
        // The size goes with the version, so a node with an older policy leaves it alone.
        let size = self.table_size.filter(|_| self.policy >= old.policy);
        Entry {
            epoch: old.epoch.next(),
            owner,
            backups,
            keeps_unlisted: old.keeps_unlisted && !past.is_empty() || self.may_have_enlisted_any(old),
            past,
            awaits_kept,
            may_enlist: self.may_enlist(old, &holders),
            cause,
            policy: old.policy.max(self.policy),
            sizing: old.sizing.map(|sizing| size.map_or(sizing, |size| sizing.towards(size))),
            home: old.home.filter(|&home| !self.members.is_draining(home)),
            rest_s: old.rest_s.max(self.rest_s()),
            ..*old
        }
    }
}

/// Whether a report's `set` of backups or members has the one at this place in the entry.
fn is_in(set: impl Into<u32>, at: usize) -> bool {
    set.into() >> at & 1 == 1
}

fn all_complete(entry: &Entry, complete: u8) -> bool {
    complete.count_ones() as usize == entry.backups.len()
}
