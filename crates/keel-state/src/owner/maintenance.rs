//! What an owner writes to its log with no packet to prompt it: expiries, digests, and the copy for a new backup.

use super::Owner;
use crate::ahead::in_groups;
use crate::outages::{GRACE_MS, RECHECK_MS};
use crate::partial_outages::{FULLEST, PartialOutages};
use crate::round_trip::WINDOW;
use crate::transaction::is_overdue;
use crate::{Derived, NetworkFunction, Record, ShardTime, Slot, Time, Timeout, Vitality, fill};

/// How long it takes to look at every alarm, while there is room. With the grace, it is how late a record may expire (rule 9).
const SWEEP_LAP_MS: usize = 250;
/// The room in the gate that an expiry waits for.
const EMITTED_BY_EXPIRY: usize = 192;
/// What each packet that may have opened a flow earns for expiry. That is more than the flow will set off, with its port's rest.
const ALARMS_FOR_OPENING: usize = 4;
/// Records that a cut keeps are looked at again and again, in case their room is needed: a shard's at this pace, and each at least this often.
const RECHECKS_IN_MS: u32 = 4;
const LONGEST_RECHECK_MS: u32 = 5000;

/// Records that the background copy passes in one transaction. Two such runs about fill a batch.
const LONGEST_RUN: usize = 14;
/// So many batches' worth of fill may be on its way without being taken for a sign that the backup is behind. With none, the
/// copy would wait a round trip after each step. With more, packets' batches would have to wait until they are full.
const COPY_BATCHES_AHEAD: usize = 4;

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
        let earned = std::mem::take(&mut self.openings) * ALARMS_FOR_OPENING;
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
        self.store.short_of_room()
            || function.is_short_of_room(self.store.derived(), self.store.used().records as usize)
    }

    /// An expiry may emit a report or two. If many that are due together found the gate full, the same would at every try.
    fn gate_can_take_expiry(&self) -> bool {
        self.gate.is_empty() || self.gate.has_room_for(&[0; EMITTED_BY_EXPIRY])
    }

    /// Looks at about `most` due alarms, and returns how many records expired and whether there is more to do.
    pub fn expire<F: NetworkFunction<Record = R, Derived = D>>(
        &mut self,
        most: usize,
        due: &mut Vec<Slot>,
        function: &mut F,
    ) -> (usize, bool) {
        // While room is short, a record that waited for the sweep might cost a subscriber a new flow.
        let is_exact = self.is_short_of_room(function);
        let horizon = self.writer.time.minus_millis(if is_exact { 0 } else { GRACE_MS });
        let more = match is_exact {
            _ if !self.put_off.is_empty() => {
                due.clear();
                due.append(&mut self.put_off);
                true
            }
            true => self.store.ring(horizon, most, due),
            false => self.store.sweep(horizon, SWEEP_LAP_MS, most, due),
        };
        let soonest = ShardTime(horizon.0.wrapping_add(1));
        let has_expired = |record: &&R| horizon.millis_since(record.deadline()) >= 0;
        let mut kept = 0;
        for at in 0..due.len() {
            match self.store.get(due[at]).filter(has_expired) {
                Some(_) => (due[kept], kept) = (due[at], kept + 1),
                None => self.store.rearm(due[at], soonest),
            }
        }
        due.truncate(kept);
        if self.log.outages.may_spare(self.writer.time) {
            self.spare(due, horizon, function);
        }
        let mut expired = 0;
        for (later, group) in in_groups(due, 0) {
            for &slot in later {
                match self.store.get(slot).is_some_and(|record| function.outlives_expiry(record)) {
                    true => self.store.prefetch_closing(slot),
                    false => self.store.prefetch_change(slot, None),
                }
            }
            for &slot in group {
                if !self.gate_can_take_expiry() {
                    self.put_off.push(slot);
                } else if self.store.get(slot).filter(has_expired).is_some() {
                    // That was asked again because an expiry before it may have changed it.
                    if self.log.outages.cuts.matter() && self.keep_for_cut(slot, horizon, function) {
                        continue;
                    }
                    self.transact(|state| function.expire(state, slot));
                    expired += 1;
                }
                self.store.rearm(slot, soonest);
            }
        }
        self.has_more_due = more || !self.put_off.is_empty();
        (expired, self.has_more_due)
    }

    /// Takes the records that an outage may have kept a packet from out of `due`, and sets their alarms for the end of their grace.
    ///
    /// Routers that seem lost may still send packets. If flows go on opening, those that have had one in the outage are kept only while there is room.
    #[inline(never)]
    fn spare<F: NetworkFunction<Record = R, Derived = D>>(
        &mut self,
        due: &mut Vec<Slot>,
        horizon: ShardTime,
        function: &F,
    ) {
        let now = self.writer.time;
        let is_filling = self.is_filling();
        due.retain(|&slot| {
            let Some(record) = self.store.get(slot) else { return true };
            let timeout = self.log.outages.timeouts.timeout_of(function, record);
            let grace_ms = self.log.outages.grace_ms(now, record.deadline(), timeout);
            let may_give_way = is_filling && self.log.outages.is_reached(record.deadline(), timeout);
            let wait_ms = match may_give_way {
                // Until it is overdue, the fast path may give it a deadline within the grace, and would leave its alarm alone.
                _ if !is_overdue(record, now) => grace_ms.min(GRACE_MS),
                true if self.fullness(record, function) >= FULLEST => 0,
                true => grace_ms.min(self.recheck_ms(record)),
                false => grace_ms,
            };
            if wait_ms > 0 {
                if self.log.outages.is_unrouted {
                    self.store.note_suspended(slot);
                }
                self.store.rearm(slot, ShardTime(horizon.0.wrapping_add(wait_ms)));
            }
            wait_ms == 0
        });
    }

    /// Sets the alarm of a record that is due again, if a cut may have kept a packet from it and there is room. Returns whether it has.
    #[inline(never)]
    fn keep_for_cut<F: NetworkFunction<Record = R, Derived = D>>(
        &mut self,
        slot: Slot,
        horizon: ShardTime,
        function: &F,
    ) -> bool {
        let now = self.writer.time;
        let Some(record) = self.store.get(slot) else { return false };
        let Some(reprieve) = self.log.outages.reprieve(now, function, record) else { return false };
        if self.fullness(record, function) >= if self.is_filling() { reprieve.fullest } else { FULLEST } {
            return false;
        }
        let mut wait_ms = GRACE_MS;
        if is_overdue(record, now) {
            wait_ms = self.recheck_ms(record).min(reprieve.lasts.as_millis() as u32 + 1);
            let dormant_since = (reprieve.vitality == Vitality::Dormant).then_some(now);
            if let Some(changed) = function.with_dormancy(record, dormant_since) {
                self.transact(|state| {
                    state.get(slot);
                    state.update(slot, &changed);
                });
            }
        }
        if reprieve.vitality == Vitality::Suspended {
            self.store.note_suspended(slot);
        }
        self.store.rearm(slot, ShardTime(horizon.0.wrapping_add(wait_ms)));
        true
    }

    /// The part that is in use of the scarcest thing that a record takes.
    fn fullness<F: NetworkFunction<Record = R, Derived = D>>(&self, record: &R, function: &F) -> f32 {
        let (vacancies, records) = (self.store.vacancies(), self.store.used().records as usize);
        let of_table = records as f32 / (records + vacancies) as f32;
        of_table.max(function.fullness(self.store.derived(), record, records, vacancies))
    }

    /// How soon to see again whether an overdue record's room is needed. Most faults are soon over, so the first looks come sooner.
    fn recheck_ms(&self, record: &R) -> u32 {
        let overdue_ms = self.writer.time.millis_since(record.deadline()) as u32;
        overdue_ms.min(self.store.used().records / RECHECKS_IN_MS).clamp(RECHECK_MS, LONGEST_RECHECK_MS)
    }

    /// Notes whether flows may be opening while a fault keeps others: the log `commits`, but the shard is not routed, or a cut is in force.
    pub fn note_faults(&mut self, commits: bool, is_routed: bool) {
        let is_faulty = !is_routed || self.log.outages.cuts.are_in_force();
        if !is_faulty {
            self.store.forget_suspended();
        }
        self.log.outages.is_unrouted = !is_routed;
        self.flows_before_fault =
            (commits && is_faulty).then(|| self.flows_before_fault.unwrap_or_else(|| self.store.flows()));
    }

    /// Whether it has more flows than when such a fault began.
    fn is_filling(&self) -> bool {
        self.flows_before_fault.is_some_and(|then| self.store.flows() > then)
    }

    /// Takes in what its worker knows of partial outages.
    #[inline]
    pub fn note_cuts(&mut self, now: Time, known: &mut PartialOutages, longest: Option<Timeout>) {
        self.log.outages.cuts.update(now, self.log.clock.time(now), known, longest);
    }

    /// Notes the function's count of [changes](NetworkFunction::timeout_changes).
    pub fn note_timeouts(&mut self, now: Time, changes: u64) {
        self.log.outages.timeouts.note(self.log.clock.time(now), changes);
    }

    /// Notes whether packets can arrive and leave at `now`, and returns whether that ends an outage. No record's timeout is over `longest`.
    pub fn note_service(&mut self, now: Time, serves: bool, longest: Option<Timeout>) -> bool {
        let now = self.log.clock.time(now);
        match longest.filter(|_| self.store.flows() > 0) {
            Some(longest) if serves && !self.is_at_bound() => {
                return self.log.outages.note_service(now, longest);
            }
            Some(_) => self.log.outages.note_interruption(),
            None => self.log.outages.note_emptiness(now),
        }
        false
    }

    /// Writes the next digest, and returns whether it reached the end of the table.
    pub fn write_digest(&mut self) -> bool {
        let (digest, ends_table) = self.comparison.next(&self.store);
        self.transact(|state| state.changes.digest(digest));
        ends_table
    }

    /// Whether a backup is still being filled. Records that no packet touches wait until one has said that it needs them.
    pub fn is_copying(&self) -> bool {
        self.copy_from.is_some()
            && self.backups.iter().chain(self.enlisted()).any(|it| it.complete == Some(false))
    }

    /// Whether the copy that is under way is the shard's only way back to two.
    pub fn is_copying_urgently(&self) -> bool {
        self.is_copying() && self.complete_backups() == 0
    }

    /// Whether no more batches are outstanding than a round trip explains, beside a few of the copy's own.
    pub fn backups_keep_up(&self, window: u64) -> bool {
        let of_copy = (self.log.uncommitted_fill_bytes() / self.writer.batch_bytes).min(COPY_BATCHES_AHEAD);
        self.log.uncommitted() as u64 <= 3 + of_copy as u64 + (window - WINDOW) / 3
    }

    /// How many more records the windows of the copies that are filling have room for.
    pub fn room_for_copy(&self) -> usize {
        let filling = self.backups.iter().chain(self.enlisted()).filter(|it| !it.is_complete());
        let window = filling.map(|it| it.copy_window.bytes()).min().unwrap_or(0);
        let on_the_way = self.log.uncommitted_fill_bytes() + self.writer.changes.fill.bytes.len();
        window.saturating_sub(on_the_way).div_ceil(size_of::<u32>() + size_of::<R>())
    }

    /// Passes up to `most` records for the background copy, starting none at or beyond `end`, and returns how many it had
    /// to send (rule 8).
    pub fn copy(&mut self, most: &mut usize, end: Slot, window: u64) -> usize {
        let (mut sent, longest_run) = (0, fill::records_in::<R>(self.writer.batch_bytes).min(LONGEST_RUN));
        // Half the window is left to live traffic, whose packets wait behind whatever is written here.
        while *most > 0
            && (self.log.uncommitted() as u64) < window / 2
            && let Some(from) = self.copy_from.filter(|&from| from < end)
        {
            let run = longest_run.min(*most);
            *most -= run;
            let next = self.transact(|state| {
                let (mut records, fill) = (state.store.records_from(from), &mut state.changes.fill);
                for (slot, record) in records.by_ref().take(run) {
                    state.store.prefetch_ahead_of(slot);
                    state.store.expect_intact(slot, record);
                    sent += usize::from(fill.send_once(slot, record));
                }
                let next = records.next().map(|(slot, _)| slot);
                match next {
                    Some(next) => fill.reach(next),
                    None => fill.end(),
                }
                next
            });
            self.copy_from = next.expect("a run changes nothing, and fits in a batch");
        }
        sent
    }
}
