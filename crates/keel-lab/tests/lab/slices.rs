//! `scripts/bench-machines rehearse`: four machines, as network namespaces, each with a node and a slice of the generator.

use std::fs;
use std::net::SocketAddrV4;
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel::config::Config;
use keel_lab::system::{Site, Teardown, command, run, wait};
use keel_load::{SERVERS, Scenario};
use serde_json::Value;

use crate::support::{KEEL_LAB, Turn, unique_name};

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/bench-machines");
const MACHINES: usize = 4;
const WORKLOAD: &str = r#"
subscribers = 100
addresses = 6
connections_per_s = 50
warmup_s = 1
port_rest_s = 0.1
derived = { packets_per_s = 600, live_flows = 1598 }
timeouts = { udp_s = 30, tcp_s = 30 }
class = [
    { name = "udp", proto = "udp", share = 0.5, packets = [[10, 1.0]], gap_ms = 360 },
    { name = "tcp", proto = "tcp", share = 0.5, packets = [[10, 1.0]], gap_ms = 30, frame_bytes = [64, 1518] },
]
hostile = [{ kind = "unsolicited", per_s = 50 }, { kind = "malformed", per_s = 50 }]
phase = [{ seconds = 5 }]
"#;

struct Rehearsal {
    script: Child,
    site: Site,
    _teardown: Teardown,
    _turn: Turn,
}

impl Rehearsal {
    fn start(faults: &str, options: &[&str]) -> Result<Self> {
        let (_turn, site) = (Turn::take()?, Site::named(&unique_name())?);
        let _teardown = site.claim()?;
        fs::write(site.path("workload.toml"), format!("{WORKLOAD}fault = [{faults}]"))?;
        let log = fs::File::create(site.path("log"))?;
        let mut script = command(SCRIPT);
        script.current_dir(site.directory()).env("KEEL_BIN", Path::new(KEEL_LAB).with_file_name(""));
        script.args(["rehearse", "run", &MACHINES.to_string(), "workload.toml"]);
        script.args(["--survey", "1", "--witnesses", "20", "--lost", "lost"]).args(options);
        let script = script.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?;
        Ok(Self { script, site, _teardown, _turn })
    }

    fn file(&self, name: &str) -> Result<String> {
        fs::read_to_string(self.site.path(name)).with_context(|| format!("there is no {name}"))
    }

    /// Runs a command on a machine, from within the rehearsal's own namespaces.
    fn on(&self, machine: usize, words: &[&str]) -> Result<String> {
        let id = self.script.id();
        let inside = fs::read_to_string(format!("/proc/{id}/task/{id}/children"))?;
        let mut nsenter = command("nsenter");
        nsenter.args(["--mount", "--pid", "--wd", "--target", inside.trim()]);
        run(nsenter.args(["ip", "netns", "exec", &format!("m{machine}")]).args(words))
    }

    fn wait_until_generating(&self) -> Result<()> {
        wait::until("the load to begin", || {
            ensure!(self.file("run/n0-slice.log")?.contains("generating"), self.file("log")?);
            Ok(())
        })
    }

    /// The exit status, and the report.
    fn finish(&mut self) -> Result<(i32, Value)> {
        let status = wait::until_within(5 * wait::PATIENCE, "the run to end", || {
            self.script.try_wait()?.context("it goes on")
        })?;
        let report = self.file("run/report.json").context(self.file("log")?)?;
        Ok((status.code().context("a signal ended it")?, serde_json::from_str(&report)?))
    }
}

impl Drop for Rehearsal {
    /// Everything in its namespaces ends with it.
    fn drop(&mut self) {
        let _ = self.script.kill();
        let _ = self.script.wait();
    }
}

/// A crowded machine may miss a limit.
fn assert_no_breach((status, report): &(i32, Value)) {
    assert!(matches!(status, 0 | 3), "{report:#}");
    assert!(
        report["breaches"].as_object().is_some_and(|all| all.values().all(|count| count == 0)),
        "{report:#}"
    );
}

/// With ECMP, probes would go unanswered if any slice went on routing to that machine.
#[test]
fn witnesses_judge_the_shards_of_a_destroyed_machine_and_its_own_flows_are_set_apart() -> Result<()> {
    let faults = "{ at_s = 2, action = 'destroy', target = 1 }";
    let outcome = Rehearsal::start(faults, &["--steering", "ecmp"])?.finish()?;
    assert_no_breach(&outcome);
    let (report, slices) = (&outcome.1, &outcome.1["machines"]["slices"]);
    let [lost] = &slices["lost"].as_array().context("there is no list")?[..] else { panic!("{report:#}") };
    assert_eq!(report["faults"][0]["what"], "destroy n1");
    assert_eq!(lost["part"], 1);
    assert!(
        lost["flows_abandoned"].as_u64() > Some(500) && lost["witness_flows"].as_u64() > Some(150),
        "{report:#}"
    );
    // About 6,800 flows would be live at the end, and the lost slice had a quarter of them.
    assert!((4_000..6_000).contains(&report["flows_listed"].as_u64().unwrap_or(0)), "{report:#}");
    assert!(slices["network_under_load"]["probes"].as_u64() > Some(100), "{report:#}");
    for machine in slices["each"].as_array().context("there is no list")? {
        assert!(
            machine["cores"].as_f64() > Some(0.0) && machine["resident_bytes"].as_u64() > Some(0),
            "{report:#}"
        );
    }
    Ok(())
}

