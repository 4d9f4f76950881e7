//! The packets that do not simply leave as they came: fragments, ICMP errors, those that are too long or too old, and
//! those that go from one subscriber to another.

use std::borrow::Cow;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use keel_packet::fragment::{self, Fragment};
use keel_packet::icmp_error::{Complaint, IcmpError, Quote};
use keel_packet::nat64::GROWTH;
use keel_packet::{Endpoint, Headers, Refusal, ip, ipv4};
use keel_state::{Exit, Side};

use super::envelope::qualified;
use super::{Middlebox, Parsed, check_checksum};
use crate::pacer::Budget;
use crate::reassembly::Whole;
use crate::{DropReason, Layout, Note, Realm, State, SubscriberId, flow, former};

impl<L: Layout> Middlebox<L> {
    /// Emits whatever is to leave. A packet that came from a `realm` has been taken out of its envelope.
    #[cold]
    #[inline(never)]
    pub(super) fn process_unusual(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        realm: Option<Realm>,
        packet: &mut [u8],
    ) -> Result<(), DropReason> {
        if Headers::<L::End>::read(packet) != Err(Refusal::Fragment) {
            return self.process_whole(state, parsed, realm, packet, packet.len());
        }
        let fragment = Fragment::parse(packet)?;
        self.check_remote(parsed, remote_of(parsed.side, packet)?, || true)?;
        match self.reassemble(state, parsed.side, realm, &fragment)? {
            // The sender may know of a narrower link further on, so the pieces leave no larger than they came.
            Some(mut whole) => {
                self.process_whole(state, parsed, realm, &mut whole.packet, whole.largest_piece)
            }
            None => Ok(()),
        }
    }

    /// Returns the datagram that a `fragment` completes, if any.
    pub(super) fn reassemble(
        &mut self,
        state: &State<'_, L>,
        side: Side,
        realm: Option<Realm>,
        fragment: &Fragment<'_>,
    ) -> Result<Option<Whole>, DropReason> {
        let joined =
            self.reassembly[side as usize].add(state.worker_time(), realm, fragment, &mut self.notes);
        while let Some((destination, fragments)) = self.reassembly[side as usize].dropped.pop() {
            self.count_drops_to(side, destination, fragments);
        }
        joined
    }

    fn process_whole(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        realm: Option<Realm>,
        packet: &mut [u8],
        largest_piece: usize,
    ) -> Result<(), DropReason> {
        let (mut translated, mut realm_ahead) = (None, None);
        match Headers::<L::End>::read(packet) {
            Err(Refusal::IcmpError) => {
                (translated, realm_ahead) = self.forward_error(state, parsed, realm, packet, largest_piece)?
            }
            Err(Refusal::Protocol) if realm.is_none() => {
                self.forward_other(state, parsed, packet, largest_piece)?
            }
            Ok(headers) if realm.is_none() && self.passes_untracked(state, parsed.side, &headers) => {
                self.forward_other(state, parsed, packet, largest_piece)?
            }
            headers => {
                let headers = self.plan.resolve(parsed.side, headers?);
                check_checksum(&headers, packet)?;
                let headers = qualified::<L>(realm, headers);
                let (_, remote) = flow::local_and_remote(parsed.side, &headers);
                return if parsed.side == Side::Inside && self.plan.is_pcp_server(remote.address()) {
                    self.serve_pcp(state, &headers, packet)
                } else if self.plan.is_control_port(remote.port()) {
                    self.forward_control(state, parsed, &headers, packet, largest_piece)
                } else {
                    self.forward_whole(state, parsed, &headers, packet, largest_piece)
                };
            }
        }
        let (side, mtu) = (parsed.side.opposite(), self.plan.path.mtu);
        match translated {
            Some(error) => self.emit(state, side, &error, mtu),
            None => self.emit_into(state, side, realm_ahead, packet, largest_piece.min(mtu)),
        }
        Ok(())
    }

