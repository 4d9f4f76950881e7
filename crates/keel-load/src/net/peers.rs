//! How a part that is beside one node learns which other nodes it can route to.
//!
//! It plays the router at the top of its node's rack. It has BFD with that node alone, and tells the other parts in a
//! *hello* whether that session is up: at a fixed interval, and at once when it changes. So a failed node is withdrawn by
//! its own router, and a destroyed machine when its hellos have been missed. Nobody is told of a fault in any other way.

use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keel_io::{Inbox, Socket};

use super::probes::Prober;
use super::{Machines, Shared};

pub(super) const PORT: u16 = 7398;

/// A datagram is one of these kinds, a byte of flags, and a number that counts those of its kind.
const HELLO: u8 = 0;
const PROBE: u8 = 1;
const ECHO: u8 = 2;
const MESSAGE_BYTES: usize = 10;
/// A probe and its echo are padded to about the size of a batch of the log.
const PROBE_BYTES: usize = 1200;

/// The sender's node is a next hop.
const NODE_IS_UP: u8 = 1;
/// The sender hears the receiver's hellos, so the path works both ways.
const HEARS_YOU: u8 = 2;

struct Peer {
    address: SocketAddrV4,
    /// Of its last hello, until that is too old.
    heard_at: Option<Duration>,
    number: u64,
    flags: u8,
}

pub(super) struct Peers {
    here: usize,
    socket: Socket,
    /// By part. This part's own is never heard from.
    peers: Vec<Peer>,
    interval: Duration,
    detection_time: Duration,
    hello_at: Duration,
    hellos: u64,
    node_was_up: bool,
    prober: Prober,
    shared: Arc<Shared>,
}

impl Peers {
    pub fn new(machines: &Machines, here: usize, socket: Socket, shared: Arc<Shared>) -> Self {
        let peer = |&address| Peer {
            address: SocketAddrV4::new(address, PORT),
            heard_at: None,
            number: 0,
            flags: 0,
        };
        let (interval, multiplier) = machines.hellos;
        Self {
            here,
            socket,
            peers: machines.addresses.iter().map(peer).collect(),
            interval,
            detection_time: interval * multiplier.into(),
            hello_at: Duration::ZERO,
            hellos: 0,
            node_was_up: false,
            prober: Prober::new(here, machines.addresses.len()),
            shared,
        }
    }

    /// The other machines' nodes that are next hops.
    pub fn nodes_up(&self) -> impl Iterator<Item = usize> {
        let is_up = |peer: &Peer| peer.heard_at.is_some() && peer.flags == NODE_IS_UP | HEARS_YOU;
        (0..self.peers.len()).filter(move |&part| is_up(&self.peers[part]))
    }

    /// When [`run`](Self::run) next has something to send.
    pub fn deadline(&self) -> Duration {
        self.hello_at.min(self.prober.deadline())
    }

    /// Restarts the detection timers if this thread did not run for a long `gap`. The silence was then its own.
    pub fn excuse_stall(&mut self, now: Duration, gap: Duration) {
        if gap > self.detection_time / 2 {
            self.peers.iter_mut().filter_map(|peer| peer.heard_at.as_mut()).for_each(|at| *at = now);
        }
    }

    /// Takes in what has come, and sends what is due.
    pub fn run(&mut self, now: Duration, node_is_up: bool, inbox: &mut Inbox) {
        let mut more = true;
        while more {
            more = self.socket.receive(inbox);
            for train in inbox.trains() {
                train.datagrams.for_each(|datagram| _ = self.handle(now, train.from, datagram));
            }
        }
        for peer in &mut self.peers {
            if peer.heard_at.take_if(|heard_at| *heard_at + self.detection_time <= now).is_some() {
                // Those may have been the last hellos of an earlier run, and the next part there counts from the start.
                peer.number = 0;
                self.shared.hello_timeouts.fetch_add(1, Relaxed);
            }
        }
        if std::mem::replace(&mut self.node_was_up, node_is_up) != node_is_up || now >= self.hello_at {
            (self.hello_at, self.hellos) = (now + self.interval, self.hellos + 1);
            for (_, peer) in self.peers.iter().enumerate().filter(|&(part, _)| part != self.here) {
                let flags = u8::from(node_is_up) * NODE_IS_UP + u8::from(peer.heard_at.is_some()) * HEARS_YOU;
                self.send(peer, HELLO, flags, self.hellos);
            }
        }
        if let Some((part, number)) = self.prober.poll(now, &mut self.shared.paths()) {
            self.send(&self.peers[part], PROBE, 0, number);
        }
    }

    fn handle(&mut self, now: Duration, from: SocketAddrV4, datagram: &[u8]) -> Option<()> {
        let part = self.peers.iter().position(|peer| peer.address == from)?;
        let &[kind, flags, number @ ..] = datagram.first_chunk::<MESSAGE_BYTES>()?;
        let (number, peer) = (u64::from_le_bytes(number), &mut self.peers[part]);
        match kind {
            HELLO if number > peer.number => {
                (peer.heard_at, peer.number, peer.flags) = (Some(now), number, flags)
            }
            PROBE => self.send(&self.peers[part], ECHO, 0, number),
            ECHO => self.prober.handle_echo(keel_io::uptime(), number, &mut self.shared.paths()),
            _ => {}
        }
        Some(())
    }

    fn send(&self, to: &Peer, kind: u8, flags: u8, number: u64) {
        let mut datagram = [0; PROBE_BYTES];
        datagram[..2].copy_from_slice(&[kind, flags]);
        datagram[2..MESSAGE_BYTES].copy_from_slice(&number.to_le_bytes());
        let len = if kind == HELLO { MESSAGE_BYTES } else { PROBE_BYTES };
        // A hello is repeated, and a probe that cannot be sent counts as lost.
        let _ = self.socket.send(to.address, &datagram[..len], len);
    }
}

impl AsFd for Peers {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
