//! How many shards the cluster had that wrote a log. Without that, the files of its first shards look like all of a smaller one's.
//!
//! Checkpoints of 0.2.0 and earlier do not say. But the address that a subscriber starts on is a hash of the number of the pool's
//! addresses, so the events themselves are a checksum over that.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use keel_functions::{Plan, SubscriberName, founding_homes, place_alike};
use keel_state::ShardId;
use serde::{Deserialize, Serialize};

/// The events that are taken from each file, for each log.
pub(super) const SAMPLES: usize = 64;
/// Part of a cluster is to pass for a whole one no more often than a damaged line passes its checksum.
const PROOF_BITS: f64 = 32.0;
/// The hash is linear, so pools that differ by few addresses agree on evenly spaced subscribers more often than by chance.
const NEAR: u64 = 1 << 14;

/// What one log of one shard shows of its cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Census {
    /// `cluster.shards`, if a checkpoint or the log's owner says.
    pub(super) shards: Option<u16>,
    /// That of the running cluster, if it was founded with the same addresses in this shard.
    pub(super) same_as_in: Option<u16>,
    /// The first and the last address of each of the shard's ranges, in a checkpoint's order.
    pub(super) addresses: Vec<[Ipv4Addr; 2]>,
    /// Some subscribers, each with an address that it had.
    pub(super) samples: Vec<(SubscriberName, Ipv4Addr)>,
}

impl Census {
    /// Adds what other files say of the same log.
    pub fn merge(&mut self, other: Self) {
        // A log never loses an address.
        if other.pool().count() > self.pool().count() {
            self.addresses = other.addresses;
        }
        self.shards = self.shards.or(other.shards);
        self.same_as_in = self.same_as_in.or(other.same_as_in);
        self.samples.extend(other.samples);
    }

    /// With the `plan` of the running cluster.
    pub fn compare(&mut self, shard: ShardId, plan: &Plan) {
        let founding =
            || Vec::from_iter(plan.prefixes_of(shard).iter().map(|it| [it.network(), it.broadcast()]));
        self.same_as_in =
            Some(plan.shards()).filter(|&count| shard.0 < count && self.addresses.starts_with(&founding()));
    }

    fn pool(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.addresses.iter().flat_map(|&[first, last]| first..=last)
    }
}

/// Whether a cluster is known to have had no more than `count` shards, by these `logs` of them. `plan` is the operator's word for
/// what wrote them, and is believed only if it has just their shards, and the addresses that they once had.
pub(super) fn are_all(logs: &[&Census], count: u16, plan: Option<&Plan>) -> bool {
    if logs.iter().any(|it| it.shards.is_some()) || logs.iter().all(|it| it.same_as_in == Some(count)) {
        return true;
    }
    let pool = BTreeSet::from_iter(logs.iter().flat_map(|it| it.pool()));
    let has_that_pool = |plan: &Plan| {
        let ranges = (0..plan.shards()).flat_map(|shard| plan.addresses_of(ShardId(shard)));
        let given = BTreeSet::from_iter(ranges.flat_map(|it| it.first()..=it.last()));
        // A later checkpoint ends with the ranges that were added since.
        let is_given = |[first, _]: &[Ipv4Addr; 2]| given.contains(first);
        let had = logs.iter().flat_map(|log| log.addresses.iter().take_while(|it| is_given(it)));
        let had = BTreeSet::from_iter(had.flat_map(|&[first, last]| first..=last));
        had == given && logs.iter().all(|log| log.addresses.first().is_none_or(is_given))
    };
    plan.is_some_and(|plan| plan.shards() == count && has_that_pool(plan))
        || are_at_home(logs, count, &Vec::from_iter(pool))
}

/// Whether a cluster of just these `shards`, in their order, could have written what they show.
pub(super) fn could_be_all(shards: &[Census]) -> bool {
    let (count, size) = (shards.len() as u16, shards.iter().flat_map(Census::pool).count());
    let begins_larger = shards.iter().all(|it| it.same_as_in > Some(count));
    let samples = shards.iter().enumerate().flat_map(|(shard, it)| {
        it.samples.iter().filter_map(move |&(name, address)| Some((name.id().ipv4()?, shard, address)))
    });
    let samples = BTreeSet::from_iter(samples);
    // A node of 0.2.0 tells of neither.
    if shards.iter().any(|it| it.addresses.is_empty()) {
        return !begins_larger;
    }
    // Nothing would tell the folders of nodes that keep only each other's copies from a whole archive.
    if samples.is_empty() {
        return false;
    }
    let smallest = if begins_larger { size } else { shards.len() };
    (smallest..=size).filter_map(|size| founding_pool(shards, size)).any(|pool| {
        let Some(home) = founding_homes(count, pool.len() as u64) else { return false };
        let places = samples.iter().map(|&(it, shard, address)| (pool[home(it) as usize], (address, shard)));
        // An address that was added later shows only the shard.
        let founding = places.clone().filter(|(_, place)| pool.binary_search(place).is_ok());
        mostly(founding.map(|(home, place)| home == place))
            && mostly(places.map(|(home, place)| home.1 == place.1))
    })
}

