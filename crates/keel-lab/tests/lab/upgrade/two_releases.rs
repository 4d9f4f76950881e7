//! From the last release to this one, and from this one to the next, which `make test-upgrade` builds from `variants/next-format.edit`.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use keel_lab::cluster::Wire;
use keel_lab::system::{Daemon, command, wait};
use keel_lab::traffic::{Load, Traffic};
use keel_lab::{Cluster, Spec};
use nix::sys::signal::Signal;

use super::{FORMAT, expect_refusal, expect_stage};
use crate::etcd_members::expect_members;
use crate::load_balancer;
use crate::support::machine::StallWatch;
use crate::support::promises::{expect_promises_kept, expect_service};
use crate::support::sockets::{TcpFlow, UdpFlow};
use crate::support::{KEEL_LAB, TWO_COPIES, TestLab, server, spec, subscriber};

const LONGEST_OUTAGE: Duration = Duration::from_millis(300);
const LOAD: Load = Load { tcp_streams: 36, udp_streams: 36, new_flow_every: Some(Duration::from_millis(20)) };
const FINISH: [&str; 3] = ["upgrade", "finish", "--yes"];

#[derive(Clone, Copy, PartialEq)]
enum Upgrade {
    FromLast,
    ToNext,
}

impl Upgrade {
    /// A program of the old release, and of the new.
    fn programs(self, program: &str) -> Result<[PathBuf; 2]> {
        let folders = if self == Self::FromLast { ["last-release", "."] } else { [".", "next-release"] };
        let programs = folders.map(|folder| Path::new(KEEL_LAB).with_file_name(folder).join(program));
        ensure!(
            programs.iter().all(|it| it.is_file()),
            "one of {programs:?} does not exist; `make test` and `make test-upgrade` build them"
        );
        Ok(programs)
    }

    /// How many records are converted if there are at least so many `flows`. Format 17 rewrites none.
    fn converted(self, flows: u64) -> RangeInclusive<usize> {
        if self == Self::ToNext { flows as usize..=usize::MAX } else { 0..=0 }
    }

    fn formats(self) -> [String; 2] {
        [0, 1].map(|later| (FORMAT + later - u8::from(self == Self::FromLast)).to_string())
    }
}

/// Makes two tests of each function.
macro_rules! in_both_upgrades {
    ($($test:ident),*) => {$(
        mod $test {
            #[test]
            fn from_the_last_release() -> anyhow::Result<()> {
                super::$test(super::Upgrade::FromLast)
            }

            #[test]
            #[ignore = "`make test-upgrade` runs it"]
            fn to_the_next_release() -> anyhow::Result<()> {
                super::$test(super::Upgrade::ToNext)
            }
        }
    )*};
}

in_both_upgrades!(
    a_cluster_is_upgraded_under_load_through_a_kill_and_a_rollback,
    an_upgrade_is_finished_although_the_command_dies_and_nodes_are_paused_or_killed,
    an_etcd_from_before_the_finish_does_not_let_the_old_release_back_in
);

fn run(lab: &TestLab, program: &Path, words: &[&str]) -> Result<String> {
    let cluster = lab.cluster();
    cluster.admin().run(command(program).args(words).env("KEEL_CONFIG", cluster.config_file(0)))
}

/// As docs/operate/upgrading.md says.
fn restart_with(lab: &TestLab, node: usize, program: &Path) -> Result<()> {
    let cluster = lab.cluster();
    cluster.install(node, program)?;
    cluster.stop(node)?;
    cluster.kill_etcd(node)?;
    cluster.start_etcd(node)?;
    cluster.start_stopped(node)?;
    lab.wait_until_settled().map(drop)
}

/// Returns how many records it converted.
fn finish(lab: &TestLab, program: &Path) -> Result<usize> {
    let said = run(lab, program, &FINISH)?;
    print!("{said}");
    let count = said.lines().find_map(|line| line.strip_suffix(" records were converted.")?.parse().ok());
    count.filter(|_| said.contains("The upgrade is finished")).context(said)
}

