//! The record of who held each block of ports, up to the point where the node takes over.
//!
//! An *event* is a record in the shard's table, written in the transaction that takes or frees the block. So every
//! complete copy has it before any packet uses the block. It is reported through the gate, so that nothing is reported
//! which a failure could undo, and again and again, by whoever owns the shard, until every sink has confirmed it.
//!
//! Only an assignment needs room, and it can be refused. A release takes the room of its block's record, and the hourly
//! `held` event waits inside that record, so neither depends on the table or the backlog.

pub(crate) mod count;
mod event;
pub(crate) mod flows;
pub(crate) mod run_record;
pub(crate) mod runs;
mod stored;
pub(crate) mod switch;

use std::net::SocketAddrV4;
use std::time::Duration;

use keel_state::{Exit, Side, Slot};

use self::count::Count;
pub use self::event::{BlockEvent, Checkpoint, Era, Happening, LogEntry, Serial};
use self::event::{LogRecord, NOBODY, Stamp, report_of};
use crate::flow::Class;
use crate::plan::{LogPlan, Sinks};
use crate::{DropReason, Flow, Layout, State, SubscriberName};

/// A block that is still held is logged again this often, so that nobody need search further back (RFC 7422, section 3).
pub const RENEWAL: Duration = Duration::from_secs(3600);
/// How far back a search must go to find every block that is held, if the [`Checkpoint`]s say that all were punctual.
pub const LAPSE: Duration = RENEWAL.saturating_mul(2);
/// A calendar that gains or loses more than this against the shard's clock, between two checkpoints, has made a step, and
/// begins an [`Era`]. It is far more than the shard's clock loses in a failover, and half of the tolerance of `keel who`.
pub const STEP: Duration = Duration::from_millis(500);
/// The hours that were missed while the disks were down are logged afterwards, up to this far back.
const CATCH_UP: Duration = Duration::from_hours(7 * 24);
/// An event is reported again when it has become twice as old, but within these bounds.
const REPEAT: [Duration; 2] = [Duration::from_secs(8), Duration::from_secs(60)];

/// The vacancies that [`assign`] needs.
pub(crate) fn room_to_assign<L: Layout>(state: &State<'_, L>) -> usize {
    LogPlan::RECORDS_TO_ASSIGN + usize::from(!state.derived().has_log())
}

/// Logs that a free block goes to a subscriber, unless the backlog is full, or an earlier log is still being cleared away.
pub(crate) fn assign<L: Layout>(
    state: &mut State<'_, L>,
    log: &LogPlan,
    now_ms: u64,
    subscriber: SubscriberName,
    block: SocketAddrV4,
) -> Result<(), DropReason> {
    if state.derived().backlog() >= log.backlog || state.derived().has_remains_of_log() {
        return Err(DropReason::BacklogFull);
    }
    let count = Count::read(state, now_ms);
    log_assignment(state, log, count, BlockEvent::assigned(subscriber, block, now_ms));
    Ok(())
}

fn log_assignment<L: Layout>(state: &mut State<'_, L>, log: &LogPlan, mut count: Count, event: BlockEvent) {
    let mut record = event.to_block::<L>();
    let stamp = count.stamp(&mut record, event.time_ms, Sinks(0));
    assert!(count.write(state), "the caller has checked for room");
    record.contents_mut().deadline = state.now().after(RENEWAL);
    state.insert(&record).expect("the caller has checked for room");
    publish(state, None, event, stamp, log.sinks);
}

/// What a block's record is found by, from outside.
fn block_key<L: Layout>(block: SocketAddrV4) -> Flow<L> {
    Flow::aside(Class::Block, 0, [NOBODY, block, NOBODY])
}

/// Logs that a block is free, unless it is in a run. The caller has just removed the record of its last port.
pub(crate) fn release<L: Layout>(
    state: &mut State<'_, L>,
    sinks: Sinks,
    now_ms: u64,
    subscriber: SubscriberName,
    block: SocketAddrV4,
) {
    if runs::has_block(state, block) {
        return;
    }
    let Some((slot, record)) = LogRecord::find(state, Side::Outside, &block_key(block)) else {
        // It was held when the log began, and has not had its turn in the `switch`.
        let mut count = Count::read(state, now_ms);
        let (since_ms, happening, stamp) = (count.began_ms(), Happening::Released, count.next(now_ms));
        count.write(state);
        let event = BlockEvent { time_ms: now_ms, happening, since_ms, subscriber, block, run: None };
        return publish(state, None, event, stamp, sinks);
    };
    release_record(state, sinks, now_ms, slot, record);
}

/// The `record` of a block or a run becomes the event. A `held` event that still waits in it takes one more.
fn release_record<L: Layout>(
    state: &mut State<'_, L>,
    sinks: Sinks,
    now_ms: u64,
    slot: Slot,
    record: LogRecord<L>,
) {
    if let Some((held, sinks)) = BlockEvent::from_report(report_of(&record)) {
        publish(state, None, held, record.contents().stamp, sinks);
    }
    let mut count = Count::read(state, now_ms);
    // The block's last event may be from a node whose calendar was ahead by less than a step.
    let time_ms = count.date_of(record.contents().stamp).map_or(now_ms, |last_ms| last_ms.max(now_ms));
    let stamp = count.next(time_ms);
    count.write(state);
    publish(state, Some(slot), BlockEvent::about(&record, Happening::Released, time_ms), stamp, sinks);
}

