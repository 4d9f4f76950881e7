//! The NAT's services in a node.
//!
//! | Thread | Does |
//! |---|---|
//! | `log-disk`, `log-collector` | take the log of port blocks to the disks and the collector |
//! | `log-flows`, `log-flows-out` | take the log of flows to the disks, and from there to the collector |
//! | `log-flows-twins`, `log-flows-files` | keep its cursors and files on two disks, and delete old ones |
//! | `log-scrub`, `log-expiry` | keep its files on two disks, and delete old ones |
//! | `log-chronicle` | keeps what no line of it says on every disk |
//! | `radius` | takes accounting messages to the disks |
//! | `log-tail` | each takes one kind of event from this node's disk to one collector |
//! | `bgp` (if configured) | tells BIRD which addresses to announce |

mod capture;
mod census;
mod floods;
mod forwards;
mod log_copies;
mod log_end;
mod log_host;
mod log_switch;
mod questions;
mod radius;
mod runs;
mod status;
mod walk;

use std::marker::PhantomData;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_cluster::Registration;
use keel_functions::Layout;
use keel_node::function::{Access, Answer, Envelope, Extension, FunctionStatus};
use keel_node::node::Handle;
use keel_state::{Entry, Member, ShardId};
use tokio::time::timeout;

use self::log_copies::Copies;
use self::log_end::NeedsDisks;
use self::log_host::LogHost;
pub use self::radius::rehearse as rehearse_radius;
use crate::admin::{
    Census, Holds, Location, Notices, OtherSessions, Request, Response, Search, SessionUpdates, Several,
    ShardCounts, SharedHandovers, WorstAddresses,
};
use crate::block_log::{
    self, AccountLines, Count, Courier, Exchange, Files, FindReports, FlowRequest, Host, LocalDisk, Located,
    Marks, NO_LOG, ReadLines, Reports, Troubles, check_times,
};
use crate::config::{Config, Credentials};
use crate::process::calendar_ms;
use crate::steering::Announcer;

/// With a stuck worker, questions about the calendar would otherwise take up the node's connections.
const CALENDAR_PATIENCE: Duration = Duration::from_secs(2);

struct Services<L> {
    host: LogHost<L>,
    credentials: Credentials,
    reports: Reports,
    log: Option<Files>,
    log_disk: Option<LocalDisk>,
    log_mail: tokio::sync::mpsc::Sender<(Member, Vec<u8>)>,
    log_troubles: Troubles,
    log_copies: Option<Copies<L>>,
    runs: runs::Tended,
    announcer: Option<Announcer>,
    floods: floods::Board,
    radius: Option<radius::Board>,
    owners: radius::Owners,
    sessions: radius::Sessions,
}

/// Starts the log of port blocks and the announcements to BIRD, as far as they are configured.
pub fn start_extension<L: Layout>(
    config: &keel_node::config::Config,
    me: &Registration,
    node: Handle,
) -> Result<Arc<dyn Extension>> {
    let (config, host) = (
        Config::of(config.clone()),
        LogHost::<L> {
            node: node.clone(),
            me: me.clone(),
            is_finishing: Arc::default(),
            needs_disks: Arc::default(),
            layout: PhantomData,
        },
    );
    let (log, log_troubles) = (Files::of(&config), Troubles::default());
    // Two other nodes keep its events meanwhile, as they would have if the disk had failed a moment later.
    log.iter().try_for_each(Files::prepare).unwrap_or_else(|error| tracing::warn!("{error:#}"));
    let mut log_disk =
        log.clone().map(|files| LocalDisk::new(files, config.log.keep_days, log_troubles.clone()));
    log_disk.iter_mut().for_each(|disk| disk.known_logs.set_cluster(&config.credentials()));
    let (reports, queues) = block_log::queues(&config, log.as_ref());
    let (courier, log_mail, inbox) = Courier::new(move |to, datagrams| node.send(to, datagrams));
    queues.start(&config, me, &host, log_disk.as_ref(), &log_troubles, (courier, inbox))?;
    let log_copies =
        log.as_ref().zip(log_disk.clone().zip(reports.flow_store.clone())).map(|(log, (disk, flows))| {
            Copies {
                host: host.clone(),
                disk,
                flows,
                chronicle: log.chronicle.clone(),
                troubles: log_troubles.clone(),
            }
        });
    log_copies.iter().for_each(|copies| drop(tokio::spawn(copies.clone().run())));
    let runs = runs::Tended::default();
    for worker in (0..host.node.workers()).filter(|_| log.is_some()) {
        tokio::spawn(log_switch::run::<L>(host.node.clone(), worker));
        tokio::spawn(runs::run::<L>(host.node.clone(), worker, runs.clone()));
    }
    tokio::spawn(forwards::run::<L>(host.node.clone()));
    let its_host = host.clone();
    let announcer = Announcer::start(&config, me.member, move || its_host.plan())?;
    let floods = floods::start::<L>(&config, &host.node);
    let owners = radius::Owners::new(config.credentials());
    let radius = config.radius.as_ref().zip(log.as_ref());
    let radius = radius
        .map(|(settings, files)| radius::start(&config, settings, files, host.clone(), &owners))
        .transpose()?;
    let sessions = radius::Sessions::default();
    Ok(Arc::new(Services {
        host,
        credentials: config.credentials(),
        reports,
        log,
        log_disk,
        log_mail,
        log_troubles,
        log_copies,
        runs,
        announcer,
        floods,
        radius,
        owners,
        sessions,
    }))
}

