//! The one record that counts a shard's events, so that a reader of the log can tell whether any is missing.

use std::time::Duration;

use keel_state::{Exit, ShardTime, Side, Slot};
use zerocopy::IntoBytes;

use super::event::{NOBODY, Stamp};
use super::{LAPSE, RENEWAL};
use crate::flow::Class;
use crate::mapping::find;
use crate::{Flow, State};

/// How late a block may come up and still be punctual. Twice this must fit between [`RENEWAL`] and [`LAPSE`], since
/// lateness is noticed only now and then.
pub(super) const LEEWAY: Duration = LAPSE.saturating_sub(RENEWAL).checked_div(4).unwrap();

/// Whether the shard has the record yet. The first event or checkpoint makes it.
pub(super) fn exists(state: &mut State<'_>) -> bool {
    find(state, Side::Outside, &key()).is_some()
}

/// Numbers an event that is dated `time_ms`.
pub(super) fn next(state: &mut State<'_>, time_ms: u64) -> Stamp {
    let record = change(state, time_ms, |_, stamp| stamp.number += 1);
    Stamp { time_ms, ..Stamp::of(&record.expect("room was made sure of before the first event")) }
}

/// Keeps the checkpoints from vouching for a time at which some block's hourly event is overdue.
pub(super) fn note_lateness(state: &mut State<'_>, now_ms: u64) {
    change(state, now_ms, |punctual_from_ms, _| *punctual_from_ms = after_leeway(now_ms));
}

/// Reports how many events there have been, unless the last such report is less than `interval` old.
pub(crate) fn checkpoint(state: &mut State<'_>, now_ms: u64, interval: Duration) {
    let age = |stamp: Stamp| Duration::from_millis(now_ms.abs_diff(stamp.time_ms));
    if find(state, Side::Outside, &key()).is_some_and(|(_, record)| age(Stamp::of(&record)) < interval) {
        return;
    }
    let record = change(state, now_ms, |punctual_from_ms, stamp| {
        // The shard has been without an owner, or the calendar has jumped. Blocks are yet to be found overdue.
        if age(*stamp) > LEEWAY {
            *punctual_from_ms = after_leeway(now_ms);
        }
        stamp.time_ms = now_ms;
    });
    if let Some(record) = record {
        state.emit(Exit::Report, record.as_bytes());
    }
}

/// The record never expires.
pub(crate) fn keep(state: &mut State<'_>, slot: Slot) {
    let mut record = state.get(slot);
    record.deadline = state.now().after(ShardTime::MAX_SPAN / 2);
    state.update(slot, &record);
}

fn after_leeway(now_ms: u64) -> u64 {
    now_ms + LEEWAY.as_millis() as u64
}

fn key() -> Flow {
    Flow::aside(Class::EventCount, 0, [NOBODY; 3])
}

/// `None` if there is no record, and no room for one.
fn change(state: &mut State<'_>, now_ms: u64, change: impl FnOnce(&mut u64, &mut Stamp)) -> Option<Flow> {
    let found = find(state, Side::Outside, &key());
    let (mut record, mut stamp) = match found {
        Some((_, record)) => (record, Stamp::of(&record)),
        None => {
            let mut record = key();
            (record.bytes, record.deadline) = (now_ms, state.now().after(RENEWAL));
            (record, Stamp { log_ms: now_ms, number: 0, time_ms: now_ms })
        }
    };
    change(&mut record.bytes, &mut stamp);
    stamp.put_on(&mut record);
    state.put(found.map(|(slot, _)| slot), &record).map(|_| record)
}
