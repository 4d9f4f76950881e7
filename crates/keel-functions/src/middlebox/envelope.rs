//! What a flow of a [`Realm`] needs beyond one of NAT44: its packets are taken out of their envelopes on the way out, and put
//! into them on the way in.

use keel_packet::fragment::{self, Fragment};
use keel_packet::icmp_error::Quote;
use keel_packet::{Endpoint, Headers, Ordinary, Protocol, ip, ipv4, softwire};
use keel_state::{Classified, Exit, Fate, ShardId, Side, Slot, Splice};
use rand::Rng;

use super::{Middlebox, Parsed, Path};
use crate::plan::Envelope;
use crate::{DropReason, Layout, Note, Realm, State};

impl Envelope {
    /// The headers of an ordinary `packet` that begins with it.
    #[inline(always)]
    fn headers<L: Layout>(self, kind: Ordinary, packet: &[u8]) -> Headers<L::End> {
        qualified::<L>(Some(self.realm), kind.headers(&packet[self.len..]))
    }

    /// The same [whatever its kind](Ordinary::common_headers).
    #[inline(always)]
    pub(super) fn common_headers<L: Layout>(self, packet: &[u8]) -> Headers<L::End> {
        let inner = &packet[self.len..];
        assert!(!L::End::reads_as_ipv6(inner), "an envelope has IPv4 in it");
        qualified::<L>(Some(self.realm), Ordinary::common_headers(inner))
    }
}

/// The headers of a packet from inside, which may have come from a realm.
#[inline(always)]
pub(super) fn qualified<L: Layout>(realm: Option<Realm>, mut headers: Headers<L::End>) -> Headers<L::End> {
    headers.source = realm.map_or(headers.source, |realm| realm.qualify(headers.source));
    headers
}

impl<L: Layout> Middlebox<L> {
    /// Whether a packet claims to be in an envelope. It has not been checked.
    #[inline(always)]
    pub(super) fn is_enveloped(&self, side: Side, packet: &[u8]) -> bool {
        L::HAS_IPV6 && self.plan.has_envelopes() && side == Side::Inside && self.plan.is_enveloped(packet)
    }

