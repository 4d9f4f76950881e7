//! Chooses the router for each released packet.

use std::net::Ipv6Addr;
use std::ops::BitAnd;

use ipnet::IpNet;
use keel_memory::PacketRef;
use keel_packet::{ipv4, ipv6, label, vxlan};
use keel_state::{Released, ReleasedFrames, Side, Tally, Time};

use super::frames::{FRAMING, NextHop, framing};
use super::sockets::{Exit, Outlet};
use crate::Counter;
use crate::rings::vlans::TAG_LEN;
use crate::send_queue::SendQueue;
use crate::settings::{RealmNumbers, Wire};

/// The number of a router's exit, and its frames' headers.
type Way = (usize, [u8; FRAMING]);

/// The addresses of one prefix, and the routers that share their flows.
struct Route<Bits> {
    mask: Bits,
    network: Bits,
    routers: Vec<Way>,
}

#[inline(always)]
fn choose<Bits: Copy + Eq + BitAnd<Output = Bits>>(
    routes: &[Route<Bits>],
    destination: Bits,
    flow: u32,
) -> Option<(u32, &Way)> {
    let Route { routers, .. } = routes.iter().find(|route| destination & route.mask == route.network)?;
    match &routers[..] {
        // Where the frame goes then depends on nothing that has yet to be read from it.
        [only] => Some((flow, only)),
        _ => Some((flow, &routers[(flow.wrapping_mul(0x85eb_ca6b) as usize * routers.len()) >> 32])),
    }
}

/// For each side, the longest first.
#[derive(Default)]
struct Routes {
    ipv4: [Vec<Route<u32>>; 2],
    ipv6: [Vec<Route<u128>>; 2],
}

impl Routes {
    /// A hash of a packet's two addresses, and its way.
    #[inline(always)]
    fn find(&self, side: Side, packet: &[u8]) -> Option<(u32, &Way)> {
        if let Some((source, destination)) = ipv6::addresses(packet) {
            return choose(
                &self.ipv6[side as usize],
                destination.to_bits(),
                fold(source) ^ fold(destination),
            );
        }
        let (source, destination) = (ipv4::source(packet)?.to_bits(), ipv4::destination(packet)?.to_bits());
        choose(&self.ipv4[side as usize], destination, source ^ destination)
    }
}

/// The hash that [`Routes::find`] gives.
#[inline]
pub(crate) fn hash_of_addresses(packet: &[u8]) -> Option<u32> {
    match ipv6::addresses(packet) {
        Some((source, destination)) => Some(fold(source) ^ fold(destination)),
        None => Some(ipv4::source(packet)?.to_bits() ^ ipv4::destination(packet)?.to_bits()),
    }
}

#[inline(always)]
fn fold(address: Ipv6Addr) -> u32 {
    address.octets().as_chunks().0.iter().fold(0, |folded, &word| folded ^ u32::from_be_bytes(word))
}

/// A worker's way out. It takes nothing but [`Released`] packets.
pub struct Egress {
    wire: Wire,
    outlet: Outlet,
    routes: Routes,
    /// On rings, each side's. A frame's ring is so known before its route is.
    interfaces: [usize; 2],
    realms: RealmNumbers,
    tally: Tally<Counter>,
}

impl Egress {
    /// It drops everything until it is given next hops.
    pub fn new(wire: &Wire, mut outlet: Outlet) -> Self {
        if let (Outlet::Rings(rings), true) = (&mut outlet, wire.inside.realms) {
            rings.allow_tags();
        }
        Self {
            wire: wire.clone(),
            outlet,
            realms: wire.realm_numbers(),
            routes: Default::default(),
            interfaces: [Side::Inside, Side::Outside].map(|side| wire.interface_number(side)),
            tally: Tally::default(),
        }
    }

    /// Takes what is known of each router, by its number.
    pub fn set_next_hops(&mut self, next_hops: &[NextHop]) {
        let mut candidates = Vec::new();
        for ((side, network, router, ends), hop) in self.wire.sessions().zip(next_hops) {
            let Some(mac) = hop.mac else { continue };
            let framing = framing(network, mac, ends.ether_type());
            for exit in self.outlet.numbers_of(Exit::to(&self.wire, side, router)) {
                // A router whose BFD is down is still a last resort: it may be this node that is out of the routes.
                let rank = |prefix: IpNet| (!hop.up, !prefix.prefix_len(), prefix, side as usize);
                candidates.extend(router.routes_by(ends).map(|prefix| (rank(prefix), (exit, framing))));
            }
        }
        candidates.sort();
        self.routes = Default::default();
        for equals in candidates.chunk_by(|one, other| one.0 == other.0) {
            let (_, _, prefix, side) = equals[0].0;
            let routers = equals.iter().map(|&(_, way)| way).collect();
            match prefix {
                IpNet::V4(it) => self.routes.ipv4[side].push(Route {
                    mask: it.netmask().into(),
                    network: it.network().into(),
                    routers,
                }),
                IpNet::V6(it) => self.routes.ipv6[side].push(Route {
                    mask: it.netmask().into(),
                    network: it.network().into(),
                    routers,
                }),
            }
        }
    }

