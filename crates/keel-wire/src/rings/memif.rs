//! A memif interface as rings, which outlive its server's restarts.
//!
//! Each interface has a thread that waits for the server to go, connects again, and hands each queue its part of the new
//! connection. Meanwhile the interface is like one with its cable pulled.

use std::io::ErrorKind;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use keel_io::{Bell, wait_readable};
use keel_memif::client::{self, Connection, Receiver, Sender};
use keel_memif::{BrokenRing, Control, Error};
use keel_memory::{Buffer, Cache, Pool};
use keel_state::Time;
use rtrb::{Consumer, Producer, RingBuffer};
use tracing::{info, warn};

use super::deadlines::Deadlines;
use super::{Queues, RxQueue, TxQueue};
use crate::bind::group::Slots;
use crate::settings::Memif;

/// A node that starts waits this long for its server.
const PATIENCE: Duration = Duration::from_secs(5);
const TRY_AGAIN: Duration = Duration::from_millis(100);

/// Attaches to the interface `id`, with a queue for each of the `bells`. Frames on a queue ring its bell.
pub(crate) fn attach(
    memif: &Memif,
    id: u32,
    slots: Slots,
    pool: &'static Pool,
    bells: Vec<Arc<Bell>>,
) -> Result<Queues> {
    let settings = client::Settings {
        id,
        queues: bells.len() as u16,
        receive_slots: slots.least as u16,
        send_slots: slots.least as u16,
        wanted_slots: slots.of_workers as u16,
        is_verified: memif.checksum_offload,
        ..Default::default()
    };
    let mut connector = Connector {
        socket: memif.socket.clone(),
        settings,
        pool,
        bells,
        handovers: Vec::new(),
        is_broken: Arc::default(),
    };
    let Connection { control, receivers, senders } = connector.connect_patiently()?;
    let mut all = Queues::new();
    for (receiver, sender) in receivers.into_iter().zip(senders) {
        let ((to_receiver, receiver), (to_sender, sender)) =
            (connector.share(receiver), connector.share(sender));
        connector.handovers.push((to_receiver, to_sender));
        all.push((
            Box::new(MemifRx { half: receiver }),
            Box::new(MemifTx { half: sender, deadlines: Deadlines::default() }),
        ));
    }
    let thread = std::thread::Builder::new().name(format!("memif-{id}"));
    thread.spawn(move || connector.run(control)).context("cannot start a thread")?;
    Ok(all)
}

struct Connector {
    socket: PathBuf,
    settings: client::Settings,
    pool: &'static Pool,
    bells: Vec<Arc<Bell>>,
    handovers: Vec<(Producer<Receiver>, Producer<Sender>)>,
    is_broken: Arc<AtomicBool>,
}

impl Connector {
    fn connect(&self) -> Result<Connection, Error> {
        let interrupts: Vec<_> = self.bells.iter().map(AsFd::as_fd).collect();
        client::connect_with(&self.socket, &self.settings, self.pool, &interrupts)
    }

    /// The server may be starting, or may not have noticed yet that this node's last run has ended.
    fn connect_patiently(&self) -> Result<Connection> {
        let (start, client::Settings { id, queues, .. }) = (Instant::now(), &self.settings);
        loop {
            let (remedy, may_pass, error) = match self.connect() {
                Ok(connection) => return Ok(connection),
                Err(Error::Io(error)) => {
                    let remedy = "`wire.memif.socket` must name the socket of a running server that this user may write to";
                    (remedy.to_owned(), error.kind() != ErrorKind::PermissionDenied, error.into())
                }
                Err(error) => {
                    let remedy = format!(
                        "the server needs an interface with that id, and {queues} queues each way: one for each worker, and one more"
                    );
                    (remedy, !matches!(error, Error::Settings(_)), error)
                }
            };
            if !may_pass || start.elapsed() > PATIENCE {
                anyhow::bail!("cannot attach to memif {id} at {} ({error}); {remedy}", self.socket.display());
            }
            std::thread::sleep(TRY_AGAIN);
        }
    }

    fn share<T>(&self, current: T) -> (Producer<T>, Half<T>) {
        let (handover, next) = RingBuffer::new(1);
        (handover, Half { current, next, pool: self.pool, is_broken: self.is_broken.clone() })
    }

