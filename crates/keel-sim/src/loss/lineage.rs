//! Who has held one shard since it last started empty, and which of them have had all of it.
//!
//! This is taken from the map and from the workers' reports, so it is held against Keel: it forbids losses of flows that
//! the ledger would permit. The only fresh start that it permits is of a shard from which no packet has left.

use std::collections::BTreeMap;

use keel_state::{Epoch, Member};

use crate::{Nanos, Situation};

#[derive(Clone, Default)]
pub struct Lineage {
    /// The holders of each entry, its owner first. The oldest comes first.
    entries: Vec<(Epoch, Vec<Member>)>,
    /// The last epoch in which each process said that it had everything.
    complete_in: BTreeMap<Member, Epoch>,
    protected_in: Option<Epoch>,
    /// The newest epoch in which a judge has seen anything of the shard leave a gate.
    pub released_in: Option<Epoch>,
    /// The members that each epoch's entry lists.
    pub listed: BTreeMap<Epoch, Vec<Member>>,
    /// Since when it has had too few holders, with no fault to keep it from another.
    pub had_spare_since: Option<Nanos>,
    /// Since when it has not waited for a kept copy that only the want of etcd keeps from being a holder.
    pub had_idle_copy_since: Option<Nanos>,
    /// Holders that were replaced while they ran, since the shard was last protected. Each has what recovering from its
    /// copy would be a case of.
    pub replaced: Vec<(Member, Vec<Situation>)>,
    /// What will have been reached if the next owner to serve after this epoch is this process, or any if none is named.
    pub at_stake: Vec<(Epoch, Option<Member>, Situation)>,
}

impl Lineage {
    /// Whether the owner that started the shard ended before anything had left. Then there are no flows to lose.
    pub fn ended_unused(&self, is_running: impl Fn(Member) -> bool) -> bool {
        self.released_in.is_none() && self.entries.first().is_some_and(|(_, holders)| !is_running(holders[0]))
    }

    pub fn note_entry(&mut self, epoch: Epoch, holders: Vec<Member>) {
        self.entries.push((epoch, holders));
    }

    /// A holder has every change up to this epoch.
    pub fn note_complete(&mut self, member: Member, epoch: Epoch) {
        // A node that was enlisted unforeseen is not waited for, so its copy saves the shard only if it is in contact.
        if self.listed.get(&epoch).is_some_and(|listed| !listed.contains(&member)) {
            return;
        }
        let newest = self.complete_in.entry(member).or_insert(epoch);
        *newest = epoch.max(*newest);
        if self.entries.last().is_some_and(|(last, _)| *last == epoch) {
            self.replaced.retain(|(it, _)| *it != member);
        }
    }

    /// An owner serves in this epoch, and says which of its backups are complete.
    pub fn note_service(&mut self, epoch: Epoch, complete_backups: u8) {
        let Some((_, holders)) = self.entries.iter().find(|(it, _)| *it == epoch).cloned() else { return };
        let complete = 1 | u32::from(complete_backups) << 1;
        for (_, &holder) in holders.iter().enumerate().filter(|(at, _)| complete >> at & 1 == 1) {
            self.note_complete(holder, epoch);
        }
        if complete.count_ones() as usize == holders.len() {
            self.protected_in = self.protected_in.max(Some(epoch));
            let replaced = std::mem::take(&mut self.replaced);
            self.replaced = replaced.into_iter().filter(|(member, _)| self.has_copy(*member)).collect();
        }
    }

    /// Whether a process has had everything since the shard was last protected.
    pub fn has_copy(&self, member: Member) -> bool {
        self.complete_in.get(&member).is_some_and(|&epoch| Some(epoch) >= self.protected_in)
    }

    /// The newest epoch whose holders have all ended. Whatever was released in it may be nowhere else.
    pub fn last_wiped_out(&self, is_running: impl Fn(Member) -> bool) -> Option<Epoch> {
        let is_wiped_out = |(epoch, holders): &&(Epoch, Vec<Member>)| {
            // A kept copy has everything in an epoch only if it is enlisted, and then it is as good as a holder.
            let enlisted = self.complete_in.iter().filter(|&(_, it)| it == epoch).map(|(member, _)| member);
            !holders.iter().chain(enlisted).any(|&it| is_running(it))
        };
        self.entries.iter().rfind(is_wiped_out).map(|(epoch, _)| *epoch)
    }

    /// A running process that has had everything in an epoch after `epoch`.
    pub fn survivor_of(&self, epoch: Epoch, is_running: impl Fn(Member) -> bool) -> Option<(Member, Epoch)> {
        self.complete_in
            .iter()
            .map(|(&member, &it)| (member, it))
            .find(|&(member, it)| it > epoch && is_running(member))
    }
}
