//! The *place* of an address: the number by which a shard's [`Ports`](super::Ports) know it.
//!
//! The policy may name any address for a subscriber, so an address may have no place. Only one that a stored record has is sure to.

use std::net::Ipv4Addr;

use keel_state::ShardId;
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use super::Occupancy;
use crate::plan::NatPlan;
use crate::{Flow, Layout, Plan};

/// With so many entries for each address, few share one. Of two that do, only the later is found.
const ENTRIES_FOR_ADDRESS: usize = 4;

impl Occupancy {
    /// `None` if the address is another shard's. One that no record has had yet would get the next place.
    #[inline]
    pub(crate) fn place_of(&self, nat: &NatPlan, address: Ipv4Addr) -> Option<usize> {
        let is_ours =
            |&place: &usize| place < self.founding_addresses() || nat.is_added_to(self.shard, address);
        self.place_if_ours(address).filter(is_ours)
    }

    /// For a translated record of this table. It would have [contradicted](keel_state::Derived::is_contradicted) the others, were its
    /// address another shard's.
    #[inline(always)]
    pub(crate) fn place_of_record<L: Layout>(&self, record: &Flow<L>) -> usize {
        let address = *record.as_ipv4().external().ip();
        self.place_if_ours(address)
            .unwrap_or_else(|| panic!("a record has {address}, which is another shard's"))
    }

    /// It takes any address that was added for the shard's, since a backup need not have heard of it.
    #[inline(always)]
    pub(super) fn place_if_ours(&self, address: Ipv4Addr) -> Option<usize> {
        self.places.get(address).or_else(|| self.place_by_plan(address))
    }

    #[cold]
    #[inline(never)]
    fn place_by_plan(&self, address: Ipv4Addr) -> Option<usize> {
        match self.plan.nat.as_ref().and_then(|nat| nat.pool.number_of(address)) {
            Some(number) => {
                self.addresses.contains(&number).then(|| (number - self.addresses.start) as usize)
            }
            None => {
                let later = self.places_of_added.get(&address).copied().unwrap_or(self.added.len());
                Some(self.founding_addresses().strict_add(later))
            }
        }
    }
}

/// Finds the place of nearly any of the addresses that a shard was founded with in one look. The plan would take several.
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
