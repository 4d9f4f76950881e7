//! One worker's share of the protocol: its shards, and the routes to all the others.

mod allowance;
mod balance;
mod burst;
mod copying;
mod custody;
mod dispatch;
mod faults;
mod inspect;
mod liveness;
mod maintenance;
mod marks;
mod packet_counts;
mod packets;
mod post;
mod refusal;
mod refused;
mod rehearsal;
mod resizing;
mod roles;
mod shares;
mod upgrade;
mod verify;
pub(crate) mod way_out;

use std::time::Duration;

use keel_stages::Stage;

use self::custody::Custody;
pub use self::custody::Depot;
use self::faults::Surroundings;
pub use self::inspect::Progress;
use self::liveness::CommitWatch;
pub use self::liveness::Liveness;
use self::maintenance::Maintenance;
pub use self::marks::Mark;
use self::packet_counts::PacketCounts;
use self::packets::Waiting;
pub use self::post::Post;
pub use self::refusal::Load;
use self::refusal::Refusal;
use self::resizing::Resizer;
pub use self::roles::{Report, Standing};
use self::verify::Verifier;
use crate::backup::Backup;
use crate::detour::Detours;
use crate::log::Log;
use crate::output::Context;
use crate::owner::Owner;
use crate::parking::Parking;
use crate::queue::PacketQueue;
use crate::recovery::Recovery;
use crate::replica::Replica;
use crate::round_trip::RoundTrip;
use crate::{
    BurstFunction, Derived, Epoch, Event, Member, NodeId, Output, Record, Settings, ShardId, ShardTime,
    Sizing, Store, TableSize, Tally, Time, Transaction, WorkerNumber,
};

/// Where an engine gets empty stores. Making and freeing one is slow, so a node has another thread do it.
pub trait Stores<R: Record, D>: Send {
    /// An empty store, at once. It must have `size`, if the shard's entry [gives one](crate::Entry::sizing).
    fn take(&mut self, size: Option<TableSize>) -> Store<R, D>;

    /// The same for a table that is being resized, which can wait until one is ready. The engine asks again and again.
    fn try_take(&mut self, size: TableSize) -> Option<Store<R, D>> {
        Some(self.take(Some(size)))
    }

    /// Disposes of one that is no longer needed.
    fn retire(&mut self, _store: Store<R, D>) {}
}

impl<R: Record, D, Make: FnMut() -> Store<R, D> + Send> Stores<R, D> for Make {
    fn take(&mut self, _: Option<TableSize>) -> Store<R, D> {
        self()
    }
}

enum Role<R: Record, D> {
    Bystander,
    Owner(Box<Owner<R, D>>),
    /// An owner that may not serve yet.
    Recovering(Box<Recovery<R, D>>),
    /// A backup or a kept copy.
    Backup(Box<Backup<R, D>>),
}

impl<R: Record, D: Derived<R>> Role<R, D> {
    /// Its copy, if that follows another node's log.
    #[inline]
    fn replica(&self) -> Option<&Replica<R, D>> {
        match self {
            Self::Backup(backup) => Some(&backup.replica),
            Self::Recovering(recovery) => Some(&recovery.replica),
            Self::Bystander | Self::Owner(_) => None,
        }
    }

    /// Its table and its log, if the table is complete and not known to be damaged.
    fn complete_copy(&self) -> Option<(&Store<R, D>, &Log)> {
        let store = match self {
            Self::Owner(owner) => &owner.store,
            _ => self.replica().filter(|replica| replica.is_complete())?.store()?,
        };
        store.damage().is_none().then_some(store).zip(self.log())
    }

    fn log(&self) -> Option<&Log> {
        match self {
            Self::Owner(owner) => Some(&owner.log),
            _ => self.replica().map(|replica| &replica.log),
        }
    }
}

struct Shard<R: Record, D> {
    /// Whether its entry names this worker.
    runs_here: bool,
    custody: Custody,
    /// Of the newest entry adopted; zero before the first.
    epoch: Epoch,
    owner: Option<Member>,
    /// Where its packets are handed off to, unless this worker has the owner's role. See `route`.
    next_hop: Option<Member>,
    losses: u32,
    sizing: Option<Sizing>,
    role: Role<R, D>,
    /// Packets that wait for a change of owner to finish.
    waiting: PacketQueue<Waiting>,
    /// Until then a backup is too busy for new flows.
    refuses_until: Time,
    reported: Option<Report>,
    commits: CommitWatch,
}

