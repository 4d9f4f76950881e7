//! What would happen to a packet, and why. The verdict is that of the very code that packets go through.

use std::net::SocketAddr;

use keel_packet::{Endpoint, Headers, ip};
use keel_state::{BurstFunction, Exit, Fate, NetworkFunction, ShardTime, Side};
use serde::{Deserialize, Serialize};
use strum::EnumMessage;

use super::envelope::qualified;
use super::{Middlebox, waiting};
use crate::nat::deterministic;
use crate::occupancy::Holding;
use crate::{DropReason, Filtering, Flow, Layout, Mapping, Note, Realm, State, flow, mapping};

/// One packet's prospects in its shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Explanation {
    /// The realm that it comes from or goes to, if any.
    pub realm: Option<Realm>,
    /// The live flow that it belongs to.
    pub flow: Option<MatchedFlow>,
    /// The `nat.filtering` that decides, for a packet from outside with no flow.
    pub filtering: Option<FilteringVerdict>,
    /// The one of `nat.forwards` that it is to or from, if it has no flow.
    pub forward: Option<ForwardVerdict>,
    /// Present if the firewall is asked whether it may open a flow.
    pub firewall: Option<FirewallVerdict>,
    /// Present if its subscriber is known, and is still in this shard.
    pub room: Option<Room>,
    /// How it ends.
    pub outcome: Outcome,
}

/// A flow, before the packet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MatchedFlow {
    /// The subscriber's end.
    pub inside: SocketAddr,
    /// The same, as it is seen outside.
    pub external: SocketAddr,
    /// The far end.
    pub remote: SocketAddr,
    /// As `keel flows` names it.
    pub state: String,
    /// So far.
    pub packets: u64,
    /// Until it is due to expire.
    pub expires_in_ms: u32,
}

/// What the NAT's filtering makes of a packet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FilteringVerdict {
    /// The kind that the port was given out with, or else the value of `nat.filtering`.
    pub setting: String,
    /// The endpoint whose mapping lets it in.
    pub invited_by: Option<SocketAddr>,
}

/// A static forward, and whether it works.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardVerdict {
    /// Where the outside sends to.
    pub external: SocketAddr,
    /// The subscriber's end.
    pub inside: SocketAddr,
    /// Its port or its block is still another's, so it has no effect yet.
    pub waits: bool,
}

/// What the firewall makes of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FirewallVerdict {
    /// The place in `firewall.rules`, from 0, of the first rule that matches. With none, the default decides.
    pub rule: Option<usize>,
    /// If it is given, that place is among this class's own rules instead.
    pub class: Option<String>,
    /// Whether it may open a flow.
    pub accepts: bool,
}

/// What a subscriber and its shard have left, before the packet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Room {
    /// Whose it is: an IPv4 address, or an IPv6 prefix.
    pub subscriber: String,
    /// The name of its class.
    pub class: String,
    /// The name of the pool that its new flows use. `None` if they are not translated, and so are the next two.
    pub pool: Option<String>,
    /// Their kind of mapping.
    pub mapping: Option<Mapping>,
    /// Their kind of filtering.
    pub filtering: Option<Filtering>,
    /// Whether each is logged.
    pub logs_flows: bool,
    /// The live flows that it opened.
    pub flows: u32,
    /// The most that it may have.
    pub flow_limit: u32,
    /// The TCP connections that it opened and that have closed, but not expired.
    pub closed: u32,
    /// How many of those stop it from opening another.
    pub closed_limit: u32,
    /// Its `subscribers.new_flows_per_s`.
    pub new_flows_per_s: u32,
    /// How many flows its rate lets it open now. `None` if it has too few to be metered.
    pub rate_allowance: Option<u32>,
    /// The flows that were opened to it from outside, live and closed.
    pub inbound: u32,
    /// Those in the whole shard.
    pub shard_inbound: usize,
    /// The most that `flows.inbound_share` allows there now.
    pub shard_inbound_limit: usize,
    /// The blocks of ports that it holds.
    pub blocks: usize,
    /// Free blocks on its address, or in the whole shard if it has none yet. With a layout, only those that it can get. `None` without NAT.
    pub free_blocks: Option<usize>,
    /// The most blocks that it may hold, if its address is down to its reserve.
    pub reserve_block_limit: Option<usize>,
    /// Its records in the shard's table, other than those of flows from outside.
    pub records: u32,
    /// Records that the shard's table can still take.
    pub free_records: usize,
    /// The most records that it may have, if the table is down to its reserve.
    pub reserve_record_limit: Option<usize>,
}

