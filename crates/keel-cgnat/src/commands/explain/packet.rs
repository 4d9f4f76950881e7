//! The packet that the operator describes.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Result, bail, ensure};
use etherparse::{IpHeaders, Ipv4Header, PacketBuilder, TcpHeader};
use keel_functions::Protocol;
use keel_packet::nat64::{GROWTH, LONGEST_TO_SPLIT};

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
    /// tcp, udp, icmp, gre, esp or 6in4. The last three take addresses without ports.
    pub protocol: Protocol,
    /// ADDRESS:PORT, with an IPv6 address in square brackets. For a ping, the port is its identifier.
    #[arg(value_parser = end)]
    pub source: SocketAddr,
    /// ADDRESS:PORT. For the answer to a ping, give the identifier here and none for the source.
    #[arg(value_parser = end)]
    pub destination: SocketAddr,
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
    ttl: u8,
    /// The length of the IP packet, if it has more than its headers.
    #[arg(long, value_name = "BYTES")]
    length: Option<u16>,
    /// Clear its "don't fragment" bit.
    #[arg(long)]
    may_fragment: bool,
}

impl Packet {
    /// What leaves the NAT, if that gives it these ends.
    pub fn forwarded_as(&self, source: SocketAddr, destination: SocketAddr) -> Self {
        let mut packet = Self { source, destination, ttl: self.ttl - 1, ..self.clone() };
        if self.source.is_ipv6() && source.is_ipv4() {
            packet.length = self.length.map(|length| length - GROWTH as u16);
            packet.may_fragment = packet.length.is_none_or(|length| usize::from(length) <= LONGEST_TO_SPLIT);
        }
        packet
    }

    pub fn build(&self) -> Result<Vec<u8>> {
        let Self { protocol, source, destination, .. } = *self;
        ensure!(
            protocol == Protocol::Tcp || self.flags.is_empty() && self.seq.or(self.ack).is_none(),
            "--flags, --seq and --ack are for tcp, and this is {protocol}; leave them out"
        );
        ensure!(
            !protocol.is_tunnel() || [source, destination].iter().all(|end| end.is_ipv4() && end.port() == 0),
            "{protocol} has no ports, and has flows only in IPv4; give two IPv4 addresses alone"
        );
        if protocol.has_ports()
            && let Some(end) = [source, destination].iter().find(|end| end.port() == 0)
        {
            bail!(
                "{} has no port, which {protocol} needs; write it as {}",
                end.ip(),
                SocketAddr::new(end.ip(), 443)
            );
        }
        let headers = if source.is_ipv6() { 40 } else { 20 } + if protocol == Protocol::Tcp { 20 } else { 8 };
        let length = self.length.unwrap_or(headers);
        ensure!(
            length >= headers,
            "--length is {length}, but the headers of {protocol} take {headers}; give at least that"
        );

        let ip = match (source.ip(), destination.ip()) {
            (IpAddr::V4(from), IpAddr::V4(to)) => {
                let header = Ipv4Header {
                    source: from.octets(),
                    destination: to.octets(),
                    time_to_live: self.ttl,
                    dont_fragment: !self.may_fragment,
                    ..Ipv4Header::default()
                };
                PacketBuilder::ip(IpHeaders::Ipv4(header, Default::default()))
            }
            (IpAddr::V6(from), IpAddr::V6(to)) => {
                ensure!(
                    !self.may_fragment,
                    "--may-fragment is for IPv4, since no router splits IPv6; leave it out"
                );
                PacketBuilder::ipv6(from.octets(), to.octets(), self.ttl)
            }
            (from, to) => {
                bail!("{from} and {to} are of different families; give two IPv4 or two IPv6 addresses")
            }
        };
        let (mut bytes, payload) = (Vec::new(), vec![0; usize::from(length - headers)]);
        match protocol {
            Protocol::Tcp => ip.tcp_header(self.tcp_header()).write(&mut bytes, &payload),
            Protocol::Udp => ip.udp(source.port(), destination.port()).write(&mut bytes, &payload),
            Protocol::Icmp if source.is_ipv6() && destination.port() == 0 => {
                ip.icmpv6_echo_request(source.port(), 1).write(&mut bytes, &payload)
            }
            Protocol::Icmp if source.is_ipv6() => {
                ip.icmpv6_echo_reply(destination.port(), 1).write(&mut bytes, &payload)
            }
            Protocol::Icmp if destination.port() == 0 => {
                ip.icmpv4_echo_request(source.port(), 1).write(&mut bytes, &payload)
            }
            Protocol::Icmp => ip.icmpv4_echo_reply(destination.port(), 1).write(&mut bytes, &payload),
            tunnel => ip.write(&mut bytes, (tunnel as u8).into(), &[&[0; 8], &payload[..]].concat()),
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

fn end(text: &str) -> Result<SocketAddr, &'static str> {
    let bare = || text.parse::<IpAddr>().map(|address| SocketAddr::new(address, 0));
    text.parse()
        .or_else(|_| bare())
        .map_err(|_| "write 100.64.0.7:5000 or [2001:db8::7]:5000, or for icmp and tunnels the address alone")
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn nat64_shortens_a_hairpin_and_lets_a_short_one_be_split() {
        for (from, length, expected) in [
            ("[2001:db8::1]:1", "1500", (1480, true)),
            ("[2001:db8::1]:1", "1280", (1260, false)),
            ("100.64.0.1:1", "1280", (1280, true)),
        ] {
            let words = Packet::augment_args(Command::new(""))
                .get_matches_from(["", "udp", from, from, "--length", length]);
            let external = "198.18.0.1:1024".parse().unwrap();
            let bytes =
                Packet::from_arg_matches(&words).unwrap().forwarded_as(external, external).build().unwrap();
            assert_eq!((bytes.len(), Ipv4Header::from_slice(&bytes).unwrap().0.dont_fragment), expected);
        }
    }
}
