//! ARP for IPv4 over Ethernet (RFC 826).

use std::net::Ipv4Addr;

use zerocopy::network_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, transmute};

use crate::Mac;

/// The two address spaces, Ethernet and IPv4, and then the lengths of their addresses.
const ETHERNET_AND_IPV4: [u8; 6] = [0x00, 0x01, 0x08, 0x00, 6, 4];

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Message {
    spaces: [u8; 6],
    operation: U16,
    sender_mac: Mac,
    sender: [u8; 4],
    target_mac: Mac,
    target: [u8; 4],
}

/// Whether a message asks or answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Who has the target address?
    Request = 1,
    /// The sender has the address that was asked for.
    Reply = 2,
}

/// One ARP message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arp {
    /// Whether it asks or answers.
    pub operation: Operation,
    /// The sender's Ethernet address.
    pub sender_mac: Mac,
    /// The sender's IP address.
    pub sender: Ipv4Addr,
    /// The target's Ethernet address, which means nothing in a request.
    pub target_mac: Mac,
    /// The target's IP address.
    pub target: Ipv4Addr,
}

impl Arp {
    /// Reads a frame's payload, which may be padded.
    pub fn parse(payload: &[u8]) -> Option<Self> {
        let (message, _padding) = Message::ref_from_prefix(payload).ok()?;
        let operation = [Operation::Request, Operation::Reply]
            .into_iter()
            .find(|&operation| operation as u16 == message.operation.get())?;
        (message.spaces == ETHERNET_AND_IPV4).then_some(Self {
            operation,
            sender_mac: message.sender_mac,
            sender: message.sender.into(),
            target_mac: message.target_mac,
            target: message.target.into(),
        })
    }

    /// The payload of a frame that carries this message.
    pub fn to_bytes(&self) -> [u8; 28] {
        transmute!(Message {
            spaces: ETHERNET_AND_IPV4,
            operation: U16::new(self.operation as u16),
            sender_mac: self.sender_mac,
            sender: self.sender.octets(),
            target_mac: self.target_mac,
            target: self.target.octets(),
        })
    }
}
