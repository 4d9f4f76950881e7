//! What nodes tell each other many times a second.

mod parts;

use keel_state::{Entry, Epoch, Formats, NodeId, ShardId, Since};
use serde::{Deserialize, Serialize};

pub use self::parts::{BeaconPort, RouterLoss, Traffic, Unfit};
pub(crate) use self::parts::{Fitness, Introduction, Span, Testimony, Weight};
use crate::balance::NodeLoad;
use crate::paths::{Grade, SenderReport};
use crate::{Proposal, Timers};

/// With no more bad paths to each node than this, one relay can bear them all.
const FEW_BAD_PATHS: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// The formats that the sender knows to be in use. They come first, since the rest is in the newest of them.
    pub formats: Formats,
    /// The sender's clock.
    pub stamp: u64,
    /// The newest stamp that the sender has had from the receiver. It proves that the link works both ways. A sender that
    /// has stopped hearing the receiver, or whose worker has hung, says so by leaving it out.
    pub echo: Option<u64>,
    /// The sender wants an answer at once.
    pub urgent: bool,
    /// The sender wants to hear from the receiver at every beat.
    pub close: bool,
    /// The sender sends to the receiver at every beat, so a longer gap is lateness.
    pub every_beat: bool,
    /// For how long none of the sender's workers has [lagged](View::workers_lag), in milliseconds and up to a minute.
    pub kept_up_ms: u16,
    /// They have read all that came longer ago than this, in the same way.
    pub behind_ms: u16,
    /// The timers that the sender proposes.
    pub timers: Timers,
    pub view: View,
    /// What the sender's workers have sent to the receiver's.
    pub sent: Vec<SenderReport>,
    /// The least [transit](crate::Received::transit) of the receiver's last few probes.
    pub transit: Option<i64>,
    /// Part of the map, for a receiver that has fallen behind and may not be able to reach etcd.
    pub entries: Vec<(ShardId, Entry)>,
    /// Failovers that the sender cannot write, for the receiver to pass on to etcd.
    pub proposal: Option<Proposal>,
    /// A node that the receiver does not hear, and never has if it started during a partition.
    pub introduction: Option<Introduction>,
    /// The sender's load, whenever it has measured that anew.
    pub load: Option<NodeLoad>,
    /// For how many more seconds a port may rest by a longer rest that the sender's policy had. A node that has just started cannot know.
    pub earlier_rest_s: u32,
    /// When the sender was last in the routes for a second or more, and could not reach the receiver.
    #[serde(default, skip_serializing_if = "Since::<17>::omits", deserialize_with = "Since::<17>::read")]
    pub testimony: Option<Span>,
    /// The same of a node that the receiver does not hear.
    #[serde(default, skip_serializing_if = "Since::<17>::omits", deserialize_with = "Since::<17>::read")]
    pub hearsay: Option<Testimony>,
}

/// The part that is the same for every receiver.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct View {
    /// The nodes with which the sender is in contact.
    pub hears: NodeSet,
    /// The other nodes to which it can hand packets off: by one relay, by two, and so on.
    pub beyond: Vec<NodeSet>,
    /// How well the workers' datagrams reach it from each node.
    pub inbound: Grades,
    /// The nodes in contact that have told it that its datagrams to them are dead. Others would hear that only in their turn.
    pub dead_outbound: NodeSet,
    /// The nodes that it does without, because no path or detour joins its workers to theirs.
    pub rejects: NodeSet,
    /// One of its workers is stalled or overloaded, so pings that go unanswered say nothing of its paths.
    pub workers_lag: bool,
    /// The nodes with which it shares a shard. They watch it closely, and are asked if it is suspected.
    pub partners: Vec<NodeId>,
    /// The height of its map.
    pub height: u64,
    /// It has found that etcd's map went backwards.
    pub store_is_behind: bool,
    /// It is fit to be given shards.
    pub ready: bool,
    /// It cannot reach its routers, so the packets of its shards would be lost.
    pub unrouted: bool,
    /// The nodes in contact that say so of themselves, for a node that hears of them only from the sender.
    pub unrouted_peers: NodeSet,
    /// What its worst link to a router has lost.
    pub router_loss: RouterLoss,
    /// What its links to the routers carry.
    pub router_traffic: Traffic,
    /// Changes whenever the sender has been evicted, or may have been, so that its peers can tell one failover from the next.
    pub life: u32,
    /// Some of the shards whose owner cannot lead, and of which the sender has no complete table (rule 11).
    pub stranded: Vec<(ShardId, Epoch)>,
    /// The version of its policy.
    pub policy: u64,
    /// It could write to etcd.
    pub reaches_store: bool,
    /// Where it can be sent beacons, should a partition part it from the receiver.
    pub beacon_ports: Vec<BeaconPort>,
    /// The heaviest other side from which it has beacons.
    pub rival: Option<Weight>,
    /// None of the shards that it owns waits for the holders of a past epoch.
    pub has_recovered: bool,
    /// Some of its [routers that send packets without BFD](crate::Forwarding::senders).
    pub senders: Vec<u32>,
    /// The lost nodes that have just come back, and had not been in the routes meanwhile. Only format 16 needs that.
    pub excused: NodeSet,
    /// How well it does its share.
    pub fitness: Fitness,
    /// It has been told to stop.
    #[serde(default, skip_serializing_if = "Since::<17>::omits", deserialize_with = "Since::<17>::read")]
    pub is_stopping: bool,
    /// Changes whenever it loses a router that was sending it packets.
    #[serde(default, skip_serializing_if = "Since::<17>::omits", deserialize_with = "Since::<17>::read")]
    pub lost_sessions: u8,
    /// A bit for each router that [has no BGP session with it](crate::Forwarding::starved), and sends it nothing.
    #[serde(default, skip_serializing_if = "Since::<17>::omits", deserialize_with = "Since::<17>::read")]
    pub starved_by: u32,
}

