//! Faults that outlast the flows' timeout. The flows' ends do not know that, and speak again afterwards.

use std::time::Duration;

use anyhow::{Result, ensure};
use keel_lab::addresses::{Side, router_tunnel};
use keel_lab::system::{Daemon, wait};
use nix::sys::signal::Signal;

use crate::support::sockets::UdpFlow;
use crate::support::{TestLab, server, subscriber};

const TIMEOUT: Duration = Duration::from_secs(8);

/// Opens flows in every shard. They must all be there after the `outage`, and expire once they are idle.
fn outlast(lab: &TestLab, outage: impl FnOnce(&[UdpFlow]) -> Result<()>) -> Result<()> {
    let open = |host| UdpFlow::open(lab, subscriber(host, 5000), server(host, 7000));
    let flows = (1..=48).map(open).collect::<Result<Vec<_>>>()?;
    outage(&flows)?;
    flows.iter().try_for_each(UdpFlow::expect_alive)?;
    wait::until("the flows to expire, now that they are idle", || {
        let flows: u64 = lab.cluster().status()?.nodes.iter().map(|node| node.flows_owned).sum();
        ensure!(flows == 0, "{flows} are left");
        Ok(())
    })
}

/// For longer than the timeout. What the servers send is lost, where the fault is.
fn keep_trying(flows: &[UdpFlow]) -> Result<()> {
    for _ in 0..TIMEOUT.as_secs() + 2 {
        flows.iter().try_for_each(|flow| flow.server.send_to(b"still here", flow.external).map(drop))?;
        wait::sleep(Duration::from_secs(1))?;
    }
    Ok(())
}

fn lab(nodes: usize) -> Result<TestLab> {
    TestLab::up(nodes, &[&format!("timeouts.udp_s={}", TIMEOUT.as_secs())])
}

#[test]
fn flows_on_the_side_that_leaves_the_routes_keep_their_mappings() -> Result<()> {
    let lab = lab(4)?;
    outlast(&lab, |flows| {
        lab.cluster().split(&[0, 2], &[1, 3])?;
        keep_trying(flows)?;
        [0, 2].into_iter().try_for_each(|node| lab.cluster().heal(node))
    })
}

#[test]
fn flows_keep_their_mappings_while_no_node_has_a_router() -> Result<()> {
    let lab = lab(3)?;
    let route = |verb: &str| {
        let command = format!("route {verb} blackhole {}", router_tunnel(Side::Outside).ip());
        (0..3).try_for_each(|node| lab.cluster().node_namespace(node).ip(&command).map(drop))
    };
    outlast(&lab, |flows| {
        route("add")?;
        keep_trying(flows)?;
        route("delete")
    })
}

#[test]
fn flows_keep_their_mappings_while_both_sides_of_a_partition_stay_in_the_routes() -> Result<()> {
    let lab = lab(4)?;
    lab.drop_beacons()?;
    outlast(&lab, |flows| {
        lab.cluster().split(&[0, 2], &[1, 3])?;
        keep_trying(flows)?;
        lab.cluster().heal_all()
    })
}

/// The router's kernel keeps the routes. Only one flow is busy, so most nodes get no packet from it.
#[test]
fn idle_flows_expire_while_a_router_forwards_without_bfd() -> Result<()> {
    let lab = TestLab::up(3, &["timeouts.udp_s=3"])?;
    let open = |host| UdpFlow::open(&lab, subscriber(host, 5000), server(host, 7000));
    let flows = (1..=24).map(open).collect::<Result<Vec<_>>>()?;
    Daemon::signal_all(&[lab.cluster().site().daemon("orouter")], Signal::SIGKILL)?;
    wait::until("all but the busy flow to expire", || {
        flows[0].expect_alive()?;
        let status = lab.cluster().status()?;
        let left: u64 = status.nodes.iter().map(|node| node.flows_owned).sum();
        ensure!(left == 1, "{left} are left");
        ensure!(status.warnings.iter().any(|it| it.contains("but forwards IPv4")), "{:?}", status.warnings);
        Ok(())
    })
}
