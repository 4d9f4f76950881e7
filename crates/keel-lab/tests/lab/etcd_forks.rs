//! No old, empty or restored disk gives etcd a second history that a node believes (rule 16).

use anyhow::{Context, Result, ensure};
use keel_lab::Spec;
use keel_lab::cluster::EtcdDisk;
use keel_lab::system::{Daemon, command, wait};
use nix::sys::signal::Signal;

use crate::support::sockets::UdpFlow;
use crate::support::{QUIET, TWO_COPIES, TestLab, server, spec, subscriber};

/// With one flow from each of so many subscribers, every node owns some.
const SUBSCRIBERS: u8 = 48;

pub fn open_flows(lab: &TestLab) -> Result<Vec<UdpFlow>> {
    (1..=SUBSCRIBERS).map(|host| UdpFlow::open(lab, subscriber(host, 1), server(host, 70))).collect()
}

pub fn expect_guard_to_say(lab: &TestLab, node: usize, words: &str) -> Result<()> {
    wait::until(&format!("the guard on node {node} to say {words:?}"), || {
        ensure!(lab.cluster().etcd_daemon(node).is_some_and(|it| it.log().contains(words)), "it has not");
        Ok(())
    })
}

/// Runs a test on four nodes, with an etcd that Keel runs and then with a user's own.
fn with_either_etcd(test: fn(TestLab) -> Result<()>) -> Result<()> {
    [true, false]
        .into_iter()
        .try_for_each(|manages_etcd| test(TestLab::of(&Spec { manages_etcd, ..spec(4, &[])? })?))
}

/// Cuts n2 off, and opens flows that only the other nodes know, under a map that only the members on n0 and n1 have.
fn leave_n2_behind(lab: &TestLab) -> Result<Vec<UdpFlow>> {
    lab.cluster().copy_etcd_disk(1)?;
    lab.wait_until_settled()?;
    lab.cluster().cut(2)?;
    lab.cluster().wait_until_protected_without(2)?;
    open_flows(lab)
}

#[test]
fn a_member_with_an_old_disk_does_not_vote_beside_one_that_was_cut_off() -> Result<()> {
    with_either_etcd(start_an_old_disk_beside_n2)
}

fn start_an_old_disk_beside_n2(lab: TestLab) -> Result<()> {
    let cluster = lab.cluster();
    let flows = leave_n2_behind(&lab)?;
    cluster.swap_etcd_disk(1, EtcdDisk::Copy)?;
    cluster.cut(0)?;
    cluster.heal(2)?;
    cluster.start_etcd(1)?;
    expect_guard_to_say(&lab, 1, "n0 may be alone in knowing etcd's latest writes")?;
    let mut write = command("etcdctl");
    write.args(["--endpoints=192.0.2.12:2379", "--command-timeout=500ms", "put", "fork", "yes"]);
    ensure!(cluster.admin().run(&mut write).is_err(), "etcd has a majority that lacks the last failover");

    cluster.heal_all()?;
    lab.wait_until_settled()?;
    lab.expect_no_warning()?;
    flows.iter().try_for_each(UdpFlow::expect_alive)
}

/// With all three present, the old disk and the one that was cut off could still outvote the good one.
#[test]
fn after_all_members_were_down_the_latest_log_leads() -> Result<()> {
    with_either_etcd(restart_all_with_an_old_disk)
}

fn restart_all_with_an_old_disk(lab: TestLab) -> Result<()> {
    let cluster = lab.cluster();
    let flows = leave_n2_behind(&lab)?;
    cluster.put_in_etcd("latest", b"kept")?;
    (0..3).try_for_each(|node| cluster.kill_etcd(node))?;
    cluster.swap_etcd_disk(1, EtcdDisk::Copy)?;
    cluster.heal_all()?;
    [1, 2].into_iter().try_for_each(|node| cluster.start_etcd(node))?;
    expect_guard_to_say(&lab, 2, "n0 may be alone")?;
    cluster.start_etcd(0)?;
    cluster.wait_for_etcd_members()?;
    assert_eq!(wait::until("a read", || cluster.get_from_etcd("latest"))?.trim(), "kept");
    lab.wait_until_settled()?;
    flows.iter().try_for_each(UdpFlow::expect_alive)
}

#[test]
fn an_operator_can_start_etcd_without_a_member_that_is_gone() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let cluster = lab.cluster();
    let flows = open_flows(&lab)?;
    cluster.kill_etcd(1)?;
    cluster.kill(0)?;
    cluster.start_etcd(1)?;
    expect_guard_to_say(&lab, 1, "n0 may be alone")?;
    cluster.excuse_absent_etcd_members(1)?;
    cluster.wait_until_protected_without(0)?;
    flows.iter().try_for_each(UdpFlow::expect_alive)
}