/// Runs a network function over one worker's shards, and replicates its state.
///
/// In each round, call [`tick`](Self::tick), then any of the other inputs, then [`flush`](Self::flush). Then
/// collect the [reports](Self::poll_report), and sleep until input arrives or [`deadline`](Self::deadline).
pub struct Engine<F: BurstFunction> {
    me: Member,
    settings: Settings,
    function: F,
    stores: Box<dyn Stores<F::Record, F::Derived>>,
    shards: Vec<Shard<F::Record, F::Derived>>,
    /// The shards that have a role, waiting packets or news to report here. The rest cost nothing in a round.
    active: Vec<ShardId>,
    /// By shard, whether its packets are processed here. It holds only while packets are being taken in.
    is_served: Vec<bool>,
    depot: Depot,
    detours: Detours,
    parking: Parking,
    parks_for: Vec<NodeId>,
    surroundings: Surroundings,
    round_trip: RoundTrip,
    refusal: Refusal,
    maintenance: Maintenance,
    verifier: Verifier,
    resizer: Resizer<F::Record, F::Derived>,
    reports: Vec<Report>,
    packet_counts: PacketCounts,
    events: Tally<Event>,
    drops: Tally<F::Drop>,
}

impl<F: BurstFunction> Engine<F> {
    /// An engine that knows no map yet.
    pub fn new(
        me: Member,
        settings: Settings,
        function: F,
        stores: impl Stores<F::Record, F::Derived> + 'static,
    ) -> Self {
        let shard = |shard: usize| Shard {
            runs_here: WorkerNumber(shard as u16).among(settings.workers) == settings.worker,
            custody: Custody::Elsewhere,
            epoch: Epoch(0),
            owner: None,
            next_hop: None,
            losses: 0,
            sizing: None,
            role: Role::Bystander,
            waiting: PacketQueue::new(settings.held_bytes),
            refuses_until: Time::default(),
            reported: None,
            commits: CommitWatch::default(),
        };
        Self {
            me,
            settings,
            function,
            stores: Box::new(stores),
            shards: (0..settings.shards).map(shard).collect(),
            active: Vec::new(),
            is_served: vec![false; settings.shards],
            depot: Depot::new(settings.shards),
            detours: Detours::none(me),
            parking: Parking::new(me, &settings),
            parks_for: Vec::new(),
            surroundings: Surroundings::default(),
            round_trip: RoundTrip::default(),
            refusal: Refusal::default(),
            maintenance: Maintenance::default(),
            verifier: Verifier::default(),
            resizer: Resizer::default(),
            reports: Vec::new(),
            packet_counts: PacketCounts::new(settings.shards),
            events: Tally::default(),
            drops: Tally::default(),
        }
    }

    /// Releases the packets that have been acknowledged, sooner than [`flush`](Self::flush) would.
    pub fn release(&mut self, now: Time, output: &mut impl Output) {
        let _stage = Stage::Release.enter();
        for &shard in &self.active {
            if let Role::Owner(owner) = &mut self.shards[shard.index()].role {
                let (settings, round_trip, tally) = (&self.settings, &mut self.round_trip, &mut self.events);
                if self.detours.is_empty() {
                    owner.release(&mut Context { now, settings, round_trip, tally, output });
                } else {
                    let output = &mut self.detours.around(shard, output);
                    owner.release(&mut Context { now, settings, round_trip, tally, output });
                }
            }
        }
    }

    /// Releases packets, and sends batches and acknowledgements. `now` must be a fresh reading (rule 10).
    pub fn flush(&mut self, now: Time, output: &mut impl Output) {
        let _stage = Stage::Batch.enter();
        let (mut at, mut looped) = (0, false);
        while let Some(&shard) = self.active.get(at) {
            at += 1;
            if self.shards[shard.index()].custody.is_changing() {
                self.visit_depot(now, shard);
            }
            self.flush_role(now, shard, output);
            if self.retry_waiting(now, shard, output) {
                self.flush_role(now, shard, output);
            }
            self.report_changes(shard);
            looped |= self.loop_back(now, shard, output);
        }
        if looped {
            // They may have gone to a shard whose turn was over.
            return self.flush(now, output);
        }
        self.keep_rebuild_current();
        self.active.retain(|shard| {
            let shard = &self.shards[shard.index()];
            !matches!(shard.role, Role::Bystander) || !shard.waiting.is_empty() || shard.custody.is_changing()
        });
    }

