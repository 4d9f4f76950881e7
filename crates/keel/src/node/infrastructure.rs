//! Keeps subscribers and the Internet away from the addresses of every node, router and member of etcd.
//!
//! Each node registers the addresses that its own file names, and the workers refuse to open a flow to or from any of
//! them. A flow may be older than the node that it leads to, so open flows are searched when the addresses change.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_cluster::Members;
use keel_functions::{Flow, Infrastructure};
use keel_state::{ShardId, Slot};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::survey::Survey;
use super::worker::Command;

/// How often a shard that could not be searched is tried again.
const RETRY: Duration = Duration::from_secs(1);

/// Tells the workers, and the task that searches the open flows.
pub(super) struct Guard {
    survey: Survey,
    current: watch::Sender<Infrastructure>,
}

impl Guard {
    pub fn start(survey: &Survey) -> Self {
        let (current, changes) = watch::channel(Infrastructure::default());
        tokio::spawn(end_open_flows(survey.clone(), changes));
        Self { survey: survey.clone(), current }
    }

    /// A node that has been forgotten no longer counts, so its addresses can be put to other uses.
    pub fn update(&self, members: &Members) {
        let new: Infrastructure =
            members.iter().flat_map(|node| node.infrastructure.iter().copied()).collect();
        if new == *self.current.borrow() {
            return;
        }
        for worker in &self.survey.workers {
            let new = new.clone();
            worker.send(Command::Drive(Box::new(|engine, _| engine.function_mut().set_infrastructure(new))));
        }
        self.current.send_replace(new);
    }
}

/// Only an owner can end a flow. A backup keeps the shard on its list, in case the owner fails before it has searched.
async fn end_open_flows(survey: Survey, mut changes: watch::Receiver<Infrastructure>) {
    let mut unsearched = BTreeSet::new();
    loop {
        match timeout(RETRY, changes.changed()).await {
            Ok(Ok(())) => unsearched = shards_with_flows(&survey).await,
            Ok(Err(_)) => return,
            Err(_) => {}
        }
        let infrastructure = changes.borrow().clone();
        for shard in unsearched.clone() {
            if search(&survey, shard, &infrastructure).await.is_some() {
                unsearched.remove(&shard);
            }
        }
    }
}

async fn shards_with_flows(survey: &Survey) -> BTreeSet<ShardId> {
    loop {
        if let Some(status) = survey.status().await {
            return status
                .shards
                .iter()
                .filter(|copy| copy.flows > 0)
                .map(|copy| copy.report.shard)
                .collect();
        }
        sleep(RETRY).await;
    }
}

/// `None` if it could not finish, usually because this node does not own the shard.
async fn search(survey: &Survey, shard: ShardId, infrastructure: &Infrastructure) -> Option<()> {
    let is_forbidden = |flow: &Flow| {
        flow.is_flow() && [flow.inside(), flow.remote()].iter().any(|end| infrastructure.contains(*end.ip()))
    };
    let (mut next, mut ended) = (Some(Slot(0)), 0);
    while let Some(from) = next {
        let page = survey.flows(shard, from, is_forbidden, true).await?.filter(|page| !page.repeat)?;
        (next, ended) = (page.next, ended + page.records.len() / size_of::<Flow>());
    }
    if ended > 0 {
        warn!("ended {ended} flows of shard {shard}, whose addresses now belong to a node, a router or etcd");
    }
    Some(())
}
