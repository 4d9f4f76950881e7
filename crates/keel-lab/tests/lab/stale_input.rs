//! Rule 10 for input: whatever keeps a packet waiting in a socket, it does not come out later as if it were new.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Instant;

use anyhow::Result;
use keel_io::Socket;
use keel_lab::addresses::{Network, Side};
use keel_lab::system::wait::{self, PATIENCE};

use crate::support::packets::{Injector, forged_datagram, udp_packet};
use crate::support::sockets::{UdpFlow, receive};
use crate::support::{QUIET, TestLab, server, subscriber};

const NODE: usize = 2;
const WORKER_PORT: u16 = 7401;

/// The junk comes from a node's own address, and is as costly to refuse as junk can be.
#[test]
fn junk_at_the_peers_socket_does_not_starve_the_wire() -> Result<()> {
    let lab = TestLab::up(3, &["node.workers=1"])?;
    let flow = UdpFlow::open(&lab, subscriber(1, 1000), server(1, 1000))?;
    let (injector, packet) = (injector(&lab)?, udp_packet(flow.inside, flow.remote, b"meanwhile")?);
    let any = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
    let stranger = lab.cluster().node_namespace(0).enter(|| Ok(Socket::bind(any, 1 << 20)?))?;
    let (junk, is_over) = (forged_datagram(&lab, 0, WORKER_PORT, NODE)?.repeat(64), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| {
            let (start, target) =
                (Instant::now(), SocketAddrV4::new(Network::Cluster.node(NODE), WORKER_PORT));
            while !is_over.load(Ordering::Relaxed) && start.elapsed() < 2 * PATIENCE {
                _ = stranger.send(target, &junk, junk.len() / 64);
            }
        });
        let read = lab
            .expect_counted("messages_forged", || wait::sleep(QUIET))
            .and_then(|()| lab.expect_counted("packets_in", || injector.send(&packet)));
        is_over.store(true, Ordering::Relaxed);
        read
    })?;
    flow.expect_alive()
}

/// With timers this long the node is not replaced, so nothing but the age of its input can stop these packets.
#[test]
fn what_queued_during_a_pause_is_dropped() -> Result<()> {
    let lab = TestLab::up(3, &["cluster.failure_timeout_ms=60000"])?;
    let open = |host| UdpFlow::open(&lab, subscriber(host, 1000), server(host, 1000));
    let flows = (1..=24).map(open).collect::<Result<Vec<_>>>()?;
    let elsewhere = Injector::new(&lab, &lab.router(Side::Inside), Side::Inside, 0)?;
    let mut paused_flows = Vec::new();
    for flow in &flows {
        paused_flows.extend((lab.owner_of(flow.inside)? == NODE).then_some(flow));
    }
    let injector = injector(&lab)?;
    lab.cluster().pause(NODE)?;
    for flow in &flows {
        injector.send(&udp_packet(flow.inside, flow.remote, b"stale")?)?;
    }
    // These wait in its peers' socket, as hand-offs.
    for flow in paused_flows {
        elsewhere.send(&udp_packet(flow.inside, flow.remote, b"stale")?)?;
    }
    wait::sleep(2 * QUIET)?;
    lab.cluster().resume(NODE)?;
    wait::sleep(QUIET)?;
    for flow in &flows {
        flow.server.set_nonblocking(true)?;
        assert_eq!(receive(&flow.server, b"stale"), None);
        flow.server.set_nonblocking(false)?;
    }
    assert!(lab.counter("drop_queued_in_stall")? > 0 && lab.counter("drop_shed")? > 0, "nothing had queued");
    flows.iter().try_for_each(UdpFlow::expect_alive)
}

fn injector(lab: &TestLab) -> Result<Injector> {
    Injector::new(lab, &lab.router(Side::Inside), Side::Inside, NODE)
}
