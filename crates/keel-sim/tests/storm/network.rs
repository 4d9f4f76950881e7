//! The paths between nodes, and what is on its way along them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use keel_state::{Channel, Member, Output, Released, ShardId};
use zerocopy::FromBytes;

use crate::Nanos;
use crate::function::Packet;

/// A socket's buffer holds this many messages.
const SOCKET_BUFFER: usize = 3000;
/// The first byte of a batch.
const BATCH: u8 = 1;

pub struct Message {
    pub to: Member,
    pub channel: Channel,
    pub bytes: Vec<u8>,
}

/// What an engine put out in one round.
#[derive(Default)]
pub struct Outbox {
    pub messages: Vec<Message>,
    pub released: Vec<Packet>,
}

impl Output for Outbox {
    fn send(&mut self, to: Member, _: ShardId, channel: Channel, head: &[u8], body: &[u8]) {
        self.messages.push(Message { to, channel, bytes: [head, body].concat() });
    }

    fn transmit(&mut self, packet: Released<'_>) {
        self.released.push(Packet::read_from_bytes(packet.bytes()).expect("a packet leaves whole"));
    }

    fn differs(&mut self, shard: ShardId, slots: RangeInclusive<u32>) {
        panic!("the copies of shard {shard} differ in slots {slots:?}");
    }

    fn refused(&mut self, shard: ShardId) {
        panic!("shard {shard} refused a transaction");
    }
}

/// One direction between two nodes.
#[derive(Clone, Copy, Default)]
pub struct Path {
    pub cut_until: Nanos,
    /// Until then it loses batches, and passes all else.
    pub no_batches_until: Nanos,
}

impl Path {
    pub fn passes(&self, now: Nanos, message: &Message) -> bool {
        let is_batch = message.channel == Channel::Log && message.bytes[0] == BATCH;
        self.cut_until <= now && !(is_batch && self.no_batches_until > now)
    }
}

/// The messages for one node, in the order in which they arrive.
#[derive(Default)]
pub struct Inbox {
    messages: BTreeMap<(Nanos, u64), (Member, Vec<u8>)>,
    count: u64,
}

impl Inbox {
    pub fn push(&mut self, arrives: Nanos, from: Member, bytes: &[u8]) {
        self.count += 1;
        if self.messages.len() < SOCKET_BUFFER {
            self.messages.insert((arrives, self.count), (from, bytes.to_vec()));
        }
    }

    pub fn pop(&mut self, now: Nanos) -> Option<(Member, Vec<u8>)> {
        Some(self.messages.first_entry().filter(|first| first.key().0 <= now)?.remove())
    }
}
