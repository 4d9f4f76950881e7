//! The rings that one thread sends on.

use std::sync::Arc;

use keel_memory::{Buffer, Cache, PacketRef, overwrite, prefetch_all_to_write};
use keel_packet::ethernet;
use keel_state::Time;

use super::TxQueue;
use super::gauge::Gauge;
use super::meter::Meter;

/// So many frames leave without waiting for a flush.
const BURST: usize = 128;
/// So many buffers are prefetched together for copies. The card has read them last, and each is on another page.
const PREFETCHED: usize = 64;

/// What has become of some frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Sent {
    /// Of all of them, the packets that could not be forwarded in their own buffers.
    pub copied: usize,
    pub sent: usize,
    pub stale: usize,
    /// They were among the sent, of this flush or an earlier one, and have since gone stale in the ring.
    pub spoiled: usize,
    /// They were too long, or there was no buffer for them, or no room in the ring.
    pub failed: usize,
}

struct Ring {
    queue: Box<dyn TxQueue>,
    cache: Cache,
    gauge: Arc<Gauge>,
    burst: Vec<Buffer>,
    /// Of the oldest frame in the burst.
    stale_at: Time,
    /// How many of the cache's next buffers have been prefetched.
    prefetched: usize,
}

/// One thread's sending ring on each interface, by its number.
pub struct Senders {
    rings: Vec<Ring>,
    longest_frame: usize,
    /// Since the last flush.
    outcomes: Sent,
    pub(super) meter: Arc<Meter>,
}

impl Senders {
    pub(crate) fn new(queues: Vec<Box<dyn TxQueue>>, mtu: usize) -> Self {
        let ring = |queue: Box<dyn TxQueue>| Ring {
            cache: Cache::new(queue.pool()),
            gauge: Gauge::new(queue.pool()),
            queue,
            burst: Vec::with_capacity(BURST),
            stale_at: Time::NEVER,
            prefetched: 0,
        };
        let (rings, longest_frame) = (queues.into_iter().map(ring).collect(), ethernet::HEADER_LEN + mtu);
        Self { rings, longest_frame, outcomes: Sent::default(), meter: Arc::default() }
    }

    /// From now on a frame may come with its VLAN's tag.
    pub(crate) fn allow_tags(&mut self) {
        self.longest_frame += super::vlans::TAG_LEN;
    }

    /// Queues a packet behind an Ethernet header: in the buffer that it is in, if the ring can send that, and else as a copy.
    /// Rule 10: it is not sent after `stale_at`.
    #[inline(always)]
    pub(crate) fn forward(
        &mut self,
        interface: usize,
        header: &[u8; ethernet::HEADER_LEN],
        mut packet: PacketRef<'_>,
        stale_at: Time,
    ) {
        match packet.take() {
            Some(buffer) => self.forward_buffer(interface, header, buffer, stale_at),
            None => self.forward_copy(interface, header, &packet, stale_at),
        }
    }

    /// The same for a packet that has a buffer.
    #[inline(always)]
    pub(crate) fn forward_buffer(
        &mut self,
        interface: usize,
        header: &[u8; ethernet::HEADER_LEN],
        mut packet: Buffer,
        stale_at: Time,
    ) {
        if !packet.is_from(self.rings[interface].cache.pool()) {
            std::hint::cold_path();
            return self.forward_copy(interface, header, &packet, stale_at);
        }
        match packet.prepend(header) {
            Ok(()) => self.queue(interface, packet, stale_at),
            Err(_) => self.outcomes.failed += 1,
        }
    }

    #[inline(never)]
    fn forward_copy(
        &mut self,
        interface: usize,
        header: &[u8; ethernet::HEADER_LEN],
        packet: &[u8],
        stale_at: Time,
    ) {
        let ring = &mut self.rings[interface];
        if ring.prefetched == 0 {
            ring.prefetched = ring.cache.prefetch_next(PREFETCHED);
        }
        (ring.prefetched, self.outcomes.copied) =
            (ring.prefetched.saturating_sub(1), self.outcomes.copied + 1);
        self.push_with(interface, header, packet.len(), stale_at, |room| overwrite(room, packet));
    }

    /// The same for a copy of the frame that is `head` followed by `body`.
    #[inline(never)]
    pub(crate) fn push(&mut self, interface: usize, head: &[u8], body: &[u8], stale_at: Time) {
        self.push_with(interface, head, body.len(), stale_at, |room| room.copy_from_slice(body));
    }

    /// The same for a body of `len` bytes, all of which `write` fills in. It is not called if there is no buffer.
    #[inline(always)]
    pub(crate) fn push_with(
        &mut self,
        interface: usize,
        head: &[u8],
        len: usize,
        stale_at: Time,
        write: impl FnOnce(&mut [u8]),
    ) {
        let frame = self.rings[interface].cache.allocate().and_then(|mut frame| {
            frame.resize(0, (head.len() + len) as isize).ok()?;
            prefetch_all_to_write(&frame);
            let (for_head, for_body) = frame.split_at_mut(head.len());
            for_head.copy_from_slice(head);
            write(for_body);
            Some(frame)
        });
        match frame {
            Some(frame) => self.queue(interface, frame, stale_at),
            None => self.outcomes.failed += 1,
        }
    }

    #[inline(always)]
    fn queue(&mut self, interface: usize, mut frame: Buffer, stale_at: Time) {
        // With zeros, or the padding would show one receiver another's bytes.
        if frame.len() > self.longest_frame || frame.pad_to::<{ ethernet::SHORTEST_FRAME }>().is_err() {
            std::hint::cold_path();
            return self.outcomes.failed += 1;
        }
        let ring = &mut self.rings[interface];
        ring.burst.push(frame);
        ring.stale_at = ring.stale_at.min(stale_at);
        if ring.burst.len() == BURST {
            ring.send(&self.meter, &mut self.outcomes);
        }
    }

    /// Sends all that is queued, and returns what has become of the frames since the last flush.
    pub(crate) fn flush(&mut self) -> Sent {
        for ring in &mut self.rings {
            self.outcomes.spoiled += ring.queue.expire(&mut ring.cache);
            if !ring.burst.is_empty() {
                ring.send(&self.meter, &mut self.outcomes);
            }
            ring.gauge.show(&ring.cache);
        }
        std::mem::take(&mut self.outcomes)
    }
}

impl Ring {
    #[inline(never)]
    fn send(&mut self, meter: &Meter, outcomes: &mut Sent) {
        let stale_at = std::mem::replace(&mut self.stale_at, Time::NEVER);
        meter.add(&self.burst);
        // The buffers that the card has done with are about to come first.
        self.prefetched = 0;
        // A driver may need several system calls, and the node may have stalled since the last.
        while !self.burst.is_empty() && crate::now() <= stale_at {
            let before = self.burst.len();
            let sent = self.queue.transmit(&mut self.cache, &mut self.burst, stale_at);
            outcomes.sent += sent;
            outcomes.failed += before - self.burst.len() - sent;
        }
        outcomes.stale += self.burst.len();
        self.burst.drain(..).for_each(|frame| self.cache.free(frame));
    }
}
