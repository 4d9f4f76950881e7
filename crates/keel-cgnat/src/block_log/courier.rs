//! Carries entries of the log between nodes, in datagrams between the heartbeats' sockets.
//!
//! A node that can keep its shards has that path. It may have no TCP, and would then reach neither a second disk nor the
//! collector, and refuse new blocks that its peers could log.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use keel_node::function::DATAGRAM_MARK as MARK;
use keel_state::Member;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::time::{Instant, timeout_at};

use super::Entry;

/// So many events fit in one datagram on any network.
const IN_DATAGRAM: usize = 16;
/// Sent at once. They are few, since the thread that sends them also sends the heartbeats.
const WINDOW: usize = 16;
/// A datagram is sent again this often, until it is answered or the patience for it is over.
const REPEAT_EVERY: Duration = Duration::from_millis(100);
/// Messages that may wait for the node's thread.
pub(super) const QUEUE: usize = 256;

/// What a peer is to do with the entries. Each may be done twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Errand {
    /// Put them on its disk.
    Store,
    /// Send them to the collector, which the sender cannot reach.
    Deliver,
    /// Confirm them to their shards, since the sender has delivered them.
    Confirm,
    /// Keep them on its disk, in case the sender goes while the collector has not read them.
    Keep,
    /// Keep them on its disk until it has delivered them, since nobody can now.
    Defer,
    /// Say whether it still has such entries. Likewise.
    Recall,
}

type Outcome = Result<(), String>;

#[derive(Serialize, Deserialize)]
enum Message {
    Ask(u64, Errand, Vec<Entry>),
    Answer(u64, Outcome),
}

/// A peer's errand, which is to be [answered](Courier::answer).
pub(super) struct Call {
    pub from: Member,
    pub errand: Errand,
    pub entries: Vec<Entry>,
    pub id: u64,
}

/// Where the control thread puts every message that has the [`MARK`].
pub(crate) type Inbox = Receiver<(Member, Vec<u8>)>;

/// Where the answers go that are awaited, by peer and id.
type Awaited = HashMap<(Member, u64), Sender<(u64, Outcome)>>;

#[derive(Clone)]
pub(crate) struct Courier {
    post: Arc<dyn Fn(Member, Vec<Vec<u8>>) + Send + Sync>,
    awaited: Arc<Mutex<Awaited>>,
}

impl Courier {
    /// `post` sends messages to a peer, or loses them.
    pub fn new(
        post: impl Fn(Member, Vec<Vec<u8>>) + Send + Sync + 'static,
    ) -> (Self, Sender<(Member, Vec<u8>)>, Inbox) {
        let (mail, inbox) = mpsc::channel(QUEUE);
        (Self { post: Arc::new(post), awaited: Arc::default() }, mail, inbox)
    }

    /// Succeeds once `peer` has done the errand for all the entries. With none, it shows whether the peer would.
    pub(super) async fn ask(
        &self,
        peer: Member,
        errand: Errand,
        entries: &[Entry],
        patience: Duration,
    ) -> Result<()> {
        let pieces: Vec<_> =
            if entries.is_empty() { vec![entries] } else { entries.chunks(IN_DATAGRAM).collect() };
        for window in pieces.chunks(WINDOW) {
            let (answer, answers) = mpsc::channel(QUEUE);
            let ask = |piece: &&[Entry]| {
                let id = rand::random();
                self.awaited().insert((peer, id), answer.clone());
                (id, Message::Ask(id, errand, piece.to_vec()).encode())
            };
            let outcome = self.repeat(peer, window.iter().map(ask).collect(), answers, patience).await;
            self.awaited().retain(|_, answer| !answer.is_closed());
            outcome?;
        }
        Ok(())
    }

    async fn repeat(
        &self,
        peer: Member,
        mut unanswered: HashMap<u64, Vec<u8>>,
        mut answers: Receiver<(u64, Outcome)>,
        patience: Duration,
    ) -> Result<()> {
        for _ in 0..patience.as_millis().div_ceil(REPEAT_EVERY.as_millis()) {
            (self.post)(peer, unanswered.values().cloned().collect());
            let again_at = Instant::now() + REPEAT_EVERY;
            while let Ok(Some((id, outcome))) = timeout_at(again_at, answers.recv()).await {
                outcome.map_err(|reason| anyhow!(reason))?;
                unanswered.remove(&id);
                if unanswered.is_empty() {
                    return Ok(());
                }
            }
        }
        bail!("no answer")
    }

    /// The next errand of a peer. Answers come only while this is awaited.
    pub(super) async fn receive(&self, inbox: &mut Inbox) -> Option<Call> {
        loop {
            let (from, bytes) = inbox.recv().await?;
            match bytes.strip_prefix(&MARK).and_then(|bytes| postcard::from_bytes(bytes).ok()) {
                Some(Message::Ask(id, errand, entries)) => return Some(Call { from, errand, entries, id }),
                Some(Message::Answer(id, outcome)) => {
                    self.awaited().get(&(from, id)).inspect(|answer| _ = answer.try_send((id, outcome)));
                }
                None => {}
            }
        }
    }

    pub(super) fn answer(&self, call: &Call, outcome: &Result<()>) {
        let outcome = outcome.as_ref().copied().map_err(|error| format!("{error:#}"));
        (self.post)(call.from, vec![Message::Answer(call.id, outcome).encode()]);
    }

    fn awaited(&self) -> MutexGuard<'_, Awaited> {
        self.awaited.lock().expect("nothing panics under this lock")
    }
}

impl Message {
    fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, MARK.to_vec()).expect("it has nothing that cannot be encoded")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_sample() {
        keel_samples::check("block-log-messages", |_| {
            [
                keel_samples::message::<Message>("Message"),
                keel_samples::message::<crate::block_log::requests::Request>("Request"),
                keel_samples::message::<crate::block_log::requests::Response>("Response"),
            ]
            .concat()
        });
    }
}
