//! The promise of docs/reference/guarantees.md, as bounds on a flow's vitality. It goes by the true history alone, and reads no deadline.
//!
//! A *sure* fault must earn a flow its time back, and a *possible* one may. All times are in milliseconds.

use keel_state::Vitality;

/// A fault is seen up to so long after it begins, and after it ends.
pub const NOTICE: u64 = 250;
/// A flow may let its far end in for so long after its time.
const LATE: u64 = 1150;
/// By so much a node may overrate a fault's length, and take it to have begun earlier.
const OVERRATED: u64 = 450;
const BACKDATED: u64 = 700;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scope {
    /// Each flow lies behind one of two.
    Router(u32),
    AllRouters,
    Owner,
    Backup,
    /// Two peers that are dead, or are cut off and in the routes.
    Peers {
        are_alive: bool,
    },
    /// A takeover before a fault was surely made up for, which counts as that fault again. It has the router, if that was one's.
    Repeat(Option<u32>),
}

impl Scope {
    pub fn is_repeat(self) -> bool {
        matches!(self, Self::Repeat(_))
    }

    fn router(self) -> Option<u32> {
        match self {
            Self::Router(router) | Self::Repeat(Some(router)) => Some(router),
            _ => None,
        }
    }

    pub fn stops_shard(self) -> bool {
        matches!(self, Self::AllRouters | Self::Owner | Self::Backup)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub scope: Scope,
    pub start: u64,
    pub end: u64,
    /// How late the nodes see it begin and end.
    pub lag: u64,
    /// The most that it can come to with the short ones before it, and the earliest that those can seem to have begun.
    weight: u64,
    began: u64,
}

impl Fault {
    pub fn new(scope: Scope, [start, end, lag]: [u64; 3], earlier: &[Self]) -> Self {
        let mut fault = Self { scope, start, end, lag, weight: 0, began: start.saturating_sub(BACKDATED) };
        for other in earlier.iter().filter(|it| it.adds_up_with(scope)) {
            let gap = start.saturating_sub(other.seen_until());
            // A suspicion may be confirmed for three seconds.
            let left = other.weight.min(1000).saturating_sub(gap / 5);
            if left > 0 || matches!(scope, Scope::Peers { .. }) && gap < 3500 {
                (fault.weight, fault.began) = (fault.weight.max(left), fault.began.min(other.began));
            }
        }
        Self { weight: fault.weight + end - start + OVERRATED, ..fault }
    }

    /// This one once more, for a takeover at `now`.
    pub fn repeated(&self, now: u64) -> Self {
        Self {
            scope: Scope::Repeat(self.scope.router()),
            end: now,
            lag: 0,
            weight: self.weight + now.saturating_sub(self.end),
            ..*self
        }
    }

    fn adds_up_with(&self, scope: Scope) -> bool {
        match (self.scope, scope) {
            (Scope::Peers { .. }, Scope::Peers { .. }) | (Scope::Owner, _) => true,
            (one, other) => one == other || one.stops_shard() && other.stops_shard(),
        }
    }

    /// A partition is told of for a second after its end.
    pub fn is_partition(&self) -> bool {
        self.scope == Scope::Peers { are_alive: true } && self.end - self.start >= 1000
    }

    pub fn seen_until(&self) -> u64 {
        self.end + self.lag + 100 + if self.is_partition() { 1000 } else { 0 }
    }

    pub fn hits(&self, flow: u32) -> bool {
        self.scope.router().is_none_or(|router| router == flow % 2)
    }

    pub fn is_possible(&self) -> bool {
        if matches!(self.scope, Scope::Peers { .. }) { self.is_partition() } else { self.weight >= 1000 }
    }

    fn is_sure(&self) -> bool {
        self.is_possible() && !self.scope.is_repeat() && self.end - self.start >= 1000 + NOTICE + 100
    }
}

/// What is true of one flow.
#[derive(Clone, Copy, Debug)]
pub struct Life {
    pub flow: u32,
    pub last_packet: u64,
    pub timeout: u64,
}

pub struct Judge<'a> {
    pub now: u64,
    pub life: Life,
    pub faults: &'a [Fault],
    /// The least and the most that the policy has had.
    pub timeouts: [u64; 2],
}

