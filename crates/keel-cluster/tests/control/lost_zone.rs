//! A third of the nodes die, and the rest write through their outboxes to an etcd that makes one transaction at a time.

use std::collections::VecDeque;

use keel_cluster::{Leadership, Outbox, Write};
use keel_state::Entry;

use crate::cluster::Cluster;

/// Three of five members survive.
const MEMBERS: usize = 3;
const TRANSACTIONS_IN_MS: usize = 2;

/// When the members miss a leader that has died, and when they have another, in milliseconds. Both are later than usual.
const ELECTION: [u64; 2] = [50, 70];

/// Returns how many milliseconds the takeover took, and how many transactions etcd made.
fn lose_a_zone(nodes: usize, has_election: bool) -> (u64, usize) {
    let mut cluster = Cluster::in_zones(nodes, 2, 6 * nodes, Some(3));
    cluster.put_out_of_step(nodes);
    cluster.run(200);
    cluster.dead = (0..nodes).step_by(3).collect();
    // So that no shard is protected again, which takes another write when it is no longer urgent.
    cluster.slow_to_fill = (0..nodes).collect();
    let mut outboxes: Vec<_> = (0..nodes).map(|_| Outbox::default()).collect();
    let (mut log, mut transactions) = (VecDeque::<(usize, Write)>::new(), 0);
    let is_over = |&ms: &u64| {
        cluster.proposed = Some(Vec::new());
        cluster.run(1);
        let phase = if has_election { ELECTION.partition_point(|&at| at <= ms) } else { 2 };
        let (term, leader) = [(1, 1), (1, 0), (2, 2)][phase];
        for (node, proposal) in cluster.proposed.replace(Vec::new()).unwrap() {
            for member in outboxes[node].submit(cluster.now, proposal, 0..MEMBERS) {
                let writes =
                    outboxes[node].handle_leadership(cluster.now, member, Some(Leadership { term, leader }));
                // What is passed on to the dead leader is lost.
                log.extend(writes.into_iter().filter(|_| phase > 0).map(|write| (node, write)));
            }
        }
        for (node, write) in log.drain(..log.len().min(if phase == 2 { TRANSACTIONS_IN_MS } else { 0 })) {
            cluster.swap((*write.proposal).clone());
            outboxes[node].handle_end(&write, true);
            transactions += 1;
        }
        let mut holders = cluster.map.iter().flatten().flat_map(Entry::holders);
        holders.all(|holder| holder.node.index() % 3 != 0)
    };
    let took = (1..1000).find(is_over).expect("the takeover never ends");
    (took, transactions + log.len())
}

#[test]
fn transactions_grow_only_with_the_shards_that_move() {
    for (nodes, has_election) in [(24, false), (24, true), (48, false), (48, true), (96, true)] {
        let (took, transactions) = lose_a_zone(nodes, has_election);
        let (moved, what) = (4 * nodes, format!("{nodes} nodes, election {has_election}"));
        println!("{what}: {took} ms, {transactions} transactions");
        assert!(transactions <= 8 + moved / 16, "{what}: {transactions} transactions");
        assert!(took <= 120, "{what}: {took} ms");
    }
}
