//! With two of three nodes stopped there is nowhere to put a second copy, so nothing may leave.

use anyhow::Result;
use keel_lab::addresses::Side;
use keel_lab::system::wait;

use crate::support::packets::{Injector, Sniffer, udp_packet};
use crate::support::sockets::UdpFlow;
use crate::support::{QUIET, TestLab, server, subscriber};

const SURVIVOR: usize = 0;
const STOPPED: [usize; 2] = [1, 2];
/// Enough subscribers that the survivor owns some of their flows and backs up others.
const FLOWS: u8 = 36;
const ROUNDS: u16 = 20;

#[test]
fn nothing_leaves_while_two_are_paused_and_every_flow_is_there_afterwards() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let flows = open_flows(&lab, 1000)?;
    expect_silence(&lab, &flows, || STOPPED.into_iter().try_for_each(|node| lab.cluster().pause(node)))?;
    STOPPED.into_iter().try_for_each(|node| lab.cluster().resume(node))?;
    lab.wait_until_settled()?;
    flows.iter().try_for_each(UdpFlow::expect_alive)
}

/// Two deaths are more than flows are promised to survive, so only new ones are expected to work.
#[test]
fn nothing_leaves_while_two_are_dead_and_every_shard_serves_afterwards() -> Result<()> {
    let lab = TestLab::up(3, &["nat.port_rest_s=1"])?;
    let flows = open_flows(&lab, 1000)?;
    expect_silence(&lab, &flows, || STOPPED.into_iter().try_for_each(|node| lab.cluster().kill(node)))?;
    STOPPED.into_iter().try_for_each(|node| lab.cluster().restart(node))?;
    lab.wait_until_settled()?;
    open_flows(&lab, 3000).map(drop)
}

fn open_flows(lab: &TestLab, port: u16) -> Result<Vec<UdpFlow>> {
    (1..=FLOWS).map(|host| UdpFlow::open(lab, subscriber(host, port), server(host, port))).collect()
}

/// Offers old and new flows from both sides after `stop`: through the routers and, since they will soon
/// have given up on it, straight to the survivor too.
fn expect_silence(lab: &TestLab, flows: &[UdpFlow], stop: impl FnOnce() -> Result<()>) -> Result<()> {
    let injector = |side| Injector::new(lab, &lab.router(side), side, SURVIVOR);
    let (from_inside, from_outside) = (injector(Side::Inside)?, injector(Side::Outside)?);
    stop()?;
    let sniffers = [Sniffer::new(&lab.host(Side::Inside))?, Sniffer::new(&lab.host(Side::Outside))?];
    for round in 0..ROUNDS {
        for flow in flows {
            flow.client.send_to(b"late", flow.remote)?;
            flow.server.send_to(b"late", flow.external)?;
            from_inside.send(&udp_packet(flow.inside, flow.remote, b"late")?)?;
            from_inside.send(&udp_packet(flow.inside, server(200, 2000 + round), b"late")?)?;
            from_outside.send(&udp_packet(flow.remote, flow.external, b"late")?)?;
        }
        wait::sleep(QUIET / 6)?;
    }
    wait::sleep(QUIET)?;
    let emitted: Vec<_> = sniffers.iter().flat_map(Sniffer::take).collect();
    assert!(emitted.is_empty(), "{} packets left a lone node, such as {:?}", emitted.len(), emitted[0]);
    Ok(())
}
