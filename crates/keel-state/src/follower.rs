//! What a node knows of one copy that takes its log in this epoch, and what it sends to it next.
//!
//! An owner has one for each backup and each kept copy. Any of those has one for a new owner that fetches from it.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use crate::copy_window::CopyWindow;
use crate::log::{Extra, Log};
use crate::message::{Ack, Message, Term};
use crate::output::Context;
use crate::round_trip::WINDOW;
use crate::{Event, Member, Output, Seq, ShardTime, Time};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Backup,
    KeptCopy,
    /// A kept copy that packets wait for, from this batch on.
    Enlisted(Seq),
    RecoveringOwner,
}

pub(crate) struct Follower {
    pub member: Member,
    kind: Kind,
    /// The last batch of our log that it is known to have.
    pub acked: Option<Seq>,
    /// Whether it has every record. That is known only once it has a batch of this epoch, since until then it may
    /// find that its table is too far behind, and discard it.
    pub complete: Option<bool>,
    /// Whether it is complete in a table of the size that this epoch's resize leads to.
    pub is_resized: bool,
    /// It is a kept copy that the shard no longer needs. It is sent nothing, and nothing is retained for it.
    pub is_let_go: bool,
    /// The batch that it is to go on after, once it has answered. Until it has acknowledged one, this is a guess.
    position: Option<Seq>,
    sent: Seq,
    /// When it last made progress or was last asked to. `None` means "ask now".
    waiting_since: Option<Time>,
    /// Where and when it was last sent back to. Every batch after a lost one draws the same complaint.
    rewound: Option<(Seq, Time)>,
    /// The last of the single batches that were sent again, and when the first of them was.
    repaired: Option<(Seq, Time)>,
    /// The batch by which the round trip is being measured, and when it was sent.
    timed: Option<(Seq, Time)>,
    pub copy_window: CopyWindow,
    /// How new the notes that it was last sent were.
    told_up_to: ShardTime,
}

impl Follower {
    fn new(member: Member, kind: Kind) -> Self {
        Self {
            member,
            kind,
            acked: None,
            complete: None,
            is_resized: false,
            is_let_go: false,
            position: None,
            sent: Seq(0),
            waiting_since: None,
            rewound: None,
            repaired: None,
            timed: None,
            copy_window: CopyWindow::default(),
            told_up_to: ShardTime(0),
        }
    }

    pub fn backup(member: Member) -> Self {
        Self::new(member, Kind::Backup)
    }

    pub fn recovering_owner(member: Member) -> Self {
        Self::new(member, Kind::RecoveringOwner)
    }

    /// A kept copy is probably stalled, and says where it stands when it wakes. It is not asked until a while after `now`.
    pub fn kept(member: Member, now: Time) -> Self {
        Self { waiting_since: Some(now), ..Self::new(member, Kind::KeptCopy) }
    }

    pub fn is_complete(&self) -> bool {
        self.complete == Some(true)
    }

    /// There is no way back, since the copy goes by its enlistment for the rest of the epoch.
    pub fn enlist(&mut self, first: Seq) {
        (self.kind, self.is_let_go) = (Kind::Enlisted(first), false);
    }

    pub fn is_enlisted(&self) -> bool {
        matches!(self.kind, Kind::Enlisted(_))
    }

    pub fn let_go(&mut self) {
        *self = Self { is_let_go: true, ..Self::new(self.member, self.kind) };
    }

    /// Has the notes of format 16 sent again, for a copy that may be about to lead. Nothing acknowledges them, and it would take all the time
    /// since the last ones that it got for an outage.
    pub fn tell_again(&mut self) {
        self.told_up_to = ShardTime(0);
    }

    pub fn handle_ack(&mut self, ack: Ack, log: &Log, term: Term, context: &mut Context<'_, impl Output>) {
        let shared = log.best_match(ack.position);
        let is_on_our_log = shared == ack.position;
        // Acknowledgements can overtake each other. What is known only moves forward, and a guess only back.
        if is_on_our_log && ack.position.epoch == term.epoch {
            if ack.complete && !self.is_complete() {
                self.tell_again();
            }
            self.complete = self.complete.max(Some(ack.complete));
            self.is_resized |= ack.complete & ack.is_resized;
        }
        let moves_forward = is_on_our_log && Some(shared.seq) > self.acked;
        let moves_back = self.acked.is_none() && self.position.is_none_or(|guess| shared.seq < guess);
        if moves_forward || moves_back {
            self.sent = if moves_back { shared.seq } else { self.sent.max(shared.seq) };
            (self.position, self.waiting_since) = (Some(shared.seq), Some(context.now));
            self.acked = is_on_our_log.then_some(shared.seq);
        }
        let has_come = |seq| Some(seq) <= self.acked || ack.early.has(ack.position.seq, seq);
        if let Some((_, sent_at)) = self.timed.take_if(|(seq, _)| has_come(*seq)) {
            let round_trip = context.now.since(sent_at);
            if self.kind == Kind::Backup {
                context.round_trip.add_sample(round_trip);
            }
            if !self.is_complete() {
                self.copy_window.add_sample(round_trip, *context.round_trip, context.settings);
            }
        }
        if ack.gap && self.position == Some(shared.seq) && shared.seq < self.sent {
            match is_on_our_log && !ack.early.is_empty() {
                true => self.repair(ack, log, term, context),
                false => self.rewind(shared.seq, context),
            }
        }
    }

