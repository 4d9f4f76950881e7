//! Faults that keep only some of a shard's packets from it, and what they give back to its records (rule 9).
//!
//! The shard serves throughout, so [its own notes](crate::outages) show no gap. The node is told of each [`Cut`], and counts the time of the
//! records that it may hit as an outage's. But flows go on opening, and a cut may last for weeks. So those records are kept only while there is room.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;

use crate::ended_cuts::EndedCuts;
use crate::outages::SERVICE_FOR_BREAK;
use crate::{SHORTEST_OUTAGE, ShardId, ShardTime, Side, Time, Timeout};

/// A record is kept until something that it takes is this full. New flows are refused only beyond that.
pub(crate) const FULLEST: f32 = 7.0 / 8.0;
/// The same for one that has had a packet during the cut, if its shard has grown. It has most likely just ended, and there is no end of such records.
const FULLEST_FOR_REACHED: f32 = 1.0 / 2.0;
/// How many times a cut can come and go before the first is forgotten. Its records then count from the next.
const REMEMBERED: usize = 4096;

/// Why some packets may not reach their shards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cut {
    /// No router on this side leads to these addresses.
    Routes(Side, Prefixes),
    /// These shards, in order, have a holder that is out of reach. No packet comes from them by [`Exit::Loop`](crate::Exit::Loop).
    Shards(Arc<[ShardId]>),
    /// Nodes that have no way to this one are in the routes, and drop whichever of its packets they are sent.
    Partition,
    /// Lost peers may be doing so, or may be dead. The records that this keeps are [dormant](Vitality::Dormant).
    Suspected,
}

impl Cut {
    /// Of the records that it keeps.
    fn vitality(&self) -> Vitality {
        if *self == Self::Suspected { Vitality::Dormant } else { Vitality::Live }
    }
}

/// A set of addresses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Prefixes(Arc<[IpNet]>);

impl Prefixes {
    /// In order, IPv4 first. None overlaps another.
    pub(crate) fn as_slice(&self) -> &[IpNet] {
        &self.0
    }

    /// Whether it has this one.
    pub fn contains(&self, address: IpAddr) -> bool {
        let from_below = self.0.partition_point(|prefix| prefix.network() <= address);
        self.0[..from_below].last().is_some_and(|prefix| prefix.contains(&address))
    }
}

impl FromIterator<IpNet> for Prefixes {
    fn from_iter<I: IntoIterator<Item = IpNet>>(prefixes: I) -> Self {
        let mut disjoint = IpNet::aggregate(&prefixes.into_iter().collect());
        disjoint.sort();
        Self(disjoint.into())
    }
}

/// What a record is still good for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Vitality {
    /// Nothing. It waits for its turn to expire.
    Overdue,
    /// Its time is up, but its packets may have been lost in a [suspected](Cut::Suspected) partition. A packet from the end that is
    /// trusted may take it up again. It should let in no other.
    Dormant,
    /// Its time has run out while routers or shards on its way seem lost, though they may still be sending. It is as if dormant until they are back, and
    /// is live from then.
    Suspended,
    /// Its deadline has not passed, or an outage makes up for that.
    Live,
}

/// What cuts give to a record that is past its deadline.
#[derive(Clone, Copy)]
pub(crate) struct Reprieve {
    pub vitality: Vitality,
    /// For how long at the least, while there is room.
    pub lasts: Duration,
    /// The [fullness](crate::NetworkFunction::fullness) from which there is none.
    pub fullest: f32,
}

/// When one cut has been in force.
#[derive(Clone)]
struct History {
    cut: Cut,
    /// Set while it is.
    since: Option<Time>,
    /// For how long it was in all, before that.
    lasted: Duration,
    /// When the latest short times are forgotten. Until then they add up, as a shard's [breaks](crate::outages) do.
    settled_at: Time,
    /// Each time that it ended, with the [time served](Self::served) by then.
    ends: Vec<(Time, Duration)>,
}

