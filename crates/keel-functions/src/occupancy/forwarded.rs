//! The forwards that have their ports.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;

use keel_packet::Protocol;
use keel_state::Side;

use super::Occupancy;
use crate::flow::Sharer;
use crate::mapping::ForwardRecord;
use crate::plan::NatPlan;
use crate::{Flow, Forward, Layout, Plan, SubscriberId};

#[derive(Default)]
pub(super) struct Forwarded {
    /// By external end and protocol: the inside end, and whether the port rests.
    holders: BTreeMap<(SocketAddrV4, u8), (SocketAddrV4, bool)>,
    /// Those ports that are in no block, each with the number of its protocols.
    pub lone_ports: BTreeMap<SocketAddrV4, u32>,
    /// By inside end and protocol, those that are leased.
    leases: BTreeMap<(SocketAddrV4, u8), Forward>,
    /// By subscriber, the external address that PCP or NAT-PMP has told it.
    told: BTreeMap<Ipv4Addr, Ipv4Addr>,
    /// How many of the records were made for flows from outside.
    pub for_callers: usize,
}

/// Who has the port of a forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForwardedPort {
    /// The forward itself.
    Held,
    /// Nobody else, so the forward can take it.
    Free,
    /// Another inside end, or another subscriber has its block. The forward waits until that has rested.
    Taken,
}

impl Forwarded {
    /// Counts a forward's record in, with a `step` of 1, or out, with -1.
    #[cold]
    pub fn count(&mut self, record: &Flow, step: i32) {
        let port = (record.external(), record.protocol_number());
        match step > 0 {
            true => self.holders.insert(port, (record.inside(), record.is_resting())),
            false => self.holders.remove(&port),
        };
        if record.is_lease() {
            let (key, forward) =
                ((record.inside(), port.1), Forward::new(record.protocol(), port.0, record.inside()));
            // A copy that is being filled may see an inside end's new lease before the end of its last.
            if step > 0 {
                self.leases.insert(key, forward);
            } else if self.leases.get(&key) == Some(&forward) {
                self.leases.remove(&key);
            }
        }
        if ForwardRecord::of(*record).is_for_caller() {
            self.for_callers = self.for_callers.strict_add_signed(step as isize);
        }
        if !record.holds_port() {
            let protocols = self.lone_ports.entry(record.external()).or_default();
            *protocols = protocols.strict_add_signed(step);
            if *protocols == 0 {
                self.lone_ports.remove(&record.external());
            }
        }
    }

    /// The same for the record of what a subscriber was told.
    pub fn count_client(&mut self, record: &Flow, step: i32) {
        let (subscriber, address) = (*record.inside().ip(), *record.external().ip());
        if step > 0 {
            self.told.insert(subscriber, address);
        } else if self.told.get(&subscriber) == Some(&address) {
            self.told.remove(&subscriber);
        }
    }

    pub fn has_lone_port_on(&self, address: Ipv4Addr) -> bool {
        self.lone_ports
            .range(SocketAddrV4::new(address, 0)..=SocketAddrV4::new(address, u16::MAX))
            .next()
            .is_some()
    }
}

impl Occupancy {
    /// For one of [the shard's](Plan::forwards_in). That of any other is taken.
    pub fn port_of(
        &self,
        plan: &Plan,
        &Forward { protocol, external, inside, .. }: &Forward,
    ) -> ForwardedPort {
        let Some(place) = plan.nat.as_ref().and_then(|nat| self.place_of(nat, *external.ip())) else {
            return ForwardedPort::Taken;
        };
        let holders = &self.forwarded.holders;
        let is_free = match holders.get(&(external, protocol as u8)) {
            Some(&(holder, false)) if holder == inside => return ForwardedPort::Held,
            Some(&(holder, _)) => holder == inside,
            None => match self.ports.spot(place, protocol, external.port()) {
                Some(spot) => self.ports.is_free_for(self.holdings_of((*inside.ip()).into()), protocol, spot),
                None => holders
                    .range((external, 0)..=(external, u8::MAX))
                    .all(|(_, (it, _))| it.ip() == inside.ip()),
            },
        };
        if is_free { ForwardedPort::Free } else { ForwardedPort::Taken }
    }

