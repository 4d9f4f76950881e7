//! A *segment* is a stretch of the events of one run of a node. Two nodes have it, byte for byte alike but for its header.

use std::fmt;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use keel_state::{Member, NodeId};
use serde::{Deserialize, Serialize};

use super::record::{decode, encode};
use crate::block_log::Contacts;
use crate::block_log::files::{make_folder, sync_folders};
use crate::block_log::hung::Progress;

/// The records come after so many bytes. Offsets count from there.
pub(super) const HEADER_LEN: u64 = 64;
/// A segment takes no more events after so long.
pub(super) const OPEN_FOR_MS: u64 = 600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Name {
    pub(super) began_ms: u64,
    pub(super) lot: u64,
}

impl Name {
    pub(super) fn of_file(file: &str) -> Option<Self> {
        let (began_ms, lot) = file.strip_suffix(".flows")?.split_once('-')?;
        let name = Self { began_ms: began_ms.parse().ok()?, lot: u64::from_str_radix(lot, 16).ok()? };
        (name.to_string() == file).then_some(name)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}.flows", self.began_ms, self.lot)
    }
}

/// How far the collector has come in a segment. Either node may find that out, and an old cursor only makes for repeats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// So far it has [acknowledged](crate::block_log::delivery).
    pub(super) delivered: u64,
    /// So far it has certainly read, since it has taken more after that than [a socket holds](crate::block_log::replay).
    /// Every new connection begins here.
    pub(super) read: u64,
}

impl Cursor {
    pub(super) fn advance(&mut self, to: Self) {
        *self = Self { delivered: self.delivered.max(to.delivered), read: self.read.max(to.read) };
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Header {
    /// Of its earliest event and its latest.
    pub times_ms: [u64; 2],
    pub cursor: Cursor,
    /// The node with the other copy.
    pub twin: Option<NodeId>,
    /// Whether this node sends it. Otherwise it does so only while the twin does not.
    pub is_sender: bool,
    /// When it last grew, by the seconds for which this node has run.
    pub idle_from_s: i64,
}

impl Header {
    /// What is safe to assume if it is damaged: any period may be in it, and all is owed.
    pub fn unknown(name: Name, uptime_s: i64) -> Self {
        let times_ms = [0, name.began_ms.saturating_add(2 * OPEN_FOR_MS)];
        Self { times_ms, cursor: Cursor::default(), twin: None, is_sender: true, idle_from_s: uptime_s }
    }

    pub fn add_times(&mut self, [earliest, latest]: [u64; 2]) {
        self.times_ms = [self.times_ms[0].min(earliest), self.times_ms[1].max(latest)];
    }

    /// `None` if it is damaged. It comes with the length of the records.
    pub fn read(path: &Path) -> io::Result<(Option<Self>, u64)> {
        let (file, mut bytes) = (File::open(path)?, [0; HEADER_LEN as usize]);
        let len = file.metadata()?.len().saturating_sub(HEADER_LEN);
        Ok((file.read_exact_at(&mut bytes, 0).ok().and_then(|()| decode(&mut bytes)), len))
    }

    /// It need not be synced, since an old one is safe.
    pub fn save(&self, file: &File) -> io::Result<()> {
        let mut bytes = Vec::new();
        encode(&mut bytes, self);
        bytes.resize(HEADER_LEN as usize, 0);
        file.write_all_at(&bytes, 0)
    }

    /// Returns once it and the `records` are on the disk. To write the same ones twice does no harm.
    pub fn save_with(&self, path: &Path, offset: u64, records: &[u8], progress: &Progress) -> io::Result<()> {
        let folder = path.parent().expect("a file is in a folder");
        make_folder(folder)?;
        let file = File::options().write(true).create(offset == 0).truncate(false).open(path)?;
        self.save(&file)?;
        file.write_all_at(records, HEADER_LEN + offset)?;
        progress.note();
        file.sync_data()?;
        if offset == 0 {
            sync_folders(folder, |folder| folder.sync_all().inspect(|()| progress.note()))?;
        }
        Ok(())
    }
}

/// What a node knows of one that it has.
#[derive(Clone)]
pub(super) struct Segment {
    pub header: Header,
    pub len: u64,
    pub is_on_disk: bool,
    /// Whether the file has this header.
    pub is_saved: bool,
    /// The run of the twin that was last asked, and how much it had.
    pub mirrored: Option<(Member, u64)>,
    /// When the twin last said that it sends all of it.
    pub vouched_at: Instant,
}

/// How a segment's other copy stands.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    /// Also if the twin is merely away. To copy for each restart would soon fill the disks.
    Sound,
    /// The twin's present run has not been asked. It may have another disk.
    Unasked,
    /// The twin lacks some, or there is none.
    Short,
    /// It is in this node's zone, though another is in contact.
    Near,
    Forgotten,
}

impl Segment {
    pub fn new(header: Header, len: u64, is_on_disk: bool) -> Self {
        Self { header, len, is_on_disk, is_saved: true, mirrored: None, vouched_at: Instant::now() }
    }

    /// Whether the collector may yet have to be sent some of it.
    pub fn is_in_doubt(&self) -> bool {
        self.header.cursor.read < self.len
    }

    pub fn undelivered(&self) -> u64 {
        self.len.saturating_sub(self.header.cursor.delivered)
    }

    /// How much of it this run of the twin is known to have.
    pub fn len_at(&self, run: Member) -> Option<u64> {
        self.mirrored.filter(|&(asked, _)| asked == run).map(|(_, len)| len)
    }

    /// Whether no failure can take its records before `end` from the collector, or else that has them and no disk would.
    pub fn is_safe_to(&self, end: u64) -> bool {
        self.is_on_disk && self.mirrored.is_some_and(|(_, len)| len >= end)
            || self.header.cursor.delivered >= end
    }

    pub fn standing(&self, contacts: &Contacts) -> Standing {
        let Some(id) = self.header.twin else {
            return if self.len == 0 { Standing::Sound } else { Standing::Short };
        };
        let Some(twin) = contacts.present.iter().find(|it| it.member.node == id) else {
            let is_away = contacts.absent.iter().any(|it| it.member.node == id);
            return if is_away { Standing::Sound } else { Standing::Forgotten };
        };
        match self.len_at(twin.member) {
            None => Standing::Unasked,
            Some(len) if len < self.len => Standing::Short,
            Some(_) if contacts.are_apart(&contacts.me, twin) => Standing::Sound,
            Some(_) => Standing::Near,
        }
    }
}
