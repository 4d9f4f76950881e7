//! What has happened to the map and the clocks, which both judges must allow for.

use keel_state::{Entry, Epoch, Member, ShardId};

use crate::setup::Setup;
use crate::silences::Silences;
use crate::{MILLISECOND, Nanos, SECOND};

pub struct Timeline {
    hold: Nanos,
    rest: Nanos,
    /// By shard: each time that it lost its state, and how far clocks had jumped by then.
    losses: Vec<Vec<(Nanos, Nanos)>>,
    /// By shard: the owner in each epoch.
    owners: Vec<Vec<(Epoch, Member)>>,
    /// A clock that jumps ahead can end a flow that much early. One that stops, or a batch that is held up, can
    /// end it that much late.
    jumped: Nanos,
    stopped: Nanos,
    delayed: Nanos,
    /// What the calendar would have read when the run began.
    calendar_ms: u64,
    pub silences: Silences,
}

impl Timeline {
    pub fn new(setup: &Setup) -> Self {
        Self {
            hold: setup.engine.hold.as_nanos() as Nanos,
            rest: setup.timeouts.rest,
            losses: vec![Vec::new(); setup.control.shards],
            owners: vec![Vec::new(); setup.control.shards],
            jumped: 0,
            stopped: 0,
            delayed: 0,
            calendar_ms: 0,
            silences: Silences::default(),
        }
    }

    pub fn note_entry(&mut self, shard: ShardId, entry: &Entry) {
        self.owners[shard.index()].push((entry.epoch, entry.owner));
    }

    pub fn note_loss(&mut self, now: Nanos, shard: ShardId) {
        self.losses[shard.index()].push((now, self.jumped));
    }

    pub fn note_jump(&mut self, by: Nanos) {
        self.jumped += by;
    }

    /// Every clock has jumped, and the calendar with them.
    pub fn note_leap(&mut self, by: Nanos) {
        self.note_jump(by);
        self.calendar_ms += by / MILLISECOND;
    }

    pub fn set_calendar(&mut self, at_start_ms: u64) {
        self.calendar_ms = at_start_ms;
    }

    /// Milliseconds since 1970, for a time since the last leap.
    pub fn calendar_ms(&self, at: Nanos) -> u64 {
        self.calendar_ms + at / MILLISECOND
    }

    /// Whether no node of this run has written the shard's entry.
    pub fn is_unwritten(&self, shard: ShardId) -> bool {
        self.owners[shard.index()].is_empty()
    }

    pub fn note_stopped_clock(&mut self, lasts: Nanos) {
        self.stopped += lasts;
    }

    pub fn note_delay(&mut self, lasts: Nanos) {
        self.delayed += lasts;
    }

    /// How far clocks have jumped.
    pub fn jumped(&self) -> Nanos {
        self.jumped
    }

    /// How long batches may have been held up in all.
    pub fn delayed(&self) -> Nanos {
        self.delayed
    }

    /// How many times a shard has lost its state.
    pub fn era(&self, shard: ShardId) -> u32 {
        self.losses[shard.index()].len() as u32
    }

    /// When the loss that began an era was, and how far clocks had jumped by then.
    pub fn loss_before(&self, shard: ShardId, era: u32) -> Option<(Nanos, Nanos)> {
        era.checked_sub(1).map(|loss| self.losses[shard.index()][loss as usize])
    }

    /// Whether an entry after `epoch` has named an owner other than `member`.
    pub fn is_deposed(&self, shard: ShardId, member: Member, epoch: Epoch) -> bool {
        self.owners[shard.index()].iter().any(|&(later, owner)| later > epoch && owner != member)
    }

    /// The longest that a gate may hold a packet, by true time.
    pub fn longest_hold(&self) -> Nanos {
        self.hold + self.hold / 1000 + self.stopped
    }

    /// When every shard that lost its state must be open again.
    pub fn closed_until(&self) -> Nanos {
        self.losses.iter().flatten().map(|(at, _)| at + self.rest + self.delayed + SECOND).max().unwrap_or(0)
    }
}
