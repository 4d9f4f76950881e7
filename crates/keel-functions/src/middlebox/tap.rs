//! Copies of one subscriber's packets, or one external address's, for `keel capture`.
//!
//! They are taken where the packet is judged. Only there is it known whose a packet for the pool is, and why one is dropped.

use std::net::{IpAddr, Ipv4Addr};

use keel_packet::{ip, label};
use keel_state::{Exit, Fate, NetworkFunction, ShardId, Side, Slot, Time};
use serde::{Deserialize, Serialize};

use super::{Middlebox, Parsed};
use crate::{DropReason, Flow, Layout, Realm, State, SubscriberId};

/// Captures at once.
pub const MOST_TAPS: usize = 4;
/// What one may gather between two collections.
const MOST_BYTES: usize = 8 << 20;

/// A packet as it came, or as it was let go.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Captured {
    /// In milliseconds since 1970.
    pub time_ms: u64,
    /// Where it came from, or went to.
    pub side: Side,
    /// Which of the two.
    pub is_leaving: bool,
    /// If it was dropped, the counter that says why.
    pub dropped_as: Option<String>,
    /// From its IP header on. One that was parked before the capture began has only its headers.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// What a tap has gathered.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Catch {
    /// In order.
    pub packets: Vec<Captured>,
    /// Those that it had no room for. They were forwarded all the same.
    pub missed: u64,
}

/// Whose packets a tap copies.
#[derive(Clone, Copy)]
enum Target {
    Subscriber(SubscriberId),
    /// An address of the pool.
    External(Ipv4Addr),
}

impl Target {
    /// Whether it wants these `packets`, which are one that came and what became of it.
    fn wants(self, subscriber: Option<SubscriberId>, packets: &[Captured]) -> bool {
        match self {
            Self::Subscriber(wanted) => subscriber == Some(wanted),
            Self::External(wanted) => packets.iter().filter(|it| it.side == Side::Outside).any(|it| {
                ip::addresses(&it.bytes)
                    .is_ok_and(|(from, to)| wanted == if it.is_leaving { from } else { to })
            }),
        }
    }
}

pub(super) struct Tap {
    id: u64,
    target: Target,
    shard: ShardId,
    /// So that a command which dies leaves nothing behind.
    until: Time,
    catch: Catch,
    bytes: usize,
}

impl Tap {
    fn add(&mut self, packet: &Captured) {
        self.bytes += size_of::<Captured>() + packet.bytes.len();
        if self.bytes <= MOST_BYTES {
            self.catch.packets.push(packet.clone())
        } else {
            self.catch.missed += 1
        }
    }
}

/// A packet's realm if it has a label, and the packet from its IP header on.
fn unlabelled(packet: &[u8]) -> (Option<Realm>, &[u8]) {
    label::read(packet).map_or((None, packet), |(number, rest)| (Some(Realm::Numbered(number)), rest))
}

impl<L: Layout> Middlebox<L> {
    /// Takes what tap `id` has gathered, and has it go on `until` then. A new id begins one for this address, which is a
    /// subscriber's or the pool's. `None` if it is neither, or there are [`MOST_TAPS`] already.
    pub fn tap(&mut self, id: u64, address: IpAddr, until: Time) -> Option<Catch> {
        let (target, shard) = match address {
            IpAddr::V4(external) if self.plan.is_in_pool(external) => {
                (Target::External(external), self.plan.shard_of_external(external)?)
            }
            _ => (Target::Subscriber(self.subscriber_if_any(address)?), self.plan.shard_of_inside(address)?),
        };
        let old = self.taps.iter().position(|tap| tap.id == id).map(|at| self.taps.remove(at).catch);
        (self.taps.len() < MOST_TAPS).then(|| {
            self.taps.push(Tap { id, target, shard, until, catch: Catch::default(), bytes: 0 });
            old.unwrap_or_default()
        })
    }

    /// Ends those whose time is up.
    pub fn end_taps(&mut self, now: Time) {
        self.taps.retain(|tap| tap.until > now);
    }

    /// Such a flow's packets do not take the fast path.
    #[cold]
    pub(super) fn is_tapped(&self, flow: &Flow<L>) -> bool {
        self.taps.iter().any(|tap| match tap.target {
            Target::Subscriber(subscriber) => flow.subscriber() == subscriber,
            Target::External(address) => flow.is_live_on(address),
        })
    }

    /// Such a packet is not parked, so that the owner has its payload. Another node cannot tell whose it is, but only its shard.
    #[cold]
    #[inline(never)]
    pub(super) fn may_be_tapped(&self, side: Side, packet: &[u8]) -> bool {
        self.steer(side, packet).is_ok_and(|shard| self.taps.iter().any(|tap| tap.shard == shard))
    }

    /// [`NetworkFunction::process`], while there is a tap.
    #[cold]
    #[inline(never)]
    pub(super) fn process_tapped(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, DropReason> {
        let is_near = self.taps.iter().any(|tap| tap.shard == state.shard());
        let before = is_near.then(|| (self.whose(state, parsed, packet), packet.to_vec()));
        let fate = self.process_untapped(state, parsed, found, packet);
        let Some((subscriber, arrived)) = before else { return fate };

        let time_ms = self.calendar_ms;
        let dropped_as = fate.as_ref().err().map(|reason| reason.counter());
        let arrived = Captured { time_ms, side: parsed.side, is_leaving: false, dropped_as, bytes: arrived };
        let leaving = |side, bytes| Captured { time_ms, side, is_leaving: true, dropped_as: None, bytes };
        // The middle of a hairpin is on no wire.
        let mut packets = Vec::from_iter((!parsed.looped || fate.is_err()).then_some(arrived));
        packets.extend(state.emitted().filter_map(|(exit, bytes)| match exit {
            Exit::Wire(side) => Some(leaving(side, bytes.to_vec())),
            _ => None,
        }));
        if let Ok(Fate::Leaves(side)) = fate {
            packets.push(leaving(
                side,
                self.splice.get().map_or_else(|| packet.to_vec(), |it| it.applied_to(packet)),
            ));
        }
        // Whom a fragment or an ICMP error for the pool is for shows only in what becomes of it.
        let delivered = packets.iter().find(|it| it.is_leaving && it.side == Side::Inside);
        let subscriber = subscriber.or_else(|| {
            let (realm, packet) = unlabelled(&delivered?.bytes);
            self.subscriber_if_any(Realm::address_in(realm, ip::addresses(packet).ok()?.1))
        });
        packets
            .iter_mut()
            .for_each(|it| _ = it.bytes.drain(..it.bytes.len() - unlabelled(&it.bytes).1.len()));
        for tap in self.taps.iter_mut().filter(|tap| tap.target.wants(subscriber, &packets)) {
            packets.iter().for_each(|packet| tap.add(packet));
        }
        fate
    }
}
