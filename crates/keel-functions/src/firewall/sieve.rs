//! Rules out nearly all of a short list of rules, eight at a time.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use wide::i32x8;

use super::Rule;
use crate::PortSet;

/// The longest list, whose rules each have a bit in one word.
pub(super) const MOST_RULES: usize = u64::BITS as usize;
const LANES: usize = 8;
/// Both addresses, and both ports.
const FIELDS: usize = 4;

#[derive(Debug)]
pub(super) struct Sieve {
    blocks: Vec<[Spans; FIELDS]>,
    /// A bit for each rule.
    all: u64,
}

/// For each of eight rules, a range that has all the values of one field which it allows. Both parts have their top bit
/// flipped, so that a comparison with signs does for one without.
#[derive(Debug)]
struct Spans {
    first: i32x8,
    width: i32x8,
}

impl Sieve {
    pub fn new(rules: &[Rule]) -> Self {
        assert!(rules.len() <= MOST_RULES, "so many rules need an index");
        let spans = |rules: &[Rule], field: usize| {
            let ends: [_; LANES] =
                std::array::from_fn(|at| rules.get(at).map_or([0; 2], |it| ends_of(it)[field]));
            Spans {
                first: i32x8::from_array(ends.map(|[first, _]| first as i32 ^ i32::MIN)),
                width: i32x8::from_array(ends.map(|[first, last]| (last - first) as i32 ^ i32::MIN)),
            }
        };
        Self {
            blocks: rules
                .chunks(LANES)
                .map(|rules| std::array::from_fn(|field| spans(rules, field)))
                .collect(),
            all: !u64::MAX.unbounded_shl(rules.len() as u32),
        }
    }

    /// The places of the rules that may match a packet with this source and destination, rising.
    #[inline(always)]
    pub fn candidates(&self, [source, destination]: [SocketAddr; 2]) -> impl Iterator<Item = usize> {
        let values =
            [top_of(source.ip()), top_of(destination.ip()), source.port().into(), destination.port().into()];
        let misses = |block: &[Spans; FIELDS]| {
            let miss = |field: usize| {
                (i32x8::splat(values[field] as i32) - block[field].first).simd_gt(block[field].width)
            };
            u64::from((miss(0) | miss(1) | miss(2) | miss(3)).to_bitmask())
        };
        let mut left =
            self.all & !self.blocks.iter().rev().fold(0, |all, block| all << LANES | misses(block));
        std::iter::from_fn(move || {
            let at = (left != 0).then(|| left.trailing_zeros() as usize)?;
            left &= left - 1;
            Some(at)
        })
    }
}

/// For each field, the least and the greatest value that a rule allows.
fn ends_of(rule: &Rule) -> [[u32; 2]; FIELDS] {
    let addresses = |prefix: IpNet| [prefix.network(), prefix.broadcast()].map(top_of);
    let ports =
        |set: &PortSet| Some([*set.ranges().first()?.start(), *set.ranges().last()?.end()].map(u32::from));
    [
        rule.source.map(addresses),
        rule.destination.map(addresses),
        rule.source_ports.as_ref().and_then(ports),
        rule.destination_ports.as_ref().and_then(ports),
    ]
    .map(|ends| ends.unwrap_or([0, u32::MAX]))
}

/// An address's first 32 bits.
#[inline(always)]
fn top_of(address: IpAddr) -> u32 {
    match address {
        IpAddr::V4(address) => address.to_bits(),
        IpAddr::V6(address) => (address.to_bits() >> 96) as u32,
    }
}
