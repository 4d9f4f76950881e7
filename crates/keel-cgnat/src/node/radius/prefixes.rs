//! The subscribers that a message is about. A delegated prefix may have up to 65,536, of which few have flows.
//!
//! The first few hundred each have a session's record. The rest share one, which has the name of the whole prefix.

use ipnet::IpNet;
use keel_functions::{Plan, Realm, SubscriberName};
use keel_state::ShardId;

pub(super) const WITH_OWN_RECORDS: usize = 256;
/// No message is about a shorter prefix.
const SHORTEST: u8 = 48;

/// Those that have a record for a report's address or prefix, each with the shard whose owner sees to it.
pub(super) fn with_records(plan: &Plan, reported: SubscriberName) -> Vec<(ShardId, SubscriberName)> {
    if !is_prefix(reported) {
        return Vec::from_iter(with_shard(plan, reported));
    }
    let own = parts(plan, reported).take(WITH_OWN_RECORDS).filter_map(|it| with_shard(plan, it));
    let shared = sharing(plan, reported).next().map(|(shard, _)| (shard, reported));
    own.chain(shared).collect()
}

/// Those that share the record with this name, each with its shard. There are none if it is one subscriber's.
pub(super) fn sharing(plan: &Plan, name: SubscriberName) -> impl Iterator<Item = (ShardId, SubscriberName)> {
    parts(plan, name).skip(WITH_OWN_RECORDS).filter_map(|it| with_shard(plan, it))
}

/// The other prefixes within and around one that has a shared record, which may have such a record too.
pub(super) fn overlapping(plan: &Plan, name: SubscriberName) -> Vec<SubscriberName> {
    let IpNet::V6(prefix) = name.network() else { return Vec::new() };
    let shared_below =
        plan.prefix_around(prefix.addr().into()).prefix_len().saturating_sub(WITH_OWN_RECORDS.ilog2() as u8);
    let around = std::iter::successors(prefix.supernet(), |it| it.supernet())
        .take_while(|it| it.prefix_len() >= SHORTEST);
    let within =
        (prefix.prefix_len() + 1..shared_below).flat_map(|it| prefix.subnets(it).into_iter().flatten());
    around.chain(within).map(|it| SubscriberName::of_prefix(it.addr(), it.prefix_len())).collect()
}

fn is_prefix(name: SubscriberName) -> bool {
    matches!(name.network(), IpNet::V6(prefix) if Realm::behind(prefix).is_none())
}

/// The subscribers that would lie wholly in a prefix.
pub(super) fn parts(plan: &Plan, name: SubscriberName) -> impl Iterator<Item = SubscriberName> + use<> {
    let length = plan.prefix_around(name.network().addr()).prefix_len();
    let subnets = match name.network() {
        IpNet::V6(prefix) if is_prefix(name) => prefix.subnets(length).ok(),
        _ => None,
    };
    subnets.into_iter().flatten().map(move |it| SubscriberName::of_prefix(it.addr(), length))
}

fn with_shard(plan: &Plan, subscriber: SubscriberName) -> Option<(ShardId, SubscriberName)> {
    Some((plan.shard_of_inside(subscriber.network().addr())?, subscriber))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_subscriber_of_a_prefix_has_exactly_one_record() {
        let settings = "subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['198.18.0.0/24']
            ipv6.icmp_source = '2001:db9::1'
            ipv6.prefixes = [{ prefix = '2001:db8::/32', subscriber_length = 64 }]";
        let plan = Plan::new(toml::from_str(settings).unwrap(), 4).unwrap();
        for (length, records) in [(64, 1), (56, 256), (55, 257), (48, 257)] {
            let found =
                with_records(&plan, SubscriberName::of_prefix("2001:db8:1::".parse().unwrap(), length));
            let own = found.iter().copied().filter(|(_, it)| it.network().prefix_len() == 64);
            let all = Vec::from_iter(own.chain(found.iter().flat_map(|&(_, it)| sharing(&plan, it))));
            let counts = (found.len(), all.len(), BTreeSet::from_iter(&all).len());
            assert_eq!(counts, (records, 1 << (64 - length), 1 << (64 - length)));
        }
    }
}
