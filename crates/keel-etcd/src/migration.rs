//! Brings a cluster's keys from format 13, from which no cluster can be upgraded while it runs, to 14, in place.
//!
//! The first transaction raises the format in the cluster spec and in `identity`. From then on no earlier program can read the
//! cluster or write to it. If more are needed, each also notes in the cluster spec which key comes next, so that every key is
//! converted exactly once, however often the migration is interrupted. No node reads the cluster while that note is there.

use std::collections::VecDeque;

use etcd_client::{Compare, CompareOp, GetOptions, KeyValue, Txn, TxnOp};
use keel_cluster::Registration;
use keel_seal::FORMAT;
use keel_state::{Entry, Formats, NodeId};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value, from_slice, json};

use crate::client::{Contact, pairs_in, read_pairs};
use crate::layout::{Layout, encode, encode_identity};
use crate::marks::{Marks, Progress};
use crate::{Applied, ClusterSpec, Contents, Error, Etcd};

/// The earliest format that can be migrated.
pub const OLDEST_FORMAT: u8 = 13;
/// etcd takes 128 operations and 1.5 MiB in one transaction. A longer value than this has one to itself.
const KEYS_AT_ONCE: usize = 100;
const BYTES_AT_ONCE: usize = 256 << 10;

/// Whether this program can migrate a cluster from that format.
pub fn can_migrate(format: u8) -> bool {
    (OLDEST_FORMAT..FORMAT).contains(&format)
}

/// Takes one value of this kind from `format` to the next format. A value that cannot be read is left as it is.
fn convert(format: u8, kind: &str, value: Vec<u8>, spec: Option<&ClusterSpec>) -> Vec<u8> {
    match (format, kind) {
        (13, "policy") => spec.and_then(|spec| with_unfixed_settings(&value, spec)).unwrap_or(value),
        (13, "identity") => {
            from_slice(&value).map_or(value, |etcd_id| encode_identity(etcd_id, Formats::default()))
        }
        _ => value,
    }
}

/// Format 13 had these in the cluster spec, and they are now part of the policy. Nothing reads what is left of them there.
const UNFIXED: [&str; 6] =
    ["cluster.copies", "flows.max", "subscribers.max", "log.backlog", "nat.mapping", "nat.filtering"];

fn with_unfixed_settings(policy: &[u8], spec: &ClusterSpec) -> Option<Vec<u8>> {
    let mut policy: Map<String, Value> = from_slice(policy).ok()?;
    let number = |text: &str| text.parse::<u64>().ok();
    let shards = number(spec.settings.get("cluster.shards")?)?;
    let value_of = |setting: &str| {
        let text = spec.settings.get(setting)?;
        match setting {
            "log.backlog" => {
                roundest_total(number(text.strip_suffix(" for each shard")?)?, shards).map(Value::from)
            }
            _ => Some(number(text).map_or_else(|| json!(text), Value::from)),
        }
    };
    let settings = UNFIXED.into_iter().filter_map(|setting| Some((setting, value_of(setting)?)));
    for (setting, value) in settings.chain([("log.enabled", json!(value_of("log.backlog").is_some()))]) {
        let (section, key) = setting.split_once('.')?;
        policy.entry(section).or_insert(json!({})).as_object_mut()?.insert(key.to_owned(), value);
    }
    Some(encode(&policy))
}

/// Of the totals that give each of so many `shards` this `share`, the one that the nodes' files most likely have.
fn roundest_total(share: u64, shards: u64) -> Option<u64> {
    let most = share.checked_mul(shards)?;
    let mut rounded = (0..=most.checked_ilog10()?).rev().map(|digits| most - most % 10u64.pow(digits));
    rounded.find(|total| total.div_ceil(shards) == share)
}

/// A cluster that is not wholly in this program's format, as it was at one reading.
pub struct Migration {
    /// What the cluster will hold afterwards.
    pub contents: Contents,
    etcd: Etcd,
    progress: Progress,
    has_begun: bool,
    /// The revision of the reading, or of this migration's last transaction.
    revision: i64,
    /// The keys whose values are still to be replaced, in order, but with `identity` first.
    writes: VecDeque<(String, Vec<u8>)>,
    /// The registrations that are still to be converted, in case their nodes are [switched off](Self::declare_off).
    registrations: Vec<Registration>,
}

