//! Endpoint-independent mapping (RFC 4787, sections 4.1 and 5).
//!
//! The port belongs to a record of its own, the *mapping*, which counts the flows that share it. Address-dependent
//! filtering adds a *permit* for each remote address, which counts likewise. Only opening and ending a flow touch
//! either, so a flow's other packets cost what they always do.
//!
//! A mapping has the kind of filtering under which its port was given out, whatever its subscriber's class has since.

use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use keel_packet::{Headers, Protocol};
use keel_state::{Record, ShardTime, Side, Slot, Store};
use zerocopy::transmute;

use crate::flow::{Class, index_for};
use crate::{Filtering, Flow, Layout, Middlebox, Occupancy, State};

/// The most that [`join`] inserts.
pub(crate) const RECORDS: usize = 2;
/// These records end with their last flow. But every record has a deadline, so theirs is put off by this much.
const KEEP: Duration = Duration::from_secs(86_400);
const ANYONE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
/// A mapping has these bits where a flow counts its bytes.
const NEEDS_FULL_REST: u64 = 1;
const LETS_IN_CALLED: u64 = 1 << 1;
const LETS_IN_ANYONE: u64 = 1 << 2;
const IS_FORWARD: u64 = 1 << 3;

/// The mapping of an inside endpoint, which may be resting.
pub(crate) fn of<L: Layout>(
    state: &mut State<'_, L>,
    protocol: Protocol,
    inside: L::End,
) -> Option<(Slot, Flow<L>)> {
    find(state, Side::Inside, &Flow::aside_for(inside, Class::Mapping, protocol as u8, [ANYONE; 2]))
}

/// The mapping of a flow's inside endpoint, found with no transaction.
pub(crate) fn shared_by<'a, L: Layout>(
    store: &'a Store<Flow<L>, Occupancy>,
    flow: &Flow<L>,
) -> Option<&'a Flow<L>> {
    let (index, sought) = (index_for(Side::Inside), records_of(Filtering::EndpointIndependent, flow).next()?);
    store.record_with(index, sought.key(index))
}

/// The same in a transaction that does not read it.
pub(crate) fn peek<'a, L: Layout>(state: &'a State<'_, L>, flow: &Flow<L>) -> Option<&'a Flow<L>> {
    let (index, sought) = (index_for(Side::Inside), records_of(Filtering::EndpointIndependent, flow).next()?);
    state.peek(state.find(index, sought.key(index))?)
}

/// For how long no flow has joined a mapping, or left it to sleepers.
pub(crate) fn unused_ms<L: Layout>(now: ShardTime, mapping: &Flow<L>) -> i32 {
    now.after(KEEP).millis_since(mapping.deadline)
}

/// The inside endpoint whose mapping lets a packet from outside open a flow.
#[inline]
pub(crate) fn inviter<L: Layout>(
    middlebox: &Middlebox<L>,
    state: &mut State<'_, L>,
    headers: &Headers<L::End>,
) -> Option<L::End> {
    if !state.derived().has_mappings() || headers.protocol() == Protocol::Icmp {
        return None;
    }
    let headers = &headers.ipv4()?;
    let mapping = at(state, headers)?;
    let invitation = match mapping.filtering() {
        Filtering::AddressAndPortDependent => None,
        Filtering::AddressDependent => {
            live_at(state, headers, Class::Permit, SocketAddrV4::new(*headers.source.ip(), 0))
        }
        Filtering::EndpointIndependent => Some(mapping),
    };
    invitation.filter(|it| middlebox.has_live_flow(state, it)).map(|record| record.inside())
}

/// The mapping of the port that a packet from outside is for, unless it rests.
pub(crate) fn at<L: Layout>(state: &mut State<'_, L>, headers: &Headers) -> Option<Flow<L>> {
    live_at(state, headers, Class::Mapping, ANYONE)
}

fn live_at<L: Layout>(
    state: &mut State<'_, L>,
    headers: &Headers,
    class: Class,
    remote: SocketAddrV4,
) -> Option<Flow<L>> {
    let sought = Flow::aside(class, headers.protocol() as u8, [ANYONE, headers.destination, remote]);
    find(state, Side::Outside, &sought).map(|(_, record)| record).filter(|record| !record.is_resting())
}

/// The last different addresses that an endpoint has opened flows to, the latest first. A mapping has them where a flow has
/// its connection.
type Called = [u32; 6];

impl<L: Layout> Flow<L> {
    /// Whether it is a mapping that has lately opened a flow to `remote`. Only those with endpoint-independent filtering remember.
    pub fn has_called(&self, remote: impl Into<IpAddr>) -> bool {
        let IpAddr::V4(remote) = remote.into() else { return false };
        let called: Called = transmute!(self.tcp);
        self.class() == Class::Mapping && !remote.is_unspecified() && called.contains(&remote.to_bits())
    }

    /// The mapping of a static forward. Its external end stands as its remote one too, so that its inside end may have others.
    pub(crate) fn of_forward(protocol: Protocol, inside: SocketAddrV4, external: SocketAddrV4) -> Self {
        let mut record = Self::aside(Class::Mapping, protocol as u8, [inside, external, external]);
        record.bytes = IS_FORWARD;
        record
    }

