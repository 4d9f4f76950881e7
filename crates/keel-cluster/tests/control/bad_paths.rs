//! What a node makes of its workers' reports on paths.

use keel_cluster::{Action, Command, PathCounts, PathReport, Readiness, Received, Sent};
use keel_state::testing::member;

use crate::cluster::Cluster;

/// Every node reports that every path has lost nine datagrams in ten.
fn storm(cluster: &mut Cluster) {
    storm_but_for(cluster, |_, _| false);
}

fn storm_but_for(cluster: &mut Cluster, is_spared: impl Fn(usize, usize) -> bool) {
    for report in 2..12 {
        for to in 0..cluster.nodes.len() {
            let path = |from| {
                let datagrams = if is_spared(from, to) { 100 } else { 10 } * report;
                let received =
                    Received { datagrams, expected: 100 * report, probe: report, ..Received::default() };
                PathCounts { peer: member(from), peer_worker: 0, sent: Sent::default(), received }
            };
            let paths = (0..cluster.nodes.len()).map(path).collect();
            let report = PathReport { read_up_to: cluster.now, paths, ..PathReport::default() };
            cluster.nodes[to].handle_path_report(cluster.now, &report);
        }
        cluster.run(20);
    }
}

#[test]
fn a_node_that_starts_after_a_storm_is_no_witness_against_the_others() {
    let mut cluster = Cluster::new(4, 2, 12);
    storm(&mut cluster);
    // It is no relay between the two that are watched here.
    cluster.broken = vec![[1, 4]];
    cluster.add_node();
    cluster.run(2000);
    assert!(cluster.nodes[0].health(member(4).node).is_some_and(|health| health.in_contact()));
    assert!(cluster.nodes[0].health(member(1).node).is_some_and(|health| health.in_contact()));
}

#[test]
fn a_node_that_joins_is_not_ready_until_its_workers_use_its_detours() {
    // With only two others, it could reach the holders of no shard, and would leave the routes for that reason.
    let mut cluster = Cluster::new(3, 2, 12);
    cluster.broken = vec![[1, 3]];
    cluster.add_node();
    cluster.run(2000);
    assert_eq!(cluster.nodes[3].readiness(), Readiness::Unsure);

    let detours = vec![(member(1).node, member(2))];
    cluster.nodes[3].handle_path_report(cluster.now, &PathReport { detours, ..PathReport::default() });
    assert_eq!(cluster.nodes[3].readiness(), Readiness::Ready);
}

/// A few paths always look sound, and would make witnesses and relays.
#[test]
fn a_large_network_that_is_congested_is_sent_no_pings_and_takes_no_detours() {
    let mut cluster = Cluster::new(24, 2, 48);
    storm_but_for(&mut cluster, |from, to| from % 6 == to % 6);
    let last_suspects = |node| {
        cluster.for_workers.iter().rev().find_map(|(it, action)| match action {
            Action::Worker(Command::Ping(suspects)) if *it == node => Some(suspects.len()),
            _ => None,
        })
    };
    assert!(cluster.nodes.iter().all(|node| node.bad_paths().len() == 20 && node.detours().is_empty()));
    assert_eq!((0..24).filter_map(last_suspects).sum::<usize>(), 0);
}

#[test]
fn probes_are_spread_for_a_while_after_a_stall_that_outlasts_a_long_timeout() {
    let spreads = |timeout, stall| {
        let mut cluster = Cluster::with_timeout(4, 2, 8, None, timeout);
        cluster.stalled.push(3);
        cluster.run(stall);
        cluster.stalled.clear();
        cluster.run(11_000);
        cluster.spreads.iter().filter(|(node, _)| *node == 0).map(|&(_, spread)| spread).collect::<Vec<_>>()
    };
    assert_eq!(spreads(150, 300), [3, 1]);
    assert_eq!([spreads(150, 100), spreads(150, 2000), spreads(25, 300)], [[0; 0]; 3]);
}
