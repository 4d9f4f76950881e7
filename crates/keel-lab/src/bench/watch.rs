//! Watches the subject through a run: its health, and what it costs.

use std::collections::BTreeMap;
use std::fs;
use std::io::{IsTerminal, Write};
use std::time::Duration;

use anyhow::Result;
use keel_load::net::Generator;
use keel_load::{Nanos, SECOND, Scenario};
use nix::time::{ClockId, clock_getcpuclockid, clock_gettime};
use nix::unistd::Pid;

use super::subject::Subject;
use crate::system::wait;

const EVERY: Duration = Duration::from_millis(200);

/// One look at the subject. Totals count from the start of the run, across restarts.
#[derive(Clone, Debug, Default)]
pub struct Sample {
    /// When the look began, and when it ended.
    pub asked_at: Nanos,
    pub at: Nanos,
    /// Time outside any process is charged to the node that leads, since that is the one that forwards.
    pub cpu_by_node: Vec<Duration>,
    pub resident_bytes: u64,
    /// `None` if the subject does not say.
    pub unprotected: Option<f64>,
    pub failovers: usize,
    pub layout: u64,
    pub counters: BTreeMap<String, u64>,
    /// By node and reason.
    pub drops: BTreeMap<(usize, String), u64>,
}

impl Sample {
    /// Of all the nodes together.
    pub fn cpu(&self) -> Duration {
        self.cpu_by_node.iter().sum()
    }
}

/// Samples until the generator is done.
pub fn watch(scenario: &Scenario, subject: &dyn Subject, generator: &Generator) -> Result<Vec<Sample>> {
    let (mut samples, mut total) = (Vec::new(), Sample::default());
    let (mut cpu_seen, mut counts_seen) = (BTreeMap::new(), BTreeMap::new());
    let (mut line, mut kernel_seen) = (ProgressLine::default(), Duration::ZERO);
    while !generator.is_done() {
        (total.asked_at, total.resident_bytes) = (generator.now(), 0);
        if let Some((kernel_cpu, kernel_bytes)) = subject.kernel_usage() {
            let processes = subject.processes();
            total.cpu_by_node.resize(processes.len(), Duration::ZERO);
            let in_kernel = kernel_cpu.saturating_sub(std::mem::replace(&mut kernel_seen, kernel_cpu));
            if !in_kernel.is_zero() {
                total.cpu_by_node[subject.leader()?] += in_kernel;
            }
            total.resident_bytes += kernel_bytes;
            for (node, pids) in processes.into_iter().enumerate() {
                for pid in pids {
                    let Some((cpu, resident_bytes)) = usage(pid) else { continue };
                    total.cpu_by_node[node] +=
                        cpu.saturating_sub(cpu_seen.insert(pid, cpu).unwrap_or_default());
                    total.resident_bytes += resident_bytes;
                }
            }
        }
        if let Some(health) = subject.health() {
            (total.unprotected, total.layout) = (Some(health.unprotected), health.layout);
            total.failovers = total.failovers.max(health.failovers);
            for (node, counters) in health.counters.into_iter().enumerate() {
                for (name, count) in counters.into_iter().filter(|(_, count)| *count > 0) {
                    // A count that went down belongs to a node that restarted.
                    let before =
                        counts_seen.insert((node, name.clone()), count).filter(|before| *before <= count);
                    let gained = count - before.unwrap_or(0);
                    if let Some(reason) = name.strip_prefix("drop_") {
                        *total.drops.entry((node, reason.to_owned())).or_default() += gained;
                    }
                    *total.counters.entry(name).or_default() += gained;
                }
            }
        }
        total.at = generator.now();
        line.show(scenario, generator, &total);
        samples.push(total.clone());
        wait::sleep(EVERY.saturating_sub(Duration::from_nanos(total.at - total.asked_at)))?;
    }
    line.end();
    Ok(samples)
}

/// A process's CPU time, in the kernel too, and its resident memory.
pub(super) fn usage(pid: u32) -> Option<(Duration, u64)> {
    let clock: ClockId = clock_getcpuclockid(Pid::from_raw(pid as i32)).ok()?;
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kibibytes = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:")?.trim().strip_suffix(" kB")?.parse::<u64>().ok())?;
    Some((clock_gettime(clock).ok()?.into(), kibibytes * 1024))
}

#[derive(Default)]
struct ProgressLine {
    at: Nanos,
    delivered: u64,
}

impl ProgressLine {
    /// Rewrites one line on a terminal, and adds one now and then to a file.
    fn show(&mut self, scenario: &Scenario, generator: &Generator, sample: &Sample) {
        let terminal = std::io::stderr().is_terminal();
        if sample.at < self.at + if terminal { SECOND } else { 10 * SECOND } {
            return;
        }
        let progress = generator.progress();
        let rate = (progress.delivered - self.delivered) as f64 * 1e3 / (sample.at - self.at) as f64;
        (self.at, self.delivered) = (sample.at, progress.delivered);
        let seconds =
            |from: Nanos, to: Nanos| format!("{}/{} s", (sample.at - from) / SECOND, (to - from) / SECOND);
        let stage = match sample.at {
            now if now < scenario.start() => format!("warm-up {}", seconds(0, scenario.start())),
            now if now < scenario.end() => format!("running {}", seconds(scenario.start(), scenario.end())),
            _ => "sweeping".to_owned(),
        };
        let unprotected =
            sample.unprotected.map_or(String::new(), |share| format!(", {:.0}% unprotected", 100.0 * share));
        let line = format!(
            "{stage}: {rate:.2} M packets/s, {} flows, {} packets lost{unprotected}",
            progress.live_flows, progress.lost
        );
        let _ = if terminal {
            write!(std::io::stderr(), "\r\x1b[K{line}")
        } else {
            writeln!(std::io::stderr(), "{line}")
        };
    }

    fn end(&self) {
        if std::io::stderr().is_terminal() {
            eprint!("\r\x1b[K");
        }
    }
}
