//! What a node is told of the callers that find no room, and of the flows that may be in their way.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use keel_packet::Protocol;
use keel_state::{ShardTime, Side};

use crate::{Flow, Layout, Plan, SubscriberId};

/// The places that a flow from outside needs one of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum InboundRoom {
    /// Those of a subscriber's quota.
    Subscriber(SubscriberId),
    /// Those of the outside's share.
    Shard,
}

impl InboundRoom {
    /// Both that a flow to this `subscriber` is in.
    pub fn of(subscriber: SubscriberId) -> [Self; 2] {
        [Self::Subscriber(subscriber), Self::Shard]
    }
}

/// The packets that one room has refused.
#[derive(Clone, Copy, Debug)]
pub struct Refusals {
    /// How many.
    pub packets: u64,
    /// When the first came.
    pub first: ShardTime,
    /// When the last did.
    pub last: ShardTime,
    /// The longest time between two.
    pub pause_ms: i32,
    /// A bit for each sender, by its hash.
    callers: u64,
}

impl Refusals {
    /// None yet, for a first that comes `now`.
    pub fn at(now: ShardTime) -> Self {
        Self { packets: 0, first: now, last: now, pause_ms: 0, callers: 0 }
    }

    /// Counts one more.
    pub fn count(&mut self, now: ShardTime, caller: SocketAddr) {
        let address = match caller.ip() {
            IpAddr::V4(it) => it.to_bits().into(),
            IpAddr::V6(it) => (it.to_bits() >> 64) as u64 ^ it.to_bits() as u64,
        };
        let hash = (address.rotate_left(16) ^ u64::from(caller.port())).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.append(&Self {
            packets: 1,
            callers: 1 << (hash >> (u64::BITS - u64::BITS.ilog2())),
            ..Self::at(now)
        });
    }

    /// Counts some `later` ones too.
    pub fn append(&mut self, later: &Self) {
        self.pause_ms = self.pause_ms.max(later.pause_ms).max(later.first.millis_since(self.last));
        (self.packets, self.last) = (self.packets + later.packets, later.last);
        self.callers |= later.callers;
    }

    /// How many different ends they came from at the least. It counts no further than 64.
    pub fn callers(&self) -> u32 {
        self.callers.count_ones()
    }
}

/// A silent flow from outside that never became an exchange: a TCP connection whose handshake never ended, or another flow that its
/// subscriber has never answered.
#[derive(Clone, Copy, Debug)]
pub struct Stray {
    /// Whom it is to.
    pub subscriber: SubscriberId,
    /// When it had its first packet. A connection does not remember that, and gives its last.
    pub opened: ShardTime,
    /// When it had its last.
    pub heard: ShardTime,
    /// How many it has had.
    pub packets: u64,
    /// Whether it is a connection.
    pub is_tcp: bool,
}

impl Plan {
    /// What a record is as a stray, if it is one that has been silent for this long.
    pub fn as_stray<L: Layout>(&self, now: ShardTime, flow: &Flow<L>, silence: Duration) -> Option<Stray> {
        if !flow.is_flow() || flow.is_resting() || flow.is_asleep() || flow.opener() != Side::Outside {
            return None;
        }
        let (is_tcp, packets) = (flow.is(Protocol::Tcp), flow.packets());
        // A server answers a forged SYN just as readily.
        let is_exchange =
            if is_tcp { flow.tcp.has_opened() || flow.has_former() } else { flow.is_answered() };
        let silent_ms = self.idle_ms(now, flow).max(0) as u32 + flow.credit_ms();
        let heard = match is_tcp || packets > 1 {
            true => ShardTime(now.0.wrapping_sub(silent_ms)),
            false => flow.silence().since,
        };
        let opened = if is_tcp { heard } else { flow.silence().began()? };
        (!is_exchange && u128::from(silent_ms) >= silence.as_millis()).then(|| Stray {
            subscriber: flow.subscriber(),
            opened,
            heard,
            packets,
            is_tcp,
        })
    }
}
