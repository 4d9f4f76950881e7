//! The way of a packet that opens a flow, or that the fast path has left alone.
//!
//! Once it has [recalled](Middlebox::recall) what is known of its flow, it passes these stages in this order. A feature joins one of them.
//!
//! | Stage | Decides | In |
//! |---|---|---|
//! | Admit | Whether the rules allow a flow, and the limits have room for it | `opening`, `admission` |
//! | Map | Its external end: a port of its own, a mapping's, a forward's, or none | `opening`, `ports` |
//! | Track | Its counts and its deadline, and what becomes of earlier connections. It writes the record | here, `refresh`, `reuse` |
//! | Log | What is reported of a flow that has opened or woken | here |
//!
//! What depends on a packet's payload belongs between *map* and *track*: the external end is known by then, and the record is not yet written.
//!
//! Every check comes before the first write, so a dropped packet changes nothing and keeps nothing alive (RFC 7857, section 7).

use keel_packet::tcp::Segment;
use keel_packet::{Endpoint, Headers, Ordinary, Transport};
use keel_state::{Fate, Side, Slot};

use super::Middlebox;
use super::classify::{Parsed, Path};
use super::envelope::qualified;
use super::opening::{Allowed, Place};
use super::reuse::Sequel;
use super::{nat64, waiting};
use crate::identification::RUN;
use crate::{DropReason, Flow, Layout, Note, Realm, State, block_log, former};

