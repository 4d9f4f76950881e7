//! Since when each owner has been forwarding without a break. Only a shard that has had one may keep a flow beyond its timeout (rule 9).

use std::collections::HashMap;

use keel_cluster::Readiness;
use keel_state::{Member, ShardId};

use crate::parts::core::either;
use crate::scene::Scene;
use crate::{MILLISECOND, Nanos};

/// Half of the shortest outage, since the engine looks less often than the judge.
const SHORTEST_BREAK: Nanos = 500 * MILLISECOND;
/// Shorter gaps add up, from this length on, which is more than an idle worker sleeps. They are forgotten at half the engine's pace.
const SHORTEST_GAP: Nanos = 75 * MILLISECOND;
const SERVICE_FOR_GAP: Nanos = 8;

/// A time in which one owner has served one shard.
struct Stretch {
    began_at: Nanos,
    /// When it was last seen to, and how far clocks had jumped by then.
    seen_at: Nanos,
    jumped: Nanos,
    /// What the gaps before that came to.
    gaps: Nanos,
}

impl Stretch {
    fn is_broken(&self, scene: &Scene<'_>) -> bool {
        self.gaps_by_now(scene) >= SHORTEST_BREAK
    }

    fn gaps_by_now(&self, scene: &Scene<'_>) -> Nanos {
        match scene.now - self.seen_at + scene.timeline.jumped() - self.jumped {
            gap @ SHORTEST_GAP.. => self.gaps + gap,
            served => self.gaps.saturating_sub(served / SERVICE_FOR_GAP),
        }
    }
}

#[derive(Default)]
pub struct Service(HashMap<(ShardId, Member), Stretch>);

impl Service {
    /// Looks at the worker that has just run, whose node may have a way to the routers.
    pub fn watch(&mut self, scene: &Scene<'_>) {
        let process = scene.process_on(scene.member).expect("it has just run");
        if !scene.has_way_out || process.control.readiness() == Readiness::Withdrawn {
            return;
        }
        let now = scene.nodes[scene.member.node.index()].clock(scene.now);
        let copies =
            either!(&process.workers[scene.worker].core, it => Vec::from_iter(it.engine.liveness(now)));
        for copy in copies.iter().filter(|it| it.owns && it.committing && !it.retained_log_full) {
            let key = (copy.shard, scene.member);
            let (began_at, jumped) = (self.unbroken_since(copy.shard, scene), scene.timeline.jumped());
            let gaps =
                self.0.get(&key).filter(|it| !it.is_broken(scene)).map_or(0, |it| it.gaps_by_now(scene));
            self.0.insert(key, Stretch { began_at, seen_at: scene.now, jumped, gaps });
        }
    }

    /// When any owner was last seen to serve the shard.
    pub fn last_seen(&self, shard: ShardId) -> Nanos {
        self.0.iter().filter(|(key, _)| key.0 == shard).map(|(_, stretch)| stretch.seen_at).max().unwrap_or(0)
    }

    /// For the owner that has just run. A new one may not have been told that its forerunner served, so it begins afresh.
    pub fn unbroken_since(&self, shard: ShardId, scene: &Scene<'_>) -> Nanos {
        let stretch = self.0.get(&(shard, scene.member)).filter(|stretch| !stretch.is_broken(scene));
        stretch.map_or(scene.now, |stretch| stretch.began_at)
    }
}
