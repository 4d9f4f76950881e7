//! A ring of descriptors, and its interrupt.
//!
//! In both directions the client fills descriptors and advances `head`, and the server consumes them and advances `tail`.
//! On a ring towards the server they are frames. On one towards the client they are empty buffers, which the server fills.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU16, AtomicU32, fence};

use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::sys::eventfd::{EfdFlags, EventFd};

use crate::Error;
use keel_memory::{Region, prefetch_to_write};

/// The counters are 16 bits wide. This is also the largest ring that DPDK takes.
pub(crate) const MAX_LOG2_SLOTS: u8 = 14;
const DESCRIPTORS_IN_LINE: usize = 4;
const COOKIE: u32 = 0x3e3_1f20;
/// In the header's flags: the receiver is polling, and wants no interrupt.
const POLLING: u16 = 1;
/// In a descriptor's flags: the frame continues in the next slot.
const CHAINED: u16 = 1;

/// The peer moved its counter of a ring past ours, so it cannot be told which slots hold what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the memif peer wrote an impossible counter to a ring")]
pub struct BrokenRing;

/// Every field is atomic, and valid whatever its bits, since the peer may write it at any time.
#[repr(C)]
struct Header {
    cookie: AtomicU32,
    flags: AtomicU16,
    head: AtomicU16,
    _rest_of_first_line: [AtomicU16; 28],
    tail: AtomicU16,
    _rest_of_second_line: [AtomicU16; 31],
}

#[repr(C)]
pub(crate) struct Descriptor {
    pub flags: AtomicU16,
    pub region: AtomicU16,
    pub len: AtomicU32,
    pub offset: AtomicU32,
    _metadata: AtomicU32,
}

pub(crate) struct Ring {
    region: Arc<Region>,
    offset: u32,
    mask: u16,
    event: File,
}

impl Ring {
    pub fn bytes(log2_slots: u8) -> usize {
        size_of::<Header>() + (size_of::<Descriptor>() << log2_slots)
    }

    /// An empty ring in our own region. Unless it is given an `eventfd`, it has one of its own.
    pub fn create(
        region: Arc<Region>,
        offset: u32,
        log2_slots: u8,
        event: Option<BorrowedFd<'_>>,
    ) -> Result<Self, Error> {
        let event = match event {
            Some(event) => event.try_clone_to_owned()?,
            None => EventFd::from_flags(EfdFlags::EFD_CLOEXEC).map_err(io::Error::from)?.into(),
        };
        let ring = Self::at(region, offset, log2_slots, event)?;
        ring.header().cookie.store(COOKIE, Relaxed);
        Ok(ring)
    }

    /// A ring that the peer says it has made.
    pub fn open(region: Arc<Region>, offset: u32, log2_slots: u8, event: OwnedFd) -> Result<Self, Error> {
        let ring = Self::at(region, offset, log2_slots, event)?;
        match ring.header().cookie.load(Relaxed) {
            COOKIE => Ok(ring),
            _ => Err(Error::Protocol("a ring lacks its cookie")),
        }
    }

    fn at(region: Arc<Region>, offset: u32, log2_slots: u8, event: OwnedFd) -> Result<Self, Error> {
        if log2_slots > MAX_LOG2_SLOTS
            || !(offset as usize).is_multiple_of(align_of::<Header>())
            || region.locate(offset, Self::bytes(log2_slots)).is_none()
        {
            return Err(Error::Protocol("a ring is too long, misaligned, or outside its region"));
        }
        fcntl(&event, FcntlArg::F_SETFL(OFlag::O_NONBLOCK)).map_err(io::Error::from)?;
        Ok(Self { region, offset, mask: (1 << log2_slots) - 1, event: event.into() })
    }

    #[inline]
    pub fn slots(&self) -> usize {
        usize::from(self.mask) + 1
    }

    /// The slot to which a counter points.
    #[inline]
    pub fn slot(&self, counter: u16) -> usize {
        usize::from(counter & self.mask)
    }

    #[inline]
    fn header(&self) -> &Header {
        // SAFETY: `at` checked that the header is aligned and inside the region, which `self` keeps mapped.
        unsafe { &*self.region.start().add(self.offset as usize).cast() }
    }

