//! Floods from outside: which addresses they are at, what is done about them, and what they leave behind.

mod blackholes;
mod board;
mod callers;
mod defence;
mod spread;
mod traces;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use keel_functions::{Layout, Middlebox};
use keel_node::admin::Credentials;
use keel_node::node::Handle;
use keel_state::Engine;
use tokio::time::sleep;

pub(super) use self::board::Board;
use self::callers::Callers;
use self::defence::Defence;
use crate::config::Config;

const COUNT_EVERY: Duration = Duration::from_secs(1);

pub(super) fn start<L: Layout>(config: &Config, node: &Handle) -> Board {
    let board = Board::new(config.floods.warn_pps.get().into());
    let least_pps =
        config.floods.blackhole.iter().map(|it| it.pps).fold(config.floods.warn_pps, Ord::min).get().into();
    tokio::spawn(watch::<L>(node.clone(), board.clone(), config.credentials(), least_pps));
    tokio::spawn(Defence::new(config, node.clone(), board.clone()).run::<L>());
    board
}

async fn watch<L: Layout>(node: Handle, board: Board, credentials: Credentials, least_pps: u64) {
    let (mut callers, mut counted_at) = (Callers::default(), vec![Instant::now(); node.workers()]);
    loop {
        sleep(COUNT_EVERY).await;
        let mut by_address = BTreeMap::new();
        for (worker, counted_at) in counted_at.iter_mut().enumerate() {
            let take = |engine: &mut Engine<Middlebox<L>>, now| {
                (engine.function_mut().take_drop_counts(), Callers::shards_of(engine, now), Instant::now())
            };
            let Some((counts, shards, at)) = node.ask_worker(worker, take).await else { continue };
            let seconds = (at - std::mem::replace(counted_at, at)).as_secs_f64();
            add_rates(&mut by_address, counts.by_address, seconds);
            callers.note((&node, worker), &shards, counts.refused_callers, seconds);
        }
        let at_peers = spread::at_peers(&node, &credentials, &by_address, least_pps).await;
        board.set_rates(by_address, at_peers);
        callers.make_room::<L>(&node).await;
    }
}

fn add_rates<K: Ord>(rates: &mut BTreeMap<K, u64>, counts: impl IntoIterator<Item = (K, u64)>, seconds: f64) {
    counts
        .into_iter()
        .for_each(|(key, count)| *rates.entry(key).or_default() += (count as f64 / seconds).ceil() as u64);
}
