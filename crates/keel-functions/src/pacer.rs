//! Limits the ICMP errors and the RSTs that Keel makes (RFC 1812, section 4.3.2.8).
//!
//! A flood must not use up the errors that other subscribers need for finding their path's MTU, and there is no room for an
//! allowance for each. So each subscriber draws on one allowance in each of two rows, picked by a secret hash, and is refused
//! only if both are spent, as in a count-min sketch. One subscriber in 16,384 of a shard shares both with a flooder.

use std::collections::BTreeMap;

use keel_state::{ShardId, ShardTime, Side};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::SubscriberId;

const ROWS: usize = 2;
const ALLOWANCE_BITS: u32 = 7;
/// Each allowance is for one error in this time,
const GAP_MS: i32 = 10;
/// and can be saved up for this long.
const BURST_MS: i32 = 500;

/// Errors that have allowances of their own, for each side of a shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Budget {
    /// "Fragmentation needed", about a live flow.
    MtuOfFlow,
    /// The same about any other packet, which anybody may be able to send to any subscriber.
    MtuWithoutFlow,
    /// Notices of packets that cannot pass, of which one host may cause any number.
    Notice,
    /// Answers of PCP and NAT-PMP.
    Pcp,
    Other,
}

/// For each allowance, the time up to which it has been spent.
type Rows = [[ShardTime; 1 << ALLOWANCE_BITS]; ROWS];

pub(crate) struct Pacer {
    /// For each row, a multiplier and an addend (Dietzfelbinger, 1996).
    secrets: [[u64; 2]; ROWS],
    spent_until: BTreeMap<(ShardId, usize, Budget), Box<Rows>>,
}

impl Pacer {
    pub fn new(seed: [u8; 32]) -> Self {
        // Inverted, so as to tell nothing of the ports that are drawn from the same seed.
        Self { secrets: StdRng::from_seed(seed.map(|byte| !byte)).random(), spent_until: BTreeMap::new() }
    }

    /// Whether an error may go out by `side`, about a packet to or from `subscriber`.
    pub fn allows(
        &mut self,
        shard: ShardId,
        side: Side,
        budget: Budget,
        subscriber: SubscriberId,
        now: ShardTime,
    ) -> bool {
        let fresh = || Box::new([[now; 1 << ALLOWANCE_BITS]; ROWS]);
        let rows = self.spent_until.entry((shard, side as usize, budget)).or_insert_with(fresh);
        let places = self.secrets.map(|[multiplier, addend]| {
            let hash = subscriber.to_bits().wrapping_mul(multiplier).wrapping_add(addend);
            // Without this round, neighbouring addresses would collide in a pattern.
            ((hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - ALLOWANCE_BITS)) as usize
        });
        let ahead: [i32; ROWS] = std::array::from_fn(|row| {
            let ahead = rows[row][places[row]].millis_since(now);
            // Further ahead than it can get, it dates from before the shard's time began again or wrapped.
            if (0..=BURST_MS + GAP_MS).contains(&ahead) { ahead } else { 0 }
        });
        let least = ahead.into_iter().fold(i32::MAX, i32::min);
        if least < BURST_MS {
            for row in 0..ROWS {
                rows[row][places[row]] = ShardTime(now.0.wrapping_add_signed(ahead[row].max(least + GAP_MS)));
            }
        }
        least < BURST_MS
    }
}
