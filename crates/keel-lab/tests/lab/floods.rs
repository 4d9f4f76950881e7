//! Floods at one node's own addresses, while connections run. None may end a BFD session or cause a failover.
//!
//! They start beyond the routers' packet filter, so it is the node that has to cope.

use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keel::wire::mac_for;
use keel_io::Socket;
use keel_lab::Spec;
use keel_lab::addresses::{Network, Side, host, node_tunnel, peers_address};
use keel_lab::cluster::Wire;
use keel_lab::system::{Namespace, wait};
use keel_packet::bfd::{self, Control, Diagnostic, State};
use keel_packet::{ethernet, vxlan};

use crate::support::packets::{INTRUDER, arp_request, forged_datagram, frame_sender, udp_packet};
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::{FIXED_TIMERS, SteadyLab, TestLab, spec, steadily};

const VICTIM: usize = 0;
const THREADS: usize = 2;
/// Many times as long as BFD and the heartbeats may be silent.
const EACH_FLOOD: Duration = Duration::from_millis(500);

#[test]
fn on_vxlan() -> Result<()> {
    withstand(Wire::Vxlan, |lab| {
        flood_from_the_routers_networks(lab)?;
        let datagram =
            [&vxlan::header(Side::Inside.vni())[..], &arp(Side::Inside, Side::Inside.router())].concat();
        for sender in [lab.cluster().node_namespace(1), lab.router(Side::Inside)] {
            flood_datagrams(&sender, node_tunnel(VICTIM), &datagram)?;
        }
        ensure!(lab.counter("frames_ignored")? > 0, "the floods never reached the node");
        flood_ports_between_nodes(lab)
    })
}

#[test]
fn on_af_xdp() -> Result<()> {
    withstand(Wire::Xdp, flood_from_the_routers_networks)
}

/// No kernel sorts these, so all of them reach the node's own queues.
#[test]
fn on_memif() -> Result<()> {
    withstand(Wire::Memif, |lab| {
        lab.expect_counted("frames_ignored", || flood_from_the_routers_networks(lab))?;
        let junk = [&[keel_seal::FORMAT][..], &[0; 31]].concat();
        let open = || lab.cluster().admin().enter(|| Ok(UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?));
        [7400, 7401].into_iter().try_for_each(|port| {
            // Trains would overflow the lab's tap, which loses heartbeats before any queue of the node, as a full link does.
            let send = |socket: &UdpSocket| socket.send_to(&junk, (peers_address(VICTIM), port)).map(drop);
            lab.expect_counted("messages_from_stranger", || flood(open, send))
        })
    })
}

fn withstand(wire: Wire, floods: impl Fn(&TestLab) -> Result<()>) -> Result<()> {
    for timers in [&[][..], &FIXED_TIMERS] {
        steadily(|| TestLab::of(&Spec { wire, ..spec(3, timers)? }), |lab| expect_no_harm(lab, &floods))?;
    }
    Ok(())
}

fn expect_no_harm(lab: &SteadyLab, floods: impl Fn(&TestLab) -> Result<()>) -> Result<()> {
    let traffic = start_load(lab)?;
    let calm = lab.calm()?;
    floods(lab)?;
    lab.expect_timely_heartbeats()?;
    lab.wait_until_settled()?;
    lab.expect_no_failover(&calm)?;
    lab.expect_no_session_lost(&calm, VICTIM)?;
    expect_service(&traffic)?;
    expect_promises_kept(lab, traffic)
}

fn flood_from_the_routers_networks(lab: &TestLab) -> Result<()> {
    for side in Side::ALL {
        let (router, node) = (lab.router(side), side.node(VICTIM));
        let frame =
            |packet: &[u8]| [&ethernet::header(mac_for(node), INTRUDER, ethernet::IPV4), packet].concat();
        let end = |address| SocketAddrV4::new(address, bfd::PORT);
        let frames = [
            // As if it had come from beyond the router.
            frame(&udp_packet(end(side.router()), end(node), &[0; 24])?),
            frame(&bfd_down(0).to_ip(side.router(), node, 49_152)),
            frame(&bfd_down(1).to_ip(side.router(), node, 49_152)),
            arp(side, host(side.overlay(), 99)),
            arp(side, side.router()),
        ];
        for frame in frames {
            flood(|| frame_sender(&router), |tap| tap.send(&frame))?;
        }
        // `flush` would go on to delete the entry that is being resolved, and its waiting packets would draw ICMP errors.
        router.ip(&format!("neighbour delete {node} dev overlay"))?;
        wait::until("the node to answer ARP", || {
            let entry = router.ip(&format!("neighbour show {node}"))?;
            ensure!(entry.contains("lladdr"), "the router has {entry:?}");
            Ok(())
        })?;
    }
    Ok(())
}

fn flood_ports_between_nodes(lab: &TestLab) -> Result<()> {
    let junk = forged_datagram(lab, 1, 7400, VICTIM)?;
    for port in [7400, 7401] {
        let target = SocketAddrV4::new(Network::Cluster.node(VICTIM), port);
        lab.expect_counted("messages_from_stranger", || {
            flood_datagrams(&lab.cluster().admin(), target, &junk)
        })?;
    }
    assert_eq!(lab.counter("messages_forged")?, 0, "junk got as far as being decrypted");
    Ok(())
}

/// An intruder's broadcast, which asks for the victim in the name of `sender`.
fn arp(side: Side, sender: Ipv4Addr) -> Vec<u8> {
    arp_request(ethernet::BROADCAST, sender, side.node(VICTIM))
}

/// One such packet would end the session, if it were believed.
fn bfd_down(your_discriminator: u32) -> Control {
    Control {
        state: State::Down,
        diagnostic: Diagnostic::NONE,
        poll: true,
        is_final: false,
        demand: false,
        multiplier: 3,
        my_discriminator: 1,
        your_discriminator,
        desired_min_tx: Duration::from_secs(1),
        required_min_rx: Duration::from_secs(1),
    }
}

fn flood_datagrams(from: &Namespace, to: SocketAddrV4, datagram: &[u8]) -> Result<()> {
    let train = datagram.repeat(64);
    let open = || from.enter(|| Ok(Socket::bind(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0), 1 << 20)?));
    flood(open, |socket| socket.send(to, &train, datagram.len()))
}

fn flood<T>(
    open: impl Fn() -> Result<T> + Sync,
    send: impl Fn(&T) -> std::io::Result<()> + Sync,
) -> Result<()> {
    let run = || {
        let (socket, start, mut sends) = (open()?, Instant::now(), 0_u32);
        while start.elapsed() < EACH_FLOOD {
            sends += u32::from(send(&socket).is_ok());
        }
        ensure!(sends > 0, "the kernel refused the whole flood");
        Ok(sends)
    };
    let sends = thread::scope(|scope| {
        let threads: Vec<_> = (0..THREADS).map(|_| scope.spawn(run)).collect();
        threads.into_iter().map(|thread| thread.join().expect("a flood does not panic")).sum::<Result<u32>>()
    })?;
    println!("A flood of {:.0} sends a second.", f64::from(sends) / EACH_FLOOD.as_secs_f64());
    Ok(())
}
