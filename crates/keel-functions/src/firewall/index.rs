//! Finds the first rule that matches without trying each, so that a long block list does not make a flood dear.
//!
//! This is the bit-vector scheme of Lakshman and Stiliadis (1998). The rules cut each field's values into intervals, and each
//! interval has a bit for every rule that holds there. The first bit that all of a packet's fields have in common is the match.
//! Its memory grows with the square of the number of rules, so they are indexed in groups. Similar rules are grouped together,
//! and a summary of the same kind, with a bit for each group, spares most packets every group (Baboescu and Varghese, 2001).

use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;

use ipnet::IpNet;
use keel_packet::Protocol;

use super::ladder::Ladder;
use super::{Direction, MOST_RULES, Rule};
use crate::PortSet;

const GROUP: usize = 1024;
/// The rules of a group all have the same of four conditions, so 16 groups may be short.
const MOST_GROUPS: usize = MOST_RULES / GROUP + 16;
const WORD: usize = u64::BITS as usize;
const ANY: RangeInclusive<u128> = 0..=u128::MAX;
/// The direction with the families, the protocol, and both addresses and ports.
const FIELDS: usize = 6;

/// One field of some rules, or of some groups. A set of those takes `WORDS`.
struct Field<const WORDS: usize> {
    /// The first value of each interval, rising from 0.
    starts: Vec<u128>,
    /// Those of them that have 32 bits, as all values but IPv6's addresses do.
    short_starts: Ladder,
    holding: Vec<[u64; WORDS]>,
}

impl<const WORDS: usize> Field<WORDS> {
    /// From the values that each rule allows, as ranges that do not overlap.
    fn new<'a>(allowed: impl Iterator<Item = &'a Vec<RangeInclusive<u128>>>) -> Self {
        let mut changes = BTreeMap::from([(0, Vec::new())]);
        let edges = |values: &RangeInclusive<u128>| [Some(*values.start()), values.end().checked_add(1)];
        for (rule, ranges) in allowed.enumerate() {
            for edge in ranges.iter().flat_map(edges).flatten() {
                changes.entry(edge).or_default().push(rule);
            }
        }
        let mut holding = [0; WORDS];
        let after = |changed: &Vec<usize>| {
            changed.iter().for_each(|rule| holding[rule / WORD] ^= 1 << (rule % WORD));
            holding
        };
        let short_starts = Ladder::new(changes.keys().map_while(|&start| start.try_into().ok()));
        Self {
            starts: changes.keys().copied().collect(),
            short_starts,
            holding: changes.values().map(after).collect(),
        }
    }

    #[inline(always)]
    fn holding_at(&self, value: u128) -> &[u64; WORDS] {
        &self.holding[match u32::try_from(value) {
            Ok(value) => self.short_starts.find(value),
            Err(_) => self.starts[1..].partition_point(|&start| start <= value),
        }]
    }

    /// The values that any rule allows.
    fn allowed(&self) -> Vec<RangeInclusive<u128>> {
        let lasts = self.starts[1..].iter().map(|next| next - 1).chain([u128::MAX]);
        let intervals = self.starts.iter().zip(lasts).zip(&self.holding);
        intervals
            .filter(|(_, holding)| **holding != [0; WORDS])
            .map(|((&first, last), _)| first..=last)
            .collect()
    }
}

struct Fields<const WORDS: usize>([Field<WORDS>; FIELDS]);

impl<const WORDS: usize> Fields<WORDS> {
    fn new(allowed: impl Iterator<Item = [Vec<RangeInclusive<u128>>; FIELDS]>) -> Self {
        let allowed = Vec::from_iter(allowed);
        Self(std::array::from_fn(|field| Field::new(allowed.iter().map(|fields| &fields[field]))))
    }

    /// The numbers of those that allow all the `values`, rising.
    #[inline(always)]
    fn matching(&self, values: &[u128; FIELDS]) -> impl Iterator<Item = usize> {
        let mut matching = [u64::MAX; WORDS];
        // One by one, so that the compiler knows which values are short.
        let ([a, b, c, d, e, f], &[u, v, w, x, y, z]) = (&self.0, values);
        for holding in [
            a.holding_at(u),
            b.holding_at(v),
            c.holding_at(w),
            d.holding_at(x),
            e.holding_at(y),
            f.holding_at(z),
        ] {
            matching.iter_mut().zip(holding).for_each(|(all, these)| *all &= these);
        }
        std::iter::from_fn(move || {
            let word = matching.iter().position(|&bits| bits != 0)?;
            let bit = matching[word].trailing_zeros() as usize;
            matching[word] ^= 1 << bit;
            Some(word * WORD + bit)
        })
    }
}

