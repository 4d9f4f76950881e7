//! The checks that need no state, and the key by which a packet finds its flow.

use keel_packet::{Endpoint, Headers, Ordinary, Protocol, Refusal};
use keel_state::{Classified, PacketRef, Side};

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
    /// Any other that leaves as it came: a ping, a packet of a tunnel, or one with IP options.
    Other,
    /// See the module of that name.
    Unusual,
}

impl<L: Layout> Middlebox<L> {
    #[inline(always)]
    pub(super) fn classify_packet(
        &self,
        side: Side,
        packet: &PacketRef<'_>,
    ) -> Result<Classified<Parsed, L::Key>, DropReason> {
        if self.is_enveloped(side, packet) {
            return Ok(self.classify_enveloped(packet, Ordinary::of::<L::End>));
        }
        if let Some(kind) = Ordinary::of_received::<L::End>(packet, || packet.is_vouched_for())
            && let headers = &self.plan.resolve(side, kind.without_flags().headers(packet))
            && self.can_go_on(headers, packet.len())
            && self.plan.is_stranger(flow::local_and_remote(side, headers).1.address())
        {
            return Ok(by_its_ends::<L>(side, headers, Path::Ordinary(kind)));
        }
        std::hint::cold_path();
        // Field by field, which spares the answer above a copy through memory.
        self.classify_other(side, packet).map(|Classified { index, key, parsed }| Classified {
            index,
            key,
            parsed: Parsed { side, looped: false, path: parsed.path },
        })
    }

    /// For a packet that is not [`Ordinary`].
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
        Ok(self.classify_sound(side, &headers, packet.len(), Path::Other))
    }

    #[inline(always)]
    pub(super) fn classify_ordinary(
        &self,
        side: Side,
        kind: Ordinary,
        packet: &[u8],
        len: usize,
    ) -> Classified<Parsed, L::Key> {
        self.classify_sound(side, &kind.without_flags().headers(packet), len, Path::Ordinary(kind))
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
        let (_, remote) = flow::local_and_remote(side, headers);
        match self.can_go_on(headers, len) && self.plan.is_stranger(remote.address()) {
            true => by_its_ends::<L>(side, headers, path),
            false => as_unusual::<L>(side, false),
        }
    }

    /// Whether a packet may take another hop, and fits it.
    #[inline(always)]
    pub(super) fn can_go_on(&self, headers: &Headers<L::End>, len: usize) -> bool {
        headers.ttl > 1 && len <= self.plan.path.mtu
    }
}

#[inline(always)]
pub(super) fn by_its_ends<L: Layout>(
    side: Side,
    headers: &Headers<L::End>,
    path: Path,
) -> Classified<Parsed, L::Key> {
    let parsed = Parsed { side, looped: false, path };
    Classified { index: flow::index_for(side), key: flow::key_for::<L>(side, headers), parsed }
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
