//! The control thread's rings to the routers.
//!
//! A card can steer ARP and BFD here, but cannot tell a router's from a forgery. So this runs the filters that the
//! kernel runs for the other wires, and drops a flood as fast as it can read it.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use keel_io::{Inbox, Instruction, choose};
use keel_packet::{ethernet, ipv4, ipv6, vxlan};
use keel_state::Time;

use super::{Meters, Receivers, Senders};
use crate::classify::Classifier;
use crate::ingress::{Ingress, LinkFrame};
use crate::neighbour_sockets::{DISCOVERY_FRAMES, LinkQueues};
use crate::quota::Quota;
use crate::settings::Wire;
use crate::sockets::Exit;

/// The choices of the filter. Anything else gets 0.
const SESSION: u32 = 1;
const DISCOVERY: u32 = 2;

pub(crate) struct ControlQueues {
    wire: Wire,
    receivers: Receivers,
    senders: Senders,
    filter: Vec<Instruction>,
    discovery: Quota<DISCOVERY_FRAMES>,
    ignored: u64,
    meters: Meters,
}

impl ControlQueues {
    /// `meters` are the workers'.
    pub fn new(wire: &Wire, receivers: Receivers, senders: Senders, mut meters: Meters) -> Self {
        meters.add(&receivers, &senders);
        let (filter, discovery) = Default::default();
        Self { wire: wire.clone(), receivers, senders, filter, discovery, ignored: 0, meters }
    }
}

impl LinkQueues for ControlQueues {
    fn set_discriminators(&mut self, discriminators: &[u32]) -> io::Result<()> {
        let classifier = Classifier::new(&self.wire, ethernet::HEADER_LEN);
        self.filter =
            [classifier.sessions(discriminators, SESSION), classifier.discovery(DISCOVERY)].concat();
        Ok(())
    }

    fn receive(&mut self, now: Time, _: &mut Inbox, ingress: &mut Ingress) -> (Vec<LinkFrame>, usize) {
        let (mut frames, mut strays, ignored) = (Vec::new(), 0, self.ignored);
        for _ in 0..self.receivers.reads_in_ring() {
            let (_, more) = self.receivers.receive();
            for (interface, frame) in self.receivers.frames() {
                let choice = choose(&self.filter, frame);
                if choice == SESSION || choice == DISCOVERY && self.discovery.admits(now) {
                    ingress.packets_in_frames([(interface, [frame])], |frame| frames.push(frame));
                } else if is_in_transit(&self.wire, frame) {
                    strays += 1;
                } else {
                    self.ignored += 1;
                }
            }
            if !more {
                break;
            }
        }
        let junk = strays + (self.ignored - ignored) as usize;
        if junk > 0 {
            self.receivers.note_flood(junk);
        }
        (frames, strays)
    }

    fn send(&mut self, to: Exit, _: u64, datagram: &[u8]) {
        let Exit::Interface(interface) = to else {
            unreachable!("a checked configuration has one kind of wire")
        };
        self.senders.push(interface, &[], &datagram[vxlan::HEADER_LEN..], Time::NEVER);
        self.senders.flush();
    }

    fn tick(&mut self, _: Time) {
        self.receivers.prepare_to_wait(true);
    }

    fn deadline(&self) -> Option<Time> {
        self.receivers.deadline()
    }

    fn ignored(&self) -> u64 {
        self.ignored
    }

    fn totals(&self) -> Option<[u64; 4]> {
        Some(self.meters.totals())
    }
}

/// Whether a frame has a packet that is not for the node itself.
fn is_in_transit(wire: &Wire, frame: &[u8]) -> bool {
    let mut networks = wire.networks().into_iter().map(|(_, network)| network);
    ethernet::parse(frame).is_some_and(|frame| match (frame.ether_type, ipv6::addresses(frame.payload)) {
        (ethernet::IPV4, _) => networks.all(|it| Some(it.address) != ipv4::destination(frame.payload)),
        (ethernet::IPV6, Some((_, to))) => {
            !to.is_multicast() && networks.all(|it| it.ipv6_address.is_some_and(|own| own != to))
        }
        _ => false,
    })
}

impl AsFd for ControlQueues {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.receivers.as_fd()
    }
}
