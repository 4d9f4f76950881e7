//! The checks that need no state, and the key by which a packet finds its flow.

use keel_packet::{Endpoint, Headers, Ordinary, Protocol, Refusal};
use keel_state::{Classified, Side};

use super::Middlebox;
use crate::{DropReason, Layout, flow};

/// What is known of a packet before its flow is looked up. It is aligned so as to move as one word.
#[derive(Clone, Copy, Debug)]
#[repr(align(4))]
pub struct Parsed {
    pub(super) side: Side,
    /// It has been translated once already, and is on its way from one subscriber to another.
    pub(super) looped: bool,
    pub(super) path: Path,
}

/// The way that a packet takes. All but the unusual ones have passed the checks that need no state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Path {
    /// It can be dealt with in place, if it has a live flow and fits that.
    Ordinary(Ordinary),
    /// A ping or a packet of a tunnel, which is in no envelope. It takes its turn with the datagrams, and can be dealt with in place too.
    Portless,
    /// Any other that leaves as it came, such as one with IP options.
    Other,
    /// See the module of that name.
    Unusual,
}

impl<L: Layout> Middlebox<L> {
    pub(super) fn classify_packet(
        &self,
        side: Side,
        packet: &[u8],
    ) -> Result<Classified<Parsed, L::Key>, DropReason> {
        if self.is_enveloped(side, packet) {
            return Ok(self.classify_enveloped(packet, Ordinary::of::<L::End>));
        }
        self.classify_usual(side, packet, false).map_or_else(|| self.classify_other(side, packet), Ok)
    }

    /// For an [`Ordinary`] packet that can go on as it came, or as its envelope has it. The card may have `verified` the checksum of one that has none.
    #[inline(always)]
    pub(super) fn classify_usual(
        &self,
        side: Side,
        packet: &[u8],
        is_verified: bool,
    ) -> Option<Classified<Parsed, L::Key>> {
        if self.is_enveloped(side, packet) {
            let (envelope, kind) = self.ordinary_contents(packet, Ordinary::of::<L::End>)?;
            let headers = envelope.common_headers::<L>(packet);
            return self.classify_if_it_passes(Side::Inside, &headers, packet.len() - envelope.len, kind);
        }
        let kind = Ordinary::of_received::<L::End>(packet, is_verified)?;
        let headers = self.plan.resolve(side, Ordinary::common_headers(packet));
        headers.by_families(
            #[inline(always)]
            |headers| match side {
                // That decides which end goes where in a wide key.
                Side::Inside if L::HAS_IPV6 => {
                    self.classify_if_it_passes(Side::Inside, headers, packet.len(), kind)
                }
                _ => self.classify_if_it_passes(side, headers, packet.len(), kind),
            },
        )
    }

    #[inline(always)]
    fn classify_if_it_passes(
        &self,
        side: Side,
        headers: &Headers<L::End>,
        len: usize,
        kind: Ordinary,
    ) -> Option<Classified<Parsed, L::Key>> {
        self.may_pass(side, headers, len).then(
            #[inline(always)]
            || by_its_ends::<L>(side, headers, Path::Ordinary(kind)),
        )
    }

    /// For any other that is in no envelope.
    #[inline(never)]
    pub(super) fn classify_other(
        &self,
        side: Side,
        packet: &[u8],
    ) -> Result<Classified<Parsed, L::Key>, DropReason> {
        let headers = match Headers::read(packet) {
            Err(Refusal::Fragment | Refusal::IcmpError | Refusal::Protocol) => {
                return Ok(as_unusual::<L>(side, false));
            }
            Ok(headers) if self.may_pass_untracked(side, &headers) => {
                return Ok(as_unusual::<L>(side, false));
            }
            headers => headers?,
        };
        check_checksum(&headers, packet)?;
        let path = if headers.protocol().has_ports() { Path::Other } else { Path::Portless };
        Ok(self.classify_sound(side, &headers, packet.len(), path))
    }

    #[inline(always)]
    pub(super) fn classify_ordinary(
        &self,
        side: Side,
        kind: Ordinary,
        packet: &[u8],
        len: usize,
    ) -> Classified<Parsed, L::Key> {
        self.classify_sound(side, &Ordinary::common_headers(packet), len, Path::Ordinary(kind))
    }

    #[inline(always)]
    pub(super) fn classify_sound(
        &self,
        side: Side,
        headers: &Headers<L::End>,
        len: usize,
        path: Path,
    ) -> Classified<Parsed, L::Key> {
        let headers = &self.plan.resolve(side, *headers);
        match self.may_pass(side, headers, len) {
            true => by_its_ends::<L>(side, headers, path),
            false => as_unusual::<L>(side, false),
        }
    }

    /// Whether a packet can go on, its far end is a host on the outside, and no gateway must read it.
    #[inline(always)]
    fn may_pass(&self, side: Side, headers: &Headers<L::End>, len: usize) -> bool {
        let (_, remote) = flow::local_and_remote(side, headers);
        self.can_go_on(headers, len)
            && self.plan.is_stranger(remote.address())
            && !self.plan.is_control_port(remote.port())
    }

    /// Whether a packet may take another hop, and fits it.
    #[inline(always)]
    pub(super) fn can_go_on(&self, headers: &Headers<L::End>, len: usize) -> bool {
        headers.ttl > 1 && len <= self.plan.path.mtu
    }
}

/// An ordinary packet needs only its [common headers](Ordinary::common_headers).
#[inline(always)]
pub(super) fn by_its_ends<L: Layout>(
    side: Side,
    headers: &Headers<L::End>,
    path: Path,
) -> Classified<Parsed, L::Key> {
    let key = match path {
        Path::Ordinary(kind) => {
            flow::pack::<L>(side, kind.protocol(), [headers.source, headers.destination], false)
        }
        _ => flow::key_for::<L>(side, headers),
    };
    Classified { index: flow::index_for(side), key, parsed: Parsed { side, looped: false, path } }
}

/// With a key that no record has.
#[inline(always)]
pub(super) fn as_unusual<L: Layout>(side: Side, looped: bool) -> Classified<Parsed, L::Key> {
    let parsed = Parsed { side, looped, path: Path::Unusual };
    Classified { index: 0, key: flow::no_key::<L>(), parsed }
}

/// An endpoint would ignore a damaged segment, so the tracker must not believe it.
#[inline(always)]
pub(super) fn check_checksum(headers: &Headers<impl Endpoint>, packet: &[u8]) -> Result<(), DropReason> {
    let is_damaged = headers.protocol() == Protocol::Tcp && !headers.tcp_checksum_is_valid(packet);
    if is_damaged { Err(DropReason::MalformedTcpChecksum) } else { Ok(()) }
}
