//! What an owner knows of one backup, and what it sends to it next.

use crate::log::WINDOW;
use crate::message::{Ack, Message, Term};
use crate::output::Context;
use crate::replica::Replica;
use crate::{Derived, Event, Holder, Output, Record, Seq, Time};

pub(super) struct Follower {
    pub holder: Holder,
    /// The last batch that it is known to have applied.
    pub acked: Option<Seq>,
    /// Whether it is known to have every record.
    pub complete: bool,
    /// Whether it has answered in this epoch, and so takes nothing more from an earlier owner.
    pub answered: bool,
    /// The batch after which it starts, if it turns out to be empty.
    joins_after: Seq,
    sent: Seq,
    /// When it last made progress or was last asked to. `None` means "ask now".
    waiting_since: Option<Time>,
    /// Where and when it was last sent back to. Every batch after a lost one draws the same complaint.
    rewound: Option<(Seq, Time)>,
}

impl Follower {
    pub fn new(holder: Holder) -> Self {
        Self {
            holder,
            acked: None,
            complete: false,
            answered: false,
            joins_after: Seq(0),
            sent: Seq(0),
            waiting_since: None,
            rewound: None,
        }
    }

    /// Starts sending in a new epoch, whose first batch comes after `last`.
    pub fn start(&mut self, last: Seq) {
        self.joins_after = last;
        self.sent = self.position();
        self.rewound = None;
    }

    pub fn handle_ack(&mut self, ack: Ack, context: &mut Context<'_, impl Output>) {
        self.answered = true;
        // Acknowledgements can overtake each other, so neither of these ever goes back.
        self.complete |= ack.complete;
        if ack.applied > self.acked {
            self.acked = ack.applied;
            self.sent = self.sent.max(self.position());
            self.waiting_since = Some(context.now);
        }
        let position = self.position();
        let just_rewound = self
            .rewound
            .is_some_and(|(to, at)| to == position && context.now.since(at) < context.settings.retransmit);
        if ack.gap && ack.applied == self.acked && position < self.sent && !just_rewound {
            context.tally.add(Event::BatchesResent, (self.sent.0 - position.0) as usize);
            self.sent = position;
            self.rewound = Some((position, context.now));
        }
    }

    /// Sends the batches that it lacks, as far as the window allows.
    pub fn feed<R: Record, D: Derived<R>>(
        &mut self,
        replica: &Replica<R, D>,
        term: Term,
        context: &mut Context<'_, impl Output>,
    ) {
        if self.sent == self.position() {
            self.waiting_since = Some(context.now);
        } else if self.is_late(context) {
            // It is more likely slow than deprived, and a whole window again would slow it further. The newest
            // batch alone draws either an acknowledgement or a complaint about what is missing.
            context.tally.count(Event::BatchesResent);
            replica.send_batch(self.sent, self.holder.member, term, context);
        }
        while self.sent < replica.log.last() && self.sent.0 - self.position().0 < WINDOW {
            self.sent = self.sent.next();
            replica.send_batch(self.sent, self.holder.member, term, context);
        }
    }

    /// Asks, now and then, where its log ends and for what lies beyond `last`.
    pub fn probe(&mut self, last: Seq, term: Term, context: &mut Context<'_, impl Output>) {
        if self.is_late(context) {
            Message::Probe(last).send(self.holder.member, term, context.output);
        }
    }

    fn position(&self) -> Seq {
        self.acked.unwrap_or(self.joins_after)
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
