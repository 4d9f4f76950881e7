//! A worker's share of the wire. VXLAN moves trains through a socket, and every other wire moves buffers on [rings](crate::rings).

use std::io;
use std::net::SocketAddrV4;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};

use keel_io::{ArrivalClock, DropCounter, Inbox, Socket};
use keel_memory::{Buffer, PacketRef};
use keel_stages::Stage;
use keel_state::{Side, Tally, Time};

use super::frames::FRAMING;
use super::ingress::{Ingress, LinkFrame};
use super::read_ahead::{ReadAhead, Reader};
use super::rings::{Receivers, Senders};
use super::tunnels::Tunnels;
use crate::Counter;
use crate::send_queue::SendQueue;
use crate::settings::{Router, Wire};

/// The way to a router.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exit {
    /// To the far end of a tunnel.
    Tunnel(SocketAddrV4),
    /// Through the interface of this number.
    Interface(usize),
}

impl Exit {
    /// The one that leads to `router`.
    pub fn to(wire: &Wire, side: Side, router: &Router) -> Self {
        router.tunnel.map_or(Self::Interface(wire.interface_number(side)), Self::Tunnel)
    }
}

/// A worker's share of the wire.
pub struct Port {
    /// Where it reads.
    pub inlet: Inlet,
    /// Where it sends.
    pub outlet: Outlet,
}

/// Where a worker reads the routers' frames.
pub enum Inlet {
    /// One of the sockets that share `wire.listen`.
    Vxlan(Socket),
    /// The same, for a worker that has an I/O thread.
    ReadAhead(Box<ReadAhead>),
    /// Some of each interface's queues. They have buffers of their own, and leave the inbox alone.
    Rings(Box<Receivers>),
}

impl Inlet {
    /// Lets another thread do the reading at times, if reading is a system call.
    pub fn read_ahead(&mut self) -> io::Result<Option<Reader>> {
        let Self::Vxlan(socket) = self else { return Ok(None) };
        let (ahead, reader) = ReadAhead::new(socket)?;
        *self = Self::ReadAhead(Box::new(ahead));
        Ok(Some(reader))
    }

    /// Whether frames wait that would not wake a sleeping worker.
    pub fn has_read_ahead(&self) -> bool {
        matches!(self, Self::ReadAhead(ahead) if ahead.has_frames())
    }

    /// Call this before waiting on it.
    pub fn prepare_to_wait(&mut self) {
        if let Self::Rings(rings) = self {
            rings.prepare_to_wait(true);
        }
    }

    /// Frees a buffer that came from another worker's inlet.
    #[inline]
    pub fn free(&mut self, buffer: Buffer) {
        if let Self::Rings(rings) = self {
            rings.free(buffer);
        }
    }

    /// How full the last read found its fullest ring, from 0 to 1.
    pub fn fill(&self) -> f32 {
        if let Self::Rings(rings) = self { rings.fill() } else { 0.0 }
    }

    /// How often a read has found a ring full. Whoever fills it has then probably dropped frames.
    pub fn overflows(&self) -> u64 {
        if let Self::Rings(rings) = self { rings.overflows() } else { 0 }
    }

    /// One for each of its sockets in the kernel.
    pub fn drop_counters(&self) -> io::Result<Vec<DropCounter>> {
        match self {
            Self::Vxlan(socket) => Ok(vec![socket.drop_counter()?]),
            Self::ReadAhead(ahead) => Ok(vec![ahead.socket().drop_counter()?]),
            Self::Rings(rings) => rings.drop_counters(),
        }
    }

    /// Replaces what was last received with what is waiting, and returns whether more may be.
    pub fn receive(&mut self, inbox: &mut Inbox) -> bool {
        match self {
            Self::Vxlan(socket) => socket.receive(inbox),
            Self::ReadAhead(ahead) => ahead.receive(inbox, true).1,
            Self::Rings(rings) => rings.receive().1,
        }
    }

