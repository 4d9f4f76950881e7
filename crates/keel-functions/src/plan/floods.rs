//! Which addresses can be done without while they are flooded.

use std::net::Ipv4Addr;

use super::{Plan, SettingsError};
use crate::AddressRange;

impl Plan {
    /// Whether an address's subscribers can be moved off it, while some others are `avoided` already. If not, says why.
    pub fn check_may_avoid(&self, address: Ipv4Addr, avoided: &[Ipv4Addr]) -> Result<(), &'static str> {
        if self.is_unused(address) {
            return Ok(());
        }
        // So a flood at every address cannot crowd all subscribers onto a few.
        match self.left_without(address, avoided)? {
            [left, all] if 2 * left >= all => Ok(()),
            _ => Err("its shard would be left with under half of its addresses in that pool"),
        }
    }

    /// Whether an address is routed to the cluster with its pool, though nobody is put on it.
    pub(crate) fn is_unused(&self, address: Ipv4Addr) -> bool {
        self.nat.as_ref().is_some_and(|nat| nat.unused.contains(address))
    }

    /// Those of some addresses that are being avoided which this version cannot do without, each with the reason.
    pub fn needed_among(&self, addresses: &[Ipv4Addr]) -> Vec<(Ipv4Addr, &'static str)> {
        let (mut avoided, mut needed) = (Vec::new(), Vec::new());
        for &address in addresses.iter().filter(|&&it| self.gives_out(it)) {
            match self.left_without(address, &avoided) {
                Ok([0, _]) => needed.push((address, "its shard has no other address left in that pool")),
                Ok(_) => avoided.push(address),
                Err(why) => needed.push((address, why)),
            }
        }
        needed
    }

    /// How many addresses its shard would have left in its pool, and how many it has; or what ties subscribers to it.
    fn left_without(&self, address: Ipv4Addr, avoided: &[Ipv4Addr]) -> Result<[usize; 2], &'static str> {
        let given_out =
            self.nat.as_ref().zip(self.shard_of_external(address)).filter(|_| self.gives_out(address));
        let (nat, shard) = given_out.ok_or("it is not an address that a pool gives out")?;
        if self.forwards().iter().any(|it| *it.external.ip() == address) {
            return Err("it has port forwards");
        } else if nat.reserved.holder_of_whole(address).is_some() {
            return Err("it is one subscriber's by 1:1 NAT");
        } else if nat.reserved.layouts().overlapping(address, [0, u16::MAX]).is_some() {
            return Err("a deterministic layout has subscribers on it");
        }
        let ranges = self.addresses_of(shard);
        let alike = || {
            ranges
                .iter()
                .flat_map(AddressRange::addresses)
                .filter(|&it| nat.offers(nat.pools.of(address), it))
        };
        Ok([alike().filter(|it| *it != address && !avoided.contains(it)).count(), alike().count()])
    }

    /// The same version of the plan, in which no ports are given out on these addresses, but for those that it
    /// [needs](Self::needed_among). Unlike those of `nat.exclude` they are not retired.
    pub fn avoiding(&self, addresses: &[Ipv4Addr]) -> Result<Self, SettingsError> {
        let (mut policy, needed) = (self.policy().clone(), self.needed_among(addresses));
        let is_spare =
            |address: &Ipv4Addr| self.gives_out(*address) && needed.iter().all(|it| it.0 != *address);
        policy
            .nat
            .exclude
            .extend(AddressRange::runs(&Vec::from_iter(addresses.iter().copied().filter(is_spare))));
        self.with_policy(&policy)
    }
}
