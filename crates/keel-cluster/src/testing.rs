//! For tests that run a [`Control`] without workers.

use keel_state::Time;

use crate::{Control, PathCounts, PathReport, Received, Sent};

/// Reports, as the one worker of its node, that a probe has come from the one worker of every peer.
pub fn prove_paths(control: &mut Control, now: Time) {
    let (sent, received) =
        (Sent::default(), Received { datagrams: 1, expected: 1, probe: 1, ..Received::default() });
    let path = |peer| PathCounts { peer, peer_worker: 0, sent, received };
    let paths = control.members().iter().map(|node| path(node.member)).collect();
    control.handle_path_report(now, &PathReport { read_up_to: now, paths, ..PathReport::default() });
}