    /// Whether it is the record by which a static forward has its port.
    #[inline]
    pub fn is_forward(&self) -> bool {
        self.class() == Class::Mapping && self.bytes & IS_FORWARD != 0
    }

    /// Whether a mapping has had a flow whose port would rest for all of `nat.port_rest_s`.
    pub(crate) fn needs_full_rest(&self) -> bool {
        self.bytes & NEEDS_FULL_REST != 0
    }

    /// Of a mapping.
    pub(crate) fn filtering(&self) -> Filtering {
        match self.bytes & (LETS_IN_CALLED | LETS_IN_ANYONE) {
            LETS_IN_CALLED => Filtering::AddressDependent,
            LETS_IN_ANYONE => Filtering::EndpointIndependent,
            _ => Filtering::AddressAndPortDependent,
        }
    }
}

fn note_call<L: Layout>(mapping: &mut Flow<L>, remote: Ipv4Addr) {
    let mut called: Called = transmute!(mapping.tcp);
    let displaced = called.iter().position(|&it| it == remote.to_bits()).unwrap_or(called.len() - 1);
    called[..=displaced].rotate_right(1);
    called[0] = remote.to_bits();
    mapping.tcp = transmute!(called);
}

/// Counts a new flow. If it has a mapping already, the `filtering` must be that one's.
pub(crate) fn join<L: Layout>(state: &mut State<'_, L>, filtering: Filtering, flow: &Flow<L>) {
    let marks = match filtering {
        Filtering::AddressAndPortDependent => 0,
        Filtering::AddressDependent => LETS_IN_CALLED,
        Filtering::EndpointIndependent => LETS_IN_ANYONE,
    };
    for mut fresh in records_of(filtering, flow) {
        let found = find(state, Side::Inside, &fresh);
        fresh.tally = found.map_or(0, |(_, record)| record.tally) + 1;
        fresh.bytes = found.map_or(marks, |(_, record)| record.bytes);
        fresh.deadline = state.now().after(KEEP);
        if filtering == Filtering::EndpointIndependent {
            fresh.tcp = found.map_or(fresh, |(_, record)| record).tcp;
            if flow.opener() == Side::Inside {
                note_call(&mut fresh, *flow.as_ipv4().remote().ip());
            }
        }
        match found {
            Some((slot, _)) => state.update(slot, &fresh),
            None => _ = state.insert(&fresh).expect("the caller has checked for room"),
        }
    }
}

/// Counts a flow that has ended, and returns its mapping if that has no others.
pub(crate) fn leave<L: Layout>(
    state: &mut State<'_, L>,
    flow: &Flow<L>,
    needs_full_rest: bool,
) -> Option<(Slot, Flow<L>)> {
    let mut unused = None;
    for sought in records_of(Filtering::AddressDependent, flow) {
        // It outlives its flows, unless bad memory has changed its count. The backups have that count too, and would each stop in turn.
        let Some((slot, mut record)) = find(state, Side::Inside, &sought) else { continue };
        record.tally = record.tally.saturating_sub(1);
        record.bytes |= u64::from(needs_full_rest) * NEEDS_FULL_REST;
        // The sleepers may be the last to end, and its port's rest must not count from before this flow's time.
        if state.has_sleepers() || flow.is_asleep() {
            let slept_ms = if flow.is_asleep() { flow.slept_ms(state.now()) } else { 0 };
            let unused_ms = unused_ms(state.now(), &record);
            record.deadline = record.deadline.plus_millis(unused_ms.saturating_sub(slept_ms).max(0) as u32);
        }
        match record.class() {
            _ if record.tally > 0 => state.update(slot, &record),
            Class::Mapping => unused = Some((slot, record)),
            _ => state.remove(slot),
        }
        if record.filtering() != Filtering::AddressDependent {
            break;
        }
    }
    unused
}

/// Puts off the deadline of a mapping or a permit that is in use.
pub(crate) fn keep<L: Layout>(state: &mut State<'_, L>, slot: Slot, mut record: Flow<L>) {
    record.deadline = state.now().after(KEEP);
    state.update(slot, &record);
}

fn records_of<L: Layout>(filtering: Filtering, flow: &Flow<L>) -> impl Iterator<Item = Flow<L>> {
    let ends = flow.as_ipv4();
    let record = |class, remote| {
        flow.of_same_host(class, flow.protocol() as u8, [ends.inside(), ends.external(), remote])
    };
    let permit = record(Class::Permit, SocketAddrV4::new(*ends.remote().ip(), 0));
    std::iter::once(record(Class::Mapping, ANYONE))
        .chain((filtering == Filtering::AddressDependent).then_some(permit))
}

/// The record that has the key which `sought` has for packets from `side`.
pub(crate) fn find<L: Layout>(
    state: &mut State<'_, L>,
    side: Side,
    sought: &Flow<L>,
) -> Option<(Slot, Flow<L>)> {
    let slot = state.find(index_for(side), sought.key(index_for(side)))?;
    Some((slot, state.get(slot)))
}