    /// For a protocol that has flows.
    #[cold]
    pub(super) fn forward_whole(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        headers: &Headers<L::End>,
        packet: &mut [u8],
        largest_piece: usize,
    ) -> Result<(), DropReason> {
        let side = parsed.side;
        let found = state.find(flow::index_for(side), flow::key_for::<L>(side, headers));
        let is_of_flow =
            || found.map(|slot| state.get(slot)).is_some_and(|it| self.is_open_to(state, &it, side));
        self.check_remote(parsed, flow::local_and_remote(side, headers).1.address(), is_of_flow)?;
        let realm = self.realm_ahead(state, side, headers, found);
        let mtu = match (self.changes_family(state, side, headers, found), side) {
            (false, _) => realm.map_or(Ok(&self.plan.path), |it| self.plan.path_to(it))?.mtu,
            (true, Side::Inside) => self.plan.path.mtu + GROWTH,
            (true, Side::Outside) => self.plan.path.mtu - GROWTH,
        };
        if let Some((complaint, reason)) = obstacle(packet, largest_piece, mtu) {
            // Only a packet that would have passed is answered, so that a scan learns nothing.
            let flow = found.map(|slot| state.get(slot));
            let resumed = flow.and_then(|flow| former::resumed(state, &flow, side, headers));
            let live =
                resumed.map(|(_, flow)| flow).or(flow).filter(|flow| self.is_open_to(state, flow, side));
            let inside = match live {
                Some(mut flow) => self.follow(state, &mut flow, side, headers).map(|_| flow.inside())?,
                None => self.inside_end(state, side, headers)?,
            };
            self.complain(state, side, packet, complaint, inside, live.is_some());
            return Err(reason);
        }
        // It was parked by a node whose policy has no NAT64.
        if packet.len() < headers.len as usize {
            return Err(DropReason::MalformedTruncated);
        }
        self.forward(state, side, headers, found, packet)?;
        match self.splice.take().filter(|_| realm.is_none()) {
            Some(splice) => self.emit_translated(state, side.opposite(), packet, &splice, largest_piece),
            None => {
                self.emit_into(state, side.opposite(), realm, packet, largest_piece.min(self.plan.path.mtu))
            }
        }
        Ok(())
    }

    /// An error reads its flow, and neither prolongs nor ends it (RFC 5508, REQ-6; RFC 4787, REQ-12). It is rewritten, or
    /// else returned in the other family. Its flow's realm is returned too.
    fn forward_error(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        realm: Option<Realm>,
        packet: &mut [u8],
        largest_piece: usize,
    ) -> Result<(Option<Vec<u8>>, Option<Realm>), DropReason> {
        let (side, mut error) = match IcmpError::read(packet) {
            Err(Refusal::Protocol) if realm.is_none() => {
                return self.forward_error_about_other(parsed, packet, largest_piece).map(|()| (None, None));
            }
            error => (parsed.side, error?),
        };
        if side == Side::Inside {
            error.quoted_destination =
                realm.map_or(error.quoted_destination, |it| it.qualify(error.quoted_destination));
            error.quoted_source = self.plan.meant_by(error.quoted_source);
        }
        let (key, remote) = flow::key_and_remote_for_error::<L>(side, &error);
        let flow = state.find(flow::index_for(side), key).map(|slot| state.get(slot));
        // An error wakes no flow, from either side.
        let flow = flow.filter(|flow| self.is_live(state, flow));
        if flow.is_none() && self.is_about_untracked(side, &error) {
            return self.forward_error_about_other(parsed, packet, largest_piece).map(|()| (None, None));
        }
        self.check_remote(parsed, remote.address(), || flow.is_some())?;
        let flow = flow.ok_or(DropReason::NoFlow)?;
        let sender = self.sender_of_error(parsed, realm, packet, error.is_routers_advice)?;
        // An access router may be numbered among the subscribers. Like an outsider, it has had to quote both ends of a live flow.
        let is_anothers = side == Side::Inside
            && self.subscriber_with(sender) != flow.subscriber()
            && self.may_be_subscriber(sender);
        if is_anothers && !error.is_routers_advice {
            return Err(DropReason::BadIcmpError);
        }
        if let Some((_, reason)) = obstacle(packet, largest_piece, self.plan.path.mtu) {
            return Err(reason);
        }
        if let Some(session) = flow.nat64() {
            let translated = self.translate_error(state, &flow, &session, sender, packet)?;
            self.notes.count(Note::IcmpErrorsForwarded);
            return Ok((Some(translated), None));
        }
        ip::decrement_ttl(packet);
        match side {
            _ if flow.inside() == flow.external() => {}
            Side::Inside => {
                IcmpError::parse(packet)?.set_quoted_destination(packet, flow.as_ipv4().external())
            }
            Side::Outside => IcmpError::parse(packet)?.set_quoted_source(packet, flow.as_ipv4().inside()),
        }
        self.notes.count(Note::IcmpErrorsForwarded);
        Ok((None, flow.realm()))
    }

