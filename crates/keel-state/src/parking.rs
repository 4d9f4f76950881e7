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
use crate::owner::{Approved, Verdict};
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
const PREFETCHED: usize = 128;
/// An owner takes a burst's packets a kind at a time. So a packet may still be answered in turn after one that is this many places behind it.
const SHUFFLED: usize = 256;
/// A queue may keep room for so many packets, however few it has.
const USUAL_ROOM: usize = 2 * SHUFFLED;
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
    packet: Stored,
    since: Time,
    headers_len: u8,
    flow: Option<u16>,
}

/// Packets whose verdicts would come out of turn, by their numbers. One that has left keeps its place for a while.
#[derive(Default)]
struct Stragglers(VecDeque<(u64, Option<Parked>)>);

impl Stragglers {
    fn take(&mut self, number: u64) -> Option<Parked> {
        let at = self.0.binary_search_by_key(&number, |&(number, _)| number).ok()?;
        self.0[at].1.take()
    }

    /// Takes the oldest, if it `is_too_late` for one that was parked then.
    #[inline(always)]
    fn take_oldest_if(&mut self, is_too_late: impl Fn(Time) -> bool) -> Option<Parked> {
        let is_over =
            |(_, parked): &mut (u64, Option<Parked>)| parked.as_ref().is_none_or(|it| is_too_late(it.since));
        std::iter::from_fn(|| self.0.pop_front_if(is_over)).find_map(|(_, parked)| parked)
    }
}

/// One shard's parked packets.
struct Queue {
    /// In the order of their tickets, with a gap for each that has left. It is kept short, and so in the cache.
    packets: VecDeque<Option<Parked>>,
    /// The next packet's. It is made ahead of time, since to copy one that has just been put together would stall.
    ticket: Ticket,
    /// The number of the first.
    first: u64,
    /// Those that the verdict on a later one has passed over. Most have been dropped by the owner.
    passed_over: Stragglers,
    /// Those that were parked before the shard's route last [changed](Parking::reroute).
    earlier: Stragglers,
    bytes: usize,
    buffers: usize,
}

impl Queue {
    /// Each shard of each run counts from its own number, far from any other. So a verdict that was meant for another matches nothing.
    fn new(me: Member, worker: usize, shard: usize) -> Self {
        let mut hasher = DefaultHasher::new();
        (me, shard).hash(&mut hasher);
        let first = (worker as u64) << WORKER_SHIFT | hasher.finish() >> (u64::BITS - WORKER_SHIFT + 1);
        let (packets, passed_over, earlier) = Default::default();
        let ticket =
            Ticket { node: me.node.0.into(), incarnation: me.incarnation.into(), number: first.into() };
        Self { packets, ticket, first, passed_over, earlier, bytes: 0, buffers: 0 }
    }

    /// Takes the packet that has this number.
    #[inline(always)]
    fn take(&mut self, number: u64) -> Option<Parked> {
        let at = number.wrapping_sub(self.first) as usize;
        match self.packets.get_mut(at) {
            Some(place) => place.take(),
            None => self.take_straggler(number),
        }
    }

    #[cold]
    fn take_straggler(&mut self, number: u64) -> Option<Parked> {
        self.passed_over.take(number).or_else(|| self.earlier.take(number))
    }

    /// Clears its front of gaps, and of the packets that `are_passed_over` by their numbers and the times when they were parked.
    #[inline(always)]
    fn pass_over(&mut self, are_passed_over: impl Fn(u64, Time) -> bool) {
        while let Some(place) = self
            .packets
            .pop_front_if(|place| place.as_ref().is_none_or(|it| are_passed_over(self.first, it.since)))
        {
            if place.is_some() {
                self.passed_over.0.push_back((self.first, place));
            }
            self.first += 1;
        }
    }
}

/// One worker's parked packets.
pub(crate) struct Parking {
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
    approved: Approved,
}

