//! Runs of addresses, as an operator writes them.

use std::fmt;
use std::net::Ipv4Addr;
use std::str::FromStr;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

/// One or more consecutive addresses: `198.18.0.0/24`, `198.18.0.1-198.18.0.9` or `198.18.0.1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct AddressRange {
    first: Ipv4Addr,
    last: Ipv4Addr,
}

impl AddressRange {
    /// `None` if `last` comes before `first`.
    pub fn new(first: Ipv4Addr, last: Ipv4Addr) -> Option<Self> {
        (first <= last).then_some(Self { first, last })
    }

    /// The lowest address.
    #[inline]
    pub fn first(&self) -> Ipv4Addr {
        self.first
    }

    /// The highest address.
    #[inline]
    pub fn last(&self) -> Ipv4Addr {
        self.last
    }

    /// Whether an address is one of these.
    pub fn contains(&self, address: Ipv4Addr) -> bool {
        (self.first..=self.last).contains(&address)
    }

    /// The fewest ranges that cover these addresses, which are in order.
    pub(crate) fn runs(addresses: &[Ipv4Addr]) -> Vec<Self> {
        let runs = addresses.chunk_by(|one, next| next.to_bits() - one.to_bits() == 1);
        runs.map(|run| Self { first: run[0], last: run[run.len() - 1] }).collect()
    }

    pub(crate) fn addresses(&self) -> impl Iterator<Item = Ipv4Addr> + use<> {
        self.first..=self.last
    }

    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    pub(crate) fn len(&self) -> u64 {
        u64::from(self.last.to_bits() - self.first.to_bits()) + 1
    }
}

impl From<Ipv4Addr> for AddressRange {
    fn from(address: Ipv4Addr) -> Self {
        Self { first: address, last: address }
    }
}

impl From<Ipv4Net> for AddressRange {
    fn from(prefix: Ipv4Net) -> Self {
        Self { first: prefix.network(), last: prefix.broadcast() }
    }
}

impl FromStr for AddressRange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let range = match text.parse::<Ipv4Net>() {
            Ok(prefix) if prefix != prefix.trunc() => {
                return Err(format!("`{text}` has bits set beyond its prefix; write `{}`", prefix.trunc()));
            }
            Ok(prefix) => Some(prefix.into()),
            Err(_) => ends(text).and_then(|(first, last)| Self::new(first, last)),
        };
        range.ok_or_else(|| {
            format!("`{text}` is not a prefix or a rising range, such as `192.0.2.1-192.0.2.9`")
        })
    }
}

impl fmt::Display for AddressRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let prefix = Ipv4Net::new_assert(self.first, 32 - self.len().ilog2() as u8);
        if Self::from(prefix) == *self { prefix.fmt(f) } else { write!(f, "{}-{}", self.first, self.last) }
    }
}

/// The two values in `a-b`, or a lone value twice.
pub(crate) fn ends<T: FromStr>(text: &str) -> Option<(T, T)> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Some((first.trim().parse().ok()?, last.trim().parse().ok()?))
}

impl TryFrom<String> for AddressRange {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<AddressRange> for String {
    fn from(range: AddressRange) -> Self {
        range.to_string()
    }
}