    /// The same, and first a time before which none of it had arrived. Unless it is to `keep` them, the frames
    /// can only be counted.
    pub fn receive_timed(&mut self, inbox: &mut Inbox, clock: &mut ArrivalClock, keep: bool) -> (Time, bool) {
        match self {
            Self::Vxlan(socket) => {
                let (arrived, more) = clock
                    .receive(inbox, |inbox| if keep { socket.receive(inbox) } else { socket.discard(inbox) });
                (Time::default() + arrived, more)
            }
            Self::ReadAhead(ahead) => ahead.receive(inbox, keep),
            Self::Rings(rings) => rings.receive(),
        }
    }

    /// How many frames were received.
    pub fn count(&mut self, inbox: &mut Inbox) -> usize {
        match self {
            Self::Vxlan(_) => inbox.trains().map(|train| train.datagrams.len()).sum(),
            Self::ReadAhead(ahead) => ahead.trains(inbox).map(|train| train.datagrams.len()).sum(),
            Self::Rings(rings) => rings.count(),
        }
    }

    /// What [`Ingress::packets`] makes of them.
    #[inline]
    pub fn packets<'a>(
        &'a mut self,
        inbox: &'a mut Inbox,
        ingress: &mut Ingress,
        link: impl FnMut(LinkFrame),
    ) -> Vec<(Side, PacketRef<'a>)> {
        match self {
            Self::Vxlan(_) => ingress.packets(inbox.trains(), link),
            Self::ReadAhead(ahead) => ingress.packets(ahead.trains(inbox), link),
            Self::Rings(rings) => ingress.packets_in_frames(rings.lend(), link),
        }
    }
}

impl AsFd for Inlet {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Vxlan(socket) => socket.as_fd(),
            Self::ReadAhead(ahead) => ahead.socket().as_fd(),
            Self::Rings(rings) => rings.as_fd(),
        }
    }
}

/// Where a worker sends its frames.
pub enum Outlet {
    /// The inlet's socket.
    Vxlan(Tunnels),
    /// One queue of each interface.
    Rings(Senders),
}

impl Outlet {
    /// The numbers by which [`push`](Self::push) knows an exit. A tunnel has one for each source port.
    pub fn numbers_of(&self, exit: Exit) -> Range<usize> {
        match (self, exit) {
            (Self::Vxlan(tunnels), Exit::Tunnel(to)) => tunnels.numbers_of(to),
            (Self::Rings(_), Exit::Interface(number)) => number..number + 1,
            _ => unreachable!("a checked configuration has one kind of wire"),
        }
    }

    /// Queues a frame, which leaves by the next [`flush`](Self::flush) at the latest, and never after `stale_at` (rule 10).
    /// Frames with equal `flow` keep their order.
    #[inline(always)]
    pub fn push(
        &mut self,
        exit: usize,
        flow: u32,
        framing: &[u8; FRAMING],
        packet: PacketRef<'_>,
        stale_at: Time,
        tally: &mut Tally<Counter>,
    ) {
        match self {
            Self::Vxlan(tunnels) => tunnels.push(exit, flow, framing, &packet, stale_at, tally),
            Self::Rings(rings) => {
                rings.forward(exit, framing.last_chunk().expect("it ends with that header"), packet, stale_at)
            }
        }
    }

    /// Sends all that is queued, and counts what became of it.
    pub fn flush(&mut self, tally: &mut Tally<Counter>) {
        match self {
            Self::Vxlan(tunnels) => tunnels.flush(tally),
            Self::Rings(rings) => {
                let outcomes = Stage::KernelToRouters.time(|| rings.flush());
                tally.add(Counter::PacketsCopied, outcomes.copied);
                tally.add(Counter::PacketsOut, outcomes.sent);
                tally.add(Counter::DropStaleAtWire, outcomes.stale);
                tally.add(Counter::DropStaleInRing, outcomes.spoiled);
                tally.add(Counter::DropSendFailed, outcomes.failed);
            }
        }
    }

    /// Its socket's queue, if it has one.
    pub(crate) fn send_queue(&mut self) -> Option<&mut SendQueue> {
        if let Self::Vxlan(tunnels) = self { Some(&mut tunnels.queue) } else { None }
    }
}
