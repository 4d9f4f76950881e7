//! Tells when a worker hands off so many small packets that it had better not [park](crate::parking) any.
//!
//! To park a packet costs about as much as to send 250 more bytes whole. If each packet went the cheaper way, a flow would leave from
//! two nodes, and could lose its order. So all go the same way, and that changes only when the traffic does.

use std::time::Duration;

use crate::Time;

/// A sample has at least so many packets, and lasts at least this long.
const PACKETS: usize = 20_000;
const SAMPLE: Duration = Duration::from_millis(100);
/// Mean sizes. They are far apart, so that no steady traffic has both.
const SMALL: usize = 128;
const LARGE: usize = 320;

/// What a sample was like.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mix {
    /// Small packets, and enough of them for their cost to matter.
    ManySmall,
    Large,
    Neither,
}

/// The packets that have been handed off since some time.
#[derive(Default)]
pub(crate) struct Sample {
    since: Time,
    packets: usize,
    bytes: usize,
}

impl Sample {
    #[inline(always)]
    pub fn add(&mut self, packets: usize, bytes: usize) {
        (self.packets, self.bytes) = (self.packets + packets, self.bytes + bytes);
    }

    /// If it is complete, judges it and begins the next.
    #[inline]
    pub fn end(&mut self, now: Time) -> Option<Mix> {
        if self.packets < PACKETS || now.since(self.since) < SAMPLE {
            return None;
        }
        let Self { since, packets, bytes } = std::mem::replace(self, Self { since: now, ..Self::default() });
        Some(match bytes / packets {
            ..SMALL if now.since(since) < 2 * SAMPLE => Mix::ManySmall,
            LARGE.. => Mix::Large,
            _ => Mix::Neither,
        })
    }
}
