//! Finds the interval that a 32-bit value is in, by sixteen comparisons at a time.

use wide::{bytemuck::cast, i32x8};

const FAN: usize = 16;

/// A search tree with no pointers. A node has the last value under each of its children, with the top bit flipped so that it compares with
/// signs. The root's level comes first.
pub(super) struct Ladder(Vec<Vec<[i32x8; 2]>>);

impl Ladder {
    /// From the first value of each interval, rising from 0.
    pub fn new(starts: impl Iterator<Item = u32>) -> Self {
        let mut lasts =
            Vec::from_iter(starts.skip(1).map(|next| (next - 1) as i32 ^ i32::MIN).chain([i32::MAX]));
        let mut levels = Vec::new();
        while lasts.len() > 1 {
            lasts.resize(lasts.len().next_multiple_of(FAN), i32::MAX);
            let (nodes, _) = lasts.as_chunks::<FAN>();
            levels.insert(0, nodes.iter().map(|&node| cast(node)).collect());
            lasts = nodes.iter().map(|node| node[FAN - 1]).collect();
        }
        Self(levels)
    }

    /// The number of its interval.
    #[inline(always)]
    pub fn find(&self, value: u32) -> usize {
        let value = i32x8::splat(value as i32 ^ i32::MIN);
        self.0.iter().fold(0, |at, level| {
            let [low, high] = level[at];
            at * FAN
                + (value.simd_gt(low).to_bitmask().count_ones()
                    + value.simd_gt(high).to_bitmask().count_ones()) as usize
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_a_search_on_both_sides_of_every_edge(
            edges in prop::collection::btree_set(prop_oneof![1..300u32, 1u32.., u32::MAX - 300..], 0..600),
        ) {
            let starts = Vec::from_iter([0].into_iter().chain(edges));
            let ladder = Ladder::new(starts.iter().copied());
            for value in starts.iter().flat_map(|&edge| [edge.wrapping_sub(1), edge]) {
                prop_assert_eq!(ladder.find(value), starts.partition_point(|&start| start <= value) - 1);
            }
        }
    }
}
