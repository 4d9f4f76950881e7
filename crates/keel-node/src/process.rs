//! The process's clocks, user, threads and signals.

use std::time::SystemTime;

use anyhow::{Context, Result};
use nix::unistd::{Uid, User};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Milliseconds since 1970.
pub fn calendar_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// This machine's.
pub(crate) fn host_name() -> String {
    std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default().trim().to_owned()
}

/// Who runs this command, as `alice@noc1`, or under sudo `alice as root@noc1`. Nothing proves it.
pub(crate) fn user_name() -> String {
    if let Some(user) = crate::caller::with(|it| it.user.clone()) {
        return user;
    }
    let uid = Uid::current();
    let user = User::from_uid(uid).ok().flatten().map_or(format!("uid {uid}"), |user| user.name);
    let caller = std::env::var("SUDO_USER").map_or(String::new(), |caller| format!("{caller} as "));
    format!("{caller}{user}@{}", host_name())
}

/// Starts a thread that nobody waits for.
pub fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> Result<()> {
    std::thread::Builder::new().name(name.to_owned()).spawn(run).map(drop).context("cannot start a thread")
}

/// Runs `work`, and the tasks that it spawns, on this thread.
pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(work);
    // Dropping it would wait for its blocking threads, which a disk may hold up for good.
    runtime.shutdown_background();
    outcome
}

/// SIGTERM and SIGINT.
pub struct StopSignals([Signal; 2]);

impl StopSignals {
    /// From here on, those signals no longer end the process.
    pub fn catch() -> Result<Self> {
        Ok(Self([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]))
    }

    /// Waits for either.
    pub async fn next(&mut self) {
        let [terminate, interrupt] = &mut self.0;
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}
