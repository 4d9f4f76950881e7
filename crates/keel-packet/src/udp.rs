//! The UDP header (RFC 768).

use zerocopy::network_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::Refusal;

/// In the checksum field: the sender computed none.
pub(crate) const NO_CHECKSUM: [u8; 2] = [0; 2];

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Header {
    pub source_port: U16,
    pub destination_port: U16,
    pub len: U16,
    pub checksum: [u8; 2],
}

impl Header {
    /// The header and the payload. Bytes beyond the datagram's own length are allowed (RFC 9868).
    #[inline]
    pub fn parse(datagram: &[u8]) -> Result<(&Self, &[u8]), Refusal> {
        let (header, _) = Self::ref_from_prefix(datagram).map_err(|_| Refusal::Truncated)?;
        let payload = datagram.get(size_of::<Self>()..header.len.get().into()).ok_or(Refusal::Length)?;
        Ok((header, payload))
    }

    /// Stores a computed checksum.
    #[inline]
    pub fn set_checksum(&mut self, checksum: [u8; 2]) {
        self.checksum = as_sent(checksum);
    }
}

/// A checksum of zero is sent as all ones, so that it is not taken for [`NO_CHECKSUM`].
#[inline]
pub(crate) fn as_sent(checksum: [u8; 2]) -> [u8; 2] {
    if checksum == NO_CHECKSUM { [0xff; 2] } else { checksum }
}
