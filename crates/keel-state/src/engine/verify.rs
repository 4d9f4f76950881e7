//! The pace at which owners write digests, and what the node can ask about them. See `comparison`.

use std::time::Duration;

use super::{Engine, Role};
use crate::comparison::DIGEST_SLOTS;
use crate::{BurstFunction, Findings, Pass, ShardId, Time};

/// Slots a second while an operator waits.
const HURRIED_RATE: u32 = 500_000;
/// In one step, so that no packet waits for more than some tens of microseconds.
const DIGESTS_AT_ONCE: u64 = 16;
/// A digest, in the unit that credit is kept in: slots a second, times nanoseconds.
const DIGEST_COST: u64 = DIGEST_SLOTS as u64 * 1_000_000_000;

/// Where the work stands.
#[derive(Default)]
pub(super) struct Verifier {
    credit: u64,
    /// Shards take turns at a whole table, so that an idle worker sends one more batch in a step and not one for each.
    turn: usize,
    /// Shards that an operator waits for.
    hurried: Vec<ShardId>,
}

impl Verifier {
    pub fn hurry(&mut self, shard: ShardId) {
        if !self.hurried.contains(&shard) {
            self.hurried.push(shard);
        }
    }

    pub fn is_hurried(&self) -> bool {
        !self.hurried.is_empty()
    }
}

impl<F: BurstFunction> Engine<F> {
    /// Has a shard's whole table compared as soon as may be. Every backup's [findings](Self::findings) will cover the
    /// pass, unless the holders or the table's size change first. `None` unless this worker serves the shard and all its backups are complete.
    pub fn verify(&mut self, id: ShardId) -> Option<Pass> {
        let shard = self.shards.get_mut(id.index())?;
        let Role::Owner(owner) = &mut shard.role else { return None };
        if !owner.is_serving() || !owner.is_protected() {
            return None;
        }
        self.verifier.hurry(id);
        let digests = owner.comparison.hurry(&owner.store);
        Some(Pass { shard: id, epoch: shard.epoch, digests })
    }

    /// For each shard that this worker backs up.
    pub fn findings(&self) -> impl Iterator<Item = Findings> {
        self.active.iter().filter_map(|&id| {
            let shard = &self.shards[id.index()];
            let Role::Backup(backup) = &shard.role else { return None };
            backup.is_backup().then(|| backup.replica.comparison.findings(id, shard.epoch))
        })
    }

    pub(super) fn write_digests(&mut self, now: Time, elapsed: Duration) {
        let rate = if self.verifier.is_hurried() { HURRIED_RATE } else { self.settings.verify_rate };
        let earned = (elapsed.as_nanos() as u64).saturating_mul(rate.into());
        self.verifier.credit = self.verifier.credit.saturating_add(earned).min(DIGESTS_AT_ONCE * DIGEST_COST);
        while self.verifier.credit >= DIGEST_COST {
            self.verifier.credit -= DIGEST_COST;
            let written = match self.verifier.is_hurried() {
                true => self.write_hurried_digest(now),
                false => self.write_digest_in_turn(now),
            };
            if !written {
                self.verifier.credit = 0;
            }
        }
    }

    fn write_hurried_digest(&mut self, now: Time) -> bool {
        self.verifier.hurried.retain(|shard| {
            matches!(&self.shards[shard.index()].role, Role::Owner(owner) if owner.comparison.is_hurried())
        });
        (0..self.verifier.hurried.len()).any(|at| self.write_digest(now, self.verifier.hurried[at]).is_some())
    }

    fn write_digest_in_turn(&mut self, now: Time) -> bool {
        (0..self.active.len()).any(|_| {
            let ends_table = self.write_digest(now, self.active[self.verifier.turn % self.active.len()]);
            self.verifier.turn += usize::from(ends_table != Some(false));
            ends_table.is_some()
        })
    }

    /// Returns whether it reached the end of the table, or `None` if the shard can take none just now.
    fn write_digest(&mut self, now: Time, shard: ShardId) -> Option<bool> {
        let Role::Owner(owner) = &mut self.shards[shard.index()].role else { return None };
        // The log's room is for packets first.
        let has_room = owner.has_room() && owner.log.uncommitted_bytes() < self.settings.log_bytes / 2;
        (has_room && owner.complete_backups() != 0).then(|| {
            owner.set_time(now);
            owner.write_digest()
        })
    }
}
