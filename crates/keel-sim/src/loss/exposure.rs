//! The ledger excuses the loss of two holders of three, if faults had left them alone. These checks keep that excuse to
//! the time of the fault, and keep planned moves from giving up a shard's second zone.

use keel_cluster::Rewrite;
use keel_state::{Entry, Member, ShardId};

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
        }
        self.schedule(LOOK_EVERY, Event::WatchExposure);
        Ok(())
    }

    fn spare_for(&self, shard: ShardId, entry: &Entry) -> Option<Member> {
        let holders = entry.holders().count();
        let is_short = holders < self.setup.control.copies && self.complete_copies(shard, entry) == holders;
        let owner = self.process(entry.owner).filter(|_| is_short && self.faults.is_quiet())?;
        let mut running = self.nodes.iter().flat_map(|node| &node.process).map(|process| process.member);
        running.find(|&it| {
            !entry.is_holder(it) && owner.control.health(it.node).is_some_and(|health| health.in_contact())
        })
    }
}