impl<L: Layout> Extension for Services<L> {
    fn handle_report(&self, shard: ShardId, report: &[u8]) {
        self.reports.report(shard, report);
    }

    fn handle_entry(&self, shard: ShardId, entry: &Entry) {
        self.announcer.iter().for_each(|announcer| announcer.adopt(shard, entry));
        self.owners.adopt(shard, entry);
    }

    fn handle_datagram(&self, from: Member, datagram: &[u8]) {
        let _ = self.log_mail.try_send((from, datagram.to_vec()));
    }

    fn respond(&self, request: Envelope) -> Answer<'_, Vec<u8>> {
        Box::pin(async move {
            if let Some(ShardCounts { shard, times }) = request.open() {
                let search = Search::Subscriber(shard, Ipv4Addr::UNSPECIFIED.into());
                let work = move |log: &Files| {
                    check_times(&times, 0)?;
                    let counts = log.search(search, &times)?.shard_counts.into_iter();
                    Ok(counts.map(|(log_ms, shards)| (log_ms, Census::of(shards))).collect())
                };
                return Some(Envelope::reply::<ShardCounts>(&self.with_log(work).await?));
            }
            if let Some(several) = request.open::<Several>() {
                return Some(Envelope::reply::<Several>(
                    &self.with_log(move |log| several.answer(log)).await?,
                ));
            }
            if let Some(count) = request.open::<Count>() {
                let disk = self.log_disk.clone();
                let work = move |_: &Files| count.answer(&disk.context(NO_LOG)?);
                return Some(Envelope::reply::<Count>(&self.with_log(work).await?));
            }
            if let Some(Marks(marks)) = request.open() {
                let known = &self.log_disk.as_ref()?.known_logs;
                known.add(marks);
                return Some(Envelope::reply::<Marks>(&Marks(known.list())));
            }
            if let Some(NeedsDisks) = request.open() {
                return Some(Envelope::reply::<NeedsDisks>(&self.host.needs_disks.load(Ordering::Relaxed)));
            }
            if let Some(exchange) = request.open::<Exchange>() {
                return Some(Envelope::reply::<Exchange>(
                    &self.with_log(|log| Ok(exchange.answer(log))).await?,
                ));
            }
            if let Some(request) = request.open::<FlowRequest>() {
                let store = self.reports.flow_store.clone();
                let work = move |_: &Files| request.answer(&store.context(NO_LOG)?);
                return Some(Envelope::reply::<FlowRequest>(&self.with_log(work).await?));
            }
            if let Some(request) = request.open::<ReadLines>() {
                return Some(Envelope::reply::<ReadLines>(&self.with_log(|log| request.answer(log)).await?));
            }
            if let Some(lines) = request.open::<AccountLines>() {
                return Some(Envelope::reply::<AccountLines>(&self.with_log(|log| lines.answer(log)).await?));
            }
            if let Some(request) = request.open::<FindReports>() {
                return Some(Envelope::reply::<FindReports>(
                    &self.with_log(move |log| request.answer(log)).await?,
                ));
            }
            if let Some(notices) = request.open() {
                return Some(Envelope::reply::<Notices>(
                    &self.sessions.handle(&self.host, &self.owners, notices).await,
                ));
            }
            if let Some(SessionUpdates(updates)) = request.open() {
                let outcomes = radius::store_sessions::<L>(&self.host.node, updates).await;
                return Some(Envelope::reply::<SessionUpdates>(&outcomes));
            }
            if let Some(notices) = request.open() {
                let answers = radius::find_other_sessions::<L>(&self.host.node, notices).await;
                return Some(Envelope::reply::<OtherSessions>(&answers));
            }
            if let Some(handovers) = request.open() {
                let outcomes = radius::hand_over_shared::<L>(&self.host.node, handovers).await;
                return Some(Envelope::reply::<SharedHandovers>(&outcomes));
            }
            if let Some(WorstAddresses(most)) = request.open() {
                return Some(Envelope::reply::<WorstAddresses>(&self.floods.report(most.into())));
            }
            if let Some(Holds(holds)) = request.open() {
                self.floods.learn(holds);
                return Some(Envelope::reply::<Holds>(&()));
            }
            Some(match request.open() {
                Some(request) => Envelope::reply::<Request>(&self.answer_command(request).await?),
                None => Envelope::reply::<block_log::Request>(&self.answer_log(request.open()?).await?),
            })
        })
    }

    fn finish(&self) -> Answer<'_, ()> {
        Box::pin(async {
            if self.log.is_some() { log_end::finish(&self.host, &self.credentials).await } else { Some(()) }
        })
    }

    fn access(&self, request: &Envelope) -> Access {
        match (request.open::<Request>(), request.open()) {
            (Some(request), _) => request.access(),
            (_, Some(block_log::Request::Calendar(_))) => Access::Read,
            _ if let Some(several) = request.open::<Several>() => Access::LoggedRead(format!("{several:?}")),
            _ if request.open::<ShardCounts>().is_some() => Access::Read,
            _ if request.open::<WorstAddresses>().is_some() => Access::Read,
            _ => request
                .open::<FindReports>()
                .map_or(Access::Change, |it| Access::LoggedRead(format!("{it:?}"))),
        }
    }

    fn status(&self) -> Answer<'_, FunctionStatus> {
        Box::pin(async {
            let (shards, pools) = questions::usage::<L>(&self.host.node).await?;
            let mut status =
                status::of(&shards, self.host.plan().max_subscribers(), self.log_troubles.list());
            status.troubles.extend(forwards::warnings::<L>(&self.host.node).await);
            if let Some(copies @ Copies { disk, flows, chronicle, .. }) = &self.log_copies {
                status.records_to_convert += self.runs.count_due::<L>(&self.host.node).await?;
                status.log_backlog += disk.arrears.count() + flows.backlog();
                status.troubles.extend(copies.doubts().await?.into_iter().chain(chronicle.warnings()));
            }
            self.floods.add_to(&mut status);
            self.radius.iter().for_each(|radius| radius.add_to(&mut status));
            let blind_rule = crate::plan::within(&*self.host.node.plan()).check_far_ends_of_rules().err();
            status.troubles.extend(blind_rule.map(|error| error.to_string()));
            Some(FunctionStatus { pools, ..status })
        })
    }
}

