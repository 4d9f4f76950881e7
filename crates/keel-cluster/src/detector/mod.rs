//! Decides which peers have failed. It never does so on this node's word alone.
//!
//! Only a node's partners, with which it shares shards, can act on its failure, so only they need to hear from it
//! at every beat. The rest take turns. A node's heartbeats therefore do not grow with the cluster.

mod rejections;
mod routes;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use keel_state::{Epoch, Member, NodeId, ShardId, Time};

pub(crate) use self::rejections::Rejections;
use self::routes::{Connection, Routes};
use crate::heartbeat::{Fitness, Grades, Heartbeat, View};
use crate::node_map::NodeMap;
use crate::paths::Grade;
use crate::timers::Lateness;
use crate::{Health, Opinion, Opinions, Settings, Timers};

/// How long a peer must be in contact before shards move to it. Each failure or restart soon after a return doubles that.
const PROBATION: Duration = Duration::from_millis(500);
const LONGEST_PROBATION: Duration = Duration::from_secs(16);
const FORGIVEN_AFTER: Duration = Duration::from_secs(30);
/// How long the loser of a broken link leaves it to the winner, who may be unable to act, besides a few timeouts.
const LOSER_WAITS: Duration = Duration::from_millis(500);
/// Peers that are not close and get a heartbeat at each beat, at most. In a cluster this small, all do.
const TURNS_IN_BEAT: usize = 8;
/// In a larger one the detector runs no more often than this.
const RUN_EVERY: Duration = Duration::from_millis(2);
/// A stall that begins within this many timeouts of the last one's end belongs to the same series.
const SERIES_WITHIN: u32 = 4;

/// A change in what a node thinks of one run of a peer.
#[derive(Clone, Copy, Debug)]
pub struct Verdict {
    /// The peer.
    pub member: Member,
    /// What it was.
    pub was: Health,
    /// What it is now.
    pub health: Health,
    /// When its newest heartbeat came.
    pub heard_at: Time,
    /// Whether heartbeats still pass both ways, and it is out of contact only for its bad paths.
    pub is_shut_out: bool,
}

pub(crate) struct Peer {
    pub member: Member,
    pub health: Health,
    /// From its newest heartbeat.
    pub view: View,
    /// When that last named other nodes as in contact.
    contacts_changed_at: Time,
    /// From all its heartbeats, in order of shard and with the newest epoch of each. What it has said of an epoch stays true.
    stranded: Vec<(ShardId, Epoch)>,
    /// Of its newest heartbeat.
    pub stamp: Option<u64>,
    timers: Timers,
    pub every_beat: bool,
    /// Whether that had an echo.
    echoes: bool,
    /// Whether heartbeats passed both ways when it was last judged.
    pub answers: bool,
    pub connection: Connection,
    /// Our newest heartbeat that it has echoed.
    echoed: Option<Time>,
    /// When its newest heartbeat came.
    pub heard_at: Time,
    /// Since when none of its workers has lagged, by its own word.
    kept_up_since: Time,
    /// They have read all that came before this time.
    pub read_up_to: Time,
    /// Since when its heartbeats have come at every beat, give or take the longest timeout.
    steady_since: Time,
    /// Since when this node has wanted to hear from it at every beat, and whether it wants the same.
    pub close_since: Option<Time>,
    wants_close: bool,
    /// When contact was made or lost.
    changed_at: Time,
    /// Silence before this time is put down to this node's own stalls.
    excused_from: Time,
    probation: Duration,
    /// Whether it has been in contact since it last failed. One absence is one failure, however often it is judged.
    has_returned: bool,
}

pub(crate) struct Detector {
    me: NodeId,
    settings: Settings,
    lateness: Lateness,
    /// The slowest that this node, or any in contact with it, proposes.
    timers: Timers,
    partners: Vec<NodeId>,
    peers: NodeMap<Peer>,
    /// Those of all the peers, as of the last run.
    inbound: Grades,
    last_run: Time,
    /// When this node last woke from a stall, and whether that was not the first of a series.
    woke_at: Time,
    keeps_stalling: bool,
    /// Whether its last run came after a stall.
    has_just_woken: bool,
    /// When the peer that was lost last fell silent.
    last_loss: Option<Time>,
    /// The nodes that have fallen silent along with many others, in order. They may have yet to miss their own turns.
    presumed_missing: Vec<NodeId>,
}

