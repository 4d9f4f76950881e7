//! When refusing new flows is not enough, the subscribers who send or receive the most lose packets first.
//!
//! Packets are counted by a hash of their subscriber, and the counts are cleared after every so many. So it takes a few kilobytes
//! however many subscribers there are, as in Approximate Fair Dropping.

/// The packets between two clearings.
const WINDOW: usize = 4096;
/// A subscriber's share of those. It leaves room for a few bursts of a download.
const SHARE: u8 = 64;
/// Subscribers are heavy if one in so many packets of a window is over their shares.
const HEAVY_ONE_IN: usize = 8;
/// After a window in which nobody was over a share, so many packets go uncounted. Counting slows a worker that has no time to spare.
const REST: usize = 3 * WINDOW;
const PLACE_BITS: u32 = 12;

#[derive(Default)]
pub(super) struct Shares {
    /// It is empty until the first overload.
    counts: Vec<u8>,
    packets: usize,
    /// How many have been over a share, in this window and in the last.
    over: [usize; 2],
    to_skip: usize,
}

impl Shares {
    pub fn has_heavy_subscriber(&self) -> bool {
        // A flood could fill a ring before the window was complete.
        let counted = self.packets.wrapping_sub(1) % WINDOW + 1;
        self.over[0] * HEAVY_ONE_IN >= counted || self.over[1] * HEAVY_ONE_IN >= WINDOW
    }

    /// What an earlier overload counted says nothing of the next.
    pub fn forget(&mut self) {
        (self.packets, self.over, self.to_skip) = (0, [0; 2], 0);
    }

    /// Whether so many packets need not be counted.
    #[inline]
    pub fn skips(&mut self, packets: usize) -> bool {
        self.to_skip = self.to_skip.saturating_sub(packets);
        self.to_skip > 0
    }

    /// Counts a packet, and returns whether its subscriber has had its share already.
    #[inline]
    pub fn is_over(&mut self, subscriber: u64) -> bool {
        if self.packets.is_multiple_of(WINDOW) {
            self.to_skip = if self.packets > 0 && self.over[0] == 0 { REST } else { 0 };
            self.over = [0, self.over[0]];
            self.counts.clear();
            self.counts.resize(1 << PLACE_BITS, 0);
        }
        // The hash differs in each window, so that nobody shares a count with a heavy subscriber for long.
        let multiplier = ((self.packets / WINDOW) as u64 * 2 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let count = &mut self.counts[(subscriber.wrapping_mul(multiplier) >> (64 - PLACE_BITS)) as usize];
        self.packets += 1;
        *count = count.saturating_add(1);
        self.over[0] += usize::from(*count > SHARE);
        *count > SHARE
    }
}
