//! Nodes that have lost their routers.

use std::collections::BTreeSet;

use keel_cluster::Routers::{Awaited, Lost, Up};
use keel_cluster::{Action, Command, Duty, RouterLoss, Routers};
use keel_state::Entry;
use keel_state::testing::member;

use crate::cluster::{Cluster, registration};

#[test]
fn they_take_the_copies_of_a_node_that_drains() {
    for unrouted in [1..2, 0..3] {
        let mut cluster = Cluster::new(3, 2, 12);
        cluster.nodes[unrouted.clone()].iter_mut().for_each(|node| node.set_routers(Routers::Lost));
        cluster.register(&registration(2).with_duty(Duty::Drain));
        cluster.run(3000);
        assert!(cluster.map.iter().flatten().all(|entry| !entry.is_holder(member(2))), "{unrouted:?}");
    }
}

#[test]
fn so_does_a_drained_node_for_one_that_is_about_to_stop() {
    for zones in [None, Some(2), Some(3)] {
        for [drained, leaving] in [[2, 0], [2, 1], [1, 0]] {
            let mut cluster = Cluster::in_zones(3, 2, 12, zones);
            for (node, duty) in [(drained, Duty::Drain), (leaving, Duty::Leave)] {
                cluster.register(&cluster.registration(node).with_duty(duty));
                cluster.run(3000);
                assert!(
                    cluster.map.iter().flatten().all(|entry| !entry.lists(member(node))),
                    "{zones:?}, {node}"
                );
            }
            assert!(cluster.failovers.is_empty());
        }
    }
}

/// A copy takes seconds in a real cluster, and the shard's packets would be lost for as long.
#[test]
fn they_hand_every_shard_to_its_backup_before_any_copy_is_made() {
    for (nodes, copies) in [(3, 2), (4, 2), (6, 2), (5, 3)] {
        let case = format!("{nodes} nodes, {copies} copies");
        let mut cluster = Cluster::new(nodes, copies, 24);
        let before = cluster.map.clone();
        let is_its_own = |entry: &&Entry| entry.owner == member(1);
        assert!(before.iter().flatten().filter(is_its_own).count() > 2, "{case}");
        cluster.nodes[1].set_routers(Routers::Lost);
        for _ in 0..100 {
            cluster.run(1);
            let mut kept = cluster.map.iter().flatten().filter(is_its_own);
            assert!(kept.all(|entry| entry.holders().count() == copies), "it makes a copy first: {case}");
        }
        assert_eq!(cluster.map.iter().flatten().filter(is_its_own).count(), 0, "{case}");

        cluster.run(2000);
        assert!(cluster.map.iter().flatten().all(|entry| !entry.is_holder(member(1))), "{case}");
        cluster.nodes[1].set_routers(Routers::Up);
        cluster.run(3000);
        assert!(cluster.nodes.iter().all(|node| node.misplaced(cluster.now) == 0), "misplaced: {case}");
    }
}

#[test]
fn the_handover_waits_for_no_newcomer_and_no_copy() {
    for millis in (0..1500).step_by(100) {
        let mut cluster = Cluster::new(3, 2, 24);
        cluster.slow_to_fill.push(3);
        cluster.add_node();
        cluster.run(millis);
        cluster.nodes[1].set_routers(Routers::Lost);
        cluster.run(25);
        let owners: Vec<_> = cluster.map.iter().flatten().map(|entry| entry.owner).collect();
        assert!(
            !owners.contains(&member(1)) && !owners.contains(&member(3)),
            "{millis} ms after a node started"
        );
    }
}

#[test]
fn a_shard_whose_only_backup_is_filling_forwards_in_time_from_a_node_without_routers() {
    let mut cluster = Cluster::new(3, 2, 24);
    cluster.slow_to_fill.push(2);
    cluster.dead.push(0);
    cluster.run(1000);
    cluster.nodes[1].set_routers(Routers::Lost);
    cluster.run(130);
    assert!(cluster.map.iter().flatten().any(|entry| entry.owner == member(1)), "no shard has to stay");
    assert_eq!(cluster.ways_out(2), [Some(2); 24]);
}

#[test]
fn packets_leave_only_by_peers_that_have_routers_and_only_while_the_owner_has_none() {
    let mut cluster = Cluster::new(4, 2, 24);
    // No shard can move.
    cluster.unanswered = Some(0);
    let usual = cluster.ways_out(0);
    let mut ways_of_node_1 = |routers: [Routers; 4]| {
        cluster.nodes.iter_mut().zip(routers).for_each(|(node, routers)| node.set_routers(routers));
        cluster.run(25);
        let ways = cluster.ways_out(0).into_iter().zip(&usual).filter(|(_, usual)| **usual == Some(1));
        Vec::from_iter(ways.map(|(way, _)| way.unwrap()).collect::<BTreeSet<_>>())
    };
    assert_eq!(ways_of_node_1([Up, Lost, Up, Up]), [0, 2, 3]);
    assert_eq!(ways_of_node_1([Lost, Lost, Awaited, Up]), [3]);
    assert_eq!(ways_of_node_1([Lost; 4]), [1]);
    assert_eq!(ways_of_node_1([Up, Lost, Lost, Lost]), [0]);
    assert_eq!(ways_of_node_1([Up, Awaited, Up, Up]), [0, 2, 3]);
    assert_eq!(ways_of_node_1([Awaited; 4]), [1]);
    assert_eq!(ways_of_node_1([Up; 4]), [1]);
}

