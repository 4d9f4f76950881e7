//! Tells etcd's members from strays.
//!
//! A member that was restored or forced into a cluster of its own still answers at its old address, and takes writes that
//! the others never see. Its ids prove nothing, since etcd may keep them. Its list of members does.

use etcd_client::Client;

use crate::client::{Member, in_time};
use crate::{Error, Etcd};

impl Member {
    /// Checks that it is no stray, and returns its etcd's cluster id. A client connects again unasked, perhaps to
    /// another process, so this comes before every request.
    pub async fn identify(&self, client: &mut Client) -> Result<u64, Error> {
        let answer = client.member_list().await?;
        let voters = answer.members().iter().filter(|member| !member.is_learner());
        let advertised: Vec<_> = voters.map(|member| member.client_urls()).collect();
        if !belongs(&self.endpoint, &self.endpoints, &advertised) {
            return Err(Error::Stray(self.endpoint.clone()));
        }
        Ok(answer.header().map_or(0, |header| header.cluster_id()))
    }
}

impl Etcd {
    /// The cluster id. It needs no quorum.
    pub async fn id(&self) -> Result<u64, Error> {
        self.race_once(|contact| std::future::ready(Ok(contact.etcd_id))).await
    }

    /// Fails if any member that answers is a stray.
    pub async fn check_for_strays(&self) -> Result<(), Error> {
        for member in self.members.iter() {
            if let Err(error @ Error::Stray(_)) = in_time(member.identify(&mut member.client())).await {
                return Err(error);
            }
        }
        Ok(())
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
