//! A large packet stays at the node where it arrived, and only its headers go to the owner.
//!
//! The packet is *parked*, and its headers carry a ticket. Once their state is on two nodes, the owner's gate answers with a
//! [verdict](crate::owner::Verdict), and the packet leaves from here. That is one hop more, and spares the payload the cipher and two trips through the kernel.
//! A packet that the owner drops gets no answer.

mod lot;
mod verdicts;

use std::hash::{DefaultHasher, Hash, Hasher};

use keel_memory::PacketRef;

use self::lot::{Parked, Stored, Stragglers, Window};
use crate::bits::places;
use crate::message::{Arrival, Term};
use crate::mix::{Mix, Sample};
use crate::owner::Approved;
use crate::parked::Ticket;
use crate::{Epoch, Member, Output, Settings, ShardId, Time};

/// Flows share this many counts of parked packets, by their hash.
const FLOW_BITS: u32 = 14;
/// The top byte of a ticket's number is the worker that parked the packet.
const WORKER_SHIFT: u32 = 56;
/// Sizes from which packets are parked. With all but the first, those of each flow are counted.
const ALL: usize = 0;
const ALL_COUNTED: usize = 1;
const NONE: usize = usize::MAX;

/// A packet to be parked.
pub(crate) struct Parkable<'p, 'a> {
    pub packet: &'p mut PacketRef<'a>,
    pub headers_len: usize,
    /// Its flow's hash, unless [every packet is parked](Parking::wants_all).
    pub flow: Option<u32>,
}

/// What parking a packet needs to know of its shard.
#[repr(align(64))]
struct Account {
    /// Where its packets' headers go, if they may be parked, and in which epoch.
    way: Option<(Member, Epoch)>,
    /// What its packets [take](Stored::size).
    bytes: usize,
    buffers: usize,
    /// When the packet that was last answered would have gone stale.
    answered: Time,
    /// The first number that was given out after its route last [changed](Parking::reroute).
    routed_from: u64,
}

/// One shard's packets that have left the window.
#[derive(Default, Hash)]
struct Aside {
    /// Those that the verdict on a later one has passed over. Most have been dropped by the owner.
    passed_over: Stragglers,
    /// Those that were parked before the shard's route last changed.
    earlier: Stragglers,
}

/// The most that a shard may have in use, if all of some packets are to find room in it.
#[derive(Clone, Copy)]
pub(crate) struct Ample {
    bytes: usize,
    buffers: usize,
}

/// What has been found out about a packet that is to be parked.
#[derive(Clone, Copy)]
pub(crate) struct Note {
    pub shard: ShardId,
    pub headers_len: u8,
}

/// One worker's parked packets.
pub(crate) struct Parking {
    me: Member,
    /// Which of how many workers this is.
    worker: usize,
    workers: usize,
    /// In nanoseconds.
    hold: u64,
    room: usize,
    /// How many of the wire's buffers it has in all, and the most that it could have.
    buffers: usize,
    most_buffers: usize,
    from_len: usize,
    may_stop: bool,
    pub sample: Sample,
    window: Window,
    /// Both are by shard.
    accounts: Vec<Account>,
    aside: Vec<Aside>,
    /// How many shards have a [way](Account::way).
    ways: usize,
    /// How many packets are parked: in all, and for each hash of a flow.
    count: usize,
    of_flows: Vec<u32>,
    /// Copies to use again. The newest comes last, and is likely to be in the cache.
    spare: Vec<Stored>,
    approved: Approved,
    has_had_verdicts: bool,
}