    /// Runs a transaction that no packet asked for, unless this worker cannot write to the shard just now, or refuses it.
    pub fn transact<T>(
        &mut self,
        now: Time,
        shard: ShardId,
        run: impl FnOnce(&mut F, &mut Transaction<'_, F::Record, F::Derived>) -> T,
    ) -> Option<T> {
        let Role::Owner(owner) = &mut self.shards.get_mut(shard.index())?.role else { return None };
        owner.set_time(now);
        owner.has_room().then(|| owner.transact(|state| run(&mut self.function, state)))?
    }

    /// The network function.
    pub fn function(&self) -> &F {
        &self.function
    }

    /// The same, for telling it what is no shard's state.
    pub fn function_mut(&mut self) -> &mut F {
        &mut self.function
    }

    /// Says by way of which member to send to each node whose direct path is bad.
    pub fn set_detours(&mut self, detours: Vec<(NodeId, Member)>) {
        self.detours.relays = detours;
        (0..self.shards.len()).for_each(|shard| self.route(ShardId(shard as u16)));
    }

    /// Names the nodes to which the log has no working way. A kept copy there is sent nothing until it has one.
    pub fn set_unreachable(&mut self, nodes: Vec<NodeId>) {
        self.detours.unreachable = nodes;
    }

    /// Names the peers that are to put this node's released packets on their wires, while it has no routers of its own.
    pub fn set_exits(&mut self, exits: Vec<Member>) {
        self.detours.exits = exits;
    }

    /// Names the owners for which packets may be parked. Each must have a sound direct path to this node, which must have its routers.
    pub fn park_for(&mut self, owners: Vec<NodeId>) {
        self.parks_for = owners;
        (0..self.shards.len()).for_each(|shard| self.route(ShardId(shard as u16)));
    }

    /// The run of the node that this engine belongs to.
    pub fn me(&self) -> Member {
        self.me
    }

    /// The bounds that it works within.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// How long the slowest of this worker's backups has lately taken to acknowledge, up to the longest that is usual within a rack.
    #[inline]
    pub fn peak_round_trip(&self) -> Duration {
        self.round_trip.peak()
    }

    /// By how much the usual round trip to this worker's backups is longer than it is within a rack.
    #[inline]
    pub fn excess_round_trip(&self) -> Duration {
        self.round_trip.excess()
    }

    /// This worker's table of a shard, if it has one.
    pub fn store(&self, shard: ShardId) -> Option<&Store<F::Record, F::Derived>> {
        match &self.shards.get(shard.index())?.role {
            Role::Owner(owner) => Some(&owner.store),
            role => role.replica()?.store(),
        }
    }

    /// The shard's own time, if this worker owns it.
    pub fn owned_time(&self, now: Time, shard: ShardId) -> Option<ShardTime> {
        match &self.shards.get(shard.index())?.role {
            Role::Owner(owner) => Some(owner.log.clock.time(now)),
            _ => None,
        }
    }

    /// When a record of a shard that this worker owns is due, if no packet and no further fault comes.
    pub fn due_at(&self, now: Time, shard: ShardId, record: &F::Record) -> Option<ShardTime> {
        let Role::Owner(owner) = &self.shards.get(shard.index())?.role else { return None };
        let (now, faults) = (owner.log.clock.time(now), owner.faults());
        let due_at = || faults.due_at(now, &self.function, record, owner.store.slot_of(record));
        Some(if faults.matter(now) { due_at() } else { record.deadline() })
    }

    /// How many packets wait for an acknowledgement, a verdict or a change of owner. It counts them one by one.
    pub fn held(&self) -> usize {
        let held = |shard: &Shard<_, _>| match &shard.role {
            Role::Owner(owner) => owner.held() + shard.waiting.iter().count(),
            _ => shard.waiting.iter().count(),
        };
        self.active.iter().map(|shard| held(&self.shards[shard.index()])).sum::<usize>()
            + self.parking.count()
    }

    /// What the state layer has counted.
    pub fn events(&self) -> &Tally<Event> {
        &self.events
    }

    /// The packets that the network function has dropped.
    pub fn drops(&self) -> &Tally<F::Drop> {
        &self.drops
    }

    fn flush_role(&mut self, now: Time, shard: ShardId, output: &mut impl Output) {
        self.serve_if_recovered(now, shard);
        let output = &mut self.detours.around(shard, output);
        let mut context = Context {
            now,
            settings: &self.settings,
            round_trip: &mut self.round_trip,
            tally: &mut self.events,
            output,
        };
        match &mut self.shards[shard.index()].role {
            Role::Bystander => {}
            Role::Owner(owner) => owner.flush(&self.detours.unreachable, &mut context),
            Role::Recovering(recovery) => recovery.flush(&mut context),
            Role::Backup(backup) => backup.flush(self.refusal.asks_owners_to_refuse(), context.output),
        }
    }

    fn activate(&mut self, shard: ShardId) {
        if let Err(at) = self.active.binary_search(&shard) {
            self.active.insert(at, shard);
        }
    }
}
