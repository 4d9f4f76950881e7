//! How an owner ends the records that are due, lets them sleep, and gives them back the time of a fault (rule 9).

use std::time::Duration;

use super::Owner;
use crate::faults;
use crate::picked::Picked;
use crate::time::GRACE_MS;
use crate::{BurstFunction, Derived, Due, Expired, NetworkFunction, Record, ShardTime, Slot, Vitality};

/// How long it takes to look at every alarm, while there is room. With the time that a fault takes to be seen, it is how late a record may expire (rule 9).
const SWEEP_LAP_MS: usize = 250;
/// The room in the gate that an expiry waits for.
const EMITTED_BY_EXPIRY: usize = 192;
/// What each packet that may have opened a flow earns for expiry. That is more than the flow will set off, with its port's rest.
const ALARMS_FOR_OPENING: usize = 4;
/// A record that a fault keeps is looked at this often at the least, since what it may keep can change.
const LONGEST_RECHECK_MS: u32 = 5000;
/// And this often at the most.
const SHORTEST_RECHECK_MS: u32 = 250;
/// An alarm that waits for a fault to be seen is put off by no more at a time. Should room return, the sweep waits for that once more.
const LONGEST_WAIT_FOR_FAULT_MS: u32 = 300;
/// How many sleepers give way for each flow that opens while the table is nearly full.
const ROOM_FOR_OPENING: usize = 2;
/// Those that timed out last go first: one that could have given way for so long stays, unless the others do not make enough room.
const FIRST_TO_GO_MS: i32 = 1500;
/// A fault's sleepers are all due together. If they are more than this, they are removed over so long, in the order of their slots.
const MANY_SLEEPERS: usize = 1024;
const LINGER_MS: usize = 30_000;
/// All that so many expiries touch is fetched together.
const EXPIRED_AT_ONCE: usize = 64;
/// How many records the walk passes in one turn.
const WALKED_AT_ONCE: usize = 128;

impl<R: Record, D: Derived<R>> Owner<R, D> {
    /// How many alarms expiry may look at in this turn: the `usual` number while the log has room to spare, and once it is behind, all
    /// that new flows have earned.
    ///
    /// Each removal is logged whole, so when many are due at once they could fill the log and keep packets waiting behind them, or
    /// crowd out the new copy until the retained log is at its bound. Expiring late does less harm than either, though more in a table
    /// that is short of room. But what was earned waits for no room, or else new flows could take it all, and fill the table.
    pub fn take_alarms<F: NetworkFunction<Record = R, Derived = D>>(
        &mut self,
        usual: usize,
        log_bytes: usize,
        function: &F,
    ) -> usize {
        let openings = std::mem::take(&mut self.openings);
        if openings > 0 {
            self.opened_at = self.writer.now;
        }
        self.room_wanted = match self.store.sleepers() > 0 && self.is_nearly_full(function) {
            true => (self.room_wanted + openings * ROOM_FOR_OPENING).min(self.store.capacity() / 8),
            false => 0,
        };
        let earned = openings * ALARMS_FOR_OPENING;
        let share = log_bytes / if self.is_short_of_room(function) { 4 } else { 8 };
        let lag =
            self.copy_from.map_or(0, |reached| self.copy_is_due_at().index().saturating_sub(reached.index()));
        let copy_is_behind = lag > self.store.capacity() / 16 || self.is_short_of_log();
        if !self.is_serving() || self.is_at_bound() || copy_is_behind || !self.gate_can_take_expiry() {
            return 0;
        }
        let earned = if self.has_more_due { earned } else { earned.min(usual) };
        if self.log.uncommitted_bytes() <= share { earned.max(usual) } else { earned }
    }

    #[inline]
    fn is_short_of_room<F: NetworkFunction<Record = R, Derived = D>>(&self, function: &F) -> bool {
        self.is_nearly_full(function) || self.store.derived().short_of_room()
    }

    #[inline]
    fn is_nearly_full<F: NetworkFunction<Record = R, Derived = D>>(&self, function: &F) -> bool {
        self.store.is_nearly_full()
            || function.is_short_of_room(self.store.derived(), self.store.used().records as usize)
    }

    /// An expiry may emit a report or two. If many that are due together found the gate full, the same would at every try.
    fn gate_can_take_expiry(&self) -> bool {
        self.gate.is_empty() || self.gate.has_room_for(&[0; EMITTED_BY_EXPIRY])
    }

