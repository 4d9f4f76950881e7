//! Asks a whole cluster about the NAT's flows, addresses and log.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;
use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use keel_cluster::Registration;
use keel_functions::{AddressRange, Flow, Plan, Wide};
use keel_node::admin::{self, Connection, Credentials, Fault, FoundRecord, Summary};
use keel_node::function::FunctionRequest;
use keel_state::ShardId;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::messages::{Census, Location, Measure, Request, Response, ShardCounts, Weight};
use super::several::Several;
use crate::block_log::{
    Count, Excerpt, FindReports, Found, Located, NO_LOG, Present, Search, Subject, Tally, folder_name,
    medians, read_calendar,
};
use crate::config::Config;
use crate::output::say;
use crate::plan;

/// For a node that others can still hear.
const PATIENCE: Duration = Duration::from_secs(2);
/// For a node to read a few files, and for each further hour that is asked about.
const SEARCH_PATIENCE: Duration = Duration::from_secs(30);
/// For it to read all its files of one hour.
const COUNT_PATIENCE: Duration = Duration::from_secs(600);
/// Months of a large log take hours to read.
const TELL_EVERY: Duration = Duration::from_secs(60);
/// An event that has been numbered, even just after a failover.
const ON_DISK_WITHIN: Duration = Duration::from_secs(12);

fn search_patience(times: &RangeInclusive<u64>) -> Duration {
    SEARCH_PATIENCE * (1 + ((times.end() - times.start()) / 3_600_000) as u32)
}

/// A flow, as its owner has it.
#[derive(Clone, Copy)]
pub struct FoundFlow<'a> {
    /// Its record.
    pub flow: Flow<Wide>,
    /// Until its deadline.
    pub expires_in: Duration,
    /// The name of the shard's owner.
    pub node: &'a str,
}

impl<'a> FoundFlow<'a> {
    /// `None` if the cluster runs another function.
    pub(crate) fn read(FoundRecord { record, expires_in, node, .. }: FoundRecord<'a>) -> Option<Self> {
        let flow = plan::read(record)?;
        Some(Self { flow, expires_in: expires_in + flow.lease_beyond_deadline(), node })
    }
}

/// The runtime's [client](admin::Client), with the NAT's own questions and types.
pub struct Client(pub(crate) admin::Client);

impl Deref for Client {
    type Target = admin::Client;

    fn deref(&self) -> &admin::Client {
        &self.0
    }
}

impl Client {
    /// See [`admin::Client::find`].
    pub async fn find(config: &Config) -> Result<Self> {
        admin::Client::find(config).await.map(Self)
    }

    /// See [`admin::Client::find_patiently`].
    pub async fn find_patiently(config: &Config) -> Result<Self> {
        admin::Client::find_patiently(config).await.map(Self)
    }

    /// See [`admin::Client::plan`].
    pub async fn plan(&self, config: &Config) -> Result<Arc<Plan>> {
        Ok(plan::within(&*self.0.plan(config).await?).clone())
    }

