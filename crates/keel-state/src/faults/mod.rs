//! What an owner knows of the faults that may have kept packets from its records, and what those get for it (rule 9).
//!
//! A fault is a *stop* of the whole shard, or a [`Cut`]. One of a second or more is *known*, and shorter ones [add up](streak).
//!
//! - When a known fault ends, the shard has a [`debt`]. The owner pays it by moving deadlines, through the log, and forgets the fault.
//! - While a fault is in force, and for a timeout after any, however short or doubtful, a record that is due *sleeps* in place of expiring.
//!
//! A few times a second, and with each step of a walk, the owner writes what the next would need into the log, as its [`notes`]. To a new owner
//! the time since the last notes is a stop, so it can only keep records longer.

mod debt;
mod debt_notes;
mod extent;
mod notes;
mod streak;

use std::time::Duration;

use self::debt::{DAY_MS, Debt, Debts, Fault, OLDEST_FAULT_MS};
pub use self::notes::FaultKind;
pub(crate) use self::notes::Notes;
use self::streak::Streak;
use crate::time::GRACE_MS;
use crate::{Cut, NetworkFunction, Record, SHORTEST_OUTAGE, ShardTime, Slot, Timeout};

/// A fault is seen up to so long after it has begun, if BFD takes no longer than [`FAST_DETECTION`].
const NOTICE_MS: u32 = 300;
const FAST_DETECTION: Duration = Duration::from_millis(50);
/// How often the copies are told. With the time that a takeover may take, it is well within the shortest outage.
const TOLD_EVERY_MS: u32 = 250;
/// How late a record may expire (rule 9).
const LATEST_MS: u32 = 1000;
const KNOWN_MS: u32 = SHORTEST_OUTAGE.as_millis() as u32;

/// What a record is still good for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Vitality {
    /// Nothing. It waits for its turn to expire.
    Overdue,
    /// Its time is up, but a fault may have lost the packet that would have kept it. The end that is trusted may wake it.
    /// It should let in no other.
    Asleep,
    /// The same, but it was live when a fault began that is still in force. It is live again once that is over.
    Owed,
    /// Its deadline has not passed, or is about to be moved.
    Live,
}

/// How a shard has fared since its last turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Service {
    #[default]
    Whole,
    /// It serves, but packets have gone stale.
    Lossy,
    /// It has had another owner, or none.
    Inherited,
    /// No packet can leave.
    Stalled,
    /// It has no way to the routers. Those may be sending all the same.
    Unrouted,
}

/// A known fault that has ended, and whose time the records of a shard get back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Credit {
    /// Which records it may have hit.
    pub kind: FaultKind,
    /// For how long.
    pub lost: Duration,
}

/// A cut that is in force, or not yet forgotten.
#[derive(Clone, Debug)]
struct Watched {
    cut: Cut,
    /// Set while it is in force.
    since: Option<ShardTime>,
    earlier: Option<Streak>,
}

