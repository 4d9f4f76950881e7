//! Whether a limit of `docs/dev/admission.md` had really been reached when a flow was refused for it.
//!
//! All is counted from the owner's records at the moment of the refusal, and nothing from the counts that the NAT keeps.

use std::cell::LazyCell;
use std::collections::{BTreeSet, HashMap};
use std::net::{Ipv4Addr, SocketAddrV4};

use keel_functions::{Filtering, Flow, Layout, Occupancy, Plan, Protocol};
use keel_state::{Side, Slot, Store, TableSize};

/// A table with fewer vacancies may have no room for all the records that a new flow brings.
pub const LARGEST_OPENING: usize = 8;
/// The default `flows.inbound_share` is one part in this many.
const INBOUND_PART: usize = 4;

/// Whether a subscriber who has `held` of some `whole` may be refused more while `free` are left.
fn is_kept_from(held: usize, whole: usize, free: usize) -> bool {
    let reserve = (whole / 8).min(8192);
    free == 0 || free <= reserve && held >= (free / 16).max(1)
}

fn is_inbound(record: &Flow) -> bool {
    is_counted(record) && record.opener() == Side::Outside
}

/// Whether the record is a flow that counts against quotas and shares.
fn is_counted(record: &Flow) -> bool {
    record.is_flow() && !record.is_resting() && !record.is_asleep()
}

/// Whether the record gives its subscriber an entry in the table of subscribers.
fn is_a_subscribers(record: &Flow) -> bool {
    record.is_flow() || record.holds_port()
}

/// The last part of a large table, which is kept for subscribers that have few flows.
pub struct TableReserve {
    /// The table's room for all but the log's events.
    whole: usize,
    /// What a subscriber may always hold.
    assured: usize,
    /// Where each subscriber's records were last found. A search of the table for each refusal would take too long.
    slots: HashMap<Ipv4Addr, Vec<Slot>>,
}

impl TableReserve {
    /// For a shard with so many `slots`, and meant for so many `subscribers`.
    pub fn new(slots: usize, subscribers: usize) -> Self {
        Self {
            whole: slots,
            assured: (4 * slots).div_ceil(subscribers).min(slots / 64),
            slots: HashMap::new(),
        }
    }

    /// Whether the table is down to its reserve, and `subscriber` has all that it may hold there.
    pub fn excludes(&mut self, subscriber: Ipv4Addr, table: &Store<Flow<impl Layout>, Occupancy>) -> bool {
        let is_own = |&(_, record): &(Slot, &_)| {
            let record = &crate::traffic::first_line(record);
            *record.inside().ip() == subscriber && is_a_subscribers(record) && !is_inbound(record)
        };
        // This takes a search, and is needed only where the vacancies alone do not explain the refusal.
        let free_beside_events = LazyCell::new(|| {
            let records = table.records_from(Slot(0)).map(|(_, record)| crate::traffic::first_line(record));
            self.whole.saturating_sub(records.filter(|record| !record.is_event()).count())
        });
        let has_enough = |slots: &[Slot]| {
            let still_there = slots.iter().filter(|&&slot| {
                table.records_from(slot).next().is_some_and(|found| found.0 == slot && is_own(&found))
            });
            let held = still_there.count();
            let is_kept = |free| is_kept_from(held, self.whole, free);
            held >= self.assured && (is_kept(table.vacancies()) || is_kept(*free_beside_events))
        };
        let slots = self.slots.entry(subscriber).or_default();
        has_enough(slots) || {
            *slots = table.records_from(Slot(0)).filter(is_own).map(|(slot, _)| slot).collect();
            has_enough(slots)
        }
    }
}

