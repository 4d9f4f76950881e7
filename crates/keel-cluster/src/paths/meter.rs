//! Grades one path, at its receiving end, from what came out of it and what the sender says went in.

use std::fmt;
use std::time::Duration;

use keel_state::Time;
use serde::{Deserialize, Serialize};

use super::delay::DelayMeter;
use super::{Received, Sent};

/// A path that loses more than this share of its datagrams is avoided, if there is a better one.
const LOSSY: Threshold = Threshold { share: 0.01, alarm_at: 4.0 };
/// One that loses more than this is not fit for use.
const DOWN: Threshold = Threshold { share: 0.04, alarm_at: 8.0 };
/// The most that one report counts for, in datagrams. A single burst of loss, however long, raises no alarm.
const WEIGHT_OF_REPORT: f64 = 2.0;
/// By that measure a busy path makes up for a burst in one clean report. So loss is also added up as time, in reports' worth of
/// datagrams. This much beyond the allowed share raises the alarm, and one burst counts for no more than [`MISSES`].
const OUTAGE_ALARM_AT: f64 = 10.0;
/// A path's usual rate is a moving average over about so many reports.
const RATE_OVER: f64 = 8.0;
/// A path recovers only once its loss is below this part of the threshold, so that one near it does not flap.
const HYSTERESIS: f64 = 0.6;
/// How many reports in a row must find that more was sent and none of it came.
const MISSES: u32 = 4;
/// The same for full-size probes alone. There are half as many of those, so a run of losses is more often chance.
const MISSED_PROBES: u32 = 5;
/// Around a stall of either end, one report finds several of those lost. It counts for no more than this, since a frozen
/// machine's network card may have lost them.
const MISSED_PROBES_IN_REPORT: u64 = 2;
/// A path that is down already needs more, since at 30% loss it would pass for dead every few seconds: a run of misses that
/// its recent loss makes as unlikely as this, but no longer than [`MISSES_IF_DOWN`].
const CHANCE_OF_MISSES: f64 = 2e-5;
const MISSES_IF_DOWN: u32 = 16;
/// A report in which nothing came counts as this many misses. Both its probes were lost, but they went back to back.
const WEIGHT_OF_SILENCE: f64 = 1.5;
/// That loss is a moving average over about so many full-size probes.
const LOSS_OVER: f64 = 64.0;
/// No more are needed of one that is only held down: one that has carried this many full-size probes since it last lost anything.
const CLEAN_RUN: u64 = 16;
/// How long a bad path must work before it is used again. Each relapse soon afterwards doubles that.
const HOLD_DOWN: Duration = Duration::from_secs(4);
const LONGEST_HOLD_DOWN: Duration = Duration::from_secs(16);
const FORGIVEN_AFTER: Duration = Duration::from_secs(60);
/// Loss that is back this soon is caused by the load, which probes cannot show. Such a path may be held down for longer.
const RELAPSE_UNDER_LOAD: Duration = Duration::from_secs(10);
const LONGEST_HOLD_DOWN_UNDER_LOAD: Duration = Duration::from_secs(512);
/// Fewer datagrams than this cannot show that a lossy path has got better.
const LEAST_SAMPLE: f64 = 300.0;

/// How good a path is, from worst to best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grade {
    /// It has failed its first probes, and has never carried a full-size datagram.
    Blocked,
    /// No probe has come or been missed yet.
    #[default]
    Untested,
    /// It loses everything, or all full-size datagrams, or is too slow to carry the log.
    Dead,
    /// It loses more than 4%, or was dead a moment ago.
    Down,
    /// It loses more than 1%, or is slow.
    Lossy,
    /// It loses less.
    Sound,
}

/// What is wrong with a path.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum PathFault {
    /// Nothing gets through.
    Silent,
    /// Small datagrams get through, and full-size ones do not.
    LargeDatagrams,
    /// It loses this share of its datagrams.
    Loss(f64),
    /// Datagrams take this long.
    Slow(Duration),
    /// It failed not long ago, and has yet to work for long enough.
    Recovering,
}

