//! The files `NODE/kept-for-ID-RUN`: what other nodes have delivered to the collector, in case they are lost before it has read that.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::Result;
use keel_state::Member;

use super::replay::KEPT;
use super::spool::{self, Spool};
use super::{Entry, Files};

pub(super) struct Kept {
    files: Files,
    keep_days: Option<u32>,
    /// The files that this run has written anew, and has had no trouble with since. Any other may end in half a record.
    sound: BTreeMap<Member, Spool<Entry>>,
    /// The run whose events were last [taken](Self::take), unless it has sent more since.
    taken: Option<Member>,
    /// The runs whose files have been delivered, and could not be deleted yet. They must not be delivered again and again.
    spent: BTreeSet<Member>,
}

impl Kept {
    pub fn new(files: Files, keep_days: Option<u32>) -> Self {
        Self { files, keep_days, sound: BTreeMap::new(), taken: None, spent: BTreeSet::new() }
    }

    /// Succeeds once they are on the disk.
    pub fn add(&mut self, run: Member, entries: &[Entry]) -> Result<()> {
        self.taken.take_if(|taken| *taken == run);
        self.spent.remove(&run);
        let mut spool = self.open(run)?;
        spool.append(entries.iter().filter(|(_, entry)| entry.event().is_some()))?;
        self.sound.insert(run, spool);
        Ok(())
    }

    /// The runs that have a file, also from before this node started. It deletes what `log.keep_days` says to.
    pub fn runs(&mut self) -> Result<BTreeSet<Member>> {
        let runs =
            spool::list(&self.files, "kept-for-")?.into_iter().filter_map(|(name, _)| run_of_file(&name));
        let runs: BTreeSet<_> = runs.filter(|run| !self.spent.contains(run)).collect();
        for &run in runs.iter().filter(|_| self.keep_days.is_some()).collect::<Vec<_>>() {
            // One that fails is tried again next time.
            let spool = self.open(run).ok();
            self.sound.extend(spool.map(|spool| (run, spool)));
        }
        Ok(runs)
    }

    /// A run's events, which stay on the disk until [`forget_taken`](Self::forget_taken).
    pub fn take(&mut self, run: Member) -> Result<Vec<Entry>> {
        let entries = newest(&self.spool(run))?;
        self.taken = Some(run);
        Ok(entries)
    }

    pub fn forget_taken(&mut self) -> Result<()> {
        self.spent.extend(self.taken.take());
        let mut outcome = Ok(());
        for run in self.spent.clone() {
            self.sound.remove(&run);
            outcome = self.spool(run).delete().map(|()| _ = self.spent.remove(&run)).and(outcome);
        }
        outcome
    }

    fn open(&mut self, run: Member) -> Result<Spool<Entry>> {
        if let Some(spool) = self.sound.remove(&run).filter(|it| it.len() < 2 * KEPT && !it.is_overdue()) {
            return Ok(spool);
        }
        let mut spool = self.spool(run);
        let entries = newest(&spool)?;
        spool.replace(entries.iter())?;
        Ok(spool)
    }

    fn spool(&self, run: Member) -> Spool<Entry> {
        Spool::named(&format!("kept-for-{}", spool::name_of(run)), &self.files, self.keep_days)
    }
}

/// As many as a collector can have left unread, oldest first. An errand that was done twice takes no other's place.
fn newest(spool: &Spool<Entry>) -> Result<Vec<Entry>> {
    let mut seen = HashSet::new();
    let mut entries: Vec<_> =
        spool.read()?.into_iter().rev().filter(|it| seen.insert(*it)).take(KEPT).collect();
    entries.reverse();
    Ok(entries)
}

fn run_of_file(name: &str) -> Option<Member> {
    spool::run_named(name.strip_prefix("kept-for-")?)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use keel_state::NodeId;

    use super::*;
    use crate::block_log::fixtures::{Scratch, event, plan};

    const RUN: Member = Member { node: NodeId(7), incarnation: u64::MAX };

    fn start(folder: &Scratch, keep_days: Option<u32>) -> Kept {
        Kept::new(Files::at(folder.path().to_owned(), plan()), keep_days)
    }

    #[test]
    fn a_file_goes_only_when_all_that_is_in_it_was_taken() {
        let folder = Scratch::new();
        let mut kept = start(&folder, None);
        kept.add(RUN, &[event(1)]).unwrap();
        assert_eq!(kept.take(RUN).unwrap(), [event(1)]);
        // The run was only cut off.
        kept.add(RUN, &[event(2)]).unwrap();
        kept.forget_taken().unwrap();
        kept.take(RUN).unwrap();

        let mut kept = start(&folder, None);
        kept.forget_taken().unwrap();
        assert_eq!(kept.runs().unwrap(), [RUN].into());
        assert_eq!(kept.take(RUN).unwrap(), [event(1), event(2)]);
        kept.forget_taken().unwrap();
        assert_eq!(kept.runs().unwrap(), [].into());
    }

    /// As on a disk that has turned read-only.
    #[test]
    fn a_file_that_cannot_be_deleted_is_not_taken_again_and_goes_when_it_can() {
        let folder = Scratch::new();
        let (mut kept, path) = (start(&folder, None), folder.path().join(format!("kept-for-7-{}", u64::MAX)));
        kept.add(RUN, &[event(1)]).unwrap();
        kept.take(RUN).unwrap();
        fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
        assert!(kept.forget_taken().is_err());
        assert_eq!(kept.runs().unwrap(), [].into());
        fs::remove_dir(&path).and_then(|()| fs::write(&path, "")).unwrap();
        kept.forget_taken().unwrap();
        assert!(!path.exists());
    }

    #[test]
    fn what_a_crash_has_left_of_a_rewrite_goes_with_its_file() {
        let folder = Scratch::new();
        start(&folder, None).add(RUN, &[event(1)]).unwrap();
        fs::write(folder.path().join(format!("kept-for-7-{}.new", u64::MAX)), "half").unwrap();
        let mut kept = start(&folder, None);
        kept.take(RUN).unwrap();
        kept.forget_taken().unwrap();
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }

    #[test]
    fn half_a_record_from_a_crash_spoils_no_later_one() {
        let folder = Scratch::new();
        start(&folder, None).add(RUN, &[event(1), event(2)]).unwrap();
        let path = folder.path().join(format!("kept-for-7-{}", u64::MAX));
        fs::write(&path, fs::read(&path).unwrap().split_last().unwrap().1).unwrap();
        let mut kept = start(&folder, None);
        kept.add(RUN, &[event(3)]).unwrap();
        assert_eq!(kept.take(RUN).unwrap(), [event(1), event(3)]);
    }

    #[test]
    fn a_file_is_bounded_in_length_and_by_keep_days_and_repeats_push_nothing_out() {
        let folder = Scratch::new();
        let len = || fs::read_dir(folder.path()).unwrap().next().unwrap().unwrap().metadata().unwrap().len();
        let mut kept = start(&folder, None);
        kept.add(RUN, &[event(1)]).unwrap();
        kept.add(RUN, &vec![event(2); 2 * KEPT]).unwrap();
        kept.add(RUN, &[event(3)]).unwrap();
        assert_eq!((kept.take(RUN).unwrap(), len()), ([1, 2, 3].map(event).into(), 3 * 64));
        start(&folder, Some(1)).runs().unwrap();
        assert_eq!(len(), 0);
    }
}
