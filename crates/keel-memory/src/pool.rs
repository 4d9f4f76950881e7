//! Buffers for frames, in memory that a card or a memif server can reach. One pool can serve any number of interfaces and threads.

use std::io;
use std::mem::{ManuallyDrop, MaybeUninit};
use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use crate::free_set::{FreeSet, RUN};
use crate::pages::PAGE;
use crate::prefetch::{CACHE_LINE, prefetch_address, prefetch_address_to_write};
use crate::region::Region;

/// The bytes before a fresh frame, into which it can grow.
pub const HEADROOM: usize = 64;
/// How many buffers move at once between a cache and its pool.
const BATCH: usize = 4 * RUN;
/// 2^32 divided by the golden ratio. Steps of that share of a pool spread any number of caches evenly over it.
const GOLDEN: u32 = 0x9e37_79b9;

/// An odd number of lines, or all frames' headers would fall in the same few sets of the processor's cache.
fn stride_for(frame_bytes: usize) -> usize {
    ((HEADROOM + frame_bytes.min(1 << 16)).div_ceil(CACHE_LINE) | 1) * CACHE_LINE
}

/// Equal buffers in one region of shared memory.
///
/// Each buffer is in just one place: the pool's free list, a [`Cache`], or a [`Buffer`], which may wait in a ring. That is
/// what lets a `Buffer` lend its bytes mutably.
pub struct Pool {
    region: Region,
    /// From one buffer's start to the next.
    stride: usize,
    /// 2^64 divided by that and rounded up: near enough to multiply by instead of dividing.
    per_stride: u64,
    /// The size of a buffer, with its headroom. The rest of the stride is a driver's.
    size: usize,
    buffers: usize,
    /// Free buffers, by their number. They are given out in the order of their addresses, so that frames which arrive together
    /// share pages, and entries of the TLB.
    free: FreeSet,
    /// How many caches it has had.
    caches: AtomicU32,
}

impl Pool {
    /// A pool for frames of at least `frame_bytes`. It is never freed, so that a buffer needs no reference count.
    pub fn new(buffers: usize, frame_bytes: usize) -> io::Result<&'static Self> {
        Self::with_stride(buffers, stride_for(frame_bytes))
    }

    /// The most buffers for such frames that one pool can have. A ring's offsets have 32 bits.
    pub fn most_buffers(frame_bytes: usize) -> usize {
        u32::MAX as usize / stride_for(frame_bytes)
    }

    /// A pool in which each buffer is a page of 4 KiB.
    pub fn of_pages(buffers: usize) -> io::Result<&'static Self> {
        Self::with_stride(buffers, PAGE)
    }

    fn with_stride(buffers: usize, stride: usize) -> io::Result<&'static Self> {
        let bytes = buffers.saturating_mul(stride);
        if buffers == 0 || stride > u16::MAX.into() || bytes > u32::MAX as usize {
            let limits = "a pool holds at least one buffer, each under 64 KiB, and under 4 GiB in all";
            return Err(io::Error::other(format!("{buffers} buffers of {stride} bytes: {limits}")));
        }
        Ok(Self::in_region(Region::create(bytes)?, stride, stride, FreeSet::full))
    }

    /// A pool in a driver's memory, with a buffer for [`HEADROOM`] and `frame_bytes` at each `stride` from `start`. What lies
    /// between them is left alone. At first the driver has them all: see [`Buffer::from_offset`].
    ///
    /// # Safety
    /// The buffers must stay mapped for ever.
    ///
    /// # Panics
    /// If they overlap, have an odd stride, or are beyond a pool's limits.
    pub unsafe fn lent(start: *mut u8, buffers: usize, stride: usize, frame_bytes: usize) -> &'static Self {
        let (bytes, size) = (buffers * stride, HEADROOM + frame_bytes);
        assert!(
            size <= stride
                && stride.is_multiple_of(2)
                && stride <= u16::MAX.into()
                && bytes <= u32::MAX as usize
        );
        Self::in_region(Region::lent(start, bytes), stride, size, FreeSet::empty)
    }

    fn in_region(region: Region, stride: usize, size: usize, free: fn(usize) -> FreeSet) -> &'static Self {
        let buffers = region.len() / stride;
        Box::leak(Box::new(Self {
            region,
            stride,
            per_stride: u64::MAX / stride as u64 + 1,
            size,
            buffers,
            free: free(buffers),
            caches: AtomicU32::new(0),
        }))
    }

    /// The longest frame that a buffer holds after its headroom.
    #[inline]
    pub fn frame_bytes(&self) -> usize {
        self.size - HEADROOM
    }

    /// How many buffers there are in all.
    pub fn buffers(&self) -> usize {
        self.buffers
    }

    /// How many are free, apart from those in caches.
    pub fn available(&self) -> usize {
        self.free.len()
    }

    /// The memory that the buffers are in, one after another.
    pub fn region(&self) -> &Region {
        &self.region
    }

    /// What turns the buffers that a driver has filled into frames.
    #[inline(always)]
    pub fn arrivals(&'static self, are_vouched_for: bool) -> Arrivals {
        let place = Buffer::at(self, u32::from(are_vouched_for) * Buffer::VOUCHED).into_place();
        Arrivals {
            pool: self,
            first_frame: self.region.start().wrapping_add(HEADROOM),
            longest: self.frame_bytes(),
            place,
        }
    }
}

