//! A TCP load balancer. Clients are outside and backends inside, and a new connection goes to the backend that
//! has the fewest. That choice cannot be worked out again from a packet, so it is state which must survive.
//!
//! Nothing here knows that there is more than one node.

mod connection;
mod health;
mod settings;

use std::net::SocketAddrV4;
use std::num::NonZeroU16;
use std::time::Duration;

use keel_node::function::Gauge;
use keel_node::simple::{Column, Function, State, json};
use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Headers, Rewrite, Transport, ipv4};
use keel_state::{
    BurstFunction, Classified, Cut, Exit, Fate, NetworkFunction, ShardId, ShardTime, Side, Slot, Timeout,
    Vitality,
};

pub use self::connection::{Connection, Load};
use self::connection::{ESTABLISHED_IDLE, key};
use self::health::Health;
pub use self::settings::Settings;

keel_node::reasons! {
    /// Why a packet was dropped. The engine counts each.
    pub enum Dropped {
        /// It is damaged, is a fragment, or is not TCP.
        Unreadable,
        /// It is not for the service, or does not come from its connection's backend.
        Stray,
        /// It belongs to no connection, and opens none.
        NoConnection,
        /// There is no backend to choose, or none has answered its first check yet.
        NoBackend,
        /// The shard has no room for another connection.
        TableFull,
    }
}

/// A sleeper may be about to get back the time of a fault, and then keeps its room.
const SLEEPERS_TRIED: usize = 64;

/// One worker's balancer.
pub struct Balancer {
    service: SocketAddrV4,
    backends: Vec<SocketAddrV4>,
    shards: NonZeroU16,
    health: Health,
    /// Connections that it has opened. Backends with equal loads take turns by this.
    opened: u64,
}

impl Balancer {
    /// If every backend is down, the checks are as likely to be at fault, so all are used.
    fn open(&mut self, client: SocketAddrV4, load: &Load) -> Result<Connection, Dropped> {
        let first = (self.opened as usize).checked_rem(self.backends.len()).ok_or(Dropped::NoBackend)?;
        let in_turn = self.backends[first..].iter().chain(&self.backends[..first]).copied();
        let backend = in_turn
            .min_by_key(|&backend| (self.health.condition(backend), load.at(backend)))
            .ok_or(Dropped::NoBackend)?;
        self.opened += 1;
        Ok(Connection::new(client, backend))
    }

    /// Whether a client's SYN starts afresh, though there is a record. One that is sent again must reach the same backend.
    fn is_replaced_by_syn(&self, known: &Connection, syn: Segment) -> bool {
        let is_any_up = || self.backends.iter().any(|&backend| !self.health.is_down(backend));
        // The client may have had the answer since it sent this copy.
        let may_be_open =
            known.is_established() || known.is_answered() && !self.health.is_down(known.backend());
        let is_copy = may_be_open && known.may_have_begun_with(syn);
        let is_unfit =
            !self.backends.contains(&known.backend()) || self.health.is_down(known.backend()) && is_any_up();
        !known.is_open() || is_unfit && !is_copy
    }

    /// Whether a segment from `side`, which `opens` a connection or not, may go on with one. A fault keeps those whose time is up, for their
    /// backends. While it lasts their clients may go on too, since anyone may call the service.
    fn goes_on(&self, state: &State<'_, Self>, known: &Connection, side: Side, opens: bool) -> bool {
        let least = if side == Side::Inside { Vitality::Asleep } else { Vitality::Owed };
        match state.vitality(self, known) {
            Vitality::Live => true,
            vitality => vitality >= least && !opens && self.backends.contains(&known.backend()),
        }
    }

    fn end_a_sleeper(&self, state: &mut State<'_, Self>) {
        let is_spare = |&(_, it): &(Slot, &Connection)| state.vitality(self, it) != Vitality::Live;
        let found = state.sleepers(0..=0).take(SLEEPERS_TRIED).find(is_spare).map(|(slot, _)| slot);
        found.inspect(|&slot| state.remove(slot));
    }

    fn backends_down(&self) -> impl Iterator<Item = &SocketAddrV4> {
        self.backends.iter().filter(|&&backend| self.health.is_down(backend))
    }
}

impl Function for Balancer {
    const NAME: &str = "load-balancer";
    const COLUMNS: &[Column<Connection>] = &[
        ("client", |it| json!(it.client())),
        ("backend", |it| json!(it.backend())),
        ("state", |it| json!(it.state_name())),
    ];
    const FIXED: &[&str] = &["service"];
    type Settings = Settings;

    fn new(settings: &Settings, shards: NonZeroU16) -> Result<Self, String> {
        settings.check()?;
        let health = Health::new(
            &settings.backends,
            Self::tick_interval(settings).unwrap_or_default(),
            settings.check_failures,
        );
        Ok(Self { service: settings.service, backends: settings.backends.clone(), shards, health, opened: 0 })
    }

    fn update(&mut self, mut new: Self) {
        new.health.inherit(&self.health);
        *self = Self { opened: self.opened, ..new };
    }

    fn forbids(settings: &Settings, connection: &Connection) -> bool {
        !settings.backends.contains(&connection.backend())
    }

    fn tick_interval(settings: &Settings) -> Option<Duration> {
        (settings.check_interval_ms > 0).then(|| Duration::from_millis(settings.check_interval_ms.into()))
    }

