//! The Ethernet headers with which routers send packets to one interface.
//!
//! Frames come from several routers at random, so a header is compared with several at once, with no branch on which it is.

use keel_packet::ethernet::HEADER_LEN;
use wide::i64x4;

const AT_ONCE: usize = 4;

/// Headers, each with a meaning of type `T`.
pub(crate) struct KnownHeaders<T>(Vec<Group<T>>);

/// As many as are compared at once.
#[derive(Clone, Copy)]
pub(crate) struct Group<T> {
    /// The two [`ends`] of each. If there are too few, the last is repeated.
    ends: [i64x4; 2],
    meanings: [T; AT_ONCE],
}

/// Two words that overlap.
#[inline(always)]
fn ends(header: &[u8; HEADER_LEN]) -> [i64; 2] {
    [header.first_chunk(), header.last_chunk()]
        .map(|end| i64::from_ne_bytes(*end.expect("it is longer than a word")))
}

impl<T: Copy> KnownHeaders<T> {
    pub fn new(headers: &[([u8; HEADER_LEN], T)]) -> Self {
        let group = |some: &[([u8; HEADER_LEN], T)]| {
            let all: [_; AT_ONCE] = std::array::from_fn(|at| some[at.min(some.len() - 1)]);
            Group {
                ends: [0, 1].map(|end| all.map(|(header, _)| ends(&header)[end]).into()),
                meanings: all.map(|(_, meaning)| meaning),
            }
        };
        Self(headers.chunks(AT_ONCE).map(group).collect())
    }

    /// The first few, which are usually all.
    #[inline(always)]
    pub fn first(&self) -> Option<Group<T>> {
        self.0.first().copied()
    }

    #[inline(always)]
    pub fn find(&self, header: &[u8; HEADER_LEN]) -> Option<&T> {
        self.0.iter().find_map(|group| group.find(header))
    }
}

impl<T> Group<T> {
    #[inline(always)]
    pub fn find(&self, header: &[u8; HEADER_LEN]) -> Option<&T> {
        let [first, last] = ends(header).map(i64x4::splat);
        let equal = (self.ends[0].simd_eq(first) & self.ends[1].simd_eq(last)).to_bitmask();
        (equal != 0).then(|| &self.meanings[equal.trailing_zeros() as usize % AT_ONCE])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_any_number_is_found_and_none_that_differs_in_a_bit() {
        for count in 0..10 {
            let headers = Vec::from_iter((0..count).map(|number| ([number; HEADER_LEN], number)));
            let known = KnownHeaders::new(&headers);
            assert_eq!(known.find(&[count; HEADER_LEN]), None);
            for (header, number) in headers {
                assert_eq!(known.find(&header), Some(&number));
                for bit in 0..8 * HEADER_LEN {
                    let mut other = header;
                    other[bit / 8] ^= 1 << (bit % 8);
                    assert_eq!(known.find(&other), None);
                }
            }
        }
    }
}
