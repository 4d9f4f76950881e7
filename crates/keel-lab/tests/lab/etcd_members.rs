//! etcd's members follow the live servers, and an old or empty disk still never votes (rule 16).

use anyhow::{Context, Result, ensure};
use keel_lab::Spec;
use keel_lab::cluster::{EtcdDisk, node_name};
use keel_lab::system::{Daemon, command, wait};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::etcd_forks::{expect_guard_to_say, open_flows};
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::UdpFlow;
use crate::support::{TestLab, spec};

pub const SOON: &str = "etcd.remove_after_s=2";
pub const SHORT_REST: &str = "nat.port_rest_s=1";

pub fn expect_members(lab: &TestLab, nodes: &[usize]) -> Result<()> {
    wait::until(&format!("etcd's members to be on the nodes {nodes:?}"), || {
        let members = lab.cluster().status()?.etcd_members;
        ensure!(
            members == nodes.iter().map(|&node| (node_name(node), "voter".into())).collect(),
            "{members:?}"
        );
        Ok(())
    })
}

pub fn allow_five_members(lab: &TestLab) -> Result<()> {
    let cluster = lab.cluster();
    for node in 0..cluster.nodes() {
        std::fs::rename(
            lab.changed_config(node, &["etcd.max_members=5"], "new.toml")?,
            cluster.config_file(node),
        )?;
        cluster.kill_etcd(node)?;
    }
    (0..cluster.nodes()).try_for_each(|node| cluster.start_etcd(node))
}

pub fn apply_another_policy(lab: &TestLab) -> Result<()> {
    let file = lab.changed_config(0, &["timeouts.udp_s=407"], "new.toml")?;
    wait::until("the policy to be applied", || lab.keel(&["apply", "--yes", &file.display().to_string()]))
        .map(drop)
}

#[test]
fn a_server_reboots_while_another_is_away_and_that_one_is_added_again() -> Result<()> {
    let lab = TestLab::up(3, &[SOON])?;
    let (cluster, flows) = (lab.cluster(), open_flows(&lab)?);
    lab.kill_and_wait(0)?;
    expect_members(&lab, &[1, 2])?;
    cluster.restart(1)?;
    expect_members(&lab, &[1, 2])?;
    lab.expect_warning("the member of etcd at http://192.0.2.10:2379 does not answer")?;
    cluster.wait_until_protected_without(0)?;
    flows.iter().try_for_each(UdpFlow::expect_alive)?;

    cluster.restart(0)?;
    expect_members(&lab, &[0, 1, 2])?;
    lab.wait_until_settled()?;
    lab.kill_and_wait(2)?;
    wait::until("the status to show it", || {
        let text = lab.status(&[])?.1;
        ensure!(text.contains("Members of etcd: n0, n1."), text);
        Ok(())
    })?;
    flows.iter().try_for_each(UdpFlow::expect_alive)
}

#[test]
fn a_spare_stands_in_for_a_dead_member_so_that_etcd_outlasts_the_next() -> Result<()> {
    let lab = TestLab::of(&Spec { etcd_tls: true, ..spec(4, &[SOON])? })?;
    let (cluster, traffic) = (lab.cluster(), start_load(&lab)?);
    lab.kill_and_wait(0)?;
    expect_members(&lab, &[1, 2, 3])?;
    lab.kill_and_wait(1)?;
    expect_service(&traffic)?;
    [0, 1].into_iter().try_for_each(|node| cluster.restart(node))?;
    expect_members(&lab, &[0, 1, 2])?;
    lab.wait_until_settled()?;
    expect_promises_kept(&lab, traffic)
}

#[test]
fn the_members_follow_a_cluster_that_is_rebuilt_under_another_name() -> Result<()> {
    let lab = TestLab::up(4, &[SOON, SHORT_REST])?;
    let cluster = lab.cluster();
    cluster.stop(3)?;
    lab.keel(&["forget", "n3", "--yes", "--wait", "0"])?;
    for node in 0..4 {
        let renamed = lab.changed_config(node, &["cluster.name=second"], "new.toml")?;
        std::fs::rename(renamed, cluster.config_file(node))?;
    }
    Daemon::signal_all(&Vec::from_iter((0..3).map(|node| cluster.node_daemon(node))), Signal::SIGKILL)?;
    lab.keel(&["create", "--yes"])?;
    (0..4).try_for_each(|node| cluster.start_stopped(node))?;
    lab.wait_until_settled()?;
    lab.kill_and_wait(2)?;
    expect_members(&lab, &[0, 1, 3])
}

