//! What an owner tells a shard's copies of the [cuts](Cut) that have ended, since the next owner may not have seen them (rule 9).
//!
//! The notes have room for a few prefixes. Beyond that, those of one kind count as the least prefix that has them all, and as having
//! ended with the last. So a new owner can only keep more records than the old one would have, and for longer.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use arrayvec::ArrayVec;
use ipnet::IpNet;
use zerocopy::{Immutable, IntoBytes, KnownLayout, TryFromBytes};

use crate::decode::Malformed;
use crate::{Cut, SHORTEST_OUTAGE, ShardId, ShardTime, Side};

/// One of each kind.
const MOST: usize = 7;

#[derive(Clone, Copy, PartialEq, TryFromBytes, IntoBytes, Immutable)]
#[repr(u8)]
enum Kind {
    InsideIpv4,
    InsideIpv6,
    OutsideIpv4,
    OutsideIpv6,
    Shards,
    Partition,
    Suspected,
}

/// The end of a cut that hit one prefix of addresses, or of shards' numbers.
#[derive(Clone, Copy, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
struct Ended {
    kind: Kind,
    len: u8,
    /// The prefix, from the highest bit on. Only `len` bits count.
    bits: u64,
    at: ShardTime,
}

impl Ended {
    /// The least that stands for both, which are of one kind.
    fn with(self, other: Self) -> Self {
        let len = self.len.min(other.len).min((self.bits ^ other.bits).leading_zeros() as u8);
        Self { len, at: if { other.at }.millis_since(self.at) > 0 { other.at } else { self.at }, ..self }
    }

    /// Nodes see the end of one cut at slightly different times. But a partition's sides each miss other shards, whose numbers are mixed.
    fn stands_for(self, other: Self) -> bool {
        let apart_ms = ShardTime::millis_since(other.at, self.at).unsigned_abs();
        self.kind == other.kind
            && self.kind != Kind::Shards
            && self.with(other).len == self.len
            && apart_ms < SHORTEST_OUTAGE.as_millis() as u32
    }

    fn cut(self) -> Cut {
        let routes = |side, address: IpAddr, longest: u8| {
            Cut::Routes(
                side,
                [IpNet::new_assert(address, self.len.min(longest)).trunc()].into_iter().collect(),
            )
        };
        let ipv4 = Ipv4Addr::from_bits((self.bits >> 32) as u32).into();
        let ipv6 = Ipv6Addr::from_bits(u128::from(self.bits) << 64).into();
        let (shard, others) = ((self.bits >> 48) as u16, u16::MAX.unbounded_shr(self.len.into()));
        match self.kind {
            Kind::InsideIpv4 => routes(Side::Inside, ipv4, 32),
            Kind::InsideIpv6 => routes(Side::Inside, ipv6, 64),
            Kind::OutsideIpv4 => routes(Side::Outside, ipv4, 32),
            Kind::OutsideIpv6 => routes(Side::Outside, ipv6, 64),
            Kind::Shards => Cut::Shards((shard & !others..=shard | others).map(ShardId).collect()),
            Kind::Partition => Cut::Partition,
            Kind::Suspected => Cut::Suspected,
        }
    }
}

/// Cuts that have ended, in a bounded space.
#[derive(Clone, Default)]
pub(crate) struct EndedCuts(ArrayVec<Ended, { MOST + 1 }>);

impl EndedCuts {
    /// Takes in one that ended `at` this time.
    pub fn add(&mut self, cut: &Cut, at: ShardTime) {
        let mut add = |kind, bits, len| self.insert(Ended { kind, len, bits, at });
        match cut {
            Cut::Routes(side, prefixes) => {
                let [ipv4, ipv6] = match side {
                    Side::Inside => [Kind::InsideIpv4, Kind::InsideIpv6],
                    Side::Outside => [Kind::OutsideIpv4, Kind::OutsideIpv6],
                };
                let all = prefixes.as_slice();
                let families = all.split_at(all.partition_point(|it| it.addr().is_ipv4()));
                let leading = |prefix: &IpNet| match prefix.network() {
                    IpAddr::V4(it) => (u64::from(it.to_bits()) << 32, prefix.prefix_len()),
                    IpAddr::V6(it) => ((it.to_bits() >> 64) as u64, prefix.prefix_len().min(64)),
                };
                for (kind, prefixes) in [(ipv4, families.0), (ipv6, families.1)] {
                    in_few_prefixes(prefixes, leading).for_each(|(bits, len)| add(kind, bits, len));
                }
            }
            Cut::Shards(shards) => in_few_prefixes(shards, |it| (u64::from(it.0) << 48, 16))
                .for_each(|(bits, len)| add(Kind::Shards, bits, len)),
            Cut::Partition => add(Kind::Partition, 0, 0),
            Cut::Suspected => add(Kind::Suspected, 0, 0),
        }
    }

    fn insert(&mut self, new: Ended) {
        self.0.push(new);
        if self.0.is_full() {
            let pairs = (0..self.0.len()).flat_map(|high| (0..high).map(move |low| (low, high)));
            let alike = pairs.filter(|&(low, high)| self.0[low].kind == self.0[high].kind);
            let closest = alike.max_by_key(|&(low, high)| self.0[low].with(self.0[high]).len);
            let (low, high) = closest.expect("there are more than kinds");
            let other = self.0.swap_remove(high);
            self.0[low] = self.0[low].with(other);
        }
    }

    /// Those that are not among the `known`, each with its end.
    pub fn beyond(&self, known: &Self) -> impl Iterator<Item = (Cut, ShardTime)> {
        let news = self.0.iter().filter(|&&it| !known.0.iter().any(|known| known.stands_for(it)));
        news.map(|it| (it.cut(), it.at))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    /// The inverse of [`as_bytes`](Self::as_bytes).
    pub fn read(bytes: &[u8]) -> Result<Self, Malformed> {
        let all = <[Ended]>::try_ref_from_bytes(bytes).ok().filter(|all| all.len() <= MOST);
        Ok(Self(all.ok_or(Malformed)?.iter().copied().collect()))
    }
}

/// At most [`MOST`] prefixes that have all the `sorted` ones, however many those are.
fn in_few_prefixes<T>(sorted: &[T], prefix: impl Fn(&T) -> (u64, u8)) -> impl Iterator<Item = (u64, u8)> {
    sorted.chunks(sorted.len().div_ceil(MOST).max(1)).map(move |run| {
        let [(first, first_len), (last, last_len)] = [&run[0], &run[run.len() - 1]].map(&prefix);
        (first, first_len.min(last_len).min((first ^ last).leading_zeros() as u8))
    })
}
