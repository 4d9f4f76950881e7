//! AF_XDP sockets as rings, which outlive their interface.

use std::io;
use std::sync::{Arc, Mutex};

use keel_io::xdp::{Receiver, Sender};
use keel_io::{DropCounter, Watch};
use keel_memory::{Buffer, Cache, Pool};
use keel_state::Time;

use super::deadlines::Deadlines;
use super::{RxQueue, TxQueue};

/// One queue of an interface. While it has no socket, it is like one with its cable pulled.
///
/// One worker uses it, and never waits for the lock. Another thread takes that only to change the socket.
#[derive(Clone)]
pub(crate) struct Queue {
    socket: Arc<Mutex<Option<Socket>>>,
    pool: &'static Pool,
    /// What that worker waits on.
    watch: Arc<Watch>,
    drops: DropCounter,
}

struct Socket {
    receiver: Receiver,
    sender: Sender,
    deadlines: Deadlines,
}

impl From<(Receiver, Sender)> for Socket {
    fn from((receiver, sender): (Receiver, Sender)) -> Self {
        Self { receiver, sender, deadlines: Deadlines::default() }
    }
}

impl Queue {
    pub fn new(socket: (Receiver, Sender), watch: Arc<Watch>) -> io::Result<Self> {
        let (pool, drops) = (socket.0.pool(), socket.0.drop_counter()?);
        watch.add(&socket.0)?;
        Ok(Self { socket: Arc::new(Mutex::new(Some(socket.into()))), pool, watch, drops })
    }

    /// The new socket must have the same pool. The old one's buffers go back to that, so its interface must have gone.
    pub fn replace(&self, new: Option<(Receiver, Sender)>) -> io::Result<()> {
        if let Some((receiver, _)) = &new {
            self.drops.follow(receiver)?;
            self.watch.add(receiver)?;
        }
        let new = new.map(Socket::from);
        let old = std::mem::replace(&mut *self.socket.lock().expect("no thread survives a panic"), new);
        old.inspect(|socket| self.watch.remove(&socket.receiver));
        Ok(())
    }

    #[inline(always)]
    fn with_socket(&self, work: impl FnOnce(&mut Socket) -> usize) -> Option<usize> {
        self.socket.try_lock().ok()?.as_mut().map(work)
    }
}

impl RxQueue for Queue {
    fn pool(&self) -> &'static Pool {
        self.pool
    }

    fn slots(&self) -> usize {
        Receiver::SLOTS
    }

    fn receive(&mut self, cache: &mut Cache, into: &mut Vec<Buffer>, most: usize) -> usize {
        self.with_socket(|socket| socket.receiver.receive(cache, into, most)).unwrap_or(0)
    }

    fn drop_counter(&self) -> io::Result<Option<DropCounter>> {
        Ok(Some(self.drops.clone()))
    }
}

impl TxQueue for Queue {
    fn pool(&self) -> &'static Pool {
        self.pool
    }

    fn transmit(&mut self, cache: &mut Cache, burst: &mut Vec<Buffer>, stale_at: Time) -> usize {
        let send = |Socket { sender, deadlines, .. }: &mut Socket| {
            let sent = sender.send(cache, burst);
            deadlines.add(sent, stale_at, sender.in_flight());
            sent
        };
        self.with_socket(send).unwrap_or_else(|| {
            burst.drain(..).for_each(|frame| cache.free(frame));
            0
        })
    }

    /// With zero copy, a card whose link is down would otherwise send them when that returns, however late.
    fn expire(&mut self, cache: &mut Cache) -> usize {
        let expire = |Socket { sender, deadlines, .. }: &mut Socket| {
            let stale = std::iter::from_fn(|| deadlines.take_stale());
            stale.map(|(frames, later)| sender.spoil_all_but(cache, later).min(frames)).sum()
        };
        self.with_socket(expire).unwrap_or(0)
    }
}
