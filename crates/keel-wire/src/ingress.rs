//! Unwraps what the routers send.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::ops::Range;

use keel_io::Train;
use keel_memory::PacketRef;
use keel_packet::arp::Arp;
use keel_packet::bfd::{Control, Echo};
use keel_packet::ethernet::Frame;
use keel_packet::{Mac, ethernet, ipv4, ipv6, label, ndp, vxlan};
use keel_state::{Side, Tally, Time};

use super::frames::{FRAMING, NextHop, framing, mac_for};
use crate::Counter;
use crate::known_headers::{Group, KnownHeaders};
use crate::senders::Senders;
use crate::settings::{RealmNumbers, Wire};

/// ARP or neighbour discovery, or BFD, BGP or an echo for the node itself.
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
    ipv6_address: Option<Ipv6Addr>,
    mac: Mac,
    /// How a frame with a packet for it begins.
    framing: Framing,
    /// With VXLAN, the routers' ends of their tunnels.
    routers: Vec<Ipv4Addr>,
    /// Otherwise the number of its interface, and each router's Ethernet address once that is known.
    interface: usize,
    router_macs: Vec<Option<Mac>>,
    /// The same for those that carry IPv6, as neighbour discovery has found them.
    ipv6_router_macs: Vec<Option<Mac>>,
}

/// The parts of the VXLAN and Ethernet headers that decide whether a frame is for a network, in a form that is quick to compare.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Framing {
    /// The flag that says that there is a VNI, and the VNI.
    tunnel: u64,
    /// The destination, and the EtherType.
    link: u64,
}

impl Framing {
    /// No frame has all these bits.
    const NO_TUNNEL: u64 = u64::MAX;

    #[inline(always)]
    fn of(bytes: &[u8; FRAMING]) -> Self {
        let word =
            |at: usize| u64::from_le_bytes(*bytes[at..].first_chunk().expect("it lies within the framing"));
        let (destination, ether_type) = (word(vxlan::HEADER_LEN) << 16, word(FRAMING - 8) >> 48);
        Self { tunnel: word(0) & u64::from_le_bytes(vxlan::header(u32::MAX)), link: destination | ether_type }
    }

    #[inline(always)]
    fn for_ipv6(self) -> Self {
        Self { link: self.link & !0xffff | u64::from(ethernet::IPV6.swap_bytes()), ..self }
    }
}

/// What a router's Ethernet header says of a frame.
#[derive(Clone, Copy)]
struct Meaning {
    side: Side,
    is_ipv6: bool,
    /// The node's own IPv4 address on that side.
    own: Ipv4Addr,
}

impl Meaning {
    /// The length of the packet in the frame's payload, unless that is for the node itself.
    #[inline(always)]
    fn len_in_transit(self, networks: &[Network; 2], payload: &[u8]) -> Option<usize> {
        if self.is_ipv6 {
            return networks[self.side as usize].ipv6_in_transit(payload).map(|(_, packet)| packet.len());
        }
        (ipv4::destination(payload) != Some(self.own)).then(|| ipv4::trim(payload).len())
    }
}

/// Checks frames and takes the packets out.
pub struct Ingress {
    networks: [Network; 2],
    /// By interface, the headers of frames that are to be forwarded: each with what it means. A router floods
    /// frames for a node that it has not located. So the destination counts too, or every node would forward its own copy.
    headers: Vec<KnownHeaders<Meaning>>,
    realms: RealmNumbers,
    senders: Senders,
    tally: Tally<Counter>,
}

impl Ingress {
    /// For one thread.
    pub fn new(wire: &Wire) -> Self {
        let networks = wire.networks().map(|(side, network)| Network {
            side,
            vni: network.vni.unwrap_or(0),
            address: network.address,
            ipv6_address: network.ipv6_address,
            mac: mac_for(network.address),
            framing: Framing::of(&framing(network, mac_for(network.address), ethernet::IPV4)),
            routers: network.routers.iter().filter_map(|router| Some(*router.tunnel?.ip())).collect(),
            interface: wire.interface_number(side),
            router_macs: vec![None; network.routers.len()],
            ipv6_router_macs: wire
                .sessions()
                .filter(|&(of, .., ends)| of == side && !ends.is_ipv4())
                .map(|_| None)
                .collect(),
        });
        Self {
            networks,
            headers: Vec::new(),
            realms: wire.realm_numbers(),
            senders: Senders::default(),
            tally: Tally::default(),
        }
    }

