//! The kernel's limits that all namespaces share, and so have to be raised for the whole machine.

use std::fs::{self, File};

use anyhow::{Context, Result};

use super::NODES;
use crate::system::{command, run};

const ENTRIES: &str = "/proc/sys/net/netfilter/nf_conntrack_max";
const BUCKETS: &str = "/proc/sys/net/netfilter/nf_conntrack_buckets";
const BACKLOG: &str = "/proc/sys/net/core/netdev_max_backlog";
/// Packets that may wait for one CPU. The default of 1000 is gone in a stall of a few milliseconds.
const BACKLOG_PACKETS: u64 = 16_384;

/// Dropping this puts the limits back.
pub struct Limits {
    /// What the pair needs of the hash table.
    pub buckets: u64,
    before: Vec<(&'static str, u64)>,
    /// Two runs at once would each put back the other's values.
    _lock: File,
}

impl Limits {
    /// Makes room for `flows` on each node. No limit is lowered.
    pub fn raise(flows: u64) -> Result<Self> {
        // The files appear with the kernel's module, which this loads.
        run(command("conntrack").arg("--stats"))?;
        let lock = File::open(ENTRIES).with_context(|| format!("cannot open {ENTRIES}"))?;
        lock.try_lock().context("another run of the peer is using the kernel's one table; wait for it")?;
        let mut limits = Self { buckets: NODES as u64 * flows, before: Vec::new(), _lock: lock };
        for (path, needed) in [(ENTRIES, flows), (BUCKETS, limits.buckets), (BACKLOG, BACKLOG_PACKETS)] {
            let before =
                fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?.trim().parse()?;
            if before < needed {
                write(path, needed)?;
                limits.before.push((path, before));
            }
        }
        Ok(limits)
    }
}

impl Drop for Limits {
    fn drop(&mut self) {
        for &(path, before) in &self.before {
            if let Err(error) = write(path, before) {
                eprintln!("cannot clean up: {error:#}");
            }
        }
    }
}

fn write(path: &str, value: u64) -> Result<()> {
    fs::write(path, value.to_string()).with_context(|| format!("cannot set {path} to {value}"))
}
