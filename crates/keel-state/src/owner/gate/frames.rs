//! The packets that wait in the buffers where they arrived, and are never copied.
//!
//! Those of one burst that leave by one side are a *bundle*. The wire writes their headers while they are in the cache. A bundle has one
//! label, and is released by moving one list.

use std::collections::VecDeque;

use keel_memory::Buffer;

use super::Released;
use super::verdict::Verdict;
use crate::{Output, Side, Time};

/// So many empty lists are kept for use again, which is more than a shard needs unless it stalls.
const SPARE_LISTS: usize = 32;

/// Says which of a wire's choices of routers some frames were [addressed](Output::address) by. It means nothing to the engine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Addressing(pub u64);

struct Bundle {
    frames: Vec<Buffer>,
    bytes: usize,
    addressing: Option<Addressing>,
}

#[derive(Default)]
pub(super) struct Frames {
    /// By side, those that are in no bundle yet. There are none between two bursts.
    loose: [Vec<Buffer>; 2],
    /// Oldest first.
    bundles: VecDeque<Bundle>,
    bundled: usize,
    spare: Vec<Vec<Buffer>>,
}

impl Frames {
    /// How many are in bundles.
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.bundled
    }

    pub fn iter(&self) -> impl Iterator<Item = &Buffer> {
        self.bundles.iter().flat_map(|bundle| &bundle.frames)
    }

    #[inline(always)]
    pub fn push(&mut self, side: Side, frame: Buffer) {
        self.loose[side as usize].push(frame);
    }

    #[inline(always)]
    pub fn has_loose(&self) -> bool {
        self.loose[0].len() | self.loose[1].len() != 0
    }

    /// Bundles the loose frames of one side, if there are any, and shows them to `address`. Returns how many they are, and their bytes.
    #[inline(always)]
    pub fn bundle(
        &mut self,
        side: Side,
        address: impl FnOnce(&mut [Buffer]) -> Option<Addressing>,
    ) -> Option<(usize, usize)> {
        let loose = &mut self.loose[side as usize];
        if loose.is_empty() {
            return None;
        }
        let mut frames = std::mem::replace(loose, self.spare.pop().unwrap_or_default());
        let (count, bytes) = (frames.len(), frames.iter().map(|frame| frame.len()).sum());
        self.bundles.push_back(Bundle { addressing: address(&mut frames), frames, bytes });
        self.bundled += count;
        Some((count, bytes))
    }

    /// Removes the oldest bundle, and frees whichever of its frames `take` leaves. Returns how many it had, and their bytes.
    #[inline(always)]
    pub fn pop(&mut self, take: impl FnOnce(&mut Vec<Buffer>, Option<Addressing>)) -> (usize, usize) {
        let Bundle { mut frames, bytes, addressing } =
            self.bundles.pop_front().expect("each label has its bundle");
        let count = frames.len();
        self.bundled -= count;
        take(&mut frames, addressing);
        frames.clear();
        if self.spare.len() < SPARE_LISTS {
            self.spare.push(frames);
        }
        (count, bytes)
    }
}

/// Gathers the parked packets that verdicts have released, so that they too go to the wire together.
pub(crate) struct Approved {
    /// By side.
    frames: [Vec<Buffer>; 2],
    stale_at: Time,
}

impl Default for Approved {
    fn default() -> Self {
        Self { frames: Default::default(), stale_at: Time::NEVER }
    }
}

impl Approved {
    /// Says that some of them go stale at this time, or later.
    #[inline(always)]
    pub fn expect(&mut self, stale_at: Time) {
        self.stale_at = self.stale_at.min(stale_at);
    }

    /// For the packet that the verdict has rewritten.
    #[inline(always)]
    pub fn push(&mut self, verdict: Verdict<'_>, frame: Buffer) {
        self.frames[verdict.side as usize].push(frame);
    }

    /// How many it has.
    #[inline(always)]
    pub fn count(&self) -> usize {
        self.frames[0].len() + self.frames[1].len()
    }

    #[inline(never)]
    pub fn transmit(&mut self, output: &mut impl Output) {
        let stale_at = std::mem::replace(&mut self.stale_at, Time::NEVER);
        for (side, frames) in [Side::Inside, Side::Outside].into_iter().zip(&mut self.frames) {
            if !frames.is_empty() {
                let addressing = output.address(side, frames);
                output.transmit_all(ReleasedFrames { side, frames, stale_at, addressing });
                frames.clear();
            }
        }
    }
}

/// One or more packets that are [`Released`] to one side, oldest first, each in the buffer where it arrived.
pub struct ReleasedFrames<'a> {
    pub(super) side: Side,
    pub(super) frames: &'a mut Vec<Buffer>,
    pub(super) stale_at: Time,
    pub(super) addressing: Option<Addressing>,
}

impl ReleasedFrames<'_> {
    /// The side that they leave by.
    #[inline(always)]
    pub fn side(&self) -> Side {
        self.side
    }

    /// When the first of them [goes stale](Released::stale_at).
    #[inline(always)]
    pub fn stale_at(&self) -> Time {
        self.stale_at
    }

    /// What the wire said when it [addressed](Output::address) them, if it has.
    #[inline(always)]
    pub fn addressing(&self) -> Option<Addressing> {
        self.addressing
    }

    /// Gives them to `transmit` one by one.
    #[inline(always)]
    pub fn for_each(self, mut transmit: impl FnMut(Released<'_>)) {
        let Self { side, frames, stale_at, .. } = self;
        for frame in frames.drain(..) {
            transmit(Released { side, bytes: (&mut Some(frame)).into(), stale_at });
        }
    }

    /// Moves their buffers to the end of a list.
    #[inline(always)]
    pub fn move_to(self, list: &mut Vec<Buffer>) {
        list.append(self.frames);
    }
}
