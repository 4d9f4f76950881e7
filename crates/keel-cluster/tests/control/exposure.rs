//! A shard has as many holders as copies, in more than one zone, whenever the nodes in reach allow it.

use std::time::Duration;

use keel_cluster::{Duty, Health, Registration, Routers};
use keel_state::testing::{first_entry, member, next_entry};
use keel_state::{Cause, Cut, Entry, Epoch, NodeId, Report, ShardId, Standing};

use crate::cluster::{Cluster, registration};

/// Enough for a probation of several seconds.
const STALLS: usize = 4;

fn entries(cluster: &Cluster) -> impl Iterator<Item = &Entry> {
    cluster.map.iter().flatten()
}

/// Even nodes are in one zone, and odd ones in the other.
fn spans_zones(entry: &Entry) -> bool {
    entry.backups.iter().any(|backup| backup.node.0 % 2 != entry.owner.node.0 % 2)
}

fn cut_off(cluster: &mut Cluster, node: usize) {
    cluster.broken = (0..node).map(|other| [other, node]).collect();
    cluster.run(300);
    assert!(entries(cluster).all(|entry| !entry.is_holder(member(node))));
}

fn put(cluster: &mut Cluster, entry: Entry) {
    cluster.nodes.iter_mut().for_each(|node| node.handle_entry(cluster.now, ShardId(0), &entry));
    cluster.map[0] = Some(entry);
}

#[test]
fn a_third_holder_that_stalls_keeps_its_copy_and_returns_without_a_probation() {
    let mut cluster = Cluster::new(3, 3, 12);
    for stall in 0..STALLS {
        cut_off(&mut cluster, 2);
        assert!(entries(&cluster).all(|entry| entry.lists(member(2))), "let go in stall {stall}");
        cluster.broken.clear();
        cluster.run(200);
        assert!(entries(&cluster).all(|entry| entry.backups.len() == 2), "short after stall {stall}");
    }
}

/// The others reach etcd, but only the owner may add a backup.
#[test]
fn an_owner_without_etcd_has_a_peer_write_that_its_shard_is_covered() {
    // The third of three copies, and the only node of the second zone.
    for (copies, zones, away) in [(3, None, 2), (2, Some(2), 1)] {
        let mut cluster = Cluster::in_zones(3, copies, 12, zones);
        cluster.broken = (0..3).filter(|&other| other != away).map(|other| [other, away]).collect();
        cluster.run(300);
        assert!(entries(&cluster).all(|entry| !entry.is_holder(member(away))));
        assert!(entries(&cluster).any(|entry| entry.owner == member(0)));
        cluster.writers = Some(vec![1, 2]);
        cluster.nodes[0].set_reaches_store(false);
        cluster.broken.clear();
        cluster.run(1000);
        assert!(entries(&cluster).all(|entry| entry.is_holder(member(away))), "exposed with {copies} copies");
    }
}

/// The first twenty shards are safe but misplaced, and their moves are never written.
#[test]
fn planned_moves_of_an_owner_without_etcd_keep_no_shard_in_one_zone() {
    let mut cluster = Cluster::in_zones(6, 2, 24, Some(2));
    cluster.run(3000);
    cluster.writers = Some((1..6).collect());
    cluster.nodes[0].set_reaches_store(false);
    for shard in (0..24).map(ShardId) {
        let entry = Entry { epoch: Epoch(100), ..first_entry(&[0, if shard.0 < 20 { 1 } else { 2 }]) };
        cluster.nodes.iter_mut().for_each(|node| node.handle_entry(cluster.now, shard, &entry));
        cluster.map[shard.index()] = Some(entry);
    }
    cluster.run(2000);
    assert!(entries(&cluster).all(spans_zones), "a shard is still in one zone");
    let settled = cluster.map.clone();
    cluster.run(2000);
    assert!(cluster.map == settled, "the map churns");
}

#[test]
fn a_third_holder_that_has_ended_is_let_go() {
    let mut cluster = Cluster::new(3, 3, 12);
    cut_off(&mut cluster, 2);
    cluster.register(&Registration { gone: true, ..registration(2) });
    cluster.run(100);
    assert!(entries(&cluster).all(|entry| entry.past.is_empty()));
}