/// Completes a sentence that begins "The datagrams from A to B".
impl fmt::Display for PathFault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Silent => write!(f, "are all lost"),
            Self::LargeDatagrams => write!(f, "are lost if they are large"),
            Self::Loss(share) => write!(f, "are lost at a rate of {:.1}%", 100.0 * share),
            Self::Slow(delay) => write!(f, "take {} ms", delay.as_millis()),
            Self::Recovering => write!(f, "were being lost until a moment ago"),
        }
    }
}

struct Threshold {
    share: f64,
    /// The loss beyond that share, in datagrams, that is too much to be chance.
    alarm_at: f64,
}

/// The loss beyond a threshold's share, as two CUSUM tests add it up.
#[derive(Clone, Copy, Default, PartialEq)]
struct Excess {
    datagrams: f64,
    /// In reports.
    outage: f64,
}

impl Threshold {
    /// One step of each test, but of the second only if the datagrams in a report, the `rate`, are given. Returns whether either
    /// finds too much.
    fn is_exceeded(&self, excess: &mut Excess, loss: Loss, rate: Option<f64>) -> bool {
        let beyond = loss.lost - self.share * loss.sent;
        let step = beyond.clamp(-WEIGHT_OF_REPORT, WEIGHT_OF_REPORT);
        excess.datagrams = (excess.datagrams + step).clamp(0.0, self.alarm_at);
        let step = rate.map_or(0.0, |rate| beyond / rate).min(MISSES.into());
        excess.outage = (excess.outage + step).clamp(0.0, OUTAGE_ALARM_AT);
        excess.datagrams == self.alarm_at || excess.outage == OUTAGE_ALARM_AT
    }
}

#[derive(Clone, Copy)]
struct Loss {
    sent: f64,
    /// Negative when datagrams that had been overtaken turn up.
    lost: f64,
}

impl Loss {
    fn between(earlier: Received, later: Received) -> Self {
        let sent = later.expected.saturating_sub(earlier.expected) as f64;
        Self { sent, lost: sent - later.datagrams.saturating_sub(earlier.datagrams) as f64 }
    }

    fn share(self) -> f64 {
        self.lost / self.sent.max(1.0)
    }
}

/// What one report put into the CUSUM tests, and how they stood before it.
#[derive(Clone, Copy)]
struct Step {
    before: [Excess; 2],
    loss: Loss,
    rate: Option<f64>,
}

impl Step {
    /// How they stand after it, and the worst grade whose alarm it raises.
    fn outcome(self) -> ([Excess; 2], Grade) {
        let (mut after, mut worst) = (self.before, Grade::Sound);
        for (excess, (threshold, grade)) in after.iter_mut().zip([(LOSSY, Grade::Lossy), (DOWN, Grade::Down)])
        {
            if threshold.is_exceeded(excess, self.loss, self.rate) {
                worst = grade;
            }
        }
        (after, worst)
    }
}

/// Notices that the sender's count goes on rising while the receiver's stands still.
#[derive(Default)]
struct Misses {
    sent: u64,
    seen: u64,
    in_a_row: u32,
    last_at: Time,
}

impl Misses {
    /// A stalled sender sends nothing more, and a slow receiver has not read far enough, so neither causes a miss.
    /// Those up to `passed` cannot be waiting to be read, since something that was sent after them has been.
    fn update(&mut self, now: Time, read_up_to: Time, sent: u64, passed: u64, seen: u64) {
        if std::mem::replace(&mut self.seen, seen) < seen || sent <= seen {
            self.in_a_row = 0;
        } else if sent > self.sent && read_up_to >= self.last_at {
            let missed = passed.saturating_sub(self.sent.max(seen)).clamp(1, MISSED_PROBES_IN_REPORT);
            (self.sent, self.in_a_row, self.last_at) =
                (sent, self.in_a_row.saturating_add(missed as u32), now);
        }
    }
}

