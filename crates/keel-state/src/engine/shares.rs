//! When refusing new flows is not enough, the subscribers who send or receive the most lose packets first.
//!
//! Packets are counted by a hash of their subscriber, and the counts are cleared after every so many. So it takes a few kilobytes
//! however many subscribers there are, as in Approximate Fair Dropping.

/// The packets between two clearings.
const WINDOW: usize = 4096;
/// A subscriber's share of those. It leaves room for a few bursts of a download.
const SHARE: u8 = 64;
const PLACE_BITS: u32 = 12;

#[derive(Default)]
pub(super) struct Shares {
    /// It is empty until the first overload.
    counts: Vec<u8>,
    packets: usize,
}

impl Shares {
    /// Counts a packet, and returns whether its subscriber has had its share already.
    pub fn is_over(&mut self, subscriber: u64) -> bool {
        if self.packets.is_multiple_of(WINDOW) {
            self.counts.clear();
            self.counts.resize(1 << PLACE_BITS, 0);
        }
        // The hash differs in each window, so that nobody shares a count with a heavy subscriber for long.
        let multiplier = ((self.packets / WINDOW) as u64 * 2 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let count = &mut self.counts[(subscriber.wrapping_mul(multiplier) >> (64 - PLACE_BITS)) as usize];
        self.packets += 1;
        *count = count.saturating_add(1);
        *count > SHARE
    }
}
