//! Heartbeats, with the entries that they carry, into a running cluster.

use keel_state::testing::{first_entry, member};
use keel_state::{Entry, Epoch, ShardId};

use crate::rigs::cluster::Cluster;
use crate::rigs::marker::NODES;
use crate::script::{script, steps};

pub fn run(input: &[u8]) {
    let mut cluster = Cluster::new();
    for (choice, bytes) in steps(input) {
        let (from, to) = (usize::from(choice) % NODES, usize::from(choice) / NODES % NODES);
        if bytes.is_empty() {
            cluster.toggle(from);
        }
        cluster.controls[to].handle_heartbeat(cluster.network.now, member(from), bytes);
        cluster.round();
    }
    cluster.round();
}

/// The second entry names a node that the rig does not have, which once found a bug. Unlike a kept input, it follows the format.
pub fn seeds() -> Vec<Vec<u8>> {
    [[0, 1], [0, NODES + 3]].iter().flat_map(|holders| heartbeats_with(holders)).collect()
}

/// The heartbeats of a cluster in which one node knows an entry that etcd has told no other.
fn heartbeats_with(holders: &[usize]) -> Vec<Vec<u8>> {
    let mut cluster = Cluster::new();
    cluster.controls[0].handle_entry(
        cluster.network.now,
        ShardId(0),
        &Entry { epoch: Epoch(9), ..first_entry(holders) },
    );
    let round = |_| {
        cluster.round();
        script(cluster.heartbeats.iter().map(|(from, to, bytes)| ((from + to * NODES) as u8, bytes.clone())))
    };
    (0..4).map(round).collect()
}