    /// By slot.
    #[inline]
    pub fn descriptors(&self) -> &[Descriptor] {
        let offset = self.offset as usize + size_of::<Header>();
        // SAFETY: as for the header, since `at` checked that so many follow it.
        unsafe { std::slice::from_raw_parts(self.region.start().add(offset).cast(), self.slots()) }
    }

    #[inline]
    pub fn descriptor(&self, counter: u16) -> &Descriptor {
        &self.descriptors()[self.slot(counter)]
    }

    /// Starts to take so many descriptors from the peer's cache, all at once.
    #[inline]
    pub fn prefetch(&self, from: u16, count: usize) {
        let (descriptors, start) = (self.descriptors(), self.slot(from));
        let slots = [
            start..descriptors.len().min(start + count),
            0..(start + count).saturating_sub(descriptors.len()),
        ];
        for slots in slots.into_iter().filter(|slots| !slots.is_empty()) {
            for line in slots.start / DESCRIPTORS_IN_LINE..slots.end.div_ceil(DESCRIPTORS_IN_LINE) {
                prefetch_to_write(descriptors, line * DESCRIPTORS_IN_LINE);
            }
        }
    }

    /// For the server: how many descriptors the client has filled beyond `tail`.
    #[inline]
    pub fn filled_beyond(&self, tail: u16) -> Result<usize, BrokenRing> {
        let count = usize::from(self.header().head.load(Acquire).wrapping_sub(tail));
        if count <= self.slots() { Ok(count) } else { Err(BrokenRing) }
    }

    /// For the client: how many of the descriptors from `first` to `head` the server has consumed.
    #[inline]
    pub fn consumed_of(&self, first: u16, head: u16) -> Result<usize, BrokenRing> {
        let count = self.header().tail.load(Acquire).wrapping_sub(first);
        if count <= head.wrapping_sub(first) { Ok(count.into()) } else { Err(BrokenRing) }
    }

    #[inline]
    pub fn set_head(&self, head: u16) {
        self.header().head.store(head, Release);
    }

    #[inline]
    pub fn set_tail(&self, tail: u16) {
        self.header().tail.store(tail, Release);
    }

    /// The sender calls this after it has moved its counter.
    #[inline]
    pub fn wake_receiver(&self) {
        // With the fence in `Interrupt::arm`: either we see that it is armed, or it sees our counter.
        fence(SeqCst);
        if self.header().flags.load(Relaxed) & POLLING == 0 {
            // It fails only if the receiver has ignored 2^64 interrupts.
            let _ = (&self.event).write(&1u64.to_ne_bytes());
        }
    }
}

/// Tells the descriptors of whole frames from those of chains, which may span several bursts.
#[derive(Clone, Copy, Default)]
pub(crate) struct Chains {
    is_inside_one: bool,
}

impl Chains {
    /// Call it for each descriptor, in order.
    #[inline]
    pub fn is_whole_frame(&mut self, descriptor: &Descriptor) -> bool {
        let continues = descriptor.flags.load(Relaxed) & CHAINED != 0;
        !std::mem::replace(&mut self.is_inside_one, continues) && !continues
    }
}

/// Lets the receiver of a ring sleep: its file descriptor becomes readable when frames are sent while it is armed.
///
/// Arm it, look at the ring once more, wait, and disarm it. Wait with a timeout, since DPDK's sender can miss a receiver
/// that arms just as it sends. While it is armed, each burst costs the sender a system call.
#[derive(Clone, Copy)]
pub struct Interrupt<'a>(pub(crate) &'a Ring);

impl<'a> Interrupt<'a> {
    /// Asks for interrupts. Frames that were sent before this raise none.
    #[inline]
    pub fn arm(self) {
        self.0.header().flags.store(0, Relaxed);
        fence(SeqCst);
    }

    /// Asks for no more interrupts, which is how a ring begins. It makes no system call.
    #[inline]
    pub fn disarm(self) {
        self.0.header().flags.store(POLLING, Relaxed);
    }

    /// Makes the file descriptor unreadable again. An edge-triggered `epoll` does not need this.
    pub fn clear(self) {
        let _ = (&self.0.event).read(&mut [0; 8]);
    }

    /// What to wait on.
    pub fn fd(self) -> BorrowedFd<'a> {
        self.0.event.as_fd()
    }
}
