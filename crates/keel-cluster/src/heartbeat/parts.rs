//! What a heartbeat says of its sender's routers and fitness, and of partitions.

use std::cmp::Reverse;
use std::net::Ipv4Addr;
use std::ops::Range;

use keel_state::{Member, NodeId, ShardId, Time};
use serde::{Deserialize, Serialize};

/// Where a node takes beacons from one of its routers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeaconPort {
    /// The router's address.
    pub router: Ipv4Addr,
    /// The node's own on that network.
    pub address: Ipv4Addr,
    /// Of its BFD session with the router. It takes no beacon without this.
    pub discriminator: u32,
}

/// Where a node takes beacons.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Introduction {
    pub member: Member,
    pub ports: Vec<BeaconPort>,
}

/// One or more shards. More are heavier, and among equals those with the lowest number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Weight {
    pub shards: u16,
    pub lowest: Reverse<ShardId>,
}

/// Kilobytes and packets a second that are received, and then those that are sent.
pub type Traffic = [u32; 4];

/// How many full-size echoes a link to a router has lost, and what its node has lost altogether.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouterLoss {
    /// Of the last 256.
    pub all: u8,
    /// Of the last 32, which shows whether a fault that has only just begun is shared.
    pub latest: u8,
    /// How many of the node's routers are down, in one family or the other, with routes that no other covers.
    pub routers: u8,
}

impl RouterLoss {
    /// That of a link which must not count as doing better than any other.
    pub const MOST: Self = Self { all: u8::MAX, latest: u8::MAX, routers: u8::MAX };

    /// The greater of each count.
    pub fn worst(self, other: Self) -> Self {
        Self {
            all: self.all.max(other.all),
            latest: self.latest.max(other.latest),
            routers: self.routers.max(other.routers),
        }
    }
}

/// How well a node does its share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fitness {
    /// It has no room for more, or does not say.
    #[default]
    Strained,
    /// It has room. A worker gets through so many thousand packets in a second of work, and has had none if that is zero.
    Fit {
        pace: u16,
    },
    /// It may be about to stand aside.
    Failing,
    Aside(Unfit),
}

/// Why a node that runs has given up its shards and its routes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unfit {
    /// It kept dropping packets for want of a CPU, and got through far fewer than its peers can.
    Slow,
    /// It kept losing touch with all its peers.
    Flapping,
}

impl Unfit {
    /// For the operator, about the node with this `name`.
    pub fn warning(self, name: &str) -> String {
        let (fault, remedy) = match self {
            Self::Slow => {
                ("is too slow, and dropped packets that other nodes have room for", "its CPUs and its memory")
            }
            Self::Flapping => (
                "keeps losing touch with the other nodes",
                "its link to them, and whether its machine freezes",
            ),
        };
        format!(
            "{name} {fault}, so it has given up its shards and its routes until that has stopped; check {remedy}"
        )
    }
}

/// A time that is over, in milliseconds before its heartbeat was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub began_ms: u32,
    pub ended_ms: u32,
}

impl Span {
    pub fn of(now: Time, span: &Range<Time>) -> Self {
        let ago = |at| now.since(at).as_millis().try_into().unwrap_or(u32::MAX);
        Self { began_ms: ago(span.start), ended_ms: ago(span.end) }
    }

    pub fn before(self, now: Time) -> Range<Time> {
        let at = |ms| Time::from_nanos(now.as_nanos().saturating_sub(u64::from(ms) * 1_000_000));
        at(self.began_ms)..at(self.ended_ms)
    }
}

/// When a node was in the routes and could not reach a peer, by its own record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Testimony {
    pub node: NodeId,
    /// How many nodes have passed it on.
    pub relays: u8,
    pub span: Span,
}
