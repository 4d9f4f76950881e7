//! A new owner that may lack changes which were released, and finds out before it serves (rule 14).
//!
//! A packet that left in some epoch was acknowledged by every holder of that epoch. So for each past epoch, from that of
//! its own last batch on, the owner needs one of the holders to say that its log is no later. It may be one of them
//! itself, as in an ordinary failover, or have been enlisted, and then there is nothing to wait for. Otherwise it asks every listed node, and
//! fetches the latest log that it finds. A node that has answered takes nothing more from an earlier owner (rule 2).

use std::hash::{Hash, Hasher};
use std::time::Duration;

use crate::message::{Message, Term};
use crate::output::Context;
use crate::replica::{Replica, Supplies};
use crate::{Derived, Entry, Event, LogPosition, Member, Output, Record, Seq, Standing, Time};

/// A source that has left this many probes in a row unanswered is passed over for another, if there is one.
const SOURCE_PATIENCE: u8 = 4;

pub(crate) struct Recovery<R: Record, D> {
    pub replica: Replica<R, D>,
    pub entry: Entry,
    term: Term,
    /// The other listed nodes, in the entry's order.
    peers: Vec<Peer>,
    /// The only peer whose batches are taken. Two could undo each other's for ever.
    source: Option<Member>,
    /// When all the peers were last asked.
    asked_at: Option<Time>,
}

#[derive(Hash)]
struct Peer {
    member: Member,
    /// The end of its log, once it has answered. That cannot change until this node serves.
    end: Option<LogPosition>,
    /// Probes since its last answer.
    unanswered: u8,
}

impl<R: Record, D: Derived<R>> Recovery<R, D> {
    pub fn new(replica: Replica<R, D>, term: Term, entry: Entry) -> Self {
        let peers = entry.listed().skip(1).map(|member| Peer { member, end: None, unanswered: 0 }).collect();
        Self { replica, entry, term, peers, source: None, asked_at: None }
    }

    /// Whether this copy is known to have every change that was ever released.
    pub fn may_serve(&self) -> bool {
        let ours = self.replica.log.end();
        let is_no_later = |&holder: &Member| {
            holder == self.entry.owner
                || self
                    .peers
                    .iter()
                    .any(|peer| peer.member == holder && peer.end.is_some_and(|end| end <= ours))
        };
        let unvouched =
            self.entry.past.iter().filter(|past| Some(past.epoch) != self.replica.log.enlisted_in);
        let mut in_doubt = unvouched.filter(|past| past.epoch >= ours.epoch);
        self.replica.is_complete() && in_doubt.all(|past| past.holders.iter().any(is_no_later))
    }

    pub fn standing(&self) -> Standing {
        let ours = self.replica.log.end();
        let bit = |(at, peer): (usize, &Peer)| u32::from(peer.may_be_later_than(ours)) << (1 + at);
        match self.replica.is_complete() {
            true => Standing::Recovering { awaited: self.peers.iter().enumerate().map(bit).sum() },
            false => Standing::LogOnly,
        }
    }

    /// The caller has checked that the message belongs to this epoch.
    pub fn handle(
        &mut self,
        from: Member,
        message: Message<'_>,
        supplies: &mut Supplies<'_, R, D>,
        context: &mut Context<'_, impl Output>,
    ) -> Result<(), Event> {
        let peer = self.peers.iter_mut().find(|peer| peer.member == from).ok_or(Event::MessagesFenced)?;
        match message {
            Message::Ack(ack) => (peer.end, peer.unanswered) = (Some(ack.position), 0),
            Message::Batch(batch) if self.source == Some(from) && self.replica.is_complete() => {
                peer.unanswered = 0;
                let is_new = self.replica.accept(context.now, &batch, None, supplies, context.tally);
                self.replica.discard_if_damaged(supplies.stores);
                self.replica.comparison.tell(self.term.shard, context);
                context.tally.add(Event::BatchesCaughtUp, is_new?.into());
            }
            Message::Notes(bytes) if self.source == Some(from) => self.replica.take_notes(bytes)?,
            Message::Batch(_) | Message::Notes(..) => {}
            Message::Probe(_) => return Err(Event::MessagesMalformed),
        }
        Ok(())
    }

    /// Probes the peers that it waits for, and acknowledges to the source, which asks it for more.
    pub fn flush(&mut self, context: &mut Context<'_, impl Output>) {
        self.replica.log.clock.note_running(context.now);
        if !self.replica.is_complete() {
            return;
        }
        self.choose_source();
        if self.asked_at.is_none_or(|at| context.now.since(at) >= context.settings.retransmit) {
            (self.asked_at, self.replica.ack_due) = (Some(context.now), true);
            let ours = self.replica.log.end();
            for peer in self.peers.iter_mut().filter(|peer| peer.may_be_later_than(ours)) {
                Message::Probe(Seq(0)).send(peer.member, self.term, context.output);
                peer.unanswered = SOURCE_PATIENCE.min(peer.unanswered + 1);
            }
        }
        if let Some((ack, source)) = self.replica.take_ack().zip(self.source) {
            Message::Ack(ack).send(source, self.term, context.output);
        }
    }

    pub fn hash_state(&self, now: Time, retransmit: Duration, hasher: &mut impl Hasher) {
        let Self { replica, entry: _, term: _, peers, source, asked_at } = self;
        let waited = asked_at.map_or(retransmit, |at| now.since(at).min(retransmit));
        (replica, peers, source, waited).hash(hasher);
    }

    /// The latest log within reach, of those that are later than ours.
    fn choose_source(&mut self) {
        let later = self.peers.iter().filter(|peer| peer.end > Some(self.replica.log.end()));
        let best =
            later.max_by_key(|peer| (peer.unanswered < SOURCE_PATIENCE, peer.end)).map(|peer| peer.member);
        if best != self.source {
            self.source = best;
            self.replica.follow_anew();
        }
    }
}

impl Peer {
    fn may_be_later_than(&self, ours: LogPosition) -> bool {
        self.end.is_none_or(|end| end > ours)
    }
}
