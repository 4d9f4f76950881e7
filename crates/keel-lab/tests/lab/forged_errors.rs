//! No ICMP error that someone without the key can send, or can have a router send, changes the size of the cluster's datagrams.

use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::{Context, Result, ensure};
use etherparse::icmpv4::DestUnreachableHeader::FragmentationNeeded;
use etherparse::{Icmpv4Type, PacketBuilder};
use keel_lab::addresses::{Network, Side, host, node_tunnel, router_tunnel};
use keel_lab::system::{Namespace, command, wait};

use crate::support::nftables::Table;
use crate::support::packets::{Forger, udp_packet, udp_packet_with_ttl};
use crate::support::sockets::UdpFlow;
use crate::support::{TestLab, server, subscriber};

const NODES: usize = 3;
const ROUTER: Ipv4Addr = Ipv4Addr::new(169, 254, 0, 1);

#[test]
fn no_forged_error_and_no_size_of_packet_makes_fragments_between_nodes() -> Result<()> {
    let lab = TestLab::calm(NODES, &["cluster.mtu=1500", "path.mtu=1500"])?;
    for node in 0..NODES {
        // The lab's links have jumbo frames, which would hide a datagram that is too long.
        lab.cluster()
            .node_namespace(node)
            .ip(&format!("link set dev {} mtu 1500", Network::Cluster.name()))?;
    }
    let stranger = Forger::new(&lab.cluster().admin())?;
    for (node, peer) in (0..NODES).flat_map(|node| (1..NODES).map(move |step| (node, (node + step) % NODES)))
    {
        let namespace = lab.cluster().node_namespace(node);
        let [node, peer] = [node, peer].map(|it| Network::Cluster.node(it));
        // From now on the kernel will not send a longer datagram whole, unless its socket ignores the error.
        wait::until("the kernel to believe the error", || {
            stranger
                .send_to(&fragmentation_needed(Ipv4Addr::new(192, 0, 2, 1), node, [node, peer])?, node)?;
            ensure!(is_narrowed(&namespace, peer)?, "it has not");
            Ok(())
        })?;
    }
    // The first packet fits a datagram, and the second does not.
    for (host, len) in (1..=24).zip([1000, 1420].into_iter().cycle()) {
        let (flow, payload) =
            (UdpFlow::open(&lab, subscriber(host, 5000), server(host, 5000))?, vec![host; len]);
        wait::until("a long packet to pass", || {
            flow.client.send_to(&payload, flow.remote)?;
            let mut received = [0; 1500];
            let len = flow.server.recv(&mut received)?;
            ensure!(received[..len] == payload, "another came");
            Ok(())
        })?;
    }
    for node in 0..NODES {
        let counts =
            lab.cluster().node_namespace(node).run(command("grep").args(["^Ip:", "/proc/net/snmp"]))?;
        let (names, values) = counts.split_once('\n').context("there are two lines")?;
        let mut counts = names.split_whitespace().zip(values.split_whitespace());
        assert_eq!(counts.find(|&(name, _)| name == "FragCreates"), Some(("FragCreates", "0")));
    }
    Ok(())
}

/// A subscriber poses as a node, with a packet that the router's own kernel would complain of.
#[test]
fn a_router_sends_a_node_no_error_about_a_forged_packet() -> Result<()> {
    const WATCH: &str = "
        counter to_node {}
        counter to_subscriber {}
        chain output {
            type filter hook output priority 100
            icmp type time-exceeded ip daddr 198.51.100.0/24 counter name to_node
            icmp type time-exceeded ip daddr 100.64.0.0/10 counter name to_subscriber
        }";
    let lab = TestLab::calm(NODES, &[])?;
    let (router, forger) = (lab.router(Side::Inside), Forger::new(&lab.host(Side::Inside))?);
    let watch = Table::new(&router, WATCH)?;
    wait::until("the router to answer a true source", || {
        for source in [node_tunnel(0), subscriber(99, 5000)] {
            forger.send(&udp_packet_with_ttl(source, server(1, 5000), 1, &[])?)?;
        }
        ensure!(watch.count("to_subscriber")? > 0, "it has not");
        Ok(())
    })?;
    assert_eq!(watch.count("to_node")?, 0, "the router sent a node an error on a subscriber's behalf");
    Ok(())
}

/// A real outside router has its default route upstream, so that is the way back to any network that it is not on.
#[test]
fn a_router_with_a_default_route_believes_no_error_about_its_tunnel() -> Result<()> {
    const WATCH: &str = "
        counter taken {}
        chain input { type filter hook input priority 100; udp dport 9 counter name taken; }";
    let lab = TestLab::calm(NODES, &[])?;
    let (router, forger) = (lab.router(Side::Outside), Forger::new(&lab.host(Side::Outside))?);
    router.ip("route add default via 169.254.0.2 metric 1")?;
    let (watch, tunnel) =
        (Table::new(&router, WATCH)?, [router_tunnel(Side::Outside), node_tunnel(0)].map(|end| *end.ip()));
    let [sender, discard] =
        [host(Side::Outside.hosts(), 99), ROUTER].map(|address| SocketAddrV4::new(address, 9));
    wait::until("a packet that follows the error to reach the router", || {
        forger.send_to(&fragmentation_needed(Network::Cluster.node(0), ROUTER, tunnel)?, ROUTER)?;
        forger.send(&udp_packet(sender, discard, &[])?)?;
        ensure!(watch.count("taken")? > 0, "it has not");
        Ok(())
    })?;
    assert!(!is_narrowed(&router, tunnel[1])?, "a forged error lowered the tunnel's MTU");
    Ok(())
}

fn is_narrowed(namespace: &Namespace, to: Ipv4Addr) -> Result<bool> {
    Ok(namespace.ip(&format!("route get {to}"))?.contains("mtu"))
}

/// It quotes an echo reply, which needs no socket to match.
fn fragmentation_needed(from: Ipv4Addr, to: Ipv4Addr, path: [Ipv4Addr; 2]) -> Result<Vec<u8>> {
    let (mut quoted, mut error) = (Vec::new(), Vec::new());
    PacketBuilder::ipv4(path[0].octets(), path[1].octets(), 64)
        .icmpv4_echo_reply(0, 0)
        .write(&mut quoted, &[])?;
    let kind = Icmpv4Type::DestinationUnreachable(FragmentationNeeded { next_hop_mtu: 552 });
    PacketBuilder::ipv4(from.octets(), to.octets(), 64).icmpv4(kind).write(&mut error, &quoted)?;
    Ok(error)
}
