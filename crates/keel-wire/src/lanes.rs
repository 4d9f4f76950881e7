//! Chooses the key and the table by which a card puts most packets on the queue of their shard's worker.
//!
//! The choice is only ever a guess at what is fastest. A worker passes on whatever is another's.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use keel_packet::rss::{Lanes, Rss, Toeplitz};
use keel_state::{ShardId, Side};

/// A key that gets less of the sample right than this is little better than chance between two workers, and may fill the queues unevenly.
const LEAST_PERCENT: usize = 67;

/// What to tell a card.
#[derive(Clone, Debug, PartialEq)]
pub struct Choice {
    /// Its queues are the workers.
    pub rss: Rss,
    /// How much of the sample it gets right, from 0 to 1.
    pub right: f64,
}

/// The keys that one card could be given, and what each makes of a sample of addresses.
pub struct Trial {
    shards: Vec<ShardId>,
    /// Each with the entry of the table for each address.
    keys: Vec<(Lanes, Vec<u16>)>,
}

impl Trial {
    /// The `sample` has sources for the inside, and destinations for the outside.
    pub fn new(side: Side, keys: Vec<Lanes>, sample: &[(IpAddr, ShardId)]) -> Self {
        let tried = |lanes: Lanes| {
            let toeplitz = Toeplitz::new(&lanes.key, lanes.fields);
            let entry_of = |&(address, _): &(IpAddr, ShardId)| {
                let (local, remote) = (SocketAddr::new(address, 0), (Ipv4Addr::UNSPECIFIED, 0).into());
                let hash = if side == Side::Inside {
                    toeplitz.hash(local, remote)
                } else {
                    toeplitz.hash(remote, local)
                };
                (hash % (1 << lanes.bits)) as u16
            };
            (lanes, sample.iter().map(entry_of).collect())
        };
        Self {
            shards: sample.iter().map(|&(_, shard)| shard).collect(),
            keys: keys.into_iter().map(tried).collect(),
        }
    }

    /// The best for so many `workers`, if any is worth having. `worker_of` is by shard.
    pub fn choose(&self, workers: usize, worker_of: &[usize]) -> Option<Choice> {
        let choices =
            self.keys.iter().map(|(lanes, entries)| self.with_best_table(lanes, entries, workers, worker_of));
        // A later key must gain a whole percent, since a change of key reorders packets for a moment.
        let best = choices.reduce(|best, next| if next.right > best.right + 0.01 { next } else { best });
        best.filter(|it| 100.0 * it.right >= LEAST_PERCENT as f64)
    }

    /// Gives each entry to the worker that has the most of its addresses.
    fn with_best_table(&self, lanes: &Lanes, entries: &[u16], workers: usize, worker_of: &[usize]) -> Choice {
        let mut counts = vec![0; workers << lanes.bits];
        for (&entry, shard) in entries.iter().zip(&self.shards) {
            counts[usize::from(entry) * workers + worker_of[shard.index()]] += 1;
        }
        let (mut table, mut right) = (Vec::new(), 0usize);
        for (entry, counts) in counts.chunks(workers).enumerate() {
            // Entries that have no address are spread over all, for the packets that are nobody's.
            let turn = (0..workers).map(|worker| (worker + entry) % workers);
            let best = turn.max_by_key(|&worker| counts[worker]).expect("there is a worker");
            table.push(best as u16);
            right += counts[best];
        }
        let right = right as f64 / entries.len().max(1) as f64;
        Choice { rss: Rss { key: lanes.key, fields: lanes.fields, table }, right }
    }
}
