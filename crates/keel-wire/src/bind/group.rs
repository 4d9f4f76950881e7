//! The interfaces of memif or DPDK that share a pool of buffers, and how large that pool must be.

use std::net::{IpAddr, SocketAddrV4};

use keel_dpdk::{Devices, Match};
use keel_memory::Cache;
use keel_packet::{ndp, udp};

use crate::rings::READ;
use crate::room::BUFFERS_KEPT_BY_LANE;
use crate::settings::{Network, Peers, Settings};

/// The most that a worker's round reads: four times from each of four rings.
const FRAMES_IN_ROUND: usize = 16 * READ;

/// An interface, by the name that its driver knows.
pub(super) struct Interface {
    pub memif: Option<u32>,
    pub dpdk: Option<Devices>,
    /// Its VLANs, where none stands for untagged frames.
    pub vlans: Vec<Option<u16>>,
    /// The frames of a VLAN that belong on one queue, whatever their hash.
    pub steering: Vec<(Option<u16>, Match, usize)>,
}

/// Interfaces that share a pool.
pub(crate) struct Group {
    pub(super) interfaces: Vec<Interface>,
    /// With rules in force, the frames that have none are spread over the first so many queues.
    pub(super) hashed_queues: usize,
    pub(super) mtu: usize,
    pub(super) mtu_setting: &'static str,
    /// So many that the pool never runs dry.
    pub(super) buffers: usize,
}

impl Group {
    /// The routers', and then the peers' if there is one.
    pub(super) fn all(settings: &Settings) -> impl Iterator<Item = Self> {
        let of_peers = settings.wire.peers.iter().map(|peers| Self::of_peers(settings, peers));
        [Self::of_routers(settings)].into_iter().chain(of_peers)
    }

    pub(super) fn of_routers(settings @ &Settings { ref wire, workers, .. }: &Settings) -> Self {
        let mut interfaces = Vec::new();
        for (_, &Network { memif, ref dpdk, vlan, address, ipv6_address, .. }) in wire.networks() {
            if interfaces.is_empty() || !wire.shares_a_port() {
                interfaces.push(Interface {
                    memif,
                    dpdk: dpdk.clone(),
                    vlans: Vec::new(),
                    steering: Vec::new(),
                });
            }
            let Interface { vlans, steering, .. } = interfaces.last_mut().expect("there is one");
            if !vlans.contains(&vlan) {
                vlans.push(vlan);
            }
            let in_ipv6 =
                ipv6_address.into_iter().flat_map(|own| [own, ndp::solicited_node(own).0]).map(IpAddr::V6);
            let own = [Match::Arp, Match::Host(address.into())].into_iter().chain(in_ipv6.map(Match::Host));
            steering.extend(own.map(|frames| (vlan, frames, workers)));
        }
        // Frames between workers are in their queue, or just taken from it, or wait for the end of the round to be put in it.
        let passed = wire.frames_between_workers(workers) + 2 * READ + FRAMES_IN_ROUND;
        let buffers = in_rings(settings, &interfaces) + workers * (wire.spare_buffers() + passed);
        Self { interfaces, hashed_queues: workers, mtu: wire.mtu, mtu_setting: "wire.mtu", buffers }
    }

    pub fn of_peers(settings @ &Settings { address, workers, .. }: &Settings, peers: &Peers) -> Self {
        let lane =
            |lane: usize| Match::Udp(SocketAddrV4::new(peers.address.addr(), address.port() + lane as u16));
        let &Peers { memif, ref dpdk, vlan, .. } = peers;
        let mut steering = vec![(vlan, Match::Arp, workers), (vlan, lane(0), workers)];
        // Some cards take no rule for the first queue, so that gets all that has none.
        steering.extend((1..workers).map(|worker| (vlan, lane(1 + worker), worker)));
        let interfaces = vec![Interface { memif, dpdk: dpdk.clone(), vlans: vec![vlan], steering }];
        Self {
            hashed_queues: 1,
            mtu: settings.datagram_bytes + udp::HEADERS_LEN,
            mtu_setting: "cluster.mtu",
            buffers: in_rings(settings, &interfaces) + (workers + 1) * BUFFERS_KEPT_BY_LANE,
            interfaces,
        }
    }
}

/// The buffers in the rings of these interfaces, and in their caches.
fn in_rings(settings: &Settings, interfaces: &[Interface]) -> usize {
    let slots = settings.wire.ring_slots().expect("the wire is memif or DPDK");
    let of_one_queue = |Interface { dpdk, vlans, .. }: &Interface| {
        dpdk.as_ref().map_or(1, |devices| devices.len()) * slots + vlans.len() * (Cache::CAPACITY + READ)
    };
    (settings.workers + 1) * 2 * interfaces.iter().map(of_one_queue).sum::<usize>()
}
