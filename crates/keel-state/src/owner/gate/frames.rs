//! The packets that wait in the buffers where they arrived. They are released many at a time, and never copied.

use keel_memory::{Buffer, prefetch_to_write};

use super::Released;
use crate::{Output, Seq, Side, Time};

pub(super) struct Frame {
    /// `None` once the wire has taken it.
    pub buffer: Option<Buffer>,
    pub needs: Seq,
    pub stale_at: Time,
    pub side: Side,
}

impl Frame {
    #[inline(always)]
    pub fn bytes(&self) -> &[u8] {
        self.buffer.as_deref().unwrap_or_default()
    }
}

/// Oldest first. Unlike a ring it keeps going back to its start, so the room that a stall once needed stays out of the cache.
#[derive(Default)]
pub(super) struct Frames {
    queue: Vec<Frame>,
    head: usize,
    /// How many there have ever been before the queue's first. It wraps.
    gone: u32,
}

impl Frames {
    #[inline(always)]
    pub fn waiting(&self) -> &[Frame] {
        &self.queue[self.head..]
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.queue.len() - self.head
    }

    /// The number that the next frame will have.
    #[inline(always)]
    pub fn next_number(&self) -> u32 {
        self.gone.wrapping_add(self.queue.len() as u32)
    }

    /// How many of those that wait came before the frame of this `number`.
    #[inline(always)]
    pub fn before(&self, number: u32) -> usize {
        (number.wrapping_sub(self.gone).wrapping_sub(self.head as u32) as i32).max(0) as usize
    }

    #[inline(always)]
    pub fn push(&mut self, frame: Frame) {
        self.queue.push(frame);
    }

    /// Removes up to `most` frames from the front, for as long as they are `due`, and shows them to `take`, which may keep their
    /// buffers. Returns how many there were, and their bytes.
    #[inline(always)]
    pub fn pop_while(
        &mut self,
        most: usize,
        due: impl Fn(&Frame) -> bool,
        take: impl FnOnce(&mut [Frame]),
    ) -> (usize, usize) {
        let (mut count, mut bytes) = (0, 0);
        for frame in self.waiting().iter().take(most).take_while(|frame| due(frame)) {
            // Each is on another page, and misses of the TLB overlap only in a short loop.
            prefetch_to_write(frame.bytes(), 0);
            (count, bytes) = (count + 1, bytes + frame.bytes().len());
        }
        if count > 0 {
            let frames = &mut self.queue[self.head..][..count];
            take(frames);
            frames.iter_mut().for_each(|frame| frame.buffer = None);
            self.head += count;
            if self.head >= 4 * self.len() {
                self.queue.drain(..self.head);
                (self.gone, self.head) = (self.gone.wrapping_add(self.head as u32), 0);
            }
        }
        (count, bytes)
    }
}

/// Gathers the parked packets that verdicts have released, so that they too go to the wire together.
#[derive(Default)]
pub(crate) struct Approved(Vec<Frame>);

impl Approved {
    /// The packet must have a buffer.
    #[inline(always)]
    pub fn push(&mut self, Released { side, mut bytes, stale_at }: Released<'_>) {
        self.0.push(Frame { buffer: bytes.take(), needs: Seq(0), stale_at, side });
    }

    #[inline(always)]
    pub fn transmit(&mut self, output: &mut impl Output) {
        if !self.0.is_empty() {
            output.transmit_all(ReleasedFrames(&mut self.0));
            self.0.clear();
        }
    }
}

/// Packets that are [`Released`], oldest first, each in the buffer where it arrived.
pub struct ReleasedFrames<'a>(pub(super) &'a mut [Frame]);

impl<'a> ReleasedFrames<'a> {
    /// The packets, one by one.
    #[inline(always)]
    pub fn packets(self) -> impl Iterator<Item = Released<'a>> {
        (self.0.iter_mut()).map(|&mut Frame { ref mut buffer, side, stale_at, .. }| Released {
            side,
            bytes: buffer.into(),
            stale_at,
        })
    }

    /// Their buffers, each with the side that it leaves by and [the time when it goes stale](Released::stale_at).
    #[inline(always)]
    pub fn buffers(self) -> impl Iterator<Item = (Side, Buffer, Time)> {
        self.0.iter_mut().filter_map(|frame| Some((frame.side, frame.buffer.take()?, frame.stale_at)))
    }
}
