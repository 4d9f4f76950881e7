//! Waiting on conditions. Every wait has a limit and ends on Ctrl-C, so that the lab gets taken down.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// Far longer than anything should take, so that reaching it means "never" even on a crowded machine.
pub const PATIENCE: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// An error from a condition that can no longer come true. It ends the wait at once.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Hopeless(pub String);

/// From now on Ctrl-C, SIGTERM and SIGHUP fail the next wait instead of ending the process.
pub fn catch_interrupts() -> Result<()> {
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, Arc::clone(&INTERRUPTED))?;
    }
    Ok(())
}

/// Fails if the process has been asked to stop.
pub fn check_interrupt() -> Result<()> {
    ensure!(!INTERRUPTED.load(Ordering::Relaxed), Hopeless("interrupted".into()));
    Ok(())
}

/// Tries `attempt` until it succeeds. After [`PATIENCE`], its last error says what was still amiss.
pub fn until<T>(what: &str, attempt: impl FnMut() -> Result<T>) -> Result<T> {
    until_within(PATIENCE, what, attempt)
}

/// Like [`until`], with a limit of one's own.
pub fn until_within<T>(limit: Duration, what: &str, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        check_interrupt()?;
        match attempt() {
            Ok(value) => return Ok(value),
            Err(error) if error.is::<Hopeless>() => return Err(error),
            Err(error) if start.elapsed() > limit => {
                return Err(error.context(format!("waited {} s for {what}", limit.as_secs())));
            }
            Err(_) => thread::sleep(POLL_INTERVAL),
        }
    }
}

/// Lets time pass.
pub fn sleep(duration: Duration) -> Result<()> {
    let end = Instant::now() + duration;
    while let Some(left) = end.checked_duration_since(Instant::now()) {
        check_interrupt()?;
        thread::sleep(left.min(POLL_INTERVAL));
    }
    Ok(())
}
