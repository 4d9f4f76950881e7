//! Changes to a TCP segment's data and numbers, for a gateway that edits the stream. Each makes the checksums anew.

use std::net::IpAddr;

use zerocopy::FromBytes;

use crate::checksum::Sum;
use crate::tcp::Header;
use crate::{Endpoint, Headers, Protocol, ip, ipv4, ipv6};

/// The option's kind (RFC 2018, section 3).
const SELECTIVE_ACKNOWLEDGEMENT: u8 = 5;

/// A sound and whole TCP packet.
#[derive(Clone, Copy)]
pub struct Segmented<'a> {
    packet: &'a [u8],
    /// Where the TCP header begins, and where the data does.
    offsets: [usize; 2],
}

impl<'a> Segmented<'a> {
    /// `None` unless these are the `headers` of all of a TCP `packet`.
    pub fn new(headers: &Headers<impl Endpoint>, packet: &'a [u8]) -> Option<Self> {
        let start = usize::from(headers.ip_len());
        let (header, _) = Header::parse(packet.get(start..)?).ok()?;
        (headers.protocol() == Protocol::Tcp && packet.len() == headers.len as usize)
            .then_some(Self { packet, offsets: [start, start + header.len()] })
    }

    /// All of it.
    pub fn packet(self) -> &'a [u8] {
        self.packet
    }

    /// What it carries.
    pub fn data(self) -> &'a [u8] {
        &self.packet[self.offsets[1]..]
    }

    /// The same packet with other `data`, which begins at this `sequence` number. A FIN is taken off unless it `may_end` the stream.
    pub fn with_data(self, sequence: u32, data: &[u8], may_end: bool) -> Vec<u8> {
        let mut packet = [&self.packet[..self.offsets[1]], data].concat();
        self.header_in(&mut packet).resequence(sequence, may_end);
        self.sealed(packet)
    }

    /// The same packet, with each number that it acknowledges changed, those of SACK too.
    pub fn acknowledging(self, change: impl Fn(u32) -> u32) -> Vec<u8> {
        let (mut packet, options) =
            (self.packet.to_vec(), self.offsets[0] + size_of::<Header>()..self.offsets[1]);
        self.header_in(&mut packet).reacknowledge(&change);
        let blocks = ipv4::each_option(&self.packet[options]).map_while(|it| it);
        for edge in
            blocks.filter(|it| it.0 == SELECTIVE_ACKNOWLEDGEMENT).flat_map(|it| it.1.as_chunks::<4>().0)
        {
            let at = edge.as_ptr().addr() - self.packet.as_ptr().addr();
            packet[at..][..edge.len()].copy_from_slice(&change(u32::from_be_bytes(*edge)).to_be_bytes());
        }
        self.sealed(packet)
    }

    fn header_in(self, packet: &mut [u8]) -> &mut Header {
        Header::mut_from_prefix(&mut packet[self.offsets[0]..]).expect("it was parsed").0
    }

    fn sealed(self, mut packet: Vec<u8>) -> Vec<u8> {
        let (whole, len) = (packet.len(), packet.len() - self.offsets[0]);
        let pseudo_header = match ip::addresses(&packet) {
            Ok((IpAddr::V4(from), IpAddr::V4(to))) => {
                ipv4::edit(&mut packet, |ip| ip.total_len = (whole as u16).into());
                ipv4::pseudo_header(from, to, Protocol::Tcp, len)
            }
            _ => {
                let (ip, _) = ipv6::Header::mut_from_prefix(&mut packet).expect("it was parsed");
                ip.payload_len = ((whole - ipv6::HEADER_LEN) as u16).into();
                ip.pseudo_header(Protocol::Tcp as u8, len)
            }
        };
        self.header_in(&mut packet).checksum = [0; 2];
        let checksum = (pseudo_header + Sum::of(&packet[self.offsets[0]..])).checksum();
        self.header_in(&mut packet).checksum = checksum;
        packet
    }
}
