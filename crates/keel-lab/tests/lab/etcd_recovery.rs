//! The recoveries of `docs/operate/etcd-recovery.md`, with the commands that the page shows, and one after another.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_lab::system::{Daemon, command, run, wait};
use keel_lab::{Cluster, Spec};
use nix::sys::signal::Signal;

use crate::deploy_guide::page::{RECOVERY, block_with};
use crate::etcd_forks::open_flows;
use crate::etcd_resumed::resume_as_status_says;
use crate::support::sockets::UdpFlow;
use crate::support::{TestLab, spec};

const SHORT_REST: &str = "nat.port_rest_s=1";

/// With the lab's paths and user in place of the package's.
fn restore_as_the_page_says(cluster: &Cluster) -> Result<()> {
    let block = block_with(RECOVERY, "snapshot restore")?;
    let tool = if run(command("etcdutl").arg("version")).is_ok() { "etcdutl" } else { "etcdctl" };
    let snapshot = cluster.site().path("etcd.snapshot").display().to_string();
    let block = block.replace("etcdutl", tool).replace("SNAPSHOT", &snapshot).replace("keel:", "root:");
    cluster.rebuild_etcd(|node| {
        let commands =
            block.replace("/var/lib/keel-etcd", &cluster.etcd_data_dir(node).display().to_string());
        run(command("sh").args(["-ec", &commands])).map(drop)
    })
}

#[test]
fn a_restore_loses_no_flow_and_a_later_blackout_takes_one_command() -> Result<()> {
    let lab = TestLab::of(&Spec { fencing: true, ..spec(4, &[SHORT_REST])? })?;
    let (cluster, flows) = (lab.cluster(), open_flows(&lab)?);
    cluster.snapshot_etcd()?;
    // The nodes then see revisions that the restored etcd does not reach.
    (0..50).try_for_each(|_| cluster.put_in_etcd("later", b""))?;
    cluster.edit_in_etcd("shards/0", |entry| Ok(entry.to_owned()))?;
    restore_as_the_page_says(cluster)?;
    wait::until("the map to be restored", || lab.keel(&["restore-map"]))?;
    lab.wait_until_settled()?;
    lab.expect_no_warning()?;
    flows.iter().try_for_each(UdpFlow::expect_alive)?;

    cluster.black_out()?;
    [0, 1, 3].into_iter().try_for_each(|node| cluster.restart(node))?;
    resume_as_status_says(&lab, "--off n2")?;
    cluster.wait_until_protected_without(2).map(drop)
}

#[test]
fn a_snapshot_from_before_the_rest_was_raised_cuts_no_rest_short() -> Result<()> {
    let lab = TestLab::up(3, &[SHORT_REST])?;
    let cluster = lab.cluster();
    cluster.snapshot_etcd()?;
    let raised = lab.changed_config(0, &["nat.port_rest_s=600"], "new.toml")?;
    lab.keel(&["apply", "--yes", &raised.display().to_string()])?;
    // A node writes its note once a second.
    wait::sleep(std::time::Duration::from_secs(3))?;
    Daemon::signal_all(&[0, 1, 2].map(|node| cluster.node_daemon(node)), Signal::SIGKILL)?;
    restore_as_the_page_says(cluster)?;
    wait::until("the map to be restored", || lab.keel(&["restore-map", "--off=n0", "--off=n1", "--off=n2"]))?;
    (0..3).try_for_each(|node| cluster.start_stopped(node))?;
    let entry = wait::until("a shard to start afresh", || {
        let entry: keel_state::Entry = serde_json::from_str(&cluster.get_from_etcd("shards/0")?)?;
        anyhow::ensure!(entry.losses > 0, "it has not");
        Ok(entry)
    })?;
    assert!(entry.opens_at_ms > 500_000, "{entry:?}");
    Ok(())
}

