//! The segments that one node has, in the folder `NODE/flows`.
//!
//! One that cannot be written there stays in memory. Its shards then keep its events until they are delivered.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use keel_functions::{EventKind, OpenedFlow};
use keel_node::function::FunctionStatus;
use nix::sys::statvfs::statvfs;

use super::record::{Page, Stored, USUAL_LEN, encode};
use super::segment::{Cursor, HEADER_LEN, Header, Name, OPEN_FOR_MS, Segment, Standing};
use crate::block_log::directory::FLOWS;
use crate::block_log::hung::{Hung, Progress};
use crate::block_log::time::HOUR_MS;
use crate::block_log::{Chronicle, Contacts, Files, expiry};
use crate::process::calendar_ms;

/// A segment takes no more events once it has so many bytes.
const FULL: u64 = 8 << 20;
/// So much is read at a time.
const PAGE: u64 = 96 << 10;
/// A twin that has not said for so long that it sends a segment is taken not to. It is more than a first delivery takes.
pub(super) const SILENCE: Duration = Duration::from_secs(8);
/// Flows leave so much of a disk to the log of blocks, or a twentieth if that is less.
const RESERVE: u64 = 2 << 30;

#[derive(Clone)]
pub(crate) struct FlowStore(Arc<Shared>);

struct Shared {
    folder: PathBuf,
    hung: Hung,
    chronicle: Chronicle,
    keep: Duration,
    /// Of the node's runs before this one, and when this began. See [`expiry`].
    uptime: (Duration, Instant),
    is_loaded: AtomicBool,
    is_sending: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    segments: BTreeMap<Name, Segment>,
    /// The records of those that are not on the disk.
    memory: BTreeMap<Name, Vec<u8>>,
    /// Those that this run has deleted for their room, until they would have expired.
    given_up: BTreeMap<Name, Segment>,
}

/// A segment, and an offset in it.
pub(super) type Place = (Name, u64);

impl FlowStore {
    pub fn new(files: &Files, keep_hours: u32) -> Self {
        let (folder, hung) = (files.root().join(FLOWS), files.hung.clone());
        let earlier = hung.guard(&folder.join(expiry::UPTIME), |path, _| Ok(expiry::read(path)));
        Self(Arc::new(Shared {
            folder,
            hung,
            chronicle: files.chronicle.clone(),
            keep: Duration::from_hours(keep_hours.into()),
            uptime: (earlier.ok().flatten().unwrap_or_default(), Instant::now()),
            is_loaded: AtomicBool::default(),
            is_sending: AtomicBool::default(),
            state: Mutex::default(),
        }))
    }

    /// Finds the files of earlier runs, unless that has been done. One that cannot be opened is as good as lost.
    pub(super) fn load(&self) -> Result<()> {
        if self.check_loaded().is_ok() {
            return Ok(());
        }
        let list = |folder: &Path, progress: Progress| {
            let read = |file: fs::DirEntry| {
                progress.note();
                Some((Name::of_file(file.file_name().to_str()?)?, Header::read(&file.path()).ok()?))
            };
            Ok(Vec::from_iter(fs::read_dir(folder)?.flatten().filter_map(read)))
        };
        let found = match self.0.hung.guard(&self.0.folder, list) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            found => found.with_context(|| format!("cannot read {}", self.0.folder.display()))?,
        };
        let (uptime_s, mut state) = (self.uptime_s(), self.state());
        for (name, (header, len)) in found {
            let (is_saved, mut header) =
                (header.is_some(), header.unwrap_or(Header::unknown(name, uptime_s)));
            header.idle_from_s = header.idle_from_s.min(uptime_s);
            state.segments.entry(name).or_insert(Segment { is_saved, ..Segment::new(header, len, true) });
        }
        self.0.is_loaded.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Forgets what the folder no longer has, as when the disk was swapped while the node ran. The twins then find that it lacks that.
    pub(super) fn take_stock(&self) -> Result<()> {
        let known = Vec::from_iter(
            self.select(|it| it.is_on_disk).into_iter().map(|(name, it)| (name, self.path(name), it.len)),
        );
        let look = move |_: &Path, progress: Progress| {
            let mut lacking = Vec::new();
            for (name, path, len) in known {
                progress.note();
                match fs::metadata(path).map(|it| it.len().saturating_sub(HEADER_LEN)) {
                    Err(error) if error.kind() == ErrorKind::NotFound => lacking.push((name, None)),
                    Ok(left) if left < len => lacking.push((name, Some(left))),
                    _ => {}
                }
            }
            Ok(lacking)
        };
        let lacking = self
            .0
            .hung
            .guard(&self.0.folder, look)
            .with_context(|| format!("cannot read {}", self.0.folder.display()))?;
        for (name, left) in lacking {
            match left {
                Some(left) => self.update(name, |it| it.len = left),
                None => drop(self.state().segments.remove(&name)),
            }
            self.chronicle().note_loss();
        }
        Ok(())
    }

