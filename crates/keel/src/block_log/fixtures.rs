//! What the sinks' tests send.

use std::sync::Arc;

use keel_functions::{BlockEvent, Happening, LogEntry, Plan, Serial};
use keel_state::ShardId;

use super::Entry;

const LOG_MS: u64 = 1_700_000_000_000;

pub fn plan() -> Arc<Plan> {
    let settings = toml::from_str("subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['198.18.0.1']");
    Arc::new(Plan::new(settings.unwrap(), 1).unwrap())
}

/// One event a minute.
pub fn event(number: u64) -> Entry {
    let (time_ms, block) = (LOG_MS + number * 60_000, "198.18.0.1:1024".parse().unwrap());
    let subscriber = [100, 64, 0, 1].into();
    let event = BlockEvent { time_ms, happening: Happening::Assigned, since_ms: time_ms, subscriber, block };
    (ShardId(0), LogEntry::Event(event, Serial { log_ms: LOG_MS, number }))
}
