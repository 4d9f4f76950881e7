//! A [`Pool`] whose buffers are the data rooms of mbufs.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CString, c_uint};
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Result, ensure};
use keel_memory::{Buffer, Cache, HEADROOM, Pool, prefetch_address_to_write};

use crate::shim::{Calls, Frame, Mbuf, Memory, RawMempool};

/// An Ethernet header, two VLAN tags and a frame check sequence, for all of which some drivers want room.
const FRAMING: usize = 26;
/// Some cards round a buffer's size down to this.
const GRAIN: usize = 1024;
/// The most that DPDK puts before a frame: a mempool's header, an mbuf and its headroom.
const OVERHEAD: usize = 3 * 128;

thread_local! {
    /// The cache of the queue that this thread is in a driver for, if any.
    static CACHE: Cell<*mut Cache> = const { Cell::new(std::ptr::null_mut()) };
}

/// Buffers that both DPDK's drivers and the node can allocate, and either can free.
pub struct Mempool {
    pool: &'static Pool,
    pub(crate) raw: RawMempool,
    /// Each buffer is as far from the pool's start as its mbuf is from this.
    first_mbuf: Mbuf,
}

impl Mempool {
    /// At most how much memory one takes. It must be under 4 GiB.
    pub fn bytes(buffers: usize, mtu: usize) -> usize {
        (buffers + buffers / 128 + 2) * (OVERHEAD + frame_bytes(mtu))
    }

    pub(crate) fn new(calls: &Calls, buffers: usize, mtu: usize, numa_node: i32) -> Result<&'static Self> {
        static MADE: AtomicU32 = AtomicU32::new(0);
        ensure!(Self::bytes(buffers, mtu) <= u32::MAX as usize, "{buffers} buffers would take over 4 GiB");
        let name = CString::new(format!("keel-{}", MADE.fetch_add(1, Ordering::Relaxed)))?;
        let (mut memory, frame_bytes) = (Memory::default(), u16::try_from(frame_bytes(mtu))?);
        // SAFETY: DPDK has started, and copies the name.
        unsafe { (calls.reserve)(name.as_ptr(), buffers as u32, frame_bytes, numa_node, &mut memory) }
            .into_result()?;
        let [buffers, stride, mbuf_to_frame, frame_bytes] =
            [memory.buffers, memory.stride, memory.mbuf_to_frame, memory.frame_bytes].map(|it| it as usize);
        let start = std::ptr::with_exposed_provenance_mut(memory.first_mbuf + mbuf_to_frame - HEADROOM);
        // SAFETY: the memory is never freed. An mbuf's headroom is more than ours, so no buffer reaches into an mbuf.
        let pool = unsafe { Pool::lent(start, buffers, stride, frame_bytes) };
        let this = Box::leak(Box::new(Self { pool, raw: memory.mempool, first_mbuf: memory.first_mbuf }));
        // SAFETY: the mempool has just been made, and is empty.
        unsafe { (calls.fill)(this.raw, this) }.into_result()?;
        Ok(this)
    }

    /// The node's view of it.
    pub fn pool(&self) -> &'static Pool {
        self.pool
    }

    /// # Safety
    /// It must be one of this pool's mbufs, which DPDK has just given up.
    #[inline]
    pub(crate) unsafe fn buffer(&self, mbuf: Mbuf) -> Buffer {
        // SAFETY: the caller says so.
        unsafe { Buffer::from_offset(self.pool, (mbuf - self.first_mbuf) as u32) }
    }

    /// Gives a buffer up to DPDK.
    ///
    /// # Panics
    /// If it is another pool's.
    #[inline]
    pub(crate) fn frame(&self, buffer: Buffer) -> Frame {
        assert!(buffer.is_from(self.pool), "a buffer of another pool was given to DPDK");
        let (start, len, offset) = (buffer.frame_offset(), buffer.len() as u16, buffer.into_offset());
        let shift = (start - offset) as i16 - HEADROOM as i16;
        Frame { mbuf: self.first_mbuf + offset as usize, shift, len, is_verified: false }
    }

    /// The cache that has been [lent](lend), or a new one while a port starts, or on one of DPDK's own threads.
    #[inline]
    fn with_cache<T>(&self, work: impl FnOnce(&mut Cache) -> T) -> T {
        // SAFETY: `lend` has the only reference to it, and is waiting for the driver that has called this.
        match unsafe { CACHE.get().as_mut() }.filter(|cache| std::ptr::eq(cache.pool(), self.pool)) {
            Some(cache) => work(cache),
            None => work(&mut Cache::new(self.pool)),
        }
    }
}

/// Has a driver use this cache during `call`.
#[inline]
pub(crate) fn lend<T>(cache: &mut Cache, call: impl FnOnce() -> T) -> T {
    CACHE.set(cache);
    let outcome = call();
    CACHE.set(std::ptr::null_mut());
    outcome
}

pub(crate) unsafe extern "C" fn give(owner: &Mempool, mbufs: *const Mbuf, count: c_uint) {
    owner.with_cache(|cache| {
        // SAFETY: DPDK passes so many of the pool's mbufs, which it is freeing.
        (0..count as usize).for_each(|at| cache.free(unsafe { owner.buffer(*mbufs.add(at)) }));
    });
}

pub(crate) unsafe extern "C" fn take(owner: &Mempool, mbufs: *mut Mbuf, count: c_uint) -> bool {
    let taken = owner.with_cache(|cache| {
        let buffers = (0..count as usize).map_while(|at| Some((at, cache.allocate()?)));
        // SAFETY: DPDK has room for so many.
        buffers
            .map(|(at, buffer)| unsafe { mbufs.add(at).write(owner.frame(buffer).mbuf) })
            .fold(0, |taken, ()| taken + 1)
    });
    if taken < count {
        // SAFETY: they have just been written, and DPDK will not read them.
        unsafe { give(owner, mbufs, taken) };
    }
    // SAFETY: the same.
    (0..taken as usize).for_each(|at| prefetch_mbuf(unsafe { *mbufs.add(at) }));
    taken == count
}

/// An mbuf is two cache lines, and is written each time that it changes hands. By then it has seldom stayed in the cache.
#[inline(always)]
pub(crate) fn prefetch_mbuf(mbuf: Mbuf) {
    [0, 64]
        .into_iter()
        .for_each(|line| prefetch_address_to_write(std::ptr::without_provenance::<u8>(mbuf + line)));
}

fn frame_bytes(mtu: usize) -> usize {
    (mtu + FRAMING).next_multiple_of(GRAIN)
}
