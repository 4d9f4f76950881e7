//! How much of a new copy may be on its way to one node.
//!
//! A copy is sent faster than a thin link carries it, and packets wait for batches that are behind it in the link's queue.
//! So the window follows the delay, as LEDBAT's does (RFC 6817). Every copy that shares a queue sees it, and yields,
//! whichever shard or worker it belongs to. Loss is no signal, or a lossy path would have slow copies.

use std::time::Duration;

use crate::Settings;
use crate::round_trip::{LARGEST_WINDOW, RoundTrip, SHORT};

/// The queue that a copy may at first cause within a rack. A longer path is allowed its excess too, for its jitter or a detour.
const QUEUE: Duration = Duration::from_millis(10);
/// However long the queue is, the copy goes on.
const LEAST_BYTES: usize = 1024;
/// The first batch of an epoch is empty, and says nothing about the link's rate. So the window begins with a usual round
/// trip's worth at this rate, and that batch's acknowledgement doubles it.
const FIRST_BYTES_PER_MICROSECOND: usize = 4;
/// A copy with a smaller window than this crawls. It is more than the least, so that a window that leaves it is growing fast.
const CRAWL_BYTES: usize = 2 * LEAST_BYTES;
/// In each round trip of a crawl, the least round trip rises by one part in this of that time, and the allowance by as much of itself.
const AGEING: u32 = 32;
/// Fill is sent again on a mere timeout only if the window holds so many times as much.
const REPEATS_IN_WINDOW: usize = 8;

/// It begins anew in each epoch.
#[derive(Default)]
pub(crate) struct CopyWindow(Option<Measured>);

struct Measured {
    bytes: usize,
    least_round_trip: Duration,
    /// By how much a round trip may exceed the least. It grows only until the copy no longer crawls.
    allowance: Duration,
}

impl CopyWindow {
    /// Scales the window to what would have made this round trip as long as one may be. It at most doubles.
    pub fn add_sample(&mut self, sample: Duration, usual: RoundTrip, settings: &Settings) {
        // A copy that begins behind the queue of others must not take that for a long path.
        let Measured { bytes, least_round_trip: least, allowance } = self.0.get_or_insert_with(|| Measured {
            bytes: FIRST_BYTES_PER_MICROSECOND
                * sample.clamp(SHORT, SHORT + usual.excess()).as_micros() as usize,
            least_round_trip: sample,
            allowance: QUEUE,
        });
        if *bytes < CRAWL_BYTES {
            // Yielding has not helped. The path may have become longer, or the node busier, and the copy must not crawl for ever.
            *least += sample / AGEING;
            // If the delay comes and goes, each short round trip undoes that. Nothing undoes this.
            *allowance += *allowance / AGEING;
        }
        *least = sample.min(*least);
        let target = *least + usual.excess().min(*least) + *allowance;
        let scaled = *bytes as u128 * target.as_nanos() / sample.max(target / 2).as_nanos();
        *bytes = (scaled as usize).min(LARGEST_WINDOW as usize / 2 * settings.message_bytes).max(LEAST_BYTES);
    }

    /// Whether so much fill may be sent again without being known to be lost. A queue can outlast many timeouts, and the
    /// repeats would then be far more than a small window allows.
    pub fn can_repeat(&self, fill_bytes: usize) -> bool {
        fill_bytes * REPEATS_IN_WINDOW <= self.bytes()
    }

    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(LEAST_BYTES, |measured| measured.bytes)
    }
}
