//! Takes batches of accounting messages to two disks and to their subscribers' shards, and only then answers them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use ipnet::IpNet;
use keel_functions::{Plan, Realm, SubscriberName};
use keel_node::admin::Credentials;
use keel_state::{Member, ShardId};
use tokio::net::UdpSocket;
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use twox_hash::XxHash3_64;

use super::board::{Board, Outcome};
use crate::admin::{Notice, Notices};
use crate::block_log::{Contacts, FlowHost, Keeper, Report, ask};

/// Messages in one batch.
const BATCH: usize = 4096;
/// Each batch costs some syncs and connections, so messages gather for so long first.
const GATHER: Duration = Duration::from_millis(10);
/// For a node to answer. It is given up sooner if it drops out of contact.
const PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A prefix of more subscribers than this ends the flows of only so many.
const MOST_SUBSCRIBERS: usize = 256;

/// A message that waits for its answer.
pub(super) struct Pending {
    pub sender: SocketAddr,
    pub response: Vec<u8>,
    pub reports: Vec<Report>,
}

pub(super) struct Lane<H> {
    pub host: H,
    pub keeper: Keeper,
    pub credentials: Credentials,
    pub board: Board,
}

impl<H: FlowHost> Lane<H> {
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
            self.host.keeps_flows_on_disk().await,
            "the cluster's format has no accounts; run `keel upgrade finish`"
        );
        let contacts = self.host.contacts().await.context("the node is too busy to say who is in contact")?;
        let notices = Vec::from_iter(
            messages.iter().map(|it| Vec::from_iter(it.reports.iter().flat_map(|it| notices(&plan, it)))),
        );
        let (all, holders) = (notices.concat(), self.board.holders());
        let teller = Teller {
            host: &self.host,
            credentials: &self.credentials,
            contacts: &contacts,
            holders: &holders,
        };
        let storing = self.keeper.store(messages.iter().flat_map(|it| &it.reports), &contacts);
        let (stored, mut failed) = tokio::join!(storing, teller.tell(&all, true));
        failed.extend(all.iter().map(|it| it.shard).filter(|it| !holders.contains_key(it)));
        teller.tell(&Vec::from_iter(all.into_iter().filter(|it| !failed.contains(&it.shard))), false).await;
        stored.context("they do not reach two disks")?;
        let is_done = |(_, notices): &(_, Vec<Notice>)| notices.iter().all(|it| !failed.contains(&it.shard));
        batch.extend(messages.into_iter().zip(notices).filter(is_done).map(|(message, _)| message));
        failed
            .is_empty()
            .then_some(())
            .ok_or_else(|| anyhow!("the owners of {} shards cannot be told", failed.len()))
    }
}

struct Teller<'a, H> {
    host: &'a H,
    credentials: &'a Credentials,
    contacts: &'a Contacts,
    holders: &'a BTreeMap<ShardId, Vec<Member>>,
}

impl<H: FlowHost> Teller<'_, H> {
    /// Tells each shard's owner, or else its backups. Returns the shards for which that failed.
    async fn tell(&self, notices: &[Notice], is_for_owner: bool) -> BTreeSet<ShardId> {
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        for notice in notices {
            let holders = self.holders.get(&notice.shard).into_iter().flatten().enumerate();
            for (_, &holder) in holders.filter(|&(place, _)| (place == 0) == is_for_owner) {
                by_node.entry(holder).or_default().push(*notice);
            }
        }
        let (mut asking, mut failed) = (JoinSet::new(), BTreeSet::new());
        for node in self.contacts.present.iter().chain([&self.contacts.me]).cloned() {
            let Some(notices) = by_node.get(&node.member).cloned() else { continue };
            let credentials = self.credentials.clone();
            asking.spawn(async move {
                let answer =
                    timeout(PATIENCE, ask(&node, &credentials, &Notices { is_for_owner, notices })).await;
                Some((node.member, answer.ok()?.ok()?))
            });
        }
        // A node that has died would hold up every message for as long as it is waited for.
        while self.is_any_present(by_node.keys()).await {
            match timeout(LOOK_EVERY, asking.join_next()).await {
                Ok(Some(Ok(Some((node, shards))))) => {
                    by_node.remove(&node);
                    failed.extend(shards);
                }
                Ok(None) => break,
                _ => {}
            }
        }
        failed.into_iter().chain(by_node.into_values().flatten().map(|it| it.shard)).collect()
    }

    async fn is_any_present(&self, mut runs: impl ExactSizeIterator<Item = &Member>) -> bool {
        let is_in = |it: Contacts| {
            runs.any(|&run| it.me.member == run || it.present.iter().any(|it| it.member == run))
        };
        self.host.contacts().await.is_none_or(is_in)
    }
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

fn notices(plan: &Plan, report: &Report) -> Vec<Notice> {
    let digest =
        |parts: &[&String]| XxHash3_64::oneshot(&postcard::to_allocvec(parts).expect("they are texts"));
    let (session, account) =
        (digest(&[&report.nas, &report.session, &report.account]), digest(&[&report.account]));
    let began_ms = report.age_ms().map(|age| report.times_ms().start() - age);
    let notice =
        |(shard, subscriber)| Notice { shard, subscriber, status: report.event, session, account, began_ms };
    report.subscriber.into_iter().flat_map(|it| subscribers(plan, it)).map(notice).collect()
}
