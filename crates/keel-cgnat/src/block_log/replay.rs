//! Sends delivered events again if the collector may have died without reading them.
//!
//! A collector's kernel goes on acknowledging while its program hangs, until its buffer is full. No way of ending the
//! connection shows that this was read: `shutdown` sends a FIN however much is unread. So after any end, as many events as
//! such a buffer can hold are sent again. The end of a run of the node is an end too, since nobody sees what becomes of its
//! connection. So the events of blocks are [on the disk](Spool) before their shards let them go.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use keel_functions::{BlockEvent, EventKind};

use super::Troubles;
use super::arrears::Arrears;
use super::chronicle::{Feed, Periods};
use super::recent::Recent;
use super::spool::Spool;

/// Linux lets a socket's buffer grow to 6 MB, which is this many events.
pub(super) const KEPT: usize = 300_000;
/// After the disk has failed. It may hang, and the collector waits meanwhile.
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// The events that the collector has acknowledged, and may not have stored.
pub(super) struct Unstored<E> {
    /// Those of earlier connections that have yet to be sent on this one, oldest first.
    owed: VecDeque<E>,
    /// The last of this connection, oldest first. One that was sent again is no safer than any other.
    sent: VecDeque<E>,
}

impl<E> Default for Unstored<E> {
    fn default() -> Self {
        Self { owed: VecDeque::new(), sent: VecDeque::new() }
    }
}

impl<E: Copy> Unstored<E> {
    pub fn handle_delivery(&mut self, event: E) {
        if self.sent.len() == KEPT {
            self.sent.pop_front();
        }
        self.sent.push_back(event);
    }

    /// Of a connection. Returns those that were still owed, and for which there is no longer room.
    pub fn handle_end(&mut self) -> Vec<E> {
        self.owed.append(&mut self.sent);
        self.owed.drain(..self.owed.len().saturating_sub(KEPT)).collect()
    }

    /// The newest that are owed, since those are the likeliest to be lost. They must now be sent.
    pub fn take(&mut self, most: usize) -> Vec<E> {
        let events = Vec::from_iter(self.owed.drain(self.owed.len().saturating_sub(most)..));
        events.iter().for_each(|&event| self.handle_delivery(event));
        events
    }
}

/// Those of blocks, with their file. Once none is owed, it goes on with the arrears.
#[derive(Default)]
pub(super) struct Replay {
    events: Unstored<BlockEvent>,
    recent: Recent,
    spool: Option<(Spool, Troubles)>,
    has_read_spool: bool,
    /// What the spool lacks. `None` if it must be written anew.
    unsaved: Option<Vec<BlockEvent>>,
    failed_at: Option<Instant>,
    arrears: Option<Arrears>,
    /// The file of those that this connection is sending.
    paying: Option<String>,
}

impl Replay {
    /// One that outlasts the node's run. It takes in what the last run left when it is first [saved](Self::save).
    pub fn spooled(spool: Spool, troubles: Troubles) -> Self {
        Self { spool: Some((spool, troubles)), ..Self::default() }
    }

    /// These are sent too, like those of an earlier connection.
    pub fn owe(&mut self, events: Vec<BlockEvent>) {
        self.events.owed.extend(events);
    }

    pub fn with_arrears(self, arrears: Arrears) -> Self {
        Self { arrears: Some(arrears), ..self }
    }

    /// Brings the spool up to date. A disk that fails is warned of, and holds up no event: two others have them all.
    pub fn save(&mut self) {
        if self.failed_at.is_some_and(|at| at.elapsed() < RETRY_AFTER) {
            return;
        }
        let Some((mut spool, troubles)) = self.spool.take() else { return };
        let outcome = self.save_in(&mut spool);
        let consequence = "what a hung collector has not read would not be sent again after a restart";
        troubles.note("the file of what the collector was sent", consequence, &outcome);
        self.unsaved = outcome.is_ok().then(Vec::new);
        self.failed_at = outcome.is_err().then(Instant::now);
        self.spool = Some((spool, troubles));
    }

    fn save_in(&mut self, spool: &mut Spool) -> Result<()> {
        if !self.has_read_spool {
            self.arrears.iter().try_for_each(Arrears::list)?;
            let mut owed = spool.read()?;
            owed.append(&mut self.events.owed);
            self.events.owed = owed.split_off(owed.len().saturating_sub(KEPT));
            self.has_read_spool = true;
        }
        let Unstored { owed, sent } = &self.events;
        match self.unsaved.as_ref().filter(|it| spool.len() + it.len() <= 2 * KEPT && !spool.is_overdue()) {
            None => {
                spool.replace(owed.iter().chain(sent).skip((owed.len() + sent.len()).saturating_sub(KEPT)))
            }
            Some(unsaved) if unsaved.is_empty() => Ok(()),
            Some(unsaved) => spool.append(unsaved.iter()),
        }
    }