impl Opinions for Detector {
    fn peer(&self, node: NodeId) -> Option<Opinion<'_>> {
        let peer = self.peers.get(node)?;
        let (since, flaps) = (peer.changed_at, peer.probation > 4 * PROBATION);
        Some(Opinion { member: peer.member, health: peer.health, since, flaps, stranded: &peer.stranded })
    }

    fn is_cut_from(&self, peer: NodeId, other: NodeId) -> bool {
        self.peers.get(peer).is_some_and(|peer| !peer.view.hears.contains(other))
    }

    fn silence_of(&self, peer: NodeId, now: Time) -> Option<Duration> {
        self.peers.get(peer).filter(|peer| peer.stamp.is_some()).map(|peer| now.since(peer.heard_at))
    }

    fn relays_to(&self, relay: NodeId, other: NodeId) -> bool {
        let Some((Peer { view, .. }, far_end)) = self.peers.get(relay).zip(self.peers.get(other)) else {
            return false;
        };
        let reaches = |end| {
            view.hears.contains(end)
                && view.inbound.grade(end) > Grade::Dead
                && !view.dead_outbound.contains(end)
        };
        // One that answers has had its detours tested, and is out of contact for what that showed.
        !far_end.answers && reaches(self.me) && reaches(other)
    }

    fn calls_unrouted(&self, peer: NodeId, other: NodeId) -> bool {
        self.peers.get(peer).is_some_and(|peer| peer.view.unrouted_peers.contains(other))
    }

    fn contacts_changed_at(&self, peer: NodeId) -> Option<Time> {
        self.peers.get(peer).map(|peer| peer.contacts_changed_at)
    }

    fn stands_aside(&self, peer: NodeId) -> bool {
        self.peers.get(peer).is_some_and(|peer| matches!(peer.view.fitness, Fitness::Aside(_)))
    }

    fn is_ready(&self, peer: NodeId) -> bool {
        self.peers.get(peer).is_some_and(|peer| peer.view.ready)
    }

    fn is_missing(&self, node: NodeId) -> bool {
        let is_silent_since = |peer: &Peer, loss| {
            peer.heard_at <= loss + self.timers.heartbeat()
                && self.last_run.since(peer.heard_at) > self.turn()
        };
        self.last_loss
            .is_some_and(|loss| self.peers.get(node).is_some_and(|peer| is_silent_since(peer, loss)))
            || self.presumed_missing.binary_search(&node).is_ok()
    }

    fn policy_of(&self, peer: NodeId) -> Option<u64> {
        self.peers.get(peer).map(|peer| peer.view.policy)
    }

    fn timeout(&self) -> Duration {
        self.timers.timeout()
    }
}

impl Detector {
    pub fn new(me: NodeId, settings: &Settings, now: Time) -> Self {
        Self {
            me,
            settings: *settings,
            lateness: Lateness::default(),
            timers: Timers::new(settings.heartbeat, settings.min_timeout),
            partners: Vec::new(),
            peers: NodeMap::new(),
            inbound: Grades::default(),
            last_run: now,
            woke_at: now,
            keeps_stalling: false,
            has_just_woken: false,
            last_loss: None,
            presumed_missing: Vec::new(),
        }
    }

    /// Starts to watch a member, in place of any earlier run of its node.
    pub fn watch(&mut self, now: Time, member: Member) {
        let earlier = self.peers.get(member.node);
        let probation = earlier.map_or(PROBATION, |earlier| earlier.probation);
        // It has yet to learn of us, too.
        let changed_at = now + 4 * self.timeout() + self.slack();
        let (health, view) = (Health::Suspected, View::default());
        self.peers.insert(
            member.node,
            Peer {
                member,
                health,
                view,
                contacts_changed_at: now,
                stranded: Vec::new(),
                stamp: None,
                timers: Timers::default(),
                every_beat: false,
                echoes: false,
                answers: false,
                connection: Connection::default(),
                echoed: None,
                heard_at: now,
                kept_up_since: now,
                read_up_to: Time::default(),
                steady_since: now,
                close_since: None,
                wants_close: false,
                changed_at,
                excused_from: self.woke_at,
                probation,
                has_returned: false,
            },
        );
    }

