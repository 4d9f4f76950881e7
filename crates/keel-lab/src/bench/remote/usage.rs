//! What a slice's machine uses. The slice passes on each reading at once, so that they outlast the machine.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use keel_load::Nanos;
use keel_load::net::{Generator, Progress};
use serde::{Deserialize, Serialize};

use crate::bench::options::Remote;
use crate::bench::watch::usage;
use crate::cluster::{etcd, node_name};

/// The unit of `/proc/stat`.
const TICK: Duration = Duration::from_millis(10);

/// One reading. CPU times, and what was sent, are totals so far.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// By the generator's clock.
    pub at: Nanos,
    /// Of the node and its member of etcd, across restarts.
    pub node_cpu: Duration,
    pub resident_bytes: u64,
    pub generator_cpu: Duration,
    /// Of everything on the machine. What the node and the generator leave of it is mostly the network's.
    pub machine_cpu: Duration,
    /// By the interface that has the machine's address.
    pub bytes_sent: u64,
    pub packets_sent: u64,
    pub progress: Progress,
}

/// Takes the readings.
pub struct Meter {
    /// They have the ids of the node's processes.
    pid_files: Vec<PathBuf>,
    cpu_by_pid: BTreeMap<u32, Duration>,
    interface: Option<String>,
}

impl Meter {
    pub fn new(remote: &Remote) -> Self {
        let endings = [".pid", "-etcd.pid"].into_iter().take(if remote.part < etcd::MEMBERS { 2 } else { 1 });
        let file = |ending| Some(remote.configs.as_ref()?.join(node_name(remote.part) + ending));
        let mut addresses = keel_io::host_addresses().into_iter().flatten();
        Self {
            pid_files: endings.filter(|_| remote.slices).filter_map(file).collect(),
            cpu_by_pid: BTreeMap::new(),
            interface: addresses
                .find(|&(_, address)| address == remote.parts()[remote.part])
                .map(|(name, _)| name),
        }
    }

    /// Fails if a process cannot be found, since the run would then seem to cost less than it does.
    pub fn check(&self) -> Result<()> {
        for file in &self.pid_files {
            ensure!(
                pid_in(file).and_then(usage).is_some(),
                "{} does not have the id of a running process; scripts/bench-machines writes it",
                file.display()
            );
        }
        Ok(())
    }

    pub fn read(&mut self, generator: &Generator) -> Usage {
        let (at, mut resident_bytes) = (generator.now(), 0);
        for pid in self.pid_files.iter().filter_map(pid_in) {
            let Some((cpu, bytes)) = usage(pid) else { continue };
            self.cpu_by_pid.insert(pid, cpu);
            resident_bytes += bytes;
        }
        let [bytes_sent, packets_sent] = self.interface.as_deref().and_then(sent_by).unwrap_or_default();
        Usage {
            at,
            node_cpu: self.cpu_by_pid.values().sum(),
            resident_bytes,
            generator_cpu: usage(std::process::id()).unwrap_or_default().0,
            machine_cpu: machine_cpu().unwrap_or_default(),
            bytes_sent,
            packets_sent,
            progress: generator.progress(),
        }
    }
}

fn pid_in(file: &PathBuf) -> Option<u32> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}

/// Bytes and packets.
fn sent_by(interface: &str) -> Option<[u64; 2]> {
    const FIELDS_OF_RECEIVING: usize = 8;
    let text = fs::read_to_string("/proc/thread-self/net/dev").ok()?;
    let counts =
        text.lines().find_map(|line| line.trim_start().strip_prefix(interface)?.strip_prefix(':'))?;
    let mut counts =
        counts.split_whitespace().skip(FIELDS_OF_RECEIVING).filter_map(|count| count.parse().ok());
    Some([counts.next()?, counts.next()?])
}

/// All but the idle time, which the kernel measures exactly. It only samples the rest, and misses threads that wake often.
fn machine_cpu() -> Option<Duration> {
    let (text, since_boot) = (fs::read_to_string("/proc/stat").ok()?, keel_io::uptime());
    let busy = |line: &str| {
        let idle_and_waiting =
            line.split_whitespace().skip(4).take(2).filter_map(|ticks| ticks.parse::<u32>().ok());
        since_boot.saturating_sub(idle_and_waiting.map(|ticks| TICK * ticks).sum())
    };
    Some(text.lines().filter(|line| line.starts_with("cpu") && !line.starts_with("cpu ")).map(busy).sum())
}

/// One of the totals as it was `at` a moment, taken to grow evenly from each reading to the next.
pub fn total_at(readings: &[Usage], at: Nanos, total: fn(&Usage) -> f64) -> f64 {
    let (earlier, later) = readings.split_at(readings.partition_point(|reading| reading.at <= at));
    match (earlier.last(), later.first()) {
        (Some(from), Some(to)) => {
            total(from) + (total(to) - total(from)) * (at - from.at) as f64 / (to.at - from.at) as f64
        }
        (from, to) => from.or(to).map_or(0.0, total),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpu_time_grows_evenly_between_readings_and_not_beyond_them() {
        let reading = |at, seconds| Usage { at, node_cpu: Duration::from_secs(seconds), ..Usage::default() };
        let readings = [reading(10, 2), reading(20, 6)];
        let found = [0, 10, 15, 20, 99].map(|at| total_at(&readings, at, |it| it.node_cpu.as_secs_f64()));
        assert_eq!(found, [2.0, 2.0, 4.0, 6.0, 6.0]);
    }
}