impl History {
    /// A clock that stands still during the cut.
    fn served(&self, now: Time) -> Duration {
        self.since.unwrap_or(now).since(Time::default() + self.lasted)
    }

    fn end(&mut self, now: Time) {
        let Some(since) = self.since.take() else { return };
        self.lasted += now.since(since);
        let unsettled =
            std::mem::take(&mut self.settled_at).since(since) + SERVICE_FOR_BREAK * now.since(since);
        if unsettled < SERVICE_FOR_BREAK * SHORTEST_OUTAGE {
            self.settled_at = now + unsettled;
            return;
        }
        self.ends.drain(..self.ends.len().saturating_sub(REMEMBERED - 1));
        self.ends.push((now, self.served(now)));
    }

    fn matters(&self, now: Time, longest: Duration) -> bool {
        self.since.is_some()
            || now < self.settled_at
            || self.ends.last().is_some_and(|&(_, then)| self.served(now) < then + longest)
    }

    /// For a record that has been `idle` for so long. The first end since then starts its timeout again, as an [outage's](crate::outages) does.
    fn reprieve(&self, now: Time, idle: Duration, timeout: Duration) -> Option<Reprieve> {
        let end_after =
            |lag| self.ends.get(self.ends.partition_point(|&(at, _)| now.since(at) + lag >= idle));
        let end = end_after(SHORTEST_OUTAGE).or_else(|| end_after(Duration::ZERO));
        let lasts = match end {
            Some(&(_, then)) => (then + timeout).checked_sub(self.served(now))?,
            None => self.since.and(Some(timeout))?,
        };
        let is_reached = self.since.is_some_and(|since| idle + SHORTEST_OUTAGE < now.since(since));
        let is_suspended = matches!(self.cut, Cut::Routes(..) | Cut::Shards(_))
            && self.since.is_some_and(|since| end.is_none() || lasts < now.since(since));
        Some(Reprieve {
            vitality: if is_suspended { Vitality::Suspended } else { self.cut.vitality() },
            lasts,
            fullest: if is_reached { FULLEST_FOR_REACHED } else { FULLEST },
        })
    }
}

/// The cuts that a worker has been told of, for as long as they matter.
#[derive(Default)]
pub(crate) struct PartialOutages(Arc<Vec<History>>);

impl PartialOutages {
    /// Notes which are in force from `now` on.
    pub fn set(&mut self, now: Time, cuts: &[Cut]) {
        let all = Arc::make_mut(&mut self.0);
        all.iter_mut().filter(|it| !cuts.contains(&it.cut)).for_each(|it| it.end(now));
        for cut in cuts {
            let at = all.iter().position(|it| it.cut == *cut).unwrap_or_else(|| {
                all.push(History {
                    cut: cut.clone(),
                    since: None,
                    lasted: Duration::ZERO,
                    settled_at: Time::default(),
                    ends: Vec::new(),
                });
                all.len() - 1
            });
            // A partition is often known only as it ends, and never before it has lasted for this long.
            let unknown = if *cut == Cut::Partition { SHORTEST_OUTAGE.as_nanos() as u64 } else { 0 };
            all[at].since.get_or_insert(Time::from_nanos(now.as_nanos().saturating_sub(unknown)));
        }
    }

    /// Those that still matter at `now`, if any does. No record's timeout is over `longest`.
    #[inline]
    fn that_matter(&mut self, now: Time, longest: Option<Timeout>) -> Option<Arc<Vec<History>>> {
        let matters = |it: &History| longest.is_some_and(|longest| it.matters(now, duration(longest)));
        if !self.0.iter().all(matters) {
            Arc::make_mut(&mut self.0).retain(matters);
        }
        (!self.0.is_empty()).then(|| self.0.clone())
    }
}

