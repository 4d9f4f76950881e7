//! A file of events for the collector. `NODE/sent-to-collector` is a copy of what the
//! [replay](super::replay) keeps, for the node's next run. The others are [kept](super::kept) for peers, or are
//! [arrears](super::arrears).
//!
//! The log's own files have the same events, but cannot tell which of them a node delivered, nor when.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keel_functions::{BlockEvent, LogEntry};
use keel_state::{Member, NodeId};
use serde::Serialize;
use serde::de::DeserializeOwned;
use twox_hash::XxHash3_64;

use super::chronicle::{Chronicle, Cluster};
use super::files::{make_folder, oldest_hour, sync_folders};
use super::hung::{Hung, Progress};
use super::time::HOUR_MS;
use super::{Entry, Files};

const SUM_LEN: usize = 4;
/// So much is synced at a time, so that a slow disk is not taken to hang.
const SYNC_BYTES: usize = 1 << 20;

/// What a spool can hold.
pub(super) trait Record: Serialize + DeserializeOwned + 'static {
    /// With padding and a checksum. All have one length, so that a damaged one does not spoil the next.
    const LEN: usize;

    fn time_ms(&self) -> u64;

    /// One that an earlier cluster has written, as any cluster can read it.
    fn written_by(self, _: &Cluster) -> Option<Self> {
        None
    }
}

impl Record for BlockEvent {
    /// The longest takes 36 bytes, with an IPv6 subscriber and times of 63 bits.
    const LEN: usize = 40;

    fn time_ms(&self) -> u64 {
        self.time_ms
    }

    fn written_by(self, cluster: &Cluster) -> Option<Self> {
        Some(self.ending_at(cluster.last_port(self.block.port())))
    }
}

impl Record for Entry {
    /// The longest event takes 60 bytes.
    const LEN: usize = 64;

    fn time_ms(&self) -> u64 {
        self.1.event().map_or(0, |event| event.time_ms)
    }

    fn written_by(self, cluster: &Cluster) -> Option<Self> {
        let (shard, LogEntry::Event(event, serial)) = self else { return None };
        Some((shard, LogEntry::Event(event.written_by(cluster)?, serial)))
    }
}

pub(super) struct Spool<R = BlockEvent> {
    path: PathBuf,
    hung: Hung,
    pub chronicle: Chronicle,
    keep_days: Option<u32>,
    /// The events in the file, and the earliest hour of any.
    len: usize,
    oldest_hour: u64,
    records: PhantomData<R>,
}

impl Spool {
    /// For this node's own deliveries.
    pub fn new(files: &Files, keep_days: Option<u32>) -> Self {
        Self::named("sent-to-collector", files, keep_days)
    }
}

impl<R: Record> Spool<R> {
    pub fn named(name: &str, files: &Files, keep_days: Option<u32>) -> Self {
        let (path, hung, chronicle) = (files.root().join(name), files.hung.clone(), files.chronicle.clone());
        Self { path, hung, chronicle, keep_days, len: 0, oldest_hour: u64::MAX, records: PhantomData }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has events that `log.keep_days` says to delete.
    pub fn is_overdue(&self) -> bool {
        self.oldest_hour < self.keeps_from()
    }

    /// Deletes those, from a file that nothing else writes.
    pub fn expire(&mut self) -> Result<()> {
        let (events, keeps_from) = (self.read()?, self.keeps_from());
        if events.iter().any(|event| event.time_ms() / HOUR_MS < keeps_from) {
            self.replace(events.iter())
        } else {
            Ok(())
        }
    }

    /// Oldest first.
    pub fn read(&self) -> Result<VecDeque<R>> {
        self.bytes().map(|bytes| self.decode(&bytes))
    }

    /// The same, but a file with no event that can be read is not taken for an empty one.
    pub fn read_owed(&self) -> Result<VecDeque<R>> {
        let (bytes, path) = (self.bytes()?, self.path.display());
        let events = self.decode(&bytes);
        ensure!(
            bytes.len() < R::LEN || !events.is_empty(),
            "{path} is damaged, or has blocks of an unknown size; run `keel resend` for the time in which the \
             collector was away, and then delete it"
        );
        Ok(events)
    }

    fn bytes(&self) -> Result<Vec<u8>> {
        let read = |path: &Path, progress: Progress| {
            let mut bytes = Vec::new();
            match File::open(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(bytes),
                file => progress.of(file?).read_to_end(&mut bytes).map(|_| bytes),
            }
        };
        let bytes = self.hung.guard(&self.path, read);
        bytes.with_context(|| format!("cannot read {}", self.path.display()))
    }

    fn decode(&self, bytes: &[u8]) -> VecDeque<R> {
        let records = bytes.chunks_exact(R::LEN).map(|record| record.split_at(R::LEN - SUM_LEN));
        let clusters = self.chronicle.clusters();
        let decode = |(event, its_sum): (&[u8], &[u8])| {
            let (record, is_of) =
                (postcard::from_bytes::<R>(event).ok()?, |it: &Cluster| sum(it, event) == its_sum);
            if is_of(clusters.present()) {
                Some(record)
            } else {
                record.written_by(clusters.earlier().find(|it| is_of(it))?)
            }
        };
        records.filter_map(decode).collect()
    }

    /// Returns once they are on the disk. After a failure the file must be [replaced](Self::replace).
    pub fn append<'a>(&mut self, events: impl Iterator<Item = &'a R>) -> Result<()> {
        let bytes = self.encode(events);
        self.write(move |path, progress| write(File::options().append(true).open(path)?, &bytes, &progress))
    }