#[test]
fn a_third_node_need_only_hear_the_owner() {
    let mut cluster = Cluster::new(3, 3, 1);
    cluster.broken = vec![[1, 2]];
    put(&mut cluster, Entry { epoch: Epoch(100), ..first_entry(&[0, 1, 2]) });
    cluster.run(300);
    put(&mut cluster, Entry { epoch: Epoch(200), ..first_entry(&[0, 1]) });
    cluster.run(100);
    assert!(entries(&cluster).all(|entry| entry.backups.len() == 2));
}

#[test]
fn with_one_link_of_three_cut_the_node_between_owns_every_shard_and_both_ends_hold_it() {
    for (link, between) in [([0, 1], 2), ([0, 2], 1), ([1, 2], 0)] {
        let mut cluster = Cluster::new(3, 3, 12);
        cluster.broken = vec![link];
        cluster.run(1000);
        assert!(entries(&cluster).all(|entry| entry.owner == member(between) && entry.backups.len() == 2));
    }
}

#[test]
fn a_zone_that_stalls_keeps_its_copies_and_returns_without_a_probation() {
    let mut cluster = Cluster::in_zones(3, 2, 12, Some(2));
    for stall in 0..STALLS {
        cluster.broken = vec![[0, 1], [1, 2]];
        cluster.mute = Some(1);
        cluster.run(300);
        assert!(entries(&cluster).all(|entry| !spans_zones(entry)));
        assert!(entries(&cluster).all(|entry| entry.lists(member(1))), "let go in stall {stall}");
        cluster.broken.clear();
        cluster.run(400);
        assert!(entries(&cluster).all(spans_zones), "in one zone after stall {stall}");
    }
}

/// Three such nodes could not found the cluster, but a failure cannot be refused.
#[test]
#[should_panic = "too many to take over in time"]
fn open_bug_a_node_that_is_left_alone_in_its_zone_holds_no_more_shards_than_the_limit() {
    let mut cluster = Cluster::in_zones(4, 2, 300, Some(2));
    cluster.dead = vec![3];
    cluster.run(5000);
    let held = entries(&cluster).filter(|entry| entry.is_holder(member(1))).count();
    assert!(held <= 256, "{held} are too many to take over in time");
}

#[test]
fn a_zone_that_loses_its_routers_keeps_its_copies() {
    for (nodes, copies) in [(4, 2), (6, 3)] {
        let mut cluster = Cluster::in_zones(nodes, copies, 24, Some(2));
        cluster.nodes.iter_mut().skip(1).step_by(2).for_each(|node| node.set_routers(Routers::Lost));
        for _ in 0..3000 {
            cluster.run(1);
            assert!(entries(&cluster).all(spans_zones));
        }
        assert!(entries(&cluster).all(|entry| entry.owner.node.0 % 2 == 0));
        assert!(cluster.nodes.iter().all(|node| node.misplaced(cluster.now) == 0));
    }
}

#[test]
fn a_failover_knows_the_zone_of_a_node_that_the_placement_does_not_know_yet() {
    let mut cluster = Cluster::in_zones(2, 2, 4, Some(2));
    cluster.placement_is_slow = true;
    cluster.add_node();
    cluster.add_node();
    cluster.run(2000);
    cluster.register(&Registration { gone: true, ..cluster.registration(1) });
    cluster.run(100);
    assert!(entries(&cluster).all(|entry| entry.owner == member(0) && entry.backups == [member(3)]));
}

/// A planned move had added node 2, so two holders are left and none is missing.
#[test]
fn a_failover_during_a_move_does_not_leave_every_copy_in_one_zone() {
    let mut cluster = Cluster::in_zones(4, 2, 1, Some(2));
    cluster.register(&Registration { gone: true, ..cluster.registration(1) });
    put(&mut cluster, Entry { epoch: Epoch(100), ..first_entry(&[0, 1, 2]) });
    for _ in 0..1000 {
        cluster.run(1);
        assert!(entries(&cluster).all(spans_zones));
    }
    assert!(entries(&cluster).all(|entry| !entry.lists(member(1))));
}

