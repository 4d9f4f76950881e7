//! Filters that pick out the routers' ARP, neighbour discovery and BFD, so that a flood at the node's address never shares a queue with them.

use std::net::Ipv6Addr;

use keel_io::Instruction::{Byte, Short, SourceAddress, Word};
use keel_io::{Instruction, choose_if};
use keel_packet::{Protocol, bfd, ethernet, ipv6, ndp};

use crate::bgp;
use crate::discovery::Ends;
use crate::frames::FRAMING;
use crate::settings::{Network, Router, Wire};

/// Classic BPF for the queues of [`NeighbourSockets`](crate::NeighbourSockets).
pub(crate) struct Classifier<'a> {
    wire: &'a Wire,
    /// Where a frame's payload starts.
    payload: u32,
}

impl<'a> Classifier<'a> {
    pub fn new(wire: &'a Wire, payload: usize) -> Self {
        Self { wire, payload: payload as u32 }
    }

    /// Chooses `choice` for BFD and echoes that name one of the sessions. Other frames go on to the next instruction.
    /// Those of the sessions in use come first. Those of their rivals may follow, or the same again where there is none.
    pub fn sessions(&self, discriminators: &[u32], choice: u32) -> Vec<Instruction> {
        let rules = |((_, network, router, ends), &ours)| match ends {
            Ends::V4 { .. } => {
                [self.bfd(network, router, ours, choice), self.echo(network, router, ours, choice)].concat()
            }
            Ends::V6 { own, .. } => self.bfd_ipv6(own, router, ours, choice),
        };
        let sessions = self.wire.sessions().chain(self.wire.sessions()).zip(discriminators).enumerate();
        let distinct = sessions.filter(|&(at, (_, ours))| !discriminators[..at].contains(ours));
        distinct.flat_map(|(_, session)| rules(session)).collect()
    }

    /// The same for a router's ARP, neighbour discovery and BGP, and for BFD from a router that does not know the session yet.
    pub fn discovery(&self, choice: u32) -> Vec<Instruction> {
        let rules = |(_, network, router, ends)| match ends {
            Ends::V4 { .. } => {
                [self.arp(network, router, choice), self.bfd(network, router, 0, choice)].concat()
            }
            Ends::V6 { own, router: theirs } => [
                self.ndp(ndp::Kind::Solicitation, own, router, choice),
                self.ndp(ndp::Kind::Advertisement, theirs, router, choice),
                self.bfd_ipv6(own, router, 0, choice),
            ]
            .concat(),
        };
        let with_bgp = self.wire.sessions().filter(|(_, _, router, _)| router.asn.is_some());
        let bgp = with_bgp.flat_map(|(_, _, router, ends)| self.bgp(router, ends, choice));
        self.wire.sessions().flat_map(rules).chain(bgp).collect()
    }

    fn bgp(&self, router: &Router, ends: Ends, choice: u32) -> Vec<Instruction> {
        let (ip, tcp) = (self.payload, Protocol::Tcp as u8);
        let fields = match ends {
            Ends::V4 { own, .. } => [
                (Short(ip + 8), u16::from_be_bytes([bgp::TTL, tcp]).into()),
                (Word(ip + 16), own.into()),
                (Short(ip + 20), bgp::PORT.into()),
            ],
            Ends::V6 { own, .. } => [
                (Short(ip + 6), u16::from_be_bytes([tcp, bgp::TTL]).into()),
                last_word(ip + 24, own),
                (Short(ip + 40), bgp::PORT.into()),
            ],
        };
        self.frame_from(router, ends.ether_type(), &fields, choice)
    }

    fn ndp(&self, kind: ndp::Kind, target: Ipv6Addr, router: &Router, choice: u32) -> Vec<Instruction> {
        let (ip, icmp) = (self.payload, self.payload + ipv6::HEADER_LEN as u32);
        let fields = [
            (Short(ip + 6), u16::from_be_bytes([ipv6::ICMP, ndp::HOP_LIMIT]).into()),
            (Byte(icmp), kind as u32),
            last_word(ip + ndp::TARGET_AT as u32, target),
        ];
        self.frame_from(router, ethernet::IPV6, &fields, choice)
    }

    fn bfd_ipv6(
        &self,
        own: Ipv6Addr,
        router: &Router,
        your_discriminator: u32,
        choice: u32,
    ) -> Vec<Instruction> {
        let (ip, udp, control) = (self.payload, self.payload + 40, self.payload + 48);
        let fields = [
            (Short(ip + 6), u16::from_be_bytes([Protocol::Udp as u8, bfd::TTL]).into()),
            last_word(ip + 24, own),
            (Short(udp + 2), bfd::PORT.into()),
            (Word(control + 8), your_discriminator),
        ];
        self.frame_from(router, ethernet::IPV6, &fields, choice)
    }

    fn arp(&self, network: &Network, router: &Router, choice: u32) -> Vec<Instruction> {
        let (sender, target) = (self.payload + 14, self.payload + 24);
        let fields = [(Word(sender), router.address.into()), (Word(target), network.address.into())];
        self.frame_from(router, ethernet::ARP, &fields, choice)
    }

