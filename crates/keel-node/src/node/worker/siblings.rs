//! Queues between the workers of one node.
//!
//! A packet first goes to the worker here that runs its shard, and only from there to the shard's owner. If each
//! worker sent straight to every worker of every node, its trains would be that many times shorter.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering, fence};

use keel_io::Bell;
use keel_state::{PacketRef, Side, Tally, Time, WorkerNumber};
use rtrb::{Consumer, Producer, RingBuffer};

use super::passed;
use crate::Counter;

/// For all the queues that lead to one worker: tens of milliseconds of small packets.
const BYTES: usize = 8 << 20;
const LEAST_QUEUE_BYTES: usize = 256 << 10;

/// Goes before each flush's messages in a queue: the time, and their length.
type Head = [u64; 2];
const HEAD_BYTES: usize = size_of::<Head>();

/// How to wake a worker, and whether it needs it. Waking costs more than a hundred packets do.
#[repr(align(128))]
struct Sleeper {
    asleep: AtomicBool,
    bell: Arc<Bell>,
}

impl Sleeper {
    fn wake(&self) {
        // Pairs with the fence in `sleep`: either it sees what was just queued, or this sees that it sleeps.
        fence(Ordering::SeqCst);
        if self.asleep.load(Ordering::Relaxed) && self.asleep.swap(false, Ordering::Relaxed) {
            self.bell.ring();
        }
    }
}

struct Way {
    queue: Producer<u8>,
    sleeper: Arc<Sleeper>,
    /// Room for a [`Head`], whole messages that go into the queue together, and how many they are.
    unsent: (Vec<u8>, usize),
    /// Only if the workers can send each other's buffers.
    buffers: Option<passed::Way>,
}

/// One worker's ends of the queues.
pub(in crate::node) struct Siblings {
    me: Arc<Sleeper>,
    /// By worker. The way to oneself is for verdicts on packets that were parked here just before their shard came here too.
    ways: Vec<Way>,
    arrivals: Vec<Consumer<u8>>,
    buffers: passed::Arrivals,
    deadline: Time,
    pub tally: Tally<Counter>,
}

impl Siblings {
    /// Joins workers, each of which wakes when its bell rings. So many `frames` can be on their way to each in their buffers.
    pub fn join(bells: Vec<Arc<Bell>>, frames: usize) -> Vec<Self> {
        let sleeper = |bell| Arc::new(Sleeper { asleep: AtomicBool::new(false), bell });
        let alone = |me| Self {
            me,
            ways: Vec::new(),
            arrivals: Vec::new(),
            buffers: passed::Arrivals::new(frames),
            deadline: Time::default(),
            tally: Tally::default(),
        };
        let mut all: Vec<_> = bells.into_iter().map(sleeper).map(alone).collect();
        let (workers, bytes) = (all.len(), (BYTES / all.len()).max(LEAST_QUEUE_BYTES));
        for (from, to) in (0..workers).flat_map(|from| (0..workers).map(move |to| (from, to))) {
            let (queue, arrivals) = RingBuffer::new(if from == to { LEAST_QUEUE_BYTES } else { bytes });
            all[to].arrivals.push(arrivals);
            let buffers = (from != to && frames > 0).then(|| all[to].buffers.add_sender());
            let way = Way { queue, sleeper: all[to].me.clone(), unsent: (vec![0; HEAD_BYTES], 0), buffers };
            all[from].ways.push(way);
        }
        all
    }

    /// Queues a message for a worker.
    #[inline]
    pub fn send(&mut self, worker: WorkerNumber, head: &[u8], body: &[u8]) {
        let worker = worker.among(self.ways.len());
        let (bytes, messages) = &mut self.ways[worker].unsent;
        bytes.extend_from_slice(head);
        bytes.extend_from_slice(body);
        *messages += 1;
    }

