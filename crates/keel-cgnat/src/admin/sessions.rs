//! What the node that has taken an accounting message tells the owner of the subscriber's shard. From format 16 on.

use std::collections::BTreeSet;

use keel_functions::{SessionReport, SubscriberName};
use keel_node::function::FunctionRequest;
use keel_state::ShardId;
use serde::{Deserialize, Serialize};

/// In the order in which they came.
#[derive(Serialize, Deserialize)]
pub(crate) struct Notices(pub Vec<Notice>);

impl FunctionRequest for Notices {
    const TOPIC: u8 = 13;
    type Response = Unsettled;
}

/// One message about one subscriber. It names no account.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub shard: ShardId,
    pub subscriber: SubscriberName,
    pub report: SessionReport,
}

/// The notices that must come again.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Unsettled {
    /// All of these shards.
    pub shards: BTreeSet<ShardId>,
    /// Those of the subscribers with these bits.
    pub without_room: BTreeSet<u64>,
}

impl Unsettled {
    pub fn has(&self, notice: &Notice) -> bool {
        self.shards.contains(&notice.shard) || self.without_room.contains(&notice.subscriber.id().to_bits())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_log::{AccountLines, FindReports, Found};

    #[test]
    fn format_sample() {
        keel_samples::check("account-requests", |format| match format.runtime {
            ..16 => String::new(),
            _ => {
                keel_samples::message::<(Notices, Unsettled)>("Notices")
                    + &keel_samples::message::<AccountLines>("AccountLines")
                    + &keel_samples::message::<(FindReports, Found)>("FindReports")
            }
        });
    }
}