    fn bfd(
        &self,
        network: &Network,
        router: &Router,
        your_discriminator: u32,
        choice: u32,
    ) -> Vec<Instruction> {
        const VERSION_4_WITH_NO_OPTIONS: u32 = 0x45;
        let (ip, udp, control) = (self.payload, self.payload + 20, self.payload + 28);
        let fields = [
            (Byte(ip), VERSION_4_WITH_NO_OPTIONS),
            (Byte(ip + 8), bfd::TTL.into()),
            (Byte(ip + 9), Protocol::Udp as u32),
            (Word(ip + 12), router.address.into()),
            (Word(ip + 16), network.address.into()),
            (Short(udp + 2), bfd::PORT.into()),
            (Word(control + 8), your_discriminator),
        ];
        self.frame_from(router, ethernet::IPV4, &fields, choice)
    }

    fn echo(&self, network: &Network, router: &Router, discriminator: u32, choice: u32) -> Vec<Instruction> {
        let (ip, udp, echo) = (self.payload, self.payload + 20, self.payload + 28);
        let fields = [
            (Word(ip + 16), network.address.into()),
            (Short(udp + 2), bfd::ECHO_PORT.into()),
            (Word(echo + 8), discriminator),
        ];
        self.frame_from(router, ethernet::IPV4, &fields, choice)
    }

    fn frame_from(
        &self,
        router: &Router,
        ether_type: u16,
        fields: &[(Instruction, u32)],
        choice: u32,
    ) -> Vec<Instruction> {
        let mut conditions = vec![(Short(self.payload - 2), ether_type.into())];
        conditions.extend(router.tunnel.map(|tunnel| (SourceAddress, tunnel.ip().to_bits())));
        conditions.extend(fields);
        choose_if(&conditions, choice)
    }
}

/// The condition that the address `at` an offset ends like this one. The kernel limits a filter's size, and only a neighbour can
/// send the hop limit that goes with it, who could as well forge all of the address.
fn last_word(at: u32, address: Ipv6Addr) -> (Instruction, u32) {
    (Word(at + 12), address.to_bits() as u32)
}

/// Runs `in_transit` on an IPv6 packet that is neither multicast nor for the node itself, and has other IPv6 skip `then` instructions.
fn sort_ipv6(wire: &Wire, in_transit: &[Instruction], then: usize) -> Vec<Instruction> {
    let destination = FRAMING as u32 + 24;
    // It is built from its end, so that the length of each jump is known.
    let mut program = in_transit.to_vec();
    let to_node = |value, rest: &[Instruction]| Instruction::SkipIfEqual(value, (rest.len() + then) as u8);
    for address in wire.networks().into_iter().filter_map(|(_, network)| network.ipv6_address) {
        let compare = |word: u32| {
            let value = (address.to_bits() >> (96 - 32 * word)) as u32;
            let jump = if word == 3 {
                to_node(value, &program)
            } else {
                Instruction::SkipUnlessEqual(value, 2 * (3 - word as u8))
            };
            [Word(destination + 4 * word), jump]
        };
        program = (0..4).flat_map(compare).chain(program.iter().copied()).collect();
    }
    let is_ipv6 = [
        Short(FRAMING as u32 - 2),
        Instruction::SkipUnlessEqual(ethernet::IPV6.into(), program.len() as u8 + 2),
    ];
    [&is_ipv6[..], &[Byte(destination), to_node(0xff, &program)], &program].concat()
}

/// The program that chooses among the sockets of `wire.listen`: the workers', and then those for sessions, for discovery, and for the rest.
pub(crate) fn vxlan_sockets(wire: &Wire, workers: usize, discriminators: &[u32]) -> Vec<Instruction> {
    // Routers derive the source port from the inner flow (RFC 7348, 5), so one flow keeps to one worker.
    let to_worker = [Instruction::SourcePort, Instruction::Modulo(workers as u32), Instruction::ChooseLoaded];
    let mut program = vec![
        Instruction::Short(FRAMING as u32 - 2),
        Instruction::SkipIfEqual(ethernet::ARP.into(), 6),
        Instruction::Word(FRAMING as u32 + 16),
        Instruction::SkipIfEqual(wire.inside.address.into(), 4),
        Instruction::SkipIfEqual(wire.outside.address.into(), 3),
    ];
    program.extend(to_worker);
    if wire.inside.ipv6_address.is_some() {
        program = [sort_ipv6(wire, &to_worker, program.len()), program].concat();
    }
    // What is left is ARP, or is for the node itself. Sockets are numbered in the order that they were bound.
    let (classifier, after_workers) = (Classifier::new(wire, FRAMING), workers as u32);
    program.extend(classifier.sessions(discriminators, after_workers));
    program.extend(classifier.discovery(after_workers + 1));
    program.push(Instruction::Choose(after_workers + 2));
    program
}
