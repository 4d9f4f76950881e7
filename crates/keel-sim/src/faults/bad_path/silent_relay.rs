//! The ping test must not blame a suspect for the silence of its relay, nor for a stall that the timers ride out.

use super::*;

const DEAD: PathFault = PathFault { from: Some(0), to: None, port: Port::Workers, above: 0, loss: 1.0 };

/// Node 0's paths have had a fault, which has ended. Nodes 2 and 3 go by way of node 1, and have just begun a test.
fn testing_node_0(seed: u64) -> World {
    let overrides = Overrides { nodes: Some(4), copies: Some(2), shards: Some(12) };
    let mut world = World::for_bad_path(seed, overrides);
    let control = &mut world.setup.control;
    (control.min_timeout, control.max_timeout) = [std::time::Duration::from_millis(150); 2].into();
    world.network.make_punctual(MILLISECOND / 10);
    (0..4).for_each(|node| world.start(node));
    world.run_for(2 * SECOND).unwrap();
    let knows = |world: &World, node: usize, relay| {
        let process = world.nodes[node].process.as_ref().expect("it runs");
        process.control.bad_paths().iter().any(|it| it.from == NodeId(0) && it.relay == Some(NodeId(relay)))
    };
    world.network.path_faults = vec![PathFault { to: Some(1), loss: 0.03, ..DEAD }];
    while !knows(&world, 1, 2) && !knows(&world, 1, 3) {
        world.run_for(MILLISECOND).unwrap();
    }
    world.network.path_faults = [2, 3].map(|to| PathFault { to: Some(to), ..DEAD }).into();
    while !(knows(&world, 2, 1) && knows(&world, 3, 1)) {
        world.run_for(MILLISECOND).unwrap();
    }
    world.network.path_faults.clear();
    world.run_for(30 * MILLISECOND).unwrap();
    world
}

#[test]
fn a_relay_that_crashes_during_a_ping_test_is_replaced_in_time() {
    let time = |seed| {
        let mut world = testing_node_0(seed);
        let (relay, began) = (world.nodes[1].process.as_ref().expect("it runs").member, world.now);
        world.end(1);
        while world.etcd.contents.entries.iter().flatten().any(|entry| entry.is_holder(relay)) {
            assert!(world.now < began + 30 * SECOND);
            world.run_for(MILLISECOND).unwrap();
        }
        (world.now - began) / MILLISECOND
    };
    let times: Vec<_> = (0..8).map(time).collect();
    assert!(times.iter().all(|&it| it * MILLISECOND <= WORKED_ROUND_WITHIN), "it took {times:?} ms");
}

#[test]
fn a_short_stall_during_a_ping_test_evicts_nobody() {
    let evicts = |&(seed, node): &(u64, usize)| {
        let mut world = testing_node_0(seed);
        let before = world.etcd.contents.entries.clone();
        world.pause_for(node, Situation::Pause, 90 * MILLISECOND);
        world.run_for(SECOND).unwrap();
        before != world.etcd.contents.entries
    };
    let evictions: Vec<_> = (0..8).flat_map(|seed| [(seed, 0), (seed, 1)]).filter(evicts).collect();
    assert!(evictions.is_empty(), "with these seeds and stalled nodes: {evictions:?}");
}

/// Its heartbeats go on, and say that its workers keep up.
#[test]
fn a_relay_whose_own_paths_die_during_a_ping_test_is_the_only_node_given_up() {
    let blames_suspect = |&(seed, is_inbound): &(u64, bool)| {
        let mut world = testing_node_0(seed);
        let (from, to) = if is_inbound { (None, Some(1)) } else { (Some(1), None) };
        world.network.path_faults.push(PathFault { from, to, ..DEAD });
        world.run_for(SECOND).unwrap();
        world.etcd.failovers.iter().any(|failover| failover.member.node != NodeId(1))
    };
    let blamed: Vec<_> =
        (0..8).flat_map(|seed| [(seed, false), (seed, true)]).filter(blames_suspect).collect();
    assert!(blamed.is_empty(), "with these seeds and directions: {blamed:?}");
}
