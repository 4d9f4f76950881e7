//! The plan for NAT64: which IPv6 addresses stand for IPv4 ones.
//!
//! A packet to one of them is [resolved](Plan::resolve) as soon as it is read. From then on it has an IPv6 source and an IPv4
//! destination, and so meets the same rules, hairpins and protection of the infrastructure as a packet of NAT44.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV4};

use ipnet::Ipv6Net;
use keel_packet::nat64::Prefix;
use keel_packet::{Endpoint, Headers, ipv6};
use keel_state::Side;

use super::Plan;
use super::check::{self, SettingsError, error};
use super::ipv6::overlap;
use crate::{Nat64Settings, Settings};

const PREFIXES: &str = "ipv6.nat64.prefixes";

#[derive(Debug)]
pub(super) struct Nat64Plan {
    /// None without NAT64. They do not overlap.
    prefixes: Vec<Prefix>,
    lowest_ipv6_mtu: usize,
}

impl Nat64Plan {
    /// Each IPv6 packet is compared with them all.
    const MOST_PREFIXES: usize = 8;

    pub fn new(Settings { ipv6, nat, .. }: &Settings) -> Result<Self, SettingsError> {
        let Some((subscribers, &Nat64Settings { ref prefixes, lowest_ipv6_mtu })) =
            ipv6.as_ref().and_then(|it| Some((&it.prefixes, it.nat64.as_ref()?)))
        else {
            return Ok(Self { prefixes: Vec::new(), lowest_ipv6_mtu: ipv6::LEAST_MTU });
        };
        if !nat.enabled {
            let remedy = "enable it with a `nat.pool`; `subscribers.prefixes` may be empty";
            return Err(error("nat.enabled", "is false, but `[ipv6.nat64]` needs it", remedy));
        }
        if !(1..=Self::MOST_PREFIXES).contains(&prefixes.len()) {
            let remedy = format!("list from 1 to {}, such as {}", Self::MOST_PREFIXES, Prefix::WELL_KNOWN);
            return Err(error(PREFIXES, format!("has {} prefixes", prefixes.len()), remedy));
        }
        if !(ipv6::LEAST_MTU..=u16::MAX.into()).contains(&lowest_ipv6_mtu) {
            let remedy = format!("choose from {} to {}", ipv6::LEAST_MTU, u16::MAX);
            return Err(error("ipv6.nat64.lowest_ipv6_mtu", format!("is {lowest_ipv6_mtu}"), remedy));
        }
        for (at, &prefix) in prefixes.iter().enumerate() {
            check_prefix(prefix)?;
            let of_subscribers = subscribers.iter().map(|it| (it.prefix, "ipv6.prefixes"));
            let mut others = prefixes[..at].iter().map(|&it| (it, PREFIXES)).chain(of_subscribers);
            if let Some((other, list)) = others.find(|&(other, _)| overlap(prefix, other)) {
                let problem = format!("has {prefix}, which overlaps {other} in `{list}`");
                return Err(error(PREFIXES, problem, "use a prefix that has no other use"));
            }
        }
        let prefixes = prefixes.iter().map(|it| Prefix::new(it.network(), it.prefix_len())).collect();
        Ok(Self { prefixes, lowest_ipv6_mtu })
    }

    /// Whether it has a prefix to which the flows of `other` can have moved, if that has any.
    pub fn carries_on(&self, other: &Self) -> bool {
        other.prefixes.is_empty() || other.prefixes.iter().any(|it| self.prefixes.contains(it))
    }
}

fn check_prefix(prefix: Ipv6Net) -> Result<(), SettingsError> {
    check::network(PREFIXES, prefix.into())?;
    let remedy = if !Prefix::LENGTHS.contains(&prefix.prefix_len()) {
        "use a /96, /64, /56, /48, /40 or /32".to_owned()
    } else if !ipv6::is_routable(prefix.network()) {
        format!("use {}, or a unicast prefix of your own", Prefix::WELL_KNOWN)
    } else if prefix.network().octets()[8] != 0 {
        "leave its bits 64 to 71 zero, as RFC 6052 requires".to_owned()
    } else {
        return Ok(());
    };
    Err(error(PREFIXES, format!("has {prefix}"), remedy))
}

impl Plan {
    /// Whether it has every NAT64 prefix that `other` has.
    pub fn has_nat64_prefixes_of(&self, other: &Self) -> bool {
        other.nat64.prefixes.iter().all(|it| self.nat64.prefixes.contains(it))
    }

    /// Whether IPv6 subscribers can reach IPv4.
    #[inline(always)]
    pub fn has_nat64(&self) -> bool {
        !self.nat64.prefixes.is_empty()
    }

    /// The NAT64 prefix that an address is in.
    #[inline(always)]
    pub(crate) fn nat64_prefix_of(&self, address: Ipv6Addr) -> Option<Prefix> {
        self.nat64.prefixes.iter().copied().find(|prefix| prefix.contains(address))
    }

    pub(crate) fn offers_nat64_by(&self, prefix: Prefix) -> bool {
        self.nat64.prefixes.contains(&prefix)
    }

    /// The prefix by which a new flow from `remote` comes to a subscriber: the one that it `last_used`, unless that has been removed.
    pub(crate) fn nat64_prefix_for(&self, remote: Ipv4Addr, last_used: Prefix) -> Option<Prefix> {
        let candidates =
            if self.offers_nat64_by(last_used) { &[last_used] } else { &self.nat64.prefixes[..] };
        candidates.iter().copied().find(|it| it.may_embed(remote))
    }

    #[inline(always)]
    pub(crate) fn is_in_nat64_prefix(&self, address: IpAddr) -> bool {
        matches!(address, IpAddr::V6(address) if self.nat64_prefix_of(address).is_some())
    }

    /// The IPv4 end that a subscriber means by `remote`. Any other end stays as it is.
    #[inline(always)]
    pub(crate) fn meant_by<E: Endpoint>(&self, remote: E) -> E {
        let IpAddr::V6(address) = remote.address() else { return remote };
        match self.nat64_prefix_of(address).map(|prefix| (prefix, prefix.extract(address))) {
            Some((prefix, meant)) if prefix.may_embed(meant) => {
                SocketAddrV4::new(meant, remote.port()).into()
            }
            _ => remote,
        }
    }

    /// The headers of a packet from `side`, with the destination that is [meant](Self::meant_by).
    #[inline(always)]
    pub(crate) fn resolve<E: Endpoint>(&self, side: Side, mut headers: Headers<E>) -> Headers<E> {
        if side == Side::Inside {
            headers.destination = self.meant_by(headers.destination);
        }
        headers
    }

    /// The longest IPv6 packet that NAT64 makes of one that may be split.
    #[inline(always)]
    pub(crate) fn lowest_ipv6_mtu(&self) -> usize {
        self.nat64.lowest_ipv6_mtu.min(self.path.mtu)
    }
}
