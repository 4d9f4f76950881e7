//! Whether a segment fits its connection, after van Rooij, "Real Stateful TCP Packet Filtering in IP Filter".
//!
//! The tracker sits between the two ends, and any packet may be lost on either side of it. So it never assumes
//! that a segment it has seen arrived, only that an end has received nothing which it has not seen. Where it
//! cannot tell who is right, it believes the inside. `journal/0003-tcp-tracking.md` has the reasons.

mod peer;
mod reset;

use keel_packet::tcp::{Kind, Segment};
use keel_state::Side;
use strum::IntoStaticStr;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use self::peer::{FIN_SENT, Peer, RESET, STARTING_OVER, SYN_ACKED, SYN_AMBIGUOUS, SYN_SENT};

/// What a segment is to a connection. Only one that [fits](Self::Fits) changes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// It may pass.
    Fits,
    /// A SYN that may replace the connection, if its sender may open one.
    NewConnection,
    /// A SYN from outside that may not replace the connection. If its sender may open one it should pass, so
    /// that the inside end can say whether the old one lives (RFC 5961, section 4).
    StraySyn,
    /// Neither end would have sent it.
    OutOfWindow,
}

/// How far a connection has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Phase {
    Opening,
    Established,
    /// One end has sent a FIN.
    Closing,
    /// Both have.
    Closed,
    /// An end may ignore an RST (RFC 5961, section 3), so this phase is left again if both ends prove to be alive.
    Reset,
}

/// Both ends of a connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Connection {
    inside: Peer,
    outside: Peer,
}

impl Connection {
    /// The bits that say which ends have sent FINs and RSTs, and no others.
    pub const ENDINGS: Self =
        Self { inside: Peer::with_flags(RESET | FIN_SENT), outside: Peer::with_flags(RESET | FIN_SENT) };

    pub fn opened_by(side: Side, syn: &Segment) -> Self {
        let mut connection = Self::default();
        let (sender, receiver) = connection.sender_and_receiver(side);
        sender.start(receiver, syn);
        connection
    }

    #[inline]
    pub fn phase(&self) -> Phase {
        if self.either(RESET) {
            Phase::Reset
        } else if self.both(FIN_SENT) {
            Phase::Closed
        } else if self.either(FIN_SENT) {
            Phase::Closing
        } else if self.is_established() {
            Phase::Established
        } else {
            Phase::Opening
        }
    }

    #[inline]
    pub fn is_established(&self) -> bool {
        self.both(SYN_ACKED) & !self.either(RESET | FIN_SENT)
    }

    /// Whether both ends have sent a FIN, or one an RST.
    #[inline]
    pub fn has_ended(&self) -> bool {
        self.either(RESET) | self.both(FIN_SENT)
    }

    /// Judges a segment that came from `side`, and learns from it if it fits.
    #[inline(always)]
    pub fn track(&mut self, side: Side, segment: &Segment) -> Verdict {
        match (segment.kind, segment.acknowledgement) {
            (Kind::Plain, Some(acknowledgement)) => self.track_data(side, segment, acknowledgement),
            _ => self.track_any(side, segment),
        }
    }

    #[inline(never)]
    fn track_any(&mut self, side: Side, segment: &Segment) -> Verdict {
        match (segment.kind, segment.acknowledgement) {
            (Kind::Plain | Kind::Fin, Some(acknowledgement)) => {
                self.track_data(side, segment, acknowledgement)
            }
            (Kind::Plain | Kind::Fin, None) => Verdict::OutOfWindow,
            (Kind::Syn { .. }, None) => self.track_syn(side, segment),
            (Kind::Syn { .. }, Some(acknowledgement)) => self.track_syn_ack(side, segment, acknowledgement),
            (Kind::Rst, _) => self.track_rst(side, segment),
        }
    }

    #[inline(always)]
    fn track_data(&mut self, side: Side, segment: &Segment, acknowledgement: u32) -> Verdict {
        let follows_rst = self.either(reset::PENDING);
        let (sender, receiver) = self.sender_and_receiver(side);
        if !sender.has(SYN_SENT) {
            // An end that remembers an older connection answers a SYN with a bare acknowledgement. The opener
            // must hear it, to reset that connection (RFC 9293, section 3.5.1).
            let is_bare = segment.end() == segment.sequence;
            return if is_bare { Verdict::Fits } else { Verdict::OutOfWindow };
        }
        if !sender.may_send(receiver, segment) {
            return Verdict::OutOfWindow;
        }
        if receiver.has(SYN_ACKED) {
            if !receiver.sent_lately(sender, acknowledgement) {
                return Verdict::OutOfWindow;
            }
        } else if !receiver.follows_syn(acknowledgement) {
            if !receiver.has(SYN_AMBIGUOUS) {
                return Verdict::OutOfWindow;
            }
            receiver.move_to(acknowledgement);
        }
        if follows_rst {
            // A copy, so that the segment itself can stay in registers.
            reset::note_segment(sender, receiver, &{ *segment });
        }
        sender.advertised(receiver, acknowledgement, segment.window);
        sender.sent(segment);
        Verdict::Fits
    }

