//! `keel-lab bench`: a small workload goes through real nodes with no breach, and nothing is left behind.

use std::fs;
use std::process::{Child, Stdio};

use anyhow::{Result, ensure};
use keel_lab::system::{command, wait};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::support::{KEEL_LAB, Turn, expect_nothing_left, traces_of};

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/harborline.toml");
/// The exit status of a run that was only too slow, as any may be on a busy machine.
const MISSED: i32 = 3;

#[test]
fn ecmp() -> Result<()> {
    judge(&["--steering", "ecmp"]).map(|report| expect_keel(&report, "ecmp"))
}

#[test]
fn direct() -> Result<()> {
    judge(&["--steering", "direct"]).map(|report| expect_keel(&report, "direct"))
}

#[test]
fn the_bare_forwarder_and_a_page_of_plots() -> Result<()> {
    let path = format!("{}/bench-{}.html", env!("CARGO_TARGET_TMPDIR"), std::process::id());
    let report = judge(&["--subject", "bare", "--html", &path])?;
    let page = fs::read_to_string(&path)?;
    fs::remove_file(path)?;
    assert_eq!((&report["subject"], &report["replication_bytes_per_packet"]), (&json!("bare"), &Value::Null));
    assert!(page.contains("Throughput") && page.contains("<svg"));
    Ok(())
}

#[test]
fn an_interrupted_run_leaves_nothing() -> Result<()> {
    let _turn = Turn::take()?;
    let child = start(&["--seconds", "60"])?;
    let name = site_prefix(&child);
    let under_way = wait::until("the generator and the nodes to run", || {
        let threads = fs::read_dir(format!("/proc/{}/task", child.id()))?.flatten();
        let mut names = threads.filter_map(|thread| fs::read_to_string(thread.path().join("comm")).ok());
        ensure!(names.any(|name| name.starts_with("lane-")), "the generator has not started");
        ensure!(traces_of(&name).iter().any(|trace| trace.contains("\0node\0")), "no node has");
        Ok(())
    });
    kill(Pid::from_raw(child.id().cast_signed()), Signal::SIGINT)?;
    let output = child.wait_with_output()?;
    under_way?;
    assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
    expect_nothing_left(&name)
}

fn start(arguments: &[&str]) -> Result<Child> {
    let mut bench = command(KEEL_LAB);
    bench.args([
        "bench", WORKLOAD, "--nodes", "3", "--seed", "7", "--scale", "0.002", "--warmup", "1", "--json",
    ]);
    Ok(bench.args(arguments).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?)
}

fn site_prefix(bench: &Child) -> String {
    format!("bench-{}-", bench.id())
}

/// Runs to the end, and checks what holds for any subject.
fn judge(arguments: &[&str]) -> Result<Value> {
    let _turn = Turn::take()?;
    let child = start(&[&["--seconds", "2"], arguments].concat())?;
    let name = site_prefix(&child);
    let output = child.wait_with_output()?;
    println!("{}{}", String::from_utf8_lossy(&output.stderr), String::from_utf8_lossy(&output.stdout));
    expect_nothing_left(&name)?;

    let report: Value = serde_json::from_slice(&output.stdout)?;
    let none = json!({
        "remapped": 0, "duplicate_port": 0, "misdelivered": 0, "leaked": 0, "lost_flows": 0, "counter_behind": 0
    });
    assert_eq!(report["breaches"], none);
    assert_eq!(output.status.code(), Some(if report["pass"] == true { 0 } else { MISSED }));
    assert!(report["pass"].is_boolean() && report["void"].is_boolean() && report["missed"].is_array());
    let asked =
        json!({ "nodes": 3, "scale": 0.002, "pace": 1.0, "seed": 7, "wire": "vxlan", "cut_short": true });
    asked.as_object().into_iter().flatten().for_each(|(key, value)| assert_eq!(&report[key], value, "{key}"));
    expect_numbers(
        &report,
        "packets_per_s connections_per_s gbit_per_s live_flows cores packets_per_core_s bytes_per_flow_copy \
         p50_ms p99_ms p999_ms loss refused reordered outage_ms reprotect_s false_failovers",
    );
    assert!(report["flows_swept"].as_u64() > Some(0), "with no flows there could be no breach");
    Ok(report)
}

fn expect_keel(report: &Value, steering: &str) {
    assert_eq!(report["steering"], steering);
    expect_numbers(report, "replication_bytes_per_packet");
    assert!(report["hostile_sent"]["unsolicited"].as_u64() > Some(0));
}

fn expect_numbers(report: &Value, keys: &str) {
    keys.split_whitespace().for_each(|key| assert!(report[key].is_number(), "`{key}` is {}", report[key]));
}
