//! Bad paths that the shape of the cluster, its size or a loss everywhere would hide.

use super::*;

/// Only neighbours in a line hear each other, so a packet may need every other node as a relay.
#[test]
fn hand_offs_go_along_a_line_of_nodes() {
    expect_chains_in_lines_of(&[4, 5, 8]);
}

#[test]
fn hand_offs_go_along_a_line_of_nine_nodes() {
    expect_chains_in_lines_of(&[9]);
}

#[test]
fn hand_offs_go_along_a_line_of_fourteen_nodes() {
    expect_chains_in_lines_of(&[14]);
}

#[test]
#[should_panic = "of 15 has"]
fn open_bug_hand_offs_go_along_a_line_of_fifteen_nodes() {
    expect_chains_in_lines_of(&[15]);
}

fn expect_chains_in_lines_of(lengths: &[usize]) {
    for &nodes in lengths {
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
            for process in world.nodes.iter().flat_map(|node| &node.process) {
                let me = process.member.node.index();
                let towards = |to: usize| (to, if to < me { me - 1 } else { me + 1 });
                let due = (0..nodes).filter(|to| to.abs_diff(me) > 1).map(towards);
                let detours = process.control.detours().iter().map(|(to, by)| (to.index(), by.node.index()));
                assert!(detours.eq(due), "node {me} of {nodes} has {:?}", process.control.detours());
            }
            world.run_for(SETTLES_WITHIN)?;
            world.faults.until = world.now;
            world.conclude_plain()
        });
    }
}

#[test]
fn a_node_whose_paths_are_dead_is_given_up_although_all_others_lose_much() {
    check(4, 12, |world| world.expect_given_up_under_loss(SECOND));
}

#[test]
fn a_dead_node_is_given_up_in_time_although_all_others_lose_much() {
    check(4, 12, |world| world.expect_given_up_under_loss(WORKED_ROUND_WITHIN));
}

impl World {
    fn expect_given_up_under_loss(&mut self, within: Nanos) -> Verdict {
        let loss = *[0.13, 0.2, 0.3].choose(&mut self.random).expect("there are some");
        self.network.path_faults.push(PathFault { loss, ..DEAD });
        self.run_for(2 * SECOND)?;
        self.network.path_faults.push(PathFault { from: Some(2), ..DEAD });
        self.run_for(within)?;
        let holders = self.etcd.contents.entries.iter().flatten().flat_map(Entry::holders);
        match holders.into_iter().any(|holder| holder.node == NodeId(2)) {
            true => broken(Promise::Recovery, format!("at a loss of {loss} a dead path is kept")),
            false => Ok(()),
        }
    }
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

/// Packets for its shards would go round in a circle.
#[test]
fn no_chain_of_relays_leads_to_a_node_that_all_have_lost() {
    check(6, 8, |world| {
        world.network.make_punctual(MILLISECOND / 10);
        world.end(0);
        let mut lost_for = 0;
        while lost_for < 100 {
            world.run_for(MILLISECOND)?;
            let controls = || world.nodes.iter().flat_map(|node| &node.process).map(|it| &it.control);
            let is_heard = controls().any(|it| it.health(NodeId(0)).is_some_and(|it| it.in_contact()));
            lost_for += usize::from(!is_heard);
            assert!(lost_for < 2 || controls().all(|it| it.detours().is_empty()), "after {lost_for} ms");
        }
        Ok(())
    });
}

/// A ping test would fit between two of its outages.
#[test]
fn a_node_whose_whole_port_flaps_is_given_up() {
    let rhythms = [(50, 300), (100, 1000), (20, 200), (60, 500)];
    rhythms.into_par_iter().zip(0..4u32).for_each(|((dead, period), seed)| {
        let mut world =
            World::for_bad_path(seed.into(), Overrides { nodes: Some(4), ..Overrides::default() });
        world.network.calm_down();
        (0..4).for_each(|node| world.start(node));
        world.run_for(3 * SECOND / 2).unwrap();
        let (from, to) = if seed % 2 == 0 { (Some(2), None) } else { (None, Some(2)) };
        for flap in 0..20_000 / period {
            world.suffer(&[PathFault { from, to, ..DEAD }], dead * MILLISECOND).unwrap();
            world.run_for((period - dead) * MILLISECOND).unwrap();
            let mut holders = world.etcd.contents.entries.iter().flatten().flat_map(Entry::holders);
            let is_kept = holders.any(|holder| holder.node == NodeId(2));
            assert!(
                flap * period < 10_000 || !is_kept,
                "dead for {dead} ms in {period}, it is kept after {flap} times"
            );
        }
        assert!(world.etcd.failovers.iter().all(|it| it.member.node == NodeId(2)));
    });
}