    /// Takes what is known of each router, by its number.
    pub fn set_next_hops(&mut self, next_hops: &[NextHop]) {
        let [inside, outside] = &mut self.networks;
        let lists = [
            (&mut inside.router_macs, Side::Inside, false),
            (&mut outside.router_macs, Side::Outside, false),
            (&mut inside.ipv6_router_macs, Side::Inside, true),
            (&mut outside.ipv6_router_macs, Side::Outside, true),
        ];
        let mut hops = next_hops.iter().enumerate();
        self.senders.clear();
        for (macs, side, is_ipv6) in lists {
            for (mac, (number, hop)) in macs.iter_mut().zip(&mut hops) {
                *mac = hop.mac;
                if let Some(mac) = hop.mac.filter(|_| !hop.up || hop.lacks_bgp) {
                    self.senders.watch(number, side, is_ipv6, mac);
                }
            }
        }
        let on = |interface| {
            let of_family = |is_ipv6| {
                let networks = self.networks.iter().filter(move |network| network.interface == interface);
                networks.flat_map(move |network| {
                    network
                        .headers(is_ipv6)
                        .map(move |it| (it, Meaning { side: network.side, is_ipv6, own: network.address }))
                })
            };
            KnownHeaders::new(&Vec::from_iter([false, true].into_iter().flat_map(of_family)))
        };
        self.headers = (0..self.networks.len()).map(on).collect();
    }

    /// The next hops whose BFD is down, and that sent some of the last packets. None is named more often than every few milliseconds.
    #[inline]
    pub fn take_senders(&mut self, now: Time) -> impl Iterator<Item = usize> {
        self.senders.take(now)
    }