fn expect_stays_out(lab: &TestLab, node: usize, program: &Path, why: &str) -> Result<()> {
    lab.cluster().install(node, program)?;
    lab.cluster().start_stopped(node)?;
    lab.expect_logged(node, why)?;
    wait::until("the node to exit", || {
        ensure!(lab.cluster().node_daemon(node).pid().is_none(), "it runs");
        Ok(())
    })
}

/// The last release's guards answer only in the clear.
#[test]
fn guards_of_both_releases_start_and_change_an_etcd_with_tls_together() -> Result<()> {
    let [old, new] = Upgrade::FromLast.programs("keel")?;
    let lab = TestLab::exactly(&Spec { keel: old, etcd_tls: true, ..spec(4, &["etcd.remove_after_s=5"])? })?;
    let (cluster, flow) = (lab.cluster(), UdpFlow::open(&lab, subscriber(1, 1), server(1, 70))?);
    let restart_etcd = || {
        (0..4).try_for_each(|node| cluster.kill_etcd(node))?;
        (0..4).try_for_each(|node| cluster.start_etcd(node))?;
        cluster.wait_for_etcd_members()?;
        expect_members(&lab, &[0, 1, 2])
    };
    for node in [0, 1] {
        restart_with(&lab, node, &new)?;
        expect_members(&lab, &[0, 1, 2])?;
        restart_etcd()?;
    }
    // The spare is old, and so is the member that it stands in for.
    cluster.kill_etcd(2)?;
    expect_members(&lab, &[0, 1, 3])?;
    cluster.start_etcd(2)?;
    expect_members(&lab, &[0, 1, 2])?;
    [2, 3].into_iter().try_for_each(|node| restart_with(&lab, node, &new))?;
    finish(&lab, &new)?;
    restart_etcd()?;
    flow.expect_alive()
}

