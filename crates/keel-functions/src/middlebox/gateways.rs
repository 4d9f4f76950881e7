//! The gateways for FTP and TFTP.
//!
//! Both let a server call back to one port of a subscriber that has asked it to. Address-dependent filtering does just that, so a gateway only
//! has that port mapped so. TFTP's request does it by itself. For FTP's command Keel opens a flow in the subscriber's name, to port 0 of
//! the server, on which nothing is sent. So such a port has the quotas, the log and the promises of any other.
//!
//! A control connection's packets all go whole to the owner. The tracker sees the server's numbers in both directions.

use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use keel_packet::tcp::{Kind, Segment};
use keel_packet::{Endpoint, Headers, Protocol, Segmented, Transport};
use keel_state::{ShardTime, Side, Slot};
use zerocopy::transmute;

use super::{Middlebox, Parsed};
use crate::flow::{Class, Typed, contents};
use crate::ftp::argument::Verb;
use crate::ftp::stream::{Edited, Stream};
use crate::{DropReason, Flow, Gateway, Layout, Note, Realm, State, flow, mapping};

/// A stream takes two records, which have its flow's ends, a permit's class, and these numbers for a protocol.
const HALVES: [u8; 2] = [2, 3];
/// They look this often whether their flow is still there.
const REVIEW: Duration = Duration::from_secs(60);
/// How long a server has to call.
const INVITATION: Duration = Duration::from_secs(60);
/// A program that could have its host send any text to a server must not open that host's own services with it.
const LOWEST_PORT: u16 = 1024;
/// An edit may make a packet this long, which every path takes.
const SAFE_LEN: usize = 576;

contents! {
    /// Half of a [`Stream`].
    struct Half {
        front: [u8; 16],
        deadline: ShardTime,
        back: [u8; 24],
    }
}

impl<L: Layout> Flow<L> {
    /// Whether the record has half of a stream of FTP's commands.
    pub(super) fn is_half_of_stream(&self) -> bool {
        self.class() == Class::Permit && HALVES.contains(&self.protocol_number())
    }
}

impl Half {
    fn new(bytes: [u8; 40], deadline: ShardTime) -> Self {
        let [a, b, c, d, e]: [[u8; 8]; 5] = transmute!(bytes);
        Self { front: transmute!([a, b]), deadline, back: transmute!([c, d, e]) }
    }

    fn bytes(self) -> [u8; 40] {
        let ([a, b], [c, d, e]): ([[u8; 8]; 2], [[u8; 8]; 3]) =
            (transmute!(self.front), transmute!(self.back));
        transmute!([a, b, c, d, e])
    }
}

/// That of a control connection's `flow`, if the gateway has seen it open.
fn stream_of<L: Layout>(state: &mut State<'_, L>, flow: &Flow<L>) -> Option<Stream> {
    let [first, second] = HALVES.map(|half| {
        let (_, record) = Typed::<Half, L>::find(state, Side::Inside, &flow.beside(Class::Permit, half))?;
        Some(record.contents().bytes())
    });
    Some(transmute!([first?, second?]))
}

/// A new one needs room.
fn store<L: Layout>(state: &mut State<'_, L>, flow: &Flow<L>, stream: Stream) {
    let halves: [[u8; 40]; 2] = transmute!(stream);
    for (half, bytes) in HALVES.into_iter().zip(halves) {
        let keys = flow.beside(Class::Permit, half);
        let found = mapping::find(state, Side::Inside, &keys);
        let deadline = found.map_or(state.now().after(REVIEW), |(_, it)| it.deadline);
        let record = Typed::new(keys, Half::new(bytes, deadline));
        state.put(found.map(|(slot, _)| slot), &record).expect("the caller has checked for room");
    }
}

/// Removes the streams of earlier connections that had either of a `flow`'s keys.
fn forget<L: Layout>(state: &mut State<'_, L>, flow: &Flow<L>) {
    for (side, half) in
        [Side::Inside, Side::Outside].into_iter().flat_map(|side| HALVES.map(|half| (side, half)))
    {
        if let Some((slot, _)) = mapping::find(state, side, &flow.beside(Class::Permit, half)) {
            state.remove(slot);
        }
    }
}

/// For half of a stream that is due.
pub(super) fn review<L: Layout>(state: &mut State<'_, L>, slot: Slot, record: Flow<L>) {
    match mapping::find(state, Side::Inside, &record.beside(Class::Flow, Protocol::Tcp as u8)) {
        Some((_, flow)) if !flow.is_resting() => {
            state.update(slot, &record.with_deadline(state.now().after(REVIEW)))
        }
        _ => state.remove(slot),
    }
}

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
        let Some((flow, known)) = flow.and_then(|flow| Some((flow, stream_of(state, &flow)?))) else {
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
            store(state, &flow, stream);
        }
        Ok(())
    }

    /// A SYN of a connection that is opening has passed. If it was the server's, the client's `first` byte is known.
    fn begin_stream(&self, state: &mut State<'_, L>, flow: &Flow<L>, first: Option<u32>) {
        // The client's SYN may come again after the answer.
        if first.is_none() && flow.tcp.is_answered() {
            return;
        }
        forget(state, flow);
        let free = self.free_for_flows(state);
        if let Some(first) = first
            && flow.is_translated()
            && self.plan.has_gateway(flow.subscriber(), Gateway::Ftp)
            && free >= HALVES.len()
            && self.plan.limits.table_reserve.limit(free).is_none()
        {
            store(state, flow, Stream::beginning_at(first));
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
            let invited = self.invite(state, headers, port, whole.packet());
            is_too_soon |= invited == Err(DropReason::OldPolicy);
            self.notes.count(if invited.is_ok() { Note::FtpPortsOpened } else { Note::FtpPortsRefused });
            invited.ok().map(|external| verb.naming(external))
        });
        if is_too_soon { Err(DropReason::OldPolicy) } else { edited.ok_or(DropReason::OutOfWindow) }
    }

    /// Lets the server of a control connection call the subscriber's `port`, and returns that port's external end.
    fn invite(
        &mut self,
        state: &mut State<'_, L>,
        control: &Headers<L::End>,
        port: u16,
        packet: &[u8],
    ) -> Result<SocketAddrV4, DropReason> {
        self.check_policy()?;
        let mut headers = *control;
        (headers.source, headers.destination) =
            (control.source.with_port(port), control.destination.with_port(0));
        self.plan.translation(Side::Inside, &headers).ok_or(DropReason::Untranslatable)?;
        Ok(self.hold_open(state, headers, INVITATION, packet)?.as_ipv4().external())
    }
}
