//! One cause among 48 nodes gives one warning, which names the nodes at fault and no others.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use keel_cluster::{BadPath, Health, PathFault};
use keel_state::testing::{first_entry, member};

use super::tests::answer;
use super::*;
use crate::admin::{NodeView, Queue};

const NODES: usize = 48;
const LOSS: PathFault = PathFault::Loss(0.05);

/// The summary of a healthy cluster in zones of `zone` nodes, after `change` has been given each node and its number.
fn summary(zone: usize, change: impl Fn(usize, &mut NodeStatus)) -> Summary {
    let status = |n| {
        let mut status = answer(NodeView::among(n, NODES));
        let view = &mut status.view;
        (0..).zip(&mut view.members).for_each(|(n, node)| node.zone = Some(format!("z{}", n / zone)));
        view.me = view.members[n].clone();
        change(n, &mut status);
        status
    };
    let answers: Vec<_> = (0..NODES).map(status).collect();
    Summary::new(answers[0].view.map.len(), &answers[0].view.members, &answers)
}

/// `fault` is given the sender and the receiver of each path.
fn with_paths(zone: usize, fault: impl Fn(usize, usize) -> Option<PathFault>) -> Summary {
    summary(zone, |to, status| {
        let path = |from| {
            let fault = fault(from, to)?;
            Some(BadPath { from: member(from).node, from_worker: 0, to_worker: 0, fault, relay: None })
        };
        status.view.bad_paths = (0..NODES).filter(|&from| from != to).filter_map(path).collect();
    })
}

/// There are as many warnings as `beginnings`, and `in_full` before they are folded.
#[track_caller]
fn assert_warns(summary: &Summary, beginnings: &[&str], in_full: usize) {
    let found = &summary.warnings;
    assert_eq!((found.len(), summary.warnings_in_full.len()), (beginnings.len(), in_full), "{found:#?}");
    for (warning, beginning) in found.iter().zip(beginnings) {
        assert!(warning.starts_with(beginning) && warning.len() < 450, "{warning}");
    }
}

#[test]
fn a_lossy_node() {
    let warning = "47 bad paths have n7 in common: datagrams from n0, n1, n2 and 44 more to n7 are lost at a rate \
        of 5.0%; for 47 no better way exists, so packets may be lost; check the links between n7 and the rest";
    assert_warns(&with_paths(8, |_, to| (to == 7).then_some(LOSS)), &[warning], 47);
    let warning = "47 bad paths have n7 in common: datagrams from n7 to n0, n1, n2 and 44 more are lost";
    assert_warns(&with_paths(8, |from, _| (from == 7).then_some(LOSS)), &[warning], 47);
    let both_ways = with_paths(8, |from, to| (from == 7 || to == 7).then_some(LOSS));
    assert_warns(&both_ways, &["94 bad paths have n7 in common"], 94);
    let seen_by_few = with_paths(8, |from, to| (from == 7 && to < 4).then_some(LOSS));
    assert_warns(&seen_by_few, &["4 bad paths have n7 in common"], 4);
}

#[test]
fn a_lossy_node_that_has_given_up_on_its_other_peers_too() {
    let summary = summary(8, |n, status| {
        if n == 7 {
            let path =
                |n| BadPath { from: member(n).node, from_worker: 0, to_worker: 0, fault: LOSS, relay: None };
            status.view.bad_paths = (8..NODES).map(path).collect();
            status.view.health.values_mut().for_each(|health| *health = Health::Failed);
        }
    });
    assert_warns(&summary, &["40 bad paths have n7 in common"], 47);
}

#[test]
fn other_causes_are_not_hidden_behind_a_lossy_node() {
    let summary = with_paths(8, |from, to| match (from, to) {
        (_, 7) => Some(LOSS),
        (20, _) => Some(PathFault::LargeDatagrams),
        (30, 31) => Some(PathFault::Silent),
        _ => None,
    });
    let warnings = [
        "47 bad paths have n20 in common: datagrams from n20 to n0, n1, n2 and 44 more are lost if they are large",
        "46 bad paths have n7 in common",
        "datagrams from n30 to n31 (UDP port 7401 to 7401) are all lost",
    ];
    assert_warns(&summary, &warnings, 94);
}

