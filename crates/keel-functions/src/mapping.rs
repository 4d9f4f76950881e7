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
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use crate::flow::{Class, Typed, contents, index_for};
use crate::pcp::Nonce;
use crate::{Filtering, Flow, Layout, Middlebox, Occupancy, State};

/// The most that [`join`] inserts.
pub(crate) const RECORDS: usize = 2;
/// These records end with their last flow. But every record has a deadline, so theirs is put off by this much.
const KEEP: Duration = Duration::from_secs(86_400);
const ANYONE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
/// Bits of [`Sharing::marks`].
const NEEDS_FULL_REST: u64 = 1;
const LETS_IN_CALLED: u64 = 1 << 1;
const LETS_IN_ANYONE: u64 = 1 << 2;
/// The record's contents are [`Forwarding`].
const IS_FORWARD: u64 = 1 << 3;
/// The forward is one port of a range or of 1:1 NAT, and has its record only for its flows. With the next, the outside opened the first.
const IS_ON_DEMAND: u64 = 1 << 4;
const IS_FOR_CALLER: u64 = 1 << 5;
/// The forward's subscriber has asked for it, and it has a [`Lease`].
const IS_LEASED: u64 = 1 << 6;
/// Its flows are being ended, so it lets nobody in until its subscriber opens another.
const IS_SHUT: u64 = 1 << 7;

contents! {
    /// What a mapping or a permit has.
    pub(crate) struct Sharing {
        /// How many flows it counts, those that sleep included.
        flows: u64,
        marks: u64,
        deadline: ShardTime,
        /// The last different addresses that its endpoint has opened flows to, the latest first. Only a mapping with
        /// endpoint-independent filtering remembers them.
        called: [u32; 6],
    }
}

contents! {
    /// What the mapping of a static forward has.
    pub(crate) struct Forwarding {
        /// How many flows have its port.
        pub flows: u64,
        marks: u64,
        pub deadline: ShardTime,
        lease: Lease,
        unused: u32,
    }
}

/// The terms on which a subscriber has a forward by PCP.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Lease {
    pub nonce: Nonce,
    /// When it was last asked for.
    pub granted: ShardTime,
    pub until: ShardTime,
}

/// A mapping or a permit.
pub(crate) type SharedPort<L> = Typed<Sharing, L>;
/// The record by which a static forward has its port.
pub(crate) type ForwardRecord<L> = Typed<Forwarding, L>;

/// The mapping of an inside endpoint, which may be resting.
pub(crate) fn of<L: Layout>(
    state: &mut State<'_, L>,
    protocol: Protocol,
    inside: L::End,
) -> Option<(Slot, SharedPort<L>)> {
    SharedPort::find(state, Side::Inside, &sought(protocol, inside))
}

/// A record with the key that it has for packets from inside.
#[inline(always)]
pub(crate) fn sought<L: Layout>(protocol: Protocol, inside: L::End) -> Flow<L> {
    Flow::aside_for(inside, Class::Mapping, protocol as u8, [ANYONE; 2])
}

/// The mapping of a flow's inside endpoint, found with no transaction.
pub(crate) fn shared_by<L: Layout>(
    store: &Store<Flow<L>, Occupancy>,
    flow: &Flow<L>,
) -> Option<SharedPort<L>> {
    let index = index_for(Side::Inside);
    store.record_with(index, mapping_of(flow).key(index)).copied().map(SharedPort::of)
}

/// The same in a transaction that does not read it.
pub(crate) fn peek<L: Layout>(state: &State<'_, L>, flow: &Flow<L>) -> Option<SharedPort<L>> {
    let index = index_for(Side::Inside);
    state.peek(state.find(index, mapping_of(flow).key(index))?).copied().map(SharedPort::of)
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
    let mapping = at(state, headers).filter(|it| !it.is_shut_to_callers())?;
    let invitation = match mapping.filtering() {
        Filtering::AddressAndPortDependent => None,
        Filtering::AddressDependent => {
            live_at(state, headers, Class::Permit, SocketAddrV4::new(*headers.source.ip(), 0))
        }
        Filtering::EndpointIndependent => Some(mapping),
    };
    invitation
        .filter(|it| !it.is_shut_to_callers() && middlebox.has_live_flow(state, it))
        .map(|record| record.inside())
}

/// The mapping of the port that a packet from outside is for, unless it rests.
pub(crate) fn at<L: Layout>(state: &mut State<'_, L>, headers: &Headers) -> Option<SharedPort<L>> {
    live_at(state, headers, Class::Mapping, ANYONE)
}

