//! A worker thread: the loop that runs `keel-worker`'s rounds on real sockets, and sleeps between them.

mod io_thread;
mod lone;
mod news;
mod passed;
mod pressure;
mod progress;
mod siblings;
mod sockets;
#[cfg(test)]
mod tests;
mod view;

use std::collections::BTreeMap;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use keel_io::wait_readable;
use keel_stages::Stage;
use keel_state::{Depot, Engine, Member, Report, ShardId, ShardWorkers, Tally, Time};
use prometheus::local::LocalHistogram;
use tracing::warn;

use self::io_thread::IoThread;
pub use self::lone::LoneWorker;
pub(super) use self::news::News;
use self::news::Tell;
use self::pressure::Pressure;
pub(super) use self::progress::SharedProgress;
pub(super) use self::siblings::Siblings;
use self::sockets::{Inbox, Sockets};
pub(super) use self::view::WorkerView;
use super::engine::{AnyEngine, EngineOf};
use super::mailbox::Mailbox;
use super::spares::Spares;
use crate::config::Config;
use crate::function::{Extension, Service};
use crate::wire::link::Link;
use crate::wire::{Egress, Ingress, NextHop, Port};

/// A worker with a CPU of its own polls for this long before it sleeps. Being woken costs both ends about as much.
const POLL: Duration = Duration::from_micros(100);
/// By default such a worker also begins no more rounds than this in the round trip to its slowest backup. Each round sends a train to
/// each peer, and a busy peer that had to read thirty short trains in each of its own would fall further behind. Among equals a
/// round trip is about three rounds, so nobody waits.
const ROUNDS_IN_ROUND_TRIP: u32 = 8;
/// Commands that one round takes from the mailbox, so that a stream of questions cannot starve the sockets.
const COMMANDS_IN_ROUND: usize = 256;

type Errand = Box<dyn FnOnce(&mut dyn AnyEngine, Time) + Send>;