    /// A crash leaves either the old events or these.
    pub fn replace<'a>(&mut self, events: impl Iterator<Item = &'a R>) -> Result<()> {
        (self.len, self.oldest_hour) = (0, u64::MAX);
        let bytes = self.encode(events);
        self.write(move |path, progress| {
            let (folder, new) = (path.parent().expect("a file is in a folder"), path.with_extension("new"));
            make_folder(folder)?;
            let written = write(File::create(&new)?, &bytes, &progress).and_then(|()| fs::rename(&new, path));
            // On a full disk the log needs the room more.
            written.inspect_err(|_| _ = fs::remove_file(&new))?;
            sync_folders(folder, File::sync_all)
        })
    }

    pub fn delete(self) -> Result<()> {
        let remove = |path: &Path| match fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        };
        // A crash may have left half of a replacement.
        self.write(move |path, _| remove(&path.with_extension("new")).and_then(|()| remove(path)))
    }

    fn write(&self, work: impl FnOnce(&Path, Progress) -> io::Result<()> + Send + 'static) -> Result<()> {
        self.hung.guard(&self.path, work).with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn encode<'a>(&mut self, events: impl Iterator<Item = &'a R>) -> Vec<u8> {
        let (keeps_from, clusters, mut bytes) = (self.keeps_from(), self.chronicle.clusters(), Vec::new());
        for event in events.filter(|event| event.time_ms() / HOUR_MS >= keeps_from) {
            let mut record = vec![0; R::LEN - SUM_LEN];
            // All fit, but for an earlier cluster's block of IPv6 that is dated after the year 2109.
            if postcard::to_slice(event, &mut record).is_err() {
                continue;
            }
            bytes.extend(record.iter().chain(&sum(clusters.present(), &record)));
            (self.len, self.oldest_hour) = (self.len + 1, self.oldest_hour.min(event.time_ms() / HOUR_MS));
        }
        bytes
    }

    fn keeps_from(&self) -> u64 {
        self.keep_days.map_or(0, oldest_hour)
    }
}

/// An event names only its block's first port, so its checksum tells how large the blocks were.
fn sum(cluster: &Cluster, event: &[u8]) -> [u8; SUM_LEN] {
    let [first, last] = cluster.first_block.map(u64::from);
    (XxHash3_64::oneshot_with_seed(first << 16 | last, event) as u32).to_be_bytes()
}

/// A run, as a file's name ends with it.
pub(super) fn name_of(Member { node, incarnation }: Member) -> String {
    format!("{}-{incarnation}", node.0)
}

pub(super) fn run_named(name: &str) -> Option<Member> {
    let (node, incarnation) = name.split_once('-')?;
    Some(Member { node: NodeId(node.parse().ok()?), incarnation: incarnation.parse().ok()? })
}

