//! Real TCP connections through a cluster of balancers, one of which is killed.

mod health;
mod host;
mod rig;
mod sleep;

use load_balancer::Dropped;
use rig::Rig;
use smoltcp::socket::tcp::State;

const CLIENTS: usize = 12;
const NONE: [usize; 0] = [];

/// Three shards, and a new client every 3 ms. Node 0 is killed after `millis`, in the midst of it all.
fn killed_after(millis: usize) -> Rig {
    let mut rig = Rig::new(3);
    for now in 0..millis {
        if now % 3 == 0 && rig.clients.len() < CLIENTS {
            rig.connect();
        }
        rig.run(1);
    }
    assert!(rig.clients.iter().all(|client| !client.has_its_echo()), "the kill comes too late");
    assert!(rig.kill() > 0, "nothing was in flight at {millis} ms");
    rig
}

#[test]
fn every_connection_survives_a_kill_at_any_moment() {
    for millis in 7..60 {
        let mut rig = killed_after(millis);
        rig.take_over();
        // One for each shard. They change the load, so that a choice which was lost is not made again by luck.
        (0..3).for_each(|_| rig.connect());
        assert_eq!(rig.stragglers(|client| client.has_its_echo()), NONE, "killed at {millis} ms");
        rig.clients.iter_mut().for_each(|client| client.socket().close());
        let closed = rig.stragglers(|client| client.socket().state() == State::TimeWait);
        assert_eq!(closed, NONE, "killed at {millis} ms");
    }
}

#[test]
fn without_its_state_every_connection_of_the_dead_node_breaks() {
    let mut rig = killed_after(59);
    rig.take_over_without_state();
    // Those whose address falls in shard 0.
    assert_eq!(rig.stragglers(|client| client.has_its_echo()), [1, 4, 7, 10]);
    assert!(rig.network.engines[1].drops().get(Dropped::NoConnection) > 0);
}

#[test]
fn the_successor_knows_which_backend_has_the_fewest() {
    let mut rig = Rig::new(1);
    for _ in 0..6 {
        rig.connect();
        assert_eq!(rig.stragglers(|client| client.has_its_echo()), NONE);
    }
    assert_eq!(rig.load(), [2, 2, 2]);
    rig.clients[1].socket().close();
    rig.clients[4].socket().abort();
    rig.run(50);
    assert_eq!(rig.load(), [2, 0, 2]);

    rig.kill();
    rig.take_over();
    (0..2).for_each(|_| rig.connect());
    assert_eq!(rig.stragglers(|client| client.has_its_echo()), NONE);
    assert_eq!(rig.load(), [2, 2, 2]);
}
