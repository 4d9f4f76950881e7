//! A worker thread: an engine, its two sockets, and the loop that joins them.

mod siblings;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use keel_cluster::Registration;
use keel_functions::Middlebox;
use keel_io::{Inbox, wait_readable};
use keel_state::{
    Channel, Engine, Entry, Epoch, Member, NodeId, Output, Released, Report, ShardId, Tally, Time,
};
use prometheus::local::LocalHistogram;
use tracing::{error, warn};

pub(super) use self::siblings::Siblings;
use super::mailbox::Mailbox;
use super::spares::Spares;
use crate::Counter;
use crate::block_log::Reports;
use crate::config::Config;
use crate::link::Link;
use crate::process::calendar_ms;
use crate::wire::{Egress, Ingress, Inlet, LinkFrame, NextHop, Port};

/// A worker with a CPU of its own polls for this long before it sleeps. Being woken costs both ends about as much.
const POLL: Duration = Duration::from_micros(100);
/// By default such a worker also begins rounds no more often than this. Each round sends a train to each peer, and a busy peer
/// that had to read ten short trains in place of one would fall further behind.
const SHORTEST_ROUND: Duration = Duration::from_micros(50);
/// A worker whose peers' socket has not been empty for this long is overloaded, and not merely late. It is longer
/// than the stalls of a virtual machine, after which a worker catches up without dropping anything.
const OVERLOADED_AFTER: Duration = Duration::from_millis(100);
/// Reads of one socket in a round. With only one, a worker that gets many short trains would spend its time on what
/// each round costs, and get less done the more it was offered.
const READS_IN_ROUND: usize = 4;
/// Enough reads to empty a full socket, and a limit in case a flood keeps it full.
const READS_TO_EMPTY: usize = 4096;

/// When a worker last began a round.
#[derive(Default)]
pub(super) struct Progress(AtomicU64);

impl Progress {
    pub fn last(&self) -> Time {
        Time::from_nanos(self.0.load(Ordering::Relaxed))
    }

    fn note(&self, now: Time) {
        self.0.store(now.as_nanos(), Ordering::Relaxed);
    }
}

type Errand = Box<dyn FnOnce(&mut Engine<Middlebox>, Time) + Send>;

pub(super) enum Command {
    Meet(Registration),
    Adopt(ShardId, Entry),
    Stop(ShardId, Epoch),
    Abandon(ShardId, Epoch),
    Detour(Vec<(NodeId, Member)>),
    NextHops(Vec<NextHop>),
    /// Lets another thread use the engine between two rounds.
    Drive(Errand),
    /// Lets another thread look at the worker between two rounds.
    Inspect(Box<dyn FnOnce(&Worker) + Send>),
}

/// What a worker has to tell the pulse thread.
pub(super) enum News {
    Report(Report),
    /// ARP or BFD that came to the worker's socket.
    Frame(LinkFrame),
}

/// Never waits, and returns false if there is no room.
type Tell = Box<dyn Fn(News) -> bool + Send>;

/// What joins a worker to the rest of the node.
pub(super) struct Ends {
    pub link: Link,
    pub siblings: Siblings,
    pub port: Port,
    pub mail: Mailbox<Command>,
    pub tell_pulse: Tell,
    pub progress: Arc<Progress>,
    pub log: Reports,
    pub commit_latency: LocalHistogram,
}

struct Sockets {
    me: Member,
    link: Link,
    siblings: Siblings,
    egress: Egress,
    log: Reports,
    commit_latency: LocalHistogram,
}

impl Output for Sockets {
    #[inline]
    fn send(&mut self, to: Member, shard: ShardId, channel: Channel, head: &[u8], body: &[u8]) {
        match to == self.me {
            true => self.siblings.send(shard, head, body),
            false => self.link.send(to, shard, channel, head, body),
        }
    }

    #[inline]
    fn transmit(&mut self, packet: Released<'_>) {
        self.egress.transmit(&packet);
    }

    fn report(&mut self, shard: ShardId, report: &[u8]) {
        self.log.report(shard, report);
    }

    fn committed_after(&mut self, wait: Duration) {
        self.commit_latency.observe(wait.as_secs_f64());
    }

    fn differs(&mut self, shard: ShardId, slots: RangeInclusive<u32>) {
        let (first, last) = slots.into_inner();
        error!(
            "this copy of shard {shard} differs from its owner's in slots {first}-{last}; run `keel verify`"
        );
    }
}

