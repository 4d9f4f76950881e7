//! Puts events on this node's disk and on one other's, so that the log can be read whichever node or zone is lost. While
//! this node's disk is full, broken or hung, they go to two others'.

use std::collections::BTreeMap;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use keel_cluster::Registration;
use keel_functions::Sinks;
use keel_node::admin::{Connection, Credentials};
use keel_state::Member;
use tokio::time::timeout;

use super::courier::{Courier, Errand};
use super::files::{FILES_AT_ONCE, file_of};
use super::pace::Pace;
use super::requests::{PATIENCE, Request, Response, connect};
use super::scrub::Debt;
use super::troubles::BACKLOG_GROWS;
use super::{Contacts, Entry, Host, LocalDisk, PeerCalendars, Troubles, gather, runtime};

/// For a node that has not answered by TCP to show that datagrams reach it. It has most likely died.
const PING_PATIENCE: Duration = Duration::from_millis(400);
/// Events in one request.
const AT_ONCE: usize = 16_384;
/// No further node is tried for one batch after this long. The next batch goes on with those that were left.
const SEARCH_FOR: Duration = Duration::from_secs(8);
/// A node that failed to store a batch is the last to be asked for this long.
const HOLD_DOWN: Duration = Duration::from_secs(30);
/// Within that, it is not waited for until so many times as long as its failure took, even if the events stay in one zone.
const SHUN_FACTOR: u32 = 10;
/// While there is nothing to write, what failed is tried again this often, so that its warning ends with its cause.
const RETRY_EVERY: Duration = Duration::from_secs(2);
/// An event that no two disks have is reported again several times in this.
const REPORTED_WITHIN: Duration = Duration::from_secs(120);

pub(super) struct DiskSink<H> {
    host: H,
    disk: LocalDisk,
    peers: Peers,
    troubles: Troubles,
    /// Whether this disk has been slow to fail since the last gathering. It would keep each further batch waiting as long.
    has_hung: bool,
    pace: Pace,
    only_here: Written,
    /// One entry of the last batch and whether this disk has it, if that batch did not reach two disks.
    failed: Option<(Entry, bool)>,
}

impl<H: Host> DiskSink<H> {
    pub fn new(host: H, disk: LocalDisk, credentials: Credentials, troubles: Troubles, debt: Debt) -> Self {
        let peers = Peers {
            credentials,
            debt,
            connections: BTreeMap::new(),
            failures: BTreeMap::new(),
            only_at: BTreeMap::new(),
            is_within_zone: false,
            courier: None,
            without_tcp: BTreeMap::new(),
        };
        Self {
            host,
            disk,
            peers,
            troubles,
            has_hung: false,
            pace: Pace::of(FILES_AT_ONCE),
            only_here: Written::default(),
            failed: None,
        }
    }

    /// For peers that do not answer by TCP.
    pub fn with_courier(mut self, courier: Courier) -> Self {
        self.peers.courier = Some(courier);
        self
    }

    pub fn run(mut self, queue: &Receiver<Entry>, calendars: &PeerCalendars) {
        let (runtime, mut tried_at, mut swept_at) = (runtime(), Instant::now(), Instant::now());
        loop {
            if swept_at.elapsed() >= REPORTED_WITHIN {
                self.only_here.forget_old();
                self.peers.only_at.retain(|_, written| written.forget_old());
                swept_at = Instant::now();
            }
            self.host.checkpoint();
            let mut entries = gather(queue);
            calendars.note_in(&mut entries);
            if !entries.is_empty() {
                runtime.block_on(self.store_and_confirm(entries));
                tried_at = Instant::now();
            }
            if tried_at.elapsed() >= RETRY_EVERY {
                runtime.block_on(self.try_again());
                tried_at = Instant::now();
            }
        }
    }

    /// In batches of a few files, so that a slow disk ends each in time.
    pub async fn store_and_confirm(&mut self, mut entries: Vec<Entry>) {
        entries.sort_by_key(file_of);
        let mut files = entries.chunk_by(share_file).peekable();
        while files.peek().is_some() {
            for entries in Vec::from_iter(files.by_ref().take(self.pace.files)).concat().chunks(AT_ONCE) {
                if let Err(lost) = self.settle(entries).await
                    && entries.first().map(file_of) != entries.last().map(file_of)
                {
                    self.settle_each_file(entries, lost).await;
                }
            }
        }
        self.has_hung = false;
    }

