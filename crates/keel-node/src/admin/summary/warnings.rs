//! What `keel status` warns of, each with its remedy.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use keel_cluster::{Domain, Duty, Strain};
use keel_state::{Entry, Event, Member, ShardId, Standing};

use super::Answers;
use crate::admin::{Absence, Detail, NodeStatus, NodeView};
use crate::config::shard_limit::MOST_COPIES_ON_NODE;

/// So many damaged ones show nothing.
const STRAY_PACKETS: u64 = 3;

impl Answers<'_> {
    pub(super) fn warnings(&self, detail: Detail) -> Vec<String> {
        let mut warnings = Vec::new();
        let mut warn = |applies: bool, warning: String| warnings.extend(applies.then_some(warning));
        let nodes = |test: &dyn Fn(&NodeStatus) -> bool| {
            let names =
                self.answers.iter().filter(|answer| test(answer)).map(|answer| answer.view.me.name.as_str());
            detail.sorted_list(names)
        };
        let shards = |test: &dyn Fn(ShardId, &Entry) -> bool| {
            (0..)
                .zip(&self.map)
                .filter(|(shard, entry)| entry.is_some_and(|entry| test(ShardId(*shard), entry)))
                .count()
        };

        self.differing_copies(detail).into_iter().for_each(|warning| warn(true, warning));
        let refusing =
            nodes(&|answer| answer.counters.get(<&str>::from(Event::TransactionsRefused)) > Some(&0));
        warn(
            !refusing.is_empty(),
            format!(
                "transactions were refused on {refusing}, which is a bug, and some flows may not open or end; report it (docs/operate/runbook.md)"
            ),
        );
        let up = self.answers.len();
        warn(
            up < 3,
            format!(
                "{up} nodes answer; it takes 3 to go on forwarding after a failure, and 2 to forward at all"
            ),
        );
        let has_answered = |name: &str| self.answers.iter().any(|answer| answer.view.me.name == name);
        let on_duty = self.members.iter().filter(|node| node.duty == Duty::Serve && !node.gone);
        let silent =
            detail.sorted_list(on_duty.map(|node| node.name.as_str()).filter(|name| !has_answered(name)));
        warn(
            !silent.is_empty(),
            format!(
                "there is no answer from {silent}; start each, or mend its links, or `keel forget` it if it will not be back"
            ),
        );
        let cut_off = nodes(&|answer| !answer.view.reaches_etcd);
        warn(
            !cut_off.is_empty(),
            format!(
                "etcd is out of reach of {cut_off}, so a failure now would stall shards; check `cluster.etcd`"
            ),
        );
        self.etcd_members_out(detail).into_iter().for_each(|warning| warn(true, warning));
        let ahead = nodes(&|answer| answer.view.etcd_is_behind);
        warn(
            !ahead.is_empty(),
            format!(
                "etcd holds an older map than {ahead}, or an older policy: it was restored or wiped, and a failure now may stall shards; run `keel restore-map`, which loses no flow"
            ),
        );
        let damage: BTreeSet<_> = self
            .answers
            .iter()
            .flat_map(|it| it.etcd_alarms.iter().chain(&it.etcd_damage).chain(&it.warnings))
            .collect();
        damage.into_iter().for_each(|warning| warn(true, warning.clone()));
        let outdated = detail.sorted_list(self.lacking_policy());
        warn(
            !outdated.is_empty(),
            format!(
                "the last `keel apply` has not reached {outdated}, whose shards open no flow until it has; see their logs, and whether they reach etcd. If no node has that policy, run `keel apply` again"
            ),
        );
        self.limit_warnings().into_iter().for_each(|warning| warn(true, warning));
        let cramped = nodes(&|answer| answer.room < answer.view.to_inherit);
        warn(
            !cramped.is_empty(),
            format!("one more failure would not fit in the memory of {cramped}; add memory or nodes"),
        );
        self.strain().into_iter().for_each(|warning| warn(true, warning));
        let crowded =
            nodes(&|answer| shards(&|_, entry| entry.is_holder(answer.view.me.member)) > MOST_COPIES_ON_NODE);
        warn(
            !crowded.is_empty(),
            format!(
                "{crowded} hold over {MOST_COPIES_ON_NODE} shards each, of the {} in `cluster.shards`, and a takeover of so many may take over 300 ms; bring up or undrain more nodes",
                self.map.len()
            ),
        );
        let copies = self.copies();
        let short = shards(&|_, entry| entry.holders().count() < copies);
        warn(
            short > 0,
            format!(
                "{short} shards are on fewer nodes than the {copies} of `cluster.copies`, and would be lost with those; bring up another node, or mend its links"
            ),
        );
        let zone =
            |holder: Member| self.members.iter().find(|node| node.member.node == holder.node)?.zone.as_ref();
        let together = shards(&|_, entry| {
            zone(entry.owner).is_some() && entry.backups.iter().all(|&it| zone(it) == zone(entry.owner))
        });
        warn(
            together > 0,
            format!(
                "{together} shards have every copy in one zone, and would be lost with it; bring up or undrain a node in another, or mend its links"
            ),
        );
        let overloaded = nodes(&|answer| answer.view.overloaded);
        warn(
            !overloaded.is_empty(),
            format!(
                "new flows are being refused because of overload on {overloaded}; add workers or nodes, or filter the flood"
            ),
        );
        let slow = slow_workers(self.answers.iter().map(|answer| &answer.view), detail);
        let of_nodes = [self.own_words(detail), slow, self.kernel_drops(detail)];
        of_nodes.into_iter().flatten().for_each(|warning| warn(true, warning));
        self.path_warnings(detail).into_iter().for_each(|warning| warn(true, warning));
        let count = |name| self.answers.iter().filter_map(|it| it.counters.get(name)).sum::<u64>();
        warn(
            count("drop_malformed_tcp_checksum") > count("flows_opened").max(STRAY_PACKETS),
            "more TCP packets have had a bad checksum than flows have opened, as when a router on veth leaves checksums unfinished; run \
             `ethtool -K INTERFACE tx off` there"
                .to_owned(),
        );
        for (family, is_ipv4) in [("IPv4", true), ("IPv6", false)] {
            let unrouted = nodes(&|answer| {
                answer.view.serving && answer.view.routers_down.iter().any(|it| it.is_ipv4() == is_ipv4)
            });
            warn(!unrouted.is_empty(), format!("BFD is down between a router and {unrouted}, over {family}"));
        }
        super::timers::timer_warnings(self.answers).for_each(|warning| warn(true, warning));
        let resting = shards(&|shard, entry| {
            matches!(self.standing(shard, entry.owner), Some(Standing::Owner { resting: true, .. }))
        });
        warn(
            resting > 0,
            format!(
                "{resting} shards lost every copy of their flows, and stay closed until their ports have rested"
            ),
        );
        // Every edit brings these, and SNMP shows only the first warning.
        let contents = self.answers.first().map_or("", |answer| &answer.file.policy_words);
        let overruled = nodes(&|answer| answer.file.differs);
        warn(
            !overruled.is_empty(),
            format!(
                "the {contents} in the files of {overruled} are ignored, since the cluster has others, but a new cluster would take them; replace each with what `keel policy show` prints there, or run `keel apply` if it is the file that is right"
            ),
        );
        let unplaced = nodes(&|answer| answer.file.is_placed_otherwise);
        warn(
            !unplaced.is_empty(),
            format!(
                "the files of {unplaced} have the cluster's policy but not its placement, so a new cluster from them would have other shards for the same addresses; replace each with what `keel policy show` prints there"
            ),
        );
        warnings
    }

    /// A node that is cut off knows too little, so it goes by the one that hears the most others.
    fn strain(&self) -> Option<String> {
        let heard = |view: &&NodeView| view.health.values().filter(|health| health.in_contact()).count();
        let strain = self.answers.iter().map(|answer| &answer.view).max_by_key(heard)?.strain.as_ref();
        let Strain { without, packets, capacity } = strain.filter(|it| it.packets > it.capacity)?;
        let without = match without {
            Domain::Node(name) => name.clone(),
            Domain::Zone(name) => format!("zone {name}"),
        };
        Some(format!(
            "without {without}, the rest could not carry the load: it is {packets} packets/s, and their `node.worker_capacity` comes to {capacity}; add nodes or workers, or correct that setting"
        ))
    }

    /// A node with no TCP can neither fetch the policy nor be asked, so for one that is silent its peers speak.
    fn lacking_policy(&self) -> Vec<&str> {
        let newest = self.newest_policy();
        let by_peers: BTreeSet<_> =
            self.answers.iter().flat_map(|it| &it.view.peers_lacking_policy).collect();
        let silent = self.members.iter().filter(|node| {
            by_peers.contains(&node.member.node) && self.answers.iter().all(|it| it.view.me.name != node.name)
        });
        let asked = self.answers.iter().filter(|answer| answer.policy < newest).map(|answer| &answer.view.me);
        asked.chain(silent).map(|node| node.name.as_str()).collect()
    }

    fn etcd_members_out(&self, detail: Detail) -> Vec<String> {
        let mut by_member = BTreeMap::<_, Vec<_>>::new();
        for NodeStatus { view, etcd_members_out, .. } in self.answers {
            // A node that reaches no member has a warning of its own.
            let out = etcd_members_out.iter().filter(|(_, why)| view.reaches_etcd || **why == Absence::Stray);
            out.for_each(|member| by_member.entry(member).or_default().push(view.me.name.as_str()));
        }
        let warning = |((url, why), nodes): ((_, &Absence), _)| match why {
            Absence::Silent => format!(
                "the member of etcd at {url} does not answer {}, so one more failure may stall shards; start its server or its service, whose log says what it waits for (docs/operate/etcd-recovery.md)",
                detail.sorted_list(nodes)
            ),
            Absence::Stray => format!(
                "the member of etcd at {url} belongs to another etcd than the others, and is ignored; stop it, and start it through `keel guard-etcd`, which makes it join them (docs/operate/etcd-recovery.md)"
            ),
        };
        by_member.into_iter().map(warning).collect()
    }

    fn differing_copies(&self, detail: Detail) -> Vec<String> {
        let backups: Vec<_> = self.answers.iter().filter(|answer| !answer.differing.is_empty()).collect();
        if detail.folds(backups.len()) {
            let shards: Vec<_> = backups.iter().flat_map(|answer| &answer.differing).collect();
            let owner = |shard: &&ShardId| Some(self.name((*self.map.get(shard.index())?)?.owner));
            let owners: Vec<_> = shards.iter().filter_map(owner).collect();
            return vec![format!(
                "the copies of {} shards on {} differ from their owners' on {}; run `keel verify`",
                shards.len(),
                detail.sorted_list(backups.iter().map(|answer| answer.view.me.name.as_str())),
                detail.sorted_list(owners.iter().map(String::as_str))
            )];
        }
        let warning = |answer: &NodeStatus| {
            let shards: Vec<_> = answer.differing.iter().map(ShardId::to_string).collect();
            let (shards, node) = (shards.join(", "), &answer.view.me.name);
            format!("the copies of shards {shards} on {node} differ from their owners'; run `keel verify`")
        };
        backups.into_iter().map(warning).collect()
    }

    /// What nodes have put into words themselves. Those that say the same share a warning.
    fn own_words(&self, detail: Detail) -> Vec<String> {
        let mut by_words = BTreeMap::<_, Vec<_>>::new();
        for NodeStatus { view, function, .. } in self.answers {
            for words in function.troubles.iter().chain(&view.router_warnings) {
                by_words.entry(words).or_default().push(view.me.name.as_str());
            }
        }
        let warning = |(words, nodes)| format!("on {}, {words}", detail.sorted_list(nodes));
        by_words.into_iter().map(warning).collect()
    }

    fn kernel_drops(&self, detail: Detail) -> Vec<String> {
        let mut all = Vec::new();
        for NodeStatus { view, recent_drops, .. } in self.answers {
            all.extend(recent_drops.iter().map(|&(queue, drops)| (queue, Reverse(drops), &*view.me.name)));
        }
        all.sort_unstable();
        let of_one_queue = all.chunk_by(|one, next| one.0 == next.0).flat_map(|nodes| {
            let warnings =
                nodes.iter().map(|&(queue, drops, node)| Some((node, queue.warning(node, drops.0)?)));
            detail.fold(warnings.flatten().collect())
        });
        of_one_queue.collect()
    }
}