    /// The source of an ICMP error, as an address of its `realm`, if it may come from its side. It need not be the flow's far end.
    fn sender_of_error(
        &self,
        parsed: &Parsed,
        realm: Option<Realm>,
        packet: &[u8],
        is_routers_advice: bool,
    ) -> Result<IpAddr, DropReason> {
        let (sender, _) = ip::addresses(packet)?;
        // Routers may have link-local addresses, or the same private ones as subscribers, and path MTU discovery needs them to be heard.
        let is_on_link = matches!(sender, IpAddr::V4(it) if it.is_link_local());
        let may_be_router =
            || is_routers_advice && (is_on_link || !self.plan.is_own(sender) && !self.plan.is_public(sender));
        match parsed.side {
            _ if !(ip::is_routable(sender) || is_on_link && is_routers_advice) => Err(DropReason::NotUnicast),
            _ if parsed.looped || realm.is_some() => Ok(Realm::address_in(realm, sender)),
            Side::Inside if self.plan.is_own(sender) => Err(DropReason::NotASubscriber),
            Side::Outside if !self.plan.is_stranger(sender) && !may_be_router() => {
                Err(DropReason::SpoofedSource)
            }
            _ => Ok(sender),
        }
    }

    /// Whether an address may be a subscriber's, who must not speak for another. An IPv4 firewall alone cannot tell, since its
    /// prefixes may be a whole network's; but it does not lend the sender an address of the pool either.
    fn may_be_subscriber(&self, address: IpAddr) -> bool {
        (address.is_ipv6() || self.plan.nat.is_some())
            && self.plan.is_subscriber(address)
            && !self.infrastructure.contains(address)
    }

    fn subscriber_with(&self, address: IpAddr) -> SubscriberId {
        self.plan.subscriber_at(SocketAddr::new(address, 0))
    }

    /// A router's advice about a protocol that has no flows passes wherever an answer in that protocol would. Without it a
    /// tunnel could not find its path's MTU.
    fn forward_error_about_other(
        &mut self,
        parsed: &Parsed,
        packet: &mut [u8],
        largest_piece: usize,
    ) -> Result<(), DropReason> {
        let quote = Quote::<L::End>::read(packet)?;
        let [source, destination] = quote.addresses();
        self.judge_other(parsed, quote.protocol(), [destination, source])?;
        self.sender_of_error(parsed, None, packet, quote.is_routers_advice)?;
        if !quote.is_routers_advice {
            return Err(DropReason::BadIcmpError);
        }
        if let Some((_, reason)) = obstacle(packet, largest_piece, self.plan.path.mtu) {
            return Err(reason);
        }
        ip::decrement_ttl(packet);
        self.notes.count(Note::IcmpErrorsForwarded);
        Ok(())
    }

    /// A packet that has no flow passes if the operator says so, and needs no translation.
    fn forward_other(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        packet: &mut [u8],
        largest_piece: usize,
    ) -> Result<(), DropReason> {
        let (source, destination) = ip::addresses(packet)?;
        let protocol = ip::protocol(packet).ok_or(DropReason::UnsupportedProtocol)?;
        self.judge_other(parsed, protocol, [source, destination])?;
        if let Some((complaint, reason)) = obstacle(packet, largest_piece, self.plan.path.mtu) {
            let inside = SocketAddr::new(if parsed.side == Side::Inside { source } else { destination }, 0);
            self.complain(state, parsed.side, packet, complaint, inside, false);
            return Err(reason);
        }
        ip::decrement_ttl(packet);
        self.notes.count(Note::PacketsUntracked);
        Ok(())
    }

    fn judge_other(
        &self,
        parsed: &Parsed,
        protocol: u8,
        [source, destination]: [IpAddr; 2],
    ) -> Result<(), DropReason> {
        let (local, remote) =
            if parsed.side == Side::Inside { (source, destination) } else { (destination, source) };
        if !self.plan.passes_untracked(protocol, local, remote) {
            return Err(DropReason::UnsupportedProtocol);
        }
        if !ip::is_routable(local) {
            return Err(DropReason::NotUnicast);
        }
        self.check_policy()?;
        self.infrastructure.check(source, destination)?;
        self.check_remote(parsed, remote, || false)?;
        self.plan.judge_untracked(parsed.side, protocol, [source, destination])
    }

