//! Brings a stopped cluster's keys, or a snapshot's, from any released format to the oldest that this program speaks, in place.
//!
//! The flows are gone by then, and so are all records of an earlier format. The keys need converting only from before their present
//! [`LAYOUT`], since a rolling upgrade leaves them as they are too. So a new format adds nothing here.
//!
//! The first transaction raises the formats in `identity`, and the layout in the cluster spec. From then on no program that lacks
//! the new format can read the cluster or write to it. If more are needed, each also notes in the cluster spec which key comes next,
//! so that every key is converted exactly once, however often the migration is interrupted. Nodes wait while that note is there.

use std::collections::VecDeque;

use etcd_client::{Compare, CompareOp, GetOptions, KeyValue, Txn, TxnOp};
use keel_cluster::Registration;
use keel_state::{Entry, Format, FormatMismatch, Formats, NodeId};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value, from_slice, json};

use crate::client::{Contact, pairs_in, read_pairs};
use crate::layout::{Identity, Layout, encode, encode_identity};
use crate::marks::{LAYOUT, Marks, Progress};
use crate::{Applied, ClusterSpec, Contents, Error, Etcd};

/// The earliest format that can be migrated.
pub const OLDEST_FORMAT: u8 = 13;
/// etcd takes 128 operations and 1.5 MiB in one transaction. A longer value than this has one to itself.
const KEYS_AT_ONCE: usize = 100;
const BYTES_AT_ONCE: usize = 256 << 10;

/// Whether a migration ends this mismatch. If not, the program is too old, or the cluster is from before any release.
pub fn can_migrate(FormatMismatch { program, cluster }: FormatMismatch) -> bool {
    cluster.oldest.runtime >= OLDEST_FORMAT && program.newest.includes(cluster.newest)
}

/// An `identity` with no format that the `program` is too new for. No more is raised than that: if etcd was restored, the nodes may
/// be running, and may not have finished their upgrade.
fn raised(identity: Vec<u8>, program: Formats) -> Vec<u8> {
    from_slice(&identity).map_or(identity, |Identity { etcd, formats }| {
        encode_identity(etcd, formats.join(Formats::only(program.oldest)))
    })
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
    from: Formats,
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
    /// Fails with [`Error::Format`] if the cluster is not wholly in this program's format. It reads only the two keys that say so.
    pub async fn check_format(&self) -> Result<(), Error> {
        self.race(|Contact { mut client, layout, .. }| async move {
            let gets = [layout.spec(), layout.identity()].map(|key| TxnOp::get(key, None));
            layout.decode(&pairs_in(&client.txn(Txn::new().and_then(gets)).await?)).map(drop)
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
        let [spec, identity] = [self.layout.spec(), self.layout.identity()]
            .map(|key| pairs.iter().find(|pair| pair.key() == key.as_bytes()));
        // Only the first of these that does not fit is reported, and the spec may hide that the program is too old.
        let mismatches = [spec, identity].map(|pair| match self.layout.decode(pair) {
            Err(Error::Format(mismatch)) => Some(mismatch),
            _ => None,
        });
        if let Some(mismatch) = mismatches.into_iter().flatten().find(|&it| !can_migrate(it)) {
            return Err(Error::Format(mismatch));
        }
        let Some(from) = mismatches.into_iter().flatten().next().map(|it| it.cluster) else {
            return Ok(None);
        };
        let marks = spec.and_then(|spec| from_slice::<Marks>(spec.value()).ok());
        if let Some(later) = marks.as_ref().map(|it| it.format).filter(|&it| it > LAYOUT) {
            return Err(Error::Refused(format!(
                "the cluster spec has format {later}, which no release wrote"
            )));
        }
        let begun = marks.and_then(|marks| marks.migration);
        let mut migration = Migration {
            contents: Contents { etcd_id, ..Contents::default() },
            etcd: self.clone(),
            from,
            has_begun: begun.is_some(),
            progress: begun.unwrap_or(Progress {
                from: from.oldest.runtime,
                off: Vec::new(),
                next: String::new(),
            }),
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
    /// The formats that the cluster had in use.
    pub fn from(&self) -> Formats {
        self.from
    }

    /// The one that it will have.
    pub fn to(&self) -> Format {
        self.contents.formats.map_or(self.etcd.layout.program().oldest, |formats| formats.newest)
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
        let read_back = || [layout.identity(), layout.spec()].map(|key| TxnOp::get(key, None));
        let transaction = Txn::new()
            .when([is_unchanged])
            .and_then(puts.chain(read_back()).collect::<Vec<_>>())
            .or_else(read_back());
        let planned_in = self.contents.etcd_id;
        let stored = self.etcd.race(|Contact { mut client, etcd_id, .. }| {
            let transaction = transaction.clone();
            async move {
                // A restored etcd gives old revisions new meanings.
                Ok(if etcd_id == planned_in { pairs_in(&client.txn(transaction).await?) } else { Vec::new() })
            }
        });
        // It may have failed only because its own twin, sent to another member, came first. The spec alone may be as it was.
        let mut stored = stored.await?;
        let is_own = |pair: &KeyValue| pair.value() == spec && pair.mod_revision() > self.revision;
        let Some(stored) = stored.pop().filter(is_own).filter(|_| layout.decode(&stored).is_ok()) else {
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
                (self.progress.from..LAYOUT).fold(value, |value, format| convert(format, kind, value, spec));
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
        // Even if it has begun, since an earlier release may have begun it.
        if kind == "identity" {
            value = raised(value, layout.program());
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
            // Nothing says since when the last run has been over.
            node.downtime_ms = 0;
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
        let spec = ClusterSpec { format: LAYOUT, ..self.contents.spec.clone().ok_or_else(unreadable)? };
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