    /// Sends again the batches that it says are missing, each at most once in a timeout.
    #[cold]
    fn repair(&mut self, ack: Ack, log: &Log, term: Term, context: &mut Context<'_, impl Output>) {
        let recent = self.repaired.filter(|&(_, at)| !has_timed_out(at, context));
        let (done, since) = recent.unwrap_or((ack.position.seq, context.now));
        for seq in ack.early.missing_after(ack.position.seq).filter(|&seq| seq > done && seq <= self.sent) {
            context.tally.count(Event::BatchesResent);
            log.send(seq, self.extra(), self.member, term, context);
            self.repaired = Some((seq, since));
            // The time that a loss takes to mend is no round trip.
            self.timed.take_if(|(timed, _)| *timed == seq);
        }
    }

    /// Has everything after `to` sent again, for a copy that has kept none of it.
    #[cold]
    fn rewind(&mut self, to: Seq, context: &mut Context<'_, impl Output>) {
        if self.rewound.is_none_or(|(last, at)| last != to || has_timed_out(at, context)) {
            context.tally.add(Event::BatchesResent, (self.sent.0 - to.0) as usize);
            (self.sent, self.rewound, self.timed) = (to, Some((to, context.now)), None);
        }
    }

    /// Sends the batches that it lacks, as far as the window allows.
    pub fn feed(&mut self, log: &Log, term: Term, context: &mut Context<'_, impl Output>) {
        let Some(position) = self.position else {
            if self.is_late(context) {
                Message::Probe(Seq(0)).send(self.member, term, context.output);
            }
            return;
        };
        let extra = self.extra();
        // Packets wait while a new backup or a new owner catches up. A kept copy must leave room for those.
        let full_batches = if self.kind == Kind::KeptCopy { WINDOW / 2 } else { 2 * WINDOW };
        let retained_window = full_batches as usize * context.settings.message_bytes;
        if self.sent == log.last() && self.sent == position && extra.fill {
            // It becomes complete in its own time, and the one acknowledgement that says so may be lost.
            if self.is_late(context) {
                Message::Probe(Seq(0)).send(self.member, term, context.output);
            }
        } else if self.sent == position {
            self.waiting_since = Some(context.now);
        } else if self.is_late(context) {
            // It is more likely slow than deprived, and a whole window again would slow it further. The newest
            // batch alone draws either an acknowledgement or a complaint about what is missing.
            if self.complete == Some(false) && !self.copy_window.can_repeat(log.fill_bytes_of(self.sent)) {
                // So does this, from a copy whose log is known to be a prefix of ours. It adds next to nothing to the queue.
                Message::Probe(self.sent).send(self.member, term, context.output);
            } else {
                context.tally.count(Event::BatchesResent);
                log.send(self.sent, extra, self.member, term, context);
            }
        }
        while self.sent < log.last()
            && log.window_is_open(position, self.sent, context.round_trip.window(), retained_window)
        {
            self.sent = self.sent.next();
            if self.kind == Kind::Backup || extra.fill {
                self.timed.get_or_insert((self.sent, context.now));
            }
            log.send(self.sent, extra, self.member, term, context);
        }
        // After the batches, which packets wait for and round trips are measured by.
        if log.notes.served_at != self.told_up_to && !log.notes.is_logged {
            self.told_up_to = log.notes.served_at;
            self.send_notes(log, term, context.output);
        }
    }

    #[cold]
    fn send_notes(&self, log: &Log, term: Term, output: &mut impl Output) {
        Message::Notes(&log.notes.bytes).send(self.member, term, output);
    }

    pub fn hash_state(&self, now: Time, retransmit: Duration, hasher: &mut impl Hasher) {
        let Self {
            member,
            kind,
            acked,
            complete,
            is_resized,
            is_let_go,
            position,
            sent,
            waiting_since,
            rewound,
            repaired,
            timed: _,
            copy_window: _,
            told_up_to: _,
        } = self;
        let waited = |since: Time| now.since(since).min(retransmit);
        (member, kind, acked, complete, is_resized, is_let_go, position, sent).hash(hasher);
        waiting_since.map_or(retransmit, waited).hash(hasher);
        for resent in [rewound, repaired] {
            resent.map(|(to, at)| (to, waited(at))).filter(|&(_, waited)| waited < retransmit).hash(hasher);
        }
    }

    fn extra(&self) -> Extra {
        match self.kind {
            Kind::Backup => Extra { fill: !self.is_complete(), enlisted_from: None },
            Kind::Enlisted(first) => Extra { fill: !self.is_complete(), enlisted_from: Some(first) },
            Kind::KeptCopy | Kind::RecoveringOwner => Extra { fill: false, enlisted_from: None },
        }
    }

    /// Restarts the wait if it is over.
    fn is_late(&mut self, context: &Context<'_, impl Output>) -> bool {
        let late = self.waiting_since.is_none_or(|since| has_timed_out(since, context));
        if late {
            self.waiting_since = Some(context.now);
        }
        late
    }
}

#[inline]
fn has_timed_out(since: Time, context: &Context<'_, impl Output>) -> bool {
    context.now.since(since) >= context.round_trip.timeout(context.settings)
}