/// The names of a node's files that begin with `prefix`, each with its bytes.
pub(super) fn list(files: &Files, prefix: &'static str) -> Result<Vec<(String, usize)>> {
    let list = move |root: &Path, _| {
        let mut found = Vec::new();
        for file in fs::read_dir(root)? {
            let file = file?;
            if let Some(name) = file.file_name().to_str().filter(|name| name.starts_with(prefix)) {
                found.push((name.to_owned(), file.metadata().map_or(0, |it| it.len() as usize)));
            }
        }
        Ok(found)
    };
    files.hung.guard(files.root(), list).with_context(|| format!("cannot read {}", files.root().display()))
}

fn write(mut file: File, bytes: &[u8], progress: &Progress) -> io::Result<()> {
    for piece in bytes.chunks(SYNC_BYTES) {
        file.write_all(piece)?;
        file.sync_data()?;
        progress.note();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddrV4};

    use keel_functions::{Happening, Serial};
    use keel_state::ShardId;

    use super::*;
    use crate::block_log::fixtures::{Scratch, plan};

    fn longest(subscriber: &str) -> BlockEvent {
        let (time_ms, block) = (u64::MAX >> 1, SocketAddrV4::new(Ipv4Addr::BROADCAST, u16::MAX));
        BlockEvent {
            time_ms,
            happening: Happening::Released,
            since_ms: time_ms,
            subscriber: subscriber.parse().unwrap(),
            block,
            run: None,
        }
    }

    fn read_back<R: Record>(record: &R) -> R {
        let mut room = vec![0; R::LEN - SUM_LEN];
        postcard::to_slice(record, &mut room).unwrap();
        postcard::from_bytes(&room).unwrap()
    }

    #[test]
    fn the_longest_event_of_any_subscriber_fits() {
        let run = Some(keel_functions::Extent { last_port: u16::MAX, subscribers: u16::MAX });
        let of_blocks = ["100.127.255.254", "224.0.0.1", "2001:db8:ffff:ffff::/64"].map(longest);
        for event in of_blocks.into_iter().chain([BlockEvent { run, ..of_blocks[0] }]) {
            let entry = (ShardId(!0), LogEntry::Event(event, Serial { log_ms: u64::MAX, number: u64::MAX }));
            assert_eq!((read_back(&event), read_back(&entry)), (event, entry));
        }
    }

    #[test]
    fn so_does_that_of_an_earlier_cluster() {
        let (time_ms, event) = ((1 << 42) - 1, longest("2001:db8:ffff:ffff::/64"));
        let event = BlockEvent { time_ms, since_ms: time_ms, ..event }.ending_at(u16::MAX);
        let entry = (ShardId(!0), LogEntry::Event(event, Serial { log_ms: u64::MAX, number: u64::MAX }));
        assert_eq!((read_back(&event), read_back(&entry)), (event, entry));
    }

    /// Spools outlive an upgrade.
    #[test]
    fn an_ipv4_subscriber_is_written_as_a_plain_address() {
        let event = longest("100.64.0.1");
        let plain =
            (event.time_ms, event.happening, event.since_ms, Ipv4Addr::new(100, 64, 0, 1), event.block);
        assert_eq!(postcard::to_allocvec(&event), postcard::to_allocvec(&plain));
    }

    #[test]
    fn format_sample() {
        keel_samples::check("block-log-spools", |_| {
            [
                format!("lengths: {} and {}\n", BlockEvent::LEN, Entry::LEN),
                keel_samples::message::<BlockEvent>("BlockEvent"),
                keel_samples::message::<Entry>("Entry"),
            ]
            .concat()
        });
    }

    #[test]
    fn a_file_that_an_earlier_run_left_loses_just_its_old_events() {
        let (folder, new) = (Scratch::new(), longest("100.64.0.1"));
        let spool = |keep_days| Spool::new(&Files::at(folder.path().to_owned(), plan()), keep_days);
        spool(None).replace([BlockEvent { time_ms: 1, ..new }, new].iter()).unwrap();
        spool(Some(1)).expire().unwrap();
        assert_eq!(spool(None).read().unwrap(), [new]);
    }
}
