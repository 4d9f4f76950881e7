//! Asks a whole cluster, some of which may be dead.

use std::collections::{BTreeMap, HashSet};
use std::net::SocketAddrV4;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use keel_cluster::Registration;
use keel_state::{Arrangement, ShardId, Slot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::connection::{Connection, Fault};
use super::gather::{ROUND, ask_all, ask_one};
use super::{
    ClusterStatus, Credentials, Evidence, FileStanding, FlowPage, Incident, Lag, NodeStatus, NodeView,
    Request, Response, Rollout, Stalls, Summary, discovery,
};
use crate::config::{Config, policy};
use crate::function::{Envelope, FunctionRequest, Plan, Selection};

/// For a node that others can still hear.
const PATIENCE: Duration = Duration::from_secs(2);

/// For etcd to choose another leader.
const ELECTION_PATIENCE: Duration = Duration::from_secs(10);

/// For one shard of a listing, which may be handed over while it is listed.
const OWNERS_TRIED: usize = 4;
/// For all the takeovers of one failure. A listing does not wait, since it is of use with some shards missing.
const TAKEOVER_PATIENCE: Duration = Duration::from_secs(5);

/// A flow, as its owner has it.
#[derive(Clone, Copy)]
pub struct FoundRecord<'a> {
    /// Its record.
    pub record: &'a [u8],
    /// Until its deadline.
    pub expires_in: Duration,
    /// Its shard.
    pub shard: ShardId,
    /// The name of the shard's owner.
    pub node: &'a str,
}

/// How far a walk through one shard has come.
struct Cursor {
    next: Option<Slot>,
    /// The flows that have been shown already, since they can come twice.
    shown: HashSet<u64>,
    /// As of the first page.
    arrangement: Option<Arrangement>,
    /// Whether that has changed since, so that flows may have been missed, and the walk must go round again.
    is_rearranged: bool,
    /// If it ends flows, one with the same id in a later page is another.
    kills: bool,
}

impl Cursor {
    fn new(kills: bool) -> Self {
        Self { next: Some(Slot(0)), shown: HashSet::new(), arrangement: None, is_rearranged: false, kills }
    }

    /// The flows of a page that are to be shown now.
    fn unshown<'a>(&mut self, page: &'a FlowPage) -> impl Iterator<Item = (&'a [u8], u32)> {
        page.iter().zip(&page.ids).filter(|&(_, &id)| self.shown.insert(id)).map(|(flow, _)| flow)
    }

    fn pass(&mut self, page: &FlowPage) {
        if self.kills {
            self.shown.clear();
        }
        self.next = page.next;
        self.is_rearranged |= *self.arrangement.get_or_insert(page.arrangement) != page.arrangement;
        if self.next.is_none() && self.is_rearranged {
            let shown = std::mem::take(&mut self.shown);
            *self = Self { shown, ..Self::new(self.kills) };
        }
    }
}

/// A way to every node of a cluster.
pub struct Client {
    key: Credentials,
    shards: usize,
    members: Vec<Registration>,
}

impl Client {
    /// Finds the nodes through etcd or through the node that `config` describes, whichever answers first. If
    /// neither answers at once, it tries any other node that it can find.
    pub async fn find(config: &Config) -> Result<Self> {
        let elsewhere = async {
            sleep(ROUND).await;
            timeout(PATIENCE, discovery::from_any_node(config)).await.ok().flatten()
        };
        let nearby = async {
            let found = Self::find_nearby(config).await;
            // A reader has no etcd to ask.
            match found.is_err() && config.key.reader().is_some() {
                true => {
                    timeout(PATIENCE, discovery::from_any_node(config)).await.ok().flatten().map_or(found, Ok)
                }
                false => found,
            }
        };
        let (shards, members) = tokio::select! {
            found = nearby => found?,
            Some(found) = elsewhere => found,
        };
        Ok(Self { key: config.credentials(), shards, members })
    }

    /// For a node to ask the cluster that it knows.
    pub(crate) fn of(view: &NodeView, key: Credentials) -> Self {
        Self { key, shards: view.map.len(), members: view.members.clone() }
    }

    /// A way to these nodes of the same cluster.
    pub fn with_members(&self, members: Vec<Registration>) -> Self {
        Self { key: self.key.clone(), shards: self.shards, members }
    }

    /// A way to the same nodes with another key.
    pub(crate) fn with_key(self, key: Credentials) -> Self {
        Self { key, ..self }
    }

