//! The routers' part in a lane's thread: it chooses each packet's next hop.

use keel_packet::ethernet;

use super::bundles::Bundles;
use super::routes::Table;
use super::wires::Outlet;
use super::{Setup, router};
use crate::frame::Packet;
use crate::headers::{flow_hash, pick};
use crate::{Side, Wire};

type Header = [u8; ethernet::HEADER_LEN];

pub(super) struct Forwarding {
    setup: Setup,
    pub outlet: Outlet,
    /// By side: each next hop's node, and the headers that lead IPv4 and IPv6 to it.
    hops: [Vec<(usize, [Header; 2])>; 2],
    /// By side: the place in `hops` of the node that this part is beside, if it is there.
    beside: [Option<usize>; 2],
    /// By side and shard: the owner's place in `hops`, if it is there.
    owners: [Vec<Option<usize>>; 2],
    /// For a part that is beside one node: the way to all the others.
    pub bundles: Option<Bundles>,
}

impl Forwarding {
    pub fn new(setup: &Setup, outlet: Outlet, bundles: Option<Bundles>) -> Self {
        let (hops, beside, owners) = Default::default();
        Self { setup: setup.clone(), outlet, hops, beside, owners, bundles }
    }

    pub fn set_routes(&mut self, table: &Table) {
        for (side, hops) in table.hops.iter().enumerate() {
            let own = router::mac(&self.setup.networks[side]);
            let headers = |to| [ethernet::IPV4, ethernet::IPV6].map(|kind| ethernet::header(to, own, kind));
            self.hops[side] = hops.iter().map(|hop| (hop.node, headers(hop.mac))).collect();
            self.beside[side] = hops.iter().position(|hop| hop.node == self.setup.part.0);
            self.owners[side] = table
                .owners
                .iter()
                .map(|&owner| hops.iter().position(|hop| Some(hop.node) == owner))
                .collect();
        }
    }

    #[inline]
    fn owner(&self, side: Side, packet: &Packet) -> Option<usize> {
        let address = if side == Side::Inside { packet.source.0 } else { packet.destination.0 };
        *self.owners[side as usize].get(self.setup.direct.as_ref()?(side, address.into())?)?
    }

    /// Passes a packet from another machine's part to the node on this one. If that node is down, the packet is lost.
    pub fn deliver(&mut self, side: Side, packet: &Packet, write: impl FnOnce(&mut [u8])) {
        if let Some(hop) = self.beside[side as usize] {
            let (node, headers) = &self.hops[side as usize][hop];
            let hash = flow_hash(packet.source, packet.destination);
            self.outlet.add((*node, side), &headers[usize::from(packet.is_ipv6())], hash, packet, write);
        }
    }
}

impl Wire for Forwarding {
    #[inline]
    fn send(&mut self, side: Side, packet: &Packet, write: impl FnOnce(&mut [u8])) {
        let (hash, hops) = (flow_hash(packet.source, packet.destination), &self.hops[side as usize]);
        let hop = self.owner(side, packet).unwrap_or(pick(hash >> 48, hops.len()));
        // With no next hop the packet is lost, and rightly counted against the middlebox.
        let Some(&(node, ref headers)) = hops.get(hop) else { return };
        match &mut self.bundles {
            Some(bundles) if node != bundles.here => bundles.add_packet(node, side, packet.len, write),
            _ => self.outlet.add((node, side), &headers[usize::from(packet.is_ipv6())], hash, packet, write),
        }
    }
}
