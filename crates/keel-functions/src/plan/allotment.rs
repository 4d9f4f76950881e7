//! Which shards get the addresses that are new to each pool.
//!
//! A shard owns whole addresses, so a pool needs one in each shard that has any of its subscribers. A pool with fewer addresses
//! than there are shards keeps them spare until a shard needs one. If they would not be enough, its new subscribers are
//! [pinned](super::pins) to a few shards.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::net::Ipv4Addr;

use keel_state::ShardId;

use super::check::error;
use super::pools::{self, PoolId};
use super::{Addresses, Plan, SettingsError};
use crate::settings::Pin;
use crate::{AddressRange, Policy, Realm};

/// Each shard that subscribers are pinned to gets this many addresses, so that one can be excluded.
const ADDRESSES_PER_PINNED_SHARD: usize = 2;
/// So many subscribers in a row are in every shard that more would be in.
const FULL_TURN: usize = 1 << 16;

/// New addresses go to the shards of their lanes while that leaves `nat.added` no longer than about this. Beyond it they are dealt in
/// runs, which keep the policy short, and the card's choice of a worker for them is no better than chance.
const MOST_ADDED_BY_LANE: usize = 8192;

/// The addresses of one pool that each shard has.
struct Deal<'a> {
    plan: &'a Plan,
    /// Both are by shard.
    had: Vec<usize>,
    gets: Vec<usize>,
    /// In the order in which they are dealt.
    new: Vec<Ipv4Addr>,
    /// How many of those no shard gets yet.
    left: usize,
}

impl<'a> Deal<'a> {
    /// `added` is the length of `nat.added` so far.
    fn new(plan: &'a Plan, pool: &Addresses, added: usize) -> Self {
        let (mut had, mut new) = (vec![0; plan.sharding.shards()], Vec::new());
        for address in pool.iter() {
            match plan.shard_of_external(address) {
                Some(shard) => had[shard.index()] += 1,
                None => new.push(address),
            }
        }
        let lanes = plan.nat.as_ref().and_then(|nat| nat.pool.lanes());
        if let Some(lanes) = lanes.filter(|it| added + (new.len() >> it.block_bits) <= MOST_ADDED_BY_LANE) {
            new.sort_by_key(|&address| lanes.of(address));
        }
        Self { plan, gets: vec![0; had.len()], had, left: new.len(), new }
    }

    fn has(&self, shard: ShardId) -> usize {
        self.had[shard.index()] + self.gets[shard.index()]
    }

    /// Gives one to each of these that has none, while any is left.
    fn cover(&mut self, shards: impl IntoIterator<Item = ShardId>) {
        for shard in shards {
            let gets = usize::from(self.has(shard) == 0).min(self.left);
            self.gets[shard.index()] += gets;
            self.left -= gets;
        }
    }

    /// Gives each that is left to whichever of these has the fewest for its subscribers.
    fn spread(&mut self, shards: impl IntoIterator<Item = ShardId>) {
        let plenty = |deal: &Self, shard: ShardId| {
            Reverse(((deal.has(shard) << 16) / deal.plan.sharding.addresses_of(shard).count(), shard))
        };
        let mut neediest = BinaryHeap::from_iter(shards.into_iter().map(|shard| plenty(self, shard)));
        while self.left > 0
            && let Some(Reverse((_, shard))) = neediest.pop()
        {
            self.gets[shard.index()] += 1;
            self.left -= 1;
            neediest.push(plenty(self, shard));
        }
    }

    fn finish(self) -> Vec<(AddressRange, ShardId)> {
        let mut new = &self.new[..];
        let share = |shard: ShardId| {
            let its_own = new.split_off(..self.gets[shard.index()]).expect("the shares add up");
            Addresses::union(its_own.iter().map(|&address| address.into()))
                .to_vec()
                .into_iter()
                .map(move |range| (range, shard))
        };
        self.plan.sharding.ids().flat_map(share).collect()
    }
}

