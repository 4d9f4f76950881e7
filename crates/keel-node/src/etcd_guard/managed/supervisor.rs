//! Keeps an attendant beside a member. The service's main process is etcd, so no service manager would notice one that has died.

use std::ffi::CStr;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::process::{CommandExt, parent_id};
use std::path::Path;
use std::process::{self, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::prctl;
use nix::sys::signal::Signal;
use tracing::error;

const RESTART_AFTER: Duration = Duration::from_millis(500);

fn keel_etcd(config: &Path) -> Command {
    let mut keel = Command::new("/proc/self/exe");
    keel.arg0("keel").args(["etcd", &format!("--parent={}", process::id()), "--config"]).arg(config);
    keel
}

/// Starts it as a child of this process, which is about to become etcd. It holds the `listener`, so no call is refused while an
/// attendant starts.
pub fn start(listener: TcpListener, config: &Path) -> Result<()> {
    let started = keel_etcd(config).stdin(OwnedFd::from(listener)).spawn();
    started.map(drop).context("cannot start the member's attendant")
}

/// Names this process, and has it end with its `parent`.
pub fn belong_to(parent: u32, name: &CStr) -> Result<()> {
    prctl::set_pdeathsig(Signal::SIGKILL)?;
    prctl::set_name(name)?;
    ensure!(parent_id() == parent, "etcd has ended already");
    Ok(())
}

pub fn run(member: u32, config: &Path) -> ! {
    loop {
        match keel_etcd(config).arg(format!("--attend={member}")).status() {
            Ok(status) => error!("the member's attendant has ended with {status}, and is started again"),
            Err(error) => error!("cannot start the member's attendant: {error}"),
        }
        std::thread::sleep(RESTART_AFTER);
    }
}
