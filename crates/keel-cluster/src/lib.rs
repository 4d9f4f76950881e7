//! Who is alive, which paths work, where shards should be, and which changes of the map get them there.
//!
//! [`Control`] is one node's part in this. Like the state layer it has no sockets, clocks or threads. Nothing
//! here is trusted for safety except `reconciler`, which keeps rules 5, 11 and 15. A wrong suspicion costs time.

mod balance;
mod command;
mod control;
mod detector;
mod heartbeat;
mod invariants;
mod map;
mod members;
mod node_map;
mod opinion;
mod outbox;
mod paths;
mod placement;
mod proposal;
mod reconciler;
mod settings;
pub mod testing;
mod timers;
mod upgrade;

pub use balance::{Domain, Strain, WorkerLoad};
pub use command::Command;
pub use control::{Action, Beacon, Claim, Control, Forwarding, REWRITES_AT_ONCE, Readiness, Routers};
pub use detector::Verdict;
pub use heartbeat::{BeaconPort, RouterLoss, Traffic, Unfit};
pub use map::Map;
pub use members::{Duty, MAX_WORKERS, Members, Registration};
pub use opinion::{Health, Opinion, Opinions};
pub use outbox::{Leadership, Outbox, Write};
pub use paths::{
    BadPath, Delivery, Failure, Finding, Grade, Overdue, PathCounts, PathFault, PathReport, Received, Sent,
    Suspect, WITNESSES, worker_pairs,
};
pub use placement::{Layout, MOST_COPIES_ON_NODE, Placement};
pub use proposal::{Failover, Proposal, Rewrite};
pub use reconciler::{Awaited, Reconciler, Step};
pub use settings::Settings;
pub use timers::Timers;
pub use upgrade::{UpgradeStage, writes_only};
