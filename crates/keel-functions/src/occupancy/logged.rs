//! How much of a shard its log of port blocks has.

use std::net::SocketAddrV4;

use keel_state::ShardId;

use super::Occupancy;
use crate::plan::NatPlan;
use crate::run::Runs;
use crate::{Flow, Layout, Plan, Run, block_log};

impl Occupancy {
    /// Counts the record of a block or a run in, with a `step` of 1, or out, with -1.
    pub(super) fn count_logged<L: Layout>(&mut self, record: &Flow<L>, step: i32) {
        self.logged_blocks = self.logged_blocks.strict_add_signed(step as isize);
        match block_log::run_record::read(record) {
            Some((run, blocks)) if step > 0 => self.runs.insert(run, blocks),
            Some((run, _)) => self.runs.remove(run),
            None => {}
        }
    }

    /// The runs that the log has, each with the number of blocks in it that have records of their own.
    #[inline]
    pub(crate) fn runs(&self) -> &Runs<u16> {
        &self.runs
    }

    /// The runs that the log has and the `plan` has not, and then those for which it is the other way round, or that still have blocks
    /// with records of their own.
    pub fn runs_to_tend(&self, plan: &Plan, shard: ShardId) -> Vec<Run> {
        let Some(nat) = plan.nat.as_ref().filter(|_| plan.log.is_some()) else { return Vec::new() };
        let listed = nat.reserved.runs_in(shard);
        let wanted = || listed.into_iter().flat_map(Runs::iter).map(|(run, ())| run);
        if self.runs.iter().eq(wanted().map(|run| (run, 0))) {
            return Vec::new();
        }
        let ended =
            self.runs.iter().map(|(run, _)| run).filter(|&run| listed.and_then(|it| it.get(run)).is_none());
        ended.chain(wanted().filter(|&run| self.runs.get(run) != Some(0))).collect()
    }

    /// The first and the last port of each block that is held, and has any port of a run.
    pub(crate) fn held_in(&self, nat: &NatPlan, run: Run) -> impl Iterator<Item = [u16; 2]> {
        let taken_on = move |place| self.ports.free_blocks().taken_among(place, blocks_touching(nat, run));
        let blocks = self.place_if_ours(run.address()).into_iter().flat_map(taken_on);
        let firsts = blocks.map(|block| nat.first_port_of(block)).chain(self.lone_ports_in(run));
        firsts.map(|first| nat.logged_block_around(first))
    }

    fn lone_ports_in(&self, run: Run) -> impl Iterator<Item = u16> {
        let [first, last] = run.ports().map(|port| SocketAddrV4::new(run.address(), port));
        self.forwarded.lone_ports.range(first..=last).map(|(it, _)| it.port())
    }

    /// The blocks that are held, and lie in a run that the log has.
    fn held_in_runs(&self) -> usize {
        let Some(nat) = &self.plan.nat else { return 0 };
        let held = |(run, _): (Run, u16)| {
            let taken_on =
                |place| self.ports.free_blocks().count_taken_among(place, nat.blocks_within(run.ports()));
            self.place_if_ours(run.address()).map_or(0, taken_on) + self.lone_ports_in(run).count()
        };
        self.runs.iter().map(held).sum()
    }

    /// Whether a log has begun, and not ended.
    #[inline]
    pub(crate) fn has_log(&self) -> bool {
        self.has_log
    }

    /// Whether blocks still have their records of a log that has ended.
    #[inline]
    pub(crate) fn has_remains_of_log(&self) -> bool {
        !self.has_log && self.logged_blocks > 0
    }

    /// The blocks that are held, and that the present log does not have.
    pub(crate) fn unlogged_blocks(&self) -> usize {
        let held = self.ports.free_blocks().all_taken() + self.forwarded.lone_ports.len();
        if !self.has_log {
            return held;
        }
        let of_runs = self.runs.iter().map(|(_, blocks)| 1 + usize::from(blocks)).sum();
        held.saturating_sub(self.logged_blocks.saturating_sub(of_runs) + self.held_in_runs())
    }

    /// How many records must be added or removed, before the shard has a whole log or no trace of one, as the `plan` says.
    pub fn left_of_log_switch(&self, plan: &Plan) -> usize {
        match plan.log {
            Some(_) if self.has_log => self.unlogged_blocks(),
            Some(_) => self.unlogged_blocks() + self.logged_blocks,
            None => self.log_records(),
        }
    }
}

/// The numbers of the blocks that have any port of a run.
fn blocks_touching(nat: &NatPlan, run: Run) -> std::ops::Range<u16> {
    let [first, last] = run.ports().map(|port| nat.logged_block_around(port));
    nat.blocks_within([first[0], last[1]])
}
