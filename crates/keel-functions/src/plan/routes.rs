//! What the outside routers must send to the cluster.
//!
//! A router may import only the very prefixes that it has been told of. So they are announced as the operator wrote them, and one that
//! has been announced stays so, however its addresses are listed later, until they are no longer all the cluster's, or no
//! flow needs it.

use std::collections::BTreeSet;

use ipnet::{IpNet, Ipv4Net, Ipv4Subnets};

use super::{Addresses, Plan};
use crate::{AddressRange, Flow, Layout, Policy};

/// Routers limit a neighbour's prefixes, and a class may list every customer. So beyond this many, subscribers that are not translated
/// are announced by the entries of `subscribers.prefixes` around them. As many again may have left their class.
const MOST_ROUTES_OF_MEMBERS: usize = 32;

impl Plan {
    /// The pools, the subscribers that are not translated, and whatever open flows may still use of earlier ones.
    pub fn outside_routes(&self) -> Vec<IpNet> {
        Served::by(self.policy(), self.nat.is_some())
            .routes(self.policy().former_routes.as_deref())
            .into_iter()
            .collect()
    }

    /// The routes that stay only for the open flows of subscribers who were not translated, and now all are.
    pub fn routes_of_former_members(&self) -> Vec<Ipv4Net> {
        let served = Served::by(self.policy(), self.nat.is_some());
        let former = self.policy().former_routes.iter().flatten().filter_map(|it| served.of_members(it));
        former.filter(|&it| served.untranslated.among(it.into()).next().is_none()).collect()
    }

    /// Whether a flow has its subscriber's own address, though it would be translated if it opened now.
    pub fn is_left_untranslated(&self, flow: &Flow<impl Layout>) -> bool {
        !flow.is_translated()
            && self.translation_between(flow.protocol(), flow.inside(), flow.remote()).is_some()
    }
}

impl Policy {
    /// The same without some [routes of former members](Plan::routes_of_former_members), in which no flow is
    /// [left untranslated](Plan::is_left_untranslated) under this version.
    pub fn without_routes(mut self, unused: &[Ipv4Net]) -> Self {
        if let Some(former) = self.former_routes.as_mut().filter(|_| !unused.is_empty()) {
            former.retain(|route| !matches!(route, IpNet::V4(it) if unused.contains(it)));
            self.keep_routes_of(&[&self.clone()], true);
        }
        self
    }

    /// Goes on announcing the routes of these `others`, as far as it has their addresses.
    pub(super) fn keep_routes_of(&mut self, others: &[&Self], has_nat: bool) {
        let served = Served::by(self, has_nat);
        let theirs = others.iter().flat_map(|it| Served::by(it, has_nat).routes(it.former_routes.as_deref()));
        let kept = BTreeSet::from_iter(theirs.filter(|route| served.needs(route)));
        let listed = served.routes(Some(&[]));
        let mut former = &kept - &listed;
        let left = former.iter().filter_map(|it| served.of_members(it));
        let surplus =
            Vec::from_iter(left.filter(|it| !served.entries.contains(it)).skip(MOST_ROUTES_OF_MEMBERS));
        surplus.iter().for_each(|&it| _ = former.remove(&it.into()));
        former.extend(served.entries_around(&surplus).filter(|it| !listed.contains(it)));
        let former = Vec::from_iter(former);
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
    /// With NAT, `subscribers.prefixes` as they were written.
    entries: Vec<Ipv4Net>,
    /// The prefixes of its classes with `translate = false`.
    untranslated: Addresses,
}

impl Served {
    fn by(policy: &Policy, has_nat: bool) -> Self {
        let subscribers = IpNet::aggregate(&policy.subscriber_prefixes());
        let public = policy.subscriber_prefixes().into_iter().filter(|it| !has_nat || it.addr().is_ipv6());
        if !has_nat {
            return Self { written: public.collect(), subscribers, ..Self::default() };
        }
        let (nat, classes) = (&policy.nat, policy.subscribers.classes.iter());
        let untranslated = classes
            .filter(|it| it.translate == Some(false) && it.prefixes != it.except)
            .flat_map(|it| &it.prefixes);
        let untranslated = Vec::from_iter(untranslated.filter_map(ipv4));
        let mut pools = nat.listed_pool();
        pools.extend(nat.pools.iter().flat_map(|pool| &pool.addresses));
        let draining = nat.draining();
        let mut served = Self {
            written: public.chain(prefixes(&pools)).collect(),
            founding: prefixes(&nat.founding_pool).collect(),
            fewest: prefixes(&nat.known().without(&Addresses::of(&nat.released)).to_vec()).collect(),
            external: Addresses::union(pools.into_iter().chain(draining.to_vec())),
            draining,
            subscribers,
            entries: policy.subscribers.prefixes.clone(),
            untranslated: Addresses::union(untranslated.iter().map(|&it| it.into())),
        };
        served.written.extend(match untranslated.len() {
            ..=MOST_ROUTES_OF_MEMBERS => Vec::from_iter(untranslated.into_iter().map(IpNet::V4)),
            _ => served.entries_around(&untranslated).collect(),
        });
        served
    }

    fn entries_around(&self, members: &[Ipv4Net]) -> impl Iterator<Item = IpNet> {
        let members = Addresses::union(members.iter().map(|&it| it.into()));
        self.entries.iter().filter(move |&&it| members.among(it.into()).next().is_some()).map(|&it| it.into())
    }

    /// The route, if it leads to subscribers of the NAT.
    fn of_members(&self, route: &IpNet) -> Option<Ipv4Net> {
        ipv4(route).filter(|it| self.entries.iter().any(|entry| entry.contains(it) || it.contains(entry)))
    }

    /// Whether a route leads only to these addresses, or to any that is draining, which no other route may do.
    fn needs(&self, route: &IpNet) -> bool {
        ipv4(route)
            .map(AddressRange::from)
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

fn ipv4(route: &IpNet) -> Option<Ipv4Net> {
    match *route {
        IpNet::V4(prefix) => Some(prefix),
        IpNet::V6(_) => None,
    }
}
