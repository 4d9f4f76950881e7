//! The backup of a shard: applies the owner's batches in order, and says how far it has come.

use std::hash::{Hash, Hasher};

use crate::changes::Change;
use crate::log::WINDOW;
use crate::message::{Ack, Batch, Malformed, Message, Term};
use crate::output::Context;
use crate::replica::Replica;
use crate::{Derived, Event, Member, Output, Record, Seq, Slot, Time, invariant};

/// How long a backup leaves a due alarm alone. By then the owner has expired most such records.
const ALARM_LAG_MS: u32 = 10_000;

pub(crate) struct Backup<R: Record, D> {
    pub replica: Replica<R, D>,
    term: Term,
    owner: Member,
    ack_due: bool,
    gap: bool,
}

impl<R: Record, D: Derived<R>> Backup<R, D> {
    /// `replica` is either complete or empty. The first acknowledgement goes unasked, because the owner may
    /// have adopted this epoch first and sent batches that were fenced.
    pub fn new(mut replica: Replica<R, D>, term: Term, owner: Member) -> Self {
        invariant!(
            replica.complete || replica.log.last() == Seq(0),
            "shard {}: a partial copy was carried into epoch {} (rule 7)",
            term.shard,
            term.epoch
        );
        replica.comparison.forget_findings();
        Self { replica, term, owner, ack_due: true, gap: true }
    }

    /// The caller has checked that the message belongs to this epoch.
    pub fn handle(
        &mut self,
        from: Member,
        message: Message<'_>,
        context: &mut Context<'_, impl Output>,
    ) -> Result<(), Event> {
        if from != self.owner {
            return Err(Event::MessagesFenced);
        }
        self.ack_due = true;
        match message {
            Message::Batch(batch) => {
                self.handle_batch(context.now, &batch)?;
                self.replica.comparison.tell(self.term.shard, context);
                Ok(())
            }
            Message::Probe(theirs) => {
                let last = self.replica.log.last().0.min(theirs.0.saturating_add(WINDOW));
                for seq in theirs.0..last {
                    self.replica.send_batch(Seq(seq).next(), from, self.term, context);
                }
                Ok(())
            }
            Message::Ack(_) => Err(Event::MessagesMalformed),
        }
    }

    /// Acknowledges, once, everything that came since the last call.
    pub fn flush(&mut self, output: &mut impl Output) {
        if std::mem::take(&mut self.ack_due) {
            let gap = std::mem::take(&mut self.gap);
            let ack = Ack { applied: self.applied(), complete: self.replica.complete, gap };
            Message::Ack(ack).send(self.owner, self.term, output);
        }
    }

    /// Sets early alarms again, so that a takeover finds few to deal with. Only the owner expires (rule 9).
    /// Returns whether there is more to do.
    pub fn tend_timers(&mut self, now: Time, most: usize, due: &mut Vec<Slot>) -> bool {
        let now = self.replica.clock.time(now);
        let more = self.replica.store.ring(now.minus_millis(ALARM_LAG_MS), most, due);
        due.iter().for_each(|&slot| self.replica.store.rearm(slot, now));
        more
    }

    fn applied(&self) -> Option<Seq> {
        Some(self.replica.log.last()).filter(|&last| last > Seq(0))
    }

    fn handle_batch(&mut self, now: Time, batch: &Batch<'_>) -> Result<(), Event> {
        match self.applied() {
            Some(applied) if batch.seq <= applied => return Ok(()),
            Some(applied) if batch.seq == applied.next() => {}
            None if self.begins_our_copy(batch) => {}
            _ => {
                self.gap = true;
                return Err(Event::BatchesOutOfOrder);
            }
        }
        self.replica.apply(now, batch).map_err(|Malformed| Event::MessagesMalformed)?;
        self.replica.log.commit(batch.committed);
        self.gap = false;
        Ok(())
    }

    fn begins_our_copy(&self, batch: &Batch<'_>) -> bool {
        matches!(Change::<R>::read(&mut &*batch.changes), Ok(Change::CopyBegins(epoch)) if epoch == self.term.epoch)
    }
}

impl<R: Record, D: Derived<R>> Hash for Backup<R, D> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self { replica, term: _, owner, ack_due, gap } = self;
        (replica, owner, ack_due, gap).hash(hasher);
    }
}