/// What one transaction of a migration came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advance {
    /// More are needed.
    Unfinished,
    /// The cluster is in this program's format.
    Finished,
    /// Something else has written to the cluster since it was read, so this wrote nothing.
    Overtaken,
}

impl Etcd {
    /// Fails with [`Error::Format`] if the cluster is not wholly in this program's format. It reads only the cluster spec.
    pub async fn check_format(&self) -> Result<(), Error> {
        self.race(|Contact { mut client, layout, .. }| async move {
            layout.decode(client.get(layout.spec(), None).await?.kvs()).map(drop)
        })
        .await
    }

    /// Reads the cluster, and returns what is left to migrate, if anything. `respell_policy` gives a policy as this program
    /// would have written it.
    pub async fn plan_migration(
        &self,
        respell_policy: impl Fn(&[u8]) -> Option<Vec<u8>> + Copy,
    ) -> Result<Option<Migration>, Error> {
        let read = |Contact { client, layout, .. }| async move {
            read_pairs(&client, &layout, GetOptions::new()).await
        };
        let (pairs, etcd_id, revision) = self.race(read).await?;
        let spec = pairs.iter().find(|pair| pair.key() == self.layout.spec().as_bytes());
        let Some(marks) = spec.and_then(|spec| from_slice::<Marks>(spec.value()).ok()) else {
            return Ok(None);
        };
        let from = match marks.format_of_keys() {
            FORMAT => return Ok(None),
            // Another program's unfinished migration must be finished by that program.
            from if !can_migrate(from) || marks.migration.is_some() && marks.format != FORMAT => {
                return Err(Error::of_spec(from));
            }
            from => from,
        };
        let mut migration = Migration {
            contents: Contents { etcd_id, ..Contents::default() },
            etcd: self.clone(),
            has_begun: marks.migration.is_some(),
            progress: marks.migration.unwrap_or(Progress { from, off: Vec::new(), next: String::new() }),
            revision,
            writes: VecDeque::new(),
            registrations: Vec::new(),
        };
        let spec = spec.and_then(|spec| from_slice(spec.value()).ok());
        pairs.iter().for_each(|pair| migration.add(&self.layout, pair, spec.as_ref(), respell_policy));
        Ok(Some(migration))
    }
}

impl Migration {
    /// The format that the cluster had.
    pub fn from(&self) -> u8 {
        self.progress.from
    }

    /// Whether the earlier program is shut out already.
    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// Takes the operator's word that these nodes' runs have ended, so that no shard waits for them. Call it before the migration
    /// [has begun](Self::has_begun).
    pub fn declare_off(&mut self, nodes: Vec<NodeId>) {
        assert!(!self.has_begun, "the nodes that are off are settled by the first transaction");
        self.progress.off = nodes;
    }

    /// Makes the next transaction.
    pub async fn advance(&mut self) -> Result<Advance, Error> {
        self.end_runs_of_nodes_off();
        let layout = self.etcd.layout.clone();
        let mut bytes = 0;
        let fits = |(at, (_, value)): &(usize, &(String, Vec<u8>))| {
            bytes += value.len();
            *at == 0 || bytes <= BYTES_AT_ONCE
        };
        let count = self.writes.iter().take(KEYS_AT_ONCE).enumerate().take_while(fits).count();
        let next = self.writes.get(count).map(|(key, _)| key.clone());
        let spec = self.spec_with(next.map(|next| Progress { next, ..self.progress.clone() }))?;

        // Before it has begun, an old node that starts may register, and `keel apply` may store a policy.
        let is_unchanged =
            Compare::mod_revision(layout.prefix(), CompareOp::Less, self.revision + 1).with_prefix();
        let puts = self.writes.iter().take(count).map(|(key, value)| (key.clone(), value.clone()));
        let puts =
            puts.chain([(layout.spec(), spec.clone())]).map(|(key, value)| TxnOp::put(key, value, None));
        let read_back = || TxnOp::get(layout.spec(), None);
        let transaction = Txn::new()
            .when([is_unchanged])
            .and_then(puts.chain([read_back()]).collect::<Vec<_>>())
            .or_else([read_back()]);
        let planned_in = self.contents.etcd_id;
        let stored = self.etcd.race(|Contact { mut client, etcd_id, .. }| {
            let transaction = transaction.clone();
            async move {
                // A restored etcd gives old revisions new meanings.
                Ok(if etcd_id == planned_in { pairs_in(&client.txn(transaction).await?).pop() } else { None })
            }
        });
        // It may have failed only because its own twin, sent to another member, came first.
        let Some(stored) = stored.await?.filter(|stored| stored.value() == spec) else {
            return Ok(Advance::Overtaken);
        };
        (self.has_begun, self.revision) = (true, stored.mod_revision());
        self.writes.drain(..count);
        Ok(if self.writes.is_empty() { Advance::Finished } else { Advance::Unfinished })
    }

