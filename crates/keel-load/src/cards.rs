//! The lab's stand-in for a node's network cards: the server's end of memif interfaces.
//!
//! Like a card, each one copies frames into the node's buffers, chooses the queue by the frame's headers, and drops what
//! finds no room. It outlives the node's process, whose successor connects to it again. The node has a queue for each
//! worker, and if it is Keel a last one for its control thread.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_io::wait_readable;
use keel_memif::Control;
use keel_memif::server::{Incoming, Listener, Receiver, Sender};
use keel_packet::ethernet;
use keel_packet::rss::Rss;
use nix::poll::{PollFd, PollFlags, ppoll};

use crate::headers::{self, pick};
use crate::rss::Hasher;

/// The number by which the control thread's queue goes here, however many workers there are.
pub const CONTROL: usize = 127;
/// The longest that a thread sleeps, and so takes to notice a new connection or the end of a run.
const LONGEST_SLEEP: Duration = Duration::from_millis(20);
/// How long a dead node's memory is kept after its successor has connected. Freeing it takes tens of milliseconds, which
/// must not fall to a thread that carries packets.
const LINGER: Duration = Duration::from_secs(1);
/// Between looks at the key and the table that a node has written.
const LOOK_FOR_RSS: Duration = Duration::from_millis(50);
/// A ring is held for microseconds, and going to sleep on its lock would cost more.
const SPINS: usize = 2000;

/// Which queue a frame goes to. ARP always goes to the control thread's, if there is one.
#[derive(Clone, Copy, Debug)]
pub enum Steering {
    /// Towards routers. What is sent to the node's own address is for the control thread, and so is IPv6 with a hop limit
    /// of 255. The rest is hashed.
    ByFlow(Ipv4Addr),
    /// Towards other nodes. This UDP port is the control thread's, and the workers' follow it.
    ByPort(u16),
    /// For a middlebox with no control thread. All is hashed, and the first queue stands in for [`CONTROL`].
    Plain,
}

/// Alone in its cache line, since different threads use different queues.
#[derive(Default)]
#[repr(align(128))]
struct Slot(Mutex<Option<Sender>>);

/// One interface of one node.
pub struct Card {
    steering: Steering,
    workers: AtomicUsize,
    /// By queue.
    senders: Box<[Slot]>,
    /// Counts connections. It changes only under the lock of `latest`.
    generation: AtomicU64,
    latest: Mutex<Latest>,
    missed: AtomicU64,
    /// Without one, the card hashes each flow in a way of its own.
    hasher: Mutex<Option<Arc<Hasher>>>,
    /// Counts its changes.
    hashers: AtomicU64,
}

#[derive(Default)]
struct Latest {
    _control: Option<Control>,
    /// With their queues' numbers. They wait here until a [`Reader`] takes them.
    receivers: Vec<(usize, Receiver)>,
}

/// Makes a node's cards, one for each memif id from 0 up, and listens for the node until they are dropped.
pub fn listen(socket: &Path, steerings: &[Steering]) -> Result<Vec<Arc<Card>>> {
    let listener =
        Listener::bind(socket).with_context(|| format!("cannot listen at {}", socket.display()))?;
    let cards: Vec<_> = steerings.iter().map(|&steering| Arc::new(Card::new(steering))).collect();
    let weak: Vec<_> = cards.iter().map(Arc::downgrade).collect();
    std::thread::Builder::new().name("cards".into()).spawn(move || {
        while weak.iter().any(|card| card.strong_count() > 0) {
            if wait_readable([listener.as_fd()], 10 * LONGEST_SLEEP) == [true]
                && let Ok(incoming) = listener.accept()
            {
                // On a thread of its own, since the node may be paused half way.
                let weak = weak.clone();
                std::thread::spawn(move || {
                    connect(incoming, &weak).map_err(|error| eprintln!("a node did not connect: {error:#}"))
                });
            }
        }
    })?;
    Ok(cards)
}

