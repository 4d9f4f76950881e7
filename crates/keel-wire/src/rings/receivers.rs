//! The rings that one thread reads.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use keel_io::{Bell, DropCounter, Timer, Watch};
use keel_memory::{Buffer, Cache, PacketRef, Pool};
use keel_state::Time;

use super::RxQueue;
use super::gauge::Gauge;
use super::meter::Meter;

/// Frames that one read takes from each ring.
pub(crate) const READ: usize = 128;
/// The bounds on the time between two looks at a flooded ring. At the first, one of 4,096 slots keeps up with ten million
/// frames a second. The second is what BFD can spare, and what is lost if the flood suddenly grows.
const SHORTEST_POLL: Duration = Duration::from_micros(250);
const LONGEST_POLL: Duration = Duration::from_millis(2);

/// What a thread waits on for its rings.
pub(crate) enum Waker {
    /// The driver rings it while [interrupts](RxQueue::set_interrupts) are wanted. Other threads may ring it too.
    Bell(Arc<Bell>),
    /// Descriptors that are readable whenever frames wait.
    Watch(Arc<Watch>),
    /// For a driver with no interrupts: the thread looks again after a nap, or when another rings the bell. Naps double
    /// while nothing comes.
    Polled { bell: Arc<Bell>, timer: Timer, nap: RangeInclusive<Duration>, either: Watch },
}

impl Waker {
    pub fn polled(bell: Arc<Bell>, nap: RangeInclusive<Duration>) -> io::Result<Self> {
        let timer = Timer::new()?;
        Ok(Self::Polled { either: Watch::new(&[bell.as_fd(), timer.as_fd()])?, bell, timer, nap })
    }
}

struct Ring {
    queue: Box<dyn RxQueue>,
    /// The number of its interface.
    interface: usize,
    cache: Cache,
    gauge: Arc<Gauge>,
    /// What the last read took, but for the buffers that have been taken from here since.
    burst: Vec<Option<Buffer>>,
}

/// One thread's receiving rings, and the frames that it last read from them.
pub struct Receivers {
    rings: Vec<Ring>,
    /// For a driver to read into.
    fresh: Vec<Buffer>,
    /// Whoever is lent a frame of this pool may keep its buffer.
    keepable: Option<&'static Pool>,
    waker: Waker,
    is_armed: bool,
    /// How often it has slept since the last frame, if it is polled.
    naps: u8,
    /// Until then, frames wake nobody.
    polled_until: Option<Time>,
    flooded_at: Time,
    /// How many reads take all that the longest ring holds.
    reads_in_ring: usize,
    /// When the last read began.
    read_at: Time,
    /// For each read that it will take to get the frames which were waiting then, a time before which none of its own had arrived.
    dates: VecDeque<Time>,
    /// The most frames that a ring had, when its driver last said.
    waiting: usize,
    overflows: u64,
    pub(super) meter: Arc<Meter>,
}

impl Receivers {
    /// Each queue comes with the number of its interface.
    pub(crate) fn new(queues: Vec<(usize, Box<dyn RxQueue>)>, waker: Waker) -> Self {
        let ring = |(interface, queue): (usize, Box<dyn RxQueue>)| {
            let (cache, gauge) = (Cache::new(queue.pool()), Gauge::new(queue.pool()));
            let mut ring = Ring { cache, gauge, queue, interface, burst: Vec::new() };
            // A ring takes no frame until it has been given buffers.
            ring.queue.receive(&mut ring.cache, &mut Vec::new(), 0);
            ring
        };
        Self {
            reads_in_ring: queues.iter().map(|(_, queue)| queue.slots().div_ceil(READ)).max().unwrap_or(1),
            rings: queues.into_iter().map(ring).collect(),
            fresh: Vec::with_capacity(READ),
            keepable: None,
            waker,
            is_armed: false,
            naps: 0,
            polled_until: None,
            flooded_at: Time::default(),
            read_at: Time::default(),
            dates: VecDeque::new(),
            waiting: 0,
            overflows: 0,
            meter: Arc::default(),
        }
    }

