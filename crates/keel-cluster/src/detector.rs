//! Decides which peers have failed. It never does so on this node's word alone.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_state::{Member, NodeId, Time};
use serde::{Deserialize, Serialize};

use crate::heartbeat::{Heartbeat, View};
use crate::{Opinion, Opinions, Settings};

/// How long a peer must be in contact before shards move to it. Each failure soon after a return doubles that.
const PROBATION: Duration = Duration::from_millis(500);
const LONGEST_PROBATION: Duration = Duration::from_secs(16);
const FORGIVEN_AFTER: Duration = Duration::from_secs(30);
/// In timeouts: how long the loser of a broken link leaves it to the winner, who may be unable to act.
const LOSER_WAITS: u32 = 16;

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
    /// Whether heartbeats pass both ways.
    pub fn in_contact(self) -> bool {
        matches!(self, Self::Settled | Self::Returning)
    }
}

pub(crate) struct Peer {
    pub member: Member,
    pub health: Health,
    /// From its newest heartbeat.
    pub view: View,
    pub stamp: Option<u64>,
    /// Our newest heartbeat that it has echoed.
    echoed: Option<Time>,
    /// When contact was made or lost.
    changed_at: Time,
    probation: Duration,
}

pub(crate) struct Detector {
    me: NodeId,
    timeout: Duration,
    peers: BTreeMap<NodeId, Peer>,
    last_run: Time,
    /// When this node last woke from a stall. Silence before then was its own doing.
    woke_at: Time,
}

impl Opinions for Detector {
    fn peer(&self, node: NodeId) -> Option<Opinion<'_>> {
        let peer = self.peers.get(&node)?;
        Some(Opinion { member: peer.member, health: peer.health, stranded: &peer.view.stranded })
    }
}

impl Detector {
    pub fn new(me: NodeId, settings: &Settings, now: Time) -> Self {
        Self { me, timeout: settings.timeout, peers: BTreeMap::new(), last_run: now, woke_at: now }
    }

    /// Starts to watch a member, in place of any earlier run of its node.
    pub fn watch(&mut self, now: Time, member: Member) {
        let earlier = self.peers.get(&member.node);
        let probation = earlier.map_or(PROBATION, |earlier| earlier.probation);
        // It has yet to learn of us, too.
        let changed_at = now + 4 * self.timeout;
        let (health, view) = (Health::Suspected, View::default());
        self.peers.insert(
            member.node,
            Peer { member, health, view, stamp: None, echoed: None, changed_at, probation },
        );
    }

    pub fn forget(&mut self, node: NodeId) {
        self.peers.remove(&node);
    }

    pub fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.values()
    }

    pub fn in_contact(&self) -> impl Iterator<Item = &Peer> {
        self.peers().filter(|peer| peer.health.in_contact())
    }

    pub fn peer(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node)
    }

    /// Returns false for a heartbeat that is from a stranger, or was overtaken.
    pub fn hear(&mut self, now: Time, from: Member, heartbeat: &Heartbeat) -> bool {
        let Some(peer) = self.peers.get_mut(&from.node) else { return false };
        let news = peer.member == from && Some(heartbeat.stamp) >= peer.stamp;
        if news {
            peer.stamp = Some(heartbeat.stamp);
            peer.echoed = peer.echoed.max(heartbeat.echo.map(Time::from_nanos).filter(|&echo| echo <= now));
            peer.view.clone_from(&heartbeat.view);
        }
        news
    }

    /// Whether any peer has answered since this node last stalled, so that what it knows is current.
    pub fn is_confirmed(&self) -> bool {
        self.in_contact().any(|peer| peer.echoed >= Some(self.woke_at))
    }

    /// Judges every peer again, and returns those whose health changed, each with what it was.
    pub fn run(&mut self, now: Time) -> Vec<(NodeId, Health)> {
        if now.since(self.last_run) > self.timeout / 2 {
            self.woke_at = now;
        }
        self.last_run = now;
        let before: Vec<_> = self.peers().map(|peer| (peer.member.node, peer.health)).collect();
        self.follow_contact(now);
        for &(node, _) in &before {
            let health = self.judge(now, &self.peers[&node]);
            self.peers.entry(node).and_modify(|peer| peer.set_health(health));
        }
        before.into_iter().filter(|(node, was)| self.peers[node].health != *was).collect()
    }

    /// When the next peer will be suspected, if it stays silent.
    pub fn deadline(&self) -> Option<Time> {
        self.in_contact().filter_map(|peer| Some(peer.echoed?.max(self.woke_at) + self.timeout)).min()
    }

    /// For each peer that is out of contact, one that is in contact with both of us.
    pub fn detours(&self) -> Vec<(NodeId, Member)> {
        let detour = |lost: &Peer| {
            let relays = || self.in_contact().filter(|relay| relay.view.hears.contains(lost.member.node));
            // The next on the ring, so that different broken links load different relays.
            let relay =
                relays().find(|relay| relay.member.node > lost.member.node).or_else(|| relays().next())?;
            Some((lost.member.node, relay.member))
        };
        self.peers().filter(|peer| !peer.health.in_contact()).filter_map(detour).collect()
    }

    fn follow_contact(&mut self, now: Time) {
        let excused = now.since(self.woke_at) < self.timeout;
        let mut regained = false;
        for peer in self.peers.values_mut() {
            let answers = peer.echoed.is_some_and(|echoed| now.since(echoed) < self.timeout);
            if answers && !peer.health.in_contact() {
                (peer.health, peer.changed_at, regained) = (Health::Returning, now, true);
            } else if !answers && !excused && peer.health.in_contact() {
                (peer.health, peer.changed_at) = (Health::Suspected, now);
            } else if answers && now.since(peer.changed_at) > FORGIVEN_AFTER {
                peer.probation = PROBATION;
            }
        }
        if regained {
            // A partition is healing, and its peers come back one by one. The first must not be taken for a
            // witness against the rest.
            for peer in self.peers.values_mut().filter(|peer| !peer.health.in_contact()) {
                peer.changed_at = peer.changed_at.max(now + self.timeout / 2);
            }
        }
    }

    fn judge(&self, now: Time, peer: &Peer) -> Health {
        let lasted = now.since(peer.changed_at);
        if peer.health.in_contact() {
            return if peer.view.ready && lasted >= peer.probation {
                Health::Settled
            } else {
                Health::Returning
            };
        }
        // A witness has heard from us since the suspicion began and since our last stall, and we from it. Were
        // we the one that is cut off or deaf, there would be none, and we would strand the only copy.
        let since = peer.changed_at.max(self.woke_at);
        let witnesses = || self.in_contact().filter(|witness| witness.echoed >= Some(since));
        let agreeing = witnesses().filter(|witness| !witness.view.hears.contains(peer.member.node)).count();
        if now.since(self.woke_at) < self.timeout || witnesses().next().is_none() {
            Health::Suspected
        } else if 2 * agreeing > self.in_contact().count() {
            Health::Failed
        } else if lasted < self.timeout {
            // The others may be about to agree.
            Health::Suspected
        } else if self.me < peer.member.node || lasted >= LOSER_WAITS * self.timeout {
            Health::Failed
        } else {
            Health::Outranks
        }
    }
}

impl Peer {
    fn set_health(&mut self, health: Health) {
        if health == Health::Failed && self.health != Health::Failed && self.echoed.take().is_some() {
            self.probation = (2 * self.probation).min(LONGEST_PROBATION);
        }
        self.health = health;
    }
}
