//! The cluster's map and members, kept in etcd.
//!
//! A client that is given several endpoints goes on using a dead one, and a dead member is just what a
//! failover has to expect. So there is one client for each member, and every request goes to all of them. That
//! is safe because every write is conditional on what it replaces.

mod follow;
mod layout;
mod writes;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use etcd_client::{Client, GetOptions};
use tokio::task::JoinSet;

pub use crate::follow::Update;
use crate::layout::Layout;
pub use crate::layout::{Charter, Contents};

/// How long one request may take.
const PATIENCE: Duration = Duration::from_secs(1);
/// A whole map of thousands of shards comes in one answer.
const LARGEST_ANSWER: usize = 256 << 20;

/// Why etcd gave no usable answer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No member answered in time.
    #[error("no answer within {PATIENCE:?}")]
    Silent,
    /// The connection or the request failed.
    #[error("{0}")]
    Refused(String),
    /// A key holds something that Keel did not write.
    #[error("the value of {key} cannot be read ({reason})")]
    Corrupt {
        /// The key.
        key: String,
        /// What is wrong with its value.
        reason: String,
    },
}

impl From<etcd_client::Error> for Error {
    fn from(error: etcd_client::Error) -> Self {
        Self::Refused(match error {
            etcd_client::Error::GRpcStatus(status) => status.message().to_owned(),
            other => other.to_string(),
        })
    }
}

/// One cluster's part of an etcd.
#[derive(Clone)]
pub struct Etcd {
    layout: Layout,
    members: Arc<[Member]>,
}

struct Member {
    endpoint: String,
    client: Mutex<Client>,
}

impl Member {
    fn client(&self) -> Client {
        self.client.lock().expect("nothing panics under this lock").clone()
    }

    /// A connection that was cut off can take minutes to notice that it no longer is.
    async fn reconnect(&self) {
        if let Ok(client) = Client::connect([&self.endpoint], None).await {
            *self.client.lock().expect("nothing panics under this lock") = client;
        }
    }
}

impl Etcd {
    /// Nothing is sent until the first request.
    pub async fn new(endpoints: &[String], cluster: &str) -> Result<Self, Error> {
        let mut members = Vec::new();
        for endpoint in endpoints {
            let client = Mutex::new(Client::connect([endpoint], None).await?);
            members.push(Member { endpoint: endpoint.clone(), client });
        }
        Ok(Self { layout: Layout::new(cluster), members: members.into() })
    }

    /// Everything that the cluster has stored, by a linearizable read.
    pub async fn read(&self) -> Result<Contents, Error> {
        self.race(|client, layout| async move { Ok(read(&client, &layout).await?.0) }).await
    }

    /// Asks every member, and returns the first answer.
    async fn race<T: Send + 'static, Request>(
        &self,
        request: impl Fn(Client, Layout) -> Request,
    ) -> Result<T, Error>
    where
        Request: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let requests =
            self.members.iter().map(|member| in_time(request(member.client(), self.layout.clone())));
        let mut requests: JoinSet<_> = requests.collect();
        let mut failure = Error::Silent;
        while let Some(Ok(answer)) = requests.join_next().await {
            match answer {
                Err(error @ (Error::Silent | Error::Refused(_))) => failure = error,
                answer => return answer,
            }
        }
        Err(failure)
    }
}

async fn in_time<T>(request: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    tokio::time::timeout(PATIENCE, request).await.unwrap_or(Err(Error::Silent))
}

/// Also returns the revision that was read.
async fn read(client: &Client, layout: &Layout) -> Result<(Contents, i64), Error> {
    let mut client = client.kv_client().max_decoding_message_size(LARGEST_ANSWER);
    let answer = client.get(layout.prefix(), Some(GetOptions::new().with_prefix())).await?;
    Ok((layout.decode(answer.kvs())?, answer.header().map_or(0, |header| header.revision())))
}
