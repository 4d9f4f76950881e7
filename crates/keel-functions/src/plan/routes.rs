//! What the outside routers must send to the cluster.
//!
//! A router may import only the very prefixes that it has been told of. So they are announced as the operator wrote them, and one that
//! has been announced stays so, however its addresses are listed later, until they are no longer all the cluster's.

use std::collections::BTreeSet;

use ipnet::{IpNet, Ipv4Subnets};

use super::{Addresses, Plan};
use crate::{AddressRange, Policy};

impl Plan {
    /// The pools, the subscribers that are not translated, and whatever open flows may still use of earlier ones.
    pub fn outside_routes(&self) -> Vec<IpNet> {
        Served::by(self.policy(), self.nat.is_some())
            .routes(self.policy().former_routes.as_deref())
            .into_iter()
            .collect()
    }
}

impl Policy {
    /// Goes on announcing the routes of these `others`, as far as it has their addresses.
    pub(super) fn keep_routes_of(&mut self, others: &[&Self], has_nat: bool) {
        let served = Served::by(self, has_nat);
        let theirs = others.iter().flat_map(|it| Served::by(it, has_nat).routes(it.former_routes.as_deref()));
        let kept = BTreeSet::from_iter(theirs.filter(|route| served.needs(route)));
        let former = Vec::from_iter(kept.difference(&served.routes(Some(&[]))).copied());
        // The fewest prefixes change as draining addresses are released.
        let is_implied = served.draining.len() == 0 && served.routes(Some(&former)) == served.routes(None);
        self.former_routes = (!is_implied).then_some(former);
    }
}

/// The addresses that one policy takes packets for.
#[derive(Default)]
struct Served {
    written: BTreeSet<IpNet>,
    /// The pool as it was first written, which a policy of any format has.
    founding: Vec<IpNet>,
    /// For the addresses that have a shard and are not released. The release of format 16 announces these.
    fewest: Vec<IpNet>,
    /// Those of the pools, and those that are draining.
    external: Addresses,
    draining: Addresses,
    /// As few as can be. A flow stays untranslated when its subscriber changes class.
    subscribers: Vec<IpNet>,
}

impl Served {
    fn by(policy: &Policy, has_nat: bool) -> Self {
        let subscribers = IpNet::aggregate(&policy.subscriber_prefixes());
        let public = policy.subscriber_prefixes().into_iter().filter(|it| !has_nat || it.addr().is_ipv6());
        if !has_nat {
            return Self { written: public.collect(), subscribers, ..Self::default() };
        }
        let (nat, classes) = (&policy.nat, policy.subscribers.classes.iter());
        let untranslated = classes.filter(|it| it.translate == Some(false)).flat_map(|it| &it.prefixes);
        let untranslated = untranslated.copied().filter(|it| it.addr().is_ipv4());
        let mut pools = nat.listed_pool();
        pools.extend(nat.pools.iter().flat_map(|pool| &pool.addresses));
        let draining = nat.draining();
        Self {
            written: public.chain(untranslated).chain(prefixes(&pools)).collect(),
            founding: prefixes(&nat.founding_pool).collect(),
            fewest: prefixes(&nat.known().without(&Addresses::of(&nat.released)).to_vec()).collect(),
            external: Addresses::union(pools.into_iter().chain(draining.to_vec())),
            draining,
            subscribers,
        }
    }

    /// Whether a route leads only to these addresses, or to any that is draining, which no other route may do.
    fn needs(&self, route: &IpNet) -> bool {
        range_of(route)
            .is_some_and(|it| self.external.covers(&it) || self.draining.among(it).next().is_some())
            || self.subscribers.iter().any(|it| it.contains(route))
    }

    fn routes(&self, former: Option<&[IpNet]>) -> BTreeSet<IpNet> {
        // What was excluded at the founding has cut that pool into pieces which nobody wrote.
        let is_piece = |route: &IpNet| {
            std::iter::successors(Some(*route), IpNet::supernet).any(|it| self.written.contains(&it))
        };
        let earlier = self.founding.iter().filter(|it| !is_piece(it)).chain(former.unwrap_or(&self.fewest));
        earlier.filter(|route| self.needs(route)).chain(&self.written).copied().collect()
    }
}

fn prefixes(ranges: &[AddressRange]) -> impl Iterator<Item = IpNet> {
    ranges.iter().flat_map(|range| Ipv4Subnets::new(range.first(), range.last(), 0)).map(IpNet::V4)
}

fn range_of(route: &IpNet) -> Option<AddressRange> {
    match *route {
        IpNet::V4(prefix) => Some(prefix.into()),
        IpNet::V6(_) => None,
    }
}