    /// Looks at about `most` due alarms, and returns how many records expired and whether there is more to do.
    pub fn expire<F: BurstFunction<Record = R, Derived = D>>(
        &mut self,
        most: usize,
        due: &mut Vec<Slot>,
        function: &mut F,
    ) -> (usize, bool) {
        self.expect_serving();
        // While room is short, a record that waited for the sweep might cost a subscriber a new flow.
        let is_exact = self.is_short_of_room(function);
        let horizon =
            self.writer.time.minus_millis(if is_exact { 0 } else { self.writer.faults.notice_ms() });
        let more = match is_exact {
            _ if !self.put_off.is_empty() => {
                due.clear();
                due.append(&mut self.put_off);
                true
            }
            true => self.store.ring(horizon, most, due),
            false => self.store.sweep(horizon, SWEEP_LAP_MS, most, due),
        };
        let expired = due.chunks(EXPIRED_AT_ONCE).map(|due| self.expire_some(due, horizon, function)).sum();
        self.has_more_due = more || !self.put_off.is_empty();
        (expired, self.has_more_due)
    }

    /// Deals with the alarms of some `slots`, and returns how many records expired. Those that fare alike come in a row, here and then on each
    /// backup, so that the processor can predict them.
    #[inline(never)]
    fn expire_some<F: BurstFunction<Record = R, Derived = D>>(
        &mut self,
        slots: &[Slot],
        horizon: ShardTime,
        function: &mut F,
    ) -> usize {
        let [mut early, mut ending, mut outliving] = [Picked::<_, EXPIRED_AT_ONCE>::new(Slot(0)); 3];
        for &slot in slots {
            let Some(record) = self.store.get(slot) else { continue };
            let (is_due, outlives) = (is_due(record, horizon), function.outlives_expiry(record));
            early.push_if(!is_due, slot);
            ending.push_if(is_due & !outlives, slot);
            outliving.push_if(is_due & outlives, slot);
        }
        ending.iter().for_each(|&slot| self.store.expect_expiry(slot, true));
        outliving.iter().for_each(|&slot| self.store.expect_expiry(slot, false));
        early.iter().for_each(|&slot| self.store.rearm(slot, horizon.plus_millis(1)));
        self.end_all(&ending, horizon, function) + self.end_all(&outliving, horizon, function)
    }

    /// Returns how many of these records it has not kept.
    #[inline(never)]
    fn end_all<F: BurstFunction<Record = R, Derived = D>>(
        &mut self,
        due: &[Slot],
        horizon: ShardTime,
        function: &mut F,
    ) -> usize {
        let (may_keep, has_skips) =
            (self.writer.faults.matter(self.writer.time), !self.log.clock.skips.is_empty());
        let is_exact = horizon == self.writer.time;
        let (mut expired, mut has_room) = (0, self.gate_can_take_expiry());
        for &slot in due {
            if !has_room {
                self.put_off.push(slot);
            } else if self.store.get(slot).is_some_and(|record| is_due(record, horizon)) {
                // That was asked again because an expiry before it may have changed it.
                if may_keep && self.keep(slot, horizon, function)
                    || has_skips && self.keep_for_skips(slot, horizon, function)
                    || is_exact && self.keep_for_unseen_fault(slot, function)
                {
                    has_room = self.gate_can_take_expiry();
                    continue;
                }
                expired += 1;
                if self.end_if_plain(slot, may_keep, function) {
                    continue;
                }
                self.end(slot, function);
                has_room = self.gate_can_take_expiry();
            }
            self.store.rearm(slot, horizon.plus_millis(1));
        }
        expired
    }

    #[inline(never)]
    fn end<F: BurstFunction<Record = R, Derived = D>>(&mut self, slot: Slot, function: &mut F) {
        self.transact(|state| function.expire(state, slot));
    }

    /// Does what the `function` [says](BurstFunction::expire_plain) of a record, as a transaction would. Returns whether it said anything.
    #[inline(always)]
    fn end_if_plain<F: BurstFunction<Record = R, Derived = D>>(
        &mut self,
        slot: Slot,
        may_keep: bool,
        function: &F,
    ) -> bool {
        let (Some(&old), now) = (self.store.get(slot), self.writer.time) else { return false };
        let overdue_ms = if may_keep { 0 } else { faults::overdue_ms(now, old.deadline()) };
        let due =
            Due { shard: self.term.shard, record: &old, derived: self.store.derived(), now, overdue_ms };
        let Some(expired) = function.expire_plain(due) else { return false };
        self.store.expect_intact(slot, &old);
        self.writer.write(
            &mut self.log,
            self.term.epoch,
            #[inline(always)]
            |changes| match expired {
                Expired::Removed => {
                    changes.fill.send_once(slot, &old);
                    changes.remove(slot, &old);
                    self.store.remove_known(slot, &old);
                }
                Expired::Changed(added) => {
                    let new = added.added_to(&old);
                    changes.replace(slot, &old, &new);
                    self.store.renew(slot, &old, &new);
                    self.store.expect_consistent();
                }
            },
        );
        true
    }

