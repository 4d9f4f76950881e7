//! The log of who held each block of ports, and that of each flow, from the point where a worker reports an event.
//!
//! Nothing here has to be reliable. An event stays in its shard, and is reported again, until it is confirmed, so a
//! sink only has to keep from confirming too soon.

mod accounts;
mod answer;
mod archive;
mod arrears;
mod block;
mod calendar;
mod chronicle;
mod collector;
mod contacts;
mod courier;
#[cfg(test)]
mod courier_tests;
mod cursor;
mod delivery;
mod directory;
mod disk;
#[cfg(test)]
mod disk_tests;
mod doubt;
mod errands;
mod excerpt;
mod expiry;
mod files;
#[cfg(test)]
mod fixtures;
mod flow_fields;
mod flows;
mod format;
mod gap;
mod hung;
mod inventory;
mod ipfix;
mod kept;
mod known_logs;
mod last_seen;
mod latest;
mod line;
mod link;
mod local;
mod locate;
mod needles;
mod pace;
mod peer_calendars;
mod recent;
mod replay;
mod report;
mod requests;
mod resend;
#[cfg(test)]
mod resend_tests;
mod salvage;
mod scrub;
mod shared;
mod sink;
mod spool;
mod stand_in;
mod steps;
mod survey;
mod syslog;
mod tail;
mod tally;
#[cfg(test)]
mod tests;
mod time;
mod transport;
mod troubles;
mod twins;

use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::time::Duration;

use anyhow::Result;
use keel_cluster::Registration;
use keel_functions::{CollectorProtocol, EventKind, FlowEvent, FurtherCollector, LogEntry, Sinks};
use keel_state::ShardId;

pub(crate) use self::accounts::{
    AccountLines, Attribution, FindReports, Found, Keeper, Session, while_in_contact,
};
pub use self::answer::{Answer, Holding};
pub use self::archive::Archive;
pub use self::block::{Block, Search, Subject};
use self::chronicle::keeper;
pub(crate) use self::chronicle::{Chronicle, Exchange, Feed, consult, in_seconds};
pub(crate) use self::collector::connect as connect_to_collector;
pub(crate) use self::contacts::Contacts;
pub(crate) use self::courier::Courier;
use self::courier::Inbox;
pub(crate) use self::directory::folder_name;
use self::disk::DiskSink;
pub use self::excerpt::{Excerpt, Present};
pub use self::files::Files;
use self::flows::FlowLog;
pub(crate) use self::flows::{FlowEntry, FlowHost, FlowRequest, FlowStore};
pub(crate) use self::known_logs::Marks;
pub(crate) use self::local::LocalDisk;
pub use self::locate::Located;
use self::peer_calendars::PeerCalendars;
pub(crate) use self::peer_calendars::{medians, read_calendar};
pub(crate) use self::report::{Report, Status};
pub(crate) use self::requests::{NO_LOG, Request, Response, ask};
pub(crate) use self::resend::{ReadLines, Resending};
pub(crate) use self::salvage::Salvage;
use self::scrub::{Debt, Scrubber};
pub(crate) use self::sink::{Entry, GATHER, Host, runtime};
use self::sink::{QUEUE, gather};
use self::spool::Spool;
use self::stand_in::StandIn;
pub use self::survey::Survey;
use self::tail::Tail;
pub(crate) use self::tally::{Count, Tally};
use self::time::LAPSE_MS;
pub(crate) use self::time::{
    CHECKPOINT_EVERY, HOUR_MS, LONGEST_QUESTION, LONGEST_TOLERANCE_S, check_times, timestamp,
};
pub(crate) use self::troubles::Troubles;
use crate::config::Config;
use crate::now;
use crate::process::{calendar_ms, spawn};

/// Added to the node's id. Blocks, flows and `keel resend` have the observation domains below it.
const FIRST_DOMAIN_OF_ACCOUNTS: u32 = 3 << u16::BITS;
/// A node that has never sent `log.collector` any accounts begins so many hours back.
const FIRST_HOURS_OF_ACCOUNTS: u64 = 7 * 24;
/// See [`Tail::behind_after`].
const BEHIND_AFTER: Duration = Duration::from_secs(20);
const EXPIRE_EVERY: Duration = Duration::from_secs(600);