impl Plan {
    /// This plan's policy, with shards for the new addresses of `nat.pool`, which is to be `default`, and of the other pools.
    /// Only the `known` subscribers can have flows, in the shards that `running` gives them.
    pub(super) fn allot(
        &self,
        default: &Addresses,
        known: &Addresses,
        running: &Self,
    ) -> Result<Policy, SettingsError> {
        let mut policy = self.policy().clone();
        policy.nat.added.extend(self.allot_tied(running));
        match policy.nat.added.len() > self.policy().nat.added.len() {
            true => Ok(self.draft(&policy)?.allot_pools(default, known)),
            false => Ok(self.allot_pools(default, known)),
        }
    }

    /// Shards for the new addresses that subscribers are tied to: that of its subscribers if `running` has them all in one, and
    /// otherwise as many for each shard.
    fn allot_tied(&self, running: &Self) -> Vec<(AddressRange, ShardId)> {
        let mut shards = BTreeMap::new();
        for (address, subscribers) in self.ties.groups().filter(|it| self.shard_of_external(it.0).is_none()) {
            let common =
                shards.entry(address).or_insert(Some(running.shard_of_subscriber(subscribers.first())));
            common
                .take_if(|shard| subscribers.addresses().any(|it| running.shard_of_subscriber(it) != *shard));
        }
        let mut added = Vec::from_iter(shards.iter().filter_map(|(&it, &shard)| Some((it.into(), shard?))));
        let others = shards.iter().filter(|(_, shard)| shard.is_none()).map(|(&address, _)| address.into());
        let mut deal =
            Deal::new(self, &Addresses::union(others), self.policy().nat.added.len() + added.len());
        let dealt = self.ties.groups().filter_map(|(address, _)| self.shard_of_external(address));
        dealt.for_each(|shard| deal.had[shard.index()] += 1);
        deal.spread(self.sharding.ids());
        added.extend(deal.finish());
        added
    }

    fn allot_pools(&self, default: &Addresses, known: &Addresses) -> Policy {
        let (mut policy, pinned) = (self.policy().clone(), self.pins.subscribers());
        policy.nat.followed = self.followed_runs();
        // They are in the shards of their addresses, and cannot be pinned to others.
        let known = &Addresses::union([known.to_vec(), self.ties.subscribers().to_vec()].concat());
        let mut deal = Deal::new(self, default, policy.nat.added.len());
        deal.spread(self.sharding.ids());
        policy.nat.added.extend(deal.finish());
        for (id, pool) in self.nat.iter().flat_map(|nat| nat.pools.named()) {
            let mut deal = Deal::new(self, &pool.addresses, policy.nat.added.len());
            let members = self.classes.users_of(id);
            let (newcomers, size) = (members.without(known), pool.addresses.len() as usize);
            let mut pinned_to = BTreeSet::from_iter(self.shards_of(&members.within(&pinned)).into_keys());
            deal.cover(self.shards_of(&members.within(known)).into_keys());
            let needy =
                Vec::from_iter(self.shards_of(&newcomers).into_keys().filter(|&it| deal.has(it) == 0));
            if needy.len() <= deal.left {
                deal.cover(needy);
            } else if size > 0 {
                let shards = shards_to_pin(&mut deal, size, &policy.subscribers.pinned);
                pinned_to.extend(&shards);
                policy.subscribers.pinned.push(Pin { subscribers: newcomers.to_vec(), shards });
            }
            // Any subscriber can be moved to a pool that has an address in every shard.
            let is_everywhere = size >= self.sharding.shards();
            if is_everywhere {
                deal.cover(self.sharding.ids());
            }
            let is_mostly_pinned = 2 * members.within(&pinned).len() > members.len();
            match is_everywhere && !is_mostly_pinned {
                true => deal.spread(self.sharding.ids()),
                false => deal.spread(pinned_to),
            }
            policy.nat.added.extend(deal.finish());
        }
        policy
    }

