//! Keeps events on two disks after they were confirmed.
//!
//! Each node compares its own files with those of the nodes that are [apart](Contacts::are_apart) from it, and sends one
//! of them the lines that none has. So it does not matter how a copy was lost, nor whether its node knows: a disk came
//! back empty or old, a node was forgotten, or a zone was away when the event was written. Nothing is ever taken away.

mod ledger;
mod pass;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use keel_functions::EventKind;
use keel_state::Member;
use tokio::time::sleep;

use self::ledger::Ledger;
use self::pass::Pass;
use super::inventory::Listing;
use super::{Contacts, Host, LocalDisk, Troubles, runtime};
use crate::config::Credentials;
use crate::process::calendar_ms;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// For lines that have just been written here to reach their second disk in the usual way.
const GRACE: Duration = Duration::from_secs(1);
/// A disk can also be swapped under a node that keeps running. So a pass is followed by another, after a rest that is
/// so many times as long, within these bounds.
const REST_FACTOR: u32 = 100;
const REST: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(600)];
/// The rest is so many times shorter after a pass that left something undone.
const RETRY_DIVISOR: u32 = 10;
/// A disk that cannot be listed for so long counts as lost. One that only hangs for a while is not worth copying whole.
const WRITE_OFF_AFTER: Duration = Duration::from_secs(600);
const SAVE_EVERY: Duration = Duration::from_secs(60);

/// Whether events have been confirmed within one zone since the last pass that could reach another.
#[derive(Clone)]
pub(super) struct Debt {
    is_owed: Arc<AtomicBool>,
    /// Since the last pass began, which has not seen those events.
    has_grown: Arc<AtomicBool>,
    troubles: Troubles,
}

impl Debt {
    pub fn new(troubles: Troubles) -> Self {
        Self { is_owed: Arc::default(), has_grown: Arc::default(), troubles }
    }

    pub fn incur(&self) {
        self.is_owed.store(true, Ordering::Relaxed);
        self.warn();
    }

    pub fn warn(&self) {
        self.has_grown.store(true, Ordering::Relaxed);
        self.note(&Err(anyhow!("none had a disk in reach that worked")));
    }

    fn is_owed(&self) -> bool {
        self.is_owed.load(Ordering::Relaxed)
    }

    /// Returns whether there is any, for a pass that can reach another zone. The warning stays until it is settled.
    fn take(&self) -> bool {
        self.is_owed.swap(false, Ordering::Relaxed)
    }

    /// After that pass, or the first after it that has not failed.
    fn settle(&self) {
        if !self.is_owed() && !self.has_grown.load(Ordering::Relaxed) {
            self.note(&Ok(()));
        }
    }

    fn note(&self, outcome: &Result<()>) {
        self.troubles.note("a second zone", "events are kept in this one until they can be copied", outcome);
    }
}

pub(super) struct Scrubber {
    disk: LocalDisk,
    credentials: Credentials,
    troubles: Troubles,
    debt: Debt,
    /// Read in the first pass, since the disk may hang.
    ledger: Option<Ledger>,
    /// The nodes that were in contact at the last look.
    seen: BTreeSet<Member>,
    /// Those of [`Doubt`](super::doubt::Doubt), at the same time.
    causes: u64,
    due_at: Instant,
    /// Before a pass may be broken off. It doubles each time, or a node that keeps flapping would stop the scrub.
    at_least: Duration,
    /// By name, the nodes that have said in every pass since then that their disk cannot be listed.
    unlisted_since: BTreeMap<String, Instant>,
    pub write_off_after: Duration,
}

impl Scrubber {
    pub fn new(disk: LocalDisk, credentials: Credentials, troubles: Troubles, debt: Debt) -> Self {
        Self {
            disk,
            credentials,
            troubles,
            debt,
            ledger: None,
            seen: Default::default(),
            causes: 0,
            due_at: Instant::now(),
            at_least: LOOK_EVERY,
            unlisted_since: BTreeMap::new(),
            write_off_after: WRITE_OFF_AFTER,
        }
    }

    pub fn run(mut self, host: &impl Host) {
        runtime().block_on(async {
            loop {
                sleep(LOOK_EVERY).await;
                self.turn(host, GRACE).await;
            }
        })
    }

    /// To fill a large disk takes hours. So a pass is broken off when a node comes or goes, and the next turn begins
    /// another: it would not see a zone that came back, and would wait in vain for a dead node at every file.
    pub async fn turn(&mut self, host: &impl Host, grace: Duration) {
        let Some(contacts) = host.contacts().await else { return };
        let (debt, at_least) = (self.debt.clone(), self.at_least);
        let is_news =
            |now: Contacts| roll(&now) != roll(&contacts) || debt.is_owed() && !now.are_other_zones_away();
        let news = async {
            sleep(at_least).await;
            while !host.contacts().await.is_some_and(is_news) {
                sleep(LOOK_EVERY).await;
            }
        };
        self.at_least = tokio::select! {
            () = self.look(&contacts, grace) => LOOK_EVERY,
            () = news => (at_least * 2).min(REST[1]),
        };
    }