    /// A packet's realm and what follows its envelope, if it has a sound one, or else all of it.
    #[inline(always)]
    pub(super) fn contents<'a>(&self, side: Side, packet: &'a [u8]) -> (Option<Realm>, &'a [u8]) {
        match self.is_enveloped(side, packet).then(|| self.plan.envelope(packet)) {
            Some(Ok(Envelope { realm, len })) => (Some(realm), &packet[len..]),
            _ => (None, packet),
        }
    }

    /// The shard for a packet of a numbered realm, where each address is a subscriber.
    #[inline(never)]
    pub(super) fn steer_labelled(&self, packet: &[u8]) -> Result<ShardId, DropReason> {
        let Envelope { realm, len } = self.plan.envelope(packet)?;
        let (inner, (source, _)) = (&packet[len..], ip::addresses(&packet[len..])?);
        // A router on the way to a subscriber complains from its own address.
        let quote =
            (ipv4::protocol(inner) == Some(Protocol::Icmp as u8)).then(|| Quote::<L::End>::read(inner).ok());
        let host = quote.flatten().map_or(source, |quote| quote.addresses()[1]);
        self.plan.shard_of_inside(Realm::address_in(Some(realm), host)).ok_or(DropReason::NotASubscriber)
    }

    /// For a packet in an envelope, whose contents are ordinary if `kind_of` says so.
    #[inline(never)]
    pub(super) fn classify_enveloped(
        &self,
        packet: &[u8],
        kind_of: impl FnOnce(&[u8]) -> Option<Ordinary>,
    ) -> Classified<Parsed, L::Key> {
        let Some((envelope, kind)) = self.ordinary_contents(packet, kind_of) else {
            return self.classify_other_enveloped(packet);
        };
        let headers = envelope.common_headers::<L>(packet);
        self.classify_sound(Side::Inside, &headers, packet.len() - envelope.len, Path::Ordinary(kind))
    }

    /// A packet's envelope if that is sound, and the kind of its contents if `kind_of` gives them one.
    #[inline(always)]
    pub(super) fn ordinary_contents(
        &self,
        packet: &[u8],
        kind_of: impl FnOnce(&[u8]) -> Option<Ordinary>,
    ) -> Option<(Envelope, Ordinary)> {
        let envelope = self.plan.envelope(packet).ok()?;
        Some((envelope, kind_of(&packet[envelope.len..])?))
    }

    /// A ping or a packet of a tunnel has its key too, by which an overloaded worker sees that it would open a flow.
    #[cold]
    fn classify_other_enveloped(&self, packet: &[u8]) -> Classified<Parsed, L::Key> {
        let (realm, contents) = self.contents(Side::Inside, packet);
        match realm.and(Headers::read(contents).ok()) {
            Some(headers) => self.classify_sound(
                Side::Inside,
                &qualified::<L>(realm, headers),
                contents.len(),
                Path::Other,
            ),
            None => super::classify::as_unusual::<L>(Side::Inside, false),
        }
    }

    /// How much of a packet in an envelope its owner needs, unless that is all of it.
    #[inline(never)]
    pub(super) fn headers_len_enveloped(&self, packet: &[u8]) -> Option<usize> {
        let Path::Ordinary(kind) = self.classify_enveloped(packet, Ordinary::of::<L::End>).parsed.path else {
            return None;
        };
        let len = self.plan.envelope(packet).ok()?.len;
        Some(len + kind.headers_len::<L::End>(&packet[len..]))
    }

    /// The other paths.
    #[inline(never)]
    pub(super) fn process_enveloped(
        &mut self,
        state: &mut State<'_, L>,
        parsed: &Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, DropReason> {
        match (self.plan.envelope(packet), parsed.path) {
            (Ok(envelope @ Envelope { realm, len }), Path::Ordinary(kind)) => {
                if found.is_some()
                    || !self.forward_if_first::<true>(state, kind, Some(realm), &mut packet[len..])?
                {
                    let headers = envelope.headers::<L>(kind, packet);
                    self.forward(state, Side::Inside, &headers, found, &mut packet[len..])?;
                }
                self.number(state, &mut packet[len..]);
                Ok(Fate::Leaves(self.take_off(len, packet)))
            }
            (Ok(Envelope { realm, len }), _) => {
                let (outer, inner) = packet.split_at_mut(len);
                // To change the header would mend a wrong checksum.
                Fragment::parse(inner)?;
                softwire::carry_traffic_class(outer, inner);
                self.process_unusual(state, parsed, Some(realm), inner).map(|()| Fate::Taken)
            }
            // A tunnel's own fragments are joined before it is opened (RFC 6333, section 6.3).
            (Err(DropReason::BadFragment), _) => {
                match self.reassemble(state, Side::Inside, None, &Fragment::parse(packet)?)? {
                    Some(mut whole) => self.process_enveloped(state, parsed, None, &mut whole.packet),
                    None => Ok(Fate::Taken),
                }
            }
            (Err(reason), _) => Err(reason),
        }
    }

    /// Has a packet that has passed leave without its envelope of `len` bytes, and returns the side.
    #[inline(always)]
    pub(super) fn take_off(&self, len: usize, packet: &mut [u8]) -> Side {
        let (outer, inner) = packet.split_at_mut(len);
        softwire::carry_traffic_class(outer, inner);
        self.splice.set(Some(Splice::new(len as u16, [])));
        Side::Outside
    }

    /// The realm that a packet from `side` goes into if it passes. It has `found` a record, or none.
    #[inline(always)]
    pub(super) fn realm_ahead(
        &self,
        state: &mut State<'_, L>,
        side: Side,
        headers: &Headers<L::End>,
        found: Option<Slot>,
    ) -> Option<Realm> {
        match found {
            _ if !L::HAS_IPV6 || side == Side::Inside => None,
            Some(slot) => state.get(slot).realm(),
            None if self.plan.has_envelopes() => Realm::of(self.inviter(state, headers)?),
            None => None,
        }
    }

    /// Whether an envelope is all that a packet of `len` bytes needs to go into a realm. A label adds nothing on the wire, so
    /// that is as the packet was classified, perhaps by the node that has parked it.
    #[inline(always)]
    pub(super) fn fits_envelope(&self, realm: Realm, len: u32) -> bool {
        matches!(realm, Realm::Numbered(_))
            || self.plan.path_to(realm).is_ok_and(|path| len as usize <= path.mtu)
    }

    /// Sends a finished packet out by `side`, and there into a `realm` if it is for one. Its pieces are no longer than `mtu`.
    pub(super) fn emit_into(
        &mut self,
        state: &mut State<'_, L>,
        side: Side,
        realm: Option<Realm>,
        packet: &[u8],
        mtu: usize,
    ) {
        match realm.filter(|_| side == Side::Inside) {
            None => self.emit(state, side, packet, mtu),
            Some(realm) if packet.len() <= mtu => self.emit_enveloped(state, realm, packet),
            Some(realm) => {
                fragment::split(packet, mtu, None, |piece| self.emit_enveloped(state, realm, piece));
                self.notes.count(Note::PacketsFragmented);
            }
        }
    }

    /// What is too long for a tunnel is split once it is in there (RFC 6333, section 6.3).
    fn emit_enveloped(&mut self, state: &mut State<'_, L>, realm: Realm, packet: &[u8]) {
        let Ok(path) = self.plan.path_to(realm) else { return };
        let whole = self.plan.envelope_for(realm, packet).applied_to(packet);
        let mut send = |piece: &[u8]| state.emit(Exit::Wire(Side::Inside), piece);
        if packet.len() <= path.mtu {
            return send(&whole);
        }
        fragment::split_ipv6(
            &whole,
            self.chooser.random().random(),
            path.mtu + whole.len() - packet.len(),
            send,
        );
        self.notes.count(Note::PacketsFragmented);
    }
}
