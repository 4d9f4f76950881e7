//! The middlebox as the engine's bursts see it.

use keel_packet::Ordinary;
use keel_state::{
    Added, BurstFunction, Classified, Due, Exit, Expired, InPlace, PacketRef, Plain, Record, Side,
};

use super::Middlebox;
use super::classify::{Parsed, Path, as_unusual};
use super::refit;
use crate::kinds;
use crate::{DropReason, Flow, Layout, Occupancy, flow, mapping};

impl<L: Layout> BurstFunction for Middlebox<L> {
    const TURNS: [Option<usize>; keel_state::KINDS] = kinds::TURNS;

    #[inline(always)]
    fn reads_payload(&self, packet: &[u8]) -> bool {
        Ordinary::claims_tcp::<L::End>(packet)
    }

    #[inline(always)]
    fn classify_received(&self, side: Side, packet: &PacketRef<'_>) -> Option<Classified<Parsed, L::Key>> {
        self.classify_usual(side, packet, packet.is_vouched_for())
    }

    #[inline(always)]
    fn classify_looped(&self, side: Side, _: &[u8]) -> Result<Classified<Parsed, L::Key>, DropReason> {
        Ok(as_unusual::<L>(side, true))
    }

    fn headers_len(&self, side: Side, packet: &[u8]) -> Option<usize> {
        self.headers_len_received(side, &packet.into())
    }

    /// An unusual packet needs its payload, to be quoted, cut into fragments or sent round again.
    #[inline(always)]
    fn headers_len_received(&self, side: Side, packet: &PacketRef<'_>) -> Option<usize> {
        if !self.taps.is_empty() && self.may_be_tapped(side, packet) {
            return None;
        }
        if self.is_enveloped(side, packet) {
            return self.headers_len_enveloped(packet);
        }
        let Path::Ordinary(kind) = self.classify_received(side, packet)?.parsed.path else { return None };
        (!self.nat64_may_need_payload(side, packet))
            .then(|| kind.headers_len::<L::End>(packet) + self.payload_to_quote(side, kind, packet))
    }

    #[inline(always)]
    fn classify_headers(&self, side: Side, headers: &[u8]) -> Result<Classified<Parsed, L::Key>, DropReason> {
        // Each node has its own MTU. The packet leaves from the one that parked it, and that has found it to fit.
        let class = match self.is_enveloped(side, headers) {
            true => Some(self.classify_enveloped(headers, Ordinary::of_headers::<L::End>)),
            false => Ordinary::of_headers::<L::End>(headers)
                .map(|kind| self.classify_ordinary(side, kind, headers, headers.len())),
        };
        // It is unusual here only while the two nodes have different pools.
        class.filter(|class| class.parsed.path != Path::Unusual).ok_or(DropReason::MalformedTruncated)
    }

    #[inline]
    fn flow_hash(&self, packet: &[u8]) -> u32 {
        let (_, packet) = self.contents(Side::Inside, packet);
        let words = Ordinary::ends::<L::End>(packet).into_iter().flat_map(|ends| ends.as_chunks().0);
        words.fold(0, |hash: u32, &word| {
            (hash.rotate_left(13) ^ u32::from_be_bytes(word)).wrapping_mul(0x85eb_ca6b)
        })
    }

    #[inline(always)]
    fn prepare(&self, occupancy: &Occupancy, class: &Classified<Parsed, L::Key>, step: usize) {
        let (source, protocol) = flow::source_and_protocol::<L>(class.key);
        let subscriber = self.plan.subscriber_at(source);
        match (class.parsed.side, class.parsed.path, step) {
            (Side::Outside, ..) | (_, Path::Unusual, _) => {}
            (.., 0) => occupancy.prepare_for(subscriber),
            _ => occupancy.prepare_port_for(subscriber, protocol),
        }
    }

    /// Where ports are shared, a new flow looks for the mapping of its inside end.
    #[inline(always)]
    fn second_key(&self, occupancy: &Occupancy, class: &Classified<Parsed, L::Key>) -> Option<L::Key> {
        if !occupancy.has_mappings()
            || class.parsed.side == Side::Outside
            || class.parsed.path == Path::Unusual
        {
            return None;
        }
        let (source, protocol) = flow::source_and_protocol::<L>(class.key);
        Some(mapping::sought::<L>(protocol, source).key(class.index))
    }

    #[inline]
    fn may_close(&self, parsed: &Parsed) -> bool {
        parsed.path == Path::Ordinary(Ordinary::Closing)
    }

    #[inline]
    fn ordinary_kind(&self, parsed: &Parsed) -> Option<usize> {
        match parsed.path {
            Path::Ordinary(kind) => Some(kinds::number_of(kind, parsed.side)),
            Path::Portless => {
                std::hint::cold_path();
                Some(kinds::number_of(Ordinary::Datagram, parsed.side))
            }
            Path::Other | Path::Unusual => None,
        }
    }

    /// Both keys of a record have its remote end.
    #[inline(always)]
    fn tie(&self, class: &Classified<Parsed, L::Key>) -> u32 {
        flow::hash_of_remote::<L>(class.parsed.side, class.key)
    }

    #[inline(always)]
    fn process_plain(
        &self,
        found: Plain<'_, Flow<L>>,
        _: &Parsed,
        packet: &mut [u8],
    ) -> Option<(Side, Added)> {
        self.execute_plain(found, packet)
    }

    #[inline(always)]
    fn process_in_place(
        &mut self,
        found: InPlace<'_, Flow<L>>,
        parsed: &Parsed,
        packet: &mut [u8],
    ) -> Option<Side> {
        self.execute(found, parsed.path == Path::Portless, packet)
    }

    #[inline(always)]
    fn expire_plain(&self, due: Due<'_, Flow<L>, Occupancy>) -> Option<Expired> {
        self.time_out_plain(due)
    }

    #[inline(always)]
    fn fits(&self, packet: &[u8]) -> bool {
        packet.len() <= self.plan.path.mtu || refit::split_label(packet).1.len() <= self.plan.path.mtu
    }

    fn refit(
        &mut self,
        side: Side,
        packet: &[u8],
        emit: &mut dyn FnMut(Exit, &[u8]),
    ) -> Result<(), DropReason> {
        self.split_or_refuse(side, packet, emit)
    }
}