    /// Queues a packet. It leaves when its train or burst is full, or at the next [`flush`](Self::flush).
    #[inline(always)]
    pub fn transmit(&mut self, packet: Released<'_>) {
        if self.wire.inside.realms && label::read(packet.bytes()).is_some() {
            return self.transmit_to_realm(packet.stale_at(), packet.into_packet());
        }
        let routed = self.routes.find(packet.side(), packet.bytes());
        let Some((flow, (exit, framing))) = routed else { return self.tally.count(Counter::DropNoRoute) };
        let stale_at = packet.stale_at();
        self.tally.add(Counter::BytesOut, packet.bytes().len());
        self.outlet.push(*exit, flow, framing, packet.into_packet(), stale_at, &mut self.tally);
    }

    /// The same for packets that are in their buffers.
    #[inline(never)]
    pub fn transmit_all(&mut self, frames: ReleasedFrames<'_>) {
        let (Outlet::Rings(rings), false) = (&mut self.outlet, self.wire.inside.realms) else {
            return frames.packets().for_each(|packet| self.transmit(packet));
        };
        let mut bytes = 0;
        for (side, packet, stale_at) in frames.buffers() {
            let Some((_, (_, framing))) = self.routes.find(side, &packet) else {
                std::hint::cold_path();
                self.tally.count(Counter::DropNoRoute);
                continue;
            };
            bytes += packet.len();
            let header = framing.last_chunk().expect("it ends with that header");
            rings.forward_buffer(self.interfaces[side as usize], header, packet, stale_at);
        }
        self.tally.add(Counter::BytesOut, bytes);
    }

    /// The same as [`transmit`](Self::transmit) for a packet that has [a realm's label](label::for_network). It goes to an inside router, in that VLAN or VNI.
    #[inline(never)]
    fn transmit_to_realm(&mut self, stale_at: Time, mut packet: PacketRef<'_>) {
        let labelled = label::read(&packet).filter(|&(number, _)| self.realms.contains(number));
        let routed = labelled
            .and_then(|(number, inner)| Some((number, inner.len(), self.routes.find(Side::Inside, inner)?)));
        let Some((number, len, (flow, &(exit, mut framing)))) = routed else {
            return self.tally.count(Counter::DropNoRoute);
        };
        let mut start = packet.len() - len;
        if self.wire.listen.is_some() {
            framing[..vxlan::HEADER_LEN].copy_from_slice(&vxlan::header(number));
        } else {
            // The Ethernet header ends with the start of the tag, and the rest stays in front of the packet.
            start -= TAG_LEN;
            framing[FRAMING - 2..].copy_from_slice(&packet[start - 2..start]);
        }
        packet.narrow(start..packet.len());
        self.tally.add(Counter::BytesOut, len);
        self.outlet.push(exit, flow, &framing, packet, stale_at, &mut self.tally);
    }

    /// Sends all that is queued.
    pub fn flush(&mut self) {
        self.outlet.flush(&mut self.tally);
    }

    /// Its socket's queue, if it has one, and where to count what becomes of the trains in that.
    pub fn send_queue(&mut self) -> Option<(&mut SendQueue, &mut Tally<Counter>)> {
        Some((self.outlet.send_queue()?, &mut self.tally))
    }

    /// After a [`flush`](Self::flush): how many packets it has sent, has counted as dropped instead, or has left to an I/O thread.
    pub fn accounted(&self) -> u64 {
        use Counter::{DropNoRoute, DropSendFailed, DropStaleAtWire, PacketsOut};
        let counts = [PacketsOut, DropNoRoute, DropStaleAtWire, DropSendFailed].map(|it| self.tally.get(it));
        let in_flight = if let Outlet::Vxlan(it) = &self.outlet { it.queue.frames_in_flight() } else { 0 };
        counts.iter().sum::<u64>() + in_flight as u64
    }

    /// What it has counted.
    pub fn tally(&self) -> &Tally<Counter> {
        &self.tally
    }
}
