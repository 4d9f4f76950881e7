//! The ports that the policy keeps for certain subscribers, in the form that a new flow looks them up in.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};

use keel_packet::Protocol;
use keel_state::{ShardId, Side};

use crate::occupancy::word_for;
use crate::run::Runs;
use crate::{Forward, Run, SubscriberId};

const ENDINGS: usize = 1 << u16::BITS;

/// By a forward's address on one side, its protocol, and its first port there.
type ByEnd = BTreeMap<(Ipv4Addr, u8, u16), Forward>;

#[derive(Debug, Default)]
pub(crate) struct Reserved {
    /// For each side, a bit for each value that the low 16 bits of an address here have. It spares nearly all new flows the searches.
    /// There are no words if nothing is reserved.
    endings: [Vec<u64>; 2],
    /// For each side. Of several forwards to one inside end, the first has the flows that it opens.
    forwards: [ByEnd; 2],
    /// Those of one port.
    by_shard: BTreeMap<ShardId, Vec<Forward>>,
    /// For each side, what an address of 1:1 NAT is on the other.
    one_to_one: [BTreeMap<Ipv4Addr, Ipv4Addr>; 2],
    /// All of the deterministic layouts, with the places of those who are not in their class.
    layouts: Runs,
    /// The parts of them that are in force, by their first subscribers.
    by_subscriber: BTreeMap<Ipv4Addr, Run>,
    /// Those and the ones of 1:1 NAT, as each shard's log is to have them.
    runs: BTreeMap<ShardId, Runs>,
}

/// The word and the bit for an address among the endings.
#[inline(always)]
fn ending_of(address: Ipv4Addr) -> (usize, u64) {
    let ending = address.to_bits() as u16;
    (usize::from(ending / 64), 1 << (ending % 64))
}

impl Reserved {
    fn note_ending(&mut self, side: Side, address: Ipv4Addr) {
        let (word, bit) = ending_of(address);
        self.endings[side as usize].resize(ENDINGS / 64, 0);
        self.endings[side as usize][word] |= bit;
    }

    pub(super) fn forward(&mut self, forwards: impl Iterator<Item = (Forward, ShardId)>) {
        for (forward, shard) in forwards {
            for (side, end) in [(Side::Inside, forward.inside), (Side::Outside, forward.external)] {
                let key = (*end.ip(), forward.protocol as u8, end.port());
                self.forwards[side as usize].entry(key).or_insert(forward);
                self.note_ending(side, *end.ip());
            }
            self.by_shard.entry(shard).or_default().extend(forward.ports.is_none().then_some(forward));
        }
    }

    pub(super) fn give_address(&mut self, subscriber: Ipv4Addr, external: Ipv4Addr, shard: ShardId) {
        for (side, from, to) in [(Side::Inside, subscriber, external), (Side::Outside, external, subscriber)]
        {
            self.one_to_one[side as usize].insert(from, to);
            self.note_ending(side, from);
        }
        self.runs.entry(shard).or_default().insert(Run::of_whole_address(subscriber, external), ());
    }

    /// Keeps the ports of some `layouts` from all others, and puts these `parts` of them in force.
    pub(super) fn lay_out(&mut self, layouts: Runs, parts: Vec<(Run, ShardId)>) {
        layouts.iter().for_each(|(run, ())| self.note_ending(Side::Outside, run.address()));
        for (part, shard) in parts {
            part.subscribers().addresses().for_each(|it| self.note_ending(Side::Inside, it));
            self.by_subscriber.insert(part.subscriber, part);
            self.runs.entry(shard).or_default().insert(part, ());
        }
        self.layouts = layouts;
    }

    /// False only if nothing is reserved for this address on `side`.
    #[inline(always)]
    pub fn may_have(&self, side: Side, address: Ipv4Addr) -> bool {
        let (word, bit) = ending_of(address);
        self.endings[side as usize].get(word).is_some_and(|word| word & bit != 0)
    }

