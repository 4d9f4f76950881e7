//! An owner that waits for one more copy than its entry says.
//!
//! Only to wait for fewer nodes needs the map. So this gives a shard its third copy while etcd is down (rule 18).

use super::{Follower, Owner};
use crate::{Derived, Member, Record, Slot};

impl<R: Record, D: Derived<R>> Owner<R, D> {
    /// Has packets wait for another node until the epoch ends, and writes a batch that tells it so. If it has no kept copy, it is
    /// given one.
    pub fn enlist(&mut self, member: Member) {
        let at = self.kept.iter().position(|kept| kept.member == member);
        let needs_fill = at.is_none_or(|at| !self.kept[at].is_complete());
        // There is one fill for all, and it cannot begin again while a backup takes it.
        let is_busy = !self.is_serving() || needs_fill && !self.is_protected();
        if self.enlisted().is_some() || is_busy {
            return;
        }
        let at = at.unwrap_or_else(|| {
            self.kept.push(Follower::kept(member, self.writer.now));
            self.kept.len() - 1
        });
        self.seal_leftovers();
        if needs_fill {
            self.copy_from = Some(Slot(0));
            self.writer.changes.fill.begin(self.store.capacity());
        }
        self.writer.seal(&mut self.log, self.term.epoch);
        self.kept[at].enlist(self.log.last());
    }

    #[inline]
    pub fn enlisted(&self) -> Option<&Follower> {
        self.kept.iter().find(|kept| kept.is_enlisted())
    }
}
