//! Limits the ICMP errors that Keel makes (RFC 1812, section 4.3.2.8).
//!
//! The addresses of a shard share out a few allowances for each side, so that one subscriber's flood cannot use up the
//! errors that the others need for finding their path's MTU.

use std::net::Ipv4Addr;

use keel_state::{ShardId, ShardTime, Side};

const ALLOWANCE_BITS: u32 = 6;
/// Each allowance is for one error in this time,
const GAP_MS: i32 = 10;
/// and can be saved up for this long.
const BURST_MS: i32 = 500;

pub(crate) struct Pacer {
    /// For each allowance, the time up to which it has been spent.
    spent_until: Vec<u32>,
}

impl Pacer {
    pub fn new(shards: usize) -> Self {
        Self { spent_until: vec![0; (2 * shards) << ALLOWANCE_BITS] }
    }

    /// Whether an error may go out by `side`, about a packet with the address `local` at its subscriber's end.
    pub fn allows(&mut self, shard: ShardId, side: Side, local: Ipv4Addr, now: ShardTime) -> bool {
        let share = local.to_bits().wrapping_mul(0x9e37_79b9) >> (u32::BITS - ALLOWANCE_BITS);
        let spent_until =
            &mut self.spent_until[(2 * shard.index() + side as usize) << ALLOWANCE_BITS | share as usize];
        let ahead = ShardTime(*spent_until).millis_since(now);
        // Further ahead than it can get, it dates from before the shard's time began again or wrapped.
        let ahead = if (0..=BURST_MS + GAP_MS).contains(&ahead) { ahead } else { 0 };
        if ahead < BURST_MS {
            *spent_until = now.0.wrapping_add_signed(ahead + GAP_MS);
        }
        ahead < BURST_MS
    }
}