    /// The number of shards, and the running nodes.
    async fn find_nearby(config: &Config) -> Result<(usize, Vec<Registration>)> {
        let from_etcd = async {
            let contents = config.etcd().await?.read().await.map_err(|error| config.etcd_failure(error))?;
            // An etcd that was wiped is no reason to give up on the nodes, which know better.
            let spec = contents.spec.with_context(|| {
                format!(
                    "etcd knows no cluster {:?}; check `cluster.name`, or start a node if the cluster is new, \
                     or run `keel restore-map` if etcd was wiped",
                    config.cluster.name
                )
            })?;
            let running: Vec<_> = contents.registrations.into_iter().filter(|node| !node.gone).collect();
            // Half way through a rotation, the cluster spec does not name the new key yet.
            let keys: Vec<_> =
                running.iter().flat_map(|node| &node.keys).chain([&spec.key_fingerprint]).collect();
            ensure!(config.key.shared_with(&keys).is_some(), config.wrong_key());
            let shards = discovery::shard_count(&spec);
            Ok((shards.context("etcd does not say how many shards the cluster has")?, running))
        };
        let from_node = async {
            let view =
                timeout(PATIENCE, ask_one::<NodeStatus>(config.address(), config.credentials())).await??.view;
            Ok((view.map.len(), view.members))
        };
        tokio::pin!(from_etcd, from_node);
        let neither = |etcd: anyhow::Error, node: Fault| match etcd.downcast_ref() {
            // That is why no node can be asked.
            Some(keel_etcd::Error::Format(_)) => etcd,
            _ if config.key.reader().is_some() => {
                anyhow!("the node at {} cannot be asked: {node}", config.address())
            }
            _ => anyhow!("{etcd:#}; nor can the node at {} be asked: {node}", config.address()),
        };
        tokio::select! {
            found = &mut from_etcd => match found {
                Ok(found) => Ok(found),
                Err(etcd) => from_node.await.map_err(|node| neither(etcd, node)),
            },
            found = &mut from_node => match found {
                Ok(found) => Ok(found),
                Err(node) => from_etcd.await.map_err(|etcd| neither(etcd, node)),
            },
        }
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
        let (answers, refusals) = ask_all(&self.members, &self.key, PATIENCE).await;
        let mut summary = Summary::new(self.shards, &self.members, &answers);
        let mut by_reason = BTreeMap::<_, Vec<_>>::new();
        refusals.iter().for_each(|(name, why)| by_reason.entry(why.to_string()).or_default().push(&**name));
        for (detail, warnings) in summary.warnings_mut() {
            warnings.extend(by_reason.iter().map(|(why, names)| {
                format!("{} cannot be asked: {why}", detail.sorted_list(names.iter().copied()))
            }));
        }
        summary
    }

    /// The same, and which shards forward nothing.
    pub async fn status(&self) -> ClusterStatus {
        let (evidence, summary) = tokio::join!(self.evidence(), self.summary());
        ClusterStatus::new(&evidence, summary)
    }

    /// `patience` is for a node that others can still hear.
    pub(crate) async fn stalls_within(&self, patience: Duration) -> Stalls {
        Stalls::new(self.shards, &ask_all(&self.members, &self.key, patience).await.0)
    }

    /// What each node that answers has of each shard.
    pub(crate) async fn evidence(&self) -> Vec<Evidence> {
        ask_all(&self.members, &self.key, PATIENCE).await.0
    }

    /// How the file of each node that answers compares with its policy.
    pub(crate) async fn files(&self) -> Vec<FileStanding> {
        self.statuses().await.into_iter().map(|answer| answer.file).collect()
    }

    /// What each node that answers says of itself.
    pub(crate) async fn statuses(&self) -> Vec<NodeStatus> {
        ask_all(&self.members, &self.key, PATIENCE).await.0
    }

    /// Asks every node how far a version of the policy has come. `None` once it is in force.
    pub(crate) async fn lag(&self, rollout: &mut Rollout) -> Option<Lag> {
        rollout.lag(self.shards, &self.members, &ask_all(&self.members, &self.key, PATIENCE).await.0)
    }

    /// The policy, as it would be stored, of the first node to answer with one that `is_wanted`.
    pub(crate) async fn find_policy(&self, mut is_wanted: impl FnMut(&str) -> bool) -> Option<String> {
        let ask =
            |node: &Registration| timeout(PATIENCE, ask(node.address, self.key.clone(), Request::Policy));
        let mut asking: JoinSet<_> = self.members.iter().map(ask).collect();
        while let Some(answer) = asking.join_next().await {
            if let Ok(Ok(Ok(Response::Policy(text)))) = answer
                && is_wanted(&text)
            {
                return Some(text);
            }
        }
        None
    }

