//! A peer's copy of the last flows that a node has sent to the collector, in case the node goes while those are unread.
//!
//! It is only in memory, since destinations are on no node's disk. Nothing waits for it: an event is copied when it is written, and its
//! shard keeps it for [some seconds](super::delivery::SETTLE) more.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use keel_cluster::Registration;
use keel_functions::FlowEvent;
use keel_node::admin::{Connection, Credentials};
use keel_node::function::FunctionRequest;
use keel_state::Member;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use twox_hash::XxHash3_64;

use super::replay::KEPT;
use super::requests::{PATIENCE, connect};
use super::{Contacts, Host, runtime};

const COPY_EVERY: Duration = Duration::from_secs(1);
/// A run that is out of contact at two looks in a row has gone.
const LOOK_EVERY: Duration = Duration::from_secs(2);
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
    /// Returns the event that made room for it.
    fn push(&mut self, event: FlowEvent) -> Option<FlowEvent> {
        let oldest = if self.events.len() == KEPT { self.events.pop_front() } else { None };
        self.events.push_back(event);
        self.end += 1;
        oldest
    }
}

/// The last events that this node has written to the collector.
#[derive(Default)]
struct Own {
    tail: Tail,
    /// Of those of them that it would send again itself, since a set of the events themselves would double the memory.
    digests: HashSet<u64>,
}

impl Own {
    fn push(&mut self, event: FlowEvent) {
        if let Some(oldest) = self.tail.push(event) {
            self.digests.remove(&digest(&oldest));
        }
    }

    /// Unless it is here already. Returns whether it was new.
    fn adopt(&mut self, event: FlowEvent) -> bool {
        let is_new = self.digests.insert(digest(&event));
        if is_new {
            self.push(event);
        }
        is_new
    }
}

fn digest(event: &FlowEvent) -> u64 {
    XxHash3_64::oneshot(event.report())
}

#[derive(Default)]
struct State {
    own: Own,
    kept: BTreeMap<Member, Tail>,
    /// Those of them that were out of contact at the last look.
    missed: BTreeSet<Member>,
    /// And at the look before. Their events are *orphans*.
    gone: BTreeSet<Member>,
}

#[derive(Clone, Default)]
pub(crate) struct FlowCopies(Arc<Mutex<State>>);

impl FlowCopies {
    /// For events that this node is about to write to the collector.
    pub(super) fn add(&self, events: impl IntoIterator<Item = FlowEvent>) {
        let own = &mut self.state().own;
        events.into_iter().for_each(|event| own.push(event));
    }

    /// For those that it has delivered. It does not send the others again once their shard has moved.
    pub(super) fn handle_deliveries(&self, events: impl IntoIterator<Item = FlowEvent>) {
        self.state().own.digests.extend(events.into_iter().map(|event| digest(&event)));
    }

    pub(super) fn has_orphans(&self) -> bool {
        !self.state().gone.is_empty()
    }

    /// The newest first, since those are the likeliest to be lost. They are now this node's own, and must be sent.
    ///
    /// Those that it has delivered already are left out. It sends them again itself if need be, and they would multiply with each cut.
    pub(super) fn take_orphans(&self, most: usize) -> Vec<FlowEvent> {
        let State { own, kept, gone, .. } = &mut *self.state();
        let Some((_, tail)) = kept.iter_mut().find(|(run, _)| gone.contains(run)) else { return Vec::new() };
        let mut events = Vec::from_iter(tail.events.drain(tail.events.len().saturating_sub(most)..));
        // A run that was only cut off is then asked for them again.
        tail.end -= events.len() as u64;
        events.retain(|&event| own.adopt(event));
        events
    }

    pub fn keep(&self, KeepFlows { run, first, events }: KeepFlows) -> u64 {
        let mut state = self.state();
        let tail = state.kept.entry(run).or_default();
        if !events.is_empty() {
            tail.end = first;
            events.chunks(FlowEvent::LEN).filter_map(FlowEvent::from_report).for_each(|it| _ = tail.push(it));
        }
        tail.end
    }

    /// What a peer lacks that has asked for the event `next`, or the start of that.
    fn lacked(&self, run: Member, next: u64) -> KeepFlows {
        let Tail { events, end } = &self.state().own.tail;
        let count = end.saturating_sub(next).min(events.len() as u64);
        let lacked = events.range(events.len() - count as usize..).take(IN_REQUEST);
        KeepFlows { run, first: end - count, events: lacked.flat_map(FlowEvent::report).copied().collect() }
    }

    fn look(&self, contacts: &Contacts) {
        let State { kept, missed, gone, .. } = &mut *self.state();
        kept.retain(|_, tail| !tail.events.is_empty());
        let is_away = |run: &Member| contacts.present.iter().all(|node| node.member != *run);
        let away: BTreeSet<_> = kept.keys().copied().filter(is_away).collect();
        *gone = &away & &*missed;
        *missed = away;
    }

