//! While a member stays off, etcd waits. `keel status` names the command that lets it go on, which refuses what is unsafe (rule 16).

use anyhow::{Context, Result, ensure};
use keel_lab::Spec;
use keel_lab::cluster::EtcdDisk;
use keel_lab::system::{command, wait};
use serde_json::Value;

use crate::etcd_forks::{expect_guard_to_say, open_flows};
use crate::etcd_members::{SHORT_REST, allow_five_members, apply_another_policy, expect_members};
use crate::support::sockets::UdpFlow;
use crate::support::{TestLab, spec};

/// On its output or as its error.
fn expect_to_say(lab: &TestLab, command: &[&str], words: &str) -> Result<String> {
    wait::until(&format!("`keel {}` to say {words:?}", command.join(" ")), || {
        let output = lab.cluster().admin().enter(|| Ok(lab.cluster().keel()?.args(command).output()?))?;
        let said = String::from_utf8([output.stdout, output.stderr].concat())?;
        ensure!(said.contains(words), said);
        Ok(said)
    })
}

fn expect_refusal(lab: &TestLab, off: &str, words: &str) -> Result<()> {
    let said = lab.keel(&["resume-etcd", "--yes", "--off", off]).err().context("it was not refused")?;
    ensure!(format!("{said:#}").contains(words), said);
    expect_etcd_down(lab)
}

fn expect_etcd_down(lab: &TestLab) -> Result<()> {
    let words = ["--endpoints=192.0.2.10:2379", "--command-timeout=500ms", "get", "anything"];
    ensure!(lab.cluster().admin().run(command("etcdctl").args(words)).is_err(), "etcd runs");
    Ok(())
}

pub fn resume_as_status_says(lab: &TestLab, flags: &str) -> Result<()> {
    let command = format!("resume-etcd {flags}");
    expect_to_say(lab, &["status"], &format!("`keel {command}` on "))?;
    lab.keel(&Vec::from_iter(command.split(' ').chain(["--yes"]))).map(drop)
}

fn read(lab: &TestLab, key: &str) -> Result<String> {
    wait::until("a read", || lab.cluster().get_from_etcd(key))
}

fn black_out_but(lab: &TestLab, back: &[usize]) -> Result<()> {
    lab.cluster().black_out()?;
    back.iter().try_for_each(|&node| lab.cluster().restart(node))
}

fn resume_after_a_blackout(spec: &Spec, back: &[usize]) -> Result<()> {
    let lab = TestLab::exactly(spec)?;
    let cluster = lab.cluster();
    apply_another_policy(&lab)?;
    lab.wait_until_settled()?;
    let identity = read(&lab, "identity")?;
    wait::until("a write", || cluster.put_in_etcd("latest", b"kept"))?;
    black_out_but(&lab, back)?;
    expect_to_say(&lab, &["status"], "no answer from n2")?;
    expect_refusal(&lab, "n1", "`keel resume-etcd --off n2` on n0 or n1")?;
    resume_as_status_says(&lab, "--off n2")?;
    cluster.wait_until_protected_without(2)?;
    lab.expect_answer(&["audit-log"], "resume-etcd --off n2")?;
    assert_eq!(read(&lab, "latest")?.trim(), "kept");
    assert!(read(&lab, "policy")?.contains("407") && read(&lab, "identity")? == identity);
    let flows = wait::until("every subscriber to be served", || open_flows(&lab))?;

    cluster.restart(2)?;
    lab.wait_until_settled()?;
    expect_members(&lab, &[0, 1, 2])?;
    flows.iter().try_for_each(UdpFlow::expect_alive)
}

#[test]
fn two_of_three_servers_go_on_after_a_blackout_with_the_last_write_and_the_third_joins_them() -> Result<()> {
    resume_after_a_blackout(&spec(3, &[SHORT_REST])?, &[0, 1])
}

#[test]
fn so_do_three_of_four_in_three_zones_with_fencing() -> Result<()> {
    resume_after_a_blackout(&Spec { fencing: true, zones: Some(3), ..spec(4, &[SHORT_REST])? }, &[0, 1, 3])
}

