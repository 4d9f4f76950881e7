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

/// The devices whose drivers have refused XDP for the sake of a setting, each with its error.
static GENERIC: Mutex<BTreeMap<String, String>> = Mutex::new(BTreeMap::new());

fn faults() -> MutexGuard<'static, BTreeMap<String, Fault>> {
    static FAULTS: Mutex<BTreeMap<String, Fault>> = Mutex::new(BTreeMap::new());
    FAULTS.lock().expect("nothing panics under this lock")
}

/// One for each of this process's devices that is of no use, or is needlessly slow. It takes a lock, and so is not for the control thread.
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
    let slow = |(device, error)| {
        format!(
            "the driver of {node}'s {device} refuses XDP ({error}), so the kernel runs it, which is much slower; lower its \
             MTU, turn LRO off, or see `dmesg` for the reason, and restart {node}"
        )
    };
    let generic = GENERIC.lock().expect("nothing panics under this lock").clone();
    faults().iter().map(warning).chain(generic.into_iter().map(slow)).collect()
}

/// Notes with which error a device's driver has refused XDP, if it has and that can be mended.
pub(super) fn note_refusal(device: &str, error: Option<String>) {
    let mut generic = GENERIC.lock().expect("nothing panics under this lock");
    generic.remove(device);
    generic.extend(error.map(|error| (device.to_owned(), error)));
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