#[test]
fn a_drain_moves_copies_within_their_zone_even_to_a_node_on_probation() {
    let mut cluster = Cluster::in_zones(4, 2, 12, Some(2));
    for _ in 0..STALLS {
        cut_off(&mut cluster, 3);
        cluster.broken.clear();
        cluster.run(100);
    }
    cluster.register(&cluster.registration(1).with_duty(Duty::Drain));
    for _ in 0..1000 {
        cluster.run(1);
        assert!(entries(&cluster).all(spans_zones));
    }
    assert_eq!(cluster.nodes[0].health(NodeId(3)), Some(Health::Returning));
    assert!(entries(&cluster).all(|entry| !entry.lists(member(1))));
}

/// The copies that are kept for a zone that is down must not hold up the rest.
#[test]
fn a_node_drains_while_the_other_zone_is_down() {
    let mut cluster = Cluster::in_zones(5, 2, 12, Some(2));
    cluster.register(&Registration { gone: true, ..cluster.registration(3) });
    cluster.run(2000);
    (cluster.broken, cluster.mute) = (vec![[0, 1], [1, 2], [1, 4]], Some(1));
    cluster.run(300);
    cluster.register(&cluster.registration(0).with_duty(Duty::Drain));
    cluster.run(2000);
    assert!(cluster.nodes[0].is_drained());
}

/// Its copies were not awaited when it failed, since it was to give them up.
#[test]
fn a_node_drains_while_the_other_zone_is_down_that_failed_in_a_drain_since_called_off() {
    let mut cluster = Cluster::in_zones(5, 2, 12, Some(2));
    cluster.register(&Registration { gone: true, ..cluster.registration(3) });
    cluster.run(2000);
    (cluster.broken, cluster.mute) = (vec![[0, 1], [1, 2], [1, 4]], Some(1));
    cluster.run(300);
    let entry = cluster.map[0].clone().unwrap();
    let drained = entry.backups[0].node.index();
    put(&mut cluster, Entry { epoch: entry.epoch.next(), awaits_kept: false, ..entry });
    cluster.register(&cluster.registration(drained).with_duty(Duty::Drain));
    cluster.run(2000);
    assert!(cluster.nodes[drained].is_drained());
}

/// Kept copies never catch up here, as under load they may not in their first moments.
#[test]
fn a_zone_that_returns_is_not_robbed_of_its_copies_while_they_catch_up() {
    let mut cluster = Cluster::in_zones(3, 2, 12, Some(2));
    (cluster.broken, cluster.mute) = (vec![[0, 1], [1, 2]], Some(1));
    cluster.run(300);
    cluster.broken.clear();
    for millis in 0..400 {
        cluster.run(1);
        assert!(entries(&cluster).all(|entry| entry.lists(member(1))), "let go {millis} ms after its return");
    }
    assert!(entries(&cluster).all(spans_zones));
}

/// Node 1 may have been dead for weeks, and could only learn that nobody is left to ask.
#[test]
fn a_shard_whose_holders_have_all_ended_does_not_wait_for_an_awaited_copy() {
    let mut cluster = Cluster::new(3, 3, 1);
    (cluster.broken, cluster.mute) = (vec![[0, 1], [1, 2]], Some(1));
    cluster.run(500);
    [3, 4].into_iter().for_each(|node| cluster.register(&Registration { gone: true, ..registration(node) }));
    let before = Entry { epoch: Epoch(100), ..first_entry(&[3, 4, 1]) };
    put(&mut cluster, Entry { awaits_kept: true, ..next_entry(&before, &[3, 4]) });
    cluster.run(2000);
    assert!(entries(&cluster).all(|entry| entry.losses == 1));
}

