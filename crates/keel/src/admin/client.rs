//! Asks a whole cluster, some of which may be dead.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use keel_cluster::Registration;
use keel_etcd::Etcd;
use keel_functions::{BlockEvent, Flow};
use keel_seal::ClusterKey;
use keel_state::{Record, ShardId, ShardTime, Slot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use zerocopy::FromBytes;

use super::connection::{Connection, Fault};
use super::{Filter, NodeStatus, Request, Response, Summary};
use crate::config::Config;

/// For a node that others can still hear.
const PATIENCE: Duration = Duration::from_secs(2);
/// For one that none of them can.
const ROUND: Duration = Duration::from_millis(100);

/// For etcd to choose another leader.
const ELECTION_PATIENCE: Duration = Duration::from_secs(10);

/// For a node to read a few files.
const SEARCH_PATIENCE: Duration = Duration::from_secs(30);

/// For one shard of a listing, which may be handed over while it is listed.
const OWNERS_TRIED: usize = 4;

/// A flow, as its owner has it.
#[derive(Clone, Copy)]
pub struct FoundFlow<'a> {
    /// Its record.
    pub flow: Flow,
    /// Until its deadline.
    pub expires_in: Duration,
    /// Its shard.
    pub shard: ShardId,
    /// The name of the shard's owner.
    pub node: &'a str,
}

/// A way to every node of a cluster.
pub struct Client {
    key: ClusterKey,
    shards: usize,
    members: Vec<Registration>,
}

impl Client {
    /// Finds the nodes through etcd or through the node that `config` describes, whichever answers first.
    pub async fn find(config: &Config) -> Result<Self> {
        let from_etcd = async { Etcd::new(&config.cluster.etcd, &config.cluster.name).await?.read().await };
        let from_node = timeout(PATIENCE, status(config.address(), config.key.clone()));
        tokio::pin!(from_etcd, from_node);
        let from_node = tokio::select! {
            Ok(contents) = &mut from_etcd => Err(contents),
            Ok(Ok(status)) = &mut from_node => Ok(status),
            else => bail!("{}; the node at {} does not answer either, or has another `cluster.key_file`", config.etcd_unreachable(), config.address()),
        };
        let (shards, members) = match from_node {
            Ok(status) => (status.view.map.len(), status.view.members),
            Err(contents) => {
                let charter = contents.charter.with_context(|| {
                    format!(
                        "etcd knows no cluster {:?}; check `cluster.name`, or start a node",
                        config.cluster.name
                    )
                })?;
                config.check_access(&charter)?;
                (
                    config.cluster.shards.into(),
                    contents.registrations.into_iter().filter(|node| !node.gone).collect(),
                )
            }
        };
        Ok(Self { key: config.key.clone(), shards, members })
    }

    /// The same, but it sits out a failure that has taken both that node and etcd's leader.
    pub async fn find_patiently(config: &Config) -> Result<Self> {
        let give_up_at = Instant::now() + ELECTION_PATIENCE;
        loop {
            match Self::find(config).await {
                Err(_) if Instant::now() < give_up_at => sleep(ROUND).await,
                found => return found,
            }
        }
    }

    /// Asks every node how it is, and puts the answers together.
    pub async fn summary(&self) -> Summary {
        let give_up_at = Instant::now() + PATIENCE;
        let ask = |node: &Registration| status(node.address, self.key.clone());
        let mut asking: JoinSet<_> = self.members.iter().map(ask).collect();
        let mut answers = BTreeMap::new();
        loop {
            let round_ends = Instant::now() + ROUND;
            while let Ok(Some(answer)) = timeout_at(round_ends, asking.join_next()).await {
                answers.extend(
                    answer.ok().and_then(Result::ok).map(|answer| (answer.view.me.member.node, answer)),
                );
            }
            let mut heard = answers.values().flat_map(|answer| &answer.view.health);
            let hopeful = answers.is_empty()
                || heard.any(|(node, health)| health.in_contact() && !answers.contains_key(node));
            if asking.is_empty() || !hopeful || round_ends >= give_up_at {
                return Summary::new(self.shards, &self.members, &answers.into_values().collect::<Vec<_>>());
            }
            // The silent node may have died just now. Its peers will know in a moment.
            answers.values().for_each(|answer| drop(asking.spawn(ask(&answer.view.me))));
        }
    }

