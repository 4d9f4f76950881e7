//! Takes batches of accounting messages to two disks and to their subscribers' shards, and only then answers them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use keel_functions::{Obstacle, Plan};
use tokio::net::UdpSocket;
use tokio::sync::Mutex;
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::time::sleep;

use super::board::{Board, Outcome};
use super::owners::Owners;
use super::prefixes;
use crate::admin::{Notice, Notices};
use crate::block_log::{Host, Keeper, Report};

/// A batch is full once its messages are about so many subscribers.
const BATCH: usize = 4096;
/// Each batch costs some syncs and connections, so messages gather for so long first.
const GATHER: Duration = Duration::from_millis(10);

/// Messages that may wait. More would be answered only after their clients have asked again.
const QUEUE: usize = 65_536;
/// A message is tried again for so long, which outlasts a failover. Its client would wait longer before it asks again.
const TRIED_FOR: Duration = Duration::from_millis(1500);

/// A message that waits for its answer.
pub(super) struct Pending {
    pub sender: SocketAddr,
    pub came_ms: i64,
    pub says_delay: bool,
    pub response: Vec<u8>,
    pub reports: Vec<Report>,
    /// How many subscribers it is about.
    pub subscribers: usize,
    /// When it was first tried, once it is on the disks.
    pub tried_at: Option<Instant>,
}

/// Several lanes may take from one, so that no message waits behind a batch that is held up.
pub(super) struct Queue {
    sender: Sender<Pending>,
    receiver: Mutex<Receiver<Pending>>,
    board: Board,
}

impl Queue {
    pub fn new(board: Board) -> Self {
        let (sender, receiver) = mpsc::channel(QUEUE);
        Self { sender, receiver: Mutex::new(receiver), board }
    }

    pub fn push(&self, message: Pending) {
        if self.sender.try_send(message).is_err() {
            self.board.note_unanswered(1, "more come than can be stored");
        }
    }

    async fn next_batch(&self) -> Vec<Pending> {
        let mut receiver = self.receiver.lock().await;
        let mut batch = Vec::from_iter(receiver.recv().await);
        sleep(GATHER).await;
        let mut subscribers = batch.iter().map(|it| it.subscribers.max(1)).sum::<usize>();
        while subscribers < BATCH
            && let Ok(message) = receiver.try_recv()
        {
            subscribers += message.subscribers.max(1);
            batch.push(message);
        }
        batch
    }
}

pub(super) struct Lane<H> {
    pub host: H,
    pub keeper: Keeper,
    pub owners: Owners,
    pub board: Board,
}

/// What the owners have made of a message.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Progress {
    Done,
    Uncertain,
    NoRoom,
}

impl<H: Host> Lane<H> {
    pub async fn run(mut self, queue: &Queue, socket: &UdpSocket) {
        loop {
            let (batch, began) = (queue.next_batch().await, Instant::now());
            let progress = self.settle(&batch).await;
            let progress =
                progress.inspect_err(|why| self.board.note_unanswered(batch.len(), format_args!("{why:#}")));
            for (mut message, progress) in batch.into_iter().zip(progress.unwrap_or_default()) {
                match progress {
                    Progress::Done => {
                        self.board.count(Outcome::Stored, 1);
                        // The client asks again.
                        let _ = socket.send_to(&message.response, message.sender).await;
                    }
                    Progress::Uncertain if message.tried_at.get_or_insert(began).elapsed() < TRIED_FOR => {
                        queue.push(message)
                    }
                    Progress::Uncertain => self
                        .board
                        .note_unanswered(1, "the sessions of some shards' subscribers cannot be stored"),
                    Progress::NoRoom => self.board.note_unanswered(
                        1,
                        "a shard has no room for more sessions; raise `subscribers.max_sessions`",
                    ),
                }
            }
        }
    }

    /// Fails unless all of the `batch` is on two disks.
    async fn settle(&mut self, batch: &[Pending]) -> Result<Vec<Progress>> {
        let plan = self.host.plan();
        ensure!(
            plan.sessions_per_shard() > 0,
            "the policy has no `subscribers.max_sessions`; run `keel apply`"
        );
        let of_message = |it: &Pending| {
            Vec::from_iter(
                it.reports.iter().flat_map(|report| notices(&plan, report, it.came_ms, it.says_delay)),
            )
        };
        let notices = Vec::from_iter(batch.iter().map(of_message));
        let unstored = batch.iter().filter(|it| it.tried_at.is_none()).flat_map(|it| &it.reports);
        let telling = notices.iter().flatten().map(|&it| (it.shard, it)).collect();
        let (stored, outcomes) = tokio::join!(
            self.keeper.store(unstored, &self.host),
            self.owners.tell(&self.host, telling, Notices)
        );
        stored.context("they do not reach two disks")?;
        let outcomes = BTreeMap::from_iter(outcomes);
        let progress = |it: &Notice| match outcomes.get(&it.subscriber) {
            Some(None) => Progress::Done,
            Some(Some(Obstacle::NoRoom)) => Progress::NoRoom,
            _ => Progress::Uncertain,
        };
        Ok(notices.iter().map(|all| all.iter().map(progress).max().unwrap_or(Progress::Done)).collect())
    }
}

pub(super) fn notices(plan: &Plan, report: &Report, came_ms: i64, says_delay: bool) -> Vec<Notice> {
    let Some(of_session) = report.of_session(came_ms, says_delay) else { return Vec::new() };
    let notice = |(shard, subscriber)| Notice { shard, subscriber, report: of_session };
    report.subscriber.into_iter().flat_map(|it| prefixes::with_records(plan, it)).map(notice).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_batch_is_bounded_by_its_subscribers_and_not_by_its_messages() {
        let (queue, sender) = (Queue::new(Board::default()), ([192, 0, 2, 1], 1813).into());
        for subscribers in [prefixes::WITH_OWN_RECORDS; 100] {
            let (response, reports) = (Vec::new(), Vec::new());
            queue.push(Pending {
                sender,
                came_ms: 0,
                says_delay: false,
                response,
                reports,
                subscribers,
                tried_at: None,
            });
        }
        assert_eq!(queue.next_batch().await.len(), BATCH / prefixes::WITH_OWN_RECORDS);
    }
}
