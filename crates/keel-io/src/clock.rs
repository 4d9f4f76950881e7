//! The clocks that Keel reads.

use std::time::Duration;

use nix::time::{ClockId, clock_gettime};

/// Time since the machine started. Unlike `Instant`, it goes on while the machine is suspended.
pub fn uptime() -> Duration {
    clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has a boot clock").into()
}

/// For how long the calling thread has had a CPU.
pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("Linux has a clock for each thread").into()
}

/// The most by which the calendar may be wrong, or `None` if no service such as NTP has told the kernel that it is in step.
#[allow(unsafe_code)]
pub fn calendar_error() -> Option<Duration> {
    // SAFETY: `timex` is all integers. With no modes set, the call changes nothing, and only fills it in.
    let (state, clock) = unsafe {
        let mut clock: libc::timex = std::mem::zeroed();
        (libc::adjtimex(&raw mut clock), clock)
    };
    (libc::TIME_OK..libc::TIME_ERROR)
        .contains(&state)
        .then(|| Duration::from_micros(clock.maxerror.unsigned_abs()))
}
