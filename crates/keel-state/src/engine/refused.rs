//! Remembers which flows have been refused, so that first tries can come before repeated ones.
//!
//! Each refusal brings another try a second or two later. If those competed with first tries, they would have them refused in turn,
//! and a surge would be felt for many seconds after it had ended. As many flows are let in either way.

use std::time::Duration;

/// A flow is remembered for between once and twice this long. Clients try again after one second, and then after two.
const GENERATION: Duration = Duration::from_secs(2);
/// A generation has two to the power of this many words.
const WORD_BITS: u32 = 16;
/// With more refusals than this in a generation, most flows would seem to have been refused. All are then taken to be, and none comes
/// first, which spares a flooded worker the hash and the cache miss.
const MOST_FLOWS: usize = 1 << 21;

/// Two generations of a Bloom filter, in which a flow has three bits of one word. Each is empty until it has a flow.
#[derive(Default)]
pub(super) struct Refused {
    generations: [Vec<u64>; 2],
    counts: [usize; 2],
    age: Duration,
}

impl Refused {
    pub fn contains(&self, flow: impl Fn() -> u64) -> bool {
        if self.is_full() {
            return true;
        }
        let (word, bits) = place(flow());
        self.generations.iter().any(|words| words.get(word).is_some_and(|word| word & bits == bits))
    }

    pub fn insert(&mut self, flow: impl Fn() -> u64) {
        self.counts[0] += 1;
        if self.is_full() {
            return;
        }
        let ((word, bits), words) = (place(flow()), &mut self.generations[0]);
        words.resize(1 << WORD_BITS, 0);
        words[word] |= bits;
    }

    #[inline]
    pub fn age(&mut self, elapsed: Duration) {
        self.age += elapsed;
        if self.age >= GENERATION {
            self.generations.swap(0, 1);
            self.generations[0].clear();
            (self.age, self.counts) = (Duration::ZERO, [0, self.counts[0]]);
        }
    }

    fn is_full(&self) -> bool {
        self.counts[0].max(self.counts[1]) > MOST_FLOWS
    }
}

fn place(flow: u64) -> (usize, u64) {
    let hash = flow.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let bit = |number: u32| 1 << ((hash >> (u64::BITS - WORD_BITS - 6 * number)) % 64);
    ((hash >> (u64::BITS - WORD_BITS)) as usize, bit(1) | bit(2) | bit(3))
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    use super::*;

    fn flow(number: usize) -> impl Fn() -> u64 {
        move || BuildHasherDefault::<DefaultHasher>::new().hash_one(number)
    }

    /// A first try that is taken for a repeated one is refused, and repeated, which would keep an overload going.
    #[test]
    fn few_first_tries_are_mistaken_after_many_refusals() {
        let mut refused = Refused::default();
        (0..300_000).for_each(|number| refused.insert(flow(number)));
        assert!((0..300_000).all(|number| refused.contains(flow(number))));
        assert!((300_000..400_000).filter(|&number| refused.contains(flow(number))).count() < 2000);
    }

    #[test]
    fn a_flood_is_forgotten_after_two_generations() {
        let mut refused = Refused::default();
        (0..=MOST_FLOWS).for_each(|_| refused.insert(|| 1));
        let is_taken_for_refused = [(); 2].map(|()| (refused.age(GENERATION), refused.contains(flow(0))).1);
        assert_eq!(is_taken_for_refused, [true, false]);
    }
}
