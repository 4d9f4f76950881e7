//! A shard's two copies, kept in step.

use std::time::Duration;

use super::{Network, first_entry, next_entry};
use crate::{
    BurstFunction, Channel, Engine, Entry, Epoch, Settings, ShardId, Side, Sizing, Stores, Time, Transaction,
};

/// One owner and one backup of every shard, for tests that care about a network function and not the protocol.
pub struct Pair<F: BurstFunction> {
    network: Network<F>,
    shards: u16,
    entry: Entry,
    /// Whether packets arrive at a third node, which parks all that it can, and not at the owner.
    pub parks: bool,
    /// Whether fills and resizes are left under way until time next [passes](Self::advance).
    pub lingers: bool,
    largest_write: usize,
}

impl<F: BurstFunction> Pair<F> {
    /// A pair that is ready for packets.
    pub fn new(
        shards: u16,
        function: impl FnMut() -> F,
        store: impl Stores<F::Record, F::Derived> + Clone + 'static,
    ) -> Self {
        Self::with_settings(Settings::new(shards.into()), function, store)
    }

    /// The same, with other bounds than the usual.
    pub fn with_settings(
        settings: Settings,
        function: impl FnMut() -> F,
        store: impl Stores<F::Record, F::Derived> + Clone + 'static,
    ) -> Self {
        let network = Network::new(3, Settings { park_from: Some(0), ..settings }, function, store);
        let (shards, entry) = (settings.shards as u16, first_entry(&[1, 2]));
        let mut pair = Self { network, shards, entry, parks: false, lingers: false, largest_write: 0 };
        pair.publish();
        pair
    }

    /// Sends a packet through, and returns all that left and by which side.
    pub fn send(&mut self, side: Side, packet: &[u8]) -> Vec<(Side, Vec<u8>)> {
        self.send_burst([(side, packet)])
    }

    /// The same for several that arrive together.
    pub fn send_burst<'a>(
        &mut self,
        packets: impl IntoIterator<Item = (Side, &'a [u8])>,
    ) -> Vec<(Side, Vec<u8>)> {
        self.network.inject_burst(self.holder(if self.parks { 2 } else { 0 }), packets);
        self.settle_write();
        self.network.emitted.drain(..).map(|(_, side, packet)| (side, packet)).collect()
    }

