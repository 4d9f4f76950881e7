//! Checks `nat.one_to_one`. Such a subscriber has a [forward](super::forwards) for every port of every protocol, and nothing else.

use super::check::error;
use super::{Addresses, Plan, SettingsError};
use crate::OneToOne;

/// Each is looked at for every new policy.
pub(super) const MOST_ADDRESSES: u64 = 1 << 16;

impl Plan {
    /// Puts the policy's entries in force, or says what is wrong with the first that is wrong.
    pub(super) fn with_one_to_one(mut self) -> Result<Self, SettingsError> {
        let entries = self.policy().nat.one_to_one.clone();
        let excluded = Addresses::union(self.policy().nat.exclude.iter().copied());
        for (at, OneToOne { external, inside }) in entries.into_iter().enumerate() {
            let wrong = |key: &str, problem: String, remedy: &str| {
                Err(error(&format!("nat.one_to_one[{at}].{key}"), problem, remedy))
            };
            if inside.len() != external.len() {
                let problem = format!("has {} addresses, and `inside` has {}", external.len(), inside.len());
                return wrong("external", problem, "give each subscriber one");
            } else if !self.subscribers.covers(&inside) {
                let problem = format!("is {inside}, which is not in `subscribers.prefixes`");
                return wrong("inside", problem, "correct it, or remove the entry");
            }
            for (subscriber, address) in inside.addresses().zip(external.addresses()) {
                let (shard, translation) =
                    (self.shard_of_external(address), self.class_of(subscriber).translation);
                let Some(nat) = self.nat.as_mut().filter(|_| translation.is_some()) else {
                    let problem = format!("has {subscriber}, which is not translated");
                    return wrong("inside", problem, "let the outside in with a rule instead");
                };
                let Some(shard) = shard.filter(|_| !excluded.contains(address) && !nat.is_retired(address))
                else {
                    let problem = format!("has {address}, which is in no pool, or is excluded");
                    return wrong("external", problem, "list it in `nat.pool` or in one of `nat.pools`");
                };
                if nat.reserved.address_of(subscriber.into()).is_some() {
                    let problem = format!("has {subscriber}, which has a fixed address already");
                    return wrong("inside", problem, "list it once, and not in a deterministic class");
                }
                nat.reserved.give_address(subscriber, address, shard);
            }
        }
        Ok(self)
    }
}
