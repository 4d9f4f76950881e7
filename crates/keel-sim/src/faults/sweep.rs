//! A sweep in a resolver's name goes on while one owner after another crashes.
//!
//! Under each owner the sweep must prolong no query, and a slow stream from another port of that server must go on.

use std::net::{Ipv4Addr, SocketAddrV4};

use keel_functions::Flow;
use keel_state::{ShardId, Side, Slot};
use rand::prelude::*;
use rayon::prelude::*;

use crate::mixed::{Letter, SERVER};
use crate::setup::{FIRST_EXTERNAL, FIRST_SUBSCRIBER, SWEPT_PORTS, Setup};
use crate::world::World;
use crate::{MILLISECOND, Promise, SECOND, Verdict, broken, play};

/// A query is sent in each, and the timeout is twenty of them.
const STEP: u64 = 100 * MILLISECOND;
/// So many ports rest at a time. Sleepers end all together, and theirs are no sign of the sweep.
const RESTING: usize = 3;
const LISTENER: SocketAddrV4 = SocketAddrV4::new(FIRST_SUBSCRIBER, 999);
const STREAMER: SocketAddrV4 = SocketAddrV4::new(*SERVER.ip(), 5004);

impl World {
    /// The owner's records that keep a port from others. That of a flow which sleeps lets no sweep in, and goes to any who needs it.
    fn holders_of_ports(&self) -> Vec<Flow> {
        let owner = self.etcd.contents.entries[0].as_ref().and_then(|entry| self.process(entry.owner));
        let stores = owner.and_then(|owner| owner.store(ShardId(0))).into_iter();
        let records = Vec::from_iter(stores.flat_map(|it| it.records_from(Slot(0))).map(|(_, it)| *it));
        let sleeps =
            |port: &Flow| records.iter().any(|it| it.is_asleep() && it.external() == port.external());
        records.iter().copied().filter(|it| it.holds_port() && !sleeps(it)).collect()
    }

    fn send_datagram(&mut self, side: Side, source: SocketAddrV4, destination: SocketAddrV4) {
        self.mail(side, Letter::new(source, destination, None), None);
    }

    fn run_sweep(&mut self) -> Verdict {
        (0..self.nodes.len()).for_each(|node| self.start(node));
        self.wait_until_whole()?;
        self.run_for(SECOND)?;
        self.send_datagram(Side::Inside, LISTENER, STREAMER);
        self.run_for(STEP)?;
        let stream = self.holders_of_ports()[0].external();
        let (mut crashed, mut crashes, mut most) = (None, 0, 0);
        for step in 0..400 {
            if step % 5 == 0 {
                self.send_datagram(Side::Outside, STREAMER, stream);
            }
            if step >= 40 {
                let subscriber = Ipv4Addr::from_bits(FIRST_SUBSCRIBER.to_bits() + 1 + u32::from(step % 200));
                self.send_datagram(Side::Inside, SocketAddrV4::new(subscriber, 1000 + step), SERVER);
                for port in (0..SWEPT_PORTS).filter(|port| port % 8 == step % 8) {
                    let target = SocketAddrV4::new(FIRST_EXTERNAL, u16::MAX - port);
                    self.send_datagram(Side::Outside, SERVER, target);
                }
            }
            if step >= 60 + 40 * crashes && self.is_whole() {
                crashes += 1;
                let entry = self.etcd.contents.entries[0].as_ref().expect("there is a map");
                self.end(*crashed.insert(entry.owner.node.index()));
            } else if let Some(node) = crashed.take_if(|_| self.random.random_ratio(1, 4)) {
                self.start(node);
            }
            self.run_for(STEP)?;
            let (resting, open): (Vec<_>, Vec<_>) =
                self.holders_of_ports().into_iter().partition(Flow::is_resting);
            most = most.max(open.len() + RESTING);
            if resting.len() > 20 + RESTING {
                return broken(Promise::Recovery, format!("{} ports rest", resting.len()));
            }
        }
        assert!(crashes >= 8, "the owner has crashed only {crashes} times");
        // Queries alone take 23 ports, and some more while a new owner's clock makes up for the takeover.
        assert!(most >= 20, "hardly any query has got through: {most}");
        if 4 * most > usize::from(SWEPT_PORTS) {
            return broken(Promise::Recovery, format!("{most} of {SWEPT_PORTS} ports were taken"));
        }
        let is_stream = |it: &Flow| it.inside() == LISTENER && it.external() == stream && !it.is_resting();
        if !self.holders_of_ports().iter().any(is_stream) {
            return broken(Promise::Survival, "the stream has been ended".to_owned());
        }
        crashed.into_iter().for_each(|node| self.start(node));
        self.recover()
    }
}

#[test]
fn every_new_owner_holds_a_sweep_back_and_keeps_the_stream_that_ran_before_it() {
    (0..8).into_par_iter().for_each(|seed| {
        let mut random = SmallRng::seed_from_u64(seed);
        let setup = Setup::for_sweep(&mut random);
        let mut world = World::with_setup(random, setup);
        world.faults.until = 0;
        world.network.make_punctual(MILLISECOND / 10);
        play(world, World::run_sweep).unwrap_or_else(|violation| panic!("with seed {seed}, {violation}"));
    });
}
