//! Settings that have been checked, in the form that packets need them.

mod addresses;
mod check;
mod prefixes;
mod sharding;

use std::collections::BTreeMap;
use std::hint::select_unpredictable;
use std::net::Ipv4Addr;
use std::time::Duration;

use keel_packet::Protocol;
use keel_state::{MAX_RECORDS, ShardId, Side};

use self::addresses::Addresses;
pub use self::check::SettingsError;
use self::check::error;
use self::sharding::Sharding;
use crate::firewall::Firewall;
use crate::occupancy::MAX_ADDRESSES;
use crate::{DropReason, FirewallSettings, Flow, Mapping, NatSettings, Settings, Timeouts};

/// The resolution of a shard's time.
const SHORTEST_TIMEOUT_S: f64 = 0.001;

/// What the network functions are to do. It never changes, and all workers share one.
#[derive(Debug)]
pub struct Plan {
    subscribers: Addresses,
    max_subscribers: usize,
    max_flows: usize,
    timeouts: IdleTimeouts,
    pub(crate) flow_limit: u32,
    pub(crate) sharding: Sharding,
    pub(crate) nat: Option<NatPlan>,
    pub(crate) firewall: Option<Firewall>,
}

#[derive(Debug)]
pub(crate) struct NatPlan {
    pub pool: Addresses,
    pub first_port: u16,
    pub port_block: usize,
    port_rest: Duration,
}

#[derive(Debug)]
struct IdleTimeouts {
    udp: Duration,
    tcp: Duration,
    tcp_transitory: Duration,
    icmp: Duration,
}

impl Plan {
    /// Checks the settings for a cluster of `shards`.
    pub fn new(settings: Settings, shards: u16) -> Result<Self, SettingsError> {
        let Settings { subscribers, flows, timeouts, nat, firewall } = settings;
        if !nat.enabled && !firewall.enabled {
            return Err(error("nat.enabled", "and `firewall.enabled` are both false", "enable at least one"));
        }
        check::count("cluster.shards", shards.into(), usize::MAX)?;
        check::count("subscribers.flow_limit", subscribers.flow_limit as usize, usize::MAX)?;
        let prefixes =
            subscribers.prefixes.iter().map(|&prefix| check::prefix("subscribers.prefixes", prefix));
        let prefixes = check::addresses("subscribers.prefixes", prefixes.collect::<Result<_, _>>()?)?;
        let nat = nat.enabled.then(|| NatPlan::new(nat, &prefixes, shards)).transpose()?;
        Ok(Self {
            subscribers: prefixes,
            max_subscribers: check::count("subscribers.max", subscribers.max, u32::MAX as usize)?,
            max_flows: check_max_flows(flows.max, shards)?,
            timeouts: IdleTimeouts::new(&timeouts)?,
            flow_limit: subscribers.flow_limit,
            sharding: Sharding::new(shards, nat.as_ref().map_or(shards.into(), |nat| nat.pool.len())),
            nat,
            firewall: check_firewall(firewall)?,
        })
    }

    /// The capacity of each shard's store.
    pub fn records_per_shard(&self) -> usize {
        self.max_flows.div_ceil(self.sharding.shards())
    }

    /// How long a freed port rests. Zero without NAT.
    pub fn port_rest(&self) -> Duration {
        self.nat.as_ref().map_or(Duration::ZERO, |nat| nat.port_rest)
    }

    /// The settings that every node must agree on, by name. Those that mean the same read the same.
    pub fn fixed_settings(&self) -> BTreeMap<String, String> {
        let mut fixed = vec![
            ("cluster.shards", self.sharding.shards().to_string()),
            ("subscribers.max", self.max_subscribers.to_string()),
            ("flows.max", self.max_flows.to_string()),
            ("nat.enabled", self.nat.is_some().to_string()),
        ];
        if let Some(nat) = &self.nat {
            fixed.extend([
                ("nat.pool", nat.pool.to_string()),
                ("nat.first_port", nat.first_port.to_string()),
                ("nat.port_block", nat.port_block.to_string()),
            ]);
        }
        fixed.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
    }

    /// The shard that has a subscriber's flows.
    #[inline]
    pub fn shard_of_subscriber(&self, subscriber: Ipv4Addr) -> ShardId {
        self.sharding.of_subscriber(subscriber)
    }

    /// The shard for packets from outside to `address`: one of the pool or, without NAT, a subscriber.
    #[inline]
    pub fn shard_of_external(&self, address: Ipv4Addr) -> Option<ShardId> {
        match &self.nat {
            Some(nat) => nat.pool.number_of(address).map(|number| self.sharding.of_address(number)),
            None => self.subscribers.contains(address).then(|| self.shard_of_subscriber(address)),
        }
    }

