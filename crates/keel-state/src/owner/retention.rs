//! What the owner does for kept copies: it retains the log that they lack, within a bound, and feeds it to them (rule 13).

use std::time::Duration;

use super::{Follower, Owner};
use crate::output::Context;
use crate::round_trip::WINDOW;
use crate::{Derived, NodeId, Output, Record, Seq, Slot, Time, fill};

/// Most stalls have ended this long after the failover that they caused.
const USUAL_STALL: Duration = Duration::from_millis(200);

impl<R: Record, D: Derived<R>> Owner<R, D> {
    /// Whether every backup is complete and has a batch of this epoch, so that the shard needs no kept copy.
    pub fn is_protected(&self) -> bool {
        self.backups.iter().all(Follower::is_complete)
    }

    /// One bit for each kept copy, in the entry's order, that has caught up and could be a backup at once.
    pub fn caught_up_kept(&self) -> u32 {
        self.kept
            .iter()
            .rev()
            .fold(0, |bits, kept| bits << 1 | u32::from(has_caught_up(kept, self.log.committed())))
    }

    /// Whether a node that was replaced may well be about to return. A new copy would then be wasted, so it is not hurried yet.
    pub fn expects_kept_copy(&self, now: Time) -> bool {
        !self.kept.is_empty() && now.since(self.began_at) < USUAL_STALL
    }

    /// The slot that the new copy must have reached by now.
    pub fn copy_is_due_at(&self) -> Slot {
        fill::due_at(self.store.capacity(), self.log.retained_bytes(), self.retention_bound)
    }

    /// Whether the retained log is so near its bound that the rest is kept for packets.
    pub fn is_short_of_log(&self) -> bool {
        self.log.retained_bytes() >= self.retention_bound / 8 * 7
    }

    pub fn is_at_bound(&self) -> bool {
        self.log_room == 0
    }

    /// Forgets the batches that nobody needs. At the bound, leaves no room for packets until the shard is protected.
    ///
    /// This needs no change of the map. If it did, the log would grow for as long as etcd was down.
    pub(super) fn trim_log(&mut self, log_bytes: usize) {
        if !self.kept.is_empty() && self.is_protected() {
            // One that has caught up may be about to be readmitted, so it stays for as long as that costs little.
            let (committed, is_short) = (self.log.committed(), self.is_short_of_log());
            // So does one that the shard lacks (rule 18). Half the bound is left for a failover that may come meanwhile.
            let is_awaited = self.awaits_kept && self.log.retained_bytes() < self.retention_bound / 2;
            let stays = |kept: &Follower| is_awaited || !is_short && has_caught_up(kept, committed);
            for kept in self.kept.iter_mut().filter(|kept| !stays(kept) && !kept.is_enlisted()) {
                kept.let_go();
            }
        }
        // Nothing is known of such a copy, so it is awaited like one that the shard lacks. The rewrite that follows protection ends that.
        if self.awaits_unlisted && self.is_protected() {
            self.awaits_unlisted = self.log.retained_bytes() < self.retention_bound / 2;
        }
        let followers = self.backups.iter().chain(&self.kept).filter(|follower| !follower.is_let_go);
        // `None` sorts first, so everything is retained for a copy whose place in the log is not known.
        if let Some(everywhere) =
            followers.map(|follower| follower.acked).min().flatten().filter(|_| !self.awaits_unlisted)
        {
            self.log.forget(everywhere);
        }
        self.log_room = if self.log.retained_bytes() < self.retention_bound { log_bytes } else { 0 };
    }

    pub(super) fn feed_kept_copies(
        &mut self,
        unreachable: &[NodeId],
        context: &mut Context<'_, impl Output>,
    ) {
        for kept in self.kept.iter_mut().filter(|kept| !kept.is_let_go) {
            if kept.is_enlisted() || !unreachable.contains(&kept.member.node) {
                kept.feed(&self.log, self.term, context);
            }
        }
    }
}

/// Whether it is complete, and no further behind than a backup may be.
fn has_caught_up(kept: &Follower, committed: Seq) -> bool {
    !kept.is_let_go && kept.is_complete() && kept.acked.is_some_and(|acked| acked.0 + WINDOW >= committed.0)
}
