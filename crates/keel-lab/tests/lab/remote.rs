//! `keel-lab bench --at`, set up as `docs/dev/bench.md` says, with a loopback address for each machine.
//!
//! ```text
//!  part 0 (127.0.2.1) ──┬── n0, n1, n2, each with etcd (127.0.1.1 to 3)
//!  part 1 (127.0.2.2) ──┘
//! ```

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Output};
use std::thread;

use anyhow::{Context, Result};
use keel_lab::system::{Namespace, Site, Teardown, command};
use serde_json::Value;

use crate::support::{KEEL_LAB, Turn, unique_name};

const WORKLOAD: &str = r#"
subscribers = 100
addresses = 4
connections_per_s = 50
warmup_s = 1
derived = { packets_per_s = 400, live_flows = 1510 }
timeouts = { udp_s = 30, tcp_s = 30 }
class = [
    { name = "udp", proto = "udp", share = 0.5, packets = [[6, 1.0]], gap_ms = 30 },
    { name = "tcp", proto = "tcp", share = 0.5, packets = [[6, 1.0]], gap_ms = 30, frame_bytes = [64, 1518] },
]
hostile = [{ kind = "unsolicited", per_s = 50 }]
phase = [{ seconds = 3 }]
fault = [{ at_s = 0.5, action = "pause", target = 2 }, { at_s = 1.5, action = "resume" }]
"#;

struct Machines {
    site: Site,
    namespace: Namespace,
    _teardown: Teardown,
    _turn: Turn,
}

impl Machines {
    /// Writes the configurations, and starts nothing.
    fn new() -> Result<Self> {
        let (_turn, site) = (Turn::take()?, Site::named(&unique_name())?);
        let machines = Self { _teardown: site.claim()?, namespace: site.add_namespace("all")?, site, _turn };
        // Full-size frames then have to travel in fragments, as on most networks.
        machines.namespace.ip("link set lo mtu 1500")?;
        fs::write(machines.site.path("workload.toml"), WORKLOAD)?;
        machines.namespace.run(machines.bench().args(["--write-configs", "configs"]))?;
        Ok(machines)
    }

    fn bench(&self) -> Command {
        let mut bench = command(KEEL_LAB);
        bench.current_dir(self.site.directory()).args(["bench", "workload.toml", "--nodes", "3", "--json"]);
        bench.args(["--at", "127.0.1.1,127.0.1.2,127.0.1.3", "--generators", "127.0.2.1,127.0.2.2"]);
        bench
    }

    fn start_nodes(&self) -> Result<()> {
        let keel = Path::new(KEEL_LAB).with_file_name("keel");
        for name in ["n0", "n1", "n2"] {
            let file = |ending| self.site.path(&format!("configs/{name}{ending}"));
            self.site
                .daemon(&format!("{name}-etcd"))
                .start(&self.namespace, &["sh".into(), file("-etcd.sh")])?;
            let words = [keel.clone(), "node".into(), "--config".into(), file(".toml")];
            self.site.daemon(name).start(&self.namespace, &words)?;
        }
        Ok(())
    }

    /// Runs both parts to their end, each with further arguments of its own.
    fn run(&self, further: [&[&str]; 2]) -> Result<[Output; 2]> {
        let part = |part: usize| {
            let mut bench = self.bench();
            bench.args(["--configs", "configs", "--part", &part.to_string()]).args(further[part]);
            self.namespace.enter(|| Ok(bench.output()?))
        };
        thread::scope(|scope| {
            let other = scope.spawn(|| part(1));
            Ok([part(0)?, other.join().expect("it does not panic")?])
        })
    }
}

#[test]
fn two_parts_judge_one_run_through_a_fault() -> Result<()> {
    let machines = Machines::new()?;
    machines.start_nodes()?;
    let pid = machines.site.daemon("n2").pid().context("n2 has exited")?;
    let script = machines.site.path("fault");
    let cases = format!("'pause 2') kill -STOP {pid};; 'resume 2') kill -CONT {pid};; *) exit 1;;");
    fs::write(&script, format!("#!/bin/sh\ncase \"$*\" in {cases} esac\n"))?;
    fs::set_permissions(&script, PermissionsExt::from_mode(0o755))?;

    let [leader, follower] = machines.run([&["--fault-command", "./fault"], &[]])?;
    assert!(follower.status.success(), "{follower:?}\n{leader:?}");
    // A crowded machine may miss a limit.
    assert!(matches!(leader.status.code(), Some(0 | 3)), "{leader:?}");
    let report: Value = serde_json::from_slice(&leader.stdout)?;
    let breaches = report["breaches"].as_object().context("no breaches are listed")?;
    assert!(breaches.values().all(|count| count == 0), "{report:#}");
    assert_eq!(report["flows_with_probes_dropped"], 0, "{report:#}");
    // About 4,900 flows are live at the end, and one part has only half of them.
    assert!(report["flows_swept"].as_u64() > Some(3_300), "{report:#}");
    assert!(report["flows_listed"].as_u64() > Some(3_300), "{report:#}");
    assert_eq!(report["faults"][0]["what"], "pause n2");
    assert_eq!(report["machines"]["faults_injected_by"], "./fault");

    let [leader, _] = machines.run([&[], &[]])?;
    assert_refused(&leader, "already hold");
    Ok(())
}

#[test]
fn parts_and_configurations_of_different_runs_are_refused() -> Result<()> {
    let machines = Machines::new()?;
    for part in machines.run([&[], &["--seed", "2"]])? {
        assert_refused(&part, "parts 0 and 1 differ in their --seed");
    }
    for part in machines.run([&["--pace", "2"]; 2])? {
        assert_refused(&part, "was written for another run");
    }
    Ok(())
}

fn assert_refused(part: &Output, reason: &str) {
    assert!(
        part.status.code() == Some(1) && String::from_utf8_lossy(&part.stderr).contains(reason),
        "{part:?}"
    );
}
