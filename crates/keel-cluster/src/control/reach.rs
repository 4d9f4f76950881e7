//! Takes a node out of the routes when a partition has left it no shard to serve or to hand packets to.
//!
//! When the link between two zones fails, the zone with etcd's majority takes every shard. The nodes of the other
//! still hear each other, and would go on drawing their share of the traffic only to drop it.

use std::time::Duration;

use keel_state::{Entry, Member, Time};
use tracing::warn;

use super::Control;
use crate::Health;

/// What a failover may take once the failure is certain, with an election in etcd.
const REWRITE_PATIENCE: Duration = Duration::from_millis(500);

/// Whether any shard has all its holders within this node's reach.
pub(super) struct Reach {
    had_shard_at: Time,
    is_lost: bool,
}

impl Reach {
    pub fn new(now: Time) -> Self {
        Self { had_shard_at: now, is_lost: false }
    }

    /// Whether there has been no such shard for longer than a failover takes.
    pub fn is_lost(&self) -> bool {
        self.is_lost
    }
}

impl Control {
    /// One shard is enough, so an owner that is in contact with its backups always stays in the routes.
    pub(super) fn review_reach(&mut self, now: Time) {
        let reaches =
            |member: Member| member == self.me || self.health(member.node).is_some_and(Health::in_contact);
        let is_within_reach = |entry: &Entry| entry.holders().all(reaches);
        // A node that is still reading the map is out of the routes for that reason.
        if !self.map.is_complete() || self.map.iter().any(|(_, entry)| entry.is_some_and(is_within_reach)) {
            self.reach.had_shard_at = now;
        }
        // The side that will take the shards has none either until its failover is done, and must stay in the routes.
        let is_lost = now.since(self.reach.had_shard_at) > 2 * self.timers().timeout() + REWRITE_PATIENCE;
        if !std::mem::replace(&mut self.reach.is_lost, is_lost) && is_lost {
            warn!("every shard has a holder that this node cannot reach, so it leaves the routes");
        }
    }
}
