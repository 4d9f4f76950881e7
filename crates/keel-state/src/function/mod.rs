//! What a network function gives the state layer. A function knows nothing of replication: it reads and
//! writes records through a [`Transaction`], and the packets it forwards are held until those are safe.

mod burst;

pub use self::burst::BurstFunction;
use crate::{
    Cut, Derived, Key, Reason, Record, ShardId, ShardTime, Side, Slot, Splice, Store, Timeout, Transaction,
};

/// What becomes of a packet that is not dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It leaves by this side, as it was rewritten.
    Leaves(Side),
    /// The function has dealt with it, and has [emitted](Transaction::emit) whatever is to leave in its place.
    Taken,
}

/// What can be told about a packet without any state.
#[derive(Clone, Copy, Debug)]
pub struct Classified<P, K = Key> {
    /// The index in which to look for its record.
    pub index: usize,
    /// The key to look for.
    pub key: K,
    /// Whatever the function wants back in [`NetworkFunction::process`].
    pub parsed: P,
}

/// The same, with the types of one function.
pub type ClassifiedBy<F> =
    Classified<<F as NetworkFunction>::Parsed, <<F as NetworkFunction>::Record as Record>::Key>;

/// A NAT, a firewall, a load balancer. Each worker has its own, and runs it for all its shards.
pub trait NetworkFunction {
    /// What it keeps for each flow.
    type Record: Record;
    /// What it works out from those records.
    type Derived: Derived<Self::Record>;
    /// Headers, as found by `classify`.
    type Parsed: Copy;
    /// Why it drops packets.
    type Drop: Reason;

    /// The shard that has the state for a packet from `side`. This runs on every node that the packet passes, so
    /// it should read no more than it must.
    fn steer(&self, side: Side, packet: &[u8]) -> Result<ShardId, Self::Drop>;

    /// Checks a packet that has been steered to this worker, and says how to find its record.
    fn classify(&self, side: Side, packet: &[u8]) -> Result<ClassifiedBy<Self>, Self::Drop>;

    /// Whether a packet is plainly a flow's first, as a TCP SYN is. It has not been checked. An overloaded worker drops such
    /// packets before it hands them off.
    fn opens_flow(&self, _side: Side, _packet: &[u8]) -> bool {
        false
    }

    /// Any number that stands for the subscriber who sends or receives a packet, which has not been checked. An overloaded worker
    /// drops the packets of the heaviest. `None` is for a packet that is to be spared.
    fn subscriber_of(&self, _side: Side, _packet: &[u8]) -> Option<u64> {
        None
    }

    /// For a packet that has no record: the side that it came from, unless it may belong to a live flow all the same. An overloaded
    /// worker drops such packets first, but for an allowance for each side. By default they all share one.
    fn origin_of_new_flow(&self, _parsed: &Self::Parsed) -> Option<Side> {
        Some(Side::Inside)
    }

    /// Hears of a packet that is dropped unprocessed, since it has no shard or the worker is overloaded and knows no flow for it. It may have only its headers.
    #[inline(always)]
    fn note_refused(&mut self, _side: Side, _packet: &[u8]) {}

