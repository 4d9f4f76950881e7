//! A scenario of its own: cuts that are not mended until the map has come to rest.
//!
//! Every other fault is over in a moment, and so hides nodes that would undo each other's rewrites for ever.

use keel_cluster::Duty;
use rand::prelude::*;

use super::Remedy;
use crate::setup::Traffic;
use crate::world::{Event, World};
use crate::{MILLISECOND, Nanos, Overrides, Promise, SECOND, Situation, Verdict, broken};

/// A map that has not changed for this long is at rest. It is over twice what the loser of a broken link waits.
const QUIET: Nanos = 3 * SECOND;
/// After the last fault: time for a restart, a probation, and a few slow copies one after another.
const PATIENCE: Nanos = 10 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Blow {
    Cut,
    Drain,
    Crash,
}

/// What is to be undone at the end.
#[derive(Default)]
struct Damage {
    links: Vec<(usize, usize)>,
    from_etcd: Vec<usize>,
    draining: Option<usize>,
    down: Option<usize>,
}

impl World {
    pub fn for_lasting_cuts(seed: u64, overrides: Overrides, traffic: Traffic) -> Self {
        let mut random = SmallRng::seed_from_u64(!seed);
        let (nodes, copies) = (random.random_range(3..=8), random.random_range(2..=3));
        let (nodes, copies) = (overrides.nodes.or(Some(nodes)), overrides.copies.or(Some(copies)));
        let mut world = Self::new(seed, Overrides { nodes, copies, ..overrides }, traffic);
        (world.faults.until, world.faults.ambushes) = (Nanos::MAX, false);
        world
    }

    pub fn run_lasting_cuts(&mut self) -> Verdict {
        let mut blows = vec![Blow::Cut; self.random.random_range(1..=3)];
        blows.extend([None, None, Some(Blow::Drain), Some(Blow::Crash)][self.random.random_range(0..4)]);
        blows.shuffle(&mut self.random);
        // No number of cuts may lose a flow, even with a crash.
        self.setup.chaos = false;

        (0..self.nodes.len()).for_each(|node| self.start(node));
        self.schedule(SECOND / 2, Event::Traffic);
        self.run_for(SECOND)?;
        let mut damage = Damage::default();
        for blow in blows {
            let delay = self.spread(MILLISECOND, SECOND);
            self.run_for(delay)?;
            self.deal(blow, &mut damage);
        }
        self.come_to_rest()?;
        self.check_relays_are_used()?;

        self.later(0, Remedy::Mend(damage.links, damage.from_etcd));
        damage.down.into_iter().for_each(|node| self.later(0, Remedy::Restart(node)));
        self.faults.until = self.now + SECOND;
        self.run_for(SECOND)?;
        damage.draining.into_iter().for_each(|node| self.tend(node));
        self.recover()?;
        self.coverage.add(Situation::SimulatedSeconds, self.now / SECOND);
        Ok(())
    }

    fn deal(&mut self, blow: Blow, damage: &mut Damage) {
        let nodes = self.nodes.len();
        // Faults that meet at one node are the hard ones.
        let hurt = damage.links.iter().flat_map(|&(from, to)| [from, to]).chain(damage.from_etcd.clone());
        let hurt = hurt.choose(&mut self.random).filter(|_| self.random.random());
        let node = hurt.unwrap_or_else(|| self.random.random_range(0..nodes));
        match blow {
            Blow::Cut if self.random.random_ratio(1, 3) => {
                self.note(format!("{node} is cut off from etcd"));
                self.etcd.cut_off.push(node);
                damage.from_etcd.push(node);
            }
            Blow::Cut => {
                let other = (node + self.random.random_range(1..nodes)) % nodes;
                let both = [(node, other), (other, node)];
                let links = &both[[0..1, 1..2, 0..2, 0..2][self.random.random_range(0..4)].clone()];
                self.reach(Situation::PairCut, links);
                self.network.cuts.extend(links);
                damage.links.extend(links);
            }
            Blow::Drain => {
                self.note(format!("{node} is to drain"));
                let registration = self.etcd.contents.registrations[node].clone().expect("it has started");
                self.register(registration.with_duty(Duty::Drain));
                damage.draining = Some(node);
            }
            Blow::Crash if self.random.random() => self.crash(node),
            Blow::Crash => {
                self.reach(Situation::Crash, node);
                self.end(node);
                damage.down = Some(node);
            }
        }
    }

    fn come_to_rest(&mut self) -> Verdict {
        let (give_up_at, mut changed_at) = (self.now + PATIENCE, self.now);
        while self.now < changed_at + QUIET {
            let before = self.etcd.contents.entries.clone();
            self.run_for(100 * MILLISECOND)?;
            if before != self.etcd.contents.entries {
                changed_at = self.now;
            }
            if changed_at > give_up_at {
                let (links, nodes) = (&self.network.cuts, &self.etcd.cut_off);
                let what = format!("the map never rests while {links:?} are cut, and {nodes:?} from etcd");
                return broken(Promise::Recovery, what);
            }
        }
        Ok(())
    }
}
