//! Which entries a heartbeat carries to a peer whose map is behind, as when it does not hear from etcd.
//!
//! Until it has them all it writes no entry, so it cannot even replace a partner that has failed.

use std::time::Duration;

use keel_state::{Cause, Entry, ShardId, Time};

use super::Control;
use crate::detector::Peer;

/// A peer's own watch is usually quicker than heartbeats, so it is given this many beats' start.
const HEAD_START: usize = 2;
/// For how long the holders of a shard tell each other of a new policy's entry before any other.
const NEWS_FOR: Duration = Duration::from_millis(500);
/// Two maps of one height may differ, so one turn in so many goes to the whole map.
const WHOLE_MAP_EVERY: usize = 4;

/// How a peer's map has kept up with ours.
#[derive(Clone, Copy, Default)]
pub(super) struct Lag {
    /// When it was last as high.
    level_at: Time,
    /// The beats since then that were not spent on a policy's entries.
    beats: usize,
    /// And those that were.
    policy_beats: usize,
}

type Page = Vec<(ShardId, Entry)>;

impl Control {
    /// `regular` says whether the heartbeat is that of a beat, and not one in between.
    pub(super) fn entries_for(&self, now: Time, peer: &Peer, lag: &mut Lag, regular: bool) -> Page {
        if peer.view.height == self.map.height() {
            *lag = Lag { level_at: now, ..Lag::default() };
        }
        if peer.view.height == self.map.height() || !self.detector.is_close(peer) {
            return Page::new();
        }
        // Each is sent once before the rest of the map gets every other beat.
        let shared = self.shared_news(now, peer);
        if !shared.is_empty() && (lag.policy_beats < shared.len() || self.beats.is_multiple_of(2)) {
            let page = nth(shared, lag.policy_beats);
            lag.policy_beats += usize::from(regular);
            return page;
        }
        if !peer.health.in_contact() || peer.view.height > self.map.height() {
            lag.beats = 0;
            return Page::new();
        }
        lag.beats += usize::from(regular);
        let Some(turn) = lag.beats.checked_sub(HEAD_START) else { return Page::new() };
        let missed = self
            .map
            .pages(members_in_heartbeat(!self.stranded.is_empty()), |_, learnt_at| learnt_at >= lag.level_at);
        if missed.is_empty() || (turn + 1).is_multiple_of(WHOLE_MAP_EVERY) {
            return self.share(
                self.map.pages(members_in_heartbeat(!self.stranded.is_empty()), |_, _| true),
                turn / WHOLE_MAP_EVERY,
                peer,
            );
        }
        self.share(missed, turn - turn / WHOLE_MAP_EVERY, peer)
    }

    /// The page for this node's `turn`. The peer's partners all tell it at once, so each begins at another place.
    fn share(&self, pages: Vec<Vec<(ShardId, &Entry)>>, turn: usize, peer: &Peer) -> Page {
        let tellers = &peer.view.partners;
        let rank = tellers.iter().filter(|&&node| node < self.me.node).count();
        let first = rank * pages.len() / tellers.len().max(1);
        nth(pages, first + turn)
    }

    /// The entries that a change of the policy has just made for shards that this node and `peer` both hold.
    ///
    /// A shard stalls until all its holders have its entry. Such a change rewrites the whole map, so these cannot wait for their
    /// turn among all the others, nor for a busy etcd. And each of the two may lack some, whichever has the higher map.
    fn shared_news(&self, now: Time, peer: &Peer) -> Vec<Vec<(ShardId, &Entry)>> {
        self.map.pages(members_in_heartbeat(!self.stranded.is_empty()), |entry, learnt_at| {
            entry.cause == Cause::Policy
                && now.since(learnt_at) < NEWS_FOR
                && [self.me, peer.member].into_iter().all(|member| entry.is_holder(member))
        })
    }
}

/// How many members its entries may name, so that a heartbeat fits in one datagram, also if it `has_stranded` shards.
pub(super) fn members_in_heartbeat(has_stranded: bool) -> usize {
    if has_stranded { 26 } else { 32 }
}

/// The pages go round for ever.
fn nth(pages: Vec<Vec<(ShardId, &Entry)>>, turn: usize) -> Page {
    let chosen = pages.get(turn % pages.len().max(1)).into_iter().flatten();
    chosen.map(|&(shard, entry)| (shard, entry.clone())).collect()
}
