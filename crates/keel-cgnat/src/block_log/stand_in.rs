//! How nodes stand in for each other with the collector.
//!
//! - A node that does not get through to the collector has a peer deliver its events, and say when it has.
//! - If an event has waited for some time all the same, or a backlog is filling, the node and a peer add it to their [arrears](super::arrears).
//! - What a hung collector has not read is [sent again](super::replay) by the node that delivered it, which may be lost with
//!   its disk. So a peer [keeps](super::kept) those events on its own disk, before their shards let them go, and delivers them if
//!   that run of the node goes. The log's own files have the same events, but cannot tell which were delivered, by whom or when.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use keel_cluster::Registration;
use keel_functions::Sinks;
use keel_state::Member;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::arrears::Arrears;
use super::courier::{Courier, Errand};
use super::kept::Kept;
use super::replay::KEPT;
use super::troubles::BACKLOG_GROWS;
use super::twins::{Twins, entries_of, on_disk};
use super::{Entry, GATHER, Host, LocalDisk, Troubles, requests};

/// For a peer that has only to take a note.
const PATIENCE: Duration = Duration::from_millis(600);
/// Peers that are tried for one batch.
const TRIED: usize = 3;
/// After none of those would keep a batch. The collector's thread waits while they are tried.
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// A peer that is slow to keep so many batches in a row is left. One is slow whenever its file is written anew.
const SLOW_KEEPS: usize = 3;
/// A peer of this node's own zone keeps its events for so long, before those of the others are tried again.
const WITHIN_ZONE_FOR: Duration = Duration::from_secs(30);
/// A run that is out of contact at two looks in a row has gone. Its events are offered at each, so this is more than a delivery takes.
const LOOK_EVERY: Duration = Duration::from_secs(6);
/// Of the events of a run that has gone, so that new ones do not wait behind them for long.
const OFFERED_AT_ONCE: usize = 16_384;
/// Events that are put among the arrears before their shards are told.
const DEFERRED_AT_ONCE: usize = 4096;

#[derive(Default)]
struct State {
    /// Whether the last news of the collector was a delivery.
    is_working: bool,
    /// The entries that are being delivered for other nodes.
    borrowed: HashMap<Entry, Member>,
    /// The runs whose events are kept here, and that were out of contact at the last look.
    missed: BTreeSet<Member>,
    /// The events of one run that has gone, until they are delivered again.
    orphans: BTreeSet<Entry>,
    /// The peer that is first asked for each errand, as a place in the ranking. It moves on when one fails.
    choices: BTreeMap<Errand, usize>,
    /// Since when such a choice has been no peer that is apart from this node.
    within_zone_since: Option<Instant>,
    /// When no peer would keep a batch, and one of its entries, if none has since.
    unkept: Option<(Instant, Entry)>,
    /// How many batches in a row took longer to keep than to gather.
    slow_keeps: usize,
}

impl State {
    /// The collector's thread waits for the peer's syncs, so one slow disk would fill this node's backlog. Only the first few
    /// peers take turns, since each that was asked keeps a file for as long as this run lasts.
    fn note_keepers_pace(&mut self, place: usize, took: Duration) {
        self.slow_keeps = if took > GATHER { self.slow_keeps + 1 } else { 0 };
        if self.slow_keeps == SLOW_KEEPS {
            self.choices.insert(Errand::Keep, (place + 1) % TRIED);
            self.slow_keeps = 0;
        }
    }
}

#[derive(Clone)]
pub(super) struct StandIn {
    courier: Courier,
    /// This node's queue for the collector. Nodes are given a collector one at a time, and one without must still keep others' events.
    queue: Option<SyncSender<Entry>>,
    kept: Arc<Mutex<Kept>>,
    arrears: Arrears,
    troubles: Troubles,
    state: Arc<Mutex<State>>,
}

impl StandIn {
    pub fn new(
        courier: Courier,
        queue: Option<SyncSender<Entry>>,
        disk: &LocalDisk,
        troubles: Troubles,
    ) -> Self {
        let kept = Arc::new(Mutex::new(Kept::new(disk.files.clone(), disk.keep_days)));
        Self { courier, queue, kept, arrears: disk.arrears.clone(), troubles, state: Arc::default() }
    }

    /// Returns whether the entries may be confirmed, since a peer keeps them. If not, their shards report them again.
    pub async fn handle_delivery(&self, host: &impl Host, entries: &[Entry]) -> bool {
        let mut lenders = BTreeMap::<_, Vec<_>>::new();
        {
            let mut state = self.state();
            state.is_working = true;
            for entry in entries {
                state.borrowed.remove(entry).inspect(|&peer| lenders.entry(peer).or_default().push(*entry));
            }
        }
        // No shard waits for those, and this node's replay has them now.
        self.forget_orphans(entries);
        if !self.have_kept(host, entries).await {
            return false;
        }
        for (peer, entries) in lenders {
            // If this is lost, their shards report them again.
            let _ = self.courier.ask(peer, Errand::Confirm, &entries, PATIENCE).await;
        }
        true
    }

