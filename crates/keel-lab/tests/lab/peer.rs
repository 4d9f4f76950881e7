//! The bench's peer: Linux NAT with conntrackd and keepalived.

use std::fs;
use std::time::SystemTime;

use anyhow::Result;
use keel_lab::system::command;
use serde_json::Value;

use crate::support::machine::{HARMFUL_STALL, StallWatch, leave_unjudged};
use crate::support::{KEEL_LAB, Kind, Turn};

const HARBORLINE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/harborline.toml");

#[test]
fn the_peer_carries_a_small_workload_and_is_judged() -> Result<()> {
    Kind::Timed.declare()?;
    let _turn = Turn::take()?;
    let backlog = || fs::read_to_string("/proc/sys/net/core/netdev_max_backlog");
    let backlog_before = backlog()?;
    let arguments = "--subject peer --nodes 3 --scale 0.001 --warmup 1 --seconds 2 --json".split(' ');
    let (watch, start) = (StallWatch::start()?, SystemTime::now());
    let output = command(KEEL_LAB).args(["bench", HARBORLINE]).args(arguments).output()?;
    let stall = watch.finish().longest_touching(start..SystemTime::now());
    let report: Value = crate::support::json_of(&output)?;

    assert_eq!(report["subject"], "peer");
    assert!(report["flows_swept"].as_u64() > Some(100), "{report:#}");
    assert!(report["hostile_sent"]["unsolicited"].as_u64() > Some(0), "{report:#}");
    assert!(report["flows_listed"].as_u64() > Some(100), "{report:#}");
    assert_eq!(report["breaches"]["misdelivered"], 0, "{report:#}");
    assert_eq!(backlog()?, backlog_before, "a machine-wide limit was left raised");
    if report["false_failovers"] != 0 {
        // VRRP fails over when the machine stalls, and conntrackd's copy has no counters, no windows and not every flow.
        assert!(stall >= HARMFUL_STALL, "the machine stalled for only {stall:?}: {report:#}");
        leave_unjudged(format_args!("VRRP failed over, and the machine had stalled for {stall:?}"));
        return Ok(());
    }
    // Not `duplicate_port`: Linux gives one port to several flows if their servers differ.
    for breach in ["remapped", "leaked", "lost_flows", "counter_behind"] {
        assert_eq!(report["breaches"][breach], 0, "{report:#}");
    }
    assert!(report["flows_unjudged"] == 0 && report["flows_with_probes_dropped"] == 0, "{report:#}");
    Ok(())
}
