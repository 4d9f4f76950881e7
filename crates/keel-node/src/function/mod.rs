//! What a network function brings to the runtime. For a small one, [`simple`](crate::simple) provides all three.
//!
//! | Trait | Says | Used by |
//! |---|---|---|
//! | [`Plan`] | What its settings are, how they may change, and which records a command means | Nodes and commands |
//! | [`Service`] | How to make its [`NetworkFunction`](keel_state::NetworkFunction) and its tables | Workers |
//! | [`Extension`] | What it does beside the packets, and what it adds to `status` and the metrics | A node's other threads |
//!
//! Only the worker is compiled for each function. All the rest of the runtime sees a `dyn Plan`, a `dyn Extension`, and records as bytes.

mod absent;
mod extension;
mod plan;
mod policy;
mod records;
mod request;
mod service;
mod status;

pub use self::absent::Absent;
pub use self::extension::{Access, Answer, DATAGRAM_MARK, Extension};
pub use self::plan::{Plan, Requirements};
pub(crate) use self::policy::Trial;
pub use self::policy::{ClusterPolicy, Origin, Policy};
pub use self::records::{Chooser, Records, Selection};
pub use self::request::{Envelope, FunctionRequest};
pub use self::service::{RecordOf, Service, StateOf};
pub use self::status::{FunctionStatus, Gauge, LabelledGauge, Limit, NEARLY_FULL, PoolUse, Total};