    /// The shard for a packet from `side`, if the address at its subscriber's end belongs on that side.
    #[inline(always)]
    pub(crate) fn steer(&self, side: Side, local: Ipv4Addr) -> Result<ShardId, DropReason> {
        // Packets come from the two sides at random, so this works out both answers rather than branch.
        let (pool, by_pool) = match &self.nat {
            Some(nat) => (&nat.pool, side == Side::Outside),
            None => (&self.subscribers, false),
        };
        let Some(number) = select_unpredictable(by_pool, pool, &self.subscribers).number_of(local) else {
            return Err(if by_pool { DropReason::NotInPool } else { DropReason::NotASubscriber });
        };
        let subscriber = select_unpredictable(by_pool, 0, local.to_bits());
        Ok(select_unpredictable(
            by_pool,
            self.sharding.of_address(number),
            self.shard_of_subscriber(subscriber.into()),
        ))
    }

    /// Whether a packet from `side` may have this address at its other end.
    #[inline(always)]
    pub(crate) fn check_remote(&self, side: Side, remote: Ipv4Addr) -> Result<(), DropReason> {
        if remote.is_multicast() || remote.is_broadcast() || remote.is_unspecified() {
            return Err(DropReason::NotUnicast);
        }
        // Without NAT, a packet between two subscribers leaves and is routed back in. It makes a flow for each
        // of them, and each is judged by the rules for its own direction.
        if self.nat.as_ref().is_some_and(|nat| nat.pool.contains(remote) || self.subscribers.contains(remote))
        {
            return Err(if side == Side::Inside { DropReason::Hairpin } else { DropReason::SpoofedSource });
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn idle_timeout(&self, flow: &Flow) -> Duration {
        let IdleTimeouts { udp, tcp, tcp_transitory, icmp } = &self.timeouts;
        let for_tcp = select_unpredictable(flow.tcp.is_established(), tcp, tcp_transitory);
        let for_others = select_unpredictable(flow.is(Protocol::Udp), udp, icmp);
        *select_unpredictable(flow.is(Protocol::Tcp), for_tcp, for_others)
    }

    /// The shard's share, and a margin because the subscribers that are active do not spread evenly. The
    /// margin is over five standard deviations of a random spread, whatever the share.
    pub(crate) fn subscribers_per_shard(&self) -> usize {
        let share = self.sharding.largest_share(self.max_subscribers);
        (share + share / 4 + 32).min(self.max_subscribers).min(self.records_per_shard())
    }
}

impl NatPlan {
    fn new(settings: NatSettings, subscribers: &Addresses, shards: u16) -> Result<Self, SettingsError> {
        if settings.mapping == Mapping::EndpointIndependent {
            let problem = "is \"endpoint-independent\", which is not supported yet";
            return Err(error("nat.mapping", problem, "use \"per-flow\""));
        }
        let pool = check::addresses("nat.pool", settings.pool)?;
        let clash =
            |ours| subscribers.ranges().find(|theirs| theirs.overlaps(ours)).map(|theirs| (ours, theirs));
        if let Some((ours, theirs)) = pool.ranges().find_map(clash) {
            let problem = format!("has {ours}, which overlaps {theirs} in `subscribers.prefixes`");
            return Err(error("nat.pool", problem, "take the shared addresses out of one of them"));
        }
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
        let first_port = check::count("nat.first_port", settings.first_port.into(), usize::MAX)?;
        Ok(Self {
            pool,
            first_port: settings.first_port,
            port_block: check::count("nat.port_block", settings.port_block as usize, (1 << 16) - first_port)?,
            port_rest: check::seconds("nat.port_rest_s", settings.port_rest_s, 0.0)?,
        })
    }
}

impl IdleTimeouts {
    fn new(settings: &Timeouts) -> Result<Self, SettingsError> {
        let check = |setting, value| check::seconds(setting, value, SHORTEST_TIMEOUT_S);
        Ok(Self {
            udp: check("timeouts.udp_s", settings.udp_s)?,
            tcp: check("timeouts.tcp_s", settings.tcp_s)?,
            tcp_transitory: check("timeouts.tcp_transitory_s", settings.tcp_transitory_s)?,
            icmp: check("timeouts.icmp_s", settings.icmp_s)?,
        })
    }
}

fn check_max_flows(max: usize, shards: u16) -> Result<usize, SettingsError> {
    let most = MAX_RECORDS * usize::from(shards);
    if max > most {
        let problem =
            format!("is {max}, but a shard can hold {MAX_RECORDS} and `cluster.shards` is {shards}");
        return Err(error("flows.max", problem, format!("lower it to {most}, or use more shards")));
    }
    check::count("flows.max", max, most)
}

fn check_firewall(
    FirewallSettings { enabled, rules }: FirewallSettings,
) -> Result<Option<Firewall>, SettingsError> {
    rules.iter().enumerate().try_for_each(|(index, rule)| check::rule(index, rule))?;
    Ok(enabled.then_some(Firewall { rules }))
}
