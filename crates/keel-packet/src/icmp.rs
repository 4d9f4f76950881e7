//! The ICMP header (RFC 792).

use zerocopy::network_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::Refusal;

const ECHO_REPLY: u8 = 0;
const ECHO_REQUEST: u8 = 8;
pub(crate) const UNREACHABLE: u8 = 3;
pub(crate) const TIME_EXCEEDED: u8 = 11;
const PARAMETER_PROBLEM: u8 = 12;
/// Source quench is obsolete (RFC 6633), and a redirect means nothing beyond its own link.
pub(crate) const ERRORS: [u8; 3] = [UNREACHABLE, TIME_EXCEEDED, PARAMETER_PROBLEM];

/// The header of an echo request or reply.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Echo {
    kind: u8,
    code: u8,
    pub checksum: [u8; 2],
    pub identifier: U16,
    sequence: U16,
}

impl Echo {
    #[inline]
    pub fn parse(message: &[u8]) -> Result<&Self, Refusal> {
        let (header, _) = Self::ref_from_prefix(message).map_err(|_| Refusal::Truncated)?;
        match header.kind {
            ECHO_REQUEST | ECHO_REPLY => Ok(header),
            kind if ERRORS.contains(&kind) => Err(Refusal::IcmpError),
            _ => Err(Refusal::Protocol),
        }
    }

    #[inline]
    pub fn is_request(&self) -> bool {
        self.kind == ECHO_REQUEST
    }
}
