//! The remote ends that have lately sent many UDP or ICMP packets for which there was no flow.
//!
//! That is what tells a sweep from streams: one who has to guess the ports must miss. The misses are kept in a count-min sketch, so a flood
//! takes no more memory, and can only make more of them seem to have missed. It is not replicated, since a sweep soon misses again.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use keel_packet::Protocol;
use keel_state::{ShardId, ShardTime};

/// Fewer may be late answers. With so few guesses in a timeout, and no way to learn which hit, a sweep gains nothing.
const MANY: u8 = 16;
const COUNTS: usize = 1 << 14;

type Sketch = [u8; COUNTS];

/// Whose packet it was.
#[derive(Clone, Copy)]
pub(crate) struct Sender {
    pub shard: ShardId,
    pub protocol: Protocol,
    pub remote: SocketAddrV4,
}

#[derive(Default)]
pub(crate) struct Misses(BTreeMap<(ShardId, u8), Box<Generations>>);

struct Generations {
    newer_since: ShardTime,
    newer: Sketch,
    older: Sketch,
    /// For each count, a digest of the end that was last missed.
    targets: [u16; COUNTS],
}

impl Misses {
    /// Remembers a miss for `timeout_ms` at least. Another at the same `target` is no new guess: a deposed owner sees a stream so.
    #[inline(never)]
    pub fn note(&mut self, sender: Sender, target: SocketAddrV4, now: ShardTime, timeout_ms: u32) {
        let fresh =
            || Box::new(Generations { newer_since: now, newer: [0; _], older: [0; _], targets: [0; _] });
        let seen = self.0.entry((sender.shard, sender.protocol as u8)).or_insert_with(fresh);
        let age = seen.age(now, timeout_ms);
        if age > 0 {
            seen.older = if age == 1 { seen.newer } else { [0; _] };
            (seen.newer, seen.newer_since) = ([0; _], now);
        }
        let target = target.port() ^ target.ip().to_bits() as u16;
        for at in places(sender.remote) {
            let is_new = std::mem::replace(&mut seen.targets[at], target) != target;
            seen.newer[at] = seen.newer[at].saturating_add(is_new.into());
        }
    }

    /// Whether `sender` may have missed many times within the last `timeout_ms`.
    pub fn are_many(&self, sender: Sender, now: ShardTime, timeout_ms: u32) -> bool {
        self.0.get(&(sender.shard, sender.protocol as u8)).is_some_and(|seen| {
            let count = |at: usize| match seen.age(now, timeout_ms) {
                0 => seen.newer[at].saturating_add(seen.older[at]),
                1 => seen.newer[at],
                _ => 0,
            };
            places(sender.remote).into_iter().all(|at| count(at) >= MANY)
        })
    }
}

impl Generations {
    /// In whole timeouts. A time in the future dates from before the shard's time began again, and counts as long ago.
    fn age(&self, now: ShardTime, timeout_ms: u32) -> u32 {
        now.0.wrapping_sub(self.newer_since.0) / timeout_ms.max(1)
    }
}

/// The hash needs no secret: whoever could aim at an end's counts could as well miss in its name.
fn places(end: SocketAddrV4) -> [usize; 3] {
    let mix = |hash: u64| (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let hash = mix(mix(u64::from(end.ip().to_bits()) << 16 | u64::from(end.port())));
    [18, 34, 50].map(|shift| (hash >> shift) as usize % COUNTS)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sender(port: u16) -> Sender {
        let remote = SocketAddrV4::new([192, 0, 2, 1].into(), port);
        Sender { shard: ShardId(0), protocol: Protocol::Udp, remote }
    }

    #[test]
    fn misses_are_remembered_for_a_timeout_and_forgotten_within_three() {
        for others_every in [1, 7, 99, 101, 1000] {
            let mut misses = Misses::default();
            for now in 0..800 {
                if now % others_every == 0 {
                    misses.note(sender(0), sender(0).remote, ShardTime(now), 100);
                }
                if now == 399 {
                    (100..)
                        .take(MANY.into())
                        .for_each(|port| misses.note(sender(1), sender(port).remote, ShardTime(now), 100));
                }
                let has = misses.are_many(sender(1), ShardTime(now), 100);
                assert!(has || !(399..=499).contains(&now), "{others_every}, {now}");
                assert!(!has || (399..699).contains(&now), "{others_every}, {now}");
            }
        }
    }
}