/// The rest goes from 120 s to 1. So many milliseconds later a shard is lost, and is founded again. `saw` says whether the other nodes,
/// and the founder, ran before the change.
fn closed_ms_after_a_shorter_rest(millis: u64, saw: [bool; 2]) -> u64 {
    let mut cluster = Cluster::new(3, 2, 1);
    cluster.run(500);
    let founder = entries(&cluster).next().unwrap().owner;
    for (node, control) in cluster.nodes.iter_mut().enumerate() {
        for seconds in [120, 1].into_iter().skip(usize::from(!saw[usize::from(member(node) == founder)])) {
            control.set_rest(cluster.now, Duration::from_secs(seconds));
        }
    }
    cluster.run(millis);
    [3, 4].into_iter().for_each(|node| cluster.register(&Registration { gone: true, ..registration(node) }));
    put(&mut cluster, Entry { epoch: Epoch(100), ..first_entry(&[3, 4]) });
    cluster.run(2000);
    let entry = entries(&cluster).next().unwrap();
    assert_eq!((entry.owner, entry.losses), (founder, 1));
    entry.opens_at_ms
}

#[test]
fn a_shard_that_is_lost_after_the_rest_was_lowered_stays_closed_for_what_is_left_of_the_old_one() {
    for saw in [[true, false], [false, true]] {
        let closed_ms = closed_ms_after_a_shorter_rest(20_000, saw);
        assert!((98_000..=101_000).contains(&closed_ms), "its ports rest for {closed_ms} ms");
        assert_eq!(closed_ms_after_a_shorter_rest(121_000, saw), 1000);
    }
}

/// The entry is all that outlasts the first cluster's nodes.
#[test]
fn a_lost_shard_keeps_the_old_rest_though_every_node_has_restarted() {
    let with_rests = |rests: &[u64]| {
        let mut cluster = Cluster::new(3, 2, 1).in_newest_format();
        for &seconds in rests {
            cluster.nodes.iter_mut().for_each(|it| it.set_rest(cluster.now, Duration::from_secs(seconds)));
            cluster.run(500);
        }
        cluster
    };
    for (millis, closed_ms) in [(0, 120_000), (119_000, 120_000), (126_000, 1000)] {
        let mut before = with_rests(&[120, 1]);
        before.run(millis);
        let rest_s = entries(&before).next().unwrap().rest_s;
        let mut after = with_rests(&[1]);
        [3, 4]
            .into_iter()
            .for_each(|node| after.register(&Registration { gone: true, ..registration(node) }));
        put(&mut after, Entry { epoch: Epoch(100), rest_s, ..first_entry(&[3, 4]) });
        after.run(2000);
        let entry = entries(&after).next().unwrap();
        assert_eq!((entry.losses, entry.opens_at_ms), (1, closed_ms), "after {millis} ms");
    }
}

/// Node 1 has stalled and was replaced. Then the owner has ended, or else the shard goes on.
#[test]
fn a_shard_that_waits_for_a_kept_copy_is_known_to_pass_no_hairpins() {
    for (owner, holders, is_stopped) in [(4, [4, 2], true), (4, [3, 2], true), (3, [3, 2], false)] {
        let mut cluster = Cluster::new(4, 2, 12);
        cluster.stalled = vec![1];
        cluster.run(500);
        (cluster.writers, cluster.recovering) = (Some(Vec::new()), Vec::from_iter(is_stopped.then_some(3)));
        cluster.register(&Registration { gone: true, ..registration(4) });
        put(&mut cluster, next_entry(&Entry { epoch: Epoch(100), ..first_entry(&[owner, 1]) }, &holders));
        cluster.run(500);
        let (_, cuts) = cluster.cuts.iter().rfind(|it| it.0 == 0).cloned().unwrap_or_default();
        assert_eq!(
            cuts.contains(&Cut::Shards([ShardId(0)].into())),
            is_stopped,
            "{owner} {holders:?}: {cuts:?}"
        );
    }
}

/// Whether node 0 takes a shard for stopped whose past is out of reach.
fn counts_as_stopped(owner: usize, is_recovering: bool) -> bool {
    let mut cluster = Cluster::new(4, 2, 12);
    cluster.stalled = vec![1];
    cluster.run(500);
    (cluster.writers, cluster.recovering) =
        (Some(Vec::new()), Vec::from_iter(is_recovering.then_some(owner)));
    cluster.register(&Registration { gone: true, ..registration(4) });
    put(&mut cluster, next_entry(&Entry { epoch: Epoch(100), ..first_entry(&[4, 1]) }, &[owner, 2]));
    cluster.run(500);
    cluster
        .cuts
        .iter()
        .rfind(|it| it.0 == 0)
        .is_some_and(|it| it.1.contains(&Cut::Shards([ShardId(0)].into())))
}