fn live_at<L: Layout>(
    state: &mut State<'_, L>,
    headers: &Headers,
    class: Class,
    remote: SocketAddrV4,
) -> Option<SharedPort<L>> {
    let sought = Flow::aside(class, headers.protocol() as u8, [ANYONE, headers.destination, remote]);
    SharedPort::find(state, Side::Outside, &sought)
        .map(|(_, record)| record)
        .filter(|record| !record.is_resting())
}

impl<L: Layout> Flow<L> {
    /// Whether it is a mapping that has lately opened a flow to `remote`. Only those with endpoint-independent filtering remember.
    pub fn has_called(&self, remote: impl Into<IpAddr>) -> bool {
        let (IpAddr::V4(remote), called) = (remote.into(), SharedPort::of(*self).contents().called) else {
            return false;
        };
        self.class() == Class::Mapping && !remote.is_unspecified() && called.contains(&remote.to_bits())
    }

    /// Whether it is the record by which a static forward has its port.
    #[inline]
    pub fn is_forward(&self) -> bool {
        self.class() == Class::Mapping && SharedPort::of(*self).contents().marks & IS_FORWARD != 0
    }

    /// Whether it is that of a mapping which a subscriber has made by PCP or NAT-PMP.
    pub fn is_lease(&self) -> bool {
        self.is_forward() && SharedPort::of(*self).contents().marks & IS_LEASED != 0
    }

    /// How long a lease lasts beyond the record's deadline, at which it is only reviewed. For any other record that is no time.
    pub fn lease_beyond_deadline(&self) -> std::time::Duration {
        let millis = ForwardRecord::of(*self).lease().map_or(0, |it| it.until.millis_since(self.deadline));
        std::time::Duration::from_millis(millis.max(0) as u64)
    }
}

impl<L: Layout> ForwardRecord<L> {
    /// One with no flows. Its external end stands as its remote one too, so that its inside end may have other mappings.
    pub fn between(protocol: Protocol, inside: SocketAddrV4, external: SocketAddrV4) -> Self {
        let keys = Flow::aside(Class::Mapping, protocol as u8, [inside, external, external]);
        Self::new(keys, Forwarding { marks: IS_FORWARD, ..Forwarding::new_zeroed() })
    }

    /// The same record, as one that is made for a flow which `opener` opens.
    pub fn on_demand(mut self, opener: Side) -> Self {
        self.contents_mut().marks |= IS_ON_DEMAND | if opener == Side::Outside { IS_FOR_CALLER } else { 0 };
        self
    }

    pub fn with_lease(mut self, lease: Option<Lease>) -> Self {
        let forwarding = self.contents_mut();
        forwarding.marks = forwarding.marks & !IS_LEASED | lease.map_or(0, |_| IS_LEASED);
        forwarding.lease = lease.unwrap_or_else(Lease::new_zeroed);
        self
    }

    pub fn lease(&self) -> Option<Lease> {
        self.is_lease().then(|| self.contents().lease)
    }

    pub fn is_on_demand(&self) -> bool {
        self.contents().marks & IS_ON_DEMAND != 0
    }

    /// Whether it counts against the outside's share of the table.
    pub fn is_for_caller(&self) -> bool {
        self.contents().marks & IS_FOR_CALLER != 0
    }
}

impl<L: Layout> SharedPort<L> {
    /// How many flows it counts, those that sleep included.
    pub fn flows(&self) -> u64 {
        self.contents().flows
    }

    /// Whether it has had a flow whose port would rest for all of `nat.port_rest_s`.
    pub fn needs_full_rest(&self) -> bool {
        self.contents().marks & NEEDS_FULL_REST != 0
    }

    pub fn is_shut_to_callers(&self) -> bool {
        self.contents().marks & IS_SHUT != 0
    }

    pub fn shut_to_callers(mut self, is: bool) -> Self {
        self.contents_mut().marks = self.contents().marks & !IS_SHUT | if is { IS_SHUT } else { 0 };
        self
    }

    pub fn filtering(&self) -> Filtering {
        match self.contents().marks & (LETS_IN_CALLED | LETS_IN_ANYONE) {
            LETS_IN_CALLED => Filtering::AddressDependent,
            LETS_IN_ANYONE => Filtering::EndpointIndependent,
            _ => Filtering::AddressAndPortDependent,
        }
    }
}

