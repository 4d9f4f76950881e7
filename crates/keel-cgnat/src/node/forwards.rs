//! Gives each forward its port before any packet needs that, so that the log has it from the start, and tells of those that wait.

use std::time::Duration;

use keel_functions::{Forward, ForwardedPort, Layout, Middlebox};
use keel_node::node::Handle;
use keel_state::{Engine, ShardId, Standing};
use tokio::time::sleep;

use crate::plan::within;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Leaves the worker time for its packets.
const BETWEEN_PIECES: Duration = Duration::from_millis(1);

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
    let of_waiting = waiting.first().map(|(_, forward)| {
        format!(
            "{} of `nat.forwards` wait for earlier flows in their blocks of ports to end and rest, such as {forward}; see \
             `keel flows --resting --external {}`",
            waiting.len(),
            forward.external.ip()
        )
    });
    let misplaced = within(&*node.plan()).check_places_of_forwards().err();
    of_waiting.into_iter().chain(misplaced.map(|error| error.to_string())).collect()
}

/// The forwards with such a `port`, in the open shards that a worker owns.
async fn with_port<L: Layout>(node: &Handle, worker: usize, port: ForwardedPort) -> Vec<(ShardId, Forward)> {
    if within(&*node.plan()).forwards().is_empty() {
        return Vec::new();
    }
    let look = move |engine: &mut Engine<Middlebox<L>>, _| {
        let mut found = Vec::new();
        let open =
            engine.standings().filter(|it| matches!(it.standing, Standing::Owner { resting: false, .. }));
        for (shard, store) in open.filter_map(|it| Some((it.shard, engine.store(it.shard)?))) {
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
