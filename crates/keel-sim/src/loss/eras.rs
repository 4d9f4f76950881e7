//! Holds each rewrite that begins an era against the faults that were injected.

use keel_cluster::{Proposal, Rewrite};
use keel_state::{Cause, Member, Report, ShardId, Standing};

use super::Lineage;
use crate::world::World;
use crate::{Promise, Situation, Verdict, broken};

impl World {
    /// Follows a change of the map. It may give up the shard's flows, or run it on too few holders, only if the faults
    /// left no choice.
    pub fn check_for_loss(&mut self, rewrite: &Rewrite) -> Verdict {
        let Rewrite { shard, old, new } = rewrite;
        self.check_exposure(rewrite)?;
        let is_first = self.timeline.is_unwritten(*shard);
        let is_empty = matches!(new.cause, Cause::Afresh | Cause::Created);
        if is_empty && !is_first {
            self.check_loss_is_permitted(*shard)?;
        }
        // An old run finds the map of a cluster whose processes have all ended.
        if is_empty && (old.is_some() || !is_first) {
            self.timeline.note_loss(self.now, *shard);
            self.lineages[shard.index()] = Lineage::default();
        }
        if new.losses != self.timeline.era(*shard) {
            let what = format!("the entry of shard {shard} counts {} losses, which is wrong", new.losses);
            return broken(Promise::Survival, what);
        }
        let holders: Vec<_> = new.holders().collect();
        if holders.len() < self.setup.control.copies {
            if !self.ledger.has_pair(&holders) {
                let what = format!("shard {shard} has two holders, although no fault keeps it from a third");
                return broken(Promise::Survival, what);
            }
            self.coverage.reach(Situation::TwoHoldersOfThree);
        }
        self.lineages[shard.index()].listed.insert(new.epoch, new.listed().collect());
        self.lineages[shard.index()].note_entry(new.epoch, holders);
        Ok(())
    }

    fn check_loss_is_permitted(&mut self, shard: ShardId) -> Verdict {
        let (lineage, is_running) = (&self.lineages[shard.index()], |member| self.process(member).is_some());
        if lineage.ended_unused(is_running) {
            return Ok(());
        }
        let ended: Vec<_> = self.ledger.ended().iter().map(|member| member.node.0).collect();
        if !self.setup.chaos || !self.ledger.permits_loss(None) {
            let what =
                format!("shard {shard} lost its flows, although only nodes {ended:?} lost their memory");
            return broken(Promise::Survival, what);
        }
        let Some(wiped_out) = lineage.last_wiped_out(is_running) else {
            let what = format!("shard {shard} lost its flows, although a holder of every epoch still runs");
            return broken(Promise::Survival, what);
        };
        if let Some((Member { node, .. }, epoch)) = lineage.survivor_of(wiped_out, is_running) {
            let what = format!(
                "shard {shard} lost its flows, although node {node} had them all in epoch {epoch}, and a holder of \
                 every epoch since still runs"
            );
            return broken(Promise::Survival, what);
        }
        self.coverage
            .add(Situation::LostWithTwoHoldersOfThree, (ended.len() < self.setup.control.copies).into());
        Ok(())
    }

    /// A node has decided on these rewrites. Whom it could reach is judged now, and not when they land.
    pub fn note_proposal(&mut self, proposal: &Proposal) {
        for Rewrite { new, .. } in &proposal.rewrites {
            if new.holders().count() < self.setup.control.copies {
                self.note_impairments();
                self.ledger.note_pair([new.owner, new.backups[0]]);
            }
        }
    }

    /// Enters in the ledger the links that the faults in effect are touching. It is called before any fault ends.
    pub fn note_impairments(&mut self) {
        let (nodes, network) = (0..self.nodes.len(), &self.network);
        for (number, node) in self.nodes.iter().enumerate() {
            if !network.storms.is_empty() || node.process.as_ref().is_none_or(|it| it.is_hindered(self.now)) {
                self.ledger.impair_node(number);
            }
        }
        network.cuts.iter().for_each(|&(from, to)| self.ledger.impair_link(from, to));
        for fault in &network.path_faults {
            let ends = |end: Option<usize>| end.map_or(nodes.clone(), |end| end..end + 1);
            ends(fault.from).for_each(|from| ends(fault.to).for_each(|to| self.ledger.impair_link(from, to)));
        }
    }

    pub fn note_report(&mut self, member: Member, Report { shard, epoch, standing }: Report) {
        let lineage = &mut self.lineages[shard.index()];
        match standing {
            Standing::Complete => lineage.note_complete(member, epoch),
            Standing::Owner { complete_backups, .. } => {
                lineage.note_service(epoch, complete_backups);
                for (_, owner, situation) in lineage.at_stake.extract_if(.., |(at, ..)| *at < epoch) {
                    self.coverage.add(situation, owner.is_none_or(|owner| owner == member).into());
                }
            }
            _ => {}
        }
    }
}
