//! Unwraps what the routers send.

use std::net::Ipv4Addr;

use keel_io::Train;
use keel_packet::{Mac, ethernet, ipv4, vxlan};
use keel_state::{Side, Tally};

use super::mac_for;
use crate::Counter;
use crate::config::Wire;

/// An ARP packet, or an IPv4 packet for the node itself.
#[derive(Debug)]
pub struct LinkFrame {
    pub(super) side: Side,
    pub(super) source: Mac,
    pub(super) ether_type: u16,
    pub(super) payload: Vec<u8>,
}

struct Network {
    side: Side,
    vni: u32,
    address: Ipv4Addr,
    mac: Mac,
    routers: Vec<Ipv4Addr>,
}

/// Checks frames and takes the packets out.
pub struct Ingress {
    networks: [Network; 2],
    tally: Tally<Counter>,
}

impl Ingress {
    /// For one thread.
    pub fn new(wire: &Wire) -> Self {
        let networks = wire.networks().map(|(side, network)| Network {
            side,
            vni: network.vni,
            address: network.address,
            mac: mac_for(network.address),
            routers: network.routers.iter().map(|router| *router.tunnel.ip()).collect(),
        });
        Self { networks, tally: Tally::default() }
    }

    /// The packets to be forwarded, each with the side it came from. Frames for the node itself go to `link`.
    #[inline]
    pub fn packets<'a>(
        &mut self,
        trains: impl Iterator<Item = Train<'a>>,
        mut link: impl FnMut(LinkFrame),
    ) -> Vec<(Side, &'a [u8])> {
        let mut packets = Vec::with_capacity(256);
        for Train { from, datagrams } in trains {
            let trusted = self.networks.each_ref().map(|network| network.routers.contains(from.ip()));
            packets.reserve(datagrams.len());
            for datagram in datagrams {
                match self.unwrap(trusted, datagram, &mut link) {
                    Ok(packet) => packets.extend(packet),
                    Err(reason) => self.tally.count(reason),
                }
            }
        }
        self.tally.add(Counter::PacketsIn, packets.len());
        packets
    }

    /// What it has counted.
    pub fn tally(&self) -> &Tally<Counter> {
        &self.tally
    }

    #[inline]
    fn unwrap<'a>(
        &self,
        trusted: [bool; 2],
        datagram: &'a [u8],
        link: &mut impl FnMut(LinkFrame),
    ) -> Result<Option<(Side, &'a [u8])>, Counter> {
        let (vni, frame) = vxlan::parse(datagram).ok_or(Counter::DropBadFrame)?;
        let matches = |at: usize| (self.networks[at].vni == vni) & trusted[at];
        let at = usize::from(!matches(0));
        let network = matches(at).then_some(&self.networks[at]).ok_or(Counter::DropUnknownRouter)?;
        let frame = ethernet::parse(frame).ok_or(Counter::DropBadFrame)?;
        // A router floods frames for a node that it has not located. Every node would forward its own copy.
        let ours = frame.destination == network.mac;
        match frame.ether_type {
            ethernet::IPV4 if ours && ipv4::destination(frame.payload) != Some(network.address) => {
                return Ok(Some((network.side, ipv4::trim(frame.payload))));
            }
            ethernet::IPV4 if ours => {}
            ethernet::ARP => {}
            _ => return Err(Counter::DropBadFrame),
        }
        let (source, ether_type, payload) = (frame.source, frame.ether_type, frame.payload.to_vec());
        link(LinkFrame { side: network.side, source, ether_type, payload });
        Ok(None)
    }
}
