//! The NAT and firewall of `keel-functions` as a plug-in for `keel-node`, with their log, their steering and their commands.
//!
//! Each module uses only those in the rows below its own.
//!
//! | | |
//! |---|---|
//! | `node` · `commands` | Its services in a node · what an operator runs |
//! | `admin` | Its requests to nodes |
//! | `block_log` · `steering` | Who held each block of ports · routes to the shards' owners |
//! | `config` · `service` | Its sections of the configuration · what a worker runs |
//! | `plan` · `template` | Its settings and its records, as the runtime sees them · the operator's text for syslog |
//! | `spreadsheet` | The operator's CSV |

// These panic on a closed pipe. Use `output::say!` and `output::complain`.
#![cfg_attr(not(test), deny(clippy::print_stdout, clippy::print_stderr))]

pub mod admin;
mod block_log;
mod collector_tls;
pub mod commands;
pub mod config;
mod node;
mod plan;
mod service;
mod spreadsheet;
pub mod steering;
mod template;

use keel_node::{now, output, process, router_filter};

pub use keel_functions::{Narrow, Wide};

#[doc(hidden)]
pub use self::node::rehearse_radius;
pub use self::node::start_extension;
pub use self::service::Nat;
