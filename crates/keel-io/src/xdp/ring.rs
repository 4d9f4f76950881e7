//! The memory that an AF_XDP socket shares with the kernel.
#![allow(unsafe_code)]

use std::io;
use std::marker::PhantomData;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicU32, Ordering};

/// Memory from `mmap`.
struct Mapping {
    start: *mut u8,
    len: usize,
}

// SAFETY: it is plain memory, and whoever goes through `start` answers for that.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Of a socket, at an offset.
    fn new(len: usize, socket: BorrowedFd<'_>, offset: u64) -> io::Result<Self> {
        let (flags, file, offset) = (libc::MAP_SHARED, socket.as_raw_fd(), offset as libc::off_t);
        let (anywhere, access) = (std::ptr::null_mut(), libc::PROT_READ | libc::PROT_WRITE);
        // SAFETY: the kernel chooses the address, so nothing that exists is replaced.
        match unsafe { libc::mmap(anywhere, len, access, flags | libc::MAP_POPULATE, file, offset) } {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            start => Ok(Self { start: start.cast(), len }),
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: every reference into the memory borrows from this.
        unsafe { libc::munmap(self.start.cast(), self.len) };
    }
}

/// A queue of `N` entries with the kernel at its other end. We only ever push to it, or only ever pop from it.
pub(super) struct Ring<T, const N: u32> {
    memory: Mapping,
    layout: libc::xdp_ring_offset,
    entries: PhantomData<T>,
}

impl<T: Copy, const N: u32> Ring<T, N> {
    /// The socket must have been told that this ring has `N` entries, and `layout` is its answer.
    pub fn map(socket: BorrowedFd<'_>, offset: u64, layout: libc::xdp_ring_offset) -> io::Result<Self> {
        let len = layout.desc as usize + N as usize * size_of::<T>();
        Ok(Self { memory: Mapping::new(len, socket, offset)?, layout, entries: PhantomData })
    }

    /// The entries that have been pushed and not yet popped.
    pub fn waiting(&self) -> impl ExactSizeIterator<Item = T> {
        let first = self.counter(self.layout.consumer).load(Ordering::Acquire);
        let count = self.counter(self.layout.producer).load(Ordering::Acquire).wrapping_sub(first);
        // SAFETY: the producer wrote these before it moved its counter, and leaves them until they are popped.
        (0..count).map(move |at| unsafe { self.entry(first.wrapping_add(at)).read() })
    }

    /// The last so many entries that we have pushed, the oldest first. The kernel leaves them as they are when it pops them.
    pub fn latest(&self, count: usize) -> impl Iterator<Item = T> {
        assert!(count <= N as usize, "older ones have been overwritten");
        let end = self.counter(self.layout.producer).load(Ordering::Relaxed);
        // SAFETY: only this thread writes entries, and the memory began as zeros.
        (1..=count as u32).rev().map(move |back| unsafe { self.entry(end.wrapping_sub(back)).read() })
    }

    /// Whether the driver has stopped looking at it, until a system call tells it to.
    pub fn needs_wakeup(&self) -> bool {
        self.counter(self.layout.flags).load(Ordering::Relaxed) & libc::XDP_RING_NEED_WAKEUP != 0
    }

    /// Gives `take` up to `most` entries, and returns how many there were in all.
    pub fn pop(&mut self, most: usize, take: impl FnMut(T)) -> usize {
        let waiting = self.waiting();
        let count = waiting.len();
        waiting.take(most).for_each(take);
        if count > 0 {
            self.counter(self.layout.consumer).fetch_add(count.min(most) as u32, Ordering::Release);
        }
        count
    }

    /// There is always room, since no more buffers are lent at a time than the ring is long.
    pub fn push(&mut self, entries: impl Iterator<Item = T>) {
        let mut next = self.counter(self.layout.producer).load(Ordering::Relaxed);
        for entry in entries {
            // SAFETY: the kernel does not read past the producer's counter, which is moved afterwards.
            unsafe { self.entry(next).write(entry) };
            next = next.wrapping_add(1);
        }
        self.counter(self.layout.producer).store(next, Ordering::Release);
    }

    fn counter(&self, offset: u64) -> &AtomicU32 {
        // SAFETY: the kernel keeps an aligned counter at this offset of the mapping, and uses it atomically.
        unsafe { AtomicU32::from_ptr(self.memory.start.add(offset as usize).cast()) }
    }

    fn entry(&self, number: u32) -> *mut T {
        self.memory
            .start
            .wrapping_add(self.layout.desc as usize)
            .cast::<T>()
            .wrapping_add((number % N) as usize)
    }
}