/// Where the workers put their reports.
#[derive(Clone)]
pub(crate) struct Reports {
    blocks: Vec<(Sinks, SyncSender<Entry>)>,
    flows: Sender<FlowEntry>,
    /// `None` if this node has no `log.directory`.
    pub flow_store: Option<FlowStore>,
}

/// The other ends of [`Reports`].
pub(crate) struct Queues(Vec<(Sinks, Receiver<Entry>)>, Receiver<FlowEntry>, Reports);

pub(crate) fn queues(config: &Config, files: Option<&Files>) -> (Reports, Queues) {
    let sinks =
        [(Sinks::DISK, config.log.directory.is_some()), (Sinks::COLLECTOR, config.log.collector.is_some())];
    let queue = |(sink, _)| {
        let (sender, receiver) = mpsc::sync_channel(QUEUE);
        ((sink, sender), (sink, receiver))
    };
    let (senders, receivers) = sinks.into_iter().filter(|(_, wanted)| *wanted).map(queue).unzip();
    let (flows, of_flows) = mpsc::channel();
    let flow_store = files.map(|files| FlowStore::new(files, config.log.keep_flows_hours));
    let reports = Reports { blocks: senders, flows, flow_store };
    (reports.clone(), Queues(receivers, of_flows, reports))
}

impl Reports {
    /// Never waits.
    pub fn report(&self, shard: ShardId, report: &[u8]) {
        if let Some(event) = FlowEvent::from_report(report) {
            let _ = self.flows.send((shard, event));
            return;
        }
        let Some((entry, pending)) = LogEntry::from_report(report) else { return };
        for (_, queue) in self.blocks.iter().filter(|(sink, _)| pending.has(*sink)) {
            let _ = queue.try_send((shard, entry));
        }
    }
}

impl Queues {
    /// Starts a thread for each sink and each chore, since any may be stuck for a long time.
    pub fn start(
        self,
        config: &Config,
        me: &Registration,
        host: &impl FlowHost,
        disk: Option<&LocalDisk>,
        troubles: &Troubles,
        (courier, inbox): (Courier, Inbox),
    ) -> Result<()> {
        let Self(queues, of_flows, Reports { blocks: senders, flow_store, .. }) = self;
        let for_collector = senders.into_iter().find(|(sink, _)| *sink == Sinks::COLLECTOR);
        // There is no collector without a directory.
        let Some((disk, store)) = disk.zip(flow_store) else { return Ok(()) };
        keeper::begin(&disk.files);
        for (kind, further) in feeds(config) {
            let address = further.map(|it| &it.address).or(config.log.collector.as_ref());
            let feed = Feed { kind, collector: further.map(|it| it.name.clone()) };
            disk.files.chronicle.add_feed(feed, address.expect("a feed has a collector"));
        }
        let (files, its_host, credentials) = (disk.files.clone(), host.clone(), config.credentials());
        spawn("log-chronicle", move || keeper::run(&files, &its_host, &credentials))?;
        let stand_in = StandIn::new(courier.clone(), for_collector.map(|(_, it)| it), disk, troubles.clone());
        let parts = (courier.clone(), host.clone(), disk.clone(), stand_in.clone());
        spawn("log-errands", move || {
            let (courier, host, disk, stand_in) = parts;
            let serve = errands::serve(&courier, inbox, &host, &disk, &stand_in);
            runtime().block_on(async {
                tokio::join!(serve, stand_in.watch(&host), stand_in.guard_arrears(&host))
            });
        })?;
        start_tails(config, me, &disk.files, &store, troubles)?;
        FlowLog { host: host.clone(), store, credentials: config.credentials(), troubles: troubles.clone() }
            .start(config, me, of_flows)?;
        for (sink, queue) in queues {
            let (config, me, host, troubles) = (config.clone(), me.clone(), host.clone(), troubles.clone());
            let (disk, stand_in) = (disk.clone(), stand_in.clone());
            if sink == Sinks::COLLECTOR {
                spawn("log-collector", move || {
                    collector::run(&config, &me, &queue, &host, &disk, &stand_in, &troubles)
                })?;
                continue;
            }
            let (logs, its_host, credentials) = (disk.known_logs.clone(), host.clone(), config.credentials());
            spawn("log-known", move || logs.run(&its_host, &credentials))?;
            let (files, debt) = (disk.files.clone(), Debt::new(troubles.clone()));
            let scrubber = Scrubber::new(disk.clone(), config.credentials(), troubles.clone(), debt.clone());
            let sink = DiskSink::new(host.clone(), disk, config.credentials(), troubles, debt)
                .with_courier(courier.clone());
            let calendars = PeerCalendars::default();
            let (comparer, its_host, credentials) = (calendars.clone(), host.clone(), config.credentials());
            spawn("log-calendars", move || comparer.run(&its_host, &credentials))?;
            spawn("log-disk", move || sink.run(&queue, &calendars))?;
            spawn("log-scrub", move || scrubber.run(&host))?;
            if let Some(days) = config.log.keep_days {
                let spool = config.log.collector.is_none().then(|| Spool::new(&files, Some(days)));
                spawn("log-expiry", move || expire(&files, days, spool))?;
            }
        }
        Ok(())
    }
}

