//! One comparison of this node's files with the others'.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, anyhow, bail};
use keel_cluster::Registration;
use tokio::task::JoinSet;

use super::ledger::Proof;
use crate::block_log::files::oldest_hour;
use crate::block_log::inventory::{FileId, Hour, Listing, Page, Query, Reply, digest};
use crate::block_log::requests::DiskError;
use crate::block_log::{Contacts, Files, LocalDisk, line};
use crate::config::Credentials;
use crate::process::calendar_ms;

/// A node whose disk can be the second for this one's lines.
struct Peer<'a> {
    node: &'a Registration,
    listing: Listing,
}

pub(super) struct Pass<'a> {
    files: &'a Files,
    /// Whether this node counts for how long each hour has been idle.
    counts_idle: bool,
    credentials: &'a Credentials,
    contacts: &'a Contacts,
    /// Best first.
    peers: Vec<Peer<'a>>,
    /// By name, the nodes whose disks count as lost, and why.
    written_off: BTreeMap<&'a str, String>,
    /// Why some node that is in contact has not answered.
    silence: RefCell<Option<String>>,
    /// Whether an hour waits for a node that cannot be asked. To read the others like it would only show the same.
    is_waiting: Cell<bool>,
}

impl<'a> Pass<'a> {
    /// Asks the others for their listings, and `is_written_off` about each that says its disk has failed.
    pub async fn begin(
        disk: &'a LocalDisk,
        credentials: &'a Credentials,
        contacts: &'a Contacts,
        mut is_written_off: impl FnMut(&str) -> bool,
    ) -> Self {
        let mut nodes = contacts.ranked();
        nodes.retain(|node| contacts.are_apart(&contacts.me, node));
        let list = |(rank, &node): (usize, &&Registration)| {
            let (node, credentials) = (node.clone(), credentials.clone());
            async move { (rank, Query::Listing.ask(&node, &credentials).await) }
        };
        let mut replies = nodes.iter().enumerate().map(list).collect::<JoinSet<_>>().join_all().await;
        replies.sort_by_key(|(rank, _)| *rank);
        let mut pass = Self {
            files: &disk.files,
            counts_idle: disk.keep_days.is_some(),
            credentials,
            contacts,
            peers: Vec::new(),
            written_off: BTreeMap::new(),
            silence: RefCell::default(),
            is_waiting: Cell::default(),
        };
        for (node, (_, reply)) in nodes.into_iter().zip(replies) {
            match reply {
                Ok(Reply::Listing(listing)) => {
                    pass.peers.push(Peer { node, listing: listing.without_unread() })
                }
                Err(error) if error.is::<DiskError>() && is_written_off(&node.name) => {
                    pass.written_off.insert(&node.name, format!("{error:#}"));
                }
                other => pass.silence = other.err().map(|error| format!("{error:#}")).into(),
            }
        }
        pass
    }

    /// Each after its node's name.
    pub fn listings(&self) -> impl Iterator<Item = (&str, &Listing)> + Clone {
        self.peers.iter().map(|peer| (&*peer.node.name, &peer.listing))
    }

    /// Whether nothing that the proof rests on has changed. A witness that is away is taken to have its disk still, or
    /// each restart of a node would have all its files copied.
    pub fn upholds(&self, proof: &Proof, hour: u64, own: &Hour) -> bool {
        let stands = |name: &String| {
            let witness = self.contacts.others().find(|node| node.name == *name);
            witness.is_some_and(|witness| self.contacts.are_apart(&self.contacts.me, witness))
                && !self.written_off.contains_key(name.as_str())
        };
        proof.stamp == own.stamp
            && proof.witnesses.keys().all(stands)
            && self.changed_witness(proof, hour).is_none()
    }

