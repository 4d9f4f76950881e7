//! The hosts' packets, built and read by a library that Keel does not use.

use std::net::SocketAddrV4;

use etherparse::{IpHeaders, IpNumber, Ipv4Header, NetSlice, PacketBuilder, SlicedPacket, TransportSlice};

use crate::traffic::PacketId;

/// What every data segment and datagram carries.
pub const PAYLOAD: &[u8] = b"twenty bytes of data";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Datagram,
    Syn,
    SynAck,
    /// The third of the handshake.
    Ack,
    Data,
    /// With data.
    Fin,
    Rst,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet {
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
    pub kind: Kind,
    pub sequence: u32,
    pub acknowledgement: u32,
}

/// The id travels in the IP header's identification.
pub fn id_of(bytes: &[u8]) -> PacketId {
    u16::from_be_bytes([bytes[4], bytes[5]])
}

impl Packet {
    pub fn is_tcp(&self) -> bool {
        self.kind != Kind::Datagram
    }

    /// From the IP header on.
    pub fn len(&self) -> u64 {
        let payload = PAYLOAD.len() as u64;
        match self.kind {
            Kind::Datagram => 28 + payload,
            Kind::Data | Kind::Fin => 40 + payload,
            Kind::Syn | Kind::SynAck | Kind::Ack | Kind::Rst => 40,
        }
    }

    /// With correct checksums.
    pub fn build(&self, id: PacketId, ttl: u8) -> Vec<u8> {
        let header =
            Ipv4Header::new(0, ttl, IpNumber::UDP, self.source.ip().octets(), self.destination.ip().octets());
        let header = Ipv4Header { identification: id, ..header.expect("it is short enough") };
        let ip = PacketBuilder::ip(IpHeaders::Ipv4(header, Default::default()));
        let (from, to, mut bytes) = (self.source.port(), self.destination.port(), Vec::new());
        if !self.is_tcp() {
            ip.udp(from, to).write(&mut bytes, PAYLOAD).expect("a vector takes anything");
            return bytes;
        }
        let tcp = ip.tcp(from, to, self.sequence, u16::MAX);
        let (tcp, payload) = match self.kind {
            Kind::Syn => (tcp.syn(), &[][..]),
            Kind::SynAck => (tcp.syn().ack(self.acknowledgement), &[][..]),
            Kind::Ack => (tcp.ack(self.acknowledgement), &[][..]),
            Kind::Rst => (tcp.rst(), &[][..]),
            Kind::Fin => (tcp.fin().ack(self.acknowledgement), PAYLOAD),
            Kind::Data | Kind::Datagram => (tcp.ack(self.acknowledgement), PAYLOAD),
        };
        tcp.write(&mut bytes, payload).expect("a vector takes anything");
        bytes
    }
}

/// A packet's source and destination.
pub fn ends(bytes: &[u8]) -> Option<(SocketAddrV4, SocketAddrV4)> {
    let SlicedPacket { net: Some(NetSlice::Ipv4(ip)), transport, .. } = SlicedPacket::from_ip(bytes).ok()?
    else {
        return None;
    };
    let (from, to) = match transport? {
        TransportSlice::Tcp(tcp) => (tcp.source_port(), tcp.destination_port()),
        TransportSlice::Udp(udp) => (udp.source_port(), udp.destination_port()),
        _ => return None,
    };
    Some((
        SocketAddrV4::new(ip.header().source_addr(), from),
        SocketAddrV4::new(ip.header().destination_addr(), to),
    ))
}
