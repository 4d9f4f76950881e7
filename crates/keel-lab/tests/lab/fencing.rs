//! A server that a fencing agent finds off is forgotten, and no other (rule 11).

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use keel_lab::Spec;
use keel_lab::addresses::Side;
use keel_lab::cluster::FENCE_AGENT;
use keel_lab::system::{Daemon, wait};
use nix::sys::signal::Signal;

use crate::etcd_forks::open_flows;
use crate::support::promises::start_load;
use crate::support::sockets::{UdpFlow, deliver, udp};
use crate::support::{TWO_COPIES, TestLab, server, spec};

/// etcd keeps its majority without them.
const PAIR: [usize; 2] = [2, 3];

fn fenced_lab() -> Result<TestLab> {
    TestLab::of(&Spec { fencing: true, ..spec(4, &[TWO_COPIES, "nat.port_rest_s=1"])? })
}

/// Puts a shell script in place of the agent, which it may run as `"$0.real"`.
fn wrap_agent(lab: &TestLab, script: &str) -> Result<()> {
    let agent = lab.cluster().site().path(FENCE_AGENT);
    let [real, new] = ["real", "new"].map(|ending| agent.with_extension(ending));
    if !real.exists() {
        fs::copy(&agent, &real)?;
    }
    fs::copy(&real, &new)?;
    fs::write(&new, format!("#!/bin/sh\n{script}\n"))?;
    Ok(fs::rename(new, agent)?)
}

fn wait_for_lines(lab: &TestLab, file: &str, words: &str, times: usize) -> Result<()> {
    wait::until(&format!("{times} times {words:?} in {file}"), || {
        ensure!(
            fs::read_to_string(lab.cluster().site().path(file))?.matches(words).count() >= times,
            "not yet"
        );
        Ok(())
    })
}

fn losses(lab: &TestLab) -> Result<u32> {
    Ok(lab.cluster().wait_until_protected()?.map.iter().map(|shard| shard.losses).sum())
}

#[test]
fn shards_open_by_themselves_once_their_holders_are_off_and_no_sooner() -> Result<()> {
    let lab = fenced_lab()?;
    let (cluster, flows, _traffic) = (lab.cluster(), open_flows(&lab)?, start_load(&lab)?);
    lab.expect_no_warning()?;
    assert!(!lab.status(&[])?.1.contains("[fencing]"));
    wrap_agent(&lab, r#"tee -a "$0.asked" | "$0.real""#)?;
    Daemon::signal_all(&PAIR.map(|node| cluster.node_daemon(node)), Signal::SIGSTOP)?;
    wait_for_lines(&lab, "fence-agent.asked", "plug=n3", 2)?;
    Daemon::signal_all(&PAIR.map(|node| cluster.node_daemon(node)), Signal::SIGCONT)?;
    let map = lab.wait_until_settled()?.map;
    flows.iter().try_for_each(UdpFlow::expect_alive)?;
    assert_eq!(losses(&lab)?, 0);

    cluster.kill_together(&PAIR)?;
    // To another server, so that each is a new flow.
    let elsewhere = server(200, 1000);
    let listener = udp(&lab, Side::Outside, elsewhere)?;
    flows.iter().try_for_each(|flow| deliver(&flow.client, elsewhere, &listener).map(drop))?;
    let doomed = map.iter().filter(|shard| shard.is_held_by("n2") && shard.is_held_by("n3")).count();
    assert!(doomed > 0 && losses(&lab)? as usize == doomed, "{doomed} were doomed");
    PAIR.into_iter().try_for_each(|node| cluster.restart(node))?;
    lab.wait_until_settled().map(drop)
}

#[test]
fn an_answer_that_comes_after_the_server_is_on_again_does_not_end_its_new_run() -> Result<()> {
    let lab = fenced_lab()?;
    let cluster = lab.cluster();
    let slow = r#"said=$("$0.real") && { echo "$said"; exit; }
        echo held >>"$0.log"; until [ -e "$0.go" ]; do sleep 0.1; done; echo "$said"; echo told >>"$0.log"; exit 2"#;
    wrap_agent(&lab, slow)?;
    // Only then is some shard on these two alone, so that the agent is asked.
    lab.wait_until_settled()?;
    cluster.kill_together(&PAIR)?;
    wait_for_lines(&lab, "fence-agent.log", "held", 2)?;
    PAIR.into_iter().try_for_each(|node| cluster.restart(node))?;
    lab.wait_until_settled()?;
    fs::write(cluster.site().path("fence-agent.go"), "")?;
    wait_for_lines(&lab, "fence-agent.log", "told", 2)?;
    wait::sleep(Duration::from_secs(1))?;
    lab.wait_until_settled().map(drop)
}

#[test]
fn an_agent_that_fails_is_named_and_forgets_nobody() -> Result<()> {
    let lab = fenced_lab()?;
    let cluster = lab.cluster();
    wrap_agent(&lab, "echo 'no such option' >&2; exit 2")?;
    cluster.kill_together(&PAIR)?;
    lab.expect_warning("fencing does not work for n3")?;
    lab.expect_warning("no such option")?;
    lab.expect_warning(
        "closed until a node returns that may have the copy or the log that they need: n2, n3.",
    )?;

    wrap_agent(&lab, "echo 'Status: OFF'; exit 2")?;
    cluster.restart(3)?;
    lab.expect_warning("fencing does not work for n3: the agent calls it off while it runs")
}

#[test]
fn status_says_when_a_cluster_has_no_agent() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    assert!(lab.status(&[])?.1.contains("note: no `[fencing]` agent is set"));
    lab.expect_no_warning()
}
