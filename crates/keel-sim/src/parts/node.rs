//! A server: its clock, and the threads of the process that runs on it.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_cluster::{Command, Control, PathReport, Placement};
use keel_functions::{BlockEvent, Flow, Occupancy, Sinks};
use keel_state::{Cut, Entry, Member, Report, ShardId, Side, Slot, Store, Time};
use keel_worker::{Progress, Scheduling, Watchdog, Watched};
use rand::prelude::*;
use zerocopy::IntoBytes;

use super::core::{Core, either};
use super::etcd::News;
use super::operator::Capacity;
use super::sockets::{Datagram, Sockets};
use crate::spy::Notebook;
use crate::{Nanos, SECOND};

#[derive(Clone)]
pub enum Input {
    /// The deadline that the thread asked to be woken at.
    Timer(Nanos),
    Heartbeat(Member, Vec<u8>),
    Beacon(Member, keel_cluster::Beacon),
    Etcd(News),
    Policy(Capacity),
    Report(Report),
    Paths(PathReport),
    Placement(Placement),
    Packet(Side, Vec<u8>),
    Datagram(Datagram),
    Command(Command),
    /// An event of the port-block log has reached these sinks.
    Confirm(ShardId, BlockEvent, Sinks),
    /// The two halves of a worker's round.
    Receive,
    Flush,
    /// A released packet reaches the wire.
    Emit(Side, Vec<u8>),
}

pub struct Node {
    /// The clock reads `offset` plus true time, fast or slow by `drift` parts in a million.
    pub offset: Nanos,
    /// Until this true time it stands still, at what it will read then.
    pub stopped_until: Nanos,
    drift: i64,
    pub starts: u64,
    pub process: Option<Process>,
}

#[derive(Default)]
pub struct Thread {
    pub paused: std::ops::Range<Nanos>,
    /// The pause is the whole machine's, so that its kernel sees no input until it ends.
    pub kernel_too: bool,
    pub timer: Option<Nanos>,
    /// When all that was put in its mailbox so far will have been read.
    pub mail_by: Nanos,
}

pub struct Process {
    pub member: Member,
    pub control: Control,
    pub watchdog: Watchdog,
    /// Whether it has ever offered itself to the routers.
    pub was_ready: bool,
    pub thread: Thread,
    pub workers: Vec<Worker>,
    /// Heartbeats that wait in the socket.
    pub unread: Vec<(Member, Vec<u8>)>,
    pub busy_until: Time,
    pub notebook: Notebook,
    pub asked_etcd_at: Nanos,
    /// Those that its workers were last told of.
    pub cuts: Vec<Cut>,
    /// Until when they have rightly been told of a partition whose far side is in the routes, and of the suspicion of one.
    pub parted_until: Nanos,
    pub troubled_until: Nanos,
}

impl Node {
    pub fn new(random: &mut impl Rng) -> Self {
        Self {
            offset: random.random_range(1000..1_000_000) * SECOND,
            drift: random.random_range(-500..=500),
            stopped_until: 0,
            starts: 0,
            process: None,
        }
    }

    #[cfg(test)]
    pub fn set_drift(&mut self, drift: i64) {
        self.drift = drift;
    }

    pub fn clock(&self, now: Nanos) -> Time {
        let now = now.max(self.stopped_until);
        Time::from_nanos((self.offset + now).strict_add_signed(now as i64 * self.drift / 1_000_000))
    }
}

impl Process {
    pub fn worker_of(&self, shard: ShardId) -> &Worker {
        &self.workers[self.number_of_worker(shard)]
    }

    /// Of the one that has the node's copy, unless that is between two of them.
    pub fn number_of_worker(&self, shard: ShardId) -> usize {
        let has_copy = |worker: &Worker| either!(&worker.core, it => it.engine.has_custody(shard));
        self.workers.iter().position(has_copy).unwrap_or(0)
    }

    /// Whether a thread is paused or flooded, or was until this moment.
    pub fn is_hindered(&self, now: Nanos) -> bool {
        self.workers.iter().any(|worker| worker.thread.paused.end >= now || worker.sockets.flood.is_some())
    }

    pub fn standing(&self, shard: ShardId) -> Option<Report> {
        either!(&self.worker_of(shard).core, it => it.engine.standings().find(|report| report.shard == shard))
    }

    pub fn progress(&self, shard: ShardId) -> Option<keel_state::Progress> {
        either!(&self.worker_of(shard).core, it => it.engine.progress(shard))
    }

    /// The bytes of each record of its copy, with the slot.
    pub fn records(&self, shard: ShardId) -> Option<Vec<(Slot, &[u8])>> {
        either!(&self.worker_of(shard).core, it => {
            Some(it.engine.store(shard)?.records_from(Slot(0)).map(|(slot, record)| (slot, record.as_bytes())).collect())
        })
    }

    /// For the runs that have no IPv6.
    pub fn store(&self, shard: ShardId) -> Option<&Store<Flow, Occupancy>> {
        let Core::Narrow(core) = &self.worker_of(shard).core else { panic!("the records are wide") };
        core.engine.store(shard)
    }

    pub fn thread(&mut self, worker: Option<usize>) -> &mut Thread {
        worker.map_or(&mut self.thread, |worker| &mut self.workers[worker].thread)
    }
}

pub struct Worker {
    pub core: Core,
    pub sockets: Sockets,
    pub thread: Thread,
    pub adopted: BTreeMap<ShardId, Entry>,
    /// What each half of a round takes, while the worker is short of CPU.
    pub slow: Option<Nanos>,
    /// Whether a half of a round is on the agenda, so that input need not wake it.
    pub is_awake: bool,
}

impl Watched for &Worker {
    fn progress(&self) -> Progress {
        self.sockets.progress
    }

    /// A step takes no CPU time here. So a long one is that of a worker that waits for a CPU, or else is paused.
    fn scheduling(&self) -> Option<Scheduling> {
        Some(Scheduling { is_runnable: self.slow.is_some(), cpu_time: Duration::ZERO })
    }
}