    /// One bad file fails its whole batch. This ends once failures have `lost` too much time, since a whole disk may hang.
    /// A file that is known to hang fails at once, so the others then get through when they are next reported.
    async fn settle_each_file(&mut self, batch: &[Entry], mut lost: Duration) {
        let mut bad = None;
        for file in batch.chunk_by(share_file) {
            if lost >= PATIENCE {
                return;
            }
            if let Err(took) = self.settle(file).await {
                (bad, lost) = (Some(file), lost + took);
            }
        }
        // The warnings go by the last write.
        if let Some(file) = bad.filter(|_| self.failed.is_none()) {
            _ = self.settle(file).await;
        }
    }

    /// Stores and confirms the entries, or returns how long it took to fail.
    async fn settle(&mut self, entries: &[Entry]) -> Result<(), Duration> {
        let began = Instant::now();
        if !self.store(entries).await {
            return Err(began.elapsed());
        }
        self.host.confirm(entries.to_vec(), Sinks::DISK);
        Ok(())
    }

    /// Returns whether the entries may be confirmed.
    pub async fn store(&mut self, entries: &[Entry]) -> bool {
        let (began, new) = (Instant::now(), self.only_here.lacking(entries));
        let is_here = !self.has_hung && self.disk.append(self.host.plan(), new).await.is_ok();
        let took_here = began.elapsed();
        self.has_hung |= !is_here && took_here >= PATIENCE;
        let is_safe = self.store_elsewhere(entries, is_here).await;
        let files = entries.chunk_by(share_file).count();
        self.pace.note(files, took_here.max(began.elapsed() - took_here));
        if is_safe {
            self.only_here.forget(entries);
        } else if is_here {
            self.only_here.note(entries);
        }
        is_safe
    }

    pub async fn try_again(&mut self) {
        self.disk.try_again(self.host.plan()).await;
        match self.failed {
            Some((entry, true)) => _ = self.store_elsewhere(&[entry], true).await,
            Some((entry, false)) => _ = self.store(&[entry]).await,
            None => {}
        }
    }

    async fn store_elsewhere(&mut self, entries: &[Entry], is_here: bool) -> bool {
        let outcome = match self.host.contacts().await {
            Some(contacts) => self.peers.store(entries, is_here, &contacts).await,
            None => Err(anyhow!("the node is too busy to say who is in contact")),
        };
        self.troubles.note("two disks", BACKLOG_GROWS, &outcome);
        self.failed = entries.last().filter(|_| outcome.is_err()).map(|&entry| (entry, is_here));
        outcome.is_ok()
    }
}

fn share_file(one: &Entry, other: &Entry) -> bool {
    file_of(one) == file_of(other)
}

/// The events that one disk has, and no second. They are reported until two have them, and written each time they would fill
/// the one that works. Each comes with when it was last reported.
#[derive(Default)]
struct Written(BTreeMap<Entry, Instant>);

impl Written {
    fn lacking(&self, entries: &[Entry]) -> Vec<Entry> {
        entries.iter().filter(|entry| !self.0.contains_key(entry)).copied().collect()
    }

    fn note(&mut self, entries: &[Entry]) {
        let now = Instant::now();
        self.0.extend(entries.iter().map(|&entry| (entry, now)));
    }

    fn forget(&mut self, entries: &[Entry]) {
        entries.iter().for_each(|entry| _ = self.0.remove(entry));
    }

    /// Those that are no longer reported here, as when their shard has moved. Returns whether any is left.
    fn forget_old(&mut self) -> bool {
        let now = Instant::now();
        self.0.retain(|_, reported_at| now - *reported_at < REPORTED_WITHIN);
        !self.0.is_empty()
    }
}

/// The other nodes that keep copies. They are chosen for each batch, so no choice outlasts its reason.
struct Peers {
    credentials: Credentials,
    debt: Debt,
    /// To those that stored the last batch.
    connections: BTreeMap<Member, Connection>,
    /// When each last failed, and how long that took.
    failures: BTreeMap<Member, (Instant, Duration)>,
    only_at: BTreeMap<Member, Written>,
    /// Whether the last batch stayed in one zone, though another was in contact.
    is_within_zone: bool,
    courier: Option<Courier>,
    /// Since when these have answered only by courier. TCP is tried again after [`HOLD_DOWN`].
    without_tcp: BTreeMap<Member, Instant>,
}

