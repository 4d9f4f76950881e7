//! Tells in one look that an address is a [stranger](super::Plan::is_stranger)'s, unless it shares a /16 with one that is not.

use std::fmt;
use std::net::Ipv4Addr;

use keel_packet::ipv4;

use crate::AddressRange;

/// A bit for each /16, which is set if all its addresses are strangers.
pub(super) struct Strangers(Box<[u64; 1 << 10]>);

impl Strangers {
    /// `has_own` says whether a range has any address of the NAT's own, or of its subscribers.
    pub fn new(has_own: impl Fn(AddressRange) -> bool) -> Self {
        let has_own = |first: u32, bits: u32| {
            has_own(
                AddressRange::new(first.into(), (first | u32::MAX >> bits).into())
                    .expect("they are in order"),
            )
        };
        let mut words = Box::new([0; _]);
        for first in (0..=u8::MAX).map(|byte| u32::from(byte) << 24) {
            let is_mixed = has_own(first, 8);
            for network in (0..=u8::MAX).map(|byte| first | u32::from(byte) << 16) {
                let is_sure =
                    ipv4::is_routable((network | 0xffff).into()) && !(is_mixed && has_own(network, 16));
                words[network as usize >> 22] |= u64::from(is_sure) << ((network >> 16) % 64);
            }
        }
        Self(words)
    }

    #[inline(always)]
    pub fn surely_has(&self, address: Ipv4Addr) -> bool {
        self.0[address.to_bits() as usize >> 22] >> ((address.to_bits() >> 16) % 64) & 1 != 0
    }
}

impl fmt::Debug for Strangers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Strangers").finish_non_exhaustive()
    }
}
