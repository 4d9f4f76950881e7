//! The last events on this node's disk, which the collector is sent whenever the node starts.
//!
//! An event reaches the log's files up to half a minute before it is known to be delivered, or is among the [arrears](super::arrears). Only
//! its shard remembers that it is on its way, and a blackout takes that memory.

use std::collections::BTreeSet;
use std::fs;

use anyhow::Result;
use keel_functions::{BlockEvent, Happening, LogEntry};

use super::chronicle::Clusters;
use super::directory::{STEPS, hour_of_folder};
use super::inventory::{FileId, Hour, Listing, PAGE, Page};
use super::sink::events_of;
use super::time::HOUR_MS;
use super::{Files, line};

/// Far longer than an event is on its way, even with a collector that is silent and a failover.
const SPAN_MS: u64 = 120_000;
/// Pages overlap by more than any event's line.
const OVERLAP: u64 = 1024;

/// The cluster that the last checkpoint names, from the start of that log on.
pub(super) fn cluster(files: &Files) -> Result<Option<Clusters>> {
    let hours = files.hung.guard(files.root(), |root, _| {
        let hours = fs::read_dir(root)?.flatten().filter_map(|it| hour_of_folder(it.file_name().to_str()?));
        Ok(BTreeSet::from_iter(hours))
    })?;
    let mut found = Vec::new();
    for &hour in hours.range(..STEPS).rev().take(2) {
        for (shard, len) in files.hung.guard(&files.folder(hour), |folder, _| Hour::read(folder))?.lengths {
            let page = Page::read(files, FileId { hour, shard }, len.saturating_sub(PAGE), len)?;
            found.extend(page.lines().rev().find_map(|it| line::cluster(shard, it.trim_ascii_end())));
        }
    }
    let last = found.into_iter().max_by_key(|(_, checkpoint)| checkpoint.time_ms);
    Ok(last.map(|(cluster, checkpoint)| Clusters::new(cluster, checkpoint.last.log_ms)))
}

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
                    // It may be an earlier cluster's.
                    let event = if event.ports(&files.plan) == Some(block) {
                        event
                    } else {
                        event.ending_at(last_port)
                    };
                    if event.happening != Happening::Held {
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
