//! Finishes the logs before the whole cluster stops. No node will be left to report the events that wait in the shards.

use std::sync::atomic::Ordering;
use std::time::Duration;

use keel_functions::{Layout, Middlebox};
use tokio::time::{sleep, timeout};

use super::log_host::LogHost;
use super::questions;
use crate::block_log::GATHER;

/// `keel who` proves nothing without a checkpoint after the time asked about, and its default tolerance of a second.
const LAST_CHECKPOINT_AFTER: Duration = Duration::from_millis(1500);
/// For that to reach two disks. The other nodes are as far along, and need this one meanwhile.
const LINGER: Duration = GATHER.saturating_mul(4);
/// An event whose report was lost in a move is reported again within this.
const PATIENCE: Duration = Duration::from_secs(10);

/// `None` if some event may not have reached every sink.
pub(super) async fn finish<L: Layout>(host: &LogHost<L>) -> Option<()> {
    host.is_finishing.store(true, Ordering::Relaxed);
    for worker in 0..host.node.workers() {
        host.node
            .ask_worker::<Middlebox<L>, _>(worker, |engine, _| engine.function_mut().stop_opening())
            .await;
    }
    sleep(LAST_CHECKPOINT_AFTER).await;
    host.checkpoint_shards(None, Duration::ZERO);
    sleep(LINGER).await;
    let emptied = async {
        while questions::usage::<L>(&host.node).await?.0.iter().any(|&(_, backlog)| backlog > 0) {
            sleep(GATHER).await;
        }
        Some(())
    };
    timeout(PATIENCE, emptied).await.ok()?
}
