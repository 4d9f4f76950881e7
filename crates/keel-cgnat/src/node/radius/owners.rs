//! Takes what is to be said about some subscribers to the owners of their shards.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use keel_node::admin::Credentials;
use keel_node::function::FunctionRequest;
use keel_state::{Entry, Member, ShardId};
use tokio::time::timeout;

use crate::block_log::{Contacts, Host, ask, while_in_contact};

/// For a node to answer. It is given up sooner if it drops out of contact.
const PATIENCE: Duration = Duration::from_secs(5);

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
    pub(super) async fn tell<
        T,
        U: Send + 'static,
        Q: FunctionRequest<Response = Vec<U>> + Send + Sync + 'static,
    >(
        &self,
        host: &impl Host,
        items: Vec<(ShardId, T)>,
        request: fn(Vec<T>) -> Q,
    ) -> Vec<U> {
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        for (shard, item) in items {
            if let Some(&owner) = self.by_shard().get(&shard) {
                by_node.entry(owner).or_default().push(item);
            }
        }
        let (mut asking, mut outcomes) = (Vec::new(), Vec::new());
        if !by_node.is_empty()
            && let Some(Contacts { me, present, .. }) = host.contacts().await
        {
            for node in present.into_iter().chain([me]) {
                let Some(request) = by_node.remove(&node.member).map(request) else { continue };
                let (member, credentials) = (node.member, self.credentials.clone());
                let answer =
                    async move { timeout(PATIENCE, ask(&node, &credentials, &request)).await.ok()?.ok() };
                asking.push((member, tokio::spawn(answer)));
            }
        }
        for (node, mut answer) in asking {
            outcomes.extend(
                while_in_contact(host, node, &mut answer).await.and_then(|it| it.ok()?).unwrap_or_default(),
            );
            answer.abort();
        }
        outcomes
    }

    fn by_shard(&self) -> MutexGuard<'_, BTreeMap<ShardId, Member>> {
        self.by_shard.lock().expect("nothing panics under this lock")
    }
}
