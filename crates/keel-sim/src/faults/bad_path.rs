//! A scenario of its own: one partial fault of the network, which lasts. Keel must stop using the bad paths soon, say
//! which they are, and leave things so until the fault has ended.

use keel_cluster::Readiness;
use rand::prelude::*;

use super::Remedy;
use crate::network::{PathFault, Port};
use crate::setup::Traffic;
use crate::world::{Event, World};
use crate::{MILLISECOND, Nanos, Overrides, Promise, SECOND, Situation, Verdict, broken};

/// For a path that loses everything, or everything large.
const WORKED_ROUND_WITHIN: Nanos = 300 * MILLISECOND;
/// For one that loses a share. With so little traffic, it takes this long to tell that from chance.
const LOSS_WORKED_ROUND_WITHIN: Nanos = 2 * SECOND;
/// Time for copies and planned moves, and then for more than two hold-downs in which nothing may change.
const SETTLES_WITHIN: Nanos = 4 * SECOND;
const WATCHED_FOR: Nanos = 10 * SECOND;

impl World {
    pub fn for_bad_path(seed: u64, overrides: Overrides) -> Self {
        let mut world = Self::new(seed, overrides, Traffic::Plain);
        (world.faults.until, world.faults.ambushes, world.setup.chaos) = (Nanos::MAX, false, false);
        world.network.calm_down();
        world
    }

    /// A fault on the paths to or from `node`: those of one other node, or of all.
    pub(super) fn draw_path_fault(&mut self, node: usize) -> PathFault {
        let nodes = self.nodes.len();
        let other = self.random.random::<bool>().then(|| (node + self.random.random_range(1..nodes)) % nodes);
        let (from, to) = if self.random.random() { (Some(node), other) } else { (other, Some(node)) };
        let whole = PathFault { from, to, port: Port::Workers, above: 0, loss: 1.0 };
        let (situation, fault) = match self.random.random_range(0..8) {
            0 => (Situation::OnePortLost, PathFault { port: Port::Heartbeats, ..whole }),
            1..=2 => (Situation::OnePortLost, PathFault { port: Port::Worker(0), ..whole }),
            3 => (Situation::WorkersCutOneWay, whole),
            4..=5 => (
                Situation::LargeDatagramsLost,
                PathFault { above: self.random.random_range(60..1500), ..whole },
            ),
            _ => (Situation::LossyPath, PathFault { loss: self.random.random_range(0.2..0.9), ..whole }),
        };
        self.reach(situation, fault);
        fault
    }

    pub fn run_bad_path(&mut self) -> Verdict {
        let node = self.random.random_range(0..self.nodes.len());
        let joins_late = self.random.random_ratio(1, 4);
        (0..self.nodes.len()).filter(|&it| it != node || !joins_late).for_each(|it| self.start(it));
        self.schedule(SECOND / 2, Event::Traffic);
        let delay = self.random.random_range(3 * SECOND..4 * SECOND);
        self.run_for(delay)?;

        let fault = self.draw_path_fault(node);
        self.network.path_faults.push(fault);
        self.start(node);
        // A node that joins must prove its paths first, and so may lose nothing at all.
        self.run_for(match joins_late {
            _ if fault.loss < 1.0 => LOSS_WORKED_ROUND_WITHIN,
            true => 0,
            false => WORKED_ROUND_WITHIN,
        })?;
        self.network.senders_on_bad_paths.clear();
        self.expect_bad_paths_unused(SETTLES_WITHIN)?;
        let settled = self.etcd.contents.entries.clone();
        self.expect_bad_paths_unused(WATCHED_FOR)?;
        if settled != self.etcd.contents.entries {
            return broken(Promise::Recovery, "the map still changes while a path is bad".to_owned());
        }
        self.expect_named(fault)?;
        self.faults.until = self.now;
        self.conclude_plain()?;

        self.later(0, Remedy::MendPath(fault));
        self.recover()?;
        self.coverage.add(Situation::SimulatedSeconds, self.now / SECOND);
        Ok(())
    }

    /// A node that does not offer itself still gets packets from careless routers, and may do with them what it can.
    fn expect_bad_paths_unused(&mut self, duration: Nanos) -> Verdict {
        for _ in 0..duration / (10 * MILLISECOND) {
            self.run_for(10 * MILLISECOND)?;
            let senders = std::mem::take(&mut self.network.senders_on_bad_paths);
            let mut senders = senders.into_iter().filter_map(|sender| self.process(sender));
            if let Some(sender) = senders.find(|it| it.control.readiness() == Readiness::Ready) {
                return broken(
                    Promise::Recovery,
                    format!("node {} still uses a bad path", sender.member.node),
                );
            }
        }
        Ok(())
    }

    /// Some path that the fault hits must be reported, and no other.
    fn expect_named(&self, fault: PathFault) -> Verdict {
        let processes = self.nodes.iter().flat_map(|node| &node.process);
        let named =
            processes.flat_map(|it| it.control.bad_paths().into_iter().map(|path| (path, it.member.node)));
        let named: Vec<_> = named.collect();
        let is_hit = named.iter().all(|(path, to)| fault.covers(path.from, *to, Some(path.to_worker)));
        match is_hit && named.is_empty() == (fault.port == Port::Heartbeats) {
            true => Ok(()),
            false => broken(Promise::Recovery, format!("these paths are reported as bad: {named:?}")),
        }
    }
}
