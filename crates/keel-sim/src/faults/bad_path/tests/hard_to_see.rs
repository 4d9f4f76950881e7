//! Bad paths that the shape of the cluster, its size or a loss everywhere would hide.

use super::*;

/// Only neighbours in a line hear each other, so a packet may need every other node as a relay.
#[test]
fn hand_offs_go_along_a_line_of_nodes() {
    for nodes in [4, 5, 8] {
        check(nodes, 4, |world| {
            let nodes = world.nodes.len();
            let pairs = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
            for (from, to) in pairs.filter(|&(from, to)| from.abs_diff(to) > 1) {
                world.network.path_faults.extend(
                    [Port::Workers, Port::Heartbeats]
                        .map(|port| PathFault { port, ..between(from, to, 1.0) }),
                );
            }
            world.run_for(WORKED_ROUND_WITHIN)?;
            let is_chained = |world: &World| {
                let mut processes = world.nodes.iter().flat_map(|node| &node.process);
                processes.all(|it| it.control.detours().len() >= nodes - 3)
            };
            assert!(is_chained(world), "some node among {nodes} has no way to another");
            world.run_for(SETTLES_WITHIN)?;
            world.faults.until = world.now;
            world.conclude_plain()
        });
    }
}

#[test]
fn a_node_whose_paths_are_dead_is_given_up_although_all_others_lose_much() {
    check(4, 12, |world| {
        let loss = *[0.13, 0.2, 0.3].choose(&mut world.random).expect("there are some");
        world.network.path_faults.push(PathFault { loss, ..DEAD });
        world.run_for(2 * SECOND)?;
        world.network.path_faults.push(PathFault { from: Some(2), ..DEAD });
        world.run_for(SECOND)?;
        let holders = world.etcd.contents.entries.iter().flatten().flat_map(Entry::holders);
        match holders.into_iter().any(|holder| holder.node == NodeId(2)) {
            true => broken(Promise::Recovery, format!("at a loss of {loss} a dead path is kept")),
            false => Ok(()),
        }
    });
}

/// Few of the simulator's datagrams are large, so this goes by the detours and not by what is lost.
#[test]
fn one_narrow_path_is_worked_round_in_time_among_48_nodes() {
    check(48, 2, |world| {
        let ends = [(3, 40), (17, 5), (30, 31), (47, 20)];
        world
            .network
            .path_faults
            .extend(ends.map(|(from, to)| PathFault { above: 1400, ..between(from, to, 1.0) }));
        world.run_for(WORKED_ROUND_WITHIN)?;
        for (from, to) in ends {
            let detours = world.nodes[from].process.as_ref().expect("it has started").control.detours();
            assert!(detours.iter().any(|(node, _)| node.index() == to), "{from} has no detour to {to}");
        }
        Ok(())
    });
}
