//! The end that owns the memory. Frames arrive in the buffers of its [`Pool`], and leave from them, with no copy.
#![allow(unsafe_code)]

use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use keel_memory::HEADROOM;
use socket2::SockAddr;

use crate::control::new_socket;
use crate::message::*;
use crate::ring::{Chains, Descriptor, MAX_LOG2_SLOTS, Ring};
use crate::{BrokenRing, Buffer, Cache, Control, Error, Interrupt, Pool};
use keel_memory::Region;

/// The rings are in a region of the connection's own, and the buffers in the pool's.
const RINGS_REGION: u16 = 0;
const POOL_REGION: u16 = 1;
const ETHERNET_HEADER: usize = 14;

/// What the client asks for.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Which of the server's interfaces to attach to.
    pub id: u32,
    /// What the server wants to hear, if anything: at most 23 bytes.
    pub secret: String,
    /// How many rings there are in each direction.
    pub queues: u16,
    /// The length of each receiving ring: a power of two, up to 16,384. It ties up as many buffers.
    pub receive_slots: u16,
    /// The length of each sending ring, likewise.
    pub send_slots: u16,
    /// The rings of every queue but the last are lengthened to so many slots, or to as many as the server takes. It is rounded down to a power of two.
    pub wanted_slots: u16,
    /// Whether the server has verified the checksum of each frame that it sends. Their buffers then [say so](Buffer::is_vouched_for).
    pub is_verified: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            id: 0,
            secret: String::new(),
            queues: 1,
            receive_slots: 1024,
            send_slots: 1024,
            wanted_slots: 1,
            is_verified: false,
        }
    }
}

impl Settings {
    fn check(&self, server: &Hello) -> Result<(), Error> {
        let most_queues = u32::from(server.max_ring_to_client.min(server.max_ring_to_server)) + 1;
        let most_slots = 1 << server.max_log2_slots.min(MAX_LOG2_SLOTS);
        let is_bad_length = |slots: &u16| !slots.is_power_of_two() || *slots > most_slots;
        let problem = if !(server.min_version..=server.max_version).contains(&VERSION) {
            "the server does not speak memif 2.0".into()
        } else if server.max_region < POOL_REGION {
            "the server takes only one region of memory, and two are needed".into()
        } else if !(1..=most_queues).contains(&self.queues.into()) {
            format!("{} queues were asked for, and the server takes 1 to {most_queues}", self.queues)
        } else if let Some(slots) = [self.receive_slots, self.send_slots].into_iter().find(is_bad_length) {
            format!("a ring has {slots} slots, and the server takes a power of two up to {most_slots}")
        } else if self.secret.len() >= SECRET_BYTES {
            format!("the secret is longer than {} bytes", SECRET_BYTES - 1)
        } else {
            return Ok(());
        };
        Err(Error::Settings(problem))
    }
}

/// An interface that is up. Its parts can go to different threads.
pub struct Connection {
    /// Keep it for as long as the queues are in use.
    pub control: Control,
    /// One for each queue. The server can send nothing on one until its first [`Receiver::receive`] has posted buffers.
    pub receivers: Vec<Receiver>,
    /// One for each queue.
    pub senders: Vec<Sender>,
}

/// Attaches to the server that listens at `path`. It blocks, for a few seconds at most if the server is stuck.
pub fn connect(path: &Path, settings: &Settings, pool: &'static Pool) -> Result<Connection, Error> {
    connect_with(path, settings, pool, &[])
}