#[test]
fn one_whose_owner_has_recovered_passes_them_though_its_past_is_out_of_reach() {
    for (owner, is_recovering) in [(3, true), (3, false), (0, true), (0, false)] {
        assert_eq!(counts_as_stopped(owner, is_recovering), is_recovering, "with owner {owner}");
    }
}

/// Were the copy that is in reach to take over, its entry would wait for node 1 again.
#[test]
fn an_awaited_copy_in_reach_does_not_make_such_a_shard_wait_for_one_that_is_not() {
    for in_reach in [0, 2, 3] {
        let mut cluster = Cluster::new(4, 3, 1);
        (cluster.broken, cluster.mute) = (vec![[0, 1], [1, 2], [1, 3]], Some(1));
        cluster.run(500);
        for node in [4, 5] {
            cluster.register(&Registration { gone: true, ..registration(node) });
        }
        let before = Entry { epoch: Epoch(100), ..first_entry(&[4, 5, 1, in_reach]) };
        put(&mut cluster, Entry { awaits_kept: true, ..next_entry(&before, &[4, 5]) });
        cluster.run(2000);
        assert!(entries(&cluster).all(|entry| entry.losses == 1), "with node {in_reach} in reach");
    }
}

/// The node between could pass the log on, though it cannot forward.
#[test]
fn a_third_node_that_only_a_backup_without_routers_reaches_is_a_holder() {
    let mut cluster = Cluster::new(3, 3, 12);
    cluster.nodes[2].set_routers(Routers::Lost);
    cluster.run(1000);
    cluster.broken = vec![[0, 1]];
    cluster.run(5000);
    assert!(entries(&cluster).all(|entry| entry.backups.len() == 2), "packets leave on two nodes only");
}

/// The odd zone falls silent, node 3 first. So for a moment node 1 is in contact and yet passed over. That must not make it
/// the backup that is one too many, whose copy is let go.
#[test]
fn a_surplus_backup_is_never_the_only_one_in_another_zone() {
    for silent_ms in (120..160).step_by(4) {
        let mut cluster = Cluster::with_timeout(12, 2, 24, Some(2), 150);
        (cluster.dead, cluster.unanswered) = (vec![3], Some(0));
        cluster.run(10);
        cluster.dead = (1..12).step_by(2).collect();
        cluster.run(silent_ms);
        for (shard, stored) in (0..).map(ShardId).zip(cluster.map.iter_mut().flatten()) {
            (stored.epoch, stored.owner, stored.backups) =
                (stored.epoch.next(), member(0), vec![member(2), member(1)]);
            cluster.nodes.iter_mut().for_each(|node| node.handle_entry(cluster.now, shard, stored));
        }
        cluster.unanswered = None;
        let spans_zones = |entry: &keel_state::Entry| entry.holders().any(|it| it.node.index() % 2 == 1);
        for _ in 0..100 {
            let before = cluster.map.clone();
            cluster.run(1);
            for (old, new) in before.iter().flatten().zip(cluster.map.iter().flatten()) {
                let is_narrowed = spans_zones(old) && !spans_zones(new);
                assert!(
                    !is_narrowed || new.cause.is_failover(),
                    "after {silent_ms} ms: {old:?} became {new:?}"
                );
            }
        }
    }
}

