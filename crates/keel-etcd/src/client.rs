//! The connections to etcd's members, and the race between them.

use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use etcd_client::{Client, GetOptions, KeyValue, TxnOpResponse, TxnResponse};
use tokio::task::JoinSet;

use crate::error::PATIENCE;
use crate::layout::Layout;
use crate::{Contents, Error, Listed, Membership, Tls};

/// A request that is sent as the leader dies is refused or never answered. By this time there is another.
const ELECTION: Duration = Duration::from_millis(1500);
pub(crate) const BETWEEN_TRIES: Duration = Duration::from_millis(50);
/// A whole map of thousands of shards comes in one answer.
const LARGEST_ANSWER: usize = 256 << 20;
/// More than most clusters have. A pile of others' keys must not keep a read from ending in time.
const MOST_KEYS_AT_ONCE: i64 = 5000;

/// One cluster's part of an etcd.
#[derive(Clone)]
pub struct Etcd {
    pub(crate) layout: Layout,
    /// All that were given, and then all that have been heard of.
    pub(crate) known: Arc<Mutex<Vec<Arc<Member>>>>,
    /// For how long a request that fails is made again.
    pub(crate) persistence: Duration,
    /// Whether it may write to an etcd that has not been confirmed.
    pub(crate) is_repairing: bool,
}

/// What one request is made with: a member that has just been found to belong.
pub(crate) struct Contact {
    pub client: Client,
    pub layout: Layout,
    /// The cluster id of its etcd.
    pub etcd_id: u64,
}

pub(crate) struct Member {
    pub endpoint: String,
    /// All that were given.
    pub endpoints: Arc<[String]>,
    pub membership: Membership,
    pub tls: Option<Tls>,
    client: Mutex<Client>,
    /// The members that it lists, while it is followed. It then has a leader, so the list is no old one.
    pub list: Mutex<Vec<Listed>>,
}

impl Member {
    pub async fn new(
        endpoint: &str,
        endpoints: &[String],
        membership: Membership,
        tls: Option<&Tls>,
    ) -> Result<Arc<Self>, Error> {
        Ok(Arc::new(Self {
            endpoint: endpoint.to_owned(),
            endpoints: endpoints.into(),
            membership,
            tls: tls.cloned(),
            client: Mutex::new(connect(endpoint, tls).await?),
            list: Mutex::default(),
        }))
    }

    pub fn client(&self) -> Client {
        lock(&self.client).clone()
    }

    /// A connection that was cut off can take minutes to notice that it no longer is.
    pub async fn reconnect(&self) {
        if let Ok(client) = connect(&self.endpoint, self.tls.as_ref()).await {
            *lock(&self.client) = client;
        }
    }
}

impl Etcd {
    /// Nothing is sent until the first request.
    pub async fn new(
        endpoints: &[String],
        membership: Membership,
        tls: Option<&Tls>,
        cluster: &str,
    ) -> Result<Self, Error> {
        let mut known = Vec::new();
        for endpoint in endpoints {
            known.push(Member::new(endpoint, endpoints, membership, tls).await?);
        }
        Ok(Self {
            layout: Layout::new(cluster),
            known: Arc::new(Mutex::new(known)),
            persistence: ELECTION,
            is_repairing: false,
        })
    }

    /// The same for a program whose function speaks only some formats. It neither reads nor writes a cluster that uses others.
    pub fn speaking(self, formats: keel_state::Formats) -> Self {
        Self { layout: self.layout.speaking(formats), ..self }
    }

    /// The same, for those who write back what the running nodes know. Its writes do not wait for etcd to be confirmed.
    pub fn for_repair(&self) -> Self {
        Self { is_repairing: true, ..self.clone() }
    }

    /// Connects to every member anew, since the kernel tries ever more rarely to reach one that does not answer.
    pub async fn reconnect(&self) {
        for member in self.members() {
            member.reconnect().await;
        }
    }

    /// Everything that the cluster has stored, by a linearizable read.
    pub async fn read(&self) -> Result<Contents, Error> {
        self.race(|Contact { client, layout, .. }| async move { Ok(read(&client, &layout).await?.0) }).await
    }

    /// What any one member has stored, which may be out of date. It needs no quorum.
    pub async fn read_without_quorum(&self) -> Result<Contents, Error> {
        let options = || GetOptions::new().with_serializable();
        self.race_once(|Contact { client, layout, .. }| async move {
            Ok(read_with(&client, &layout, options()).await?.0)
        })
        .await
    }