/// What a packet has found of its flow.
struct Known<L> {
    slot: Slot,
    /// The record there.
    stored: Flow<L>,
    /// Where the former connection is that the packet belongs to, if it is not that record's.
    resumed_from: Option<Slot>,
    /// The flow with the packet's connection, before and after the tracker has learnt from the packet.
    before: Flow<L>,
    after: Flow<L>,
    /// Whether it was not live, and goes on all the same.
    wakes: bool,
    sequel: Sequel,
}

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
        match parsed.path {
            Path::Ordinary(kind) => {
                let may_be_first = parsed.side == Side::Inside && found.is_none();
                if may_be_first && self.forward_if_first::<false>(state, kind, None, packet)? {
                    self.number(state, packet);
                    return Ok(Fate::Leaves(Side::Outside));
                }
                self.process_sound(state, parsed, kind.headers(packet), found, packet)
            }
            Path::Portless | Path::Other => {
                self.process_sound(state, parsed, Headers::read(packet)?, found, packet)
            }
            Path::Unusual => self.process_unusual(state, parsed, None, packet).map(|()| Fate::Taken),
        }
    }

    /// Forwards a packet from inside that has found no record, and returns true, if it is a datagram or a SYN.
    #[inline(always)]
    pub(super) fn forward_if_first<const IS_IN_REALM: bool>(
        &mut self,
        state: &mut State<'_, L>,
        kind: Ordinary,
        realm: Option<Realm>,
        packet: &mut [u8],
    ) -> Result<bool, DropReason> {
        match kind {
            Ordinary::Datagram => self.forward_first::<false, IS_IN_REALM>(state, &realm, packet)?,
            Ordinary::Opening if Ordinary::is_first_segment::<L::End>(packet) => {
                self.forward_first::<true, IS_IN_REALM>(state, &realm, packet)?
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Takes any packet through the stages.
    #[inline(never)]
    pub(super) fn forward(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<(), DropReason> {
        let mut attempt = || {
            let slot = self.screen(state, side, headers, found, packet)?;
            let known = slot.map(|slot| self.recall(state, side, headers, slot)).transpose()?;
            let mapped = self.admit_and_map(state, side, headers, known.as_ref(), packet)?;
            self.pass(state, side, headers, known.as_ref(), mapped, packet)
        };
        attempt().or_else(|reason| {
            let bare = Self::as_challenge(state, reason, side, headers, found, packet)?;
            self.forward(state, side, &bare, found, packet)
        })
    }

    /// The same stages, compiled for the packet that opens nearly every flow: a datagram or a SYN from inside that has found no record.
    ///
    /// No function that is not inlined may be given its headers, or return its flow. They would then have to lie in memory, and the compiler
    /// would no longer know even the protocol.
    #[inline(never)]
    fn forward_first<const IS_TCP: bool, const IS_IN_REALM: bool>(
        &mut self,
        state: &mut State<'_, L>,
        realm: &Option<Realm>,
        packet: &mut [u8],
    ) -> Result<(), DropReason> {
        let realm = IS_IN_REALM.then(|| realm.expect("the packet came in an envelope"));
        let side = Side::Inside;
        self.headers_of_first(IS_TCP, realm, packet).by_families(
            #[inline(always)]
            |headers| {
                self.screen(state, side, headers, None, packet)?;
                let allowed = self.allow(state, side, headers, None)?;
                match self.open_if_there_is_room(state, side, headers, allowed, packet) {
                    Ok(mapped) => self.pass(state, side, headers, None, mapped, packet),
                    Err(reason) => self.forward_refused(state, IS_TCP, realm, reason, packet),
                }
            },
        )
    }

    /// The rest of that, for a packet whose flow has found no room.
    #[cold]
    #[inline(never)]
    fn forward_refused(
        &mut self,
        state: &mut State<'_, L>,
        is_tcp: bool,
        realm: Option<Realm>,
        reason: DropReason,
        packet: &mut [u8],
    ) -> Result<(), DropReason> {
        let (side, headers) = (Side::Inside, &self.headers_of_first(is_tcp, realm, packet));
        let allowed = Allowed { inside: headers.source, ended: None };
        let mapped = self.open_after_refusal(state, (side, headers), allowed, reason, packet)?;
        self.pass(state, side, headers, None, mapped, packet)
    }

    #[inline(always)]
    fn headers_of_first(&self, is_tcp: bool, realm: Option<Realm>, packet: &[u8]) -> Headers<L::End> {
        assert!(realm.is_none() || !L::End::reads_as_ipv6(packet), "an envelope has IPv4 in it");
        let headers = if is_tcp { Ordinary::Opening } else { Ordinary::Datagram }.headers(packet);
        let acknowledges = matches!(headers.transport, Transport::Tcp(it) if it.acknowledgement.is_some());
        assert!(!acknowledges, "the packet is not a flow's first");
        qualified::<L>(realm, self.plan.resolve(Side::Inside, headers))
    }

    /// The stages that follow *map*, and the rewriting.
    #[inline(always)]
    fn pass(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        known: Option<&Known<L>>,
        (mut flow, place): (Flow<L>, Place),
        packet: &mut [u8],
    ) -> Result<(), DropReason> {
        if place == Place::Waiting {
            self.keep_waiting(state, &flow, headers);
            self.rewrite(&flow, side, headers, None, packet);
            return Ok(());
        }
        self.track(state, side, headers, known, (&mut flow, place), packet)?;
        self.log(state, known, &flow);
        let identification =
            nat64::scope_of(&flow, side, headers).map(|scope| self.identify(state, scope, RUN));
        self.rewrite(&flow, side, headers, identification, packet);
        Ok(())
    }

    /// Refuses what no flow could carry, and returns the slot of a packet's flow. An answer to a SYN that waits opens that flow first.
    #[inline(always)]
    fn screen(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        found: Option<Slot>,
        packet: &[u8],
    ) -> Result<Option<Slot>, DropReason> {
        if side == Side::Outside {
            return Ok(found);
        }
        if self.changes_family(state, side, headers, found)
            && !keel_packet::nat64::can_become_ipv4(headers, packet)
        {
            return Err(DropReason::Untranslatable);
        }
        match headers.transport {
            Transport::Tcp(segment) if waiting::may_answer(state, &segment) => {
                self.open_for_waiting(state, &{ *headers }, &{ segment }, found, packet)
            }
            _ => Ok(found),
        }
    }

    /// Judges a packet by the record that it has found. It changes nothing.
    #[inline(always)]
    fn recall(
        &self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        slot: Slot,
    ) -> Result<Known<L>, DropReason> {
        let stored = state.get(slot);
        let resumed = stored.has_former().then(|| former::resumed(state, &stored, side, headers)).flatten();
        let before = resumed.map_or(stored, |(_, resumed)| resumed);
        let is_live = self.is_live(state, &before);
        let wakes = !is_live && !before.is_resting() && self.is_woken_by(state, before, side, *headers)?;
        let mut after = before;
        let sequel =
            if is_live || wakes { self.follow(state, &mut after, side, headers)? } else { Sequel::Opens };
        Ok(Known { slot, stored, resumed_from: resumed.map(|(slot, _)| slot), before, after, wakes, sequel })
    }

    /// The flow that a packet may pass in, before that packet is counted.
    #[inline(always)]
    fn admit_and_map(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        known: Option<&Known<L>>,
        packet: &[u8],
    ) -> Result<(Flow<L>, Place), DropReason> {
        match known {
            Some(&Known { sequel: Sequel::Answers, slot, after, .. }) => {
                Ok((self.open_by_answer(state, side, headers, &after)?, Place::Inherited(slot)))
            }
            Some(Known { sequel, slot, stored, after, wakes, .. }) if sequel.goes_on() => {
                self.check_place(state, stored, after, *wakes)?;
                Ok((*after, Place::Inherited(*slot)))
            }
            ended => self.open(state, side, headers, ended.map(|it| (it.slot, it.after)), packet),
        }
    }

    /// Counts a packet in its flow, and writes the record.
    #[inline(always)]
    fn track(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        known: Option<&Known<L>>,
        (flow, place): (&mut Flow<L>, Place),
        packet: &[u8],
    ) -> Result<(), DropReason> {
        self.count(flow, self.plan.timeouts_of(flow), state.now(), side, headers);
        if known.is_none_or(|it| it.sequel == Sequel::Opens) && state.lacks_routes() {
            std::hint::cold_path();
            flow.note_opening(state.now());
        }
        let Some(slot) = place.slot() else {
            return state.insert(&{ *flow }).map(drop).ok_or(DropReason::TableFull);
        };
        if let Some(known @ Known { sequel, stored, before, .. }) = known {
            if *sequel == Sequel::Waits && self.has_room_to_wait(state, &{ *headers }, flow.inside()) {
                self.keep_waiting(state, flow, headers);
            }
            if matches!(sequel, Sequel::GoesOn | Sequel::Waits) {
                self.review(state, before, flow, side, headers);
            }
            if let Transport::Tcp(segment) = &headers.transport {
                self.track_formers(state, side, segment, known, flow);
            }
            if side == Side::Inside && flow.nat64().is_some() {
                *flow = self.with_prefix_used_by(state, stored, *flow, packet);
            }
        }
        state.update(slot, &flow.asleep(false));
        Ok(())
    }

    /// Sees to the other connections that a flow has had on its ports, or that a `segment` has just replaced.
    #[inline(always)]
    fn track_formers(
        &self,
        state: &mut State<'_, L>,
        side: Side,
        segment: &Segment,
        &Known { ref stored, ref before, resumed_from, sequel, .. }: &Known<L>,
        flow: &mut Flow<L>,
    ) {
        if sequel.goes_on() && former::keeps_deadline(before, flow, resumed_from.is_some(), side, segment) {
            flow.deadline = before.deadline;
        }
        if stored.has_former() && flow.tcp.has_opened() && !before.tcp.has_opened() {
            former::shut_all(state, stored);
        }
        match resumed_from {
            Some(slot) => former::settle(state, slot, stored, flow, side, segment),
            None => self.keep_former(state, before, flow, sequel, side, segment),
        }
    }

    #[inline(always)]
    fn log(&mut self, state: &mut State<'_, L>, known: Option<&Known<L>>, flow: &Flow<L>) {
        match known {
            Some(Known { sequel, wakes: false, .. }) if sequel.goes_on() => {}
            Some(Known { sequel, .. }) if sequel.goes_on() => self.note_woken(state, *flow),
            _ => self.note_opened(state, flow),
        }
    }

    /// Counts and logs a flow that has just opened.
    #[inline(always)]
    pub(super) fn note_opened(&mut self, state: &mut State<'_, L>, flow: &Flow<L>) {
        self.notes.count(Note::FlowsOpened);
        if self.plan.logs_flows() {
            self.log_flow(state, &{ *flow });
        }
    }

    /// Logs a flow that has just opened or woken, if its class asks for that.
    #[cold]
    #[inline(never)]
    pub(super) fn log_flow(&self, state: &mut State<'_, L>, flow: &Flow<L>) {
        if self.plan.class_of(flow.subscriber()).logs_flows {
            // The count is spread out, or a shard's next owner would run into the tickets of its last, one after another.
            let ticket = (self.notes.get(Note::FlowsOpened) + self.notes.get(Note::FlowsWoken))
                .wrapping_mul(0x9e37_79b9_7f4a_7c15);
            block_log::flows::publish(state, self.calendar_ms, ticket, flow);
        }
    }
}
