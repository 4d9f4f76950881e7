//! Which pool each external address is in.
//!
//! A pool is only a label. An address keeps its shard and its ports whatever pool it is put in, and no record names a pool.

use std::net::Ipv4Addr;

use keel_state::ShardId;

use super::check::{self, error};
use super::range_map::RangeMap;
use super::{Addresses, SettingsError, one_to_one};
use crate::policy::Nat;
use crate::{AddressRange, DEFAULT_NAME, PoolSettings};

/// In one of `nat.pools`. More is surely a slip, and each is looked at for every new policy.
const MOST_ADDRESSES: u64 = 1 << 20;

/// A pool's place among those of one plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PoolId(u32);

impl PoolId {
    /// `nat.pool`.
    pub const DEFAULT: Self = Self(0);
    /// No class has this. It is for the addresses of `nat.exclude` and `nat.one_to_one`, and those of a pool that has been removed.
    const NONE: Self = Self(u32::MAX);
}

/// One of `nat.pools`.
#[derive(Debug)]
pub(super) struct NamedPool {
    pub name: String,
    /// Without the excluded ones, and those of 1:1 NAT.
    pub addresses: Addresses,
}

#[derive(Debug)]
pub(crate) struct Pools {
    named: Vec<NamedPool>,
    /// Of all addresses but those of `nat.pool`. A retired address keeps its label.
    labels: RangeMap<PoolId>,
    /// In order: the addresses that are given out, other than the founding ones of `nat.pool`.
    dealt: Vec<((PoolId, ShardId), Ipv4Addr)>,
}

impl Pools {
    /// They give out nothing until they know [the shards](Self::note_shards).
    pub(super) fn new(nat: &Nat, subscribers: &Addresses) -> Result<Self, SettingsError> {
        check::names("nat.pools", nat.pools.iter().map(|pool| &pool.name[..]))?;
        check_apart(&[], &nat.pools)?;
        let excluded = Addresses::union(nat.exclude.iter().copied());
        let excluded = Addresses::union([excluded.to_vec(), of_one_to_one(nat)?.to_vec()].concat());
        let mut named = Vec::new();
        for PoolSettings { name, addresses } in &nat.pools {
            let addresses = check::external(&setting_of(name), addresses.clone(), subscribers)?;
            if addresses.len() > MOST_ADDRESSES {
                let problem = format!("has {} addresses: {addresses}", addresses.len());
                return Err(error(&setting_of(name), problem, format!("shrink it to {MOST_ADDRESSES}")));
            }
            named.push(NamedPool { name: name.clone(), addresses: addresses.without(&excluded) });
        }
        let mut labels = Vec::from_iter(excluded.ranges().map(|&range| (range, PoolId::NONE)));
        for (pool, id) in named.iter().zip(1..) {
            labels.extend(pool.addresses.ranges().map(|&range| (range, PoolId(id))));
        }
        for PoolSettings { name, addresses } in &nat.retired_from {
            labels.extend(addresses.iter().map(|&range| (range, find(&named, name).unwrap_or(PoolId::NONE))));
        }
        let labels = RangeMap::new(labels).map_err(|[_, (range, _)]| {
            error(
                "nat.pools",
                format!("has retired {range}, and lists it too"),
                "replace the policy with `keel apply`",
            )
        })?;
        Ok(Self { named, labels, dealt: Vec::new() })
    }

    /// `shard_of` gives the shard that gives out an address, if any does. The `added` ones came after the founding pool.
    pub(super) fn note_shards(
        &mut self,
        added: impl Iterator<Item = AddressRange>,
        shard_of: impl Fn(Ipv4Addr) -> Option<ShardId>,
    ) {
        let all = Addresses::union(self.named.iter().flat_map(|pool| pool.addresses.to_vec()).chain(added));
        self.dealt = all
            .iter()
            .filter_map(|address| Some(((self.of(address), shard_of(address)?), address)))
            .collect();
        self.dealt.sort_unstable();
    }

    /// Whether every address is of `nat.pool`.
    #[inline(always)]
    pub fn is_one(&self) -> bool {
        self.labels.entries().is_empty()
    }

    /// The pool of one of the cluster's addresses.
    #[inline(always)]
    pub fn of(&self, address: Ipv4Addr) -> PoolId {
        self.labels.get(address).unwrap_or(PoolId::DEFAULT)
    }

