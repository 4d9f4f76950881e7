//! From a worker to the control thread.

use keel_cluster::PathReport;
use keel_state::Report;

use crate::wire::LinkFrame;

/// What a worker has to tell the control thread.
pub(in crate::node) enum News {
    Report(Report),
    Paths(PathReport),
    /// ARP or BFD that came to the worker's socket.
    Frame(LinkFrame),
    /// A packet came then from this next hop, whose BFD is down.
    Sender(keel_state::Time, usize),
}

/// Never waits, and returns false if there is no room.
pub(super) type Tell = Box<dyn FnMut(News) -> bool + Send>;
