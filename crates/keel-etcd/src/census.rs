//! Finds out whether more than one etcd answers at a cluster's servers. Each would look healthy to its own clients (rule 16).

use std::collections::{BTreeMap, BTreeSet};

use tokio::task::JoinSet;

use crate::client::in_time;
use crate::{Error, Etcd, LocalMember, RaftStatus};

/// What each member that answers says of itself, by its URL.
pub struct Census(pub BTreeMap<String, RaftStatus>);

impl Etcd {
    /// Asks at every URL that was given or has been heard of, whether or not it is listed as a member's now.
    pub async fn census(&self) -> Census {
        let mut asked = JoinSet::new();
        for member in self.known().iter() {
            let (url, local) = (
                member.endpoint.clone(),
                LocalMember { client: member.client(), layout: self.layout.clone() },
            );
            asked.spawn(async move { Some((url, in_time(local.status()).await.ok()?)) });
        }
        Census(asked.join_all().await.into_iter().flatten().collect())
    }
}

impl Census {
    /// Fails if they are not all of one etcd.
    pub fn check(&self) -> Result<(), Error> {
        let ids: BTreeSet<_> = self.0.values().map(|it| it.etcd_id).collect();
        let describe = |id: &u64| {
            let urls = self.0.iter().filter(|(_, it)| it.etcd_id == *id).map(|(url, _)| url.as_str());
            format!("{id:x} at {}", Vec::from_iter(urls).join(", "))
        };
        match ids.len() {
            0 | 1 => Ok(()),
            _ => Err(Error::Several(ids.iter().map(describe).collect())),
        }
    }
}
