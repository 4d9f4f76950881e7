//! The queues that ARP and BFD arrive in, sorted by the rules in [`classify`](crate::classify).

use std::io;
use std::os::fd::AsFd;

use keel_io::{DropCounter, Inbox};
use keel_state::Time;

use super::frames::new_discriminator;
use super::ingress::{Ingress, LinkFrame};
use super::sockets::Exit;
use crate::settings::Wire;

/// Of ARP, and of BFD that names no session, so many frames are taken in each [interval](crate::quota::INTERVAL). Anyone
/// can forge those. The control thread runs ahead of the workers, so a flood must not be able to keep it busy.
pub(crate) const DISCOVERY_FRAMES: usize = 64;

/// What a wire gives the control thread. It is readable when it should be read.
pub(crate) trait LinkQueues: AsFd + Send {
    /// From now on, frames that carry these pass any flood. There is one for each session, and then one for each rival.
    fn set_discriminators(&mut self, discriminators: &[u32]) -> io::Result<()>;

    /// The frames that are waiting, and how many packets among them were meant for a worker.
    fn receive(&mut self, now: Time, inbox: &mut Inbox, ingress: &mut Ingress) -> (Vec<LinkFrame>, usize);

    /// `datagram` starts with its [framing](super::framing). It may be lost. In a tunnel, `flow` chooses its source port.
    fn send(&mut self, to: Exit, flow: u64, datagram: &[u8]);

    /// Call this before each wait.
    fn tick(&mut self, now: Time);

    /// When the next tick is due.
    fn deadline(&self) -> Option<Time>;

    /// How many frames for the node itself have been dropped, because they were not a router's ARP or BFD.
    fn ignored(&self) -> u64;

    /// The whole wire's traffic, as in [`keel_io::interface_totals`], if the kernel does not see it.
    fn totals(&self) -> Option<[u64; 4]> {
        None
    }

    /// One for each of its sockets in the kernel.
    fn drop_counters(&self) -> io::Result<Vec<DropCounter>> {
        Ok(Vec::new())
    }
}

/// Where [`Neighbours`](super::Neighbours) sends and receives.
pub struct NeighbourSockets {
    pub(super) queues: Box<dyn LinkQueues>,
    /// Of each session, in order.
    pub(super) discriminators: Vec<u32>,
}

impl NeighbourSockets {
    pub(super) fn new(wire: &Wire, mut queues: Box<dyn LinkQueues>) -> io::Result<Self> {
        let discriminators: Vec<_> = wire.sessions().map(|_| new_discriminator()).collect();
        queues.set_discriminators(&discriminators)?;
        Ok(Self { queues, discriminators })
    }

    /// Tells the filters of these, unless they know them.
    pub(super) fn set_discriminators(&mut self, new: impl Iterator<Item = u32> + Clone) -> io::Result<()> {
        if !new.clone().eq(self.discriminators.iter().copied()) {
            let new: Vec<_> = new.collect();
            self.queues.set_discriminators(&new)?;
            self.discriminators = new;
        }
        Ok(())
    }

    /// One for each of its sockets in the kernel.
    pub fn drop_counters(&self) -> io::Result<Vec<DropCounter>> {
        self.queues.drop_counters()
    }
}
