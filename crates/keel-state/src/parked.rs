//! The ticket that a [parked](crate::parking) packet's headers carry to the owner.

use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{Member, NodeId, Splice};

/// The most of a packet that may be its headers. A verdict gives their length in one byte, after they may have grown.
pub(crate) const LONGEST_HEADERS: usize = u8::MAX as usize - Splice::LONGEST;

/// Names one parked packet. No number is given out twice.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Ticket {
    node: U16,
    incarnation: U64,
    number: U64,
}

impl Ticket {
    #[inline(always)]
    pub fn new(parked_at: Member, number: u64) -> Self {
        Self {
            node: parked_at.node.0.into(),
            incarnation: parked_at.incarnation.into(),
            number: number.into(),
        }
    }

    #[inline(always)]
    pub fn into_bytes(self) -> [u8; size_of::<Self>()] {
        zerocopy::transmute!(self)
    }

    /// Parts handed-off headers from the ticket that follows them.
    #[inline]
    pub fn split_off(bytes: &[u8]) -> Option<(&[u8], Self)> {
        Self::read_from_suffix(bytes).ok().filter(|(headers, _)| headers.len() <= LONGEST_HEADERS)
    }

    #[inline(always)]
    pub fn parked_at(&self) -> Member {
        Member { node: NodeId(self.node.get()), incarnation: self.incarnation.get() }
    }

    #[inline(always)]
    pub fn number(&self) -> u64 {
        self.number.get()
    }
}