    /// The packets to be forwarded, each with the side it came from. A realm's keeps its [`label`]. Frames for the node itself go to `link`.
    pub fn packets<'a>(
        &mut self,
        trains: impl Iterator<Item = Train<'a>>,
        link: impl FnMut(LinkFrame),
    ) -> Vec<(Side, PacketRef<'a>)> {
        match self.senders.is_empty() {
            true => self.unwrap_trains::<false>(trains, link),
            false => self.unwrap_trains::<true>(trains, link),
        }
    }

    /// Senders are `NOTED` by a loop of its own, so that this costs a packet nothing while BFD is up.
    #[inline(never)]
    fn unwrap_trains<'a, const NOTED: bool>(
        &mut self,
        trains: impl Iterator<Item = Train<'a>>,
        mut link: impl FnMut(LinkFrame),
    ) -> Vec<(Side, PacketRef<'a>)> {
        let mut packets = Vec::with_capacity(256);
        for Train { from, datagrams, .. } in trains {
            let tunnels = self.trusted_tunnels(from.ip());
            packets.reserve(datagrams.len());
            for datagram in datagrams {
                let before = packets.len();
                match self.packet_to_forward(&tunnels, datagram) {
                    Some((side, packet)) => packets.push((side, packet.into())),
                    None => match self
                        .in_realm(datagram, vxlan::HEADER_LEN, 0)
                        .filter(|_| tunnels[0] != Framing::NO_TUNNEL)
                    {
                        Some(end) => packets.push((Side::Inside, datagram[..end].into())),
                        None => self.take_other(&tunnels, datagram, &mut link),
                    },
                }
                if NOTED && let Some(&(side, _)) = packets.get(before) {
                    self.senders.note(side, &datagram[vxlan::HEADER_LEN..]);
                }
            }
        }
        self.tally.add(Counter::PacketsIn, packets.len());
        packets
    }

    /// The same for bare frames. Each of the `bursts` comes with the number of the interface that it came from.
    pub(super) fn packets_in_frames<'a>(
        &mut self,
        bursts: impl IntoIterator<Item = (usize, impl IntoIterator<Item = impl Into<PacketRef<'a>>>)>,
        mut link: impl FnMut(LinkFrame),
    ) -> Vec<(Side, PacketRef<'a>)> {
        let mut packets = Vec::with_capacity(256);
        for (interface, frames) in bursts {
            let (first, mut others) = (packets.len(), Vec::new());
            let usual =
                self.headers.get(interface).and_then(KnownHeaders::first).filter(|_| self.senders.is_empty());
            match usual {
                Some(usual) => unwrap_usual(usual, &self.networks, frames, &mut packets, &mut others),
                None => {
                    packets.extend(frames.into_iter().map(|frame| (Side::Inside, frame.into())));
                    others.extend(0..packets.len() - first);
                }
            }
            if !others.is_empty() {
                self.unwrap_others(interface, &mut packets, first, &others, &mut link);
            }
        }
        self.tally.add(Counter::PacketsIn, packets.len());
        packets
    }

    /// Unwraps or takes out some of the `packets` that are still frames. They are at these `places` after the `first`.
    #[inline(never)]
    fn unwrap_others(
        &mut self,
        interface: usize,
        packets: &mut Vec<(Side, PacketRef<'_>)>,
        first: usize,
        places: &[usize],
        link: &mut impl FnMut(LinkFrame),
    ) {
        let start = first + places[0];
        let (mut places, mut kept) = (places.iter().map(|at| first + at).peekable(), start);
        for at in start..packets.len() {
            if places.next_if_eq(&at).is_some() {
                let (side, frame) = &mut packets[at];
                let untagged = self.packet_in_frame(interface, frame);
                let untagged =
                    untagged.map(|(side, len)| (side, ethernet::HEADER_LEN..ethernet::HEADER_LEN + len));
                let Some((from, part)) =
                    untagged.or_else(|| Some((Side::Inside, self.tagged_for_realm(interface, frame)?)))
                else {
                    self.take_other_frame(interface, frame, link);
                    continue;
                };
                if !self.senders.is_empty() {
                    self.senders.note(from, frame);
                }
                *side = from;
                frame.narrow(part);
            }
            if kept < at {
                packets.swap(kept, at);
            }
            kept += 1;
        }
        packets.truncate(kept);
    }

    /// What it has counted.
    pub fn tally(&self) -> &Tally<Counter> {
        &self.tally
    }

    /// Each network's [tunnel](Framing::tunnel), if it has a router at this address. Inlined, this would be worked out for each frame.
    #[inline(never)]
    fn trusted_tunnels(&self, from: &Ipv4Addr) -> [u64; 2] {
        self.networks
            .each_ref()
            .map(|it| if it.routers.contains(from) { it.framing.tunnel } else { Framing::NO_TUNNEL })
    }

    #[inline(always)]
    fn packet_to_forward<'a>(
        &self,
        trusted_tunnels: &[u64; 2],
        datagram: &'a [u8],
    ) -> Option<(Side, &'a [u8])> {
        let (framing, payload) = datagram.split_first_chunk()?;
        let framing = Framing::of(framing);
        // Frames come from the two networks at random, so this does not branch on which.
        let at = usize::from(framing.tunnel != trusted_tunnels[0]);
        let network = &self.networks[at];
        if framing.tunnel != trusted_tunnels[at] {
            return None;
        }
        if framing.link == network.framing.link {
            return network.in_transit(payload);
        }
        (framing == network.framing.for_ipv6()).then(|| network.ipv6_in_transit(payload)).flatten()
    }

    /// The side and the length of the packet in a bare frame, if it is one to forward.
    #[inline(always)]
    fn packet_in_frame(&self, interface: usize, frame: &[u8]) -> Option<(Side, usize)> {
        let (header, payload) = frame.split_first_chunk()?;
        let meaning = self.headers.get(interface)?.find(header)?;
        meaning.len_in_transit(&self.networks, payload).map(|len| (meaning.side, len))
    }

    /// Where a realm's packet ends, if these `bytes` have one to forward. Their frame and their [`label`] begin at these places.
    #[inline(never)]
    fn in_realm(&self, bytes: &[u8], frame_at: usize, label_at: usize) -> Option<usize> {
        let (inside, (number, payload)) = (&self.networks[0], label::read(bytes.get(label_at..)?)?);
        let is_ours = self.realms.contains(number)
            && ethernet::parse(bytes.get(frame_at..)?)?.destination == inside.mac;
        let (start, (_, packet)) = (bytes.len() - payload.len(), inside.in_transit(payload)?);
        // Each wire has its own form of label.
        (is_ours && start - label_at == if frame_at == 0 { label::SHORT } else { label::LONG })
            .then_some(start + packet.len())
    }

    /// The label and the packet in a bare frame, if it is of a realm.
    #[inline(never)]
    fn tagged_for_realm(&self, interface: usize, frame: &[u8]) -> Option<Range<usize>> {
        let (inside, start) = (&self.networks[0], 2 * size_of::<Mac>());
        let is_trusted = inside.router_macs.contains(&Some(ethernet::parse(frame)?.source));
        Some(start..self.in_realm(frame, 0, start).filter(|_| is_trusted && interface == inside.interface)?)
    }

    /// Counts a bare frame that has no packet to forward, or passes it on.
    #[cold]
    #[inline(never)]
    fn take_other_frame(&mut self, interface: usize, frame: &[u8], link: &mut impl FnMut(LinkFrame)) {
        let taken = self.place(interface, frame).and_then(|(network, frame)| network.take_other(frame, link));
        taken.unwrap_or_else(|reason| self.tally.count(reason));
    }

    /// Counts a datagram that has no packet to forward, or passes it on.
    #[cold]
    #[inline(never)]
    fn take_other(&mut self, tunnels: &[u64; 2], datagram: &[u8], link: &mut impl FnMut(LinkFrame)) {
        let trusted = tunnels.map(|tunnel| tunnel != Framing::NO_TUNNEL);
        let taken =
            self.unwrap(trusted, datagram).and_then(|(network, frame)| network.take_other(frame, link));
        taken.unwrap_or_else(|reason| self.tally.count(reason));
    }

    fn unwrap<'a>(&self, trusted: [bool; 2], datagram: &'a [u8]) -> Result<(&Network, Frame<'a>), Counter> {
        let (vni, frame) = vxlan::parse(datagram).ok_or(Counter::DropBadFrame)?;
        let mut networks = self.networks.iter().zip(trusted);
        let (network, _) = networks
            .find(|(network, is_trusted)| network.vni == vni && *is_trusted)
            .ok_or(Counter::DropUnknownRouter)?;
        Ok((network, ethernet::parse(frame).ok_or(Counter::DropBadFrame)?))
    }

    /// Finds the network of a bare frame.
    fn place<'a>(&self, interface: usize, frame: &'a [u8]) -> Result<(&Network, Frame<'a>), Counter> {
        let frame = ethernet::parse(frame).ok_or(Counter::DropBadFrame)?;
        let target = match frame.ether_type {
            ethernet::ARP => Arp::parse(frame.payload).map(|arp| arp.target),
            ethernet::IPV6 => None,
            _ => ipv4::destination(frame.payload),
        };
        let ipv6_target = ipv6_target(&frame);
        let is_ipv6_for = |network: &Network| ipv6_target.is_some() && ipv6_target == network.ipv6_address;
        let is_for = |network: &&Network| {
            frame.destination == network.mac
                || frame.ether_type == ethernet::ARP && target == Some(network.address)
                || frame.destination[0] & 1 == 1 && is_ipv6_for(network)
        };
        let mut networks = self.networks.iter().filter(|network| network.interface == interface);
        let network = networks.find(is_for).ok_or(Counter::DropBadFrame)?;
        // ARP and BFD are how a router's Ethernet address becomes known, so they may come from any.
        let trusted = network.router_macs.contains(&Some(frame.source))
            || target == Some(network.address)
            || is_ipv6_for(network);
        trusted.then_some((network, frame)).ok_or(Counter::DropUnknownRouter)
    }
}