    pub fn forget(&mut self, node: NodeId) {
        self.peers.remove(node);
    }

    pub fn set_inbound(&mut self, node: NodeId, grade: Grade) {
        self.peers.modify(node, |peer| peer.connection.inbound = grade);
    }

    /// Does without a peer for its paths, or stops doing so.
    pub fn set_rejected(&mut self, node: NodeId, rejected: bool) {
        self.peers.modify(node, |peer| peer.connection.rejected = rejected);
    }

    pub fn routes(&self) -> Routes<'_> {
        Routes { me: self.me, detector: self }
    }

    /// The earliest that news may make it run again. In a large cluster a run takes long, and in trouble every heartbeat is news.
    pub fn rests_until(&self) -> Time {
        if self.period() > 1 { self.last_run + RUN_EVERY } else { Time::default() }
    }

    /// Whether there is a [new](Peer::is_new) peer.
    pub fn has_paths_to_test(&self) -> bool {
        self.peers().any(Peer::is_new)
    }

    pub fn peers(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.peers.values()
    }

    pub fn in_contact(&self) -> impl Iterator<Item = &Peer> {
        self.peers().filter(|peer| peer.health.in_contact())
    }

    /// The peers in contact that have lost their routers.
    pub fn unrouted(&self) -> impl Iterator<Item = NodeId> {
        self.in_contact().filter(|peer| peer.view.unrouted).map(|peer| peer.member.node)
    }

    pub fn peer(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(node)
    }

    /// The nodes with which this one shares a shard, in order.
    pub fn partners(&self) -> &[NodeId] {
        &self.partners
    }

    pub fn set_partners(&mut self, partners: Vec<NodeId>) {
        self.partners = partners;
    }

    pub fn presume_missing(&mut self, nodes: Vec<NodeId>) {
        self.presumed_missing = nodes;
    }

    /// Whether a peer gets a heartbeat at every beat.
    pub fn is_close(&self, peer: &Peer) -> bool {
        self.period() == 1 || peer.close_since.is_some() || peer.wants_close && peer.health.in_contact()
    }

    /// Whether it is in contact with nobody, as far as it can tell quickly.
    pub fn is_alone(&self) -> bool {
        let can_tell =
            |peer: &Peer| self.period() == 1 || self.partners.is_empty() || peer.close_since.is_some();
        !self.in_contact().any(can_tell)
    }

    /// The partners that are out of contact.
    pub fn lost_partners(&self) -> impl Iterator<Item = &Peer> {
        self.partners.iter().filter_map(|&node| self.peers.get(node)).filter(|peer| !peer.health.in_contact())
    }

    /// Every peer gets a heartbeat at least once in this many beats.
    pub fn period(&self) -> usize {
        self.peers.values().len().div_ceil(TURNS_IN_BEAT).max(1)
    }

    /// Returns false for a heartbeat that is from a stranger, or was overtaken.
    pub fn hear(&mut self, now: Time, from: Member, heartbeat: &Heartbeat) -> bool {
        let Some(peer) = self.peers.get_mut(from.node) else { return false };
        if peer.member != from || Some(heartbeat.stamp) < peer.stamp {
            return false;
        }
        let echo = heartbeat.echo.map(Time::from_nanos).filter(|&echo| echo <= now);
        // A longer silence was an outage. No timeout would have ridden it out, so it is no reason for a longer one.
        let (wait, ceiling) = (peer.wait(now, echo), self.settings.max_timeout);
        if !(peer.every_beat && heartbeat.every_beat) || now.since(peer.heard_at) > ceiling {
            peer.steady_since = now;
        } else if wait <= ceiling && !matches!(heartbeat.view.fitness, Fitness::Aside(_)) {
            self.lateness.note(now, wait.saturating_sub(heartbeat.timers.heartbeat()));
        }
        (peer.stamp, peer.heard_at, peer.wants_close) = (Some(heartbeat.stamp), now, heartbeat.close);
        (peer.timers, peer.every_beat) = (heartbeat.timers, heartbeat.every_beat);
        (peer.echoed, peer.echoes) = (peer.echoed.max(echo), heartbeat.echo.is_some());
        let kept_up = Duration::from_millis(heartbeat.kept_up_ms.into()).as_nanos() as u64;
        peer.kept_up_since = Time::from_nanos(now.as_nanos().saturating_sub(kept_up));
        // The heartbeat may have been held up, but was sent after the one that it echoes.
        let behind = Duration::from_millis(heartbeat.behind_ms.into()).as_nanos() as u64;
        let read_up_to = echo.map_or(0, |echo| echo.as_nanos().saturating_sub(behind));
        peer.read_up_to = peer.read_up_to.max(Time::from_nanos(read_up_to));
        if peer.view.hears != heartbeat.view.hears {
            peer.contacts_changed_at = now;
        }
        peer.view.clone_from(&heartbeat.view);
        for &(shard, epoch) in &heartbeat.view.stranded {
            match peer.stranded.binary_search_by_key(&shard, |&(known, _)| known) {
                Ok(at) => peer.stranded[at].1 = epoch,
                Err(at) => peer.stranded.insert(at, (shard, epoch)),
            }
        }
        true
    }

    /// What to echo to a peer. One that has gone silent gets nothing, and so learns at once that it is not heard.
    pub fn echo(&self, now: Time, peer: &Peer) -> Option<u64> {
        peer.stamp.filter(|_| peer.answers || now.since(peer.heard_at) < self.patience(peer))
    }

    /// The timers that are in force.
    pub fn timers(&self) -> Timers {
        self.timers
    }

    /// The timers that this node proposes.
    pub fn proposal(&self, now: Time) -> Timers {
        self.lateness.proposal(now, &self.settings)
    }

    /// Whether any peer has answered since this node last stalled, so that what it knows is current.
    pub fn is_confirmed(&self) -> bool {
        self.in_contact().any(|peer| peer.echoed >= Some(self.woke_at))
    }

    /// Whether to ask the peers for an answer at once. Nothing is done without one, and the next stall may come before the next beat.
    /// It asks once for each stall, even if its clock reads the same again: every answer would otherwise draw a question to all.
    pub fn needs_answers(&self) -> bool {
        self.keeps_stalling && self.has_just_woken
    }

    /// Judges every peer again, and returns those whose health changed, each with what it was.
    pub fn run(&mut self, now: Time) -> Vec<(NodeId, Health)> {
        self.timers = self.in_contact().map(|peer| peer.timers).fold(self.proposal(now), Timers::slower);
        // It runs at every beat, and a shorter stall than this cannot make a punctual peer look silent.
        self.has_just_woken =
            now.since(self.last_run) > (self.timeout() / 2).max(self.settings.heartbeat * 3 / 2);
        if self.has_just_woken {
            self.wake(now);
        }
        self.last_run = now;
        self.inbound = Grades::new(self.peers().map(|peer| (peer.member.node, peer.connection.inbound)));
        let mut before = self.follow_contact(now);
        self.draw_close(now);
        // In a small cluster, peers that fail together are lost together.
        let is_lost = |peer: &&Peer| {
            peer.has_spoken()
                && !peer.health.in_contact()
                && now.since(peer.heard_at) >= self.timeout().max(self.turn())
        };
        self.last_loss =
            self.peers().filter(is_lost).map(|peer| peer.heard_at).max().filter(|_| self.period() > 1);
        for peer in self.peers().filter(|peer| peer.health != Health::Settled || !peer.view.ready) {
            before.entry(peer.member.node).or_insert(peer.health);
        }
        for node in before.keys() {
            let health = self.judge(now, &self.peers[*node]);
            self.peers.modify(*node, |peer| peer.set_health(health));
        }
        before.into_iter().filter(|(node, was)| self.peers[*node].health != *was).collect()
    }

    /// When the next peer will be suspected, if it stays silent, or the wait for a broken link to a partner will end.
    pub fn deadline(&self) -> Option<Time> {
        let suspects = self.lost_partners().filter(|peer| peer.health == Health::Suspected);
        let link_waits = suspects.map(|peer| peer.changed_at + self.timers.link_wait());
        self.in_contact()
            .filter_map(|peer| Some(self.answers_until(peer)?.max(self.excused_until(peer))))
            .chain(link_waits.filter(|&at| at > self.last_run))
            .min()
    }

    /// When a partner would have been missed that fell silent with the peer that has just been lost. Others are missed later.
    pub fn loss_was_due_at(&self, now: Time) -> Time {
        let due_at = self.last_loss.map(|loss| loss + self.timeout().max(self.turn()));
        due_at.filter(|&at| now.since(at) <= self.slack() + self.turn()).map_or(now, |at| at.min(now))
    }

    /// Whether `relay` is still in contact with `node`. After a loss in a large cluster, only a partner of that node can
    /// say so, and only once it has had the time to miss it.
    pub fn vouches_for(&self, relay: &Peer, node: NodeId) -> bool {
        let can_tell = |loss| {
            relay.heard_at > loss + self.timeout() + 2 * self.timers.heartbeat()
                && relay.view.partners.contains(&node)
        };
        relay.view.hears.contains(node) && self.last_loss.is_none_or(can_tell)
    }

    /// A peer that has been silent for longer than this has missed its turn.
    pub fn turn(&self) -> Duration {
        (self.period() as u32 + 1) * self.timers.heartbeat()
    }

    /// How much longer a peer that is not close may be silent: two of its turns.
    pub fn slack(&self) -> Duration {
        2 * (self.period() as u32 - 1) * self.timers.heartbeat()
    }

    /// A peer must speak, and must show that it hears. An echo is up to two beats old when it comes.
    fn answers_until(&self, peer: &Peer) -> Option<Time> {
        let echoed = peer.echoed.filter(|_| peer.echoes)? + 2 * self.timers.heartbeat();
        let distant = (peer.heard_at + self.slack()).min(echoed + 2 * self.slack());
        // It takes a moment to learn that it has become close.
        let close = peer.close_since.map(|since| peer.heard_at.min(echoed).max(since + self.timeout()));
        Some(close.map_or(distant, |close| close.min(distant)) + self.timeout())
    }

    /// Takes in a stall of this node's. A peer that has not answered since the one before is excused only for this one's
    /// length, or a node that stalls often would never get to the end of a timeout.
    fn wake(&mut self, now: Time) {
        self.keeps_stalling = self.last_run.since(self.woke_at) < SERIES_WITHIN * self.timeout();
        // It began some time before the next beat was due.
        let stall = now.since(self.last_run).saturating_sub(self.settings.heartbeat / 2);
        for peer in self.peers.values_mut() {
            let starts_afresh = !self.keeps_stalling || peer.echoed >= Some(self.woke_at);
            peer.excused_from = if starts_afresh { now } else { peer.excused_from + stall };
        }
        self.woke_at = now;
    }

    /// After a stall of this node's, a peer needs time to show that it hears again.
    fn excused_until(&self, peer: &Peer) -> Time {
        self.end_of_excuse(peer, self.patience(peer))
    }

    /// If the others have lost a close peer too, it is given no more `patience` than on a quiet cluster.
    fn end_of_excuse(&self, peer: &Peer, patience: Duration) -> Time {
        let is_in_doubt = peer.echoed < Some(self.woke_at) && self.last_run < peer.excused_from + patience;
        let is_missed =
            is_in_doubt && peer.close_since.is_some() && self.ask_jury(peer, self.woke_at) == Some(true);
        peer.excused_from + if is_missed { self.settings.min_timeout } else { patience }
    }

    /// How long a peer may be silent.
    fn patience(&self, peer: &Peer) -> Duration {
        self.timeout() + if peer.close_since.is_some() { Duration::ZERO } else { self.slack() }
    }

    /// Partners are close, and so are the witnesses for any partner that is out of contact.
    fn draw_close(&mut self, now: Time) {
        let witnesses = self.lost_partners().flat_map(|peer| &peer.view.partners);
        let mut close: Vec<_> = witnesses.chain(&self.partners).copied().collect();
        close.sort_unstable();
        for peer in self.peers.values_mut() {
            peer.close_since =
                close.binary_search(&peer.member.node).ok().map(|_| peer.close_since.unwrap_or(now));
        }
    }

    /// Returns the peers with which contact was made or lost, each with the health that it had.
    fn follow_contact(&mut self, now: Time) -> BTreeMap<NodeId, Health> {
        let routes = self.routes();
        let state = |peer: &Peer| {
            // A lost peer that stops being close is allowed a longer silence, but has not come back for that.
            let may_answer = peer.answers || now.since(peer.heard_at) < self.timeout();
            let answers = may_answer && self.answers_until(peer) > Some(now);
            let connection = routes.review(peer);
            let is_connected =
                connection.tested && !connection.rejected && !peer.view.rejects.contains(self.me);
            (answers, connection, answers && is_connected, now < self.excused_until(peer))
        };
        let states: Vec<_> = self.peers().map(state).collect();
        let (mut before, mut regained) = (BTreeMap::new(), false);
        let mut is_healing = false;
        for (peer, (answers, connection, in_contact, excused)) in self.peers.values_mut().zip(states) {
            let node = peer.member.node;
            // Its heartbeats came all along, so its return says nothing of a peer whose heartbeats do not.
            let was_only_shut_out = peer.answers && peer.connection.tested;
            (peer.answers, peer.connection) = (answers || excused && peer.answers, connection);
            if in_contact && !peer.health.in_contact() {
                before.insert(node, peer.health);
                (peer.health, peer.changed_at, regained) = (Health::Returning, now, true);
                is_healing |= !was_only_shut_out;
            } else if !in_contact && !excused && peer.health.in_contact() {
                before.insert(node, peer.health);
                (peer.health, peer.changed_at) = (Health::Suspected, now);
            } else if in_contact && now.since(peer.changed_at) > FORGIVEN_AFTER {
                peer.probation = PROBATION;
            }
        }
        if regained {
            // A partition is healing, and its peers come back one by one. The first must not be taken for a
            // witness against the rest.
            let [close, distant] =
                [Duration::ZERO, self.slack()].map(|slack| now + (self.timeout() + slack) / 2);
            let may_follow = |peer: &&mut Peer| !peer.health.in_contact() && (is_healing || peer.answers);
            for peer in self.peers.values_mut().filter(may_follow) {
                peer.changed_at =
                    peer.changed_at.max(if peer.close_since.is_some() { close } else { distant });
            }
        }
        before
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
        let is_excused = now < self.end_of_excuse(peer, self.timeout());
        if now < since || is_excused || peer.answers && !peer.connection.tested {
            return Health::Suspected;
        }
        let Some(most_agree) = self.ask_jury(peer, since) else { return Health::Suspected };
        if most_agree {
            Health::Failed
        } else if lasted < self.timers.link_wait() {
            Health::Suspected
        } else if self.outranks(peer) || lasted >= LOSER_WAITS + 3 * self.timeout() {
            Health::Failed
        } else {
            Health::Outranks
        }
    }

    /// Whether most of those who can tell have said `since` then that they have lost the peer. `None` if none has answered.
    fn ask_jury(&self, peer: &Peer, since: Time) -> Option<bool> {
        // Those that fell silent with it would never answer.
        let others =
            || self.in_contact().filter(|it| it.member != peer.member && !self.is_missing(it.member.node));
        // In a large cluster only its partners hear from it often enough to say, if any of them can be asked.
        let watches = |witness: &Peer| peer.view.partners.contains(&witness.member.node);
        let anyone = self.period() == 1 || !others().any(watches);
        let jury = || others().filter(|witness| anyone || watches(witness));
        let witnesses = || jury().filter(|witness| witness.echoed >= Some(since));
        let agreeing = witnesses().filter(|witness| !witness.view.hears.contains(peer.member.node)).count();
        witnesses().next().map(|_| 2 * agreeing > jury().count())
    }

    /// Whether this node wins if only the link between the two is broken. One that has rejected the other has found its
    /// own paths to other nodes good, whereas the other may be about to be rejected by all.
    fn outranks(&self, peer: &Peer) -> bool {
        let is_rejected_by_peer = peer.view.rejects.contains(self.me);
        (is_rejected_by_peer, self.me) < (peer.connection.rejected, peer.member.node)
    }
}

