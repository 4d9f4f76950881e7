//! Judges each change of the map as it lands, and aims faults at the work that it begins.

use keel_cluster::Rewrite;
use keel_state::{Cause, Member};
use rand::prelude::*;

use crate::parts::faults::Blow;
use crate::world::{Event, World};
use crate::{MILLISECOND, Promise, Situation, Verdict, broken};

impl World {
    /// Holds a change of the map against what its holders really have.
    pub fn examine(&mut self, writer: Member, rewrite: &Rewrite) -> Verdict {
        let Rewrite { shard, old, new } = rewrite;
        let nodes = |members: &[Member]| members.iter().map(|member| member.node.0).collect::<Vec<_>>();
        let past: Vec<_> = new.past.iter().map(|past| (past.epoch.0, nodes(&past.holders))).collect();
        self.note(format!(
            "{} writes shard {shard} epoch {}: {:?}, owner {}, backups {:?}, past {past:?}",
            writer.node,
            new.epoch,
            new.cause,
            new.owner.node,
            nodes(&new.backups)
        ));
        let is_first = self.timeline.is_unwritten(*shard);
        self.check_for_loss(rewrite)?;
        self.timeline.note_entry(*shard, new);
        self.follow_failover(rewrite);
        self.aim_at_two_holders(rewrite);
        let Some(old) = old.as_ref().filter(|_| !is_first) else { return Ok(()) };
        if let Some((sizing, resize)) = old.sizing.zip(old.resize()).filter(|_| !new.cause.starts_empty()) {
            let has_ended = new.sizing.is_some_and(|it| it.since != sizing.since);
            for (situation, is_reached) in [
                (Situation::ShardGrew, has_ended && resize.to.records > sizing.size.records),
                (Situation::ShardShrank, has_ended && resize.to.records < sizing.size.records),
                (Situation::FailoverDuringResize, new.cause.is_failover()),
                (Situation::ResizeEndedBesideKeptCopy, has_ended && new.kept().next().is_some()),
            ] {
                self.coverage.add(situation, is_reached.into());
            }
        }
        let (had, has) = (self.complete_copies(*shard, old), self.complete_copies(*shard, new));
        // The writer may not have noticed yet, and those copies are the crash's loss and not the move's.
        let dead = new.holders().filter(|&holder| self.process(holder).is_none()).count();
        let (situation, ambush) = match new.cause {
            Cause::Takeover | Cause::Recovery => (Some(Situation::Takeover), Situation::FaultDuringTakeover),
            Cause::BackupFailed => (Some(Situation::BackupReplaced), Situation::FaultDuringNewCopy),
            Cause::Readmitted => (Some(Situation::KeptCopyReadmitted), Situation::FaultDuringNewCopy),
            Cause::Move | Cause::Protected | Cause::Policy
                if has + dead < had.min(self.setup.control.copies) =>
            {
                return broken(
                    Promise::Survival,
                    format!("a planned move left shard {shard} with {has} complete copies of {had}"),
                );
            }
            Cause::Move | Cause::Protected | Cause::Policy => {
                ((new.owner != old.owner).then_some(Situation::Handover), Situation::FaultDuringPlannedMove)
            }
            Cause::Afresh | Cause::Created if had > 0 => {
                return broken(
                    Promise::FailClosed,
                    format!("shard {shard} started afresh although a complete copy exists"),
                );
            }
            Cause::Afresh | Cause::Created => {
                let partial = old.holders().any(|holder| self.process(holder).is_some());
                self.coverage.add(Situation::StartedAfreshWithPartialCopy, partial.into());
                (Some(Situation::StartedAfresh), Situation::FaultDuringNewCopy)
            }
        };
        let brings_newcomer = new.holders().any(|holder| Some(holder.node.index()) == self.faults.newcomer);
        let ambush = match ambush {
            _ if self.note_move_for_load(old, new) => Situation::FaultDuringMoveForLoad,
            Situation::FaultDuringPlannedMove if self.is_draining() => Situation::FaultDuringDrain,
            Situation::FaultDuringPlannedMove if brings_newcomer => Situation::FaultDuringRebalancing,
            _ => ambush,
        };
        situation.into_iter().for_each(|situation| self.coverage.reach(situation));
        if self.random.random_ratio(1, 8) {
            let victim =
                old.holders().chain(new.holders()).choose(&mut self.random).expect("an entry has holders");
            let delay = self.spread(MILLISECOND / 16, 16 * MILLISECOND);
            self.schedule(delay, Event::Ambush(victim.node.index(), Blow::Any, ambush));
        }
        Ok(())
    }
}