impl Peers {
    /// Succeeds once two servers' disks have the entries. They are [apart](Contacts::are_apart), if any such work.
    async fn store(&mut self, entries: &[Entry], is_here: bool, contacts: &Contacts) -> Result<()> {
        let (began, mut earlier) = (Instant::now(), std::mem::take(&mut self.connections));
        let is_present = |run: &Member| contacts.present.iter().any(|peer| peer.member == *run);
        self.failures.retain(|run, (at, _)| at.elapsed() < HOLD_DOWN && is_present(run));
        self.without_tcp.retain(|_, since| since.elapsed() < HOLD_DOWN);
        let mut candidates = contacts.ranked();
        candidates.sort_by_key(|peer| self.failures.get(&peer.member).copied());
        let mut first = is_here.then_some(&contacts.me);
        let mut failure = anyhow!("too few other servers are in contact");
        while began.elapsed() < SEARCH_FOR
            && let Some(peer) = self.choose(&mut candidates, first, contacts)
        {
            let (asked_at, new) =
                (Instant::now(), self.only_at.entry(peer.member).or_default().lacking(entries));
            match self.store_at(peer, earlier.remove(&peer.member), &new).await {
                Ok(connection) => {
                    self.connections.extend(connection.map(|it| (peer.member, it)));
                    if let Some(first) = first.replace(peer) {
                        self.only_at.values_mut().for_each(|written| written.forget(entries));
                        self.note_zones(contacts.are_apart(first, peer), contacts);
                        return Ok(());
                    }
                }
                Err(error) => {
                    self.failures.insert(peer.member, (Instant::now(), asked_at.elapsed()));
                    failure = error.context(peer.name.clone());
                }
            }
        }
        if let Some(peer) = first.filter(|_| !is_here) {
            self.only_at.entry(peer.member).or_default().note(entries);
        }
        Err(failure)
    }

    /// Takes the next to be asked out of the `candidates`.
    fn choose<'a>(
        &self,
        candidates: &mut Vec<&'a Registration>,
        first: Option<&Registration>,
        contacts: &Contacts,
    ) -> Option<&'a Registration> {
        candidates.retain(|peer| first.is_none_or(|first| contacts.are_on_two_servers(first, peer)));
        let (best, _) = candidates.iter().enumerate().min_by_key(|(_, peer)| {
            let is_shunned =
                self.failures.get(&peer.member).is_some_and(|&(at, took)| at.elapsed() < took * SHUN_FACTOR);
            (is_shunned, first.is_some_and(|first| !contacts.are_apart(first, peer)))
        })?;
        Some(candidates.remove(best))
    }

    /// After a batch has reached two disks. The scrub is not called for until it has somewhere to copy to.
    fn note_zones(&mut self, are_apart: bool, contacts: &Contacts) {
        let was_within_zone = std::mem::replace(&mut self.is_within_zone, !are_apart);
        if !are_apart {
            self.debt.warn();
        } else if was_within_zone || contacts.are_other_zones_away() {
            self.debt.incur();
        }
    }

    /// Returns the connection, if it went by TCP.
    async fn store_at(
        &mut self,
        peer: &Registration,
        open: Option<Connection>,
        entries: &[Entry],
    ) -> Result<Option<Connection>> {
        let mut failure = anyhow!("no answer");
        if !self.without_tcp.contains_key(&peer.member) {
            match self.ask_by_tcp(peer, open, entries).await {
                Ok((connection, Response::Stored(Ok(())))) => return Ok(Some(connection)),
                Ok((_, Response::Stored(Err(reason)))) => bail!(reason),
                Ok(_) => bail!("its answer makes no sense"),
                Err(error) => failure = error,
            }
        }
        let since = self.without_tcp.remove(&peer.member).unwrap_or_else(Instant::now);
        let Some(courier) = &self.courier else { return Err(failure) };
        courier.ask(peer.member, Errand::Store, &[], PING_PATIENCE).await.or(Err(failure))?;
        courier.ask(peer.member, Errand::Store, entries, PATIENCE).await?;
        self.without_tcp.insert(peer.member, since);
        Ok(None)
    }

    async fn ask_by_tcp(
        &self,
        peer: &Registration,
        open: Option<Connection>,
        entries: &[Entry],
    ) -> Result<(Connection, Response)> {
        let request = Request::Store(entries.to_vec());
        let exchange = async {
            // One that has been idle may have been closed, which is no fault of the node's.
            if let Some(mut connection) = open
                && let Ok(response) = connection.ask_function(&request).await
            {
                return anyhow::Ok((connection, response));
            }
            let mut connection = connect(peer, &self.credentials).await?;
            let response = connection.ask_function(&request).await?;
            Ok((connection, response))
        };
        timeout(PATIENCE, exchange).await.context("no answer")?
    }
}