    fn track_syn(&mut self, side: Side, syn: &Segment) -> Verdict {
        if self.has_ended() {
            return self.track_syn_after_end(side, syn);
        }
        let is_open = self.both(SYN_ACKED);
        let is_abandoned = self.inside.has(STARTING_OVER) || !self.both(SYN_SENT);
        let (sender, receiver) = self.sender_and_receiver(side);
        let is_repeat = sender.repeats(receiver, syn);
        if !sender.has(SYN_SENT) {
            // A simultaneous open.
            sender.start(receiver, syn);
        } else if is_repeat && !is_open {
            sender.offered(syn);
            sender.sent(syn);
        } else if is_abandoned && !is_repeat {
            return Verdict::NewConnection;
        } else if side == Side::Outside {
            return Verdict::StraySyn;
        } else if !is_repeat {
            // The outside may still know the old connection, and the exchange that resets it needs the old
            // numbers. If it has forgotten too, this SYN comes again.
            sender.set(STARTING_OVER);
        }
        Verdict::Fits
    }

    /// A late copy of the old SYN must not open the connection again, since late copies of the rest of the handshake
    /// would then establish it. But a new SYN may happen to have an old number, so it passes and its answer decides.
    fn track_syn_after_end(&mut self, side: Side, syn: &Segment) -> Verdict {
        let was_answered = self.both(SYN_SENT);
        let (sender, receiver) = self.sender_and_receiver(side);
        if !was_answered || !sender.repeats(receiver, syn) {
            return Verdict::NewConnection;
        }
        if side == Side::Outside {
            return Verdict::StraySyn;
        }
        sender.offered(syn);
        sender.set(STARTING_OVER);
        Verdict::Fits
    }

    /// Whether a segment from `side` may answer a SYN that [`Self::track_syn_after_end`] let pass.
    fn answers_syn_after_end(&mut self, side: Side, acknowledgement: u32) -> bool {
        let has_ended = self.has_ended() && self.both(SYN_SENT);
        let (sender, receiver) = self.sender_and_receiver(side);
        has_ended
            && (side == Side::Inside || receiver.has(STARTING_OVER))
            && receiver.sent_lately(sender, acknowledgement)
    }

    fn track_syn_ack(&mut self, side: Side, syn: &Segment, acknowledgement: u32) -> Verdict {
        let follows_rst = self.either(reset::PENDING);
        let reopens = self.answers_syn_after_end(side, acknowledgement);
        let (sender, receiver) = self.sender_and_receiver(side);
        if sender.repeats(receiver, syn)
            && receiver.has(SYN_SENT)
            && receiver.sent_lately(sender, acknowledgement)
        {
            if !sender.has(SYN_ACKED) {
                sender.offered(syn);
            }
            if follows_rst {
                reset::note_segment(sender, receiver, syn);
            }
            sender.sent(syn);
            receiver.set(SYN_ACKED);
        } else if reopens {
            (*sender, *receiver) = (Peer::default(), receiver.started_over_at(acknowledgement));
            sender.start(receiver, syn);
        } else if !sender.has(SYN_ACKED) && receiver.follows_syn(acknowledgement) {
            // A server that keeps no state for a SYN may answer its repeat with other numbers.
            reset::note_advance(sender, receiver);
            sender.start(receiver, syn);
        } else if side == Side::Inside {
            sender.set(STARTING_OVER);
        } else {
            return Verdict::OutOfWindow;
        }
        Verdict::Fits
    }

    fn track_rst(&mut self, side: Side, rst: &Segment) -> Verdict {
        let is_open = self.both(SYN_ACKED);
        let refuses_new_syn = rst.acknowledgement.is_some_and(|it| self.answers_syn_after_end(side, it));
        let (sender, receiver) = self.sender_and_receiver(side);
        let refuses_syn = !is_open && rst.acknowledgement.is_some_and(|number| receiver.follows_syn(number));
        // An opener that resets an older connection uses that one's numbers, which are not known here.
        let gives_up = !receiver.has(SYN_SENT);
        let is_in_window = sender.has(SYN_SENT) && sender.may_send(receiver, rst);
        if !(refuses_syn || refuses_new_syn || gives_up || is_in_window) {
            return Verdict::OutOfWindow;
        }
        reset::note_rst(sender, receiver, is_in_window.then_some(rst.sequence));
        Verdict::Fits
    }

    #[inline]
    fn sender_and_receiver(&mut self, side: Side) -> (&mut Peer, &mut Peer) {
        match side {
            Side::Inside => (&mut self.inside, &mut self.outside),
            Side::Outside => (&mut self.outside, &mut self.inside),
        }
    }

    #[inline]
    fn either(&self, flag: u16) -> bool {
        self.inside.has(flag) | self.outside.has(flag)
    }

    #[inline]
    fn both(&self, flag: u16) -> bool {
        self.inside.has(flag) & self.outside.has(flag)
    }
}