/// Whether flows from outside have their share of something that one more from `remote` to `external` would need.
/// `records` are all those of the shard.
pub fn inbound_has_its_share(
    records: &[Flow],
    protocol: Protocol,
    [external, remote]: [SocketAddrV4; 2],
    plan: &Plan,
    TableSize { records: slots, derived: [subscribers, ..] }: TableSize,
    filtering_of: impl Fn(Ipv4Addr) -> Filtering,
) -> bool {
    let block_of = |end: SocketAddrV4| Some((*end.ip(), plan.logged_block_around(end.port())?));
    let is_translated = plan.shard_of_external(*external.ip()).is_some();
    let mapping = records.iter().find(|it| it.holds_port() && it.external() == external);
    let subscriber = *mapping.map_or(external, Flow::inside).ip();
    let inbound: Vec<_> = records.iter().filter(|it| is_inbound(it)).collect();

    let callers: Vec<_> = records.iter().filter(|it| is_inbound(it) || it.is_waiting_syn()).collect();
    let taken = callers.len();
    let for_flows = plan.flows_per_shard().saturating_sub(records.iter().filter(|it| !it.is_event()).count());
    let share =
        (taken + (slots as usize).saturating_sub(records.len()).min(for_flows)).div_ceil(INBOUND_PART);
    let held = inbound.iter().filter(|it| *it.inside().ip() == subscriber).count();
    let from_remote: Vec<_> = callers.iter().filter(|it| it.remote().ip() == remote.ip()).collect();
    let (free, is_first) =
        (share.saturating_sub(taken), from_remote.iter().all(|it| *it.inside().ip() != subscriber));
    let is_called = records
        .iter()
        .any(|it| it.has_called(*remote.ip()) && (it.external(), it.protocol()) == (external, protocol));
    let is_left_to_called =
        filtering_of(subscriber) == Filtering::EndpointIndependent && !is_called && 8 * free <= share / 8;
    let of_table = is_left_to_called
        || is_kept_from(held.max(from_remote.len()), share, free) && !(is_first && 2 * free > share / 8);

    let known: BTreeSet<_> =
        records.iter().filter(|it| is_a_subscribers(it)).map(|it| *it.inside().ip()).collect();
    let kept = inbound.iter().map(|it| *it.inside().ip()).collect::<BTreeSet<_>>().len();
    let entries = match known.contains(&subscriber) {
        true => plan.subscribers_per_shard(),
        false => kept + (subscribers as usize).saturating_sub(known.len()),
    };
    let of_subscribers = INBOUND_PART * (kept - usize::from(held > 0)) >= entries;

    let on_address = inbound.iter().map(|it| it.external()).filter(|it| it.ip() == external.ip());
    let blocks: BTreeSet<_> = on_address.map(block_of).collect();
    let [first, last] = plan.first_block().expect("there is a NAT").map(usize::from);
    let other_blocks = blocks.iter().filter(|&&block| block != block_of(external)).count();
    let of_blocks = is_translated && INBOUND_PART * other_blocks >= (65_536 - first) / (last - first + 1);

    // Neither of those may keep anyone from an end that its subscriber is using.
    let is_in_use = records.iter().any(|it| {
        let is_own = is_counted(it) && it.opener() == Side::Inside;
        is_own
            && if is_translated {
                it.external() == external && it.protocol() == protocol
            } else {
                *it.inside().ip() == subscriber
            }
    });

    of_table || !is_in_use && (of_subscribers || of_blocks)
}

/// Whether a packet from outside may leave the deadline of `flow` alone. `records` are all those of the shard.
///
/// The outside must have opened it. Such flows must have their share of the entries or blocks, and for a datagram those must be short.
pub fn may_withhold_refresh(records: &[Flow], flow: &Flow, plan: &Plan) -> bool {
    let (subscriber, external, is_tcp) =
        (*flow.inside().ip(), flow.external(), flow.protocol() == Protocol::Tcp);
    let is_rival = |it: &Flow| {
        let is_kept = if is_tcp { it.is_flow() } else { it.is_kept_by_outside() };
        is_kept && is_counted(it) && it.opener() == flow.opener()
    };
    let block_of = |it: &Flow| {
        let is_here = it.external().ip() == external.ip();
        plan.logged_block_around(it.external().port()).filter(|_| is_here)
    };
    let entries = |is_meant: &dyn Fn(&Flow) -> bool| {
        records.iter().filter(|it| is_meant(it)).map(|it| *it.inside().ip()).collect::<BTreeSet<_>>().len()
    };
    let blocks = |is_meant: &dyn Fn(&Flow) -> bool| {
        records.iter().filter(|it| is_meant(it)).filter_map(block_of).collect::<BTreeSet<_>>().len()
    };
    let is_limited = |rivals: usize, used: usize, whole: usize| {
        INBOUND_PART * rivals >= whole && (is_tcp || 3 * whole.saturating_sub(used) < whole)
    };

    let is_own = |it: &Flow| *it.inside().ip() == subscriber;
    let of_entries = is_limited(
        entries(&|it| is_rival(it) && !is_own(it)),
        entries(&is_a_subscribers),
        plan.subscribers_per_shard(),
    );
    let [first, last] = plan.first_block().expect("there is a NAT").map(usize::from);
    let of_blocks = plan.shard_of_external(*external.ip()).is_some()
        && is_limited(
            blocks(&|it| is_rival(it) && block_of(it) != block_of(flow)),
            blocks(&Flow::holds_port),
            (65_536 - first) / (last - first + 1),
        );
    flow.opener() == Side::Outside && (of_entries || of_blocks)
}

/// Whether only its subscriber's packets prolong a flow, by the default `timeouts.query_ports`.
pub fn is_query(flow: &Flow) -> bool {
    (flow.opener(), flow.protocol()) == (Side::Inside, Protocol::Udp)
        && [53, 123, 443].contains(&flow.remote().port())
}
