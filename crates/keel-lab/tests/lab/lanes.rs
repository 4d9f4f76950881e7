//! Cards that are told a key and a table put packets on their workers' queues, and go on doing so as the cluster changes.

use std::fs;

use anyhow::{Context, Result, ensure};
use keel_lab::Spec;
use keel_lab::cluster::{CardKind, Wire};
use keel_lab::system::wait;

use crate::support::bench::run;
use crate::support::sockets::UdpFlow;
use crate::support::{TestLab, server, spec, subscriber};

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/harborline.toml");
const RUN: &[&str] =
    &[WORKLOAD, "--nodes", "3", "--scale", "0.01", "--pace", "0.2", "--warmup", "1", "--seconds", "2"];

fn passed(options: &str) -> Result<f64> {
    let report = run(&[RUN, &Vec::from_iter(options.split(' '))].concat())?;
    Ok(report["passed_between_workers"].as_f64().expect("the nodes count them"))
}

#[test]
fn the_bench_passes_most_packets_with_a_hash_and_hardly_any_with_lanes() -> Result<()> {
    assert!(passed("--wire memif --workers 3 --card hash")? > 0.6);
    for options in [
        "--wire memif --workers 3",
        "--wire memif --workers 2 --card lanes --steering direct",
        "--wire memif --workers 2 --family ipv6",
        "--wire memif --workers 2 --family nat64",
        "--wire dpdk --workers 2",
    ] {
        let passed = passed(options)?;
        assert!(passed < 0.02, "{passed} with {options}");
    }
    Ok(())
}

/// The cards learn of a change a moment after the workers.
fn expect_lanes(lab: &TestLab, flows: &[UdpFlow], after: &str) -> Result<()> {
    let counts = || anyhow::Ok([lab.counter("packets_in")?, lab.counter("packets_passed_between_workers")?]);
    wait::until(&format!("packets to come to their workers after {after}"), || {
        let before = counts()?;
        flows.iter().try_for_each(|flow| flow.expect_alive().context(flow.inside))?;
        let [all, passed] = counts().map(|now| [0, 1].map(|at| now[at].saturating_sub(before[at])))?;
        ensure!(all >= 2 * flows.len() as u64 && 50 * passed < all, "{passed} of {all} were passed");
        Ok(())
    })
}

#[test]
fn lanes_hold_through_a_kill_a_join_a_drain_an_added_pool_and_other_workers() -> Result<()> {
    let settings = ["node.workers=2", "cluster.shards=24", "nat.pool=['198.18.0.0/25']"];
    let lab = TestLab::exactly(&Spec { wire: Wire::Memif, card: CardKind::Lanes, ..spec(4, &settings)? })?;
    let open = |hosts: std::ops::Range<u8>| {
        hosts
            .map(|host| UdpFlow::open(&lab, subscriber(host, 1), server(host, 70)))
            .collect::<Result<Vec<_>>>()
    };
    let mut flows = open(1..100)?;
    expect_lanes(&lab, &flows, "the start")?;
    lab.kill_and_wait(3)?;
    expect_lanes(&lab, &flows, "a kill")?;

    let with_three = |node| {
        let changed = lab.changed_config(node, &["node.workers=3"], "three.toml")?;
        fs::rename(changed, lab.cluster().config_file(node))?;
        lab.cluster().restart(node)?;
        lab.wait_until_settled()
    };
    with_three(3)?;
    expect_lanes(&lab, &flows, "a node has joined with more workers")?;
    with_three(0)?;
    expect_lanes(&lab, &flows, "the first node has more")?;

    let grown = lab.changed_config(0, &["nat.pool=['198.18.0.0/24']"], "grown.toml")?;
    lab.keel(&["apply", "--yes", &grown.display().to_string()])?;
    flows.extend(open(100..200)?);
    ensure!(
        flows.iter().filter(|it| it.external.ip().octets()[3] >= 128).count() > 25,
        "few have a new address"
    );
    expect_lanes(&lab, &flows, "a pool was added")?;
    lab.keel(&["drain", "n1"])?;
    expect_lanes(&lab, &flows, "a drain")
}
