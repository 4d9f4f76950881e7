//! Until an upgrade to format 16 is finished no flow may be on a disk, so a peer keeps each node's last ones in memory.
//!
//! Nothing waits for that: an event is copied as it is sent, and its shard keeps it for [some seconds](crate::block_log::delivery::SETTLE) more.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use keel_cluster::Registration;
use keel_functions::FlowEvent;
use keel_node::admin::Credentials;
use keel_node::function::FunctionRequest;
use keel_state::Member;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::block_log::Contacts;
use crate::block_log::replay::KEPT;
use crate::block_log::requests::{PATIENCE, connect};

/// So that no request keeps the peer's thread busy for long.
const IN_REQUEST: usize = 4096;

/// Some of a run's events. The answer is the number of the next one that the receiver lacks, which is 0 if it has none.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeepFlows {
    run: Member,
    /// The number of the first, counted from 0 in each run.
    first: u64,
    #[serde(with = "serde_bytes")]
    events: Vec<u8>,
}

impl FunctionRequest for KeepFlows {
    const TOPIC: u8 = 6;
    type Response = u64;
}

/// The last events of one run, oldest first.
#[derive(Default)]
struct Tail {
    events: VecDeque<FlowEvent>,
    /// The number of the next.
    end: u64,
}

impl Tail {
    fn add(&mut self, events: &[FlowEvent]) {
        self.events.extend(events);
        self.events.drain(..self.events.len().saturating_sub(KEPT));
        self.end = self.end.saturating_add(events.len() as u64);
    }
}

#[derive(Default)]
struct State {
    own: Tail,
    kept: BTreeMap<Member, Tail>,
    /// Of the runs that have gone.
    orphans: Vec<FlowEvent>,
    /// The peer that has this node's. That stays while it answers, since each that was used sends them again.
    keeper: Option<Member>,
}

#[derive(Clone, Default)]
pub(crate) struct Tails(Arc<Mutex<State>>);

impl Tails {
    /// For events that this node will send.
    pub(super) fn add(&self, events: &[FlowEvent]) {
        self.state().own.add(events);
    }

    pub fn keep(&self, KeepFlows { run, first, events }: KeepFlows) -> u64 {
        let mut state = self.state();
        let tail = state.kept.entry(run).or_default();
        if !events.is_empty() {
            tail.end = first;
            tail.add(&Vec::from_iter(events.chunks(FlowEvent::LEN).filter_map(FlowEvent::from_report)));
        }
        tail.end
    }

    /// Takes over the events of the runs that are out of contact. Those that this node sends anyway are left out, or they would
    /// multiply with each cut.
    pub(super) fn look(&self, contacts: &Contacts) {
        let State { own, kept, orphans, .. } = &mut *self.state();
        for (_, tail) in kept.extract_if(.., |run, _| contacts.present.iter().all(|node| node.member != *run))
        {
            let known: HashSet<_> = own.events.iter().collect();
            orphans.extend(tail.events.iter().filter(|it| !known.contains(it)));
        }
    }

    pub(super) fn take_orphans(&self) -> Vec<FlowEvent> {
        std::mem::take(&mut self.state().orphans)
    }

    /// Once every node has had time to put its own on two disks.
    pub(super) fn clear(&self) {
        let state = &mut *self.state();
        (state.own, state.kept) = Default::default();
    }

    pub(super) async fn copy(&self, contacts: &Contacts, credentials: &Credentials) {
        let (mut peers, keeper) = (contacts.ranked(), self.state().keeper);
        peers.retain(|it| self.state().own.end > 0 && contacts.are_on_two_servers(&contacts.me, it));
        peers.sort_by_key(|it| Some(it.member) != keeper);
        for peer in peers {
            if self.copy_to(peer, contacts.me.member, credentials).await.is_ok() {
                self.state().keeper = Some(peer.member);
                return;
            }
        }
    }

    async fn copy_to(&self, peer: &Registration, run: Member, credentials: &Credentials) -> Result<()> {
        let mut connection = timeout(PATIENCE, connect(peer, credentials)).await??;
        let (end, mut request) = (self.state().own.end, KeepFlows { run, first: 0, events: Vec::new() });
        loop {
            match timeout(PATIENCE, connection.ask_function(&request)).await?? {
                next if next < end => request = self.lacked(run, next),
                _ => return Ok(()),
            }
        }
    }

    /// What a peer lacks that has asked for the event `next`, or the start of that.
    fn lacked(&self, run: Member, next: u64) -> KeepFlows {
        let Tail { events, end } = &self.state().own;
        let count = end.saturating_sub(next).min(events.len() as u64);
        let lacked = events.range(events.len() - count as usize..).take(IN_REQUEST);
        KeepFlows { run, first: end - count, events: lacked.flat_map(FlowEvent::report).copied().collect() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
