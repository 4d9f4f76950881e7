//! Where and how urgently the calling thread runs.
#![allow(unsafe_code)]

use std::io;
use std::time::{Duration, Instant};

use nix::sched::{CpuSet, sched_setaffinity};
use nix::unistd::Pid;

/// Keeps the calling thread on one CPU.
pub fn pin(cpu: usize) -> io::Result<()> {
    let mut cpus = CpuSet::new();
    cpus.set(cpu)?;
    Ok(sched_setaffinity(Pid::from_raw(0), &cpus)?)
}

/// Lets the calling thread run ahead of all ordinary ones. This needs `CAP_SYS_NICE`.
pub fn hurry() -> io::Result<()> {
    let priority = libc::sched_param { sched_priority: 10 };
    // SAFETY: the call only reads `priority`, which outlives it.
    let result =
        unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK, &priority) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// How long the core takes over some thousands of instructions that do nothing. That is half a microsecond, or
/// nearly twice as long while its other hardware thread is busy.
pub fn probe_core() -> Duration {
    let start = Instant::now();
    for _ in 0..200 {
        // SAFETY: these instructions touch no register and no memory.
        unsafe { std::arch::asm!(".rept 30", "nop", ".endr", options(nomem, nostack, preserves_flags)) };
    }
    start.elapsed()
}
