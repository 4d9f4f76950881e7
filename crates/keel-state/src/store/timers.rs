//! Finds the records whose deadline has come, for four bytes a record.
//!
//! Each slot has an alarm, set no later than its record's deadline. Above the alarms stands a tree in which a
//! node is no later than any of its sixteen children. A packet that only postpones its flow's deadline, as
//! nearly all do, touches none of this: the alarm goes off early, and is set again then.
//!
//! There are two ways to find the alarms that are due. A [ring](Timers::ring) goes down the tree, and finds them all, to the millisecond.
//! A [sweep](Timers::sweep) goes round the table in order, and finds each up to a lap late, for a fraction of the cost.

use std::hint::select_unpredictable;

use arrayvec::ArrayVec;
use keel_memory::{Flat, prefetch, prefetch_element};

use zerocopy::FromZeros;

use crate::lanes::{LANES, Lanes};
use crate::{MAX_RECORDS, ShardId, ShardTime, Slot};

/// One cache line of alarms.
const FAN: usize = LANES;
const OFF: u32 = 0;
/// The sweep moves by one group of this level at a time, which is a *span* of 256 slots.
const SPAN_LEVEL: usize = 1;
const MOST_LEVELS: usize = MAX_RECORDS.ilog2().div_ceil(FAN.ilog2()) as usize;
/// A sweep that has kept its pace waits for so long, so that it finds enough alarms to fetch their records together.
const SWEEP_STEP_MS: usize = 4;
/// The alarms of so many spans are fetched together.
const SPANS_AHEAD: usize = 16;

#[derive(Clone, Copy, FromZeros)]
#[repr(C, align(64))]
struct Group([u32; FAN]);

pub(super) struct Timers {
    /// The slots' own alarms first, and last the level that is a single group.
    levels: ArrayVec<Flat<Group>, MOST_LEVELS>,
    /// The level and number of each group that a ring has looked at.
    visited: Vec<(usize, usize)>,
    sweep: Sweep,
}

/// Where the sweep stands.
#[derive(Default)]
struct Sweep {
    next_span: usize,
    /// When it was last asked to go on.
    asked_at: Option<ShardTime>,
    /// How far it is behind its pace. To keep to whole numbers, one span counts as many units as a lap has milliseconds.
    owed: usize,
}

impl Timers {
    pub fn new(capacity: usize) -> Self {
        let mut levels =
            ArrayVec::from_iter([FAN, FAN * FAN].map(|slots| Flat::zeroed(capacity.div_ceil(slots))));
        while let Some(groups @ 2..) = levels.last().map(|level| level.len()) {
            levels.push(Flat::zeroed(groups.div_ceil(FAN)));
        }
        Self { levels, visited: Vec::new(), sweep: Sweep::default() }
    }

    /// About, for all the levels.
    pub fn bytes_for(capacity: usize) -> usize {
        capacity.div_ceil(FAN - 1) * size_of::<Group>()
    }

    pub fn touch(&mut self) {
        self.levels.iter_mut().for_each(Flat::touch);
    }

    /// For an alarm that is to be turned off, or else `set`.
    #[inline(always)]
    pub fn prefetch(&self, slot: Slot, sets: bool) {
        prefetch_element(&self.levels[0], slot.index() / FAN);
        if sets {
            prefetch_element(&self.levels[SPAN_LEVEL], slot.index() / FAN / FAN);
        }
    }

    /// Makes the slot's alarm go off at `time` or sooner.
    #[inline(always)]
    pub fn set(&mut self, slot: Slot, time: ShardTime) {
        let [alarms, groups, above @ ..] = &mut self.levels[..] else { unreachable!("there are two levels") };
        let group = slot.index() / FAN;
        // Whether a group has an earlier alarm cannot be predicted, but a span nearly always has.
        for alarm in [&mut alarms[group].0[slot.index() % FAN], &mut groups[group / FAN].0[group % FAN]] {
            *alarm = select_unpredictable(is_after(*alarm, time), encode(time), *alarm);
        }
        let span = group / FAN;
        if above.first().is_some_and(|spans| is_after(spans[span / FAN].0[span % FAN], time)) {
            set_above(above, span, time);
        }
    }

