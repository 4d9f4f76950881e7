//! Which records a command means.

use std::net::IpAddr;

use keel_state::ShardId;
use serde::{Deserialize, Serialize};

/// The flows to list or to end. A flow must match every part.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Selection {
    /// The function's own filter, encoded as it likes. If it is empty, every live flow matches.
    #[serde(with = "serde_bytes")]
    pub filter: Vec<u8>,
    /// The policy would no longer let it open.
    pub forbidden: bool,
    /// The oldest version of the policy that may judge that.
    pub policy: u64,
    /// The newest, if there is a limit.
    pub last_policy: Option<u64>,
}

/// Says of a record, by its shard and its bytes, whether it is meant.
pub type Chooser<'a> = Box<dyn Fn(ShardId, &[u8]) -> bool + Send + Sync + 'a>;

/// How a plan reads its function's records, away from the workers.
pub trait Records {
    /// `None` if the filter makes no sense. With `to_end`, [`Service::end`](super::Service::end) has the last word on each record.
    fn chooser(&self, selection: &Selection, to_end: bool) -> Option<Chooser<'_>>;

    /// Any number that stands for the subscriber whose record this is.
    fn subscriber_of(&self, _record: &[u8]) -> Option<u128> {
        None
    }

    /// The two ends of a flow. It is ended if either becomes the address of a node, a router or etcd.
    fn ends_of(&self, _record: &[u8]) -> Option<[IpAddr; 2]> {
        None
    }
}