/// The guard's note that it emptied the disk is still there, but etcd has had a log since.
#[test]
fn a_disk_that_has_lost_only_its_log_and_its_contents_counts_as_lost() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let cluster = lab.cluster();
    cluster.kill_etcd(1)?;
    cluster.start_etcd(1)?;
    cluster.wait_for_etcd_members()?;
    cluster.delete_etcd_log_and_contents(1)?;
    cluster.swap_etcd_disk(2, EtcdDisk::Empty)?;
    cluster.start_etcd(1)?;
    cluster.start_etcd(2)?;
    expect_guard_to_say(&lab, 1, "too many members have lost their disks")
}

/// A new etcd counts its terms from the start, so the log on such a disk seems the latest.
#[test]
fn a_disk_from_before_a_wipe_does_not_keep_etcd_down() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let cluster = lab.cluster();
    // Each start of a member raises the term.
    for _ in 0..3 {
        cluster.kill_etcd(1)?;
        cluster.start_etcd(1)?;
        cluster.wait_for_etcd_members()?;
    }
    cluster.copy_etcd_disk(1)?;
    cluster.wipe_etcd()?;
    wait::until("a write", || cluster.put_in_etcd("latest", b"kept"))?;
    (0..3).try_for_each(|node| cluster.kill_etcd(node))?;
    cluster.swap_etcd_disk(1, EtcdDisk::Copy)?;
    (0..3).try_for_each(|node| cluster.start_etcd(node))?;
    cluster.wait_for_etcd_members()?;
    assert_eq!(wait::until("a read", || cluster.get_from_etcd("latest"))?.trim(), "kept");
    Ok(())
}

#[test]
fn a_member_that_was_removed_leaves_the_leader_alone() -> Result<()> {
    // An etcd that Keel runs would add it again.
    let lab = TestLab::of(&Spec { manages_etcd: false, ..spec(3, &[])? })?;
    let cluster = lab.cluster();
    let handovers = || {
        let logs = (0..2).filter_map(|node| cluster.etcd_daemon(node)).map(|member| member.log());
        logs.map(|log| log.matches("leadership transfer starting").count()).sum::<usize>()
    };
    // A node that finds itself alone asks for a handover too.
    Daemon::signal_all(&[0, 1, 2].map(|node| cluster.node_daemon(node)), Signal::SIGKILL)?;
    cluster.remove_etcd_member(2)?;
    let before = handovers();
    assert!(before > 0, "etcd has other words for the handover with which the third member joined");
    cluster.start_etcd(2)?;
    expect_guard_to_say(&lab, 2, "this is not one of their members")?;
    assert_eq!(handovers(), before);
    Ok(())
}

#[test]
fn a_member_is_named_while_it_is_out_and_rejoins_with_any_disk() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let cluster = lab.cluster();
    let flows = open_flows(&lab)?;
    cluster.copy_etcd_disk(1)?;
    cluster.snapshot_etcd()?;
    for disk in [EtcdDisk::Copy, EtcdDisk::Empty, EtcdDisk::RestoredAlone] {
        wait::until("a write that the disk lacks", || cluster.put_in_etcd("later", b""))?;
        cluster.swap_etcd_disk(1, disk)?;
        lab.expect_warning("the member of etcd at http://192.0.2.11:2379 does not answer")?;
        cluster.start_etcd(1)?;
        cluster.wait_for_etcd_members()?;
        lab.expect_no_warning()?;
    }
    // The member that is left has no majority without that one.
    lab.kill_and_wait(0)?;
    flows.iter().try_for_each(UdpFlow::expect_alive)
}

#[test]
fn a_member_that_runs_as_a_cluster_of_one_is_named_and_ignored() -> Result<()> {
    with_either_etcd(run_a_cluster_of_one)
}

fn run_a_cluster_of_one(lab: TestLab) -> Result<()> {
    let cluster = lab.cluster();
    let flows = open_flows(&lab)?;
    cluster.snapshot_etcd()?;
    cluster.swap_etcd_disk(0, EtcdDisk::RestoredAlone)?;
    cluster.start_etcd_unguarded(0)?;
    lab.expect_warning("the member of etcd at http://192.0.2.10:2379 belongs to another etcd")?;
    let refusal = format!("{:#}", lab.keel(&["restore-map"]).expect_err("a stray was accepted"));
    assert!(refusal.contains("belongs to another etcd"), "{refusal}");

    let strays_map = || {
        let words = ["--endpoints=192.0.2.10:2379", "get", "--prefix", "/keel/keel/shards/"];
        cluster.admin().run(command("etcdctl").args(words))
    };
    let before = wait::until("the stray's map", strays_map)?;
    lab.kill_and_wait(3)?;
    assert_eq!(strays_map()?, before, "the stray was written to");
    flows.iter().try_for_each(UdpFlow::expect_alive)
}