impl Sharing {
    /// Before its first flow.
    fn new(filtering: Filtering) -> Self {
        let marks = match filtering {
            Filtering::AddressAndPortDependent => 0,
            Filtering::AddressDependent => LETS_IN_CALLED,
            Filtering::EndpointIndependent => LETS_IN_ANYONE,
        };
        Self { flows: 0, marks, deadline: ShardTime(0), called: [0; 6] }
    }

    fn note_call(&mut self, remote: Ipv4Addr) {
        let mut carried = remote.to_bits();
        for address in &mut self.called {
            carried = std::mem::replace(address, carried);
            if carried == remote.to_bits() {
                break;
            }
        }
    }
}

/// Counts a new flow in the mapping that its inside end has `found`, or else in a new one. The `filtering` must be that mapping's.
pub(crate) fn join<L: Layout>(
    state: &mut State<'_, L>,
    found: Option<Slot>,
    filtering: Filtering,
    flow: &Flow<L>,
) {
    count_in(state, found, mapping_of(flow), filtering, flow);
    if filtering == Filtering::AddressDependent {
        let (permit, index) = (permit_of(flow), index_for(Side::Inside));
        count_in(state, state.find(index, permit.key(index)), permit, filtering, flow);
    }
}

/// Counts a new `flow` in the record with these `keys`, which may have been `found`.
#[inline(always)]
fn count_in<L: Layout>(
    state: &mut State<'_, L>,
    found: Option<Slot>,
    keys: Flow<L>,
    filtering: Filtering,
    flow: &Flow<L>,
) {
    let mut sharing =
        found.map_or(Sharing::new(filtering), |slot| SharedPort::of(state.get(slot)).contents());
    (sharing.flows, sharing.deadline) = (sharing.flows + 1, state.now().after(KEEP));
    sharing.marks &= !IS_SHUT;
    if filtering == Filtering::EndpointIndependent && flow.opener() == Side::Inside {
        sharing.note_call(*flow.as_ipv4().remote().ip());
    }
    state.put(found, &SharedPort::new(keys, sharing)).expect("the caller has checked for room");
}

/// Counts a flow that has ended, and returns its mapping if that has no others.
pub(crate) fn leave<L: Layout>(
    state: &mut State<'_, L>,
    flow: &Flow<L>,
    needs_full_rest: bool,
) -> Option<(Slot, SharedPort<L>)> {
    let mut unused = None;
    for keys_for in [mapping_of, permit_of] {
        // It outlives its flows, unless bad memory has changed its count. The backups have that count too, and would each stop in turn.
        let Some((slot, mut record)) = SharedPort::find(state, Side::Inside, &keys_for(flow)) else {
            continue;
        };
        let (unused_ms, sharing) = (unused_ms(state.now(), &record), record.contents_mut());
        sharing.flows = sharing.flows.saturating_sub(1);
        sharing.marks |= u64::from(needs_full_rest) * NEEDS_FULL_REST;
        // The sleepers may be the last to end, and its port's rest must not count from before this flow's time.
        if state.has_sleepers() || flow.is_asleep() {
            let slept_ms = if flow.is_asleep() { flow.slept_ms(state.now()) } else { 0 };
            sharing.deadline = sharing.deadline.plus_millis(unused_ms.saturating_sub(slept_ms).max(0) as u32);
        }
        match record.class() {
            _ if record.flows() > 0 => state.update(slot, &record),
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
pub(crate) fn keep<L: Layout>(state: &mut State<'_, L>, slot: Slot, record: Flow<L>) {
    state.update(slot, &record.with_deadline(state.now().after(KEEP)));
}

/// The keys of a flow's mapping.
#[inline(always)]
pub(crate) fn mapping_of<L: Layout>(flow: &Flow<L>) -> Flow<L> {
    keys_of(flow, Class::Mapping, ANYONE)
}

/// And of its permit.
#[inline(always)]
fn permit_of<L: Layout>(flow: &Flow<L>) -> Flow<L> {
    keys_of(flow, Class::Permit, SocketAddrV4::new(*flow.as_ipv4().remote().ip(), 0))
}

#[inline(always)]
fn keys_of<L: Layout>(flow: &Flow<L>, class: Class, remote: SocketAddrV4) -> Flow<L> {
    let ends = flow.as_ipv4();
    flow.of_same_host(class, flow.protocol_number(), [ends.inside(), ends.external(), remote])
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
