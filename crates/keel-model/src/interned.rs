//! Millions of states are made of a few thousand parts. Each part is kept once, and known by its address.

use std::collections::HashSet;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

/// A value that is copied, compared and hashed as one word.
pub struct Interned<T: 'static>(&'static T);

/// The values seen so far. They are never freed: a search needs them to its end.
pub struct Interner<T: 'static>(HashSet<&'static T>);

impl<T: Hash + Eq> Interner<T> {
    pub fn intern(&mut self, value: T) -> Interned<T> {
        Interned(self.0.get(&value).copied().unwrap_or_else(|| {
            let kept: &T = Box::leak(Box::new(value));
            self.0.insert(kept);
            kept
        }))
    }
}

impl<T> Default for Interner<T> {
    fn default() -> Self {
        Self(HashSet::new())
    }
}

impl<T> Interned<T> {
    /// An arbitrary order, for keeping a set in one form.
    pub fn address(&self) -> usize {
        std::ptr::from_ref(self.0).addr()
    }
}

impl<T> Deref for Interned<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0
    }
}

impl<T> Clone for Interned<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Interned<T> {}

impl<T> PartialEq for Interned<T> {
    fn eq(&self, other: &Self) -> bool {
        self.address() == other.address()
    }
}

impl<T> Eq for Interned<T> {}

impl<T> Hash for Interned<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.address().hash(hasher);
    }
}

impl<T: fmt::Debug> fmt::Debug for Interned<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
