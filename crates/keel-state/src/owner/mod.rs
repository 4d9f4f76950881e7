//! The owner of a shard: runs the network function, writes the log, and holds packets until it is safe.

mod chores;
mod follower;
mod gate;
mod succession;
mod writer;

use std::hash::{Hash, Hasher};
use std::time::Duration;

use self::follower::Follower;
use self::gate::Gate;
pub use self::gate::Released;
use self::writer::Writer;
use crate::message::{Message, Term};
use crate::output::Context;
use crate::queue::PacketQueue;
use crate::replica::Replica;
use crate::{Derived, Event, Fate, Member, Output, Record, Seq, Slot, Time, Transaction, invariant};

/// With this many batches unacknowledged, the next one waits until it is full.
const SMALL_BATCHES_IN_FLIGHT: usize = 8;
/// An idle shard sends an empty batch this often, to keep its backups' clocks in step.
pub(crate) const IDLE_BATCH: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// New to the role, and finding out which surviving copy is furthest ahead (rule 7).
    Levelling,
    Serving,
    /// About to hand over: takes no more packets, and lets the log drain so that none is lost (rule 5).
    Stopped {
        until: Time,
    },
}

pub(crate) struct Owner<R: Record, D> {
    pub replica: Replica<R, D>,
    term: Term,
    phase: Phase,
    opens_at: Duration,
    followers: Vec<Follower>,
    writer: Writer,
    gate: Gate,
    /// Where the background copy goes on, while there is one.
    copy_from: Option<Slot>,
    /// The batch that the last copy began with.
    copy_began: Seq,
}

impl<R: Record, D: Derived<R>> Owner<R, D> {
    /// Whether packets can be processed now. If not, they had better wait: it is a matter of a round trip.
    pub fn is_serving(&self) -> bool {
        self.phase == Phase::Serving
    }

    /// Whether the shard lost its state not long ago, and forwards nothing yet (rule 11).
    pub fn is_resting(&self) -> bool {
        self.writer.age < self.opens_at
    }

    /// Whether every backup has acknowledged the whole log, and no more will be written.
    pub fn is_drained(&self) -> bool {
        matches!(self.phase, Phase::Stopped { .. }) && self.is_idle()
    }

    /// Whether nothing waits to be sent, acknowledged or released.
    pub fn is_idle(&self) -> bool {
        self.phase != Phase::Levelling
            && self.copy_from.is_none()
            && self.replica.log.uncommitted() == 0
            && !self.has_unsealed_changes()
            && self.gate.is_empty()
    }

    /// How many packets wait in the gate.
    pub fn held(&self) -> usize {
        self.gate.packets()
    }

    /// Whether the store is ahead of the log.
    pub fn has_unsealed_changes(&self) -> bool {
        !self.writer.changes.bytes().is_empty()
    }

    /// One bit for each backup, in the entry's order, whose copy is known to be complete and level.
    pub fn complete_backups(&self) -> u8 {
        let level = self.phase != Phase::Levelling;
        self.followers.iter().rev().fold(0, |bits, follower| bits << 1 | u8::from(level && follower.complete))
    }

    /// Reads the shard's clock, for the transactions that follow.
    pub fn set_time(&mut self, now: Time) {
        self.writer.now = now;
        self.writer.age = self.replica.clock.age(now);
        self.writer.time = self.replica.clock.time(now);
    }

    /// Whether it may write to the log.
    pub fn has_room(&self, log_bytes: usize) -> bool {
        self.is_serving() && self.replica.log.bytes() < log_bytes
    }

    /// Checks that there is room to process a packet. Nothing may change for a packet that cannot be held.
    #[inline]
    pub fn admit(&self, packet: &[u8], log_bytes: usize) -> Result<(), Event> {
        if self.is_resting() {
            Err(Event::DropShardResting)
        } else if self.replica.log.bytes() >= log_bytes {
            Err(Event::DropLogFull)
        } else if !self.gate.has_room_for(packet) {
            Err(Event::DropGateFull)
        } else {
            Ok(())
        }
    }

