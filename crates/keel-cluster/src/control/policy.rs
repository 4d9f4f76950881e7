//! Which version of the cluster's policy this node has, and which it must have to open flows (rule 17).

use std::time::Duration;

use keel_state::{NodeId, TableSize, Time};

use super::{Action, Control};

#[derive(Default)]
pub(super) struct Versions {
    pub held: u64,
    /// The latest that an entry or a peer has named.
    required: u64,
    /// The size that the held one gives every table.
    pub table_size: Option<TableSize>,
    /// The ports' rest by the held one, which may not be that of the node's file.
    rest: Option<Duration>,
    /// Until when a port may rest by a longer one that this node had before.
    pub rests_until: Time,
    /// The same by its peers' word. That is not passed on, since each hop would put it off.
    pub peers_rest_until: Time,
}

impl Control {
    /// Takes in the version of the policy that the workers have been given.
    pub fn handle_policy(&mut self, now: Time, version: u64) {
        if version > self.policy.held {
            (self.policy.held, self.plan_at) = (version, now);
        }
    }

    /// The same for a policy that says how many `copies` of each shard there are to be, and how large.
    pub fn handle_capacity(&mut self, now: Time, version: u64, copies: usize, table_size: TableSize) {
        if version < self.policy.held {
            return;
        }
        self.handle_policy(now, version);
        self.provided &= copies == self.settings.copies;
        (self.settings.copies, self.policy.table_size, self.plan_at) = (copies, Some(table_size), now);
    }

    /// Takes in for how long, by that policy, a shard that has lost its state stays closed (rule 11).
    pub fn set_rest(&mut self, now: Time, rest: Duration) {
        if let Some(longer) = self.policy.rest.replace(rest).filter(|&before| before > rest) {
            self.policy.rests_until = self.policy.rests_until.max(now + longer);
        }
        self.settings.rest = rest;
    }

    /// The latest version of the policy that this node has, or has heard of.
    pub fn newest_policy(&self) -> u64 {
        self.policy.held.max(self.policy.required)
    }

    /// Whether it has heard of a later policy than it has, and so opens no flow.
    pub fn lacks_policy(&self) -> bool {
        self.policy.held < self.policy.required
    }

    /// The peers in contact whose heartbeats name an older version. They open no flow, and may have no other way to say so.
    pub fn peers_lacking_policy(&self) -> Vec<NodeId> {
        let behind = self.detector.in_contact().filter(|peer| peer.view.policy < self.newest_policy());
        behind.map(|peer| peer.member.node).collect()
    }

    pub(super) fn hear_of_policy(&mut self, version: u64) {
        if version > self.newest_policy() {
            self.policy.required = version;
            self.actions.push_back(Action::RequirePolicy(version));
        }
    }
}
