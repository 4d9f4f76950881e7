//! The wires on which the generator can meet the nodes, behind one interface.
//!
//! Each lane reads an [`Inlet`] and writes to an [`Outlet`], and the routers' thread has an inlet and a [`Sink`] of its own.
//! All that one of a node's threads sends on one side comes to one lane, so that its order can be judged.

mod batches;
mod interfaces;
mod rings;
mod trains;
mod tunnels;

use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use keel_packet::ethernet::HEADER_LEN;

use self::batches::Batches;
use self::trains::Trains;
pub(super) use self::tunnels::sockets_for_each_lane;
use super::Setup;
use crate::cards::Card;
use crate::frame::Packet;
use crate::{Nanos, Side};

/// What carries frames between the generator and the nodes.
#[derive(Clone)]
pub enum Medium {
    /// VXLAN, with many datagrams to a send. No router does that, and it is the cheapest for the nodes' kernels.
    Trains,
    /// VXLAN as hardware sends it: one datagram at a time, from a source port for each flow. It needs root.
    SingleDatagrams,
    /// Bare frames on these interfaces, by node and side, each of which leads to that node alone. It needs root.
    Interfaces(Vec<[String; 2]>),
    /// Bare frames on these cards, by node and side. The nodes have [`Setup::spread`] workers.
    Rings(Vec<[Arc<Card>; 2]>),
}

/// Where and when a frame came out of the middlebox.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub at: Nanos,
    /// `None` if it came from an address that no node has.
    pub node: Option<usize>,
    /// `None` if what came was no frame of either network.
    pub side: Option<Side>,
}

/// A frame for the routers that came to a lane.
pub(super) type Stray = (Arrival, Vec<u8>);

/// One thread's part of what the nodes send.
pub(super) trait Inlet: Send {
    /// Shows `each` some of the frames that are waiting, and returns whether more may be. `clock` is read once a frame has
    /// been found, and never before.
    fn receive(&mut self, clock: &dyn Fn() -> Nanos, each: &mut dyn FnMut(Arrival, &[u8])) -> bool;

    /// Sleeps until a frame comes or `other` is readable, for `timeout` at most.
    fn sleep(&mut self, other: Option<BorrowedFd<'_>>, timeout: Duration);

    /// How many frames, or trains of them, were lost because they were not read in time.
    fn dropped(&mut self) -> u64;
}

/// Sends Ethernet frames to the nodes.
pub(super) trait Sink: Send {
    /// Returns how many the generator failed to send. Those that the node has no room for are the node's loss.
    fn send(&mut self, to: Queue, frames: &[&[u8]]) -> u64;

    /// The card of a node on a side, if the lab has that and not the kernel.
    fn card(&self, _of: (usize, Side)) -> Option<&Card> {
        None
    }
}

/// Where frames go.
#[derive(Clone, Copy)]
pub(super) struct Queue {
    pub node: usize,
    pub side: Side,
    /// A worker's number, or [`CONTROL`](crate::cards::CONTROL). It counts only on rings: elsewhere the kernel chooses.
    pub number: usize,
}

/// Gathers a lane's packets until it is flushed.
pub(super) enum Outlet {
    Trains(Trains),
    Batches(Batches),
}

impl Outlet {
    /// `write` fills in the bytes of the `packet`.
    #[inline(always)]
    pub fn add(
        &mut self,
        (node, side): (usize, Side),
        header: &[u8; HEADER_LEN],
        hash: u64,
        packet: &Packet,
        write: impl FnOnce(&mut [u8]),
    ) {
        match self {
            Self::Trains(trains) => trains.add((node, side), header, hash, packet.wire_len(), write),
            Self::Batches(batches) => batches.add((node, side), header, hash, packet, write),
        }
    }

    pub fn flush(&mut self) {
        match self {
            Self::Trains(trains) => trains.flush(),
            Self::Batches(batches) => batches.flush(),
        }
    }

    /// How many packets could not be sent.
    pub fn unsent(&self) -> u64 {
        match self {
            Self::Trains(trains) => trains.unsent,
            Self::Batches(batches) => batches.unsent,
        }
    }
}

/// The generator's ends of a wire.
pub(super) struct Ends {
    pub lanes: Vec<(Box<dyn Inlet>, Outlet)>,
    /// For ARP and BFD.
    pub routers: (Box<dyn Inlet>, Box<dyn Sink>),
}

/// Opens them in the caller's network namespace.
pub(super) fn attach(setup: &Setup) -> Result<Ends> {
    match &setup.medium {
        Medium::Trains | Medium::SingleDatagrams => tunnels::attach(setup),
        Medium::Interfaces(names) => interfaces::attach(setup, names),
        Medium::Rings(cards) => Ok(rings::attach(setup, cards)),
    }
}

/// The node and the side of the `link`th link, where each node has one for each side.
fn ends_of(link: usize) -> (usize, Side) {
    (link / 2, Side::ALL[link % 2])
}
