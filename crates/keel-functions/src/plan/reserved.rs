//! The ports that the policy keeps for certain subscribers, in the form that a new flow looks them up in.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};

use keel_packet::Protocol;
use keel_state::{ShardId, Side};

use crate::{Forward, SubscriberId};

/// A forward's end on one side, and its protocol.
type ByEnd = BTreeMap<(u32, u16, u8), Forward>;

#[derive(Debug, Default)]
pub(crate) struct Reserved {
    /// For each side, a bit for each value that the low 16 bits of a forward's address have. It spares nearly all new flows the searches.
    /// There are no words without forwards.
    endings: [Vec<u64>; 2],
    /// For each side. Of several forwards to one inside end, the first has the flows that it opens.
    forwards: [ByEnd; 2],
    by_shard: BTreeMap<ShardId, Vec<Forward>>,
}

/// The word and the bit for an address among the endings.
#[inline(always)]
fn ending_of(address: Ipv4Addr) -> (usize, u64) {
    let ending = address.to_bits() as u16;
    (usize::from(ending / 64), 1 << (ending % 64))
}

impl Reserved {
    pub(super) fn forward(&mut self, forwards: impl Iterator<Item = (Forward, ShardId)>) {
        for (forward, shard) in forwards {
            for (side, end) in [forward.inside, forward.external].into_iter().enumerate() {
                let key = (end.ip().to_bits(), end.port(), forward.protocol as u8);
                self.forwards[side].entry(key).or_insert(forward);
                let (word, bit) = ending_of(*end.ip());
                self.endings[side].resize((1 << u16::BITS) / 64, 0);
                self.endings[side][word] |= bit;
            }
            self.by_shard.entry(shard).or_default().push(forward);
        }
    }

    /// False only if no forward has this address on `side`.
    #[inline(always)]
    pub fn may_have(&self, side: Side, address: Ipv4Addr) -> bool {
        let (word, bit) = ending_of(address);
        self.endings[side as usize].get(word).is_some_and(|word| word & bit != 0)
    }

    pub(super) fn forwards_in(&self, shard: ShardId) -> &[Forward] {
        self.by_shard.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// The forward that has this `end` on `side`.
    pub fn forward_at(&self, side: Side, protocol: Protocol, end: SocketAddrV4) -> Option<Forward> {
        self.forwards[side as usize].get(&(end.ip().to_bits(), end.port(), protocol as u8)).copied()
    }

    /// Whether any of an external address's `ports`, from the first to the last, is forwarded.
    pub fn forwards_any(&self, address: Ipv4Addr, ports: [u16; 2]) -> bool {
        self.first_among(Side::Outside, address, ports).is_some()
    }

    /// The external address that a subscriber's new flows must have.
    #[inline(always)]
    pub fn address_of(&self, subscriber: SubscriberId) -> Option<Ipv4Addr> {
        let address = subscriber.ipv4().filter(|&it| self.may_have(Side::Inside, it))?;
        self.first_among(Side::Inside, address, [0, u16::MAX]).map(|it| *it.external.ip())
    }

    fn first_among(&self, side: Side, address: Ipv4Addr, [first, last]: [u16; 2]) -> Option<&Forward> {
        let ends = (address.to_bits(), first, 0)..=(address.to_bits(), last, u8::MAX);
        self.forwards[side as usize].range(ends).next().map(|(_, forward)| forward)
    }
}
