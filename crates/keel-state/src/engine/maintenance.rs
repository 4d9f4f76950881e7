//! Work that no packet asks for, cut into pieces small enough that no packet has to wait for it.

use std::time::Duration;

use keel_stages::Stage;

use super::{Engine, Role};
use crate::{BurstFunction, Event, ShardId, Slot, Time};

/// Each shard has its turn at expiry this often while the engine is busy.
const TURN: Duration = Duration::from_millis(3);
/// And this often while it is idle.
pub(super) const IDLE_TURN: Duration = Duration::from_millis(50);
/// Shards that are behind get one more turn in each step, and another for each of these that the step took. The table
/// of an overloaded worker would otherwise fill with records that have expired.
const CATCH_UP: Duration = Duration::from_micros(100);
/// Between two pieces of work: the least, and the most while a copy is being made.
const SHORTEST_STEP: Duration = Duration::from_micros(50);
const COPY_STEP: Duration = Duration::from_millis(1);
/// Alarms in one turn, unless new flows have earned more. They are few, so that a mass expiry does not hold packets up.
const ALARMS_AT_ONCE: usize = 64;
/// The same for the turn that each shard has in any case. It takes what a busy shard has gathered since its last, in one burst.
const ALARMS_IN_TURN: usize = 256;
/// All the turns of one step share this many, so that a step takes no longer for a worker that has many shards.
const ALARMS_IN_STEP: usize = 4096;

/// Where the work stands.
#[derive(Default)]
pub(super) struct Maintenance {
    done_at: Time,
    parking_swept_at: Time,
    /// The place among the active shards of the one whose turn was last.
    turn: usize,
    /// Shards whose last turn left due alarms undone.
    behind: Vec<ShardId>,
    due: Vec<Slot>,
    /// Whether the last step found a copy to advance.
    pub is_copying: bool,
    /// See [`Engine::has_copied`].
    pub has_copied: bool,
}

impl<F: BurstFunction> Engine<F> {
    /// Expires records, writes digests and advances new copies, if it is time to.
    pub fn tick(&mut self, now: Time) {
        let elapsed = now.since(self.maintenance.done_at);
        if elapsed < SHORTEST_STEP {
            return;
        }
        self.maintenance.done_at = now;
        self.parking.follow_traffic(now);
        if self.parking.count() > 0 && now.since(self.maintenance.parking_swept_at) >= IDLE_TURN {
            self.maintenance.parking_swept_at = now;
            self.parking.sweep(now, &mut self.events);
        }
        self.write_digests(now, elapsed);
        // Time that was not used is not saved up: a burst of either kind of work would delay packets.
        let elapsed = elapsed.min(TURN);
        for _ in 0..=elapsed.subsec_nanos() / CATCH_UP.subsec_nanos() {
            let Some(shard) = self.maintenance.behind.pop() else { break };
            self.expire(now, shard, ALARMS_AT_ONCE);
        }
        for _ in
            0..(self.active.len() * elapsed.subsec_nanos() as usize).div_ceil(TURN.subsec_nanos() as usize)
        {
            self.maintenance.turn = (self.maintenance.turn + 1) % self.active.len();
            let shard = self.active[self.maintenance.turn];
            self.sample_commits(now, shard);
            self.note_service(now, shard);
            let is_behind = self.maintenance.behind.contains(&shard);
            let usual = if is_behind { ALARMS_AT_ONCE } else { ALARMS_IN_TURN };
            self.expire(now, shard, usual.min(ALARMS_IN_STEP.div_ceil(self.active.len())));
            if let Role::Owner(owner) = &mut self.shards[shard.index()].role {
                owner.store.flush_indexes();
            }
        }
        self.copy_at_least_rate(now, elapsed);
    }

    /// When the engine needs another round even if nothing arrives.
    pub fn deadline(&self) -> Time {
        let wait = |shard: &ShardId| match &self.shards[shard.index()].role {
            _ if !self.maintenance.behind.is_empty() => SHORTEST_STEP,
            _ if self.verifier.is_hurried() || self.resizer.is_busy() => COPY_STEP,
            Role::Owner(owner) if owner.is_copying() => COPY_STEP,
            Role::Backup(backup) if backup.replica.has_records_to_index() => SHORTEST_STEP,
            Role::Owner(owner) if !owner.is_idle() => self.settings.retransmit,
            Role::Recovering(_) => self.settings.retransmit,
            Role::Bystander if self.shards[shard.index()].custody.is_changing() => COPY_STEP,
            _ => IDLE_TURN,
        };
        self.maintenance.done_at + self.active.iter().map(wait).min().unwrap_or(IDLE_TURN)
    }

    fn expire(&mut self, now: Time, shard: ShardId, usual: usize) {
        let _stage = Stage::Expire.enter();
        let more = match &mut self.shards[shard.index()].role {
            Role::Owner(owner) => {
                owner.log.clock.note_turn(now);
                let most @ 1.. = owner.take_alarms(usual, self.settings.log_bytes, &self.function) else {
                    return;
                };
                owner.set_time(now);
                let (paid, has_more_to_pay) = owner.walk(self.settings.log_bytes, &self.function);
                self.events.add(Event::RecordsCredited, paid);
                if paid > 0 {
                    owner.log_notes_again();
                }
                let (expired, more) = owner.expire(most, &mut self.maintenance.due, &mut self.function);
                self.events.add(Event::RecordsExpired, expired);
                more || has_more_to_pay
            }
            Role::Backup(backup) => backup.tend_timers(now, usual, &mut self.maintenance.due),
            _ => false,
        };
        if more && !self.maintenance.behind.contains(&shard) {
            self.maintenance.behind.insert(0, shard);
        }
    }
}
