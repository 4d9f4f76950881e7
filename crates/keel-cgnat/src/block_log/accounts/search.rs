//! Finds the reports about one subscriber in one node's files.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, ErrorKind};
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use keel_functions::SubscriberName;
use keel_node::function::FunctionRequest;
use keel_state::ShardId;
use memchr::memmem::Finder;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::block_log::directory::{ACCOUNT_FILES, Directory, open, packed};
use crate::block_log::hung::Progress;
use crate::block_log::report::{Report, file_of, site_of};
use crate::block_log::time::HOUR_MS;

/// How far a search looks before and after its time, at each try. The first finds a session that is reported every hour.
const REACHES_H: [u64; 4] = [2, 26, 8 * 24, 32 * 24];
/// A node reads no further hour once it has read so much, which takes some seconds. A log that large has interim updates.
const MOST_BYTES: usize = 1 << 30;

/// Asks for the reports that bear on a subscriber at some times.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FindReports {
    subscriber: SubscriberName,
    /// In milliseconds since 1970.
    times: RangeInclusive<u64>,
    reach_h: u64,
}

impl FunctionRequest for FindReports {
    const TOPIC: u8 = 12;
    type Response = Result<Found, String>;
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Found {
    /// Whether there are any accounts within the longest reach.
    pub has_log: bool,
    lines: BTreeSet<ByteBuf>,
    /// The nodes or folders that could not be read, each with the reason.
    #[serde(skip)]
    pub not_searched: BTreeSet<String>,
    /// The folders of an archive that had some of the lines, and may be another cluster's.
    #[serde(skip)]
    pub unplaced: BTreeSet<String>,
}

impl Found {
    pub fn merge(&mut self, other: Self) {
        self.has_log |= other.has_log;
        self.lines.extend(other.lines);
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// Whether a copy of every message was read. Each is on two disks.
    pub fn is_whole(&self) -> bool {
        self.not_searched.len() < 2
    }
}

impl FindReports {
    /// Each looks further than the last.
    pub(super) fn tries(subscriber: SubscriberName, times: &RangeInclusive<u64>) -> [Self; 4] {
        REACHES_H.map(|reach_h| Self { subscriber, times: times.clone(), reach_h })
    }

    /// Two requests that have the same get the same [`Found::has_log`].
    pub fn scope(&self) -> (ShardId, [u64; 2]) {
        (file_of(self.subscriber), [self.times.start(), self.times.end()].map(|ms| ms / HOUR_MS))
    }

    pub fn times(&self) -> &RangeInclusive<u64> {
        &self.times
    }

    /// Whether no later hour can have anything yet.
    pub(super) fn reaches(&self, now_ms: u64) -> bool {
        self.times.end() + self.reach_h * HOUR_MS >= now_ms
    }

    /// The resets that were found, and the reports of an address or prefix that has all of the subscriber.
    pub(super) fn reports(&self, found: &Found) -> Vec<Report> {
        let all = found.lines.iter().filter_map(|line| Report::read(file_of(self.subscriber), line));
        all.filter(|it| it.subscriber.is_none_or(|its| its.network().contains(&self.subscriber.network())))
            .collect()
    }

    pub fn answer(&self, files: &Directory) -> Result<Found> {
        let longest = REACHES_H[REACHES_H.len() - 1];
        crate::block_log::check_times(&self.times, 0)?;
        ensure!(self.reach_h <= longest, "that is too far to look");
        let (first, last) = (self.times.start() / HOUR_MS, self.times.end() / HOUR_MS);
        let distance = |hour: u64| first.saturating_sub(hour).max(hour.saturating_sub(last));
        let mut hours = Vec::from_iter(first.saturating_sub(longest)..=last + longest);
        hours.sort_by_key(|&hour| distance(hour));
        let paths = Vec::from_iter(
            hours.into_iter().map(|hour| (distance(hour), files.path(hour, file_of(self.subscriber)))),
        );
        // A log that has only just begun need not have this subscriber's file yet.
        let nearby = (first.saturating_sub(1)..=first)
            .flat_map(|hour| ACCOUNT_FILES.map(move |it| (hour, ShardId(it))));
        let nearby = Vec::from_iter(nearby.map(|(hour, file)| files.path(hour, file)));
        let (texts, reach_h) =
            ([format!(":\"{}\"", site_of(self.subscriber)), r#""event":"reset""#.to_owned()], self.reach_h);
        let read = move |_: &Path, progress: Progress| {
            let (finders, mut found, mut bytes) = (texts.each_ref().map(Finder::new), Found::default(), 0);
            let exists = |path: &Path| path.exists() || packed(path).exists();
            found.has_log = nearby.iter().any(|it| exists(it));
            for (distance, path) in paths {
                if distance > reach_h || bytes > MOST_BYTES {
                    found.has_log = found.has_log || exists(&path);
                    continue;
                }
                let mut file = match open(&path) {
                    Err(error) if error.kind() == ErrorKind::NotFound => continue,
                    file => BufReader::with_capacity(256 << 10, progress.clone().of(file?)),
                };
                let mut line = Vec::new();
                while let len @ 1.. = file.read_until(b'\n', &mut line)? {
                    if finders.iter().any(|it| it.find(&line).is_some()) {
                        found.lines.insert(line.trim_ascii_end().to_vec().into());
                    }
                    bytes += len;
                    line.clear();
                }
                found.has_log = true;
            }
            Ok(found)
        };
        let name = files.path(first, file_of(self.subscriber)).with_added_extension("search");
        files
            .hung
            .guard(&name, read)
            .with_context(|| format!("cannot read the accounts in {}", files.root().display()))
    }
}
