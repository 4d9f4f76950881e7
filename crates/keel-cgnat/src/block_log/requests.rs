//! What one node's log asks of another's, by TCP.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use keel_cluster::Registration;
use keel_functions::{Checkpoint, LogEntry};
use keel_node::admin::{Connection, Credentials};
use keel_node::function::FunctionRequest;
use keel_state::ShardId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::inventory::{Query, Reply};

/// For another node to write and sync.
pub(super) const PATIENCE: Duration = Duration::from_secs(3);
/// For a listing of every file, which may not be in the cache.
const ANSWER_PATIENCE: Duration = Duration::from_secs(60);
/// What a node without `log.directory` answers.
pub(crate) const NO_LOG: &str = "it keeps no log";

/// The node has answered, but its disk has failed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct DiskError(String);

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Keep a second copy of these entries.
    Store(Vec<(ShardId, LogEntry)>),
    /// The sender compares its files with the receiver's.
    Scrub(Query),
    /// What the node's calendar reads, and how this shard's log stands if the node owns it.
    Calendar(Option<ShardId>),
}

impl FunctionRequest for Request {
    const TOPIC: u8 = 1;
    type Response = Response;
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Stored(Result<(), String>),
    Scrub(Result<Reply, String>),
    /// In milliseconds since 1970.
    Calendar(u64, Option<Checkpoint>),
}

/// A connection to that very node, which takes long requests.
pub(super) async fn connect(peer: &Registration, credentials: &Credentials) -> Result<Connection> {
    let mut connection = Connection::connect_to(peer, credentials).await?;
    // The first has to be short.
    connection.ask_function(&Request::Store(Vec::new())).await?;
    Ok(connection)
}

/// On a connection of its own. If every node's scrub kept one open, they would leave none for the operator's commands.
pub(crate) async fn ask<Q: FunctionRequest>(
    peer: &Registration,
    credentials: &Credentials,
    request: &Q,
) -> Result<Q::Response> {
    let mut connection = timeout(PATIENCE, connect(peer, credentials)).await.context("no answer")??;
    Ok(timeout(ANSWER_PATIENCE, connection.ask_function(request)).await.context("no answer")??)
}

impl Query {
    pub(super) async fn ask(self, peer: &Registration, credentials: &Credentials) -> Result<Reply> {
        let exchange = async {
            match ask(peer, credentials, &Request::Scrub(self)).await? {
                Response::Scrub(reply) => Ok(reply.map_err(DiskError)?),
                _ => bail!("its answer makes no sense"),
            }
        };
        exchange.await.with_context(|| peer.name.clone())
    }
}