    /// The addresses of a pool that a shard gives out, other than the founding ones of `nat.pool`.
    pub fn dealt_to(&self, pool: PoolId, shard: ShardId) -> impl ExactSizeIterator<Item = Ipv4Addr> {
        let rest = &self.dealt[self.dealt.partition_point(|&(its, _)| its < (pool, shard))..];
        rest[..rest.partition_point(|&(its, _)| its == (pool, shard))].iter().map(|&(_, address)| address)
    }

    /// Each pool and its name, `nat.pool` first.
    pub fn names(&self) -> impl Iterator<Item = (PoolId, &str)> {
        [(PoolId::DEFAULT, DEFAULT_NAME)]
            .into_iter()
            .chain(self.named().map(|(id, pool)| (id, &pool.name[..])))
    }

    pub fn name(&self, pool: PoolId) -> &str {
        self.get(pool).map_or(DEFAULT_NAME, |pool| &pool.name)
    }

    /// Those of one of `nat.pools`.
    pub(super) fn addresses_of(&self, pool: PoolId) -> &Addresses {
        &self.get(pool).expect("it is a named one").addresses
    }

    pub(super) fn find(&self, name: &str) -> Option<PoolId> {
        if name == DEFAULT_NAME { Some(PoolId::DEFAULT) } else { find(&self.named, name) }
    }

    pub(super) fn named(&self) -> impl Iterator<Item = (PoolId, &NamedPool)> {
        (1..).map(PoolId).zip(&self.named)
    }

    fn get(&self, PoolId(id): PoolId) -> Option<&NamedPool> {
        self.named.get(id.checked_sub(1)? as usize)
    }
}

fn find(named: &[NamedPool], name: &str) -> Option<PoolId> {
    named.iter().position(|pool| pool.name == name).map(|at| PoolId(at as u32 + 1))
}

fn of_one_to_one(nat: &Nat) -> Result<Addresses, SettingsError> {
    let addresses = Addresses::new(nat.one_to_one.iter().map(|it| it.external)).map_err(|[_, twice]| {
        error("nat.one_to_one", format!("has {} twice", twice.first()), "give it to one subscriber")
    })?;
    if addresses.len() > one_to_one::MOST_ADDRESSES {
        let remedy = format!("shrink it to {}", one_to_one::MOST_ADDRESSES);
        return Err(error("nat.one_to_one", format!("has {} addresses", addresses.len()), remedy));
    }
    Ok(addresses)
}

/// What an error calls the list of a pool's addresses.
pub(super) fn setting_of(name: &str) -> String {
    if name == DEFAULT_NAME { "nat.pool".to_owned() } else { format!("nat.pools[{name:?}].addresses") }
}

/// Checks what only a file can have wrong. In a policy, `nat.pool` is as it was when the cluster was founded.
pub(super) fn check_file(default: &[AddressRange], nat: &Nat) -> Result<(), SettingsError> {
    let excluded = Addresses::union(nat.exclude.iter().copied());
    if check::addresses("nat.pool", default.to_vec())?.without(&excluded).len() == 0 {
        return Err(error(
            "nat.exclude",
            format!("has {excluded}, which is all of `nat.pool`"),
            "exclude less",
        ));
    }
    check::names("nat.pools", nat.pools.iter().map(|pool| &pool.name[..]))?;
    let all = check_apart(default, &nat.pools)?;
    if let Some(stray) = of_one_to_one(nat)?.without(&all).ranges().next() {
        let remedy = "list it in `nat.pool` or in one of `nat.pools`";
        return Err(error("nat.one_to_one", format!("has {stray}, which is in no pool"), remedy));
    }
    match excluded.without(&all).ranges().next() {
        Some(stray) => {
            Err(error("nat.exclude", format!("has {stray}, which is in no pool"), "correct it, or remove it"))
        }
        None => Ok(()),
    }
}

/// All the addresses, if none is listed twice.
fn check_apart(default: &[AddressRange], named: &[PoolSettings]) -> Result<Addresses, SettingsError> {
    let lists =
        named.iter().map(|pool| (&pool.name[..], &pool.addresses[..])).chain([(DEFAULT_NAME, default)]);
    match RangeMap::new(lists.flat_map(|(name, ranges)| ranges.iter().map(move |&range| (range, name)))) {
        Ok(all) => Ok(Addresses::union(all.entries().iter().map(|&(range, _)| range))),
        Err([(wide, of_wide), (narrow, of_narrow)]) => {
            let problem = format!("has {narrow}, which overlaps {wide} in `{}`", setting_of(of_wide));
            Err(error(&setting_of(of_narrow), problem, "list each address once, in one pool"))
        }
    }
}
