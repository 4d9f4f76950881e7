//! Runs `keel-lab bench`.

use std::process::{Child, Stdio};

use anyhow::Result;
use keel_lab::system::command;
use serde_json::{Value, json};

use super::{KEEL_LAB, Turn, expect_nothing_left};

/// The exit status of a run that was only too slow, as any may be on a busy machine.
const MISSED: i32 = 3;

pub fn start(arguments: &[&str]) -> Result<Child> {
    let mut bench = command(KEEL_LAB);
    Ok(bench
        .args(["bench", "--json"])
        .args(arguments)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?)
}

pub fn site_prefix(bench: &Child) -> String {
    format!("bench-{}-", bench.id())
}

/// Waits for the end of a run, and returns its exit status and its report.
pub fn finish(bench: Child) -> Result<(Option<i32>, Value)> {
    let name = site_prefix(&bench);
    let output = bench.wait_with_output()?;
    println!("{}{}", String::from_utf8_lossy(&output.stderr), String::from_utf8_lossy(&output.stdout));
    expect_nothing_left(&name)?;
    Ok((output.status.code(), super::json_of(&output)?))
}

/// Runs to the end, and returns the report, which has no breach and no unjudged flow.
pub fn run(arguments: &[&str]) -> Result<Value> {
    let _turn = Turn::take()?;
    let (status, report) = finish(start(arguments)?)?;
    let none = json!({
        "remapped": 0, "duplicate_port": 0, "misdelivered": 0, "leaked": 0, "lost_flows": 0, "counter_behind": 0
    });
    assert_eq!((&report["breaches"], &report["flows_unjudged"]), (&none, &json!(0)));
    assert_eq!(report["flows_with_probes_dropped"], 0, "nothing here overloads the sweep");
    assert_eq!(status, Some(if report["pass"] == true { 0 } else { MISSED }));
    assert!(report["flows_swept"].as_u64() > Some(0), "with no flows there could be no breach");
    Ok(report)
}