    /// Runs an admitted packet's transaction and holds the result.
    ///
    /// The packet waits for a batch that has not been sent yet, even if it changed nothing (rule 1). That is
    /// what silences an owner who has been replaced without knowing it.
    #[inline]
    pub fn process<E>(
        &mut self,
        now: Time,
        packet: &[u8],
        run: impl FnOnce(&mut Transaction<'_, R, D>, &mut [u8]) -> Result<Fate, E>,
    ) -> Result<(), E> {
        let held = self.gate.hold(now, packet, |copy| {
            let (fate, needs) = self.writer.transact(&mut self.replica, self.term, |state| run(state, copy));
            match fate {
                Ok(Fate::Leaves(side)) => Ok((side, needs)),
                not_held => Err(not_held),
            }
        });
        self.hold_emitted();
        held.or_else(|not_held| not_held.map(drop))
    }

    /// Runs a transaction that no packet asked for.
    pub fn transact<T>(&mut self, run: impl FnOnce(&mut Transaction<'_, R, D>) -> T) -> T {
        invariant!(self.is_serving(), "shard {}: an owner writes while it may not (rule 7)", self.term.shard);
        let (result, _) = self.writer.transact(&mut self.replica, self.term, run);
        self.hold_emitted();
        result
    }

    /// The packets that have passed the gate and are to come in again.
    #[inline]
    pub fn looped(&mut self) -> &mut PacketQueue<u8> {
        &mut self.gate.looped
    }

    #[inline(always)]
    fn hold_emitted(&mut self) {
        if !self.writer.emitted.is_empty() {
            self.gate.hold_emitted(self.writer.now, &mut self.writer.emitted, self.replica.log.last().next());
        }
    }

    /// The caller has checked that the message belongs to this epoch.
    pub fn handle(
        &mut self,
        from: Member,
        message: Message<'_>,
        context: &mut Context<'_, impl Output>,
    ) -> Result<(), Event> {
        let follower = self.followers.iter_mut().find(|follower| follower.holder.member == from);
        let follower = follower.ok_or(Event::MessagesFenced)?;
        let levelling = self.phase == Phase::Levelling;
        match message {
            Message::Ack(ack) if levelling || ack.applied <= Some(self.replica.log.last()) => {
                follower.handle_ack(ack, context);
                Ok(())
            }
            Message::Batch(batch) => self.catch_up(&batch, context),
            Message::Ack(_) | Message::Probe(_) => Err(Event::MessagesMalformed),
        }
    }

    /// Releases what has been acknowledged.
    pub fn release(&mut self, context: &mut Context<'_, impl Output>) {
        if self.phase == Phase::Levelling {
            return;
        }
        let (shard, oldest) = (self.term.shard, self.gate.oldest_needs());
        invariant!(
            oldest.is_none_or(|needs| needs > self.replica.log.committed()),
            "shard {shard}: a packet waits for a batch that was acknowledged before it was processed (rule 1)"
        );
        let released_before = context.tally.get(Event::PacketsReleased);
        // `None` sorts first, so one backup that has acknowledged nothing holds everything back.
        if let Some(everywhere) = self.followers.iter().map(|follower| follower.acked).min().flatten() {
            self.replica.log.commit(everywhere);
        }
        self.gate.release(self.term.shard, self.replica.log.committed(), context);
        // Packets leave in order, so if any has left, the oldest one's batch must be on every backup.
        invariant!(
            context.tally.get(Event::PacketsReleased) == released_before
                || self.followers.iter().all(|follower| follower.acked >= oldest),
            "shard {shard}: a packet was released before every backup had acknowledged its batch (rule 1)"
        );
    }

    /// Releases what has been acknowledged, and sends what has not.
    pub fn flush(&mut self, context: &mut Context<'_, impl Output>) {
        if self.phase == Phase::Levelling && !self.level(context) {
            return;
        }
        if matches!(self.phase, Phase::Stopped { until } if context.now >= until) {
            // etcd may be down. If the handover lands after all, the heir levels its log as after a takeover.
            context.tally.count(Event::HandoversOverdue);
            self.phase = Phase::Serving;
        }
        self.release(context);
        if self.batch_is_due() {
            self.writer.seal(&mut self.replica);
        }
        context.tally.add(Event::BatchesSealed, std::mem::take(&mut self.writer.sealed));
        context.tally.add(Event::DropGateFull, std::mem::take(&mut self.gate.turned_away));
        for follower in &mut self.followers {
            follower.feed(&self.replica, self.term, context);
        }
    }

    pub fn hash_state(&self, now: Time, retransmit: Duration, hasher: &mut impl Hasher) {
        let Self { replica, term: _, phase, opens_at, followers, writer, gate, copy_from, copy_began } = self;
        let copy = copy_from.map(|from| (from, copy_began));
        (replica, std::mem::discriminant(phase), opens_at, &writer.changes, gate, copy).hash(hasher);
        gate.waits_beyond(replica.log.last()).hash(hasher);
        followers.iter().for_each(|follower| follower.hash_state(now, retransmit, hasher));
    }

    fn batch_is_due(&self) -> bool {
        let log = &self.replica.log;
        if self.has_unsealed_changes() || self.gate.waits_beyond(log.last()) {
            log.uncommitted() < SMALL_BATCHES_IN_FLIGHT
        } else {
            self.is_serving()
                && log.uncommitted() == 0
                && self.writer.age >= self.writer.sealed_at + IDLE_BATCH
        }
    }
}
