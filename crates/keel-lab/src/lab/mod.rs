//! The lab's second layer: a cluster with a Linux router and a Linux host on each side.

mod balancer;
mod bgp;
pub(crate) mod router;
mod steering;

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};

pub use self::balancer::Balancer;
use crate::addresses::Side;
use crate::cluster::{Cluster, Function, Spec, Status};
use crate::system::wait::{self, Hopeless};
use crate::system::{Daemon, Namespace, Site, Teardown, require_tools};

/// The probe's one flow stays in the table, so it uses the last address of each range, out of everyone's way.
const PROBE_CLIENT: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(100, 127, 255, 254), 7);
const PROBE_SERVER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 19, 255, 254), 7);
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);

/// A running lab. Dropping it takes it down.
#[derive(Debug)]
pub struct Lab {
    cluster: Cluster,
    teardown: Teardown,
}

impl Lab {
    /// Builds a lab, and returns once every shard is protected and a packet has been there and back.
    pub fn up(name: &str, spec: &Spec) -> Result<Self> {
        let site = Site::named(name)?;
        require_tools(&["bird", "bridge", "ethtool"])?;
        let teardown = site.claim()?;
        let lab = Self { cluster: Cluster::create(&site, spec, &Side::ALL.map(router::identity))?, teardown };
        if spec.wire.has_rings() {
            lab.cluster.start_cards(spec.delay)?;
        }
        Side::ALL.into_iter().try_for_each(|side| router::build(&lab.cluster, side))?;
        lab.cluster.start()?;
        lab.start_agent()?;
        let steered = |_| if spec.direct { lab.wait_until_steered() } else { Ok(()) };
        let probe = |()| match spec.function {
            Function::Nat => lab.probe(),
            Function::LoadBalancer => {
                Balancer::of(&lab.cluster)?.probe(&lab.host(Side::Outside), PROBE_SERVER, PROBE_TIMEOUT)
            }
            // There is no telling what it lets through.
            Function::Program(_) => Ok(()),
        };
        match lab.wait_until_settled().and_then(steered).and_then(probe) {
            Ok(()) => Ok(lab),
            Err(error) if error.is::<Hopeless>() => Err(error),
            // The logs are about to go with the rest of the lab.
            Err(error) => Err(anyhow!("{error:#}\n{}", lab.log_tails())),
        }
    }

    /// Leaves the lab running, until `keel-lab down`.
    pub fn keep(self) {
        self.teardown.cancel();
    }

    /// Its nodes.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Where the subscribers or the servers live.
    pub fn host(&self, side: Side) -> Namespace {
        self.cluster.site().namespace(side.name())
    }

    /// A side's router.
    pub fn router(&self, side: Side) -> Namespace {
        router::namespace(self.cluster.site(), side)
    }

    /// That router's BIRD.
    pub fn router_daemon(&self, side: Side) -> Daemon {
        router::daemon(self.cluster.site(), side)
    }

    /// Waits until the cluster has settled and both routers use every node.
    pub fn wait_until_settled(&self) -> Result<Status> {
        let status = self.cluster.wait_until_settled()?;
        wait::until("the routers to use every node", || {
            Side::ALL.into_iter().try_for_each(|side| router::check_next_hops(&self.cluster, side))
        })?;
        Ok(status)
    }

    /// The end of each node's log.
    pub fn log_tails(&self) -> String {
        let tails = (0..self.cluster.nodes()).map(|node| self.cluster.node_daemon(node).log_tail());
        tails.collect::<Vec<_>>().join("\n")
    }

    fn probe(&self) -> Result<()> {
        self.probe_between([PROBE_CLIENT, PROBE_SERVER].map(Into::into))?;
        let last_of = |side: Side| (side.ipv6_hosts().broadcast(), PROBE_SERVER.port()).into();
        if self.cluster.has_ipv6() { self.probe_between(Side::ALL.map(last_of)) } else { Ok(()) }
    }

    fn probe_between(&self, [from, to]: [SocketAddr; 2]) -> Result<()> {
        let bind = |side, address| {
            self.host(side).enter(|| {
                let socket = UdpSocket::bind(address)?;
                socket.set_read_timeout(Some(PROBE_TIMEOUT))?;
                Ok(socket)
            })
        };
        let (client, server) = (bind(Side::Inside, from)?, bind(Side::Outside, to)?);
        let what = format!("UDP from {from} to {to} and back, which any rules must allow");
        wait::until(&what, || {
            let mut payload = *b"probe";
            client.send_to(&payload, to)?;
            let (_, external) = server.recv_from(&mut payload).context("nothing came out")?;
            server.send_to(&payload, external)?;
            client.recv(&mut payload).context("the answer did not get in").map(drop)
        })
    }
}