/// Node 1 drains, and node 3 has fallen silent but is not missed yet. Neither is wanted, and only node 3 can stay.
#[test]
fn a_backup_that_drains_is_no_cover_for_the_other_in_its_zone() {
    for silent_ms in (120..160).step_by(4) {
        let mut cluster = Cluster::with_timeout(12, 2, 24, Some(2), 150);
        cluster.register(&cluster.registration(1).with_duty(Duty::Drain));
        cluster.run(2000);
        (cluster.dead, cluster.unanswered) = (vec![5], Some(0));
        cluster.run(10);
        cluster.dead = (3..12).step_by(2).collect();
        cluster.run(silent_ms);
        for (shard, stored) in (0..).map(ShardId).zip(cluster.map.iter_mut().flatten()) {
            (stored.epoch, stored.owner) = (stored.epoch.next(), member(0));
            stored.backups = [2, 3, 1].map(member).into();
            cluster.nodes.iter_mut().for_each(|node| node.handle_entry(cluster.now, shard, stored));
        }
        cluster.unanswered = None;
        for _ in 0..100 {
            let before = cluster.map.clone();
            cluster.run(1);
            for (old, new) in before.iter().flatten().zip(entries(&cluster)) {
                // A zone that is away is given up only for the sake of a planned copy, and by a rewrite of its own.
                let is_let_go =
                    old.lists(member(3)) && !new.lists(member(3)) && new.cause != Cause::Protected;
                let is_replaced = new.holders().any(|it| it.node.0 % 2 == 1 && it != member(1));
                assert!(!is_let_go || is_replaced, "after {silent_ms} ms: {old:?} became {new:?}");
            }
        }
    }
}

#[test]
fn a_cut_between_two_of_three_holders_evicts_neither() {
    for is_fit in [true, false] {
        let mut cluster = Cluster::new(3, 3, 12);
        cluster.nodes[2].set_routers(if is_fit { Routers::Up } else { Routers::Lost });
        cluster.run(1000);
        (cluster.broken, cluster.writers) = (vec![[0, 1]], Some(vec![0, 1, 2]));
        for _ in 0..3000 {
            cluster.run(1);
            assert!(entries(&cluster).all(|entry| entry.backups.len() == 2 && !entry.cause.is_failover()));
        }
        assert!(entries(&cluster).all(|entry| (entry.owner == member(2)) == is_fit));
        assert!(cluster.withdrew.is_empty(), "{:?} left the routes", cluster.withdrew);
    }
}

#[test]
fn a_node_that_returns_behind_a_backup_without_routers_is_taken_and_replaced_when_it_fails_again() {
    let mut cluster = Cluster::new(3, 3, 12);
    cluster.nodes[1].set_routers(Routers::Lost);
    cluster.run(1000);
    for _ in 0..2 {
        cut_off(&mut cluster, 2);
        cluster.run(500);
        cluster.broken = vec![[0, 2]];
        cluster.run(200);
        assert!(entries(&cluster).all(|entry| entry.backups.len() == 2));
    }
}

#[test]
fn the_node_between_hands_its_shards_on_when_it_loses_its_routers() {
    let mut cluster = Cluster::new(3, 3, 12);
    (cluster.broken, cluster.writers) = (vec![[0, 1]], Some(vec![0, 1, 2]));
    cluster.run(1000);
    cluster.nodes[2].set_routers(Routers::Lost);
    cluster.run(25);
    for _ in 0..2000 {
        cluster.run(1);
        assert!(
            entries(&cluster).all(|entry| entry.owner != member(2) && entry.backups.len() == 2),
            "{:?}",
            cluster.map
        );
    }
}

#[test]
fn the_far_end_takes_the_shards_when_it_alone_has_routers() {
    for far in [0, 1] {
        let mut cluster = Cluster::new(3, 3, 12);
        cluster.nodes[2].set_routers(Routers::Lost);
        cluster.run(1000);
        (cluster.broken, cluster.writers) = (vec![[0, 1]], Some(vec![0, 1, 2]));
        cluster.run(1000);
        cluster.nodes[1 - far].set_routers(Routers::Lost);
        cluster.run(100);
        for _ in 0..2000 {
            cluster.run(1);
            assert!(entries(&cluster).all(|entry| entry.owner == member(far)));
        }
        assert!(entries(&cluster).all(|entry| entry.backups.len() == 2));
    }
}

/// The far backup acknowledges nothing more in this epoch, and the owner does not hear it say so.
#[test]
fn a_damaged_table_behind_the_node_between_gets_a_new_epoch() {
    let mut cluster = Cluster::new(3, 3, 1);
    cluster.nodes[1].set_routers(Routers::Lost);
    (cluster.broken, cluster.writers) = (vec![[0, 2]], Some(vec![0, 1, 2]));
    cluster.run(2000);
    let entry = cluster.map[0].clone().unwrap();
    let report = Report { shard: ShardId(0), epoch: entry.epoch, standing: Standing::LogOnly };
    cluster.nodes[2 - entry.owner.node.index()].handle_report(cluster.now, report);
    cluster.run(100);
    let is_mended = |new: &Entry| new.epoch > entry.epoch && new.backups.len() == 2 && new.owner != member(1);
    assert!(entries(&cluster).all(is_mended), "{:?}", cluster.map);
}