    pub(crate) fn known(&self) -> MutexGuard<'_, Vec<Arc<Member>>> {
        lock(&self.known)
    }

    pub(crate) fn member_at(&self, host: Ipv4Addr) -> Option<Arc<Member>> {
        self.members().into_iter().find(|member| member.endpoint.contains(&format!("//{host}:")))
    }

    /// Asks every member, and returns the first answer. It sits out an election.
    pub(crate) async fn race<T: Send + 'static, Request>(
        &self,
        request: impl Fn(Contact) -> Request,
    ) -> Result<T, Error>
    where
        Request: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let began = Instant::now();
        loop {
            match self.race_once(&request).await {
                Err(Error::Silent | Error::Refused(_) | Error::Stray(_))
                    if began.elapsed() < self.persistence =>
                {
                    tokio::time::sleep(BETWEEN_TRIES).await
                }
                answer => return answer,
            }
        }
    }

    pub(crate) async fn race_once<T: Send + 'static, Request>(
        &self,
        request: impl Fn(Contact) -> Request,
    ) -> Result<T, Error>
    where
        Request: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let identify = |member: &Arc<Member>| {
            let (member, layout) = (member.clone(), self.layout.clone());
            in_time(async move {
                let mut client = member.client();
                Ok(Contact { etcd_id: member.identify(&mut client).await?, client, layout })
            })
        };
        let mut contacts: JoinSet<_> = self.members().iter().map(identify).collect();
        let (mut requests, mut failure) = (JoinSet::new(), Error::Silent);
        loop {
            let answer = tokio::select! {
                Some(Ok(contact)) = contacts.join_next() => match contact {
                    Ok(contact) => {
                        requests.spawn(in_time(request(contact)));
                        continue;
                    }
                    Err(error) => Err(error),
                },
                Some(Ok(answer)) = requests.join_next() => answer,
                else => return Err(failure),
            };
            match answer {
                // A member that is down must not hide why the others refuse.
                Err(Error::Silent) => {}
                Err(error @ (Error::Refused(_) | Error::Stray(_))) => failure = error,
                answer => return answer,
            }
        }
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

pub(crate) async fn connect(endpoint: &str, tls: Option<&Tls>) -> Result<Client, Error> {
    Ok(Client::connect([endpoint], tls.map(Tls::options).transpose()?).await?)
}

pub(crate) async fn in_time<T>(request: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    tokio::time::timeout(PATIENCE, request).await.unwrap_or(Err(Error::Silent))
}

/// Returns once the member has shown that it has a leader. It fails the reads that are under way at each election.
pub(crate) async fn await_leader(client: &Client, layout: &Layout) {
    while client.kv_client().get(layout.identity(), None).await.is_err() {
        tokio::time::sleep(BETWEEN_TRIES).await;
    }
}

/// Also returns the revision that was read.
pub(crate) async fn read(client: &Client, layout: &Layout) -> Result<(Contents, i64), Error> {
    read_with(client, layout, GetOptions::new()).await
}

async fn read_with(client: &Client, layout: &Layout, options: GetOptions) -> Result<(Contents, i64), Error> {
    let (pairs, etcd_id, revision) = read_pairs(client, layout, options).await?;
    Ok((Contents { etcd_id, read_at: revision, ..layout.decode(&pairs)? }, revision))
}

/// Every key of the cluster in order, whatever its format, then etcd's cluster id and the revision. Of very many, it leaves out
/// those that cannot be Keel's.
pub(crate) async fn read_pairs(
    client: &Client,
    layout: &Layout,
    options: GetOptions,
) -> Result<(Vec<KeyValue>, u64, i64), Error> {
    let mut client = client.kv_client().max_decoding_message_size(LARGEST_ANSWER);
    let mut answer =
        client.get(layout.prefix(), Some(options.with_prefix().with_limit(MOST_KEYS_AT_ONCE))).await?;
    let (etcd_id, revision) = answer.header().map_or((0, 0), |it| (it.cluster_id(), it.revision()));
    if !answer.more() {
        return Ok((answer.take_kvs(), etcd_id, revision));
    }
    // One transaction would do, but an etcd that is full refuses even one that only reads.
    let read_range = |[first, end]: [String; 2]| {
        let options = GetOptions::new().with_range(end).with_revision(revision).with_serializable();
        let mut client = client.clone();
        async move { client.get(first, Some(options)).await }
    };
    let mut pairs = Vec::new();
    for answer in layout.own_ranges().map(read_range).collect::<JoinSet<_>>().join_all().await {
        let mut answer = answer?;
        if answer.header().is_none_or(|it| it.cluster_id() != etcd_id) {
            return Err(Error::Refused("another etcd has taken the member's place".to_owned()));
        }
        pairs.extend(answer.take_kvs());
    }
    pairs.sort_by(|one, other| one.key().cmp(other.key()));
    Ok((pairs, etcd_id, revision))
}

/// All that a transaction has read.
pub(crate) fn pairs_in(answer: &TxnResponse) -> Vec<KeyValue> {
    let pairs = answer.op_responses().into_iter().flat_map(|answer| match answer {
        TxnOpResponse::Get(mut answer) => answer.take_kvs(),
        _ => Vec::new(),
    });
    pairs.collect()
}