    /// A port of one of the shard's [ranges](Plan::ranges) that is [taken](ForwardedPort::Taken), if any is. It adds to `work` how many
    /// ports it has looked at, which are only those of blocks that are in use.
    pub fn taken_port_of(&self, plan: &Plan, range: &Forward, work: &mut usize) -> Option<Forward> {
        let (nat, address) = (plan.nat.as_ref()?, *range.external.ip());
        let (first, last) = (range.external.port(), range.external.port() + range.further_ports());
        let (at, nth) = (|port| SocketAddrV4::new(address, port), |port: u16| range.nth(port - first));
        let is_its_own =
            |(&(external, protocol), &(inside, _)): (&(SocketAddrV4, u8), &(SocketAddrV4, bool))| {
                match protocol == range.protocol as u8 && (first..=last).contains(&external.port()) {
                    true => inside == nth(external.port()).inside,
                    false => inside.ip() == range.inside.ip(),
                }
            };
        let blocks = nat.blocks_within([nat.logged_block_around(first)[0], nat.logged_block_around(last)[1]]);
        let taken = self.ports.free_blocks().taken_among(self.place_of(nat, address)?, blocks);
        let lone = self.forwarded.lone_ports.range(at(first)..=at(last)).map(|(it, _)| it.port());
        taken.map(|it| nat.first_port_of(it)).chain(lone).find_map(|port| {
            let [from, to] = nat.logged_block_around(port);
            let own = self
                .forwarded
                .holders
                .range((at(from), 0)..=(at(to), u8::MAX))
                .filter(|&it| is_its_own(it))
                .count();
            *work += 1 + own;
            let ports = (own != self.ports_in_block(at(from)) || from == to)
                .then_some(from.max(first)..=to.min(last))?;
            ports.map(nth).inspect(|_| *work += 1).find(|it| self.port_of(plan, it) == ForwardedPort::Taken)
        })
    }

    #[inline(always)]
    pub(crate) fn has_leases(&self) -> bool {
        !self.forwarded.leases.is_empty()
    }

    /// The lease that has this `end` on `side`.
    pub(crate) fn lease_at(&self, side: Side, protocol: Protocol, end: SocketAddrV4) -> Option<Forward> {
        let inside =
            if side == Side::Inside { end } else { self.forwarded.holders.get(&(end, protocol as u8))?.0 };
        self.forwarded
            .leases
            .get(&(inside, protocol as u8))
            .copied()
            .filter(|it| side == Side::Inside || it.external == end)
    }

    pub(crate) fn leases_of(&self, subscriber: Ipv4Addr) -> impl Iterator<Item = Forward> {
        let ends = (SocketAddrV4::new(subscriber, 0), 0)..=(SocketAddrV4::new(subscriber, u16::MAX), u8::MAX);
        self.forwarded.leases.range(ends).map(|(_, &forward)| forward)
    }

    /// What has the port of a flow that shares it.
    pub(crate) fn sharer_of(&self, flow: &Flow) -> Sharer {
        match self.is_forwarded(flow) {
            true if self.lease_at(Side::Outside, flow.protocol(), flow.external()).is_some() => Sharer::Lease,
            true => Sharer::Forward,
            false => Sharer::Mapping,
        }
    }

    /// How many subscribers have a record of what PCP or NAT-PMP has told them.
    pub(crate) fn pcp_clients(&self) -> usize {
        self.forwarded.told.len()
    }

    /// The external address that one of them was told last.
    pub(crate) fn address_told_to(&self, subscriber: SubscriberId) -> Option<Ipv4Addr> {
        self.forwarded.told.get(&subscriber.ipv4()?).copied().filter(|it| !it.is_unspecified())
    }

    /// How many blocks of an address, which comes after its place, could be given to anybody. Those that forwards keep could not.
    pub(crate) fn free_blocks_on(&self, nat: &NatPlan, (place, address): (usize, Ipv4Addr)) -> usize {
        let free = self.ports.free_blocks();
        let unused =
            |(blocks, _): &(Range<u16>, _)| blocks.len() - free.count_taken_among(place, blocks.clone());
        free.count(place) - nat.kept_blocks.on(address).iter().map(unused).sum::<usize>()
    }

    /// The blocks of a subscriber's own forwards, in which it has every port of a `protocol`.
    pub(crate) fn blocks_filled_by_forwards(
        &self,
        nat: &NatPlan,
        subscriber: SubscriberId,
        (place, address): (usize, Ipv4Addr),
        protocol: Protocol,
    ) -> impl Iterator<Item = u16> {
        let own = nat.kept_blocks.on(address).iter().filter(move |&&(_, it)| subscriber.ipv4() == Some(it));
        own.flat_map(move |(blocks, _)| self.ports.free_blocks().taken_among(place, blocks.clone()))
            .filter(move |&block| self.ports.is_filled_by(subscriber, place, block, protocol))
    }

    /// Whether 1:1 NAT has given another subscriber's tunnels of this `protocol` an `external` address, and they may not have rested.
    pub(crate) fn has_anothers_tunnels(
        &self,
        subscriber: SubscriberId,
        protocol: Protocol,
        external: Ipv4Addr,
    ) -> bool {
        let holder = self.forwarded.holders.get(&(SocketAddrV4::new(external, 0), protocol as u8));
        holder.is_some_and(|(inside, _)| Some(*inside.ip()) != subscriber.ipv4())
    }

    /// Whether a flow shares the port of a forward, even of one that is no longer in the policy.
    #[inline]
    pub(crate) fn is_forwarded(&self, flow: &Flow) -> bool {
        flow.shares_port() && self.forwarded.holders.contains_key(&(flow.external(), flow.protocol_number()))
    }

    /// A copy of one of the shard's records that can be [judged](crate::Plan::forbids) without the others.
    pub fn listed<L: Layout>(&self, record: &Flow<L>) -> Flow<L> {
        record.listed_with(self.sharer_of(record.as_ipv4()))
    }
}
