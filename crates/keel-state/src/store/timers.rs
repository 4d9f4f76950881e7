//! Finds the records whose deadline has come, to the millisecond, for four bytes a record.
//!
//! Each slot has an alarm, set no later than its record's deadline. Above the alarms stands a tree in which a
//! node is no later than any of its sixteen children. A packet that only postpones its flow's deadline, as
//! nearly all do, touches none of this: the alarm goes off early, and is set again then.

use keel_memory::Flat;

use crate::{ShardTime, Slot};

/// One cache line of alarms.
const FAN: usize = 16;
const OFF: u32 = 0;

pub(super) struct Timers {
    /// The slots' own alarms first, and last the level that is a single group.
    levels: Vec<Flat<[u32; FAN]>>,
}

impl Timers {
    pub fn new(capacity: usize) -> Self {
        let mut levels = vec![Flat::zeroed(capacity.div_ceil(FAN))];
        while let Some(groups @ 2..) = levels.last().map(|level| level.len()) {
            levels.push(Flat::zeroed(groups.div_ceil(FAN)));
        }
        Self { levels }
    }

    pub fn touch(&mut self) {
        self.levels.iter_mut().for_each(Flat::touch);
    }

    /// Makes the slot's alarm go off at `time` or sooner.
    pub fn set(&mut self, slot: Slot, time: ShardTime) {
        let mut at = slot.index();
        for level in &mut self.levels {
            let alarm = &mut level[at / FAN][at % FAN];
            if wait(*alarm, time) <= 0 {
                return;
            }
            *alarm = encode(time);
            at /= FAN;
        }
    }

    /// Turns the slot's alarm off. The levels above find out when they next ring.
    pub fn clear(&mut self, slot: Slot) {
        self.levels[0][slot.index() / FAN][slot.index() % FAN] = OFF;
    }

    /// Turns off alarms that are due at `now` and lists their slots, until `due` holds `most`.
    pub fn ring(&mut self, now: ShardTime, most: usize, due: &mut Vec<Slot>) {
        self.ring_group(self.levels.len() - 1, 0, now, most, due);
    }

    /// Returns the earliest alarm left in the group.
    fn ring_group(
        &mut self,
        level: usize,
        group: usize,
        now: ShardTime,
        most: usize,
        due: &mut Vec<Slot>,
    ) -> u32 {
        for child in 0..FAN {
            if wait(self.levels[level][group][child], now) > 0 || due.len() >= most {
                continue;
            }
            let below = group * FAN + child;
            self.levels[level][group][child] = if level == 0 {
                due.push(Slot(below as u32));
                OFF
            } else {
                self.ring_group(level - 1, below, now, most, due)
            };
        }
        self.levels[level][group].into_iter().min_by_key(|&alarm| wait(alarm, now)).unwrap_or(OFF)
    }
}

/// Time zero would read as "off", so it becomes the millisecond after.
fn encode(time: ShardTime) -> u32 {
    time.0.max(OFF + 1)
}

#[inline]
fn wait(alarm: u32, now: ShardTime) -> i32 {
    if alarm == OFF { i32::MAX } else { ShardTime(alarm).millis_since(now) }
}
