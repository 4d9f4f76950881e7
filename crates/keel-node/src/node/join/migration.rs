//! What a starting node does while its cluster is still in an earlier format.

use std::time::Duration;

use anyhow::Result;
use keel_etcd::{Error, Etcd, can_migrate};
use keel_state::NodeId;
use tokio::net::TcpListener;
use tokio::time::sleep;
use tracing::{info, warn};

use super::persist;
use crate::admin::{self, Identity, Request, Responder, Response};
use crate::config::Config;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A node has no id until it has registered.
const UNREGISTERED: NodeId = NodeId(u16::MAX);

#[derive(Clone)]
struct NoAnswers;

impl Responder for NoAnswers {
    async fn respond(&self, _: &admin::Caller, _: Request) -> Option<Response> {
        None
    }
}

/// Returns once the cluster is in this program's format. Meanwhile the node greets whoever connects to its port, which shows
/// `keel upgrade migrate` that the old node at this address has ended.
pub(in crate::node) async fn wait_for_migration(
    config: &Config,
    etcd: &Etcd,
    commands: &TcpListener,
) -> Result<()> {
    let check = async || match etcd.check_format().await {
        Err(error @ Error::Format(it)) if can_migrate(it) => Ok(Some(error)),
        checked => checked.map(|()| None),
    };
    let Some(outdated) = persist(config, etcd, check).await? else { return Ok(()) };
    warn!("{outdated}. This node waits until then");
    let migrated = async {
        while persist(config, etcd, check).await?.is_some() {
            sleep(LOOK_EVERY).await;
        }
        info!("the cluster has been migrated");
        Ok(())
    };
    let me = Identity { cluster: config.cluster.name.clone(), node: UNREGISTERED, address: config.address() };
    tokio::select! {
        migrated = migrated => migrated,
        () = admin::serve(commands, config.key.clone(), me, NoAnswers) => unreachable!("it serves for ever"),
    }
}
