//! How an owner begins, moves from one epoch to the next, and ends.

use std::time::Duration;

use super::{Follower, Gate, Owner, Phase, Writer};
use crate::message::{Batch, Malformed, Term};
use crate::output::Context;
use crate::replica::Replica;
use crate::{Derived, Entry, Event, Output, Record, Seq, Settings, Slot, Tally, Time, invariant};

impl<R: Record, D: Derived<R>> Owner<R, D> {
    /// Takes charge of a shard. It serves once its log is level with the other copies that were carried over.
    pub fn new(replica: Replica<R, D>, term: Term, entry: &Entry, settings: &Settings, now: Time) -> Self {
        assert!(replica.complete, "shard {}: only a complete copy may lead", term.shard);
        invariant!(
            replica.store.is_indexed(),
            "shard {}: an owner would not find some of its records, and give their ports out again",
            term.shard
        );
        invariant!(
            entry.is_well_formed() && replica.since == entry.owner.since,
            "shard {}: a copy begun in epoch {} may not lead under {entry:?} (rules 1 and 7)",
            term.shard,
            replica.since
        );
        let mut owner = Self {
            replica,
            term,
            phase: Phase::Levelling,
            opens_at: Duration::from_millis(entry.opens_at_ms),
            followers: entry.backups.iter().copied().map(Follower::new).collect(),
            writer: Writer::new(settings.message_bytes),
            gate: Gate::new(settings.held_bytes, settings.hold),
            copy_from: None,
            copy_began: Seq(0),
        };
        owner.set_time(now);
        owner
    }

    /// Goes on as owner in the very next epoch, with other backups.
    pub fn change_backups(&mut self, entry: &Entry, tally: &mut Tally<Event>) {
        invariant!(
            entry.is_well_formed() && entry.epoch == self.term.epoch.next(),
            "shard {}: the owner of epoch {} may not simply go on under {entry:?} (rules 1 and 7)",
            self.term.shard,
            self.term.epoch
        );
        self.term.epoch = entry.epoch;
        // A backup that is not complete starts again with each epoch, so nothing known about it still holds.
        let levelling = self.phase == Phase::Levelling;
        let mut kept = std::mem::take(&mut self.followers);
        kept.retain(|follower| follower.complete && !levelling);
        for &holder in &entry.backups {
            let known = kept.iter().position(|follower| follower.holder == holder);
            self.followers.push(known.map_or_else(|| Follower::new(holder), |at| kept.swap_remove(at)));
        }
        if self.complete_backups() == 0 {
            // A new backup's acknowledgements say nothing of the changes made before it joined.
            tally.add(Event::DropUnacknowledged, self.gate.clear());
        }
        if !levelling {
            self.serve();
        }
    }

    /// Takes no packets `until` then, so that the shard can be handed over.
    pub fn stop(&mut self, until: Time) {
        if self.is_serving() {
            self.phase = Phase::Stopped { until };
        }
    }

    /// Gives up the role. Held packets go with it: their changes may never be acknowledged.
    pub fn resign(mut self, tally: &mut Tally<Event>) -> Replica<R, D> {
        tally.add(Event::DropUnacknowledged, self.gate.clear());
        self.seal_leftovers();
        self.replica
    }

    /// Applies a batch from a backup that got further under the last owner than this node did.
    pub(super) fn catch_up(
        &mut self,
        batch: &Batch<'_>,
        context: &mut Context<'_, impl Output>,
    ) -> Result<(), Event> {
        if self.phase != Phase::Levelling || batch.seq != self.replica.log.last().next() {
            return Ok(());
        }
        context.tally.count(Event::BatchesCaughtUp);
        self.replica.apply(context.now, batch).map_err(|Malformed| Event::MessagesMalformed)
    }

    /// Serves, and returns true, once no carried-over copy can be ahead of this one.
    ///
    /// Every copy is a prefix of the same log. Were this node to write while one was longer, the two would
    /// differ under the same sequence number for ever.
    pub(super) fn level(&mut self, context: &mut Context<'_, impl Output>) -> bool {
        invariant!(
            !self.has_unsealed_changes() && self.gate.is_empty(),
            "shard {}: a packet was processed before the logs were level (rule 7)",
            self.term.shard
        );
        let last = self.replica.log.last();
        let mut level = true;
        for follower in self.followers.iter_mut().filter(|follower| follower.holder.since < self.term.epoch) {
            if !follower.answered || follower.acked > Some(last) {
                follower.probe(last, self.term, context);
                level = false;
            }
        }
        if level {
            self.set_time(context.now);
            self.serve();
        }
        level
    }

    fn serve(&mut self) {
        self.phase = Phase::Serving;
        self.seal_leftovers();
        self.followers.iter_mut().for_each(|follower| follower.start(self.replica.log.last()));
        if self.followers.iter().any(|follower| !follower.complete) {
            self.writer.changes.begin_copy(self.term.epoch, self.replica.store.capacity());
            // At once, however many batches are outstanding: an empty backup acknowledges nothing before this.
            self.writer.seal(&mut self.replica);
            (self.copy_from, self.copy_began) = (Some(Slot(0)), self.replica.log.last());
        }
    }

    /// Makes the log say all that the store does.
    fn seal_leftovers(&mut self) {
        if self.has_unsealed_changes() {
            self.writer.seal(&mut self.replica);
        }
    }
}