    /// Says that this pool has [`Wire::spare_buffers`](crate::Wire::spare_buffers) for the thread to keep.
    pub(crate) fn with_spares_in(self, pool: &'static Pool) -> Self {
        Self { keepable: Some(pool), ..self }
    }

    /// Replaces the [frames](Self::frames) with some that are waiting. Returns a time before which none of them had
    /// arrived, and whether more may be waiting.
    ///
    /// Frames have no timestamps. But one that was not waiting at a read has arrived since. If the driver cannot count them,
    /// the ring is taken to be full until it is found empty.
    pub(crate) fn receive(&mut self) -> (Time, bool) {
        // An interrupt may come late, when the ring is already being polled. The thread would then never sleep.
        let may_have_rung = std::mem::take(&mut self.is_armed) || self.polled_until.is_some();
        if let (true, Waker::Bell(bell) | Waker::Polled { bell, .. }) = (may_have_rung, &self.waker) {
            self.rings.iter_mut().for_each(|ring| _ = ring.queue.set_interrupts(false));
            bell.silence();
        }
        let last_read_at = std::mem::replace(&mut self.read_at, crate::now());
        let mut most = 0;
        for Ring { queue, cache, gauge, burst, .. } in &mut self.rings {
            cache.free_all(burst);
            let waiting = queue.receive(cache, &mut self.fresh, READ);
            gauge.show(cache);
            if waiting > 0 {
                self.naps = 0;
                self.meter.add(&self.fresh);
                burst.extend(self.fresh.drain(..).map(Some));
                most = most.max(waiting);
                self.overflows += u64::from(waiting >= READ && waiting >= queue.slots());
            }
        }
        let is_uncounted = most == READ;
        self.waiting = if is_uncounted { self.waiting.max(most) } else { most };
        let reads = if is_uncounted { self.reads_in_ring } else { most.div_ceil(READ) };
        self.dates.resize(reads, last_read_at);
        (self.dates.pop_front().unwrap_or(last_read_at), most >= READ)
    }

    /// How many reads take all that a full ring holds.
    pub(crate) fn reads_in_ring(&self) -> usize {
        self.reads_in_ring
    }

    /// How many frames the last read took.
    pub(crate) fn count(&self) -> usize {
        self.rings.iter().map(|ring| ring.burst.len()).sum()
    }

    /// Those frames, each with the number of its interface.
    pub(crate) fn frames(&self) -> impl Iterator<Item = (usize, &[u8])> {
        self.rings
            .iter()
            .flat_map(|ring| ring.burst.iter().flatten().map(|frame| (ring.interface, &frame[..])))
    }

    /// The same for each ring, with the right to keep their buffers, where the pool has [some to spare](Self::with_spares_in).
    pub(crate) fn lend(&mut self) -> impl Iterator<Item = (usize, impl Iterator<Item = PacketRef<'_>>)> {
        self.rings.iter_mut().map(|Ring { interface, cache, burst, .. }| {
            let may_keep = self.keepable.is_some_and(|pool| std::ptr::eq(pool, cache.pool()));
            let frames = burst.iter_mut().map(move |frame| match may_keep {
                true => frame.into(),
                false => frame.as_deref().unwrap_or_default().into(),
            });
            (*interface, frames)
        })
    }

    /// Gives those frames away. The ones that `take` gives back are freed.
    pub(crate) fn drain(&mut self, mut take: impl FnMut(Buffer) -> Option<Buffer>) {
        for Ring { cache, burst, .. } in &mut self.rings {
            burst.drain(..).flatten().filter_map(&mut take).for_each(|frame| cache.free(frame));
        }
    }

    /// Frees those frames into another cache than their rings'.
    #[inline]
    pub(super) fn free_into(&mut self, cache: &mut Cache) {
        self.rings.iter_mut().for_each(|ring| cache.free_all(&mut ring.burst));
    }

