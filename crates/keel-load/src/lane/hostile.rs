//! Packets that must be dropped, and floods of SYNs that may be.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;

use rand::prelude::*;

use super::arrivals::Poisson;
use super::flow::{Flow, Step};
use super::subscribers::Subscribers;
use super::{Lane, Place, Wire};
use crate::frame::{self, Packet, Tag, flag};
use crate::scenario::STRANGERS;
use crate::workload::HostileKind;
use crate::{Division, MILLISECOND, Nanos, SECOND, Scenario, ShardOf, Side, nanos};

/// How long after its timeout a flow's packet is sent again.
const EXPIRED_FOR: Range<Nanos> = 2 * SECOND..10 * SECOND;
/// Expired flows are remembered no more often than this.
const REMEMBER_EVERY: Nanos = MILLISECOND / 2;
/// An external address that loses packets for this long, and never goes as long without, may be in an outage of its shard. That is
/// half of the shortest after which a middlebox gives its flows a whole timeout again.
const OUTAGE: Nanos = 500 * MILLISECOND;
/// A lane on another machine than a shard's sends an address too little to show that. So a shard's losses count together too, if
/// they are this close. Those that are only stray then add up to nothing.
const CLOSE_IN_SHARD: Nanos = 50 * MILLISECOND;
/// Shorter runs of losses add up, unless this many times their length passes between them.
const FORGOTTEN_AFTER: Nanos = 4;
/// How long before its first loss such an outage may be taken to begin, and after its last to end.
const OUTAGE_MARGIN: Nanos = 2 * SECOND;
/// Places tried in search of a flow to aim at.
const DRAWS: usize = 64;

struct Attack {
    kind: HostileKind,
    stream: Poisson,
    until: Nanos,
    per_s: f64,
    sent: u64,
}

#[derive(Default)]
struct Losses {
    /// The latest run of them.
    run: Range<Nanos>,
    /// What was left of the earlier ones when it began, and when the first of those began.
    carried: Nanos,
    carried_from: Nanos,
    /// The spans that may have been outages, in order.
    outages: Vec<Range<Nanos>>,
}

impl Losses {
    /// One that begins `within` so long of the last belongs to the same run.
    fn note(&mut self, span: Range<Nanos>, within: Nanos) {
        let Self { run, carried, carried_from, outages } = self;
        if span.start < run.end + within {
            run.end = run.end.max(span.end);
        } else {
            let so_far = (*carried + run.end - run.start).min(OUTAGE);
            if span.start - run.end >= FORGOTTEN_AFTER * so_far {
                (*carried, *carried_from) = (0, span.start);
            } else {
                *carried = so_far;
            }
            *run = span;
        }
        if *carried + run.end - run.start >= OUTAGE {
            let start = carried_from.saturating_sub(OUTAGE_MARGIN);
            outages.pop_if(|last| last.start == start);
            outages.push(start..run.end + OUTAGE_MARGIN);
        }
    }
}

pub(super) struct Hostility {
    attacks: Vec<Attack>,
    /// When each timed out, after how long a silence, and an inbound packet of it. Oldest first.
    expired: VecDeque<(Nanos, Nanos, Packet)>,
    /// By external address.
    losses: HashMap<u32, Losses>,
    /// These two only if the subscribers are divided among machines.
    losses_of_shards: HashMap<usize, Losses>,
    shard_of: Option<ShardOf>,
    /// If the pool is divided among the parts, this part's addresses. Strangers keep to them, and the other parts' to
    /// theirs, or nearly every one of their packets would need a bundle to itself.
    own_pool: Vec<u32>,
}

impl Hostility {
    pub fn new(
        scenario: &Scenario,
        place: Place,
        subscribers: &Subscribers,
        division: Option<&Division>,
    ) -> Self {
        let mut random =
            SmallRng::seed_from_u64(!scenario.parameters.seed ^ (place.part * 256 + place.lane) as u64);
        let even = if subscribers.share > 0.0 { 1.0 / (place.parts * place.lanes) as f64 } else { 0.0 };
        let attacks =
            scenario.workload.hostile.iter().zip(&subscribers.flooders).map(|(hostile, &(_, flooders))| {
                let per_s = scenario.rate(hostile.per_s)
                    * if hostile.kind == HostileKind::SynFlood { flooders } else { even };
                let stream = Poisson::new(scenario.start() + nanos(hostile.from_s), per_s, &mut random);
                let until = hostile.to_s.map_or(Nanos::MAX, |to_s| scenario.start() + nanos(to_s));
                Attack { kind: hostile.kind, stream, until, per_s, sent: 0 }
            });
        let own_pool = division.map_or_else(Vec::new, |division| division.pool_of(place.part, scenario));
        Self {
            attacks: attacks.collect(),
            expired: VecDeque::new(),
            losses: HashMap::new(),
            losses_of_shards: HashMap::new(),
            shard_of: division.map(|it| it.shard_of.clone()),
            own_pool,
        }
    }

