//! What must hold of the copies and of the map, beside what `history` asks of released packets.

use keel_state::{Cause, Entry, Member, Progress, Report, ShardId, Standing};
use rand::prelude::*;

use crate::function::table_hash;
use crate::history::Era;
use crate::node::Node;
use crate::world::World;

impl World {
    /// After each tick.
    pub fn check(&mut self) {
        if self.random.random_ratio(1, 200) {
            self.check_tables();
        }
        if !self.is_weakened {
            return self.setup.shards().for_each(|shard| self.check_any_crash_is_survived(shard));
        }
        // A node that has not heard of a restart may yet name the dead run as a backup.
        let knows_all = |node: &Node| node.peers.all.iter().all(|peer| self.is_running(peer.member));
        self.is_weakened =
            !(self.writes.is_empty() && self.nodes.iter().all(knows_all) && self.is_protected(2));
    }

    /// Rules 3 and 7: a table that is said to be complete is one that an owner had.
    pub fn check_tables(&self) {
        for (node, shard) in self.nodes.iter().flat_map(|node| self.setup.shards().map(move |it| (node, it)))
        {
            if node.engine.progress(shard).is_some_and(|progress| progress.complete) {
                let table = node.engine.store(shard).expect("a complete copy has a table");
                self.history.borrow().find(node.tenure(shard).era, table_hash(table));
            }
        }
    }

    /// The sixth promise, at every tick and for every node: without it, some complete table could still join the latest log.
    fn check_any_crash_is_survived(&self, shard: ShardId) {
        let Some(entry) = &self.entries[shard.index()] else { return };
        let era = Era::of(shard, entry);
        if !self.history.borrow().has_released(era) {
            return;
        }
        let copies: Vec<(&Node, Progress)> = entry
            .listed()
            .filter(|&member| self.is_running(member))
            .map(|member| &self.nodes[member.node.index()])
            .filter(|node| node.tenure(shard).era == era)
            .filter_map(|node| Some((node, node.engine.progress(shard)?)))
            .collect();
        for (victim, _) in &copies {
            let left = || copies.iter().filter(|(node, _)| node.me != victim.me);
            let latest = left().map(|(_, log)| log).max_by_key(|log| (log.end, log.forgotten.seq));
            let can_join = |(node, copy): &(&Node, Progress), log: &Progress| {
                let meets =
                    copy.forgotten.seq >= log.forgotten.seq || node.engine.has_batch(shard, log.forgotten);
                copy.complete && (copy.end >= log.end || meets)
            };
            let survives = latest.is_some_and(|log| left().any(|copy| can_join(copy, log)));
            assert!(survives, "a crash of node {} would lose shard {shard}", victim.me.node);
        }
    }

    /// Before the store takes `new`.
    pub fn check_rewrite(&mut self, shard: ShardId, old: Option<&Entry>, new: &Entry) {
        match old {
            Some(old) if new.cause == Cause::Afresh => self.check_loss(shard, old),
            Some(old) => self.check_exposure(old, new),
            None => {}
        }
        let lineage = &mut self.lineages[shard.index()];
        if new.past.is_empty() {
            lineage.clear();
        }
        lineage.push(new.holders().collect());
    }

    /// An enlisted copy is one more holder of its epoch, whose flows may not be lost while it runs.
    pub fn note_enlistment(&mut self, member: Member, Report { shard, epoch, standing }: Report) {
        let entry = self.entries[shard.index()].as_ref().filter(|entry| entry.epoch == epoch);
        if standing == Standing::Complete && entry.is_some_and(|entry| !entry.lists(member)) {
            // It is not waited for, and here any node may seem to be out of contact.
            self.count("enlisted unlisted", 1);
        } else if standing == Standing::Complete && entry.is_some_and(|entry| !entry.is_holder(member)) {
            self.lineages[shard.index()].last_mut().expect("the shard has an entry").push(member);
            self.count("enlisted", 1);
        }
    }

    /// Rule 11 and the sixth promise.
    fn check_loss(&self, shard: ShardId, old: &Entry) {
        let has_ended = |holders: &Vec<Member>| !holders.iter().any(|&holder| self.is_running(holder));
        let was_used = self.history.borrow().has_released(Era::of(shard, old));
        let is_excused = !was_used || self.lineages[shard.index()].iter().any(has_ended);
        assert!(is_excused, "shard {shard} starts afresh, though a holder of every epoch runs");
    }

    /// Rule 18: a rewrite that leaves a shard exposed lets no copy go that would mend that.
    fn check_exposure(&self, old: &Entry, new: &Entry) {
        let zone = |member: Member| self.setup.zone(member.node.index());
        for member in old.listed().filter(|&member| self.is_running(member) && !new.lists(member)) {
            let is_short = new.holders().count() < self.setup.control.copies;
            let is_namesake = new.holders().any(|holder| holder.node == member.node);
            assert!(!is_short || is_namesake, "{member:?} is let go, though the shard has too few holders");
            // A zone that is away is given up for the sake of a planned move, and a node that drains counts for none.
            let has_drained = self.registrations[member.node.index()].revision > 0;
            let in_one_zone = new.holders().all(|holder| zone(holder) == zone(new.owner));
            let adds_zone = old.is_holder(member) && in_one_zone && zone(member) != zone(new.owner);
            assert!(!adds_zone || has_drained, "{member:?} is let go, though it is of the only other zone");
        }
    }

    /// Whether every shard has so many complete copies on running holders, and no past.
    pub fn is_protected(&self, copies: usize) -> bool {
        self.setup.shards().all(|shard| {
            self.entries[shard.index()].as_ref().is_some_and(|entry| {
                let standing = self.nodes[entry.owner.node.index()].standing(shard, entry.epoch);
                let Some(Standing::Owner { complete_backups, .. }) = standing else { return false };
                // A node that stays down is awaited for good.
                let awaits_the_dead = entry.awaits_kept && !entry.kept().any(|kept| self.is_running(kept));
                (entry.past.is_empty() || awaits_the_dead)
                    && entry.holders().count() >= copies
                    && entry.holders().all(|holder| self.is_running(holder))
                    && complete_backups.count_ones() as usize == entry.backups.len()
            })
        })
    }
}