/// The node stays down, so probes would go unanswered if its slice had not told the others to route round it.
#[test]
fn the_slice_beside_a_killed_node_goes_on_through_the_others() -> Result<()> {
    // The first has every slice look for etcd's leader, and does no harm if a crowded machine has just elected another.
    let faults = "{ at_s = 1, action = 'resume', target = 'leader' }, { at_s = 2, action = 'kill', target = 'busiest' }";
    let outcome = Rehearsal::start(faults, &["--steering", "ecmp"])?.finish()?;
    assert_no_breach(&outcome);
    let report = &outcome.1;
    assert!(
        report["flows_swept"].as_u64() > Some(5_500) && report["cores"].as_f64() > Some(0.0),
        "{report:#}"
    );
    assert!(report["machines"]["slices"]["least_witness_share"].as_f64() > Some(0.01), "{report:#}");
    Ok(())
}

/// Ending flows behind the generator's back loses them. Those that send again get a new mapping, and the ports that they
/// had go to other flows.
#[test]
fn lost_flows_changed_mappings_and_shared_ports_are_caught_on_every_machine() -> Result<()> {
    let mut rehearsal = Rehearsal::start("", &["--steering", "direct"])?;
    rehearsal.wait_until_generating()?;
    wait::sleep(Duration::from_secs(2))?;
    let keel = Path::new(KEEL_LAB).with_file_name("keel").display().to_string();
    let end_all = ["flows", "kill", "--subscriber", "0.0.0.0/0", "--yes"];
    rehearsal.on(0, &[&[keel.as_str(), "--config", "run/n0.toml"], &end_all[..]].concat())?;

    let (status, report) = rehearsal.finish()?;
    assert_eq!(status, 1, "{report:#}");
    for breach in ["lost_flows", "remapped", "duplicate_port"] {
        assert!(report["breaches"][breach].as_u64() > Some(0), "{report:#}");
    }
    // Each slice has its own servers. Witnesses are the only way for one shard to have flows of several.
    let (plan, lost) = (Config::load(&rehearsal.site.path("run/n0.toml"))?.plan, rehearsal.file("run/lost")?);
    let mut drivers = std::collections::BTreeMap::<_, std::collections::BTreeSet<_>>::new();
    for line in lost.lines() {
        let ends: Vec<SocketAddrV4> = line.split(' ').filter_map(|word| word.parse().ok()).collect();
        let drives =
            |part: &usize| Scenario::share(&SERVERS, *part, MACHINES).contains(&ends[1].ip().to_bits());
        drivers
            .entry(plan.shard_of_subscriber(*ends[0].ip()))
            .or_default()
            .extend((0..MACHINES).find(drives));
    }
    assert_eq!(drivers.len(), 24, "{drivers:?}");
    assert!(drivers.values().filter(|drivers| drivers.len() > 1).count() > 20, "{drivers:?}");
    Ok(())
}

#[test]
fn a_slice_that_is_lost_with_no_fault_fails_the_run() -> Result<()> {
    let mut rehearsal = Rehearsal::start("", &["--seconds", "2"])?;
    rehearsal.wait_until_generating()?;
    rehearsal.on(0, &["sh", "-c", "kill -KILL $(cat run/n0-slice.pid)"])?;
    let (status, report) = rehearsal.finish()?;
    assert!(status == 1 && report["flows_unjudged"].as_u64() > Some(0), "{report:#}");
    assert_eq!(report["machines"]["slices"]["lost"][0]["was_destroyed"], false);
    Ok(())
}

#[test]
fn a_later_destroy_does_not_excuse_a_slice_that_was_lost_before_it() -> Result<()> {
    let mut rehearsal = Rehearsal::start("{ at_s = 4, action = 'destroy', target = 0 }", &[])?;
    rehearsal.wait_until_generating()?;
    rehearsal.on(0, &["sh", "-c", "kill -KILL $(cat run/n0-slice.pid)"])?;
    let (_, report) = rehearsal.finish()?;
    assert_eq!(report["void"], true, "{report:#}");
    Ok(())
}