struct Group {
    /// Where each of its rules is among all, rising.
    places: Vec<usize>,
    fields: Fields<{ GROUP / WORD }>,
}

pub(super) struct Index {
    groups: Vec<Group>,
    summary: Fields<{ MOST_GROUPS.div_ceil(WORD) }>,
}

impl Index {
    pub fn new(rules: &[Rule]) -> Self {
        let shape = |&at: &usize| {
            let Rule { source, destination, source_ports, destination_ports, .. } = &rules[at];
            let narrows = |prefix: &Option<IpNet>| prefix.is_some_and(|it| it.prefix_len() > 0);
            [narrows(source), narrows(destination), source_ports.is_some(), destination_ports.is_some()]
        };
        let mut places = Vec::from_iter(0..rules.len());
        places.sort_by_cached_key(|at| (shape(at), rules[*at].destination, rules[*at].source));
        let group = |places: &mut [usize]| {
            places.sort_unstable();
            Group {
                fields: Fields::new(places.iter().map(|&at| allowed_by(&rules[at]))),
                places: places.into(),
            }
        };
        let alike = places.chunk_by_mut(|one, next| shape(one) == shape(next));
        let groups = Vec::from_iter(alike.flat_map(|places| places.chunks_mut(GROUP)).map(group));
        Self {
            summary: Fields::new(groups.iter().map(|it| it.fields.0.each_ref().map(Field::allowed))),
            groups,
        }
    }

    #[inline(always)]
    pub fn first_match(
        &self,
        direction: Direction,
        protocol: Protocol,
        ends: [SocketAddr; 2],
    ) -> Option<usize> {
        let [source, destination] = ends.map(|end| bits(end.ip()));
        // A protocol without ports gets a value that no range of them contains.
        let [source_port, destination_port] =
            ends.map(|end| if protocol.has_ports() { end.port().into() } else { 1 << u16::BITS });
        let values = [
            kind(direction, ends.map(|end| end.is_ipv6())),
            protocol as u128,
            source,
            destination,
            source_port,
            destination_port,
        ];
        let groups = self.summary.matching(&values).map(|group| &self.groups[group]);
        groups.filter_map(|group| Some(group.places[group.fields.matching(&values).next()?])).min()
    }
}

impl fmt::Debug for Index {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Index").finish_non_exhaustive()
    }
}

fn kind(direction: Direction, [from_ipv6, to_ipv6]: [bool; 2]) -> u128 {
    4 * direction as u128 + 2 * u128::from(from_ipv6) + u128::from(to_ipv6)
}

