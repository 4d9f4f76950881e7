//! The interfaces of memif or DPDK that share a pool of buffers, and how large that pool must be.

use std::net::{IpAddr, SocketAddrV4};

use keel_dpdk::{Devices, Match};
use keel_memory::{Cache, Pool};
use keel_packet::{ethernet, ndp, udp};

use crate::rings::{READ, vlans};
use crate::room::BUFFERS_KEPT_BY_LANE;
use crate::settings::{Network, Peers, Settings};

/// The most that a worker's round reads: four times from each of four rings.
const FRAMES_IN_ROUND: usize = 16 * READ;
/// The longest ring that memif has. It lasts 10 ms at the most that a worker carries, and a host may stop or slow a CPU for that long.
const LONGEST_RING: usize = 1 << 14;
/// What a frame has beside its packet.
pub(super) const FRAMING: usize = ethernet::HEADER_LEN + vlans::TAG_LEN;

/// The lengths of an interface's rings.
#[derive(Clone, Copy)]
pub(crate) struct Slots {
    pub least: usize,
    pub of_workers: usize,
}

impl Slots {
    fn even(settings: &Settings) -> Self {
        let least = settings.wire.ring_slots().expect("the wire is memif or DPDK");
        Self { least, of_workers: least }
    }
}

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
    pub(super) slots: Slots,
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
        let needed = |slots| {
            in_rings(settings, slots, &interfaces)
                + workers * (wire.spare_buffers() + passed + Cache::CAPACITY)
        };
        let mut slots = Slots::even(settings);
        // With no steering, BFD would wait behind that many more packets.
        if wire.memif.as_ref().is_some_and(|memif| memif.steered && memif.ring_slots.is_none()) {
            let longer = [LONGEST_RING, LONGEST_RING / 2].map(|of_workers| Slots { of_workers, ..slots });
            let fits = |&slots: &Slots| needed(slots) <= Pool::most_buffers(FRAMING + wire.mtu);
            slots = longer.into_iter().find(fits).unwrap_or(slots);
        }
        let buffers = needed(slots);
        Self { interfaces, hashed_queues: workers, mtu: wire.mtu, mtu_setting: "wire.mtu", slots, buffers }
    }

    pub fn of_peers(settings @ &Settings { address, workers, .. }: &Settings, peers: &Peers) -> Self {
        let lane =
            |lane: usize| Match::Udp(SocketAddrV4::new(peers.address.addr(), address.port() + lane as u16));
        let &Peers { memif, ref dpdk, vlan, .. } = peers;
        let mut steering = vec![(vlan, Match::Arp, workers), (vlan, lane(0), workers)];
        // Some cards take no rule for the first queue, so that gets all that has none.
        steering.extend((1..workers).map(|worker| (vlan, lane(1 + worker), worker)));
        let interfaces = vec![Interface { memif, dpdk: dpdk.clone(), vlans: vec![vlan], steering }];
        let slots = Slots::even(settings);
        Self {
            slots,
            hashed_queues: 1,
            mtu: settings.datagram_bytes + udp::HEADERS_LEN,
            mtu_setting: "cluster.mtu",
            buffers: in_rings(settings, slots, &interfaces) + (workers + 1) * BUFFERS_KEPT_BY_LANE,
            interfaces,
        }
    }
}

/// The buffers in the rings of these interfaces, and in their caches.
fn in_rings(settings: &Settings, slots: Slots, interfaces: &[Interface]) -> usize {
    let (queues, slots) = (settings.workers + 1, settings.workers * slots.of_workers + slots.least);
    let one_way = |Interface { dpdk, vlans, .. }: &Interface| {
        dpdk.as_ref().map_or(1, |devices| devices.len()) * slots
            + queues * vlans.len() * (Cache::CAPACITY + READ)
    };
    2 * interfaces.iter().map(one_way).sum::<usize>()
}