#[inline(always)]
fn number_at(offset: u32, per_stride: u64) -> u32 {
    ((u128::from(offset) * u128::from(per_stride)) >> u64::BITS) as u32
}

/// What a loop over a ring needs of a pool. It stays in registers.
#[derive(Clone, Copy)]
pub struct Arrivals {
    pool: &'static Pool,
    first_frame: *const u8,
    longest: usize,
    /// That of the first buffer, with an empty frame.
    place: u64,
}

impl Arrivals {
    /// Takes a buffer with a frame of `len` bytes, or with an empty one if it cannot hold that. Prefetches the frame's first two lines,
    /// since IPv6 and TCP's options reach into the second.
    ///
    /// # Safety
    /// As for [`Buffer::from_offset`].
    #[inline(always)]
    pub unsafe fn take(self, offset: u32, len: usize) -> Buffer {
        let (frame, len) =
            (self.first_frame.wrapping_add(offset as usize), if len <= self.longest { len } else { 0 });
        prefetch_address_to_write(frame);
        prefetch_address(frame.wrapping_add(if len > CACHE_LINE { CACHE_LINE } else { 0 }));
        Buffer { pool: self.pool, place: self.place | u64::from(offset) | (len as u64) << 48 }
    }
}

/// One thread's stock of free buffers, which spares it an atomic operation for each.
pub struct Cache {
    pool: &'static Pool,
    /// Offsets in the region.
    free: Vec<u32>,
    /// The number from which it looks for more. Each thread so goes round a small part of the pool.
    home: usize,
}

impl Cache {
    /// The most buffers that it keeps.
    pub const CAPACITY: usize = 2 * BATCH;

    /// An empty cache.
    pub fn new(pool: &'static Pool) -> Self {
        let share = pool.caches.fetch_add(1, Relaxed).wrapping_mul(GOLDEN);
        Self { pool, free: Vec::with_capacity(Self::CAPACITY), home: (share as usize * pool.buffers) >> 32 }
    }