pub(super) struct Meter {
    /// From the sender's newest heartbeat that spoke of this path.
    pub sent: Sent,
    pub delay: DelayMeter,
    received: Received,
    /// The datagrams that are usually sent between two reports.
    rate: f64,
    datagrams: Misses,
    probes: Misses,
    /// For [`LOSSY`] and for [`DOWN`].
    excess: [Excess; 2],
    /// The step that led there, if it was the last report's.
    last_step: Option<Step>,
    /// Whether it has been found dead, and no full-size probe has come since.
    is_dead: bool,
    /// Whether nothing has come since it was last [excused](Self::excuse). A gap shows only once a later datagram has come.
    is_gap_excused: bool,
    /// The datagrams that it has lost in all.
    lost: f64,
    /// The newest full-size probe when it last lost something, and whether it had had a clean run when the newest came.
    lost_at_probe: u64,
    is_clean: bool,
    /// The counts when that came, and a moving average of the loss from each such probe to the next.
    at_probe: Received,
    recent: Loss,
    /// The grade that it is held down to: `Dead` or better.
    grade: Grade,
    /// When the stretch began by which it will next be judged, and the counts then.
    trial: (Time, Received),
    hold_down: Duration,
    improved_at: Option<Time>,
}

impl Meter {
    pub fn new() -> Self {
        Self {
            sent: Sent::default(),
            delay: DelayMeter::default(),
            received: Received::default(),
            rate: 0.0,
            datagrams: Misses::default(),
            probes: Misses::default(),
            excess: Default::default(),
            last_step: None,
            is_dead: false,
            is_gap_excused: false,
            lost: 0.0,
            lost_at_probe: 0,
            is_clean: false,
            at_probe: Received::default(),
            recent: Loss { sent: 0.0, lost: 0.0 },
            grade: Grade::Sound,
            trial: Default::default(),
            hold_down: HOLD_DOWN,
            improved_at: None,
        }
    }

    pub fn grade(&self) -> Grade {
        match (self.received.probe > 0, self.is_dead) {
            (false, false) => Grade::Untested,
            (false, true) => Grade::Blocked,
            (true, true) => Grade::Dead,
            // While it is held down it is avoided, but it is still better than a path that is dead now.
            (true, false) => self.grade.max(Grade::Down).min(self.delay.grade()),
        }
    }

    pub fn fault(&self) -> Option<PathFault> {
        let share = Loss::between(self.trial.1, self.received).share();
        Some(match self.grade() {
            Grade::Sound | Grade::Untested => return None,
            _ if self.datagrams.in_a_row >= MISSES => PathFault::Silent,
            _ if self.is_dead => PathFault::LargeDatagrams,
            _ if let Some(delay) = self.delay.excessive() => PathFault::Slow(delay),
            _ if share >= HYSTERESIS * LOSSY.share => PathFault::Loss(share),
            _ => PathFault::Recovering,
        })
    }

    /// Takes in new counts without holding what is missing from them against the path.
    pub fn excuse(&mut self, now: Time, received: Received) {
        (self.datagrams.in_a_row, self.probes.in_a_row) = (0, 0);
        (self.last_step, self.is_gap_excused) = (None, true);
        self.is_dead &= received.probe == self.received.probe;
        (self.received, self.at_probe, self.trial) = (received, received, (now, received));
    }