/// Adds frames to the `packets`. Those that have one of the `usual` headers and a packet to forward are unwrapped, and the places
/// of the `others` among them are listed.
#[inline(never)]
fn unwrap_usual<'a>(
    usual: Group<Meaning>,
    networks: &[Network; 2],
    frames: impl IntoIterator<Item = impl Into<PacketRef<'a>>>,
    packets: &mut Vec<(Side, PacketRef<'a>)>,
    others: &mut Vec<usize>,
) {
    // The frames are first only listed, which leaves each loop few enough values for its registers.
    let first = packets.len();
    packets.extend(frames.into_iter().map(|frame| (Side::Inside, frame.into())));
    for (at, (side, frame)) in packets[first..].iter_mut().enumerate() {
        if let Some((header, payload)) = frame.split_first_chunk()
            && let Some(meaning) = usual.find(header)
            && let Some(len) = meaning.len_in_transit(networks, payload)
        {
            *side = meaning.side;
            frame.narrow(ethernet::HEADER_LEN..ethernet::HEADER_LEN + len);
        } else {
            std::hint::cold_path();
            others.push(at);
        }
    }
}

/// Whom an IPv6 frame is for. One to a multicast group may ask for somebody.
fn ipv6_target(frame: &Frame<'_>) -> Option<Ipv6Addr> {
    let (_, to) = ipv6::addresses(frame.payload).filter(|_| frame.ether_type == ethernet::IPV6)?;
    if to.is_multicast() {
        ndp::Message::parse_ip(frame.payload).map(|message| message.target)
    } else {
        Some(to)
    }
}

