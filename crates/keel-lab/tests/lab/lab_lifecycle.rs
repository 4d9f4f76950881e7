//! The `keel-lab` command: labs keep to themselves, and leave nothing behind however they end.

use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use keel_lab::addresses::Side;
use keel_lab::system::{Daemon, Site, command, run, wait};
use keel_lab::{Cluster, Lab};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

use crate::support::sockets::UdpFlow;
use crate::support::{
    KEEL_LAB, SMALL_TABLE, TestLab, Turn, expect_nothing_left, server, spec, subscriber, unique_name,
};

#[test]
fn every_command_works_and_down_leaves_nothing() -> Result<()> {
    let lab = CommandLine::new()?;
    lab.run(&format!("up --nodes 3 --pool 198.18.4.0/28 --set {SMALL_TABLE}"))?;
    lab.expect_error("up --nodes 3", "already exists")?;
    lab.expect_error("kill 3", "0 to 2")?;
    let cluster = Cluster::open(&lab.site)?;
    for (fault, repair) in [("kill", "restart"), ("pause", "resume"), ("isolate", "heal"), ("cut", "heal")] {
        lab.run(&format!("{fault} 0"))?;
        cluster.wait_until_protected_without(0)?;
        let status: Value = serde_json::from_str(&lab.run("keel -- status --json")?)?;
        assert_eq!(status["shards"], 16, "one for each address of the pool");
        lab.run(&format!("{repair} 0"))?;
        cluster.wait_until_settled()?;
    }
    lab.run("pause 1")?;
    lab.run("down")?;
    lab.expect_nothing_left()?;
    lab.run("down")?;
    lab.expect_error("kill 0", "is not up")
}

#[test]
fn a_failed_up_says_why_and_leaves_nothing() -> Result<()> {
    let lab = CommandLine::new()?;
    for (arguments, reason) in [
        ("--nodes 1", "second copy"),
        ("--nodes 101", "2 to 100"),
        ("--nodes 3 --steering direct --set nat.enabled=false", "`[bgp]` announces the pool"),
        ("--nodes 3 --pool 198.19.0.0/24", "overlaps"),
        ("--nodes 3 --set node.no_such_setting=1", "no_such_setting"),
        // Valid on paper, so this one fails only when the nodes start.
        (&format!("--nodes 3 --set {SMALL_TABLE} --set wire.listen=198.51.100.250:4789"), "The log of n"),
    ] {
        lab.expect_error(&format!("up {arguments}"), reason)?;
        lab.expect_nothing_left()?;
    }
    Ok(())
}

#[test]
fn an_interrupted_up_leaves_nothing() -> Result<()> {
    let lab = CommandLine::new()?;
    // These rules stop the probe, so `up` cannot finish before the signal comes.
    let up = format!("up --nodes 3 --set {SMALL_TABLE} --set firewall.rules=[{{action='drop'}}]");
    for (signal, started) in [(Signal::SIGINT, "irouter"), (Signal::SIGTERM, "n2")] {
        let mut child = lab.command(&up).stderr(Stdio::null()).spawn()?;
        let under_way = wait::until("`up` to be under way", || {
            ensure!(lab.site.daemon(started).is_running(), "{started} has not started");
            Ok(())
        });
        kill(Pid::from_raw(child.id().cast_signed()), signal)?;
        assert!(!child.wait()?.success());
        under_way?;
        lab.expect_nothing_left()?;
    }
    Ok(())
}

#[test]
fn two_labs_run_side_by_side() -> Result<()> {
    let first = TestLab::up(3, &[])?;
    // A name that begins with the other's, to tempt `down`.
    let second = Lab::up(&format!("{}-b", first.cluster().site().name()), &spec(3, &[])?)?;
    let open = |lab| UdpFlow::open(lab, subscriber(1, 5000), server(1, 70));
    let (in_first, in_second) = (open(&first)?, open(&second)?);
    first.cluster().kill(0)?;
    in_first.expect_alive()?;
    first.cluster().site().remove()?;
    second.wait_until_settled()?;
    in_second.expect_alive()?;
    second.host(Side::Inside).run(command("ping").args(["-c", "1", "-w", "60", "198.19.0.1"])).map(drop)
}

#[test]
fn a_calm_lab_refuses_every_fault_and_outlasts_a_stall_of_a_second() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    let cluster = lab.cluster();
    for fault in [Cluster::kill, Cluster::pause, Cluster::cut, Cluster::stop, Cluster::kill_etcd] {
        let refusal = fault(cluster, 0).expect_err("it is calm").to_string();
        assert!(refusal.contains("takes no fault"), "{refusal}");
    }
    // As a host does when it takes their CPUs away.
    let leader = cluster.wait_for_etcd_leader()?;
    let stalled = [cluster.daemons(leader), vec![lab.router_daemon(Side::Inside)]].concat();
    let signal_all = |signal| {
        stalled
            .iter()
            .filter_map(Daemon::pid)
            .try_for_each(|pid| kill(Pid::from_raw(pid.cast_signed()), signal))
    };
    let logs = || Vec::from_iter((0..3).flat_map(|node| cluster.daemons(node)).map(|daemon| daemon.log()));
    let alarms = || {
        ["-> Suspected", "BFD is down", "new election"].map(|words| logs().concat().matches(words).count())
    };
    let before = alarms();
    signal_all(Signal::SIGSTOP)?;
    wait::sleep(Duration::from_secs(1))?;
    signal_all(Signal::SIGCONT)?;
    assert_eq!((lab.wait_until_settled()?.failovers, alarms()), (0, before));
    Ok(())
}

#[test]
fn the_demo_reports_a_kill() -> Result<()> {
    let _turn = Turn::take()?;
    let report: Value =
        serde_json::from_str(&run(command(KEEL_LAB).args(["demo", "--json", "--target", "leader"]))?)?;
    assert_eq!((&report["resets"], &report["changed_mappings"]), (&0.into(), &0.into()));
    assert_eq!(report["kills"][0]["hosted_etcd_leader"], true);
    assert!(report["kills"][0]["taken_over_by"].as_object().is_some_and(|heirs| !heirs.is_empty()));
    Ok(())
}

/// Runs `keel-lab` on one name, and cleans up after a test that fails.
struct CommandLine {
    site: Site,
    _turn: Turn,
}

impl CommandLine {
    fn new() -> Result<Self> {
        // The suffix keeps this name from being the beginning of another.
        Ok(Self { _turn: Turn::take()?, site: Site::named(&format!("{}z", unique_name()))? })
    }

    fn command(&self, line: &str) -> Command {
        let mut words = line.split(' ');
        let mut command = command(KEEL_LAB);
        command.args(words.next()).args(["--name", self.site.name()]).args(words);
        command
    }

    /// This reads the output to its end, so it would hang if a daemon kept that open.
    fn run(&self, line: &str) -> Result<String> {
        run(&mut self.command(line))
    }

    fn expect_error(&self, line: &str, reason: &str) -> Result<()> {
        let output = self.command(line).output()?;
        let errors = String::from_utf8_lossy(&output.stderr);
        ensure!(
            !output.status.success() && errors.contains(reason),
            "`{line}` should fail on {reason:?}: {errors}"
        );
        Ok(())
    }

    fn expect_nothing_left(&self) -> Result<()> {
        expect_nothing_left(self.site.name())
    }
}

impl Drop for CommandLine {
    fn drop(&mut self) {
        self.site.remove().expect("the lab can be removed");
    }
}
