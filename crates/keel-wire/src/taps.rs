//! How the control thread hears ARP and BFD on the AF_XDP wire.
//!
//! On each side the node is a station of its own beside the kernel, with its own Ethernet and IP addresses. What is
//! sent through it goes to the workers' rings. All else but floods goes to the kernel, which ignores the node's ARP and
//! BFD, and there the [`Taps`] hear them.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use keel_io::xdp::{Sessions, Tap};
use keel_io::{DropCounter, Instruction, Watch};

use super::ingress::{Ingress, LinkFrame};
use super::rings::vlans;

/// Of one tap in one round: a limit under a flood.
const TAP_READS: usize = 64;
/// Enough for ARP, for BFD, for a beacon, for an echo without its padding, and for BGP.
pub(super) const LINK_FRAME_BYTES: usize = keel_packet::ethernet::HEADER_LEN + crate::bgp::MTU;
const _: () = assert!(
    keel_packet::ethernet::HEADER_LEN
        + keel_packet::bfd::Echo::SHORTEST as usize
        + super::beacon_seals::LONGEST_SEALED
        <= LINK_FRAME_BYTES
);

/// A tap on each interface, by its number. The interfaces' programs are attached for as long as this lives.
pub struct Taps {
    taps: Vec<Arc<Tap>>,
    /// Of each tap.
    vlans: Vec<Option<u16>>,
    watch: Watch,
    programs: Vec<Sessions>,
}

impl Taps {
    pub(super) fn new(taps: Vec<(Arc<Tap>, Option<u16>)>, programs: Vec<Sessions>) -> io::Result<Self> {
        let (taps, vlans): (Vec<_>, _) = taps.into_iter().unzip();
        Ok(Self { watch: Watch::new(&taps)?, taps, vlans, programs })
    }

    pub(super) fn set_sessions(&mut self, filter: &[Instruction], discriminators: &[u32]) -> io::Result<()> {
        self.taps
            .iter()
            .zip(&self.vlans)
            .try_for_each(|(tap, &vlan)| tap.set_filter(&Tap::in_vlan(vlan, filter)))?;
        self.programs.iter_mut().try_for_each(|program| program.set(discriminators))
    }

    pub(super) fn receive(&self, ingress: &mut Ingress, mut link: impl FnMut(LinkFrame)) -> usize {
        let (mut buffer, mut strays) = ([0; LINK_FRAME_BYTES], 0);
        for (interface, tap) in self.taps.iter().enumerate() {
            for _ in 0..TAP_READS {
                let Some(frame) = tap.receive(&mut buffer) else { break };
                strays += ingress.packets_in_frames([(interface, [frame])], &mut link).len();
            }
        }
        strays
    }

    pub(super) fn drop_counters(&self) -> io::Result<Vec<DropCounter>> {
        self.taps.iter().map(|tap| tap.drop_counter()).collect()
    }

    pub(super) fn send(&self, interface: usize, frame: &[u8]) -> io::Result<()> {
        match self.vlans[interface] {
            Some(vlan) => self.taps[interface].send(&vlans::control_frame(frame, vlan)),
            None => self.taps[interface].send(frame),
        }
    }
}

impl AsFd for Taps {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.watch.as_fd()
    }
}