/// Some subscribers may be pinned. By chance, no more than half are in their own place.
fn mostly(are_at_home: impl Iterator<Item = bool> + Clone) -> bool {
    3 * are_at_home.clone().filter(|&it| it).count() >= 2 * are_at_home.count()
}

/// Each address with its shard, if these `shards` can have been founded with so many, and been given their other ranges later.
fn founding_pool(shards: &[Census], size: usize) -> Option<Vec<(Ipv4Addr, usize)>> {
    let mut pool = Vec::new();
    for (shard, census) in shards.iter().enumerate() {
        let (end, mut ranges) = (((shard + 1) * size).div_ceil(shards.len()), census.addresses.iter());
        while pool.len() < end {
            let &[first, last] = ranges.next()?;
            pool.extend((first..=last).map(|address| (address, shard)));
        }
        (pool.len() == end).then_some(())?;
    }
    pool.is_sorted().then_some(pool)
}

/// Whether more subscribers than chance could explain are where a cluster of just this `pool` would have put them.
fn are_at_home(logs: &[&Census], count: u16, pool: &[Ipv4Addr]) -> bool {
    let Some(home) = founding_homes(count, pool.len() as u64) else { return false };
    let samples = logs.iter().flat_map(|it| &it.samples);
    // Subscribers of one address may share the bits that are hashed, so only one counts.
    let mut samples =
        BTreeMap::from_iter(samples.filter_map(|&(name, address)| Some((address, name.id().ipv4()?))));
    let taken = samples.len();
    samples.retain(|&address, subscriber| pool[home(*subscriber) as usize] == address);
    let (at_home, size) = (Vec::from_iter(samples.into_values()), pool.len() as u64);
    // By chance each is at home once in as many times as there are addresses, and there are under 2^taken ways to choose them.
    at_home.len() as f64 * (size as f64).log2() - taken as f64 >= PROOF_BITS
        && !(size + 1..=size + NEAR).any(|larger| place_alike([size, larger], &at_home))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_without_ipv4_subscribers_does_not_pass_for_whole() {
        let addresses = vec![[Ipv4Addr::new(198, 18, 0, 0), Ipv4Addr::new(198, 18, 0, 127)]];
        assert!(!could_be_all(&[Census { addresses, ..Census::default() }]));
    }

    #[test]
    fn subscribers_addresses_tell_a_whole_cluster_from_each_run_of_its_first_shards() {
        for (shards, addresses) in
            [(2, 64), (4, 256), (6, 4096), (24, 4096), (48, 48), (48, 987), (288, 16_384)]
        {
            let (first, last) =
                (Ipv4Addr::new(198, 18, 0, 0), Ipv4Addr::from_bits(0xc612_0000 + addresses - 1));
            let settings = format!("subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['{first}-{last}']");
            let plan = Plan::new(toml::from_str(&settings).unwrap(), shards).unwrap();
            let home = founding_homes(shards, addresses.into()).unwrap();
            for (subscribers, step) in
                [(20, 1), (8, 5), (8, 8), (20, 8), (20, 13), (300, 1), (300, 256), (3000, 4), (3000, 1237)]
            {
                let ranges = |shard| {
                    plan.addresses_of(ShardId(shard)).iter().map(|it| [it.first(), it.last()]).collect()
                };
                let mut logs = Vec::from_iter(
                    (0..shards).map(|it| Census { addresses: ranges(it), ..Census::default() }),
                );
                for number in 0..subscribers {
                    let name = SubscriberName::from((0x6440_0000_u32 + number * step).to_be_bytes());
                    let address =
                        Ipv4Addr::from_bits(first.to_bits() + home(name.id().ipv4().unwrap()) as u32);
                    logs[plan.shard_of_external(address).unwrap().index()].samples.push((name, address));
                }
                let logs = Vec::from_iter(&logs);
                let passes = |count: u16| are_all(&logs[..count.into()], count, None);
                let part =
                    (1..shards).filter(|count| !(50..270).contains(count)).find(|&count| passes(count));
                assert_eq!(part, None, "{addresses} addresses, {subscribers} by {step}");
                assert!(
                    passes(shards) || subscribers <= 20 && step > 1,
                    "{addresses} addresses, {subscribers} by {step}"
                );
            }
        }
    }
}