    pub(super) fn run(&self, host: &impl Host, credentials: &Credentials) {
        let watch = async {
            loop {
                sleep(LOOK_EVERY).await;
                host.contacts().await.inspect(|contacts| self.look(contacts));
            }
        };
        let copy = async {
            let mut keeper = None;
            loop {
                sleep(COPY_EVERY).await;
                if self.state().own.tail.end > 0
                    && let Some(contacts) = host.contacts().await
                {
                    keeper = self.copy(&contacts, keeper, credentials).await.or(keeper);
                }
            }
        };
        runtime().block_on(async {
            tokio::select! { () = watch => {} () = copy => {} }
        });
    }

    /// Returns the peer that has them. That stays the `last` while it answers, since each that was used sends them again.
    async fn copy(&self, contacts: &Contacts, last: Option<Member>, key: &Credentials) -> Option<Member> {
        let mut peers = contacts.ranked();
        peers.retain(|it| contacts.are_on_two_servers(&contacts.me, it));
        peers.sort_by_key(|it| Some(it.member) != last);
        for peer in peers {
            if self.copy_to(peer, contacts.me.member, key).await.is_ok() {
                return Some(peer.member);
            }
        }
        None
    }

    async fn copy_to(&self, peer: &Registration, run: Member, credentials: &Credentials) -> Result<()> {
        let mut connection = timeout(PATIENCE, connect(peer, credentials)).await??;
        let ask = async |connection: &mut Connection, request| {
            timeout(PATIENCE, connection.ask_function::<KeepFlows>(&request)).await?
        };
        let end = self.state().own.tail.end;
        let mut next = ask(&mut connection, KeepFlows { run, first: 0, events: Vec::new() }).await?;
        while next < end {
            next = ask(&mut connection, self.lacked(run, next)).await?;
        }
        Ok(())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_log::fixtures::{contacts, flow_event, registration};

    fn nodes() -> [Registration; 2] {
        [0, 1].map(|id| registration(id, '.', format!("192.0.2.{id}:7400").parse().unwrap()))
    }

    /// As `copy_to` does.
    fn copy(sender: &FlowCopies, keeper: &FlowCopies) {
        let (run, end) = (nodes()[0].member, sender.state().own.tail.end);
        let mut next = keeper.keep(sender.lacked(run, end));
        while next < end {
            next = keeper.keep(sender.lacked(run, next));
        }
    }

    fn orphans_after(keeper: &FlowCopies, looks: &[&[usize]]) -> Vec<FlowEvent> {
        looks.iter().for_each(|away| keeper.look(&contacts(&nodes(), 1, away)));
        keeper.take_orphans(usize::MAX)
    }

    #[test]
    fn a_run_that_has_gone_leaves_its_last_flows_once() {
        let (sender, keeper) = (FlowCopies::default(), FlowCopies::default());
        let events = Vec::from_iter((0..2 * KEPT as u32).map(flow_event));
        for part in [&events[..9], &events[9..2 * KEPT - 9], &events[2 * KEPT - 9..]] {
            sender.add(part.iter().copied());
            copy(&sender, &keeper);
        }
        assert!(orphans_after(&keeper, &[&[0], &[], &[0]]).is_empty());
        assert!(orphans_after(&keeper, &[&[0]]) == events[KEPT..]);
        assert!(orphans_after(&keeper, &[&[0], &[0]]).is_empty());
        assert!(keeper.state().own.tail.events == &events[KEPT..], "they are copied in their turn");
    }

    #[test]
    fn a_run_that_was_only_cut_off_is_copied_anew() {
        let (sender, keeper) = (FlowCopies::default(), FlowCopies::default());
        sender.add([flow_event(1)]);
        for _ in 0..2 {
            copy(&sender, &keeper);
            assert_eq!(orphans_after(&keeper, &[&[0], &[0]]), [flow_event(1)]);
            keeper.add((2..2 + KEPT as u32).map(flow_event));
        }
    }

    #[test]
    fn a_flow_that_its_keeper_wrote_but_never_delivered_is_taken_over() {
        let (sender, keeper) = (FlowCopies::default(), FlowCopies::default());
        [&sender, &keeper].iter().for_each(|node| node.add([flow_event(1)]));
        copy(&sender, &keeper);
        assert_eq!(orphans_after(&keeper, &[&[0], &[0]]), [flow_event(1)]);
    }

    #[test]
    fn cuts_do_not_multiply_flows() {
        let sides = [FlowCopies::default(), FlowCopies::default()];
        for (side, event) in sides.iter().zip([1, 2].map(flow_event)) {
            side.add([event]);
            side.handle_deliveries([event]);
        }
        let cut = |_| {
            copy(&sides[0], &sides[1]);
            copy(&sides[1], &sides[0]);
            Vec::from_iter(sides.iter().flat_map(|side| orphans_after(side, &[&[0], &[0]])))
        };
        assert_eq!(Vec::from_iter((0..4).flat_map(cut)), [flow_event(2), flow_event(1)]);
    }

    /// They wait for the collector.
    #[test]
    #[should_panic = "only this node has them"]
    fn open_bug_flows_that_were_taken_over_are_copied_before_they_are_sent() {
        let (sender, keeper) = (FlowCopies::default(), FlowCopies::default());
        sender.add([flow_event(1)]);
        copy(&sender, &keeper);
        (0..2).for_each(|_| keeper.look(&contacts(&nodes(), 1, &[0])));
        assert!(!keeper.lacked(nodes()[1].member, 0).events.is_empty(), "only this node has them");
    }
}
