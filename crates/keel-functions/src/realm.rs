//! Inside networks that may use the same IPv4 addresses as each other, which RFC 2663 calls *address realms*.
//!
//! A packet of one comes and goes in an *envelope* that names its realm. As it is read, its inside end is *qualified*: it
//! becomes an IPv6 end, whose address stands for the subscriber, and which has the IPv4 address beside that. So keys, limits,
//! ports and the log treat it as they do NAT64's, and no table can confuse it with the same address in another realm.
//!
//! A home's address is that of its tunnel. A subscriber of a numbered realm gets a *stand-in* in `::/8`, where no host is: the
//! number and then the IPv4 address make a /64. Only people see it written as `100.64.0.7%300`.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};

use ipnet::{IpNet, Ipv4Net};
use keel_packet::Endpoint;
use serde::{Deserialize, Serialize};

/// A qualified end has this as its zone, and its IPv4 address in place of a flow label. Both are zero in a true IPv6 end.
const QUALIFIED: u32 = 1;

/// One such network. The subscribers of `subscribers.prefixes` are in none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Realm {
    /// The home behind the DS-Lite tunnel that ends at this address.
    Softwire(Ipv6Addr),
    /// One of `subscribers.realms`, by its VLAN or VNI.
    #[serde(rename = "id")]
    Numbered(u32),
}

impl Realm {
    /// The highest number, which is that of a VNI.
    pub const HIGHEST: u32 = (1 << 24) - 1;

    /// The realm of an inside end, if it has one.
    #[inline(always)]
    pub fn of(end: impl Endpoint) -> Option<Self> {
        let (address, _) = parts(end)?;
        Some(number_in(address).map_or(Self::Softwire(address), Self::Numbered))
    }

    /// What tells it from the others.
    pub fn id(&self) -> &dyn fmt::Display {
        match self {
            Self::Softwire(address) => address,
            Self::Numbered(number) => number,
        }
    }

    /// The stand-ins for a `prefix` of the realm with this `number`.
    pub fn stand_ins(number: u32, prefix: Ipv4Net) -> IpNet {
        IpNet::new_assert(Self::Numbered(number).address_for(prefix.addr()).into(), 32 + prefix.prefix_len())
    }

    /// The reverse, if that is what these addresses are.
    pub fn behind(addresses: impl Into<IpNet>) -> Option<(u32, Ipv4Net)> {
        let IpNet::V6(prefix) = addresses.into() else { return None };
        let (first, length) = ((prefix.addr().to_bits() >> 64) as u32, prefix.prefix_len().checked_sub(32)?);
        Some((number_in(prefix.addr())?, Ipv4Net::new_assert(first.into(), length.min(32))))
    }

    /// Some subscribers' addresses as people write them, be they stand-ins or not.
    pub fn written(addresses: impl Into<IpNet>) -> String {
        let addresses = addresses.into();
        match Self::behind(addresses) {
            Some((number, prefix)) => format!("{}%{number}", Self::written(prefix)),
            None if addresses.prefix_len() == addresses.max_prefix_len() => addresses.addr().to_string(),
            None => addresses.to_string(),
        }
    }

    /// The reverse, where `parse` reads what comes before any `%`. An IPv6 address that would pass for a stand-in is refused.
    pub fn read(text: &str, parse: impl Fn(&str) -> Result<IpNet, String>) -> Result<IpNet, String> {
        let Some((addresses, number)) = text.split_once('%') else {
            let addresses = Some(parse(text)?).filter(|&it| Self::behind(it).is_none());
            return addresses.ok_or_else(|| "no subscriber has an address in ::/8".to_owned());
        };
        match (parse(addresses)?, number.trim().parse()) {
            (IpNet::V4(prefix), Ok(number @ 1..=Self::HIGHEST)) => Ok(Self::stand_ins(number, prefix)),
            _ => Err("write a realm's number last, after IPv4, as in 100.64.0.7%300".to_owned()),
        }
    }

    /// What stands for the subscriber that has this `host`.
    #[inline(always)]
    pub(crate) fn address_for(self, host: Ipv4Addr) -> Ipv6Addr {
        match self {
            Self::Softwire(address) => address,
            Self::Numbered(number) => (u128::from(number) << 96 | u128::from(host.to_bits()) << 64).into(),
        }
    }

    /// The same for an address that may be in no realm.
    pub(crate) fn address_in(realm: Option<Self>, host: IpAddr) -> IpAddr {
        match (realm, host) {
            (Some(realm), IpAddr::V4(host)) => realm.address_for(host).into(),
            _ => host,
        }
    }

    /// An end as it is written in packets.
    #[inline(always)]
    pub fn unqualified<E: Endpoint>(end: E) -> E {
        parts(end).map_or(end, |(_, end)| end.into())
    }

    /// An IPv4 end, as one of this realm.
    #[inline(always)]
    pub(crate) fn qualify<E: Endpoint>(self, end: E) -> E {
        end.ipv4().and_then(|end| E::of(qualified(self.address_for(*end.ip()), end))).unwrap_or(end)
    }
}

impl fmt::Display for Realm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", if matches!(self, Self::Softwire(_)) { "softwire" } else { "realm" }, self.id())
    }
}

/// The number of the realm, if this is a stand-in.
#[inline(always)]
fn number_in(address: Ipv6Addr) -> Option<u32> {
    Some((address.to_bits() >> 96) as u32).filter(|number| (1..=Realm::HIGHEST).contains(number))
}

/// The qualified form of an `end` whose subscriber has this `address`.
#[inline(always)]
pub(crate) fn qualified(address: Ipv6Addr, end: SocketAddrV4) -> SocketAddr {
    SocketAddrV6::new(address, end.port(), end.ip().to_bits(), QUALIFIED).into()
}

/// The reverse.
#[inline(always)]
pub(crate) fn parts(end: impl Endpoint) -> Option<(Ipv6Addr, SocketAddrV4)> {
    match end.into() {
        SocketAddr::V6(end) if end.scope_id() == QUALIFIED => {
            Some((*end.ip(), SocketAddrV4::new(Ipv4Addr::from_bits(end.flowinfo()), end.port())))
        }
        _ => None,
    }
}
