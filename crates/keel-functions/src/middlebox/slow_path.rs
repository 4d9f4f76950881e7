//! The way of a packet that opens a flow, or that the fast path has left alone.
//!
//! Every check comes before the first write, so a dropped packet changes nothing and keeps nothing alive (RFC 7857, section 7).

use keel_packet::{Headers, Ordinary, Transport};
use keel_state::{Fate, Side, Slot};
use zerocopy::FromZeros;

use super::Middlebox;
use super::classify::{Parsed, Path};
use super::lifetime::Place;
use super::reuse::Sequel;
use super::{nat64, waiting};
use crate::identification::RUN;
use crate::{DropReason, Flow, Layout, State, former};

impl<L: Layout> Middlebox<L> {
    /// For a packet that is not unusual, unless its flow now turns out to make it so.
    #[inline(always)]
    pub(super) fn process_sound(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        headers: Headers<L::End>,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, DropReason> {
        let (side, headers) = (parsed.side, &self.plan.resolve(parsed.side, headers));
        if L::HAS_IPV6
            && side == Side::Outside
            && match self.realm_ahead(state, side, headers, found) {
                Some(realm) => !self.fits_envelope(realm, headers.len),
                None => {
                    !self.fits_ipv6(packet, headers.len) && self.changes_family(state, side, headers, found)
                }
            }
        {
            return self
                .forward_whole(state, parsed, headers, packet, headers.len as usize)
                .map(|()| Fate::Taken);
        }
        self.forward(state, side, headers, found, packet)?;
        if side == Side::Inside {
            self.number(state, packet);
        }
        Ok(Fate::Leaves(side.opposite()))
    }

    #[inline(always)]
    pub(super) fn process_untapped(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, DropReason> {
        self.dispatch(state, parsed, found, packet)
            .inspect_err(|&reason| self.note_drop(state, parsed, packet, reason))
    }

    /// Sends a packet down its [`Path`].
    #[inline(always)]
    pub(super) fn dispatch(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, DropReason> {
        if self.is_enveloped(parsed.side, packet) {
            return self.process_enveloped(state, parsed, found, packet);
        }
        match (parsed.path, parsed.side, found) {
            (Path::Ordinary(Ordinary::Datagram), Side::Inside, None) => {
                self.forward_first::<false>(state, packet)?
            }
            (Path::Ordinary(_), Side::Inside, None) => self.forward_first::<true>(state, packet)?,
            (Path::Ordinary(kind), ..) => {
                return self.process_sound(state, parsed, kind.headers(packet), found, packet);
            }
            (Path::Other, ..) => {
                return self.process_sound(state, parsed, Headers::read(packet)?, found, packet);
            }
            (Path::Unusual, ..) => {
                return self.process_unusual(state, parsed, None, packet).map(|()| Fate::Taken);
            }
        }
        self.number(state, packet);
        Ok(Fate::Leaves(Side::Outside))
    }

    /// Judges a packet, counts it in its flow, and rewrites it.
    #[inline(never)]
    pub(super) fn forward(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<(), DropReason> {
        self.forward_inline(state, side, headers, found, packet).or_else(|reason| {
            let bare = Self::as_challenge(state, reason, side, headers, found, packet)?;
            self.forward(state, side, &bare, found, packet)
        })
    }

    /// The same, compiled for the packet that opens nearly every flow: one from inside that has found no record.
    #[inline(never)]
    pub(super) fn forward_first<const IS_TCP: bool>(
        &mut self,
        state: &mut State<'_, L>,
        packet: &mut [u8],
    ) -> Result<(), DropReason> {
        let kind = if IS_TCP { Ordinary::Opening } else { Ordinary::Datagram };
        self.forward_inline(
            state,
            Side::Inside,
            &self.plan.resolve(Side::Inside, kind.headers(packet)),
            None,
            packet,
        )
    }

    #[inline(always)]
    pub(super) fn forward_inline(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        mut found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<(), DropReason> {
        if side == Side::Inside
            && self.changes_family(state, side, headers, found)
            && !keel_packet::nat64::can_become_ipv4(headers, packet)
        {
            return Err(DropReason::Untranslatable);
        }
        if side == Side::Inside
            && let Transport::Tcp(segment) = &headers.transport
            && waiting::may_answer(state, segment)
        {
            found = self.open_for_waiting(state, &{ *headers }, &{ *segment }, found, packet)?;
        }
        let stored = found.map_or_else(Flow::new_zeroed, |slot| state.get(slot));
        let resumed = stored.has_former().then(|| former::resumed(state, &stored, side, headers)).flatten();
        let mut flow = resumed.map_or(stored, |(_, resumed)| resumed);
        let before = flow;
        let is_live = found.is_some() && self.is_live(state, &flow);
        let wakes = found.is_some()
            && !is_live
            && !flow.is_resting()
            && self.is_woken_by(state, flow, side, *headers)?;
        let is_followed = is_live || wakes;
        let sequel = if is_followed { self.follow(state, &mut flow, side, headers)? } else { Sequel::Opens };
        match sequel {
            Sequel::GoesOn | Sequel::Calls | Sequel::Waits => {
                let needs_place = stored.counts_as_closed() || wakes && stored.is_asleep();
                if needs_place && !flow.counts_as_closed() && !self.may_be_live(state, &stored) {
                    return Err(DropReason::Quota);
                }
            }
            Sequel::Opens => {
                let (opened, place) =
                    self.open(state, side, headers, found.map(|slot| (slot, flow)), packet)?;
                if place == Place::Waiting {
                    self.keep_waiting(state, &opened, headers);
                    self.rewrite(&opened, side, headers, None, packet);
                    return Ok(());
                }
                (flow, found) = (opened, place.slot());
            }
            Sequel::Answers => flow = self.open_by_answer(state, side, headers, &flow)?,
        }
        let timeouts = self.plan.timeouts_of(&flow);
        self.count(&mut flow, timeouts, state.now(), side, headers);
        if sequel == Sequel::Waits && self.has_room_to_wait(state) {
            self.keep_waiting(state, &flow, headers);
        }
        if matches!(sequel, Sequel::GoesOn | Sequel::Waits) {
            self.review(state, &before, &mut flow, side, headers);
        }
        if let Some(slot) = found {
            if let Transport::Tcp(segment) = &headers.transport {
                if matches!(sequel, Sequel::GoesOn | Sequel::Calls | Sequel::Waits)
                    && former::keeps_deadline(&before, &flow, resumed.is_some(), side, segment)
                {
                    flow.deadline = before.deadline;
                }
                if stored.has_former() && flow.tcp.has_opened() && !before.tcp.has_opened() {
                    former::shut_all(state, &stored);
                }
                if let Some((place, _)) = resumed {
                    former::settle(state, place, &stored, &mut flow, side, segment);
                } else {
                    self.keep_former(state, &before, &mut flow, sequel, side, segment);
                }
            }
            if side == Side::Inside && flow.nat64().is_some() {
                flow = self.with_prefix_used_by(state, &stored, flow, packet);
            }
            state.update(slot, &flow.asleep(false));
        } else {
            state.insert(&flow).ok_or(DropReason::TableFull)?;
        }
        if matches!(sequel, Sequel::Opens | Sequel::Answers) {
            self.note_opened(state, &flow);
        } else if wakes {
            self.note_woken(state, flow);
        }
        let identification =
            nat64::scope_of(&flow, side, headers).map(|scope| self.identify(state, scope, RUN));
        self.rewrite(&flow, side, headers, identification, packet);
        Ok(())
    }
}
