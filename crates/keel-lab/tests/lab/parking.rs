//! Large packets wait at the node where they arrived, whichever of its workers they came to, and whatever becomes of their owner.

use anyhow::Result;
use keel_lab::addresses::{Side, router_tunnel};

use crate::support::sockets::TcpFlow;
use crate::support::{TestLab, server, subscriber};

const PARKS: &str = "node.park_from_bytes=256";

#[test]
fn connections_carry_full_segments_through_a_failover_and_the_return() -> Result<()> {
    let lab = TestLab::up(4, &[PARKS, "node.workers=2"])?;
    let open = |host| TcpFlow::open(&lab, subscriber(host, 1000), server(host, 1000));
    let flows = (1..=24).map(open).collect::<Result<Vec<_>>>()?;
    let exchange = || flows.iter().try_for_each(TcpFlow::exchange);
    lab.expect_counted("packets_parked", exchange)?;

    let owner = lab.owner_of(subscriber(1, 1000))?;
    lab.kill_and_wait(owner)?;
    lab.expect_counted("packets_parked", exchange)?;

    lab.cluster().restart(owner)?;
    exchange()?;
    lab.wait_until_settled()?;
    exchange()
}

/// The outside routers go on sending to it, and it could not send on what it had parked.
#[test]
fn a_node_that_has_lost_a_router_sends_packets_whole() -> Result<()> {
    let lab = TestLab::up(3, &[PARKS])?;
    let open = |host| TcpFlow::open(&lab, subscriber(host, 1000), server(host, 1000));
    let flows = (1..=24).map(open).collect::<Result<Vec<_>>>()?;
    lab.cluster()
        .node_namespace(0)
        .ip(&format!("route add blackhole {}", router_tunnel(Side::Inside).ip()))?;
    lab.cluster().wait_until_protected_without(0)?;
    // TCP would get through in any case, since Linux tries another route for each retransmission.
    let failed = lab.counter("drop_send_failed")?;
    flows.iter().try_for_each(TcpFlow::exchange)?;
    assert_eq!(lab.counter("drop_send_failed")?, failed);
    Ok(())
}
