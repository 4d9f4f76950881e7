//! Gives each forward its port before any packet needs that, so that the log has it from the start, and tells of those that wait.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use keel_functions::{Forward, ForwardedPort, Layout, Middlebox};
use keel_node::node::Handle;
use keel_state::{Engine, ShardId, Standing};
use tokio::time::sleep;

use crate::plan::within;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Leaves the worker time for its packets.
const BETWEEN_PIECES: Duration = Duration::from_millis(1);
/// A worker looks at no further range once it has looked at so many.
const PORTS_IN_PIECE: usize = 2048;

pub(super) async fn run<L: Layout>(node: Handle) {
    loop {
        sleep(LOOK_EVERY).await;
        for worker in 0..node.workers() {
            for piece in with_port::<L>(&node, worker, ForwardedPort::Free).await.chunks(Handle::CHANGES) {
                let piece = piece.to_vec();
                // What fails for want of room is found again.
                let take_up = move |engine: &mut Engine<Middlebox<L>>, now| {
                    for (shard, forward) in piece {
                        let _ =
                            engine.transact(now, shard, |function, state| function.take_up(state, &forward));
                    }
                };
                node.ask_worker(worker, take_up).await;
                sleep(BETWEEN_PIECES).await;
            }
        }
    }
}

/// About the forwards that have no effect.
pub(super) async fn warnings<L: Layout>(node: &Handle) -> Vec<String> {
    let mut waiting = Vec::new();
    for worker in 0..node.workers() {
        waiting.extend(with_port::<L>(node, worker, ForwardedPort::Taken).await);
    }
    waiting.extend(waiting_ranges::<L>(node).await);
    let of_waiting = waiting.first().map(|(_, forward)| {
        format!(
            "{} of `nat.forwards` and `nat.one_to_one` wait for earlier flows in their blocks of ports to end and rest, such as {forward}; see \
             `keel flows --resting --external {}`",
            waiting.len(),
            forward.external.ip()
        )
    });
    let misplaced = within(&*node.plan()).check_places_of_forwards().err();
    of_waiting.into_iter().chain(misplaced.map(|error| error.to_string())).collect()
}

/// One port that is taken of each range that has any, in the open shards that this node owns.
async fn waiting_ranges<L: Layout>(node: &Handle) -> Vec<(ShardId, Forward)> {
    let (mut by_worker, mut waiting) = (BTreeMap::<_, VecDeque<_>>::new(), Vec::new());
    for range @ (shard, _) in within(&*node.plan()).ranges() {
        by_worker.entry(node.worker_of(shard)).or_default().push_back(range);
    }
    for (worker, mut left) in by_worker {
        while !left.is_empty() {
            let look = move |engine: &mut Engine<Middlebox<L>>, _| {
                let (open, mut found, mut work) = (BTreeSet::from_iter(open_shards(engine)), Vec::new(), 0);
                while work < PORTS_IN_PIECE
                    && let Some((shard, range)) = left.pop_front()
                {
                    let occupancy =
                        engine.store(shard).filter(|_| open.contains(&shard)).map(|it| it.derived());
                    let taken = occupancy
                        .and_then(|it| it.taken_port_of(engine.function().plan(), &range, &mut work));
                    found.extend(taken.map(|it| (shard, it)));
                    work += 1;
                }
                (left, found)
            };
            let (rest, found) = node.ask_worker(worker, look).await.unwrap_or_default();
            waiting.extend(found);
            left = rest;
        }
    }
    // A subscriber of 1:1 NAT has two ranges.
    waiting.dedup_by_key(|(_, it)| it.external);
    waiting
}

fn open_shards<L: Layout>(engine: &Engine<Middlebox<L>>) -> impl Iterator<Item = ShardId> {
    engine
        .standings()
        .filter(|it| matches!(it.standing, Standing::Owner { resting: false, .. }))
        .map(|it| it.shard)
}

/// The forwards with such a `port`, in the open shards that a worker owns.
async fn with_port<L: Layout>(node: &Handle, worker: usize, port: ForwardedPort) -> Vec<(ShardId, Forward)> {
    if within(&*node.plan()).forwards().is_empty() {
        return Vec::new();
    }
    let look = move |engine: &mut Engine<Middlebox<L>>, _| {
        let mut found = Vec::new();
        for (shard, store) in open_shards(engine).filter_map(|it| Some((it, engine.store(it)?))) {
            let plan = engine.function().plan();
            let forwards = plan.forwards_in(shard).iter();
            found.extend(
                forwards.filter(|it| store.derived().port_of(plan, it) == port).map(|&it| (shard, it)),
            );
        }
        found
    };
    node.ask_worker(worker, look).await.unwrap_or_default()
}
