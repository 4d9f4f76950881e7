//! The last step of every send on a UDP socket. A worker takes it itself, or under pressure leaves it to its I/O thread.

use std::io;
use std::net::SocketAddrV4;

use keel_io::Socket;
use keel_state::{Tally, Time};
use rtrb::{Consumer, Producer, RingBuffer};

use crate::Counter;

/// Trains that may be with the I/O thread, which is some rounds' worth. With so many the worker waits, and so is seen
/// to have hung if that thread has.
const IN_FLIGHT: usize = 64;

/// All but the bytes of a train of datagrams.
#[derive(Clone, Copy)]
pub struct Departure {
    /// Which of the queue's sockets it leaves by.
    pub source: usize,
    /// The receiver.
    pub to: SocketAddrV4,
    /// The length of every datagram but the last.
    pub stride: usize,
    /// It is dropped rather than sent after this time (rule 10).
    pub stale_at: Time,
    /// What it counts as.
    pub contents: Contents,
    /// Whether it waits for the frames that were released before it, because it would let another node send a later packet of their flows.
    pub follows_frames: bool,
}

/// What a train counts as.
#[derive(Clone, Copy)]
pub enum Contents {
    /// So many frames for a router.
    Frames(usize),
    /// Datagrams for a node.
    Datagrams {
        /// How many they are.
        count: usize,
        /// The packets and verdicts in them.
        packets: usize,
        /// What their bytes are for.
        bytes: [(Counter, usize); 2],
    },
}

#[derive(Clone, Copy)]
pub(crate) enum Outcome {
    Sent,
    Stale,
    Failed,
}

impl Departure {
    /// The clock is read here, so that whichever thread makes the system call has only just looked at it.
    fn send(&self, sockets: &[Socket], bytes: &[u8]) -> Outcome {
        match sockets[self.source].send_while(self.to, bytes, self.stride, &|| crate::now() <= self.stale_at)
        {
            Ok(()) => Outcome::Sent,
            Err(error) if error.kind() == io::ErrorKind::TimedOut => Outcome::Stale,
            Err(_) => Outcome::Failed,
        }
    }
}

impl Contents {
    pub(crate) fn count(self, outcome: Outcome, tally: &mut Tally<Counter>) {
        match (self, outcome) {
            (Self::Frames(frames), Outcome::Sent) => tally.add(Counter::PacketsOut, frames),
            (Self::Frames(frames), Outcome::Stale) => tally.add(Counter::DropStaleAtWire, frames),
            (Self::Frames(frames), Outcome::Failed) => tally.add(Counter::DropSendFailed, frames),
            (Self::Datagrams { bytes, .. }, Outcome::Sent) => {
                bytes.into_iter().for_each(|(purpose, bytes)| tally.add(purpose, bytes));
            }
            (Self::Datagrams { count, .. }, _) => self.count_unsent(count, tally),
        }
    }

    /// For so many of its datagrams. Unless that is all, each is taken to have had an equal share of the packets.
    pub(crate) fn count_unsent(self, unsent: usize, tally: &mut Tally<Counter>) {
        if let Self::Datagrams { count, packets, .. } = self {
            tally.add(Counter::MessagesUnsent, unsent);
            tally.add(Counter::DropUnsentToPeer, (packets * unsent.min(count)).div_ceil(count));
        }
    }

    pub(crate) fn datagrams(self) -> usize {
        if let Self::Datagrams { count, .. } = self { count } else { 0 }
    }

    fn frames(self) -> usize {
        if let Self::Frames(frames) = self { frames } else { 0 }
    }
}

/// The way out by a socket, or by several with different source ports. Trains leave in the order that they are given to it, whichever thread sends them.
pub struct SendQueue {
    sockets: Vec<Socket>,
    /// Only if the worker has an I/O thread.
    rings: Option<Rings>,
    is_offloaded: bool,
}

struct Rings {
    unsent: Producer<(Departure, Vec<u8>)>,
    done: Consumer<(Contents, Outcome, Vec<u8>)>,
    in_flight: usize,
    frames_in_flight: usize,
    /// How many trains the worker's current round has left to the I/O thread.
    in_round: usize,
    /// Buffers that have come back.
    spare: Vec<Vec<u8>>,
}

/// The I/O thread's end of a [`SendQueue`].
pub struct Drain {
    sockets: Vec<Socket>,
    unsent: Consumer<(Departure, Vec<u8>)>,
    done: Producer<(Contents, Outcome, Vec<u8>)>,
}