    /// Sets the alarm of a record that is due again, if a fault may have kept a packet from it, or has it give way. Returns
    /// whether it has done either.
    #[inline(never)]
    fn keep<F: NetworkFunction<Record = R, Derived = D>>(
        &mut self,
        slot: Slot,
        horizon: ShardTime,
        function: &mut F,
    ) -> bool {
        let (now, faults) = (self.writer.time, &self.writer.faults);
        let Some(record) = self.store.get(slot) else { return false };
        let Some(timeout) = function.idle_timeout(record) else { return false };
        let left_ms = faults.sleep_left_ms(now, timeout.millis() + self.linger_ms(slot));
        // A fault matters for the longest timeout, which is hours after it has ceased to for most records.
        if left_ms == 0 && !faults.may_move_deadlines(now) {
            return false;
        }
        let record = *record;
        let (vitality, overdue_ms) =
            (faults.vitality(now, function, &record, slot), now.age_of(record.deadline()));
        // Most faults are soon over, so the first looks come sooner.
        let recheck_ms = overdue_ms.clamp(SHORTEST_RECHECK_MS, LONGEST_RECHECK_MS);
        let wait_ms = match vitality {
            Vitality::Overdue if left_ms > 0 && self.may_linger(&record, function) => {
                self.offer_room(slot, &record, function).min(left_ms)
            }
            Vitality::Overdue => return false,
            // Until it is past its grace, the fast path may give it an earlier deadline, and would leave its alarm alone.
            Vitality::Live if !now.is_past(record.deadline()) => GRACE_MS,
            Vitality::Live => {
                let left_ms = faults.due_at(now, function, &record, slot).age_of(now);
                recheck_ms.min(left_ms + GRACE_MS + 1)
            }
            // It stands in the way of a smaller table.
            Vitality::Asleep if self.store.used().records > self.store.usable().records => return false,
            Vitality::Asleep | Vitality::Owed => {
                if self.room_wanted > 0
                    && self
                        .room_in_ms(&record, function)
                        .is_some_and(|in_ms| self.wants_room(-in_ms, function))
                {
                    self.room_wanted -= 1;
                    self.transact(|state| function.give_way(state, slot));
                    self.store.rearm(slot, horizon.plus_millis(1));
                    return true;
                }
                let is_unpaid = faults.paid_deadline(function, &record, slot) != record.deadline();
                let deadline = faults::aged(record.deadline(), vitality == Vitality::Owed || is_unpaid, now);
                let is_new = record.sleeps_under().is_none();
                if (is_new || deadline != record.deadline()) && !self.put_to_sleep(slot, deadline, function) {
                    return false;
                }
                self.offer_room(slot, &record, function).min(if left_ms > 0 {
                    left_ms
                } else {
                    timeout.millis()
                })
            }
        };
        self.store.postpone_alarm(slot, horizon.plus_millis(wait_ms));
        true
    }

    /// The same as [`keep`](Self::keep) for a record that is only just due, and may have lost a packet in a fault that nobody has seen yet.
    #[inline(never)]
    fn keep_for_unseen_fault<F: NetworkFunction<Record = R, Derived = D>>(
        &mut self,
        slot: Slot,
        function: &F,
    ) -> bool {
        let (now, record) = (self.writer.time, self.store.get(slot));
        let Some(record) = record.filter(|it| function.idle_timeout(it).is_some()) else { return false };
        let left_ms = self.writer.faults.notice_ms().saturating_sub(now.age_of(record.deadline()));
        if left_ms > 0 {
            self.store.postpone_alarm(slot, now.plus_millis(left_ms.min(LONGEST_WAIT_FOR_FAULT_MS)));
        }
        left_ms > 0
    }

    fn room_in_ms<F: NetworkFunction<Record = R, Derived = D>>(
        &self,
        sleeper: &R,
        function: &F,
    ) -> Option<i32> {
        function.frees_room_at(self.store.derived(), sleeper).map(|at| at.millis_since(self.writer.time))
    }

    /// Lets new flows find a sleeper if its room could be had now. Returns how soon it is to be looked at again.
    fn offer_room<F: NetworkFunction<Record = R, Derived = D>>(
        &mut self,
        slot: Slot,
        sleeper: &R,
        function: &F,
    ) -> u32 {
        if let Some(in_ms @ 1..) = self.room_in_ms(sleeper, function) {
            return LONGEST_RECHECK_MS.min(in_ms as u32);
        }
        self.store.offer_room(slot);
        LONGEST_RECHECK_MS
    }

    /// Whether a sleeper is to give way, whose room could have been had for so long.
    fn wants_room<F: NetworkFunction<Record = R, Derived = D>>(&self, free_ms: i32, function: &F) -> bool {
        let least = if free_ms < FIRST_TO_GO_MS { 0 } else { self.store.capacity() / 64 };
        free_ms >= 0 && self.room_wanted > least && self.is_nearly_full(function)
    }

