//! The connections to etcd's members, and the race between them.

use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use etcd_client::{Client, GetOptions};
use tokio::task::JoinSet;

use crate::error::PATIENCE;
use crate::layout::Layout;
use crate::{Contents, Error, Tls};

/// A request that is sent as the leader dies is refused or never answered. By this time there is another.
const ELECTION: Duration = Duration::from_millis(1500);
const BETWEEN_TRIES: Duration = Duration::from_millis(50);
/// A whole map of thousands of shards comes in one answer.
const LARGEST_ANSWER: usize = 256 << 20;

/// One cluster's part of an etcd.
#[derive(Clone)]
pub struct Etcd {
    pub(crate) layout: Layout,
    pub(crate) members: Arc<[Member]>,
    /// For how long a request that fails is made again.
    pub(crate) persistence: Duration,
}

pub(crate) struct Member {
    endpoint: String,
    tls: Option<Tls>,
    client: Mutex<Client>,
}

impl Member {
    pub fn client(&self) -> Client {
        self.client.lock().expect("nothing panics under this lock").clone()
    }

    /// A connection that was cut off can take minutes to notice that it no longer is.
    pub async fn reconnect(&self) {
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

    /// What any one member has stored, which may be out of date. It needs no quorum.
    pub async fn read_without_quorum(&self) -> Result<Contents, Error> {
        let options = || GetOptions::new().with_serializable();
        self.race_once(|client, layout| async move { Ok(read_with(&client, &layout, options()).await?.0) })
            .await
    }

    /// If the member at `host` is etcd's leader, has it hand over to another.
    pub async fn step_down(&self, host: Ipv4Addr) -> Result<(), Error> {
        let local = self.members.iter().find(|member| member.endpoint.contains(&format!("//{host}:")));
        let Some(mut client) = local.map(Member::client) else { return Ok(()) };
        in_time(async move {
            let status = client.status().await?;
            if status.header().is_none_or(|header| header.member_id() != status.leader()) {
                return Ok(());
            }
            let members = client.member_list().await?;
            let heir = members.members().iter().find(|it| it.id() != status.leader() && !it.is_learner());
            let Some(heir) = heir else { return Ok(()) };
            client.move_leader(heir.id()).await?;
            Ok(())
        })
        .await
    }

    /// Asks every member, and returns the first answer. It sits out an election.
    pub(crate) async fn race<T: Send + 'static, Request>(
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

pub(crate) async fn in_time<T>(request: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    tokio::time::timeout(PATIENCE, request).await.unwrap_or(Err(Error::Silent))
}

/// Also returns the revision that was read.
pub(crate) async fn read(client: &Client, layout: &Layout) -> Result<(Contents, i64), Error> {
    read_with(client, layout, GetOptions::new()).await
}

async fn read_with(client: &Client, layout: &Layout, options: GetOptions) -> Result<(Contents, i64), Error> {
    let mut client = client.kv_client().max_decoding_message_size(LARGEST_ANSWER);
    let answer = client.get(layout.prefix(), Some(options.with_prefix())).await?;
    Ok((layout.decode(answer.kvs())?, answer.header().map_or(0, |header| header.revision())))
}
