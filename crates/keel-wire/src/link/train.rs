//! The datagrams that wait to be sealed for one worker of another node.

use keel_io::{MAX_TRAIN_BYTES, MAX_TRAIN_SEGMENTS};
use keel_seal::{HEADER_LEN, OVERHEAD};
use keel_state::Channel;

use crate::Counter;
use crate::send_queue::Contents;

/// The Ethernet, IPv4 and UDP headers of a datagram.
const HEADERS: usize = 42;
const TAG_LEN: usize = OVERHEAD - HEADER_LEN;
/// More than a train has bytes, so that one addition counts both a packet and its bytes.
const PACKET: usize = 1 << 24;

pub(super) struct Train {
    /// A datagram begins at each stride. The last is still open, and has no room for its tag yet.
    pub bytes: Vec<u8>,
    /// Where the last starts, and where its tag would if it were full. Both are zero while there is none.
    pub open: usize,
    pub full_at: usize,
    /// The lengths that the others would have with no padding.
    lens: Vec<usize>,
    /// How many of its bytes are handed-off packets, or verdicts on them, with a [`PACKET`] more for each.
    handed_off: usize,
    pub has_verdicts: bool,
    /// What the rest of its bytes count as.
    pub purpose: Counter,
}

impl Default for Train {
    fn default() -> Self {
        let (bytes, lens, purpose) = (Vec::new(), Vec::new(), Counter::HandOffBytes);
        Self { bytes, open: 0, full_at: 0, lens, handed_off: 0, has_verdicts: false, purpose }
    }
}

impl Train {
    /// Whether its open datagram has.
    #[inline(always)]
    pub fn has_room_for(&self, len: usize) -> bool {
        self.bytes.len() + len <= self.full_at
    }

    /// Whether it can take no more datagrams.
    pub fn is_full(&self, stride: usize) -> bool {
        let datagrams = self.lens.len() + 2;
        !self.bytes.is_empty() && (datagrams > MAX_TRAIN_SEGMENTS || datagrams * stride > MAX_TRAIN_BYTES)
    }

    pub fn has_hand_offs(&self) -> bool {
        self.handed_off > 0
    }

    pub fn begin_datagram(&mut self, stride: usize) {
        if !self.bytes.is_empty() {
            self.lens.push(self.bytes.len() - self.open + TAG_LEN);
            self.open += stride;
        }
        self.bytes.resize(self.open + HEADER_LEN, 0);
        self.full_at = self.open + stride - TAG_LEN;
    }

    /// Notes what `len` of its bytes are for, in which so many `messages` begin. The log's count as `log`.
    #[inline(always)]
    pub fn account(&mut self, channel: Channel, log: Counter, messages: usize, len: usize) {
        match channel {
            Channel::Log => self.purpose = log,
            Channel::HandOff | Channel::Verdict => self.handed_off += messages * PACKET + len,
        }
        if channel == Channel::Verdict {
            self.has_verdicts = true;
        }
    }

    /// Makes room for the last tag. Returns the distance between its datagrams, and what they count as, with their padding if that `is_sent`.
    pub fn close(&mut self, stride: usize, is_sent: bool) -> (usize, Contents) {
        self.bytes.extend_from_slice(&[0; TAG_LEN]);
        let count = self.lens.len() + 1;
        let sent = if is_sent {
            self.bytes.len()
        } else {
            self.lens.iter().sum::<usize>() + self.bytes.len() - self.open
        };
        let (packets, handed_off) = (self.handed_off / PACKET, self.handed_off % PACKET);
        let bytes =
            [(Counter::HandOffBytes, handed_off), (self.purpose, sent + count * HEADERS - handed_off)];
        (if count == 1 { self.bytes.len() } else { stride }, Contents::Datagrams { count, packets, bytes })
    }

    /// Those of a closed train, with no padding.
    pub fn datagrams(&self, stride: usize) -> impl Iterator<Item = &[u8]> {
        let all_but_last =
            self.lens.iter().enumerate().map(move |(at, &len)| &self.bytes[at * stride..][..len]);
        all_but_last.chain([&self.bytes[self.open..]])
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.lens.clear();
        (self.open, self.full_at) = (0, 0);
        (self.handed_off, self.has_verdicts, self.purpose) = (0, false, Counter::HandOffBytes);
    }
}