impl Peer {
    /// Whether it may be alive, and its paths have yet to be tested.
    pub fn is_new(&self) -> bool {
        self.health == Health::Suspected && !self.connection.tested
    }

    /// Whether it was running, and its workers kept up, for all of a `span`. `None` until it has been heard from since.
    pub fn kept_up(&self, span: &Range<Time>) -> Option<bool> {
        match self.answers && self.kept_up_since <= span.start {
            true => (self.echoed >= Some(span.end)).then_some(true),
            false => Some(false),
        }
    }

    /// Whether any heartbeat has come from it.
    pub fn has_spoken(&self) -> bool {
        self.stamp.is_some()
    }

    /// How long this node has waited for a heartbeat that has just come, or for the echo in it if that is longer.
    /// Were it punctual and the network instant, neither would be over one beat.
    fn wait(&self, now: Time, echo: Option<Time>) -> Duration {
        // An echo that is repeated, or is left over from an outage, says nothing of the round trip.
        let is_new = |&echo: &Time| self.echoed.is_some_and(|old| echo > old) && echo >= self.steady_since;
        now.since(echo.filter(is_new).map_or(self.heard_at, |echo| echo.min(self.heard_at)))
    }

    fn set_health(&mut self, health: Health) {
        self.has_returned |= health.in_contact();
        if health == Health::Failed && self.health != Health::Failed {
            self.echoed = None;
            if std::mem::take(&mut self.has_returned) {
                self.probation = (2 * self.probation).min(LONGEST_PROBATION);
            }
        }
        self.health = health;
    }
}

