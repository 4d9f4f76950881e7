//! One worker's share of the protocol: its shards, and the routes to all the others.

mod inspect;
mod packets;
mod roles;

use std::time::Duration;

pub use self::inspect::Progress;
use self::packets::Waiting;
pub use self::roles::{Report, Standing};
use crate::backup::Backup;
use crate::message::{Message, Term};
use crate::output::Context;
use crate::owner::Owner;
use crate::queue::PacketQueue;
use crate::{
    Channel, Epoch, Event, Member, NetworkFunction, NodeId, Output, Record, Settings, ShardId, ShardTime,
    Slot, Store, Tally, Time, Transaction,
};

/// How often expiry and the background copy run while the engine is busy.
const CHORES: Duration = Duration::from_millis(1);
/// And while it is idle.
const IDLE_CHORES: Duration = Duration::from_millis(50);
/// Alarms for each shard in one go, so that a mass expiry does not hold packets up.
const ALARMS_AT_ONCE: usize = 128;

/// Where an engine gets empty stores. Making and freeing one is slow, so a node has another thread do it.
pub trait Stores<R: Record, D>: Send {
    /// An empty store.
    fn take(&mut self) -> Store<R, D>;

    /// Disposes of one that is no longer needed.
    fn retire(&mut self, _store: Store<R, D>) {}
}

impl<R: Record, D, Make: FnMut() -> Store<R, D> + Send> Stores<R, D> for Make {
    fn take(&mut self) -> Store<R, D> {
        self()
    }
}

enum Role<R: Record, D> {
    Bystander,
    Owner(Box<Owner<R, D>>),
    Backup(Box<Backup<R, D>>),
}

struct Shard<R: Record, D> {
    /// Of the newest entry adopted; zero before the first.
    epoch: Epoch,
    owner: Option<Member>,
    role: Role<R, D>,
    /// Packets that wait for a change of owner to finish.
    waiting: PacketQueue<Waiting>,
    reported: Option<Report>,
}

/// Runs a network function over one worker's shards, and replicates its state.
///
/// In each round, call [`tick`](Self::tick), then any of the other inputs, then [`flush`](Self::flush). Then
/// collect the [reports](Self::poll_report), and sleep until input arrives or [`deadline`](Self::deadline).
pub struct Engine<F: NetworkFunction> {
    me: Member,
    settings: Settings,
    function: F,
    stores: Box<dyn Stores<F::Record, F::Derived>>,
    shards: Vec<Shard<F::Record, F::Derived>>,
    /// The shards that have a role, waiting packets or news to report here. The rest cost nothing in a round.
    active: Vec<ShardId>,
    /// For each node that cannot be reached directly, a member that can reach it.
    detours: Vec<(NodeId, Member)>,
    chores_at: Time,
    /// Whether the last chores left due alarms undone.
    behind: bool,
    due: Vec<Slot>,
    reports: Vec<Report>,
    events: Tally<Event>,
    drops: Tally<F::Drop>,
}

impl<F: NetworkFunction> Engine<F> {
    /// An engine that knows no map yet.
    pub fn new(
        me: Member,
        settings: Settings,
        function: F,
        stores: impl Stores<F::Record, F::Derived> + 'static,
    ) -> Self {
        let shard = |_| Shard {
            epoch: Epoch(0),
            owner: None,
            role: Role::Bystander,
            waiting: PacketQueue::new(settings.held_bytes),
            reported: None,
        };
        Self {
            me,
            settings,
            function,
            stores: Box::new(stores),
            shards: (0..settings.shards).map(shard).collect(),
            active: Vec::new(),
            detours: Vec::new(),
            chores_at: Time::default(),
            behind: false,
            due: Vec::with_capacity(ALARMS_AT_ONCE),
            reports: Vec::new(),
            events: Tally::default(),
            drops: Tally::default(),
        }
    }

