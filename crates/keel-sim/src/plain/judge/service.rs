//! Since when each shard has had no outage and no cut. Only after one may it keep a flow beyond its timeout (rule 9).

use std::collections::{BTreeMap, HashMap};

use keel_cluster::Readiness;
use keel_state::{Epoch, FaultKind, Member, ShardId, Side};

use crate::parts::core::either;
use crate::scene::Scene;
use crate::silences::was_hindered;
use crate::{MILLISECOND, Nanos, SECOND};

const SHORTEST_OUTAGE: Nanos = SECOND;
/// Shorter breaks add up, and are forgotten a little more slowly than the manual says.
const SERVICE_FOR_BREAK: Nanos = 5;
/// So long without a round is a break too.
const LONGEST_ROUND: Nanos = 100 * MILLISECOND;
/// The judge looks at a shard after every step, and the engine only in its turn. That may be so much earlier,
const TURN: Nanos = 10 * MILLISECOND;
/// or so much later if the worker falls asleep.
const IDLE_TURN: Nanos = 50 * MILLISECOND;
/// Backups are told four times a second that their shard serves, and one such message may be lost with no fault.
const UNTOLD: Nanos = 600 * MILLISECOND;

/// A time in which a shard has had no outage.
#[derive(Clone, Copy)]
struct Stretch {
    began_at: Nanos,
    /// Who was last seen to serve it and when, and how far clocks had jumped by then.
    owner: Member,
    seen_at: Nanos,
    jumped: Nanos,
    /// What the breaks before that came to.
    breaks: Nanos,
    /// Whether they may have come to an outage, or may have fallen short of one.
    is_in_doubt: bool,
    /// Whether it has since been seen not to serve.
    is_interrupted: bool,
    /// By side: until when a fault may have kept packets from any of its owners. For the inside, any break or failover counts.
    cut_until: [Nanos; 2],
}

/// By shard, and by each epoch in which it has served.
#[derive(Default)]
pub struct Service(HashMap<ShardId, BTreeMap<Epoch, Stretch>>);

impl Service {
    /// Looks at the worker that has just run.
    pub fn watch(&mut self, scene: &Scene<'_>) {
        let process = scene.process_on(scene.member).expect("it has just run");
        let is_routed = scene.has_way_out && process.control.readiness() != Readiness::Withdrawn;
        let now = scene.nodes[scene.member.node.index()].clock(scene.now);
        let copies =
            either!(&process.workers[scene.worker].core, it => Vec::from_iter(it.engine.liveness(now)));
        let credited: Vec<_> = either!(&process.workers[scene.worker].core, it => {
            let latest = it.engine.credits().rev().take_while(|(at, ..)| now.since(*at).as_nanos() < TURN.into());
            latest.filter(|(.., credit)| credit.kind == FaultKind::Stop).map(|(_, shard, _)| shard).collect()
        });
        for copy in copies.iter().filter(|it| it.owns) {
            let (epoch, stretch) = (scene.adopted[&copy.shard].epoch, self.up_to_now(copy.shard, scene));
            let stretches = self.0.entry(copy.shard).or_default();
            if is_routed && copy.committing && !copy.retained_log_full {
                // Breaks that may have come to an outage have done so if the owner has just made up for one. They then add to no other.
                let is_over = stretch.is_in_doubt && credited.contains(&copy.shard);
                let settled = Stretch { breaks: 0, is_in_doubt: false, ..stretch };
                stretches.insert(epoch, if is_over { settled } else { stretch });
            } else if let Some((_, last)) = stretches.range_mut(..=epoch).next_back() {
                (last.is_interrupted, last.cut_until) = (true, stretch.cut_until);
            }
        }
    }

    /// When any owner was last seen to serve the shard.
    pub fn last_seen(&self, shard: ShardId) -> Nanos {
        self.0.get(&shard).into_iter().flat_map(BTreeMap::values).map(|it| it.seen_at).max().unwrap_or(0)
    }

    /// For the owner that has just run, and packets `from` one side.
    pub fn unbroken_since(&self, shard: ShardId, from: Side, scene: &Scene<'_>) -> Nanos {
        let stretch = self.up_to_now(shard, scene);
        stretch.began_at.max(stretch.cut_until[from as usize])
    }

    /// The shard's stretch if the owner that has just run serves it now.
    fn up_to_now(&self, shard: ShardId, scene: &Scene<'_>) -> Stretch {
        let process = scene.process_on(scene.member).expect("it has just run");
        let fresh = Stretch {
            began_at: scene.now,
            owner: scene.member,
            seen_at: scene.now,
            jumped: scene.timeline.jumped(),
            breaks: 0,
            is_in_doubt: false,
            is_interrupted: false,
            cut_until: [process.parted_until.max(process.troubled_until), process.parted_until],
        };
        let epoch = scene.adopted[&shard].epoch;
        let Some((&then, last)) = self.0.get(&shard).and_then(|it| it.range(..=epoch).next_back()) else {
            return fresh;
        };
        let mut cut_until = [0, 1].map(|side| fresh.cut_until[side].max(last.cut_until[side]));
        let gap = scene.now - last.seen_at + fresh.jumped - last.jumped;
        let breaks = if then < epoch && scene.timeline.is_deposed(shard, last.owner, then) {
            last.breaks + takeover_from(last, scene)
        } else if last.is_interrupted {
            last.breaks + TURN + gap + IDLE_TURN
        } else if TURN + gap > LONGEST_ROUND {
            last.breaks + TURN + gap
        } else {
            last.breaks.saturating_sub(gap / SERVICE_FOR_BREAK)
        };
        if breaks > last.breaks {
            cut_until[Side::Inside as usize] = scene.now;
        }
        match breaks < SHORTEST_OUTAGE {
            true => Stretch {
                began_at: last.began_at,
                breaks,
                is_in_doubt: last.is_in_doubt && breaks > 0,
                cut_until,
                ..fresh
            },
            false if gap >= TURN + SHORTEST_OUTAGE + IDLE_TURN => Stretch { cut_until, ..fresh },
            // The sum is the most that they can have come to. If they fell short of an outage, the next break adds to them.
            false => Stretch { breaks: SHORTEST_OUTAGE - 1, is_in_doubt: true, cut_until, ..fresh },
        }
    }
}

/// The longest that a new owner may take the break to have been. After a pause or a jump, it cannot trust the shard's clock.
fn takeover_from(last: &Stretch, scene: &Scene<'_>) -> Nanos {
    let mut others = scene.nodes.iter().enumerate().filter(|&(node, _)| node != last.owner.node.index());
    if scene.timeline.jumped() > 0 || others.any(|(_, node)| was_hindered(node, scene.now)) {
        return SHORTEST_OUTAGE;
    }
    let deaf_since = scene.timeline.silences.deaf_since(scene.now, scene.member.node.index());
    scene.now - last.seen_at.min(deaf_since.unwrap_or(Nanos::MAX)) + UNTOLD
}