    /// Makes a pass if one is due: at once if a node has come back, or has been forgotten.
    pub async fn look(&mut self, contacts: &Contacts, grace: Duration) {
        let present = std::mem::replace(&mut self.seen, roll(contacts).0);
        let causes = std::mem::replace(&mut self.causes, self.disk.doubt.count_causes(contacts));
        let mut is_due =
            !self.seen.is_subset(&present) || self.causes > causes || Instant::now() >= self.due_at;
        let is_one_zone = contacts.are_other_zones_away();
        is_due |= !is_one_zone && self.debt.take();
        if !is_due {
            return;
        }
        let (began, began_ms) = (Instant::now(), calendar_ms());
        // In case it is broken off.
        self.due_at = began;
        self.debt.has_grown.store(false, Ordering::Relaxed);
        let outcome = self.pass(contacts, grace).await;
        let rest = (began.elapsed().saturating_sub(grace) * REST_FACTOR).clamp(REST[0], REST[1]);
        let retry = (rest / RETRY_DIVISOR).max(REST[0]);
        let is_complete = matches!(outcome, Ok(true));
        self.due_at = Instant::now() + if is_complete { rest } else { retry };
        note_copies(&self.troubles, &outcome);
        if is_complete {
            self.disk.doubt.settle(self.causes, contacts);
        }
        if is_complete && contacts.absent.is_empty() {
            self.disk.files.chronicle.note_compared(EventKind::Blocks, began_ms);
        }
        if !is_one_zone && outcome.is_ok() {
            self.debt.settle();
        }
    }

    /// Newest hours first. Returns whether every node that is in contact took part.
    async fn pass(&mut self, contacts: &Contacts, grace: Duration) -> Result<bool> {
        let files = &self.disk.files;
        let began_ms = calendar_ms();
        let own = Listing::read(files, self.disk.keep_days)?;
        let ledger = self.ledger.get_or_insert_with(|| Ledger::load(files));
        ledger.retain(|hour| own.hours.contains_key(hour));
        if !own.hours.is_empty() {
            sleep(grace).await;
        }
        let earlier = &self.unlisted_since;
        let (now, mut unlisted_since) = (Instant::now(), BTreeMap::new());
        let is_written_off = |name: &str| {
            let since = earlier.get(name).copied().unwrap_or(now);
            unlisted_since.insert(name.to_owned(), since);
            now - since >= self.write_off_after
        };
        let pass = Pass::begin(&self.disk, &self.credentials, contacts, is_written_off).await;
        self.unlisted_since = unlisted_since;
        self.disk.last_seen.note(began_ms, &own, pass.listings());
        self.disk.last_seen.drop_neighbours(contacts);
        // Only now, since `keel forget` must also learn that every hour has been taken away.
        if own.hours.is_empty() {
            return Ok(true);
        }
        // For all hours at once, since the pass may be broken off, and the next may be unable to ask.
        ledger.doubt(|hour, proof| pass.changed_witness(proof, hour));
        ledger.save();
        let found_short = || note_copies(&self.troubles, &Err::<(), _>(anyhow!("they are being copied")));
        // Not while a witness may be away, or the hour would be copied elsewhere.
        let lapsed = (contacts.absent.is_empty() && !pass.has_silent_peer())
            .then(|| ledger.take_lapsed(began_ms))
            .flatten();
        let (mut failure, mut saved_at) = (None, Instant::now());
        for (&hour, listed) in own.hours.iter().rev() {
            if let Some(proof) =
                ledger.get(hour).filter(|proof| lapsed != Some(hour) && pass.upholds(proof, hour, listed))
            {
                failure = pass.check_doubt(proof).err().or(failure);
                continue;
            }
            match pass.scrub(hour, listed, ledger.get(hour), found_short).await {
                Ok(proof) => proof.into_iter().for_each(|proof| ledger.insert(hour, proof)),
                Err(error) => failure = Some(error),
            }
            if saved_at.elapsed() >= SAVE_EVERY {
                ledger.save();
                saved_at = Instant::now();
            }
        }
        ledger.save();
        failure.map_or(Ok(!pass.has_silent_peer()), Err)
    }
}

/// Those that are in contact, and how many other nodes there are.
fn roll(contacts: &Contacts) -> (BTreeSet<Member>, usize) {
    (contacts.present.iter().map(|node| node.member).collect(), contacts.others().count())
}

fn note_copies<T>(troubles: &Troubles, outcome: &Result<T>) {
    troubles.note("a second disk with earlier events", "this node may have their only safe copy", outcome);
}
