//! The ledger excuses the loss of two holders of three, if faults had left them alone. These checks keep that excuse to
//! the time of the fault, and keep planned moves from giving up a shard's second zone.

use keel_cluster::Rewrite;
use keel_state::{Entry, Member, ShardId, Standing};

use crate::world::{Event, World};
use crate::{MILLISECOND, Nanos, Promise, Verdict, broken};

const LOOK_EVERY: Nanos = 50 * MILLISECOND;
/// Time for a node that has just started to read the map, and for a rewrite. It is less than the probation after any failure.
const PATIENCE: Nanos = 600 * MILLISECOND;

impl World {
    /// Judges which running nodes a change of the map does without.
    pub(super) fn check_exposure(&self, Rewrite { shard, old, new }: &Rewrite) -> Verdict {
        let Some(old) = old.as_ref().filter(|_| !new.cause.starts_empty()) else { return Ok(()) };
        let is_running = |member: &Member| self.process(*member).is_some();
        if new.holders().count() < self.setup.control.copies
            && let Some(Member { node, .. }) = old.listed().filter(is_running).find(|&it| !new.lists(it))
        {
            let what =
                format!("shard {shard} lets the copy on node {node} go, although it has too few holders");
            return broken(Promise::Survival, what);
        }
        let Some(zones) = self.setup.zones.filter(|_| !new.cause.is_failover()) else { return Ok(()) };
        let is_far = |member: &Member| member.node.index() % zones != new.owner.node.index() % zones;
        let was_never_drained = |member: &Member| {
            self.etcd.contents.registrations[member.node.index()].as_ref().is_some_and(|it| it.revision == 0)
        };
        if !new.backups.iter().any(is_far)
            && old.holders().any(|it| is_far(&it) && is_running(&it) && was_never_drained(&it))
        {
            return broken(Promise::Survival, format!("a planned move left shard {shard} in one zone"));
        }
        Ok(())
    }

    /// Once the faults are over, no shard may go on with too few holders beside a node that it could have.
    pub fn watch_exposure(&mut self) -> Verdict {
        for shard in self.setup.shards() {
            let entry = self.etcd.contents.entries[shard.index()].as_ref();
            let spare = entry.and_then(|entry| self.spare_for(shard, entry));
            let since = &mut self.lineages[shard.index()].had_spare_since;
            *since = spare.and(since.or(Some(self.now)));
            if let Some((Member { node, .. }, since)) = spare.zip(*since)
                && self.now - since > PATIENCE
            {
                let what = format!("shard {shard} stays with two holders, although node {node} is in reach");
                return broken(Promise::Survival, what);
            }
            let idle = entry.and_then(|entry| self.idle_copy_of(shard, entry));
            let since = &mut self.lineages[shard.index()].had_idle_copy_since;
            *since = idle.and(since.or(Some(self.now)));
            if let Some((Member { node, .. }, since)) = idle.zip(*since)
                && self.now - since > PATIENCE
            {
                let what =
                    format!("shard {shard} does not wait for its copy on node {node}, which is in reach");
                return broken(Promise::Survival, what);
            }
        }
        self.schedule(LOOK_EVERY, Event::WatchExposure);
        Ok(())
    }

    /// For a map that is at rest: no shard may have too few holders if a backup could relay to another node.
    pub fn check_relays_are_used(&self) -> Verdict {
        let is_joined = |one: Member, other: Member| {
            let [one, other] = [one, other].map(|member| member.node.index());
            !self.network.cuts.iter().any(|&cut| cut == (one, other) || cut == (other, one))
                && ![one, other].iter().any(|node| self.etcd.cut_off.contains(node))
        };
        for (shard, entry) in self.setup.shards().zip(&self.etcd.contents.entries) {
            let Some(entry) = entry.as_ref().filter(|entry| self.is_short_but_sound(shard, entry)) else {
                continue;
            };
            let running = self.nodes.iter().flat_map(|node| &node.process).map(|process| process.member);
            let mut behind = running.filter(|&it| !entry.is_holder(it) && is_joined(entry.backups[0], it));
            if let Some(Member { node, .. }) = behind.find(|_| is_joined(entry.owner, entry.backups[0])) {
                let what =
                    format!("shard {shard} stays with two holders, although its backup reaches node {node}");
                return broken(Promise::Survival, what);
            }
        }
        Ok(())
    }

    fn is_short_but_sound(&self, shard: ShardId, entry: &Entry) -> bool {
        let holders = entry.holders().count();
        holders < self.setup.control.copies && self.complete_copies(shard, entry) == holders
    }

    /// A kept copy that the owner should have enlisted, since no node or link is at fault, whatever etcd does.
    fn idle_copy_of(&self, shard: ShardId, entry: &Entry) -> Option<Member> {
        let network = &self.network;
        let is_calm = network.cuts.is_empty()
            && network.storms.is_empty()
            && network.path_faults.is_empty()
            && network.unrouted.is_empty()
            && self.nodes.iter().flat_map(|node| &node.process).all(|it| !it.is_hindered(self.now));
        let owner = self.process(entry.owner).filter(|_| is_calm && self.is_short_but_sound(shard, entry))?;
        let report = owner.standing(shard).filter(|report| report.epoch == entry.epoch)?;
        let is_in_reach = |&kept: &Member| {
            self.process(kept).is_some() && owner.control.health(kept.node).is_some_and(|it| it.in_contact())
        };
        entry
            .kept()
            .find(is_in_reach)
            .filter(|_| matches!(report.standing, Standing::Owner { has_enlisted: false, .. }))
    }

    fn spare_for(&self, shard: ShardId, entry: &Entry) -> Option<Member> {
        let is_short = self.is_short_but_sound(shard, entry);
        let owner = self.process(entry.owner).filter(|_| is_short && self.faults.is_quiet())?;
        let mut running = self.nodes.iter().flat_map(|node| &node.process).map(|process| process.member);
        running.find(|&it| {
            !entry.is_holder(it) && owner.control.health(it.node).is_some_and(|health| health.in_contact())
        })
    }
}
