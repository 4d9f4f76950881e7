//! What the nodes put on the wire and on the cluster network.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_lab::Spec;
use keel_lab::addresses::{Network, Side, host, router_tunnel};
use keel_lab::system::wait;
use keel_packet::arp::{Arp, Operation};
use keel_packet::bfd::{Control, Echo, RETURNED_TTL, State};
use keel_packet::{Mac, ethernet, ipv4, vxlan};

use crate::support::packets::{Injector, Sniffer, udp_packet};
use crate::support::sockets::{UdpFlow, expect_blocked, udp};
use crate::support::{TestLab, server, spec, subscriber};

const NODES: usize = 3;

/// Each node has its own settings, so that two of them show what the first would do if it ignored one of its two.
#[test]
fn datagrams_are_as_long_as_the_mtu_and_the_offload_allow() -> Result<()> {
    /// `cluster.mtu`, less the IP and UDP headers.
    const LONGEST: usize = 1172;
    const PAYLOAD: [u8; 100] = [0; 100];
    let (narrow, singly) = ("cluster.mtu=1200", "node.segmentation_offload=false");
    let node_settings = [(0, narrow), (0, singly), (1, narrow), (2, singly)];
    let node_settings =
        node_settings.iter().map(|&(node, it)| Ok((node, it.parse()?))).collect::<Result<_>>()?;
    let lab = TestLab::exactly(&Spec { calm: true, node_settings, ..spec(NODES, &[])? })?;
    let open = |host| UdpFlow::open(&lab, subscriber(host, 1000), server(host, 1000));
    let flows = (1..=24).map(open).collect::<Result<Vec<_>>>()?;
    let injector = |node| Injector::new(&lab, &lab.router(Side::Inside), Side::Inside, node);
    let injectors = (0..NODES).map(injector).collect::<Result<Vec<_>>>()?;
    let receivers =
        (0..NODES).map(|node| lab.cluster().node_namespace(node)).chain([lab.router(Side::Outside)]);
    let sniffers = receivers.map(|namespace| Sniffer::new(&namespace)).collect::<Result<Vec<_>>>()?;

    // A veth passes datagrams that were sent together on as one, so a sniffer sees how they were sent.
    let mut longest = BTreeMap::<Ipv4Addr, usize>::new();
    let one_frame = keel::wire::FRAMING + udp_packet(flows[0].inside, flows[0].remote, &PAYLOAD)?.len();
    wait::until("each node to send as much at once as it may", || {
        for (flow, injector) in flows.iter().flat_map(|flow| injectors.iter().map(move |it| (flow, it))) {
            injector.send_train(&udp_packet(flow.inside, flow.remote, &PAYLOAD)?, 32)?;
            for packet in sniffers
                .iter()
                .flat_map(Sniffer::take)
                .filter(|it| it.tcp.is_none() && !is_one_echo(&it.payload))
            {
                let longest = longest.entry(*packet.from.ip()).or_default();
                *longest = packet.payload.len().max(*longest);
            }
        }
        let on =
            |network: Network| [0, 1, 2].map(|node| longest.get(&network.node(node)).copied().unwrap_or(0));
        let (to_peers, to_router) = (on(Network::Cluster), on(Network::Wire));
        assert!(
            to_peers[0] <= LONGEST && to_router[0] <= one_frame && to_router[2] <= one_frame,
            "{longest:?}"
        );
        ensure!(to_peers[0] > LONGEST / 2 && to_peers[1] > LONGEST && to_peers[2] > LONGEST, "{longest:?}");
        ensure!(
            to_router[0] == one_frame && to_router[1] > one_frame && to_router[2] == one_frame,
            "{longest:?}"
        );
        Ok(())
    })
}

