//! Sets of milliseconds.

use serde::{Deserialize, Serialize};

/// Its first millisecond and its last.
pub(crate) type Period = [u64; 2];

/// In order, and with time between any two.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Periods(Vec<Period>);

impl Periods {
    pub fn iter(&self) -> impl Iterator<Item = Period> {
        self.0.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn within(&self, [from, to]: Period) -> Self {
        self.iter().map(|[first, last]| [first.max(from), last.min(to)]).collect()
    }

    pub fn without(&self, [from, to]: Period) -> Self {
        let before = from.checked_sub(1).map(|last| self.within([0, last]));
        let after = to.checked_add(1).map(|first| self.within([first, u64::MAX]));
        before.iter().chain(&after).flat_map(Self::iter).collect()
    }

    pub fn and(&self, other: &Self) -> Self {
        other.iter().flat_map(|period| self.within(period).0).collect()
    }

    pub fn or(&self, other: &Self) -> Self {
        self.iter().chain(other.iter()).collect()
    }

    /// With the time between those that are no further apart than this.
    pub fn joined(mut self, apart_ms: u64) -> Self {
        self.0.dedup_by(|[first, last], [_, end]| {
            let is_near = *first <= end.saturating_add(apart_ms);
            *end = if is_near { *last.max(end) } else { *end };
            is_near
        });
        self
    }
}

impl FromIterator<Period> for Periods {
    fn from_iter<I: IntoIterator<Item = Period>>(periods: I) -> Self {
        let mut periods = Vec::from_iter(periods.into_iter().filter(|[first, last]| first <= last));
        periods.sort_unstable();
        Self(periods).joined(1)
    }
}

/// The shortest that has all these times. It is backwards, and so empty, if there are none.
pub(crate) fn span(times_ms: impl IntoIterator<Item = u64>) -> Period {
    times_ms.into_iter().fold([u64::MAX, 0], |[first, last], it| [first.min(it), last.max(it)])
}
