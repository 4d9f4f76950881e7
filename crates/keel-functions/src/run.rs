//! Ports that the policy keeps for consecutive subscribers on one address. A deterministic layout is made of such *runs*, and so is 1:1 NAT.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};

use serde::{Deserialize, Serialize};

use crate::AddressRange;

/// Each subscriber has as many ports as the first, and they follow those of the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// The first subscriber.
    pub subscriber: Ipv4Addr,
    /// The address, and that subscriber's first port.
    pub start: SocketAddrV4,
    /// How it goes on from there.
    pub extent: Extent,
}

/// What a run has beyond its first subscriber and its first port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    /// That of the first subscriber.
    pub last_port: u16,
    /// How many it has in all.
    pub subscribers: u16,
}

impl Run {
    /// All of an `external` address. Port 0 stands for what has no port.
    pub(crate) fn of_whole_address(subscriber: Ipv4Addr, external: Ipv4Addr) -> Self {
        let extent = Extent { last_port: u16::MAX, subscribers: 1 };
        Self { subscriber, start: SocketAddrV4::new(external, 0), extent }
    }

    /// Its external address.
    pub fn address(&self) -> Ipv4Addr {
        *self.start.ip()
    }

    /// Whether each of its subscribers has an address and ports that exist. One that was read from a file may not.
    pub fn is_sound(&self) -> bool {
        let Extent { last_port, subscribers } = self.extent;
        last_port >= self.start.port()
            && subscribers > 0
            && u32::from(self.start.port()) + u32::from(subscribers) * self.ports_each() <= 1 << 16
            && self.subscriber.to_bits().checked_add(u32::from(subscribers) - 1).is_some()
    }

    fn ports_each(&self) -> u32 {
        u32::from(self.extent.last_port - self.start.port()) + 1
    }

    /// The first subscriber's first port, and the last one's last.
    pub fn ports(&self) -> [u16; 2] {
        let first = self.start.port();
        [first, (u32::from(first) + u32::from(self.extent.subscribers) * self.ports_each() - 1) as u16]
    }

    pub(crate) fn subscribers(&self) -> AddressRange {
        let last = self.subscriber.to_bits() + u32::from(self.extent.subscribers - 1);
        AddressRange::new(self.subscriber, last.into()).expect("it has a subscriber")
    }

    /// The part for so many `subscribers`, after the first `skipped`.
    pub(crate) fn part(&self, skipped: u32, subscribers: u16) -> Self {
        let shift = (skipped * self.ports_each()) as u16;
        Self {
            subscriber: (self.subscriber.to_bits() + skipped).into(),
            start: SocketAddrV4::new(self.address(), self.start.port() + shift),
            extent: Extent { last_port: self.extent.last_port + shift, subscribers },
        }
    }

    /// Each subscriber's part.
    pub fn each(self) -> impl Iterator<Item = Self> {
        (0..self.extent.subscribers.into()).map(move |skipped| self.part(skipped, 1))
    }

    /// One subscriber's part, if it has any.
    pub fn part_of(&self, subscriber: Ipv4Addr) -> Option<Self> {
        let skipped = subscriber.to_bits().wrapping_sub(self.subscriber.to_bits());
        (skipped < self.extent.subscribers.into()).then(|| self.part(skipped, 1))
    }

    /// The part of the subscriber that has all of a block, which is given by its first port and its last.
    pub fn part_around(&self, [first, last]: [u16; 2]) -> Option<Self> {
        let skipped = u32::from(first.checked_sub(self.start.port())?) / self.ports_each();
        let part = (skipped < self.extent.subscribers.into()).then(|| self.part(skipped, 1));
        part.filter(|it| last <= it.extent.last_port)
    }
}

/// Runs that do not overlap, each with a value.
#[derive(Debug)]
pub(crate) struct Runs<T = ()>(BTreeMap<SocketAddrV4, (Run, T)>);

impl<T> Default for Runs<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Copy> Runs<T> {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// By address and port.
    pub fn iter(&self) -> impl Iterator<Item = (Run, T)> + Clone {
        self.0.values().copied()
    }

    pub fn insert(&mut self, run: Run, value: T) {
        self.0.insert(run.start, (run, value));
    }

    /// Another run that has taken its place stays.
    pub fn remove(&mut self, run: Run) {
        if self.get(run).is_some() {
            self.0.remove(&run.start);
        }
    }

    /// The value of this very run.
    pub fn get(&self, run: Run) -> Option<T> {
        self.0.get(&run.start).filter(|(known, _)| *known == run).map(|&(_, value)| value)
    }

    /// The last that has any of an address's ports from `first` to `last`.
    pub fn overlapping(&self, address: Ipv4Addr, [first, last]: [u16; 2]) -> Option<Run> {
        let earlier = self.0.range(SocketAddrV4::new(address, 0)..=SocketAddrV4::new(address, last));
        earlier.map(|(_, &(run, _))| run).next_back().filter(|run| run.ports()[1] >= first)
    }

    /// The ranges of an address's ports that none has, each as its first and its last.
    pub fn gaps(&self, address: Ipv4Addr) -> impl Iterator<Item = [u16; 2]> {
        let runs = self.0.range(SocketAddrV4::new(address, 0)..=SocketAddrV4::new(address, u16::MAX));
        let ports = runs.map(|(_, (run, _))| run.ports().map(u32::from)).chain([[1 << 16; 2]]);
        let gaps = ports.scan(0, |from, [first, last]| Some([std::mem::replace(from, last + 1), first]));
        gaps.filter(|[from, end]| from < end).map(|[from, end]| [from as u16, (end - 1) as u16])
    }
}
