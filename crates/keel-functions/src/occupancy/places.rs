//! Finds the place of nearly any of the addresses that a shard was founded with in one look. The plan would take several.

use std::net::Ipv4Addr;

use keel_state::ShardId;
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use crate::Plan;

/// With so many entries for each address, few share one. Of two that do, only the later is found.
const ENTRIES_FOR_ADDRESS: usize = 4;

pub(super) struct Places(Vec<Entry>);

#[derive(Clone, Copy, FromBytes, IntoBytes)]
#[repr(C)]
struct Entry {
    address: u32,
    place: u16,
    /// An entry that is damaged or unused fails this.
    check: u16,
}

impl Places {
    pub fn of(plan: &Plan, shard: ShardId) -> Self {
        let numbers = plan.sharding.addresses_of(shard);
        let addresses =
            Vec::from_iter(numbers.map_while(|it| Some(plan.nat.as_ref()?.pool.get(it).to_bits())));
        let mut places = Self(vec![Entry::new_zeroed(); addresses.len() * ENTRIES_FOR_ADDRESS]);
        for (address, place) in addresses.into_iter().zip(0..=u16::MAX) {
            let at = places.index_of(address);
            places.0[at] = Entry { address, place, check: check_of(address, place) };
        }
        places
    }

    #[inline(always)]
    pub fn get(&self, address: Ipv4Addr) -> Option<usize> {
        let address = address.to_bits();
        let entry = self.0.get(self.index_of(address))?;
        (entry.address == address && entry.check == check_of(address, entry.place))
            .then_some(entry.place.into())
    }

    #[inline(always)]
    fn index_of(&self, address: u32) -> usize {
        (address.wrapping_mul(0x9e37_79b9) as usize * self.0.len()) >> u32::BITS
    }
}

#[inline(always)]
fn check_of(address: u32, place: u16) -> u16 {
    !((address ^ address >> 16) as u16 ^ place)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::occupancy::tests::Flip;

    impl Places {
        pub(in crate::occupancy) fn expose(&mut self, flip: &mut Flip) {
            flip.any_of(&mut self.0);
        }
    }
}