impl Parking {
    pub fn new(me: Member, settings: &Settings) -> Self {
        // Each run counts from its own number, far from any other. So a verdict that was meant for another matches nothing.
        let mut hasher = DefaultHasher::new();
        (me, 0usize).hash(&mut hasher);
        let first =
            (settings.worker as u64) << WORKER_SHIFT | hasher.finish() >> (u64::BITS - WORKER_SHIFT + 1);
        let account =
            || Account { way: None, bytes: 0, buffers: 0, answered: Time::default(), routed_from: 0 };
        Self {
            me,
            worker: settings.worker,
            workers: settings.workers,
            hold: settings.hold.as_nanos() as u64,
            room: settings.held_bytes,
            buffers: 0,
            most_buffers: 0,
            from_len: settings.park_from.unwrap_or(NONE),
            may_stop: settings.may_stop_parking,
            sample: Sample::default(),
            window: Window::counting_from(first),
            accounts: std::iter::repeat_with(account).take(settings.shards).collect(),
            aside: std::iter::repeat_with(Aside::default).take(settings.shards).collect(),
            ways: 0,
            count: 0,
            of_flows: Vec::new(),
            spare: Vec::new(),
            approved: Approved::default(),
            has_had_verdicts: false,
        }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn buffers(&self) -> usize {
        self.buffers
    }

    /// Says how many more of the wire's buffers the worker could keep.
    pub fn offer_buffers(&mut self, free: usize) {
        self.most_buffers = self.buffers + free;
    }

    /// Says which `way` a shard's next headers go, if its packets may be parked. They may overtake those that are on their way, by as
    /// long as a change of owner takes. So their verdicts say nothing of those packets, which wait for their own until they are stale.
    pub fn reroute(&mut self, shard: ShardId, way: Option<(Member, Epoch)>) {
        let (account, aside) = (&mut self.accounts[shard.index()], &mut self.aside[shard.index()]);
        self.ways = self.ways + usize::from(way.is_some()) - usize::from(account.way.is_some());
        (account.way, account.routed_from) = (way, self.window.next_number());
        aside.earlier.append(&mut aside.passed_over);
    }

    /// Whether [`wants`](Self::wants) is worth asking.
    #[inline(always)]
    pub fn may_want(&self, shard: ShardId, packet: &[u8]) -> bool {
        ((packet.len() >= self.from_len) | (self.count > 0)) && self.accounts[shard.index()].way.is_some()
    }

    /// Stops parking while the packets are many and small, if it may. Their flows are first counted for a whole sample, so that
    /// none which then goes whole overtakes a parked one.
    #[inline]
    pub fn follow_traffic(&mut self, now: Time) {
        let Some(mix) = self.sample.end(now).filter(|_| self.may_stop) else { return };
        self.of_flows.resize(1 << FLOW_BITS, 0);
        self.from_len = match (mix, self.from_len) {
            (Mix::ManySmall, ALL) => ALL_COUNTED,
            (Mix::ManySmall, _) | (Mix::Neither, NONE) => NONE,
            (Mix::Large | Mix::Neither, _) => ALL,
        };
    }

    /// Whether packets of every size are parked. Their flows need not then be told apart.
    #[inline(always)]
    pub fn wants_all(&self) -> bool {
        self.from_len == ALL
    }

    /// A small packet is parked only behind another of its flow. It would overtake that one if it left from the owner.
    pub fn wants(&self, packet: &[u8], flow: u32) -> bool {
        packet.len() >= self.from_len || self.count > 0 && self.of_flows[usize::from(place_of(flow))] > 0
    }

    /// The ticket that a packet would get, or `None` if the shard has no room for it.
    #[inline(always)]
    pub fn ticket_for(&self, shard: ShardId, packet: &[u8]) -> Option<Ticket> {
        let has_room = self.accounts[shard.index()].bytes + packet.len() <= self.room;
        has_room.then(|| Ticket::new(self.me, self.window.next_number()))
    }

    /// Keeps a packet under [that ticket](Self::ticket_for). It may take the packet's buffer.
    #[inline(always)]
    pub fn park(&mut self, now: Time, shard: ShardId, parkable: Parkable<'_, '_>) {
        let Parkable { packet, headers_len, flow } = parkable;
        let (account, flow) = (&mut self.accounts[shard.index()], flow.map(place_of));
        if let Some(flow) = flow {
            self.of_flows.resize(1 << FLOW_BITS, 0);
            self.of_flows[usize::from(flow)] += 1;
        }
        let buffer = if account.buffers + self.buffers < self.most_buffers { packet.take() } else { None };
        let packet = buffer.map_or_else(|| copy_of(packet, &mut self.spare), Stored::InBuffer);
        let (bytes, buffers) = packet.size();
        (account.bytes, account.buffers) = (account.bytes + bytes, account.buffers + buffers);
        (self.count, self.buffers) = (self.count + 1, self.buffers + buffers);
        let (stale_at, (number, mut places)) = (self.stale_at(now), self.window.add(1));
        places.fill(number, Parked { packet, stale_at, shard, headers_len: headers_len as u8, flow });
    }

    /// For so many packets in their buffers, if every packet is parked. They have at most so many `bytes`.
    #[inline(always)]
    pub fn ample_for(&self, packets: usize, bytes: impl FnOnce() -> usize) -> Option<Ample> {
        if !self.wants_all() || self.ways == 0 {
            return None;
        }
        let buffers = self.most_buffers.checked_sub(self.buffers + 2 * packets)?;
        Some(Ample { bytes: self.room.checked_sub(bytes())?, buffers })
    }

    /// Whether a shard's packets may be parked, and [that](Self::ample_for) many would find room.
    #[inline(always)]
    pub fn is_ample(&self, shard: ShardId, ample: Ample) -> bool {
        let is_ample =
            |it: &Account| it.way.is_some() && it.bytes <= ample.bytes && it.buffers <= ample.buffers;
        self.accounts.get(shard.index()).is_some_and(is_ample)
    }

    /// Parks those of some `packets` from the wire that have a bit in `run`, and hands off their headers. It must have been found ample for them.
    #[inline(never)]
    pub fn park_all(
        &mut self,
        now: Time,
        packets: &mut [(impl Into<Arrival> + Copy, PacketRef<'_>)],
        run: u64,
        notes: &[Note; u64::BITS as usize],
        output: &mut impl Output,
    ) {
        let (stale_at, me, count) = (self.stale_at(now), self.me, run.count_ones() as usize);
        let ((mut number, mut window), accounts) = (self.window.add(count), &mut self.accounts[..]);
        for at in places(run) {
            let (Note { shard, headers_len }, (arrival, packet)) = (notes[at], &mut packets[at]);
            let account = &mut accounts[shard.index()];
            let Some((to, epoch)) = account.way else { unreachable!("it has been found ample") };
            (account.bytes, account.buffers) = (account.bytes + packet.len(), account.buffers + 1);
            let (headers, ticket) = (&packet[..headers_len.into()], Ticket::new(me, number));
            Arrival::from((*arrival).into().side()).hand_off_headers(
                headers,
                ticket,
                to,
                Term { shard, epoch },
                output,
            );
            let packet = Stored::InBuffer(packet.take().expect("it has a buffer"));
            window.fill(number, Parked { packet, stale_at, shard, headers_len, flow: None });
            number += 1;
        }
        (self.count, self.buffers) = (self.count + count, self.buffers + count);
    }

    #[inline(always)]
    fn stale_at(&self, parked_at: Time) -> Time {
        Time::from_nanos(parked_at.as_nanos() + self.hold)
    }
}

impl Hash for Parking {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.window, &self.aside).hash(hasher);
    }
}

#[inline(never)]
fn copy_of(packet: &[u8], spare: &mut Vec<Stored>) -> Stored {
    let mut copy = if let Some(Stored::Copied(copy)) = spare.pop() { copy } else { Box::default() };
    copy.clear();
    copy.reserve_exact(packet.len());
    copy.extend_from_slice(packet);
    Stored::Copied(copy)
}

fn place_of(flow: u32) -> u16 {
    (flow.wrapping_mul(0x9e37_79b1) >> (32 - FLOW_BITS)) as u16
}
