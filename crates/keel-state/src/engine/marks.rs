//! Output commit for what is not a packet: an answer to the operator must not outrun the backups either.

use super::{Engine, Role, Shard};
use crate::{Epoch, NetworkFunction, Seq, ShardId};

/// A place in a shard's log.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    shard: ShardId,
    epoch: Epoch,
    batch: Seq,
}

impl<F: NetworkFunction> Engine<F> {
    /// The place after every change so far, if this worker owns the shard.
    pub fn mark(&self, shard: ShardId) -> Option<Mark> {
        let Shard { epoch, role: Role::Owner(owner), .. } = self.shards.get(shard.index())? else {
            return None;
        };
        let last = owner.log.last();
        let batch = if owner.has_unsealed_changes() { last.next() } else { last };
        Some(Mark { shard, epoch: *epoch, batch })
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