/// Reports that a block is still held, or does so again. IPFIX has no such event.
pub(crate) fn renew<L: Layout>(state: &mut State<'_, L>, now_ms: u64, slot: Slot) {
    let mut record = LogRecord::of(state.get(slot));
    let mut count = Count::read(state, now_ms);
    let due_ms = count.renewal_due_ms(&record);
    if now_ms > due_ms + count::LEEWAY.as_millis() as u64 {
        count.note_lateness();
    }
    if record.contents().sinks == 0 {
        let since_ms = Some(record.contents().since_ms).filter(|&since_ms| since_ms <= now_ms).unwrap_or(0);
        let earliest_ms = now_ms.saturating_sub(CATCH_UP.as_millis() as u64).max(since_ms);
        count.stamp(&mut record, due_ms.clamp(earliest_ms, now_ms), Sinks::DISK);
    }
    count.write(state);
    record.contents_mut().deadline = state.now().after(age(&record, now_ms).clamp(REPEAT[0], REPEAT[1]));
    state.update(slot, &record);
    state.emit(Exit::Report, report_of(&record));
}

/// Reports an event again.
pub(crate) fn repeat<L: Layout>(state: &mut State<'_, L>, sinks: Sinks, now_ms: u64, slot: Slot) {
    let mut record = LogRecord::of(state.get(slot));
    // Only the collector can wait. A report may be lost in every failover, however old the event is by then, and
    // `keel who` has a gap until the disks have it.
    let is_on_disks = !record.contents().waits_for().has(Sinks::DISK);
    let wait = if is_on_disks { age(&record, now_ms).clamp(REPEAT[0], REPEAT[1]) } else { REPEAT[0] };
    record.contents_mut().deadline = state.now().after(wait);
    // The operator may have taken the collector out of the configuration.
    if keep_for(state, slot, record, sinks.0) {
        state.emit(Exit::Report, report_of(&record));
    }
}

pub(crate) fn confirm<L: Layout>(state: &mut State<'_, L>, now_ms: u64, event: &BlockEvent, sinks: Sinks) {
    if let Some((slot, record)) = find_waiting(state, event, &event.to_record()) {
        keep_for(state, slot, record, !sinks.0);
    } else if event.happening == Happening::Held
        && sinks.has(Sinks::DISK)
        && let Some((slot, mut block)) = find_waiting(state, event, &event.to_block())
    {
        let due_ms = Count::read(state, now_ms).renewal_due_ms(&block);
        let left = Duration::from_millis(due_ms.saturating_sub(now_ms)).min(RENEWAL);
        block.contents_mut().sinks &= !Sinks::DISK.0 as u16;
        block.contents_mut().deadline = state.now().after(left);
        state.update(slot, &block);
    }
}

/// The key leaves out the subscriber, and a calendar that is set back can give the block's next event the same one.
fn find_waiting<L: Layout>(
    state: &mut State<'_, L>,
    event: &BlockEvent,
    sought: &LogRecord<L>,
) -> Option<(Slot, LogRecord<L>)> {
    LogRecord::find(state, Side::Outside, sought).filter(|(_, record)| {
        BlockEvent::from_report(report_of(record)).is_some_and(|(waiting, _)| waiting == *event)
    })
}

/// Of an event, or of a block's last event.
fn age<L: Layout>(record: &LogRecord<L>, now_ms: u64) -> Duration {
    Duration::from_millis(now_ms.saturating_sub(record.contents().stamp.time_ms))
}

/// Leaves an event waiting for no other sinks than these, and returns whether any of them still lacks it.
fn keep_for<L: Layout>(state: &mut State<'_, L>, slot: Slot, mut event: LogRecord<L>, sinks: u64) -> bool {
    event.contents_mut().sinks &= sinks as u16;
    if event.contents().sinks == 0 {
        state.remove(slot)
    } else {
        state.update(slot, &event)
    }
    event.contents().sinks != 0
}

/// Whether another record has one of this one's keys.
fn has_twin<L: Layout>(state: &State<'_, L>, record: &Flow<L>) -> bool {
    (0..2).any(|index| state.find(index, keel_state::Record::key(record, index)).is_some())
}

fn publish<L: Layout>(
    state: &mut State<'_, L>,
    in_place_of: Option<Slot>,
    mut event: BlockEvent,
    stamp: Stamp,
    sinks: Sinks,
) {
    // Keys must be unique, even if the calendar stands still or is set back.
    while has_twin(state, &*event.to_record()) {
        event.time_ms += 1;
    }
    let mut record = event.to_record::<L>();
    let logged = record.contents_mut();
    logged.stamp = Stamp { time_ms: event.time_ms, ..stamp };
    (logged.sinks, logged.deadline) = (sinks.0 as u16, state.now().after(REPEAT[0]));
    state.put(in_place_of, &record).expect("the caller has made sure of room");
    state.emit(Exit::Report, report_of(&record));
}