    /// Frees a frame that was [given away](Self::drain).
    pub(crate) fn free(&mut self, frame: Buffer) {
        if let Some(ring) = self.rings.first_mut() {
            ring.cache.free(frame);
        }
    }

    /// The share of its slots that the fullest ring had in use.
    pub(crate) fn fill(&self) -> f32 {
        self.waiting as f32 / (self.reads_in_ring * READ) as f32
    }

    /// How often a read has found a ring full, so that frames were probably lost.
    pub(crate) fn overflows(&self) -> u64 {
        self.overflows
    }

    /// Call this before the thread waits. If it `is_awaited`, it becomes readable once frames wait.
    pub(crate) fn prepare_to_wait(&mut self, is_awaited: bool) {
        self.polled_until.take_if(|until| *until <= crate::now());
        if !is_awaited || self.polled_until.is_some() || std::mem::replace(&mut self.is_armed, true) {
            return;
        }
        let mut arm = || self.rings.iter_mut().fold(false, |any, ring| any | ring.queue.set_interrupts(true));
        match &self.waker {
            Waker::Bell(bell) if arm() => bell.ring(),
            // With no steering the control thread has nothing to poll, and it runs ahead of all else.
            Waker::Polled { timer, nap, .. } if !self.rings.is_empty() => {
                timer.set(nap.start().saturating_mul(2u32.saturating_pow(self.naps.into())).min(*nap.end()));
                self.naps = self.naps.saturating_add(1);
            }
            _ => {}
        }
    }

    /// Has the next frames gather for a moment. The control thread runs ahead of the workers, so a flood must not be
    /// able to wake it for each frame. Nor may the ring overflow while the thread sleeps until its next heartbeat.
    /// So the moment is about as long as the flood, at its last rate, takes to fill a quarter of the ring.
    pub(crate) fn note_flood(&mut self, frames: usize) {
        if matches!(self.waker, Waker::Polled { .. }) {
            return;
        }
        let now = crate::now();
        let since_last = now.since(std::mem::replace(&mut self.flooded_at, now)).min(LONGEST_POLL);
        let quarter = (self.reads_in_ring * READ / 4) as u32;
        self.polled_until =
            Some(now + (since_last * quarter / frames.max(1) as u32).clamp(SHORTEST_POLL, LONGEST_POLL));
    }

    /// When that moment ends.
    pub(crate) fn deadline(&self) -> Option<Time> {
        self.polled_until
    }

    pub(crate) fn drop_counters(&self) -> io::Result<Vec<DropCounter>> {
        self.rings.iter().filter_map(|ring| ring.queue.drop_counter().transpose()).collect()
    }
}

impl AsFd for Receivers {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match &self.waker {
            Waker::Bell(bell) => bell.as_fd(),
            Waker::Watch(watch) => watch.as_fd(),
            Waker::Polled { either, .. } => either.as_fd(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Empty(&'static Pool);

    impl RxQueue for Empty {
        fn pool(&self) -> &'static Pool {
            self.0
        }

        fn slots(&self) -> usize {
            READ
        }

        fn receive(&mut self, _: &mut Cache, _: &mut Vec<Buffer>, _: usize) -> usize {
            0
        }
    }

    #[test]
    fn only_a_thread_that_has_a_ring_wakes_to_poll() {
        let naps = |rings| {
            let ring = |at| (at, Box::new(Empty(Pool::of_pages(1024).unwrap())) as Box<dyn RxQueue>);
            let waker = Waker::polled(Arc::new(Bell::new().unwrap()), SHORTEST_POLL..=LONGEST_POLL).unwrap();
            let mut receivers = Receivers::new((0..rings).map(ring).collect(), waker);
            receivers.prepare_to_wait(true);
            receivers.naps
        };
        assert_eq!([0, 1].map(naps), [0, 1]);
    }
}
