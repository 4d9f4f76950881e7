//! The last events on this node's disk, which the collector is sent whenever the node starts.
//!
//! An event reaches the log's files up to half a minute before it is known to be delivered, or is among the [arrears](super::arrears). Only
//! its shard remembers that it is on its way, and a blackout takes that memory.

use std::collections::BTreeSet;

use anyhow::Result;
use keel_functions::{BlockEvent, Happening, LogEntry};

use super::inventory::{FileId, Listing, PAGE, Page};
use super::sink::events_of;
use super::time::HOUR_MS;
use super::{Files, line};

/// Far longer than an event is on its way, even with a collector that is silent and a failover.
const SPAN_MS: u64 = 120_000;
/// Pages overlap by more than any event's line.
const OVERLAP: u64 = 1024;

/// Those of the last two minutes before `now_ms` in which anything was logged, oldest first. Each file is read from its end.
pub(super) fn events(files: &Files, now_ms: u64) -> Result<Vec<BlockEvent>> {
    let (listing, mut entries, mut newest_ms) = (Listing::read(files, None)?, BTreeSet::new(), 0);
    for (&hour, listed) in listing.hours.range(..=now_ms / HOUR_MS).rev().take(2) {
        for (&shard, &len) in &listed.lengths {
            let mut end = len;
            loop {
                let (from, mut newest_in_page_ms) = (end.saturating_sub(PAGE), 0);
                let page = Page::read(files, FileId { hour, shard }, from, end)?;
                for line in page.lines().map(<[u8]>::trim_ascii_end) {
                    let event = line::event(shard, line);
                    let time_ms =
                        event.map(|it| it.0.time_ms).or_else(|| Some(line::checkpoint(shard, line)?.time_ms));
                    newest_in_page_ms = newest_in_page_ms.max(time_ms.unwrap_or(0));
                    let Some((event, last_port, Some(serial))) = event else { continue };
                    let block = [event.block.port(), last_port];
                    if event.happening != Happening::Held && event.ports(&files.plan) == Some(block) {
                        entries.insert((event.time_ms, (shard, LogEntry::Event(event, serial))));
                    }
                }
                newest_ms = newest_ms.max(newest_in_page_ms);
                if from == 0 || newest_in_page_ms + SPAN_MS < newest_ms || newest_in_page_ms == 0 {
                    break;
                }
                end = from + OVERLAP;
            }
        }
    }
    Ok(events_of(
        entries.iter().filter(|&(time_ms, _)| time_ms + SPAN_MS >= newest_ms).map(|(_, entry)| entry),
    ))
}