    /// Judges and rewrites a packet. `found` is the record that has the key from `classify`, if there is one.
    /// What is done with `state` stands even if the packet is dropped.
    fn process(
        &mut self,
        state: &mut Transaction<'_, Self::Record, Self::Derived>,
        parsed: &Self::Parsed,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, Self::Drop>;

    /// Asked after each packet that is to leave: how its length changes, if it does. It must stay under 64 KiB.
    #[inline(always)]
    fn take_splice(&mut self) -> Option<Splice> {
        None
    }

    /// If it keeps count of them: how many packets it has [taken](Fate::Taken) on purpose with none emitted in their place. The engine
    /// takes any others for [unaccounted](crate::Engine::unaccounted).
    fn consumed(&self) -> Option<u64> {
        None
    }

    /// For a record that packets keep alive: by how much each puts off its deadline, which it must set by [`ShardTime::after`]. Such a record
    /// does not expire while its shard cannot forward, and then has this long again (rule 9). Any other is due at its deadline.
    fn idle_timeout(&self, _record: &Self::Record) -> Option<Timeout> {
        None
    }

    /// The longest [`idle_timeout`](Self::idle_timeout) that any record can have.
    fn longest_idle_timeout(&self) -> Option<Timeout> {
        None
    }

    /// For a record that no packet prolongs and that must not end early, such as a port's rest: the longest that it can have been given.
    /// It then does not count a pause of its owner, which may have been a jump of a clock. A new copy hears of earlier pauses only if
    /// there is a [`longest_idle_timeout`](Self::longest_idle_timeout).
    fn fixed_lifetime(&self, _record: &Self::Record) -> Option<std::time::Duration> {
        None
    }

    /// Whether a `cut` may keep packets from a record that has an [`idle_timeout`](Self::idle_timeout). If so, it is treated as if its shard had stopped.
    /// By default every record needs some router on each side.
    fn is_hit_by(&self, _record: &Self::Record, cut: &Cut) -> bool {
        cut.is_of_whole_side()
    }

    /// For such a record that opened [while a router was lost](Transaction::lacks_routes): the side that it has never had a packet from, and when
    /// it opened. It gets no time back for a router that was lost on that side all the while.
    fn unanswered_since(&self, _record: &Self::Record) -> Option<(Side, ShardTime)> {
        None
    }

    /// Whether such a record may [sleep](crate::Vitality::Asleep) for a timeout after any fault, however short or doubtful. A function that says so
    /// must ask for the [vitality](Transaction::vitality) of each record that a packet finds.
    fn may_sleep(&self, _record: &Self::Record) -> bool {
        false
    }

    /// Such a record with another `deadline`, and with [the mark of a sleeper](Record::sleeps_under) or without, if it has room for one.
    fn rescheduled(&self, record: &Self::Record, deadline: ShardTime, _is_asleep: bool) -> Self::Record {
        let mut record = *record;
        record.set_deadline(deadline);
        record
    }

    /// For a record that sleeps: the time from which ending it would free its room at once. If there is one, expiry has it
    /// [give way](Self::give_way) ahead of the flows that open in a table which is nearly full.
    fn frees_room_at(&self, _derived: &Self::Derived, _record: &Self::Record) -> Option<ShardTime> {
        None
    }

    /// Ends the record in `slot`, which sleeps, for its room.
    fn give_way(&mut self, state: &mut Transaction<'_, Self::Record, Self::Derived>, slot: Slot) {
        self.expire(state, slot);
    }

    /// Whether a table of so many `records` has nearly used up the room that it may give to flows, if that is not all of it.
    /// They then expire as soon as they may, as when the table [is short of room](Derived::short_of_room).
    fn is_short_of_room(&self, _derived: &Self::Derived, _records: usize) -> bool {
        false
    }

    /// Whether [`expire`](Self::expire) is likely to leave a record in the table. It decides what is prefetched, and of records that are due together, these come last.
    fn outlives_expiry(&self, _record: &Self::Record) -> bool {
        false
    }

    /// Every node can now read `format`, and new records are to be in that (rule 20). Until it is told so, a function must write
    /// only the oldest format that it speaks. It must read all of them at any time.
    fn use_format(&mut self, _format: crate::Format) {}

    /// Whether a record of a `store` may stay once the cluster has only `format`. If not, it expires as it is converted.
    fn outlasts_upgrade(
        &self,
        _store: &Store<Self::Record, Self::Derived>,
        _record: &Self::Record,
        _format: crate::Format,
    ) -> bool {
        true
    }

    /// This worker may now own a shard that another has had, or that it has recovered. What it wrote as an earlier owner may have been undone.
    fn begin_owning(&mut self, _shard: ShardId) {}

    /// The deadline of the record in `slot` has passed: remove it, or give it a later one.
    fn expire(&mut self, state: &mut Transaction<'_, Self::Record, Self::Derived>, slot: Slot) {
        state.remove(slot);
    }
}