/// The same, with an `eventfd` for each receiving ring. One can serve many rings, and outlive the connection.
pub fn connect_with(
    path: &Path,
    settings: &Settings,
    pool: &'static Pool,
    interrupts: &[BorrowedFd<'_>],
) -> Result<Connection, Error> {
    let control = Control::new(new_socket()?)?;
    control.socket().connect(&SockAddr::unix(path)?)?;
    let server: Hello = control.expect()?;
    settings.check(&server)?;
    let (id, secret, name) = (settings.id, to_field(&settings.secret), to_field("keel"));
    control.send(Init { version: VERSION, id, mode: ETHERNET_MODE, secret, name }, None)?;
    control.expect::<Ack>()?;

    let [receive_log2, send_log2] = [settings.receive_slots, settings.send_slots].map(|it| it.ilog2() as u8);
    let wanted_log2 =
        (settings.wanted_slots.max(1).ilog2() as u8).min(server.max_log2_slots).min(MAX_LOG2_SLOTS);
    let spacing = Ring::bytes(receive_log2.max(send_log2).max(wanted_log2)).next_multiple_of(128);
    let rings = Arc::new(Region::create(2 * usize::from(settings.queues) * spacing)?);
    for (index, region) in [(RINGS_REGION, &*rings), (POOL_REGION, pool.region())] {
        control.send(AddRegion { index, len: region.len() as u64 }, Some(region.as_fd()))?;
        control.expect::<Ack>()?;
    }

    let mut next_offset = 0;
    let mut add_ring = |flags, index: u16, log2_slots: u8, event| {
        let log2_slots = if index + 1 < settings.queues { log2_slots.max(wanted_log2) } else { log2_slots };
        let offset = u32::try_from(next_offset).map_err(|_| Error::Settings("too many queues".into()))?;
        next_offset += spacing;
        let ring = Ring::create(rings.clone(), offset, log2_slots, event)?;
        let request = AddRing { flags, index, region: RINGS_REGION, offset, log2_slots, private_bytes: 0 };
        control.send(request, Some(Interrupt(&ring).fd()))?;
        control.expect::<Ack>()?;
        Ok::<_, Error>(Queue::new(ring, pool))
    };
    let (mut senders, mut receivers) = (Vec::new(), Vec::new());
    for index in 0..settings.queues {
        senders.push(Sender(add_ring(TOWARDS_SERVER, index, send_log2, None)?));
    }
    for index in 0..settings.queues {
        let queue = add_ring(0, index, receive_log2, interrupts.get(usize::from(index)).copied())?;
        Interrupt(&queue.ring).disarm();
        receivers.push(Receiver { queue, chains: Chains::default(), is_verified: settings.is_verified });
    }
    control.send(Connect { name }, None)?;
    control.expect::<Connected>()?;
    Ok(Connection { control, receivers, senders })
}

/// A ring, and the buffers that are in it. Dropping it frees them.
struct Queue {
    ring: Ring,
    pool: &'static Pool,
    /// By slot, the buffers from `first` to `head`, which it owns. The descriptors also say where these are, but the server could
    /// change those.
    offsets: Box<[u32]>,
    /// The counter of the oldest buffer that has not been taken back.
    first: u16,
    head: u16,
}

impl Queue {
    fn new(ring: Ring, pool: &'static Pool) -> Self {
        Self { offsets: vec![0; ring.slots()].into(), ring, pool, first: 0, head: 0 }
    }

    #[inline]
    fn len(&self) -> usize {
        self.head.wrapping_sub(self.first).into()
    }

    #[inline]
    fn room(&self) -> usize {
        self.ring.slots() - self.len()
    }

    #[inline]
    fn consumed(&self) -> Result<usize, BrokenRing> {
        self.ring.consumed_of(self.first, self.head)
    }

    /// The slots of so many counters: those up to the ring's end, and then those from its start.
    #[inline(always)]
    fn slots(&self, from: u16, count: usize) -> [Range<usize>; 2] {
        let (start, end) = (self.ring.slot(from), self.ring.slots());
        [start..end.min(start + count), 0..(start + count).saturating_sub(end)]
    }

    /// Gives up the oldest so many buffers, and returns their slots. The caller then owns them.
    #[inline(always)]
    fn take_back(&mut self, count: usize) -> [Range<usize>; 2] {
        assert!(count <= self.len());
        let slots = self.slots(self.first, count);
        self.first = self.first.wrapping_add(count as u16);
        slots
    }

    /// Frees the oldest so many. The server must have consumed them, or be gone.
    #[inline(always)]
    fn free(&mut self, count: usize, cache: &mut Cache) {
        assert!(std::ptr::eq(cache.pool(), self.pool), "a cache of another pool was given to a memif queue");
        for slots in self.take_back(count) {
            // SAFETY: the queue had these buffers of the pool, and has just given them up.
            unsafe { cache.free_offsets(&self.offsets[slots]) };
        }
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        self.free(self.len(), &mut Cache::new(self.pool));
    }
}

/// The server sees it once the ring's head has been set.
#[inline(always)]
fn describe(descriptor: &Descriptor, frame_offset: u32, len: usize) {
    descriptor.flags.store(0, Relaxed);
    descriptor.region.store(POOL_REGION, Relaxed);
    descriptor.len.store(len as u32, Relaxed);
    descriptor.offset.store(frame_offset, Relaxed);
}

/// A ring from the server.
pub struct Receiver {
    queue: Queue,
    chains: Chains,
    is_verified: bool,
}

impl Receiver {
    /// Appends up to `most` frames to `into`, and says how many. Then it refills the ring, as far as buffers last.
    ///
    /// A descriptor that is chained, or longer than its buffer, gives an empty frame, so that it is counted.
    ///
    /// # Panics
    /// If the cache is not of the connection's pool.
    #[inline]
    pub fn receive(
        &mut self,
        cache: &mut Cache,
        into: &mut Vec<Buffer>,
        most: usize,
    ) -> Result<usize, BrokenRing> {
        let count = self.queue.consumed()?.min(most);
        if count > 0 {
            self.take(count, into);
        }
        if self.queue.room() > 0 {
            self.refill(cache);
        }
        Ok(count)
    }

    #[inline(always)]
    fn take(&mut self, count: usize, into: &mut Vec<Buffer>) {
        let (queue, mut chains) = (&mut self.queue, self.chains);
        let arrivals = queue.pool.arrivals(self.is_verified);
        queue.ring.prefetch(queue.first, count);
        for slots in queue.take_back(count) {
            let descriptors = &queue.ring.descriptors()[slots.clone()];
            into.extend(descriptors.iter().zip(&queue.offsets[slots]).map(|(descriptor, &offset)| {
                let len = descriptor.len.load(Relaxed) as usize;
                // SAFETY: the queue had this buffer of the pool, and has just given it up.
                unsafe { arrivals.take(offset, if chains.is_whole_frame(descriptor) { len } else { 0 }) }
            }));
        }
        self.chains = chains;
    }

    #[inline(always)]
    fn refill(&mut self, cache: &mut Cache) {
        let queue = &mut self.queue;
        assert!(std::ptr::eq(cache.pool(), queue.pool), "a cache of another pool was given to a memif queue");
        let len = queue.pool.frame_bytes();
        for slots in queue.slots(queue.head, queue.room()) {
            let offsets = &mut queue.offsets[slots.clone()];
            let count = cache.allocate_offsets(offsets);
            for (descriptor, offset) in queue.ring.descriptors()[slots.clone()].iter().zip(&offsets[..count])
            {
                describe(descriptor, offset + HEADROOM as u32, len);
            }
            queue.head = queue.head.wrapping_add(count as u16);
            if count < slots.len() {
                break;
            }
        }
        queue.ring.set_head(queue.head);
    }

    /// How many frames it can hold.
    #[inline]
    pub fn slots(&self) -> usize {
        self.queue.ring.slots()
    }

    /// How many frames have arrived and not been received.
    #[inline]
    pub fn waiting(&self) -> Result<usize, BrokenRing> {
        self.queue.consumed()
    }

    /// For sleeping until a frame arrives.
    #[inline]
    pub fn interrupt(&self) -> Interrupt<'_> {
        Interrupt(&self.queue.ring)
    }
}

