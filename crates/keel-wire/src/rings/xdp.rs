//! AF_XDP sockets as rings, which outlive their interface.

use std::io;
use std::sync::{Arc, Mutex};

use keel_io::xdp::{Receiver, Sender};
use keel_io::{DropCounter, Watch};
use keel_memory::{Buffer, Cache, Pool};
use keel_state::Time;

use super::{RxQueue, TxQueue};

/// One queue of an interface. While it has no socket, it is like one with its cable pulled.
///
/// One worker uses it, and never waits for the lock. Another thread takes that only to change the socket.
#[derive(Clone)]
pub(crate) struct Queue {
    socket: Arc<Mutex<Option<(Receiver, Sender)>>>,
    pool: &'static Pool,
    /// What that worker waits on.
    watch: Arc<Watch>,
    drops: DropCounter,
}

impl Queue {
    pub fn new(socket: (Receiver, Sender), watch: Arc<Watch>) -> io::Result<Self> {
        let (pool, drops) = (socket.0.pool(), socket.0.drop_counter()?);
        watch.add(&socket.0)?;
        Ok(Self { socket: Arc::new(Mutex::new(Some(socket))), pool, watch, drops })
    }

    /// The new socket must have the same pool. The old one's buffers go back to that, so its interface must have gone.
    pub fn replace(&self, new: Option<(Receiver, Sender)>) -> io::Result<()> {
        if let Some((receiver, _)) = &new {
            self.drops.follow(receiver)?;
            self.watch.add(receiver)?;
        }
        let old = std::mem::replace(&mut *self.socket.lock().expect("no thread survives a panic"), new);
        old.inspect(|(receiver, _)| self.watch.remove(receiver));
        Ok(())
    }

    #[inline(always)]
    fn with_socket(&self, work: impl FnOnce(&mut (Receiver, Sender)) -> usize) -> Option<usize> {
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
        self.with_socket(|(receiver, _)| receiver.receive(cache, into, most)).unwrap_or(0)
    }

    fn drop_counter(&self) -> io::Result<Option<DropCounter>> {
        Ok(Some(self.drops.clone()))
    }
}

impl TxQueue for Queue {
    fn pool(&self) -> &'static Pool {
        self.pool
    }

    fn transmit(&mut self, cache: &mut Cache, burst: &mut Vec<Buffer>, _: Time) -> usize {
        self.with_socket(|(_, sender)| sender.send(cache, burst)).unwrap_or_else(|| {
            burst.drain(..).for_each(|frame| cache.free(frame));
            0
        })
    }
}
