//! What the running nodes remember of etcd, and what etcd has lost of it.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use anyhow::{Result, ensure};
use keel_cluster::{Registration, Rewrite};
use keel_etcd::{ClusterSpec, Contents};
use keel_state::{Entry, Formats, NodeId, ShardId};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::connection::{Connection, Fault};
use super::{Credentials, Recollection, Request, Response};
use crate::config::{Config, policy};

/// The remedy when some nodes have believed an etcd that went back.
const FORKED: &str = "stop every node that has started since etcd was restored or wiped, delete the cluster's \
                      keys under /keel/ from etcd, and run `keel restore-map`";

/// The answers of the nodes that have been asked.
#[derive(Default)]
pub(crate) struct Recall(Vec<Recollection>);

/// The writes that would bring etcd up to date. None of them takes it back.
pub(crate) struct Repairs {
    pub spec: Option<ClusterSpec>,
    /// What etcd has, and what it should have.
    pub policy: Option<(Option<Vec<u8>>, String)>,
    /// Likewise.
    pub registrations: Vec<(Option<Registration>, Registration)>,
    pub entries: Vec<Rewrite>,
}

impl Repairs {
    pub fn is_empty(&self) -> bool {
        self.spec.is_none()
            && self.policy.is_none()
            && self.registrations.is_empty()
            && self.entries.is_empty()
    }
}

/// Where nodes may be running. A wiped etcd names none, but its members' servers often run one.
pub(crate) fn addresses_to_ask(config: &Config, stored: &Contents) -> Vec<SocketAddrV4> {
    let beside_etcd = config.cluster.etcd.iter().filter_map(|url| {
        let member: SocketAddrV4 = url.split('/').nth(2)?.parse().ok()?;
        Some(SocketAddrV4::new(*member.ip(), config.address().port()))
    });
    let registered = stored.registrations.iter().filter(|node| !node.gone).map(|node| node.address);
    let mut addresses: Vec<_> = beside_etcd.chain(registered).collect();
    addresses.sort_unstable();
    addresses.dedup();
    addresses
}

impl Recall {
    /// Adds the answers that come within `patience`.
    pub async fn ask(&mut self, config: &Config, addresses: &[SocketAddrV4], patience: Duration) {
        let ask = |&address| timeout(patience, recollection(address, config.credentials()));
        let answers = addresses.iter().map(ask).collect::<JoinSet<_>>().join_all().await;
        self.0.extend(answers.into_iter().flatten().flatten().filter(|it| it.cluster == config.cluster.name));
    }

    /// The nodes that answered.
    pub fn witnesses(&self) -> impl Iterator<Item = &Registration> {
        self.0.iter().map(|answer| &answer.me)
    }

    /// Every registration that any of them knows, with repeats.
    pub fn registrations(&self) -> impl Iterator<Item = &Registration> {
        self.0.iter().flat_map(|answer| &answer.registrations)
    }

    /// The newest policy that any of them goes by, after its version.
    pub fn newest_policy(&self) -> Option<&(u64, String)> {
        self.0.iter().map(|answer| &answer.policy).max()
    }

    /// The earlier policies that etcd's history must have once the newest is written back, by their versions: the one that a
    /// trial goes back to, and the one that is `stored` if it is to be replaced.
    pub fn earlier_policies<'a>(&'a self, stored: &'a Contents) -> BTreeMap<u64, &'a [u8]> {
        let newest = self.newest_policy().map_or(0, |(version, _)| *version);
        let replaced = stored.policy.as_deref().filter(|_| !self.refuses_policy(stored));
        let replaced = replaced.and_then(|text| Some((policy::parse(text).ok()?.version, text)));
        let before_trials = self.0.iter().flat_map(|answer| &answer.before_trial);
        let all =
            replaced.into_iter().chain(before_trials.map(|(version, text)| (*version, text.as_bytes())));
        all.filter(|(version, _)| *version < newest).collect()
    }

    /// The latest formats that any of them, or etcd, knows to be in use.
    pub fn formats(&self, stored: &Contents) -> Option<Formats> {
        self.0.iter().map(|answer| answer.formats).chain(stored.formats).reduce(Formats::join)
    }

    /// Whether any of them has seen the policy that is stored, and cannot use it.
    pub fn refuses_policy(&self, stored: &Contents) -> bool {
        stored.policy.is_some() && self.0.iter().any(|answer| answer.refused_policy == stored.policy)
    }

    /// What `stored` lacks. If it was read after the nodes were asked, a healthy etcd lacks nothing.
    pub fn repairs(&self, stored: &Contents) -> Result<Repairs> {
        let stored_entries: BTreeMap<_, _> = stored.entries.iter().map(|(shard, it)| (*shard, it)).collect();
        let rewrite = |(shard, new): (ShardId, &Entry)| {
            let old = stored_entries.get(&shard).copied();
            old.is_none_or(|old| old.epoch <= new.epoch && old != new).then(|| Rewrite {
                shard,
                old: old.cloned(),
                new: new.clone(),
            })
        };
        let replacement = |new: &Registration| {
            let old = stored.registrations.iter().find(|old| old.member.node == new.member.node);
            (old != Some(new)).then(|| (old.cloned(), new.clone()))
        };
        let stored_version =
            stored.policy.as_deref().map_or(Ok(0), |text| policy::parse(text).map(|it| it.version));
        let newer = self.newest_policy().filter(|(version, _)| {
            self.refuses_policy(stored)
                || stored_version.is_ok_and(|stored_version| *version > stored_version)
        });
        // One node may refuse what another goes by, and writing that again would mend nothing.
        let newer = newer.filter(|(_, text)| stored.policy.as_deref() != Some(text.as_bytes()));
        Ok(Repairs {
            policy: newer.map(|(_, text)| (stored.policy.clone(), text.clone())),
            spec: self.0.first().filter(|_| stored.spec.is_none()).map(|answer| answer.spec.clone()),
            registrations: self.newest_registrations(stored)?.into_values().filter_map(replacement).collect(),
            entries: self.newest_entries()?.into_iter().filter_map(rewrite).collect(),
        })
    }

    /// Among the nodes' and etcd's.
    pub fn newest_registrations<'a>(
        &'a self,
        stored: &'a Contents,
    ) -> Result<BTreeMap<NodeId, &'a Registration>> {
        let (mut newest, mut ids) = (BTreeMap::new(), BTreeMap::new());
        for node in self.registrations().chain(&stored.registrations) {
            let id = node.member.node;
            let known = newest.entry(id).or_insert(node);
            ensure!(
                known.name == node.name && *ids.entry(&node.name).or_insert(id) == id,
                "{} shares an id with another node, or has two; {FORKED}",
                node.name
            );
            if node.supersedes(known) {
                *known = node;
            }
        }
        Ok(newest)
    }

    fn newest_entries(&self) -> Result<BTreeMap<ShardId, &Entry>> {
        let mut newest = BTreeMap::new();
        for (shard, entry) in self.0.iter().flat_map(|answer| &answer.entries) {
            let known = newest.entry(*shard).or_insert(entry);
            ensure!(
                known.epoch != entry.epoch || *known == entry,
                "the nodes know two entries for shard {shard} in epoch {}; {FORKED}",
                entry.epoch
            );
            if entry.epoch > known.epoch {
                *known = entry;
            }
        }
        Ok(newest)
    }
}

pub(super) async fn recollection(address: SocketAddrV4, key: Credentials) -> Result<Recollection, Fault> {
    match Connection::connect(address, &key).await?.ask(&Request::Recall).await? {
        Response::Recall(recollection) => Ok(*recollection),
        _ => Err(Fault::Malformed),
    }
}
