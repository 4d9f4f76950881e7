//! The configuration's `[wire]` section, and what else the wire must know of its node. `examples/keel.toml` explains every setting.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV4};
use std::path::PathBuf;
use std::time::Duration;

use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use keel_dpdk::{Bonding, Devices};
use keel_seal::KeyRing;
use keel_state::Side;
use serde::Deserialize;

use crate::discovery::Ends;

/// The outer IPv4, UDP and VXLAN headers, and the inner Ethernet header.
const VXLAN_OVERHEAD: usize = 50;

/// All that the wire is told.
#[derive(Clone)]
pub struct Settings {
    /// How packets come and go.
    pub wire: Wire,
    /// `node.address` and `node.port`.
    pub address: SocketAddrV4,
    /// Threads that handle packets.
    pub workers: usize,
    /// Whether datagrams are sent and received in trains.
    pub segmentation_offload: bool,
    /// Whether the node keeps large packets, and sends only their headers to the owner.
    pub parks: bool,
    /// The longest UDP payload between nodes.
    pub datagram_bytes: usize,
    /// The cluster's keys.
    pub key: KeyRing,
}

/// `[wire]`: how packets come and go.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wire {
    /// This end of the VXLAN tunnels. Without it, each side has an interface.
    pub listen: Option<SocketAddrV4>,
    /// How many UDP ports VXLAN leaves from, starting with that of `listen`.
    #[serde(default = "one")]
    pub source_ports: u16,
    /// With AF_XDP, whether a card that can is to work on the node's own buffers.
    #[serde(default = "yes")]
    pub zero_copy: bool,
    /// The server of the memif interfaces, if there are any.
    pub memif: Option<Memif>,
    /// How DPDK drives the devices, if there are any.
    pub dpdk: Option<Dpdk>,
    /// Where the node writes the RSS keys and tables for a server that chooses its queues. A relative path starts from the
    /// configuration's folder.
    pub rss_file: Option<PathBuf>,
    /// Of the network that the routers are on.
    #[serde(default = "ethernet_mtu")]
    pub mtu: usize,
    /// Between the BFD packets that the node sends, while heartbeats are punctual.
    #[serde(default = "millis::<8>")]
    pub bfd_interval_ms: u64,
    /// How far that may rise with the failure timeout. If it is no higher, it does not.
    #[serde(default = "millis::<50>")]
    pub max_bfd_interval_ms: u64,
    /// The routers are asked to leave at least this long between their own BFD packets.
    #[serde(default = "millis::<15>")]
    pub bfd_min_rx_ms: u64,
    /// BFD packets that may be missed.
    #[serde(default = "bfd_multiplier")]
    pub bfd_multiplier: u8,
    /// The nodes' autonomous system, for BGP with the routers that have an `asn` too.
    pub asn: Option<u32>,
    /// Towards the subscribers.
    pub inside: Network,
    /// Towards the Internet.
    pub outside: Network,
    /// Towards the other nodes. Without it, the kernel carries their datagrams.
    pub peers: Option<Peers>,
}

/// `[wire.memif]`: the program, such as VPP, that the node's memif interfaces are joined to.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Memif {
    /// Where it listens. A relative path starts from the configuration's folder.
    pub socket: PathBuf,
    /// Whether it keeps each interface's last queue for ARP, BFD and heartbeats, which an overloaded worker then cannot lose.
    /// It is off because memif has no way to say so. Turn it on if the server does that (journal/0047).
    #[serde(default)]
    pub steered: bool,
    /// Whether it drops every TCP segment whose checksum is wrong, so that the node need not read payloads.
    /// It is off because memif has no way to say so, and most servers do not. Journal 0101 has what it gains.
    #[serde(default)]
    pub checksum_offload: bool,
    /// The frames that each ring holds. If it is not set, the workers' rings for the routers' packets may be longer than the others.
    pub ring_slots: Option<usize>,
}

/// `[wire.dpdk]`: what is the same for all of the node's DPDK devices.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dpdk {
    /// What keeps each device's last queue for ARP, BFD and heartbeats.
    #[serde(default)]
    pub steering: Steering,
    /// How devices that are listed together share the work.
    #[serde(default)]
    pub bonding: Bonding,
    /// The frames that each ring holds, if the device can have so many.
    #[serde(default = "ring_slots")]
    pub ring_slots: usize,
    /// Whether a card that can is to verify TCP and UDP checksums.
    #[serde(default = "yes")]
    pub checksum_offload: bool,
    /// Whether the node gives each card the RSS key and table that find a packet's worker.
    #[serde(default = "yes")]
    pub lanes: bool,
    /// Only virtual devices can do without them.
    #[serde(default = "yes")]
    pub huge_pages: bool,
    /// More words for DPDK's command line.
    #[serde(default)]
    pub eal_options: Vec<String>,
}

/// `wire.dpdk.steering`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Steering {
    /// Flow rules that the node gives the card.
    #[default]
    Rules,
    /// Whatever is at the far end of a virtual device.
    Server,
    /// Nothing, so the first worker reads that queue too.
    None,
}

