//! When the subscriber last sent on a flow that is not TCP's. Its deadline does not say, since the far end puts that off too.
//!
//! Only a flow that opens in a cluster with RADIUS sessions keeps this. In any other it is zero, and stays so.

use keel_state::ShardTime;

use super::{Flow, Layout};

/// A packet that comes sooner than this after the noted one is not noted, and so stays on the fastest path.
const PRECISION_MS: u32 = 500;
/// A new owner's clock may be behind a time that the last one gave, though by much less than this.
const MOST_BEHIND_MS: u32 = 60_000;

impl<L: Layout> Flow<L> {
    /// Whether a packet from the subscriber must be [noted](Self::note_heard).
    #[inline(always)]
    pub(crate) fn is_due_to_be_heard(&self, now: ShardTime) -> bool {
        let heard_at = self.silence().heard_at;
        heard_at != 0 && now.0.wrapping_sub(heard_at) >= PRECISION_MS
    }

    #[inline(always)]
    pub(crate) fn note_heard(&mut self, now: ShardTime) {
        self.silence_mut().heard_at = now.0.max(1);
    }

    /// How long ago that was last done.
    pub(crate) fn unheard_ms(&self, now: ShardTime) -> Option<u32> {
        let heard_at = self.silence().heard_at;
        let unheard_ms = now.0.wrapping_sub(heard_at);
        (heard_at != 0).then_some(if unheard_ms > u32::MAX - MOST_BEHIND_MS { 0 } else { unheard_ms })
    }
}
