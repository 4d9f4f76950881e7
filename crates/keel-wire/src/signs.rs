//! Whether a router goes on forwarding in one family though its BFD or its BGP is down (rule 9).
//!
//! BFD also falls silent when only its daemon has crashed, and an operator may turn it off (RFC 5882, 3.2). No flow loses a packet then.

use std::time::Duration;

use keel_state::{SHORTEST_OUTAGE, Time};

/// Packets that come this soon after BFD went down may have been on their way.
const STRAGGLING: Duration = Duration::from_millis(100);
/// For how long a node tells its peers of a packet.
const TOLD_FOR: Duration = Duration::from_millis(100);
/// A router may have failed once it has sent nothing for this long. With the last, it is under the grace that expiry gives a flow.
const DOUBTED_AFTER: Duration = Duration::from_millis(150);

/// What a node makes of a router, from the worst to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    /// BFD has failed, and packets have stopped too.
    Lost,
    /// It is not lost, but sends nothing at the moment, and nothing else would show a failure soon.
    Quiet,
    Forwarding,
}

/// What has come from a router since either went down.
#[derive(Default)]
pub(super) struct Signs {
    down_at: Time,
    /// Its last packet to this node, and to any.
    own_at: Option<Time>,
    any_at: Option<Time>,
    pub is_turned_off: bool,
}

impl Signs {
    pub fn begin(&mut self, now: Time) {
        (self.down_at, self.own_at, self.any_at) = (now, None, None);
    }

    pub fn note_packet(&mut self, at: Time, came_here: bool) {
        if at >= self.down_at + STRAGGLING {
            self.any_at = self.any_at.max(Some(at));
            self.own_at = self.own_at.max(came_here.then_some(at));
        }
    }

    /// Whether peers should hear of them. Routers spread flows by a hash, so few flows may all go to one node.
    pub fn are_news(&self, now: Time) -> bool {
        self.own_at.is_some_and(|at| now.since(at) < TOLD_FOR)
    }

    pub fn has_sent_lately(&self, now: Time) -> bool {
        self.any_at.is_some_and(|at| now.since(at) < SHORTEST_OUTAGE)
    }

    /// For a router that this node's own frames reach. One that has turned BFD off may be idle, unless it `drops_echoes` that it used to forward.
    pub fn standing(&self, now: Time, drops_echoes: bool) -> Standing {
        if self.any_at.is_some_and(|at| now.since(at) < DOUBTED_AFTER) {
            Standing::Forwarding
        } else if self.is_turned_off && !drops_echoes || self.has_sent_lately(now) {
            Standing::Quiet
        } else {
            Standing::Lost
        }
    }
}
