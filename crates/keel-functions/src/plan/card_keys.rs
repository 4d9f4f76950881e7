//! The keys by which a card might tell a packet's shard, and a sample of addresses to try them on.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv6Addr};

use keel_packet::rss::{Abilities, Fields, Key, Lanes};
use keel_state::{ShardId, Side};

use super::lanes::{LANES, SHIFTS, SHORTEST_PREFIX, further_shifts};
use super::{Addresses, Plan};
use crate::{Ipv6Prefix, Realm};

/// Of each family: some dozens for each entry of a card's table.
const SAMPLED: u64 = 1 << 14;
/// No pool or layout has more than two to the power of this many neighbours in one shard.
const MOST_BLOCK_BITS: u32 = 16;
/// No card's table has more.
const MOST_TABLE_BITS: u32 = 9;

impl Plan {
    /// Keys that hash the address by which packets from `side` are steered, and nothing else. The first is that of the lanes.
    ///
    /// The others take some adjacent bits as they are. They suit a pool, also one from before there were lanes, and subscribers
    /// that are laid out on their addresses in sequence.
    pub fn card_keys(&self, side: Side, card: Abilities) -> Vec<Lanes> {
        let bits = card.table_bits.min(LANES.ilog2());
        let copying =
            |key, end: u32| SHIFTS.iter().fold(key, |key: Key, shift| key.copying(bits, end - shift));
        if let Some(ipv6) = &self.policy().ipv6 {
            // The part of a key that sees an IPv6 prefix would also see an IPv4 packet's other address.
            let lengths = ipv6.prefixes.iter().map(|it| it.subscriber_length.max(SHORTEST_PREFIX));
            let lengths = BTreeSet::from_iter(lengths.filter(|_| card.hashes_one_address));
            let for_length = |length: u8| {
                let key = copying(copying(Key::BLIND, 32), length.into());
                let key =
                    further_shifts(length).fold(key, |key, it| key.copying(bits, u32::from(length) - it));
                Lanes {
                    key,
                    fields: if side == Side::Inside { Fields::Source } else { Fields::Destination },
                    bits,
                }
            };
            return lengths.into_iter().map(for_length).collect();
        }
        let end = if side == Side::Inside { 32 } else { 64 };
        let adjacent = (0..=MOST_BLOCK_BITS).map(|shift| {
            let bits = card.table_bits.min(MOST_TABLE_BITS);
            Lanes { key: Key::BLIND.copying(bits, end - shift), fields: Fields::All, bits }
        });
        [Lanes { key: copying(Key::BLIND, end), fields: Fields::All, bits }]
            .into_iter()
            .chain(adjacent)
            .collect()
    }

    /// An even sample of the addresses by which packets from `side` are steered, each with its shard. Both families get as many.
    pub fn sample(&self, side: Side) -> Vec<(IpAddr, ShardId)> {
        let mut sample = Vec::new();
        match self.nat.as_ref().filter(|_| side == Side::Outside) {
            Some(nat) => {
                let all = self.sharding.ids().flat_map(|shard| self.addresses_of(shard));
                let in_use =
                    Addresses::union(all).without(&Addresses::union(self.policy().nat.released.clone()));
                let shard_of = |address| Some((IpAddr::V4(address), nat.shard_of(&self.sharding, address)?));
                sample.extend(spread(in_use.len(), SAMPLED).filter_map(|it| shard_of(in_use.get(it))));
            }
            None => {
                let of_realm = |id, prefixes: &[ipnet::Ipv4Net]| {
                    (Some(Realm::Numbered(id)), Addresses::union(prefixes.iter().map(|&it| it.into())))
                };
                let realms = self.policy().realms().iter().map(|it| of_realm(it.id, &it.prefixes));
                let mut networks = Vec::from_iter(realms);
                networks.push((None, Addresses::union(self.subscribers.to_vec())));
                let total = networks.iter().map(|(_, hosts)| hosts.len()).sum::<u64>().max(1);
                for (realm, hosts) in networks {
                    let shard_of = |host| Some((host, self.shard_of_inside(Realm::address_in(realm, host))?));
                    let chosen = spread(hosts.len(), (SAMPLED * hosts.len()).div_ceil(total));
                    sample.extend(chosen.filter_map(|it| shard_of(hosts.get(it).into())));
                }
            }
        }
        let prefixes = self.policy().ipv6.as_ref().map_or(&[][..], |ipv6| &ipv6.prefixes);
        for &Ipv6Prefix { prefix, .. } in prefixes {
            let subnets = spread(1 << (64 - prefix.prefix_len()), SAMPLED.div_ceil(prefixes.len() as u64));
            let hosts = subnets.map(|it| Ipv6Addr::from_bits(prefix.addr().to_bits() | u128::from(it) << 64));
            sample.extend(hosts.filter_map(|host| Some((host.into(), self.shard_of_ipv6(host)?))));
        }
        sample
    }
}

/// So many numbers below `limit`, which are spread evenly in their high bits and in their low ones.
fn spread(limit: u64, count: u64) -> impl Iterator<Item = u64> {
    let golden = |step: u64| u128::from(step.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    (0..if limit > 0 { count } else { 0 }).map(move |step| ((golden(step) * u128::from(limit)) >> 64) as u64)
}