/// The cuts that one copy of a shard knows of.
#[derive(Clone, Default)]
pub(crate) struct ShardCuts {
    /// Those of an owner's worker.
    seen: Option<Arc<Vec<History>>>,
    /// One moment, on the node's clock and on the shard's.
    now: Time,
    time: ShardTime,
    /// What the owner has told a copy.
    told: EndedCuts,
    /// The part of that which a new owner had not seen, and when each ended.
    inherited: Vec<(Cut, ShardTime)>,
}

impl From<EndedCuts> for ShardCuts {
    fn from(told: EndedCuts) -> Self {
        Self { told, ..Self::default() }
    }
}

impl ShardCuts {
    /// Has an owner whose `time` it is `now` take in what its worker knows. No record's timeout is over `longest`.
    #[inline]
    pub fn update(
        &mut self,
        now: Time,
        time: ShardTime,
        known: &mut PartialOutages,
        longest: Option<Timeout>,
    ) {
        (self.seen, self.now, self.time) = (known.that_matter(now, longest), now, time);
        if !self.told.is_empty() || !self.inherited.is_empty() {
            self.inherit(longest.map_or(0, Timeout::millis));
        }
    }

    #[cold]
    fn inherit(&mut self, longest_ms: u32) {
        if !self.told.is_empty() {
            let (told, known) = (std::mem::take(&mut self.told), self.ended());
            self.inherited.extend(told.beyond(&known));
        }
        self.inherited.retain(|&(_, at)| self.time.millis_since(at).unsigned_abs() < longest_ms);
    }

    /// Whether any may be keeping an owner's records.
    #[inline]
    pub fn matter(&self) -> bool {
        self.seen.is_some() || !self.inherited.is_empty()
    }

    /// Whether any has yet to end.
    pub fn are_in_force(&self) -> bool {
        self.histories().any(|it| it.since.is_some())
    }

    /// What the next owner must be told. It sees for itself those that are still in force.
    pub fn ended(&self) -> EndedCuts {
        let mut ended = self.told.clone();
        self.inherited.iter().for_each(|(cut, at)| ended.add(cut, *at));
        for history in self.histories() {
            if let Some(&(at, _)) = history.ends.last() {
                let ago = self.now.since(at).min(ShardTime::MAX_SPAN);
                ended.add(&history.cut, self.time.minus_millis(ago.as_millis() as u32));
            }
        }
        ended
    }

    fn histories(&self) -> impl Iterator<Item = &History> {
        self.seen.iter().flat_map(|all| all.iter())
    }

    /// The most that any cut gives at `time` to a record with this `deadline` and `timeout`.
    pub fn reprieve(
        &self,
        time: ShardTime,
        deadline: ShardTime,
        timeout: Option<Timeout>,
        is_hit_by: impl Fn(&Cut) -> bool,
    ) -> Option<Reprieve> {
        let timeout = timeout.filter(|_| !deadline.is_long_before(time))?;
        let since = |earlier| Duration::from_millis(time.millis_since(earlier).max(0) as u64);
        let (now, idle) = (self.now + since(self.time), since(deadline.minus_millis(timeout.millis())));
        let hits = self.histories().filter(|it| is_hit_by(&it.cut));
        let inherited = self.inherited.iter().filter(|(cut, at)| since(*at) < idle && is_hit_by(cut));
        let inherited = inherited.filter_map(|(cut, at)| {
            let lasts = duration(timeout).checked_sub(since(*at))?;
            Some(Reprieve { vitality: cut.vitality(), lasts, fullest: FULLEST })
        });
        hits.filter_map(|it| it.reprieve(now, idle, duration(timeout))).chain(inherited).reduce(
            |one, other| Reprieve {
                fullest: one.fullest.max(other.fullest),
                ..std::cmp::max_by_key(one, other, |it| (it.vitality, it.lasts))
            },
        )
    }
}

fn duration(timeout: Timeout) -> Duration {
    Duration::from_millis(timeout.millis().into())
}
