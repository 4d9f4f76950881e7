//! How the operator's commands talk to nodes: TCP on `node.port`, sealed with the cluster key.

mod client;
mod connection;
mod messages;
mod recall;
mod summary;

use std::sync::Arc;
use std::time::Duration;

use keel_seal::ClusterKey;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

pub use self::client::{Client, FoundFlow};
pub(crate) use self::connection::Connection;
use self::connection::Fault;
pub use self::messages::{Filter, FlowPage, NodeStatus, NodeView, Probe, Request};
pub(crate) use self::messages::{Prospect, Recollection, Response};
pub(crate) use self::recall::{Recall, Repairs, addresses_to_ask};
pub use self::summary::{NodeSummary, ShardSummary, Summary};

const CONNECTIONS: usize = 64;
/// For the first request, which shows that the client has the key.
const FIRST_REQUEST: Duration = Duration::from_secs(2);
/// For later ones. The client may be writing to a pager.
const NEXT_REQUEST: Duration = Duration::from_secs(600);

/// Something that answers requests, or says with `None` that it is too busy to.
pub(crate) trait Responder: Clone + Send + Sync + 'static {
    fn respond(&self, request: Request) -> impl Future<Output = Option<Response>> + Send;
}

pub(crate) async fn serve(listener: TcpListener, key: ClusterKey, responder: impl Responder) {
    let places = Arc::new(Semaphore::new(CONNECTIONS));
    while let Ok(place) = places.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            // Out of descriptors, most likely. Trying again at once would only spin.
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let (key, responder) = (key.clone(), responder.clone());
        tokio::spawn(async move {
            // Whatever went wrong, the client is the one to report it.
            let _ = converse(stream, &key, &responder).await;
            drop(place);
        });
    }
}

async fn converse(stream: TcpStream, key: &ClusterKey, responder: &impl Responder) -> Result<(), Fault> {
    let mut connection = timeout(FIRST_REQUEST, Connection::accept(stream, key)).await??;
    let mut request = timeout(FIRST_REQUEST, connection.receive()).await??;
    connection.trust();
    while let Some(response) = responder.respond(request).await {
        timeout(NEXT_REQUEST, connection.send(&response)).await??;
        request = timeout(NEXT_REQUEST, connection.receive()).await??;
    }
    Ok(())
}
