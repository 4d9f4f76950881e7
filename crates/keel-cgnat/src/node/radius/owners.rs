//! Takes what is to be said about some subscribers to the owners of their shards.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use keel_node::admin::Credentials;
use keel_node::function::FunctionRequest;
use keel_state::{Entry, Member, ShardId};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::admin::Outcomes;
use crate::block_log::{Contacts, Host, ask};

/// For a node to answer. It is given up sooner if it drops out of contact.
const PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(in crate::node) struct Owners {
    by_shard: Arc<Mutex<BTreeMap<ShardId, Member>>>,
    credentials: Credentials,
}

impl Owners {
    pub fn new(credentials: Credentials) -> Self {
        Self { by_shard: Arc::default(), credentials }
    }

    pub fn adopt(&self, shard: ShardId, entry: &Entry) {
        self.by_shard().insert(shard, entry.owner);
    }

    /// Sends each owner one `request`, with the `items` for its shards. Returns what those that have answered say.
    pub(super) async fn tell<T, Q: FunctionRequest<Response = Outcomes> + Send + Sync + 'static>(
        &self,
        host: &impl Host,
        items: Vec<(ShardId, T)>,
        request: fn(Vec<T>) -> Q,
    ) -> Outcomes {
        let (mut by_node, mut outcomes) = (BTreeMap::<_, Vec<_>>::new(), Outcomes::new());
        for (shard, item) in items {
            if let Some(&owner) = self.by_shard().get(&shard) {
                by_node.entry(owner).or_default().push(item);
            }
        }
        let (mut awaited, mut asking) = (Vec::new(), JoinSet::new());
        if !by_node.is_empty()
            && let Some(Contacts { me, present, .. }) = host.contacts().await
        {
            for node in present.into_iter().chain([me]) {
                let Some(request) = by_node.remove(&node.member).map(request) else { continue };
                let credentials = self.credentials.clone();
                awaited.push(node.member);
                asking.spawn(async move {
                    let answer = timeout(PATIENCE, ask(&node, &credentials, &request)).await;
                    (node.member, answer.ok().and_then(Result::ok))
                });
            }
        }
        loop {
            match timeout(LOOK_EVERY, asking.join_next()).await {
                Ok(Some(Ok((node, answer)))) => {
                    awaited.retain(|&it| it != node);
                    outcomes.extend(answer.into_iter().flatten());
                }
                // A node that has died would hold up every message for as long as it is waited for.
                Err(_) if host.contacts().await.is_none_or(|it| has_any(&it, &awaited)) => {}
                _ => return outcomes,
            }
        }
    }

    fn by_shard(&self) -> MutexGuard<'_, BTreeMap<ShardId, Member>> {
        self.by_shard.lock().expect("nothing panics under this lock")
    }
}

fn has_any(contacts: &Contacts, runs: &[Member]) -> bool {
    contacts.present.iter().chain([&contacts.me]).any(|it| runs.contains(&it.member))
}
