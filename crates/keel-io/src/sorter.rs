//! Sorts frames into trains by size, without changing the order of any one flow.
//!
//! A train's frames are all one size. In the order they come, full-size frames and acknowledgements alternate, and
//! nearly every one would need a send of its own.

use crate::Outbox;
use crate::outbox::MAX_PADDING;

/// Frames of up to 2 KiB have a class for each step of padding, and larger ones share the last.
const CLASSES: usize = 16;
const FLOW_BITS: u32 = 10;

/// Frames that wait to go to one address. Shorter frames always leave before longer ones.
pub struct Sorter {
    classes: [Outbox; CLASSES],
    /// The highest class that has a frame.
    highest: usize,
    /// By a hash of the flow: the class of its newest frame. All zeros while `highest` is.
    newest: Box<[u8; 1 << FLOW_BITS]>,
}

impl Default for Sorter {
    fn default() -> Self {
        Self { classes: Default::default(), highest: 0, newest: Box::new([0; _]) }
    }
}

impl Sorter {
    /// The same as [`push`](Self::push), if all that wait are short and this one fits in their train as it is. Returns whether it was added.
    #[inline(always)]
    pub fn try_push(&mut self, head: &[u8], body: &[u8]) -> bool {
        self.highest == 0 && self.classes[0].try_push(head, body)
    }

    /// Adds the frame that is `head` followed by `body`. Frames with equal `flow` keep their order. If some must
    /// leave first, they are given to `send`, which must empty what it is given.
    #[inline(never)]
    pub fn push(&mut self, flow: u32, head: &[u8], body: &[u8], mut send: impl FnMut(&mut Outbox)) {
        let len = head.len() + body.len();
        let (class, flow) = (
            (len / MAX_PADDING).min(CLASSES - 1),
            (flow.wrapping_mul(0x9e37_79b1) >> (32 - FLOW_BITS)) as usize,
        );
        if class < self.highest && class < self.newest[flow].into() {
            self.flush(&mut send);
        } else if !self.classes[class].can_take(len) {
            self.classes[..=class].iter_mut().filter(|outbox| outbox.frames() > 0).for_each(send);
        }
        if class > 0 {
            (self.newest[flow], self.highest) = (class as u8, self.highest.max(class));
        }
        if !self.classes[class].try_push(head, body) {
            self.classes[class].push(head, body);
        }
    }

    /// Gives `send` every train.
    pub fn flush(&mut self, send: impl FnMut(&mut Outbox)) {
        self.classes[..=self.highest].iter_mut().filter(|outbox| outbox.frames() > 0).for_each(send);
        if std::mem::take(&mut self.highest) > 0 {
            self.newest.fill(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MAX_TRAIN_BYTES, MAX_TRAIN_SEGMENTS};

    #[test]
    fn mixed_sizes_need_few_trains_and_each_flow_keeps_its_order() {
        let (mut sorter, mut trains, mut seen) = (Sorter::default(), 0, Vec::new());
        let mut send = |outbox: &mut Outbox| {
            trains += 1;
            seen.extend(
                outbox
                    .bytes
                    .chunks(outbox.stride)
                    .map(|frame| (frame[0], u16::from_le_bytes([frame[1], frame[2]]))),
            );
            outbox.clear();
        };
        for number in 0..2000u16 {
            let flow = (number % 100) as u8;
            let len = if flow.is_multiple_of(2) || number % 700 == 1 { 1500 } else { 60 };
            sorter.push(
                flow.into(),
                &[&[flow][..], &number.to_le_bytes()].concat(),
                &vec![0; len],
                &mut send,
            );
        }
        sorter.flush(&mut send);
        assert!(trains < 60, "{trains} trains");
        seen.sort_by_key(|&(flow, _)| flow);
        assert!(seen.len() == 2000 && seen.is_sorted());
    }

    #[test]
    fn one_flow_of_any_sizes_leaves_whole_and_in_order_in_trains_that_the_kernel_takes() {
        // Long runs fill a train, by its count or by its bytes. The others change class, up and down.
        let runs = [
            (60, 300),
            (40, 1),
            (100, 1),
            (70, 3),
            (1500, 100),
            (60, 1),
            (700, 2),
            (60, 1),
            (700, 1),
            (1500, 1),
            (700, 1),
            (9000, 20),
        ];
        // These are padded to the size of the frames before them, and so fill the train sooner than they would alone.
        let shrinking = (0..100).map(|less| 1400 - less);
        let lengths =
            runs.into_iter().flat_map(|(len, count)| std::iter::repeat_n(len, count)).chain(shrinking);
        let frames = Vec::from_iter(lengths.zip((1..=u8::MAX).cycle()).map(|(len, byte)| vec![byte; len]));

        let (mut sorter, mut seen) = (Sorter::default(), Vec::new());
        let mut send = |outbox: &mut Outbox| {
            let padded = Vec::from_iter(outbox.padded().map(<[u8]>::to_vec));
            let (bytes, stride) = outbox.train();
            assert!(padded.len() <= MAX_TRAIN_SEGMENTS && padded.len() * stride <= MAX_TRAIN_BYTES);
            assert_eq!(*bytes, padded.concat());
            seen.extend(
                padded.into_iter().map(|frame| Vec::from_iter(frame.into_iter().filter(|&byte| byte != 0))),
            );
            outbox.clear();
        };
        for (head, body) in frames.iter().map(|frame| frame.split_at(8)) {
            if !sorter.try_push(head, body) {
                sorter.push(7, head, body, &mut send);
            }
        }
        sorter.flush(&mut send);
        assert!(seen == frames);
    }
}