/// How a packet ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It goes on.
    Forwarded {
        /// The side that it leaves by.
        side: Side,
        /// Its source then.
        source: SocketAddr,
        /// Its destination then.
        destination: SocketAddr,
        /// Its source port is drawn at random, so the real packet's may be another.
        port_is_drawn: bool,
        /// It is for another subscriber, and comes in again from outside to be judged once more.
        hairpin: bool,
        /// More than one if it is fragmented.
        pieces: usize,
    },
    /// It does not.
    Dropped {
        /// The counter that would rise.
        counter: String,
        /// What that means.
        reason: String,
        /// Its sender is told by an ICMP error or an RST, unless it has had too many.
        icmp_error: bool,
    },
}

impl From<DropReason> for Outcome {
    fn from(reason: DropReason) -> Self {
        Self::dropped(reason.counter(), reason.get_documentation())
    }
}

impl From<keel_state::Event> for Outcome {
    fn from(event: keel_state::Event) -> Self {
        Self::dropped(<&str>::from(event).to_owned(), event.get_documentation())
    }
}

impl Outcome {
    fn dropped(counter: String, reason: Option<&str>) -> Self {
        Self::Dropped { counter, reason: reason.unwrap_or_default().to_owned(), icmp_error: false }
    }
}

impl<T: Into<Outcome>> From<T> for Explanation {
    fn from(outcome: T) -> Self {
        Self {
            realm: None,
            flow: None,
            filtering: None,
            forward: None,
            firewall: None,
            room: None,
            outcome: outcome.into(),
        }
    }
}

impl<L: Layout> Middlebox<L> {
    /// The side that a packet from this source would come from.
    pub fn usual_side(&self, packet: &[u8]) -> Side {
        let is_subscribers = ip::addresses(packet).is_ok_and(|(source, _)| self.plan.is_subscriber(source));
        if is_subscribers { Side::Inside } else { Side::Outside }
    }

    /// Puts a whole packet, other than an ICMP error, through `state`, which must be [a rehearsal](keel_state::Engine::rehearse).
    /// A `looped` packet is the second half of a hairpin. `seed` is for the port, if one is drawn.
    pub fn explain(
        &self,
        state: &mut State<'_, L>,
        side: Side,
        looped: bool,
        packet: &[u8],
        seed: [u8; 32],
    ) -> Explanation {
        let class = if looped { self.classify_looped(side, packet) } else { self.classify(side, packet) };
        let (realm, contents) = self.contents(side, packet);
        let opened = self.is_enveloped(side, packet).then(|| self.plan.envelope(packet)).transpose();
        let (class, headers) = match opened.and(class).and_then(|class| Ok((class, Headers::read(contents)?)))
        {
            Ok((class, headers)) => (class, self.plan.resolve(side, qualified::<L>(realm, headers))),
            Err(reason) => return reason.into(),
        };
        let record = |state: &mut State<'_, L>| {
            state.find(flow::index_for(side), flow::key_for::<L>(side, &headers)).map(|slot| state.get(slot))
        };
        let known = record(state);
        let live = known.filter(|flow| self.is_open_to(state, flow, side));
        let nat = self.plan.translation(side, &headers);
        let filtering =
            nat.filter(|_| side == Side::Outside && live.is_none() && !headers.protocol().is_tunnel());
        let invited_by = filtering.and_then(|_| self.inviter(state, &headers));
        let is_forwarded = self.usable_forward(state, side, &headers).is_some();
        let forward = self.listed_forward(side, &headers).filter(|_| live.is_none() && nat.is_some());
        let of_port = headers.ipv4().and_then(|headers| mapping::at(state, &headers));
        let filtering = filtering.filter(|_| !is_forwarded).map(|nat| FilteringVerdict {
            setting: <&str>::from(of_port.map_or(nat.filtering, |it| it.filtering())).to_owned(),
            invited_by: invited_by.map(|end| Realm::unqualified(end).into()),
        });
        let local = (side == Side::Inside || nat.is_none()).then(|| flow::local_and_remote(side, &headers).0);
        let inside = live.map(|flow| flow.inside()).or(invited_by).or(local);
        let room = inside.and_then(|end| self.room(state, end));
        let is_untracked = self.passes_untracked(state, side, &headers);