    fn tick(&mut self, state: &mut State<'_, Self>) {
        for probe in self.health.probes(*self.service.ip(), state.shard()) {
            state.emit(Exit::Wire(Side::Inside), &probe);
        }
    }

    fn counters(&self) -> Vec<(&'static str, u64)> {
        vec![("connections_opened", self.opened)]
    }

    fn gauges(&self) -> Vec<Gauge> {
        vec![
            Gauge { name: "backends", help: "Backends in the settings.", value: self.backends.len() as f64 },
            Gauge {
                name: "backends_down",
                help: "Backends that fail this node's health checks.",
                value: self.backends_down().count() as f64,
            },
        ]
    }

    fn troubles(&self) -> Vec<String> {
        let words = |backend| {
            format!(
                "backend {backend} fails its health checks; start it, and route its answers through the cluster"
            )
        };
        self.backends_down().map(words).collect()
    }
}

impl NetworkFunction for Balancer {
    type Record = Connection;
    type Derived = Load;
    type Parsed = (Side, Headers, Segment);
    type Drop = Dropped;

    fn steer(&self, side: Side, packet: &[u8]) -> Result<ShardId, Dropped> {
        let (source, destination) = ipv4::addresses(packet).map_err(|_| Dropped::Unreadable)?;
        if side == Side::Inside && destination == *self.service.ip() {
            let port = Headers::parse(packet).map_err(|_| Dropped::Unreadable)?.destination.port();
            return health::shard_of(port).filter(|shard| shard.0 < self.shards.get()).ok_or(Dropped::Stray);
        }
        let client = if side == Side::Outside { source } else { destination };
        Ok(ShardId(client.to_bits() as u16 % self.shards))
    }

    fn classify(&self, side: Side, packet: &[u8]) -> Result<Classified<Self::Parsed>, Dropped> {
        let headers = Headers::parse(packet).map_err(|_| Dropped::Unreadable)?;
        let Transport::Tcp(segment) = headers.transport else { return Err(Dropped::Unreadable) };
        let client = match side {
            Side::Outside
                if headers.destination != self.service || headers.source.ip() == self.service.ip() =>
            {
                return Err(Dropped::Stray);
            }
            Side::Outside => headers.source,
            Side::Inside => headers.destination,
        };
        Ok(Classified { index: 0, key: key(client), parsed: (side, headers, segment) })
    }

    fn opens_flow(&self, side: Side, packet: &[u8]) -> bool {
        side == Side::Outside
            && Headers::parse(packet)
                .is_ok_and(|it| matches!(it.transport, Transport::Tcp(segment) if is_first(segment)))
    }

    fn origin_of_new_flow(&self, &(side, ..): &Self::Parsed) -> Option<Side> {
        Some(side)
    }

    fn process(
        &mut self,
        state: &mut State<'_, Self>,
        &(side, headers, segment): &Self::Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, Dropped> {
        if side == Side::Inside && headers.destination.ip() == self.service.ip() {
            self.health.handle_answer(&headers, segment).inspect(|reset| state.emit(Exit::Wire(side), reset));
            return Ok(Fate::Taken);
        }
        let opens = side == Side::Outside && is_first(segment);
        let mut connection = match found
            .map(|slot| state.get(slot))
            .filter(|it| self.goes_on(state, it, side, opens))
        {
            Some(known) if side == Side::Inside && headers.source != known.backend() => Err(Dropped::Stray),
            Some(known) if !(opens && self.is_replaced_by_syn(&known, segment)) => Ok(known),
            _ if opens && self.health.is_undecided() => {
                if !self.health.has_just_asked() {
                    self.tick(state);
                }
                Err(Dropped::NoBackend)
            }
            _ if opens => self.open(headers.source, state.derived()),
            _ => Err(Dropped::NoConnection),
        }?;
        connection.follow(side, segment, state.now());
        if found.is_none() && state.vacancies() == 0 {
            self.end_a_sleeper(state);
        }
        state.put(found, &connection).ok_or(Dropped::TableFull)?;

        let mut rewrite = Rewrite::new(&headers, packet);
        match side {
            Side::Outside => rewrite.set_destination(connection.backend()),
            Side::Inside => rewrite.set_source(self.service),
        }
        Ok(Fate::Leaves(side.opposite()))
    }

    fn idle_timeout(&self, connection: &Connection) -> Option<Timeout> {
        connection.is_open().then(|| connection.idle_timeout().into())
    }

    fn is_hit_by(&self, connection: &Connection, cut: &Cut) -> bool {
        let Cut::Routes(side, lost) = cut else { return !matches!(cut, Cut::Shards(_)) };
        let end = if *side == Side::Outside { connection.client() } else { connection.backend() };
        lost.contains((*end.ip()).into())
    }

    fn may_sleep(&self, _: &Connection) -> bool {
        true
    }

    fn rescheduled(&self, connection: &Connection, deadline: ShardTime, is_asleep: bool) -> Connection {
        connection.rescheduled(deadline, is_asleep)
    }

    fn longest_idle_timeout(&self) -> Option<Timeout> {
        Some(ESTABLISHED_IDLE.into())
    }
}

impl BurstFunction for Balancer {}

fn is_first(segment: Segment) -> bool {
    matches!(segment.kind, Kind::Syn { .. }) && segment.acknowledgement.is_none()
}
