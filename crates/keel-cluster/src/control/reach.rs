//! Takes a node out of the routes when a partition has left it on the side that can carry less.
//!
//! The routers spread packets over the nodes of both sides, and each side drops those of the other's shards. So all but one
//! side should leave. They cannot talk, so each weighs itself against the nodes that it has lost, by the map and by what
//! those said last. That is done so that two sides do not both find themselves the lighter.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_state::{Entry, Member, NodeId, ShardId, Time};
use tracing::warn;

use super::{Control, StoreReach};
use crate::Opinions;
use crate::detector::Peer;

/// The side that will take the shards looks no better until its failover is done. It has this long from the cut, which
/// is enough for an election in etcd and a second ballot, and leaves the routers time to act within the promised 300 ms.
const LEAVE_AFTER: Duration = Duration::from_millis(150);
/// If the failure timeout takes up most of that, it has at least this long from then.
const REWRITE_PATIENCE: Duration = Duration::from_millis(75);
/// A node that has been cut off from etcd for this long has noticed.
const STORE_MISSED_AFTER: Duration = Duration::from_secs(4);

/// Whether this node's side of a partition is the one to carry the traffic.
#[derive(Default)]
pub(super) struct Reach {
    /// Whether the routers send each shard's packets to its owner, so that both sides can carry their own.
    pub is_steered: bool,
    /// When this node last learnt of a failover.
    pub failover_at: Option<Time>,
    /// Since when it has seemed that it may be on the lighter side.
    in_doubt_since: Option<Time>,
    is_lost: bool,
}

impl Reach {
    /// Whether it has been on the lighter side for longer than a failover takes.
    pub fn is_lost(&self) -> bool {
        self.is_lost
    }
}

/// Some shards. More are heavier, and among equals those with the lowest number.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Weight {
    shards: usize,
    lowest: Option<Reverse<ShardId>>,
}

impl Weight {
    fn of(shard: ShardId) -> Self {
        Self { shards: 1, lowest: Some(Reverse(shard)) }
    }

    fn and(self, other: Self) -> Self {
        Self { shards: self.shards + other.shards, lowest: self.lowest.max(other.lowest) }
    }
}

/// How a partition divides the shards.
#[derive(Default)]
struct Division {
    /// Those whose holders are all on this side.
    ours: Weight,
    /// Those that have holders on more than one side. They go to a side that reaches etcd.
    torn: Weight,
    /// The rest, by groups of lost nodes that share them. Nodes of different groups may be cut from each other too.
    theirs: Vec<(BTreeSet<NodeId>, Weight)>,
    /// Whether some lost nodes may be failing over the torn shards.
    they_may_write: bool,
}

impl Division {
    fn add_to_theirs(&mut self, mut nodes: BTreeSet<NodeId>, mut weight: Weight) {
        for (mut group, its) in
            self.theirs.extract_if(.., |(group, _)| !group.is_disjoint(&nodes)).collect::<Vec<_>>()
        {
            nodes.append(&mut group);
            weight = weight.and(its);
        }
        self.theirs.push((nodes, weight));
    }

    fn is_outweighed(&self, we_can_write: bool) -> bool {
        let groups = self.theirs.iter().map(|&(_, weight)| weight);
        match we_can_write {
            true => groups.max() > Some(self.ours.and(self.torn)),
            false if self.they_may_write => groups.fold(self.torn, Weight::and) > self.ours,
            false => groups.max() > Some(self.ours),
        }
    }
}

impl Control {
    pub(super) fn review_reach(&mut self, now: Time) {
        // A node that is still reading the map is out of the routes for that reason.
        let has_none = self.map.is_complete() && !self.has_shard_in_contact();
        let is_weighed = self.map.is_complete() && !self.reach.is_steered;
        let division = if is_weighed { self.division(now) } else { Division::default() };
        let is_in_doubt = has_none || division.is_outweighed(false);
        self.reach.in_doubt_since = is_in_doubt
            .then(|| self.reach.in_doubt_since.unwrap_or_else(|| self.detector.loss_was_due_at(now)));
        let is_lost = self.reach.in_doubt_since.is_some_and(|since| {
            now.since(since) >= self.patience_with_partition()
                && (has_none || division.is_outweighed(self.side_can_write(now, since)))
        });
        let due_at = self.reach.in_doubt_since.map(|since| since + self.patience_with_partition());
        self.plan_at = due_at.filter(|&at| at > now).map_or(self.plan_at, |at| at.min(self.plan_at));
        if !std::mem::replace(&mut self.reach.is_lost, is_lost) && is_lost {
            match has_none {
                true => {
                    warn!("every shard has a holder that this node cannot reach, so it leaves the routes")
                }
                false => warn!(
                    "the nodes that this one cannot reach may carry more shards, so it leaves the routes"
                ),
            }
        }
    }

