//! The gateway for FTP, which edits the commands that name a port, and [invites](super::invitations) the server to call it.
//!
//! A control connection's packets all go whole to the owner. The tracker sees the server's numbers in both directions.

use std::net::SocketAddr;

use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Endpoint, Headers, Segmented, Transport};
use keel_state::Side;

use super::{Middlebox, Parsed};
use crate::ftp::argument::Verb;
use crate::ftp::records;
use crate::ftp::stream::{Edited, Stream};
use crate::{DropReason, Flow, Gateway, Layout, Note, Realm, State, flow};

/// A program that could have its host send any text to a server must not open that host's own services with it.
const LOWEST_PORT: u16 = 1024;
/// An edit may make a packet this long, which every path takes.
const SAFE_LEN: usize = 576;

fn flow_of<L: Layout>(state: &mut State<'_, L>, side: Side, headers: &Headers<L::End>) -> Option<Flow<L>> {
    let slot = state.find(flow::index_for(side), flow::key_for::<L>(side, headers))?;
    Some(state.get(slot)).filter(|it| !it.is_resting())
}

impl<L: Layout> Middlebox<L> {
    /// [`forward_whole`](Self::forward_whole), for a packet to or from FTP's port.
    pub(super) fn forward_control(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        headers: &Headers<L::End>,
        packet: &mut [u8],
        largest_piece: usize,
    ) -> Result<(), DropReason> {
        let (Transport::Tcp(segment), Some(whole)) = (headers.transport, Segmented::new(headers, packet))
        else {
            return self.forward_whole(state, parsed, headers, packet, largest_piece);
        };
        let (side, is_syn) = (parsed.side, matches!(segment.kind, Kind::Syn { .. }));
        let flow = flow_of(state, side, headers).filter(|it| !is_syn && self.is_open_to(state, it, side));
        let found = flow.and_then(|flow| Some((flow, records::find(state, &flow, side, &segment)?)));
        let Some((flow, (place, known))) = found else {
            self.forward_whole(state, parsed, headers, packet, largest_piece)?;
            if let Some(flow) = flow_of(state, side, headers).filter(|it| is_syn && !it.tcp.has_opened()) {
                self.begin_stream(state, &flow, segment.acknowledgement.filter(|_| side == Side::Outside));
            }
            return Ok(());
        };
        let mut stream = known;
        match side {
            Side::Outside => {
                let packet = &mut whole.acknowledging(|number| stream.for_client(number));
                self.forward_whole(state, parsed, headers, packet, largest_piece)?;
                segment.acknowledgement.inspect(|&number| stream.note_acknowledgement(number));
            }
            Side::Inside => {
                let Edited { sequence, mut data, is_whole } =
                    self.edit(state, &flow, &mut stream, headers, whole)?;
                let room = packet.len().max(SAFE_LEN) - (packet.len() - whole.data().len());
                let may_end = is_whole && data.len() <= room;
                data.truncate(room);
                let packet = &mut whole.with_data(sequence, &data, may_end);
                let mut edited = *headers;
                (edited.transport, edited.len) =
                    (Headers::<L::End>::read(packet)?.transport, packet.len() as u32);
                self.forward_whole(state, parsed, &edited, packet, largest_piece.max(SAFE_LEN))?;
            }
        }
        if stream != known {
            records::store(state, &flow, place, stream);
        }
        Ok(())
    }

    /// A SYN of a connection that is opening has passed. If it was the server's, the client's `first` byte is known.
    fn begin_stream(&mut self, state: &mut State<'_, L>, flow: &Flow<L>, first: Option<u32>) {
        // The client's SYN may come again after the answer, and a challenge is no answer.
        if first.is_some() != flow.tcp.is_answered() {
            return;
        }
        let (vacant, subscriber) = (records::clear(state, flow, self.format), flow.subscriber());
        let Some(first) =
            first.filter(|_| flow.is_translated() && self.plan.has_gateway(subscriber, Gateway::Ftp))
        else {
            return;
        };
        let held = state.derived().own_flows_and_records(subscriber).1.unwrap_or(0);
        let has_room = state.vacancies() >= records::RECORDS && self.table_has_room(state, subscriber, held);
        match vacant.first().filter(|_| has_room) {
            Some(&place) => records::store(state, flow, place, Stream::beginning_at(first)),
            None => self.notes.count(Note::FtpPortsRefused),
        }
    }

    /// What a segment of a control connection's `flow` becomes. The ports that its commands name are open from now on.
    fn edit(
        &mut self,
        state: &mut State<'_, L>,
        flow: &Flow<L>,
        stream: &mut Stream,
        headers: &Headers<L::End>,
        whole: Segmented<'_>,
    ) -> Result<Edited, DropReason> {
        let Transport::Tcp(Segment { sequence, kind, .. }) = headers.transport else {
            unreachable!("it is TCP")
        };
        let (own, mut is_too_soon) = (Realm::unqualified(flow.inside()).address(), false);
        let is_on = self.plan.has_gateway(flow.subscriber(), Gateway::Ftp);
        let edited = stream.pass(sequence, whole.data(), kind == Kind::Fin, |verb, argument| {
            // It asks for IPv6, which the server would refuse (RFC 6384, section 6).
            if verb == Verb::ExtendedPassive {
                return (flow.nat64().is_some() && argument == b"2").then(|| "1".to_owned());
            }
            let is_own = |it: &SocketAddr| it.ip() == own && it.port() >= LOWEST_PORT;
            let port = verb.end_in(argument).filter(|it| is_on && is_own(it))?.port();
            let invited = self.invite(state, (headers, whole.packet()), port);
            is_too_soon |= invited == Err(DropReason::OldPolicy);
            self.notes.count(if invited.is_ok() { Note::FtpPortsOpened } else { Note::FtpPortsRefused });
            invited.ok().map(|external| verb.naming(external))
        });
        if is_too_soon { Err(DropReason::OldPolicy) } else { edited.ok_or(DropReason::OutOfWindow) }
    }
}
