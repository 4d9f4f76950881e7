//! Counts by key, of which a shard may have none, or one for each of its flows.

use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddrV4;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use keel_state::{HashKey, Key};

/// A hash table stops its worker while it grows, for as long as it takes to move every entry. So there are many small ones.
const PARTS: usize = 128;
/// One with room for so few is not worth shrinking.
const SMALL: usize = 32;

/// It keeps no count that is zero, and takes no memory until it has had one. Its keys are one word or two.
pub(super) struct Counts<const WORDS: usize = 1, C = u32> {
    parts: Vec<HashTable<([u64; WORDS], C)>>,
    len: usize,
    /// Outsiders choose some keys. It decides where a count lies and nothing else, so it cannot make two runs differ.
    secret: HashKey,
}

impl<const WORDS: usize, C> Default for Counts<WORDS, C> {
    fn default() -> Self {
        Self { parts: Vec::new(), len: 0, secret: HashKey([0, 1].map(|it| RandomState::new().hash_one(it))) }
    }
}

impl<const WORDS: usize, C: Copy + Default + PartialEq> Counts<WORDS, C> {
    /// How many keys have a count.
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    pub fn of(&self, key: [u64; WORDS]) -> C {
        if self.len == 0 { C::default() } else { self.search(key) }
    }

    #[inline(never)]
    fn search(&self, key: [u64; WORDS]) -> C {
        let hash = hash_of(self.secret, key);
        self.parts[part_of(hash)].find(hash, |it| it.0 == key).map_or_else(C::default, |it| it.1)
    }

    /// Changes a count, and returns whether the key came or went.
    #[inline]
    pub fn change(&mut self, key: [u64; WORDS], change: impl FnOnce(&mut C)) -> bool {
        if self.parts.is_empty() {
            self.parts.resize_with(PARTS, HashTable::new);
        }
        let (secret, hash) = (self.secret, hash_of(self.secret, key));
        let (part, rehash) = (&mut self.parts[part_of(hash)], |it: &([u64; WORDS], C)| hash_of(secret, it.0));
        let entry = part.entry(hash, |it| it.0 == key, rehash);
        let is_new = matches!(entry, Entry::Vacant(_));
        let mut entry = entry.or_insert((key, C::default()));
        change(&mut entry.get_mut().1);
        let is_gone = entry.get().1 == C::default();
        if is_gone {
            entry.remove();
            if part.capacity() > SMALL.max(8 * part.len()) {
                part.shrink_to(2 * part.len(), rehash);
            }
        }
        self.len = self.len + usize::from(is_new) - usize::from(is_gone);
        is_new != is_gone
    }
}

impl<const WORDS: usize> Counts<WORDS> {
    /// Counts one in, with a `step` of 1, or out, with -1. Returns whether the key came or went.
    #[inline(never)]
    pub fn add(&mut self, key: [u64; WORDS], step: i32) -> bool {
        self.change(key, |count| *count = count.strict_add_signed(step))
    }
}

/// A protocol's number and an end, as one word of a key.
#[inline(always)]
pub(crate) fn word_for(protocol: u8, end: SocketAddrV4) -> u64 {
    u64::from(protocol) << 48 | u64::from(end.ip().to_bits()) << 16 | u64::from(end.port())
}

#[inline(always)]
fn hash_of<const WORDS: usize>(secret: HashKey, key: [u64; WORDS]) -> u64 {
    const { assert!(WORDS <= 2) };
    secret.hash(&Key(key.into_iter().fold(0, |bits, word| bits << 64 | u128::from(word))))
}

/// By bits that a part does not use: it goes by the lowest, and by the highest seven.
#[inline(always)]
fn part_of(hash: u64) -> usize {
    (hash >> 40) as usize % PARTS
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_counts_as_a_tree_would_in_small_parts_and_gives_its_memory_back() {
        let (random, mut counts, mut tree) =
            (&mut StdRng::seed_from_u64(1), Counts::<2>::default(), BTreeMap::new());
        let mut keys =
            Vec::from_iter((0..100_000).map(|_| [random.random_range(0..300), random.random_range(0..300)]));
        for &key in &keys {
            assert_eq!(counts.add(key, 1), *tree.entry(key).and_modify(|it| *it += 1).or_insert(1) == 1);
        }
        assert_eq!(counts.len(), tree.len());
        assert!(counts.parts.iter().all(|part| part.len() < 2 * tree.len() / PARTS));
        keys.shuffle(random);
        for key in keys {
            let left = tree.get_mut(&key).unwrap();
            *left -= 1;
            assert_eq!((counts.add(key, -1), counts.of(key)), (*left == 0, *left));
        }
        assert!(counts.len() == 0 && counts.parts.iter().all(|part| part.capacity() <= SMALL));
    }
}
