//! What a record is found by, and how that is hashed.

/// A secret for hashing keys, since subscribers choose them and could otherwise aim at one bucket.
#[derive(Clone, Copy)]
pub struct HashKey(pub [u64; 2]);

/// 128 bits of a key. A function packs its fields into them as it likes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key(pub u128);

/// What a record is found by: one [`Key`], or an array of them where that is too short. An IPv6 flow takes three.
pub trait RecordKey: Copy + Eq {
    /// All its bits.
    fn parts(&self) -> &[Key];
}

impl RecordKey for Key {
    #[inline(always)]
    fn parts(&self) -> &[Key] {
        std::slice::from_ref(self)
    }
}

impl<const N: usize> RecordKey for [Key; N] {
    #[inline(always)]
    fn parts(&self) -> &[Key] {
        self
    }
}

impl HashKey {
    /// The hash of a key. Each part is mixed with the hash of those before it, so that parts cannot be swapped or cancel out.
    #[inline(always)]
    pub fn hash(self, key: &impl RecordKey) -> u64 {
        let fold = |one: u64, other: u64| {
            let product = u128::from(one) * u128::from(other);
            product as u64 ^ (product >> 64) as u64
        };
        let Self([low, high]) = self;
        let mix =
            |so_far: u64, &Key(bits): &Key| fold(bits as u64 ^ low, (bits >> 64) as u64 ^ high ^ so_far);
        fold(key.parts().iter().fold(0, mix), 0x9e37_79b9_7f4a_7c15)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_bit_of_a_wide_key_helps_to_choose_its_bucket() {
        let secret = HashKey([0x243f_6a88_85a3_08d3, 0x1319_8a2e_0370_7344]);
        let with_bit = |bit: usize| [0, 1, 2].map(|part| Key(u128::from(bit / 128 == part) << (bit % 128)));
        let buckets = BTreeSet::from_iter((0..384).map(|bit| secret.hash(&with_bit(bit)) >> 32));
        assert_eq!(buckets.len(), 384);
    }
}