/// Gives a node's inside and outside cards what it writes to its `wire.rss_file`, until they are dropped.
pub fn follow_rss(file: PathBuf, cards: &[Arc<Card>; 2]) -> std::io::Result<()> {
    let (cards, mut last) = (cards.each_ref().map(Arc::downgrade), String::new());
    let follow = move || {
        while let [Some(inside), Some(outside)] = cards.each_ref().map(|card| card.upgrade()) {
            let text = std::fs::read_to_string(&file).unwrap_or_default();
            if text != last {
                let mut sides: BTreeMap<String, Rss> = toml::from_str(&text).unwrap_or_default();
                for (name, card) in [("inside", &inside), ("outside", &outside)] {
                    card.set_hasher(sides.remove(name).and_then(Hasher::new));
                }
                last = text;
            }
            drop((inside, outside));
            std::thread::sleep(LOOK_FOR_RSS);
        }
    };
    std::thread::Builder::new().name("rss".into()).spawn(follow).map(drop)
}

fn connect(incoming: Incoming, cards: &[Weak<Card>]) -> Result<()> {
    let find = |id: u32| cards.get(id as usize).and_then(Weak::upgrade);
    let link = incoming.handshake(|id, _| find(id).map(drop).ok_or(format!("the lab has no memif {id}")))?;
    let (card, queues) = (find(link.id).context("the run is over")?, link.senders.len());
    let workers = queues - usize::from(card.has_control_queue());
    ensure!(
        queues == link.receivers.len() && (1..=CONTROL).contains(&workers),
        "it must have a queue each way for each worker, and Keel one more"
    );
    let numbers = || (0..workers).chain([CONTROL]);
    let mut latest = lock(&card.latest);
    *latest = Latest { _control: Some(link.control), receivers: numbers().zip(link.receivers).collect() };
    card.workers.store(workers, Relaxed);
    card.generation.fetch_add(1, Relaxed);
    let mut old: Vec<_> = card.senders.iter().map(|slot| lock(&slot.0).take()).collect();
    old.extend(numbers().zip(link.senders).map(|(queue, new)| lock(&card.senders[queue].0).replace(new)));
    drop(latest);
    drop(card);
    std::thread::sleep(LINGER);
    Ok(())
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

impl Card {
    fn new(steering: Steering) -> Self {
        Self {
            steering,
            workers: AtomicUsize::new(1),
            senders: (0..=CONTROL).map(|_| Slot::default()).collect(),
            generation: AtomicU64::new(0),
            latest: Mutex::default(),
            missed: AtomicU64::new(0),
            hasher: Mutex::default(),
            hashers: AtomicU64::new(0),
        }
    }

    fn set_hasher(&self, hasher: Option<Hasher>) {
        *lock(&self.hasher) = hasher.map(Arc::new);
        self.hashers.fetch_add(1, Relaxed);
    }

    /// Brings a thread's copy of its hasher, and of the count of changes, up to date.
    #[inline]
    pub(crate) fn refresh(&self, (seen, hasher): &mut (u64, Option<Arc<Hasher>>)) {
        if std::mem::replace(seen, self.hashers.load(Relaxed)) != *seen {
            hasher.clone_from(&lock(&self.hasher));
        }
    }

    fn has_control_queue(&self) -> bool {
        !matches!(self.steering, Steering::Plain)
    }

    /// How many queues the node has for packets, as of its latest connection.
    pub fn workers(&self) -> usize {
        self.workers.load(Relaxed)
    }

    /// Gives the node one frame, on the queue where it belongs.
    pub fn deliver(&self, frame: &[u8]) {
        self.send(self.queue_for(self.steering, frame), [frame]);
    }

    /// Gives the node frames on one queue. Those that find no buffer are lost.
    #[inline]
    pub fn send<'a>(&self, queue: usize, frames: impl IntoIterator<Item = &'a [u8]>) {
        let queue = if queue == CONTROL && !self.has_control_queue() { 0 } else { queue };
        let slot = &self.senders[queue].0;
        let soon = (0..SPINS).find_map(|_| slot.try_lock().inspect_err(|_| std::hint::spin_loop()).ok());
        if let Some(sender) = &mut *soon.unwrap_or_else(|| lock(slot)) {
            let missed = frames.into_iter().filter(|frame| sender.push(frame).is_err()).count();
            sender.flush();
            if missed > 0 {
                self.missed.fetch_add(missed as u64, Relaxed);
            }
        }
    }

    /// How many frames have found no buffer, because the node was behind, paused or dead.
    pub fn missed(&self) -> u64 {
        self.missed.load(Relaxed)
    }

    /// The queue on which an untagged frame belongs, by this rule.
    pub fn queue_for(&self, steering: Steering, frame: &[u8]) -> usize {
        let workers = self.workers();
        if ethernet::parse(frame).is_some_and(|frame| frame.ether_type == ethernet::ARP) {
            return CONTROL;
        }
        match steering {
            Steering::ByFlow(own) if headers::destination(frame) == Some(own) => CONTROL,
            Steering::ByFlow(_) if headers::is_ipv6_for_link(frame) => CONTROL,
            Steering::ByFlow(_) | Steering::Plain => {
                match lock(&self.hasher).as_ref().zip(headers::ends(frame)) {
                    Some((hasher, ends)) => hasher.queue_for(ends, workers),
                    None => pick(headers::hash_of_frame(frame) >> 32, workers),
                }
            }
            Steering::ByPort(first) => match headers::udp_port(frame).and_then(|it| it.checked_sub(first)) {
                Some(0) => CONTROL,
                Some(after) if usize::from(after) <= workers => usize::from(after) - 1,
                _ => 0,
            },
        }
    }
}

