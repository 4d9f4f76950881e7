//! How the operator's commands talk to nodes: TCP on `node.port`, sealed with the cluster key.

mod audit;
mod client;
mod connection;
mod credits;
mod detail;
mod discovery;
mod gather;
mod incidents;
mod messages;
mod outlook;
mod queue;
mod recall;
mod rollout;
mod server;
mod stalls;
mod summary;

pub use self::audit::{AuditEntry, Invocation};
pub use self::client::{Client, FoundRecord};
pub use self::connection::{Connection, Fault, Identity};
pub use self::credits::{CreditSeen, Credited};
pub(crate) use self::detail::{Detail, FEW};
pub use self::incidents::{Incident, Outcome, Shards, Sighting, Steps, Witness};
pub use self::messages::{
    Absence, Converted, EtcdRole, Evidence, FileStanding, FlowPage, NodeMemory, NodeStatus, NodeView,
    Recollection, Request, Response, SearchedShards, ShardCopy, ShardFill,
};
pub(crate) use self::messages::{Role, has_ended};
pub(crate) use self::outlook::{Copies, Outlook};
pub use self::queue::Queue;
pub(crate) use self::recall::{Recall, Repairs, addresses_to_ask};
pub(crate) use self::rollout::{Lag, Rollout};
pub use self::server::{Caller, Responder, serve};
pub(crate) use self::server::{Lobby, Seat};
pub use self::stalls::{Stall, Stalls};
pub use self::summary::{ClusterStatus, NodeSummary, ShardSummary, Summary, UpgradeSummary};
pub use crate::config::Credentials;