/// A ring to the server.
pub struct Sender(Queue);

impl Sender {
    /// Takes as many frames from the front of `frames` as the ring has room for, and says how many. A frame that has been
    /// sent cannot be recalled.
    ///
    /// # Panics
    /// If a frame is not from the connection's pool.
    #[inline]
    pub fn send(&mut self, cache: &mut Cache, frames: &mut Vec<Buffer>) -> Result<usize, BrokenRing> {
        self.0.ring.prefetch(self.0.head, frames.len().min(self.0.room()));
        let count = self.reclaim(cache)?.min(frames.len());
        if count > 0 {
            let (queue, mut rest) = (&mut self.0, &frames[..count]);
            let pool = queue.pool;
            for slots in queue.slots(queue.head, count) {
                let these = rest.split_off(..slots.len()).expect("there is a slot for each");
                let places = queue.ring.descriptors()[slots.clone()].iter().zip(&mut queue.offsets[slots]);
                for ((descriptor, offset), frame) in places.zip(these) {
                    assert!(frame.is_from(pool), "a buffer of another pool was given to a memif queue");
                    let (frame_offset, len);
                    (*offset, frame_offset, len) = (frame.offset(), frame.frame_offset(), frame.len());
                    describe(descriptor, frame_offset, len);
                }
            }
            // The queue owns them from here on.
            frames.drain(..count).for_each(std::mem::forget);
            queue.head = queue.head.wrapping_add(count as u16);
            queue.ring.set_head(queue.head);
            self.0.ring.wake_receiver();
        }
        Ok(count)
    }

    /// Frees the buffers that the server has read, and says how many frames the ring now has room for.
    #[inline]
    pub fn reclaim(&mut self, cache: &mut Cache) -> Result<usize, BrokenRing> {
        self.0.free(self.0.consumed()?, cache);
        Ok(self.0.room())
    }

    /// Zeroes the first bytes of so many of the oldest frames that are [in flight](Self::in_flight). A frame cannot be taken
    /// out of the ring, but with no Ethernet header it goes nowhere.
    pub fn spoil_oldest(&mut self, count: usize) {
        let queue = &self.0;
        for slot in queue.slots(queue.first, count.min(queue.len())).into_iter().flatten() {
            let (offset, descriptor) = (queue.offsets[slot], &queue.ring.descriptors()[slot]);
            // SAFETY: the queue has this buffer of the pool, and gets it back below.
            let mut frame = unsafe { Buffer::from_offset(queue.pool, offset) };
            // Only a server that has changed the descriptor can make that lie outside the buffer.
            let start = descriptor.offset.load(Relaxed) as isize - frame.frame_offset() as isize;
            if frame.resize(-start, start + ETHERNET_HEADER as isize).is_ok() {
                frame.fill(0);
            }
            frame.into_offset();
        }
    }

    /// How many frames the server had not yet read at the last `send` or `reclaim`.
    #[inline]
    pub fn in_flight(&self) -> usize {
        self.0.len()
    }
}
