//! Who a subscriber is, in either family.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::RangeInclusive;
use std::str::FromStr;

use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{Realm, written};

/// Whom limits are counted against: an IPv4 address, or an IPv6 prefix of up to 64 bits.
///
/// A prefix is its upper 64 bits. None lies in `::/8`, so the numbers below 2^56 are free for IPv4. An address takes the lowest 32
/// bits, and the 24 above them are the number of its [`Realm`], if it has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
pub struct SubscriberId(u64);

impl SubscriberId {
    /// The longest IPv6 prefix that a subscriber can be. A host can make up any address in its /64.
    pub const LONGEST_PREFIX: u8 = 64;

    /// The subscriber that has the first `length` bits of an address.
    #[inline(always)]
    pub fn of_prefix(address: Ipv6Addr, length: u8) -> Self {
        Self((address.to_bits() >> 64) as u64 & !u64::MAX.unbounded_shr(length.into()))
    }

    /// All the subscribers that begin in a network.
    pub fn range_of(network: IpNet) -> RangeInclusive<Self> {
        match network {
            IpNet::V4(network) => network.network().into()..=network.broadcast().into(),
            IpNet::V6(network) => {
                let [first, last] = [network.network(), network.broadcast()]
                    .map(|it| Self::of_prefix(it, Self::LONGEST_PREFIX));
                if Realm::behind(network).is_some() { first..=last } else { first.max(Self(1 << 56))..=last }
            }
        }
    }

    /// Its address, unless it is IPv6's.
    #[inline(always)]
    pub fn ipv4(self) -> Option<Ipv4Addr> {
        u32::try_from(self.0).ok().map(Ipv4Addr::from_bits)
    }

    /// Its IPv4 address, or as many bits that few other prefixes have.
    #[inline(always)]
    pub(crate) fn folded(self) -> Ipv4Addr {
        Ipv4Addr::from_bits((self.0 >> 32 ^ self.0) as u32)
    }

    fn first_address(self) -> IpAddr {
        self.ipv4().map_or(Ipv6Addr::from_bits(u128::from(self.0) << 64).into(), IpAddr::V4)
    }

    /// A number that no other subscriber has.
    #[inline(always)]
    pub fn to_bits(self) -> u64 {
        self.0
    }

    pub(crate) fn from_bits(bits: u64) -> Self {
        Self(bits)
    }
}

impl From<Ipv4Addr> for SubscriberId {
    #[inline(always)]
    fn from(address: Ipv4Addr) -> Self {
        Self(address.to_bits().into())
    }
}

/// Its first address.
impl fmt::Display for SubscriberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.first_address().fmt(f)
    }
}

/// A subscriber as the log and the commands write it: `100.64.0.1`, `100.64.0.1%300` in a realm, or `2001:db8:100:700::/56`.
///
/// Unlike its [`SubscriberId`], this can be read without the policy that was in force.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubscriberName {
    id: SubscriberId,
    length: u8,
}

impl SubscriberName {
    /// The subscriber that has the first `length` bits of an address.
    #[inline(always)]
    pub fn of_prefix(address: Ipv6Addr, length: u8) -> Self {
        let length = length.min(SubscriberId::LONGEST_PREFIX);
        Self { id: SubscriberId::of_prefix(address, length), length }
    }

    /// What its limits are counted by.
    #[inline(always)]
    pub fn id(self) -> SubscriberId {
        self.id
    }

    /// How many bits of an address it is. Prefixes that begin at the same address differ only in this.
    #[inline(always)]
    pub(crate) fn length(self) -> u8 {
        self.length
    }

    /// All its addresses.
    pub fn network(self) -> IpNet {
        let first = self.id.first_address();
        IpNet::new(first, self.length).unwrap_or(first.into())
    }

    /// Whether this is one of them.
    pub fn contains(self, address: IpAddr) -> bool {
        self.network().contains(&address)
    }
}

impl From<Ipv4Addr> for SubscriberName {
    #[inline(always)]
    fn from(address: Ipv4Addr) -> Self {
        Self { id: address.into(), length: Ipv4Addr::BITS as u8 }
    }
}

impl From<[u8; 4]> for SubscriberName {
    fn from(octets: [u8; 4]) -> Self {
        Ipv4Addr::from(octets).into()
    }
}

impl FromStr for SubscriberName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let network = Realm::read(text, |text| written::network(text).ok_or_else(String::new)).ok();
        let name = network.map(|network| match network {
            IpNet::V4(network) => network.addr().into(),
            IpNet::V6(stand_in) if Realm::behind(stand_in).is_some() => {
                Self::of_prefix(stand_in.addr(), SubscriberId::LONGEST_PREFIX)
            }
            IpNet::V6(network) => Self::of_prefix(network.addr(), network.prefix_len()),
        });
        name.filter(|name| Some(name.network()) == network).ok_or_else(|| {
            format!("`{text}` is not a subscriber, such as `100.64.0.1` or `2001:db8:100:700::/56`")
        })
    }
}

/// In binary formats an IPv4 subscriber is its four bytes. Any other is this byte, which would begin a multicast address,
/// then its length and the eight bytes of its identity.
const LONG_FORM: u8 = 224;

impl Serialize for SubscriberName {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.id.ipv4().map(|address| address.octets()) {
            _ if serializer.is_human_readable() => serializer.collect_str(self),
            Some(octets) if octets[0] != LONG_FORM => octets.serialize(serializer),
            _ => (LONG_FORM, self.length, self.id.0.to_be_bytes()).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for SubscriberName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => String::deserialize(deserializer)?.parse().map_err(de::Error::custom),
            false => deserializer.deserialize_tuple(3, BinaryName),
        }
    }
}

struct BinaryName;

impl<'de> de::Visitor<'de> for BinaryName {
    type Value = SubscriberName;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a subscriber")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut parts: A) -> Result<SubscriberName, A::Error> {
        let name = match parts.next_element()? {
            Some(LONG_FORM) => (parts.next_element()?.zip(parts.next_element()?))
                .map(|(length, id)| SubscriberName { id: SubscriberId(u64::from_be_bytes(id)), length }),
            first => first.zip(parts.next_element::<[u8; 3]>()?).map(|(a, [b, c, d])| [a, b, c, d].into()),
        };
        name.ok_or_else(|| de::Error::custom("a subscriber is cut short"))
    }
}

impl fmt::Display for SubscriberName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.id.ipv4() {
            Some(address) => address.fmt(f),
            None => f.pad(&Realm::written(self.network())),
        }
    }
}

impl fmt::Debug for SubscriberName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_one_ipv4_address_or_a_whole_ipv6_prefix() {
        for text in ["100.64.0.1", "2001:db8:100:700::/56", "2001:db8::/64"] {
            assert_eq!(text.parse::<SubscriberName>().unwrap().to_string(), text);
        }
        for text in ["100.64.0.0/24", "2001:db8:100:701::/56", "2001:db8::/65", "2001:db8::1", "::/64", ""] {
            assert!(text.parse::<SubscriberName>().is_err(), "{text}");
        }
    }
}