    /// Has the owner run a transaction that no packet asked for.
    pub fn transact(
        &mut self,
        shard: ShardId,
        run: impl FnOnce(&mut F, &mut Transaction<'_, F::Record, F::Derived>),
    ) {
        self.network.round(self.holder(0), |engine, now, _| _ = engine.transact(now, shard, run));
        self.settle_write();
    }

    /// The most bytes that the backup has been sent for one call of [`send`](Self::send) or [`transact`](Self::transact).
    pub fn largest_write(&self) -> usize {
        self.largest_write
    }

    fn settle_write(&mut self) {
        let (backup, mut bytes) = (self.holder(1), 0);
        self.network.settle_with(|it| {
            bytes += if it.to == backup && it.channel == Channel::Log { it.bytes.len() } else { 0 };
            true
        });
        self.largest_write = self.largest_write.max(bytes);
        assert_eq!(self.network.unaccounted(), 0, "packets were neither sent nor counted as dropped");
    }

    /// Lets transactions be refused from now on.
    pub fn expect_refusals(&mut self) {
        self.network.may_refuse = true;
    }

    /// The reports that have been released since the last call.
    pub fn take_reports(&mut self) -> Vec<(ShardId, Vec<u8>)> {
        std::mem::take(&mut self.network.reports)
    }

    /// Lets time pass in one step, and records expire.
    pub fn advance(&mut self, duration: Duration) {
        self.network.advance(duration);
        self.network.finish_work();
    }

    /// Lets time pass in which no engine runs. To them that is the same as a jump of their clocks.
    pub fn pause(&mut self, duration: Duration) {
        self.network.leaps_are_pauses = true;
        self.advance(duration);
        self.network.leaps_are_pauses = false;
    }

    /// The backup becomes the owner, and a node with no state becomes its backup and is filled. That counts as a planned move, and so as no fault.
    pub fn take_over(&mut self) {
        self.change_owner(crate::Cause::Move);
    }

    /// The same as a failover, after which records that are due sleep.
    pub fn fail_over(&mut self) {
        self.change_owner(crate::Cause::Takeover);
    }

    fn change_owner(&mut self, cause: crate::Cause) {
        // The old owner is not listed, so that it forgets its copy as if it had crashed.
        let holders = [1, 2].map(|place| self.holder(place));
        self.entry = Entry { past: Vec::new(), cause, ..next_entry(&self.entry, &holders) };
        self.publish();
    }

    /// The same, after the owner has died with a last transaction that the network holds up for `delay`.
    pub fn take_over_after_delay(
        &mut self,
        shard: ShardId,
        delay: Duration,
        run: impl FnOnce(&mut F, &mut Transaction<'_, F::Record, F::Derived>),
    ) {
        self.network.round(self.holder(0), |engine, now, _| _ = engine.transact(now, shard, run));
        let held_up = std::mem::take(&mut self.network.in_flight);
        self.network.down.push(self.holder(0));
        // So that the backup is seen to run meanwhile.
        (0..delay.as_millis() / 10).for_each(|_| self.network.advance(Duration::from_millis(10)));
        held_up.iter().for_each(|datagram| self.network.deliver(datagram));
        self.network.in_flight.clear();
        self.network.down.pop();
        self.take_over();
    }

    /// After a panic has been caught: whether it was the owner's. If so, that stays down and its backup takes over.
    pub fn take_over_from_panic(&mut self) -> bool {
        let is_owners = self.network.last_run == self.holder(0);
        if is_owners {
            self.network.down.push(self.holder(0));
            self.take_over();
        }
        is_owners
    }

    /// The backup is let go, and filled anew from the owner. The third node has a complete copy meanwhile.
    pub fn refill_backup(&mut self) {
        let [owner, backup, third] = [0, 1, 2].map(|place| self.holder(place));
        for holders in
            [&[owner, backup, third][..], &[owner, third], &[owner, third, backup], &[owner, backup]]
        {
            // An owner that has missed an epoch recovers anew.
            let epoch = Epoch(self.entry.epoch.0 + 3);
            self.entry = Entry { epoch, past: Vec::new(), ..next_entry(&self.entry, holders) };
            self.publish();
        }
    }

    /// Tells every engine that the cuts are over, and that the last so long was a partition.
    pub fn end_partition(&mut self, lasted: std::time::Duration) {
        let now = self.network.now;
        let start = crate::Time::from_nanos(now.as_nanos().saturating_sub(lasted.as_nanos() as u64));
        self.network.engines.iter_mut().for_each(|engine| engine.note_partition(now, start..now));
        self.set_cuts(&[]);
    }

    /// Tells every engine which cuts are in force.
    pub fn set_cuts(&mut self, cuts: &[crate::Cut]) {
        self.network.engines.iter_mut().for_each(|engine| engine.set_cuts(self.network.now, cuts));
    }

    /// Tells every engine which format the cluster uses.
    pub fn use_format(&mut self, format: crate::Format) {
        self.network.engines.iter_mut().for_each(|engine| engine.use_format(format));
    }

    /// Has the cluster use the newest format, and converts every record.
    pub fn finish_upgrade(&mut self) {
        let format = crate::Formats::RUNTIME.newest;
        self.use_format(format);
        for shard in (0..self.shards).map(ShardId) {
            let records = self.owner().store(shard).expect("it is the owner").records_from(crate::Slot(0));
            let upgraded =
                |(slot, record)| Some((slot, self.owner().upgraded(self.now(), shard, record, format)?));
            for (slot, record) in Vec::from_iter(records.filter_map(upgraded)) {
                self.transact(shard, |_, state| state.update(slot, &record));
            }
        }
    }

    /// The time on every engine.
    pub fn now(&self) -> Time {
        self.network.now
    }

    /// The present owner.
    pub fn owner(&self) -> &Engine<F> {
        &self.network.engines[self.holder(0)]
    }

    /// The same, for rehearsals.
    pub fn owner_mut(&mut self) -> &mut Engine<F> {
        let owner = self.holder(0);
        &mut self.network.engines[owner]
    }

    /// The function of every node.
    pub fn functions_mut(&mut self) -> impl Iterator<Item = &mut F> {
        self.network.engines.iter_mut().map(Engine::function_mut)
    }

    /// The present backup.
    pub fn backup(&self) -> &Engine<F> {
        &self.network.engines[self.holder(1)]
    }

    /// The same, for damage.
    pub fn backup_mut(&mut self) -> &mut Engine<F> {
        let backup = self.holder(1);
        &mut self.network.engines[backup]
    }

    /// The holders stay, in a later epoch, so that a backup without a table is filled.
    pub fn begin_epoch(&mut self) {
        for _ in 0..3 {
            self.entry =
                next_entry(&self.entry, &self.entry.holders().map(|it| it.node.index()).collect::<Vec<_>>());
            self.publish();
        }
    }

    /// The same, with entries that say how large the tables are, as those of a real cluster do.
    pub fn set_sizing(&mut self, sizing: Sizing) {
        self.entry.sizing = Some(sizing);
        self.begin_epoch();
    }

    /// The holders stay, in one later epoch, whose entries have the sizing that is made for it.
    pub fn resize(&mut self, sizing: impl FnOnce(Epoch) -> Sizing) {
        self.entry = Entry { past: Vec::new(), ..next_entry(&self.entry, &[0, 1].map(|it| self.holder(it))) };
        self.entry.sizing = Some(sizing(self.entry.epoch));
        self.publish();
    }

    fn holder(&self, place: usize) -> usize {
        (self.entry.owner.node.index() + place) % 3
    }

    fn publish(&mut self) {
        for shard in (0..self.shards).map(ShardId) {
            (0..3).for_each(|n| self.network.adopt(n, shard, &self.entry));
        }
        if self.lingers { self.network.settle() } else { self.network.finish_work() }
    }
}
