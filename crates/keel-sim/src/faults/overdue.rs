//! Faults that are no outage give an idle flow no more time (rule 9). Few of the usual runs last long enough to show that.

use keel_state::Side;

use crate::world::World;
use crate::{MILLISECOND, Overrides, SECOND, Verdict, play};

/// Strikes late in the timeout of some idle flows. Both ends of each then speak too late, and the judge sees what comes of it.
fn expect_flows_to_end_in_time(fault: impl Fn(&mut World) -> Verdict) {
    let scenario = |world: &mut World| {
        (0..world.nodes.len()).for_each(|node| world.start(node));
        world.wait_until_whole()?;
        world.run_for(2 * SECOND)?;
        let flows = Vec::from_iter((0..world.setup.subscribers).map(|it| world.converse(it, false, 7000)));
        for &flow in &flows {
            assert!(world.gets_through(flow, Side::Inside)?);
        }
        let due_at = world.now + world.setup.timeouts.udp;
        world.run_for(world.setup.timeouts.udp - 2 * SECOND)?;
        fault(world)?;
        world.run_for(due_at + SECOND + 100 * MILLISECOND - world.now)?;
        for side in [Side::Outside, Side::Inside] {
            flows.iter().for_each(|&flow| assert!(world.speak(flow, side).is_some()));
            world.run_for(100 * MILLISECOND)?;
        }
        Ok(())
    };
    for seed in 0..6 {
        let world = World::for_outages(seed, Overrides { nodes: Some(5), copies: Some(3), shards: Some(5) });
        play(world, scenario).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_failover_gives_no_flow_more_time() {
    expect_flows_to_end_in_time(|world| {
        world.end(0);
        Ok(())
    });
}

#[test]
fn two_dead_nodes_let_no_far_end_in_late() {
    expect_flows_to_end_in_time(|world| {
        (0..2).for_each(|node| world.end(node));
        Ok(())
    });
}

#[test]
fn breaks_of_under_a_second_in_all_give_no_flow_more_time() {
    expect_flows_to_end_in_time(|world| {
        (0..2).try_for_each(|_| {
            world.take_routers((0..world.nodes.len()).collect(), 275 * MILLISECOND);
            world.run_for(400 * MILLISECOND)
        })
    });
}
