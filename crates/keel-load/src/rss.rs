//! The RSS of the lab's cards. As a real card would, they go by the key and the table that the node gives them, and know nothing else.

use std::net::SocketAddr;

use keel_packet::rss::{Rss, Toeplitz};

use crate::family;
use crate::frame::Packet;

/// One key and one table.
pub(crate) struct Hasher {
    toeplitz: Toeplitz,
    /// Its length is a power of two.
    table: Vec<u16>,
}

impl Hasher {
    pub fn new(Rss { key, fields, table }: Rss) -> Option<Self> {
        table.len().is_power_of_two().then(|| Self { toeplitz: Toeplitz::new(&key, fields), table })
    }

    /// The queue, of so many, for a packet between these ends.
    #[inline]
    pub fn queue_for(&self, [source, destination]: [SocketAddr; 2], queues: usize) -> usize {
        let entry = self.toeplitz.hash(source, destination) as usize & (self.table.len() - 1);
        usize::from(self.table[entry]).min(queues - 1)
    }
}

/// A packet's two ends, as they are written in its headers.
#[inline]
pub(crate) fn ends_of(&Packet { source, destination, .. }: &Packet) -> [SocketAddr; 2] {
    match family::widen([source.0, destination.0]) {
        Some([from, to]) => [(from, source.1).into(), (to, destination.1).into()],
        None => [source, destination].map(|(address, port)| (address.to_be_bytes(), port).into()),
    }
}
