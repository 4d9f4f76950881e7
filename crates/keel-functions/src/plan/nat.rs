//! The NAT's part of the plan.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;
use std::time::Duration;

use keel_state::{ShardId, Side};

use super::check::{self, error};
use super::founding_pool::FoundingPool;
use super::kept_blocks::KeptBlocks;
use super::lanes::PoolLanes;
use super::pools::{PoolId, Pools};
use super::range_map::RangeMap;
use super::reserved::Reserved;
use super::sharding::MAX_ADDRESSES;
use super::{Addresses, SettingsError, Sharding};
use crate::reserve::Reserve;
use crate::{AddressRange, Bypass, NatSettings, Placement, Policy};

#[derive(Debug)]
pub(crate) struct NatPlan {
    /// As the cluster was founded.
    pub pool: FoundingPool,
    pub pools: Pools,
    /// By address, and then for each shard.
    added: RangeMap<ShardId>,
    added_to: Vec<Vec<Ipv4Addr>>,
    /// The numbers in `pool` of each shard's addresses.
    pub shares: Vec<Range<u64>>,
    retired: Addresses,
    released: Addresses,
    /// Those that a pool lists and nobody is put on: the excluded ones, and those that wait for a shard.
    pub unused: Addresses,
    pub first_port: u16,
    pub port_block: usize,
    pub port_rest: Duration,
    /// The same, rounded up.
    pub port_rest_ms: u32,
    /// Of the blocks of one address.
    pub block_reserve: Reserve,
    /// In one shard.
    pub resting_limit: usize,
    bypass: Vec<Bypass>,
    /// Empty until the rest of the plan has been checked.
    pub reserved: Reserved,
    pub kept_blocks: KeptBlocks,
}

impl NatPlan {
    pub(super) fn new(
        settings: NatSettings,
        policy: &Policy,
        subscribers: &Addresses,
        max_subscribers: usize,
        shards: u16,
    ) -> Result<Self, SettingsError> {
        for (index, bypass) in settings.bypass.iter().enumerate() {
            check::prefix(&format!("nat.bypass[{index}].destination"), bypass.destination)?;
            check::ports(
                &format!("nat.bypass[{index}].destination_ports"),
                bypass.destination_ports.as_ref(),
            )?;
        }
        let pool = check::addresses("nat.pool", settings.pool)?;
        let mut added = policy.nat.added.clone();
        added.sort_unstable();
        let all = pool.ranges().copied().chain(added.iter().map(|(range, _)| *range));
        check::external("nat.pool", all.collect(), subscribers)?;
        let (len, least_shards) = (pool.len(), pool.len().div_ceil(MAX_ADDRESSES as u64));
        if len < shards.into() {
            let problem = format!("is {shards}, but each shard needs an address and `nat.pool` has {len}");
            return Err(error("cluster.shards", problem, format!("lower it to {len}, or add to the pool")));
        }
        if least_shards > shards.into() {
            let problem = format!("has {len} addresses, and a shard can have {MAX_ADDRESSES}");
            let remedy = format!("shrink it, or raise `cluster.shards` from {shards} to {least_shards}");
            return Err(error("nat.pool", problem, remedy));
        }
        if policy.nat.lanes && len > Placement::MOST_ADDRESSES_IN_LANES {
            let problem = format!("is true, but `nat.pool` has {len} addresses");
            let remedy =
                format!("set it to false, or shrink the pool to {}", Placement::MOST_ADDRESSES_IN_LANES);
            return Err(error("nat.placement.lanes", problem, remedy));
        }
        let first_port = check::count("nat.first_port", settings.first_port.into(), usize::MAX)?;
        let port_block =
            check::count("nat.port_block", settings.port_block as usize, (1 << 16) - first_port)?;
        let blocks = ((1 << 16) - first_port) / port_block;
        let mut added_to = vec![Vec::new(); shards.into()];
        for (range, shard) in &added {
            let problem = || {
                error(
                    "cluster.shards",
                    format!("is {shards}, but the pool has addresses for shard {shard}"),
                    "raise it",
                )
            };
            added_to.get_mut(shard.index()).ok_or_else(problem)?.extend(range.addresses());
        }
        let [retired, released] =
            [&policy.nat.retired, &policy.nat.released].map(|ranges| match &ranges[..] {
                [] => Ok(Addresses::default()),
                ranges => check::addresses("nat.pool", ranges.to_vec()),
            });
        let (retired, released) = (retired?, released?);
        if let Some(range) = released.ranges().find(|range| !retired.covers(range)) {
            let problem = format!("has released {range}, which is not retired");
            return Err(error("nat.pool", problem, "replace the policy with `keel apply`"));
        }
        let port_rest =
            check::seconds("nat.port_rest_s", policy.nat.port_rest_s.unwrap_or(settings.port_rest_s), 0.0)?;
        Ok(Self {
            pool: FoundingPool::new(
                pool,
                policy.nat.lanes.then(|| PoolLanes::new(len, policy.is_dealt_for_ipv6())),
            ),
            pools: Pools::new(&policy.nat, subscribers)?,
            added: RangeMap::new(added).expect("they were checked with the pool"),
            added_to,
            shares: Vec::new(),
            retired,
            released,
            unused: Addresses::of(
                &[
                    policy.nat.in_named_pools().without(&policy.nat.known()).to_vec(),
                    policy.nat.exclude.clone(),
                ]
                .concat(),
            ),
            first_port: settings.first_port,
            port_block,
            block_reserve: Reserve::new(blocks, blocks as f64 * len as f64 / max_subscribers as f64),
            port_rest,
            port_rest_ms: port_rest.as_nanos().div_ceil(1_000_000) as u32,
            resting_limit: settings.resting_limit.unwrap_or(usize::MAX) / usize::from(shards),
            bypass: settings.bypass,
            reserved: Reserved::default(),
            kept_blocks: KeptBlocks::default(),
        })
    }

