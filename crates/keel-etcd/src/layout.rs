//! Which key holds what. Values are JSON, so that `etcdctl get --prefix /keel/` is readable.
//!
//! ```text
//! /keel/CLUSTER/charter          what all nodes must agree on
//! /keel/CLUSTER/policy           what `keel apply` last stored
//! /keel/CLUSTER/nodes/ID         a node's newest registration
//! /keel/CLUSTER/shards/ID        a shard's entry
//! /keel/CLUSTER/failovers/NAME   one for each eviction
//! /keel/CLUSTER/reread           deleted to make every node read all the rest again
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use etcd_client::KeyValue;
use keel_cluster::{Failover, Registration};
use keel_state::{Entry, NodeId, ShardId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Error;

/// What is settled when a cluster is created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// The version of the messages between nodes.
    pub format: u8,
    /// Of a key that every node holds. It changes when the key is rotated.
    pub key_fingerprint: String,
    /// The settings on which the layout of the state depends, by name.
    pub settings: BTreeMap<String, String>,
}

/// All or some of a cluster's keys.
#[derive(Clone, Debug, Default)]
pub struct Contents {
    /// Absent until the first node has started.
    pub charter: Option<Charter>,
    /// Absent until it is first changed. It means nothing to this crate.
    pub policy: Option<String>,
    /// The nodes.
    pub registrations: Vec<Registration>,
    /// The map.
    pub entries: Vec<(ShardId, Entry)>,
    /// The evictions.
    pub failovers: Vec<Failover>,
}

#[derive(Clone)]
pub(crate) struct Layout(Arc<str>);

impl Layout {
    pub fn new(cluster: &str) -> Self {
        Self(format!("/keel/{cluster}/").into())
    }

    pub fn prefix(&self) -> &str {
        &self.0
    }

    pub fn charter(&self) -> String {
        format!("{}charter", self.0)
    }

    pub fn policy(&self) -> String {
        format!("{}policy", self.0)
    }

    pub fn reread(&self) -> String {
        format!("{}reread", self.0)
    }

    pub fn node(&self, node: NodeId) -> String {
        format!("{}nodes/{node}", self.0)
    }

    pub fn shard(&self, shard: ShardId) -> String {
        format!("{}shards/{shard}", self.0)
    }

    pub fn failover(&self, Failover { member, life }: Failover) -> String {
        format!("{}failovers/{}-{:x}-{life}", self.0, member.node, member.incarnation)
    }

    pub fn decode<'a>(&self, pairs: impl IntoIterator<Item = &'a KeyValue>) -> Result<Contents, Error> {
        let mut contents = Contents::default();
        for pair in pairs {
            let key = String::from_utf8_lossy(pair.key());
            let name = key.strip_prefix(self.prefix()).unwrap_or_default();
            match name.split_once('/').unwrap_or((name, "")) {
                ("charter", _) => contents.charter = Some(decode_charter(&key, pair.value())?),
                ("policy", _) => contents.policy = Some(String::from_utf8_lossy(pair.value()).into_owned()),
                ("nodes", _) => contents.registrations.push(decode(&key, pair.value())?),
                ("shards", id) => {
                    contents.entries.push((decode(&key, id.as_bytes())?, decode(&key, pair.value())?))
                }
                ("failovers", _) => contents.failovers.push(decode(&key, pair.value())?),
                // Left for later versions.
                _ => {}
            }
        }
        Ok(contents)
    }
}

/// Equal values give equal bytes, which is what a conditional write compares.
pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("these types have nothing that JSON cannot hold")
}

/// The charter's key sorts first, so another format is named before its values can fail to make sense.
fn decode_charter(key: &str, bytes: &[u8]) -> Result<Charter, Error> {
    #[derive(Deserialize)]
    struct AnyCharter {
        format: u8,
    }
    match decode(key, bytes)? {
        AnyCharter { format: keel_seal::FORMAT } => decode(key, bytes),
        AnyCharter { format } => Err(Error::Format(format)),
    }
}

fn decode<T: DeserializeOwned>(key: &str, bytes: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(bytes)
        .map_err(|error| Error::Corrupt { key: key.to_owned(), reason: error.to_string() })
}