#[cfg(test)]
mod tests {
    use keel_state::testing::member;

    use super::*;

    #[test]
    fn a_node_that_keeps_stalling_asks_for_answers_once_though_its_clock_reads_the_same_again() {
        let [heartbeat, min_timeout, max_timeout] = [10, 25, 150].map(Duration::from_millis);
        let settings =
            Settings { shards: 1, copies: 2, heartbeat, min_timeout, max_timeout, rest: Duration::ZERO };
        let at = |millis| Time::default() + Duration::from_millis(millis);
        let mut detector = Detector::new(member(0).node, &settings, at(0));
        let mut asks_at = |millis| {
            detector.run(at(millis));
            detector.needs_answers()
        };
        asks_at(100);
        assert_eq!([200, 200, 201, 300].map(asks_at), [true, false, false, true]);
    }

    /// A peer that wakes from a long pause may answer before it has read all that waited for it.
    #[test]
    fn an_echo_that_waited_out_a_pause_is_not_lateness() {
        let [heartbeat, min_timeout, max_timeout] = [10, 25, 150].map(Duration::from_millis);
        let settings =
            Settings { shards: 1, copies: 2, heartbeat, min_timeout, max_timeout, rest: Duration::ZERO };
        let at = |millis| Time::default() + Duration::from_millis(millis);
        let mut detector = Detector::new(member(0).node, &settings, at(0));
        detector.watch(at(0), member(1));
        let mut timeout_after = |now, echo| {
            let (stamp, echo) = (at(now).as_nanos(), Some(at(echo).as_nanos()));
            let timers = Timers::new(heartbeat, min_timeout);
            let heartbeat = Heartbeat { stamp, echo, every_beat: true, timers, ..Heartbeat::default() };
            assert!(detector.hear(at(now), member(1), &heartbeat));
            detector.proposal(at(now)).timeout()
        };
        for (now, echo) in [(10, 5), (20, 15), (1000, 500), (1010, 900), (1020, 1015)] {
            assert_eq!(timeout_after(now, echo), min_timeout, "at {now} ms");
        }
        // The same age does count when there has been no pause.
        (103..=112).for_each(|beat| _ = timeout_after(10 * beat, 1015));
        assert_eq!(timeout_after(1130, 1020), max_timeout);
    }
}
