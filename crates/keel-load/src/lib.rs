//! A carrier's traffic, generated and judged from outside.
//!
//! The generator plays the subscribers, the servers and the routers, and knows only what they would. It shares
//! no parsing, translation or tracking with Keel. `workloads/README.md` defines the traffic and the judging.
//!
//! A [`Workload`] and a run's [`Parameters`] make a [`Scenario`]. Each [`Lane`] plays and checks a share of its
//! subscribers, with no I/O, and leaves a [`Record`]. [`net`] runs lanes on threads and a real wire. The
//! records, merged, and two [`Listing`]s of the middlebox's flows give the [`Findings`].
//!
//! On several machines, each runs a *part* of the generator. If they are the nodes' own machines, a [`Division`] gives
//! each part the subscribers of its node, and each reaches a [`Verdict`] on that node's shards.

pub mod cards;
mod division;
pub mod family;
mod findings;
pub mod frame;
pub mod headers;
mod histogram;
mod holdings;
mod lane;
mod listing;
pub mod net;
mod record;
mod rss;
mod scenario;
mod survival;
mod timeline;
mod verdict;
pub mod workload;

pub use division::{Division, ShardOf};
pub use family::Family;
pub use findings::{Findings, Overview, PhaseFindings, Point};
pub use lane::{Lane, Place, Wire};
pub use listing::{ListedFlow, Listing};
pub use record::{Breaches, FlowKey, Record};
pub use scenario::{Parameters, SERVERS, Scenario};
pub use survival::Survival;
pub use verdict::{Conditions, Verdict};
pub use workload::Workload;

/// A time since the warm-up began, or a length of time, in nanoseconds.
pub type Nanos = u64;

/// In [`Nanos`].
pub const MILLISECOND: Nanos = 1_000_000;
/// In [`Nanos`].
pub const SECOND: Nanos = 1_000_000_000;

/// Seconds as [`Nanos`].
pub fn nanos(seconds: f64) -> Nanos {
    (seconds * 1e9).round() as Nanos
}

/// Where a packet is sent from, or seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Side {
    /// Among the subscribers.
    #[default]
    Inside,
    /// Among the servers.
    Outside,
}

impl Side {
    /// Both of them.
    pub const ALL: [Self; 2] = [Self::Inside, Self::Outside];

    /// The side that a packet from this one should arrive on.
    pub fn opposite(self) -> Self {
        if self == Self::Inside { Self::Outside } else { Self::Inside }
    }
}
