//! What is wrong with the node's cards, for `keel status`. BFD does not notice when a bond loses a member.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use tracing::{info, warn};

#[derive(Clone, PartialEq)]
pub(super) enum Fault {
    Down,
    /// It joined a bond after the node had started, and so has no sockets.
    Unknown,
    /// It has been made again, and cannot have sockets for this reason.
    Unusable(String),
}

fn faults() -> MutexGuard<'static, BTreeMap<String, Fault>> {
    static FAULTS: Mutex<BTreeMap<String, Fault>> = Mutex::new(BTreeMap::new());
    FAULTS.lock().expect("nothing panics under this lock")
}

/// One for each of this process's devices that is of no use. It takes a lock, and so is not for the control thread.
pub fn link_warnings(node: &str) -> Vec<String> {
    let warning = |(device, fault): (&String, &Fault)| match fault {
        Fault::Down => {
            format!("the link of {node}'s {device} is down; check its cable and the switch's port")
        }
        Fault::Unknown => format!(
            "{device} has joined a bond since {node} started, and its packets are lost; restart {node}"
        ),
        Fault::Unusable(why) => format!("{node}'s {device} has been made again, and cannot be used: {why}"),
    };
    faults().iter().map(warning).collect()
}

/// Logs it if it is news.
pub(super) fn note(device: &str, fault: Option<Fault>) {
    let before = match &fault {
        Some(fault) => faults().insert(device.to_owned(), fault.clone()),
        None => faults().remove(device),
    };
    match fault {
        _ if fault == before => {}
        Some(Fault::Down) => warn!("the link of {device} is down"),
        Some(Fault::Unknown) => {
            warn!("{device} has joined a bond, and its packets are lost until the node restarts")
        }
        Some(Fault::Unusable(why)) => warn!("{device} has been made again, and cannot be used: {why}"),
        None if before == Some(Fault::Unknown) => info!("{device} has left the bond again"),
        None => info!("the link of {device} is up"),
    }
}
