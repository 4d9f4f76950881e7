//! Remembers which flows have been refused, so that first tries can come before repeated ones.
//!
//! Each refusal brings another try a second or two later. If those competed with first tries, they would have them refused in turn,
//! and a surge would be felt for many seconds after it had ended. As many flows are let in either way.

use std::time::Duration;

/// A flow is remembered for between once and twice this long. Clients try again after one second, and then after two.
const GENERATION: Duration = Duration::from_secs(2);
/// With far more refusals than bits, every flow seems to have been refused, and none comes first.
const PLACE_BITS: u32 = 21;

/// Two generations of bits, by a hash of the flow. Each is empty until it has a flow.
#[derive(Default)]
pub(super) struct Refused {
    generations: [Vec<u64>; 2],
    age: Duration,
}

impl Refused {
    pub fn contains(&self, flow: u64) -> bool {
        let (word, bit) = place(flow);
        self.generations.iter().any(|words| words.get(word).is_some_and(|word| word & bit != 0))
    }

    pub fn insert(&mut self, flow: u64) {
        let ((word, bit), words) = (place(flow), &mut self.generations[0]);
        words.resize((1 << PLACE_BITS) / u64::BITS as usize, 0);
        words[word] |= bit;
    }

    #[inline]
    pub fn age(&mut self, elapsed: Duration) {
        self.age += elapsed;
        if self.age >= GENERATION {
            self.generations.swap(0, 1);
            self.generations[0].clear();
            self.age = Duration::ZERO;
        }
    }
}

fn place(flow: u64) -> (usize, u64) {
    let place = flow.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - PLACE_BITS);
    ((place / u64::from(u64::BITS)) as usize, 1 << (place % u64::from(u64::BITS)))
}