/// As when a node's address is on a loopback, behind routed links.
#[test]
fn members_with_certificates_call_each_other_from_any_address() -> Result<()> {
    let lab = TestLab::of(&Spec { etcd_tls: true, ..spec(3, &[])? })?;
    let cluster = lab.cluster();
    for node in 0..3 {
        cluster.kill_etcd(node)?;
        let source = format!("192.0.2.20{node}");
        let routes = (0..3)
            .filter(|&peer| peer != node)
            .map(|peer| format!("route add 192.0.2.1{peer} dev cluster src {source}\n"));
        cluster
            .node_namespace(node)
            .ip(&format!("address add {source}/32 dev cluster\n{}", String::from_iter(routes)))?;
    }
    (0..3).try_for_each(|node| cluster.start_etcd(node))?;
    cluster.wait_for_etcd_members()?;
    apply_another_policy(&lab)
}

#[test]
fn five_members_are_spread_over_the_zones_and_outlast_one() -> Result<()> {
    let zones =
        "aaabbc".chars().map(|zone| format!("node.zone={zone}").parse()).collect::<Result<Vec<_>, _>>()?;
    let node_settings = zones.into_iter().enumerate().collect();
    let lab = TestLab::of(&Spec { node_settings, ..spec(6, &[])? })?;
    let (cluster, flows) = (lab.cluster(), open_flows(&lab)?);
    // A lab comes up with three members, one in each zone.
    allow_five_members(&lab)?;
    expect_members(&lab, &[0, 1, 3, 4, 5])?;
    cluster.wait_until_protected()?;
    cluster.kill_together(&[0, 1, 2])?;
    (0..3).try_for_each(|node| cluster.wait_until_protected_without(node).map(drop))?;
    flows.iter().try_for_each(UdpFlow::expect_alive)
}

fn children(pid: u32) -> Vec<u32> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists: String =
        threads.filter_map(|it| std::fs::read_to_string(it.path().join("children")).ok()).collect();
    lists.split_whitespace().filter_map(|it| it.parse().ok()).collect()
}

#[test]
fn an_attendant_that_dies_is_started_again_or_warned_of() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let only_child = |pid| wait::until("a child", || children(pid).pop().context("there is none"));
    let end = |pid: u32| kill(Pid::from_raw(pid.cast_signed()), Signal::SIGKILL);
    let supervisor = only_child(lab.cluster().etcd_daemon(0).and_then(|it| it.pid()).context("no member")?)?;
    let attendant = only_child(supervisor)?;
    end(attendant)?;
    wait::until("another attendant to answer", || {
        ensure!(only_child(supervisor)? != attendant, "it has yet to end");
        let said = lab.cluster().admin().run(command("timeout").args([
            "2",
            "bash",
            "-c",
            "cat </dev/tcp/192.0.2.10/2382",
        ]))?;
        ensure!(said.contains("Runs"), said);
        Ok(())
    })?;
    end(supervisor)?;
    lab.expect_warning("the member of etcd at http://192.0.2.10:2379 has no attendant")
}