    /// Takes in new counts. They are not `steady` just after this node has stalled.
    pub fn update(&mut self, now: Time, read_up_to: Time, received: Received, is_steady: bool) {
        if self.is_gap_excused && received.expected > self.received.expected {
            self.excuse(now, received);
            self.is_gap_excused = false;
            return;
        }
        let was_working = self.received.probe > 0 && !self.is_dead;
        let has_probe = received.probe != self.received.probe;
        self.is_dead &= !has_probe;
        let stragglers = received.stragglers.saturating_sub(self.received.stragglers) as f64;
        let last_step = self.last_step.take();
        let loss = Loss::between(std::mem::replace(&mut self.received, received), received);
        if has_probe {
            self.is_clean = received.probe.saturating_sub(self.lost_at_probe) >= CLEAN_RUN;
            let since = Loss::between(std::mem::replace(&mut self.at_probe, received), received);
            if was_working {
                self.recent.sent += since.sent - self.recent.sent / LOSS_OVER;
                self.recent.lost += since.lost - self.recent.lost / LOSS_OVER;
            }
        }
        // A gap counts once it has lasted for two reports. It may be only an overtaken datagram, or the beginning of the end.
        let missing = Loss::between(Received::default(), received).lost;
        let lost = missing.min(missing - loss.lost);
        if lost > self.lost || !was_working {
            (self.lost, self.lost_at_probe) = (lost, received.probe);
        }
        self.datagrams.update(now, read_up_to, self.sent.datagrams, received.expected, received.expected);
        let probes_sent = self.sent.probes.max(received.probes_sent);
        self.probes.update(now, read_up_to, probes_sent, received.probes_sent, received.probe);
        if self.has_missed_too_many() {
            self.is_dead = true;
            self.degrade(now, Grade::Dead);
        }
        if self.is_dead || !was_working {
            // What was lost before it worked says nothing about how it works.
            (self.trial, self.excess) = ((now, received), Default::default());
            return;
        }
        self.rate += (loss.sent - self.rate) / RATE_OVER;
        let rate = is_steady.then_some(self.rate.max(loss.sent - loss.lost).max(WEIGHT_OF_REPORT));
        let mut step = Step { before: self.excess, loss, rate };
        // What has turned up was never lost, so the last step is taken again without it. If it were only set against this
        // report's gaps, those of several reports would add up to an alarm although each had closed at once.
        if let Some(mut last) = last_step {
            // No more than it found missing: the rest were missed by an earlier report, or by one that never got here.
            let stragglers = stragglers.min(last.loss.lost.max(0.0));
            last.loss.lost -= stragglers;
            step.loss.lost += stragglers;
            step.before = last.outcome().0;
        }
        let (excess, grade) = step.outcome();
        (self.excess, self.last_step) = (excess, Some(step));
        self.degrade(now, grade);
        self.degrade(now, self.delay.grade());
        let is_as_slow_as_graded = self.grade < Grade::Sound && self.grade == self.delay.grade();
        if is_as_slow_as_graded || self.grade == Grade::Sound && self.excess[0] == Excess::default() {
            self.trial = (now, received);
        } else if self.grade < Grade::Sound && now.since(self.trial.0) >= self.hold_down {
            self.end_trial(now);
        }
    }

    /// Whether something that was sent has yet to turn up, or seems to have been slow to.
    pub fn is_in_doubt(&self) -> bool {
        !self.is_dead && (self.misses() > 0 || self.delay.is_in_doubt())
    }

    fn misses(&self) -> u32 {
        self.datagrams.in_a_row.max(self.probes.in_a_row)
    }

    fn has_missed_too_many(&self) -> bool {
        let unseen = self.datagrams.sent.saturating_sub(self.datagrams.seen) as f64;
        let missed =
            unseen.min(WEIGHT_OF_SILENCE * f64::from(self.datagrams.in_a_row)).max(self.misses().into());
        let is_no_chance = self.grade > Grade::Down
            || self.is_clean
            || self.misses() >= MISSES_IF_DOWN
            || self.recent.share().max(0.0).powf(missed) < CHANCE_OF_MISSES;
        is_no_chance && (self.datagrams.in_a_row >= MISSES || self.probes.in_a_row >= MISSED_PROBES)
    }

    fn degrade(&mut self, now: Time, grade: Grade) {
        if grade >= self.grade {
            return;
        }
        (self.grade, self.trial.0) = (grade, now);
        if let Some(improved_at) = self.improved_at.take() {
            let longest = match now.since(improved_at) {
                lasted if lasted < RELAPSE_UNDER_LOAD && grade > Grade::Dead => LONGEST_HOLD_DOWN_UNDER_LOAD,
                lasted if lasted < FORGIVEN_AFTER => LONGEST_HOLD_DOWN,
                _ => HOLD_DOWN,
            };
            self.hold_down = (2 * self.hold_down).min(longest);
        }
    }

    fn end_trial(&mut self, now: Time) {
        let loss = Loss::between(self.trial.1, self.received);
        let earned = match loss.share() / HYSTERESIS {
            _ if loss.sent < if self.grade == Grade::Dead { 1.0 } else { LEAST_SAMPLE } => return,
            share if share < LOSSY.share => Grade::Sound,
            share if share < DOWN.share => Grade::Lossy,
            _ => Grade::Down,
        };
        let earned = earned.min(self.delay.grade());
        if earned > self.grade {
            (self.grade, self.excess, self.improved_at) = (earned, Default::default(), Some(now));
            self.last_step = None;
        }
        self.trial = (now, self.received);
    }
}