    /// Takes in a datagram from another worker. The caller has made sure that `from` really sent it.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        from: Member,
        channel: Channel,
        mut datagram: &[u8],
        output: &mut impl Output,
    ) {
        if channel == Channel::HandOff {
            return self.handle_handed_off(now, datagram, output);
        }
        loop {
            let handled = match Message::read(&mut datagram) {
                Ok(Some((term, message))) => self.handle_message(now, from, term, message, output),
                Ok(None) => return,
                Err(_) => return self.events.count(Event::MessagesMalformed),
            };
            handled.unwrap_or_else(|event| self.events.count(event));
        }
    }

    /// Expires records and advances background copies, if it is time to.
    pub fn tick(&mut self, now: Time) {
        let elapsed = now.since(self.chores_at);
        if elapsed < CHORES && !self.behind {
            return;
        }
        self.chores_at = now;
        self.behind = false;
        // Time that was not used is not saved up: a burst of copying would delay packets.
        let mut copies = (elapsed.min(2 * CHORES) * self.settings.copy_rate).as_secs() as usize;
        for &shard in &self.active {
            self.due.clear();
            match &mut self.shards[shard.index()].role {
                Role::Owner(owner)
                    if owner.is_serving() && owner.replica.log.bytes() < self.settings.log_bytes =>
                {
                    owner.set_time(now);
                    let expire = |state: &mut Transaction<'_, _, _>, slot| self.function.expire(state, slot);
                    self.events
                        .add(Event::RecordsExpired, owner.expire(ALARMS_AT_ONCE, &mut self.due, expire));
                    self.events.add(Event::RecordsCopied, owner.copy(&mut copies));
                }
                Role::Backup(backup) => backup.tend_timers(now, ALARMS_AT_ONCE, &mut self.due),
                _ => {}
            }
            self.behind |= self.due.len() == ALARMS_AT_ONCE;
        }
    }

    /// Releases packets, and sends batches and acknowledgements. `now` must be a fresh reading (rule 10).
    pub fn flush(&mut self, now: Time, output: &mut impl Output) {
        for at in 0..self.active.len() {
            let shard = self.active[at];
            self.flush_role(now, shard, output);
            if self.retry_waiting(now, shard, output) {
                self.flush_role(now, shard, output);
            }
            self.report_changes(shard);
        }
        self.active.retain(|shard| {
            let shard = &self.shards[shard.index()];
            !matches!(shard.role, Role::Bystander) || !shard.waiting.is_empty()
        });
    }

    /// When the engine needs another round even if nothing arrives.
    pub fn deadline(&self) -> Time {
        let wait = |shard: &ShardId| match &self.shards[shard.index()].role {
            _ if self.behind => Duration::ZERO,
            Role::Owner(owner) if owner.is_copying() => CHORES,
            Role::Owner(owner) if !owner.is_idle() => self.settings.retransmit,
            _ => IDLE_CHORES,
        };
        self.chores_at + self.active.iter().map(wait).min().unwrap_or(IDLE_CHORES)
    }

    /// Says through which member to hand packets to each node that this one cannot reach.
    pub fn set_detours(&mut self, detours: Vec<(NodeId, Member)>) {
        self.detours = detours;
    }

    /// This worker's copy of a shard, if it has one.
    pub fn store(&self, shard: ShardId) -> Option<&Store<F::Record, F::Derived>> {
        match &self.shards.get(shard.index())?.role {
            Role::Bystander => None,
            Role::Owner(owner) => Some(&owner.replica.store),
            Role::Backup(backup) => Some(&backup.replica.store),
        }
    }

    /// The shard's own time, if this worker owns it.
    pub fn owned_time(&self, now: Time, shard: ShardId) -> Option<ShardTime> {
        match &self.shards.get(shard.index())?.role {
            Role::Owner(owner) => Some(owner.replica.clock.time(now)),
            _ => None,
        }
    }

    /// What the state layer has counted.
    pub fn events(&self) -> &Tally<Event> {
        &self.events
    }

    /// The packets that the network function has dropped.
    pub fn drops(&self) -> &Tally<F::Drop> {
        &self.drops
    }

    fn handle_message(
        &mut self,
        now: Time,
        from: Member,
        term: Term,
        message: Message<'_>,
        output: &mut impl Output,
    ) -> Result<(), Event> {
        let shard = self.shards.get_mut(term.shard.index()).ok_or(Event::MessagesMalformed)?;
        // Rule 2. An old owner must get no acknowledgement, and an old acknowledgement must release nothing:
        // the same sequence number may by now stand for other changes. A later epoch will be sent again.
        if term.epoch != shard.epoch {
            return Err(Event::MessagesFenced);
        }
        let mut context = Context { now, settings: &self.settings, tally: &mut self.events, output };
        match &mut shard.role {
            Role::Bystander => Err(Event::MessagesFenced),
            Role::Owner(owner) => owner.handle(from, message, &mut context),
            Role::Backup(backup) => backup.handle(from, message, &mut context),
        }
    }

    fn flush_role(&mut self, now: Time, shard: ShardId, output: &mut impl Output) {
        match &mut self.shards[shard.index()].role {
            Role::Bystander => {}
            Role::Owner(owner) => {
                owner.flush(&mut Context { now, settings: &self.settings, tally: &mut self.events, output });
            }
            Role::Backup(backup) => backup.flush(output),
        }
    }

    fn activate(&mut self, shard: ShardId) {
        if let Err(at) = self.active.binary_search(&shard) {
            self.active.insert(at, shard);
        }
    }
}