/// Each kind of event that goes to each collector, which is `None` for `log.collector`.
fn feeds(config: &Config) -> impl Iterator<Item = (EventKind, Option<&FurtherCollector>)> {
    let kinds = [EventKind::Blocks, EventKind::Flows, EventKind::Accounts];
    let of_first = config.log.collector.iter().flat_map(move |_| kinds.map(|kind| (kind, None)));
    let of_others =
        config.log.more_collectors.iter().flat_map(|it| it.events.iter().map(move |&kind| (kind, Some(it))));
    of_first.chain(of_others)
}

fn start_tails(
    config: &Config,
    me: &Registration,
    files: &Files,
    flows: &FlowStore,
    troubles: &Troubles,
) -> Result<()> {
    for (kind, other) in feeds(config).filter(|&(kind, other)| other.is_some() || kind == EventKind::Accounts)
    {
        let config = other.map_or_else(|| config.clone(), |it| config.with_collector(it));
        let first_domain = match kind {
            EventKind::Blocks => 0,
            EventKind::Flows => flows::FIRST_DOMAIN,
            EventKind::Accounts if config.log.protocol == CollectorProtocol::Netflow9Udp => continue,
            EventKind::Accounts => FIRST_DOMAIN_OF_ACCOUNTS,
        };
        let tail = Tail {
            source: cursor::Source {
                kind,
                name: other.map(|it| it.name.clone()),
                files: files.clone(),
                flows: flows.clone(),
            },
            collector: config.log.collector.clone().expect("there is no tail without a collector"),
            behind_after: BEHIND_AFTER,
            first_hours: if other.is_some() { 0 } else { FIRST_HOURS_OF_ACCOUNTS },
            troubles: troubles.clone(),
        };
        let domain = first_domain + u32::from(me.member.node.0);
        let chronicle = files.chronicle.clone();
        spawn("log-tail", move || {
            tail.run(|| collector::connect(&tail.collector, &config, domain, &chronicle))
        })?;
    }
    Ok(())
}

/// `spool` is what an earlier run sent to a collector, if this one has none whose thread would see to that.
fn expire(files: &Files, days: u32, mut spool: Option<Spool>) {
    let expiry = files.expiry(now());
    loop {
        expiry
            .delete_older_than(days, now(), calendar_ms())
            .and(spool.iter_mut().try_for_each(Spool::expire))
            .unwrap_or_else(|error| tracing::warn!("{error:#}"));
        std::thread::sleep(EXPIRE_EVERY);
    }
}
