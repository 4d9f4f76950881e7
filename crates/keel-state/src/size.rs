//! How large a shard's tables are, and how its entry steers them from one size to another (rule 19).

use serde::{Deserialize, Serialize};

use crate::{Epoch, Slot};

/// The dimensions of a function's [derived state](crate::Derived), such as how many subscribers it has room for. Only the
/// function knows what each stands for. Those that it does not need are zero.
pub type DerivedSize = [u32; 3];

/// The dimensions of one copy of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TableSize {
    /// How many records it has room for.
    pub records: u32,
    /// The dimensions of what follows from them.
    pub derived: DerivedSize,
}

impl TableSize {
    /// For a function whose derived state has no dimensions.
    pub const fn of(records: u32) -> Self {
        Self { records, derived: [0; _] }
    }

    /// Whether it is at least as large as `other` in every dimension.
    pub fn covers(self, other: Self) -> bool {
        self.combine(other, u32::max) == self
    }

    /// As much as fits in both.
    pub(crate) fn within(self, other: Self) -> Self {
        self.combine(other, u32::min)
    }

    fn combine(self, other: Self, choose: fn(u32, u32) -> u32) -> Self {
        let derived = std::array::from_fn(|at| choose(self.derived[at], other.derived[at]));
        Self { records: choose(self.records, other.records), derived }
    }
}

/// What an entry says of the size of its shard's tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sizing {
    /// The size that every holder's table had when the last resize ended.
    pub size: TableSize,
    /// The first epoch after that resize, or zero if there has been none since the shard started.
    pub since: Epoch,
    /// The resize that is under way.
    pub resize: Option<Resize>,
}

/// While an entry has this, each copy builds a table of the new size beside its own, and then swaps them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Resize {
    /// The new size.
    pub to: TableSize,
    /// What fits in every size that a copy may have by now. The target may have changed on the way, so there can be several.
    pub usable: TableSize,
}

/// A table that shrinks moves records to earlier slots, where a walk through it may have been already. None has moved between two
/// moments at which this is the same, even if the shard has changed its owner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrangement {
    pub(crate) resized_in: Option<Epoch>,
    pub(crate) usable_slots: u32,
    pub(crate) next_to_move: Option<Slot>,
}

impl Sizing {
    /// For a shard that starts empty.
    pub const fn new(size: TableSize) -> Self {
        Self { size, since: Epoch(0), resize: None }
    }

    /// The size that every table is to have.
    pub fn target(&self) -> TableSize {
        self.resize.map_or(self.size, |resize| resize.to)
    }

    /// As much as the owner may fill, since every copy has room for it.
    pub fn usable(&self) -> TableSize {
        self.resize.map_or(self.size, |resize| resize.usable)
    }

    /// The size of a new copy's table. Records may lie anywhere in the old size until the resize has ended.
    pub fn for_new_copy(&self) -> TableSize {
        self.size.combine(self.target(), u32::max)
    }

    /// The same, on its way to the `wanted` size. A table can wait long for its flows to fit in a smaller one. So if it is to have more
    /// room in any dimension it only grows, and shrinks when this is called again after that.
    pub fn towards(self, wanted: TableSize) -> Self {
        let to = if self.usable().covers(wanted) { wanted } else { self.size.combine(wanted, u32::max) };
        let resize = Resize { to, usable: self.usable().within(wanted) };
        Self { resize: (self.resize.is_some() || wanted != self.size).then_some(resize), ..self }
    }

    /// For the entry of `epoch`, which is written because every holder's table has the target's size.
    pub fn finished_in(self, epoch: Epoch) -> Self {
        Self { size: self.target(), since: epoch, resize: None }
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        let can_be_made = |size: TableSize| (1..=crate::MAX_RECORDS).contains(&(size.records as usize));
        can_be_made(self.usable())
            && [self.size, self.target()]
                .into_iter()
                .all(|size| can_be_made(size) && size.covers(self.usable()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_room_never_waits_for_a_table_to_shrink_and_a_lower_limit_holds_throughout() {
        let size = |[records, others]: [u32; 2]| TableSize { records, derived: [others, 0, 0] };
        let first = Sizing::new(size([100, 100]));
        for (waiting, wanted) in [([100, 10], [200, 10]), ([10, 10], [50, 10]), ([200, 100], [200, 10])] {
            let growing = first.towards(size(waiting)).towards(size(wanted));
            assert!(growing.target().covers(first.size) && size(wanted).covers(growing.usable()));
            assert_eq!(growing.towards(size(wanted)), growing);
            let shrinking = growing.finished_in(Epoch(2)).towards(size(wanted));
            assert_eq!([shrinking.usable(), shrinking.target()], [size(wanted); 2]);
            assert_eq!(shrinking.finished_in(Epoch(3)).towards(size(wanted)).resize, None);
        }
    }
}
