//! The Keel node and the operator's commands: the sockets, threads and clocks around the pure crates.
//!
//! Each module uses only those in the rows below its own.
//!
//! | | |
//! |---|---|
//! | `node` · `commands` | The node's threads · what an operator runs |
//! | `block_log` · `steering` | Who held each block of ports · routes to the shards' owners |
//! | `admin` · `wire` | Commands to nodes · frames to and from the routers |
//! | `link` · `router_filter` | Sealed datagrams between nodes · nftables rules for the routers |
//! | `send_queue` | The last step of a send, on either of a worker's threads |
//! | `config` · `counters` · `process` · `output` | The configuration · what the sockets count · clocks, threads and signals · what commands print |

// These panic on a closed pipe. Use `output::say!` and `output::complain`.
#![cfg_attr(not(test), deny(clippy::print_stdout, clippy::print_stderr))]

pub mod admin;
mod block_log;
pub mod commands;
pub mod config;
mod counters;
pub mod etcd_guard;
mod link;
pub mod node;
pub mod output;
mod process;
pub mod router_filter;
mod send_queue;
pub mod steering;
pub mod wire;

pub use self::counters::Counter;
pub use self::process::now;
pub use self::send_queue::SendQueue;
