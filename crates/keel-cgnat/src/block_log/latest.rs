//! The last events on this node's disk, which the collector is sent whenever the node starts.
//!
//! An event reaches the log's files seconds before it is known to be delivered, or is among the [arrears](super::arrears). Only
//! its shard remembers that it is on its way, and a blackout takes that memory.

use anyhow::Result;
use keel_functions::{BlockEvent, Happening, LogEntry};

use super::inventory::{FileId, Listing, PAGE, Page};
use super::sink::events_of;
use super::time::HOUR_MS;
use super::{Files, line};

/// Far longer than an event is on its way, even with a collector that is silent and a failover.
const SPAN_MS: u64 = 60_000;

/// Those of the last minute before `now_ms` in which anything was logged, oldest first. Of each file only the last page is read.
pub(super) fn events(files: &Files, now_ms: u64) -> Result<Vec<BlockEvent>> {
    let (listing, mut entries, mut newest_ms) = (Listing::read(files, None)?, Vec::new(), 0);
    for (&hour, listed) in listing.hours.range(..=now_ms / HOUR_MS).rev().take(2) {
        for (&shard, &len) in &listed.lengths {
            let page = Page::read(files, FileId { hour, shard }, len.saturating_sub(PAGE), len)?;
            for line in page.lines().map(<[u8]>::trim_ascii_end) {
                newest_ms = newest_ms.max(line::checkpoint(shard, line).map_or(0, |it| it.time_ms));
                let Some((event, last_port, Some(serial))) = line::event(shard, line) else { continue };
                let block = [event.block.port(), last_port];
                if event.happening != Happening::Held
                    && files.plan.logged_block_around(block[0]) == Some(block)
                {
                    newest_ms = newest_ms.max(event.time_ms);
                    entries.push((event.time_ms, (shard, LogEntry::Event(event, serial))));
                }
            }
        }
    }
    entries.retain(|&(time_ms, _)| time_ms + SPAN_MS >= newest_ms);
    entries.sort_unstable();
    Ok(events_of(entries.iter().map(|(_, entry)| entry)))
}
