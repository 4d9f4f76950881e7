//! Counts the whole cluster's stalled shards for a scrape, as `keel status` does: by asking the other nodes.
//!
//! A node cannot count only its own. The shards that matter most are those of a node that cannot be scraped.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::admin::{Client, Credentials, NodeView};

/// For a node that is heard but does not answer. A whole scrape may take a second.
const PATIENCE: Duration = Duration::from_millis(300);
/// A count is used again for this long for each node of the cluster. So however large that is, and however often
/// anyone scrapes, a healthy cluster's nodes each answer at most ten such questions a second.
const REUSE_FOR_EACH_NODE: Duration = Duration::from_millis(100);

pub(super) struct StalledShards {
    key: Credentials,
    last: Mutex<Option<(Instant, usize)>>,
}

impl StalledShards {
    pub fn new(key: Credentials) -> Self {
        Self { key, last: Mutex::new(None) }
    }

    pub async fn count(&self, view: &NodeView) -> usize {
        let mut last = self.last.lock().await;
        let reuse_for = REUSE_FOR_EACH_NODE * view.members.len() as u32;
        if let Some((_, count)) = last.filter(|(at, _)| at.elapsed() < reuse_for) {
            return count;
        }
        let count = Client::of(view, self.key.clone()).stalls_within(PATIENCE).await.shards_stalled;
        last.insert((Instant::now(), count)).1
    }
}
