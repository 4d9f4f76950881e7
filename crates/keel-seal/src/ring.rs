//! The keys of one key file, and which of them two holders use with each other.

use std::str::FromStr;
use std::sync::Arc;

use crate::{ClusterKey, KeyError};

/// The cluster key, or the old and the new while it is rotated. Their order in the file does not matter.
#[derive(Clone)]
pub struct KeyRing(Arc<[(String, ClusterKey)]>);

impl FromStr for KeyRing {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let keys = text.split_whitespace().map(str::parse).collect::<Result<Vec<_>, _>>()?;
        if (1..=Self::MAX).contains(&keys.len()) { Ok(Self::new(keys)) } else { Err(KeyError) }
    }
}

impl From<ClusterKey> for KeyRing {
    fn from(key: ClusterKey) -> Self {
        Self::new(vec![key])
    }
}

impl KeyRing {
    /// The most keys in a ring.
    pub const MAX: usize = 2;

    fn new(keys: Vec<ClusterKey>) -> Self {
        let mut keys: Vec<_> = keys.into_iter().map(|key| (key.fingerprint(), key)).collect();
        keys.sort_by(|one, other| one.0.cmp(&other.0));
        Self(keys.into())
    }

    /// One for each key, in ascending order. There is at least one.
    pub fn fingerprints(&self) -> Vec<String> {
        self.0.iter().map(|(fingerprint, _)| fingerprint.clone()).collect()
    }

    /// The key to use with someone who holds `theirs`. They arrive at the same one, so neither has to try several.
    pub fn shared_with(&self, theirs: &[impl AsRef<[u8]>]) -> Option<&ClusterKey> {
        let is_shared = |ours: &String| theirs.iter().any(|it| it.as_ref() == ours.as_bytes());
        self.0.iter().find(|(fingerprint, _)| is_shared(fingerprint)).map(|(_, key)| key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ring(digits: &str) -> Result<KeyRing, KeyError> {
        digits.chars().map(|digit| digit.to_string().repeat(64) + "\n").collect::<String>().parse()
    }

    #[test]
    fn both_ends_choose_the_same_key_whenever_they_share_one() {
        let files = ["a", "b", "ab", "ba", "bc"];
        let choice = |ours, theirs| {
            ring(ours)
                .unwrap()
                .shared_with(&ring(theirs).unwrap().fingerprints())
                .map(ClusterKey::fingerprint)
        };
        for (one, other) in files.into_iter().flat_map(|one| files.map(|other| (one, other))) {
            assert_eq!(choice(one, other), choice(other, one));
            assert_eq!(choice(one, other).is_some(), one.chars().any(|digit| other.contains(digit)));
        }
    }

    #[test]
    fn a_file_has_one_key_or_two() {
        assert!(["", "abc", "ax"].into_iter().all(|file| ring(file).is_err()));
    }
}
