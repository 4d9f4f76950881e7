use std::collections::BTreeSet;

use keel_state::testing::{first_entry, next_entry};
use keel_state::{Epoch, Report};

use super::*;
use crate::admin::{NodeView, Stall};

/// The answer of a node that has no shard and no trouble.
pub(in crate::admin) fn answer(view: NodeView) -> NodeStatus {
    NodeStatus {
        rejudged: 0,
        view,
        memory: Default::default(),
        lacks: Vec::new(),
        room: 0,
        policy: 0,
        file: Default::default(),
        etcd_damage: BTreeSet::new(),
        etcd_members: BTreeMap::new(),
        etcd_alarms: BTreeSet::new(),
        warnings: BTreeSet::new(),
        notes: Vec::new(),
        etcd_members_out: Default::default(),
        function: Default::default(),
        differing: Vec::new(),
        shards: Vec::new(),
        fills: Vec::new(),
        counters: BTreeMap::new(),
        recent_drops: Vec::new(),
        rest: None,
    }
}

/// n0 has taken the shard from n2, which is to drain, and n1 is its new backup.
#[test]
fn neither_a_kept_copy_nor_a_recovering_owner_is_a_backup() {
    let entry = next_entry(&first_entry(&[2, 1]), &[0, 1]);
    let standings = [Standing::Recovering { awaited: 0b110 }, Standing::Filling, Standing::Kept];
    let answer_of = |(n, standing)| {
        let report = Report { shard: ShardId(0), epoch: entry.epoch, standing };
        let shards = vec![ShardCopy { report, flows: 7, log_epoch: Epoch(1), retained_bytes: 0 }];
        NodeStatus { shards, ..answer(NodeView { map: vec![Some(entry.clone())], ..NodeView::among(n, 3) }) }
    };
    let mut answers: Vec<_> = standings.into_iter().enumerate().map(answer_of).collect();
    answers[2].view.me.duty = Duty::Drain;
    let summary = Summary::new(1, &answers[0].view.members, &answers);

    let line = |node: &NodeSummary| (node.state, node.shards_owned, node.shards_backed_up, node.shards_kept);
    let lines: Vec<_> = summary.nodes.iter().map(line).collect();
    assert_eq!(lines, [("serving", 1, 0, 0), ("serving", 0, 1, 0), ("draining", 0, 0, 1)]);
    assert_eq!((&summary.map[0].kept[..], summary.shards_unprotected), (&["n2".to_owned()][..], 1));
}

/// n2 is cut off, and has not heard that n0 has taken its shard.
#[test]
fn a_replaced_owner_adds_nothing_to_the_figures_of_the_shards() {
    let old = first_entry(&[2, 0]);
    let figures = |newest: &Entry| {
        let answers = [(0, newest), (2, &old)].map(|(n, entry)| {
            let mut answer = answer(NodeView { map: vec![Some(entry.clone())], ..NodeView::among(n, 3) });
            if entry.owner == answer.view.me.member {
                answer.view.misplaced = usize::from(n == 2);
                answer.function.records_to_convert = 5;
                answer.function.pools = [(String::new(), PoolUse { blocks: 9, ..PoolUse::default() })].into();
            }
            answer
        });
        let summary = Summary::new(1, &answers[0].view.members, &answers);
        (summary.shards_moving, summary.records_to_convert, summary.pools[""].blocks)
    };
    assert_eq!(figures(&old), (1, 5, 9));
    assert_eq!(figures(&next_entry(&old, &[0, 1])), (0, 5, 9));
}

#[test]
fn with_three_copies_two_complete_ones_do_not_protect_a_shard() {
    let summary = |holders: &[usize], third| {
        let entry = first_entry(holders);
        let owner = Standing::Owner {
            complete_backups: 1,
            caught_up_kept: 0,
            has_enlisted: false,
            is_resized: false,
            drained: false,
            resting: false,
        };
        let answer_of = |(n, standing)| {
            let report = Report { shard: ShardId(0), epoch: entry.epoch, standing };
            let shards = vec![ShardCopy { report, flows: 7, log_epoch: Epoch(1), retained_bytes: 0 }];
            let view = NodeView { map: vec![Some(entry.clone())], copies: 3, ..NodeView::among(n, 3) };
            NodeStatus { shards, ..answer(view) }
        };
        let answers: Vec<_> =
            [owner, Standing::Complete, third].into_iter().enumerate().map(answer_of).collect();
        let summary = Summary::new(1, &answers[0].view.members, &answers);
        (
            summary.shards_unprotected,
            summary.warnings.iter().any(|warning| warning.contains("`cluster.copies`")),
        )
    };
    assert_eq!(summary(&[0, 1, 2], Standing::Complete), (0, false));
    assert_eq!(summary(&[0, 1, 2], Standing::Filling), (1, false));
    assert_eq!(summary(&[0, 1], Standing::Bystander), (1, true));
}

#[test]
fn a_cluster_without_routers_is_in_an_outage_only_if_it_has_been_in_service() {
    let awaits = |cause, packets_in, losses| {
        let map = vec![Some(Entry { losses, ..first_entry(&[0, 1]) })];
        let counters = BTreeMap::from([("packets_in".to_owned(), packets_in)]);
        let view = |n| NodeView { map: map.clone(), ..NodeView::among(n, 2) };
        let answers = [0, 1].map(|n| NodeStatus { counters: counters.clone(), ..answer(view(n)) });
        let (why, nodes, waits_for, shards) = Default::default();
        let stalls =
            Stalls { shards_stalled: 1, stalls: vec![Stall { cause, why, nodes, waits_for, shards }] };
        ClusterStatus { stalls, summary: Summary::new(1, &answers[0].view.members, &answers) }
            .awaits_first_router()
    };
    assert!(awaits("not_routed", 0, 0) && awaits("no_router", 0, 0));
    assert!(!awaits("not_routed", 1, 0) && !awaits("not_routed", 0, 1) && !awaits("owner_lost", 0, 0));
}

#[test]
fn a_node_that_does_not_answer_is_named_unless_it_was_drained_or_stopped() {
    let answers = [0, 1, 2].map(|n| answer(NodeView::among(n, 4)));
    for duty in [Duty::Serve, Duty::Drain, Duty::Leave] {
        let mut members = answers[0].view.members.clone();
        members[3].duty = duty;
        let warnings = Summary::new(1, &members, &answers).warnings;
        assert_eq!(
            warnings.iter().any(|it| it.contains("no answer from n3;")),
            duty == Duty::Serve,
            "{warnings:?}"
        );
    }
}

#[test]
fn checksums_that_a_router_leaves_unfinished_are_warned_of() {
    let is_warned = |damaged, opened| {
        let counters = [("drop_malformed_tcp_checksum", damaged), ("flows_opened", opened)];
        let counters = counters.map(|(name, count)| (name.to_owned(), count)).into();
        let answers = [NodeStatus { counters, ..answer(NodeView::among(0, 3)) }];
        Summary::new(0, &answers[0].view.members, &answers).warnings.iter().any(|it| it.contains("tx off"))
    };
    assert_eq!([is_warned(6, 2), is_warned(1, 0), is_warned(5000, 1_000_000)], [true, false, false]);
}