    /// Tells the pools where their addresses are.
    pub(super) fn note_shards(&mut self, sharding: &Sharding) {
        self.shares =
            (0..sharding.shards() as u16).map(|shard| sharding.addresses_of(ShardId(shard))).collect();
        let shard_of = |address| {
            let founding = self.pool.number_of(address).map(|number| sharding.of_address(number));
            founding.or_else(|| self.added.get(address)).filter(|_| !self.retired.contains(address))
        };
        self.pools.note_shards(self.added.entries().iter().map(|&(range, _)| range), shard_of);
    }

    /// Checks that each shard has an address to use, and no more than it can keep track of.
    pub(super) fn check_shares(&self, sharding: &Sharding) -> Result<(), SettingsError> {
        for (shard, added) in (0..).map(ShardId).zip(&self.added_to) {
            let founding = sharding.addresses_of(shard).map(|number| self.pool.get(number));
            if founding.chain(added.iter().copied()).all(|address| !self.offers(PoolId::DEFAULT, address)) {
                let its_own = self.pool.get(sharding.addresses_of(shard).start);
                let problem = format!("would leave shard {shard} with no address");
                return Err(error("nat.pool", problem, format!("keep {its_own}, or add more addresses")));
            }
            if added.len() > sharding.most_added() {
                let problem =
                    format!("would add more than {} addresses to shard {shard}", sharding.most_added());
                return Err(error("nat.pool", problem, "add fewer"));
            }
        }
        Ok(())
    }

    /// Whether an address has a shard, which it keeps when it is retired and when it is released.
    #[inline(always)]
    pub fn has(&self, address: Ipv4Addr) -> bool {
        self.pool.contains(address) || self.added.get(address).is_some()
    }

    /// The same for any address of a range.
    pub(super) fn has_any_of(&self, range: AddressRange) -> bool {
        self.pool
            .ranges()
            .chain(self.added.entries().iter().map(|(added, _)| added))
            .any(|ours| ours.overlaps(&range))
    }

    /// Whether subscribers may be behind an address, so that what is sent to it must not leave for the Internet.
    #[inline(always)]
    pub fn owns(&self, address: Ipv4Addr) -> bool {
        self.has(address) && !self.is_released(address)
    }

    #[inline]
    pub fn is_released(&self, address: Ipv4Addr) -> bool {
        self.released.len() > 0 && self.released.contains(address)
    }

    #[inline]
    pub fn is_retired(&self, address: Ipv4Addr) -> bool {
        self.retired.len() > 0 && self.retired.contains(address)
    }

