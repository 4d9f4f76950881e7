//! How a node that is told to stop gives its shards away first.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use keel_cluster::Duty;
use keel_etcd::Etcd;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::control_thread::{ControlThread, Input};
use super::introspection::Introspection;
use crate::process::{StopSignals, block_on, spawn};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Without any change to the map. Far longer than copying one shard takes.
const PATIENCE: Duration = Duration::from_secs(60);
/// A control thread that takes longer has hung.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// For the routers to act on BFD, and for the packets that they have already sent.
const LINGER: Duration = Duration::from_millis(300);

/// Returns when the node should exit: after a signal and a drain, or after a second signal.
pub(super) async fn when_told(mut signals: StopSignals, etcd: &Etcd, introspection: &Introspection) {
    signals.next().await;
    info!("giving away every shard before stopping; a second signal stops the node at once");
    let drained = tokio::select! {
        drained = drain(etcd, introspection) => drained,
        () = signals.next() => Err(anyhow::anyhow!("there was a second signal")),
    };
    match drained {
        Ok(()) => info!("drained; stopping"),
        Err(why) => warn!("stopping with shards, as if it had crashed: {why:#}"),
    }
}

/// Has another thread hear the signals too, and end the process if the main thread has hung, or the control thread that a drain asks.
pub(super) fn even_if_hung(introspection: Introspection) -> Result<()> {
    spawn("signals", move || match block_on(told_while_hung(&introspection)) {
        Ok(()) => std::process::exit(0),
        Err(error) => warn!("a signal will not stop this node if its main thread hangs: {error:#}"),
    })
}

/// Such a node cannot drain, but has itself replaced. Until that is done it may have a shard's only copy, and it is not told when.
/// So it waits as long as a drain that moves nothing would.
async fn told_while_hung(introspection: &Introspection) -> Result<()> {
    let mut signals = StopSignals::catch()?;
    signals.next().await;
    let (mut ran_at, mut patience) = (Instant::now(), PATIENCE);
    loop {
        tokio::select! {
            () = signals.next() => patience = Duration::ZERO,
            () = sleep(LOOK_EVERY) => {}
        }
        if timeout(ANSWER_WITHIN, introspection.inspect_control_thread(ControlThread::finds_main_thread_hung))
            .await
            == Ok(Some(false))
        {
            ran_at = Instant::now();
        } else if ran_at.elapsed() >= patience {
            warn!("stopping with shards, as if it had crashed: a thread of the node has hung");
            // For that line to be written.
            sleep(LOOK_EVERY).await;
            return Ok(());
        }
    }
}

async fn drain(etcd: &Etcd, introspection: &Introspection) -> Result<()> {
    let leave = async {
        let Err(why) = shards_to_go(introspection).await else { return Ok(()) };
        // What waits in the shards that it still has may not be in any memory for long.
        ensure!(introspection.extension.finish().await.is_some(), "{why}, and the logs may be unfinished");
        Err(why)
    };
    tokio::select! {
        left = leave => left,
        never = announce(etcd, introspection) => match never {},
    }
}

/// Tells the peers, and etcd once that is in reach.
async fn announce(etcd: &Etcd, introspection: &Introspection) -> Infallible {
    loop {
        introspection.control_thread.try_send(Input::Stopping);
        if let Some(view) = introspection.view().await.filter(|it| it.me.duty == Duty::Serve) {
            // An operator's drain outlasts this run, and must stay.
            let leave = |duty| if duty == Duty::Drain { duty } else { Duty::Leave };
            let _ = etcd.change_duty(|node| node.member == view.me.member, leave).await;
        }
        sleep(LOOK_EVERY).await;
    }
}

/// While too few nodes can take its shards it waits: another may have just failed, and left it the only copy.
async fn shards_to_go(introspection: &Introspection) -> Result<()> {
    let (mut map, mut changed_at, mut held_at) = (Vec::new(), Instant::now(), Instant::now());
    loop {
        ensure!(
            changed_at.elapsed() < PATIENCE,
            "none has moved for {PATIENCE:?}; `keel status` may say why"
        );
        sleep(LOOK_EVERY).await;
        let Some(view) = introspection.view().await else { continue };
        if view.map != map {
            (map, changed_at) = (view.map, Instant::now());
        }
        // A failure elsewhere can bring it shards again, up to the last moment. A kept copy counts: until the shard is
        // protected, it may be the only other complete one.
        if map.iter().flatten().any(|entry| entry.lists(view.me.member)) || view.me.duty == Duty::Serve {
            held_at = Instant::now();
        } else if held_at.elapsed() >= LINGER {
            return Ok(());
        }
        let is_last = introspection.inspect_control_thread(ControlThread::are_all_others_stopping).await;
        ensure!(is_last != Some(true), "the whole cluster is stopping");
    }
}
