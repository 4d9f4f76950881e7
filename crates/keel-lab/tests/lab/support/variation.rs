//! Gives each test's lab its own workers, copies and timers, so that the suite does not only try the defaults.
//!
//! The choice follows from the test's name, so a failure repeats. `KEEL_VARIATION=anything` makes another for every test.

use std::{env, thread};

use anyhow::{Context, Result};
use keel_lab::Spec;

/// The nodes take turns among the numbers of one row.
const WORKERS: [&[usize]; 5] = [&[1], &[2], &[1, 2, 3], &[3, 1, 2], &[2, 4, 1]];
/// Tests pick any node to fail, and expect it to have had its part of the flows.
const EVEN_SHARES: &str = "node.weight=1";
const COPIES: [usize; 3] = [2, 2, 3];
/// No hold comes near [`QUIET`](super::QUIET).
const TIMERS: [&[&str]; 3] = [
    &[],
    &["cluster.heartbeat_ms=5", "cluster.hold_ms=150", "node.round_us=200"],
    &["cluster.heartbeat_ms=20", "cluster.hold_ms=300"],
];

/// How many of those rows are no easier than the defaults. Only a calm lab may get another, or a third copy.
const STRICT_TIMERS: usize = 2;

/// Timers that adapt would hide a load that made heartbeats or BFD ever later. So tests of load run with these too.
pub const FIXED_TIMERS: [&str; 6] = [
    "cluster.failure_timeout_ms=40",
    "cluster.max_failure_timeout_ms=40",
    "wire.bfd_interval_ms=10",
    "wire.max_bfd_interval_ms=10",
    "wire.bfd_min_rx_ms=10",
    "wire.bfd_multiplier=4",
];

/// `spec` with this test's variation beneath its own settings.
pub fn vary(spec: &Spec) -> Result<Spec> {
    let test = thread::current().name().context("start the lab on the test's own thread")?.to_owned();
    let mut dice = hash(&(test + &env::var("KEEL_VARIATION").unwrap_or_default()));
    let mut roll = |sides: usize| {
        let side = dice % sides;
        dice /= sides;
        side
    };
    let workers: Vec<_> = WORKERS[roll(WORKERS.len())].iter().cycle().take(spec.nodes).collect();
    let copies = format!("cluster.copies={}", COPIES[roll(COPIES.len())].min(spec.nodes));
    let shared = match spec.calm {
        false => TIMERS[roll(STRICT_TIMERS)].to_vec(),
        true => [TIMERS[roll(TIMERS.len())], &[&copies]].concat(),
    };
    // The test harness shows this only for a test that failed.
    println!("Unless the test sets them itself, the nodes have {workers:?} workers and {shared:?}.");

    let mut varied = Vec::new();
    for (node, workers) in workers.into_iter().enumerate() {
        for setting in shared.iter().chain([&format!("node.workers={workers}").as_str(), &EVEN_SHARES]) {
            varied.push((node, setting.parse()?));
        }
    }
    Ok(Spec { node_settings: [varied, spec.node_settings.clone()].concat(), ..spec.clone() })
}

/// FNV-1a. The standard library's hash may change with the compiler.
fn hash(text: &str) -> usize {
    let step = |hash: u32, byte: u8| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
    text.bytes().fold(0x811c_9dc5, step) as usize
}
