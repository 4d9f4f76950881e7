//! Gives each test's lab its own workers, copies and timers, so that the suite does not only try the defaults.
//!
//! The choice follows from the test's name, so a failure repeats. `KEEL_VARIATION=anything` makes another for every test.

use std::{env, thread};

use anyhow::{Context, Result};
use keel_lab::Spec;

/// The nodes take turns among the numbers of one row.
const WORKERS: [&[usize]; 5] = [&[1], &[2], &[1, 2, 3], &[3, 1, 2], &[2, 4, 1]];
const COPIES: [usize; 3] = [2, 2, 3];
/// No timeout is shorter than its default, since a busy machine would then cause failovers, and no hold comes near
/// [`QUIET`](super::QUIET).
const TIMERS: [&[&str]; 4] = [
    &[],
    &["cluster.heartbeat_ms=5", "cluster.hold_ms=150", "node.round_us=200"],
    &["cluster.heartbeat_ms=20", "cluster.failure_timeout_ms=70", "cluster.hold_ms=300"],
    &["cluster.failure_timeout_ms=120", "wire.bfd_interval_ms=25", "wire.bfd_multiplier=3"],
];

/// The modules whose tests hold Keel to its promises through faults. Longer timers or a third copy would make those
/// easier to keep, so only their workers vary.
const FAULT_TESTS: [&str; 10] = [
    "etcd_down",
    "etcd_gone_back",
    "fail_closed",
    "forged_tcp",
    "lost_shards",
    "node_faults",
    "partitions",
    "three_copies",
    "upkeep",
    "workload_faults",
];

/// `spec` with this test's variation beneath its own settings.
pub fn vary(spec: &Spec) -> Result<Spec> {
    let test = thread::current().name().context("start the lab on the test's own thread")?.to_owned();
    let is_fault_test = test.split("::").next().is_some_and(|module| FAULT_TESTS.contains(&module));
    let mut dice = hash(&(test + &env::var("KEEL_VARIATION").unwrap_or_default()));
    let mut roll = |sides: usize| {
        let side = dice % sides;
        dice /= sides;
        side
    };
    let workers: Vec<_> = WORKERS[roll(WORKERS.len())].iter().cycle().take(spec.nodes).collect();
    let copies = format!("cluster.copies={}", COPIES[roll(COPIES.len())].min(spec.nodes));
    let shared = if is_fault_test { Vec::new() } else { [TIMERS[roll(TIMERS.len())], &[&copies]].concat() };
    // The test harness shows this only for a test that failed.
    println!("Unless the test sets them itself, the nodes have {workers:?} workers and {shared:?}.");

    let mut varied = Vec::new();
    for (node, workers) in workers.into_iter().enumerate() {
        for setting in shared.iter().chain([&format!("node.workers={workers}").as_str()]) {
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
