//! The sockets and the clock, as a round sees them.

use std::time::Duration;

use keel_state::{Member, Output, PacketRef, Side, Time};

use crate::Progress;

/// What one read of a queue brought.
pub struct Read<T> {
    /// The input that passed the queue's own checks, oldest first.
    pub items: Vec<T>,
    /// How much did not: forged datagrams, or frames that are no subscriber's packet.
    pub rejected: usize,
    /// None of it reached the queue before this time, and whatever reached the queue earlier has now been read.
    pub arrived: Time,
    /// Whether the queue may hold more. The wire's may do so even if this read brought nothing. A read takes all that the
    /// siblings have queued, so for them it says that a queue was over half full.
    pub more: bool,
}

impl<T> Read<T> {
    pub(crate) fn is_empty(&self) -> bool {
        self.items.is_empty() && self.rejected == 0
    }
}

/// A datagram from a worker of another node, known to be genuine and not a replay.
pub struct Datagram<'a> {
    /// The node.
    pub from: Member,
    /// Its worker.
    pub worker: usize,
    /// How many datagrams that worker had sent to this one before it.
    pub sequence: u64,
    /// When the kernel saw it, by a clock that only [`Io::arrived_by`] understands.
    pub stamp: Duration,
    /// Messages for the engine, or a probe.
    pub payload: &'a [u8],
}

/// A worker's three queues of input, and its ways out. What is given to the [`Output`] may wait until a flush.
pub trait Io: Output {
    /// The memory that input is read into. It is apart from the rest so that a round can send while it holds input.
    type Inbox;

    /// Reads the node's clock.
    fn now(&self) -> Time;

    /// For how long the worker has had a CPU.
    fn cpu_time(&self) -> std::time::Duration;

    /// Lets the node's [`Watchdog`](crate::Watchdog) see how far the worker has got.
    fn show_progress(&mut self, progress: Progress);

    /// Reads some of what other nodes have sent.
    fn read_peers<'a>(&mut self, inbox: &'a mut Self::Inbox) -> Read<Datagram<'a>>;

    /// For each of these, which are of the last [read](Self::read_peers), a time by which it had surely arrived.
    fn arrived_by(&self, datagrams: &[Datagram<'_>]) -> Vec<Time>;

    /// Reads the messages that the node's other workers have sent.
    fn read_siblings<'a>(&mut self, inbox: &'a mut Self::Inbox) -> Read<&'a [u8]>;

    /// Reads some of the packets that routers have sent.
    fn read_wire<'a>(&mut self, inbox: &'a mut Self::Inbox) -> Read<(Side, PacketRef<'a>)>;

    /// Drops what [`read_wire`](Self::read_wire) would have read, as cheaply as it can, and counts it as rejected.
    fn discard_wire<'a>(&mut self, inbox: &'a mut Self::Inbox) -> Read<(Side, PacketRef<'a>)>;

    /// How full the last read found the fullest of the wire's queues, from 0 to 1. It is 0 for queues that cannot tell.
    fn wire_fill(&self, _inbox: &Self::Inbox) -> f32 {
        0.0
    }

    /// From now on, messages to other workers are dropped rather than sent once the clock has passed `deadline`.
    /// What was late already is not [counted as sent](Self::datagrams_sent), or the path would be blamed for it.
    fn set_send_deadline(&mut self, deadline: Time);

    /// Sends the messages that wait for other workers, on this node and on others.
    fn flush_messages(&mut self);

    /// The same, but leaves what waits for a worker of another node if that is only handed-off packets. Returns whether it left any.
    fn flush_log(&mut self) -> bool;

    /// Sends the packets that wait for the wire. No verdict leaves until this has been called.
    fn flush_wire(&mut self);

    /// Sends a datagram of its own to one worker of a peer. If `full_size`, it is padded with zeros to the MTU.
    fn send_probe(&mut self, to: Member, worker: usize, payload: &[u8], full_size: bool);

    /// How many datagrams have been sent to one worker of a peer.
    fn datagrams_sent(&self, to: Member, worker: usize) -> u64;

    /// How often the socket for peers has dropped something: because it was full, or for a bad checksum.
    fn socket_drops(&self) -> u64;
}
