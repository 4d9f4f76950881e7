//! Reads etcd's write-ahead log, without starting etcd or while it runs.
//!
//! A file is a series of frames: a length, a protobuf record, and padding. A record has a type, a running CRC-32C and data.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

pub(super) use keel_roster::Position;
use prost::Message;

use super::records::{
    CONF_CHANGE, CRC, ConfChange, ENTRY, Entry, HardState, METADATA, Metadata, Record, SNAPSHOT, STATE,
    SnapshotMark,
};

#[derive(Default)]
pub(super) struct Log {
    /// The cluster id of the etcd that wrote it. Positions in different etcds cannot be compared.
    pub etcd_id: u64,
    /// The id of the member that did.
    pub member: u64,
    pub last: Position,
    pub state: HardState,
    pub snapshots: Vec<Position>,
    /// The entries that change the members, each after its index.
    pub changes: Vec<(u64, ConfChange)>,
    /// How far it has been read.
    file: PathBuf,
    offset: u64,
    crc: u32,
}

/// All zero if there is no log in `directory`.
pub(super) fn read(directory: &Path) -> io::Result<Log> {
    let mut log = Log::default();
    log.catch_up(directory).map(|()| log)
}

impl Log {
    /// Reads what has been added since the last call.
    pub fn catch_up(&mut self, directory: &Path) -> io::Result<()> {
        let mut files = match fs::read_dir(directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            files => files?.map(|file| Ok(file?.path())).collect::<io::Result<_>>()?,
        };
        files.retain(|file| file.extension().is_some_and(|ending| ending == "wal") && *file >= self.file);
        files.sort();
        for path in files {
            if path != self.file {
                (self.file, self.offset) = (path, 0);
            }
            let mut file = File::open(&self.file)?;
            file.seek(SeekFrom::Start(self.offset))?;
            self.advance(BufReader::new(file))?;
        }
        Ok(())
    }

    /// Goes through one file, up to its zeroed end or to a record that was torn, which etcd too would drop.
    fn advance(&mut self, mut file: impl Read) -> io::Result<()> {
        while let Some((Record { kind, crc, data }, length)) = next_record(&mut file)? {
            if kind != CRC && crc != crc32c(self.crc, &data) {
                break;
            }
            (self.crc, self.offset) = (crc, self.offset + length);
            self.take_in(kind, &data)?;
        }
        Ok(())
    }

    fn take_in(&mut self, kind: u64, data: &[u8]) -> io::Result<()> {
        match kind {
            METADATA => Metadata { member: self.member, etcd_id: self.etcd_id } = Metadata::decode(data)?,
            STATE => self.state = HardState::decode(data)?,
            // A later entry may replace earlier ones with a higher index.
            ENTRY => {
                let Entry { kind, term, index, data } = Entry::decode(data)?;
                self.last = Position { term, index };
                self.changes.retain(|(at, _)| *at < index);
                if kind == CONF_CHANGE {
                    self.changes.push((index, ConfChange::decode(&*data)?));
                }
            }
            SNAPSHOT => {
                let SnapshotMark { term, index } = SnapshotMark::decode(data)?;
                self.last = self.last.max(Position { term, index });
                self.snapshots.push(Position { term, index });
            }
            _ => {}
        }
        Ok(())
    }
}

/// With the length of its frame.
fn next_record(file: &mut impl Read) -> io::Result<Option<(Record, u64)>> {
    let mut frame = Vec::new();
    file.take(8).read_to_end(&mut frame)?;
    let Some(&head) = frame.first_chunk::<8>() else { return Ok(None) };
    let (length, padding) = (u64::from_le_bytes(head) << 8 >> 8, u64::from(head[7] & 7));
    if length == 0 || (file.take(length + padding).read_to_end(&mut frame)? as u64) < length + padding {
        return Ok(None);
    }
    Ok(Record::decode(&frame[8..][..length as usize]).ok().map(|record| (record, frame.len() as u64)))
}

fn crc32c(so_far: u32, bytes: &[u8]) -> u32 {
    const POLYNOMIAL: u32 = 0x82f6_3b78;
    let shift = |crc: u32, _| (crc >> 1) ^ ((crc & 1) * POLYNOMIAL);
    !bytes.iter().fold(!so_far, |crc, &byte| (0..8).fold(crc ^ u32::from(byte), shift))
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// A file with these records, whose numbers are below 128.
    fn file(records: &[(u64, &[u8])]) -> Vec<u8> {
        let (mut file, mut crc) = (Vec::new(), 77);
        for &(kind, data) in [(CRC, &[][..])].iter().chain(records) {
            crc = crc32c(crc, data);
            let sum = (0..5).map(|at| (crc >> (7 * at)) as u8 & 0x7f | u8::from(at < 4) << 7);
            let record =
                [&[8, kind as u8, 16][..], &sum.collect::<Vec<_>>(), &[26, data.len() as u8], data].concat();
            let padding = record.len().next_multiple_of(8) - record.len();
            file.extend([record.len() as u8, 0, 0, 0, 0, 0, 0, 0x80 | padding as u8]);
            file.extend(record.into_iter().chain(std::iter::repeat_n(0, padding)));
        }
        file
    }

    /// The log of a member that has heard from no leader yet.
    pub fn begun() -> Vec<u8> {
        file(&[(METADATA, &[8, 1, 16, 9]), (SNAPSHOT, &[8, 0, 16, 0])])
    }

    fn entry(term: u8, index: u8) -> [u8; 9] {
        [16, term, 24, index, 34, 3, 1, 2, 3]
    }

    fn last(file: &[u8]) -> (u64, u64) {
        let mut log = Log::default();
        log.advance(file).unwrap();
        (log.last.term, log.last.index)
    }

    #[test]
    fn the_last_entry_counts_unless_a_snapshot_is_later() {
        assert_eq!(crc32c(0, b"123456789"), 0xe306_9283);
        assert_eq!(last(&file(&[(ENTRY, &entry(2, 9)), (ENTRY, &entry(3, 8))])), (3, 8));
        assert_eq!(last(&file(&[(ENTRY, &entry(2, 9)), (SNAPSHOT, &[8, 5, 16, 2])])), (2, 9));
        assert_eq!(last(&file(&[(ENTRY, &entry(2, 9)), (SNAPSHOT, &[8, 50, 16, 4])])), (4, 50));
    }

    #[test]
    fn a_torn_entry_does_not_count() {
        let mut torn = file(&[(ENTRY, &entry(2, 8)), (ENTRY, &entry(2, 9))]);
        let end = torn.iter().rposition(|&byte| byte != 0).unwrap();
        assert_eq!(last(&torn[..end]), (2, 8));
        torn[end] = 0;
        assert_eq!(last(&torn), (2, 8));
    }
}