    fn add(
        &mut self,
        layout: &Layout,
        pair: &KeyValue,
        spec: Option<&ClusterSpec>,
        respell_policy: impl Fn(&[u8]) -> Option<Vec<u8>> + Copy,
    ) {
        let key = String::from_utf8_lossy(pair.key()).into_owned();
        let (kind, _) = layout.kind_and_id(&key);
        let is_first = matches!(kind, "identity" | "charter");
        let is_left = if is_first { !self.has_begun } else { key >= self.progress.next };
        let mut value = pair.value().to_vec();
        if is_left {
            value =
                (self.progress.from..FORMAT).fold(value, |value, format| convert(format, kind, value, spec));
            // This writes out each new field's default, which a later release may then change or drop.
            let respelled = match kind {
                "policy" => respell_policy(&value),
                "applied" => respell::<Applied>(&value),
                "nodes" => respell::<Registration>(&value),
                "shards" => respell::<Entry>(&value),
                _ => None,
            };
            value = respelled.unwrap_or(value);
            self.registrations.extend((kind == "nodes").then(|| from_slice(&value).ok()).flatten());
        }
        self.contents.add_key(layout, pair, &value);
        match kind {
            _ if value == pair.value() => {}
            "charter" => {}
            "identity" => self.writes.push_front((key, value)),
            _ => self.writes.push_back((key, value)),
        }
    }

    /// Gives each such node a later run that never starts. One that was marked as gone instead would not stay drained.
    fn end_runs_of_nodes_off(&mut self) {
        let is_off = |node: &Registration| self.progress.off.contains(&node.member.node);
        let identity = self.etcd.layout.identity();
        for mut node in std::mem::take(&mut self.registrations).into_iter().filter(is_off) {
            node.member.incarnation = node.member.incarnation.saturating_add(1);
            let key = self.etcd.layout.node(node.member.node);
            self.writes.retain(|(other, _)| *other != key);
            let at = self.writes.partition_point(|(other, _)| *other == identity || *other < key);
            self.writes.insert(at, (key, encode(&node)));
        }
    }

    fn spec_with(&self, migration: Option<Progress>) -> Result<Vec<u8>, Error> {
        #[derive(Serialize)]
        struct Marked {
            #[serde(flatten)]
            spec: ClusterSpec,
            #[serde(skip_serializing_if = "Option::is_none")]
            migration: Option<Progress>,
        }
        let unreadable = || Error::Refused("the cluster spec cannot be read".to_owned());
        let spec = ClusterSpec { format: FORMAT, ..self.contents.spec.clone().ok_or_else(unreadable)? };
        Ok(encode(&Marked { spec, migration }))
    }
}

fn respell<T: Serialize + DeserializeOwned>(value: &[u8]) -> Option<Vec<u8>> {
    Some(encode(&from_slice::<T>(value).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_that_the_shards_did_not_divide_is_carried_over_as_it_was_written() {
        for (total, shards) in [(1_000_000_u64, 48), (80_000_000, 576), (2500, 7), (1234, 1)] {
            assert_eq!(roundest_total(total.div_ceil(shards), shards), Some(total));
        }
    }
}
