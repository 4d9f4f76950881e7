//! What a node thinks of its peers: all that the reconciler takes from the detector.

use std::time::Duration;

use keel_state::{Epoch, Member, NodeId, ShardId, Time};
use serde::{Deserialize, Serialize};

/// What one node thinks of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    /// In contact for long enough to be given shards.
    Settled,
    /// In contact, but not for long, or not ready.
    Returning,
    /// Out of contact, and the fault may be ours.
    Suspected,
    /// Out of contact with us but not with others, and it is the one that keeps the shards we share.
    Outranks,
    /// To be replaced.
    Failed,
}

impl Health {
    /// Whether heartbeats pass both ways, and so do the workers' datagrams, directly or by a detour.
    pub fn in_contact(self) -> bool {
        matches!(self, Self::Settled | Self::Returning)
    }
}

/// What a node thinks of one peer. Only `stranded` has to be true.
pub struct Opinion<'a> {
    /// The run of the peer that it knows.
    pub member: Member,
    /// How that seems to be.
    pub health: Health,
    /// When contact with it was last made or lost.
    pub since: Time,
    /// Whether it has failed several times in quick succession.
    pub flaps: bool,
    /// The shards of which it has said that it has no complete table, and will get none.
    pub stranded: &'a [(ShardId, Epoch)],
}

/// Where opinions come from: the failure detector, or a model checker that tries them all.
pub trait Opinions {
    /// `None` for this node itself, and for one that is unknown or gone.
    fn peer(&self, node: NodeId) -> Option<Opinion<'_>>;

    /// Whether `peer` says that it is out of contact with `other`.
    fn is_cut_from(&self, _peer: NodeId, _other: NodeId) -> bool {
        false
    }

    /// Whether no heartbeats pass between this node and `other`, but `relay` says that its workers reach both directly.
    fn relays_to(&self, _relay: NodeId, _other: NodeId) -> bool {
        false
    }

    /// Whether `peer` says that `other` has lost its routers.
    fn calls_unrouted(&self, _peer: NodeId, _other: NodeId) -> bool {
        false
    }

    /// When `peer` last said that it had made or lost contact with any node.
    fn contacts_changed_at(&self, _peer: NodeId) -> Option<Time> {
        None
    }

    /// The time since the last heartbeat from `peer`, if one has ever come.
    fn silence_of(&self, _peer: NodeId, _now: Time) -> Option<Duration> {
        Some(Duration::ZERO)
    }

    /// Whether `peer` says that it is fit to be given shards.
    fn is_ready(&self, _peer: NodeId) -> bool {
        true
    }

    /// Whether `peer` last said that it stands aside.
    fn stands_aside(&self, _peer: NodeId) -> bool {
        false
    }

    /// Whether `peer` fell silent along with one that has been lost, as a whole zone does. In a large cluster most peers are
    /// heard seldom, and count as in contact for a while yet.
    fn is_missing(&self, _peer: NodeId) -> bool {
        false
    }

    /// The version of the policy that `peer` last said it has.
    fn policy_of(&self, _peer: NodeId) -> Option<u64> {
        None
    }

    /// The failure timeout that is in force.
    fn timeout(&self) -> Duration {
        Duration::ZERO
    }
}
