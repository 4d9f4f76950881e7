//! What a cluster of some size costs to run: no traffic, one crash, and one node that joins.

use keel_state::{Entry, NodeId};
use serde::Serialize;

use crate::setup::Traffic;
use crate::world::World;
use crate::{MILLISECOND, Overrides, Promise, SECOND, Violation, broken};

/// The figures that might grow with the cluster.
#[derive(Clone, Debug, Serialize)]
pub struct Census {
    /// Before one more joined.
    pub nodes: usize,
    /// In the cluster.
    pub shards: usize,
    /// The least and the most that a node owns.
    pub owned: [usize; 2],
    /// The same for backups.
    pub backed_up: [usize; 2],
    /// The most that a node owns while one is down.
    pub most_owned_after_crash: usize,
    /// Sent by the average node.
    pub heartbeats_per_s: u64,
    /// Their payloads.
    pub heartbeat_bytes_per_s: u64,
    /// The entries, as etcd stores them.
    pub map_bytes: usize,
    /// From the crash until every shard had two copies and was in place: transactions sent, repeats included.
    pub etcd_writes_for_crash: u64,
    /// Until no entry named the node that crashed.
    pub takeover_ms: u64,
    /// Copies that were made because a node joined.
    pub copies_for_join: usize,
}

/// Runs `nodes` nodes, with six shards for each.
pub fn census(nodes: usize) -> Result<Census, Violation> {
    let overrides = Overrides { nodes: Some(nodes + 1), copies: Some(2), shards: Some(6 * nodes) };
    let mut world = World::new(1, overrides, Traffic::Plain);
    world.faults.until = 0;
    (0..nodes).for_each(|node| world.start(node));
    let placed = world.settle()?;

    let before = world.network.heartbeats;
    world.run_for(SECOND)?;
    let [heartbeats_per_s, heartbeat_bytes_per_s] =
        [0, 1].map(|at| (world.network.heartbeats[at] - before[at]) / nodes as u64);

    world.start(nodes);
    let grown = world.settle()?;
    let new_holders = |(old, new): (&Entry, &Entry)| new.holders().filter(|&it| !old.is_holder(it)).count();

    let (victim, crashed_at, writes) = (NodeId(1), world.now, world.etcd.writes);
    world.end(victim.index());
    let names_victim = |entry: &Entry| entry.holders().any(|holder| holder.node == victim);
    while world.etcd.contents.entries.iter().flatten().any(names_victim) && world.now < crashed_at + SECOND {
        world.run_for(MILLISECOND)?;
    }
    let takeover_ms = (world.now - crashed_at) / MILLISECOND;
    let survived = world.settle()?;

    let spread = |entries: &[Entry], node: fn(&Entry) -> NodeId| {
        let mut counts = vec![0; nodes + 1];
        entries.iter().for_each(|entry| counts[node(entry).index()] += 1);
        [counts[..nodes].iter().min(), counts.iter().max()].map(|count| *count.expect("there are nodes"))
    };
    Ok(Census {
        nodes,
        shards: placed.len(),
        owned: spread(&placed, |entry| entry.owner.node),
        backed_up: spread(&placed, |entry| entry.backups[0].node),
        most_owned_after_crash: spread(&survived, |entry| entry.owner.node)[1],
        heartbeats_per_s,
        heartbeat_bytes_per_s,
        map_bytes: placed.iter().flat_map(serde_json::to_vec).map(|bytes| bytes.len()).sum(),
        etcd_writes_for_crash: world.etcd.writes - writes,
        takeover_ms,
        copies_for_join: placed.iter().zip(&grown).map(new_holders).sum(),
    })
}

impl World {
    /// Runs until the map is complete and has not changed for longer than any wait of the control logic.
    fn settle(&mut self) -> Result<Vec<Entry>, Violation> {
        for _ in 0..30 {
            let before = self.etcd.contents.entries.clone();
            self.run_for(SECOND)?;
            if before == self.etcd.contents.entries && self.is_placed() && before.iter().all(Option::is_some)
            {
                return Ok(before.into_iter().flatten().collect());
            }
        }
        broken(Promise::Recovery, "the map does not come to rest".to_owned()).map(|()| Vec::new())
    }
}
