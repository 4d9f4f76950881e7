//! The settings that can be changed in a running cluster.
//!
//! Which shard a subscriber belongs to follows from the pool that the cluster was founded with, and must never change.
//! So that pool stays, and the policy lists what has been added to it and what is no longer used.

use ipnet::Ipv4Net;
use keel_state::ShardId;
use serde::{Deserialize, Serialize};

use crate::{AddressRange, Bypass, FirewallSettings, Settings, Timeouts};

/// One version of those settings, for the whole cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// Zero for what a node has from its own file.
    pub version: u64,
    pub(crate) subscribers: Subscribers,
    pub(crate) timeouts: Timeouts,
    pub(crate) nat: Nat,
    pub(crate) firewall: FirewallSettings,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Subscribers {
    prefixes: Vec<Ipv4Net>,
    flow_limit: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Nat {
    pub block_limit: Option<usize>,
    pub resting_limit: Option<usize>,
    pub bypass: Vec<Bypass>,
    pub founding_pool: Vec<AddressRange>,
    /// Nothing is ever taken out of this, since flows and the log of blocks may still name it.
    pub added: Vec<(AddressRange, ShardId)>,
    /// Of either kind. No subscriber is put on these.
    pub retired: Vec<AddressRange>,
}

impl Policy {
    pub(crate) fn of(Settings { subscribers, timeouts, nat, firewall, .. }: &Settings) -> Self {
        Self {
            version: 0,
            subscribers: Subscribers {
                prefixes: subscribers.prefixes.clone(),
                flow_limit: subscribers.flow_limit,
            },
            timeouts: timeouts.clone(),
            nat: Nat {
                block_limit: nat.block_limit,
                resting_limit: nat.resting_limit,
                bypass: nat.bypass.clone(),
                founding_pool: nat.pool.clone(),
                added: Vec::new(),
                retired: Vec::new(),
            },
            firewall: firewall.clone(),
        }
    }

    /// `settings`, with this in place of its own policy.
    pub(crate) fn put_over(&self, mut settings: Settings) -> Settings {
        let Self { version: _, subscribers, timeouts, nat, firewall } = self.clone();
        (settings.subscribers.prefixes, settings.subscribers.flow_limit) =
            (subscribers.prefixes, subscribers.flow_limit);
        (settings.nat.block_limit, settings.nat.resting_limit) = (nat.block_limit, nat.resting_limit);
        (settings.nat.bypass, settings.nat.pool) = (nat.bypass, nat.founding_pool);
        Settings { timeouts, firewall, ..settings }
    }
}
