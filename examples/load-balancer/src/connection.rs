//! The balancer's state.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use keel_packet::tcp::{Kind, Segment};
use keel_state::{Derived, Key, Record, ShardTime, Side};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// How long a connection may be idle, and how long while it opens or once it has closed (RFC 5382, REQ-5).
pub(crate) const ESTABLISHED_IDLE: Duration = Duration::from_mins(124);
const TRANSITORY_IDLE: Duration = Duration::from_mins(4);

const ESTABLISHED: u32 = 1;
const CLIENT_DONE: u32 = 2;
const BACKEND_DONE: u32 = 4;
const CLOSED: u32 = CLIENT_DONE | BACKEND_DONE;
/// A fault keeps it beyond its timeout.
const ASLEEP: u32 = 1 << 7;
/// The rest of the flags are the low bits of the number that the backend's SYN acknowledged, or zero.
const FLAG_BITS: u32 = 8;

/// All that is replicated. It names its backend by address, so that the list of backends may change under it.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Connection {
    client: [u8; 4],
    backend: [u8; 4],
    client_port: u16,
    backend_port: u16,
    flags: u32,
    deadline: ShardTime,
}

impl Connection {
    pub(crate) fn new(client: SocketAddrV4, backend: SocketAddrV4) -> Self {
        Self {
            client: client.ip().octets(),
            backend: backend.ip().octets(),
            client_port: client.port(),
            backend_port: backend.port(),
            flags: 0,
            deadline: ShardTime::default(),
        }
    }

    /// Takes in a segment from `side`.
    pub(crate) fn follow(
        &mut self,
        side: Side,
        Segment { kind, acknowledgement, .. }: Segment,
        now: ShardTime,
    ) {
        if let (Side::Inside, Kind::Syn { .. }, Some(next), true) =
            (side, kind, acknowledgement, self.is_open())
            && self.flags >> FLAG_BITS << FLAG_BITS != next << FLAG_BITS
        {
            // Any FIN so far was an earlier connection's.
            self.flags = next << FLAG_BITS | (self.flags % (1 << FLAG_BITS)) & !CLOSED;
        }
        self.flags |= match (side, kind) {
            (_, Kind::Rst) => CLOSED,
            (Side::Outside, Kind::Fin) => CLIENT_DONE,
            (Side::Inside, Kind::Fin) => BACKEND_DONE,
            (Side::Outside, Kind::Plain) => ESTABLISHED,
            _ => 0,
        };
        *self = self.rescheduled(now.after(self.idle_timeout()), false);
    }

    pub(crate) fn rescheduled(self, deadline: ShardTime, is_asleep: bool) -> Self {
        Self { deadline, flags: self.flags & !ASLEEP | if is_asleep { ASLEEP } else { 0 }, ..self }
    }

    fn is_asleep(&self) -> bool {
        self.flags & ASLEEP != 0
    }

    pub(crate) fn state_name(&self) -> &'static str {
        match (self.is_open(), self.is_established()) {
            (false, _) => "closed",
            _ if self.is_asleep() => "asleep",
            (true, true) => "established",
            (true, false) => "opening",
        }
    }

    pub(crate) fn is_established(&self) -> bool {
        self.flags & ESTABLISHED != 0
    }

    /// Whether the backend has accepted a SYN.
    pub(crate) fn is_answered(&self) -> bool {
        self.flags >> FLAG_BITS != 0
    }

    /// Whether a SYN may be a copy of the one that opened it. The backend may have acknowledged its data too (RFC 7413).
    pub(crate) fn may_have_begun_with(&self, syn: Segment) -> bool {
        let acknowledged = self.flags >> FLAG_BITS;
        let covered = acknowledged.wrapping_sub(syn.sequence) & u32::MAX >> FLAG_BITS;
        acknowledged == 0 || (1..=1 + u32::from(syn.payload_len)).contains(&covered)
    }

    pub(crate) fn client(&self) -> SocketAddrV4 {
        SocketAddrV4::new(self.client.into(), self.client_port)
    }

    pub(crate) fn backend(&self) -> SocketAddrV4 {
        SocketAddrV4::new(self.backend.into(), self.backend_port)
    }

    pub(crate) fn idle_timeout(&self) -> Duration {
        if self.is_established() && self.is_open() { ESTABLISHED_IDLE } else { TRANSITORY_IDLE }
    }

    pub(crate) fn is_open(&self) -> bool {
        self.flags & CLOSED != CLOSED
    }
}

impl Record for Connection {
    type Key = Key;

    /// The client's address is never rewritten, so one key serves both directions.
    const INDEXES: usize = 1;

    fn key(&self, _index: usize) -> Key {
        key(self.client())
    }

    fn deadline(&self) -> ShardTime {
        self.deadline
    }

    fn set_deadline(&mut self, deadline: ShardTime) {
        self.deadline = deadline;
    }

    /// Any sleeper's room is as good as another's, so all have one key.
    fn sleeps_under(&self) -> Option<u128> {
        self.is_asleep().then_some(0)
    }
}

pub(crate) fn key(client: SocketAddrV4) -> Key {
    Key(u128::from(client.ip().to_bits()) << 16 | u128::from(client.port()))
}

/// How many of a shard's connections are open at each backend. Every copy counts for itself.
#[derive(Default)]
pub struct Load(BTreeMap<SocketAddrV4, usize>);

impl Load {
    pub(crate) fn at(&self, backend: SocketAddrV4) -> usize {
        self.0.get(&backend).copied().unwrap_or(0)
    }
}

impl Derived<Connection> for Load {
    fn observe(&mut self, old: Option<&Connection>, new: Option<&Connection>) {
        if let Some(old) = old.filter(|old| old.is_open() && !old.is_asleep()) {
            *self.0.entry(old.backend()).or_default() -= 1;
        }
        if let Some(new) = new.filter(|new| new.is_open() && !new.is_asleep()) {
            *self.0.entry(new.backend()).or_default() += 1;
        }
    }
}
