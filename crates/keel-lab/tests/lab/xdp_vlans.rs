//! Node 0 on AF_XDP, with both sides in VLANs of one port. Not every kernel has VLANs, so the test is the switch.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Result, ensure};
use keel_io::Instruction::Choose;
use keel_io::xdp::{Interface, Tap};
use keel_lab::Spec;
use keel_lab::cluster::Wire;
use keel_lab::system::{Namespace, command};

use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::{TestLab, spec};

const SETTINGS: [&str; 4] = [
    "wire.inside.interface=trunk",
    "wire.outside.interface=trunk",
    "wire.inside.vlan=100",
    "wire.outside.vlan=200",
];

#[test]
fn both_sides_share_a_port_and_other_vlans_are_dropped() -> Result<()> {
    let lab = TestLab::of(&Spec { wire: Wire::Xdp, ..spec(3, &["node.workers=2"])? })?;
    let (cluster, node) = (lab.cluster(), lab.cluster().node_namespace(0));
    cluster.stop(0)?;
    let shape = "numtxqueues 3 numrxqueues 3";
    node.ip(&format!(
        "link add name trunk up {shape} type veth peer name switch {shape}\nlink set dev switch up"
    ))?;
    fs::rename(lab.changed_config(0, &SETTINGS, "tagged.toml")?, cluster.config_file(0))?;
    let strips_tags = || {
        node.run(command("ethtool").args(["-k", "trunk"]))
            .map(|it| it.contains("rx-vlan-offload: on") || it.contains("rx-vlan-stag-hw-parse: on"))
    };
    ensure!(strips_tags()?, "a new port leaves tags alone");

    let running = Arc::new(());
    for (side, vlan) in [("inside", Some(100)), ("outside", Some(200))] {
        relay(&node, (side, None), ("switch", vlan), &running)?;
        relay(&node, ("switch", vlan), (side, None), &running)?;
    }
    cluster.start_stopped(0)?;
    // The routers use every node once the lab has settled.
    lab.wait_until_settled()?;
    ensure!(!strips_tags()?, "the node cannot see the tags");
    let untagged = cluster.node_namespace(1).run(command("ethtool").args(["-k", "inside"]))?;
    ensure!(untagged.contains("rx-vlan-offload: off"), "a side with no VLAN cannot see tags");
    let traffic = start_load(&lab)?;
    cluster.kill(1)?;
    cluster.wait_until_protected_without(1)?;
    expect_service(&traffic)?;

    relay(&node, ("inside", None), ("switch", Some(300)), &running)?;
    lab.expect_counted("drop_bad_frame", || expect_service(&traffic))?;
    expect_promises_kept(&lab, traffic)
}

/// Copies frames from one port and VLAN to another, until `running` is dropped.
pub fn relay(
    node: &Namespace,
    from: (&str, Option<u16>),
    (to, vlan): (&str, Option<u16>),
    running: &Arc<()>,
) -> Result<()> {
    let open = |port, filter: Vec<_>| node.enter(|| Ok(Tap::open(&Interface::find(port)?, &[], &filter)?));
    let (from, to) = (open(from.0, Tap::in_vlan(from.1, &[Choose(u32::MAX)]))?, open(to, vec![Choose(0)])?);
    let tag = Vec::from_iter(vlan.into_iter().flat_map(|id| [0x8100, id]).flat_map(u16::to_be_bytes));
    let (running, mut buffer) = (Arc::downgrade(running), [0; 2048]);
    thread::spawn(move || {
        while running.strong_count() > 0 {
            match from.receive(&mut buffer) {
                Some(frame) => _ = to.send(&[&frame[..12], &tag, &frame[12..]].concat()),
                None => _ = keel_io::wait_readable([from.as_fd()], Duration::from_millis(100)),
            }
        }
    });
    Ok(())
}