impl Judge<'_> {
    /// Names the promise that is broken, if the flow's record has this `vitality`, or is gone.
    pub fn check(&self, vitality: Option<Vitality>) -> Result<(), &'static str> {
        let is_calm = self.faults.iter().all(|it| it.seen_until() < self.now);
        let is_live = vitality == Some(Vitality::Live);
        let may_be_woken = vitality.is_some_and(|it| it >= Vitality::Asleep || !is_calm);
        let last_fault = self.faults.iter().map(Fault::seen_until).max().unwrap_or(0);
        match () {
            _ if !may_be_woken && self.must_keep() => Err("a mapping is lost"),
            _ if !is_live && (self.now <= self.due() || is_calm && self.must_have_credit()) => {
                Err("a live flow's far end is shut out")
            }
            _ if is_live && !self.may_be_live() => Err("an idle flow lets its far end in"),
            _ if vitality.is_some() && self.now > self.due().max(last_fault + self.timeouts[1]) + LATE => {
                Err("a record outstays all faults")
            }
            _ => Ok(()),
        }
    }

    fn due(&self) -> u64 {
        self.life.last_packet + self.life.timeout
    }

    /// Those that may have hit it since its last packet, in the order that they began.
    fn faults(&self) -> impl Iterator<Item = &Fault> + Clone {
        self.faults.iter().filter(|it| it.hits(self.life.flow) && it.seen_until() >= self.life.last_packet)
    }

    fn must_keep(&self) -> bool {
        let prolong = |until: u64, it: &Fault| match it.start + 100 <= until && !it.scope.is_repeat() {
            true => until.max(it.end + self.timeouts[0]),
            false => until,
        };
        self.now <= self.faults().fold(self.due(), prolong)
    }

    fn must_have_credit(&self) -> bool {
        let sure = self.faults().filter(|it| it.is_sure() && it.start >= self.life.last_packet);
        let Some(caught) = sure.clone().filter(|it| it.start <= self.due()).map(|it| it.end).min() else {
            return false;
        };
        // Any earlier fault may have been the one to give it its whole timeout.
        let since = self.faults().filter(|it| it.is_possible()).map(|it| it.start).fold(caught, u64::min);
        let since = self
            .faults()
            .filter(|it| it.is_possible() && it.start == since)
            .map(|it| it.end)
            .min()
            .unwrap_or(caught);
        let is_lost = |at: &u64| sure.clone().any(|it| (it.start + NOTICE + 100..it.end).contains(at));
        let served = (since.min(caught)..self.now).step_by(10).filter(|at| !is_lost(at)).count() as u64 * 10;
        served + 100 < self.timeouts[0]
    }

    fn may_be_live(&self) -> bool {
        let ([least, most], possible) = (self.timeouts, self.faults().filter(|it| it.is_possible()));
        if self.now <= self.due() + LATE {
            return true;
        }
        let last_end = possible.clone().map(Fault::seen_until).max().unwrap_or(0);
        if !possible.clone().any(|it| it.began <= self.due()) || self.now > last_end + most + LATE {
            return false;
        }
        // After one that has surely given it over a second, it gets back only the time that others take.
        let has_restarted = |it: &&Fault| {
            let before = possible.clone().filter(|other| other.start < it.end && !std::ptr::eq(*other, *it));
            let reached = before.map(|it| it.seen_until() + most).fold(self.due(), u64::max);
            it.is_sure() && it.start <= self.due() && it.end + least > reached + 1100
        };
        let Some(since) = possible.clone().find(has_restarted).map(Fault::seen_until) else { return true };
        let later = self
            .faults()
            .filter(|it| it.seen_until() > since && it.scope != Scope::Peers { are_alive: false });
        self.now <= since + most + LATE + later.map(|it| it.seen_until() - it.began).sum::<u64>()
    }
}
