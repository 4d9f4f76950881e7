//! What the NAT's commands can ask a node, and what they hear back.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::ops::RangeInclusive;

use keel_functions::{AddressRange, Catch, Drops, Explanation, Plan, Room, SubscriberName};
use keel_node::function::{Access, FunctionRequest};
use keel_state::{ShardId, Side};
use serde::{Deserialize, Serialize};

use crate::block_log::{Excerpt, Located, Search, Subject};

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// What would happen to a packet.
    Explain(Probe),
    /// What the node's files say of one block, address or subscriber.
    BlockEvents {
        /// The node itself may not have heard of it.
        search: Search,
        /// In milliseconds since 1970.
        times: RangeInclusive<u64>,
    },
    /// Put a checkpoint in this shard's port-block log soon, if the node owns it.
    Checkpoint(ShardId),
    /// Which retired addresses nobody is left on.
    Vacated {
        /// Whose addresses. Only those that the node owns count,
        shards: Vec<ShardId>,
        /// and only if it goes by this version of the policy.
        policy: u64,
    },
    /// Where a subject belongs, by the node's plan.
    Locate(Subject),
    /// Where it belonged, by the node's files.
    LoggedBlocks {
        subject: Subject,
        /// In milliseconds since 1970.
        times: RangeInclusive<u64>,
    },
    /// How the subscriber with this address stands, if the node owns its shard.
    Account(ShardId, IpAddr),
    /// So many of a shard's heaviest subscribers, if the node owns it.
    Heaviest(ShardId, Measure, u16),
    /// How often each rule has decided.
    RuleHits,
    /// The packets of a subscriber since the last such request with the same id. The capture goes on for a few seconds, unless this is the last.
    Capture { id: u64, subscriber: IpAddr, is_last: bool },
}

impl Request {
    pub fn access(&self) -> Access {
        match self {
            Self::BlockEvents { search, times } => Access::LoggedRead(format!("{search:?} in {times:?}")),
            Self::Explain(_) | Self::Checkpoint(_) | Self::Locate(_) | Self::LoggedBlocks { .. } => {
                Access::Read
            }
            Self::Account(..) | Self::Heaviest(..) | Self::RuleHits => Access::Read,
            Self::Vacated { .. } | Self::Capture { .. } => Access::Change,
        }
    }
}

impl FunctionRequest for Request {
    const TOPIC: u8 = 0;
    type Response = Response;
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Explain(Box<Prospect>),
    BlockEvents(Result<Excerpt, String>),
    Checkpoint,
    Vacated(Vec<AddressRange>),
    Locate(Location),
    LoggedBlocks(Result<Located, String>),
    Account(Option<Box<(Room, Vec<Drops>)>>),
    Heaviest(Option<Vec<Weight>>),
    /// After the version of the policy.
    RuleHits(u64, Vec<u64>),
    /// `None` if the node will not capture that.
    Capture(Option<Catch>),
}

/// How many shards the cluster of each of one shard's logs had, by the node's files around those times.
#[derive(Serialize, Deserialize)]
pub(crate) struct ShardCounts {
    pub shard: ShardId,
    /// In milliseconds since 1970.
    pub times: RangeInclusive<u64>,
}

impl FunctionRequest for ShardCounts {
    const TOPIC: u8 = 3;
    /// By when each log began.
    type Response = Result<BTreeMap<u64, Census>, String>;
}

/// What one log says of its cluster.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Census {
    /// `cluster.shards`.
    pub shards: Option<u16>,
    /// These three are sent empty and not read. Format 16 has them, and the encoding is positional.
    same_as_in: Option<u16>,
    addresses: Vec<[Ipv4Addr; 2]>,
    samples: Vec<(keel_functions::SubscriberName, Ipv4Addr)>,
}

impl Census {
    pub fn of(shards: u16) -> Self {
        Self { shards: Some(shards), ..Self::default() }
    }
}

/// Where one node would look for a subject.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Location {
    /// The version of the policy that it goes by.
    pub policy: u64,
    /// `None` if the address has never been in the pool, or is no subscriber's.
    pub search: Option<Search>,
    /// Whether it is a port that nobody can have.
    pub is_unused_port: bool,
}

impl Location {
    pub fn of(subject: Subject, plan: &Plan) -> Self {
        let is_unused_port =
            matches!(subject, Subject::Port(it) if plan.logged_block_around(it.port()).is_none());
        Self { policy: plan.policy().version, search: subject.search_in(plan), is_unused_port }
    }
}

/// What one subscriber has of its shard.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Weight {
    pub subscriber: SubscriberName,
    /// Closed ones too, until they expire.
    pub flows: u64,
    pub blocks: u64,
    /// What those flows have carried since they opened, both ways.
    pub bytes: u64,
}

/// What subscribers can be ranked by.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::ValueEnum)]
pub(crate) enum Measure {
    Flows,
    Blocks,
    Bytes,
}

impl Measure {
    /// The `most` heaviest, in order.
    pub fn heaviest(self, mut weights: Vec<Weight>, most: u16) -> Vec<Weight> {
        let of = |it: &Weight| match self {
            Self::Flows => it.flows,
            Self::Blocks => it.blocks,
            Self::Bytes => it.bytes,
        };
        weights.sort_unstable_by_key(|it| (std::cmp::Reverse(of(it)), it.subscriber));
        weights.truncate(most.into());
        weights
    }
}

/// A packet that is only asked about.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Probe {
    /// From its IP header on.
    pub packet: Vec<u8>,
    /// `None` leaves it to the node.
    pub side: Option<Side>,
    /// It is the second half of a hairpin.
    pub looped: bool,
}

/// What a node can say of a [`Probe`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Prospect {
    pub side: Side,
    /// `None` if it is dropped before it has one.
    pub shard: Option<ShardId>,
    /// `None` if this node does not serve that shard.
    pub explanation: Option<Explanation>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_log::{Count, Marks};

    /// Topic 6, which only the upgrade to format 16 used.
    const KEEP_FLOWS: &str = "KeepFlows.run.node: u16\nKeepFlows.run.incarnation: u64\nKeepFlows.first: u64\nKeepFlows.events: bytes\n";

    #[test]
    fn format_sample() {
        keel_samples::check("nat-requests", |format| {
            let counts = keel_samples::message::<(ShardCounts, <ShardCounts as FunctionRequest>::Response)>(
                "ShardCounts",
            ) + &keel_samples::message::<(Count, <Count as FunctionRequest>::Response)>("Count")
                + &keel_samples::message::<Marks>("Marks")
                + if format.runtime == 16 { KEEP_FLOWS } else { "" };
            [
                keel_samples::message::<Request>("Request"),
                keel_samples::message::<Response>("Response"),
                keel_samples::message::<crate::plan::Filter>("Filter"),
                counts,
            ]
            .concat()
        });
    }
}
