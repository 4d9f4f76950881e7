//! Whether this node's files of the log are known to have second copies.

use std::collections::BTreeSet;
use std::time::Duration;

use keel_functions::Layout;
use keel_node::function::FunctionStatus;
use tokio::time::sleep;

use super::log_host::LogHost;
use crate::block_log::{Chronicle, FlowStore, Host, LocalDisk, Troubles};

const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct Copies<L> {
    pub host: LogHost<L>,
    pub disk: LocalDisk,
    pub flows: FlowStore,
    pub chronicle: Chronicle,
    pub troubles: Troubles,
}

impl<L: Layout> Copies<L> {
    /// The warnings that `keel forget` waits for the end of. `None` if the node is too busy to say.
    pub async fn doubts(&self) -> Option<BTreeSet<String>> {
        let contacts = self.host.contacts().await?;
        let is_owing = self.disk.arrears.count() > 0 || self.troubles.lacks_collector();
        let is_untold = contacts.absent.is_empty() && self.chronicle.owes_comparison();
        let more = [(is_owing, FunctionStatus::FILES_OWED), (is_untold, FunctionStatus::FILES_UNCHECKED)];
        let more = more.into_iter().filter(|&(is_so, _)| is_so).map(|(_, words)| words.to_owned());
        Some(more.chain(self.disk.doubt.trouble(&contacts)).chain(self.flows.doubt(&contacts)).collect())
    }

    /// Tells the others once it shares nothing with a forgotten node alone. No command may be there to see that.
    pub async fn run(self) {
        loop {
            sleep(LOOK_EVERY).await;
            // Before the doubts, since a node that has not heard of one has none.
            let mut forgotten = self.host.node.forgotten().await.unwrap_or_default();
            forgotten.retain(|&run| !self.chronicle.has_copied(&self.host.me.name, run));
            if !forgotten.is_empty() && self.doubts().await.is_some_and(|it| it.is_empty()) {
                self.chronicle.note_copied(forgotten);
            }
        }
    }
}