    /// For entries that have been delivered, by this node or another.
    pub fn forget_orphans(&self, entries: &[Entry]) {
        let orphans = &mut self.state().orphans;
        entries.iter().for_each(|entry| _ = orphans.remove(entry));
    }

    pub fn handle_trouble(&self) {
        self.state().is_working = false;
    }

    /// For the entries that have come while this node has no connection to the collector.
    pub async fn pass_on(&self, host: &impl Host, entries: Vec<Entry>) {
        self.lend(host, entries, usize::MAX).await;
        self.state().borrowed.clear();
    }

    /// Asks a peer to deliver the first entries that are not borrowed, up to `most`. All that are overdue are deferred even so, since
    /// that peer may be just as far behind. Returns those that need not be written now.
    pub async fn lend(&self, host: &impl Host, mut entries: Vec<Entry>, most: usize) -> Vec<Entry> {
        entries.retain(|entry| !self.state().borrowed.contains_key(entry));
        let first = &entries[..most.min(entries.len())];
        if first.is_empty() {
            return entries;
        }
        let is_lent = self.ask_any(host, Errand::Deliver, first).await.is_ok();
        let mut placed = if is_lent { first.to_vec() } else { Vec::new() };
        if is_lent || !host.needs_room().await {
            let on_time = host.times_to_wait_in_memory();
            entries.retain(|(_, entry)| entry.event().is_some_and(|it| !on_time.contains(&it.time_ms)));
        }
        for entries in entries.chunks(DEFERRED_AT_ONCE) {
            // The disk that failed has a warning of its own.
            if self.defer(host, entries).await.is_err() {
                break;
            }
            placed.extend(entries);
        }
        placed
    }

    /// Has their shards let them go, once they are among the arrears of two nodes.
    async fn defer(&self, host: &impl Host, entries: &[Entry]) -> Result<()> {
        self.owe_twice(host, entries).await?;
        self.forget_orphans(entries);
        host.confirm(entries.to_vec(), Sinks::COLLECTOR);
        Ok(())
    }

    /// With this node's disk broken, they go to two peers.
    async fn owe_twice(&self, host: &impl Host, entries: &[Entry]) -> Result<()> {
        // One goes first, or the only disk that works would get them all each time that they are reported.
        for entries in [&entries[..1], &entries[1..]].into_iter().filter(|it| !it.is_empty()) {
            let twin = self.ask_beside(None, host, Errand::Defer, entries).await?;
            if self.owe([(twin.member, entries.to_vec())].into()).await.is_err() {
                self.ask_beside(Some(&twin), host, Errand::Defer, entries).await?;
            }
        }
        Ok(())
    }

    /// Succeeds once they are among this node's arrears. They come by their twins.
    pub async fn owe(&self, twins: BTreeMap<Member, Vec<Entry>>) -> Result<()> {
        ensure!(self.queue.is_some(), "it has no collector");
        on_disk(&self.arrears, move |it| twins.iter().try_for_each(|(&twin, entries)| it.add(twin, entries)))
            .await
    }

    pub async fn guard_arrears(&self, host: &impl Host) {
        let mut twins = Twins::default();
        loop {
            // Otherwise the collector's thread finds them. A disk that fails has a warning of its own.
            if self.queue.is_none() {
                let _ = on_disk(&self.arrears, Arrears::list).await;
            }
            sleep(LOOK_EVERY).await;
            let outcome = self.copy_arrears(host, &mut twins).await;
            self.troubles.note(
                "a second disk with what the collector is owed",
                "this node has the only copy",
                &outcome,
            );
        }
    }

    /// Gives a new twin to those that have lost theirs.
    pub async fn copy_arrears(&self, host: &impl Host, twins: &mut Twins) -> Result<()> {
        let Some(contacts) = host.contacts().await else { return Ok(()) };
        let mut outcome = twins.look(&self.arrears, &self.courier, &contacts).await;
        for name in twins.exposed.clone() {
            let copy = async |[read, delete]: [String; 2]| {
                let events = on_disk(&self.arrears, move |it| it.read(&read)).await?;
                for entries in entries_of(events).chunks(DEFERRED_AT_ONCE) {
                    self.owe_twice(host, entries).await?;
                }
                on_disk(&self.arrears, move |it| it.delete(&delete)).await
            };
            outcome = copy([name.clone(), name.clone()])
                .await
                .map(|()| _ = twins.exposed.remove(&name))
                .and(outcome);
        }
        outcome
    }

    /// It refuses while it has trouble itself, so that an outage of the collector sends no events round.
    pub fn deliver_for(&self, peer: Member, entries: &[Entry]) -> Result<()> {
        let (queue, mut state) = (self.queue.as_ref().context("it has no collector")?, self.state());
        ensure!(state.is_working && state.borrowed.len() < KEPT, "it does not reach the collector either");
        for &entry in entries.iter().filter(|&&entry| queue.try_send(entry).is_ok()) {
            state.borrowed.insert(entry, peer);
        }
        Ok(())
    }

