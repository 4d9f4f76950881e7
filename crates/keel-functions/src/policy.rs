//! The settings that can be changed in a running cluster.
//!
//! Which shard a subscriber belongs to follows from the pool that the cluster was founded with, and must never change.
//! So that pool stays, and the policy lists what has been added to it and what is no longer used.

use ipnet::{IpNet, Ipv4Net};
use keel_state::{Format, ShardId};
use serde::{Deserialize, Serialize};

use crate::addresses::Addresses;
use crate::settings::{Pin, Placement};
use crate::{
    AddressRange, Bypass, ClassSettings, Filtering, FirewallSettings, Forward, Gateway, Ipv6Settings,
    Mapping, OneToOne, PcpSettings, PoolSettings, RealmSettings, Rule, Settings, SubscriberSettings,
    Timeouts,
};

/// No card hashes a VLAN, so an address has one lane in all of these. Many more with the same few addresses would crowd a few shards.
const MOST_REALMS_IN_LANES: usize = 32;

const FORMAT_17: Format = Format::of_runtime(17);

/// One version of those settings, for the whole cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// Zero for what a node has from its own file.
    pub version: u64,
    /// Whether the flows that it forbids are to be ended. It is part of the policy so that whoever has that knows, even if
    /// etcd is wiped.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rejudge: bool,
    pub(crate) subscribers: Subscribers,
    pub(crate) flows: Flows,
    pub(crate) timeouts: Timeouts,
    #[serde(default, skip_serializing_if = "FormerTimeouts::is_empty")]
    pub(crate) former_timeouts: FormerTimeouts,
    pub(crate) nat: Nat,
    pub(crate) firewall: FirewallSettings,
    pub(crate) log: Log,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) ipv6: Option<Ipv6Settings>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) pcp: Option<PcpSettings>,
    /// Prefixes that it no longer lists in that form, and that open flows may need a route for. If absent, as in format 16, they are the
    /// fewest that cover its external addresses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) former_routes: Option<Vec<IpNet>>,
}

/// The timeouts of earlier policies, which tell a late RADIUS message when a flow was last used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FormerTimeouts {
    /// By the calendar. The policies before then had no room for sessions, and remembered nothing.
    pub known_since_ms: u64,
    /// Any subscriber may have had any of them. The latest come first.
    pub values: Vec<Timeouts>,
}

