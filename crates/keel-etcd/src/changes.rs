//! Requests that change etcd's members. They go to one member, whatever company it keeps.

use std::net::{Ipv4Addr, SocketAddrV4};

use etcd_client::{Client, GetOptions, MemberAddOptions};
use keel_cluster::Registration;
use keel_roster::{Seat, Step};
use tokio::task::JoinSet;

use crate::client::{connect, in_time};
use crate::layout::Layout;
use crate::{Error, Etcd, Tls};

/// The server in a URL such as `https://192.0.2.10:2380`.
pub fn server_in(url: &str) -> Option<Ipv4Addr> {
    url.split('/').nth(2)?.parse().ok().map(|address: SocketAddrV4| *address.ip())
}

impl Etcd {
    /// The members, from one that has a leader. It counts a learner as company, so that one can join a lone voter.
    pub async fn seats(&self) -> Option<Vec<Seat>> {
        let ask = |mut client: Client| {
            let key = self.layout.identity();
            in_time(async move {
                client.get(key, None).await?;
                let seat = |it: &etcd_client::Member| {
                    Some(Seat {
                        id: it.id(),
                        server: server_in(it.peer_urls().first()?)?,
                        votes: !it.is_learner(),
                    })
                };
                Ok(client.member_list().await?.members().iter().filter_map(seat).collect::<Vec<_>>())
            })
        };
        let mut asked: JoinSet<_> = self.members().iter().map(|member| ask(member.client())).collect();
        while let Some(answer) = asked.join_next().await {
            if let Ok(Ok(seats)) = answer
                && seats.len() > 1
            {
                return Some(seats);
            }
        }
        None
    }
}

/// The member on this server.
#[derive(Clone)]
pub struct LocalMember {
    pub(crate) client: Client,
    pub(crate) layout: Layout,
}

/// Where a member stands in Raft.
#[derive(Clone, Copy, Debug, Default)]
pub struct RaftStatus {
    /// The cluster id of its etcd.
    pub etcd_id: u64,
    /// Whether it knows of a leader.
    pub has_leader: bool,
    /// Whether that is itself.
    pub leads: bool,
    /// The last entry that it knows to be committed.
    pub committed: u64,
    /// The last that it has applied.
    pub applied: u64,
    /// That of its contents.
    pub revision: i64,
}

impl LocalMember {
    /// Nothing is sent until the first request.
    pub async fn new(endpoint: &str, tls: Option<&Tls>, cluster: &str) -> Result<Self, Error> {
        Ok(Self { client: connect(endpoint, tls).await?, layout: Layout::new(cluster) })
    }

    /// etcd answers no client until it has had a leader, so the caller has to limit the wait.
    pub async fn status(&self) -> Result<RaftStatus, Error> {
        let status = self.client.clone().status().await?;
        Ok(RaftStatus {
            etcd_id: status.header().map_or(0, |header| header.cluster_id()),
            has_leader: status.leader() != 0,
            leads: status.header().is_some_and(|header| header.member_id() == status.leader()),
            committed: status.raft_index(),
            applied: status.raft_applied_index(),
            revision: status.header().map_or(0, |header| header.revision()),
        })
    }

    /// The nodes of the cluster with this name, without the map, which may be large.
    pub async fn registrations(&self, cluster: &str) -> Result<Vec<Registration>, Error> {
        let (mut client, all) = (self.client.clone(), Some(GetOptions::new().with_prefix()));
        let layout = Layout::new(cluster);
        let answer = in_time(async { Ok(client.get(layout.nodes(), all).await?) }).await?;
        Ok(layout.decode(answer.kvs())?.registrations)
    }

    /// Makes a change, as the leader. `peer_url` gives that of a server.
    pub async fn change(&self, step: Step, peer_url: impl Fn(Ipv4Addr) -> String) -> Result<(), Error> {
        let mut client = self.client.clone();
        in_time(async {
            let as_learner = Some(MemberAddOptions::new().with_is_learner());
            match step {
                Step::Invite(server) => drop(client.member_add([peer_url(server)], as_learner).await?),
                Step::Promote(seat) => drop(client.member_promote(seat.id).await?),
                Step::Remove(seat) => drop(client.member_remove(seat.id).await?),
                Step::HandOver(seat) => _ = client.move_leader(seat.id).await?,
            }
            // A member notes on its disk that an entry is committed only when it stores the next.
            Ok(client.txn(self.layout.empty_write()).await.map(drop)?)
        })
        .await
    }
}
