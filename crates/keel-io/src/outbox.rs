//! Gathers frames of about the same size into a train, padding them with zeros to make them equal.

use keel_memory::append_at;

use crate::{MAX_TRAIN_BYTES, MAX_TRAIN_SEGMENTS};

/// This much padding is cheaper than another send.
pub(crate) const MAX_PADDING: usize = 128;

/// Frames that wait to go to one address.
#[derive(Default)]
pub struct Outbox {
    pub(crate) bytes: Vec<u8>,
    frames: usize,
    pub(crate) stride: usize,
    shortest: usize,
    /// How many frames of this stride make a whole train. It is zero while none waits.
    most_frames: usize,
}

impl Outbox {
    /// How many frames wait.
    pub fn frames(&self) -> usize {
        self.frames
    }

    /// Each of them, with its padding.
    pub fn padded(&self) -> impl Iterator<Item = &[u8]> {
        self.bytes.chunks(self.stride.max(1))
    }

    /// Whether a frame of `len` bytes can join them.
    #[inline]
    pub(crate) fn can_take(&self, len: usize) -> bool {
        let stride = self.stride.max(len);
        self.frames == 0
            || self.frames < MAX_TRAIN_SEGMENTS
                && stride - self.shortest.min(len) <= MAX_PADDING
                && stride * (self.frames + 1) <= MAX_TRAIN_BYTES
    }

    /// Adds the frame that is `head` followed by `body`.
    #[inline(always)]
    pub(crate) fn push(&mut self, head: &[u8], body: &[u8]) {
        let len = head.len() + body.len();
        if self.frames == 0 {
            (self.stride, self.shortest) = (len, len);
        } else if len > self.stride {
            self.widen(len);
        }
        self.shortest = self.shortest.min(len);
        self.most_frames = MAX_TRAIN_SEGMENTS.min(MAX_TRAIN_BYTES / self.stride.max(1));
        self.append(head, body);
    }

    /// The same if there is room, and it is neither the longest nor the shortest so far. Returns whether it was added.
    #[inline(always)]
    pub(crate) fn try_push(&mut self, head: &[u8], body: &[u8]) -> bool {
        let fits = self.frames < self.most_frames
            && (self.shortest..=self.stride).contains(&(head.len() + body.len()));
        if fits {
            self.append(head, body);
        }
        fits
    }

    #[inline(always)]
    fn append(&mut self, head: &[u8], body: &[u8]) {
        // The frame before is padded only now, since the last of a train need not be.
        append_at(&mut self.bytes, self.frames * self.stride, head, body);
        self.frames += 1;
    }

    /// The frames as one train, and its stride. The caller may take the bytes, and must then [`clear`](Self::clear) it.
    pub fn train(&mut self) -> (&mut Vec<u8>, usize) {
        (&mut self.bytes, self.stride)
    }

    /// Drops the frames.
    pub fn clear(&mut self) {
        self.bytes.clear();
        (self.frames, self.most_frames) = (0, 0);
    }

    /// Moves the frames apart. The gaps are zeroed, or they would show one receiver another's bytes.
    fn widen(&mut self, stride: usize) {
        self.bytes.resize(self.frames * stride, 0);
        for frame in (0..self.frames).rev() {
            self.bytes.copy_within(frame * self.stride..(frame + 1) * self.stride, frame * stride);
            self.bytes[frame * stride + self.stride..(frame + 1) * stride].fill(0);
        }
        self.stride = stride;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_padded_with_zeros_and_nothing_else() {
        let mut outbox = Outbox::default();
        [&b"a"[..], b"bb", b"c", b"dddd", b"e"].iter().for_each(|body| outbox.push(b"-", body));
        assert_eq!(outbox.bytes, b"-a\0\0\0-bb\0\0-c\0\0\0-dddd-e");
        assert!(!outbox.can_take(3 + MAX_PADDING));
        assert!(!outbox.try_push(b"-----", b"f"));
    }

    #[test]
    fn frames_of_one_size_join_the_quick_way_until_the_train_is_full() {
        for (len, most) in [(60, MAX_TRAIN_SEGMENTS), (1500, MAX_TRAIN_BYTES / 1500)] {
            let (mut outbox, frame) = (Outbox::default(), vec![1; len]);
            outbox.push(&[], &frame);
            while outbox.try_push(&[], &frame) {}
            assert_eq!(outbox.frames(), most);
        }
    }
}