#[test]
fn a_snapshot_from_before_the_key_was_replaced_lets_the_nodes_in() -> Result<()> {
    let lab = TestLab::up(3, &[SHORT_REST])?;
    let cluster = lab.cluster();
    cluster.snapshot_etcd()?;
    Daemon::signal_all(&[0, 1, 2].map(|node| cluster.node_daemon(node)), Signal::SIGKILL)?;
    let restore_map_with = |key: &str| {
        fs::write(cluster.site().path("key"), key.repeat(32))?;
        lab.keel(&["restore-map", "--off=n0", "--off=n1", "--off=n2"])
    };
    let (wrong, right) = ("a5", "5a");
    restore_as_the_page_says(cluster)?;
    wait::until("the map to be restored", || restore_map_with(wrong))?;
    restore_map_with(right)?;
    (0..3).try_for_each(|node| cluster.start_stopped(node))?;
    lab.wait_until_settled()?;
    open_flows(&lab)?;
    assert!(restore_map_with(wrong).is_err(), "it took the key from nodes that run");
    Ok(())
}

#[test]
fn a_restore_keeps_the_way_back_from_a_trial_and_the_snapshots_policy() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let apply = |setting, flags: &[&str]| {
        let file = lab.changed_config(0, &[setting], "new.toml")?.display().to_string();
        lab.keel(&[&["apply", "--yes", "--force", &file], flags].concat())
    };
    lab.cluster().snapshot_etcd()?;
    apply("timeouts.udp_s=402", &[])?;
    apply("timeouts.udp_s=403", &["--confirm-within=1h"])?;
    restore_as_the_page_says(lab.cluster())?;
    wait::until("the map to be restored", || lab.keel(&["restore-map"]))?;
    lab.keel(&["policy", "show", "1"])?;
    lab.keel(&["policy", "rollback", "--yes"])?;
    assert!(lab.keel(&["policy", "show"])?.contains("udp_s = 402"));
    Ok(())
}

fn trial_without_history(time: &str) -> Result<TestLab> {
    let lab = TestLab::up(3, &["timeouts.udp_s=402"])?;
    let file = lab.changed_config(0, &["timeouts.udp_s=403"], "new.toml")?.display().to_string();
    lab.keel(&["apply", "--yes", &file, "--confirm-within", time])?;
    let words = ["--endpoints=192.0.2.10:2379", "del", "--prefix", "/keel/keel@history/"];
    wait::until("the history to be deleted", || lab.cluster().admin().run(command("etcdctl").args(words)))?;
    Ok(lab)
}

#[test]
fn a_trial_is_undone_although_etcd_has_lost_the_version_before_it() -> Result<()> {
    let lab = trial_without_history("10s")?;
    std::thread::sleep(Duration::from_secs(10));
    wait::until("the trial to be undone", || {
        ensure!(lab.keel(&["policy", "show"])?.contains("udp_s = 402"));
        Ok(())
    })
}

#[test]
fn a_trial_can_be_rolled_back_although_etcd_has_lost_the_version_before_it() -> Result<()> {
    let lab = trial_without_history("1h")?;
    wait::until("the trial to be rolled back", || lab.keel(&["policy", "rollback", "--yes"]))?;
    assert!(lab.keel(&["policy", "show"])?.contains("udp_s = 402"));
    Ok(())
}

#[test]
fn a_damaged_version_in_the_history_is_named_by_its_key() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let file = lab.changed_config(0, &["timeouts.udp_s=407"], "new.toml")?;
    wait::until("the policy to be applied", || lab.keel(&["apply", "--yes", &file.display().to_string()]))?;
    let key = "/keel/keel@history/00000000000000000001";
    let etcdctl = |words: &[&str]| {
        let run =
            || lab.cluster().admin().run(command("etcdctl").arg("--endpoints=192.0.2.10:2379").args(words));
        wait::until("etcd to take that", run)
    };
    etcdctl(&["put", key, "junk"])?;
    wait::until("the key to be named", || {
        let said = format!("{:#}", lab.keel(&["policy", "history"]).err().context("it shows a history")?);
        ensure!(said.contains(&format!("delete {key}")), said);
        Ok(())
    })?;
    etcdctl(&["del", key])?;
    lab.expect_answer(&["policy", "history"], "Version 2")
}