    pub fn handle_delivery(&mut self, event: BlockEvent) {
        self.events.handle_delivery(event);
        self.recent.note(Instant::now(), 1, [event.time_ms; 2]);
        self.unsaved.iter_mut().for_each(|unsaved| unsaved.push(event));
    }

    pub fn handle_end(&mut self) {
        let dropped = self.events.handle_end().into_iter().map(|event| [event.time_ms; 2]);
        let gaps = Periods::from_iter(dropped).or(&self.recent.take_before(Instant::now(), KEPT));
        if let Some((spool, _)) = &self.spool {
            spool.chronicle.note_gaps(&Feed::first(EventKind::Blocks), &gaps);
        }
        self.paying = None;
    }

    /// `most` is 0 unless the collector has acknowledged all that was taken before.
    pub fn take(&mut self, most: usize) -> Vec<BlockEvent> {
        if most > 0 && self.events.owed.is_empty() {
            let outcome = self.take_up_arrears();
            if let Some((_, troubles)) = &self.spool {
                troubles.note(
                    "the files of what the collector is owed",
                    "another node has them too",
                    &outcome,
                );
            }
        }
        let (events, now) = (self.events.take(most), Instant::now());
        events.iter().for_each(|event| self.recent.note(now, 1, [event.time_ms; 2]));
        events
    }

