//! A worker thread: an engine, its three sockets, and the loop that joins them.

use std::collections::BTreeMap;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use keel_cluster::Registration;
use keel_functions::Middlebox;
use keel_io::{Inbox, Socket, wait_readable};
use keel_state::{
    Channel, Engine, Entry, Epoch, Member, NodeId, Output, Released, Report, ShardId, Tally, Time,
};
use tracing::warn;

use super::mailbox::{Mailbox, Sender};
use super::pulse;
use super::spares::Spares;
use crate::Counter;
use crate::config::Config;
use crate::link::Link;
use crate::wire::{Egress, Ingress, NextHop};

/// How many times in one round the log's socket is read, if it stays full. The others are read once, so under
/// overload it is new packets that are lost and not the acknowledgements for those already processed.
const LOG_READS: usize = 4;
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

pub(super) enum Command {
    Meet(Registration),
    Adopt(ShardId, Entry),
    Stop(ShardId, Epoch),
    Abandon(ShardId, Epoch),
    Detour(Vec<(NodeId, Member)>),
    NextHops(Vec<NextHop>),
    /// Lets another thread look at the worker between two rounds.
    Inspect(Box<dyn FnOnce(&Worker) + Send>),
}

/// What joins a worker to the rest of the node.
pub(super) struct Ends {
    /// In the order of [`Channel`]'s variants.
    pub links: [Link; 2],
    pub tunnel: Socket,
    pub mail: Mailbox<Command>,
    pub pulse: Sender<pulse::Input>,
    pub progress: Arc<Progress>,
}

struct Sockets {
    links: [Link; 2],
    egress: Egress,
}

impl Output for Sockets {
    #[inline]
    fn send(&mut self, to: Member, shard: ShardId, channel: Channel, head: &[u8], body: &[u8]) {
        self.links[channel as usize].send(to, shard, head, body);
    }

    #[inline]
    fn transmit(&mut self, packet: Released<'_>) {
        self.egress.transmit(&packet);
    }
}

pub(super) struct Worker {
    engine: Engine<Middlebox>,
    sockets: Sockets,
    tunnel: Socket,
    ingress: Ingress,
    inbox: Inbox,
    mail: Mailbox<Command>,
    pulse: Sender<pulse::Input>,
    /// The newest report of each shard that the pulse thread has not had yet.
    reports: BTreeMap<ShardId, Report>,
    progress: Arc<Progress>,
    hold: Duration,
    /// If input is read after this, the worker was stalled, and the input may have waited too long.
    fresh_until: Time,
    tally: Tally<Counter>,
}

impl Worker {
    pub fn new(config: &Config, me: Member, number: usize, ends: Ends, spares: Spares) -> Result<Self> {
        let Ends { links, tunnel, mail, pulse, progress } = ends;
        let settings = config.engine_settings(number);
        progress.note(crate::now());
        Ok(Self {
            engine: Engine::new(me, settings, Middlebox::new(config.plan.clone(), rand::random()), spares),
            sockets: Sockets { links, egress: Egress::new(&config.wire, tunnel.try_clone()?) },
            tunnel,
            ingress: Ingress::new(&config.wire),
            inbox: Inbox::default(),
            mail,
            pulse,
            reports: BTreeMap::new(),
            progress,
            hold: settings.hold,
            fresh_until: Time::default(),
            tally: Tally::default(),
        })
    }

    pub fn run(mut self, cpu: Option<usize>) {
        if let Some(Err(error)) = cpu.map(keel_io::pin) {
            warn!("cannot pin a worker to CPU {cpu:?} ({error}); check `node.cpus`");
        }
        let mut began = crate::now();
        loop {
            let deadline = self.engine.deadline();
            let [log, hand_off] = &self.sockets.links;
            let sources = [self.mail.as_fd(), log.as_fd(), hand_off.as_fd(), self.tunnel.as_fd()];
            self.fresh_until = began.max(deadline) + self.hold;
            let readable = wait_readable(sources, deadline.since(crate::now()));
            began = crate::now();
            self.round(began, readable);
        }
    }

    pub fn engine(&self) -> &Engine<Middlebox> {
        &self.engine
    }