    /// Shows `visit` the flows of `shards` that pass `filter`, until it breaks off. Returns the shards that could
    /// not be listed in full, because their owner is out of reach.
    pub async fn flows(
        &self,
        shards: impl Fn(ShardId) -> bool,
        filter: &Filter,
        mut visit: impl FnMut(FoundFlow<'_>) -> ControlFlow<()>,
    ) -> Vec<ShardId> {
        let mut summary = self.summary().await;
        let mut missing = Vec::new();
        for shard in (0..self.shards as u16).map(ShardId).filter(|&shard| shards(shard)) {
            // Every copy has a flow in the same slot, so a new owner can go on where the old one stopped.
            let (mut listed, mut next) = (None, Some(Slot(0)));
            for _ in 0..OWNERS_TRIED {
                let Some(owner) = self.owner(&summary, shard) else { break };
                listed = self.list(owner, shard, &mut next, filter, &mut visit).await.ok();
                if listed.is_some() {
                    break;
                }
                sleep(ROUND).await;
                summary = self.summary().await;
            }
            match listed {
                Some(ControlFlow::Break(())) => break,
                Some(ControlFlow::Continue(())) => {}
                None => missing.push(shard),
            }
        }
        missing
    }

    /// What the nodes' files say of a block, and the nodes that could not be searched, each with the reason.
    pub async fn block_events(
        &self,
        block: SocketAddrV4,
        times: &RangeInclusive<u64>,
    ) -> (Vec<BlockEvent>, Vec<String>) {
        let summary = self.summary().await;
        let search = |node: &Registration| {
            let answered = summary.nodes.iter().any(|it| it.name == node.name && it.answered());
            let (name, request) = (node.name.clone(), Request::BlockEvents { block, times: times.clone() });
            let asking = timeout(SEARCH_PATIENCE, ask(node.address, self.key.clone(), request));
            async move {
                let found = match if answered { asking.await.ok() } else { None } {
                    Some(Ok(Response::BlockEvents(found))) => found,
                    _ => Err("no answer".to_owned()),
                };
                found.map_err(|reason| format!("{name} ({reason})"))
            }
        };
        let (mut events, mut silent) = (Vec::new(), Vec::new());
        for found in self.members.iter().map(search).collect::<JoinSet<_>>().join_all().await {
            found.map_or_else(|node| silent.push(node), |found| events.extend(found));
        }
        (events, silent)
    }

    /// Asks several nodes at once, and returns the answers by name. Those that `summary` found silent are not asked.
    pub(crate) async fn ask_each<'a>(
        &self,
        summary: &Summary,
        requests: impl IntoIterator<Item = (&'a str, Request)>,
    ) -> BTreeMap<String, Response> {
        let ask_one = |(name, request): (&str, Request)| {
            summary.nodes.iter().find(|node| node.name == name && node.answered())?;
            let address = self.members.iter().find(|node| node.name == name)?.address;
            let (name, key) = (name.to_owned(), self.key.clone());
            let asking = timeout(PATIENCE, async move {
                let mut connection = Connection::connect(address, &key).await?;
                // Only a short message may come first, and a probe can be as long as any packet.
                connection.ask(&Request::Verify(Vec::new())).await?;
                connection.ask(&request).await
            });
            Some(async move { Some((name, asking.await.ok()?.ok()?)) })
        };
        requests
            .into_iter()
            .filter_map(ask_one)
            .collect::<JoinSet<_>>()
            .join_all()
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    /// `None` if it did not answer.
    fn owner(&self, summary: &Summary, shard: ShardId) -> Option<&Registration> {
        let name = summary.map[shard.index()].owner.as_ref()?;
        let answered = summary.nodes.iter().any(|node| node.name == *name && node.answered());
        self.members.iter().find(|node| answered && node.name == *name)
    }

    async fn list(
        &self,
        owner: &Registration,
        shard: ShardId,
        next: &mut Option<Slot>,
        filter: &Filter,
        visit: &mut impl FnMut(FoundFlow<'_>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, Fault> {
        let mut connection = timeout(PATIENCE, Connection::connect(owner.address, &self.key)).await??;
        while let Some(from) = *next {
            let request = Request::Flows { shard, from, filter: filter.clone() };
            let Response::Flows(Some(page)) = timeout(PATIENCE, connection.ask(&request)).await?? else {
                return Err(Fault::Malformed);
            };
            for record in page.records.chunks(size_of::<Flow>()) {
                let flow = Flow::read_from_bytes(record).map_err(|_| Fault::Malformed)?;
                let expires_in =
                    Duration::from_millis(flow.deadline().millis_since(ShardTime(page.now_ms)).max(0) as u64);
                if visit(FoundFlow { flow, expires_in, shard, node: &owner.name }).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
            *next = page.next;
        }
        Ok(ControlFlow::Continue(()))
    }
}

async fn status(address: SocketAddrV4, key: ClusterKey) -> Result<NodeStatus, Fault> {
    match ask(address, key, Request::Status).await? {
        Response::Status(status) => Ok(*status),
        _ => Err(Fault::Malformed),
    }
}

async fn ask(address: SocketAddrV4, key: ClusterKey, request: Request) -> Result<Response, Fault> {
    Connection::connect(address, &key).await?.ask(&request).await
}