    /// Where its buffers come from.
    #[inline]
    pub fn pool(&self) -> &'static Pool {
        self.pool
    }

    /// How many buffers it has now.
    #[inline]
    pub fn available(&self) -> usize {
        self.free.len()
    }

    /// A buffer with an empty frame, unless the pool has run dry.
    #[inline]
    pub fn allocate(&mut self) -> Option<Buffer> {
        if self.free.is_empty() {
            self.restock();
        }
        self.free.pop().map(|offset| Buffer::at(self.pool, offset))
    }

    /// Prefetches the first two lines of the frames of up to so many of the next buffers, to be written. Returns how many.
    #[inline(never)]
    pub fn prefetch_next(&mut self, most: usize) -> usize {
        if self.free.is_empty() {
            self.restock();
        }
        let next = &self.free[self.free.len().saturating_sub(most)..];
        for &offset in next.iter().rev() {
            let frame = self.pool.region.start().wrapping_add(offset as usize + HEADROOM);
            [0, CACHE_LINE].into_iter().for_each(|line| prefetch_address_to_write(frame.wrapping_add(line)));
        }
        next.len()
    }

    /// Frees a buffer more cheaply than dropping it does.
    #[inline]
    pub fn free(&mut self, buffer: Buffer) {
        if buffer.is_from(self.pool) {
            if self.free.len() == Self::CAPACITY {
                self.give_back(BATCH);
            }
            self.free.push(buffer.into_offset());
        }
    }

    /// The same for whichever of these there are, all of which it takes. Usually nearly all have been taken, or else they have at random.
    #[inline]
    pub fn free_all(&mut self, buffers: &mut Vec<Option<Buffer>>) {
        const AT_ONCE: usize = 8;
        let len = buffers.len();
        // SAFETY: it grows no longer, and its elements stay where they are, for this function to forget or drop.
        let places = unsafe {
            buffers.set_len(0);
            std::slice::from_raw_parts_mut(buffers.as_mut_ptr(), len)
        };
        for batch in places.chunks_mut(BATCH) {
            let (mut offsets, mut count, ours) =
                ([MaybeUninit::uninit(); BATCH], 0, std::ptr::from_ref(self.pool));
            let pool_of = |place: &Option<Buffer>| {
                place.as_ref().map_or(std::ptr::null(), |it| std::ptr::from_ref(it.pool))
            };
            let mut gather = |place: &mut Option<Buffer>| {
                let pool = pool_of(place);
                offsets[count % BATCH].write(place.as_ref().map_or(0, Buffer::offset));
                count += usize::from(pool == ours);
                if !pool.is_null() & (pool != ours) {
                    std::hint::cold_path();
                    *place = None;
                }
            };
            let (whole, rest) = batch.as_chunks_mut::<AT_ONCE>();
            for some in whole {
                if some.iter().fold(0, |any, place| any | pool_of(place).addr()) != 0 {
                    some.iter_mut().for_each(&mut gather);
                }
            }
            rest.iter_mut().for_each(gather);
            // SAFETY: so many have been written. They are buffers of its pool, which the list has forgotten.
            unsafe { self.free_offsets(offsets[..count].assume_init_ref()) };
        }
    }

    /// Gives buffers to a driver that keeps its own account of them, and writes [where they are](Buffer::into_offset) to the
    /// front of `offsets`. Returns how many, which is fewer only if the pool has run dry.
    #[inline]
    pub fn allocate_offsets(&mut self, offsets: &mut [u32]) -> usize {
        let mut count = 0;
        while count < offsets.len() {
            if self.free.is_empty() {
                self.restock();
            }
            let more = self.free.len().min(offsets.len() - count);
            if more == 0 {
                break;
            }
            let kept = self.free.len() - more;
            offsets[count..]
                .iter_mut()
                .zip(self.free[kept..].iter().rev())
                .for_each(|(to, from)| *to = *from);
            self.free.truncate(kept);
            count += more;
        }
        count
    }

    /// Frees buffers that such a driver has had.
    ///
    /// # Safety
    /// As for [`Buffer::from_offset`] with this cache's pool, for each of them.
    #[inline]
    pub unsafe fn free_offsets(&mut self, offsets: &[u32]) {
        for some in offsets.chunks(BATCH) {
            if self.free.len() + some.len() > Self::CAPACITY {
                self.give_back(BATCH);
            }
            self.free.extend_from_slice(some);
        }
    }

    #[cold]
    fn restock(&mut self) {
        let Self { pool, free, home } = self;
        let stride = pool.stride as u32;
        pool.free.take(*home, BATCH / RUN, |first, mut bits| match bits {
            u64::MAX => free.extend((first..first + RUN as u32).map(|number| number * stride)),
            _ => free.extend((0..bits.count_ones()).map(|_| {
                let number = first + bits.trailing_zeros();
                bits &= bits - 1;
                number * stride
            })),
        });
        free.reverse();
    }

    /// Returns those that have been free for longest.
    #[cold]
    fn give_back(&mut self, count: usize) {
        let per_stride = self.pool.per_stride;
        self.pool.free.extend(self.free[..count].iter().map(|&offset| number_at(offset, per_stride)));
        self.free.drain(..count);
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        self.give_back(self.free.len());
    }
}

/// A frame would not fit in its buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the frame does not fit in its buffer")]
pub struct NoRoom;