pub(super) struct Worker {
    engine: Engine<Middlebox>,
    sockets: Sockets,
    inlet: Inlet,
    ingress: Ingress,
    inbox: Inbox,
    from_siblings: Vec<u8>,
    cpu: Option<usize>,
    shortest_round: Option<Duration>,
    /// Whether the peers' socket had more than the last read took, and when it last did not.
    behind: bool,
    caught_up_at: Time,
    mail: Mailbox<Command>,
    tell_pulse: Tell,
    /// The newest report of each shard that the pulse thread has not had yet.
    reports: BTreeMap<ShardId, Report>,
    progress: Arc<Progress>,
    hold: Duration,
    /// If input is read after this, the worker was stalled, and the input may have waited too long.
    fresh_until: Time,
    tally: Tally<Counter>,
}

impl Worker {
    pub fn new(config: &Config, me: Member, number: usize, ends: Ends, spares: Spares) -> Self {
        let Ends {
            link,
            siblings,
            port: Port { inlet, outlet },
            mail,
            tell_pulse,
            progress,
            log,
            commit_latency,
        } = ends;
        let settings = config.engine_settings(number);
        progress.note(crate::now());
        Self {
            engine: Engine::new(me, settings, Middlebox::new(config.plan.clone(), rand::random()), spares),
            sockets: Sockets {
                me,
                link,
                siblings,
                log,
                commit_latency,
                egress: Egress::new(&config.wire, outlet),
            },
            inlet,
            ingress: Ingress::new(&config.wire),
            inbox: Inbox::default(),
            from_siblings: Vec::new(),
            cpu: config.node.cpus.get(number).copied(),
            shortest_round: config.node.round_us.map(Duration::from_micros),
            behind: false,
            caught_up_at: crate::now(),
            mail,
            tell_pulse,
            reports: BTreeMap::new(),
            progress,
            hold: settings.hold,
            fresh_until: Time::default(),
            tally: Tally::default(),
        }
    }

    pub fn run(mut self) {
        let pinned = self.cpu.is_some_and(|cpu| {
            keel_io::pin(cpu)
                .inspect_err(|error| warn!("cannot pin a worker to CPU {cpu} ({error}); check `node.cpus`"))
                .is_ok()
        });
        let shortest_round =
            self.shortest_round.unwrap_or(if pinned { SHORTEST_ROUND } else { Duration::ZERO });
        let (mut began, mut busy_at) = (crate::now(), Time::default());
        loop {
            self.fresh_until = began + self.hold;
            if !pinned || began.since(busy_at) > POLL {
                self.sleep(began);
            }
            began = crate::now();
            if self.round(began) {
                while let Some(left) = shortest_round.checked_sub(crate::now().since(began)) {
                    if pinned { std::hint::spin_loop() } else { std::thread::sleep(left) }
                }
                busy_at = crate::now();
            }
        }
    }

    pub fn engine(&self) -> &Engine<Middlebox> {
        &self.engine
    }

    /// Adds its samples to the node's histogram.
    pub fn share_commit_latency(&self) {
        self.sockets.commit_latency.flush();
    }

    pub fn counters(&self) -> impl Iterator<Item = (String, u64)> {
        let Sockets { link, siblings, egress, .. } = &self.sockets;
        let at_sockets = [&self.tally, link.tally(), &siblings.tally, self.ingress.tally(), egress.tally()];
        let named = at_sockets.into_iter().flat_map(Tally::iter).chain(self.engine.events().iter());
        let named = named.chain(self.engine.function().notes().iter());
        let drops = self.engine.drops().iter().map(|(reason, count)| (format!("drop_{reason}"), count));
        named.map(|(name, count)| (name.to_owned(), count)).chain(drops)
    }

    /// Returns when there is input, or the engine has something to do.
    fn sleep(&mut self, began: Time) {
        let deadline = self.engine.deadline();
        self.fresh_until = began.max(deadline) + self.hold;
        let sources = [self.mail.as_fd(), self.sockets.link.as_fd(), self.inlet.as_fd()];
        if let Some([true, ..]) =
            self.sockets.siblings.sleep(|| wait_readable(sources, deadline.since(crate::now())))
        {
            self.mail.silence();
        }
    }

    /// Returns whether there was any input.
    fn round(&mut self, now: Time) -> bool {
        self.progress.note(now);
        self.engine.function_mut().set_calendar(calendar_ms());
        while let Some(command) = self.mail.take() {
            self.obey(now, command);
        }
        self.engine.tick(now);
        let overloaded = now.since(self.caught_up_at) > OVERLOADED_AFTER && self.behind;
        let mut busy = read_on(|| self.read_peers(overloaded)) | self.read_siblings();
        // Packets that other nodes have already spent time on come before new ones.
        if !self.behind {
            busy |= read_on(|| self.read_wire());
        }
        if crate::now() > self.fresh_until {
            self.discard_queued_packets();
        }
        self.flush();
        busy
    }