#[test]
fn three_of_five_members_go_on_and_two_do_not() -> Result<()> {
    let lab = TestLab::exactly(&spec(5, &[SHORT_REST])?)?;
    allow_five_members(&lab)?;
    expect_members(&lab, &[0, 1, 2, 3, 4])?;
    lab.wait_until_settled()?;
    black_out_but(&lab, &[0, 3])?;
    expect_to_say(&lab, &["status"], "too few members")?;
    expect_refusal(&lab, "n1", "too few members")?;
    lab.cluster().restart(4)?;
    resume_as_status_says(&lab, "--off n1 --off n2")?;
    wait::until("every subscriber to be served", || open_flows(&lab))?;
    [1, 2].into_iter().try_for_each(|node| lab.cluster().restart(node))?;
    expect_members(&lab, &[0, 1, 2, 3, 4])?;
    lab.wait_until_settled().map(drop)
}

#[test]
fn a_member_that_restarts_just_after_anothers_death_goes_on_and_no_flow_is_lost() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let (cluster, flows) = (lab.cluster(), open_flows(&lab)?);
    lab.kill_and_wait(2)?;
    cluster.restart(1)?;
    resume_as_status_says(&lab, "--off n2")?;
    cluster.wait_until_protected_without(2)?;
    flows.iter().try_for_each(UdpFlow::expect_alive)
}

/// Only the member that stays away has the new policy: one of the others was down, and one comes back with an old disk.
#[test]
fn etcd_goes_on_neither_from_a_disk_that_a_node_shows_to_be_old_nor_beside_a_server_that_has_power()
-> Result<()> {
    let lab = TestLab::of(&Spec { fencing: true, ..spec(4, &[SHORT_REST])? })?;
    let cluster = lab.cluster();
    cluster.kill_etcd(1)?;
    wait::until("a write", || cluster.put_in_etcd("later", b""))?;
    let mut ask = command("etcdctl");
    ask.args(["--endpoints=192.0.2.10:2379", "get", "later", "--write-out=json"]);
    let written: Value = serde_json::from_str(&wait::until("a read", || cluster.admin().run(&mut ask))?)?;
    wait::until("n0's disk to have a note of that revision", || {
        let noted: Value =
            serde_json::from_slice(&std::fs::read(cluster.etcd_data_dir(0).join("member/progress.json"))?)?;
        ensure!(noted["revision"].as_i64() >= written["header"]["revision"].as_i64(), noted);
        Ok(())
    })?;
    cluster.copy_etcd_disk(0)?;
    // Each entry after that note could have raised the revision, and so excuses one write.
    (0..30).try_for_each(|_| wait::until("a write", || cluster.put_in_etcd("later", b"")))?;
    apply_another_policy(&lab)?;
    cluster.kill_together(&[0, 1, 2])?;
    cluster.swap_etcd_disk(0, EtcdDisk::Copy)?;
    [0, 1].into_iter().try_for_each(|node| cluster.restart(node))?;
    expect_to_say(&lab, &["status"], "has seen writes that no disk here has")?;
    expect_refusal(&lab, "n2", "has seen writes that no disk here has")?;
    cluster.restart(2)?;
    lab.wait_until_settled()?;
    assert!(read(&lab, "policy")?.contains("407"));

    cluster.wait_for_etcd_members()?;
    cluster.cut(2)?;
    cluster.restart(1)?;
    expect_to_say(&lab, &["status"], "no answer from n2, which may be alone")?;
    expect_refusal(&lab, "n2", "n2 has power")
}

/// An earlier release was about to found a new etcd on n0, and the late server is back.
#[test]
fn the_old_etcd_never_runs_once_a_log_was_left_to_a_new_one() -> Result<()> {
    let lab = TestLab::up(3, &[SHORT_REST])?;
    let cluster = lab.cluster();
    cluster.black_out()?;
    let heir = cluster.etcd_data_dir(1).join("member/heir");
    std::fs::write(&heir, "192.0.2.10\n")?;
    [0, 1].into_iter().try_for_each(|node| cluster.restart(node))?;
    expect_to_say(&lab, &["status"], "n1 has left its log")?;
    expect_refusal(&lab, "n2", "n1 has left its log")?;
    cluster.restart(2)?;
    wait::until("a guard to heed it", || {
        let mut logs = (0..3).filter_map(|node| cluster.etcd_daemon(node)).map(|guard| guard.log());
        logs.find(|log| log.contains("n0 was to found a new etcd")).context("none does")
    })?;
    cluster.excuse_absent_etcd_members(1)?;
    expect_guard_to_say(&lab, 1, "the operator says")?;
    expect_etcd_down(&lab)?;

    std::fs::remove_file(heir)?;
    cluster.restart(1)?;
    lab.wait_until_settled().map(drop)
}