    pub(super) fn forwards_in(&self, shard: ShardId) -> &[Forward] {
        self.by_shard.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// The forward of the one port that has this `end` on `side`. In 1:1 NAT every protocol has one for every port.
    pub fn forward_at(&self, side: Side, protocol: Protocol, end: SocketAddrV4) -> Option<Forward> {
        if let Some(&other) = self.one_to_one[side as usize].get(end.ip()) {
            let other = SocketAddrV4::new(other, end.port());
            let [inside, external] = if side == Side::Inside { [end, other] } else { [other, end] };
            return Some(Forward::new(protocol, external, inside));
        }
        let (first_port, forward) = self.last_among(side, *end.ip(), protocol, [end.port(); 2])?;
        Some(forward.nth(end.port() - first_port))
    }

    /// Whether the policy has this very forward, and not as one of many ports.
    pub fn lists_alone(&self, forward: Forward) -> bool {
        let Forward { protocol, external, .. } = forward;
        self.forwards[Side::Outside as usize].get(&(*external.ip(), protocol as u8, external.port()))
            == Some(&forward)
    }

    /// Whether any of an external address's `ports`, from the first to the last, is forwarded.
    pub fn forwards_any(&self, address: Ipv4Addr, ports: [u16; 2]) -> bool {
        let has_any = |protocol| self.last_among(Side::Outside, address, protocol, ports).is_some();
        has_any(Protocol::Tcp) || has_any(Protocol::Udp) || self.holder_of_whole(address).is_some()
    }

    /// Whether any of a subscriber's ports of a `protocol` is.
    pub fn forwards_to(&self, subscriber: Ipv4Addr, protocol: Protocol) -> bool {
        self.last_among(Side::Inside, subscriber, protocol, [0, u16::MAX]).is_some()
            || self.whole_address_of(subscriber).is_some()
    }

    /// The subscriber that 1:1 NAT gives an external address to.
    pub fn holder_of_whole(&self, external: Ipv4Addr) -> Option<Ipv4Addr> {
        self.one_to_one[Side::Outside as usize].get(&external).copied()
    }

    /// The address that 1:1 NAT gives a subscriber.
    pub fn whole_address_of(&self, subscriber: Ipv4Addr) -> Option<Ipv4Addr> {
        self.one_to_one[Side::Inside as usize].get(&subscriber).copied()
    }

    /// The external address that a subscriber's new flows must have.
    #[inline(always)]
    pub fn address_of(&self, subscriber: SubscriberId) -> Option<Ipv4Addr> {
        self.search_address_of(subscriber.ipv4().filter(|&it| self.may_have(Side::Inside, it))?)
    }

    #[inline(never)]
    fn search_address_of(&self, subscriber: Ipv4Addr) -> Option<Ipv4Addr> {
        let mut forwards =
            self.forwards[Side::Inside as usize].range((subscriber, 0, 0)..=(subscriber, u8::MAX, u16::MAX));
        (self.ports_of(subscriber.into()).map(|it| it.address()))
            .or_else(|| self.whole_address_of(subscriber))
            .or_else(|| Some(*forwards.next()?.1.external.ip()))
    }

    /// Of a subscriber's forwards and its address of 1:1 NAT. It is the same on every node, and never zero.
    pub fn digest_for(&self, subscriber: Ipv4Addr) -> u32 {
        let forwards =
            self.forwards[Side::Inside as usize].range((subscriber, 0, 0)..=(subscriber, u8::MAX, u16::MAX));
        let words = forwards.flat_map(|(_, it)| {
            [
                word_for(it.protocol as u8, it.external),
                u64::from(it.inside.port()) << 16 | u64::from(it.further_ports()),
            ]
        });
        let whole = self.whole_address_of(subscriber).map_or(0, |it| it.to_bits().into());
        let digest = words
            .chain([whole])
            .fold(1u64, |sum, word| (sum.rotate_left(29) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        (digest >> 32) as u32 | 1
    }

    /// A subscriber's own part of a deterministic layout.
    pub fn ports_of(&self, subscriber: SubscriberId) -> Option<Run> {
        let subscriber = subscriber.ipv4()?;
        self.by_subscriber.range(..=subscriber).next_back()?.1.part_of(subscriber)
    }

    pub fn layouts(&self) -> &Runs {
        &self.layouts
    }

    /// The runs that a shard's log is to have.
    pub fn runs_in(&self, shard: ShardId) -> Option<&Runs> {
        self.runs.get(&shard)
    }

    /// The last forward that has any of an address's ports from `first` to `last` on `side`, after its own first port there.
    fn last_among(
        &self,
        side: Side,
        address: Ipv4Addr,
        protocol: Protocol,
        [first, last]: [u16; 2],
    ) -> Option<(u16, &Forward)> {
        let ends = (address, protocol as u8, 0)..=(address, protocol as u8, last);
        let (&(.., its_first), forward) = self.forwards[side as usize].range(ends).next_back()?;
        (its_first + forward.further_ports() >= first).then_some((its_first, forward))
    }
}
