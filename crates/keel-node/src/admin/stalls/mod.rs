//! Which shards are forwarding nothing, and why.
//!
//! A shard forwards when its log is being committed, it is not resting, its owner can send to a router on each side,
//! and the routers send to some node, and to none that a partition has parted from the owner. Each of these is judged
//! from what the nodes see on the data path. The map only says whose word counts. A shard with no evidence either way
//! counts as stalled, unless all its holders are heard.

mod cause;
mod partitions;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use keel_state::{Entry, Liveness, Member, ShardId, Side, Standing};
use serde::Serialize;

use self::cause::Cause;
use self::partitions::Partitions;
use super::{Copies, Detail, Evidence, Outlook, has_ended};

const SIDES: [Side; 2] = [Side::Inside, Side::Outside];

/// The stalled shards of the whole cluster.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Stalls {
    /// Shards that are forwarding nothing at this moment, for whatever reason.
    pub shards_stalled: usize,
    /// Those shards, grouped by their cause.
    pub stalls: Vec<Stall>,
}

/// Shards that are stalled for one cause.
#[derive(Clone, Debug, Serialize)]
pub struct Stall {
    /// The kind of cause, as a word that scripts can match. docs/operate/runbook.md lists them.
    pub cause: &'static str,
    /// The cause in full, naming the nodes.
    pub why: String,
    /// The nodes that may be at fault.
    pub nodes: Vec<String>,
    /// If they are closed for want of a copy or a log, the nodes that may have it.
    pub waits_for: Vec<String>,
    /// The shards, in order.
    pub shards: Vec<ShardId>,
}

impl Stalls {
    pub(super) fn new(shards: usize, answers: &[Evidence]) -> Self {
        let (witnesses, mut by_cause) = (Witnesses(answers), BTreeMap::<_, Vec<_>>::new());
        let partitions = Partitions::new(answers);
        for shard in (0..shards as u16).map(ShardId) {
            if let Err(cause) = witnesses.check(shard, &partitions) {
                by_cause.entry(cause).or_default().push(shard);
            }
        }
        let stall = |(cause, shards): (Cause, _)| Stall {
            why: cause.to_string(),
            nodes: cause.nodes(),
            waits_for: cause.awaited().to_vec(),
            cause: cause.into(),
            shards,
        };
        Self {
            shards_stalled: by_cause.values().map(Vec::len).sum(),
            stalls: by_cause.into_iter().map(stall).collect(),
        }
    }

    /// Whether this shard is one of them.
    pub fn contains(&self, shard: ShardId) -> bool {
        self.stalls.iter().any(|stall| stall.shards.contains(&shard))
    }

    pub(super) fn are_all_for_want_of_routers(&self) -> bool {
        self.stalls.iter().all(|stall| matches!(stall.cause, "no_router" | "not_routed"))
    }

    /// How many shards are stalled for each cause, and why. Many causes of one kind are folded into one.
    pub(crate) fn reasons(&self, detail: Detail) -> Vec<(usize, String)> {
        let of_one_kind = self.stalls.chunk_by(|one, next| one.cause == next.cause).flat_map(|stalls| {
            match detail.folds(stalls.len()) {
                true => vec![fold(stalls)],
                false => stalls.iter().map(|stall| (stall.shards.len(), stall.why.clone())).collect(),
            }
        });
        of_one_kind.collect()
    }

    pub(super) fn warnings(&self, detail: Detail) -> impl Iterator<Item = String> {
        self.reasons(detail)
            .into_iter()
            .map(|(shards, why)| format!("{shards} shards forward nothing: {why}"))
    }
}

/// Names the nodes that all these stalls have in common, or else all that any has, and gives the largest in full.
fn fold(stalls: &[Stall]) -> (usize, String) {
    let nodes = || stalls.iter().flat_map(|stall| &stall.nodes);
    let common = nodes().filter(|node| stalls.iter().all(|stall| stall.nodes.contains(node)));
    let who = match Detail::Folded.sorted_list(common.map(String::as_str)) {
        common if !common.is_empty() => format!("they have {common} in common"),
        _ => format!("it concerns {}", Detail::Folded.sorted_list(nodes().map(String::as_str))),
    };
    let largest = stalls.iter().rev().max_by_key(|stall| stall.shards.len()).expect("there are several");
    let shards = stalls.iter().map(|stall| stall.shards.len()).sum();
    (shards, format!("{who}. For {} of them, {}. The rest are alike", largest.shards.len(), largest.why))
}

/// The nodes that answered.
struct Witnesses<'a>(&'a [Evidence]);

