//! Since when each node's disk can be trusted, and when its files were last found on others.

use std::collections::BTreeMap;

use keel_functions::EventKind;
use keel_state::Member;
use serde::{Deserialize, Serialize};

use super::{Chronicle, advance};
use crate::process::calendar_ms;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Disk {
    /// When its node was first heard of.
    first_ms: Option<u64>,
    /// When it was last found empty.
    empty_ms: u64,
    /// It has lost nothing since then. Nobody knows what becomes of a disk while its node is down, so that is no earlier than its run.
    pub watched_from_ms: u64,
    /// All that it had at this time was then found on other disks: the hours, and the flows.
    compared_ms: [u64; 2],
    /// By a forgotten node's id, its last run with which this disk no longer shares the only two copies of anything.
    copied: BTreeMap<u16, u64>,
}

impl Disk {
    /// Returns whether it may have lost files that were not known of.
    pub fn merge(&mut self, Self { first_ms, empty_ms, watched_from_ms, compared_ms, copied }: Self) -> bool {
        let is_news = self.watched_from_ms < watched_from_ms;
        self.first_ms = self.first_ms.into_iter().chain(first_ms).min();
        self.watched_from_ms = self.watched_from_ms.max(watched_from_ms);
        advance(&mut self.empty_ms, empty_ms);
        self.compared_ms.iter_mut().zip(compared_ms).for_each(|(known, it)| advance(known, it));
        copied.into_iter().for_each(|(node, run)| self.note_copied(node, run));
        is_news
    }

    fn note_copied(&mut self, node: u16, incarnation: u64) {
        let known = self.copied.entry(node).or_default();
        *known = incarnation.max(*known);
    }

    /// Whether its node began with it empty, and has watched it ever since.
    fn is_in_first_run(&self) -> bool {
        self.first_ms == Some(self.watched_from_ms) && self.empty_ms == self.watched_from_ms
    }

    /// Not a new node's.
    fn was_emptied_after(&self, time_ms: u64) -> bool {
        self.empty_ms >= time_ms && self.first_ms.is_some_and(|first_ms| first_ms < self.empty_ms)
    }

    /// Until then, no other disk had a line that only it has.
    pub fn safe_until_ms(&self) -> u64 {
        self.compared_ms[0].max(self.first_ms.unwrap_or(0))
    }
}

impl Chronicle {
    /// This node's disk may have lost files by now.
    pub(in crate::block_log) fn note_loss(&self) {
        self.note_loss_with(|_| {});
    }

    /// Every other node has taken part in a comparison that began at that time, and has shown all these files to have second copies.
    pub(in crate::block_log) fn note_compared(&self, kind: EventKind, time_ms: u64) {
        self.change_disk(|disk| {
            advance(&mut disk.compared_ms[usize::from(kind == EventKind::Flows)], time_ms)
        });
    }

    fn change_disk(&self, change: impl FnOnce(&mut Disk)) {
        change(self.state().facts.disks.entry(self.0.node.clone()).or_default());
        self.0.news.notify_one();
    }

    /// That node's disk has lost nothing since then.
    pub(in crate::block_log) fn watched_from_ms(&self, node: &str) -> Option<u64> {
        self.state().facts.disks.get(node).map(|disk| disk.watched_from_ms)
    }

    /// Whether the node `keeper` must still have every copy that it was given of the events of `node`, from that time on.
    pub(super) fn has_kept(&self, keeper: &str, node: &str, kind: EventKind, from_ms: u64) -> bool {
        let disks = &self.state().facts.disks;
        let Some(keeper) = disks.get(keeper) else { return false };
        let compared_ms = disks.get(node).map(|it| it.compared_ms[usize::from(kind == EventKind::Flows)]);
        // Nodes that began together have had no time to compare, and nothing to lose.
        keeper.watched_from_ms < from_ms.max(compared_ms.unwrap_or(0))
            || keeper.is_in_first_run() && disks.get(node).is_some_and(Disk::is_in_first_run)
    }

    /// This node's disk has no file.
    pub(super) fn note_empty(&self) {
        self.note_loss_with(|disk| disk.empty_ms = disk.watched_from_ms);
    }

    fn note_loss_with(&self, more: impl FnOnce(&mut Disk)) {
        self.change_disk(|disk| {
            disk.watched_from_ms = calendar_ms().max(disk.watched_from_ms.saturating_add(1));
            disk.first_ms.get_or_insert(disk.watched_from_ms);
            more(disk);
        });
    }

    /// The nodes whose disks were emptied after `node` last compared its files with them, so that it could not fill them again.
    pub fn emptied_behind(&self, node: &str) -> Vec<String> {
        let disks = &self.state().facts.disks;
        let safe_ms = disks.get(node).map_or(0, Disk::safe_until_ms);
        let emptied = disks.iter().filter(|(name, disk)| *name != node && disk.was_emptied_after(safe_ms));
        emptied.map(|(name, _)| name.clone()).collect()
    }

    /// Whether the others would say that of this node. It must not be stopped until they know better.
    pub fn owes_comparison(&self) -> bool {
        let state = self.state();
        let is_unfilled =
            |node: &String| state.facts.disks.get(node).is_some_and(|it| it.was_emptied_after(state.told_ms));
        state.present.iter().any(is_unfilled)
    }

    /// This node has copied all that it shared with these forgotten runs.
    pub fn note_copied(&self, runs: Vec<Member>) {
        self.change_disk(|disk| {
            runs.into_iter().for_each(|run| disk.note_copied(run.node.0, run.incarnation))
        });
    }

    /// Whether a `node` has said that of a `run`.
    pub fn has_copied(&self, node: &str, run: Member) -> bool {
        self.state()
            .facts
            .disks
            .get(node)
            .is_some_and(|it| it.copied.get(&run.node.0) == Some(&run.incarnation))
    }
}