/// A frame in a buffer of the pool. It dereferences to the frame's bytes, and dropping it frees the buffer.
pub struct Buffer {
    pool: &'static Pool,
    /// From the lowest bits up: [`offset`](Self::offset) with [`VOUCHED`](Self::VOUCHED), [`start`](Self::start), and the frame's
    /// length. As two words, a buffer is passed in registers. With more fields, each move waits for their last stores.
    place: u64,
}

impl Buffer {
    /// No offset is odd.
    const VOUCHED: u32 = 1;

    #[inline(always)]
    fn at(pool: &'static Pool, offset: u32) -> Self {
        Self { pool, place: u64::from(offset) | (HEADROOM as u64) << 32 }
    }

    #[inline(always)]
    fn into_place(self) -> u64 {
        ManuallyDrop::new(self).place
    }

    /// Of the buffer in the region.
    #[inline(always)]
    pub fn offset(&self) -> u32 {
        self.place as u32 & !Self::VOUCHED
    }

    /// Of the frame in the buffer.
    #[inline(always)]
    fn start(&self) -> usize {
        usize::from((self.place >> 32) as u16)
    }

    /// The frame must lie within the buffer.
    #[inline(always)]
    fn set_frame(&mut self, start: usize, len: usize) {
        self.place = u64::from(self.place as u32) | (start as u64) << 32 | (len as u64) << 48;
    }

    /// Notes that the card has verified the TCP or UDP checksum of the frame, so that nothing need read its payload.
    #[inline]
    pub fn vouch_for_checksum(&mut self) {
        self.place |= u64::from(Self::VOUCHED);
    }

    /// Whether [that](Self::vouch_for_checksum) has been noted since it was last free.
    #[inline(always)]
    pub fn is_vouched_for(&self) -> bool {
        self.place & u64::from(Self::VOUCHED) != 0
    }

    /// Gives it to a driver that keeps its own account of buffers, and returns where it is in the pool's region.
    #[inline]
    pub fn into_offset(self) -> u32 {
        ManuallyDrop::new(self).offset()
    }

    /// Takes a buffer from such a driver, with an empty frame.
    ///
    /// # Safety
    /// One of the pool's buffers must start at `offset`. The driver must have had it, and have it no more.
    #[inline]
    pub unsafe fn from_offset(pool: &'static Pool, offset: u32) -> Self {
        Self::at(pool, offset)
    }

    /// Adds bytes at each end of the frame, or takes them away if negative. New bytes hold whatever was there before.
    #[inline]
    pub fn resize(&mut self, front: isize, back: isize) -> Result<(), NoRoom> {
        let start = self.start().checked_sub_signed(front).ok_or(NoRoom)?;
        let end = (self.start() + self.len()).checked_add_signed(back).ok_or(NoRoom)?;
        if start > end || end > self.pool.size {
            return Err(NoRoom);
        }
        self.set_frame(start, end - start);
        Ok(())
    }

    /// The frame becomes this `part` of itself, which must be within it.
    #[inline(always)]
    pub(crate) fn cut_to(&mut self, part: Range<usize>) {
        self.set_frame(self.start() + part.start, part.end - part.start);
    }

    /// Copies bytes to just before the frame, which then begins with them.
    #[inline(always)]
    pub fn prepend<const N: usize>(&mut self, bytes: &[u8; N]) -> Result<(), NoRoom> {
        self.set_frame(self.start().checked_sub(N).ok_or(NoRoom)?, self.len() + N);
        // SAFETY: the frame now has at least that many bytes.
        unsafe { self.frame_start().cast::<[u8; N]>().write(*bytes) };
        Ok(())
    }

    /// Adds zeros to a frame that is shorter than `N`.
    #[inline(always)]
    pub fn pad_to<const N: usize>(&mut self) -> Result<(), NoRoom> {
        if self.len() >= N {
            return Ok(());
        }
        if self.tailroom() < N {
            std::hint::cold_path();
            return self.append(&[0; N][self.len()..]);
        }
        // SAFETY: there is that much room after the frame. A fixed number of zeros needs no call.
        unsafe { self.frame_start().add(self.len()).write_bytes(0, N) };
        self.set_frame(self.start(), N);
        Ok(())
    }