/// Only the copy could say whether it was enlisted. That must not hold up a shard whose third node has long been dead.
#[test]
fn a_shard_whose_holders_have_all_ended_waits_for_a_copy_only_if_that_may_have_been_enlisted() {
    for (away_ms, losses) in [(1000, 0), (121_000, 1)] {
        let mut cluster = Cluster::new(3, 3, 1);
        cluster.dead = vec![2];
        cluster.run(away_ms);
        assert!(entries(&cluster).all(|entry| entry.awaits_kept));
        cluster.dead = vec![0, 1, 2];
        (0..2).for_each(|_| cluster.add_node());
        (0..2).for_each(|node| cluster.register(&Registration { gone: true, ..registration(node) }));
        cluster.run(2000);
        assert!(entries(&cluster).all(|entry| entry.losses == losses), "after {away_ms} ms");
    }
}

/// Both holders of an exposed shard end. Node 2 has long been silent, and the nodes 3 to 5 are new. One `node` of those has this `standing`.
fn with_both_holders_ended(node: usize, standing: Standing) -> Cluster {
    let mut cluster = Cluster::new(3, 3, 1);
    cluster.dead = vec![2];
    cluster.run(121_000);
    cluster.dead = vec![0, 1, 2];
    (0..3).for_each(|_| cluster.add_node());
    let mut cluster = cluster.in_newest_format();
    cluster.run(100);
    report_on(&mut cluster, node, standing);
    (0..2).for_each(|node| cluster.register(&Registration { gone: true, ..registration(node) }));
    cluster.run(2000);
    cluster
}

fn report_on(cluster: &mut Cluster, node: usize, standing: Standing) {
    let epoch = cluster.map[0].as_ref().unwrap().epoch;
    let report = Report { shard: ShardId(0), epoch, standing };
    cluster.nodes[node].handle_report(cluster.now, report);
}

/// Node 2 has been dead since, or came back while etcd was down, was enlisted, and has stalled. The others cannot tell which.
#[test]
fn a_shard_does_not_wait_for_a_silent_node_whose_enlistment_was_not_foreseen() {
    let cluster = with_both_holders_ended(5, Standing::Bystander);
    assert!(entries(&cluster).all(|entry| entry.losses == 1));
}

#[test]
fn it_waits_for_one_in_contact_until_that_says_that_it_has_no_copy() {
    for node in 3..6 {
        let mut cluster = with_both_holders_ended(node, Standing::Filling);
        assert!(entries(&cluster).all(|entry| entry.losses == 0));
        report_on(&mut cluster, node, Standing::LogOnly);
        cluster.run(2000);
        assert!(entries(&cluster).all(|entry| entry.losses == 1));
    }
}

/// Node 3 took the place of node 2, and has ended before it was filled. That leaves the shard as if it had never been there.
#[test]
fn a_copy_may_be_enlisted_although_another_node_held_its_place_for_a_while() {
    for (away_ms, may_enlist) in [(1000, true), (121_000, false)] {
        let mut cluster = Cluster::new(3, 3, 1);
        cluster.dead = vec![2];
        cluster.run(away_ms);
        cluster.register(&Registration { gone: true, ..registration(3) });
        let before = Entry { epoch: Epoch(100), ..first_entry(&[0, 1, 2]) };
        put(&mut cluster, next_entry(&before, &[0, 1, 3]));
        for _ in 0..100 {
            cluster.run(1);
            let entry = cluster.map[0].as_ref().unwrap();
            assert!(
                entry.is_holder(member(3)) || entry.may_enlist == may_enlist,
                "after {away_ms} ms: {entry:?}"
            );
        }
        assert!(entries(&cluster).all(|entry| entry.backups.len() == 1 && entry.kept().eq([member(2)])));
    }
}