    /// Fails if [`load`](Self::load) has passed over a file. Only for a folder that no node is using.
    pub(super) fn check_all_opened(&self) -> Result<()> {
        for file in fs::read_dir(&self.0.folder).into_iter().flatten() {
            let file = file?;
            let name = file.file_name().to_str().and_then(Name::of_file);
            ensure!(name.is_none_or(|it| self.get(it).is_some()), "cannot read {}", file.path().display());
        }
        Ok(())
    }

    pub(in crate::block_log) fn check_loaded(&self) -> Result<()> {
        ensure!(self.0.is_loaded.load(Ordering::Relaxed), "it has not read its folder of flows yet");
        Ok(())
    }

    /// Adds this node's own events behind its `last`, or else in a new segment. Returns where they end.
    pub(super) fn add(&self, last: Option<Place>, flows: &[OpenedFlow]) -> Place {
        let (mut records, mut times_ms) = (Vec::new(), [u64::MAX, 0]);
        for flow in flows {
            encode(&mut records, &Stored::of(flow));
            times_ms = [times_ms[0].min(flow.time_ms), times_ms[1].max(flow.time_ms)];
        }
        let (len, idle_from_s) = (records.len() as u64, self.uptime_s());
        let header = Header { times_ms, cursor: Cursor::default(), twin: None, is_sender: true, idle_from_s };
        let is_open = |&(name, end): &Place| {
            end < FULL
                && calendar_ms().abs_diff(name.began_ms) < OPEN_FOR_MS
                && self.get(name).is_some_and(|it| it.len == end)
        };
        if let Some((name, end)) = last.filter(is_open)
            && (self.add_in_memory(name, header, &records)
                || self.write((name, end), header, &records).is_ok())
        {
            return (name, end + len);
        }
        let name = Name { began_ms: calendar_ms(), lot: rand::random() };
        // The warning comes when it is tried again.
        if self.write((name, 0), header, &records).is_err() {
            let mut state = self.state();
            state.segments.insert(name, Segment::new(header, len, false));
            state.memory.insert(name, records);
        }
        (name, len)
    }

    fn add_in_memory(&self, name: Name, header: Header, records: &[u8]) -> bool {
        let State { segments, memory, .. } = &mut *self.state();
        let Some((segment, bytes)) = segments.get_mut(&name).zip(memory.get_mut(&name)) else { return false };
        bytes.extend(records);
        segment.header.add_times(header.times_ms);
        (segment.len, segment.header.idle_from_s) = (bytes.len() as u64, header.idle_from_s);
        true
    }

    /// Returns once the `records` are on the disk. They must leave no hole. A segment that is known takes only the times of
    /// the `header`, and its cursor.
    pub(super) fn write(&self, (name, offset): Place, header: Header, records: &[u8]) -> Result<()> {
        let merge = |mut known: Header| {
            known.add_times(header.times_ms);
            known.cursor.advance(header.cursor);
            Header { idle_from_s: known.idle_from_s.max(header.idle_from_s), ..known }
        };
        self.write_file(
            (name, offset),
            merge(self.get(name).map_or(header, |it| it.header)),
            records.to_vec(),
        )?;
        let mut state = self.state();
        let segment = state.segments.entry(name).or_insert(Segment::new(header, 0, true));
        (segment.header, segment.len) =
            (merge(segment.header), segment.len.max(offset + records.len() as u64));
        Ok(())
    }

