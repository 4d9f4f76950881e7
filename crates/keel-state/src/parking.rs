//! A large packet stays at the node where it arrived, and only its headers go to the owner.
//!
//! The packet is *parked*, and its headers carry a ticket. Once their state is on two nodes, the owner's gate answers with a
//! [`Verdict`], and the packet leaves from here. That is one hop more, and spares the payload the cipher and two trips through the kernel.
//! A packet that the owner drops gets no answer.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use arrayvec::ArrayVec;
use keel_memory::{PacketRef, prefetch_to_write};
use keel_stages::Stage;

use crate::decode::Malformed;
use crate::engine::way_out::WayOut;
use crate::mix::{Mix, Sample};
use crate::owner::Verdict;
use crate::parked::{Stored, Ticket};
use crate::{BurstFunction, Event, Member, Output, Settings, ShardId, Tally, Time};

/// Verdicts on headers that went the same way come in order, unless the network reorders them. So a packet is given up once one that
/// was parked this much later has been answered. Otherwise a flood that the owner drops would take all the room for a whole hold.
const REORDERING: Duration = Duration::from_millis(20);
/// Flows share this many counts of parked packets, by their hash.
const FLOW_BITS: u32 = 14;
/// The most buffers that are kept for use again.
const SPARE_BUFFERS: usize = 4096;
/// The headers for so many verdicts are prefetched together.
const PREFETCHED: usize = 32;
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

struct Parked {
    /// `None` once it has left or been given up.
    packet: Option<Stored>,
    since: Time,
    headers_len: u8,
    flow: Option<u16>,
}

impl Parked {
    /// Leaves its place empty.
    #[inline(always)]
    fn take(&mut self) -> Self {
        Self { packet: self.packet.take(), ..*self }
    }

    #[inline(always)]
    fn is_over(&self, is_too_late: impl Fn(Time) -> bool) -> bool {
        self.packet.is_none() || is_too_late(self.since)
    }
}

/// One shard's parked packets, in the order of their tickets.
struct Queue {
    packets: VecDeque<Parked>,
    /// The number of the first.
    first: u64,
    /// Those that were parked before the shard's route last [changed](Parking::reroute), each with its number.
    earlier: VecDeque<(u64, Parked)>,
    bytes: usize,
    buffers: usize,
}

impl Queue {
    /// Each shard of each run counts from its own number, far from any other. So a verdict that was meant for another matches nothing.
    fn new(me: Member, worker: usize, shard: usize) -> Self {
        let mut hasher = DefaultHasher::new();
        (me, shard).hash(&mut hasher);
        let first = (worker as u64) << WORKER_SHIFT | hasher.finish() >> (u64::BITS - WORKER_SHIFT + 1);
        Self { packets: VecDeque::new(), first, earlier: VecDeque::new(), bytes: 0, buffers: 0 }
    }
}

/// One worker's parked packets.
pub(crate) struct Parking {
    me: Member,
    /// Which of how many workers this is.
    worker: usize,
    workers: usize,
    hold: Duration,
    room: usize,
    /// How many of the wire's buffers it has in all, and the most that it could have.
    buffers: usize,
    most_buffers: usize,
    from_len: usize,
    may_stop: bool,
    pub sample: Sample,
    /// By shard.
    queues: Vec<Queue>,
    /// How many packets are parked: in all, and for each hash of a flow.
    count: usize,
    of_flows: Vec<u32>,
    /// The newest comes last, and is likely to be in the cache.
    spare: Vec<Vec<u8>>,
}