    /// Checks that each of `nat.pools` has an address in every shard that has a subscriber of it.
    pub(super) fn check_named_pools(&self) -> Result<(), SettingsError> {
        let Some(pools) = self.nat.as_ref().map(|nat| &nat.pools) else { return Ok(()) };
        for (id, pool) in pools.named() {
            let shards = self.shards_of(&self.classes.users_of(id));
            let is_short = |pool: PoolId, shard| pools.dealt_to(pool, shard).len() == 0;
            let mut of_nat64 = self
                .classes
                .prefixes_using(id)
                .filter(|it| self.joins_families() && it.addr().is_ipv6() || Realm::behind(*it).is_some());
            let lacking = || self.sharding.ids().filter(|&shard| is_short(id, shard)).count();
            if let Some((prefix, lacking @ 1..)) = of_nat64.next().map(|prefix| (prefix, lacking())) {
                let kind = if self.has_nat64() && Realm::behind(prefix).is_none() { "NAT64 " } else { "" };
                let prefix = Realm::written(prefix);
                let problem = format!(
                    "has no address in {lacking} shards, and the {kind}subscribers of {prefix} may be in any"
                );
                let remedy = format!(
                    "add {lacking} new addresses to it, or put that prefix in a class with a larger pool"
                );
                return Err(error(&pools::setting_of(&pool.name), problem, remedy));
            }
            let short = Vec::from_iter(shards.iter().filter(|&(&shard, _)| is_short(id, shard)));
            if let Some((shard, subscriber)) = short.first() {
                let problem = format!(
                    "leaves {} of the {} shards that its subscribers are in with no address, such as shard {shard} of {subscriber} (it has {}: {})",
                    short.len(),
                    shards.len(),
                    pool.addresses.len(),
                    pool.addresses
                );
                let remedy = format!(
                    "add {} new addresses to it, or keep the pool for a prefix that you add to `subscribers.prefixes` in the same change",
                    short.len()
                );
                return Err(error(&pools::setting_of(&pool.name), problem, remedy));
            }
        }
        Ok(())
    }

    /// The shards that have any of these subscribers, each with one of them.
    fn shards_of(&self, subscribers: &Addresses) -> BTreeMap<ShardId, Ipv4Addr> {
        let among = |range, subscribers: &Addresses| Addresses::union([range]).within(subscribers).to_vec();
        let tied =
            self.ties.groups().filter_map(|(_, group)| Some(among(group, subscribers).first()?.first()));
        let untied = subscribers.without(&self.ties.subscribers());
        let pinned = self.pins.ranges().flat_map(|range| among(range, &untied));
        let ranges = untied.without(&self.pins.subscribers()).to_vec().into_iter().chain(pinned);
        let mut shards = BTreeMap::new();
        for subscriber in ranges.flat_map(|range| range.addresses().take(FULL_TURN)).chain(tied) {
            shards.entry(self.shard_of_subscriber(subscriber)).or_insert(subscriber);
            if shards.len() == self.sharding.shards() {
                break;
            }
        }
        shards
    }
}

/// The shards that have an address of a pool of this `size`, once it has a few. Those with the fewest `earlier` pins come first.
fn shards_to_pin(deal: &mut Deal<'_>, size: usize, earlier: &[Pin]) -> Vec<ShardId> {
    let (sharding, mut pins) = (&deal.plan.sharding, vec![0; deal.had.len()]);
    earlier.iter().flat_map(|pin| &pin.shards).for_each(|shard| pins[shard.index()] += 1);
    let mut shards = Vec::from_iter(sharding.ids());
    shards.sort_by_key(|&shard| (deal.has(shard) == 0, pins[shard.index()]));
    deal.cover(shards.into_iter().take((size / ADDRESSES_PER_PINNED_SHARD).max(1)));
    sharding.ids().filter(|&shard| deal.has(shard) > 0).collect()
}