    /// Succeeds once they are on this node's disk.
    pub async fn keep_for(&self, runs: BTreeMap<Member, Vec<Entry>>) -> Result<()> {
        self.with_kept(move |kept| runs.iter().try_for_each(|(&run, entries)| kept.add(run, entries))).await
    }

    pub async fn watch(&self, host: &impl Host) {
        loop {
            sleep(LOOK_EVERY).await;
            self.look(host).await;
        }
    }

    /// Takes over the events of a run that has gone, and offers some of them to the collector's thread, as a shard would.
    pub async fn look(&self, host: &impl Host) {
        // So that the warning ends with its cause, even if no more events come.
        let unkept = self.state().unkept;
        self.have_kept(host, unkept.map(|(_, entry)| entry).as_slice()).await;

        let consequence =
            "what a hung collector has not read would not be sent again for a node that is lost";
        self.troubles.note("the files that are kept for other nodes", consequence, &self.adopt(host).await);
        let offered: Vec<_> = self.state().orphans.iter().take(OFFERED_AT_ONCE).copied().collect();
        match &self.queue {
            Some(queue) => offered.into_iter().for_each(|entry| _ = queue.try_send(entry)),
            None => _ = self.lend(host, offered, usize::MAX).await,
        }
    }

    /// Once the last run's orphans have all been delivered, deletes its file and reads the next.
    async fn adopt(&self, host: &impl Host) -> Result<()> {
        let is_done = self.state().orphans.is_empty();
        let mut outcome = if is_done { self.with_kept(Kept::forget_taken).await } else { Ok(()) };
        let mut away = self.with_kept(Kept::runs).await?;
        let Some(contacts) = host.contacts().await else { return outcome };
        away.retain(|run| contacts.present.iter().all(|node| node.member != *run));
        let missed = std::mem::replace(&mut self.state().missed, away.clone());
        for &run in away.intersection(&missed).filter(|_| is_done) {
            match self.with_kept(move |kept| kept.take(run)).await {
                Ok(entries) => {
                    self.state().orphans.extend(entries);
                    break;
                }
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    async fn have_kept(&self, host: &impl Host, entries: &[Entry]) -> bool {
        let Some(&last) = entries.last() else { return true };
        if self.state().unkept.is_some_and(|(at, _)| at.elapsed() < RETRY_AFTER) {
            return false;
        }
        let outcome = self.ask_any(host, Errand::Keep, entries).await;
        self.troubles.note("a second disk with what the collector was sent", BACKLOG_GROWS, &outcome);
        self.state().unkept = outcome.is_err().then(|| (Instant::now(), last));
        outcome.is_ok()
    }

    async fn ask_any(&self, host: &impl Host, errand: Errand, entries: &[Entry]) -> Result<Registration> {
        self.ask_beside(None, host, errand, entries).await
    }

    /// Tries a few peers, beginning with the one that last did this errand, and returns the one that does. The other copy is on
    /// the disk of `first`, or else on this node's.
    async fn ask_beside(
        &self,
        first: Option<&Registration>,
        host: &impl Host,
        errand: Errand,
        entries: &[Entry],
    ) -> Result<Registration> {
        let contacts = host.contacts().await.context("the node is too busy to say who is in contact")?;
        let (mut peers, mut patience) = (contacts.ranked(), PATIENCE);
        if errand != Errand::Deliver {
            peers.retain(|peer| contacts.are_on_two_servers(first.unwrap_or(&contacts.me), peer));
            patience = requests::PATIENCE;
            let mut state = self.state();
            if state.within_zone_since.take_if(|since| since.elapsed() >= WITHIN_ZONE_FOR).is_some() {
                state.choices.clear();
            }
        }
        let mut failure = anyhow!("too few other servers are in contact");
        for _ in 0..TRIED.min(peers.len()) {
            let place = *self.state().choices.entry(errand).or_default() % peers.len();
            let began = Instant::now();
            match self.courier.ask(peers[place].member, errand, entries, patience).await {
                Ok(()) => {
                    if errand == Errand::Keep {
                        self.state().note_keepers_pace(place, began.elapsed());
                    }
                    if errand != Errand::Deliver && !contacts.are_apart(&contacts.me, peers[place]) {
                        self.state().within_zone_since.get_or_insert(began);
                    }
                    return Ok(peers[place].clone());
                }
                Err(error) => failure = error.context(peers[place].name.clone()),
            }
            self.state().choices.insert(errand, place + 1);
        }
        Err(failure)
    }

    /// On another thread, since this one also takes in the answers to errands.
    async fn with_kept<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Kept) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let kept = self.kept.clone();
        spawn_blocking(move || work(&mut kept.lock().expect("a panic ends the process"))).await?
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}
