//! Finds out when a partition began and ended, from what the nodes on its two sides have each recorded (rule 9).
//!
//! While peers are silent, a partition looks just like their crash, and is only *suspected*. So each node records when it was in the routes
//! and could not reach a peer, and gives that *testimony* in its heartbeats to that peer. The peer has recorded the *absence* of the node,
//! and the time that both records cover was a partition. Testimony is passed on, for the nodes that reach its author only by relays.

mod format_16;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use keel_state::{Format, MAX_RELAYS, Member, NodeId, SHORTEST_OUTAGE, Time};

use self::format_16::Excuse;
use super::{Action, Control};
use crate::Command;
use crate::heartbeat::{Heartbeat, NodeSet, Span, Testimony};

const TESTIFIES_SINCE: Format = Format::of_runtime(17);
/// For so long after two nodes have met again, either may yet hear what the other recorded.
const REMEMBERED: Duration = Duration::from_secs(3);
/// Records of one partition differ by up to this, since nodes lose and meet their peers one by one. The workers allow for it.
const SPREAD: Duration = Duration::from_millis(250);

/// A time in which this node's shards needed the routes, and it could not reach a peer that may have been in them.
struct Absence {
    span: Range<Time>,
    goes_on: bool,
    /// How much of it is known to have been a partition.
    known_until: Option<Time>,
    excuse: Excuse,
}

/// When this node was in the routes, and could not reach a peer. Times that are under a second apart count as one.
struct Separation {
    latest: Range<Time>,
    lasted: Duration,
    /// The last that came to a second.
    long: Option<Range<Time>>,
    /// When it last could not reach the peer, in the routes or not.
    lost_at: Time,
}

/// A peer's testimony, on this node's clock.
struct Heard {
    span: Range<Time>,
    relays: u8,
    at: Time,
}

#[derive(Default)]
pub(super) struct Partitions {
    absences: BTreeMap<Member, Absence>,
    separations: BTreeMap<NodeId, Separation>,
    heard: BTreeMap<NodeId, Heard>,
    /// The peers that were out of reach at the last plan.
    lost: BTreeSet<NodeId>,
    /// When this node last ran, and when it last woke from a long stall.
    ran_at: Option<Time>,
    woke_at: Option<Time>,
    /// The latest that the workers have been told of, and whether they take it to go on.
    told: Option<Range<Time>>,
    goes_on: bool,
}

impl Partitions {
    /// What this node has to say to `peer` of itself.
    pub fn testimony_for(&self, now: Time, peer: NodeId) -> Option<Span> {
        self.separations.get(&peer)?.long.as_ref().map(|span| Span::of(now, span))
    }

    /// And of a node that the peer does not hear. Those take turns.
    pub fn hearsay_for(&self, now: Time, peer: NodeId, hears: &NodeSet, turn: usize) -> Option<Testimony> {
        let of_use = self.heard.iter().filter(|&(&node, heard)| {
            node != peer && !hears.contains(node) && usize::from(heard.relays) < MAX_RELAYS
        });
        let (&node, heard) = of_use.clone().nth(turn.checked_rem(of_use.count())?)?;
        Some(Testimony { node, relays: heard.relays + 1, span: Span::of(now, &heard.span) })
    }

    /// Returns whether the workers may have to be told.
    fn hear(&mut self, now: Time, node: NodeId, relays: u8, span: Range<Time>) -> bool {
        if self.heard.get(&node).is_none_or(|it| relays <= it.relays) {
            self.heard.insert(node, Heard { span, relays, at: now });
        }
        let is_awaited = |it: &Absence| is_long(&(it.known_until.unwrap_or(it.span.start)..it.span.end));
        self.absences.iter().any(|(peer, absence)| peer.node == node && is_awaited(absence))
    }

    fn note_absences(&mut self, now: Time, absent: &[Member]) {
        self.absences.retain(|peer, absence| {
            if absence.goes_on {
                absence.span.end = now;
            }
            absence.goes_on = absent.contains(peer);
            now.since(absence.span.end) < if absence.goes_on { SHORTEST_OUTAGE } else { REMEMBERED }
        });
        for &peer in absent {
            let begun = Absence { span: now..now, goes_on: true, known_until: None, excuse: Excuse::None };
            self.absences.entry(peer).or_insert(begun).span.end = now;
        }
    }

