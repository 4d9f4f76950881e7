//! The one clock that Keel reads.

use std::time::Duration;

use nix::time::{ClockId, clock_gettime};

/// Time since the machine started. Unlike `Instant`, it goes on while the machine is suspended.
pub fn uptime() -> Duration {
    clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has a boot clock").into()
}