/// It waits seconds for its routers, as after a start, and they may never answer.
#[test]
fn a_node_that_was_withdrawn_for_a_moment_keeps_its_shards_and_forwards_without_its_routers() {
    let mut cluster = Cluster::new(3, 2, 24);
    let before = cluster.map.clone();
    cluster.broken = vec![[0, 1], [0, 2], [1, 2]];
    cluster.run(40);
    assert!(cluster.withdrew.contains(&1));
    cluster.broken.clear();
    cluster.nodes[1].set_routers(Awaited);
    cluster.run(100);
    assert!(
        cluster.ways_out(0).iter().all(|way| matches!(way, Some(0 | 2))),
        "packets go into the dead link"
    );
    cluster.run(200);
    assert_eq!(cluster.map, before);
}

/// A verdict would race the packets of its flow that go whole, and so by an exit.
#[test]
fn nothing_is_parked_for_an_owner_without_routers() {
    let mut cluster = Cluster::new(3, 2, 24);
    let mut is_parked_for = |routers| {
        cluster.nodes[1].set_routers(routers);
        cluster.run(25);
        let owners = cluster.for_workers.iter().rev().find_map(|told| match told {
            (0, Action::Worker(Command::ParkFor(owners))) => Some(owners),
            _ => None,
        });
        [1, 2].map(|node| owners.unwrap().contains(&member(node).node))
    };
    for routers in [Lost, Awaited] {
        assert_eq!([Up, routers, Up].map(&mut is_parked_for), [[true, true], [false, true], [true, true]]);
    }
}

/// Node 2 relays the log and the hand-offs between the other two, but nothing that node 1 has released.
#[test]
#[should_panic = "took a wire without routers"]
fn open_bug_packets_leave_by_a_peer_that_only_a_relay_reaches() {
    let mut cluster = Cluster::new(3, 2, 24);
    cluster.unanswered = Some(0);
    cluster.broken = vec![[0, 1]];
    cluster.nodes[1..].iter_mut().for_each(|node| node.set_routers(Lost));
    cluster.run(1000);
    let ways = Vec::from_iter(cluster.ways_out(0).into_iter().map(Option::unwrap));
    assert_eq!(ways, [0; 24], "some took a wire without routers");
}

#[test]
fn nothing_moves_when_all_lose_their_routers_at_about_the_same_time() {
    let mut cluster = Cluster::new(4, 2, 24);
    let owners =
        |cluster: &Cluster| cluster.map.iter().flatten().map(|entry| entry.owner).collect::<Vec<_>>();
    let before = owners(&cluster);
    for routers in [Routers::Awaited, Routers::Lost] {
        for node in 0..4 {
            cluster.nodes[node].set_routers(routers);
            cluster.run(15);
        }
    }
    assert_eq!(owners(&cluster), before);
}

#[test]
fn a_link_is_compared_with_those_of_the_better_half() {
    let mut cluster = Cluster::new(4, 2, 12);
    let mut usual = |losses: [u8; 4], third: Routers| {
        let losses = losses.map(|all| RouterLoss { routers: 0, all, latest: 0 });
        cluster.nodes.iter_mut().zip(losses).for_each(|(node, loss)| node.set_router_loss(loss));
        cluster.nodes[2].set_routers(third);
        cluster.run(20);
        cluster.nodes[0].usual_router_loss(cluster.now).map(|usual| usual.all)
    };
    assert_eq!(usual([200, 200, 1, 0], Routers::Up), Some(1));
    assert_eq!(usual([200, 200, 150, 0], Routers::Up), Some(150));
    assert_eq!(usual([200, 200, 0, 0], Routers::Lost), Some(200));
}

#[test]
fn the_latest_loss_has_a_better_half_of_its_own() {
    let mut cluster = Cluster::new(4, 2, 12);
    for (node, (all, latest)) in cluster.nodes.iter_mut().zip([(0, 0), (20, 20), (30, 1), (40, 15)]) {
        node.set_router_loss(RouterLoss { routers: 0, all, latest });
    }
    cluster.run(20);
    assert_eq!(
        cluster.nodes[0].usual_router_loss(cluster.now),
        Some(RouterLoss { routers: 0, all: 30, latest: 15 })
    );
}

#[test]
fn a_links_traffic_is_compared_with_the_lower_median_of_those_in_the_routes() {
    let mut cluster = Cluster::new(4, 2, 12);
    let traffic = [[9; 4], [1, 5, 5, 5], [2, 4, 0, 6], [3, 6, 7, 4]];
    cluster.nodes.iter_mut().zip(traffic).for_each(|(node, traffic)| node.set_router_traffic(traffic));
    for (third, usual) in [(Routers::Up, [2, 5, 5, 5]), (Routers::Lost, [1, 5, 5, 4])] {
        cluster.nodes[2].set_routers(third);
        cluster.run(20);
        assert_eq!(cluster.nodes[0].usual_router_traffic(cluster.now), Some(usual));
    }
}
