//! A set of numbers that many threads share without a lock, so that a real-time thread never waits for another.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

/// How many numbers share a word.
pub(crate) const RUN: usize = u64::BITS as usize;

/// A bit for each number below its size. Whatever their order when they are put in, numbers come out in runs of neighbours.
pub(crate) struct FreeSet(Box<[AtomicU64]>);

impl FreeSet {
    pub fn empty(size: usize) -> Self {
        Self((0..size.div_ceil(RUN)).map(|_| AtomicU64::new(0)).collect())
    }

    pub fn full(size: usize) -> Self {
        let set = Self::empty(size);
        set.extend(0..size as u32);
        set
    }

    pub fn insert(&self, number: u32) {
        self.add((number as usize / RUN, 1 << (number as usize % RUN)));
    }

    /// Neighbours share one atomic operation.
    pub fn extend(&self, numbers: impl Iterator<Item = u32>) {
        let mut gathered = [(0, 0); 32];
        for number in numbers.map(|number| number as usize) {
            let word = &mut gathered[number / RUN % 32];
            if word.0 != number / RUN {
                self.add(std::mem::replace(word, (number / RUN, 0)));
            }
            word.1 |= 1 << (number % RUN);
        }
        gathered.into_iter().for_each(|word| self.add(word));
    }

    #[inline]
    fn add(&self, (at, bits): (usize, u64)) {
        if bits != 0 {
            self.0[at].fetch_or(bits, Release);
        }
    }

    /// Takes what there is of up to so many `runs`, the nearest after the number `from`, and shows `each` those runs in order: the first number, and a bit for each that it had.
    /// A run that is not whole is left to become so, unless there is no other.
    pub fn take(&self, from: usize, runs: usize, mut each: impl FnMut(u32, u64)) {
        let mut left = runs;
        for least in [u64::MAX, 1] {
            let places = (from / RUN..self.0.len()).chain(0..from / RUN);
            for at in places.filter(|&at| self.0[at].load(Relaxed) >= least) {
                let bits = self.0[at].swap(0, Acquire);
                left -= usize::from(bits != 0);
                each((at * RUN) as u32, bits);
                if left == 0 {
                    break;
                }
            }
            if left < runs {
                break;
            }
        }
    }

    /// It is exact only while no thread changes the set.
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.load(Relaxed).count_ones() as usize).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use super::*;

    fn take(set: &FreeSet, from: usize, runs: usize) -> Vec<u32> {
        let mut numbers = Vec::new();
        set.take(from, runs, |first, bits| {
            numbers.extend((0..u64::BITS).filter(|at| bits >> at & 1 == 1).map(|at| first + at))
        });
        numbers
    }

    #[test]
    fn shuffled_numbers_come_out_in_order_and_whole_runs_first() {
        let set = FreeSet::empty(10_000);
        set.extend((0..10_000).map(|at| at * 7919 % 10_000).filter(|&number| number != 70));
        assert_eq!(take(&set, 64, 2), Vec::from_iter(128..256));
        assert_eq!(take(&set, 64, 1000), Vec::from_iter((256..9984).chain(0..64)));
        assert_eq!(take(&set, 0, 1000), Vec::from_iter((64..70).chain(71..128).chain(9984..10_000)));
        assert_eq!((take(&set, 0, 1), set.len()), (vec![], 0));
    }

    #[test]
    fn no_number_is_lost_or_given_to_two_threads() {
        const SIZE: usize = 200;
        let (set, is_taken) = (&FreeSet::full(SIZE), &[const { AtomicBool::new(false) }; SIZE]);
        std::thread::scope(|scope| {
            for thread in 0..6 {
                scope.spawn(move || {
                    for _ in 0..20_000 {
                        let mut mine = take(set, 30 * thread, 1 + thread % 2);
                        assert!(mine.iter().all(|&number| !is_taken[number as usize].swap(true, Relaxed)));
                        mine.iter().for_each(|&number| is_taken[number as usize].store(false, Relaxed));
                        mine.pop().into_iter().for_each(|number| set.insert(number));
                        set.extend(mine.into_iter());
                    }
                });
            }
        });
        assert_eq!(set.len(), SIZE);
        assert_eq!([take(set, 0, 9), take(set, 0, 9)].concat(), Vec::from_iter(0..SIZE as u32));
    }
}