    /// For how long after the end of its sleep the record in `slot` may stay. No packet wakes it then, and it gives way as any sleeper does.
    fn linger_ms(&self, slot: Slot) -> u32 {
        if self.store.sleepers() > MANY_SLEEPERS {
            (LINGER_MS * slot.index() / self.store.capacity()) as u32
        } else {
            0
        }
    }

    /// None does that is in the way, or has been ended on purpose.
    fn may_linger<F: NetworkFunction<Record = R, Derived = D>>(&self, record: &R, function: &F) -> bool {
        record.sleeps_under().is_some()
            && self.room_wanted == 0
            && self.store.used().records <= self.store.usable().records
            && !record.deadline().is_long_before(self.writer.time)
            && function.may_sleep(record)
    }

    /// The same as [`keep`](Self::keep) for a record that lasts for a fixed time, if some of that [may not have passed](crate::skips).
    #[inline(never)]
    fn keep_for_skips<F: NetworkFunction<Record = R, Derived = D>>(
        &mut self,
        slot: Slot,
        horizon: ShardTime,
        function: &F,
    ) -> bool {
        let Some(record) = self.store.get(slot) else { return false };
        let Some(lifetime) = function.fixed_lifetime(record) else { return false };
        let overdue = Duration::from_millis(self.writer.time.0.wrapping_sub(record.deadline().0).into());
        let skipped = self.log.clock.skips.since(self.writer.age.saturating_sub(overdue + lifetime));
        let left_ms = skipped.saturating_sub(overdue).as_millis() as u32;
        if left_ms > 0 {
            // Skips that add up to weeks would take its deadline round, and it would then be kept for weeks more.
            if overdue > Duration::from_hours(24) {
                let mut record = *record;
                record.set_deadline(self.writer.time.plus_millis(left_ms));
                self.rewrite(slot, &record);
            }
            self.store.postpone_alarm(slot, horizon.plus_millis(left_ms.min(LONGEST_RECHECK_MS)));
        }
        left_ms > 0
    }

    /// Returns false if the record has to give way. No new flow can find one that bears no mark, so that does once flows open in a table that is nearly full.
    fn put_to_sleep<F: NetworkFunction<Record = R, Derived = D>>(
        &mut self,
        slot: Slot,
        deadline: ShardTime,
        function: &F,
    ) -> bool {
        let record = *self.store.get(slot).expect("it is due");
        let asleep = function.rescheduled(&record, deadline, true);
        let is_opening = self.writer.now.since(self.opened_at).as_millis() < LONGEST_RECHECK_MS.into();
        if asleep.sleeps_under().is_none() && is_opening && self.store.is_nearly_full() {
            return false;
        }
        if asleep.as_bytes() != record.as_bytes() {
            self.rewrite(slot, &asleep);
        }
        true
    }

    fn rewrite(&mut self, slot: Slot, record: &R) {
        self.transact(|state| {
            state.get(slot);
            state.update(slot, record);
        });
    }

    /// Goes on paying the shard's debts, while the log has room to spare. Returns how many records it has paid, and whether there is more to do.
    #[inline]
    pub fn walk<F: NetworkFunction<Record = R, Derived = D>>(
        &mut self,
        log_bytes: usize,
        function: &F,
    ) -> (usize, bool) {
        match self.writer.faults.debts.next_slot() {
            Some(_) if self.log.uncommitted_bytes() <= log_bytes / 8 => self.walk_on(function),
            _ => (0, false),
        }
    }

    #[inline(never)]
    fn walk_on<F: NetworkFunction<Record = R, Derived = D>>(&mut self, function: &F) -> (usize, bool) {
        let mut paid = 0;
        for _ in 0..WALKED_AT_ONCE {
            let Some(from) = self.writer.faults.debts.next_slot() else { return (paid, false) };
            let slot = self.store.next_record(from);
            if let Some((slot, &record)) = slot.and_then(|slot| Some((slot, self.store.get(slot)?))) {
                self.store.prefetch_ahead_of(slot);
                let deadline = self.writer.faults.paid_deadline(function, &record, slot);
                if deadline != record.deadline() {
                    let sleeps_on = record.sleeps_under().is_some() && self.writer.time.is_past(deadline);
                    self.rewrite(slot, &function.rescheduled(&record, deadline, sleeps_on));
                    paid += 1;
                }
            }
            self.writer.faults.debts.pass(slot, self.log.last().next());
        }
        (paid, true)
    }
}

#[inline(always)]
fn is_due(record: &impl Record, horizon: ShardTime) -> bool {
    horizon.millis_since(record.deadline()) >= 0
}