/// The flows work only if the routers' filter lets every port in.
#[test]
fn flows_and_echoes_spread_over_the_source_ports_and_only_the_nodes_own_frames_have_priority() -> Result<()> {
    const CS6: u8 = 48;
    let lab = TestLab::calm(NODES, &["wire.source_ports=3"])?;
    let open =
        |host| UdpFlow::open(&lab, subscriber(host, 1000), server(host % 7 + 1, 1000 + u16::from(host)));
    let flows = (1..=48).map(open).collect::<Result<Vec<_>>>()?;
    let (sniffer, tunnel) = (Sniffer::new(&lab.router(Side::Outside))?, router_tunnel(Side::Outside));
    let (mut sources, mut of_flows) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::new());
    wait::until("every port to be used", || {
        flows.iter().try_for_each(UdpFlow::expect_alive)?;
        for datagram in sniffer.take().into_iter().filter(|it| it.to == tunnel) {
            let (packet, port) =
                (&datagram.payload[keel::wire::FRAMING..], datagram.from.port() - tunnel.port());
            let Some(inner) = keel_packet::udp::Datagram::parse_ip(packet) else { continue };
            let kind = match inner.to.port() {
                keel_packet::bfd::PORT => "BFD",
                keel_packet::bfd::ECHO_PORT => "echo",
                _ => {
                    assert_eq!(*of_flows.entry(inner.to).or_insert(port), port, "a flow changed its port");
                    "flow"
                }
            };
            sources.entry((kind, datagram.dscp)).or_default().insert(port);
        }
        let all = || BTreeSet::from([0, 1, 2]);
        let expected = [(("BFD", CS6), [0].into()), (("echo", CS6), all()), (("flow", 0), all())];
        ensure!(sources == expected.into(), "{sources:?}");
        Ok(())
    })
}

fn is_one_echo(datagram: &[u8]) -> bool {
    let packet = datagram.get(keel::wire::FRAMING..).unwrap_or_default();
    Echo::parse_ip(packet).is_some_and(|echo| usize::from(echo.len) == packet.len())
}

#[test]
fn a_second_router_gets_its_routes_and_the_configured_bfd() -> Result<()> {
    let (first, second) = (router_tunnel(Side::Outside), SecondRouter::tunnel());
    let routers = format!(
        "wire.outside.routers=[\
         {{ tunnel = '{first}', address = '{}', routes = ['198.19.0.0/24', '198.19.255.0/24'] }},\
         {{ tunnel = '{second}', address = '{}', routes = ['198.19.0.128/25'] }}]",
        Side::Outside.router(),
        SecondRouter::address(),
    );
    let inside = format!(
        "wire.inside.routers=[{{ tunnel = '{}', address = '{}', routes = ['100.64.0.0/25', '100.127.0.0/16'] }}]",
        router_tunnel(Side::Inside),
        Side::Inside.router(),
    );
    let lab = TestLab::up(
        NODES,
        &[
            &routers,
            &inside,
            "subscribers.prefixes=['100.64.0.0/25', '100.127.0.0/16']",
            "wire.bfd_interval_ms=37",
            "wire.bfd_min_rx_ms=41",
            "wire.bfd_multiplier=7",
        ],
    )?;
    let mut router = SecondRouter::new(&lab)?;
    let (client, beyond_second) = (udp(&lab, Side::Inside, subscriber(1, 1000))?, server(200, 1000));
    wait::until("BFD with every node, and a packet by the longest match", || {
        client.send_to(b"?", beyond_second)?;
        router.serve()?;
        let up = router.sessions.values().filter(|control| control.state == State::Up).count();
        ensure!(up == NODES && !router.destinations.is_empty(), "{:?}", router.sessions);
        Ok(())
    })?;
    for control in router.sessions.values() {
        let [transmit, receive] = [37, 41].map(Duration::from_millis);
        assert_eq!(
            (control.desired_min_tx, control.required_min_rx, control.multiplier),
            (transmit, receive, 7)
        );
    }

    let flow = UdpFlow::open(&lab, subscriber(2, 1000), server(2, 1000))?;
    let unrouted_server = SocketAddrV4::new(Ipv4Addr::new(198, 19, 1, 1), 1000);
    let receiver = udp(&lab, Side::Outside, unrouted_server)?;
    lab.expect_counted("drop_no_route", || expect_blocked(&client, unrouted_server, &receiver))?;
    // A subscriber with no route is refused with the settings, so an address beyond the inside routes is not one.
    let unrouted_host = udp(&lab, Side::Inside, subscriber(200, 1000))?;
    lab.expect_counted("drop_not_a_subscriber", || {
        expect_blocked(&unrouted_host, flow.remote, &flow.server)
    })?;
    router.serve()?;
    assert!(router.destinations.iter().all(|to| to == beyond_second.ip()), "{:?}", router.destinations);
    Ok(())
}