    pub fn counters(&self) -> impl Iterator<Item = (String, u64)> {
        let [log, hand_off] = &self.sockets.links;
        let at_sockets =
            [&self.tally, log.tally(), hand_off.tally(), self.ingress.tally(), self.sockets.egress.tally()];
        let named = at_sockets.into_iter().flat_map(Tally::iter).chain(self.engine.events().iter());
        let drops = self.engine.drops().iter().map(|(reason, count)| (format!("drop_{reason}"), count));
        named.map(|(name, count)| (name.to_owned(), count)).chain(drops)
    }

    fn round(&mut self, now: Time, [mail, log, hand_off, tunnel]: [bool; 4]) {
        self.progress.note(now);
        if mail {
            self.mail.collect().into_iter().for_each(|command| self.obey(now, command));
            self.flush();
        }
        self.engine.tick(now);
        if log {
            (0..LOG_READS).take_while(|_| self.read_link(Channel::Log)).for_each(drop);
        }
        if hand_off {
            self.read_link(Channel::HandOff);
        }
        if tunnel {
            self.read_tunnel();
        }
        if crate::now() > self.fresh_until {
            self.discard_queued_packets();
        }
        self.flush();
    }

    fn obey(&mut self, now: Time, command: Command) {
        match command {
            Command::Meet(node) => self.sockets.links.iter_mut().for_each(|link| link.meet(&node)),
            Command::Adopt(shard, entry) => self.engine.adopt(now, shard, &entry),
            Command::Stop(shard, epoch) => self.engine.stop(now, shard, epoch),
            Command::Abandon(shard, epoch) => self.engine.abandon(shard, epoch),
            Command::Detour(detours) => self.engine.set_detours(detours),
            Command::NextHops(next_hops) => self.sockets.egress.set_next_hops(&next_hops),
            Command::Inspect(look) => look(self),
        }
    }

    /// Returns whether more may be waiting.
    fn read_link(&mut self, channel: Channel) -> bool {
        let more = self.sockets.links[channel as usize].socket().receive(&mut self.inbox);
        let now = crate::now();
        if channel == Channel::HandOff && self.discard_if_stalled(now) {
            return more;
        }
        for datagram in self.inbox.trains().flat_map(|train| train.datagrams) {
            if let Some((from, payload)) = self.sockets.links[channel as usize].open(datagram) {
                self.engine.handle_datagram(now, from, channel, payload, &mut self.sockets);
            }
        }
        more
    }

    fn read_tunnel(&mut self) {
        self.tunnel.receive(&mut self.inbox);
        let now = crate::now();
        if self.discard_if_stalled(now) {
            return;
        }
        let packets = self.ingress.packets(self.inbox.trains(), |frame| {
            let passed_on = self.pulse.try_send(pulse::Input::Frame(frame));
            self.tally.add(Counter::DropMisdirected, usize::from(!passed_on));
        });
        self.engine.handle_packets(now, packets, &mut self.sockets);
    }

    fn discard_if_stalled(&mut self, now: Time) -> bool {
        let stalled = now > self.fresh_until;
        if stalled {
            self.tally.add(Counter::DropQueuedInStall, datagrams(&mut self.inbox));
        }
        stalled
    }

    /// Rule 10: a packet that was sent long ago must not come out as if it were new.
    fn discard_queued_packets(&mut self) {
        for socket in [&self.tunnel, self.sockets.links[Channel::HandOff as usize].socket()] {
            for _ in 0..READS_TO_EMPTY {
                let more = socket.receive(&mut self.inbox);
                self.tally.add(Counter::DropQueuedInStall, datagrams(&mut self.inbox));
                if !more {
                    break;
                }
            }
        }
    }

    fn flush(&mut self) {
        self.engine.flush(crate::now(), &mut self.sockets);
        self.sockets.links.iter_mut().for_each(Link::flush);
        self.sockets.egress.flush();
        // The pulse thread may be waiting for room in our mailbox, so we must not wait for room in its.
        self.reports.extend(self.engine.poll_report().map(|report| (report.shard, report)));
        self.reports.retain(|_, &mut report| !self.pulse.try_send(pulse::Input::Report(report)));
    }
}

fn datagrams(inbox: &mut Inbox) -> usize {
    inbox.trains().map(|train| train.datagrams.len()).sum()
}
