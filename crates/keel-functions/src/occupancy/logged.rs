//! How much of a shard its log of port blocks has.

use super::Occupancy;
use crate::Plan;

impl Occupancy {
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
        held.saturating_sub(if self.has_log { self.logged_blocks } else { 0 })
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
