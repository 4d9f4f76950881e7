//! The lab's partial faults lose what they say that they lose, and nothing else.
//!
//! No node runs here: the test's own sockets stand at the nodes' ports.

use std::net::SocketAddrV4;
use std::os::fd::AsFd;

use anyhow::Result;
use keel_io::{Inbox, Socket, Watch, wait_readable};
use keel_lab::Cluster;
use keel_lab::addresses::{Network, Side, router_tunnel};
use keel_lab::cluster::{Loss, Port, Router};
use keel_lab::system::{Site, command, run};

use crate::support::{KEEL_LAB, QUIET, Turn, spec, unique_name};

const PORTS: [u16; 3] = [7400, 7401, 7402];
/// The IPv4 and UDP headers.
const HEADERS: usize = 28;

/// A sender, a receiver, its port, and the length of an IP packet.
type Probe = (usize, usize, u16, usize);

struct Nodes {
    cluster: Cluster,
    sockets: Vec<Vec<Socket>>,
    any_socket: Watch,
}

#[test]
fn partial_faults_lose_what_they_name_until_healed() -> Result<()> {
    let (_turn, site) = (Turn::take()?, Site::named(&unique_name())?);
    let _teardown = site.claim()?;
    let nodes = Nodes::plug(&site)?;
    let cluster = &nodes.cluster;
    let keel_lab = |line: &str| {
        run(command(KEEL_LAB).args(line.split(' ')).args(["--name", cluster.site().name()])).map(drop)
    };

    keel_lab("lose 2 --from 0 --port 1")?;
    cluster.lose(Loss { port: Some(Port::Heartbeats), ..Loss::to(1) })?;
    nodes.expect_lost(|(from, to, port, _)| (from, to, port) == (0, 2, 7402) || (to, port) == (1, 7400))?;
    keel_lab("heal 0")?;
    nodes.expect_lost(|(_, to, port, _)| (to, port) == (1, 7400))?;
    cluster.heal(1)?;

    keel_lab("lose 0 --from 1 --both-ways --port workers --above 1000")?;
    nodes.expect_lost(|(from, to, port, length)| from + to == 1 && port != 7400 && length > 1000)?;
    cluster.heal(0)?;

    keel_lab("mtu 2 1000")?;
    nodes.expect_lost(|(from, to, _, length)| (from == 2 || to == 2) && length > 1000)?;
    cluster.heal(2)?;

    // Of 2,000 tosses of a coin, fewer than 800 come up heads less than once in 10^18 tries.
    cluster.lose(Loss { percent: 50.0, ..Loss::to(1) })?;
    (0..20).try_for_each(|_| nodes.send((0, 1, 7401, 100), 100))?;
    let arrivals = nodes.arrivals();
    assert!((800..=1200).contains(&arrivals.len()), "{} of 2000 arrived", arrivals.len());
    assert!(arrivals.iter().all(|&(_, together)| together == 1), "whole trains were kept or lost");

    cluster.heal_all()?;
    nodes.expect_lost(|_| false)?;
    nodes.send((0, 1, 7401, 100), 100)?;
    assert_eq!(nodes.arrivals()[0].1, 100, "trains are still being cut up");
    Ok(())
}

impl Nodes {
    fn plug(site: &Site) -> Result<Self> {
        let routers =
            Side::ALL.map(|side| Router { side, tunnel: router_tunnel(side), address: side.router() });
        let cluster = Cluster::create(site, &spec(3, &["node.workers=2"])?, &routers)?;
        let bind = |node| {
            let bind = |&port| Ok(Socket::bind(address(node, port), 16 << 20)?);
            cluster.node_namespace(node).enter(|| PORTS.iter().map(bind).collect())
        };
        let sockets: Vec<Vec<_>> = (0..3).map(bind).collect::<Result<_>>()?;
        let any_socket = Watch::new(&sockets.iter().flatten().collect::<Vec<_>>())?;
        Ok(Self { cluster, sockets, any_socket })
    }

    /// Sends a train of two packets of each length on every path.
    fn expect_lost(&self, is_lost: impl Fn(Probe) -> bool) -> Result<()> {
        let mut expected = Vec::new();
        for (from, to) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
            for probe in
                PORTS.into_iter().flat_map(|port| [1000, 1001].map(|length| (from, to, port, length)))
            {
                self.send(probe, 2)?;
                expected.extend([probe; 2].into_iter().filter(|&probe| !is_lost(probe)));
            }
        }
        let mut arrived: Vec<_> = self.arrivals().into_iter().map(|(probe, _)| probe).collect();
        arrived.sort_unstable();
        assert_eq!(arrived, expected);
        Ok(())
    }

    fn send(&self, (from, to, port, length): Probe, count: usize) -> Result<()> {
        let train = vec![from as u8; (length - HEADERS) * count];
        Ok(self.sockets[from][0].send(address(to, port), &train, length - HEADERS)?)
    }

    /// Each datagram that comes before all is quiet, with the number that were in its train.
    fn arrivals(&self) -> Vec<(Probe, usize)> {
        let (mut arrivals, mut inbox) = (Vec::new(), Inbox::default());
        loop {
            if wait_readable([self.any_socket.as_fd()], QUIET) == [false] {
                return arrivals;
            }
            for (to, sockets) in self.sockets.iter().enumerate() {
                for (socket, port) in sockets.iter().zip(PORTS) {
                    socket.receive(&mut inbox);
                    for train in inbox.trains() {
                        let together = train.datagrams.len();
                        let probe = |bytes: &[u8]| (bytes[0].into(), to, port, bytes.len() + HEADERS);
                        arrivals.extend(train.datagrams.map(|bytes| (probe(bytes), together)));
                    }
                }
            }
        }
    }
}

fn address(node: usize, port: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Network::Cluster.node(node), port)
}
