//! The log of flows, from the point where a worker reports an event.
//!
//! A node appends its events to a [segment], copies that to a *twin*, and only then has their shards let them go. The collector is
//! sent the segments, and each has a cursor that says how far it has come. So nothing else need remember what was sent:
//! after any failure, whoever has a copy goes on from the cursor.

mod export;
mod record;
mod requests;
mod salvage;
mod segment;
mod store;
#[cfg(test)]
mod tests;
mod twins;
mod writer;

use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use keel_cluster::Registration;
use keel_functions::{EventKind, FlowEvent};
use keel_node::admin::Credentials;
use keel_state::ShardId;
use tokio::time::sleep;

use self::export::Exporter;
pub(super) use self::record::Page;
pub(crate) use self::requests::FlowRequest;
pub(super) use self::requests::Peer;
pub(super) use self::salvage::salvage;
pub(super) use self::segment::Name;
pub(crate) use self::store::FlowStore;
use self::twins::Twins;
use self::writer::Writer;
use super::collector::connect;
use super::{GATHER, Host, Troubles, runtime};
use crate::config::Config;
use crate::process::{calendar_ms, spawn};

/// Added to the node's id. Each connection numbers its records, and over UDP a collector tells them apart only by this.
pub(super) const FIRST_DOMAIN: u32 = 1 << u16::BITS;
const LOG: &str = "the log of flows";
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Once in so many looks, a node sees that its disk and its twins' still have all their segments.
const LOOKS_IN_STOCKTAKING: u64 = 20;
/// A disk that is short of room is warned of until no file has had to go early for so long.
const SHORT_FOR: Duration = Duration::from_secs(600);

/// An event, and its shard.
pub(crate) type FlowEntry = (ShardId, FlowEvent);

/// What this log needs of the node.
pub(crate) trait FlowHost: Host {
    /// Tells the events' shards that they may let them go.
    fn confirm_flows(&self, entries: Vec<FlowEntry>);

    /// Whether the newest plan logs any flows.
    fn logs_flows(&self) -> bool;
}

/// What its threads share.
#[derive(Clone)]
pub(super) struct FlowLog<H> {
    pub host: H,
    pub store: FlowStore,
    pub credentials: Credentials,
    pub troubles: Troubles,
}

impl<H: FlowHost> FlowLog<H> {
    /// A node without a collector still keeps the others' events.
    pub fn start(self, config: &Config, me: &Registration, queue: Receiver<FlowEntry>) -> Result<()> {
        if let Some(collector) = &config.log.collector {
            let exporter = self.exporter(collector, config.log.protocol.is_udp());
            let (config, domain) = (config.clone(), FIRST_DOMAIN + u32::from(me.member.node.0));
            spawn("log-flows-out", move || {
                exporter.serve(|| connect(&exporter.collector, &config, domain, exporter.store.chronicle()))
            })?;
        }
        let (mut writer, watcher) = (self.writer(), self.clone());
        spawn("log-flows", move || {
            runtime().block_on(async {
                loop {
                    sleep(GATHER).await;
                    writer.turn(queue.try_iter().collect()).await;
                }
            })
        })?;
        spawn("log-flows-twins", move || runtime().block_on(watcher.watch()))?;
        spawn("log-flows-files", move || runtime().block_on(self.tend()))?;
        Ok(())
    }

    fn exporter(&self, collector: &str, is_udp: bool) -> Exporter<H> {
        let Self { host, store, credentials, troubles, .. } = self.clone();
        Exporter { collector: collector.to_owned(), is_udp, store, host, credentials, troubles }
    }

    fn writer(&self) -> Writer<H> {
        Writer::new(self.host.clone(), self.store.clone(), self.twins(), self.troubles.clone())
    }

    fn twins(&self) -> Twins {
        Twins::new(self.store.clone(), self.credentials.clone())
    }

    /// It never waits for this node's disk.
    async fn watch(&self) {
        let (twins, mut runs, mut asked_ms) = (self.twins(), Vec::new(), None);
        for look in 1_u64.. {
            sleep(LOOK_EVERY).await;
            let began_ms = calendar_ms();
            let Some(contacts) = self.host.contacts().await else { continue };
            let before = std::mem::replace(&mut runs, contacts.present.iter().map(|it| it.member).collect());
            let is_thorough = look % LOOKS_IN_STOCKTAKING == 0 || runs != before;
            let is_answered = twins.compare(&contacts, is_thorough).await;
            if is_thorough {
                asked_ms = (is_answered && contacts.absent.is_empty()).then_some(began_ms);
            }
            if let Some(time_ms) = asked_ms.take_if(|_| self.store.has_second_copies(&contacts)) {
                self.store.chronicle().note_compared(EventKind::Flows, time_ms);
            }
        }
    }

    /// Keeps the files whole, on two disks, and no longer than they are wanted.
    async fn tend(&self) {
        let Self { host, store, troubles, .. } = self;
        let (mut twins, mut short_at) = (self.twins(), None);
        for look in 1_u64.. {
            let mut outcome = store.load().and(store.expire(store.uptime_s(), calendar_ms()));
            if look % LOOKS_IN_STOCKTAKING == 0 {
                outcome = outcome.and(store.take_stock());
            }
            match store.make_room(|| store.is_short_of_room()) {
                Ok(true) => short_at = Some(Instant::now()),
                other => outcome = outcome.and(other.map(drop)),
            }
            let short =
                short_at.filter(|at| at.elapsed() < SHORT_FOR).map(|_| anyhow!("the disk is nearly full"));
            let consequence = "the oldest files that the collector has are deleted early";
            troubles.note_of(LOG, "`log.keep_flows_hours`", consequence, &short.map_or(Ok(()), Err));
            outcome = outcome.and(store.save());
            if let Some(contacts) = host.contacts().await {
                let repaired = twins.repair(&contacts).await;
                troubles.note_of(
                    LOG,
                    "a second disk with earlier events",
                    "this node has the only copy",
                    &repaired,
                );
            }
            troubles.note_of(
                LOG,
                "this node's disk",
                "events wait in memory until they are delivered",
                &outcome,
            );
            sleep(LOOK_EVERY).await;
        }
    }
}
