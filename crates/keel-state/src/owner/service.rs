//! How an owner notes its shard's faults, and tells the copies of them (rule 9).

use std::ops::Range;
use std::time::Duration;

use super::Owner;
use crate::faults::Service;
use crate::{Cut, Derived, Record, ShardTime, Time, Timeout};

impl<R: Record, D: Derived<R>> Owner<R, D> {
    /// Notes a partition that lasted for this `span`.
    pub fn note_partition(&mut self, now: Time, span: &Range<Time>) {
        self.writer.faults.note_partition(
            self.log.clock.time(now),
            now.since(span.start),
            now.since(span.end),
        );
    }

    /// Notes which cuts are in force from `now` on.
    pub fn note_cuts(&mut self, now: Time, cuts: &[Cut]) {
        self.writer.faults.note_cuts(self.log.clock.time(now), cuts);
    }

    /// Notes whether packets can arrive and leave at `now`. No record's timeout is over `longest`. From format 17, it `logs` its notes.
    pub fn note_service(
        &mut self,
        now: Time,
        is_routed: bool,
        commits: bool,
        longest: Option<Timeout>,
        logs: bool,
    ) {
        let service = match self.gate.take_staleness(now) {
            _ if !is_routed => Service::Unrouted,
            _ if !commits || self.is_at_bound() => Service::Stalled,
            true => Service::Lossy,
            false => Service::Whole,
        };
        let has_records = self.store.flows() + self.store.sleepers() > 0;
        let faults = &mut self.writer.faults;
        faults.note_service(self.log.clock.time(now), service, longest.filter(|_| has_records));
        faults.debts.settle(self.log.committed());
        // A log that nobody acknowledges must not grow, and one that is drained for a handover must not either.
        let may_write = !logs || commits && self.stopped_until.is_none();
        // Fixed lifetimes leave skips out even where no flow gets time back.
        let clock = &self.log.clock;
        let has_skips = || clock.skips.summary(clock.age(now)).is_some();
        if may_write && faults.has_news(&self.log.notes) && (longest.is_some() || has_skips()) {
            let millis = |it: Duration| it.min(ShardTime::MAX_SPAN).as_millis() as u32;
            let skipped = clock.skips.summary(clock.age(now));
            faults.skipped =
                skipped.map(|(ago, length)| (clock.time(now).minus_millis(millis(ago)), millis(length)));
            self.log.notes = faults.notes(logs);
            self.write_notes();
        }
    }

    /// Brings the notes in the log up to date, as after a step of the walk.
    pub fn log_notes_again(&mut self) {
        if self.log.notes.is_logged {
            self.log.notes = self.writer.faults.notes(true);
            self.write_notes();
        }
    }

    fn write_notes(&mut self) {
        if self.log.notes.is_logged {
            self.seal_leftovers();
            self.writer.changes.notes(&self.log.notes.bytes);
            self.writer.seal(&mut self.log, self.term.epoch);
        }
    }
}