    /// See [`admin::Client::flows_of_shard`].
    pub async fn flows_of_shard(
        &self,
        summary: &Summary,
        shard: ShardId,
        mut visit: impl FnMut(FoundFlow<'_>),
    ) -> bool {
        let mut are_flows = true;
        let visit = |found: FoundRecord<'_>| are_flows &= FoundFlow::read(found).map(&mut visit).is_some();
        self.0.flows_of_shard(summary, shard, visit).await && are_flows
    }

    /// Where each subject belongs, by the newest policy that any node has. Nothing is taken from the operator's own file.
    pub(crate) async fn locate(&self, summary: &Summary, subjects: &[Subject]) -> Result<Vec<Location>> {
        let mut all = vec![None; subjects.len()];
        let take = |at: usize, answer| {
            let Response::Locate(location) = answer else { return None };
            // An address never leaves its shard, even when it leaves the pool.
            all[at] = all[at].into_iter().chain([location]).max_by_key(|it| (it.search.is_some(), it.policy));
            Some(Ok(()))
        };
        let requests = || subjects.iter().copied().map(Request::Locate).collect();
        self.search_files(summary, SEARCH_PATIENCE, requests, take).await;
        all.into_iter().collect::<Option<_>>().context("no node answers; see `keel status`")
    }

    /// How the calendar of each of `shards` stands beside this machine's and most nodes', by each node that takes itself for the owner.
    pub async fn calendars(&self, summary: &Summary, shards: &[ShardId]) -> Vec<Vec<Present>> {
        let read = |node: &Registration| {
            let (address, key, shards) = (node.address, self.credentials().clone(), shards.to_vec());
            async move {
                let mut connection =
                    timeout(PATIENCE, Connection::connect(address, &key)).await.ok()?.ok()?;
                let mut readings = Vec::new();
                for shard in shards {
                    readings
                        .push(timeout(PATIENCE, read_calendar(&mut connection, Some(shard))).await.ok()??);
                }
                Some(readings)
            }
        };
        let asking: JoinSet<_> =
            self.members().iter().filter(|node| summary.answered(&node.name)).map(read).collect();
        let nodes: Vec<_> = asking.join_all().await.into_iter().flatten().collect();
        let of_shard = |at: usize| {
            let readings = nodes.iter().map(|readings| readings[at]);
            // Not every node's, or one wrong calendar would make a gap of every shard's whole log.
            let medians = || medians(readings.clone().map(|(ahead_ms, _)| ahead_ms).collect());
            let present = |(owner_ms, checkpoint): (i64, Option<_>)| {
                let others_ahead_ms = medians().into_iter().chain([0]).map(|ms| ms - owner_ms).collect();
                Some(Present { checkpoint: checkpoint?, others_ahead_ms })
            };
            readings.clone().filter_map(present).collect()
        };
        (0..shards.len()).map(of_shard).collect()
    }

    /// Where the nodes' files have each subject around its times, and the nodes that could not be searched.
    pub async fn logged_blocks(
        &self,
        summary: &Summary,
        subjects: &[(Subject, RangeInclusive<u64>)],
    ) -> (Vec<Located>, Vec<String>) {
        let (mut all, mut silent) = (vec![Located::default(); subjects.len()], Vec::new());
        for attempt in 0..Located::ATTEMPTS {
            let (mut unknown, windows) = Located::wanted(&mut all, subjects, attempt);
            let Some(patience) = windows.iter().map(|(_, it)| search_patience(it)).max() else { break };
            let take = |at: usize, answer| match answer {
                Response::LoggedBlocks(found) => Some(found.map(|found| unknown[at].merge(found))),
                _ => None,
            };
            silent = self.search_log(summary, patience, Several::LoggedBlocks(windows), take).await;
        }
        (all, silent)
    }

    /// What the nodes' files have for each search, and the nodes that could not be searched.
    pub async fn block_events(
        &self,
        summary: &Summary,
        searches: &[(Search, RangeInclusive<u64>)],
    ) -> (Vec<Excerpt>, Vec<String>) {
        let (mut excerpts, mut silent) = (vec![Excerpt::default(); searches.len()], BTreeSet::new());
        for (searches, excerpts) in searches.chunks(Several::MOST).zip(excerpts.chunks_mut(Several::MOST)) {
            let patience = searches.iter().map(|(_, it)| search_patience(it)).max().unwrap_or_default();
            let take = |at: usize, answer| match answer {
                Response::BlockEvents(found) => Some(found.map(|found| excerpts[at].merge(found))),
                _ => None,
            };
            silent.extend(
                self.search_log(summary, patience, Several::BlockEvents(searches.to_vec()), take).await,
            );
        }
        (excerpts, silent.into_iter().collect())
    }

    /// [`search_files`](Self::search_files), with those of one shard in one request if every node takes that.
    async fn search_log(
        &self,
        summary: &Summary,
        patience: Duration,
        several: Several,
        mut take: impl FnMut(usize, Response) -> Option<Result<(), String>>,
    ) -> Vec<String> {
        if !several.go_together() {
            return self.search_files(summary, patience, || several.apart(), take).await;
        }
        // A connection's first request has to be short.
        let empty = (Vec::new(), Several::LoggedBlocks(Vec::new()));
        let (places, parts): (Vec<_>, Vec<_>) = [empty].into_iter().chain(several.by_shard()).unzip();
        let take_part = |part: usize, answers: Result<Vec<Response>, String>| match answers {
            Ok(answers) => places[part].iter().zip(answers).map(|(&at, it)| take(at, it)).collect(),
            Err(why) => Some(Err(why)),
        };
        self.search_files(summary, patience, || parts.clone(), take_part).await
    }

    /// The reports of accounts on every disk that answers. If the cluster `takes_accounts`, those that do not may have its only ones.
    pub(crate) async fn reports(
        &self,
        summary: &Summary,
        request: &FindReports,
        takes_accounts: bool,
    ) -> Found {
        let mut found = Found::default();
        let take = |_, answer: Result<Found, String>| Some(answer.map(|it| found.merge(it)));
        let silent = self.search_files(summary, SEARCH_PATIENCE, || vec![request.clone()], take).await;
        found.not_searched.extend(silent);
        found.has_log |= takes_accounts && !found.is_whole();
        found
    }

    /// Adds to the excerpt of each shard how many shards there were, where it has a log that has ended and that says so.
    pub async fn count_shards(
        &self,
        summary: &Summary,
        excerpts: &mut [(ShardId, Excerpt)],
        times: &RangeInclusive<u64>,
    ) {
        let ended = excerpts.iter_mut().filter(|(_, excerpt)| !excerpt.is_up_to_date());
        let (shards, mut ended): (Vec<_>, Vec<_>) = ended.map(|(shard, excerpt)| (*shard, excerpt)).unzip();
        if !shards.is_empty() {
            let requests =
                || shards.iter().map(|&shard| ShardCounts { shard, times: times.clone() }).collect();
            let take = |at: usize, counts: Result<BTreeMap<u64, Census>, String>| {
                let stated = |(log_ms, census): (u64, Census)| Some((log_ms, census.shards?));
                Some(counts.map(|it| ended[at].shard_counts.extend(it.into_iter().filter_map(stated))))
            };
            self.search_files::<ShardCounts>(summary, search_patience(times), requests, take).await;
        }
    }

    async fn count(&self, summary: &Summary, count: Count, tally: &mut Tally, is_repeat: bool) -> Result<()> {
        let take = |_, counted: Result<_, _>| Some(counted.map(|it| tally.add(it, is_repeat)));
        let mut silent = self.search_files(summary, COUNT_PATIENCE, || vec![count.clone()], take).await;
        silent.retain(|why| !why.contains(NO_LOG));
        ensure!(silent.is_empty(), "the files of {} could not be read", silent.join(", "));
        Ok(())
    }

    /// Fails unless the nodes that are not forgotten have every event of the log between them. This reads all their files.
    pub(crate) async fn check_log(&self, forgotten: &str) -> Result<()> {
        let (summary, mut tally) = (self.summary().await, Tally::default());
        let count = async |tally: &mut Tally, hour, is_repeat| {
            self.count(&summary, Count { hour, forgotten: forgotten.to_owned() }, tally, is_repeat).await
        };
        // No file need have a checkpoint yet that counts the latest events.
        let shards = Vec::from_iter((0..summary.shards as u16).map(ShardId));
        let present = self.calendars(&summary, &shards).await;
        count(&mut tally, None, false).await?;
        tally.expect_known_logs();
        for (&shard, present) in shards.iter().zip(present) {
            present.iter().for_each(|it| tally.expect(shard, it.checkpoint));
        }
        let (hours, mut told_at) = (tally.hours(), Instant::now());
        for (done, &hour) in hours.iter().enumerate() {
            if told_at.elapsed() >= TELL_EVERY {
                say!("The other nodes have read {done} of the log's {} hours.", hours.len());
                told_at = Instant::now();
            }
            count(&mut tally, Some(hour), false).await?;
        }
        // Further hours may have begun meanwhile.
        let recent = hours.iter().rev().nth(1).copied().unwrap_or(0);
        let give_up_at = Instant::now() + ON_DISK_WITHIN;
        while tally.missing() > 0 {
            ensure!(Instant::now() < give_up_at, "{} events are on none of the other disks", tally.missing());
            sleep(PATIENCE).await;
            count(&mut tally, None, true).await?;
            for hour in tally.hours().into_iter().filter(|&hour| hour >= recent) {
                count(&mut tally, Some(hour), true).await?;
            }
        }
        match tally.lost_hours()[..] {
            [] => Ok(()),
            ref all @ [first, ..] => bail!(
                "files of {} hours, from {} on, have gone from the other disks since that of {forgotten} was last listed",
                all.len(),
                folder_name(first)
            ),
        }
    }

    /// Gives `take` each node's answer to each request, after its index. Returns the nodes that could not be searched, each with the reason.
    async fn search_files<Q: FunctionRequest<Response: Send> + Send + Sync + 'static>(
        &self,
        summary: &Summary,
        patience: Duration,
        requests: impl Fn() -> Vec<Q>,
        mut take: impl FnMut(usize, Q::Response) -> Option<Result<(), String>>,
    ) -> Vec<String> {
        let search = |node: &Registration| {
            let (name, answered) = (node.name.clone(), summary.answered(&node.name));
            let (address, key, requests) = (node.address, self.credentials().clone(), requests());
            let asking = async move {
                let mut connection =
                    timeout(patience, Connection::connect(address, &key)).await.ok()?.ok()?;
                let mut answers = Vec::new();
                for request in requests {
                    answers.push(timeout(patience, connection.ask_function(&request)).await.ok()?.ok()?);
                }
                Some(answers)
            };
            async move { (name, if answered { asking.await } else { None }) }
        };
        let answers = self.members().iter().map(search).collect::<JoinSet<_>>().join_all().await;
        let failure = |(name, answers): (String, Option<Vec<Q::Response>>)| {
            let outcome: Option<Result<(), String>> =
                answers.and_then(|all| all.into_iter().enumerate().map(|(at, it)| take(at, it)).collect());
            let outcome = outcome.unwrap_or_else(|| Err("no answer".to_owned()));
            outcome.err().map(|reason| format!("{name} ({reason})"))
        };
        answers.into_iter().filter_map(failure).collect()
    }