    fn obey(&mut self, now: Time, command: Command) {
        match command {
            Command::Meet(node) => self.sockets.link.meet(&node),
            Command::Adopt(shard, entry) => self.engine.adopt(now, shard, &entry),
            Command::Stop(shard, epoch) => self.engine.stop(now, shard, epoch),
            Command::Abandon(shard, epoch) => self.engine.abandon(shard, epoch),
            Command::Detour(detours) => self.engine.set_detours(detours),
            Command::NextHops(next_hops) => {
                self.ingress.set_next_hops(&next_hops);
                self.sockets.egress.set_next_hops(&next_hops);
            }
            Command::Drive(errand) => errand(&mut self.engine, now),
            Command::Inspect(look) => look(self),
        }
    }

    fn read_peers(&mut self, overloaded: bool) -> Found {
        let more = self.sockets.link.socket().receive(&mut self.inbox);
        let now = crate::now();
        if !std::mem::replace(&mut self.behind, more) {
            self.caught_up_at = now;
        }
        if self.inbox.is_empty() {
            return Found::Nothing;
        }
        let datagrams = self.inbox.trains().flat_map(|train| train.datagrams);
        let opened: Vec<_> = datagrams.filter_map(|datagram| self.sockets.link.open(datagram)).collect();
        let mut post = self.engine.sort(now, opened, &mut self.sockets);
        // These packets have waited longest, and need a send of their own in any case.
        self.engine.release(now, &mut self.sockets);
        self.sockets.egress.flush();
        if overloaded || now > self.fresh_until {
            self.engine.shed(&mut post);
        }
        self.engine.handle_post(now, post, &mut self.sockets);
        Found::Input { more }
    }

    fn read_siblings(&mut self) -> bool {
        self.sockets.siblings.receive(&mut self.from_siblings);
        if self.from_siblings.is_empty() {
            return false;
        }
        let now = crate::now();
        let mut post = self.engine.sort(now, [(self.sockets.me, &self.from_siblings[..])], &mut self.sockets);
        if now > self.fresh_until {
            self.engine.shed(&mut post);
        }
        self.engine.handle_post(now, post, &mut self.sockets);
        true
    }

    fn read_wire(&mut self) -> Found {
        let more = self.inlet.receive(&mut self.inbox);
        if self.inlet.is_empty(&self.inbox) {
            return Found::Nothing;
        }
        let now = crate::now();
        if now > self.fresh_until {
            self.tally.add(Counter::DropQueuedInStall, self.inlet.count(&mut self.inbox));
            return Found::Input { more };
        }
        let packets = self.inlet.packets(&mut self.inbox, &mut self.ingress, |frame| {
            let passed_on = (self.tell_pulse)(News::Frame(frame));
            self.tally.add(Counter::DropMisdirected, usize::from(!passed_on));
        });
        self.engine.handle_packets(now, packets, &mut self.sockets);
        Found::Input { more }
    }

    /// Rule 10: a packet that was sent long ago must not come out as if it were new.
    fn discard_queued_packets(&mut self) {
        for _ in 0..READS_TO_EMPTY / READS_IN_ROUND {
            if !(read_on(|| self.read_peers(true)) | self.read_siblings() | read_on(|| self.read_wire())) {
                break;
            }
        }
    }

    fn flush(&mut self) {
        self.engine.flush(crate::now(), &mut self.sockets);
        self.sockets.siblings.flush();
        self.sockets.link.flush();
        self.sockets.egress.flush();
        // The pulse thread may be waiting for room in our mailbox, so we must not wait for room in its.
        self.reports.extend(self.engine.poll_report().map(|report| (report.shard, report)));
        self.reports.retain(|_, &mut report| !(self.tell_pulse)(News::Report(report)));
    }
}

/// What one read of a socket brought.
enum Found {
    Nothing,
    Input { more: bool },
}

/// Reads until the socket is empty or has had its share of the round, and returns whether there was any input.
fn read_on(mut read: impl FnMut() -> Found) -> bool {
    for reads in 0..READS_IN_ROUND {
        match read() {
            Found::Nothing => return reads > 0,
            Found::Input { more: false } => break,
            Found::Input { more: true } => {}
        }
    }
    true
}
