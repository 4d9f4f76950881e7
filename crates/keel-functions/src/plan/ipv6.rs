//! The plan for IPv6: which prefixes are subscribers, and what passes where no rule decides.

use std::net::{Ipv6Addr, SocketAddrV6};

use ipnet::Ipv6Net;
use keel_packet::{Protocol, ipv6};
use keel_state::Side;

use super::check::{self, SettingsError, error};
use crate::{Ipv6Prefix, Ipv6Settings, Settings, SubscriberId};

const ESP: u8 = 50;
const AH: u8 = 51;
const IKE_PORT: u16 = 500;
/// Global and unique local unicast addresses.
const FOR_SUBSCRIBERS: [Ipv6Net; 2] = [
    Ipv6Net::new_assert(Ipv6Addr::from_bits(0x2000 << 112), 3),
    Ipv6Net::new_assert(Ipv6Addr::from_bits(0xfc00 << 112), 7),
];

#[derive(Debug)]
pub(crate) struct Ipv6Plan {
    /// In order. They do not overlap.
    prefixes: Vec<Ipv6Prefix>,
    /// The first and the last /64 of each.
    ranges: Vec<(SubscriberId, SubscriberId)>,
    pub icmp_source: Ipv6Addr,
    pass_ipsec: bool,
    transparent: bool,
}

impl Ipv6Plan {
    /// `None` for a cluster without IPv6.
    pub(super) fn new(
        Settings { ipv6, firewall, path, .. }: &Settings,
    ) -> Result<Option<Self>, SettingsError> {
        let Some(Ipv6Settings { mut prefixes, icmp_source, pass_ipsec, transparent, .. }) = ipv6.clone()
        else {
            return Ok(None);
        };
        if !firewall.enabled {
            let remedy = "enable it, and set `ipv6.transparent` if anybody may open a flow to a subscriber";
            return Err(error("firewall.enabled", "is false, but `[ipv6]` needs it", remedy));
        }
        if let Some(mtu) = path.mtu.filter(|&mtu| mtu < ipv6::LEAST_MTU) {
            let problem = format!("is {mtu}, but IPv6 needs {}", ipv6::LEAST_MTU);
            return Err(error("path.mtu", problem, "raise it, or leave out `[ipv6]`"));
        }
        if !ipv6::is_routable(icmp_source) {
            return Err(error(
                "ipv6.icmp_source",
                format!("is {icmp_source}"),
                "use a global unicast address of your own",
            ));
        }
        if prefixes.is_empty() {
            return Err(error("ipv6.prefixes", "is empty", "list at least one prefix"));
        }
        prefixes.iter().enumerate().try_for_each(|(index, prefix)| check_prefix(index, prefix))?;
        prefixes.sort_unstable_by_key(|it| it.prefix);
        if let Some([a, b]) = prefixes.array_windows().find(|[a, b]| a.prefix.contains(&b.prefix)) {
            let problem = format!("has {} and {}, which overlap", a.prefix, b.prefix);
            return Err(error("ipv6.prefixes", problem, "list each address once"));
        }
        let ranges =
            prefixes.iter().map(|it| SubscriberId::range_of(it.prefix.into()).into_inner()).collect();
        Ok(Some(Self { prefixes, ranges, icmp_source, pass_ipsec, transparent }))
    }

    /// How many bits of an address are its subscriber, if it is a subscriber's.
    #[inline(always)]
    pub fn subscriber_length(&self, address: Ipv6Addr) -> Option<u8> {
        let sought = SubscriberId::of_prefix(address, SubscriberId::LONGEST_PREFIX);
        if let ([(first, last)], [only]) = (&self.ranges[..], &self.prefixes[..]) {
            return (first..=last).contains(&&sought).then_some(only.subscriber_length);
        }
        let at = self.ranges.partition_point(|&(_, last)| last < sought);
        (self.ranges.get(at)?.0 <= sought).then(|| self.prefixes[at].subscriber_length)
    }

    pub fn prefixes(&self) -> impl Iterator<Item = Ipv6Net> {
        self.prefixes.iter().map(|it| it.prefix)
    }