impl Network {
    /// Those of its routers' frames for this node, in one family.
    fn headers(&self, is_ipv6: bool) -> impl Iterator<Item = [u8; ethernet::HEADER_LEN]> {
        let (routers, ether_type) = if is_ipv6 {
            (&self.ipv6_router_macs, ethernet::IPV6)
        } else {
            (&self.router_macs, ethernet::IPV4)
        };
        routers.iter().flatten().map(move |&router| ethernet::header(self.mac, router, ether_type))
    }

    /// The packet in the payload of one of its IPv4 frames, unless that is for the node itself.
    #[inline(always)]
    fn in_transit<'a>(&self, payload: &'a [u8]) -> Option<(Side, &'a [u8])> {
        (ipv4::destination(payload) != Some(self.address)).then(|| (self.side, ipv4::trim(payload)))
    }

    /// The same for an IPv6 frame.
    #[inline(always)]
    fn ipv6_in_transit<'a>(&self, payload: &'a [u8]) -> Option<(Side, &'a [u8])> {
        (self.ipv6_address? != ipv6::addresses(payload)?.1).then(|| (self.side, ipv6::trim(payload)))
    }

    /// Gives any other frame to `link`, if it is ARP, neighbour discovery, BFD or BGP.
    fn take_other(&self, frame: Frame<'_>, link: &mut impl FnMut(LinkFrame)) -> Result<(), Counter> {
        let ours = frame.destination == self.mac;
        match frame.ether_type {
            ethernet::IPV4 if ours && Control::parse_ip(frame.payload).is_some() => {}
            ethernet::IPV4 if ours && Echo::parse_ip(frame.payload).is_some() => {}
            ethernet::IPV4 | ethernet::IPV6 if ours && crate::bgp::is_segment(frame.payload) => {}
            // The kernel sees only the first frame of a train, so the rest must not be able to flood the control thread.
            ethernet::IPV4 if ours => return Err(Counter::FramesIgnored),
            ethernet::ARP => {}
            ethernet::IPV6 if self.ipv6_address.is_none() => return Err(Counter::DropIpv6),
            ethernet::IPV6 if ours && Control::parse_ip(frame.payload).is_some() => {}
            ethernet::IPV6 if ndp::Message::parse_ip(frame.payload).is_some() => {}
            ethernet::IPV6 if ipv6_target(&frame) == self.ipv6_address => return Err(Counter::FramesIgnored),
            _ => return Err(Counter::DropBadFrame),
        }
        let (source, ether_type, payload) = (frame.source, frame.ether_type, frame.payload.to_vec());
        link(LinkFrame { side: self.side, source, ether_type, payload });
        Ok(())
    }
}