impl SendQueue {
    pub(crate) fn new(sockets: Vec<Socket>) -> Self {
        Self { sockets, rings: None, is_offloaded: false }
    }

    /// The first of its sockets.
    pub(crate) fn socket(&self) -> &Socket {
        &self.sockets[0]
    }

    /// Makes the end for an I/O thread. Nothing is left to that until [`offload`](Self::offload).
    pub fn drain(&mut self) -> io::Result<Drain> {
        let ((to_thread, unsent), (to_worker, done)) =
            (RingBuffer::new(IN_FLIGHT), RingBuffer::new(IN_FLIGHT));
        self.rings = Some(Rings {
            unsent: to_thread,
            done,
            in_flight: 0,
            frames_in_flight: 0,
            in_round: 0,
            spare: Vec::new(),
        });
        Ok(Drain {
            sockets: self.sockets.iter().map(Socket::try_clone).collect::<Result<_, _>>()?,
            unsent,
            done: to_worker,
        })
    }

    /// How many frames for routers are with the I/O thread, and so not counted yet.
    pub(crate) fn frames_in_flight(&self) -> usize {
        self.rings.as_ref().map_or(0, |rings| rings.frames_in_flight)
    }

    /// Leaves sends to the I/O thread, which must stay awake until [`take_back`](Self::take_back) has returned.
    pub fn offload(&mut self) {
        self.is_offloaded = true;
    }

    /// Waits until the I/O thread has sent all that it was left.
    pub fn take_back(&mut self, tally: &mut Tally<Counter>) {
        self.is_offloaded = false;
        self.rings.iter_mut().for_each(|rings| rings.collect_until(0, tally));
    }

    /// Waits until the I/O thread has sent the trains of every round but the one that has just ended.
    ///
    /// A worker that makes its own sends has longer rounds when they are slow, and so fewer and longer trains. Without this wait
    /// it would lose that, and could bury the I/O thread in trains of a frame or two.
    pub fn end_round(&mut self, tally: &mut Tally<Counter>) {
        if let Some(rings) = &mut self.rings {
            let in_round = std::mem::take(&mut rings.in_round);
            rings.collect_until(in_round, tally);
        }
    }

    /// Takes the train out of `bytes`. What became of it is counted now, or at a later call.
    pub fn send(&mut self, departure: Departure, bytes: &mut Vec<u8>, tally: &mut Tally<Counter>) {
        match &mut self.rings {
            Some(rings) if self.is_offloaded => {
                rings.collect_until(IN_FLIGHT - 1, tally);
                let bytes = std::mem::replace(bytes, rings.spare.pop().unwrap_or_default());
                assert!(
                    rings.unsent.push((departure, bytes)).is_ok(),
                    "the ring has room for all that are in flight"
                );
                rings.in_flight += 1;
                rings.frames_in_flight += departure.contents.frames();
                rings.in_round += 1;
                tally.count(Counter::SendsOffloaded);
            }
            _ => departure.contents.count(departure.send(&self.sockets, bytes), tally),
        }
        bytes.clear();
    }
}

impl Rings {
    /// Counts the trains that are done, and waits until at most `in_flight` are not.
    fn collect_until(&mut self, in_flight: usize, tally: &mut Tally<Counter>) {
        loop {
            match self.done.pop() {
                Ok((contents, outcome, bytes)) => {
                    contents.count(outcome, tally);
                    self.spare.push(bytes);
                    self.in_flight -= 1;
                    self.frames_in_flight -= contents.frames();
                }
                Err(_) if self.in_flight <= in_flight => return,
                Err(_) => std::thread::yield_now(),
            }
        }
    }
}

impl Drain {
    /// Sends the trains that are waiting now, from each drain in turn.
    pub fn send_waiting(drains: &mut [Self]) {
        let Some((first, later)) = drains.split_first_mut() else { return };
        first.send_own(later);
        Self::send_waiting(later);
    }

    fn send_own(&mut self, later: &mut [Self]) {
        for _ in 0..self.unsent.slots() {
            let Ok((departure, bytes)) = self.unsent.pop() else { return };
            if departure.follows_frames {
                Self::send_waiting(later);
            }
            let outcome = departure.send(&self.sockets, &bytes);
            assert!(
                self.done.push((departure.contents, outcome, bytes)).is_ok(),
                "no more are done than were in flight"
            );
        }
    }
}
