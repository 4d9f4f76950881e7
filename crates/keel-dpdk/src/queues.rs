//! The two directions of a port's queue. Each can go to a thread of its own.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};

use arrayvec::ArrayVec;
use keel_memory::{Buffer, Cache, Pool, prefetch_element, prefetch_to_write};

use crate::mempool::{Mempool, lend, prefetch_mbuf};
use crate::shim::{BURST, Calls, Frame, Mbuf};

/// The bits of a ticket that count its queue's frames: enough for nine years at thirty million a second.
const TICKET_BITS: u32 = 53;
/// So much of a frame is prefetched. IPv6 and TCP's options reach into its second cache line.
const HEADERS: usize = 128;

#[derive(Clone, Copy)]
pub(crate) struct Queue {
    pub calls: &'static Calls,
    pub mempool: &'static Mempool,
    pub port: u16,
    pub number: u16,
    /// A bond has a ring in each of its members.
    pub devices: usize,
}

/// A ring from the card. It raises no interrupt, so it must be polled.
pub struct Receiver {
    queue: Queue,
    slots: usize,
    verifies_checksums: bool,
}

impl Receiver {
    /// A driver may read its ring so many slots at a time, and then reads nothing if it is asked for fewer.
    pub const STEP: usize = 8;

    pub(crate) fn new(queue: Queue, slots: usize, verifies_checksums: bool) -> Self {
        Self { queue, slots: slots * queue.devices, verifies_checksums }
    }

    /// Where its buffers come from.
    pub fn pool(&self) -> &'static Pool {
        self.queue.mempool.pool()
    }

    /// How many frames it holds.
    pub fn slots(&self) -> usize {
        self.slots
    }

    /// Takes up to `most` frames from the ring, and says how many. It appends to `into` all but those that
    /// did not fit one buffer.
    #[inline]
    pub fn receive(&mut self, cache: &mut Cache, into: &mut Vec<Buffer>, most: usize) -> usize {
        let Queue { calls, port, number, devices, .. } = self.queue;
        // Rule 10: what waited in such a member would pass for fresh when that next came into use.
        if devices > 1 {
            // SAFETY: nothing else reads this queue, of the bond or of any member.
            lend(cache, || unsafe { (calls.empty_idle_members)(port, number, self.slots) });
        }
        let mut taken = 0;
        loop {
            let more = self.receive_burst(cache, into, most - taken);
            taken += more;
            if more + Self::STEP <= BURST || taken + Self::STEP > most {
                return taken;
            }
        }
    }

    #[inline]
    fn receive_burst(&mut self, cache: &mut Cache, into: &mut Vec<Buffer>, most: usize) -> usize {
        let (Queue { calls, mempool, port, number, .. }, mut frames) =
            (self.queue, ArrayVec::<Frame, BURST>::new());
        // SAFETY: nothing else reads this queue. The shim writes no more than `BURST` frames, and says how many.
        unsafe {
            let count = lend(cache, || (calls.receive)(port, number, mempool.raw, frames.as_mut_ptr(), most));
            frames.set_len(count);
        }
        // A frame that cannot be used comes as an empty one, so that it is counted.
        for frame in &frames {
            if frame.mbuf == 0 {
                into.extend(cache.allocate());
                continue;
            }
            // SAFETY: the shim has checked that it is the pool's, and that nothing else refers to it.
            let (mut buffer, shift) = (unsafe { mempool.buffer(frame.mbuf) }, isize::from(frame.shift));
            if buffer.resize(-shift, shift + frame.len as isize).is_ok()
                && frame.is_verified
                && self.verifies_checksums
            {
                buffer.vouch_for_checksum();
            }
            prefetch_to_write(&buffer, 0);
            prefetch_element(&buffer, buffer.len().clamp(1, HEADERS) - 1);
            into.push(buffer);
        }
        frames.len()
    }
}

/// A ring to the card.
pub struct Sender {
    queue: Queue,
    slots: usize,
    /// The mbufs and tickets of the last frames that were sent and not spoilt, and no more than the ring holds.
    latest: VecDeque<(Mbuf, u64)>,
    /// The next frame's. No two frames of a process have the same, and none has zero.
    ticket: u64,
}

impl Sender {
    pub(crate) fn new(queue: Queue, slots: usize) -> Self {
        static MADE: AtomicU64 = AtomicU64::new(1);
        let ticket = MADE.fetch_add(1, Ordering::Relaxed) << TICKET_BITS;
        let slots = slots * queue.devices;
        Self { queue, slots, latest: VecDeque::with_capacity(slots + BURST), ticket }
    }

    /// Where the buffers that it sends must come from.
    pub fn pool(&self) -> &'static Pool {
        self.queue.mempool.pool()
    }

    /// Takes up to 128 frames from the front of `frames`, and says how many of those found room. The others are lost.
    ///
    /// # Panics
    /// If a frame is not from its pool.
    #[inline]
    pub fn send(&mut self, cache: &mut Cache, frames: &mut Vec<Buffer>) -> usize {
        let Queue { calls, mempool, port, number, devices } = self.queue;
        let burst = frames.drain(..frames.len().min(BURST));
        let mut burst: ArrayVec<_, BURST> = burst.map(|buffer| mempool.frame(buffer)).collect();
        burst.iter().for_each(|frame| prefetch_mbuf(frame.mbuf));
        // SAFETY: nothing else sends on this queue, and the buffers have been given up.
        let sent = lend(cache, || unsafe {
            (calls.transmit)(port, number, self.ticket, burst.as_mut_ptr(), burst.len())
        });
        let tickets = burst.iter().map(|frame| frame.mbuf).zip(self.ticket..);
        self.latest.extend(tickets.filter(|&(mbuf, _)| mbuf != 0).take(sent));
        self.ticket += burst.len() as u64;
        // In a bond, these may yet be in a member that has stopped, while the others have sent all that followed.
        let overtaken = self.latest.len().saturating_sub(self.slots);
        if devices > 1 {
            self.spoil_oldest(overtaken)
        } else {
            drop(self.latest.drain(..overtaken))
        }
        sent
    }

    /// Call it ten times a second or more, on some queue. A bond sends LACP only when it is asked to send.
    #[inline]
    pub fn tend(&mut self, cache: &mut Cache) {
        if self.queue.devices > 1 {
            self.send(cache, &mut Vec::new());
        }
    }

    /// How many of the last frames may still be in the ring, unspoilt.
    #[inline]
    pub fn in_flight(&self) -> usize {
        self.latest.len()
    }

    /// Zeroes the first bytes of so many of the oldest of those, unless the driver is done with them. A frame cannot be taken
    /// out of the ring, but with no Ethernet header it goes nowhere.
    pub fn spoil_oldest(&mut self, count: usize) {
        for (mbuf, ticket) in self.latest.drain(..count.min(self.latest.len())) {
            // SAFETY: mbufs are never unmapped. The shim writes only to one that this queue's driver still has, and the
            // driver frees those only when this thread calls it.
            unsafe { (self.queue.calls.spoil)(mbuf, ticket) };
        }
    }
}