#[test]
fn a_zone_behind_a_bad_link() {
    let between_first_and_rest =
        |zone| with_paths(zone, |from, to| ((from < zone) != (to < zone)).then_some(LOSS));
    let warning = "640 bad paths have n0, n1, n2, n3, n4, n5, n6, n7 (all in zone z0) in common";
    assert_warns(&between_first_and_rest(8), &[warning], 640);
    assert_warns(&between_first_and_rest(24), &["1152 paths between zones z0 and z1 are bad"], 1152);
}

#[test]
fn no_node_is_blamed_for_a_network_that_is_bad_everywhere() {
    let everywhere = with_paths(8, |_, _| Some(PathFault::LargeDatagrams));
    let warning =
        "2256 paths among n0, n1, n2 and 45 more are bad, and no node stands out: datagrams are lost if";
    assert_warns(&everywhere, &[warning], 2256);
    // One path in 200 to one in 5, at random.
    for one_in in [200, 100, 70, 40, 20, 5] {
        let hash = |path| BuildHasherDefault::<DefaultHasher>::default().hash_one((path, one_in));
        let found = with_paths(8, |from, to| (hash((from, to)) % one_in == 0).then_some(LOSS)).warnings;
        assert!(matches!(&found[..], [only] if only.contains("no node stands out")), "{found:#?}");
    }
}

#[test]
fn a_node_whose_heartbeats_do_not_pass() {
    let summary = summary(8, |n, status| {
        status.view.health.extend((n != 7).then_some((member(7).node, Health::Failed)));
    });
    assert_warns(&summary, &["heartbeats do not pass between n7 and n0, n1, n2 and 44 more, so"], 47);
}

#[test]
fn the_same_from_every_node() {
    let summary = summary(8, |n, status| {
        status.view.reaches_etcd = false;
        status.function.troubles = vec!["the collector is down".to_owned()];
        status.view.slow_round = Some(Duration::from_millis(if n == 9 { 240 } else { 150 }));
        status.recent_drops = vec![(Queue::Wire, if n == 7 { 9000 } else { 5 }), (Queue::Strangers, 1)];
    });
    let warnings = [
        "etcd is out of reach of n0, n1, n2 and 45 more, so",
        "on n0, n1, n2 and 45 more, the collector is down",
        "a worker on n9 is slow, and took 240 ms",
        "in the last 10 s the kernel of n7 dropped 9000 packets",
    ];
    assert_warns(&summary, &warnings, 2 + 2 * NODES);
    assert!(summary.warnings[3].ends_with("The same goes for n0, n1, n2 and 44 more"));
    assert!(
        summary.warnings_in_full[0].contains("n9, n10, n11") && summary.warnings_in_full[0].contains("n47")
    );
}

#[test]
fn copies_that_differ_from_one_owner() {
    let summary = summary(1, |n, status| {
        status.view.map = (0..6).map(|shard| Some(first_entry(&[7, shard]))).collect();
        status.differing.extend((n < 6).then_some(ShardId(n as u16)));
    });
    let warning = "the copies of 6 shards on n0, n1, n2, n3, n4, n5 differ from their owners' on n7;";
    assert_warns(&summary, &[warning], 6);
}

#[test]
fn a_zone_with_etcds_majority_is_named() {
    let told = |zone, hosts: [usize; 3]| {
        let Summary { warnings, notes, .. } = summary(zone, |_, status| {
            status.etcd_members = hosts.map(|n| (format!("n{n}"), crate::admin::EtcdRole::Voter)).into();
        });
        let names_it = |text: &String| text.starts_with("zone z1 has etcd's majority, 2 of its 3 members");
        [warnings.iter().any(names_it), notes.iter().any(names_it), warnings.is_empty()]
    };
    assert_eq!(told(16, [0, 16, 32]), [false, false, true]);
    assert_eq!(told(16, [0, 16, 17]), [true, false, false]);
    assert_eq!(told(24, [0, 24, 25]), [false, true, true]);
}