pub(super) enum Command {
    Control(keel_cluster::Command),
    NextHops(Vec<NextHop>),
    /// Lets another thread use the engine between two rounds.
    Drive(Errand),
    /// Lets another thread look at the worker between two rounds.
    Inspect(Box<dyn FnOnce(&WorkerView<'_>) + Send>),
}

/// What joins a worker to the rest of the node.
pub(super) struct Ends {
    pub link: Link,
    pub siblings: Siblings,
    pub depot: Depot,
    pub port: Port,
    pub mail: Mailbox<Command>,
    pub tell_control_thread: Tell,
    pub progress: Arc<SharedProgress>,
    pub extension: Arc<dyn Extension>,
    pub commit_latency: LocalHistogram,
}

pub(super) struct Worker<S: Service> {
    core: keel_worker::Worker<S::Function>,
    sockets: Sockets,
    inbox: Inbox,
    cpu: Option<usize>,
    io_thread: Option<IoThread>,
    shortest_round: Option<Duration>,
    mail: Mailbox<Command>,
    /// The newest report of each shard that the control thread has not had yet.
    reports: BTreeMap<ShardId, Report>,
}

impl<S: Service> Worker<S> {
    fn new(config: &Config, me: Member, number: usize, ends: Ends, spares: Spares) -> Self {
        let Ends {
            link,
            siblings,
            depot,
            port: Port { inlet, outlet },
            mail,
            tell_control_thread,
            progress,
            extension,
            commit_latency,
        } = ends;
        let function = S::function(config.plan.downcast());
        let engine = Engine::new(me, config.engine_settings(number), function, spares).with_depot(depot);
        let (ingress, egress) = (Ingress::new(&config.wire), Egress::new(&config.wire, outlet));
        let tally = Tally::default();
        Self {
            core: keel_worker::Worker::new(engine, config.control_settings().probe_interval(), crate::now()),
            sockets: Sockets {
                me,
                workers: ShardWorkers::new(config.cluster.shards.into()),
                link,
                siblings,
                ingress,
                egress,
                tell_control_thread,
                progress,
                extension,
                commit_latency,
                tally,
                link_frames: Default::default(),
                discarded: 0,
            },
            inbox: Inbox::new(inlet),
            cpu: config.node.cpus.get(number).copied(),
            io_thread: None,
            shortest_round: config.node.round_us.map(Duration::from_micros),
            mail,
            reports: BTreeMap::new(),
        }
    }

    /// Gives the worker of this number an I/O thread, if `node.io_cpus` has a CPU for one.
    fn with_io_thread(mut self, config: &Config, number: usize) -> anyhow::Result<Self> {
        if let Some(&cpu) = config.node.io_cpus.get(number) {
            self.io_thread =
                Some(IoThread::start(format!("io-{number}"), Some(cpu), &mut self.sockets, &mut self.inbox)?);
        }
        Ok(self)
    }

    /// Makes one, and runs it on a thread of its own.
    pub fn start(
        config: &Config,
        me: Member,
        number: usize,
        ends: Ends,
        spares: Spares,
    ) -> anyhow::Result<()> {
        let worker = Self::new(config, me, number, ends, spares).with_io_thread(config, number)?;
        crate::process::spawn(&format!("worker-{number}"), move || worker.run())
    }

    fn run(mut self) {
        if let Err(error) = self.sockets.progress.follow_this_thread() {
            warn!("cannot read /proc ({error}), so a worker that hangs is noticed 50 ms later; mount it");
        }
        let pinned = self.cpu.is_some_and(|cpu| {
            keel_io::pin(cpu)
                .inspect_err(|error| warn!("cannot pin a worker to CPU {cpu} ({error}); check `node.cpus`"))
                .is_ok()
        });
        let (mut began, mut busy_at, mut pressure) = (crate::now(), Time::default(), Pressure::default());
        loop {
            if (!pinned || began.since(busy_at) > POLL) && self.may_sleep() {
                self.sleep();
            }
            began = crate::now();
            let was_busy = Stage::Round.time(|| self.round(began));
            let gathering = self.core.gathering_time();
            if let Some(io_thread) = &mut self.io_thread {
                let (now, has_copied) = (crate::now(), self.core.engine.has_copied());
                // A round that is long by choice is no sign of pressure.
                let round = now.since(began).saturating_sub(gathering);
                io_thread.set_wanted(pressure.is_high_after(round, has_copied, now), &mut self.sockets);
            }
            if was_busy {
                keel_stages::end_round(|| self.inspect(|worker| worker.counters()).into_iter());
                let for_peers = self.core.engine.peak_round_trip() / ROUNDS_IN_ROUND_TRIP;
                let usual = if pinned { gathering.max(for_peers) } else { gathering };
                let shortest_round = self.shortest_round.unwrap_or(usual);
                while let Some(left) = shortest_round.checked_sub(crate::now().since(began)) {
                    if pinned { std::hint::spin_loop() } else { std::thread::sleep(left) }
                }
                busy_at = crate::now();
            }
        }
    }

    fn inspect<T>(&mut self, look: impl FnOnce(&WorkerView<'_>) -> T) -> T {
        look(&WorkerView {
            engine: &EngineOf::<S>(&mut self.core.engine),
            sockets: &self.sockets,
            inbox: &self.inbox,
        })
    }

    fn may_sleep(&self) -> bool {
        self.io_thread.as_ref().is_none_or(IoThread::is_asleep) && !self.inbox.inlet.has_read_ahead()
    }

    /// Returns when there is input, or the next round is due.
    fn sleep(&mut self) {
        let deadline = self.core.deadline();
        self.sockets.link.prepare_to_wait(true);
        self.inbox.inlet.prepare_to_wait();
        let sources = [self.mail.as_fd(), self.sockets.link.as_fd(), self.inbox.inlet.as_fd()];
        if let Some([true, ..]) =
            self.sockets.siblings.sleep(|| wait_readable(sources, deadline.since(crate::now())))
        {
            self.mail.silence();
        }
    }

    /// Returns whether there was any input.
    fn round(&mut self, now: Time) -> bool {
        S::begin_round(self.core.engine.function_mut());
        self.read_mail(now);
        let busy = self.core.receive(&mut self.sockets, &mut self.inbox);
        let paths = self.core.flush(&mut self.sockets);
        self.sockets.progress.set_overloaded_until(self.core.overloaded_until());
        // The control thread may be waiting for room in our mailbox, so we must not wait for room in its.
        let tell_control_thread = &mut self.sockets.tell_control_thread;
        self.reports.extend(self.core.engine.poll_report().map(|report| (report.shard, report)));
        self.reports.retain(|_, &mut report| !tell_control_thread(News::Report(report)));
        if let Some(paths) = paths {
            // If there is no room, the next counts will include these.
            tell_control_thread(News::Paths(paths));
        }
        busy
    }

    fn read_mail(&mut self, now: Time) {
        for _ in 0..COMMANDS_IN_ROUND {
            let Some(command) = self.mail.take() else { return };
            self.obey(now, command);
        }
        // The rest must not wait for the worker to be woken by something else.
        self.mail.bell().ring();
    }

    fn obey(&mut self, now: Time, command: Command) {
        match command {
            Command::Control(command) => {
                match &command {
                    keel_cluster::Command::Meet(node) => self.sockets.link.meet(node),
                    keel_cluster::Command::Adopt(shard, entry) => self.sockets.workers.adopt(*shard, entry),
                    _ => {}
                }
                self.core.obey(now, command);
            }
            Command::NextHops(next_hops) => {
                self.sockets.ingress.set_next_hops(&next_hops);
                self.sockets.link_frames.set_next_hops(&next_hops);
                self.sockets.egress.set_next_hops(&next_hops);
            }
            Command::Drive(errand) => errand(&mut EngineOf::<S>(&mut self.core.engine), now),
            Command::Inspect(look) => self.inspect(look),
        }
    }
}
