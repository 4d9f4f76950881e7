//! The way to a node's threads, for the runtime and for a function's own services.

use std::sync::Arc;
use std::time::Duration;

use keel_cluster::Registration;
use keel_state::{BurstFunction, Engine, Member, ShardId, ShardWorkers, Time};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::control_thread::{ControlThread, Input};
use super::current_plan::CurrentPlan;
use super::engine::AnyEngine;
use super::mailbox::Sender;
use super::worker::{Command, WorkerView};
use crate::function::Plan;

/// For any one question to a worker, since a command's connection is not watched while it waits for its answer.
const WORKER_PATIENCE: Duration = Duration::from_secs(5);
/// Looks at whether the backups have caught up, a millisecond apart. After that the command asks again.
const LOOKS: usize = 500;
/// Backups that have not answered for this long are not waited for, or listing many stalled shards would take minutes.
const HOPELESS_AFTER: Duration = Duration::from_secs(1);

/// A running node. Work that is given to a worker runs between two of its rounds, so it must be short.
#[derive(Clone)]
pub struct Handle {
    pub(super) plan: CurrentPlan,
    pub(super) control_thread: Sender<Input>,
    pub(super) workers: Vec<Sender<Command>>,
    pub(super) shard_workers: Arc<ShardWorkers>,
}

impl Handle {
    /// Transactions that a worker may be asked to run in one go: about a tenth of a millisecond's work.
    pub const CHANGES: usize = 128;

    /// The newest plan that the node has.
    pub fn plan(&self) -> Arc<dyn Plan> {
        self.plan.get()
    }

    /// How many workers it has.
    pub fn workers(&self) -> usize {
        self.workers.len()
    }

    /// Which of them runs a shard. If the shard is moving just then, that one may answer as if the node had no copy.
    pub fn worker_of(&self, shard: ShardId) -> usize {
        self.shard_workers.of(shard).among(self.workers())
    }

    /// Has a worker run `work` on its engine, and waits for the result. `None` if its mailbox is full, or it has hung.
    pub async fn ask_worker<F: BurstFunction + 'static, T: Send + 'static>(
        &self,
        worker: usize,
        work: impl FnOnce(&mut Engine<F>, Time) -> T + Send + 'static,
    ) -> Option<T> {
        self.drive(worker, |engine, now| work(typed(engine), now)).await
    }

    /// The same for work that has no result. It blocks while the mailbox is full.
    pub fn tell_worker<F: BurstFunction + 'static>(
        &self,
        worker: usize,
        work: impl FnOnce(&mut Engine<F>, Time) + Send + 'static,
    ) {
        self.workers[worker].send(Command::Drive(Box::new(|engine, now| work(typed(engine), now))));
    }

    /// The same, but the work is dropped if the mailbox is full.
    pub fn try_tell_worker<F: BurstFunction + 'static>(
        &self,
        worker: usize,
        work: impl FnOnce(&mut Engine<F>, Time) + Send + 'static,
    ) {
        self.workers[worker].try_send(Command::Drive(Box::new(|engine, now| work(typed(engine), now))));
    }

    /// Whether a shard's backups still follow this node, and have its changes. Until then, a takeover could undo what it has done or seen.
    pub async fn wait_for_backups(&self, shard: ShardId) -> Option<bool> {
        let worker = self.worker_of(shard);
        let mark = self.drive(worker, move |engine, now| {
            engine.mark(shard).filter(|_| engine.commit_wait(now, shard) < HOPELESS_AFTER)
        });
        let Some(mark) = mark.await? else { return Some(false) };
        for _ in 0..LOOKS {
            match self.drive(worker, move |engine, _| engine.has_committed(mark)).await? {
                Some(false) => sleep(Duration::from_millis(1)).await,
                settled => return Some(settled.is_some()),
            }
        }
        Some(false)
    }

    /// The other nodes that are in contact, and the rest but for those that are gone. `None` if the node is too busy to say.
    pub async fn contacts(&self) -> Option<(Vec<Registration>, Vec<Registration>)> {
        self.inspect_control_thread(ControlThread::contacts).await
    }

    /// The runs that an operator has declared to be over. `None` if the node is too busy to say.
    pub async fn forgotten(&self) -> Option<Vec<Member>> {
        let nodes = self.inspect_control_thread(ControlThread::registrations).await?;
        Some(nodes.into_iter().filter(|node| node.gone).map(|node| node.member).collect())
    }

    /// The format that the cluster writes. `None` if the node is too busy to say.
    pub async fn format(&self) -> Option<keel_state::Format> {
        self.inspect_control_thread(ControlThread::format).await
    }

    /// Sends datagrams that begin with the [`DATAGRAM_MARK`](crate::function::DATAGRAM_MARK) by the heartbeats' path, or loses them.
    pub fn send(&self, to: Member, datagrams: Vec<Vec<u8>>) {
        self.control_thread.try_send(Input::Send(to, datagrams));
    }

    /// `None` if its mailbox is full.
    pub(super) async fn inspect_control_thread<T: Send + 'static>(
        &self,
        look: fn(&ControlThread) -> T,
    ) -> Option<T> {
        let (answer, answered) = oneshot::channel();
        self.control_thread.try_send(Input::Inspect(Box::new(move |control_thread| {
            drop(answer.send(look(control_thread)))
        })));
        answered.await.ok()
    }

    /// `None` if the worker's mailbox is full, or it has hung.
    pub(super) async fn drive<T: Send + 'static>(
        &self,
        worker: usize,
        work: impl FnOnce(&mut dyn AnyEngine, Time) -> T + Send + 'static,
    ) -> Option<T> {
        let (answer, answered) = oneshot::channel();
        self.workers[worker]
            .try_send(Command::Drive(Box::new(|engine, now| drop(answer.send(work(engine, now))))));
        answer_of_worker(answered).await
    }
}

fn typed<F: BurstFunction + 'static>(engine: &mut dyn AnyEngine) -> &mut Engine<F> {
    engine.as_any().downcast_mut().expect("the node runs this function")
}

/// `None` if the worker's mailbox is full, or it has hung.
pub(super) async fn inspect<T: Send + 'static>(
    worker: &Sender<Command>,
    look: impl FnOnce(&WorkerView<'_>) -> T + Send + 'static,
) -> Option<T> {
    let (answer, answered) = oneshot::channel();
    worker.try_send(Command::Inspect(Box::new(|worker| drop(answer.send(look(worker))))));
    answer_of_worker(answered).await
}

async fn answer_of_worker<T>(answered: oneshot::Receiver<T>) -> Option<T> {
    timeout(WORKER_PATIENCE, answered).await.ok()?.ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::mailbox::mailbox;

    #[tokio::test]
    async fn a_question_to_a_hung_worker_is_given_up() {
        let (worker, _unread) = mailbox(8).unwrap();
        let answer = timeout(2 * WORKER_PATIENCE, inspect(&worker, |_| ())).await;
        assert_eq!(answer.expect("it keeps its connection's place for good"), None);
    }
}