    /// Writes what [`prepend`](Self::prepend) and then [`pad_to`](Self::pad_to) would, but leaves the frame as it is.
    #[inline(always)]
    pub fn surround<const N: usize, const LEAST: usize>(&mut self, front: &[u8; N]) -> Result<(), NoRoom> {
        let (frame, len) = (self.frame_start(), self.len());
        if self.start() < N {
            std::hint::cold_path();
            return Err(NoRoom);
        }
        // SAFETY: there is that much room before the frame.
        unsafe { frame.sub(N).cast::<[u8; N]>().write(*front) };
        if len < LEAST - N {
            let mut grown = ManuallyDrop::new(Self { pool: self.pool, place: self.place });
            grown.set_frame(self.start() - N, N + len);
            return grown.pad_to::<LEAST>();
        }
        Ok(())
    }

    /// Takes in what [`surround`](Self::surround) has written round each of some frames of a `pool`, and returns how many bytes they
    /// had. It does not touch them.
    ///
    /// # Panics
    /// If one has no room for that.
    #[inline(always)]
    pub fn take_in<const N: usize, const LEAST: usize>(frames: &mut [Self], pool: &Pool) -> usize {
        let (latest_start, mut bytes) = (pool.size.checked_sub(LEAST), 0);
        let latest_start = latest_start.expect("they have been surrounded");
        for frame in frames {
            let (start, len) = (frame.start().wrapping_sub(N), frame.len());
            assert!(frame.is_from(pool) && start <= latest_start, "it has been surrounded");
            frame.place =
                ((frame.place << 16 >> 16) - ((N as u64) << 32)) | ((len + N).max(LEAST) as u64) << 48;
            bytes += len;
        }
        bytes
    }

    /// Copies bytes to the end of the frame.
    #[inline]
    pub fn append(&mut self, bytes: &[u8]) -> Result<(), NoRoom> {
        let old_len = self.len();
        self.resize(0, bytes.len() as isize)?;
        self[old_len..].copy_from_slice(bytes);
        Ok(())
    }

    /// How far the frame can grow at its end.
    #[inline]
    pub fn tailroom(&self) -> usize {
        self.pool.size - self.start() - self.len()
    }

    /// Whether it is one of this pool's.
    #[inline]
    pub fn is_from(&self, pool: &Pool) -> bool {
        std::ptr::eq(self.pool, pool)
    }

    /// Where the frame starts in the pool's region.
    #[inline]
    pub fn frame_offset(&self) -> u32 {
        self.offset() + self.start() as u32
    }

    #[inline]
    fn frame_start(&self) -> *mut u8 {
        self.pool.region.start().wrapping_add(self.frame_offset() as usize)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        // SAFETY: the frame lies within this buffer, which nothing else in this process owns, in a region that is never
        // unmapped. An honest peer leaves it alone while it is not in a ring, and any other can change only its contents.
        unsafe { std::slice::from_raw_parts(self.frame_start(), (self.place >> 48) as usize) }
    }
}

impl DerefMut for Buffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as for `deref`.
        unsafe { std::slice::from_raw_parts_mut(self.frame_start(), (self.place >> 48) as usize) }
    }
}

impl AsRef<[u8]> for Buffer {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl AsMut<[u8]> for Buffer {
    #[inline]
    fn as_mut(&mut self) -> &mut [u8] {
        self
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.pool.free.insert(number_at(self.offset(), self.pool.per_stride));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// As when one ring's cache only allocates, and another's only frees.
    #[test]
    fn buffers_that_go_round_through_other_caches_are_neither_lost_nor_doubled() {
        let pool = Pool::new(10 * BATCH + 7, 100).unwrap();
        std::thread::scope(|scope| {
            for burst in [1, 100, 300] {
                scope.spawn(move || {
                    let (mut from, mut to) = (Cache::new(pool), Cache::new(pool));
                    for turn in 0..3000 {
                        let mut frames: Vec<_> = (0..burst).filter_map(|_| from.allocate()).collect();
                        frames.truncate(burst - usize::from(turn % 5 == 0));
                        frames.into_iter().for_each(|frame| to.free(frame));
                    }
                });
            }
        });
        assert_eq!(pool.available(), pool.buffers());
        let mut cache = Cache::new(pool);
        let all: Vec<_> = std::iter::from_fn(|| cache.allocate()).collect();
        assert_eq!(
            [all.len(), BTreeSet::from_iter(all.iter().map(Buffer::frame_offset)).len()],
            [pool.buffers(); 2]
        );
    }
}
