//! The RSS of the lab's cards. As a real card would, they go by the key and the table that the node gives them, and know nothing else.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use keel_packet::rss::{Rss, Toeplitz};

use crate::cards::Card;
use crate::family;
use crate::frame::Packet;

const LOOK_AGAIN: Duration = Duration::from_millis(50);

/// One key and one table.
pub(crate) struct Hasher {
    toeplitz: Toeplitz,
    /// Its length is a power of two.
    table: Vec<u16>,
}

impl Hasher {
    fn new(Rss { key, fields, table }: Rss) -> Option<Self> {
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

/// Gives a node's inside and outside cards what it writes to its `wire.rss_file`, until they are dropped.
pub fn follow(file: PathBuf, cards: &[Arc<Card>; 2]) -> std::io::Result<()> {
    let (cards, mut last) = (cards.each_ref().map(Arc::downgrade), String::new());
    let follow = move || {
        while let [Some(inside), Some(outside)] = cards.each_ref().map(|card| card.upgrade()) {
            let text = std::fs::read_to_string(&file).unwrap_or_default();
            if text != last {
                let mut sides: BTreeMap<String, Rss> = toml::from_str(&text).unwrap_or_default();
                for (name, card) in [("inside", &inside), ("outside", &outside)] {
                    card.set_hasher(sides.remove(name).and_then(Hasher::new));
                }
                last = text;
            }
            drop((inside, outside));
            std::thread::sleep(LOOK_AGAIN);
        }
    };
    std::thread::Builder::new().name("rss".into()).spawn(follow).map(drop)
}
