//! The packet that the operator describes.

use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::{Result, bail, ensure};
use etherparse::{IpHeaders, Ipv4Header, PacketBuilder, TcpHeader};
use keel_functions::Protocol;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Flag {
    Syn,
    Ack,
    Fin,
    Rst,
    Psh,
}

#[derive(Clone, clap::Args)]
pub(super) struct Packet {
    /// tcp, udp or icmp.
    pub protocol: Protocol,
    /// ADDRESS:PORT. For a ping, the port is its identifier.
    #[arg(value_parser = end)]
    pub source: SocketAddrV4,
    /// ADDRESS:PORT. For the answer to a ping, give the identifier here and none for the source.
    #[arg(value_parser = end)]
    pub destination: SocketAddrV4,
    /// TCP flags, such as syn,ack. Without them it is a SYN, or with --ack an ACK.
    #[arg(long, value_delimiter = ',', value_name = "FLAG,...")]
    flags: Vec<Flag>,
    /// The TCP sequence number.
    #[arg(long, value_name = "N")]
    seq: Option<u32>,
    /// The TCP acknowledgement number. It sets the ACK flag.
    #[arg(long, value_name = "N")]
    ack: Option<u32>,
    /// How many more routers it may pass.
    #[arg(long, default_value_t = 64)]
    pub ttl: u8,
    /// The length of the IP packet, if it has more than its headers.
    #[arg(long, value_name = "BYTES")]
    length: Option<u16>,
    /// Clear its "don't fragment" bit.
    #[arg(long)]
    may_fragment: bool,
}

impl Packet {
    pub fn build(&self) -> Result<Vec<u8>> {
        let Self { protocol, source, destination, .. } = *self;
        ensure!(
            protocol == Protocol::Tcp || self.flags.is_empty() && self.seq.or(self.ack).is_none(),
            "--flags, --seq and --ack are for tcp, and this is {protocol}; leave them out"
        );
        if protocol != Protocol::Icmp
            && let Some(end) = [source, destination].iter().find(|end| end.port() == 0)
        {
            bail!("{} has no port, which {protocol} needs; write it as {0}:443", end.ip());
        }
        let headers = if protocol == Protocol::Tcp { 40 } else { 28 };
        let length = self.length.unwrap_or(headers);
        ensure!(
            length >= headers,
            "--length is {length}, but the headers of {protocol} take {headers}; give at least that"
        );

        let ip = Ipv4Header {
            source: source.ip().octets(),
            destination: destination.ip().octets(),
            time_to_live: self.ttl,
            dont_fragment: !self.may_fragment,
            ..Ipv4Header::default()
        };
        let ip = PacketBuilder::ip(IpHeaders::Ipv4(ip, Default::default()));
        let (mut bytes, payload) = (Vec::new(), vec![0; usize::from(length - headers)]);
        match protocol {
            Protocol::Tcp => ip.tcp_header(self.tcp_header()).write(&mut bytes, &payload),
            Protocol::Udp => ip.udp(source.port(), destination.port()).write(&mut bytes, &payload),
            Protocol::Icmp if destination.port() == 0 => {
                ip.icmpv4_echo_request(source.port(), 1).write(&mut bytes, &payload)
            }
            Protocol::Icmp => ip.icmpv4_echo_reply(destination.port(), 1).write(&mut bytes, &payload),
        }?;
        Ok(bytes)
    }

    fn tcp_header(&self) -> TcpHeader {
        let has = |flag| self.flags.contains(&flag);
        TcpHeader {
            syn: has(Flag::Syn) || self.flags.is_empty() && self.ack.is_none(),
            ack: has(Flag::Ack) || self.ack.is_some(),
            fin: has(Flag::Fin),
            rst: has(Flag::Rst),
            psh: has(Flag::Psh),
            acknowledgment_number: self.ack.unwrap_or(0),
            ..TcpHeader::new(self.source.port(), self.destination.port(), self.seq.unwrap_or(0), u16::MAX)
        }
    }
}

fn end(text: &str) -> Result<SocketAddrV4, &'static str> {
    let bare = || text.parse::<Ipv4Addr>().map(|address| SocketAddrV4::new(address, 0));
    text.parse().or_else(|_| bare()).map_err(|_| "write 100.64.0.7:5000, or for icmp also 100.64.0.7")
}
