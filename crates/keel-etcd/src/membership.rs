//! Tells etcd's members from strays, and from servers that have none at present.
//!
//! A member that was restored or forced into a cluster of its own still answers at its old address, and takes writes that
//! the others never see. Its ids prove nothing, since etcd may keep them. Its list of members does.

use std::collections::BTreeSet;
use std::sync::Arc;

use etcd_client::Client;

use crate::client::{Member, in_time, lock};
use crate::{End, Error, Etcd, server_in};

/// What the endpoints of an [`Etcd`] are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    /// All its members.
    Fixed,
    /// Servers at which to look for its members, which Keel changes.
    Managed,
}

/// A member, as another lists it.
#[derive(Clone, Debug)]
pub struct Listed {
    /// Its address, if it has never started.
    pub name: String,
    /// Where it serves clients, once it has started.
    pub endpoint: Option<String>,
    /// If not, it is a learner.
    pub votes: bool,
    /// Its id, and where it takes the other members' messages.
    pub peer: End,
}

impl Member {
    /// Checks that it is no stray, and returns its etcd's cluster id. A client connects again unasked, perhaps to
    /// another process, so this comes before every request.
    pub async fn identify(&self, client: &mut Client) -> Result<u64, Error> {
        Ok(self.list_members(client).await?.0)
    }

    async fn list_members(&self, client: &mut Client) -> Result<(u64, Vec<Listed>), Error> {
        let answer = client.member_list().await?;
        let voters = answer.members().iter().filter(|member| !member.is_learner());
        let advertised: Vec<_> = voters.map(|member| member.client_urls()).collect();
        let is_stray = match self.membership {
            Membership::Fixed => !belongs(&self.endpoint, &self.endpoints, &advertised),
            Membership::Managed => advertised.len() < 2,
        };
        if is_stray {
            return Err(Error::Stray(self.endpoint.clone()));
        }
        let listed = |member: &etcd_client::Member| Listed {
            name: match (member.name(), member.peer_urls().iter().find_map(|url| server_in(url))) {
                ("", Some(server)) => server.to_string(),
                (name, _) => name.to_owned(),
            },
            endpoint: member.client_urls().first().map(|url| self.endpoint_of_peer(url)),
            votes: !member.is_learner(),
            peer: End { id: member.id(), url: member.peer_urls().first().cloned().unwrap_or_default() },
        };
        let etcd_id = answer.header().map_or(0, |header| header.cluster_id());
        Ok((etcd_id, answer.members().iter().map(listed).collect()))
    }

    /// The members that Keel runs all have the same ports, and a router [reads](crate::serve_reader) at another than they advertise.
    fn endpoint_of_peer(&self, advertised: &str) -> String {
        match (self.membership, server_in(&self.endpoint), server_in(advertised)) {
            (Membership::Managed, Some(own), Some(peer)) => {
                self.endpoint.replacen(&own.to_string(), &peer.to_string(), 1)
            }
            _ => advertised.to_owned(),
        }
    }
}

fn voters(list: &[Listed]) -> Vec<String> {
    list.iter().filter(|member| member.votes).filter_map(|member| member.endpoint.clone()).collect()
}

impl Etcd {
    /// Those that requests go to. While none is followed, any that is known may be one. While too few are left to outlast a
    /// failure, every server that has none is missed.
    pub(crate) fn members(&self) -> Vec<Arc<Member>> {
        let mut known = self.known().clone();
        let voters: BTreeSet<_> = known.iter().flat_map(|member| voters(&lock(&member.list))).collect();
        known.retain(|it| {
            it.membership == Membership::Fixed || voters.len() < 3 || voters.contains(&it.endpoint)
        });
        known
    }

    /// The URLs that requests go to.
    pub fn endpoints(&self) -> Vec<String> {
        self.members().iter().map(|member| member.endpoint.clone()).collect()
    }

    /// How many numbers [`Self::follow`] has given out.
    pub fn known_members(&self) -> usize {
        self.known().len()
    }

    /// The URL of the member that [`Self::follow`] gives this number.
    pub fn endpoint(&self, member: usize) -> String {
        self.known()[member].endpoint.clone()
    }

    /// The members, by the word of one that is [followed](Self::follow).
    pub fn listed(&self) -> Vec<Listed> {
        let known = self.known();
        known
            .iter()
            .map(|member| lock(&member.list).clone())
            .find(|list| !list.is_empty())
            .unwrap_or_default()
    }

    /// Goes by the list of this member, which has just shown that it has a leader.
    pub(crate) async fn learn_members(&self, from: &Member, mut client: Client) -> Result<(), Error> {
        let (_, list) = in_time(from.list_members(&mut client)).await?;
        for endpoint in voters(&list).iter().filter(|_| from.membership == Membership::Managed) {
            let is_new = |known: &[Arc<Member>]| known.iter().all(|member| member.endpoint != *endpoint);
            if is_new(&self.known()) {
                let member =
                    Member::new(endpoint, &from.endpoints, from.membership, from.tls.as_ref()).await?;
                let mut known = self.known();
                if is_new(&known) {
                    known.push(member);
                }
            }
        }
        *lock(&from.list) = list;
        Ok(())
    }

    /// The cluster id. It needs no quorum.
    pub async fn id(&self) -> Result<u64, Error> {
        self.race_once(|contact| std::future::ready(Ok(contact.etcd_id))).await
    }

    /// Fails if any member that answers is a stray, or if two etcds have leaders.
    pub async fn check_for_strays(&self) -> Result<(), Error> {
        for member in self.members() {
            if let Err(error @ Error::Stray(_)) = in_time(member.identify(&mut member.client())).await {
                return Err(error);
            }
        }
        let mut census = self.census().await;
        census.0.retain(|_, it| it.has_leader);
        census.check()
    }
}

/// Whether an etcd whose members advertise these URLs has most of `endpoints`. Two that do would share a member.
fn belongs(endpoint: &str, endpoints: &[String], advertised: &[&[String]]) -> bool {
    let is_same = |one: &str, other: &str| one.trim_end_matches('/') == other.trim_end_matches('/');
    let has = |endpoint: &str| advertised.iter().copied().flatten().any(|url| is_same(url, endpoint));
    let found = match has(endpoint) {
        true => endpoints.iter().filter(|endpoint| has(endpoint)).count(),
        // The members are known here by other names than their own, so they can only be counted.
        false => advertised.len(),
    };
    2 * found > endpoints.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(listed: &[&str]) -> bool {
        let url = |host: &str| format!("http://{host}:2379");
        let listed: Vec<_> = listed.iter().map(|host| [url(host)]).collect();
        let advertised: Vec<_> = listed.iter().map(|urls| urls.as_slice()).collect();
        belongs(&url("a"), &["a", "b", "c"].map(url), &advertised)
    }

    #[test]
    fn a_member_belongs_only_with_most_of_the_others() {
        assert!(check(&["a", "b", "c"]));
        assert!(check(&["a", "c"]), "one is being replaced");
        assert!(check(&["x", "y", "z"]), "they are reached by other names");
        assert!(!check(&["a"]), "it was restored alone");
        assert!(!check(&["localhost"]), "it was restored alone, and has another name");
        assert!(!check(&["a", "y", "z"]), "it has joined another etcd");
    }
}
