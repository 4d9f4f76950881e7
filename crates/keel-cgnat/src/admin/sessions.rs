//! The way of an accounting message: from the node that has taken it to the owner of the subscriber's shard, and from there to
//! the owner of the shard that has its session.

use keel_functions::{FormerFlows, Obstacle, SessionReport, SubscriberName};
use keel_node::function::FunctionRequest;
use keel_state::ShardId;
use serde::{Deserialize, Serialize};

/// In the order in which they came.
#[derive(Serialize, Deserialize)]
pub(crate) struct Notices(pub Vec<Notice>);

impl FunctionRequest for Notices {
    const TOPIC: u8 = 13;
    type Response = Outcomes;
}

/// One message about one subscriber. It names no account.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub shard: ShardId,
    pub subscriber: SubscriberName,
    pub report: SessionReport,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SessionUpdates(pub Vec<SessionUpdate>);

impl FunctionRequest for SessionUpdates {
    const TOPIC: u8 = 14;
    type Response = Outcomes;
}

/// What is to be stored of one subscriber.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SessionUpdate {
    pub subscriber: SubscriberName,
    pub reports: Vec<SessionReport>,
    /// The flows that it is known not to have.
    pub ended: Option<FormerFlows>,
}

/// Ends the flows of the subscribers that share a prefix's record, in each of some shards.
#[derive(Serialize, Deserialize)]
pub(crate) struct SharedHandovers(pub Vec<(ShardId, SharedHandover)>);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SharedHandover {
    pub prefix: SubscriberName,
    pub former: FormerFlows,
    /// It ends nothing of a subscriber whose own record has another session.
    pub report: SessionReport,
    /// Nor in these prefixes.
    pub spared: Vec<SubscriberName>,
}

/// Asks whether each record, in its shard, has another session for the latest than that of the report.
#[derive(Serialize, Deserialize)]
pub(crate) struct OtherSessions(pub Vec<Notice>);

impl FunctionRequest for OtherSessions {
    const TOPIC: u8 = 31;
    /// Nothing is certain of one that is left out.
    type Response = Vec<(SubscriberName, bool)>;
}

impl FunctionRequest for SharedHandovers {
    const TOPIC: u8 = 30;
    /// For each that is done, its prefix and the [flows](Obstacle::Flows) that have surely ended.
    type Response = Outcomes;
}

/// For each subscriber, what is in the way of its reports, or `None` if they are on the backups too. Nothing is certain of a
/// subscriber that is left out.
pub(crate) type Outcomes = Vec<(SubscriberName, Option<Obstacle>)>;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_log::{AccountLines, FindReports, Found};

    #[test]
    fn format_sample() {
        keel_samples::check("account-requests", |format| match format.runtime {
            ..16 => String::new(),
            _ => {
                keel_samples::message::<(Notices, Outcomes)>("Notices")
                    + &keel_samples::message::<SessionUpdates>("SessionUpdates")
                    + &keel_samples::message::<AccountLines>("AccountLines")
                    + &keel_samples::message::<(FindReports, Found)>("FindReports")
                    + &match format.runtime {
                        16 => String::new(),
                        _ => {
                            keel_samples::message::<SharedHandovers>("SharedHandovers")
                                + &keel_samples::message::<(OtherSessions, Vec<(SubscriberName, bool)>)>(
                                    "OtherSessions",
                                )
                        }
                    }
            }
        });
    }
}