    pub fn flood_per_s(&self) -> f64 {
        self.attacks
            .iter()
            .filter(|attack| attack.kind == HostileKind::SynFlood)
            .map(|attack| attack.per_s)
            .sum()
    }

    /// Takes note that a packet of a live flow was lost, or that the generator sent nothing for all of `span` though one was due.
    /// The generator is the routers too, and the middlebox may rightly take their silence for an outage.
    pub fn note_loss(&mut self, flow: &Flow, span: Range<Nanos>) {
        if let Some(shard) = self.shard_of(flow.external.0) {
            self.losses_of_shards.entry(shard).or_default().note(span.clone(), CLOSE_IN_SHARD);
        }
        self.losses.entry(flow.external.0).or_default().note(span, OUTAGE);
    }

    fn shard_of(&self, external: u32) -> Option<usize> {
        self.shard_of.as_ref()?(Side::Outside, external.into())
    }

    /// Whether a flow of an external address may still be live, though it `timed_out` after a silence of `timeout`.
    /// An outage gives that again to the flows that were live when it began, and to no others.
    fn is_in_grace(&self, address: u32, timed_out: Nanos, timeout: Nanos, at: Nanos) -> bool {
        let of_shard = self.shard_of(address).and_then(|shard| self.losses_of_shards.get(&shard));
        let losses = self.losses.get(&address).into_iter().chain(of_shard);
        let mut outages: Vec<_> = losses.flat_map(|it| &it.outages).collect();
        outages.sort_unstable_by_key(|outage| outage.start);
        let live_until = outages.into_iter().fold(timed_out, |until, outage| {
            if outage.start < until { until.max(outage.end + timeout) } else { until }
        });
        at < live_until + EXPIRED_FOR.start
    }

    /// Takes note of a flow that has just timed out. If any of its packets was lost, the middlebox may rightly
    /// be counting from a later one, so only flows that lost none will do. Nor will one that was reset after
    /// disorder: these hosts answer no challenge, so the middlebox may rightly doubt their RST.
    #[inline]
    pub fn remember(&mut self, flow: &Flow, timeout: Nanos) {
        let is_time = self.expired.back().is_none_or(|&(last, ..)| flow.live_until >= last + REMEMBER_EVERY);
        let is_sure = flow.sent == flow.delivered && !(flow.step == Step::Rst && flow.disordered);
        if is_time && is_sure && !flow.floods {
            self.expired.push_back((
                flow.live_until,
                timeout,
                flow.packet(Side::Outside, flag::ACK | flag::PSH, frame::SMALLEST),
            ));
            while self.expired.pop_front_if(|(at, ..)| *at + EXPIRED_FOR.end < flow.live_until).is_some() {}
        }
    }

    pub fn sent(&self) -> BTreeMap<String, u64> {
        let mut sent = BTreeMap::new();
        for attack in &self.attacks {
            *sent.entry(<&str>::from(attack.kind).to_owned()).or_default() += attack.sent;
        }
        sent
    }
}

impl Lane {
    pub(super) fn attack(&mut self, before: Nanos, wire: &mut impl Wire) {
        for number in 0..self.hostility.attacks.len() {
            let Attack { kind, until, .. } = self.hostility.attacks[number];
            while let Some(at) =
                self.hostility.attacks[number].stream.take(before.min(until), &mut self.random)
            {
                let sent = match kind {
                    HostileKind::Unsolicited => self.unsolicited(at, wire),
                    HostileKind::OutOfWindow => self.out_of_window(at, wire),
                    HostileKind::Expired => self.expired(at, wire),
                    HostileKind::Malformed => self.malformed(at, wire),
                    HostileKind::SynFlood => {
                        let flooder = self.subscribers.flooders[number].0.choose(&mut self.random).copied();
                        flooder.map(|flooder| self.open(at, flooder, None, wire))
                    }
                };
                self.hostility.attacks[number].sent += u64::from(sent.is_some());
            }
        }
    }