        // A stand-in, so that this one's counters, allowances and random numbers stay as they are.
        let mut stand_in = Self::new(self.plan.clone(), seed);
        stand_in.rate_limiter = self.rate_limiter.clone();
        stand_in.use_format(self.format);
        stand_in.require_policy(self.required_policy);
        stand_in.set_infrastructure(self.infrastructure.clone());
        let found = state.find(class.index, class.key);
        let fate = stand_in.process(state, &class.parsed, found, &mut packet.to_vec());
        let port_is_drawn = stand_in.notes.get(Note::FlowsOpened) > 0
            && stand_in.chooser != crate::nat::PortChooser::new(seed)
            && !headers.protocol().is_tunnel();
        let leaves_with = match is_untracked {
            true => Some([headers.source.into(), headers.destination.into()]),
            false => record(state)
                .or_else(|| waiting::record_of(state, side, &headers, inside?))
                .map(|flow| ends_after(&flow, side)),
        };

        let is_stopped_sooner = {
            use DropReason::*;
            matches!(
                fate,
                Err(NoFlow
                    | NotASubscriber
                    | NotInPool
                    | NotUnicast
                    | SpoofedSource
                    | BetweenSubscribers
                    | Untranslatable
                    | Infrastructure
                    | MalformedTcpChecksum)
            )
        };
        let firewall =
            self.plan.firewall.as_ref().filter(|_| live.is_none() && !is_stopped_sooner && !is_untracked);
        let ends = [headers.source, headers.destination];
        let rule = self.plan.first_match(self.plan.opening(side, headers.protocol(), ends, invited_by));
        Explanation {
            realm: inside.and_then(Realm::of),
            flow: live.map(|flow| matched(state, &flow, state.due_at(self, &flow))),
            filtering,
            forward: forward.map(|it| ForwardVerdict {
                external: it.external.into(),
                inside: it.inside.into(),
                waits: !is_forwarded,
            }),
            firewall: firewall.map(|_| FirewallVerdict {
                rule: rule.map(|(_, at)| at),
                class: rule.and_then(|(class, _)| class).map(str::to_owned),
                accepts: !matches!(fate, Err(DropReason::Rule | DropReason::Rejected)),
            }),
            room,
            outcome: outcome(state, fate, leaves_with, port_is_drawn),
        }
    }

    /// `None` if the subscriber is in another shard.
    pub(super) fn room(&self, state: &State<'_, L>, inside: L::End) -> Option<Room> {
        let (occupancy, subscriber) = (state.derived(), self.plan.subscriber_at(inside));
        if !self.serves(state, subscriber) {
            return None;
        }
        let (class, holding) = (self.plan.class_of(subscriber), occupancy.holding_of(&self.plan, subscriber));
        let translation = class.translation.filter(|_| {
            subscriber.ipv4().is_some()
                || self.plan.joins_families()
                || Realm::behind(inside.address()).is_some()
        });
        let pool = self.plan.nat.as_ref().zip(translation.map(|it| it.pool));
        let free_beside = |nat, holding: &Holding| {
            occupancy.free_blocks_on(nat, (holding.address(), occupancy.address_at(nat, holding.address())))
        };
        let own_ports = pool.and_then(|(nat, _)| nat.reserved.ports_of(subscriber));
        let free_blocks = |(nat, pool)| match (own_ports.zip(translation), holding) {
            (Some((own, translation)), _) => deterministic::free_blocks(nat, translation, occupancy, own),
            (None, Some(holding)) => free_beside(nat, holding),
            (None, None) => occupancy
                .places_in_use(nat, pool, state.shard())
                .map(|it| occupancy.free_blocks_on(nat, it))
                .sum(),
        };
        let ((own, records), limits) = (occupancy.own_flows_and_records(subscriber), &class.quotas);
        let records = records.unwrap_or(0);
        Some(Room {
            subscriber: match subscriber.ipv4() {
                Some(address) => address.to_string(),
                None => Realm::written(self.plan.prefix_around(inside.address())),
            },
            class: class.name.clone(),
            pool: pool.map(|(nat, pool)| nat.pools.name(pool).to_owned()),
            mapping: translation.map(|it| it.mapping),
            filtering: translation.map(|it| it.filtering),
            logs_flows: class.logs_flows,
            flows: own.live,
            flow_limit: limits.live_flows,
            closed: own.closed,
            closed_limit: limits.closed_flows,
            new_flows_per_s: limits.new_flows_per_s,
            rate_allowance: self
                .metered(state, subscriber, records, false)
                .map(|it| self.rate_limiter.allowance(it)),
            inbound: occupancy.inbound().of(subscriber).total(),
            shard_inbound: occupancy.inbound_records(),
            shard_inbound_limit: self.inbound_limit(state),
            blocks: holding.map_or(0, |holding| holding.blocks()),
            free_blocks: pool.map(free_blocks),
            reserve_block_limit: self
                .plan
                .nat
                .as_ref()
                .zip(holding.filter(|_| own_ports.is_none()))
                .and_then(|(nat, holding)| nat.block_reserve.limit(free_beside(nat, holding))),
            records,
            free_records: self.free_for_flows(state),
            reserve_record_limit: self.plan.limits.table_reserve.limit(self.free_beside_backlog(state)),
        })
    }
}

