//! The Keel node and the operator's commands: the sockets, threads and clocks around the pure crates.

pub mod admin;
pub mod block_log;
pub mod commands;
pub mod config;
mod counters;
mod link;
pub mod node;
pub mod steering;
pub mod wire;

use anyhow::Context;
pub use counters::Counter;
use keel_state::Time;

/// Reads the node's clock.
pub fn now() -> Time {
    Time::from_nanos(keel_io::uptime().as_nanos() as u64)
}

fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> anyhow::Result<()> {
    std::thread::Builder::new().name(name.to_owned()).spawn(run).map(drop).context("cannot start a thread")
}