/// To n3 and n4, which have seen nothing since the snapshot, the restored etcd looks current.
#[test]
fn a_restored_etcd_gives_no_shard_to_nodes_that_were_cut_off() -> Result<()> {
    let lab = TestLab::up(5, &[TWO_COPIES])?;
    let cluster = lab.cluster();
    cluster.snapshot_etcd()?;
    cluster.split(&[3, 4], &[0, 1, 2])?;
    wait::until("the others to go on without them", || {
        ensure!(cluster.status()?.failovers >= 2, "not yet");
        Ok(())
    })?;
    // Now those that know of the failover are out of everyone's reach, and their servers' members are not.
    let knowing: Vec<_> = (0..3).map(|node| cluster.node_daemon(node)).collect();
    Daemon::signal_all(&knowing, Signal::SIGSTOP)?;
    cluster.restore_etcd()?;
    let map = || {
        let words = ["--endpoints=192.0.2.10:2379", "get", "--prefix", "/keel/keel/shards/"];
        wait::until("the map", || cluster.admin().run(command("etcdctl").args(words)))
    };
    let restored = map()?;
    cluster.heal_all()?;
    [3, 4].into_iter().try_for_each(|node| lab.expect_logged(node, "etcd was restored or wiped"))?;
    wait::sleep(QUIET)?;
    assert_eq!(map()?, restored, "shards changed hands");

    Daemon::signal_all(&knowing, Signal::SIGCONT)?;
    wait::until("the map to be restored", || lab.keel(&["restore-map"]))?;
    lab.wait_until_settled().map(drop)
}

#[test]
fn nodes_that_start_on_a_wiped_or_restored_etcd_wait_for_the_operator() -> Result<()> {
    let lab = TestLab::up(3, &["nat.port_rest_s=0"])?;
    let cluster = lab.cluster();
    let restart_nodes_on = |fault: &dyn Fn() -> Result<()>, advice| {
        let nodes: Vec<_> = (0..3).map(|node| cluster.node_daemon(node)).collect();
        Daemon::signal_all(&nodes, Signal::SIGKILL)?;
        fault()?;
        (0..3).try_for_each(|node| cluster.start_stopped(node))?;
        (0..3).try_for_each(|node| lab.expect_logged(node, advice))
    };
    cluster.snapshot_etcd()?;
    restart_nodes_on(&|| cluster.restore_etcd(), "etcd was restored, and may lack what some node knows")?;
    lab.keel(&["create", "--yes"]).expect_err("a restored etcd was taken for a new one");
    lab.keel(&["restore-map"]).expect_err("no node was known to be off");
    lab.keel(&["undrain", "n0"]).expect_err("a restored etcd was believed");
    lab.keel(&["restore-map", "--off", "n0", "--off", "n1", "--off", "n2"])?;
    lab.wait_until_settled()?;

    restart_nodes_on(&|| cluster.wipe_etcd(), "waits until you run `keel create`")?;
    assert_eq!(cluster.get_from_etcd("charter")?, "", "a second cluster was founded");
    lab.keel(&["create", "--yes"])?;
    lab.wait_until_settled()?;
    UdpFlow::open(&lab, subscriber(1, 1), server(1, 70)).map(drop)
}

#[test]
fn no_cluster_is_founded_with_a_rule_that_only_seems_to_keep_subscribers_apart() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let cluster = lab.cluster();
    let rule = "firewall.rules=[{action='drop', source='100.64.1.1', destination='100.64.1.2'}]";
    let sound = lab.changed_config(1, &[], "sound.toml")?.display().to_string();
    let blind = lab.changed_config(1, &[rule], "blind.toml")?.display().to_string();
    let start = || {
        let keel = cluster.keel()?.get_program().to_string_lossy().into_owned();
        cluster.node_daemon(1).start(&cluster.node_namespace(1), &[&keel, "node", "--config", &blind])
    };
    cluster.stop(1)?;
    start()?;
    cluster.wait_until_settled()?;

    Daemon::signal_all(&Vec::from_iter((0..3).map(|node| cluster.node_daemon(node))), Signal::SIGKILL)?;
    cluster.wipe_etcd()?;
    let refusal = lab.keel(&["create", "--yes", "--config", &blind]).expect_err("it was created");
    assert!(refusal.to_string().contains("firewall.rules[0]"), "{refusal}");
    lab.keel(&["create", "--yes", "--config", &sound])?;
    _ = start();
    lab.expect_logged(1, "this file cannot found a cluster")?;
    assert_eq!(cluster.get_from_etcd("policy")?, "");
    Ok(())
}

/// A write mends the entry, and only a deletion makes nodes read etcd anew unprompted.
#[test]
fn a_node_that_found_etcd_behind_looks_again() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let cluster = lab.cluster();
    // The entry is read as it is deleted, since a failover may rewrite it at any time before.
    let words = ["--endpoints=192.0.2.10:2379", "del", "--prev-kv", "/keel/keel/shards/0"];
    let deleted = wait::until("the deletion", || cluster.admin().run(command("etcdctl").args(words)))?;
    let (_, entry) = deleted.split_once("/keel/keel/shards/0").context("nothing was deleted")?;
    lab.expect_warning("older map than n0, n1, n2")?;
    wait::sleep(QUIET)?;
    wait::until("the write", || cluster.put_in_etcd("shards/0", entry.trim().as_bytes()))?;
    lab.expect_no_warning()
}
