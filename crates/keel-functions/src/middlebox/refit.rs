//! Each node has its own MTU, and a packet may leave from another node than its owner: one that parked it, or an exit. If it is too
//! long for that node, then that node acts as the next router on its way would.

use std::net::IpAddr;

use keel_packet::fragment::{self, Fragment};
use keel_packet::icmp_error::Complaint;
use keel_packet::{ip, label};
use keel_state::{Exit, Side};
use rand::Rng;

use super::Middlebox;
use crate::{DropReason, Layout, Note};

/// A realm's label, which takes no room on the wire, and the IP packet. The first is empty if there is none.
#[inline(always)]
pub(super) fn split_label(packet: &[u8]) -> (&[u8], &[u8]) {
    packet.split_at(label::read(packet).map_or(0, |(_, inner)| packet.len() - inner.len()))
}

impl<L: Layout> Middlebox<L> {
    /// Splits a finished packet, or answers it with an error, which comes in from `side` and is translated like any router's.
    #[cold]
    pub(super) fn split_or_refuse(
        &mut self,
        side: Side,
        packet: &[u8],
        emit: &mut dyn FnMut(Exit, &[u8]),
    ) -> Result<(), DropReason> {
        let ((label, packet), mtu) = (split_label(packet), self.plan.path.mtu);
        let (source, destination) = ip::addresses(packet)?;
        let mut send = |piece: &[u8]| emit(Exit::Wire(side), &[label, piece].concat());
        // Subscribers who share an address may have chosen the same identification, and only the owner can give a packet another.
        let is_unnumbered = !self.numbers_whole(packet)
            && side == Side::Outside
            && matches!(source, IpAddr::V4(source) if self.plan.is_in_pool(source))
            && Fragment::parse(packet).is_ok_and(|it| it.offset == 0 && it.is_last);
        if fragment::is_allowed(packet) && !is_unnumbered
            || source.is_ipv6() && Fragment::parse(packet).is_ok()
        {
            fragment::split(packet, mtu, None, &mut send);
        } else if self.plan.is_aftr(source) && source.is_ipv6() {
            fragment::split_ipv6(packet, self.chooser.random().random(), mtu, &mut send);
        } else {
            if let Some(own) = self.plan.path.icmp_source {
                let sender = self.source_of_error(side.opposite(), destination, own);
                emit(
                    Exit::Loop(side),
                    &[label, &Complaint::TooBig(mtu as u16).about(packet, sender)].concat(),
                );
                self.notes.count(Note::IcmpErrorsSent);
            }
            return Err(DropReason::TooBig);
        }
        self.notes.count(Note::PacketsFragmented);
        Ok(())
    }
}
