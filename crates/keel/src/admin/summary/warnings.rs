//! What `keel status` warns of, each with its remedy.

use std::collections::BTreeSet;

use keel_state::{Entry, Member, ShardId, Standing};

use super::Answers;
use crate::admin::NodeStatus;
use crate::config::policy;

impl Answers<'_> {
    pub(super) fn warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        let mut warn = |applies: bool, warning: String| warnings.extend(applies.then_some(warning));
        let nodes = |test: &dyn Fn(&NodeStatus) -> bool| {
            let names =
                self.answers.iter().filter(|answer| test(answer)).map(|answer| answer.view.me.name.as_str());
            let mut names: Vec<_> = names.collect();
            names.sort_unstable();
            names.join(", ")
        };
        let shards = |test: &dyn Fn(ShardId, &Entry) -> bool| {
            (0..)
                .zip(&self.map)
                .filter(|(shard, entry)| entry.is_some_and(|entry| test(ShardId(*shard), entry)))
                .count()
        };

        for answer in self.answers {
            let shards: Vec<_> = answer.differing.iter().map(ShardId::to_string).collect();
            let (shards, node) = (shards.join(", "), &answer.view.me.name);
            warn(
                !shards.is_empty(),
                format!(
                    "the copies of shards {shards} on {node} differ from their owners'; run `keel verify`"
                ),
            );
        }
        let up = self.answers.len();
        warn(
            up < 3,
            format!(
                "{up} nodes answer; it takes 3 to go on forwarding after a failure, and 2 to forward at all"
            ),
        );
        let cut_off = nodes(&|answer| !answer.view.reaches_etcd);
        warn(
            !cut_off.is_empty(),
            format!(
                "etcd is out of reach of {cut_off}, so a failure now would stall shards; check `cluster.etcd`"
            ),
        );
        let ahead = nodes(&|answer| answer.view.etcd_is_behind);
        warn(
            !ahead.is_empty(),
            format!(
                "etcd holds an older map than {ahead}, or an older policy: it was restored or wiped, and a failure now may stall shards; run `keel restore-map`, which loses no flow"
            ),
        );
        let damage: BTreeSet<_> = self.answers.iter().flat_map(|answer| &answer.etcd_damage).collect();
        damage.into_iter().for_each(|warning| warn(true, warning.clone()));
        let newest = self.answers.iter().map(|answer| answer.policy).max();
        let outdated = nodes(&|answer| Some(answer.policy) < newest);
        warn(
            !outdated.is_empty(),
            format!(
                "the last `keel apply` has not reached {outdated}; see their logs, and whether they reach etcd"
            ),
        );
        // After a `keel apply` the files are expected to be out of date.
        let overruled = nodes(&|answer| answer.file_differs && answer.policy == policy::FOUNDING);
        warn(
            !overruled.is_empty(),
            format!(
                "the rules, timeouts or quotas in the files of {overruled} are ignored, since the cluster was created with others; run `keel apply` with the right file, or correct them and restart those nodes"
            ),
        );
        let cramped = nodes(&|answer| answer.room < answer.view.to_inherit);
        warn(
            !cramped.is_empty(),
            format!("one more failure would not fit in the memory of {cramped}; add memory or nodes"),
        );
        let zone =
            |holder: Member| self.members.iter().find(|node| node.member.node == holder.node)?.zone.as_ref();
        let together = shards(&|_, entry| {
            zone(entry.owner).is_some() && entry.backups.iter().all(|&it| zone(it) == zone(entry.owner))
        });
        warn(
            together > 0,
            format!(
                "{together} shards have every copy in one zone, and would be lost with it; bring up a node in another"
            ),
        );
        for answer in self.answers {
            if let Some(warning) = &answer.view.other_format {
                warn(true, format!("on {}, {warning}", answer.view.me.name));
            }
            if let Some(round) = answer.view.slow_round {
                let (node, millis) = (&answer.view.me.name, round.as_millis());
                warn(
                    true,
                    format!(
                        "a worker on {node} is slow, and took {millis} ms over one round; give it a CPU that nothing else uses, or run `keel drain {node}` if the other nodes have room"
                    ),
                );
            }
            let drops = answer
                .recent_drops
                .iter()
                .filter_map(|&(queue, drops)| queue.warning(&answer.view.me.name, drops));
            drops.for_each(|warning| warn(true, warning));
            for trouble in &answer.log_troubles {
                warn(true, format!("on {}, {trouble}", answer.view.me.name));
            }
        }
        self.path_warnings().into_iter().for_each(|warning| warn(true, warning));
        let unrouted = nodes(&|answer| answer.view.serving && !answer.view.routers_down.is_empty());
        warn(!unrouted.is_empty(), format!("BFD is down between a router and {unrouted}"));
        let resting = shards(&|shard, entry| {
            matches!(self.standing(shard, entry.owner), Some(Standing::Owner { resting: true, .. }))
        });
        warn(
            resting > 0,
            format!(
                "{resting} shards lost every copy of their flows, and stay closed until their ports have rested"
            ),
        );
        warnings
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admin::summary::tests::answer;
    use crate::admin::{NodeView, Summary};

    #[test]
    fn warns_when_one_more_failure_would_not_fit() {
        let warns = |room, to_inherit| {
            let view = NodeView { to_inherit, ..NodeView::among(0, 1) };
            let answer = NodeStatus { room, ..answer(view) };
            Summary::new(0, &[], &[answer]).warnings.iter().any(|warning| warning.contains("memory of n0"))
        };
        assert_eq!([warns(3, 4), warns(4, 4)], [true, false]);
    }
}