impl View {
    /// Whether the routers may be sending the sender packets.
    pub fn draws_packets(&self) -> bool {
        self.ready && (!self.unrouted || !self.senders.is_empty())
    }

    /// How many relays the sender needs for a packet to `node`, if it has a way. One that is in contact counts as needing none.
    pub fn relays_to(&self, node: NodeId) -> Option<usize> {
        std::iter::once(&self.hears).chain(&self.beyond).position(|nodes| nodes.contains(node))
    }
}

/// A grade for each node. Nearly all are sound, and those take one bit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Grades {
    sound: NodeSet,
    bad: Vec<(NodeId, Grade)>,
}

impl Grades {
    /// They come in order of node.
    pub fn new(grades: impl Iterator<Item = (NodeId, Grade)> + Clone) -> Self {
        let sound = grades.clone().filter(|&(_, grade)| grade == Grade::Sound).map(|(node, _)| node);
        let bad = grades.filter(|(_, grade)| !matches!(grade, Grade::Sound | Grade::Untested));
        Self { sound: sound.collect(), bad: bad.collect() }
    }

    /// Whether too many are bad for one relay to bear, and over three in four.
    pub fn are_mostly_bad(&self) -> bool {
        let sound: u32 = self.sound.0.iter().map(|byte| byte.count_ones()).sum();
        self.bad.len() > FEW_BAD_PATHS.max(3 * sound as usize)
    }

    pub fn grade(&self, node: NodeId) -> Grade {
        match self.sound.contains(node) {
            true => Grade::Sound,
            false => self
                .bad
                .binary_search_by_key(&node, |&(bad, _)| bad)
                .map_or(Grade::Untested, |at| self.bad[at].1),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeSet(Vec<u8>);

impl NodeSet {
    pub fn contains(&self, node: NodeId) -> bool {
        self.0.get(node.index() / 8).is_some_and(|byte| byte >> (node.0 % 8) & 1 == 1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        let mut bytes = Vec::new();
        for node in nodes {
            bytes.resize(bytes.len().max(node.index() / 8 + 1), 0);
            bytes[node.index() / 8] |= 1 << (node.0 % 8);
        }
        Self(bytes)
    }
}

impl Heartbeat {
    pub fn encode(&self) -> Vec<u8> {
        let bytes = self.formats.newest.scope(|| postcard::to_allocvec(self));
        bytes.expect("a heartbeat has nothing that cannot be encoded")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        Self::formats_of(bytes)?.newest.scope(|| postcard::from_bytes(bytes).ok())
    }

    pub fn formats_of(bytes: &[u8]) -> Option<Formats> {
        postcard::from_bytes(bytes).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_sample() {
        keel_samples::check("heartbeats", |format| {
            [
                keel_samples::message::<Heartbeat>("Heartbeat"),
                keel_samples::message::<crate::Beacon>("Beacon"),
                keel_samples::bytes(
                    "empty",
                    &Heartbeat { formats: Formats::only(format), stamp: 1 << 40, ..Heartbeat::default() }
                        .encode(),
                ),
            ]
            .concat()
        });
    }
}
