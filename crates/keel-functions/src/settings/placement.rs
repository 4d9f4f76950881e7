//! `[nat.placement]`: what a cluster's history has decided about its shards.

use std::collections::BTreeMap;

use keel_state::ShardId;
use serde::{Deserialize, Serialize};

use crate::AddressRange;

/// Which shard has each address and subscriber. `keel policy show` writes it, so that a cluster can be rebuilt as it was.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Placement {
    /// Subscribers and addresses are dealt by lane, so that a card can tell their worker. A file without this table has lanes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) lanes: bool,
    /// With lanes, a new cluster that has `[ipv6]` deals its addresses in another order than one without. This says which order it is, so
    /// that a rebuild can add that section or take it away. By default it goes by the file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) dealt_for_ipv6: Option<bool>,
    /// The realms whose subscribers have lanes too. By default they are the first that the file lists.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) realms_in_lanes: Option<Vec<u32>>,
    /// `cluster.shards`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) shards: Option<u16>,
    /// Its addresses are dealt to the shards in order, and its size decides the shards of subscribers. By default it is `nat.pool`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) founding_pool: Option<Vec<AddressRange>>,
    /// The shards of all other addresses.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) added: BTreeMap<AddressRange, ShardId>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) pinned: Vec<Pin>,
}

impl Placement {
    /// The most addresses in the founding pool of a cluster with lanes. Each takes a word in the plan.
    pub(crate) const MOST_ADDRESSES_IN_LANES: u64 = 1 << 20;
    /// The fixed setting that a cluster with lanes has.
    pub const LANES: &str = "nat.placement.lanes";
    /// The one that a cluster has if it was rebuilt to add IPv6, or to take it away.
    pub const DEALT_FOR_IPV6: &str = "nat.placement.dealt_for_ipv6";
}

/// Subscribers that are spread over these shards only.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Pin {
    pub subscribers: Vec<AddressRange>,
    pub shards: Vec<ShardId>,
}
