//! How a node that is told to stop gives its shards away first.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_cluster::Duty;
use keel_etcd::Etcd;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::survey::Survey;
use crate::admin::NodeView;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Without any change to the map. Far longer than copying one shard takes.
const PATIENCE: Duration = Duration::from_secs(60);
/// For the routers to act on BFD, and for the packets that they have already sent.
const LINGER: Duration = Duration::from_millis(300);

/// SIGTERM and SIGINT.
pub(super) struct Stop([Signal; 2]);

impl Stop {
    /// From here on, those signals no longer end the process.
    pub fn catch() -> Result<Self> {
        Ok(Self([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]))
    }

    /// Returns when the node should exit: after a signal and a drain, or after a second signal.
    pub async fn wait(mut self, etcd: &Etcd, survey: &Survey, copies: usize) {
        self.next().await;
        info!("giving away every shard before stopping; a second signal stops the node at once");
        let drained = tokio::select! {
            drained = drain(etcd, survey, copies) => drained,
            () = self.next() => Err(anyhow::anyhow!("there was a second signal")),
        };
        match drained {
            Ok(()) => info!("drained; stopping"),
            Err(why) => warn!("stopping with shards, as if it had crashed: {why:#}"),
        }
    }

    async fn next(&mut self) {
        let [terminate, interrupt] = &mut self.0;
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}

async fn drain(etcd: &Etcd, survey: &Survey, copies: usize) -> Result<()> {
    let view = async || survey.view().await.context("the node is too busy to say what it holds");
    let me = view().await?.me.member;
    // An operator's drain outlasts this run, and must stay.
    let leave = |duty| if duty == Duty::Drain { duty } else { Duty::Leave };
    let is_set = etcd.change_duty(|node| node.member == me, leave).await.context("etcd is out of reach")?;
    ensure!(is_set, "etcd does not know this node");
    let (mut map, mut changed_at) = (Vec::new(), Instant::now());
    loop {
        let view = view().await?;
        if view.map.iter().flatten().all(|entry| entry.holder(me).is_none()) {
            sleep(LINGER).await;
            return Ok(());
        }
        ensure!(heirs(&view) >= copies, "fewer than {copies} other nodes can take them");
        if view.map != map {
            (map, changed_at) = (view.map, Instant::now());
        }
        ensure!(changed_at.elapsed() < PATIENCE, "none has moved for {PATIENCE:?}");
        sleep(LOOK_EVERY).await;
    }
}

fn heirs(view: &NodeView) -> usize {
    let willing = view.members.iter().filter(|node| node.duty == Duty::Serve);
    willing
        .filter(|node| view.health.get(&node.member.node).is_some_and(|health| health.in_contact()))
        .count()
}
