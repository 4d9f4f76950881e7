//! Builds and reads packets with etherparse, which shares no code with what is tested.

use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::{
    Icmpv4Type, IpHeaders, Ipv4Header, PacketBuilder, PacketBuilderStep, SlicedPacket, TcpHeader,
    TcpOptionElement, TransportSlice,
};

pub const TTL: u8 = 64;
pub const CLIENT: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(100, 64, 0, 7), 5000);
pub const SERVER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 443);

/// Port `port` of the `n`th subscriber.
pub fn subscriber(n: u32, port: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits(Ipv4Addr::new(100, 64, 0, 0).to_bits() + n), port)
}

pub fn with_port(end: SocketAddrV4, port: u16) -> SocketAddrV4 {
    SocketAddrV4::new(*end.ip(), port)
}

fn ip(from: SocketAddrV4, to: SocketAddrV4) -> PacketBuilderStep<IpHeaders> {
    PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), TTL)
}

pub fn udp_with(from: SocketAddrV4, to: SocketAddrV4, payload: &[u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    ip(from, to).udp(from.port(), to.port()).write(&mut packet, payload).unwrap();
    packet
}

pub fn udp(from: SocketAddrV4, to: SocketAddrV4) -> Vec<u8> {
    udp_with(from, to, b"hello")
}

/// The identifier is the port of `from`.
pub fn ping(from: SocketAddrV4, to: SocketAddrV4) -> Vec<u8> {
    let mut packet = Vec::new();
    ip(from, to).icmpv4_echo_request(from.port(), 1).write(&mut packet, b"hello").unwrap();
    packet
}

/// The identifier is the port of `to`.
pub fn pong(from: SocketAddrV4, to: SocketAddrV4) -> Vec<u8> {
    let mut packet = Vec::new();
    ip(from, to).icmpv4_echo_reply(to.port(), 1).write(&mut packet, b"hello").unwrap();
    packet
}

/// A TCP segment without its addresses.
#[derive(Clone, Debug)]
pub struct Tcp {
    pub header: TcpHeader,
    pub len: usize,
}

impl Tcp {
    fn new(sequence: u32, set: impl FnOnce(&mut TcpHeader)) -> Self {
        let mut header = TcpHeader::new(0, 0, sequence, 10_000);
        set(&mut header);
        Self { header, len: 0 }
    }

    pub fn syn(sequence: u32) -> Self {
        Self::new(sequence, |header| header.syn = true)
    }

    pub fn fin(sequence: u32) -> Self {
        Self::new(sequence, |header| header.fin = true)
    }

    pub fn rst(sequence: u32) -> Self {
        Self::new(sequence, |header| header.rst = true)
    }

    pub fn at(sequence: u32) -> Self {
        Self::new(sequence, |_| {})
    }

    pub fn ack(mut self, number: u32) -> Self {
        (self.header.ack, self.header.acknowledgment_number) = (true, number);
        self
    }

    pub fn window(mut self, window: u16) -> Self {
        self.header.window_size = window;
        self
    }

    pub fn scale(mut self, shift: u8) -> Self {
        use TcpOptionElement::{MaximumSegmentSize, Noop, WindowScale};
        self.header.set_options(&[MaximumSegmentSize(1460), Noop, WindowScale(shift)]).unwrap();
        self
    }

    pub fn data(self, len: usize) -> Self {
        Self { len, ..self }
    }

    pub fn between(&self, from: SocketAddrV4, to: SocketAddrV4) -> Vec<u8> {
        let mut header = self.header.clone();
        (header.source_port, header.destination_port) = (from.port(), to.port());
        let mut packet = Vec::new();
        ip(from, to).tcp_header(header).write(&mut packet, &vec![0xa5; self.len]).unwrap();
        packet
    }
}

/// Changes a packet's IP header, and then makes its length and checksum right.
pub fn edit_ip(packet: &[u8], edit: impl FnOnce(&mut Ipv4Header)) -> Vec<u8> {
    let (mut header, payload) = Ipv4Header::from_slice(packet).unwrap();
    edit(&mut header);
    header.set_payload_len(payload.len()).unwrap();
    header.header_checksum = header.calc_header_checksum();
    [&header.to_bytes(), payload].concat()
}

/// Whether a TCP segment, in either family, was `sent` with SYN and has `left` without.
pub fn has_lost_syn(sent: &[u8], left: &[u8]) -> bool {
    let has_syn = |packet| match SlicedPacket::from_ip(packet).ok()?.transport? {
        TransportSlice::Tcp(tcp) => Some(tcp.syn()),
        _ => None,
    };
    [sent, left].map(has_syn) == [Some(true), Some(false)]
}

/// A packet's source and destination. An echo's identifier is the port of the end that asks.
pub fn ends(packet: &[u8]) -> (SocketAddrV4, SocketAddrV4) {
    let (header, _) = Ipv4Header::from_slice(packet).unwrap();
    let (from, to) = match SlicedPacket::from_ip(packet).unwrap().transport.unwrap() {
        TransportSlice::Tcp(tcp) => (tcp.source_port(), tcp.destination_port()),
        TransportSlice::Udp(udp) => (udp.source_port(), udp.destination_port()),
        TransportSlice::Icmpv4(icmp) => match icmp.icmp_type() {
            Icmpv4Type::EchoRequest(echo) => (echo.id, 0),
            Icmpv4Type::EchoReply(echo) => (0, echo.id),
            other => panic!("{other:?} got through"),
        },
        other => panic!("{other:?} got through"),
    };
    (SocketAddrV4::new(header.source.into(), from), SocketAddrV4::new(header.destination.into(), to))
}

/// A TCP `packet` of either family that has no data, with some.
pub fn with_data(packet: &[u8], data: &[u8]) -> Vec<u8> {
    let (ip, tcp) = etherparse::IpHeaders::from_slice(packet).unwrap();
    let mut filled = Vec::new();
    let builder = PacketBuilder::ip(ip).tcp_header(TcpHeader::from_slice(tcp.payload).unwrap().0);
    builder.write(&mut filled, data).unwrap();
    filled
}