    /// The times that have just turned out to be partitions, and that the workers have not been told of.
    fn take_news(&mut self, now: Time) -> Vec<Range<Time>> {
        self.heard.retain(|_, it| now.since(it.at) < REMEMBERED);
        let (mut news, mut lasts_until) = (Vec::new(), None);
        for (peer, absence) in &mut self.absences {
            let Some(Heard { span, .. }) = self.heard.get(&peer.node) else { continue };
            let both = span.start.max(absence.span.start)..span.end.min(absence.span.end);
            if !is_long(&both) {
                continue;
            }
            // Both records take in a time that follows within a second, so a partition that is known can grow.
            let known_until = absence.known_until.replace(both.end);
            let unknown = known_until.map_or(both.start, |until| until.max(both.start))..both.end;
            if is_long(&unknown) || !absence.goes_on {
                news.push(unknown);
            } else if now.since(both.end) < SHORTEST_OUTAGE {
                lasts_until = lasts_until.max(Some(both.end));
            }
        }
        if let Some(told) = &mut self.told {
            told.end = if self.goes_on { now } else { told.end };
            self.goes_on = lasts_until.is_some_and(|until| self.goes_on || until.since(told.end) >= SPREAD);
        }
        news.sort_by_key(|span| span.start);
        news.retain_mut(|span| {
            let told = self
                .told
                .clone()
                .filter(|it| span.start + SPREAD >= it.start && span.start <= it.end + SPREAD);
            let start = told.as_ref().map_or(span.start, |it| it.start);
            span.start = told.map_or(span.start, |it| it.end);
            let is_news = span.end.since(span.start) >= SPREAD;
            self.told = is_news.then_some(start..span.end).or(self.told.take());
            is_news
        });
        news
    }
}

fn is_long(span: &Range<Time>) -> bool {
    span.end.since(span.start) >= SHORTEST_OUTAGE
}

impl Control {
    /// Adds the time since it last ran to this node's own record. In a long stall the routers had given it up.
    pub(super) fn record_separations(&mut self, now: Time) {
        let (has_stalled, draws_packets) = (self.has_stalled(now), self.draws_packets());
        let Partitions { separations, lost, ran_at, woke_at, .. } = &mut self.partitions;
        let since = ran_at.replace(now).unwrap_or(now);
        *woke_at = has_stalled.then_some(now).or(*woke_at);
        for &peer in &*lost {
            let begun = Separation { latest: now..now, lasted: Duration::ZERO, long: None, lost_at: now };
            let it = separations.entry(peer).or_insert(begun);
            it.lost_at = now;
            if draws_packets && !has_stalled {
                if since.since(it.latest.end) >= SHORTEST_OUTAGE {
                    (it.latest.start, it.lasted) = (since, Duration::ZERO);
                }
                (it.latest.end, it.lasted) = (now, it.lasted + now.since(since));
                it.long = (it.lasted >= SHORTEST_OUTAGE).then(|| it.latest.clone()).or(it.long.take());
            }
        }
        separations.retain(|_, it| now.since(it.lost_at) < REMEMBERED);
    }

    fn has_stalled(&self, now: Time) -> bool {
        self.partitions.ran_at.is_some_and(|at| now.since(at) > self.beacon_life())
    }

    /// Testimony counts back from when it was sent, so none is taken from a heartbeat that may have waited. The next one has it again.
    pub(super) fn hear_testimony(&mut self, now: Time, from: Member, heartbeat: &Heartbeat) {
        if !heartbeat.formats.newest.includes(TESTIFIES_SINCE) {
            return self.infer_testimony(now, from, &heartbeat.view);
        }
        let is_recent = |at| now.since(at) <= self.beacon_life();
        if self.has_stalled(now)
            || self.partitions.woke_at.is_some_and(is_recent)
            || heartbeat.echo.is_some_and(|echo| !is_recent(Time::from_nanos(echo)))
        {
            return;
        }
        let own = heartbeat.testimony.map(|span| Testimony { node: from.node, relays: 0, span });
        for Testimony { node, relays, span } in own.into_iter().chain(heartbeat.hearsay) {
            if self.partitions.hear(now, node, relays, span.before(now)) {
                self.plan_at = self.plan_at.min(now + self.settings.heartbeat);
            }
        }
    }

    /// Takes in the peers that are `lost`, and those of them that are `absent`. Tells the workers of partitions that have become known, and
    /// returns whether one goes on, as it can if its far side is heard.
    pub(super) fn review_partitions(
        &mut self,
        now: Time,
        lost: &BTreeSet<NodeId>,
        absent: &[Member],
    ) -> bool {
        self.partitions.lost.clone_from(lost);
        self.partitions.note_absences(now, absent);
        if !self.formats.newest.includes(TESTIFIES_SINCE) {
            self.infer_testimony_of_relayed(now);
        }
        let news = self.partitions.take_news(now);
        self.actions.extend(news.into_iter().map(Command::Partition).map(Action::Worker));
        self.partitions.goes_on
    }

    /// See [`View::excused`](crate::heartbeat::View::excused).
    pub(super) fn excused(&self, now: Time) -> NodeSet {
        let is_needed = !self.formats.newest.includes(TESTIFIES_SINCE);
        let absences = self.partitions.absences.iter().filter(|_| is_needed);
        let excused = absences.filter(|(_, it)| it.is_excused() && now.since(it.span.end) < SHORTEST_OUTAGE);
        excused.map(|(peer, _)| peer.node).collect()
    }
}
