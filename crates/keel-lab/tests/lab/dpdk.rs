//! Nodes on DPDK, with its memif driver in place of a card's. No test here lets DPDK at a PCI device.

use std::process::Command;

use anyhow::Result;
use keel_lab::cluster::Wire;
use keel_lab::{Cluster, Spec};

use crate::memif::{datagrams_sent, expect_no_copies};
use crate::node_faults::strike_each_node_of;
use crate::support::{KEEL_LAB, TestLab, Turn, spec};

fn on_dpdk(settings: &[&str]) -> Result<Spec> {
    Ok(Spec { wire: Wire::Dpdk, ..spec(3, settings)? })
}

#[test]
fn flows_survive_kill_and_restart_with_no_copy_and_no_kernel() -> Result<()> {
    let lab = TestLab::exactly(&on_dpdk(&["node.workers=2", "node.park_from_bytes=20"])?)?;
    strike_each_node_of(&lab, &[Cluster::kill], Cluster::restart)?;
    expect_no_copies(&lab)?;
    lab.expect_logged(0, "net_memif2 (net_memif) has 3 queues")?;
    (0..3).try_for_each(|node| datagrams_sent(&lab, node).map(|count| assert_eq!(count, 0)))
}

#[test]
fn flows_survive_a_cut_with_both_sides_in_vlans_of_one_card() -> Result<()> {
    let lab =
        TestLab::of(&on_dpdk(&["wire.inside.vlan=100", "wire.outside.vlan=200", "wire.peers.vlan=300"])?)?;
    strike_each_node_of(&lab, &[Cluster::cut], Cluster::heal)?;
    assert!(!std::fs::read_to_string(lab.cluster().config_file(0))?.contains("net_memif1"));
    Ok(())
}

#[test]
fn what_queues_up_in_a_pause_is_dropped() -> Result<()> {
    crate::xdp::expect_nothing_stale_after_a_pause(&TestLab::of(&on_dpdk(&[])?)?)
}

#[test]
fn a_card_is_measured_against_a_port_that_is_cabled_to_it() -> Result<()> {
    let _turn = Turn::take()?;
    let folder = tempfile::tempdir()?;
    let cable = format!("socket={}/cable,socket-abstract=no", folder.path().display());
    let ports = [format!("net_memif0,role=client,{cable}"), format!("net_memif1,role=server,{cable}")];
    let output = Command::new(KEEL_LAB).args(["card-cost", "--seconds=1"]).args(ports).output()?;
    let text = String::from_utf8_lossy(&output.stdout);
    let numbers =
        |line: &str| line.split_whitespace().map(|word| word.parse().ok()).collect::<Option<Vec<f64>>>();
    let rows: Vec<_> = text.lines().filter_map(numbers).collect();
    assert!(output.status.success() && rows.len() == 3, "{output:?}");
    assert!(rows.iter().all(|row| row[3] > 0.0 && (row[0] * row[1] * 0.008 - row[2]).abs() < 0.2), "{text}");
    assert!(text.contains("BFD would wait behind packets"), "{text}");
    Ok(())
}
