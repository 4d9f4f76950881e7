//! Gives each segment a second copy, and keeps the cursors of the two in step.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use keel_cluster::Registration;
use keel_node::admin::Credentials;
use keel_state::Member;

use super::FlowStore;
use super::requests::{Comparison, Holding, Peer};
use super::segment::{Name, Segment, Standing};
use crate::block_log::Contacts;

/// A node that has failed is not asked again for so many times as long as that took, or for the least.
const SHUN_FACTOR: u32 = 10;
const SHUN_AT_LEAST: Duration = Duration::from_secs(2);
/// Peers that are tried for one segment.
const TRIED: usize = 3;
/// Segments in one comparison.
const COMPARED: usize = 4096;
/// Old segments are copied for so long at a time.
const REPAIR_FOR: Duration = Duration::from_secs(2);

pub(super) struct Twins {
    store: FlowStore,
    credentials: Credentials,
    /// Until when each is passed over, and why.
    shunned: BTreeMap<Member, (Instant, String)>,
}

impl Twins {
    pub fn new(store: FlowStore, credentials: Credentials) -> Self {
        Self { store, credentials, shunned: BTreeMap::new() }
    }

    /// Succeeds once another server's disk has all of the segment. That is its twin's if it works, and in another zone if one does.
    pub async fn mirror(&mut self, name: Name, contacts: &Contacts) -> Result<()> {
        let Some(segment) = self.store.get(name) else { return Ok(()) };
        self.shunned.retain(|_, (until, _)| *until > Instant::now());
        let mut peers = contacts.ranked();
        peers.retain(|it| {
            contacts.are_on_two_servers(&contacts.me, it) && !self.shunned.contains_key(&it.member)
        });
        peers.sort_by_key(|it| {
            (!contacts.are_apart(&contacts.me, it), segment.header.twin != Some(it.member.node))
        });
        for node in peers.into_iter().take(TRIED) {
            if segment.len_at(node.member) >= Some(segment.len) {
                return Ok(());
            }
            let began = Instant::now();
            let fill = async {
                Peer::connect(node, &self.credentials)
                    .await?
                    .fill(&self.store, name, contacts.me.member)
                    .await
            };
            match fill.await {
                Ok(len) => {
                    self.store.update(name, |it| {
                        it.header.is_sender |= it.header.twin != Some(node.member.node);
                        (it.header.twin, it.mirrored) = (Some(node.member.node), Some((node.member, len)));
                    });
                    return Ok(());
                }
                // No other peer would fare better if it is this node's copy that cannot be read.
                Err(error) if error.root_cause().is::<std::io::Error>() && self.is_unreadable(name) => {
                    return Err(error);
                }
                Err(error) => {
                    let until = Instant::now() + SHUN_AT_LEAST.max(began.elapsed() * SHUN_FACTOR);
                    self.shunned.insert(node.member, (until, format!("{error:#}")));
                }
            }
        }
        let last = self.shunned.values().max();
        Err(anyhow!(last.map_or("too few other servers are in contact".to_owned(), |(_, why)| why.clone())))
    }

    fn is_unreadable(&self, name: Name) -> bool {
        let mut offset = 0;
        while let Ok(page) = self.store.read((name, offset)) {
            if page.is_empty() {
                return false;
            }
            offset += page.len() as u64;
        }
        true
    }

    /// Copies some of the segments whose twin lacks them or is forgotten. Those that the collector may lack come first, and then the newest.
    pub async fn repair(&mut self, contacts: &Contacts) -> Result<()> {
        let store = self.store.clone();
        let mut exposed = store.select(|it| {
            !matches!(it.standing(contacts), Standing::Sound | Standing::Unasked) && store.is_closed(it)
        });
        exposed.sort_by_key(|(_, it)| (it.standing(contacts) != Standing::Near, it.is_in_doubt()));
        let (began, mut outcome) = (Instant::now(), Ok(()));
        for (name, _) in exposed.into_iter().rev().take_while(|_| began.elapsed() < REPAIR_FOR) {
            outcome = self.mirror(name, contacts).await.and(outcome);
        }
        outcome
    }

    /// Asks each twin about the segments that are in doubt, and each new run of one about all. So are all, if it is to be `thorough`.
    /// Returns whether all have answered.
    pub async fn compare(&self, contacts: &Contacts, thorough: bool) -> bool {
        let mut is_answered = true;
        for node in &contacts.present {
            let is_asked = |it: &Segment| {
                it.header.twin == Some(node.member.node)
                    && (thorough || it.is_in_doubt() || it.len_at(node.member).is_none())
            };
            let names = Vec::from_iter(self.store.select(is_asked).into_iter().map(|(name, _)| name));
            if !names.is_empty() {
                // One that does not answer vouches for nothing.
                is_answered &= self.compare_with(node, &names).await.is_ok();
            }
        }
        is_answered
    }

    async fn compare_with(&self, node: &Registration, names: &[Name]) -> Result<()> {
        let mut peer = Peer::connect(node, &self.credentials).await?;
        for names in names.rchunks(COMPARED) {
            let Comparison { is_sending, keep_s, copies } = peer.compare(names.to_vec()).await?;
            for (&name, copy) in names.iter().zip(copies) {
                self.store.update(name, |it| {
                    let has_expired = it.undelivered() == 0 && self.store.idle_s(it) + 60 >= keep_s;
                    if it.header.twin == Some(node.member.node) {
                        // Its disk may have lost some. One that is still being written may have got more since it answered.
                        if self.store.is_closed(it) {
                            it.mirrored = None;
                        }
                        take_note(it, node.member, copy, is_sending, has_expired);
                    }
                });
            }
        }
        Ok(())
    }
}

/// `has_expired` says that the twin would delete the segment if it were given it.
fn take_note(
    segment: &mut Segment,
    twin: Member,
    copy: Option<Holding>,
    is_sending: bool,
    has_expired: bool,
) {
    let Some(Holding { len, cursor, is_sender }) = copy else {
        segment.mirrored = Some((twin, if has_expired { segment.len } else { 0 }));
        segment.header.is_sender = true;
        return;
    };
    // Either may have been given more since the twin answered.
    segment.mirrored = Some((twin, len.max(segment.len_at(twin).unwrap_or(0))));
    segment.header.cursor.advance(cursor);
    segment.header.is_sender |= !is_sender;
    if is_sender && is_sending {
        segment.vouched_at = Instant::now();
    }
}