fn bits(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

fn allowed_by(rule: &Rule) -> [Vec<RangeInclusive<u128>>; FIELDS] {
    let only = |value: u128| vec![value..=value];
    let addresses = |prefix: IpNet| vec![bits(prefix.network())..=bits(prefix.broadcast())];
    let ports =
        |set: &PortSet| set.ranges().iter().map(|it| (*it.start()).into()..=(*it.end()).into()).collect();
    let directions = rule.direction.map_or(vec![Direction::Out, Direction::In], |direction| vec![direction]);
    let allows = |prefix: Option<IpNet>, is_ipv6| prefix.is_none_or(|it| it.addr().is_ipv6() == is_ipv6);
    let families = [[false, false], [false, true], [true, false], [true, true]].into_iter();
    let families = families.filter(|&[from, to]| allows(rule.source, from) && allows(rule.destination, to));
    let kinds = directions.iter().flat_map(|&direction| families.clone().map(move |it| kind(direction, it)));
    let conditions = [
        Some(kinds.flat_map(only).collect()),
        rule.protocol.map(|protocol| only(protocol as u128)),
        rule.source.map(addresses),
        rule.destination.map(addresses),
        rule.source_ports.as_ref().map(ports),
        rule.destination_ports.as_ref().map(ports),
    ];
    conditions.map(|values| values.unwrap_or_else(|| vec![ANY]))
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, Ipv6Addr};

    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::firewall::{Action, sieve};

    const DIRECTIONS: [Direction; 2] = [Direction::Out, Direction::In];
    const PROTOCOLS: [Protocol; 3] = [Protocol::Tcp, Protocol::Udp, Protocol::Icmp];

    /// Near the least value or the greatest, so that packets often fall on the edges of rules.
    fn end(random: &mut StdRng, is_ipv6: bool) -> SocketAddr {
        let [address, port] = [(); 2].map(|()| random.random_range(-12..12_i32));
        match is_ipv6 {
            true => (Ipv6Addr::from_bits(address as u128), port as u16).into(),
            false => (Ipv4Addr::from_bits(address as u32), port as u16).into(),
        }
    }

    fn rule(random: &mut StdRng) -> Rule {
        let is_ipv6 = random.random();
        let [source, destination] = [(); 2].map(|()| {
            let prefix = IpNet::new_assert(
                end(random, is_ipv6).ip(),
                if is_ipv6 { 128 } else { 32 } - random.random_range(0..=3),
            )
            .trunc();
            random.random_bool(0.97).then_some(prefix)
        });
        let [source_ports, destination_ports] = [(); 2].map(|()| {
            let first = end(random, is_ipv6).port();
            let last = first.saturating_add(random.random_range(0..4));
            let ports = format!("{first}-{last},{}", end(random, is_ipv6).port());
            random.random_bool(0.8).then(|| ports.parse().unwrap())
        });
        let direction = DIRECTIONS.choose(random).copied().filter(|_| random.random());
        let protocol = PROTOCOLS.choose(random).copied().filter(|_| random.random());
        Rule {
            action: Action::Drop,
            direction,
            protocol,
            source,
            destination,
            source_ports,
            destination_ports,
        }
    }

    #[test]
    fn it_finds_what_trying_each_rule_would() {
        let random = &mut StdRng::seed_from_u64(1);
        let rules: Vec<_> = (0..2 * GROUP + 100).map(|_| rule(random)).collect();
        let (index, mut groups) = (Index::new(&rules), std::collections::BTreeSet::new());
        for _ in 0..20_000 {
            let (direction, protocol) =
                (*DIRECTIONS.choose(random).unwrap(), *PROTOCOLS.choose(random).unwrap());
            let is_ipv6 = random.random();
            let ends = [end(random, is_ipv6), end(random, is_ipv6)];
            let first = rules.iter().position(|rule| rule.matches(direction, protocol, ends));
            assert_eq!(
                index.first_match(direction, protocol, ends),
                first,
                "{direction:?} {protocol} {ends:?}"
            );
            groups.insert(first.map(|at| at / GROUP));
        }
        assert_eq!(Vec::from_iter(groups), [None, Some(0), Some(1), Some(2)]);
    }

    #[test]
    fn a_sieve_lets_through_every_rule_that_matches_and_few_others() {
        let (random, mut matches, mut candidates) = (&mut StdRng::seed_from_u64(3), 0, 0);
        for len in 0..=sieve::MOST_RULES {
            let rules = Vec::from_iter((0..len).map(|_| rule(random)));
            let sieve = sieve::Sieve::new(&rules);
            for _ in 0..500 {
                let (is_ipv6, protocol) = (random.random(), *PROTOCOLS.choose(random).unwrap());
                let ends = [end(random, is_ipv6), end(random, is_ipv6)];
                let is_match = |&at: &usize| rules[at].matches(Direction::Out, protocol, ends);
                let found = Vec::from_iter(sieve.candidates(ends).filter(is_match));
                assert_eq!(found, Vec::from_iter((0..len).filter(is_match)), "{protocol} {ends:?}");
                (matches, candidates) = (matches + found.len(), candidates + sieve.candidates(ends).count());
            }
        }
        assert!(matches > 100 && candidates < 100_000, "of a million, {matches} match and {candidates} may");
    }

    #[test]
    fn the_two_ends_may_be_of_different_families() {
        let random = &mut StdRng::seed_from_u64(2);
        let rules = Vec::from_iter((0..GROUP).map(|_| Rule { source: rule(random).source, ..rule(random) }));
        let index = Index::new(&rules);
        for _ in 0..5000 {
            let ends = [random.random(), random.random()].map(|is_ipv6| end(random, is_ipv6));
            let first = rules.iter().position(|rule| rule.matches(Direction::Out, Protocol::Udp, ends));
            assert_eq!(index.first_match(Direction::Out, Protocol::Udp, ends), first, "{ends:?}");
        }
    }
}
