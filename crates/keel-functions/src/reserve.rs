//! The last part of something that subscribers share, which is kept for those who have little of it.
//!
//! Nothing is ever evicted, so a limit for each subscriber protects the others only if there is room for everybody's
//! limit, and there never is. In the reserve, the most that one may hold shrinks with what is left, as with the dynamic
//! thresholds of a switch's shared buffer (Choudhury and Hahne, 1998). Each greedy subscriber so leaves most of the
//! rest to the next.

/// The reserve is one part in this many,
const PART: usize = 8;
/// but no larger than this, since a large table would otherwise waste much memory for little gain.
const LARGEST: usize = 8192;
/// There, a subscriber may hold one part in this many of what is free.
const SHARE_OF_FREE: usize = 16;
/// Busy subscribers are not greedy ones, so it may always hold this many even shares,
const EVEN_SHARES: usize = 4;
/// though no more than one part in this many of the whole.
const SHARE_OF_WHOLE: usize = 64;

/// How many records the reserves of so many `shards` need beside these `records`.
pub fn reserve_beside(records: u64, shards: u16) -> u64 {
    records.div_ceil(PART as u64 - 1).min(LARGEST as u64 * u64::from(shards))
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Reserve {
    size: usize,
    /// What a subscriber may hold as long as any is free.
    assured: usize,
}

impl Reserve {
    /// For `whole` units, of which each subscriber would have `even_share` if all had the same.
    pub fn new(whole: usize, even_share: f64) -> Self {
        let assured = (EVEN_SHARES as f64 * even_share).ceil() as usize;
        Self { size: (whole / PART).min(LARGEST), assured: assured.min(whole / SHARE_OF_WHOLE).max(1) }
    }

    pub fn size(self) -> usize {
        self.size
    }

    /// How many a subscriber may hold while `free` are free, if so few are that there is a limit.
    #[inline]
    pub fn limit(self, free: usize) -> Option<usize> {
        (free <= self.size).then(|| self.assured.max(free / SHARE_OF_FREE))
    }

    /// Whether over half of the reserve is among the `free`.
    pub fn is_mostly_free(self, free: usize) -> bool {
        2 * free > self.size
    }

    /// Whether no more than an eighth of it is.
    pub fn is_nearly_gone(self, free: usize) -> bool {
        PART * free <= self.size
    }

    /// How many more would have to be free before it [admits](Self::admits) that subscriber.
    pub fn shortfall(self, held: usize, free: usize) -> usize {
        if held < self.assured { 1 } else { (self.size + 1).min((held + 1) * SHARE_OF_FREE) }
            .saturating_sub(free)
    }

    /// Whether a subscriber who has `held` may have one more.
    #[inline]
    pub fn admits(self, held: usize, free: usize) -> bool {
        free > 0 && self.limit(free).is_none_or(|limit| held < limit)
    }
}