fn a_cluster_is_upgraded_under_load_through_a_kill_and_a_rollback(upgrade: Upgrade) -> Result<()> {
    crate::support::Kind::Timed.declare()?;
    let [old, new] = upgrade.programs("keel")?;
    let lab = TestLab::exactly(&Spec { keel: old.clone(), ..spec(4, &["log.directory=blocks"])? })?;
    let (cluster, traffic) = (lab.cluster(), Traffic::start(&lab, LOAD)?);
    let [format, next] = upgrade.formats();
    let first = UdpFlow::open(&lab, subscriber(201, 1), server(201, 70))?;
    let before = jiff::Timestamp::now().to_string();
    // As in `takeover_time`, any time for which the machine itself stood still is taken off.
    let mut too_long = Vec::new();
    let mut step = |name: &str, work: &dyn Fn() -> Result<()>| {
        let (watch, start) = (StallWatch::start()?, SystemTime::now());
        work().and_then(|()| expect_service(&traffic)).context(name.to_owned())?;
        let streams = traffic.take_stalls();
        let (outage, stalled) = (streams.udp, watch.finish().within_outage(streams));
        let account =
            format!("{name}: the longest outage was {outage:.1?}, and the machine stalled for {stalled:.1?}");
        println!("{account}; it took {:.1?}", start.elapsed()?);
        too_long.extend((outage > LONGEST_OUTAGE + stalled).then_some(account));
        anyhow::Ok(())
    };

    step("upgrading n0 and n1", &|| [0, 1].into_iter().try_for_each(|node| restart_with(&lab, node, &new)))?;
    step("using both commands", &|| {
        print!("{}", expect_stage(&lab, "rolling", &format)?);
        for (program, timeout) in [(&old, "timeouts.udp_s=400"), (&new, "timeouts.udp_s=500")] {
            let file = lab.changed_config(0, &[timeout], "wanted.toml")?;
            run(&lab, program, &["apply", "--yes", &file.to_string_lossy()])?;
            for command in ["status", "flows", "events", "verify"] {
                wait::until(command, || run(&lab, program, &[command]))?;
            }
            expect_refusal(run(&lab, program, &FINISH), "restart n2, n3 with")?;
        }
        Ok(())
    })?;
    for (name, node) in [("killing n1, which is new", 1), ("killing n2, which is old", 2)] {
        step(name, &|| {
            lab.kill_and_wait(node)?;
            cluster.restart(node)?;
            lab.wait_until_settled().map(drop)
        })?;
    }
    step("rolling n0 back", &|| restart_with(&lab, 0, &old))?;
    step("upgrading the rest", &|| {
        [0, 2, 3].into_iter().try_for_each(|node| restart_with(&lab, node, &new))
    })?;
    step("rolling n3 back and forth at the last moment", &|| {
        ensure!(expect_stage(&lab, "ready", &format)?.contains("Next: run `keel upgrade finish`"));
        expect_refusal(run(&lab, &old, &FINISH), "run the new release's command")?;
        run(&lab, &new, &["upgrade", "finish", "--dry-run"])?;
        restart_with(&lab, 3, &old)?;
        // The old release would take a new record's mark for 2^40 packets.
        let listed: serde_json::Value =
            wait::until("a listing", || run(&lab, &old, &["flows", "--json"]))?.parse()?;
        let counts =
            listed["flows"].as_array().into_iter().flatten().filter_map(|flow| flow["packets"].as_u64());
        ensure!(counts.max().is_some_and(|most| most < 1 << 32), "a record is in the new format already");
        restart_with(&lab, 3, &new)
    })?;
    step("finishing", &|| {
        let due = upgrade.converted(cluster.status()?.flows);
        ensure!(due.contains(&finish(&lab, &new)?), "the records that were converted are not {due:?}");
        print!("{}", expect_stage(&lab, "finished", &next)?);
        ["status", "flows"]
            .iter()
            .try_for_each(|command| expect_refusal(run(&lab, &old, &[command]), "too old"))
    })?;
    step("trying to roll n3 back too late", &|| {
        cluster.stop(3)?;
        expect_stays_out(&lab, 3, &old, "too old")?;
        cluster.install(3, &new)?;
        cluster.start_stopped(3)?;
        lab.wait_until_settled().map(drop)
    })?;
    step("killing n0 in the new format", &|| lab.kill_and_wait(0))?;

    wait::until("the copies to be compared", || lab.keel(&["verify"]))?;
    assert_eq!(lab.counter("messages_malformed")?, 0);
    // A second earlier, the log may not have begun.
    let who = wait::until("an answer", || {
        lab.keel(&["who", &first.external.to_string(), "--at", &before, "--tolerance", "0"])
    })?;
    ensure!(who.starts_with("100.64.0.201 "), who);
    first.expect_alive()?;
    expect_promises_kept(&lab, traffic)?;
    ensure!(too_long.is_empty(), "no promise was broken but that of the takeover: {too_long:#?}");
    Ok(())
}

/// Every node has the new release, and the cluster is still in the old format.
fn ready_lab(old: &Path, new: &Path) -> Result<TestLab> {
    let lab = TestLab::of(&Spec { keel: old.to_owned(), ..spec(4, &[TWO_COPIES])? })?;
    (0..4).try_for_each(|node| restart_with(&lab, node, new))?;
    Ok(lab)
}

