//! What an operator does on purpose, while the faults go on: drains nodes, and then stops them or takes them back.

use keel_cluster::{Duty, Registration};
use rand::prelude::*;

use crate::world::{Event, World};
use crate::{MILLISECOND, SECOND, Situation};

impl World {
    /// Takes the next step with this node: begins to drain it, or looks at how that is going.
    pub fn tend(&mut self, node: usize) {
        let registration = self.etcd.contents.registrations[node].clone();
        let (Some(registration), true) = (registration, self.etcd.down == 0 && !self.faults.is_restoring())
        else {
            return self.schedule(50 * MILLISECOND, Event::Upkeep(node));
        };
        let is_over = self.now >= self.faults.until;
        let is_drained =
            self.process(registration.member).is_some_and(|process| process.control.is_drained());
        self.coverage.add(Situation::Drained, is_drained.into());
        match registration.duty {
            Duty::Serve if is_over => {}
            Duty::Serve => {
                self.note(format!("{node} is to drain"));
                let revision = registration.revision.max(self.setup.old.map_or(0, |old| old.revision - 2));
                self.register(Registration { revision, ..registration }.with_duty(Duty::Drain));
                let delay = self.spread(10 * MILLISECOND, SECOND);
                self.schedule(delay, Event::Upkeep(node));
            }
            _ if is_drained && !is_over && self.random.random() && self.stop_on_purpose(node) => {
                self.coverage.reach(Situation::StoppedAfterDrain);
            }
            // Once the faults are over, a drain that has somewhere to go must end by itself.
            _ if is_drained
                || if is_over { !self.has_room_to_drain() } else { self.random.random_ratio(1, 20) } =>
            {
                self.note(format!("{node} is to serve again"));
                self.coverage.add(Situation::DrainCalledOff, (!is_drained).into());
                self.register(registration.with_duty(Duty::Serve));
            }
            _ => self.schedule(50 * MILLISECOND, Event::Upkeep(node)),
        }
    }

    fn has_room_to_drain(&self) -> bool {
        let nodes = self.etcd.contents.registrations.iter().flatten();
        nodes.filter(|node| node.duty == Duty::Serve).count() >= self.setup.control.copies
    }

    /// Whether some node is giving its shards away.
    pub fn is_draining(&self) -> bool {
        self.etcd.contents.registrations.iter().flatten().any(|node| node.duty != Duty::Serve)
    }
}
