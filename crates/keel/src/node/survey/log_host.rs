//! What the sinks of the port-block log need of the other threads.

use std::time::Duration;

use keel_cluster::{Health, Registration};
use keel_functions::Sinks;

use super::{CHANGES, Survey};
use crate::admin::NodeView;
use crate::block_log::{Entry, Host};
use crate::node::worker::Command;

/// Leaves the worker time for its packets.
const BETWEEN_CONFIRMATIONS: Duration = Duration::from_millis(1);

impl Host for Survey {
    fn confirm(&self, entries: Vec<Entry>, sinks: Sinks) {
        for (number, worker) in self.workers.iter().enumerate() {
            let its_own = entries.iter().filter(|(shard, _)| shard.worker(self.workers.len()) == number);
            for piece in its_own.copied().collect::<Vec<_>>().chunks(CHANGES).map(<[Entry]>::to_vec) {
                worker.send(Command::Drive(Box::new(move |engine, now| {
                    for (shard, event) in piece {
                        engine.transact(now, shard, |function, state| function.confirm(state, &event, sinks));
                    }
                })));
                std::thread::sleep(BETWEEN_CONFIRMATIONS);
            }
        }
    }

    async fn peers(&self) -> Vec<Registration> {
        let Some(NodeView { mut members, health, .. }) = self.view().await else { return Vec::new() };
        members.retain(|node| health.get(&node.member.node).copied().is_some_and(Health::in_contact));
        members
    }
}