fn matched<L: Layout>(state: &State<'_, L>, flow: &Flow<L>, due_at: ShardTime) -> MatchedFlow {
    MatchedFlow {
        inside: Realm::unqualified(flow.inside()).into(),
        external: flow.listed_ends()[1].into(),
        remote: flow.remote().into(),
        state: flow.state_name().to_owned(),
        packets: flow.packets(),
        expires_in_ms: due_at.millis_since(state.now()).max(0) as u32,
    }
}

/// The source and the destination that a packet of `flow` from `side` leaves with.
fn ends_after<L: Layout>(flow: &Flow<L>, side: Side) -> [SocketAddr; 2] {
    let remote: SocketAddr = flow.remote().into();
    let embedded = flow.nat64().map(|it| (it.prefix.embed(it.remote), remote.port()).into());
    match side {
        Side::Inside => [flow.listed_ends()[1].into(), remote],
        Side::Outside => [embedded.unwrap_or(remote), Realm::unqualified(flow.inside()).into()],
    }
}

fn outcome<L: Layout>(
    state: &State<'_, L>,
    fate: Result<Fate, DropReason>,
    ends: Option<[SocketAddr; 2]>,
    port_is_drawn: bool,
) -> Outcome {
    let mut exits: Vec<_> =
        state.emitted().map(|(exit, _)| exit).filter(|&exit| exit != Exit::Report).collect();
    match fate {
        Ok(Fate::Leaves(side)) => exits.push(Exit::Wire(side)),
        Ok(Fate::Taken) => {}
        Err(reason) => {
            let mut outcome = Outcome::from(reason);
            if let Outcome::Dropped { icmp_error, .. } = &mut outcome {
                *icmp_error = !exits.is_empty();
            }
            return outcome;
        }
    }
    match (exits.first(), ends) {
        (Some(&exit @ (Exit::Wire(side) | Exit::Loop(side))), Some([source, destination])) => {
            let (hairpin, pieces) = (exit == Exit::Loop(side), exits.len());
            Outcome::Forwarded { side, source, destination, port_is_drawn, hairpin, pieces }
        }
        // What a function emits is lost only for want of room.
        _ => keel_state::Event::DropGateFull.into(),
    }
}
