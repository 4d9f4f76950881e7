//! Counters with one cell for each variant of an enum.

use std::marker::PhantomData;

use strum::VariantArray;

/// An enum of things to count. Derive `VariantArray` and `IntoStaticStr`, and return `self as usize`.
pub trait Reason: Copy + VariantArray + Into<&'static str> {
    /// The variant's place in `VARIANTS`.
    fn index(self) -> usize;
}

/// How often each `R` has happened. One thread owns it, so counting is a plain addition.
#[derive(Clone, Debug)]
pub struct Tally<R> {
    counts: Box<[u64]>,
    reasons: PhantomData<R>,
}

impl<R: Reason> Default for Tally<R> {
    fn default() -> Self {
        Self { counts: vec![0; R::VARIANTS.len()].into(), reasons: PhantomData }
    }
}

impl<R: Reason> Tally<R> {
    /// Counts one.
    #[inline]
    pub fn count(&mut self, reason: R) {
        self.add(reason, 1);
    }

    /// Counts several.
    #[inline]
    pub fn add(&mut self, reason: R, amount: usize) {
        self.counts[reason.index()] += amount as u64;
    }

    /// The count so far.
    pub fn get(&self, reason: R) -> u64 {
        self.counts[reason.index()]
    }

    /// Every name with its count.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        R::VARIANTS.iter().map(|&reason| (reason.into(), self.get(reason)))
    }
}
