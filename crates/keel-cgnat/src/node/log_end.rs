//! Finishes the logs before the whole cluster stops. No node will be left to report the events that wait in the shards.

use std::sync::atomic::Ordering;
use std::time::Duration;

use keel_functions::{Layout, Middlebox};
use keel_node::admin::Credentials;
use keel_node::function::FunctionRequest;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::log_host::LogHost;
use super::questions;
use crate::block_log::{GATHER, Host, ask};

/// `keel who` proves nothing without a checkpoint after the time asked about, and its default tolerance of a second.
const LAST_CHECKPOINT_AFTER: Duration = Duration::from_millis(1500);
/// For that to reach two disks. The other nodes are as far along, and need this one meanwhile.
const LINGER: Duration = GATHER.saturating_mul(4);
/// An event whose report was lost in a move is reported again within this.
const PATIENCE: Duration = Duration::from_secs(10);

/// Asks whether a node is finishing its logs, and so still needs the others' disks.
#[derive(Serialize, Deserialize)]
pub(super) struct NeedsDisks;

impl FunctionRequest for NeedsDisks {
    const TOPIC: u8 = 41;
    type Response = bool;
}

/// `None` if some event may not have reached every sink.
pub(super) async fn finish<L: Layout>(host: &LogHost<L>, credentials: &Credentials) -> Option<()> {
    host.is_finishing.store(true, Ordering::Relaxed);
    host.needs_disks.store(true, Ordering::Relaxed);
    let finished = finish_own(host).await;
    host.needs_disks.store(false, Ordering::Relaxed);
    let _ = timeout(PATIENCE, outlast_others(host, credentials)).await;
    finished
}

/// One that does not answer has exited, or is of an earlier release.
async fn outlast_others<L: Layout>(host: &LogHost<L>, credentials: &Credentials) {
    let outlast = |peer| {
        let credentials = credentials.clone();
        async move {
            while ask(&peer, &credentials, &NeedsDisks).await.unwrap_or(false) {
                sleep(GATHER).await;
            }
        }
    };
    let peers = host.contacts().await.into_iter().flat_map(|it| it.present);
    peers.map(outlast).collect::<JoinSet<_>>().join_all().await;
}

async fn finish_own<L: Layout>(host: &LogHost<L>) -> Option<()> {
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