    /// The heaviest subscribers of each shard, and how many shards' owners did not say. All nodes work at once, on one shard at a time.
    pub(crate) async fn heaviest(&self, measure: Measure, most: u16) -> (Vec<Weight>, usize) {
        let (summary, mut owned) = (self.summary().await, BTreeMap::<_, Vec<_>>::new());
        for shard in (0..summary.shards as u16).map(ShardId) {
            self.owner(&summary, shard).inspect(|owner| owned.entry(owner.address).or_default().push(shard));
        }
        let ask_for_each = |(address, shards): (_, Vec<_>)| {
            let (key, mut answers) = (self.credentials().clone(), Vec::new());
            async move {
                for shard in shards {
                    let asking = timeout(
                        SEARCH_PATIENCE,
                        ask(address, key.clone(), Request::Heaviest(shard, measure, most)),
                    );
                    let Ok(Ok(Response::Heaviest(weights))) = asking.await else { break };
                    answers.extend(weights);
                }
                answers
            }
        };
        let answers = owned.into_iter().map(ask_for_each).collect::<JoinSet<_>>().join_all().await.concat();
        (answers.concat(), summary.shards - answers.len())
    }

    /// The addresses that are draining under `plan`, and whose shard's owner says that nobody is left on them.
    pub async fn vacated(&self, plan: &Plan) -> Vec<AddressRange> {
        if plan.draining().is_empty() {
            return Vec::new();
        }
        let (summary, policy) = (self.summary().await, plan.policy().version);
        let mut owned = BTreeMap::<_, Vec<_>>::new();
        for shard in (0..summary.shards as u16).map(ShardId) {
            self.owner(&summary, shard).inspect(|owner| owned.entry(&*owner.name).or_default().push(shard));
        }
        let requests = owned.into_iter().map(|(name, shards)| (name, Request::Vacated { shards, policy }));
        let addresses = |answer| if let Response::Vacated(vacated) = answer { vacated } else { Vec::new() };
        self.ask_functions(&summary, requests).await.into_values().flat_map(addresses).collect()
    }
}

async fn ask(address: SocketAddrV4, key: Credentials, request: Request) -> Result<Response, Fault> {
    Connection::connect(address, &key).await?.ask_function(&request).await
}
