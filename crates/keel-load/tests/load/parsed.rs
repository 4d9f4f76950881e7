//! Packets as etherparse reads and writes them, so that the generator's own code is not its own witness.

use etherparse::{IpNumber, Ipv4Header, TcpHeader, TransportHeader, UdpHeader};
use keel_load::frame::End;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    IpChecksum,
    IpLength,
    CutShort,
    SynWithFin,
    TransportChecksum,
}

pub struct Parsed {
    pub source: End,
    pub destination: End,
    pub payload: Vec<u8>,
    ip: Ipv4Header,
    transport: TransportHeader,
}

impl Parsed {
    pub fn new(bytes: &[u8]) -> Result<Self, Flaw> {
        let (ip, _) = Ipv4Header::from_slice(bytes).map_err(|_| Flaw::CutShort)?;
        if ip.header_checksum != ip.calc_header_checksum() {
            return Err(Flaw::IpChecksum);
        }
        let rest = bytes.get(ip.header_len()..ip.total_len.into()).ok_or(Flaw::IpLength)?;
        let (ports, payload, transport) = if ip.protocol == IpNumber::TCP {
            let (tcp, payload) = TcpHeader::from_slice(rest).map_err(|_| Flaw::CutShort)?;
            if tcp.syn && tcp.fin {
                return Err(Flaw::SynWithFin);
            }
            ((tcp.source_port, tcp.destination_port), payload, TransportHeader::Tcp(tcp))
        } else {
            let whole = UdpHeader::from_slice(rest).ok().filter(|(udp, _)| rest.len() == udp.length.into());
            let (udp, payload) = whole.ok_or(Flaw::CutShort)?;
            ((udp.source_port, udp.destination_port), payload, TransportHeader::Udp(udp))
        };
        let source = (u32::from_be_bytes(ip.source), ports.0);
        let destination = (u32::from_be_bytes(ip.destination), ports.1);
        let parsed = Self { source, destination, payload: payload.to_vec(), ip, transport };
        if parsed.to_bytes() == bytes { Ok(parsed) } else { Err(Flaw::TransportChecksum) }
    }

    pub fn tcp(&self) -> Option<&TcpHeader> {
        if let TransportHeader::Tcp(tcp) = &self.transport { Some(tcp) } else { None }
    }

    pub fn is_syn(&self) -> bool {
        self.tcp().is_some_and(|tcp| tcp.syn && !tcp.ack)
    }

    /// With its present ends and payload, and checksums to match.
    pub fn to_bytes(&self) -> Vec<u8> {
        let (mut ip, mut transport) = (self.ip.clone(), self.transport.clone());
        (ip.source, ip.destination) = (self.source.0.to_be_bytes(), self.destination.0.to_be_bytes());
        let ports = (self.source.1, self.destination.1);
        match &mut transport {
            TransportHeader::Tcp(tcp) => (tcp.source_port, tcp.destination_port) = ports,
            TransportHeader::Udp(udp) => (udp.source_port, udp.destination_port) = ports,
            _ => unreachable!("only TCP and UDP are parsed"),
        }
        transport.update_checksum_ipv4(&ip, &self.payload).unwrap();
        let mut bytes = Vec::new();
        ip.write(&mut bytes).unwrap();
        transport.write(&mut bytes).unwrap();
        bytes.extend(&self.payload);
        bytes
    }
}