    /// Whether a packet may have this address at its other end. A hairpin to a subscriber's own address goes on if that
    /// subscriber is moved to a class that is translated.
    fn check_remote(
        &self,
        parsed: &Parsed,
        remote: IpAddr,
        may_have_flow: impl FnOnce() -> bool,
    ) -> Result<(), DropReason> {
        let is_reachable = || self.plan.is_public(remote) || may_have_flow();
        match parsed.side {
            _ if self.plan.is_stranger(remote) => Ok(()),
            _ if !ip::is_routable(remote) => Err(DropReason::NotUnicast),
            // Whether the inside may open a flow to there depends on its realm, and is judged with the rules.
            Side::Inside if self.plan.is_only_in_realms(remote) => Ok(()),
            Side::Outside if self.plan.is_only_in_realms(remote) => {
                is_reachable().then_some(()).ok_or(DropReason::SpoofedSource)
            }
            side if (side == Side::Inside || parsed.looped) && is_reachable() => Ok(()),
            Side::Inside if self.plan.is_in_nat64_prefix(remote) => Err(DropReason::Untranslatable),
            Side::Inside => Err(DropReason::BetweenSubscribers),
            Side::Outside => Err(DropReason::SpoofedSource),
        }
    }

    /// Answers a packet that came from `side` with an ICMP error, unless there have been too many about the subscriber at `inside`.
    #[cold]
    pub(super) fn complain(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        packet: &[u8],
        complaint: Complaint,
        inside: impl Endpoint,
        has_flow: bool,
    ) {
        let Ok((_, destination)) = ip::addresses(packet) else { return };
        let budget = match complaint {
            Complaint::TooBig(_) if has_flow => Budget::MtuOfFlow,
            Complaint::TooBig(_) => Budget::MtuWithoutFlow,
            Complaint::Prohibited | Complaint::ProtocolUnreachable => Budget::Notice,
            Complaint::TimeExceeded | Complaint::HostUnreachable => Budget::Other,
        };
        let (subscriber, realm) = (self.plan.subscriber_at(inside), Realm::of(inside));
        let path = realm.and_then(|it| self.plan.path_to(it).ok()).unwrap_or(&self.plan.path);
        let Some(own) = path.icmp_source else { return };
        if !self.pacer.allows(state.shard(), side, budget, subscriber, state.now()) {
            return self.notes.count(Note::IcmpErrorsWithheld);
        }
        let source = self.source_of_error(side, destination, own);
        self.notes.count(Note::IcmpErrorsSent);
        self.emit_into(state, side, realm, &complaint.about(packet, source), self.plan.path.mtu);
    }

    /// The source of an error about a packet that came from `side` for `destination`. Subscribers know Keel by its `own` address.
    pub(super) fn source_of_error(&self, side: Side, destination: IpAddr, own: Ipv4Addr) -> IpAddr {
        match &self.plan.ipv6 {
            Some(ipv6) if destination.is_ipv6() => ipv6.icmp_source.into(),
            // The Internet can neither reach nor make sense of an address of the inside.
            _ if side == Side::Outside => destination,
            _ => own.into(),
        }
    }

    /// Sends a finished packet out by `side`, or round again if it is for another subscriber (RFC 4787, REQ-9).
    pub(super) fn emit(&mut self, state: &mut State<'_, L>, side: Side, packet: &[u8], mtu: usize) {
        // The second half of a hairpin keeps the number that the first has given it.
        let identification =
            (side == Side::Outside).then(|| self.identification_for(state, packet, mtu, 1)).flatten();
        self.emit_pieces(state, side, packet, mtu, identification);
    }

    /// The same, where it keeps its identification unless it is given another.
    pub(super) fn emit_pieces(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        packet: &[u8],
        mtu: usize,
        identification: Option<u16>,
    ) {
        let Ok((_, destination)) = ip::addresses(packet) else { return };
        let is_hairpin = side == Side::Outside && self.plan.is_hairpinned(destination);
        let exit = if is_hairpin { Exit::Loop(side) } else { Exit::Wire(side) };
        if packet.len() <= mtu {
            let mut packet = Cow::from(packet);
            identification.inspect(|&it| ipv4::set_identification(packet.to_mut(), it));
            return state.emit(exit, &packet);
        }
        fragment::split(packet, mtu, identification, |piece| state.emit(exit, piece));
        self.notes.count(Note::PacketsFragmented);
    }
}

/// Why a router could not forward the packet, or the largest of the fragments that it came in.
fn obstacle(packet: &[u8], largest_piece: usize, mtu: usize) -> Option<(Complaint, DropReason)> {
    if ip::ttl(packet) <= Some(1) {
        Some((Complaint::TimeExceeded, DropReason::TtlExpired))
    } else if largest_piece > mtu && !fragment::is_allowed(packet) {
        Some((Complaint::TooBig(mtu as u16), DropReason::TooBig))
    } else {
        None
    }
}

fn remote_of(side: Side, packet: &[u8]) -> Result<IpAddr, Refusal> {
    ip::addresses(packet).map(|(source, destination)| if side == Side::Inside { destination } else { source })
}
