//! Requests that move etcd's leader.

use std::cmp::Reverse;
use std::net::Ipv4Addr;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::client::{Contact, in_time};
use crate::relay::call_election;
use crate::{Error, Etcd, Listed, Membership, server_in};

/// Once most members have answered, each further one is waited for this long.
const STRAGGLING: Duration = Duration::from_millis(2);

/// A member of etcd, as the other members know it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    /// Empty if it has never started.
    pub name: String,
    /// Where it takes the other members' messages.
    pub urls: Vec<String>,
}

impl Etcd {
    /// For each member that answers, whether it knows of a leader.
    pub async fn have_leaders(&self) -> Vec<bool> {
        let ask = |mut client: etcd_client::Client| {
            in_time(async move { Ok(client.status().await?.leader() != 0) })
        };
        let asked: JoinSet<_> = self.members().iter().map(|member| ask(member.client())).collect();
        asked.join_all().await.into_iter().flatten().collect()
    }

    /// Has the leader hand over to the member at `host`. It fails unless there is one, and that hears from the leader.
    pub async fn lead_from(&self, host: Ipv4Addr) -> Result<(), Error> {
        let mut client = self.member_at(host).ok_or(Error::Silent)?.client();
        let status = in_time(async move { Ok(client.status().await?) }).await?;
        let heir = status.header().filter(|_| status.leader() != 0).ok_or(Error::Silent)?.member_id();
        self.race_once(
            |Contact { mut client, .. }| async move { Ok(client.move_leader(heir).await.map(drop)?) },
        )
        .await
    }

    /// If the member at `host` is etcd's leader, has it hand over to another.
    pub async fn step_down(&self, host: Ipv4Addr) -> Result<(), Error> {
        let Some(mut client) = self.member_at(host).map(|member| member.client()) else { return Ok(()) };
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

    /// If the leader was on a `server` that has failed, has the others elect another without waiting for their timeout. That timeout
    /// can then be long, and it is what an idle etcd spends its time on. The peer ports of an etcd that Keel does not run are left alone.
    ///
    /// Most members must answer and still follow that leader, or a node that is cut off could depose one that is well. Every node
    /// that hears the same members chooses the same heir. To Raft this is a handover, which is safe at any time.
    pub async fn replace_leader_on(&self, server: Ipv4Addr) -> Result<(), Error> {
        let voters: Vec<_> = self.listed().into_iter().filter(|it| it.votes).collect();
        let suspect = voters.iter().find(|it| server_in(&it.peer.url) == Some(server));
        let managed = self.member_at(server).filter(|it| it.membership == Membership::Managed);
        let Some((Listed { peer: leader, .. }, managed)) = suspect.zip(managed) else { return Ok(()) };
        let ask = |mut client: etcd_client::Client| in_time(async move { Ok(client.status().await?) });
        let mut asked: JoinSet<_> = self.members().iter().map(|member| ask(member.client())).collect();
        let mut followers = Vec::new();
        loop {
            let answer = match 2 * followers.len() > voters.len() {
                true => timeout(STRAGGLING, asked.join_next()).await.ok().flatten(),
                false => asked.join_next().await,
            };
            let Some(answer) = answer else { break };
            let Ok(Ok(status)) = answer else { continue };
            let Some((id, etcd_id)) = status.header().map(|it| (it.member_id(), it.cluster_id())) else {
                continue;
            };
            if id == status.leader() {
                return Ok(());
            }
            let voter = voters.iter().find(|it| it.peer.id == id && status.leader() == leader.id);
            followers.extend(voter.map(|it| (status.raft_index(), &it.peer, status.raft_term(), etcd_id)));
        }
        let best = followers.iter().max_by_key(|(committed, heir, ..)| (*committed, Reverse(heir.id)));
        match best.filter(|_| 2 * followers.len() > voters.len()) {
            Some(&(_, heir, term, etcd_id)) => {
                call_election(etcd_id, [leader, heir], term, managed.tls.as_ref()).await
            }
            None => Ok(()),
        }
    }

    /// Has the leader hand over to a member at one of the `candidates`' peer URLs, and returns all members once the new
    /// leader has committed an entry. A majority of those that run then holds everything that was ever committed, and the
    /// leader has forgotten how far any other had got.
    ///
    /// The `joiner` asks until it succeeds, and each change of leader drops writes. So all that could fail every time comes
    /// before the change.
    pub async fn elect_anew(&self, joiner: &Peer, candidates: &[String]) -> Result<Vec<Peer>, Error> {
        self.race_once(|Contact { mut client, layout, .. }| {
            let (joiner, candidates) = (joiner.clone(), candidates.to_vec());
            async move {
                let status = client.status().await?;
                if status.header().is_none_or(|header| header.member_id() != status.leader()) {
                    return Err(Error::Silent);
                }
                // A leader answers a linearizable read only once it has committed an entry of its own term.
                let mut reader = client.kv_client();
                let mut committed_term = async || {
                    let read = reader.get(layout.spec(), None).await?;
                    read.header().map(|header| header.raft_term()).ok_or(Error::Silent)
                };
                let old_term = committed_term().await?;
                let members = client.member_list().await?;
                if !members
                    .members()
                    .iter()
                    .flat_map(|it| it.peer_urls())
                    .any(|url| joiner.urls.contains(url))
                {
                    let advice = "this is not one of their members; add it with `etcdctl member add`";
                    return Err(Error::Refused(advice.to_owned()));
                }
                let others = || members.members().iter().filter(|it| it.id() != status.leader());
                let successor = candidates
                    .iter()
                    .find_map(|url| others().find(|it| !it.is_learner() && it.peer_urls().contains(url)));
                let successor = successor.ok_or_else(|| Error::Refused("no other member runs".to_owned()))?;
                client.move_leader(successor.id()).await?;
                if committed_term().await? <= old_term {
                    return Err(Error::Refused("the leader has not changed".to_owned()));
                }
                let peer =
                    |it: &etcd_client::Member| Peer { name: it.name().into(), urls: it.peer_urls().into() };
                Ok(members.members().iter().map(peer).collect())
            }
        })
        .await
    }
}
