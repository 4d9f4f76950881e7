//! Asks the reconciler what is to be done, and proposes it to etcd until the map says that it is.

use keel_state::{Entry, Member, ShardId, Time};

use super::pace::RETRY;
use super::{Action, Control};
use crate::reconciler::{Awaited, Reconciler, Step};
use crate::{Command, Failover, Layout, Proposal, Rewrite};

/// What etcd allows in a transaction that has others inside it, less one for reading the formats. A rewrite takes two, and a failover one.
const OPERATIONS_AT_ONCE: usize = 126;
/// The most rewrites in one proposal.
pub const REWRITES_AT_ONCE: usize = 48;

impl Control {
    pub(super) fn reconciler(&self, now: Time) -> Reconciler<'_> {
        Reconciler {
            me: self.me,
            settings: &self.settings,
            members: &self.members,
            placement: &self.placement,
            detector: &self.detector,
            map: &self.map,
            reports: &self.reports,
            stopped: &self.stopped,
            now,
            calm: self.is_calm(now),
            policy: self.policy.held,
            table_size: self.policy.table_size,
            rests_until: self.policy.rests_until.max(self.policy.peers_rest_until),
        }
    }

    /// The nodes whose death would let closed shards open, and none while that could not be written to etcd.
    pub fn awaited(&self, now: Time) -> Awaited {
        if self.reaches_store { self.reconciler(now).awaited() } else { Awaited::default() }
    }

    /// One at a time, since many nodes may start together.
    fn place(&mut self) {
        if !self.placing && std::mem::take(&mut self.placement_is_stale) {
            let layout = Layout::new(self.members.all());
            self.placing = layout != *self.placement.layout();
            self.actions.extend(self.placing.then_some(Action::Place(layout)));
        }
    }

    pub(super) fn plan(&mut self, now: Time) {
        self.plan_at = now + RETRY;
        self.place();
        if self.is_calm(now) && !std::mem::replace(&mut self.provided, true) {
            let (held, more) = self.placement.burden(self.me.node, self.settings.copies, |_| true);
            self.actions.push_back(Action::Provide(held + more));
        }
        let unrouted = self.detector.unrouted();
        let me = self.is_unrouted().then_some(self.me.node);
        self.members.set_unrouted(unrouted.chain(me).collect());
        self.detector.set_partners(self.map.partners_of(self.me));
        self.review_silence(now);
        self.rejections.indispensable = self.indispensable();
        let reconciler = self.reconciler(now);
        let stranded = |(shard, entry): (ShardId, Option<&Entry>)| {
            entry.filter(|entry| reconciler.is_stranded(shard, entry)).map(|entry| (shard, entry.epoch))
        };
        let stranded = self.map.iter().filter_map(stranded).collect();
        // Against a store that went backwards, a node with an old map would find its swaps succeed.
        let trusted = self.store_is_behind == Some(false)
            && self.is_current()
            && !self.detector.in_contact().any(|peer| peer.view.store_is_behind);
        let steps = if trusted && !self.is_replaced() { self.steps(now) } else { Vec::new() };
        let enlistments = reconciler.enlistments(!trusted || self.pace.is_unanswered(now)).into_iter();
        self.actions.extend(
            enlistments.map(|(shard, epoch, member)| Action::Worker(Command::Enlist(shard, epoch, member))),
        );
        self.stranded = stranded;

        let mut rewrites = Vec::new();
        for (shard, step) in steps {
            match step {
                Step::Write(new) => rewrites.push(Rewrite { shard, old: self.map.get(shard).cloned(), new }),
                Step::Abandon(epoch) => {
                    self.actions.push_back(Action::Worker(Command::Abandon(shard, epoch)))
                }
                Step::Stop(epoch) => {
                    self.stopped[shard.index()] = (epoch, now);
                    self.actions.push_back(Action::Worker(Command::Stop(shard, epoch)));
                }
            }
        }
        match self.gives_way(now, rewrites.iter().any(|rewrite| rewrite.new.cause.is_failover())) {
            true => self.plan_at = now + self.settings.heartbeat / 2,
            false => self.propose(now, rewrites),
        }
        let lost = self.out_of_reach();
        self.review_cuts(now, &lost);
        self.review_trouble(now);
        self.review_reach(now, lost);
    }

    fn propose(&mut self, now: Time, mut rewrites: Vec<Rewrite>) {
        // Where heartbeats are punctual etcd is too, and an answer is overdue sooner.
        let retry = RETRY.min(self.timers().timeout() / 2);
        let writer = self.pool_with_others(now, &mut rewrites);
        if self.pace.admits(now, &rewrites, retry) {
            if let Some(writer) = writer {
                self.delegate_to(writer, &rewrites);
            } else {
                self.actions.extend(self.proposals(&rewrites).into_iter().map(Action::Propose));
                if !self.reaches_store || self.writes_late {
                    self.delegate(now, &rewrites);
                }
            }
        }
        self.actions.extend(self.pace.probes(now).then_some(Action::ProbeStore));
        if !rewrites.is_empty() {
            self.plan_at = now + self.pace.interval(now, retry);
        }
    }

    pub(super) fn proposals(&self, rewrites: &[Rewrite]) -> Vec<Proposal> {
        proposals(rewrites, &|rewrite| self.evictions(rewrite))
    }

    fn evictions(&self, rewrite: &Rewrite) -> Vec<Failover> {
        let evicts = rewrite.new.cause.is_failover();
        let holders = rewrite.old.iter().flat_map(Entry::holders);
        let life = |member: Member| match self.detector.peer(member.node) {
            Some(peer) if peer.member == member => peer.view.life,
            _ => self.ended.get(&member.node).filter(|run| run.member == member).map_or(0, |run| run.life),
        };
        let evicted = holders.filter(|&member| evicts && !rewrite.new.is_holder(member));
        evicted.map(|member| Failover { member, life: life(member) }).collect()
    }
}

/// As few as etcd's limit on operations allows.
pub(super) fn proposals(
    rewrites: &[Rewrite],
    evictions: &impl Fn(&Rewrite) -> Vec<Failover>,
) -> Vec<Proposal> {
    let of_chunk = |rewrites: &[Rewrite]| {
        let mut failovers: Vec<_> = rewrites.iter().flat_map(evictions).collect();
        failovers.sort();
        failovers.dedup();
        if 2 * rewrites.len() + failovers.len() <= OPERATIONS_AT_ONCE {
            vec![Proposal { rewrites: rewrites.to_vec(), failovers }]
        } else {
            rewrites.chunks(rewrites.len().div_ceil(2)).flat_map(|half| proposals(half, evictions)).collect()
        }
    };
    rewrites.chunks(REWRITES_AT_ONCE).flat_map(of_chunk).collect()
}
