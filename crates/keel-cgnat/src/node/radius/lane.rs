//! Takes batches of accounting messages to two disks and to their subscribers' shards, and only then answers them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use keel_functions::{Obstacle, Plan, Realm, SubscriberName};
use keel_state::ShardId;
use tokio::net::UdpSocket;
use tokio::sync::mpsc::Receiver;
use tokio::time::sleep;

use super::board::{Board, Outcome};
use super::owners::Owners;
use crate::admin::{Notice, Notices};
use crate::block_log::{Host, Keeper, Report};

/// Messages in one batch.
const BATCH: usize = 4096;
/// Each batch costs some syncs and connections, so messages gather for so long first.
const GATHER: Duration = Duration::from_millis(10);
/// A prefix of more subscribers than this ends the flows of only so many.
pub(super) const MOST_SUBSCRIBERS: usize = 256;

/// A message that waits for its answer.
pub(super) struct Pending {
    pub sender: SocketAddr,
    pub came_ms: i64,
    pub says_delay: bool,
    pub response: Vec<u8>,
    pub reports: Vec<Report>,
}

pub(super) struct Lane<H> {
    pub host: H,
    pub keeper: Keeper,
    pub owners: Owners,
    pub board: Board,
}

impl<H: Host> Lane<H> {
    pub async fn run(mut self, mut queue: Receiver<Pending>, socket: &UdpSocket) {
        while let Some(first) = queue.recv().await {
            sleep(GATHER).await;
            let mut batch = Vec::from_iter(
                [first].into_iter().chain(std::iter::from_fn(|| queue.try_recv().ok())).take(BATCH),
            );
            let count = batch.len();
            let outcome = self.settle(&mut batch).await;
            self.board.note_failure(outcome.err());
            self.board.count(Outcome::Stored, batch.len());
            self.board.count(Outcome::Unanswered, count - batch.len());
            for Pending { sender, response, .. } in batch {
                // The client asks again.
                let _ = socket.send_to(&response, sender).await;
            }
        }
    }

    /// Leaves those in the `batch` that may be answered.
    async fn settle(&mut self, batch: &mut Vec<Pending>) -> Result<()> {
        let (messages, plan) = (std::mem::take(batch), self.host.plan());
        ensure!(
            plan.sessions_per_shard() > 0,
            "the policy has no `subscribers.max_sessions`; run `keel apply`"
        );
        let contacts = self.host.contacts().await.context("the node is too busy to say who is in contact")?;
        let of_message = |it: &Pending| {
            Vec::from_iter(
                it.reports.iter().flat_map(|report| notices(&plan, report, it.came_ms, it.says_delay)),
            )
        };
        let notices = Vec::from_iter(messages.iter().map(of_message));
        let storing = self.keeper.store(messages.iter().flat_map(|it| &it.reports), &contacts);
        let telling = notices.iter().flatten().map(|&it| (it.shard, it)).collect();
        let (stored, outcomes) = tokio::join!(storing, self.owners.tell(&self.host, telling, Notices));
        stored.context("they do not reach two disks")?;
        let outcomes = BTreeMap::from_iter(outcomes);
        let is_stored = |it: &Notice| matches!(outcomes.get(&it.subscriber), Some(None));
        let is_done = |(_, notices): &(_, &Vec<Notice>)| notices.iter().all(is_stored);
        batch.extend(messages.into_iter().zip(&notices).filter(is_done).map(|(message, _)| message));
        ensure!(
            !outcomes.values().any(|it| matches!(it, Some(Obstacle::NoRoom))),
            "a shard has no room for more sessions; raise `subscribers.max_sessions`"
        );
        let shards =
            BTreeSet::from_iter(notices.iter().flatten().filter(|it| !is_stored(it)).map(|it| it.shard));
        ensure!(shards.is_empty(), "the sessions of {} shards' subscribers cannot be stored", shards.len());
        Ok(())
    }
}

/// Whether [`subscribers`] leaves some out.
pub(super) fn is_too_wide(plan: &Plan, reported: SubscriberName) -> bool {
    let network = reported.network();
    u32::from(plan.prefix_around(network.addr()).prefix_len().saturating_sub(network.prefix_len()))
        > MOST_SUBSCRIBERS.ilog2()
}

/// The subscribers that lie wholly in a report's address or prefix, each with its shard.
pub(super) fn subscribers(plan: &Plan, reported: SubscriberName) -> Vec<(ShardId, SubscriberName)> {
    let (network, mut found) = (reported.network(), Vec::new());
    let shard =
        |subscriber: SubscriberName| Some((plan.shard_of_inside(subscriber.network().addr())?, subscriber));
    match network {
        IpNet::V6(prefix) if Realm::behind(prefix).is_none() => {
            let length = plan.prefix_around(network.addr()).prefix_len();
            let parts = prefix.subnets(length).into_iter().flatten().take(MOST_SUBSCRIBERS);
            found.extend(parts.filter_map(|it| shard(SubscriberName::of_prefix(it.addr(), length))));
        }
        _ => found.extend(shard(reported)),
    }
    found
}

pub(super) fn notices(plan: &Plan, report: &Report, came_ms: i64, says_delay: bool) -> Vec<Notice> {
    let Some(of_session) = report.of_session(came_ms, says_delay) else { return Vec::new() };
    let notice = |(shard, subscriber)| Notice { shard, subscriber, report: of_session };
    report.subscriber.into_iter().flat_map(|it| subscribers(plan, it)).map(notice).collect()
}
