//! A set of addresses, numbered from 0 in rising order.

use std::fmt;
use std::net::Ipv4Addr;

use crate::AddressRange;

/// The same addresses get the same numbers, however they were written.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Addresses {
    /// Ranges that do not touch, in order, each with the number of its first address.
    runs: Vec<(AddressRange, u64)>,
    len: u64,
}

impl Addresses {
    /// Fails with two ranges that overlap.
    pub fn new(ranges: impl IntoIterator<Item = AddressRange>) -> Result<Self, [AddressRange; 2]> {
        let mut ranges: Vec<_> = ranges.into_iter().collect();
        ranges.sort();
        if let Some(&pair) = ranges.array_windows().find(|[a, b]| a.overlaps(b)) {
            return Err(pair);
        }
        Ok(Self::union(ranges))
    }

    /// The same for ranges that may overlap.
    pub fn union(ranges: impl IntoIterator<Item = AddressRange>) -> Self {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort();
        ranges.dedup_by(|next, run| {
            let touches = next.first().to_bits() <= run.last().to_bits().saturating_add(1);
            if touches {
                *run = AddressRange::new(run.first(), run.last().max(next.last())).expect("it only grows");
            }
            touches
        });
        let mut addresses = Self::default();
        for run in ranges {
            addresses.runs.push((run, addresses.len));
            addresses.len += run.len();
        }
        addresses
    }

    /// The same for a list.
    pub fn of(ranges: &[AddressRange]) -> Self {
        Self::union(ranges.iter().copied())
    }

    /// Those that are not among `others`.
    pub fn without(&self, others: &Self) -> Self {
        let mut left = Vec::new();
        for range in self.ranges() {
            let holes = others.runs_from(range.first()).take_while(|hole| hole.overlaps(range));
            let mut from = Some(range.first().to_bits());
            let piece = |from: Option<u32>, to: Option<u32>| AddressRange::new(from?.into(), to?.into());
            for hole in holes {
                left.extend(piece(from, hole.first().to_bits().checked_sub(1)));
                from = hole.last().to_bits().checked_add(1);
            }
            left.extend(piece(from, Some(range.last().to_bits())));
        }
        Self::union(left)
    }

    /// Those that are among `others` too.
    pub fn within(&self, others: &Self) -> Self {
        self.without(&self.without(others))
    }

    /// The same for one range, in a time that does not grow with the rest.
    pub fn among(&self, range: AddressRange) -> impl Iterator<Item = AddressRange> {
        (self.runs_from(range.first())).map_while(move |run| {
            AddressRange::new(run.first().max(range.first()), run.last().min(range.last()))
        })
    }

    /// The runs that end at `address` or later.
    fn runs_from(&self, address: Ipv4Addr) -> impl Iterator<Item = &AddressRange> {
        self.runs[self.runs.partition_point(|(run, _)| run.last() < address)..].iter().map(|(run, _)| run)
    }

    pub fn iter(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.ranges().flat_map(AddressRange::addresses)
    }

    pub fn to_vec(&self) -> Vec<AddressRange> {
        self.ranges().copied().collect()
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn ranges(&self) -> impl Iterator<Item = &AddressRange> {
        self.runs.iter().map(|(range, _)| range)
    }

    #[inline(always)]
    pub fn contains(&self, address: Ipv4Addr) -> bool {
        self.number_of(address).is_some()
    }

    pub fn covers(&self, range: &AddressRange) -> bool {
        self.runs_from(range.first())
            .next()
            .is_some_and(|run| run.contains(range.first()) && run.contains(range.last()))
    }

    #[inline(always)]
    pub fn number_of(&self, address: Ipv4Addr) -> Option<u64> {
        let bits = address.to_bits();
        if let [(only, _)] = &self.runs[..] {
            return Some(bits.wrapping_sub(only.first().to_bits()).into())
                .filter(|&number| number < self.len);
        }
        self.search(bits).map(|(_, number)| number)
    }

    /// Which of the [ranges](Self::ranges) has an address.
    #[inline(always)]
    pub fn run_of(&self, address: Ipv4Addr) -> Option<usize> {
        if let [(only, _)] = &self.runs[..] {
            return (u64::from(address.to_bits().wrapping_sub(only.first().to_bits())) < self.len)
                .then_some(0);
        }
        self.search(address.to_bits()).map(|(run, _)| run)
    }

    /// The run and the number.
    #[inline(never)]
    fn search(&self, bits: u32) -> Option<(usize, u64)> {
        let at = self.runs.partition_point(|(run, _)| run.last().to_bits() < bits);
        let (run, base) = self.runs.get(at)?;
        Some((at, base + u64::from(bits.checked_sub(run.first().to_bits())?)))
    }

    /// The address with a number below [`len`](Self::len).
    #[inline(always)]
    pub fn get(&self, number: u64) -> Ipv4Addr {
        if let [(only, _)] = &self.runs[..] {
            return Ipv4Addr::from_bits(only.first().to_bits() + number as u32);
        }
        let (run, base) = self.runs[self.runs.partition_point(|&(_, base)| base <= number) - 1];
        Ipv4Addr::from_bits(run.first().to_bits() + (number - base) as u32)
    }
}

impl fmt::Display for Addresses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.ranges().map(ToString::to_string).collect::<Vec<_>>().join(", "))
    }
}
