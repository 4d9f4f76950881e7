//! The cluster's map and members, kept in etcd.
//!
//! A client that is given several endpoints goes on using a dead one, and a dead member is just what a
//! failover has to expect. So there is one client for each member, and every request goes to all of them. That
//! is safe because every write is conditional on what it replaces.

mod follow;
mod layout;
mod tls;
mod writes;

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use etcd_client::{Client, GetOptions};
use keel_seal::FORMAT;
use tokio::task::JoinSet;

pub use crate::follow::Update;
use crate::layout::Layout;
pub use crate::layout::{Charter, Contents};
pub use crate::tls::Tls;

/// How long one request may take.
const PATIENCE: Duration = Duration::from_secs(1);
/// A request that is sent as the leader dies is refused or never answered. By this time there is another.
const ELECTION: Duration = Duration::from_millis(1500);
const BETWEEN_TRIES: Duration = Duration::from_millis(50);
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
    /// The cluster was created by a version of Keel whose messages differ.
    #[error(
        "the cluster speaks format {0} and this program speaks {FORMAT}; use the same version of Keel as its nodes"
    )]
    Format(u8),
    /// One of the files for TLS is of no use.
    #[error("{} should hold {wanted} in PEM, but: {reason}", file.display())]
    File {
        /// The file.
        file: PathBuf,
        /// What it is for.
        wanted: &'static str,
        /// What is wrong with it.
        reason: String,
    },
}

impl From<etcd_client::Error> for Error {
    fn from(error: etcd_client::Error) -> Self {
        use std::error::Error as _;
        let (what, cause) = match &error {
            etcd_client::Error::GRpcStatus(status) => (status.message().to_owned(), status.source()),
            etcd_client::Error::TransportError(error) => (error.to_string(), error.source()),
            other => (other.to_string(), None),
        };
        // Only the innermost says what was wrong with a certificate.
        let root = std::iter::successors(cause, |&cause| cause.source()).last().map(ToString::to_string);
        Self::Refused(match root {
            Some(root) if !what.contains(&root) => format!("{what}: {root}"),
            _ => what,
        })
    }
}

/// One cluster's part of an etcd.
#[derive(Clone)]
pub struct Etcd {
    layout: Layout,
    members: Arc<[Member]>,
    /// For how long a request that fails is made again.
    persistence: Duration,
}

struct Member {
    endpoint: String,
    tls: Option<Tls>,
    client: Mutex<Client>,
}

impl Member {
    fn client(&self) -> Client {
        self.client.lock().expect("nothing panics under this lock").clone()
    }

    /// A connection that was cut off can take minutes to notice that it no longer is.
    async fn reconnect(&self) {
        if let Ok(client) = connect(&self.endpoint, self.tls.as_ref()).await {
            *self.client.lock().expect("nothing panics under this lock") = client;
        }
    }
}

impl Etcd {
    /// Nothing is sent until the first request.
    pub async fn new(endpoints: &[String], tls: Option<&Tls>, cluster: &str) -> Result<Self, Error> {
        let mut members = Vec::new();
        for endpoint in endpoints {
            let client = Mutex::new(connect(endpoint, tls).await?);
            members.push(Member { endpoint: endpoint.clone(), tls: tls.cloned(), client });
        }
        Ok(Self { layout: Layout::new(cluster), members: members.into(), persistence: ELECTION })
    }

    /// Everything that the cluster has stored, by a linearizable read.
    pub async fn read(&self) -> Result<Contents, Error> {
        self.race(|client, layout| async move { Ok(read(&client, &layout).await?.0) }).await
    }

    /// Asks every member, and returns the first answer. It sits out an election.
    async fn race<T: Send + 'static, Request>(
        &self,
        request: impl Fn(Client, Layout) -> Request,
    ) -> Result<T, Error>
    where
        Request: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let began = Instant::now();
        loop {
            match self.race_once(&request).await {
                Err(Error::Silent | Error::Refused(_)) if began.elapsed() < self.persistence => {
                    tokio::time::sleep(BETWEEN_TRIES).await
                }
                answer => return answer,
            }
        }
    }

    async fn race_once<T: Send + 'static, Request>(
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
                // A member that is down must not hide why the others refuse.
                Err(Error::Silent) => {}
                Err(error @ Error::Refused(_)) => failure = error,
                answer => return answer,
            }
        }
        Err(failure)
    }
}

async fn connect(endpoint: &str, tls: Option<&Tls>) -> Result<Client, Error> {
    Ok(Client::connect([endpoint], tls.map(Tls::options).transpose()?).await?)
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
