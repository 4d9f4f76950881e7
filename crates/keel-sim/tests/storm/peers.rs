//! What stands in for the detector: opinions that follow the truth late, and are at times plainly wrong.

use keel_cluster::{Health, Opinion, Opinions};
use keel_state::{Epoch, Member, NodeId, ShardId, Time};
use rand::prelude::*;

use crate::Nanos;
use crate::setup::Aim;
use crate::world::World;

pub struct Peer {
    pub member: Member,
    health: Health,
    since: Time,
    flaps: bool,
    /// These three are as it last said.
    stranded: Vec<(ShardId, Epoch)>,
    policy: Option<u64>,
    cut_from: Vec<bool>,
    pub is_unrouted: bool,
    /// What is thought of it until then, whatever the truth.
    pub prejudice: (Nanos, Health),
}

impl Peer {
    pub fn new(member: Member) -> Self {
        Self {
            member,
            health: Health::Settled,
            since: Time::default(),
            flaps: false,
            stranded: Vec::new(),
            policy: None,
            cut_from: Vec::new(),
            is_unrouted: false,
            prejudice: (0, Health::Settled),
        }
    }
}

pub struct Peers {
    pub me: NodeId,
    pub all: Vec<Peer>,
}

impl Opinions for Peers {
    fn peer(&self, node: NodeId) -> Option<Opinion<'_>> {
        let Peer { member, health, since, flaps, ref stranded, .. } = self.all[node.index()];
        (node != self.me).then_some(Opinion { member, health, since, flaps, stranded })
    }

    fn is_cut_from(&self, peer: NodeId, other: NodeId) -> bool {
        self.all[peer.index()].cut_from.get(other.index()) == Some(&true)
    }

    fn policy_of(&self, peer: NodeId) -> Option<u64> {
        self.all[peer.index()].policy
    }
}

impl World {
    /// Brings what `node` thinks of `other` a step nearer to the truth.
    pub fn reconsider(&mut self, node: usize, other: usize) {
        let (now, clock) = (self.now, self.nodes[node].clock(self.now));
        let is_open = |from: usize, to: usize| self.paths[from][to].cut_until <= now;
        let in_reach = self.is_running(self.nodes[node].peers.all[other].member)
            && self.nodes[other].stalled_until <= now
            && is_open(node, other)
            && is_open(other, node);
        let [me, it] = self.nodes.get_disjoint_mut([node, other]).expect("they are two nodes");
        let (peer, notices) = (&mut me.peers.all[other], self.random.random_ratio(1, 3));
        let health = match (peer.prejudice, in_reach) {
            ((until, health), _) if until > now => health,
            (_, true) if notices || peer.health == Health::Settled => Health::Settled,
            (_, true) => Health::Returning,
            (_, false) if notices => Health::Failed,
            (_, false) => peer.health,
        };
        if health.in_contact() != peer.health.in_contact() {
            peer.since = clock;
        }
        peer.health = health;
        // One that flaps is not readmitted, which lets a shard's past grow.
        peer.flaps = self.is_stormy && (self.setup.aim == Aim::Recoveries || self.random.random_ratio(1, 3));
        if in_reach {
            peer.stranded.clone_from(&it.stranded);
            peer.policy = Some(it.policy);
            peer.is_unrouted = it.unrouted_until > now;
            peer.cut_from = it.peers.all.iter().map(|its| !its.health.in_contact()).collect();
        }
    }
}