    /// Returns once no queue is in use.
    fn run(mut self, control: Control) {
        let (id, mut control) = (self.settings.id, Some(control));
        while self
            .handovers
            .iter()
            .any(|(receiver, sender)| !receiver.is_abandoned() || !sender.is_abandoned())
        {
            if let Some(connected) = &control {
                let is_closed = wait_readable([connected.as_fd()], PATIENCE / 5) == [true];
                if is_closed || self.is_broken.load(Ordering::Relaxed) {
                    let fault = if is_closed { "has gone" } else { "has written nonsense to a ring" };
                    warn!("the server of memif {id} {fault}; this node keeps trying to connect again");
                    control = None;
                }
            } else {
                std::thread::sleep(TRY_AGAIN);
                control = self.reconnect();
            }
        }
    }

    /// It waits for a thread that has not yet taken its part of the last connection.
    fn reconnect(&mut self) -> Option<Control> {
        if self.handovers.iter().any(|(receiver, sender)| receiver.is_full() || sender.is_full()) {
            return None;
        }
        let Connection { control, receivers, senders } = self.connect().ok()?;
        for ((to_receiver, to_sender), (receiver, sender)) in
            self.handovers.iter_mut().zip(receivers.into_iter().zip(senders))
        {
            _ = (to_receiver.push(receiver), to_sender.push(sender));
        }
        self.is_broken.store(false, Ordering::Relaxed);
        self.bells.iter().for_each(|bell| bell.ring());
        info!("memif {} is connected again", self.settings.id);
        Some(control)
    }
}

/// One direction of a queue, in the latest connection that it has seen.
struct Half<T> {
    current: T,
    next: Consumer<T>,
    pool: &'static Pool,
    is_broken: Arc<AtomicBool>,
}

impl<T> Half<T> {
    /// Returns whether there is a new connection. The old ring's buffers go back to the pool.
    fn renew(&mut self) -> bool {
        self.next.pop().map(|next| self.current = next).is_ok()
    }

    /// A broken ring moves no frames, and has the interface connected again.
    fn try_to(&mut self, work: impl FnOnce(&mut T) -> Result<usize, BrokenRing>) -> usize {
        work(&mut self.current).unwrap_or_else(|BrokenRing| {
            self.is_broken.fetch_or(self.next.is_empty(), Ordering::Relaxed);
            0
        })
    }
}

struct MemifRx {
    half: Half<Receiver>,
}

impl RxQueue for MemifRx {
    fn pool(&self) -> &'static Pool {
        self.half.pool
    }

    fn slots(&self) -> usize {
        self.half.current.slots()
    }

    fn receive(&mut self, cache: &mut Cache, into: &mut Vec<Buffer>, most: usize) -> usize {
        self.half.renew();
        self.half.try_to(|receiver| {
            let waiting = receiver.waiting()?;
            receiver.receive(cache, into, most.min(waiting)).map(|_| waiting)
        })
    }

    fn set_interrupts(&mut self, are_wanted: bool) -> bool {
        let interrupt = self.half.current.interrupt();
        if are_wanted {
            interrupt.arm()
        } else {
            interrupt.disarm()
        }
        are_wanted && self.half.try_to(|receiver| receiver.waiting()) > 0
    }
}

struct MemifTx {
    half: Half<Sender>,
    deadlines: Deadlines,
}

impl MemifTx {
    fn renew(&mut self) {
        if self.half.renew() {
            self.deadlines = Deadlines::default();
        }
    }
}

impl TxQueue for MemifTx {
    fn pool(&self) -> &'static Pool {
        self.half.pool
    }

    fn transmit(&mut self, cache: &mut Cache, burst: &mut Vec<Buffer>, stale_at: Time) -> usize {
        self.renew();
        let sent = self.half.try_to(|sender| sender.send(cache, burst));
        burst.drain(..).for_each(|frame| cache.free(frame));
        self.deadlines.add(sent, stale_at, self.half.current.in_flight());
        sent
    }

    /// A server that was paused would otherwise send them when it resumes, however late.
    fn expire(&mut self, cache: &mut Cache) -> usize {
        self.renew();
        let mut spoiled = 0;
        while let Some((frames, later)) = self.deadlines.take_stale() {
            self.half.try_to(|sender| sender.reclaim(cache));
            let unread = self.half.current.in_flight().saturating_sub(later);
            self.half.current.spoil_oldest(unread);
            spoiled += unread.min(frames);
        }
        spoiled
    }
}