    /// Turns the slot's alarm off. The levels above find out when they next ring.
    #[inline(always)]
    pub fn clear(&mut self, slot: Slot) {
        self.levels[0][slot.index() / FAN].0[slot.index() % FAN] = OFF;
    }

    pub fn clear_all(&mut self) {
        self.levels.iter_mut().for_each(|level| level.fill(Group([OFF; FAN])));
    }

    /// Turns off alarms that are due at `now` and lists their slots, until `due` holds `most`.
    ///
    /// It goes down a level at a time, so that the groups of each level are fetched together.
    pub fn ring(&mut self, now: ShardTime, most: usize, due: &mut Vec<Slot>) {
        let top = self.levels.len() - 1;
        self.visited.clear();
        self.visited.push((top, 0));
        let (mut next, mut room) = (0, most);
        while let Some(&(level, group)) = self.visited.get(next) {
            if next > 0 && self.visited[next - 1].0 != level {
                room = most;
            }
            next += 1;
            let mut ringing = self.levels[level][group].ringing(now);
            while ringing != 0 && room > 0 {
                let child = ringing.trailing_zeros() as usize;
                (ringing, room) = (ringing & (ringing - 1), room - 1);
                if level == 0 {
                    due.push(Slot((group * FAN + child) as u32));
                    self.levels[0][group].0[child] = OFF;
                } else {
                    prefetch(&self.levels[level - 1][group * FAN + child]);
                    self.visited.push((level - 1, group * FAN + child));
                }
            }
        }
        for &(level, group) in self.visited[1..].iter().rev() {
            self.levels[level + 1][group / FAN].0[group % FAN] = self.levels[level][group].earliest(now);
        }
    }

    /// Gives each shard's sweep a start of its own. Flows that open together lie together, at much the same place in every table, so
    /// a worker's sweeps would otherwise all find their work at once.
    pub fn stagger(&mut self, shard: ShardId) {
        let golden_part = usize::from(shard.0.wrapping_mul(40_503));
        self.sweep.next_span = (golden_part * self.levels[SPAN_LEVEL].len()) >> u16::BITS;
    }

    /// Moves the sweep on, at a pace of one lap in `lap_ms`. Turns off the alarms on its way that are due at `now` and lists their
    /// slots, until `due` holds about `most`. Returns whether it is still behind.
    pub fn sweep(&mut self, now: ShardTime, lap_ms: usize, most: usize, due: &mut Vec<Slot>) -> bool {
        // It keeps ahead by as much as it may wait.
        let (spans, lap_ms) = (self.levels[SPAN_LEVEL].len(), lap_ms - SWEEP_STEP_MS);
        // At first, or if time has gone back or has wrapped, this asks for a whole lap, which does no harm.
        let elapsed = self.sweep.asked_at.map_or(lap_ms, |at| now.0.wrapping_sub(at.0) as usize);
        if elapsed < SWEEP_STEP_MS && self.sweep.owed < lap_ms {
            return false;
        }
        self.sweep.asked_at = Some(now);
        self.sweep.owed = (self.sweep.owed + elapsed.min(lap_ms) * spans).min(lap_ms * spans);
        self.prefetch_spans((self.sweep.owed / lap_ms).min(SPANS_AHEAD), now);
        while self.sweep.owed >= lap_ms && self.ring_span(self.sweep.next_span, now, most, due) {
            self.sweep.owed -= lap_ms;
            self.sweep.next_span =
                if self.sweep.next_span + 1 == spans { 0 } else { self.sweep.next_span + 1 };
        }
        self.sweep.owed >= lap_ms
    }