impl Parking {
    pub fn new(me: Member, settings: &Settings) -> Self {
        Self {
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
            approved: Approved::default(),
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
        let queue = &mut self.queues[shard.index()];
        queue.pass_over(|_, _| true);
        queue.earlier.0.extend(queue.passed_over.0.drain(..).filter(|(_, parked)| parked.is_some()));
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

    /// The ticket that a packet would get, or `None` if the shard has no room for it.
    #[inline(always)]
    pub fn ticket_for(&self, shard: ShardId, packet: &[u8]) -> Option<&Ticket> {
        let queue = &self.queues[shard.index()];
        let places = queue.packets.len() + queue.passed_over.0.len();
        (queue.bytes + places * size_of::<Parked>() + packet.len() <= self.room).then_some(&queue.ticket)
    }

    /// Keeps a packet under [that ticket](Self::ticket_for). It may take the packet's buffer.
    #[inline(always)]
    pub fn park(&mut self, now: Time, shard: ShardId, parkable: Parkable<'_, '_>) {
        let Parkable { packet, headers_len, flow } = parkable;
        let (queue, flow) = (&mut self.queues[shard.index()], flow.map(place_of));
        if let Some(flow) = flow {
            self.of_flows.resize(1 << FLOW_BITS, 0);
            self.of_flows[usize::from(flow)] += 1;
        }
        queue.ticket.number = (queue.ticket.number() + 1).into();
        self.count += 1;
        // The place is made first, so that nothing goes by way of the stack.
        let place = queue.packets.push_back_mut(None);
        let parked = |packet| Some(Parked { packet, since: now, headers_len: headers_len as u8, flow });
        if packet.has_buffer() && queue.buffers + self.buffers < self.most_buffers {
            (queue.bytes, queue.buffers, self.buffers) =
                (queue.bytes + packet.len(), queue.buffers + 1, self.buffers + 1);
            *place = parked(Stored::InBuffer(packet.take()));
        } else {
            let mut copy = self.spare.pop().unwrap_or_default();
            copy.clear();
            copy.reserve_exact(packet.len());
            copy.extend_from_slice(packet);
            queue.bytes += copy.capacity();
            *place = parked(Stored::Copied(copy));
        }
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
            let mut found = ArrayVec::new();
            let outcome = self.find_packets(datagram, &mut found, tally, output);
            // Each packet is on another page, and misses of the TLB overlap only in a short loop.
            for (_, Parked { packet, headers_len, .. }) in &found {
                prefetch_to_write(packet.bytes(), 0);
                prefetch_to_write(packet.bytes(), usize::from(*headers_len).saturating_sub(1));
            }
            // A gate releases many at a time, so verdicts come in runs of one shard.
            for run in found.chunk_by_mut(|one, next| one.0.shard == next.0.shard) {
                for (verdict, parked) in &mut *run {
                    self.vacate(verdict.shard, parked);
                    self.send(now, verdict, parked, tally, &mut way_out, output);
                }
                let (last, parked) = &run[run.len() - 1];
                self.note_answer(last.shard, last.number, parked.since, tally);
            }
            found.drain(..).for_each(|(_, parked)| self.recycle(parked.packet));
            self.approved.transmit(output);
            outcome?;
        }
        Ok(())
    }

    /// Takes verdicts off the front of a datagram and their packets out of the queues, until as many are `found` as fit.
    #[inline(always)]
    fn find_packets<'a>(
        &mut self,
        datagram: &mut &'a [u8],
        found: &mut ArrayVec<(Verdict<'a>, Parked), PREFETCHED>,
        tally: &mut Tally<Event>,
        output: &mut impl Output,
    ) -> Result<(), Malformed> {
        while !found.is_full()
            && let Some(verdict @ Verdict { shard, number, .. }) = Verdict::read(datagram)?
        {
            tally.count(Event::VerdictsReceived);
            match self.queues.get_mut(shard.index()).and_then(|queue| queue.take(number)) {
                Some(parked) => found.push((verdict, parked)),
                None => self.pass_on(verdict, tally, output),
            }
        }
        Ok(())
    }

    /// Gives up the packets that are long overdue, now that the one of this `number` has been answered.
    #[inline(never)]
    fn note_answer(&mut self, shard: ShardId, number: u64, since: Time, tally: &mut Tally<Event>) {
        let is_too_late = |parked_at| since.since(parked_at) > REORDERING;
        self.queues[shard.index()]
            .pass_over(|oldest, parked_at| oldest + (SHUFFLED as u64) < number || is_too_late(parked_at));
        while let Some(unanswered) = self.queues[shard.index()].passed_over.take_oldest_if(is_too_late) {
            self.discard(shard, unanswered, tally);
        }
    }

    /// For a verdict on a packet that another worker parked before its shard moved here, or that has been given up.
    #[cold]
    fn pass_on(&self, verdict: Verdict<'_>, tally: &mut Tally<Event>, output: &mut impl Output) {
        let parked_by = (verdict.number >> WORKER_SHIFT) as usize;
        if parked_by != self.worker && parked_by < self.workers {
            tally.count(Event::VerdictsSent);
            verdict.pass_to(parked_by, output);
        } else {
            // Its owner let it pass, so nobody else has counted it as dropped.
            tally.count(Event::VerdictsUnmatched);
            tally.count(Event::DropStale);
        }
    }

    /// Sends a packet as its verdict says, unless it is stale (rule 10). Most are left among the `approved`, to go together.
    #[inline(always)]
    fn send(
        &mut self,
        now: Time,
        verdict: &Verdict<'_>,
        parked: &mut Parked,
        tally: &mut Tally<Event>,
        way_out: &mut WayOut<'_, impl BurstFunction>,
        output: &mut impl Output,
    ) {
        let (headers_len, stale_at) = (parked.headers_len.into(), parked.since + self.hold);
        if now > stale_at {
            tally.count(Event::DropStale);
        } else {
            let released = verdict.release(&mut parked.packet, headers_len, stale_at);
            if released.has_buffer() && way_out.fits(&released) {
                self.approved.push(released);
            } else {
                self.approved.transmit(output);
                way_out.transmit(released, tally, output);
            }
        }
    }

    /// Gives up every packet that has gone stale.
    pub fn sweep(&mut self, now: Time, tally: &mut Tally<Event>) {
        let hold = self.hold;
        let is_stale = |parked_at| now.since(parked_at) > hold;
        for shard in (0..self.queues.len()).map(|shard| ShardId(shard as u16)) {
            let queue = &mut self.queues[shard.index()];
            queue.pass_over(|_, parked_at| is_stale(parked_at));
            // A ring goes through all its room, so what a stall has needed would keep it out of the cache.
            if queue.packets.capacity() > USUAL_ROOM.max(16 * queue.packets.len()) {
                queue.packets.shrink_to(queue.packets.capacity() / 2);
            }
            while let Queue { passed_over, earlier, .. } = &mut self.queues[shard.index()]
                && let Some(parked) =
                    earlier.take_oldest_if(is_stale).or_else(|| passed_over.take_oldest_if(is_stale))
            {
                self.discard(shard, parked, tally);
            }
        }
    }

    /// Frees the room of a packet that has been taken out of its queue.
    #[inline(always)]
    fn vacate(&mut self, shard: ShardId, parked: &Parked) {
        let (queue, (bytes, buffers)) = (&mut self.queues[shard.index()], parked.packet.size());
        (queue.bytes, queue.buffers) = (queue.bytes - bytes, queue.buffers - buffers);
        if let Some(flow) = parked.flow {
            self.of_flows[usize::from(flow)] -= 1;
        }
        (self.count, self.buffers) = (self.count - 1, self.buffers - buffers);
    }

    #[inline(never)]
    fn discard(&mut self, shard: ShardId, parked: Parked, tally: &mut Tally<Event>) {
        self.vacate(shard, &parked);
        tally.count(Event::PacketsUnanswered);
        self.recycle(parked.packet);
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
        for Queue { packets, ticket: _, first, passed_over, earlier, bytes: _, buffers: _ } in &self.queues {
            (first, packets.len()).hash(hasher);
            for (is_earlier, Stragglers(stragglers)) in [(true, earlier), (false, passed_over)] {
                for (number, parked) in stragglers {
                    parked.iter().for_each(|parked| (is_earlier, number, parked.packet.bytes()).hash(hasher));
                }
            }
            packets.iter().for_each(|place| place.as_ref().map(|parked| parked.packet.bytes()).hash(hasher));
        }
    }
}

fn place_of(flow: u32) -> u16 {
    (flow.wrapping_mul(0x9e37_79b1) >> (32 - FLOW_BITS)) as u16
}