impl Witnesses<'_> {
    fn check(&self, shard: ShardId, partitions: &Partitions) -> Result<(), Cause> {
        if self.0.is_empty() {
            return Err(Cause::NoAnswer);
        }
        let entries = self.0.iter().filter_map(|answer| answer.view.map.get(shard.index())?.as_ref());
        let entry = entries.max_by_key(|entry| entry.epoch).ok_or(Cause::NoOwner)?;
        self.check_copies(shard, entry)?;
        self.check_holders(shard, entry)?;
        self.check_log(shard, entry)?;
        self.check_routers(entry.owner)?;
        partitions.check(entry)
    }

    fn check_copies(&self, shard: ShardId, entry: &Entry) -> Result<(), Cause> {
        let is_over = |member| has_ended(member, self.0.iter().flat_map(|answer| &answer.view.members));
        let names = |members: Vec<Member>| {
            let mut names: Vec<_> = members.into_iter().map(|member| self.name(member)).collect();
            names.sort_unstable();
            names
        };
        match Copies::new(shard, entry, self.0, is_over).outlook() {
            Outlook::Safe | Outlook::Undecided => Ok(()),
            Outlook::OwnerWaitsFor(awaited) => {
                Err(Cause::Recovering { owner: self.name(entry.owner), awaited: names(awaited) })
            }
            Outlook::WaitsFor(awaited) => Err(Cause::AwaitingCopy(names(awaited))),
            Outlook::Lost => Err(Cause::NoCopy),
        }
    }

    /// An idle shard's log takes most of a second to show that a holder has died. Heartbeats show it sooner.
    fn check_holders(&self, shard: ShardId, entry: &Entry) -> Result<(), Cause> {
        let is_lost = |holder: &Member| !self.0.iter().any(|answer| answer.view.hears(*holder));
        // Packets wait for an enlisted copy as for a backup. Its owner does not say which of the kept copies that is.
        let enlisted = || self.has_enlisted(shard, entry.owner) && entry.kept().all(|kept| is_lost(&kept));
        match entry.holders().find(is_lost).or_else(|| entry.kept().next().filter(|_| enlisted())) {
            Some(lost) if lost == entry.owner => Err(Cause::OwnerLost(self.name(lost))),
            Some(lost) => Err(Cause::BackupLost(self.name(lost))),
            None => Ok(()),
        }
    }

    fn check_log(&self, shard: ShardId, entry: &Entry) -> Result<(), Cause> {
        let copy = |holder: Member| self.of(holder)?.copies.iter().find(|copy| copy.shard == shard);
        let copies = || entry.holders().filter_map(copy);
        let age = copies().map(|copy| copy.age).max();
        if age.is_some_and(|age| age < Duration::from_millis(entry.opens_at_ms)) {
            return Err(Cause::Resting);
        }
        let owner = self.name(entry.owner);
        let backups = || entry.backups.iter().map(|&backup| self.name(backup)).collect();
        match copy(entry.owner) {
            // The log goes on being committed at the bound, since it carries the copy to the new backup.
            Some(Liveness { committing: true, retained_log_full: true, .. }) => {
                Err(Cause::RetainedLogFull { owner, backups: backups() })
            }
            Some(Liveness { owns: true, committing: true, .. }) => Ok(()),
            Some(Liveness { owns: true, .. }) => {
                let enlisted = entry.kept().filter(|_| self.has_enlisted(shard, entry.owner));
                let backups = entry.backups.iter().copied().chain(enlisted).map(|it| self.name(it)).collect();
                Err(Cause::Unacknowledged { owner, backups })
            }
            // The owner cannot be asked, its worker is slow to answer, or it was asked in the middle of a handover.
            _ if copies().any(|copy| copy.committing) => Ok(()),
            _ if self.of(entry.owner).is_some() => Err(Cause::WorkerStuck(owner)),
            _ if copies().next().is_some() => Err(Cause::LogStopped(owner)),
            _ => Ok(()),
        }
    }

    fn has_enlisted(&self, shard: ShardId, owner: Member) -> bool {
        let mut reports =
            self.of(owner).into_iter().flat_map(|answer| &answer.shards).map(|copy| copy.report);
        reports
            .any(|it| it.shard == shard && matches!(it.standing, Standing::Owner { has_enlisted: true, .. }))
    }

    fn check_routers(&self, owner: Member) -> Result<(), Cause> {
        if let Some(answer) = self.of(owner).filter(|answer| !answer.view.has_exits)
            && let Some(side) = SIDES.into_iter().find(|&side| !answer.router_answers[side as usize])
        {
            return Err(Cause::NoRouter(answer.view.me.name.clone(), side_name(side)));
        }
        // Nodes that have left the routes on purpose say nothing of those that could not be asked.
        let can_tell = self.of(owner).is_some() || self.0.iter().any(|answer| answer.view.serving);
        match SIDES.into_iter().find(|&side| !self.0.iter().any(|answer| answer.bfd_up[side as usize])) {
            Some(side) if can_tell => Err(Cause::NotRouted(side_name(side))),
            _ => Ok(()),
        }
    }

    fn of(&self, member: Member) -> Option<&Evidence> {
        self.0.iter().find(|answer| answer.view.me.member == member)
    }

    fn name(&self, holder: Member) -> String {
        let mut nodes = self.0.iter().flat_map(|answer| &answer.view.members);
        let node = nodes.find(|node| node.member.node == holder.node);
        node.map_or_else(|| format!("#{}", holder.node), |node| node.name.clone())
    }
}

fn side_name(side: Side) -> &'static str {
    if side == Side::Inside { "inside" } else { "outside" }
}
