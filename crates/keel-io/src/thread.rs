//! Where and how urgently the calling thread runs.
#![allow(unsafe_code)]

use std::io;

use nix::sched::{CpuSet, sched_setaffinity};
use nix::unistd::Pid;

use crate::sys::checked;

/// Keeps the calling thread on one CPU.
pub fn pin(cpu: usize) -> io::Result<()> {
    let mut cpus = CpuSet::new();
    cpus.set(cpu)?;
    Ok(sched_setaffinity(Pid::from_raw(0), &cpus)?)
}

/// Lets the calling thread run ahead of all ordinary ones. This needs `CAP_SYS_NICE`.
pub fn hurry() -> io::Result<()> {
    hurry_with(10)
}

/// The same, at a real-time priority from 1 to 99.
pub fn hurry_with(priority: i32) -> io::Result<()> {
    let priority = libc::sched_param { sched_priority: priority };
    // SAFETY: the call only reads `priority`, which outlives it.
    checked(unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK, &priority) })
        .map(drop)
}
