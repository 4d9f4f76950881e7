//! One comparison of this node's files with the others'.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use keel_cluster::Registration;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::inventory::{FileId, Hour, Listing, Page, Query, Reply, digest};
use super::ledger::Proof;
use crate::admin::{Credentials, Request, Response};
use crate::block_log::disk::{PATIENCE, connect};
use crate::block_log::files::oldest_hour;
use crate::block_log::{Contacts, Files, line};

/// For a listing of every file, which may not be in the cache.
const ANSWER_PATIENCE: Duration = Duration::from_secs(60);

/// The node has answered, but its disk has failed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct DiskError(String);

/// A node whose disk can be the second for this one's lines.
struct Peer<'a> {
    node: &'a Registration,
    listing: Listing,
}

pub(super) struct Pass<'a> {
    files: &'a Files,
    credentials: &'a Credentials,
    contacts: &'a Contacts,
    /// Best first.
    peers: Vec<Peer<'a>>,
    /// Why some node that is in contact has not answered.
    silence: RefCell<Option<String>>,
    /// Whether an hour waits for a node that cannot be asked. To read the others like it would only show the same.
    is_waiting: Cell<bool>,
}

impl<'a> Pass<'a> {
    /// Asks the others for their listings.
    pub async fn begin(files: &'a Files, credentials: &'a Credentials, contacts: &'a Contacts) -> Self {
        let mut nodes = contacts.ranked();
        nodes.retain(|node| contacts.are_apart(&contacts.me, node));
        let list = |(rank, &node): (usize, &&Registration)| {
            let (node, credentials) = (node.clone(), credentials.clone());
            async move { (rank, ask(&node, &credentials, Query::Listing).await) }
        };
        let mut replies = nodes.iter().enumerate().map(list).collect::<JoinSet<_>>().join_all().await;
        replies.sort_by_key(|(rank, _)| *rank);
        let mut pass = Self {
            files,
            credentials,
            contacts,
            peers: Vec::new(),
            silence: RefCell::default(),
            is_waiting: Cell::default(),
        };
        for (node, (_, reply)) in nodes.into_iter().zip(replies) {
            match reply {
                Ok(Reply::Listing(listing)) => pass.peers.push(Peer { node, listing }),
                other => pass.silence = other.err().map(|error| format!("{error:#}")).into(),
            }
        }
        pass
    }

    /// Whether nothing that the proof rests on has changed. A witness that is away is taken to have its disk still, or
    /// each restart of a node would have all its files copied.
    pub fn upholds(&self, proof: &Proof, hour: u64, own: &Hour) -> bool {
        let stands = |(name, stamp): (&String, &u64)| {
            let witness = self.contacts.others().find(|node| node.name == *name);
            let listed = self.peers.iter().find(|peer| peer.node.name == *name);
            witness.is_some_and(|witness| self.contacts.are_apart(&self.contacts.me, witness))
                && listed
                    .is_none_or(|peer| peer.listing.hours.get(&hour).is_some_and(|it| it.stamp == *stamp))
        };
        proof.stamp == own.stamp && proof.witnesses.iter().all(stands)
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
        let targets = self.targets(hour, earlier);
        if can_wait && self.is_waiting.get() || self.peers.is_empty() && self.has_silent_peer() {
            return self.check_all_heard().map(|()| None);
        }
        let (mut proof, mut failure) = (Some(Proof { stamp: own.stamp, witnesses: BTreeMap::new() }), None);
        for (&shard, &len) in own.lengths.iter().filter(|_| !targets.is_empty()) {
            let file = FileId { hour, shard };
            let outcome = async {
                let mut short = self.own_digests(file, len)?;
                let (mut targets, mut unread) = (targets.clone(), None);
                for peer in self.peers.iter().filter(|peer| peer.listing.keeps_from <= hour) {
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

    /// In such an order that a disk which has come back empty or old gets back what it had, and no other fills up in
    /// its place.
    fn targets(&self, hour: u64, earlier: Option<&Proof>) -> Vec<&Peer<'a>> {
        let mut targets: Vec<_> = self.peers.iter().filter(|peer| peer.listing.keeps_from <= hour).collect();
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
            match ask(peer.node, self.credentials, Query::Digests(file, byte)).await {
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
                    ask(targets[target].node, self.credentials, Query::Append(file, lines.clone(), age)).await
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

/// On a connection of its own. If every node's scrub kept one open, they would leave none for the operator's commands.
async fn ask(peer: &Registration, credentials: &Credentials, query: Query) -> Result<Reply> {
    let exchange = async {
        let mut connection = timeout(PATIENCE, connect(peer, credentials)).await.context("no answer")??;
        match timeout(ANSWER_PATIENCE, connection.ask(&Request::Scrub(query)))
            .await
            .context("no answer")??
        {
            Response::Scrub(reply) => Ok(reply.map_err(DiskError)?),
            _ => bail!("its answer makes no sense"),
        }
    };
    exchange.await.with_context(|| peer.name.clone())
}
