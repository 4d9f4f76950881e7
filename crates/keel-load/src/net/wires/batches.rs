//! Gathers a lane's frames for each queue of each node, in order, so that they are sent together.

use std::sync::Arc;

use keel_packet::ethernet::HEADER_LEN;

use super::{Queue, Sink, ends_of};
use crate::Side;
use crate::frame::{IPV6_GROWTH, LARGEST_FRAME, Packet};
use crate::headers::pick;
use crate::rss::{self, Hasher};

/// A batch is sent at once when it has this many frames, or bytes.
const FRAMES: usize = 64;
const BYTES: usize = 16 << 10;

struct Batch {
    to: Queue,
    bytes: Box<[u8]>,
    /// Where each frame begins, and then where the next will.
    bounds: Vec<usize>,
}

pub struct Batches {
    sink: Box<dyn Sink>,
    /// Of each node, on each side.
    queues: usize,
    /// By node, side and queue.
    all: Vec<Batch>,
    /// By node and side: what its card had at the last flush.
    hashers: Vec<(u64, Option<Arc<Hasher>>)>,
    pub unsent: u64,
}

impl Batches {
    pub fn new(sink: Box<dyn Sink>, nodes: usize, queues: usize) -> Self {
        let batch = |at: usize| {
            let (node, side) = ends_of(at / queues);
            let to = Queue { node, side, number: at % queues };
            Batch {
                to,
                bytes: vec![0; BYTES + LARGEST_FRAME + usize::from(IPV6_GROWTH)].into(),
                bounds: vec![0],
            }
        };
        Self {
            sink,
            queues,
            hashers: vec![(0, None); 2 * nodes],
            all: (0..2 * nodes * queues).map(batch).collect(),
            unsent: 0,
        }
    }

    #[inline(always)]
    pub fn add(
        &mut self,
        (node, side): (usize, Side),
        header: &[u8; HEADER_LEN],
        hash: u64,
        packet: &Packet,
        write: impl FnOnce(&mut [u8]),
    ) {
        let link = 2 * node + side as usize;
        let queue = match &self.hashers[link].1 {
            Some(hasher) => hasher.queue_for(rss::ends_of(packet), self.queues),
            None => pick(hash >> 32, self.queues),
        };
        let batch = &mut self.all[link * self.queues + queue];
        let start = batch.bounds[batch.bounds.len() - 1];
        let end = start + HEADER_LEN + usize::from(packet.wire_len());
        let (head, packet) = batch.bytes[start..end].split_at_mut(HEADER_LEN);
        head.copy_from_slice(header);
        write(packet);
        batch.bounds.push(end);
        if batch.bounds.len() > FRAMES || end >= BYTES {
            self.unsent += batch.send(&mut *self.sink);
        }
    }

    pub fn flush(&mut self) {
        for (link, hasher) in self.hashers.iter_mut().enumerate() {
            self.sink.card(ends_of(link)).inspect(|card| card.refresh(hasher));
        }
        for batch in self.all.iter_mut().filter(|batch| batch.bounds.len() > 1) {
            self.unsent += batch.send(&mut *self.sink);
        }
    }
}

impl Batch {
    fn send(&mut self, sink: &mut dyn Sink) -> u64 {
        let mut frames = [&[][..]; FRAMES];
        for (frame, bounds) in frames.iter_mut().zip(self.bounds.windows(2)) {
            *frame = &self.bytes[bounds[0]..bounds[1]];
        }
        let unsent = sink.send(self.to, &frames[..self.bounds.len() - 1]);
        self.bounds.truncate(1);
        unsent
    }
}
