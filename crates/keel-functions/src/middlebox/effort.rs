//! How many records a worker may read in the store's lists for packets that lack something. All its shards share this one budget.
//!
//! Lists are kept so that their first record mostly decides. A packet may always read a few, so none depends on what others have spent.
//! To read on takes the budget. So a round of `p` packets reads no more than [`most_walked`] records, whatever the tables hold.

use std::cell::Cell;

use keel_state::{Slot, Time};

use super::Middlebox;
use crate::{Flow, Layout, State};

/// What a search may read however little is left.
pub(super) const FEW: usize = 8;
/// And what it may read at the most.
pub(super) const MOST: usize = 4096;
/// Each record may miss the cache, so this is up to a tenth of the worker's time.
const PER_MS: u64 = 1000;
/// It is saved up to this much.
const SAVED: i64 = 4 * MOST as i64;
/// A packet may search for a live flow of its port, a closed connection and several sleepers.
const SEARCHES_FOR_PACKET: usize = 16;

/// The most records that a worker reads in [lists](keel_state::Store::records_walked) for so many `packets` that arrive together.
pub const fn most_walked(packets: usize) -> usize {
    SAVED as usize + 2 * MOST + packets * SEARCHES_FOR_PACKET * FEW
}

/// What has been spent of the savings, and when that was last reckoned.
#[derive(Default)]
pub(super) struct Effort(Cell<(i64, Time)>);

impl Effort {
    fn left(&self, now: Time) -> i64 {
        let (spent, at) = self.0.get();
        let earned = now.since(at).as_micros().min(u32::MAX.into()) as u64 * PER_MS / 1000;
        let spent = (spent - earned as i64).max(0);
        self.0.set((spent, if earned > 0 { now } else { at }));
        SAVED - spent
    }

    /// Whether a search may begin that has to read up to [`MOST`] records to be of any use.
    pub fn has_any(&self, now: Time) -> bool {
        self.left(now) > 0
    }

    /// How many records a search may read that could use up to so `many`. Such searches leave half of the savings to the others.
    pub fn reach(&self, now: Time, many: usize) -> usize {
        if self.left(now) > SAVED / 2 { many } else { FEW }
    }

    /// Whether a packet may have more searches than are free, in which case it takes the price of one.
    pub fn pays_for_another(&self, now: Time) -> bool {
        self.has_any(now).then(|| self.spend(3 * FEW)).is_some()
    }

    /// For one search. Its first few records are free.
    pub fn spend(&self, records: usize) {
        self.0.update(|(spent, at)| (spent + records.saturating_sub(FEW) as i64, at));
    }
}

/// Why a search has found nothing.
#[derive(PartialEq, Eq)]
pub(super) enum Miss {
    IsAbsent,
    OutOfReach,
}

impl<L: Layout> Middlebox<L> {
    /// A record that `is_sought`, among the first of a list up to this `reach`. The next search begins where this one has stopped.
    pub(super) fn find_listed(
        &self,
        state: &mut State<'_, L>,
        key: u64,
        reach: usize,
        is_sought: impl Fn(&State<'_, L>, Slot, &Flow<L>) -> bool,
    ) -> Result<Slot, Miss> {
        let (mut read, mut last) = (0, None);
        let mut records =
            state.listed_with(key).take(reach).inspect(|&(slot, _)| (read, last) = (read + 1, Some(slot)));
        let found = records.find(|&(slot, record)| is_sought(state, slot, record)).map(|(slot, _)| slot);
        drop(records);
        self.effort.spend(read);
        let miss = if read < reach { Miss::IsAbsent } else { Miss::OutOfReach };
        if let Some(last) = last.filter(|_| found.is_some() || miss == Miss::OutOfReach) {
            state.turn_list_to(last);
        }
        found.ok_or(miss)
    }
}