    fn write_file(&self, (name, offset): Place, header: Header, records: Vec<u8>) -> Result<()> {
        let (path, folder) = (self.path(name), self.0.folder.clone());
        let write = move |path: &Path, progress: Progress| match reserves_left(&folder)? {
            0 => Err(io::Error::other("the disk is nearly full")),
            _ => header.save_with(path, offset, &records, &progress),
        };
        self.0.hung.guard(&path, write).with_context(|| format!("cannot write {}", path.display()))
    }

    /// A page from there on, which is empty at the end.
    pub(super) fn read(&self, (name, offset): Place) -> Result<Vec<u8>> {
        let (len, in_memory) = {
            let state = self.state();
            let len =
                state.segments.get(&name).map_or(0, |it| it.len).saturating_sub(offset).min(PAGE) as usize;
            if len == 0 {
                return Ok(Vec::new());
            }
            (len, state.memory.get(&name).map(|it| it[offset as usize..][..len].to_vec()))
        };
        let read = move |path: &Path, _| {
            let mut bytes = vec![0; len];
            File::open(path)?.read_exact_at(&mut bytes, HEADER_LEN + offset).map(|()| bytes)
        };
        let path = self.path(name);
        let bytes = in_memory.map_or_else(|| self.0.hung.guard(&path, read), Ok);
        let mut bytes = bytes
            .inspect_err(|error| self.forget_if_gone(name, error))
            .with_context(|| format!("cannot read {}", path.display()))?;
        bytes.truncate(memchr::memrchr(0, &bytes).map_or(len, |last| last + 1));
        Ok(bytes)
    }

    /// The hour in which each segment of these `hours` began, its lot and its length, oldest first.
    pub(in crate::block_log) fn lengths(&self, hours: RangeInclusive<u64>) -> Vec<(u64, u64, u64)> {
        let state = self.state();
        let of_hours = state.segments.range(names_in(hours));
        of_hours.map(|(name, it)| (name.began_ms / HOUR_MS, name.lot, it.len)).collect()
    }

    /// The lot and the length of each segment of this `hour` that has no later event.
    pub(in crate::block_log) fn ended_within(&self, hour: u64) -> Result<BTreeMap<u64, u64>> {
        self.check_loaded()?;
        let state = self.state();
        let ended = state
            .segments
            .range(names_in(hour..=hour))
            .filter(|(_, it)| it.header.times_ms[1] / HOUR_MS <= hour);
        Ok(ended.map(|(name, it)| (name.lot, it.len)).collect())
    }

    /// From such a segment. It is empty if that has been deleted.
    pub(in crate::block_log) fn page(&self, hour: u64, lot: u64, offset: u64) -> Result<Page> {
        let name = self
            .state()
            .segments
            .range(names_in(hour..=hour))
            .map(|(&name, _)| name)
            .find(|it| it.lot == lot);
        Ok(Page::of(name.map(|name| self.read((name, offset))).transpose()?.unwrap_or_default()))
    }

    /// Its twin then finds that it is the only one.
    fn forget_if_gone(&self, name: Name, error: &io::Error) {
        if error.kind() == ErrorKind::NotFound && self.state().segments.remove(&name).is_some() {
            self.chronicle().note_loss();
        }
    }

    /// Puts on the disk the segments that are in memory, and the headers that have changed.
    pub(super) fn save(&self) -> Result<()> {
        let mut outcome = Ok(());
        for (name, segment) in self.select(|it| !it.is_on_disk || !it.is_saved) {
            let records = self.state().memory.get(&name).cloned();
            let (len, header) = (records.as_ref().map(Vec::len), segment.header);
            let saved = match records {
                Some(records) => self.write_file((name, 0), header, records),
                None => self.save_header(name, header),
            };
            let State { segments, memory, .. } = &mut *self.state();
            // It may have grown meanwhile.
            if let Some(now) = segments.get_mut(&name).filter(|_| saved.is_ok())
                && memory.get(&name).map(Vec::len) == len
            {
                memory.remove(&name);
                (now.is_on_disk, now.is_saved) = (true, now.header == header);
            }
            outcome = saved.and(outcome);
        }
        outcome
    }

