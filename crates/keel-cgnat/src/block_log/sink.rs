//! What the sinks have in common.

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use keel_functions::{BlockEvent, Happening, LogEntry, Plan, Sinks};
use keel_state::ShardId;

use super::contacts::Contacts;
use crate::process::calendar_ms;

/// Events that may wait for one sink.
pub(super) const QUEUE: usize = 1 << 16;
/// A sink lets them gather for this long. Waking it for each would cost a worker more than the event did.
pub(crate) const GATHER: Duration = Duration::from_millis(250);
/// For so long an event waits in its shard for a collector that is down or behind. It is then put where a blackout cannot take it.
const DEFER_AFTER_MS: u64 = 12_000;

/// An event or a checkpoint, and its shard.
pub type Entry = (ShardId, LogEntry);

/// What the sinks need of the node.
pub(crate) trait Host: Clone + Send + 'static {
    /// Tells the events' shards that `sinks` has them for good.
    fn confirm(&self, entries: Vec<Entry>, sinks: Sinks);

    /// Has each shard that the node owns report a checkpoint, if one is due.
    fn checkpoint(&self);

    /// The newest plan.
    fn plan(&self) -> Arc<Plan>;

    /// Whether events that wait for the collector are to go to the disks, since a shard needs their room, or is about to end.
    async fn needs_room(&self) -> bool;

    /// Events of other times are to go to the disks in any case. Later ones are from before the calendar was set back.
    fn times_to_wait_in_memory(&self) -> Range<u64> {
        let now_ms = calendar_ms();
        now_ms.saturating_sub(DEFER_AFTER_MS)..now_ms + DEFER_AFTER_MS
    }

    /// `None` if the node is too busy to say.
    async fn contacts(&self) -> Option<Contacts>;
}

/// What the collector is sent for some entries. A block that was held when its log began may be released before its turn to be
/// logged as assigned, and a release in IPFIX does not say since when. So the assignment is sent too, perhaps as a repeat.
pub(super) fn events_of<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<BlockEvent> {
    let mut events = Vec::new();
    for &(_, entry) in entries {
        let LogEntry::Event(event, serial) = entry else { continue };
        if event.happening == Happening::Released && event.since_ms == serial.log_ms {
            events.push(BlockEvent { time_ms: event.since_ms, happening: Happening::Assigned, ..event });
        }
        events.push(event);
    }
    events
}

pub(crate) fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().expect("it needs only descriptors")
}

/// Waits a moment, and returns the events that have come.
pub(super) fn gather(queue: &Receiver<Entry>) -> Vec<Entry> {
    std::thread::sleep(GATHER);
    queue.try_iter().take(QUEUE).collect()
}
