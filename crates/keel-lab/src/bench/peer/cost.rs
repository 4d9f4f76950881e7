//! What the peer costs in the kernel, beyond its daemons' own time and memory.
//!
//! Forwarding belongs to no process. RPS confines it to CPUs that are reserved for it, and the peer is charged
//! with their time in soft interrupts. As for Keel, that includes carrying each packet to the generator's socket.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, hint, thread};

use anyhow::{Context, Result};
use nix::unistd::gettid;

use crate::system::{command, run};

/// On x86-64: `struct nf_conn`, and the block with its extensions for NAT, events and accounting.
const ENTRY_BYTES: u64 = 256 + 128;
/// A pointer in conntrack's hash table, and one in NAT's.
const BUCKET_BYTES: u64 = 16;
/// The unit of /proc/stat.
const TICK: Duration = Duration::from_millis(10);
/// Counting from the CPU's name.
const SOFTIRQ_COLUMN: usize = 7;

/// The memory of the kernel's tables.
pub fn table_bytes(entries: u64, buckets: u64) -> u64 {
    entries * ENTRY_BYTES + buckets * BUCKET_BYTES
}

/// The CPUs that forward.
///
/// The kernel measures soft interrupts by sampling at each tick, and stops the tick on an idle CPU. So until this
/// is dropped, a thread of the lowest priority keeps each CPU awake. It is not charged, and it spares the peer the
/// time that waking takes.
pub struct Forwarders {
    cpus: Vec<usize>,
    stop: Arc<AtomicBool>,
}

impl Forwarders {
    pub fn start(cpus: &[usize]) -> Result<Self> {
        let forwarders = Self { cpus: cpus.to_vec(), stop: Arc::default() };
        for &cpu in cpus {
            let (stop, (tell, told)) = (forwarders.stop.clone(), mpsc::channel());
            thread::Builder::new().name(format!("awake-{cpu}")).spawn(move || {
                let _ = tell.send(keel_io::pin(cpu).map(|()| gettid()));
                while !stop.load(Relaxed) {
                    hint::spin_loop();
                }
            })?;
            let id = told.recv()?.with_context(|| format!("cannot run a thread on CPU {cpu}"))?;
            run(command("chrt").args(["--idle", "--pid", "0", &id.to_string()]))?;
        }
        Ok(forwarders)
    }

    /// Since the machine started. `None` if no CPU is reserved: forwarding is then mixed up with the generator.
    pub fn time(&self) -> Option<Duration> {
        let stat = fs::read_to_string("/proc/stat").ok().filter(|_| !self.cpus.is_empty())?;
        let time = |cpu| {
            let line = stat.lines().find(|line| line.starts_with(&format!("cpu{cpu} ")))?;
            Some(TICK * line.split(' ').nth(SOFTIRQ_COLUMN)?.parse().ok()?)
        };
        self.cpus.iter().map(time).sum()
    }
}

impl Drop for Forwarders {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
    }
}
