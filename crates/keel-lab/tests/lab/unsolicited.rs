//! Only what belongs to a flow gets in, before a takeover and after it.

use std::net::SocketAddrV4;

use anyhow::Result;
use etherparse::TcpHeader;
use keel_lab::addresses::Side;
use keel_lab::system::wait;

use crate::support::packets::{Forger, Sniffer, tcp_packet, udp_packet};
use crate::support::sockets::{TcpFlow, UdpFlow};
use crate::support::{QUIET, TestLab, server, subscriber};

#[test]
fn strangers_do_not_get_in() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let udp = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    let tcp = TcpFlow::open(&lab, subscriber(1, 5001), server(1, 443))?;
    let unused_port = SocketAddrV4::new(*udp.external.ip(), udp.external.port() ^ 0x4000);
    let targets = [udp.external, tcp.external, unused_port, udp.inside];
    let strangers = [server(1, 54), server(2, 70), server(2, 443)];
    let mut attempts: Vec<_> = strangers.iter().flat_map(|&from| targets.map(|to| (from, to))).collect();
    // A flow's own server may not go round the translation either.
    attempts.push((udp.remote, udp.inside));

    expect_none_gets_in(&lab, &attempts, &udp)?;
    let owner = lab.owner_of(udp.inside)?;
    lab.cluster().kill(owner)?;
    lab.cluster().wait_until_protected_without(owner)?;
    expect_none_gets_in(&lab, &attempts, &udp)?;
    tcp.exchange()
}

#[test]
fn the_middle_of_an_unknown_connection_does_not_get_out() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    let (from, to) = (subscriber(1, 5000), server(1, 443));
    let sniffer = Sniffer::new(&lab.host(Side::Outside))?;
    let header = TcpHeader { ack: true, ..TcpHeader::new(from.port(), to.port(), 1000, 1000) };
    Forger::new(&lab.host(Side::Inside))?.send(&tcp_packet(*from.ip(), *to.ip(), header, b"stray")?)?;
    UdpFlow::open(&lab, from, to)?;
    wait::sleep(QUIET)?;
    let escaped: Vec<_> = sniffer.take().into_iter().filter(|packet| packet.tcp.is_some()).collect();
    assert!(escaped.is_empty(), "got out: {escaped:?}");
    Ok(())
}

/// Tries each as a datagram, a SYN and an ACK. `flow` shows that the way in is open meanwhile.
fn expect_none_gets_in(
    lab: &TestLab,
    attempts: &[(SocketAddrV4, SocketAddrV4)],
    flow: &UdpFlow,
) -> Result<()> {
    let (forger, sniffer) = (Forger::new(&lab.host(Side::Outside))?, Sniffer::new(&lab.host(Side::Inside))?);
    flow.expect_alive()?;
    for &(from, to) in attempts {
        forger.send(&udp_packet(from, to, b"stranger")?)?;
        for syn in [true, false] {
            let header = TcpHeader { syn, ack: !syn, ..TcpHeader::new(from.port(), to.port(), 1000, 1000) };
            forger.send(&tcp_packet(*from.ip(), *to.ip(), header, b"stranger")?)?;
        }
    }
    flow.expect_alive()?;
    wait::sleep(QUIET)?;
    let (leaked, solicited): (Vec<_>, Vec<_>) =
        sniffer.take().into_iter().partition(|packet| packet.payload == b"stranger");
    assert!(leaked.is_empty(), "got in: {leaked:?}");
    assert!(!solicited.is_empty(), "the sniffer saw nothing at all");
    Ok(())
}