    /// The plan of `config` with the cluster's policy, from the first node to answer. The file's own may have been edited.
    pub async fn plan(&self, config: &Config) -> Result<Arc<dyn Plan>> {
        let (ours, theirs) = (usize::from(config.cluster.shards), self.shards);
        ensure!(
            ours == theirs,
            "`cluster.shards` is {ours} here, but the cluster has {theirs}; use that value"
        );
        let text = self.find_policy(|_| true).await.context("no node answers; see `keel status`")?;
        policy::plan(&*config.plan, text.as_bytes())
    }

    /// Shows `visit` the flows of `shards` that match `selection`, until it breaks off. Returns the shards that could
    /// not be listed in full, because their owner is out of reach.
    pub async fn flows(
        &self,
        shards: impl Fn(ShardId) -> bool,
        selection: &Selection,
        visit: impl FnMut(FoundRecord<'_>) -> ControlFlow<()>,
    ) -> Vec<ShardId> {
        self.walk(shards, selection, false, visit).await
    }

    /// Shows `visit` every flow of one shard, in one try with the owner that `summary` names. Returns whether that
    /// was all of them. Several shards can be listed at once in this way.
    pub async fn flows_of_shard(
        &self,
        summary: &Summary,
        shard: ShardId,
        mut visit: impl FnMut(FoundRecord<'_>),
    ) -> bool {
        let Some(owner) = self.owner(summary, shard) else { return false };
        let request =
            |shard, from| Request::Flows { shard, from, selection: Selection::default(), kill: false };
        let mut visit = |found: FoundRecord<'_>| {
            visit(found);
            ControlFlow::Continue(())
        };
        self.list(owner, shard, &mut Cursor::new(false), request, &mut visit).await.is_some()
    }

    /// Whether flows may be left that the `--rejudge` which made a `policy` is to end.
    pub async fn may_owe_rejudge(&self, policy: &crate::function::Policy) -> bool {
        policy.rejudge && self.statuses().await.iter().all(|it| it.rejudged < policy.version)
    }

    /// Like [`flows`](Self::flows), but ends the flows.
    pub async fn kill_flows(
        &self,
        shards: impl Fn(ShardId) -> bool,
        selection: &Selection,
        visit: impl FnMut(FoundRecord<'_>) -> ControlFlow<()>,
    ) -> Vec<ShardId> {
        self.walk(shards, selection, true, visit).await
    }

    async fn walk(
        &self,
        shards: impl Fn(ShardId) -> bool,
        selection: &Selection,
        kill: bool,
        mut visit: impl FnMut(FoundRecord<'_>) -> ControlFlow<()>,
    ) -> Vec<ShardId> {
        let mut summary = self.summary().await;
        let selection =
            Selection { policy: selection.policy.max(summary.newest_policy), ..selection.clone() };
        let request = |shard, from| Request::Flows { shard, from, selection: selection.clone(), kill };
        // How long it may wait, in all, for shards that have no owner in reach.
        let mut patience = if kill { TAKEOVER_PATIENCE } else { Duration::ZERO };
        // An owner that has failed every try at one shard gets only one at each of its others.
        let (mut missing, mut failed) = (Vec::new(), HashSet::new());
        for shard in (0..self.shards as u16).map(ShardId).filter(|&shard| shards(shard)) {
            // Every copy has a flow in the same slot, so a new owner can go on where the old one stopped.
            let (mut listed, mut cursor) = (None, Cursor::new(kill));
            for tries in 1.. {
                let owner = self.owner(&summary, shard);
                if let Some(owner) = owner {
                    listed = self.list(owner, shard, &mut cursor, request, &mut visit).await;
                }
                let owner = owner.map(|owner| owner.member);
                failed.extend(owner.filter(|_| listed.is_none() && tries > OWNERS_TRIED));
                let is_hopeless = tries > OWNERS_TRIED || owner.is_none_or(|owner| failed.contains(&owner));
                if listed.is_some() || patience.is_zero() && is_hopeless {
                    break;
                }
                let began = Instant::now();
                sleep(ROUND).await;
                summary = self.summary().await;
                patience = patience.saturating_sub(began.elapsed());
            }
            match listed {
                Some(ControlFlow::Break(())) => break,
                Some(ControlFlow::Continue(())) => {}
                None => missing.push(shard),
            }
        }
        missing
    }

    /// The running nodes.
    pub fn members(&self) -> &[Registration] {
        &self.members
    }

    /// What it takes to connect to them.
    pub fn credentials(&self) -> &Credentials {
        &self.key
    }

    /// The failures that the nodes remember, oldest first, and the nodes that could not be asked.
    pub async fn incidents(&self, summary: &Summary) -> (Vec<Incident>, Vec<String>) {
        let names = || summary.nodes.iter().map(|node| node.name.as_str());
        let answers = self.ask_each(summary, names().map(|name| (name, Request::History))).await;
        let silent = names().filter(|&name| !answers.contains_key(name)).map(str::to_owned).collect();
        let history = |(name, answer)| match answer {
            Response::History(seen) => Some((name, jiff::Timestamp::now(), seen)),
            _ => None,
        };
        (Incident::gather(answers.into_iter().filter_map(history).collect()), silent)
    }

    /// The faults whose time flows have got back, oldest first, as far as the nodes remember.
    pub async fn credits(&self, summary: &Summary) -> Vec<super::Credited> {
        let asked = summary.nodes.iter().map(|node| (node.name.as_str(), Request::Credits));
        let seen = self.ask_each(summary, asked).await.into_values().flat_map(|answer| match answer {
            Response::Credits(seen) => seen,
            _ => Vec::new(),
        });
        super::Credited::gather(jiff::Timestamp::now(), seen.collect())
    }

    /// Asks several nodes at once, and returns the answers by name. Those that `summary` found silent are not asked.
    pub(crate) async fn ask_each<'a>(
        &self,
        summary: &Summary,
        requests: impl IntoIterator<Item = (&'a str, Request)>,
    ) -> BTreeMap<String, Response> {
        let ask_one = |(name, request): (&str, Request)| {
            let address = self.answering(summary, name)?.address;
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

    /// Puts the function's own requests to several nodes at once, and returns the answers by name. Those that `summary` found silent are not asked.
    pub async fn ask_functions<'a, Q: FunctionRequest>(
        &self,
        summary: &Summary,
        requests: impl IntoIterator<Item = (&'a str, Q)>,
    ) -> BTreeMap<String, Q::Response> {
        let requests =
            requests.into_iter().map(|(name, request)| (name, Request::Function(Envelope::new(&request))));
        let answers = self.ask_each(summary, requests).await.into_iter();
        answers.filter_map(|(name, answer)| Some((name, answer.of_function()?))).collect()
    }

    /// `None` if the shard has none, or it did not answer.
    pub fn owner(&self, summary: &Summary, shard: ShardId) -> Option<&Registration> {
        self.answering(summary, summary.map[shard.index()].owner.as_deref()?)
    }

    /// `None` if it did not answer.
    fn answering(&self, summary: &Summary, name: &str) -> Option<&Registration> {
        self.members.iter().find(|node| node.name == name).filter(|_| summary.answered(name))
    }

    /// `None` if this owner could not finish. The cursor then says where to go on.
    async fn list(
        &self,
        owner: &Registration,
        shard: ShardId,
        cursor: &mut Cursor,
        request: impl Fn(ShardId, Slot) -> Request,
        visit: &mut impl FnMut(FoundRecord<'_>) -> ControlFlow<()>,
    ) -> Option<ControlFlow<()>> {
        let mut connection =
            timeout(PATIENCE, Connection::connect(owner.address, &self.key)).await.ok()?.ok()?;
        while let Some(from) = cursor.next {
            let Ok(Ok(Response::Flows(Some(page)))) =
                timeout(PATIENCE, connection.ask(&request(shard, from))).await
            else {
                return None;
            };
            for (record, expires_in_ms) in cursor.unshown(&page) {
                let expires_in = Duration::from_millis(expires_in_ms.into());
                if visit(FoundRecord { record, expires_in, shard, node: &owner.name }).is_break() {
                    return Some(ControlFlow::Break(()));
                }
            }
            if page.repeat {
                return None;
            }
            cursor.pass(&page);
        }
        (!cursor.is_rearranged).then_some(ControlFlow::Continue(()))
    }
}

pub(super) async fn ask(
    address: SocketAddrV4,
    key: Credentials,
    request: Request,
) -> Result<Response, Fault> {
    Connection::connect(address, &key).await?.ask(&request).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_round_shows_no_flow_twice() {
        let resized = serde_json::from_str(r#"{"usable_slots": 1}"#).unwrap();
        let with_flow = |ids, arrangement| {
            let mut page = FlowPage { ids, next: Some(Slot(1)), arrangement, ..FlowPage::default() };
            page.push(b"flow", 0);
            page
        };
        for (ids, expected) in [(vec![7], 0), (vec![8], 1)] {
            let mut cursor = Cursor::new(false);
            let mut show = |page: FlowPage| {
                let count = cursor.unshown(&page).count();
                cursor.pass(&page);
                count
            };
            assert_eq!(show(with_flow(vec![7], Arrangement::default())), 1);
            assert_eq!(show(FlowPage { arrangement: resized, ..FlowPage::default() }), 0);
            assert_eq!(show(with_flow(ids, resized)), expected);
        }
    }
}