impl FormerTimeouts {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Subscribers {
    pub prefixes: Vec<Ipv4Net>,
    max: usize,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_sessions: Option<usize>,
    flow_limit: u32,
    closed_limit: Option<u32>,
    new_flows_per_s: u32,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    log_flows: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub classes: Vec<ClassSettings>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub realms: Vec<RealmSettings>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pinned: Vec<Pin>,
    /// A realm joins these only as it enters, and stays until it leaves, since no flow may change shard.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub realms_in_lanes: Vec<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Flows {
    max: usize,
    inbound_share: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Log {
    enabled: bool,
    /// Only if it is enabled.
    backlog: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Nat {
    pub block_limit: Option<usize>,
    pub resting_limit: Option<usize>,
    /// Format 14 lacks it, and then that of the node's file holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub port_rest_s: Option<f64>,
    pub bypass: Vec<Bypass>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forwards: Vec<Forward>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub one_to_one: Vec<OneToOne>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<Gateway>,
    /// Whether FTP's has been turned off for all. Connections that it has edited still need their numbers shifted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub had_ftp_gateway: bool,
    /// Release 0.1 stored neither, and then those of the node's file hold.
    pub mapping: Option<Mapping>,
    pub filtering: Option<Filtering>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pools: Vec<PoolSettings>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exclude: Vec<AddressRange>,
    /// It never changes, and a cluster from before format 16 lacks it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lanes: bool,
    /// Present if that differs from whether the cluster has IPv6. See [`Placement::dealt_for_ipv6`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dealt_for_ipv6: Option<bool>,
    /// `nat.pool` as it was written, unless that was in the fewest ranges and in order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pool: Option<Vec<AddressRange>>,
    pub founding_pool: Vec<AddressRange>,
    /// Of every pool. Nothing is ever taken out of this, since flows and the log of blocks may still name it.
    pub added: Vec<(AddressRange, ShardId)>,
    /// Long runs of those that are each in the shard which this subscriber's address alone would give.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub followed: Vec<OneToOne>,
    /// Of either kind. No subscriber is put on these.
    pub retired: Vec<AddressRange>,
    /// Those of the retired ones that were last in one of `pools`, until they are released. Their subscribers may stay on them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired_from: Vec<PoolSettings>,
    /// Those of the retired ones that are in no pool, and that no subscriber is left on. They count as anybody else's on the Internet.
    pub released: Vec<AddressRange>,
}

impl Nat {
    /// The addresses that have a shard.
    pub fn known(&self) -> Addresses {
        Addresses::union(self.added.iter().map(|&(range, _)| range).chain(self.founding_pool.iter().copied()))
    }

    /// Those of `nat.pools`.
    pub fn in_named_pools(&self) -> Addresses {
        Addresses::union(self.pools.iter().flat_map(|pool| pool.addresses.iter().copied()))
    }

    /// `nat.pool`. It has the addresses of no other pool, however they came.
    pub fn listed_pool(&self) -> Vec<AddressRange> {
        self.pool.clone().unwrap_or_else(|| {
            let given_out = self.known().without(&Addresses::of(&self.retired));
            let listed = Addresses::of(&[given_out.to_vec(), self.exclude.clone()].concat());
            listed.without(&self.in_named_pools()).to_vec()
        })
    }

    /// The addresses that have left the pools, and that subscribers may be left on. An excluded one is still in its pool.
    pub fn draining(&self) -> Addresses {
        let [retired, released, excluded] =
            [&self.retired, &self.released, &self.exclude].map(|it| Addresses::of(it));
        retired.without(&released).without(&excluded)
    }
}

impl Policy {
    /// `subscribers.prefixes`, those of each realm, and `ipv6.prefixes`.
    pub fn subscriber_prefixes(&self) -> Vec<IpNet> {
        let ipv6 = self.ipv6.iter().flat_map(|ipv6| &ipv6.prefixes).map(|it| it.prefix.into());
        let of_realms = self.subscribers.realms.iter().flat_map(|it| &it.prefixes);
        self.subscribers.prefixes.iter().chain(of_realms).map(|&prefix| prefix.into()).chain(ipv6).collect()
    }

    /// `subscribers.realms`.
    pub fn realms(&self) -> &[RealmSettings] {
        &self.subscribers.realms
    }

    /// `firewall.rules`, and then each class's. A rule comes after the name of its class, and its place among that one's.
    pub fn rules(&self) -> impl Iterator<Item = (Option<&str>, usize, &Rule)> {
        let of_classes = self.subscribers.classes.iter().map(|class| (Some(&*class.name), &class.rules));
        let lists = std::iter::once((None, &self.firewall.rules)).chain(of_classes);
        lists.flat_map(|(class, rules)| rules.iter().enumerate().map(move |(at, rule)| (class, at, rule)))
    }

    /// Whether any subscriber has a gateway.
    pub(crate) fn has_gateway(&self, gateway: Gateway) -> bool {
        let of_classes = self.subscribers.classes.iter().flat_map(|it| &it.gateways);
        of_classes.chain([&self.nat.gateways]).any(|it| it.contains(&gateway))
    }

    /// That of a file.
    pub fn of(
        Settings { subscribers, flows, timeouts, nat, firewall, ipv6, log, pcp, .. }: &Settings,
    ) -> Self {
        let [pool, excluded] = [&nat.pool, &nat.exclude].map(|it| Addresses::of(it));
        let founding_pool =
            if nat.exclude.is_empty() { nat.pool.clone() } else { pool.without(&excluded).to_vec() };
        let mut policy = Self {
            version: 0,
            rejudge: false,
            subscribers: Subscribers {
                prefixes: subscribers.prefixes.clone(),
                max: subscribers.max,
                max_sessions: subscribers.max_sessions,
                flow_limit: subscribers.flow_limit,
                closed_limit: subscribers.closed_limit,
                new_flows_per_s: subscribers.new_flows_per_s,
                log_flows: subscribers.log_flows,
                classes: subscribers.classes.clone(),
                realms: subscribers.realms.clone(),
                pinned: Vec::new(),
                realms_in_lanes: Vec::new(),
            },
            flows: Flows { max: flows.max, inbound_share: flows.inbound_share },
            timeouts: timeouts.clone(),
            former_timeouts: FormerTimeouts::default(),
            nat: Nat {
                block_limit: nat.block_limit,
                resting_limit: nat.resting_limit,
                port_rest_s: None,
                bypass: nat.bypass.clone(),
                forwards: nat.forwards.clone(),
                one_to_one: nat.one_to_one.clone(),
                gateways: nat.gateways.clone(),
                had_ftp_gateway: false,
                mapping: Some(nat.mapping),
                filtering: Some(nat.filtering),
                pools: nat.pools.clone(),
                exclude: nat.exclude.clone(),
                lanes: nat
                    .placement
                    .as_ref()
                    .map_or(pool.len() <= Placement::MOST_ADDRESSES_IN_LANES, |it| it.lanes),
                dealt_for_ipv6: None,
                pool: Some(nat.pool.clone()).filter(|written| nat.enabled && *written != pool.to_vec()),
                founding_pool,
                added: Vec::new(),
                followed: Vec::new(),
                retired: Vec::new(),
                retired_from: Vec::new(),
                released: Vec::new(),
            },
            firewall: firewall.clone(),
            log: Log { enabled: log.is_enabled(), backlog: log.is_enabled().then_some(log.backlog) },
            ipv6: ipv6.clone(),
            pcp: *pcp,
            former_routes: None,
        };
        policy = policy
            .dealt_for_ipv6(nat.placement.as_ref().filter(|_| nat.enabled).and_then(|it| it.dealt_for_ipv6));
        match nat.placement.as_ref().and_then(|it| it.realms_in_lanes.as_ref()) {
            Some(listed) => policy.give_lanes(listed, |_| false),
            None => policy.give_lanes(&[], |_| true),
        }
        policy
    }

    /// Gives lanes to those of its realms that `had` them, and then to those that are new, while there is room.
    pub(crate) fn give_lanes(&mut self, had: &[u32], is_new: impl Fn(u32) -> bool) {
        let realms = || self.subscribers.realms.iter().map(|realm| realm.id).filter(|_| self.nat.lanes);
        let kept = had.iter().copied().filter(|id| realms().any(|it| it == *id));
        let new = realms().filter(|&id| is_new(id));
        self.subscribers.realms_in_lanes = kept.chain(new).take(MOST_REALMS_IN_LANES).collect();
    }

    /// The same for a cluster that was founded with `pool`, and has no other addresses yet.
    pub fn founded_with(mut self, pool: Vec<AddressRange>) -> Self {
        let (pools, exclude, added, retired, released) = Default::default();
        self.nat =
            Nat { pool: None, founding_pool: pool, pools, exclude, added, retired, released, ..self.nat };
        self.former_routes = None;
        self.nat.followed.clear();
        self.subscribers.classes.clear();
        self.nat.forwards.clear();
        self.nat.one_to_one.clear();
        self
    }

    /// The same for a cluster that was founded with lanes, or without.
    pub fn with_lanes(mut self, lanes: bool) -> Self {
        self.nat.lanes = lanes;
        self.subscribers.realms_in_lanes.retain(|_| lanes);
        self.nat.dealt_for_ipv6.take_if(|_| !lanes);
        self
    }

    /// The same for a cluster that was founded with this `nat.placement.dealt_for_ipv6`.
    pub fn dealt_for_ipv6(mut self, value: Option<bool>) -> Self {
        self.nat.dealt_for_ipv6 = value.filter(|&it| self.nat.lanes && it != self.ipv6.is_some());
        self
    }

    /// The same without what a cluster that uses `format` cannot store, and can do without.
    pub fn in_format(mut self, format: Format) -> Self {
        if !format.includes(FORMAT_17) {
            (self.nat.pool, self.nat.followed, self.former_routes) = Default::default();
        }
        self
    }

    /// For reckoning its length: the same without the shards of the addresses that follow subscribers.
    pub fn without_followed(&self) -> Self {
        let (mut policy, followed) =
            (self.clone(), Addresses::union(self.nat.followed.iter().map(|it| it.external)));
        policy.nat.added.retain(|(range, _)| !followed.covers(range));
        policy
    }

    pub(crate) fn is_dealt_for_ipv6(&self) -> bool {
        self.nat.dealt_for_ipv6.unwrap_or(self.ipv6.is_some())
    }

    /// Whether each address that `earlier` had added is still its shard's.
    pub fn keeps_addresses_of(&self, earlier: &Self) -> bool {
        self.nat.added.starts_with(&earlier.nat.added)
    }

    /// `settings`, with this in place of its own policy.
    pub(crate) fn put_over(&self, mut settings: Settings) -> Settings {
        let Self {
            version: _,
            rejudge: _,
            subscribers,
            flows,
            timeouts,
            former_timeouts: _,
            nat,
            firewall,
            log,
            ipv6,
            pcp,
            former_routes: _,
        } = self.clone();
        let Subscribers {
            prefixes,
            max,
            max_sessions,
            flow_limit,
            closed_limit,
            new_flows_per_s,
            log_flows,
            classes,
            realms,
            pinned: _,
            realms_in_lanes: _,
        } = subscribers;
        settings.subscribers = SubscriberSettings {
            prefixes,
            max,
            max_sessions,
            flow_limit,
            closed_limit,
            new_flows_per_s,
            log_flows,
            classes,
            realms,
        };
        (settings.flows.max, settings.flows.inbound_share) = (flows.max, flows.inbound_share);
        (settings.log.enabled, settings.log.backlog) =
            (Some(log.enabled), log.backlog.unwrap_or(settings.log.backlog));
        (settings.nat.block_limit, settings.nat.resting_limit) = (nat.block_limit, nat.resting_limit);
        (settings.nat.bypass, settings.nat.pool) = (nat.bypass, nat.founding_pool);
        (settings.nat.pools, settings.nat.exclude) = (nat.pools, nat.exclude);
        (settings.nat.forwards, settings.nat.one_to_one) = (nat.forwards, nat.one_to_one);
        settings.nat.mapping = nat.mapping.unwrap_or(settings.nat.mapping);
        settings.nat.filtering = nat.filtering.unwrap_or(settings.nat.filtering);
        settings.nat.gateways = nat.gateways;
        Settings { timeouts, firewall, ipv6, pcp, ..settings }
    }
}
