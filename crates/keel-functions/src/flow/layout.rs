//! The two layouts of a record. A cluster has one of them, and all that handles flows is compiled for each.

use std::fmt::Debug;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};

use keel_packet::Endpoint;
use keel_packet::nat64::Prefix;
use keel_state::{Key, RecordKey, ShardTime};
use wide::{bytemuck::cast, u64x4};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, transmute};

use crate::tcp::Connection;
use crate::{SubscriberId, SubscriberName, realm};

/// One of a flow's three ends. In this order, the first two are the source and the destination of a packet from inside, and the
/// last two are those of a packet from outside.
#[derive(Clone, Copy)]
pub enum Place {
    Inside,
    Remote,
    External,
}

/// How a [`Flow`](crate::Flow) is stored: [`Narrow`], or [`Wide`] if the cluster has IPv6.
pub trait Layout:
    FromBytes + IntoBytes + Immutable + KnownLayout + Copy + Eq + Debug + Send + Sync + 'static
{
    /// An end of a flow that it can hold.
    type End: Endpoint;
    /// What it is found by.
    type Key: RecordKey;

    /// Whether it can hold IPv6.
    const HAS_IPV6: bool = size_of::<Self>() > size_of::<Narrow>();

    /// The first cache line, which has all that packets change.
    fn line(&self) -> &Narrow;

    /// The same.
    fn line_mut(&mut self) -> &mut Narrow;

    /// A record that is all zeros, but for what the first line cannot hold of these two ends.
    fn between(inside: Self::End, remote: Self::End) -> Self;

    /// Says how many bits of an IPv6 flow's inside address are its subscriber. That is no part of its keys.
    fn set_subscriber_length(&mut self, length: u8);

    /// What the subscriber puts before the remote address, if the record is NAT64's.
    fn nat64_prefix(&self) -> Option<Prefix>;

    /// That is no part of its keys either.
    fn set_nat64_prefix(&mut self, prefix: Prefix);

    /// Whether the first line is all there is to it.
    fn is_ipv4(&self) -> bool;

    /// Whether its inside end is in a [`Realm`](crate::Realm).
    fn is_in_realm(&self) -> bool;

    /// One of its ends.
    fn end(&self, place: Place) -> Self::End;

    /// Whom it counts against.
    fn subscriber(&self) -> SubscriberId;

    /// The same, for the log.
    fn subscriber_name(&self) -> SubscriberName;

    /// Its whole key in one index, given what the first line puts into that.
    fn key(&self, index: usize, of_line: Key) -> Self::Key;

    /// Whether that would be `key`.
    fn has_key(&self, index: usize, of_line: Key, key: &Self::Key) -> bool;

    /// The reverse: a record that is all zeros in its first line, and that line's key.
    fn from_key(key: Self::Key) -> (Self, Key);

    /// What comes after the first line. The fast path does not change it.
    fn rest(&self) -> [u64; 4];
}

/// One cache line, which has room for an IPv4 flow. What a packet changes comes first, in whole 32-bit words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Narrow {
    /// A flow's two counts, with some marks in their top bits. The other classes have [contents of their own](super::Typed) up to the addresses.
    pub(super) packets: u64,
    pub(super) bytes: u64,
    pub(crate) deadline: ShardTime,
    /// A flow of another protocol has its `Silence` here.
    pub(crate) tcp: Connection,
    /// For each [`Place`], as on the wire. Of an IPv6 address it has the last four bytes.
    pub(crate) addresses: [[u8; 4]; 3],
    pub(crate) ports: [[u8; 2]; 3],
    pub(crate) protocol: u8,
    pub(crate) flags: u8,
}

/// The same and 32 bytes more, for a flow of either family.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Wide {
    line: Narrow,
    tail: Tail,
}

/// It is all zeros in the records of an IPv4 subscriber.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Tail {
    /// The first twelve bytes of each of these addresses. An IPv6 flow's external end is its inside end. In NAT64
    /// the remote one is the prefix.
    inside: [u8; 12],
    remote: [u8; 12],
    /// [`IPV4`], [`IPV6`], [`NAT64`] or [`IN_REALM`].
    family: u8,
    /// A backup counts by subscriber, and may not have the policy that the owner had.
    subscriber_length: u8,
    nat64_length: u8,
    unused: u8,
    /// In a realm the first line has the IPv4 address, and this the end of the IPv6 one.
    end_of_inside: [u8; 4],
}

