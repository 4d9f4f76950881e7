//! How nodes stand in for each other with the collector.
//!
//! - A node that cannot reach the collector has a peer deliver its events, and say when it has.
//! - What a hung collector has not read is [sent again](super::replay) by the node that delivered it, which may be lost with
//!   its disk. So a peer keeps those events too, before their shards let them go, and delivers them if that run of the node
//!   goes. The log's own files have the same events, but cannot tell which were delivered, by whom or when.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keel_state::Member;
use tokio::time::sleep;

use super::courier::{Courier, Errand};
use super::ipfix::RECORDS_IN_MESSAGE;
use super::replay::KEPT;
use super::{Entry, Host};

/// For a peer that has only to take a note.
const PATIENCE: Duration = Duration::from_millis(600);
/// Peers that are tried for one batch.
const TRIED: usize = 3;
/// After none of those would keep a batch. The collector's thread waits while they are tried.
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// A run that is out of contact at two looks in a row has gone. Its events are offered at each, so this is more than a delivery takes.
const LOOK_EVERY: Duration = Duration::from_secs(6);
/// Of the events of runs that have gone, so that new ones do not wait behind them for long.
const OFFERED_AT_ONCE: usize = 16_384;

#[derive(Default)]
struct State {
    /// Whether the last news of the collector was a delivery.
    is_working: bool,
    /// The entries that are being delivered for other nodes.
    borrowed: HashMap<Entry, Member>,
    /// What other runs have delivered, oldest first.
    kept: BTreeMap<Member, VecDeque<Entry>>,
    /// Those of them that were out of contact at the last look.
    missed: BTreeSet<Member>,
    /// The events of runs that have gone, until they are delivered again.
    orphans: BTreeSet<Entry>,
    /// The peer that is first asked to deliver, as a place in the ranking. It moves on when one fails.
    choice: usize,
    /// What this node has delivered and no peer keeps yet, and when that last failed.
    unkept: VecDeque<Entry>,
    failed_at: Option<Instant>,
}

#[derive(Clone)]
pub(super) struct StandIn {
    courier: Courier,
    /// This node's queue for the collector.
    queue: SyncSender<Entry>,
    state: Arc<Mutex<State>>,
}

impl StandIn {
    pub fn new(courier: Courier, queue: SyncSender<Entry>) -> Self {
        Self { courier, queue, state: Arc::default() }
    }

    /// Call this before the entries are confirmed. If no peer answers they are confirmed all the same, and kept when one does.
    pub async fn handle_delivery(&self, host: &impl Host, entries: &[Entry]) {
        let mut lenders = BTreeMap::<_, Vec<_>>::new();
        {
            let mut state = self.state();
            state.is_working = true;
            keep_newest(&mut state.unkept, entries);
            for entry in entries {
                state.orphans.remove(entry);
                state.borrowed.remove(entry).inspect(|&peer| lenders.entry(peer).or_default().push(*entry));
            }
        }
        self.have_kept(host).await;
        for (peer, entries) in lenders {
            // If this is lost, their shards report them again.
            let _ = self.courier.ask(peer, Errand::Confirm, &entries, PATIENCE).await;
        }
    }

    pub fn handle_trouble(&self) {
        self.state().is_working = false;
    }

    /// For the entries that have come while this node has no connection to the collector.
    pub async fn pass_on(&self, host: &impl Host, mut entries: Vec<Entry>) {
        {
            let mut state = self.state();
            let borrowed = std::mem::take(&mut state.borrowed);
            entries.retain(|entry| !borrowed.contains_key(entry));
        }
        if !entries.is_empty() {
            let first = self.state().choice;
            let willing = self.ask_any(host, Errand::Deliver, &entries, first).await;
            self.state().choice = willing.unwrap_or(first + TRIED);
        }
    }

    /// It refuses while it has trouble itself, so that an outage of the collector sends no events round.
    pub fn deliver_for(&self, peer: Member, entries: &[Entry]) -> Result<()> {
        let mut state = self.state();
        ensure!(state.is_working && state.borrowed.len() < KEPT, "it does not reach the collector either");
        for &entry in entries.iter().filter(|&&entry| self.queue.try_send(entry).is_ok()) {
            state.borrowed.insert(entry, peer);
        }
        Ok(())
    }

    pub fn keep_for(&self, peer: Member, entries: &[Entry]) {
        keep_newest(self.state().kept.entry(peer).or_default(), entries);
    }

    pub async fn watch(&self, host: &impl Host) {
        loop {
            sleep(LOOK_EVERY).await;
            self.look(host).await;
        }
    }

    /// Takes over the events of runs that have gone, and offers some of them to the collector's thread, as a shard would.
    pub async fn look(&self, host: &impl Host) {
        self.have_kept(host).await;
        let Some(contacts) = host.contacts().await else { return };
        let State { kept, missed, orphans, is_working, .. } = &mut *self.state();
        let is_away = |run: &Member| contacts.present.iter().all(|node| node.member != *run);
        let away: BTreeSet<_> = kept.keys().copied().filter(is_away).collect();
        for run in away.intersection(missed) {
            orphans.extend(kept.remove(run).into_iter().flatten());
        }
        *missed = away;
        if *is_working {
            orphans.iter().take(OFFERED_AT_ONCE).for_each(|&entry| _ = self.queue.try_send(entry));
        }
    }

    /// Has a peer keep all that none does yet. Those in other zones come first.
    async fn have_kept(&self, host: &impl Host) {
        if self.state().failed_at.is_some_and(|at| at.elapsed() < RETRY_AFTER) {
            return;
        }
        // After a long failure the rest follows bit by bit, so that new events do not wait for it.
        let entries = {
            let unkept = &mut self.state().unkept;
            Vec::from(unkept.split_off(unkept.len().saturating_sub(RECORDS_IN_MESSAGE * 2)))
        };
        if !entries.is_empty() && self.ask_any(host, Errand::Keep, &entries, 0).await.is_none() {
            let mut state = self.state();
            keep_newest(&mut state.unkept, &entries);
            state.failed_at = Some(Instant::now());
        }
    }

    /// Tries a few peers from the `first` place in the ranking on, and returns the place of the one that did the errand.
    async fn ask_any(
        &self,
        host: &impl Host,
        errand: Errand,
        entries: &[Entry],
        first: usize,
    ) -> Option<usize> {
        let contacts = host.contacts().await?;
        let ranked = contacts.ranked();
        for place in (first..).take(TRIED.min(ranked.len())).map(|place| place % ranked.len()) {
            if self.courier.ask(ranked[place].member, errand, entries, PATIENCE).await.is_ok() {
                return Some(place);
            }
        }
        None
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

fn keep_newest(kept: &mut VecDeque<Entry>, entries: &[Entry]) {
    kept.extend(entries);
    kept.drain(..kept.len().saturating_sub(KEPT));
}