fn an_upgrade_is_finished_although_the_command_dies_and_nodes_are_paused_or_killed(
    upgrade: Upgrade,
) -> Result<()> {
    let [old, new] = upgrade.programs("keel")?;
    let lab = ready_lab(&old, &new)?;
    let (cluster, traffic, [_, next]) = (lab.cluster(), Traffic::start(&lab, LOAD)?, upgrade.formats());
    restart_with(&lab, 3, &old)?;
    cluster.pause(3)?;
    cluster.wait_until_protected_without(3)?;
    expect_refusal(run(&lab, &new, &FINISH), "restart n3 with")?;
    cluster.install(3, &new)?;
    cluster.restart(3)?;
    lab.wait_until_settled()?;

    // With every node paused, the command gets no further than its first write.
    let nodes: Vec<_> = (0..4).map(|node| cluster.node_daemon(node)).collect();
    let mut keel = cluster.keel()?;
    Daemon::signal_all(&nodes, Signal::SIGSTOP)?;
    let mut finishing = cluster.admin().enter(|| Ok(keel.args(FINISH).stdout(Stdio::null()).spawn()?))?;
    let raised = wait::until("the first write", || {
        ensure!(cluster.get_from_etcd("identity")?.contains(&format!("\"runtime\":{next}")), "there is none");
        Ok(())
    });
    finishing.kill().and_then(|()| finishing.wait())?;
    raised?;
    Daemon::signal_all(&nodes[..3], Signal::SIGCONT)?;
    ensure!(expect_stage(&lab, "converting", &next)?.contains("run `keel upgrade finish` again"));
    cluster.wait_until_protected_without(3)?;

    cluster.kill(2)?;
    let due = upgrade.converted(1);
    ensure!(due.contains(&finish(&lab, &new)?), "the records that were left to convert are not {due:?}");
    cluster.resume(3)?;
    cluster.restart(2)?;
    lab.wait_until_settled()?;
    lab.expect_logged(3, &format!("this node writes format {next}"))?;
    expect_stage(&lab, "finished", &next)?;
    expect_service(&traffic)?;
    wait::until("the copies to be compared", || lab.keel(&["verify"]))?;
    expect_promises_kept(&lab, traffic)
}

fn an_etcd_from_before_the_finish_does_not_let_the_old_release_back_in(upgrade: Upgrade) -> Result<()> {
    let [old, new] = upgrade.programs("keel")?;
    let lab = ready_lab(&old, &new)?;
    let (cluster, traffic) = (lab.cluster(), Traffic::start(&lab, LOAD)?);
    cluster.snapshot_etcd()?;
    finish(&lab, &new)?;
    for take_back in [Cluster::restore_etcd, Cluster::wipe_etcd] {
        take_back(cluster)?;
        lab.expect_warning("run `keel restore-map`")?;
        expect_refusal(run(&lab, &new, &FINISH), "restore-map")?;
        ensure!(run(&lab, &old, &["restore-map"]).is_err(), "the old release has confirmed etcd");
        ensure!(
            run(&lab, &old, &["create", "--yes"]).is_err(),
            "the old release has created the cluster anew"
        );
        wait::until("the map to be restored", || run(&lab, &new, &["restore-map"]))?;
        expect_refusal(run(&lab, &old, &FINISH), "too old")?;
        ensure!(run(&lab, &new, &FINISH)?.contains("already"));
        lab.wait_until_settled()?;
    }
    lab.kill_and_wait(3)?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

#[test]
#[ignore = "`make test-upgrade` runs it"]
fn another_function_changes_its_records_and_gains_a_setting() -> Result<()> {
    let [old, new] = Upgrade::ToNext.programs("load-balancer")?;
    let lab = load_balancer::up(Wire::Vxlan, "function.check_interval_ms=0")?;
    let servers = (1..=3).map(|number| load_balancer::backend(&lab, number)).collect::<Result<Vec<_>>>()?;
    let open = || load_balancer::open(&lab, &servers.iter().collect::<Vec<_>>());
    let mut flows = open()?;
    for (node, program) in [(0, &new), (1, &new), (0, &old), (2, &new), (0, &new)] {
        restart_with(&lab, node, program)?;
        flows.extend(open()?);
        flows.iter().try_for_each(TcpFlow::exchange)?;
    }
    let file = lab.changed_config(0, &["function.owner='web team'"], "wanted.toml")?;
    let apply = || run(&lab, &new, &["apply", "--yes", &file.to_string_lossy()]);
    expect_refusal(apply(), "`function.owner` is new in this release")?;

    ensure!(finish(&lab, &new)? >= flows.len(), "some connections were not converted");
    expect_stage(&lab, "finished", &format!("{}.1", FORMAT + 1))?;
    apply()?;
    flows.extend(open()?);
    lab.cluster().wait_until_protected()?;
    lab.cluster().kill(1)?;
    flows.iter().try_for_each(TcpFlow::exchange)
}
