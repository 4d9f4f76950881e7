//! Whether a segment belongs to the connection that its flow holds, or to a new one on the same ports.

use keel_packet::tcp::Segment;
use keel_packet::{Headers, Transport};
use keel_state::Side;

use super::{Middlebox, waiting};
use crate::rate_limiter::Metered;
use crate::tcp::Verdict;
use crate::{DropReason, Flow, Layout, State, former};

/// What is counted for a SYN that was only noted: its headers, without options.
const SYN_LEN: u16 = 40;
/// How long after the inside's last word the outside may answer a pending SYN. Such an answer is easier to guess than a
/// segment of the connection, and a late copy of a SYN would leave a quiet one open to that for hours. A true SYN comes again.
const ANSWER_WITHIN_MS: i32 = 10_000;

/// What a packet that may pass is to the live flow that it found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sequel {
    GoesOn,
    /// It goes on too, but is a caller's SYN that could as well have opened a flow, and so has a whole timeout for its answer.
    Calls,
    /// It goes on too, but is a caller's SYN whose answer may come after the flow's timeout, and so must [wait](waiting).
    Waits,
    /// It is a SYN that replaces the connection.
    Opens,
    /// It is a SYN-ACK that does.
    Answers,
}

impl Sequel {
    /// Whether the flow keeps its connection.
    #[inline(always)]
    pub fn goes_on(self) -> bool {
        matches!(self, Self::GoesOn | Self::Calls | Self::Waits)
    }
}

impl<L: Layout> Middlebox<L> {
    /// Judges a packet of a live flow, and updates the flow for it if that goes on.
    #[inline]
    pub(super) fn follow(
        &self,
        state: &mut State<'_, L>,
        flow: &mut Flow<L>,
        side: Side,
        headers: &Headers<L::End>,
    ) -> Result<Sequel, DropReason> {
        let Transport::Tcp(segment) = &headers.transport else { return Ok(Sequel::GoesOn) };
        let now = state.now();
        let in_time = |flow: &Flow<L>| {
            side == Side::Inside
                || (-ANSWER_WITHIN_MS..=ANSWER_WITHIN_MS).contains(&self.plan.idle_ms(now, flow))
        };
        match former::track(flow, side, segment) {
            Verdict::Fits => Ok(Sequel::GoesOn),
            Verdict::NewConnection if self.admit_again(state, side, headers, flow).is_ok() => {
                Ok(Sequel::Opens)
            }
            Verdict::StraySyn if self.admit_again(state, side, headers, flow).is_ok() => {
                self.check_policy()?;
                // A connection that needs another external end cannot wait for an answer that goes to the old one.
                if side == Side::Inside && !self.may_inherit(state, side, headers, flow) {
                    return Ok(Sequel::Opens);
                }
                flow.tcp.note_syn(side, segment);
                if flow.is_closed() {
                    self.check_room_again(state, side, headers, flow)?;
                    let prefix = flow.nat64().and_then(|it| self.plan.nat64_prefix_for(it.remote, it.prefix));
                    *flow = flow.with_nat64_prefix(prefix);
                    // A record of the subscriber's own is not within the share that callers may keep alive.
                    if side == Side::Outside
                        && flow.opener() == side
                        && self.inbound_may_reach(state, headers, flow.inside())
                    {
                        return Ok(Sequel::Calls);
                    }
                }
                let left_ms = flow.deadline.millis_since(state.now());
                let may_outlast =
                    i64::from(left_ms) < self.plan.timeouts_of(flow).tcp_transitory.millis().into();
                Ok(if side == Side::Outside && may_outlast { Sequel::Waits } else { Sequel::GoesOn })
            }
            Verdict::NewAnswer if in_time(flow) => Ok(Sequel::Answers),
            Verdict::Refusal if in_time(flow) => {
                flow.tcp.refused_by(side);
                Ok(Sequel::GoesOn)
            }
            Verdict::Stranger if in_time(flow) => {
                flow.tcp.note_stranger(side, segment);
                Ok(Sequel::GoesOn)
            }
            _ if self.plan.firewall.is_some() => Err(DropReason::OutOfWindow),
            _ => {
                flow.tcp.note_misfit(side);
                Ok(Sequel::GoesOn)
            }
        }
    }

    /// [`check_room`](Self::check_room) for a new connection on the ends of a live `flow`.
    #[cold]
    fn check_room_again(
        &self,
        state: &mut State<'_, L>,
        opener: Side,
        syn: &Headers<L::End>,
        flow: &Flow<L>,
    ) -> Result<Option<Metered>, DropReason> {
        if self.has_invitations_room(state, opener, syn, flow.subscriber())? {
            return Ok(None);
        }
        let is_called = self.is_reopened_by_called(state, flow, opener);
        self.check_room(state, opener, syn, flow.subscriber(), Some(flow), is_called)
    }

    /// Sees to the [former] connections of a flow that a segment from `side` has changed from `old` to `new`.
    #[inline]
    pub(super) fn keep_former(
        &self,
        state: &mut State<'_, L>,
        old: &Flow<L>,
        new: &mut Flow<L>,
        sequel: Sequel,
        side: Side,
        segment: &Segment,
    ) {
        let is_replaced = match sequel {
            // The last data or the RST may have been lost, and the SYN be a late copy.
            Sequel::Opens => old.is_closed() && self.is_live(state, old),
            Sequel::Answers => {
                waiting::forget(state, new);
                true
            }
            // Either answer may be a late one, and the third segment too.
            Sequel::GoesOn | Sequel::Calls | Sequel::Waits => {
                old.tcp.is_second_answer(side, segment) && old.tcp != new.tcp
            }
        };
        new.set_has_former(old.has_former());
        if is_replaced
            && !old.is_finished()
            && let Ok(place) = self.room_for_former(state, old, new.opener())
        {
            former::keep(state, place, old, new);
        } else if new.has_former() && new.is_in_doubt() && { *old }.track(side, segment) == Verdict::Fits {
            former::confirm(state, new, side, segment);
        }
    }

    /// The flow that takes the place of `old` once a SYN-ACK from `side` answers its pending SYN. That SYN is judged now
    /// as any first packet is, since only now does it open anything.
    #[cold]
    pub(super) fn open_by_answer(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        old: &Flow<L>,
    ) -> Result<Flow<L>, DropReason> {
        let Transport::Tcp(answer) = &headers.transport else { return Err(DropReason::NoFlow) };
        let (opener, mut syn) = (side.opposite(), *headers);
        syn.transport = Transport::Tcp(old.tcp.pending_syn(answer).ok_or(DropReason::NoFlow)?);
        (syn.source, syn.destination) = match opener {
            Side::Inside => (old.inside(), old.remote()),
            Side::Outside => (old.remote(), old.external()),
        };
        self.admit_again(state, opener, &syn, old)?;
        self.check_policy()?;
        if !self.may_inherit(state, opener, &syn, old) {
            return Err(DropReason::NoFlow);
        }
        let metered = self.check_room_again(state, opener, &syn, old)?;
        if opener == Side::Outside && !self.inbound_may_reach(state, &syn, old.inside()) {
            return Err(DropReason::InboundShare);
        }
        if !old.tcp.has_ended() {
            self.room_for_former(state, old, opener)?;
        }
        metered.inspect(|&metered| self.rate_limiter.spend(metered));
        let mut flow = old.reopened_by(opener, &syn);
        flow.count(opener, SYN_LEN.into());
        flow.tcp.answered_by(side, answer, old.tcp);
        Ok(flow)
    }
}