    /// Whether one of the cluster's addresses is for new subscribers of a pool.
    #[inline]
    pub fn offers(&self, pool: PoolId, address: Ipv4Addr) -> bool {
        !self.is_retired(address) && self.pools.of(address) == pool
    }

    pub fn added_to(&self, shard: ShardId) -> &[Ipv4Addr] {
        &self.added_to[shard.index()]
    }

    pub fn is_added_to(&self, shard: ShardId, address: Ipv4Addr) -> bool {
        self.added.get(address) == Some(shard)
    }

    /// The shard of an address that the cluster has, or ever had.
    #[inline]
    pub(super) fn shard_of(&self, sharding: &Sharding, address: Ipv4Addr) -> Option<ShardId> {
        let founding = self.pool.number_of(address).map(|number| sharding.of_address(number));
        founding.or_else(|| self.added.get(address))
    }

    /// The address and the first port of the block that an external port is in.
    pub fn block_of(&self, external: SocketAddrV4) -> SocketAddrV4 {
        let [first, _] = self.logged_block_around(external.port());
        SocketAddrV4::new(*external.ip(), first)
    }

    pub fn logged_block_around(&self, port: u16) -> [u16; 2] {
        self.block_around(port).unwrap_or([port; 2])
    }

    /// The same for each block that has any of the ports from `first` to `last`.
    pub fn logged_blocks_around(&self, [first, last]: [u16; 2]) -> impl Iterator<Item = [u16; 2]> {
        let next = move |&[_, end]: &[u16; 2]| (end < last).then(|| self.logged_block_around(end + 1));
        std::iter::successors(Some(self.logged_block_around(first)), next)
    }

    /// Whether the block of an external port has a forward, so that no other flow may be given a port in it.
    pub fn is_for_forwards(&self, external: SocketAddrV4) -> bool {
        self.reserved.may_have(Side::Outside, *external.ip())
            && self.reserved.forwards_any(*external.ip(), self.logged_block_around(external.port()))
    }

    /// The same, or a deterministic layout keeps that block from this subscriber.
    pub fn is_kept_from(&self, subscriber: Option<Ipv4Addr>, external: SocketAddrV4) -> bool {
        self.reserved.may_have(Side::Outside, *external.ip())
            && (self.is_for_forwards(external) || self.is_laid_out_for_others(subscriber, external))
    }

    /// Whether a layout has any of the block of an external port, and does not give all of that to this subscriber.
    pub fn is_laid_out_for_others(&self, subscriber: Option<Ipv4Addr>, external: SocketAddrV4) -> bool {
        let block = self.logged_block_around(external.port());
        let run = self.reserved.layouts().overlapping(*external.ip(), block);
        run.is_some_and(|run| run.part_around(block).is_none_or(|part| Some(part.subscriber) != subscriber))
    }

    /// The numbers of the blocks that lie wholly from the `first` port to the `last`.
    pub fn blocks_within(&self, [first, last]: [u16; 2]) -> Range<u16> {
        let [from, end] =
            [usize::from(first), usize::from(last) + 1].map(|it| it.saturating_sub(self.first_port.into()));
        let from = from.div_ceil(self.port_block);
        from as u16..(end / self.port_block).max(from) as u16
    }

    /// The first port of the block with this number.
    pub fn first_port_of(&self, block: u16) -> u16 {
        self.first_port + (usize::from(block) * self.port_block) as u16
    }

    pub fn block_around(&self, port: u16) -> Option<[u16; 2]> {
        let first = port - (usize::from(port.checked_sub(self.first_port)?) % self.port_block) as u16;
        Some([first, first.checked_add((self.port_block - 1) as u16)?])
    }

    #[inline]
    pub(super) fn has_bypass(&self) -> bool {
        !self.bypass.is_empty()
    }

    /// Whether packets between these addresses stay as they are. What is to or from the pool never does.
    pub(super) fn bypasses(&self, local: Ipv4Addr, remote: Ipv4Addr, remote_port: Option<u16>) -> bool {
        let matches = |Bypass { destination, destination_ports }: &Bypass| {
            destination.contains(&remote)
                && destination_ports
                    .as_ref()
                    .is_none_or(|ports| remote_port.is_some_and(|port| ports.contains(port)))
        };
        self.bypass.iter().any(matches) && !self.has(local) && !self.owns(remote)
    }
}