/// `[wire.peers]`: an interface for heartbeats, the log and handed-off packets.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peers {
    /// Its memif id.
    pub memif: Option<u32>,
    /// Or its DPDK device, or the members of its bond.
    pub dpdk: Option<Devices>,
    /// The tag of its frames, if they have one.
    pub vlan: Option<u16>,
    /// This node's address on it, with the length of the network's prefix.
    pub address: Ipv4Net,
    /// The way to nodes on other networks.
    pub gateway: Option<Ipv4Addr>,
}

impl Peers {
    /// Where to send a frame for the node at `address`.
    pub(crate) fn next_hop(&self, address: Ipv4Addr) -> Option<Ipv4Addr> {
        if self.address.contains(&address) { Some(address) } else { self.gateway }
    }
}

/// The VLANs or VNIs that realms can have on one wire.
#[derive(Clone, Copy, Debug)]
pub struct RealmNumbers {
    /// Zero without `wire.inside.realms`.
    pub highest: u32,
    of_sides: [Option<u32>; 2],
}

impl RealmNumbers {
    /// A higher one can only be a VNI.
    pub const HIGHEST_VLAN: u32 = 4094;

    /// Whether this is one.
    #[inline]
    pub fn contains(&self, number: u32) -> bool {
        (1..=self.highest).contains(&number) && !self.of_sides.contains(&Some(number))
    }
}

/// BFD's part of [`Wire`].
#[derive(Clone, Copy, Debug)]
pub struct BfdTimers {
    /// The floor of the transmit interval.
    pub min_interval: Duration,
    /// Its ceiling, which is no lower.
    pub max_interval: Duration,
    /// The floor of the receive interval.
    pub min_rx: Duration,
    /// Packets that may be missed.
    pub multiplier: u8,
}

impl Wire {
    /// All that lies behind the inside routers, in as few prefixes as will do.
    pub fn inside_routes(&self) -> Vec<IpNet> {
        let inside = self.sessions().filter(|&(side, ..)| side == Side::Inside);
        IpNet::aggregate(&inside.flat_map(|(.., router, ends)| router.routes_by(ends)).collect())
    }

    /// BFD's settings.
    pub fn bfd_timers(&self) -> BfdTimers {
        BfdTimers {
            min_interval: Duration::from_millis(self.bfd_interval_ms),
            max_interval: Duration::from_millis(self.max_bfd_interval_ms.max(self.bfd_interval_ms)),
            min_rx: Duration::from_millis(self.bfd_min_rx_ms),
            multiplier: self.bfd_multiplier,
        }
    }

    /// Where VXLAN leaves from, `listen` first. The other wires have none.
    pub fn tunnel_sources(&self) -> impl Iterator<Item = SocketAddrV4> {
        let from = |listen: SocketAddrV4| {
            (listen.port()..=u16::MAX)
                .take(self.source_ports.into())
                .map(move |port| SocketAddrV4::new(*listen.ip(), port))
        };
        self.listen.into_iter().flat_map(from)
    }

    /// The largest IP packet that the wire carries.
    pub fn packet_mtu(&self) -> usize {
        if self.listen.is_some() { self.mtu - VXLAN_OVERHEAD } else { self.mtu }
    }

    /// The frames that each ring holds, on the wires that the kernel does not see: memif and DPDK. [Some](Memif::ring_slots) hold more.
    pub fn ring_slots(&self) -> Option<usize> {
        let of_memif = self.memif.as_ref().map(|memif| memif.ring_slots.unwrap_or_else(ring_slots));
        of_memif.or(self.dpdk.as_ref().map(|dpdk| dpdk.ring_slots))
    }

    /// Whether each interface of such a wire keeps its last queue for ARP, BFD and heartbeats.
    pub(crate) fn is_steered(&self) -> bool {
        self.memif.as_ref().is_some_and(|memif| memif.steered)
            || self.dpdk.as_ref().is_some_and(|dpdk| dpdk.steering != Steering::None)
    }

    /// The size from which packets are parked, given `node.park_from_bytes`.
    ///
    /// A frame on a ring has not left yet. So a small packet that the owner has sent could be overtaken by a parked one, whose
    /// verdict goes by another ring. On rings all are therefore parked or none, and a flow leaves from one node.
    ///
    /// On VXLAN it is off by default. It carries a third more of real frames there, but adds a trip through two kernels to
    /// their latency: see `journal/0046-parking.md`. Turn it on with `ecmp`, unless nodes are far apart.
    pub fn park_from(&self, setting: Option<u16>) -> Option<usize> {
        match setting.map(usize::from) {
            setting if self.listen.is_some() => setting,
            Some(bytes) if bytes > self.packet_mtu() => None,
            _ => Some(0),
        }
    }

    /// About how many packets a second one worker delivers on this kind of wire.
    pub fn usual_worker_capacity(&self) -> u32 {
        match (self.ring_slots(), self.listen) {
            (Some(_), _) => 2_000_000,
            (None, None) => 300_000,
            (None, Some(_)) => 1_000_000,
        }
    }

