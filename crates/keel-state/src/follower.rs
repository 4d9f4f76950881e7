//! What a node knows of one copy that takes its log in this epoch, and what it sends to it next.
//!
//! An owner has one for each backup and each kept copy. Any of those has one for a new owner that fetches from it.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use crate::log::{Log, WINDOW};
use crate::message::{Ack, Message, Term};
use crate::output::Context;
use crate::{Epoch, Event, Member, Output, Seq, Time};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Backup,
    KeptCopy,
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
    /// It is a kept copy that the shard no longer needs. It is sent nothing, and nothing is retained for it.
    pub is_let_go: bool,
    /// The batch that it is to go on after, once it has answered. Until it has acknowledged one, this is a guess.
    position: Option<Seq>,
    sent: Seq,
    /// When it last made progress or was last asked to. `None` means "ask now".
    waiting_since: Option<Time>,
    /// Where and when it was last sent back to. Every batch after a lost one draws the same complaint.
    rewound: Option<(Seq, Time)>,
}

impl Follower {
    fn new(member: Member, kind: Kind) -> Self {
        Self {
            member,
            kind,
            acked: None,
            complete: None,
            is_let_go: false,
            position: None,
            sent: Seq(0),
            waiting_since: None,
            rewound: None,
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

    pub fn let_go(&mut self) {
        *self = Self { is_let_go: true, ..Self::new(self.member, self.kind) };
    }

    pub fn handle_ack(&mut self, ack: Ack, log: &Log, epoch: Epoch, context: &mut Context<'_, impl Output>) {
        let shared = log.best_match(ack.position);
        let is_on_our_log = shared == ack.position;
        // Acknowledgements can overtake each other. What is known only moves forward, and a guess only back.
        if is_on_our_log && ack.position.epoch == epoch {
            self.complete = self.complete.max(Some(ack.complete));
        }
        let moves_forward = is_on_our_log && Some(shared.seq) > self.acked;
        let moves_back = self.acked.is_none() && self.position.is_none_or(|guess| shared.seq < guess);
        if moves_forward || moves_back {
            self.sent = if moves_back { shared.seq } else { self.sent.max(shared.seq) };
            (self.position, self.waiting_since) = (Some(shared.seq), Some(context.now));
            self.acked = is_on_our_log.then_some(shared.seq);
        }
        let just_rewound = self
            .rewound
            .is_some_and(|(to, at)| to == shared.seq && context.now.since(at) < context.settings.retransmit);
        if ack.gap && self.position == Some(shared.seq) && shared.seq < self.sent && !just_rewound {
            context.tally.add(Event::BatchesResent, (self.sent.0 - shared.seq.0) as usize);
            self.sent = shared.seq;
            self.rewound = Some((shared.seq, context.now));
        }
    }

    /// Sends the batches that it lacks, as far as the window allows.
    pub fn feed(&mut self, log: &Log, term: Term, context: &mut Context<'_, impl Output>) {
        let Some(position) = self.position else {
            if self.is_late(context) {
                Message::Probe.send(self.member, term, context.output);
            }
            return;
        };
        let with_fill = self.kind == Kind::Backup && !self.is_complete();
        // Packets wait while a new backup or a new owner catches up. A kept copy must leave room for those.
        let full_batches = if self.kind == Kind::KeptCopy { WINDOW / 2 } else { 2 * WINDOW };
        let retained_window = full_batches as usize * context.settings.message_bytes;
        if self.sent == log.last() && self.sent == position && with_fill {
            // It becomes complete in its own time, and the one acknowledgement that says so may be lost.
            if self.is_late(context) {
                Message::Probe.send(self.member, term, context.output);
            }
        } else if self.sent == position {
            self.waiting_since = Some(context.now);
        } else if self.is_late(context) {
            // It is more likely slow than deprived, and a whole window again would slow it further. The newest
            // batch alone draws either an acknowledgement or a complaint about what is missing.
            context.tally.count(Event::BatchesResent);
            log.send(self.sent, with_fill, self.member, term, context);
        }
        while self.sent < log.last() && log.window_is_open(position, self.sent, retained_window) {
            self.sent = self.sent.next();
            log.send(self.sent, with_fill, self.member, term, context);
        }
    }

    pub fn hash_state(&self, now: Time, retransmit: Duration, hasher: &mut impl Hasher) {
        let Self { member, kind, acked, complete, is_let_go, position, sent, waiting_since, rewound } = self;
        let waited = |since: Time| now.since(since).min(retransmit);
        (member, kind, acked, complete, is_let_go, position, sent).hash(hasher);
        waiting_since.map_or(retransmit, waited).hash(hasher);
        rewound.map(|(to, at)| (to, waited(at))).filter(|&(_, waited)| waited < retransmit).hash(hasher);
    }

    /// Restarts the wait if it is over.
    fn is_late(&mut self, context: &Context<'_, impl Output>) -> bool {
        let late =
            self.waiting_since.is_none_or(|since| context.now.since(since) >= context.settings.retransmit);
        if late {
            self.waiting_since = Some(context.now);
        }
        late
    }
}
