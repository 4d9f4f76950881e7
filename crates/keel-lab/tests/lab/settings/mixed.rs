//! A node's own settings are changed one node at a time, so nodes that differ in them must work together.

use anyhow::Result;
use keel_lab::Spec;

use crate::etcd_forks::open_flows;
use crate::support::sockets::UdpFlow;
use crate::support::{TestLab, spec};

/// For each node but the first. `fixed` has those that are refused, and the policy's are the cluster's whatever a file says.
const DIFFERENCES: [&[&str]; 3] = [
    &[
        "node.port=7500",
        "node.workers=2",
        "node.weight=2",
        "node.zone=b",
        "node.park_from_bytes=200",
        "cluster.mtu=1300",
        "cluster.heartbeat_ms=20",
        "cluster.failure_timeout_ms=100",
        "cluster.hold_ms=300",
        "etcd.heartbeat_ms=15",
        "nat.port_rest_s=7",
        "log.keep_days=3",
    ],
    &[
        "node.round_us=200",
        "node.segmentation_offload=false",
        "node.trust_wall_clock=true",
        "cluster.verify_slots_per_s=500",
        "etcd.max_members=5",
        "etcd.remove_after_s=600",
        "wire.mtu=1400",
        "wire.source_ports=8",
        "log.backlog=5000",
    ],
    &[
        "wire.bfd_interval_ms=20",
        "wire.max_bfd_interval_ms=40",
        "wire.bfd_multiplier=5",
        "wire.bfd_min_rx_ms=30",
        "path.mtu=1300",
        "path.clamp_mss=false",
        "path.icmp_errors=false",
    ],
];

#[test]
fn nodes_that_differ_in_their_own_settings_keep_every_flow_and_slow_elections_are_warned_of() -> Result<()> {
    let pairs =
        (1..).zip(DIFFERENCES).flat_map(|(node, all)| all.iter().map(move |it| Ok((node, it.parse()?))));
    let node_settings = pairs.collect::<Result<_>>()?;
    let lab = TestLab::exactly(&Spec { node_settings, ..spec(4, &["log.directory=blocks"])? })?;
    let (cluster, flows) = (lab.cluster(), open_flows(&lab)?);
    lab.expect_warning("192.0.2.11:2379 has an election timeout of 75 ms")?;
    for node in 0..4 {
        lab.kill_and_wait(node)?;
        flows.iter().try_for_each(UdpFlow::expect_alive)?;
        cluster.restart(node)?;
        cluster.wait_for_etcd_members()?;
        lab.wait_until_settled()?;
    }
    let warnings = cluster.status()?.warnings;
    assert!(warnings.iter().all(|it| !it.contains("election timeout of 25 ms")), "{warnings:?}");
    flows.iter().try_for_each(UdpFlow::expect_alive)
}