impl<L: Layout> Services<L> {
    async fn answer_command(&self, request: Request) -> Option<Response> {
        let node = &self.host.node;
        Some(match request {
            Request::Explain(probe) => {
                Response::Explain(Box::new(questions::explain::<L>(node, probe).await?))
            }
            Request::Vacated { shards, policy } => {
                Response::Vacated(questions::vacated::<L>(node, shards, policy).await?)
            }
            Request::BlockEvents { search, times } => {
                let work =
                    move |log: &Files| check_times(&times, 0).and_then(|()| log.search(search, &times));
                Response::BlockEvents(self.with_log(work).await?)
            }
            Request::LoggedBlocks { subject, times } => {
                let work = move |log: &Files| {
                    check_times(&times, Located::MARGIN_MS)
                        .map(|()| log.locate(&[(subject, times)]).remove(0))
                };
                Response::LoggedBlocks(self.with_log(work).await?)
            }
            Request::Locate(subject) => Response::Locate(Location::of(subject, &self.host.plan())),
            Request::Account(shard, address) => {
                Response::Account(census::account::<L>(node, shard, address).await?)
            }
            Request::Heaviest(shard, measure, most) => Response::Heaviest(
                census::weigh::<L>(node, shard).await?.map(|all| measure.heaviest(all, most)),
            ),
            Request::RuleHits => {
                let version = self.host.plan().policy().version;
                Response::RuleHits(version, census::rule_hits::<L>(node, version).await?)
            }
            Request::Capture { id, subscriber, is_last } => {
                Response::Capture(capture::collect::<L>(node, id, subscriber, is_last).await?)
            }
            Request::Checkpoint(shard) => {
                if self.log.is_some() {
                    self.host.checkpoint_shards(Some(shard), Duration::ZERO);
                }
                Response::Checkpoint
            }
        })
    }

    async fn answer_log(&self, request: block_log::Request) -> Option<block_log::Response> {
        use block_log::{Request, Response};

        let (disk, words) = (self.log_disk.as_ref().context(NO_LOG), |error| format!("{error:#}"));
        Some(match request {
            Request::Store(entries) => {
                Response::Stored(async { disk?.append(self.host.plan(), entries).await }.await.map_err(words))
            }
            Request::Scrub(query) => {
                Response::Scrub(async { disk?.answer(query).await }.await.map_err(words))
            }
            Request::Calendar(None) => Response::Calendar(calendar_ms(), None),
            Request::Calendar(Some(shard)) => {
                let present = questions::present_checkpoint::<L>(&self.host.node, shard);
                let present = timeout(CALENDAR_PATIENCE, present).await.ok()??;
                Response::Calendar(present.map_or_else(calendar_ms, |it| it.time_ms), present)
            }
        })
    }

    /// On another thread, since this one also talks to etcd in a failover. [`Files`] gives up on a file that hangs.
    async fn with_log<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Files) -> Result<T> + Send + 'static,
    ) -> Option<Result<T, String>> {
        let Some(log) = self.log.clone() else { return Some(Err(NO_LOG.to_owned())) };
        tokio::task::spawn_blocking(move || work(&log).map_err(|error| format!("{error:#}"))).await.ok()
    }
}