impl Watched {
    /// All that it comes to if it ends `now`.
    fn streak(&self, now: ShardTime) -> Option<Streak> {
        let Some(since) = self.since else { return self.earlier };
        Some(Streak::of(self.earlier, since, now.age_of(since), now))
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Faults {
    /// When the shard was last seen to serve.
    served_at: ShardTime,
    /// As of the last turn.
    service: Service,
    /// For so long packets wait for a worker that does not run, and are only late.
    hold_ms: u32,
    /// By how much BFD is slower than [`FAST_DETECTION`].
    slowness_ms: u32,
    breaks: Option<Streak>,
    cuts: Vec<Watched>,
    /// When the last fault of any kind ended, for as long as that can keep a record.
    troubled_at: Option<ShardTime>,
    pub debts: Debts,
    /// The end and the length in milliseconds of what [may not have passed](crate::skips). It is only carried from owner to owner.
    pub skipped: Option<(ShardTime, u32)>,
    /// Whether the function's records have idle timeouts, so that a deadline's last bit says whether it is credited.
    pub gives_credit: bool,
    /// The faults that have become debts since they were last taken.
    pub credits: Vec<Credit>,
}

impl Faults {
    /// For an owner that begins at `now` with its predecessor's `notes`, on a worker that sees these `cuts`.
    /// The shard may have been stopped for longer than its clock shows, by the `doubt`.
    pub fn inherit(notes: &Notes, now: ShardTime, cuts: &[Cut], doubt: Duration, hold: Duration) -> Self {
        let mut faults = Self { hold_ms: hold.as_millis() as u32, ..notes.read(now, cuts) };
        faults.served_at = faults.served_at.minus_millis(doubt.min(ShardTime::MAX_SPAN).as_millis() as u32);
        faults.service = Service::Inherited;
        faults
    }

    /// Takes the time since the notes to have been service, if it is no more than their age. A planned handover loses no packet.
    pub fn note_handover(&mut self, now: ShardTime) {
        if self.gap_ms(now) <= TOLD_EVERY_MS + GRACE_MS {
            (self.served_at, self.service) = (now, Service::Whole);
        }
    }

    /// Whether the copies, which have these `notes`, are due for new ones. They soon hear of debts and of their payment, so as not to pay them again,
    /// and of a new fault, since a planned handover takes the time since the last notes to have had none.
    #[inline]
    pub fn has_news(&self, notes: &Notes) -> bool {
        let is_new = |at: ShardTime| notes.troubled_at.is_none_or(|told| at.age_of(told) > TOLD_EVERY_MS);
        let is_urgent = notes.debts != self.debts.mark() || self.troubled_at.is_some_and(is_new);
        let least_ms = if is_urgent { 1 } else { TOLD_EVERY_MS };
        self.served_at.0.wrapping_sub(notes.served_at.0) >= least_ms
    }

    /// Notes how long BFD takes to notice a failure.
    pub fn set_detection_time(&mut self, time: Duration) {
        self.slowness_ms =
            time.saturating_sub(FAST_DETECTION).min(Duration::from_hours(1)).as_millis() as u32;
    }

    /// A fault is seen up to so long after it has begun. No record with an idle timeout expires sooner after its deadline.
    #[inline]
    pub fn notice_ms(&self) -> u32 {
        NOTICE_MS + self.slowness_ms
    }

    /// So long after its deadline a record may still wait for its turn.
    #[inline]
    pub fn latest_ms(&self) -> u32 {
        LATEST_MS + self.slowness_ms
    }

    fn fault(&self, cut: Option<Cut>, streak: Streak) -> Fault {
        Fault::new(cut, streak.since.minus_millis(self.notice_ms()), streak.lost_ms)
    }

    /// Notes a partition that began and ended so long before `now`. Its nodes come to hand packets off again one by one.
    pub fn note_partition(&mut self, now: ShardTime, began: Duration, ended: Duration) {
        let [began_ms, ended_ms] = [began, ended].map(|it| it.as_millis().min(OLDEST_FAULT_MS.into()) as u32);
        let lost_ms = began_ms.saturating_sub(ended_ms) + NOTICE_MS;
        let fault = Fault::new(Some(Cut::Partition), now.minus_millis(began_ms + NOTICE_MS), lost_ms);
        self.troubled_at = Some(now);
        self.owe(now, vec![fault], now.minus_millis(ended_ms).plus_millis(NOTICE_MS));
    }

    /// Notes a fault that may have lost a packet of any record, and has not stopped this shard.
    pub fn note_trouble(&mut self, now: ShardTime) {
        self.troubled_at = Some(now);
    }

    /// Whether a moment that was so long `ago` lies in the time since the shard last served, or in the stop for a planned handover.
    pub fn has_missed(&self, now: ShardTime, ago: Duration) -> bool {
        ago.as_millis() <= (self.gap_ms(now) + GRACE_MS).into()
    }

    /// Notes which cuts are in force from `now` on.
    pub fn note_cuts(&mut self, now: ShardTime, cuts: &[Cut]) {
        // One that is new may have begun at any time while no owner was looking.
        let was_looking =
            matches!(self.service, Service::Stalled | Service::Unrouted) || self.gap_ms(now) <= GRACE_MS;
        let since = if was_looking { now } else { now.minus_millis(self.gap_ms(now).min(OLDEST_FAULT_MS)) };
        for cut in cuts {
            match self.cuts.iter_mut().find(|it| it.cut == *cut) {
                Some(watched) => _ = watched.since.get_or_insert(since),
                None => self.cuts.push(Watched { cut: cut.clone(), since: Some(since), earlier: None }),
            }
        }
        let mut ended = Vec::new();
        for watched in self.cuts.iter_mut().filter(|it| it.since.is_some() && !cuts.contains(&it.cut)) {
            let streak = watched.streak(now).expect("it was in force");
            // A partition that is in force is the rest of one that is known.
            let is_known = watched.cut == Cut::Partition || streak.is_known(now);
            let streak = Some(streak).filter(|_| watched.cut != Cut::Suspected);
            ended.extend(streak.filter(|_| is_known).map(|it| (watched.cut.clone(), it)));
            (watched.since, watched.earlier, self.troubled_at) =
                (None, streak.filter(|_| !is_known), Some(now));
        }
        let ended = ended.into_iter().map(|(cut, streak)| self.fault(Some(cut), streak)).collect();
        self.owe(now, ended, now);
    }

    /// Notes the shard's `service` at its turn. No record's timeout is over `longest`, and there is none if no record has any.
    #[inline]
    pub fn note_service(&mut self, now: ShardTime, service: Service, longest: Option<Timeout>) {
        match longest {
            Some(_) if service == Service::Whole && !self.matter(now) => self.served_at = now,
            Some(longest) => self.note_faulty_service(now, service, longest),
            None => {
                (self.served_at, self.service) = (now, Service::Whole);
                (self.breaks, self.troubled_at) = (None, None);
                self.debts.forget();
                self.credits.clear();
                self.age_cuts(now);
            }
        }
    }

    #[inline(never)]
    fn note_faulty_service(&mut self, now: ShardTime, service: Service, longest: Timeout) {
        self.age_cuts(now);
        if matches!(service, Service::Stalled | Service::Unrouted) {
            if self.gap_ms(now) > OLDEST_FAULT_MS {
                self.served_at = now.minus_millis(OLDEST_FAULT_MS);
            }
            self.service = service;
            return;
        }
        if self.service == Service::Whole {
            self.service = service;
        }
        let stop = self.stop(now);
        (self.served_at, self.service) = (now, Service::Whole);
        if let Some(stop) = stop {
            self.troubled_at = Some(now);
            self.breaks = Some(stop).filter(|it| !it.is_known(now));
            self.owe(now, Vec::from_iter(stop.is_known(now).then(|| self.fault(None, stop))), now);
        }
        self.breaks.take_if(|it| it.is_settled(now));
        let sleep_ms = longest.millis().saturating_add(self.notice_ms());
        self.troubled_at.take_if(|at| now.age_of(*at) > sleep_ms);
    }

    fn age_cuts(&mut self, now: ShardTime) {
        self.cuts.retain_mut(|it| {
            if it.since.is_some_and(|since| now.age_of(since) > OLDEST_FAULT_MS) {
                (it.since, it.earlier) = (Some(now.minus_millis(OLDEST_FAULT_MS)), None);
            }
            it.since.is_some() || it.earlier.is_some_and(|it| !it.is_settled(now))
        });
    }

    fn owe(&mut self, now: ShardTime, ended: Vec<Fault>, end: ShardTime) {
        if ended.is_empty() {
            return;
        }
        let credit = |it: &Fault| Credit {
            kind: FaultKind::of(it.cut.as_ref()),
            lost: Duration::from_millis(it.lost_ms.into()),
        };
        self.credits.extend(ended.iter().map(credit));
        let others = self.in_force(now).filter(|it| it.lost_ms >= KNOWN_MS && it.cut != Some(Cut::Suspected));
        // A partition may be told of after its end, and they cover none of it by the time since.
        let others = others.map(|it| Fault { lost_ms: it.lost_ms.saturating_sub(now.age_of(end)), ..it });
        self.debts.add(Debt { ended, others: others.collect(), end });
    }

    /// For tests, whose clocks leap: takes a shard that was serving to have gone on for `passed`.
    pub fn assume_service(&mut self, passed: Duration) {
        if matches!(self.service, Service::Whole | Service::Inherited) {
            self.served_at = self.served_at.plus_millis(passed.as_millis() as u32);
        }
    }

    /// The time since the shard last served. A new owner's clock is a little behind the last one's, so a small step back is none.
    #[inline]
    fn gap_ms(&self, now: ShardTime) -> u32 {
        let gap_ms = now.millis_since(self.served_at);
        if (-(KNOWN_MS as i32)..0).contains(&gap_ms) { 0 } else { gap_ms.unsigned_abs() }
    }

    /// What the shard's stops come to, if there has been one since it last served. Turns are much closer than the grace.
    fn stop(&self, now: ShardTime) -> Option<Streak> {
        let gap_ms = self.gap_ms(now);
        let lost_ms = match self.service {
            _ if gap_ms >= KNOWN_MS => gap_ms,
            Service::Whole if gap_ms <= GRACE_MS => return None,
            Service::Whole => gap_ms.saturating_sub(self.hold_ms),
            Service::Lossy => gap_ms.saturating_sub(self.hold_ms).max(gap_ms.min(GRACE_MS)),
            Service::Inherited | Service::Stalled | Service::Unrouted => gap_ms,
        };
        Some(Streak::of(self.breaks, now.minus_millis(gap_ms.min(OLDEST_FAULT_MS)), lost_ms, now))
    }

    fn in_force(&self, now: ShardTime) -> impl Iterator<Item = Fault> {
        let stop = self.stop(now).map(|it| self.fault(None, it));
        let cut = move |it: &Watched| Some(self.fault(Some(it.cut.clone()), it.since.and(it.streak(now))?));
        stop.into_iter().chain(self.cuts.iter().filter_map(cut))
    }

    #[inline(always)]
    pub fn lacks_routes(&self) -> bool {
        self.cuts.iter().any(|it| matches!(it.cut, Cut::Routes(..)))
    }

    /// Whether any record may outlive its deadline.
    #[inline]
    pub fn matter(&self, now: ShardTime) -> bool {
        self.troubled_at.is_some() || self.may_move_deadlines(now)
    }

    /// If not, the faults that have ended can only [let records sleep](Self::sleep_left_ms).
    #[inline]
    pub fn may_move_deadlines(&self, now: ShardTime) -> bool {
        self.service != Service::Whole
            || self.gap_ms(now) > GRACE_MS
            || self.breaks.is_some()
            || !self.cuts.is_empty()
            || !self.debts.is_empty()
    }

    /// The deadline of the record in `slot`, once the shard's debts are paid.
    pub fn paid_deadline<F: NetworkFunction>(
        &self,
        function: &F,
        record: &F::Record,
        slot: Slot,
    ) -> ShardTime {
        let Some(timeout) = function.idle_timeout(record) else { return record.deadline() };
        let pay = |deadline, debt: &Debt| debt.pay(function, record, deadline, timeout);
        self.debts.owed_to(slot).fold(record.deadline(), pay)
    }

    /// When the record in `slot` stops being live, if no packet and no further fault comes.
    pub fn due_at<F: NetworkFunction>(
        &self,
        now: ShardTime,
        function: &F,
        record: &F::Record,
        slot: Slot,
    ) -> ShardTime {
        let deadline = self.paid_deadline(function, record, slot);
        let stop = self.stop(now).or(self.breaks).zip(function.idle_timeout(record));
        let Some((stop, timeout)) = stop else { return deadline };
        let fault = self.fault(None, stop);
        match stop.is_known(now) {
            // Whatever arrives shows that it is over, a little before the owner notes that.
            true if self.service != Service::Unrouted => {
                let debt = Debt { ended: vec![fault], others: Vec::new(), end: now };
                debt.pay(function, record, deadline, timeout)
            }
            false if record.sleeps_under().is_none() && fault.has_caught(function, record, deadline) => {
                deadline.plus_millis(stop.weight_ms(now))
            }
            _ => deadline,
        }
    }

    /// What the record in `slot` is still good for.
    pub fn vitality<F: NetworkFunction>(
        &self,
        now: ShardTime,
        function: &F,
        record: &F::Record,
        slot: Slot,
    ) -> Vitality {
        if !now.is_past(self.due_at(now, function, record, slot)) {
            return Vitality::Live;
        }
        let Some(timeout) = function.idle_timeout(record) else { return Vitality::Overdue };
        let deadline = self.paid_deadline(function, record, slot);
        let mut is_troubled = self.sleep_left_ms(now, timeout.millis()) > 0;
        for fault in self.in_force(now) {
            if fault.cut != Some(Cut::Suspected) && fault.has_caught(function, record, deadline) {
                return Vitality::Owed;
            }
            is_troubled = is_troubled || fault.hits(function, record);
        }
        let sleeps = is_troubled && !deadline.is_long_before(now) && function.may_sleep(record);
        if sleeps { Vitality::Asleep } else { Vitality::Overdue }
    }

    /// For how much longer the faults that have ended let a record with this timeout sleep.
    pub fn sleep_left_ms(&self, now: ShardTime, timeout_ms: u32) -> u32 {
        let lasts_ms = timeout_ms.saturating_add(self.notice_ms());
        self.troubled_at.map_or(0, |at| lasts_ms.saturating_sub(now.age_of(at)))
    }
}

/// For how long a record with this `deadline` has surely not been live, if no faults [matter](Faults::matter). Nothing is sure of one that is
/// later than expiry may be, such as one that was ended on purpose and has lost its own deadline.
#[inline(always)]
pub(crate) fn overdue_ms(now: ShardTime, deadline: ShardTime) -> u32 {
    let late_ms = now.0.wrapping_sub(deadline.0);
    if late_ms <= LATEST_MS { late_ms.saturating_sub(GRACE_MS) } else { 0 }
}

/// A sleeper's `deadline`, kept from going round. That of one which `is_owed` time stays after the start of any fault that has
/// grown old with it, and any other's stays before.
pub(crate) fn aged(deadline: ShardTime, is_owed: bool, now: ShardTime) -> ShardTime {
    let most_ms = if is_owed { 3 * DAY_MS } else { 9 * DAY_MS };
    match now.age_of(deadline) > most_ms + DAY_MS / 24 {
        true => ShardTime(now.minus_millis(most_ms).0 & !1 | deadline.0 & 1),
        false => deadline,
    }
}