    /// Whether every address that is a subscriber's in `other` is one here too.
    pub fn has_subscribers_of(&self, other: &Self) -> bool {
        let ours = Ipv6Net::aggregate(&self.prefixes().collect());
        other.prefixes().all(|theirs| ours.iter().any(|ours| ours.contains(&theirs)))
    }

    /// A subscriber's shard follows from its prefix, so live flows would be lost if that changed its length.
    pub fn check_successor(&self, next: &Self) -> Result<(), SettingsError> {
        let mut pairs = self.prefixes.iter().flat_map(|old| next.prefixes.iter().map(move |new| (old, new)));
        let Some((old, new)) = pairs.find(|(old, new)| {
            old.subscriber_length != new.subscriber_length && overlap(old.prefix, new.prefix)
        }) else {
            return Ok(());
        };
        let problem = format!(
            "has a `subscriber_length` of {} for {}, but the cluster has {} for {}, and no flow can change its shard",
            new.subscriber_length, new.prefix, old.subscriber_length, old.prefix
        );
        Err(error("ipv6.prefixes", problem, "keep the length, or first apply a file without that prefix"))
    }

    /// Whether a flow that no rule matches may open (RFC 6092, REC-7, REC-24 and REC-49).
    #[inline]
    pub fn wants(&self, side: Side, protocol: Protocol, [source, destination]: [SocketAddrV6; 2]) -> bool {
        let is_ike = self.pass_ipsec && protocol == Protocol::Udp && destination.port() == IKE_PORT;
        self.transparent || (side == Side::Inside || is_ike) && !is_local([*source.ip(), *destination.ip()])
    }

    /// Whether a protocol that has no flows passes, though it is not in `firewall.pass_protocols` (REC-21, REC-22 and REC-49).
    pub fn passes(&self, protocol: u8, addresses: [Ipv6Addr; 2]) -> bool {
        self.transparent || self.pass_ipsec && [ESP, AH].contains(&protocol) && !is_local(addresses)
    }
}

pub(super) fn presence(has_ipv6: bool) -> &'static str {
    if has_ipv6 { "present" } else { "absent" }
}

/// The layout of the records follows from whether there is IPv6, so no policy can change that.
pub(super) fn check_layout(file_has: bool, cluster_has: bool) -> Result<(), SettingsError> {
    let problem =
        || format!("is {} here, but {} in the cluster's policy", presence(file_has), presence(cluster_has));
    let remedy = "make the file agree, or create a new cluster under another `cluster.name`";
    if file_has == cluster_has { Ok(()) } else { Err(error("[ipv6]", problem(), remedy)) }
}

fn is_local(addresses: [Ipv6Addr; 2]) -> bool {
    addresses.iter().any(Ipv6Addr::is_unique_local)
}

pub(super) fn overlap(one: Ipv6Net, other: Ipv6Net) -> bool {
    one.contains(&other) || other.contains(&one)
}

fn check_prefix(
    index: usize,
    &Ipv6Prefix { prefix, subscriber_length }: &Ipv6Prefix,
) -> Result<(), SettingsError> {
    let (setting, longest) = (|key| format!("ipv6.prefixes[{index}].{key}"), SubscriberId::LONGEST_PREFIX);
    check::network(&setting("prefix"), prefix.into())?;
    if !FOR_SUBSCRIBERS.iter().any(|range| range.contains(&prefix)) || prefix.prefix_len() > longest {
        let [global, local] = FOR_SUBSCRIBERS;
        let remedy = format!("use a /{longest} or more, within {global} or {local}");
        return Err(error(&setting("prefix"), format!("is {prefix}"), remedy));
    }
    if !(prefix.prefix_len()..=longest).contains(&subscriber_length) {
        let remedy = format!(
            "give the length that each subscriber is delegated, from {} to {longest}",
            prefix.prefix_len()
        );
        return Err(error(&setting("subscriber_length"), format!("is {subscriber_length}"), remedy));
    }
    Ok(())
}