    /// See [`Output::pass_to_worker`](keel_state::Output::pass_to_worker).
    #[inline]
    pub fn pass(&mut self, worker: WorkerNumber, side: Side, packet: &mut PacketRef<'_>) -> bool {
        let worker = worker.among(self.ways.len());
        let Some(way) = &mut self.ways[worker].buffers else { return false };
        self.tally.count(Counter::PacketsPassedBetweenWorkers);
        // To send it as a copy would let it overtake its flow.
        self.tally.add(Counter::DropWorkerBehind, usize::from(!way.push(side, packet)));
        true
    }

    /// Appends up to `most` of the packets that were passed to this worker. Returns when the oldest was, and whether there are more.
    pub fn receive_passed(&mut self, into: &mut Vec<passed::Packet>, most: usize) -> (Time, bool) {
        self.buffers.receive(into, most)
    }

    /// How full the queue of those is, from 0 to 1.
    pub fn passed_fill(&self) -> f32 {
        self.buffers.fill()
    }

    /// Messages are dropped rather than queued after this time.
    pub fn set_deadline(&mut self, deadline: Time) {
        self.deadline = deadline;
    }

    pub fn flush(&mut self) {
        for Way { queue, sleeper, unsent: (bytes, messages), .. } in
            self.ways.iter_mut().filter(|way| way.unsent.1 > 0)
        {
            let now = crate::now();
            let head: Head = [now.as_nanos(), (bytes.len() - HEAD_BYTES) as u64];
            bytes[..HEAD_BYTES].copy_from_slice(head.map(u64::to_ne_bytes).as_flattened());
            if now > self.deadline || queue.push_entire_slice(bytes).is_err() {
                self.tally.add(Counter::DropWorkerBehind, *messages);
            }
            bytes.truncate(HEAD_BYTES);
            *messages = 0;
            sleeper.wake();
        }
        // A packet bears this time, so one that a stall then holds up is still known to be late.
        let mut flushed_at = None;
        for Way { sleeper, buffers, .. } in &mut self.ways {
            if let Some(way) = buffers.as_mut().filter(|way| !way.is_empty()) {
                let now = *flushed_at.get_or_insert_with(crate::now);
                self.tally.add(Counter::DropWorkerBehind, way.flush(now, now > self.deadline));
                sleeper.wake();
            }
        }
    }

    /// Whether any queue to this worker is over half full.
    pub fn is_filling(&self) -> bool {
        self.arrivals.iter().any(|queue| queue.slots() > queue.buffer().capacity() / 2)
    }

    /// Replaces what `into` holds with all the messages that have come, and returns when the oldest was queued.
    pub fn receive(&mut self, into: &mut Vec<u8>) -> Option<Time> {
        into.clear();
        let mut oldest: Option<u64> = None;
        for queue in &mut self.arrivals {
            // No more than is there now, or a busy sender could keep this worker here.
            let mut left = queue.slots();
            let mut head = [[0; 8]; 2];
            while left > 0 && queue.pop_entire_slice(head.as_flattened_mut()).is_ok() {
                let [queued_at, len]: Head = head.map(u64::from_ne_bytes);
                let chunk =
                    queue.read_chunk(len as usize).expect("messages are queued together with their head");
                let (first, second) = chunk.as_slices();
                into.extend_from_slice(first);
                into.extend_from_slice(second);
                chunk.commit_all();
                left -= HEAD_BYTES + len as usize;
                oldest = Some(oldest.map_or(queued_at, |oldest| oldest.min(queued_at)));
            }
        }
        oldest.map(Time::from_nanos)
    }

    /// Runs `wait`, which must end when this worker's bell rings, unless messages have come already.
    pub fn sleep<T>(&self, wait: impl FnOnce() -> T) -> Option<T> {
        self.me.asleep.store(true, Ordering::Relaxed);
        fence(Ordering::SeqCst);
        let is_idle = self.arrivals.iter().all(Consumer::is_empty) && self.buffers.is_empty();
        let woken = is_idle.then(wait);
        self.me.asleep.store(false, Ordering::Relaxed);
        woken
    }
}