    /// The last file can go, since its events are now sent again like any others.
    fn take_up_arrears(&mut self) -> Result<()> {
        let Some(arrears) = &self.arrears else { return Ok(()) };
        self.paying.take().iter().try_for_each(|name| arrears.delete(name))?;
        if let Some((name, events)) = arrears.read_next()? {
            self.unsaved.iter_mut().for_each(|unsaved| unsaved.extend(&events));
            (self.paying, self.events.owed) = (Some(name), events.into());
            self.save();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::fs;
    use std::path::Path;

    use super::*;
    use crate::block_log::Files;
    use crate::block_log::fixtures::{Scratch, event, plan, plan_with_blocks_of};

    fn events<const N: usize>() -> [BlockEvent; N] {
        std::array::from_fn(|number| event(number as u64).1.event().unwrap())
    }

    fn start(folder: &Path, keep_days: Option<u32>) -> (Replay, Troubles) {
        let (files, troubles) = (Files::at(folder.to_owned(), plan()), Troubles::default());
        let mut replay = Replay::spooled(Spool::new(&files, keep_days), troubles.clone());
        replay.save();
        (replay, troubles)
    }

    fn deliver(replay: &mut Replay, events: impl IntoIterator<Item = BlockEvent>) {
        events.into_iter().for_each(|it| replay.handle_delivery(it));
        replay.save();
    }

    #[test]
    fn the_doubt_outlasts_any_number_of_runs() {
        let (folder, [one, two]) = (Scratch::new(), events());
        let run = || start(folder.path(), None).0;
        deliver(&mut run(), [one]);
        deliver(&mut run(), [two]);
        let mut replay = run();
        assert_eq!(replay.take(9), [one, two]);
        replay.handle_end();
        replay.save();
        assert_eq!(run().take(9), [one, two]);
    }

    #[test]
    fn damage_to_the_spool_costs_only_the_events_that_it_hits() {
        let (folder, [one, two, three, four]) = (Scratch::new(), events());
        let (path, run) = (folder.path().join("sent-to-collector"), || start(folder.path(), None).0);
        deliver(&mut run(), [one, two, three]);
        let mut bytes = fs::read(&path).unwrap();
        bytes[3] ^= 1;
        bytes.pop();
        fs::write(&path, bytes).unwrap();
        deliver(&mut run(), [four]);
        assert_eq!(run().take(9), [two, four]);
    }

    #[test]
    fn a_spool_that_could_not_be_read_or_written_is_warned_of_and_made_good() {
        let (folder, [one, two, three]) = (Scratch::new(), events());
        let [path, aside] = ["sent-to-collector", "aside"].map(|name| folder.path().join(name));
        deliver(&mut start(folder.path(), None).0, [one]);
        fs::rename(&path, &aside).unwrap();
        fs::create_dir(&path).unwrap();
        let (mut replay, troubles) = start(folder.path(), None);
        assert_eq!(troubles.list().len(), 1);
        fs::remove_dir(&path).unwrap();
        fs::rename(&aside, &path).unwrap();
        replay.failed_at = None;
        deliver(&mut replay, [two]);
        fs::remove_file(&path).unwrap();
        deliver(&mut replay, [three]);
        assert_eq!(replay.failed_at.take().map(|_| troubles.list().len()), Some(1));
        replay.save();
        assert!(troubles.list().is_empty());
        assert_eq!(start(folder.path(), None).0.take(9), [one, two, three]);
    }

    #[test]
    fn the_spool_is_bounded_in_length_and_by_keep_days() {
        let (folder, [old, newest]) = (Scratch::new(), events());
        let len = || folder.path().join("sent-to-collector").metadata().unwrap().len() as usize;
        let mut replay = start(folder.path(), None).0;
        (0..3).for_each(|_| deliver(&mut replay, vec![old; KEPT - 1]));
        deliver(&mut replay, [newest]);
        assert!(len() <= 2 * KEPT * 40);
        assert_eq!(start(folder.path(), None).0.take(2), [old, newest]);
        start(folder.path(), Some(1));
        assert_eq!(len(), 0);
    }

    #[test]
    fn events_that_were_sent_again_are_owed_again_after_the_next_end() {
        let mut unstored = Unstored::default();
        [1, 2].into_iter().for_each(|it| unstored.handle_delivery(it));
        assert!(unstored.take(9).is_empty());
        unstored.handle_end();
        assert_eq!(unstored.take(1), [2]);
        unstored.handle_delivery(3);
        for _ in 0..2 {
            unstored.handle_end();
            assert_eq!(unstored.take(9), [1, 2, 3]);
        }
    }

    #[test]
    fn new_events_push_out_none_that_is_owed() {
        let mut unstored = Unstored::default();
        unstored.handle_delivery(0);
        unstored.handle_end();
        (1..=2 * KEPT).for_each(|it| unstored.handle_delivery(it));
        assert_eq!(unstored.take(9), [0]);
        unstored.handle_end();
        assert_eq!(unstored.take(usize::MAX).len(), KEPT);
    }

    #[test]
    fn arrears_stay_until_one_connection_has_taken_them_and_are_then_sent_again_like_others() {
        let (folder, all) = (Scratch::new(), events::<3>());
        let files = Files::at(folder.path().to_owned(), plan());
        let run = || {
            let arrears = Arrears::new(files.clone());
            let mut replay =
                Replay::spooled(Spool::new(&files, None), Troubles::default()).with_arrears(arrears.clone());
            replay.save();
            (replay, arrears)
        };
        let twin = keel_state::Member { node: keel_state::NodeId(1), incarnation: 1 };
        run().1.add(twin, &[event(0), event(1)]).unwrap();
        let (mut replay, arrears) = run();
        assert_eq!((replay.take(1), arrears.count()), (vec![all[1]], 2));
        arrears.add(twin, &[event(2)]).unwrap();
        replay.handle_end();
        let pay = |replay: &mut Replay| BTreeSet::from_iter((0..9).flat_map(|_| replay.take(9)));
        assert_eq!((pay(&mut replay), arrears.count()), (all.into(), 0));
        let (mut replay, arrears) = run();
        assert_eq!((arrears.count(), pay(&mut replay)), (0, all.into()));
    }

    #[test]
    fn blocks_that_are_too_many_to_be_sent_again_are_named() {
        for (count, is_named) in [(KEPT - 1, false), (KEPT, true)] {
            let (folder, [first, later]) = (Scratch::new(), events());
            let mut replay = start(folder.path(), None).0;
            let chronicle = replay.spool.as_ref().unwrap().0.chronicle.clone();
            chronicle.add_feed(Feed::first(EventKind::Blocks), "");
            deliver(&mut replay, [first].into_iter().chain(vec![later; count]));
            replay.handle_end();
            assert_eq!(
                chronicle.warnings().concat().contains("may lack blocks from 2023-11-14T22:13:20Z"),
                is_named
            );
        }
    }

    #[test]
    fn arrears_with_blocks_of_another_size_stay_and_are_warned_of() {
        let (folder, troubles) = (Scratch::new(), Troubles::default());
        let twin = keel_state::Member { node: keel_state::NodeId(1), incarnation: 1 };
        Arrears::new(Files::at(folder.path().to_owned(), plan())).add(twin, &[event(0)]).unwrap();
        let files = Files::at(folder.path().to_owned(), plan_with_blocks_of(128));
        let arrears = Arrears::new(files.clone());
        let mut replay =
            Replay::spooled(Spool::new(&files, None), troubles.clone()).with_arrears(arrears.clone());
        replay.save();
        assert_eq!((0..9).flat_map(|_| replay.take(9)).count(), 0);
        assert_eq!(arrears.count(), 1);
        assert!(troubles.list().concat().contains("run `keel resend`"));
    }
}
