//! Output commit for what is not a packet: an answer to the operator must not outrun the backups either.

use super::{Engine, Role, Shard};
use crate::{BurstFunction, Epoch, Seq, ShardId};

/// A place in a shard's log.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    shard: ShardId,
    epoch: Epoch,
    batch: Seq,
}

impl<F: BurstFunction> Engine<F> {
    /// The place after every change so far, if this worker owns the shard. As for a packet, that is a batch which has not been
    /// sent yet (rule 1), so an owner that was replaced before this call never commits it.
    pub fn mark(&mut self, shard: ShardId) -> Option<Mark> {
        let Shard { epoch, role: Role::Owner(owner), .. } = self.shards.get_mut(shard.index())? else {
            return None;
        };
        Some(Mark { shard, epoch: *epoch, batch: owner.hasten_next_batch() })
    }

    /// Whether every backup has all that came before `mark`. `None` once its epoch is over, when they may never have.
    pub fn has_committed(&self, mark: Mark) -> Option<bool> {
        match &self.shards[mark.shard.index()] {
            Shard { epoch, role: Role::Owner(owner), .. } if *epoch == mark.epoch => {
                Some(owner.log.committed() >= mark.batch)
            }
            _ => None,
        }
    }
}