/// The second is on the spares, which no URL in `cluster.etcd` leads to.
#[test]
fn a_second_etcd_is_named() -> Result<()> {
    let lab = TestLab::up(5, &[])?;
    let cluster = lab.cluster();
    let apart = [
        r#"etcd.founders={ n3 = "192.0.2.13", n4 = "192.0.2.14" }"#,
        r#"cluster.etcd=["http://192.0.2.13:2379", "http://192.0.2.14:2379"]"#,
    ];
    for node in [3, 4] {
        std::fs::rename(lab.changed_config(node, &apart, "new.toml")?, cluster.config_file(node))?;
        cluster.kill_etcd(node)?;
        cluster.start_etcd(node)?;
    }
    lab.expect_warning("there is more than one etcd")?;
    let both = [r#"cluster.etcd=["http://192.0.2.10:2379", "http://192.0.2.14:2379"]"#];
    std::fs::rename(lab.changed_config(0, &both, "new.toml")?, cluster.config_file(0))?;
    wait::until("a refusal", || {
        let said = lab.keel(&["restore-map"]).unwrap_or_else(|error| format!("{error:#}"));
        ensure!(said.contains("there is more than one etcd"), said);
        Ok(())
    })
}

/// As docs/operate/etcd-recovery.md has it, from where the nodes run with an `[etcd]`.
#[test]
fn a_users_own_etcd_is_handed_over_with_no_flow_lost() -> Result<()> {
    let founders = r#"etcd.founders={ n0 = "192.0.2.10", n1 = "192.0.2.11", n2 = "192.0.2.12" }"#;
    let own_disk = |node| Ok((node, format!("etcd.data_dir=managed-{node}").parse()?));
    let node_settings = (0..3).map(own_disk).collect::<Result<_>>()?;
    let lab = TestLab::of(&Spec { manages_etcd: false, node_settings, ..spec(3, &[founders])? })?;
    let (cluster, flows, keel) = (lab.cluster(), open_flows(&lab)?, spec(3, &[])?.keel);
    (0..3).try_for_each(|node| cluster.kill_etcd(node))?;
    for node in 0..3 {
        let words = [
            keel.display().to_string(),
            "etcd".into(),
            format!("--config={}", cluster.config_file(node).display()),
        ];
        cluster
            .etcd_daemon(node)
            .expect("it has one")
            .start_supervised(&cluster.node_namespace(node), &words)?;
    }
    wait::until("the map to be restored", || lab.keel(&["restore-map"]))?;
    cluster.wait_for_etcd_members()?;
    lab.kill_and_wait(0)?;
    flows.iter().try_for_each(UdpFlow::expect_alive)
}

/// n2 was removed while it was cut off, so it still runs, and takes n1 for one of its three voters.
#[test]
fn an_old_or_empty_disk_does_not_vote_for_a_member_that_was_removed() -> Result<()> {
    let lab = TestLab::up(3, &[SOON])?;
    let cluster = lab.cluster();
    cluster.copy_etcd_disk(1)?;
    cluster.cut(2)?;
    expect_members(&lab, &[0, 1])?;
    cluster.kill_etcd(1)?;
    cluster.cut(0)?;
    cluster.heal(2)?;
    let mut write = command("etcdctl");
    write.args(["--endpoints=192.0.2.12:2379", "--command-timeout=500ms", "put", "fork", "yes"]);
    let mut expect_held_back = |disk, words| {
        cluster.swap_etcd_disk(1, disk)?;
        cluster.start_etcd(1)?;
        expect_guard_to_say(&lab, 1, words)?;
        ensure!(cluster.admin().run(&mut write).is_err(), "the removed member has a majority");
        Ok(())
    };
    expect_held_back(EtcdDisk::Copy, "n0 may be alone")?;
    // Now n1 reaches both, and nobody has told n2.
    cluster.pause(2)?;
    cluster.heal(0)?;
    cluster.cut_pair(0, 2)?;
    cluster.resume(2)?;
    expect_held_back(EtcdDisk::Empty, "could vote for a member that was removed")
}

#[test]
fn after_a_removal_a_member_keeps_its_own_disk_and_an_empty_one_gets_a_new_id() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let cluster = lab.cluster();
    let id = || wait::until("its id", || cluster.etcd_member_id(1));
    cluster.remove_etcd_member(2)?;
    cluster.start_etcd(2)?;
    expect_members(&lab, &[0, 1, 2])?;
    let at_first = id()?;
    cluster.kill_etcd(1)?;
    cluster.start_etcd(1)?;
    cluster.wait_for_etcd_members()?;
    assert_eq!(id()?, at_first);
    cluster.swap_etcd_disk(1, EtcdDisk::Empty)?;
    cluster.start_etcd(1)?;
    cluster.wait_for_etcd_members()?;
    expect_members(&lab, &[0, 1, 2])?;
    assert_ne!(id()?, at_first);
    Ok(())
}

/// A relay would close streams that work, and on which etcd's majority depends.
#[test]
fn a_lost_syn_is_not_taken_for_a_partition() -> Result<()> {
    let lab = TestLab::exactly(&spec(4, &[])?)?;
    let cluster = lab.cluster();
    let leader = cluster.wait_for_etcd_leader()?;
    let caller = cluster.etcd_daemon((leader + 1) % 3).context("it has no member")?;
    let relays = || caller.log().matches("in reach again").count();
    lab.kill_and_wait(leader)?;
    let before = relays();
    let rule = "tcp flags == syn numgen inc mod 4 == 0 drop";
    let chain = format!("chain input {{ type filter hook input priority -1; {rule}; }}");
    let called = cluster.node_namespace((leader + 2) % 3);
    called.run(command("nft").arg(format!("table ip test {{\n{chain}\n}}\n")))?;
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(relays(), before);
    Ok(())
}