/// A tunnel's end on another port of the outside router, which answers ARP and BFD and forwards nothing but echoes.
struct SecondRouter {
    socket: UdpSocket,
    /// The last BFD packet of each node.
    sessions: BTreeMap<Ipv4Addr, Control>,
    /// Of all other packets.
    destinations: Vec<Ipv4Addr>,
}

impl SecondRouter {
    const MAC: Mac = [2, 0, 0, 0, 0, 2];

    fn tunnel() -> SocketAddrV4 {
        SocketAddrV4::new(*router_tunnel(Side::Outside).ip(), 4790)
    }

    fn address() -> Ipv4Addr {
        host(Side::Outside.overlay(), 2)
    }

    fn new(lab: &TestLab) -> Result<Self> {
        let socket = lab.router(Side::Outside).enter(|| Ok(UdpSocket::bind(Self::tunnel())?))?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, sessions: BTreeMap::new(), destinations: Vec::new() })
    }

    /// Deals with all that has come.
    fn serve(&mut self) -> Result<()> {
        let mut datagram = [0; 2048];
        while let Ok((length, node)) = self.socket.recv_from(&mut datagram) {
            let (vni, frame) = vxlan::parse(&datagram[..length]).context("not VXLAN")?;
            let frame = ethernet::parse(frame).context("not Ethernet")?;
            assert_eq!(vni, Side::Outside.vni());
            if let Some(answer) = self.answer(&frame) {
                let header = ethernet::header(frame.source, Self::MAC, frame.ether_type);
                self.socket.send_to(&[&vxlan::header(vni)[..], &header, &answer].concat(), node)?;
            }
        }
        Ok(())
    }

    fn answer(&mut self, frame: &ethernet::Frame<'_>) -> Option<Vec<u8>> {
        if frame.ether_type == ethernet::ARP {
            let Arp { sender_mac: target_mac, sender: target, target: sender, .. } =
                Arp::parse(frame.payload)?;
            let reply =
                Arp { operation: Operation::Reply, sender_mac: Self::MAC, sender, target_mac, target };
            return (sender == Self::address()).then(|| reply.to_bytes().to_vec());
        }
        if let Some(echo) = Echo::parse_ip(frame.payload) {
            return Some(echo.to_ip(RETURNED_TTL));
        }
        let Some((std::net::IpAddr::V4(node), _, theirs)) = Control::parse_ip(frame.payload) else {
            self.destinations.push(ipv4::addresses(frame.payload).ok()?.1);
            return None;
        };
        self.sessions.insert(node, theirs);
        // It speaks only when it is served, so it asks the node for minutes of patience.
        let ours = Control {
            state: if theirs.state == State::Down { State::Init } else { State::Up },
            poll: false,
            is_final: theirs.poll,
            multiplier: u8::MAX,
            my_discriminator: 1,
            your_discriminator: theirs.my_discriminator,
            desired_min_tx: Duration::from_secs(1),
            required_min_rx: Duration::from_millis(200),
            ..theirs
        };
        Some(ours.to_ip(Self::address(), node, 49_152).to_vec())
    }
}