    fn save_header(&self, name: Name, header: Header) -> Result<()> {
        let (path, save) =
            (self.path(name), move |path: &Path, _| header.save(&File::options().write(true).open(path)?));
        let saved = self.0.hung.guard(&path, save).inspect_err(|error| self.forget_if_gone(name, error));
        saved.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Deletes the segments that the collector has, and that are old by both the calendar and this node's running time.
    pub(super) fn expire(&self, uptime_s: i64, calendar_ms: u64) -> Result<()> {
        let keep_s = self.0.keep.as_secs();
        let is_over = |it: &Segment| {
            let is_old = uptime_s - it.header.idle_from_s >= keep_s as i64
                && calendar_ms.saturating_sub(it.header.times_ms[1]) >= 1000 * keep_s;
            is_old && it.undelivered() == 0 || !it.is_on_disk && !it.is_in_doubt()
        };
        self.state().given_up.retain(|_, it| !is_over(it));
        let outcomes =
            Vec::from_iter(self.select(is_over).into_iter().map(|(name, _)| self.delete(name, is_over)));
        if self.state().segments.values().any(|it| it.is_on_disk) {
            let uptime = Duration::from_secs(uptime_s as u64);
            // If this fails, files are kept longer.
            let _ = self
                .0
                .hung
                .guard(&self.0.folder.join(expiry::UPTIME), move |path, _| expiry::write(path, uptime));
        }
        outcomes.into_iter().collect()
    }

    /// Deletes the oldest segments that the collector has read, for as long as the disk `is_short` of room. Returns whether it did.
    pub(super) fn make_room(&self, is_short: impl Fn() -> bool) -> Result<bool> {
        let (is_spare, mut has_deleted) = (|it: &Segment| it.is_on_disk && !it.is_in_doubt(), false);
        while let Some(name) = self.first(is_spare).filter(|_| is_short()) {
            let segment = self.get(name);
            self.delete(name, is_spare)?;
            self.state().given_up.extend(segment.map(|it| (name, it)));
            has_deleted = true;
        }
        Ok(has_deleted)
    }

    pub(super) fn is_short_of_room(&self) -> bool {
        self.0.hung.guard(&self.0.folder, |folder, _| reserves_left(folder)).is_ok_and(|left| left < 2)
    }

    fn delete(&self, name: Name, may_go: impl Fn(&Segment) -> bool) -> Result<()> {
        let segment = {
            let mut state = self.state();
            let Some(segment) = state.segments.get(&name).filter(|it| may_go(it)).cloned() else {
                return Ok(());
            };
            state.segments.remove(&name);
            state.memory.remove(&name);
            segment
        };
        if segment.len > 0 {
            let [first, last] = segment.header.times_ms;
            // A header that was damaged has every earlier time.
            self.chronicle().note_deletion(
                EventKind::Flows,
                [first.max(name.began_ms.saturating_sub(HOUR_MS)).min(last), last],
            );
        }
        let path = self.path(name);
        match self.0.hung.guard(&path, |path, _| fs::remove_file(path)) {
            Err(error) if error.kind() != ErrorKind::NotFound && segment.is_on_disk => {
                self.state().segments.insert(name, segment);
                Err(error).with_context(|| format!("cannot delete {}", path.display()))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn get(&self, name: Name) -> Option<Segment> {
        self.state().segments.get(&name).cloned()
    }

    /// The same, or what it was when it was deleted for its room. A twin that knew of that would only send it again.
    pub(super) fn get_or_given_up(&self, name: Name) -> Option<Segment> {
        let state = self.state();
        state.segments.get(&name).or(state.given_up.get(&name)).cloned()
    }

    fn first(&self, is_wanted: impl Fn(&Segment) -> bool) -> Option<Name> {
        self.state().segments.iter().find(|(_, it)| is_wanted(it)).map(|(&name, _)| name)
    }

    /// Oldest first.
    pub(super) fn select(&self, is_wanted: impl Fn(&Segment) -> bool) -> Vec<(Name, Segment)> {
        let state = self.state();
        state.segments.iter().filter(|(_, it)| is_wanted(it)).map(|(&name, it)| (name, it.clone())).collect()
    }

    pub(super) fn update(&self, name: Name, change: impl FnOnce(&mut Segment)) {
        if let Some(segment) = self.state().segments.get_mut(&name) {
            let before = segment.header;
            change(segment);
            segment.is_saved &= segment.header == before;
        }
    }

    /// About how many events wait here for the collector, but for those that a twin is sending.
    pub fn backlog(&self) -> usize {
        let own = self
            .select(|it| it.undelivered() > 0 && (it.header.is_sender || it.vouched_at.elapsed() >= SILENCE));
        own.iter().map(|(_, it)| it.undelivered().div_ceil(USUAL_LEN) as usize).sum()
    }

    /// A warning, if events that the collector may lack are not known to have a second copy.
    pub fn doubt(&self, contacts: &Contacts) -> Option<String> {
        let any = |standing| {
            let is_such = |it: &Segment| {
                it.is_in_doubt() && it.header.twin.is_some() && it.standing(contacts) == standing
            };
            self.first(|it| is_such(it) && (standing != Standing::Short || self.is_closed(it))).is_some()
        };
        let forgotten = any(Standing::Forgotten).then_some(FunctionStatus::FILES_OF_FORGOTTEN);
        let is_unchecked = self.check_loaded().is_err() || any(Standing::Unasked) || any(Standing::Short);
        forgotten.or(is_unchecked.then_some(FunctionStatus::FILES_UNCHECKED)).map(str::to_owned)
    }

    /// Whether each segment's twin had all of it when it was last asked, or is away.
    pub(super) fn has_second_copies(&self, contacts: &Contacts) -> bool {
        let is_short = |it: &Segment| !matches!(it.standing(contacts), Standing::Sound | Standing::Near);
        self.check_loaded().is_ok() && self.first(is_short).is_none()
    }

    pub(super) fn chronicle(&self) -> &Chronicle {
        &self.0.chronicle
    }

    /// Whether it has been left alone for longer than its writer takes to copy new events.
    pub(super) fn is_closed(&self, segment: &Segment) -> bool {
        self.idle_s(segment) >= 4
    }

    pub(super) fn idle_s(&self, segment: &Segment) -> u64 {
        (self.uptime_s() - segment.header.idle_from_s).max(0) as u64
    }

    pub(super) fn uptime_s(&self) -> i64 {
        (self.0.uptime.0 + self.0.uptime.1.elapsed()).as_secs() as i64
    }

    pub(super) fn keep(&self) -> Duration {
        self.0.keep
    }

    /// Whether this node's connection to the collector has delivered something, and has not ended.
    pub(super) fn is_sending(&self) -> &AtomicBool {
        &self.0.is_sending
    }

    fn path(&self, name: Name) -> PathBuf {
        self.0.folder.join(name.to_string())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().expect("nothing panics under this lock")
    }
}

fn names_in(hours: RangeInclusive<u64>) -> Range<Name> {
    let first_of = |hour| Name { began_ms: hour * HOUR_MS, lot: 0 };
    first_of(*hours.start())..first_of(hours.end() + 1)
}

/// How many times the [`RESERVE`] is free on the disk of this folder, which need not exist yet.
fn reserves_left(folder: &Path) -> io::Result<u64> {
    let disk = statvfs(folder).or_else(|_| statvfs(folder.parent().expect("it is in the node's folder")))?;
    let [size, free] = [disk.blocks(), disk.blocks_available()].map(|blocks| blocks * disk.fragment_size());
    Ok(free.checked_div(RESERVE.min(size / 20)).unwrap_or(u64::MAX))
}