    /// One whose listing does not have the hour as the proof does.
    pub fn changed_witness(&self, proof: &Proof, hour: u64) -> Option<String> {
        let has_changed = |Peer { node, listing }: &&Peer<'_>| {
            let listed = listing.hours.get(&hour).map(|it| it.stamp);
            proof.witnesses.get(&node.name).is_some_and(|&stamp| listed != Some(stamp))
        };
        self.peers.iter().find(has_changed).map(|peer| peer.node.name.clone())
    }

    /// Fails if a proof is upheld only because a witness that had lost the hour cannot be asked. The hour waits for it,
    /// since no other disk is sized for what it had.
    pub fn check_doubt(&self, proof: &Proof) -> Result<()> {
        match proof.doubted.as_ref().filter(|&name| self.peers.iter().all(|peer| peer.node.name != *name)) {
            Some(name) => {
                bail!("{name} is away, and was still being filled; `keel forget` it if it will not be back")
            }
            None => Ok(()),
        }
    }

    /// Sees to it that every line of an hour is on a second disk, and calls `found_short` before it copies any. There is
    /// no proof if some of the witnesses' files changed meanwhile.
    pub async fn scrub(
        &self,
        hour: u64,
        own: &Hour,
        earlier: Option<&Proof>,
        found_short: impl Fn(),
    ) -> Result<Option<Proof>> {
        // Nothing says that a copy of such an hour was lost, so a node that cannot be asked may well have it. If it
        // were copied, a cluster that starts node by node and has no ledgers would double its whole log.
        let can_wait = earlier.is_none() && hour < oldest_hour(0);
        let keepers = self.keepers(hour);
        let targets = Self::targets(keepers.clone(), hour, earlier);
        if let Some(why) = self.written_off.values().next().filter(|_| self.peers.is_empty()) {
            bail!("{why}");
        }
        if can_wait && self.is_waiting.get() || self.peers.is_empty() && self.has_silent_peer() {
            return self.check_all_heard().map(|()| None);
        }
        let (mut proof, mut failure) = (
            Some(Proof {
                stamp: own.stamp,
                witnesses: BTreeMap::new(),
                doubted: None,
                read_ms: calendar_ms(),
            }),
            None,
        );
        for (&shard, &len) in own.lengths.iter().filter(|_| !targets.is_empty()) {
            let file = FileId { hour, shard };
            let outcome = async {
                let mut short = self.own_digests(file, len)?;
                let (mut targets, mut unread) = (targets.clone(), None);
                for peer in &keepers {
                    // Lines that are added behind a bad sector are no copy, and each pass would add them again.
                    if let Err(error) = self.strike_off(peer, file, &mut short, &mut proof).await {
                        targets.retain(|it| it.node.member != peer.node.member);
                        unread = Some(error);
                    }
                }
                if short.is_empty() {
                    return Ok(());
                }
                if can_wait {
                    self.check_all_heard().inspect_err(|_| self.is_waiting.set(true))?;
                }
                proof = None;
                unread.filter(|_| targets.is_empty()).map_or(Ok(()), Err)?;
                found_short();
                self.copy(file, len, short, &targets).await
            };
            // One file that cannot be read must not leave the rest with one copy.
            failure = outcome.await.err().or(failure);
        }
        failure.map_or(Ok(proof.filter(|_| !targets.is_empty())), Err)
    }

    /// Whether some node is in contact, and has not answered.
    pub fn has_silent_peer(&self) -> bool {
        self.silence.borrow().is_some()
    }

    fn check_all_heard(&self) -> Result<()> {
        let Contacts { me, absent, .. } = self.contacts;
        if let Some(node) = absent.iter().find(|node| self.contacts.are_apart(me, node)) {
            bail!("{} is away, and may have them; `keel forget` it if it will not be back", node.name);
        }
        self.silence.borrow().clone().map_or(Ok(()), |why| Err(anyhow!(why)))
    }

    /// Those that would not delete the hour.
    fn keepers(&self, hour: u64) -> Vec<&Peer<'a>> {
        let idle = self.counts_idle.then(|| self.files.idle_for(hour));
        self.peers.iter().filter(|peer| peer.listing.keeps(hour, idle)).collect()
    }

    /// In such an order that a disk which has come back empty or old gets back what it had, and no other fills up in
    /// its place.
    fn targets<'p>(mut targets: Vec<&'p Peer<'a>>, hour: u64, earlier: Option<&Proof>) -> Vec<&'p Peer<'a>> {
        targets.sort_by_key(|Peer { node, listing }| {
            let was_witness = earlier.is_some_and(|proof| proof.witnesses.contains_key(&node.name));
            (!was_witness, listing.bytes_of(hour), listing.hours.range(..hour).next().is_some())
        });
        targets
    }

    /// Damaged lines are left out. Their events come back from the disks that have them whole.
    fn own_digests(&self, file: FileId, len: u64) -> Result<HashSet<u64>> {
        let (mut digests, mut next) = (HashSet::new(), Some(0));
        while let Some(from) = next {
            let page = Page::read(self.files, file, from, len)?;
            digests.extend(
                page.lines().filter(|it| line::is_sound(file.shard, it.trim_ascii_end())).map(digest),
            );
            next = page.next;
        }
        Ok(digests)
    }

    /// Takes the lines that `peer` has out of `short`, and makes it a witness if there are any. Fails if its file
    /// cannot be read through, and the rest of it is then as good as lost.
    async fn strike_off(
        &self,
        peer: &Peer<'_>,
        file: FileId,
        short: &mut HashSet<u64>,
        proof: &mut Option<Proof>,
    ) -> Result<()> {
        let Some(listed) = peer.listing.hours.get(&file.hour) else { return Ok(()) };
        let mut from = listed.lengths.contains_key(&file.shard).then_some(0);
        while let Some(byte) = from.take().filter(|_| !short.is_empty()) {
            match Query::Digests(file, byte).ask(peer.node, self.credentials).await {
                Ok(Reply::Digests { digests, next, stamp }) => {
                    let is_witness = digests.iter().filter(|it| short.remove(it)).count() > 0;
                    proof.take_if(|_| is_witness && stamp != listed.stamp);
                    if let Some(proof) = proof.as_mut().filter(|_| is_witness) {
                        proof.witnesses.insert(peer.node.name.clone(), stamp);
                    }
                    from = next;
                }
                Ok(_) => bail!("{}: its answer makes no sense", peer.node.name),
                Err(error) => {
                    if !error.is::<DiskError>() {
                        self.silence.replace(Some(format!("{error:#}")));
                    }
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// To the first of `targets` that takes them.
    async fn copy(
        &self,
        file: FileId,
        len: u64,
        mut short: HashSet<u64>,
        targets: &[&Peer<'_>],
    ) -> Result<()> {
        let (mut next, mut target) = (Some(0), 0);
        while let Some(from) = next {
            let page = Page::read(self.files, file, from, len)?;
            let lines = page.lines().filter(|it| short.remove(&digest(it))).collect::<Vec<_>>().concat();
            // After the lines were read, so that none of them is younger.
            let age = self.files.idle_for(file.hour);
            while !lines.is_empty()
                && let Err(error) =
                    Query::Append(file, lines.clone(), age).ask(targets[target].node, self.credentials).await
            {
                target += 1;
                if target == targets.len() {
                    return Err(error);
                }
            }
            next = page.next;
        }
        Ok(())
    }
}