const IPV4: u8 = 0;
const IPV6: u8 = 1;
/// The inside end is IPv6's, and the other two are IPv4's. So are the records of such a subscriber's ports and blocks.
const NAT64: u8 = 2;
/// The same, but the inside end is a [qualified](realm) one.
const IN_REALM: u8 = 3;

/// The bits of a tail that are in a key, by family and by index. What comes from outside to the pool knows nothing of IPv6.
const KEY_BITS: [[[u128; 2]; 2]; 4] = {
    let all = Tail {
        inside: [!0; 12],
        remote: [!0; 12],
        family: !0,
        subscriber_length: 0,
        nat64_length: 0,
        unused: !0,
        end_of_inside: [!0; 4],
    };
    let mut bits = [[transmute!(all); 2]; 4];
    bits[NAT64 as usize] = [transmute!(Tail { remote: [0; 12], ..all }), [0; 2]];
    bits[IN_REALM as usize] = bits[NAT64 as usize];
    bits
};

const _: () = assert!(size_of::<Narrow>() == 64 && size_of::<Wide>() == 96);

/// As much of an end as the first line holds.
#[inline(always)]
pub(crate) fn shortened(end: impl Endpoint) -> SocketAddrV4 {
    match crate::Realm::unqualified(end).into() {
        SocketAddr::V4(end) => end,
        SocketAddr::V6(end) => {
            let [.., a, b, c, d] = end.ip().octets();
            SocketAddrV4::new(Ipv4Addr::new(a, b, c, d), end.port())
        }
    }
}

/// The rest of an IPv6 address.
#[inline(always)]
fn upper_part(address: Ipv6Addr) -> [u8; 12] {
    let [upper @ .., _, _, _, _] = address.octets();
    upper
}

#[inline(always)]
fn joined(upper: [u8; 12], lower: [u8; 4]) -> Ipv6Addr {
    let mut octets = [0; 16];
    octets[..12].copy_from_slice(&upper);
    octets[12..].copy_from_slice(&lower);
    octets.into()
}

impl Layout for Narrow {
    type End = SocketAddrV4;
    type Key = Key;

    #[inline(always)]
    fn line(&self) -> &Narrow {
        self
    }

    #[inline(always)]
    fn line_mut(&mut self) -> &mut Narrow {
        self
    }

    #[inline(always)]
    fn between(_: SocketAddrV4, _: SocketAddrV4) -> Self {
        Self::new_zeroed()
    }

    #[inline(always)]
    fn set_subscriber_length(&mut self, _: u8) {}

    #[inline(always)]
    fn nat64_prefix(&self) -> Option<Prefix> {
        None
    }

    #[inline(always)]
    fn set_nat64_prefix(&mut self, _: Prefix) {}

    #[inline(always)]
    fn is_ipv4(&self) -> bool {
        true
    }

    #[inline(always)]
    fn is_in_realm(&self) -> bool {
        false
    }

    #[inline(always)]
    fn end(&self, place: Place) -> SocketAddrV4 {
        SocketAddrV4::new(
            self.addresses[place as usize].into(),
            u16::from_be_bytes(self.ports[place as usize]),
        )
    }

    #[inline(always)]
    fn subscriber(&self) -> SubscriberId {
        (*self.end(Place::Inside).ip()).into()
    }

    #[inline(always)]
    fn subscriber_name(&self) -> SubscriberName {
        (*self.end(Place::Inside).ip()).into()
    }

    #[inline(always)]
    fn key(&self, _: usize, of_line: Key) -> Key {
        of_line
    }

    #[inline(always)]
    fn has_key(&self, _: usize, of_line: Key, key: &Key) -> bool {
        of_line == *key
    }

    #[inline(always)]
    fn from_key(key: Key) -> (Self, Key) {
        (Self::new_zeroed(), key)
    }

    #[inline(always)]
    fn rest(&self) -> [u64; 4] {
        [0; 4]
    }
}

