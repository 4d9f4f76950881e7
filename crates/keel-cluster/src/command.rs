//! What the control thread tells a node's workers.

use std::ops::Range;
use std::time::Duration;

use keel_state::{BurstFunction, Cut, Engine, Entry, Epoch, Member, NodeId, ShardId, Time};

use crate::{Overdue, Registration, Suspect};

/// What the node's control thread tells a worker.
#[derive(Clone, Debug)]
pub enum Command {
    /// A run of a node has begun, or is gone.
    Meet(Registration),
    /// See [`Engine::adopt`].
    Adopt(ShardId, Entry),
    /// See [`Engine::stop`].
    Stop(ShardId, Epoch),
    /// See [`Engine::enlist`].
    Enlist(ShardId, Epoch, Member),
    /// See [`Engine::abandon`].
    Abandon(ShardId, Epoch),
    /// See [`Engine::set_detours`].
    Detour(Vec<(NodeId, Member)>),
    /// See [`Engine::set_unreachable`].
    Unreachable(Vec<NodeId>),
    /// See [`Engine::set_exits`].
    Exits(Vec<Member>),
    /// See [`Engine::set_routed`].
    Routed(bool),
    /// See [`Engine::set_unfed`].
    Unfed(Vec<ShardId>),
    /// See [`Engine::set_cuts`].
    Cuts(Vec<Cut>),
    /// See [`Engine::note_partition`].
    Partition(Range<Time>),
    /// See [`Engine::note_trouble`].
    Trouble,
    /// See [`Engine::set_detection_time`].
    DetectionTime(Duration),
    /// See [`Engine::park_for`].
    ParkFor(Vec<NodeId>),
    /// See [`Engine::use_format`].
    UseFormat(keel_state::Format),
    /// Put these peers to the ping test, and no others.
    Ping(Vec<Suspect>),
    /// Drop the packets in these datagrams, should they come, and no others.
    Overdue(Vec<Overdue>),
    /// Take so many times longer to probe all paths in turn.
    SpreadProbes(usize),
}

impl Command {
    /// Carries out the part that is for a worker's engine. The rest is for its probes of paths.
    pub fn apply_to<F: BurstFunction>(self, engine: &mut Engine<F>, now: Time) {
        match self {
            Self::Adopt(shard, entry) => engine.adopt(now, shard, &entry),
            Self::Stop(shard, epoch) => engine.stop(now, shard, epoch),
            Self::Enlist(shard, epoch, member) => engine.enlist(now, shard, epoch, member),
            Self::Abandon(shard, epoch) => engine.abandon(shard, epoch),
            Self::Detour(detours) => engine.set_detours(detours),
            Self::Unreachable(nodes) => engine.set_unreachable(nodes),
            Self::Exits(exits) => engine.set_exits(exits),
            Self::Routed(is_routed) => engine.set_routed(is_routed),
            Self::Unfed(shards) => engine.set_unfed(shards),
            Self::Cuts(cuts) => engine.set_cuts(now, &cuts),
            Self::Partition(span) => engine.note_partition(now, span),
            Self::Trouble => engine.note_trouble(now),
            Self::DetectionTime(time) => engine.set_detection_time(time),
            Self::ParkFor(owners) => engine.park_for(owners),
            Self::UseFormat(format) => engine.use_format(format),
            Self::Meet(_) | Self::Ping(_) | Self::Overdue(_) | Self::SpreadProbes(_) => {}
        }
    }
}