impl Parking {
    pub fn new(me: Member, settings: &Settings) -> Self {
        Self {
            me,
            worker: settings.worker,
            workers: settings.workers,
            hold: settings.hold,
            room: settings.held_bytes,
            buffers: 0,
            most_buffers: 0,
            from_len: settings.park_from.unwrap_or(NONE),
            may_stop: settings.may_stop_parking,
            sample: Sample::default(),
            queues: (0..settings.shards).map(|shard| Queue::new(me, settings.worker, shard)).collect(),
            count: 0,
            of_flows: Vec::new(),
            spare: Vec::new(),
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

    /// Says that a shard's next headers may go another way. They may then overtake those that are on their way, by as long as a change
    /// of owner takes. So their verdicts say nothing of those packets, which wait for their own until they are stale.
    pub fn reroute(&mut self, shard: ShardId) {
        let Queue { packets, first, earlier, .. } = &mut self.queues[shard.index()];
        let numbers = *first..;
        *first += packets.len() as u64;
        earlier.extend(numbers.zip(packets.drain(..)).filter(|(_, parked)| parked.packet.is_some()));
    }

    /// Whether [`wants`](Self::wants) is worth asking.
    #[inline(always)]
    pub fn may_want(&self, packet: &[u8]) -> bool {
        (packet.len() >= self.from_len) | (self.count > 0)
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

    /// Returns the headers and their ticket, or `None` if the shard has no room. It may take the packet's buffer.
    #[inline(always)]
    pub fn park(&mut self, now: Time, shard: ShardId, parkable: Parkable<'_, '_>) -> Option<(&[u8], Ticket)> {
        let Parkable { packet, headers_len, flow } = parkable;
        let queue = &mut self.queues[shard.index()];
        if queue.bytes + queue.packets.len() * size_of::<Parked>() + packet.len() > self.room {
            return None;
        }
        let stored = if packet.has_buffer() && queue.buffers + self.buffers < self.most_buffers {
            Stored::InBuffer(packet.take())
        } else {
            let mut copy = self.spare.pop().unwrap_or_default();
            copy.clear();
            copy.reserve_exact(packet.len());
            copy.extend_from_slice(packet);
            Stored::Copied(copy)
        };
        let (number, flow) = (queue.first.wrapping_add(queue.packets.len() as u64), flow.map(place_of));
        let (bytes, buffers) = stored.size();
        (queue.bytes, queue.buffers) = (queue.bytes + bytes, queue.buffers + buffers);
        let parked = queue.packets.push_back_mut(Parked {
            packet: None,
            since: now,
            headers_len: headers_len as u8,
            flow,
        });
        prefetch_to_write(std::slice::from_ref(parked), 4);
        if let Some(flow) = flow {
            self.of_flows.resize(1 << FLOW_BITS, 0);
            self.of_flows[usize::from(flow)] += 1;
        }
        (self.count, self.buffers) = (self.count + 1, self.buffers + buffers);
        let (node, incarnation) = (self.me.node.0.into(), self.me.incarnation.into());
        Some((
            &parked.packet.insert(stored).bytes()[..headers_len],
            Ticket { node, incarnation, number: number.into() },
        ))
    }

    /// Takes the verdicts off the front of a datagram, and obeys them.
    #[inline(never)]
    pub fn obey_all(
        &mut self,
        now: Time,
        datagram: &mut &[u8],
        tally: &mut Tally<Event>,
        mut way_out: WayOut<'_, impl BurstFunction>,
        output: &mut impl Output,
    ) -> Result<(), Malformed> {
        let _stage = Stage::Verdict.enter();
        while Verdict::is_next(datagram) {
            self.prefetch_next(datagram);
            let mut left = PREFETCHED;
            let outcome = loop {
                match Verdict::read(datagram) {
                    Ok(Some(verdict)) => self.obey(now, verdict, tally, &mut way_out, output),
                    end => break end.map(drop),
                }
                left -= 1;
                if left == 0 {
                    break Ok(());
                }
            };
            tally.add(Event::VerdictsReceived, PREFETCHED - left);
            outcome?;
        }
        Ok(())
    }

    /// Each packet is on another page, and misses of the TLB overlap only in a short loop.
    #[inline(always)]
    fn prefetch_next(&self, mut verdicts: &[u8]) {
        let mut packets = ArrayVec::<_, PREFETCHED>::new();
        for verdict in std::iter::from_fn(|| Verdict::read(&mut verdicts).ok()?).take(PREFETCHED) {
            if let Some((_, Parked { packet: Some(packet), .. })) = self.find(&verdict) {
                packets.push(packet.bytes());
            }
        }
        packets.iter().for_each(|packet| prefetch_to_write(packet, 0));
    }

    /// Sends the packet that a verdict is for, if that is still here and is not stale (rule 10).
    #[inline(always)]
    fn obey(
        &mut self,
        now: Time,
        verdict: Verdict<'_>,
        tally: &mut Tally<Event>,
        way_out: &mut WayOut<'_, impl BurstFunction>,
        output: &mut impl Output,
    ) {
        let shard = verdict.shard;
        let Some((at, &Parked { since, .. })) = self.find(&verdict) else {
            return self.obey_earlier(now, verdict, tally, way_out, output);
        };
        let parked = self.queues[shard.index()].packets[at].take();
        self.send(now, verdict, parked, tally, way_out, output);
        self.give_up(shard, tally, |parked_at| since.since(parked_at) > REORDERING);
    }

    /// For a verdict on a packet that was parked before its shard's route changed, here or by another worker, or has been given up.
    #[cold]
    #[inline(never)]
    fn obey_earlier(
        &mut self,
        now: Time,
        verdict: Verdict<'_>,
        tally: &mut Tally<Event>,
        way_out: &mut WayOut<'_, impl BurstFunction>,
        output: &mut impl Output,
    ) {
        let parked = self.queues.get_mut(verdict.shard.index()).and_then(|Queue { earlier, .. }| {
            let at = earlier.binary_search_by_key(&verdict.number, |&(number, _)| number).ok()?;
            Some(earlier[at].1.take()).filter(|parked| parked.packet.is_some())
        });
        let parked_by = (verdict.number >> WORKER_SHIFT) as usize;
        if let Some(parked) = parked {
            self.send(now, verdict, parked, tally, way_out, output);
        } else if parked_by != self.worker && parked_by < self.workers {
            tally.count(Event::VerdictsSent);
            verdict.pass_to(parked_by, output);
        } else {
            // Its owner let it pass, so nobody else has counted it as dropped.
            tally.count(Event::VerdictsUnmatched);
            tally.count(Event::DropStale);
        }
    }

    #[inline(always)]
    fn send(
        &mut self,
        now: Time,
        verdict: Verdict<'_>,
        parked: Parked,
        tally: &mut Tally<Event>,
        way_out: &mut WayOut<'_, impl BurstFunction>,
        output: &mut impl Output,
    ) {
        let (headers_len, stale_at) = (parked.headers_len.into(), parked.since + self.hold);
        let mut packet = self.vacate(verdict.shard, parked).expect("it was just found");
        if now > stale_at {
            tally.count(Event::DropStale);
        } else {
            way_out.transmit(verdict.release(&mut packet, headers_len, stale_at), tally, output);
        }
        self.recycle(packet);
    }

    /// Gives up every packet that has gone stale.
    pub fn sweep(&mut self, now: Time, tally: &mut Tally<Event>) {
        let hold = self.hold;
        let is_stale = |parked_at| now.since(parked_at) > hold;
        for shard in (0..self.queues.len()).map(|shard| ShardId(shard as u16)) {
            while let Some((_, parked)) =
                self.queues[shard.index()].earlier.pop_front_if(|(_, parked)| parked.is_over(is_stale))
            {
                self.discard(shard, parked, tally);
            }
            self.give_up(shard, tally, is_stale);
        }
    }

    /// The packet, and its place in its queue.
    #[inline(always)]
    fn find(&self, verdict: &Verdict<'_>) -> Option<(usize, &Parked)> {
        let queue = self.queues.get(verdict.shard.index())?;
        let at = verdict.number.wrapping_sub(queue.first) as usize;
        let parked = queue.packets.get(at)?;
        parked.packet.is_some().then_some((at, parked))
    }

    /// Frees the room of a packet that has been taken out of its queue.
    #[inline(always)]
    fn vacate(&mut self, shard: ShardId, parked: Parked) -> Option<Stored> {
        let (queue, packet) = (&mut self.queues[shard.index()], parked.packet?);
        let (bytes, buffers) = packet.size();
        (queue.bytes, queue.buffers) = (queue.bytes - bytes, queue.buffers - buffers);
        if let Some(flow) = parked.flow {
            self.of_flows[usize::from(flow)] -= 1;
        }
        (self.count, self.buffers) = (self.count - 1, self.buffers - buffers);
        Some(packet)
    }

    /// Clears the front of a queue of packets that have left, and of those for which it `is_too_late`.
    #[inline(always)]
    fn give_up(&mut self, shard: ShardId, tally: &mut Tally<Event>, is_too_late: impl Fn(Time) -> bool) {
        while let queue = &mut self.queues[shard.index()]
            && let Some(parked) = queue.packets.pop_front_if(|parked| parked.is_over(&is_too_late))
        {
            queue.first = queue.first.wrapping_add(1);
            self.discard(shard, parked, tally);
        }
    }

    #[inline(always)]
    fn discard(&mut self, shard: ShardId, parked: Parked, tally: &mut Tally<Event>) {
        if let Some(packet) = self.vacate(shard, parked) {
            tally.count(Event::PacketsUnanswered);
            self.recycle(packet);
        }
    }

    #[inline(always)]
    fn recycle(&mut self, packet: Stored) {
        if let Stored::Copied(copy) = packet
            && self.spare.len() < SPARE_BUFFERS
        {
            self.spare.push(copy);
        }
    }
}

impl Hash for Parking {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        for Queue { packets, first, earlier, bytes: _, buffers: _ } in &self.queues {
            (first, packets.len()).hash(hasher);
            for (number, parked) in earlier {
                parked.packet.iter().for_each(|packet| (number, packet.bytes()).hash(hasher));
            }
            packets.iter().for_each(|parked| parked.packet.as_ref().map(Stored::bytes).hash(hasher));
        }
    }
}

fn place_of(flow: u32) -> u16 {
    (flow.wrapping_mul(0x9e37_79b1) >> (32 - FLOW_BITS)) as u16
}
