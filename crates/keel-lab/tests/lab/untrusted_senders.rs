//! Packets from those who have no business sending them are counted and otherwise ignored.

use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::{Context, Result, ensure};
use etherparse::IpNumber;
use keel_lab::addresses::{Network, Side};
use keel_lab::system::wait;

use crate::support::packets::{Captured, Forger, Injector, Sniffer, udp_packet};
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::{receive, udp};
use crate::support::{QUIET, TestLab, server, subscriber};

const HEARTBEAT_PORT: u16 = 7400;
/// The start of a message, which gives its format version and names its sender.
const CLEAR_HEADER_SIZE: usize = 8;
/// Larger captures may be several datagrams that the kernel has not yet split.
const CAPTURE_SIZE_MAX: usize = 1400;

#[test]
fn tunnel_packets_are_taken_only_from_routers() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    let (from, to) = (subscriber(1, 5000), server(1, 70));
    let sniffer = Sniffer::new(&lab.host(Side::Outside))?;
    let impostor = Injector::new(&lab, &lab.cluster().node_namespace(1), Side::Inside, 0)?;
    lab.expect_counted("drop_unknown_router", || impostor.send(&udp_packet(from, to, b"impostor")?))?;
    wait::sleep(QUIET)?;
    assert!(sniffer.take().is_empty(), "an impostor's packet was forwarded");

    let router = Injector::new(&lab, &lab.router(Side::Inside), Side::Inside, 0)?;
    let receiver = udp(&lab, Side::Outside, to)?;
    wait::until("the same packet from a router", || {
        router.send(&udp_packet(from, to, b"router")?)?;
        receive(&receiver, b"router").map(drop).context("it has not arrived")
    })
}

#[test]
fn inside_packets_are_taken_only_from_subscribers() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    let just_past_the_prefix = SocketAddrV4::new(Ipv4Addr::new(100, 128, 0, 1), 5000);
    let (forger, sniffer) = (Forger::new(&lab.host(Side::Inside))?, Sniffer::new(&lab.host(Side::Outside))?);
    let packet = udp_packet(just_past_the_prefix, server(1, 70), b"spoofed")?;
    lab.expect_counted("drop_not_a_subscriber", || forger.send(&packet))?;
    wait::sleep(QUIET)?;
    assert!(sniffer.take().is_empty(), "a spoofed packet was forwarded");
    Ok(())
}

#[test]
fn forged_and_replayed_messages_between_nodes_change_nothing() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let traffic = start_load(&lab)?;
    let captures = capture_each_port(&lab)?;
    let forger = Forger::new(&lab.cluster().admin())?;
    assert_eq!(lab.counter("messages_forged")?, 0, "honest messages were taken for forgeries");

    for Captured { from, to, payload, .. } in &captures {
        let mut altered = payload.clone();
        *altered.last_mut().context("an empty message")? ^= 1;
        // Made without the key: a plausible header, and noise for the rest.
        let mut invented = payload.clone();
        invented[CLEAR_HEADER_SIZE..].fill_with(rand::random);
        let mut other_version = payload.clone();
        other_version[0] ^= 0xff;
        for (counter, message) in [
            ("messages_forged", &altered),
            ("messages_forged", &invented),
            ("messages_wrong_format", &other_version),
            ("messages_replayed", payload),
        ] {
            lab.expect_counted(counter, || forger.send(&udp_packet(*from, *to, message)?))?;
        }
    }
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

/// One real message from node 1 to each port of node 0 that is in use: heartbeats, and a worker's.
fn capture_each_port(lab: &TestLab) -> Result<Vec<Captured>> {
    let sniffer = Sniffer::new(&lab.cluster().node_namespace(0))?;
    let mut captures: Vec<Captured> = Vec::new();
    wait::until("messages between two nodes", || {
        for packet in sniffer.take() {
            let is_message =
                packet.protocol == IpNumber::UDP && *packet.from.ip() == Network::Cluster.node(1);
            if is_message
                && packet.payload.len() <= CAPTURE_SIZE_MAX
                && captures.iter().all(|old| old.to != packet.to)
            {
                captures.push(packet);
            }
        }
        let has_heartbeat = captures.iter().any(|packet| packet.to.port() == HEARTBEAT_PORT);
        ensure!(has_heartbeat && captures.len() > 1, "only {} ports were used", captures.len());
        Ok(())
    })?;
    Ok(captures)
}
