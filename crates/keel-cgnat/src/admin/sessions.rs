//! What the node that has taken an accounting message tells the holders of the subscriber's shard. From format 16 on.

use keel_functions::SubscriberId;
use keel_node::function::FunctionRequest;
use keel_state::ShardId;
use serde::{Deserialize, Serialize};

use crate::block_log::Status;

#[derive(Serialize, Deserialize)]
pub(crate) struct Notices {
    /// Whether the receiver is to end flows. A backup only takes note, once the owner has.
    pub is_for_owner: bool,
    /// In the order in which they came.
    pub notices: Vec<Notice>,
}

impl FunctionRequest for Notices {
    const TOPIC: u8 = 13;
    /// The shards whose flows could not be ended.
    type Response = Vec<ShardId>;
}

/// One message about one subscriber. It names no account.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub shard: ShardId,
    pub subscriber: keel_functions::SubscriberName,
    pub status: Status,
    /// Digests of the session and of the account.
    pub session: u64,
    pub account: u64,
    /// When the session began, in milliseconds since 1970, if the message says.
    pub began_ms: Option<i64>,
}

impl Notice {
    pub fn id(&self) -> SubscriberId {
        self.subscriber.id()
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
                keel_samples::message::<Notices>("Notices")
                    + &keel_samples::message::<AccountLines>("AccountLines")
                    + &keel_samples::message::<(FindReports, Found)>("FindReports")
            }
        });
    }
}