    /// Prefetches the groups that have a due alarm, in so many of the spans that come next.
    #[inline]
    fn prefetch_spans(&self, count: usize, now: ShardTime) {
        for (span, groups) in
            self.levels[SPAN_LEVEL].iter().enumerate().skip(self.sweep.next_span).take(count)
        {
            let ringing = groups.ringing(now);
            if ringing == 0 {
                continue;
            }
            // One that is not due is replaced by the first, which costs less than a branch would.
            (0..FAN).for_each(|child| {
                prefetch_element(&self.levels[0], span * FAN + child * (ringing >> child & 1) as usize)
            });
        }
    }

    /// Returns whether it got through the whole span.
    #[inline]
    fn ring_span(&mut self, span: usize, now: ShardTime, most: usize, due: &mut Vec<Slot>) -> bool {
        let mut groups = self.levels[SPAN_LEVEL][span].ringing(now);
        if groups == 0 {
            return true;
        }
        while groups != 0 && due.len() < most {
            let child = groups.trailing_zeros() as usize;
            groups &= groups - 1;
            let (first, alarms) = ((span * FAN + child) * FAN, &mut self.levels[0][span * FAN + child]);
            let (mut ringing, earliest) = alarms.turn_off_due(now);
            while ringing != 0 {
                due.push(Slot(first as u32 + ringing.trailing_zeros()));
                ringing &= ringing - 1;
            }
            self.levels[SPAN_LEVEL][span].0[child] = earliest;
        }
        // The tree above is kept true, so that a ring can take over at any moment.
        let mut group = span;
        for level in SPAN_LEVEL..self.levels.len() - 1 {
            self.levels[level + 1][group / FAN].0[group % FAN] = self.levels[level][group].earliest(now);
            group /= FAN;
        }
        groups == 0
    }

    /// Whether any alarm may be due.
    pub fn is_ringing(&self, now: ShardTime) -> bool {
        self.levels[self.levels.len() - 1][0].ringing(now) != 0
    }
}

impl Group {
    /// A bit for each alarm that is due.
    #[inline]
    fn ringing(&self, now: ShardTime) -> u32 {
        let alarms = Lanes::new(self.0);
        (alarms.minus(Lanes::splat(now.0.wrapping_add(1))).negative() & !alarms.matching(u32::MAX, OFF))
            .into()
    }

    /// Returns a bit for each, and the earliest of the rest.
    #[inline]
    fn turn_off_due(&mut self, now: ShardTime) -> (u32, u32) {
        let (ringing, alarms) = (self.ringing(now), Lanes::new(self.0));
        // Those that are off already stay so, whichever way the comparison goes.
        self.0 = alarms.zeroed_where_negative(alarms.minus(Lanes::splat(now.0.wrapping_add(1)))).words();
        (ringing, self.earliest(now))
    }

    #[inline]
    fn earliest(&self, now: ShardTime) -> u32 {
        let alarms = Lanes::new(self.0);
        match alarms.minus(Lanes::splat(now.0)).least_where_nonzero(alarms) {
            i32::MAX => OFF,
            wait => now.0.wrapping_add_signed(wait),
        }
    }
}

/// Time zero would read as "off", so it becomes the millisecond after.
#[inline(always)]
fn encode(time: ShardTime) -> u32 {
    time.0.max(OFF + 1)
}

/// One that is off is after any time.
#[inline(always)]
fn is_after(alarm: u32, time: ShardTime) -> bool {
    (alarm == OFF) | (ShardTime(alarm).millis_since(time) > 0)
}

/// Brings the alarms that are over the one `at` this place in the first of the `levels` forward to `time`, and that one too.
#[inline(never)]
fn set_above(levels: &mut [Flat<Group>], mut at: usize, time: ShardTime) {
    for level in levels {
        let alarm = &mut level[at / FAN].0[at % FAN];
        if !is_after(*alarm, time) {
            return;
        }
        (*alarm, at) = (encode(time), at / FAN);
    }
}