    fn unsolicited(&mut self, at: Nanos, wire: &mut impl Wire) -> Option<()> {
        let mapping = if self.random.random() { self.any_live(at, |_| true) } else { None };
        let (destination, tcp) = mapping.map_or_else(
            || {
                let address = match &self.hostility.own_pool[..] {
                    [] => self.random.random_range(self.scenario.pool.clone()),
                    own => own[self.random.random_range(..own.len())],
                };
                ((address, self.random.random_range(1024..=u16::MAX)), self.random.random())
            },
            |flow| (flow.external, flow.tcp),
        );
        let source = (self.random.random_range(STRANGERS), self.random.random_range(1..=u16::MAX));
        let datagram = Packet { source, destination, len: frame::SMALLEST, ..Packet::default() };
        let syn =
            Packet { flags: flag::SYN, sequence: self.random.random(), len: frame::SYN_LEN, ..datagram };
        forbidden(
            Tag::forbidden(HostileKind::Unsolicited),
            Side::Outside,
            if tcp { &syn } else { &datagram },
            wire,
        )
    }

    fn out_of_window(&mut self, at: Nanos, wire: &mut impl Wire) -> Option<()> {
        let flow = self.any_live(at, is_open)?;
        let mut packet = match self.random.random() {
            true => flow.packet(Side::Outside, flag::ACK | flag::RST, frame::BARE_LEN),
            false => flow.packet(Side::Outside, flag::ACK | flag::PSH, frame::SMALLEST),
        };
        packet.sequence = packet.sequence.wrapping_add(1 << 30);
        forbidden(Tag::forbidden(HostileKind::OutOfWindow), Side::Outside, &packet, wire)
    }

    fn expired(&mut self, at: Nanos, wire: &mut impl Wire) -> Option<()> {
        let expired = &self.hostility.expired;
        let older_than = |age| expired.partition_point(|(timed_out, ..)| timed_out + age <= at);
        let choices = older_than(EXPIRED_FOR.end)..older_than(EXPIRED_FOR.start);
        let (timed_out, timeout, packet) =
            expired[(!choices.is_empty()).then(|| self.random.random_range(choices))?];
        if self.hostility.is_in_grace(packet.destination.0, timed_out, timeout, at) {
            self.record.expired_withheld += 1;
            return None;
        }
        let expired_ms = (self.now.saturating_sub(timed_out) / MILLISECOND) as u32;
        forbidden(
            Tag::Forbidden { kind: HostileKind::Expired as u8, expired_ms },
            Side::Outside,
            &packet,
            wire,
        )
    }

    /// A segment that a live connection would accept, but for one flaw.
    fn malformed(&mut self, at: Nanos, wire: &mut impl Wire) -> Option<()> {
        let from = if self.random.random() { Side::Inside } else { Side::Outside };
        let (flow, way) = (
            self.any_live(at, is_open).or_else(|| self.any_live(at, |_| true))?,
            self.random.random_range(0..4),
        );
        let tag = Tag::forbidden(HostileKind::Malformed);
        if way == 3 {
            let flow = Flow { tcp: true, ..flow };
            return forbidden(tag, from, &flow.packet(from, flag::SYN | flag::FIN, frame::SYN_LEN), wire);
        }
        let packet = flow.packet(from, flag::ACK | flag::PSH, frame::SMALLEST);
        wire.send(from, &packet, |bytes| {
            packet.write(tag, bytes);
            frame::damage(bytes, way);
        });
        Some(())
    }

    fn any_live(&mut self, at: Nanos, wanted: impl Fn(&Flow) -> bool) -> Option<Flow> {
        let places = (self.flows.used > 0).then_some(0..self.flows.used as usize)?;
        let mut drawn = (0..DRAWS).map(|_| &self.flows.table[self.random.random_range(places.clone())]);
        drawn.find(|flow| flow.is_live(at) && wanted(flow)).copied()
    }
}

fn is_open(flow: &Flow) -> bool {
    flow.established && !flow.closing
}

fn forbidden(tag: Tag, from: Side, packet: &Packet, wire: &mut impl Wire) -> Option<()> {
    wire.send(from, packet, |bytes| packet.write(tag, bytes));
    Some(())
}
