//! The bounds that an engine works within.

use std::time::Duration;

use crate::changes::largest_transaction;
use crate::message::BATCH_OVERHEAD;
use crate::{Record, Seq};

/// How one worker's engine is sized and paced. No setting can make it release a packet early.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Shards in the cluster.
    pub shards: usize,
    /// Which of the node's workers this is.
    pub worker: usize,
    /// Workers on the node.
    pub workers: usize,
    /// The longest message that fits in one datagram. A batch is longer only if it has a single transaction.
    pub message_bytes: usize,
    /// A packet that has waited this long is dropped (rule 10).
    pub hold: Duration,
    /// Room in each shard for waiting packets.
    pub held_bytes: usize,
    /// The worker may keep twice as many of the wire's buffers for each of its shards, in gates or parked. No shard keeps more than
    /// it leaves free. It copies the packets beyond that, so one that has stalled cannot leave the others or the wire without buffers.
    pub held_buffers: usize,
    /// A packet of this many bytes is parked where it arrived, and only its headers are handed off.
    pub park_from: Option<usize>,
    /// For a `park_from` of zero: whether no packet is parked while they are many and nearly all small.
    pub may_stop_parking: bool,
    /// Room in each shard for unacknowledged changes.
    pub log_bytes: usize,
    /// How long to wait for an acknowledgement before asking again, where the round trip is short.
    pub retransmit: Duration,
    /// Records a second that the worker copies to new backups however busy it is, beside those that packets touch. It
    /// indexes as many of those that it is sent. In spare time it does far more of both.
    pub copy_rate: u32,
    /// Slots a second that the worker has compared with their backups unasked. Zero is for none.
    pub verify_rate: u32,
    /// The number of a new shard's first batch, from 1 to 2^62. Backups take it from that batch, so nodes may differ.
    pub first_batch: Seq,
    /// The worker measures its shards' load over this long. The pace at which they move by load follows from it.
    pub load_window: Duration,
}

impl Settings {
    /// The least `message_bytes` that has room for a transaction of [`MAX_RECORDS`](crate::Transaction::MAX_RECORDS) records of type `R`.
    pub const fn safe_message_bytes<R: Record>() -> usize {
        BATCH_OVERHEAD + largest_transaction::<R>()
    }

    /// The bound on the log that a shard retains for kept copies (rule 13), if its table takes `table_bytes`. Beyond
    /// the size of the table, a new copy is cheaper than the log.
    pub fn retained_log_bytes(&self, table_bytes: usize) -> usize {
        table_bytes.max(self.log_bytes)
    }

    /// The usual bounds, for a node with one worker on a network with a 1500-byte MTU.
    pub fn new(shards: usize) -> Self {
        Self {
            shards,
            worker: 0,
            workers: 1,
            message_bytes: 1400,
            hold: Duration::from_millis(200),
            held_bytes: 4 << 20,
            held_buffers: 0,
            park_from: None,
            may_stop_parking: false,
            log_bytes: 2 << 20,
            retransmit: Duration::from_millis(5),
            copy_rate: 200_000,
            verify_rate: 0,
            first_batch: Seq(1),
            load_window: Duration::from_millis(500),
        }
    }
}
