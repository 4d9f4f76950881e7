//! The NAT's own requests to nodes.

mod client;
mod floods;
mod messages;
mod sessions;
mod several;

pub use keel_node::admin::Summary;

pub use self::client::{Client, FoundFlow};
pub(crate) use self::floods::{FloodReport, Hold, Holds, WorstAddresses};
pub(crate) use self::messages::{
    Census, Location, Measure, Probe, Prospect, Request, Response, ShardCounts, Weight,
};
pub(crate) use self::sessions::{
    Notice, Notices, OtherSessions, Outcomes, SessionUpdate, SessionUpdates, SharedHandover, SharedHandovers,
};
pub(crate) use self::several::Several;
pub use crate::block_log::{Block, Search, Subject};
pub use crate::plan::Filter;