    /// The doubt begins a timeout after the cut, or in a large cluster once every peer has missed its turn.
    fn patience_with_partition(&self) -> Duration {
        LEAVE_AFTER.saturating_sub(self.timers().timeout().max(self.detector.turn())).max(REWRITE_PATIENCE)
    }

    fn is_present(&self, peer: &Peer) -> bool {
        peer.health.in_contact() && !self.detector.is_missing(peer.member.node)
    }

    fn has_shard_in_contact(&self) -> bool {
        let reaches = |member: Member| {
            member == self.me || self.detector.peer(member.node).is_some_and(|peer| self.is_present(peer))
        };
        self.map.iter().any(|(_, entry)| entry.is_some_and(|entry| entry.holders().all(reaches)))
    }

    /// Whether this side is known to have reached etcd `since` the partition.
    fn side_can_write(&self, now: Time, since: Time) -> bool {
        let mut stores = self.detector.in_contact().map(|peer| peer.view.store).chain([self.store]);
        match now.since(since) < STORE_MISSED_AFTER {
            true => self.reach.failover_at >= Some(since),
            false => stores.any(|store| store != StoreReach::None),
        }
    }

    fn division(&self, now: Time) -> Division {
        let (present, absent): (Vec<_>, Vec<_>) =
            self.detector.peers().partition(|peer| self.is_present(peer));
        let is_relayed =
            |peer: &Peer| present.iter().any(|relay| self.detector.vouches_for(relay, peer.member.node));
        let lost = absent.into_iter().filter(|peer| !is_relayed(peer));
        let lost: BTreeMap<_, _> = lost.map(|peer| (peer.member, peer)).collect();
        let mut division = Division::default();
        // One node by itself can carry nothing.
        if lost.len() < 2 {
            return division;
        }
        let mut lost_holders = BTreeSet::new();
        for (shard, entry) in self.map.iter() {
            let holders = entry.into_iter().flat_map(Entry::holders);
            let holders: Vec<_> = holders.filter(|&holder| !self.members.has_ended(holder)).collect();
            let beyond: Vec<_> = holders.iter().filter_map(|holder| lost.get(holder).copied()).collect();
            lost_holders.extend(beyond.iter().map(|peer| peer.member));
            match beyond.split_first() {
                None if holders.is_empty() => {}
                None => division.ours = division.ours.and(Weight::of(shard)),
                Some((first, rest))
                    if beyond.len() == holders.len()
                        && !rest.is_empty()
                        && rest.iter().all(|other| may_be_a_side(first, other)) =>
                {
                    division.add_to_theirs(
                        beyond.iter().map(|peer| peer.member.node).collect(),
                        Weight::of(shard),
                    )
                }
                Some(_) => division.torn = division.torn.and(Weight::of(shard)),
            }
        }
        // If etcd had all its members, a cut in two has left its majority on one side. If not, it may have none on either.
        let may_write = |peer: &Peer| match peer.view.store {
            StoreReach::Whole => true,
            StoreReach::Part => now.since(peer.heard_at) < self.settings.max_timeout,
            StoreReach::None => false,
        };
        let mut writers = lost_holders.iter().map(|holder| lost[holder]).filter(|peer| may_write(peer));
        division.they_may_write = writers.any(|one| lost.values().any(|other| may_be_a_side(one, other)));
        division
    }
}

/// Whether two lost nodes may be carrying traffic together. If one saw the other go, they have failed one after the other.
fn may_be_a_side(one: &Peer, other: &Peer) -> bool {
    let was_with = |one: &Peer, other: &Peer| {
        !one.has_spoken() || one.view.hears.contains(other.member.node) && !one.view.unrouted
    };
    one.member != other.member && was_with(one, other) && was_with(other, one)
}