/// Which of the queues of some cards a [`Reader`] takes. Each queue must have just one reader.
#[derive(Clone, Copy, Debug)]
pub enum Queues {
    /// The control threads'.
    Control,
    /// An even share of the workers'.
    Workers {
        /// Which share, from 0. Those from `shares` up are empty.
        share: usize,
        /// How many there are.
        shares: usize,
    },
}

/// One thread's part of what the nodes send on some cards.
pub struct Reader {
    queues: Queues,
    /// Each with the generation that was last seen.
    cards: Vec<(Arc<Card>, u64)>,
    /// Each with its card's place in `cards`.
    receivers: Vec<(usize, Receiver)>,
}

impl Reader {
    /// It follows the cards from one connection to the next.
    pub fn new(cards: impl IntoIterator<Item = Arc<Card>>, queues: Queues) -> Self {
        Self { queues, cards: cards.into_iter().map(|card| (card, 0)).collect(), receivers: Vec::new() }
    }

    /// The rings that are its own now, each with the place of its card among those that it was given.
    #[inline]
    pub fn receivers(&mut self) -> &mut [(usize, Receiver)] {
        for at in 0..self.cards.len() {
            if self.cards[at].0.generation.load(Relaxed) != self.cards[at].1 {
                self.follow(at);
            }
        }
        &mut self.receivers
    }

    #[cold]
    fn follow(&mut self, at: usize) {
        let (card, seen) = &mut self.cards[at];
        let mut latest = lock(&card.latest);
        *seen = card.generation.load(Relaxed);
        let is_ours = |queue: usize| match self.queues {
            Queues::Control => queue == CONTROL,
            Queues::Workers { share, shares } => {
                queue != CONTROL && (at * card.workers() + queue) % shares == share
            }
        };
        self.receivers.retain(|(card, _)| *card != at);
        let ours = latest.receivers.extract_if(.., |(queue, _)| is_ours(*queue));
        self.receivers.extend(ours.map(|(_, receiver)| (at, receiver)));
    }

    /// Sleeps until a frame comes or `other` is readable, for `timeout` at most.
    pub fn sleep(&mut self, other: Option<BorrowedFd<'_>>, timeout: Duration) {
        let interrupts = || self.receivers.iter().map(|(_, receiver)| receiver.interrupt());
        interrupts().for_each(|interrupt| interrupt.arm());
        if self.receivers.iter().all(|(_, receiver)| receiver.waiting().unwrap_or(0) == 0) {
            let sources = interrupts().map(|interrupt| interrupt.fd()).chain(other);
            let mut polled: Vec<_> = sources.map(|source| PollFd::new(source, PollFlags::POLLIN)).collect();
            // An interrupted wait is only a shorter one.
            let _ = ppoll(&mut polled, Some(timeout.min(LONGEST_SLEEP).into()), None);
            let raised = interrupts().zip(&polled).filter(|(_, source)| source.any() == Some(true));
            raised.for_each(|(interrupt, _)| interrupt.clear());
        }
        interrupts().for_each(|interrupt| interrupt.disarm());
    }
}
