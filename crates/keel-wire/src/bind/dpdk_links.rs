//! Watches the links of the node's DPDK devices.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use keel_dpdk::Port;

use super::link_faults::{self, Fault};

/// A node that starts waits this long for its links. A card's may take longer, and is then used once it is up.
const PATIENCE: Duration = Duration::from_secs(5);
const TRY_AGAIN: Duration = Duration::from_millis(5);
const LOOK_AGAIN: Duration = Duration::from_millis(500);

/// Gives the links a moment to come up, and then starts a thread that logs each change.
pub(super) fn watch(ports: Vec<Arc<Port>>) -> Result<()> {
    let start = Instant::now();
    while !ports.iter().all(|port| port.is_up()) && start.elapsed() < PATIENCE {
        std::thread::sleep(TRY_AGAIN);
    }
    let watch = move || loop {
        for device in ports.iter().flat_map(|port| port.devices()) {
            link_faults::note(device.name(), (!device.is_up()).then_some(Fault::Down));
        }
        std::thread::sleep(LOOK_AGAIN);
    };
    std::thread::Builder::new()
        .name("dpdk-links".into())
        .spawn::<_, ()>(watch)
        .map(drop)
        .context("cannot start a thread")
}