pub(super) fn slow_workers<'a>(views: impl Iterator<Item = &'a NodeView>, detail: Detail) -> Vec<String> {
    let mut slow: Vec<_> = views.filter_map(|view| Some((&*view.me.name, view.slow_round?))).collect();
    slow.sort_by_key(|&(_, round)| Reverse(round));
    let warning = |(node, round): (_, std::time::Duration)| {
        let millis = round.as_millis();
        let warning = format!(
            "a worker on {node} is slow, and took {millis} ms over one round; give it a CPU that nothing else uses, or run `keel drain {node}` if the other nodes have room"
        );
        (node, warning)
    };
    detail.fold(slow.into_iter().map(warning).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admin::summary::tests::answer;
    use crate::admin::{ClusterStatus, Evidence, Summary};

    #[test]
    fn a_slow_worker_is_named_once_whether_or_not_its_node_gives_a_full_status() {
        let slow_round = Some(std::time::Duration::from_secs(1));
        let views = [NodeView::among(0, 2), NodeView { slow_round, ..NodeView::among(1, 2) }];
        let evidence = views.clone().map(|view| {
            let (copies, shards) = Default::default();
            Evidence { view, copies, shards, bfd_up: [true; 2], router_answers: [true; 2], is_steered: false }
        });
        let answers = views.map(answer);
        for answered in [1, 2] {
            let summary = Summary::new(0, &answers[0].view.members, &answers[..answered]);
            let Summary { warnings, warnings_in_full, .. } = ClusterStatus::new(&evidence, summary).summary;
            for warnings in [warnings, warnings_in_full] {
                assert_eq!(
                    warnings.iter().filter(|it| it.contains("on n1 is slow")).count(),
                    1,
                    "{warnings:?}"
                );
            }
        }
    }

    #[test]
    fn warns_when_one_more_failure_would_not_fit() {
        let warns = |room, to_inherit| {
            let view = NodeView { to_inherit, ..NodeView::among(0, 1) };
            let answer = NodeStatus { room, ..answer(view) };
            Summary::new(0, &[], &[answer]).warnings.iter().any(|warning| warning.contains("memory of n0"))
        };
        assert_eq!([warns(3, 4), warns(4, 4)], [true, false]);
    }

    #[test]
    fn warns_when_a_node_has_come_to_hold_more_shards_than_can_be_taken_over_in_time() {
        let warns = |shards| {
            let map = vec![Some(keel_state::testing::first_entry(&[0, 1])); shards];
            let answer = answer(NodeView { map, ..NodeView::among(0, 2) });
            Summary::new(shards, &[], &[answer]).warnings.iter().any(|it| it.contains("`cluster.shards`"))
        };
        assert_eq!([warns(256), warns(257)], [false, true]);
    }

    #[test]
    fn a_node_that_lacks_the_policy_is_named_even_if_it_cannot_be_asked() {
        // n1's last heartbeat is older than its own answer.
        let peers_lacking_policy = [1, 3].map(keel_state::NodeId).into();
        let views = [NodeView { peers_lacking_policy, ..NodeView::among(0, 4) }, NodeView::among(1, 4)];
        let answers = views.map(|view| NodeStatus { policy: 2, ..answer(view) });
        let warnings = Summary::new(0, &answers[0].view.members, &answers).warnings;
        assert!(warnings.iter().any(|it| it.contains("has not reached n3, whose")), "{warnings:?}");
    }
}