impl Wide {
    #[inline(always)]
    fn key_bits(&self, index: usize) -> &'static [u128; 2] {
        &KEY_BITS[usize::from(self.tail.family) % KEY_BITS.len()][index % 2]
    }

    #[inline(always)]
    fn ipv6_address(&self, place: Place) -> Option<Ipv6Addr> {
        let first = if matches!(place, Place::Remote) { self.tail.remote } else { self.tail.inside };
        let is_ipv6 =
            if matches!(place, Place::Inside) { self.tail.family != IPV4 } else { self.tail.family == IPV6 };
        let last =
            if self.is_in_realm() { self.tail.end_of_inside } else { self.line.addresses[place as usize] };
        is_ipv6.then(|| joined(first, last))
    }
}

impl Layout for Wide {
    type End = SocketAddr;
    type Key = [Key; 3];

    #[inline(always)]
    fn line(&self) -> &Narrow {
        &self.line
    }

    #[inline(always)]
    fn line_mut(&mut self) -> &mut Narrow {
        &mut self.line
    }

    #[inline(always)]
    fn between(inside: SocketAddr, remote: SocketAddr) -> Self {
        let mut record = Self::new_zeroed();
        if let SocketAddr::V6(inside) = inside {
            (record.tail.inside, record.tail.family) = (upper_part(*inside.ip()), NAT64);
            if let SocketAddr::V6(remote) = remote {
                (record.tail.remote, record.tail.family) = (upper_part(*remote.ip()), IPV6);
            } else if let Some((address, _)) = realm::parts(SocketAddr::V6(inside)) {
                (record.tail.end_of_inside, record.tail.family) =
                    ((address.to_bits() as u32).to_be_bytes(), IN_REALM);
            }
        }
        record
    }

    #[inline(always)]
    fn set_subscriber_length(&mut self, length: u8) {
        self.tail.subscriber_length = if self.tail.family == IPV4 { 0 } else { length };
    }

    #[inline(always)]
    fn nat64_prefix(&self) -> Option<Prefix> {
        (self.tail.family == NAT64)
            .then(|| Prefix::new(joined(self.tail.remote, [0; 4]), self.tail.nat64_length))
    }

    #[inline(always)]
    fn set_nat64_prefix(&mut self, prefix: Prefix) {
        (self.tail.remote, self.tail.nat64_length) = (upper_part(prefix.network()), prefix.length());
    }

    #[inline(always)]
    fn is_ipv4(&self) -> bool {
        self.tail.family == IPV4
    }

    #[inline(always)]
    fn is_in_realm(&self) -> bool {
        self.tail.family == IN_REALM
    }

    #[inline(always)]
    fn end(&self, place: Place) -> SocketAddr {
        let short = self.line.end(place);
        match self.ipv6_address(place) {
            Some(address) if self.is_in_realm() => realm::qualified(address, short),
            Some(address) => (address, short.port()).into(),
            None => short.into(),
        }
    }

    #[inline(always)]
    fn subscriber(&self) -> SubscriberId {
        match self.ipv6_address(Place::Inside) {
            Some(address) => SubscriberId::of_prefix(address, self.tail.subscriber_length),
            None => self.line.subscriber(),
        }
    }

    #[inline(always)]
    fn subscriber_name(&self) -> SubscriberName {
        match self.ipv6_address(Place::Inside) {
            Some(address) => SubscriberName::of_prefix(address, self.tail.subscriber_length),
            None => self.line.subscriber_name(),
        }
    }

    #[inline(always)]
    fn key(&self, index: usize, of_line: Key) -> [Key; 3] {
        let (tail, bits): ([u128; 2], _) = (transmute!(self.tail), self.key_bits(index));
        [of_line, Key(tail[0] & bits[0]), Key(tail[1] & bits[1])]
    }

    #[inline(always)]
    fn has_key(&self, index: usize, of_line: Key, &[first, Key(second), Key(third)]: &[Key; 3]) -> bool {
        let (ours, theirs): (u64x4, u64x4) = (self.rest().into(), cast([second, third]));
        of_line == first && ours & cast::<_, u64x4>(*self.key_bits(index)) ^ theirs == u64x4::ZERO
    }

    #[inline(always)]
    fn from_key([of_line, Key(first), Key(second)]: [Key; 3]) -> (Self, Key) {
        (Self { tail: transmute!([first, second]), ..Self::new_zeroed() }, of_line)
    }

    #[inline(always)]
    fn rest(&self) -> [u64; 4] {
        transmute!(self.tail)
    }
}