/// Node 3 joins in the place of node 2, which has long been dead, and ends before it is filled.
#[test]
fn a_node_that_comes_and_goes_makes_no_shard_wait_for_a_long_dead_copy() {
    let mut cluster = Cluster::new(3, 3, 1);
    (cluster.dead, cluster.slow_to_fill) = (vec![2], vec![3]);
    cluster.run(121_000);
    cluster.add_node();
    cluster.run(10_000);
    assert!(entries(&cluster).all(|entry| entry.is_holder(member(3))));
    end(&mut cluster, &[3]);
    assert!(entries(&cluster).all(|entry| entry.backups.len() == 1 && entry.kept().eq([member(2)])));
    (0..2).for_each(|_| cluster.add_node());
    end(&mut cluster, &[0, 1]);
    assert!(entries(&cluster).all(|entry| entry.losses == 1), "it waits for node 2");
}

/// Node 4 has just started when it takes the shard over, and has never heard node 2.
#[test]
fn a_new_owner_makes_no_shard_wait_for_a_long_dead_copy() {
    let mut cluster = Cluster::new(4, 3, 1);
    cluster.dead = vec![2];
    cluster.run(121_000);
    cluster.add_node();
    cluster.run(5000);
    cluster.dead = vec![0, 2, 3];
    [0, 3].into_iter().for_each(|node| cluster.register(&Registration { gone: true, ..registration(node) }));
    cluster.writers = Some(vec![4]);
    let before = Entry { epoch: Epoch(100), ..first_entry(&[3, 1, 2]) };
    put(&mut cluster, next_entry(&before, &[3, 4, 1]));
    cluster.run(100);
    assert!(entries(&cluster).all(|entry| entry.owner == member(4) && entry.kept().eq([member(2)])));
    cluster.writers = None;
    (0..2).for_each(|_| cluster.add_node());
    end(&mut cluster, &[1, 4]);
    assert!(entries(&cluster).all(|entry| entry.losses == 1), "it waits for node 2");
}

/// Node 4 takes the shard over as above, but from an owner that had only just lost node 2.
#[test]
fn a_new_owner_may_still_enlist_a_copy_that_it_has_never_heard() {
    let mut cluster = Cluster::new(4, 3, 1);
    cluster.dead = vec![2];
    cluster.run(1000);
    cluster.add_node();
    cluster.run(5000);
    cluster.dead = vec![0, 2, 3];
    [0, 3].into_iter().for_each(|node| cluster.register(&Registration { gone: true, ..registration(node) }));
    cluster.writers = Some(vec![4]);
    let before = Entry { epoch: Epoch(100), ..first_entry(&[3, 1, 2]) };
    put(&mut cluster, Entry { may_enlist: true, ..next_entry(&before, &[3, 4]) });
    cluster.run(100);
    assert!(entries(&cluster).all(|entry| entry.owner == member(4) && entry.kept().eq([member(2)])));
    assert!(entries(&cluster).all(|entry| entry.may_enlist), "it has given up node 2");
    cluster.writers = None;
    cluster.run(121_000);
    assert!(entries(&cluster).all(|entry| !entry.may_enlist), "it waits for node 2 for ever");
}

fn end(cluster: &mut Cluster, nodes: &[usize]) {
    cluster.dead.extend(nodes);
    nodes.iter().for_each(|&node| cluster.register(&Registration { gone: true, ..registration(node) }));
    cluster.run(2000);
}

/// Node 2 has been dead for 100 s when node 3 joins in its place, and that ends before it is filled. The holders end a minute later.
#[test]
fn a_node_that_joins_does_not_prolong_the_wait_for_a_dead_copy() {
    let mut cluster = Cluster::new(3, 3, 1);
    (cluster.dead, cluster.slow_to_fill) = (vec![2], vec![3]);
    cluster.run(100_000);
    cluster.add_node();
    cluster.run(10_000);
    end(&mut cluster, &[3]);
    cluster.run(60_000);
    (0..2).for_each(|_| cluster.add_node());
    end(&mut cluster, &[0, 1]);
    assert!(entries(&cluster).all(|entry| entry.losses == 1), "it waits for node 2");
}