    /// How many of its frames' buffers each worker may keep while their packets wait.
    pub fn spare_buffers(&self) -> usize {
        match (self.ring_slots(), self.listen) {
            (Some(slots), _) => 4 * slots,
            (None, None) => 4 * keel_io::xdp::Receiver::SLOTS,
            (None, Some(_)) => 0,
        }
    }

    /// How many frames may be on their way to one of so many workers from the others, in their buffers. It is zero if
    /// one worker cannot send another's buffers.
    pub fn frames_between_workers(&self, workers: usize) -> usize {
        self.ring_slots().filter(|_| workers > 1).map_or(0, |slots| 2 * slots)
    }

    /// The VLANs or VNIs that realms can have.
    pub fn realm_numbers(&self) -> RealmNumbers {
        RealmNumbers {
            highest: match (self.inside.realms, self.listen) {
                (false, _) => 0,
                (true, None) => RealmNumbers::HIGHEST_VLAN,
                (true, Some(_)) => (1 << 24) - 1,
            },
            of_sides: self.networks().map(|(_, it)| it.vni.or(it.vlan.map(u32::from))),
        }
    }

    /// Whether both sides are plugged in at one place.
    pub fn shares_a_port(&self) -> bool {
        let Self { inside, outside, .. } = self;
        inside.interface == outside.interface && inside.memif == outside.memif && inside.dpdk == outside.dpdk
    }

    /// The inside's interface is number 0, and the outside's is 1 unless it is the same one. Each VLAN counts as an interface.
    pub(crate) fn interface_number(&self, side: Side) -> usize {
        usize::from(side == Side::Outside && !(self.shares_a_port() && self.inside.vlan == self.outside.vlan))
    }

    /// Both networks, in the order of [`Side`]'s variants.
    pub fn networks(&self) -> [(Side, &Network); 2] {
        [(Side::Inside, &self.inside), (Side::Outside, &self.outside)]
    }

    /// Every router with its network, the inside ones first. A router's place in this order is its number.
    pub fn routers(&self) -> impl Iterator<Item = (Side, &Network, &Router)> {
        self.networks()
            .into_iter()
            .flat_map(|(side, network)| network.routers.iter().map(move |router| (side, network, router)))
    }

    /// The BFD sessions: one over IPv4 with each router, by its number, and then those over IPv6.
    pub(crate) fn sessions(&self) -> impl Iterator<Item = (Side, &Network, &Router, Ends)> {
        let ipv4 = self.routers().map(|(side, network, router)| {
            (side, network, router, Ends::V4 { own: network.address, router: router.address })
        });
        ipv4.chain(self.routers().filter_map(|(side, network, router)| {
            Some((
                side,
                network,
                router,
                Ends::V6 { own: network.ipv6_address?, router: router.ipv6_address? },
            ))
        }))
    }
}

/// `[wire.inside]` or `[wire.outside]`: one Ethernet network.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    /// Its VXLAN network identifier.
    pub vni: Option<u32>,
    /// Or the interface that is plugged into it.
    pub interface: Option<String>,
    /// Or the id of the memif interface that is.
    pub memif: Option<u32>,
    /// Or the DPDK device that is, or the members of the bond.
    pub dpdk: Option<Devices>,
    /// The tag of its frames, if they have one. VXLAN's have none.
    pub vlan: Option<u16>,
    /// Whether its routers may also send and take the packets of realms, in other VLANs or VNIs. Only the inside's can.
    /// It is off so that a stray tag is dropped. Turn it on for subscribers in VRFs (journal/0148).
    #[serde(default)]
    pub realms: bool,
    /// This node's address on it.
    pub address: Ipv4Addr,
    /// The same in IPv6, in a cluster that has that. It may be link-local.
    pub ipv6_address: Option<Ipv6Addr>,
    /// The only senders that are listened to.
    pub routers: Vec<Router>,
}

/// A router on one network.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Router {
    /// Its end of the tunnel, with VXLAN.
    pub tunnel: Option<SocketAddrV4>,
    /// Its address on the network.
    pub address: Ipv4Addr,
    /// The same in IPv6, if it carries that.
    pub ipv6_address: Option<Ipv6Addr>,
    /// The destinations behind it, of both families.
    #[serde(default = "everywhere")]
    pub routes: Vec<IpNet>,
    /// Whether the link to it is tested with BFD echoes.
    #[serde(default = "yes")]
    pub echoes: bool,
    /// Its autonomous system, if the node is to announce its routes to it by BGP.
    pub asn: Option<u32>,
}

impl Router {
    /// Its routes in the family of one session.
    pub(crate) fn routes_by(&self, ends: Ends) -> impl Iterator<Item = IpNet> {
        self.routes.iter().copied().filter(move |route| route.addr().is_ipv4() == ends.is_ipv4())
    }
}

fn ethernet_mtu() -> usize {
    1500
}

fn millis<const N: u64>() -> u64 {
    N
}

fn one() -> u16 {
    1
}

fn yes() -> bool {
    true
}

fn ring_slots() -> usize {
    4096
}

fn bfd_multiplier() -> u8 {
    3
}

pub(crate) fn everywhere() -> Vec<IpNet> {
    vec![Ipv4Net::default().into(), Ipv6Net::default().into()]
}
