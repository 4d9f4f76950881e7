//! The faults whose time flows have got back (rule 9), as each node tells them and as `keel events` joins them.

use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use keel_state::{FaultKind, ShardId};
use serde::{Deserialize, Serialize};

/// Shards see the end of one fault within this time of each other.
const SAME_FAULT: SignedDuration = SignedDuration::from_secs(1);

/// One shard's account of a fault.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CreditSeen {
    /// The shard, which the node owned then.
    pub shard: ShardId,
    /// Which of its flows the fault may have hit.
    pub kind: FaultKind,
    /// How long ago it ended.
    pub ago: Duration,
    /// For how long it lasted.
    pub lost: Duration,
}

/// One fault, as the whole cluster made up for it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Credited {
    /// Which flows it may have hit.
    pub kind: FaultKind,
    /// For the first shard, on the calendar of whoever asked.
    pub ended: Timestamp,
    /// For the last.
    pub last_ended: Timestamp,
    /// The longest that any shard took it to have lasted.
    pub lost_ms: u64,
    /// Whose flows got the time back, in order.
    pub shards: Vec<ShardId>,
}

impl Credited {
    /// From the nodes' answers, which came `now`. The oldest comes first.
    pub(crate) fn gather(now: Timestamp, mut seen: Vec<CreditSeen>) -> Vec<Self> {
        seen.sort_by_key(|it| std::cmp::Reverse(it.ago));
        let mut all: Vec<Self> = Vec::new();
        for CreditSeen { shard, kind, ago, lost } in seen {
            let (ended, lost_ms) = (now.checked_sub(ago).unwrap_or(now), lost.as_millis() as u64);
            let mut recent =
                all.iter_mut().rev().take_while(|it| ended.duration_since(it.ended) < SAME_FAULT);
            match recent.find(|it| it.kind == kind && !it.shards.contains(&shard)) {
                Some(same) => {
                    (same.last_ended, same.lost_ms) = (ended, same.lost_ms.max(lost_ms));
                    same.shards.push(shard);
                }
                None => all.push(Self { kind, ended, last_ended: ended, lost_ms, shards: vec![shard] }),
            }
        }
        all.iter_mut().for_each(|it| it.shards.sort_unstable());
        all
    }
}
