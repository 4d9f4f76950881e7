//! A burst's packets are taken a kind at a time, and each flow's still keep their order.

use std::time::Duration;

use keel_state::testing::{Network, Refused, first_entry};
use keel_state::*;
use proptest::prelude::*;
use zerocopy::{FromBytes, Immutable, IntoBytes};

const SHARDS: u16 = 3;
/// Packets of the kinds below this may be plain, and those of this kind are changed in place.
const IN_PLACE: u32 = 3;
/// The plain path declines it, and so does the one in place.
const DECLINED: u32 = 4;
/// It has no kind, as a fragment has none.
const KINDLESS: u32 = 5;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Count {
    flow: u32,
    packets: u32,
    deadline: ShardTime,
}

impl Record for Count {
    type Key = Key;

    const INDEXES: usize = 1;

    fn key(&self, _: usize) -> Key {
        Key(self.flow.into())
    }

    fn is_alike(&self, other: &Self) -> bool {
        self.flow == other.flow
    }

    fn deadline(&self) -> ShardTime {
        self.deadline
    }

    fn set_deadline(&mut self, deadline: ShardTime) {
        self.deadline = deadline;
    }
}

/// A flow, a kind, and a place in the burst. It leaves with its flow's count in place of the kind.
type Packet = [u32; 3];

struct Counting;

fn stamp(packet: &mut [u8], count: u32) -> Side {
    packet[4..8].copy_from_slice(count.as_bytes());
    Side::Outside
}

impl NetworkFunction for Counting {
    type Record = Count;
    type Derived = ();
    type Parsed = Packet;
    type Drop = Refused;

    fn steer(&self, _: Side, packet: &[u8]) -> Result<ShardId, Refused> {
        Ok(ShardId(u16::from(packet[0]) % SHARDS))
    }

    fn classify(&self, _: Side, packet: &[u8]) -> Result<Classified<Packet>, Refused> {
        let parsed = Packet::read_from_bytes(packet).unwrap();
        Ok(Classified { index: 0, key: Key(parsed[0].into()), parsed })
    }

    fn process(
        &mut self,
        state: &mut Transaction<'_, Count, ()>,
        &[flow, ..]: &Packet,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, Refused> {
        let packets = found.map_or(0, |slot| state.get(slot).packets) + 1;
        let deadline = state.now().after(Duration::from_secs(60));
        state.put(found, &Count { flow, packets, deadline }).ok_or(Refused::Full)?;
        Ok(Fate::Leaves(stamp(packet, packets)))
    }
}

impl BurstFunction for Counting {
    const PLAIN_KINDS: u8 = (1 << IN_PLACE) - 1;

    fn ordinary_kind(&self, &[_, kind, _]: &Packet) -> Option<usize> {
        (kind != KINDLESS).then_some((kind % DECLINED) as usize)
    }

    fn process_plain(
        &self,
        found: Plain<'_, Count>,
        parsed: &Packet,
        packet: &mut [u8],
    ) -> Option<(Side, Added)> {
        let added = Added(std::array::from_fn(|word| u32::from(word == 1)));
        (parsed[1] != DECLINED).then(|| (stamp(packet, found.record.packets + 1), added))
    }

    fn process_in_place(
        &mut self,
        found: InPlace<'_, Count>,
        parsed: &Packet,
        packet: &mut [u8],
    ) -> Option<Side> {
        (parsed[1] != DECLINED).then(|| {
            found.record.packets += 1;
            stamp(packet, found.record.packets)
        })
    }
}

fn send(network: &mut Network<Counting>, packets: &[Packet]) -> Vec<Packet> {
    network.inject_burst(0, packets.iter().map(|packet| (Side::Inside, packet.as_bytes())));
    network.settle();
    network.emitted.drain(..).map(|(_, _, packet)| Packet::read_from_bytes(&packet).unwrap()).collect()
}

/// Each of the first `flows` has had one packet.
fn network(flows: u32) -> Network<Counting> {
    let store = || Store::new(100, HashKey([1, 2]), ());
    let mut network = Network::new(2, Settings::new(SHARDS.into()), || Counting, store);
    for (node, shard) in (0..2).flat_map(|node| (0..SHARDS).map(move |shard| (node, ShardId(shard)))) {
        network.adopt(node, shard, &first_entry(&[0, 1]));
    }
    network.finish_work();
    send(&mut network, &Vec::from_iter((0..flows).map(|flow| [flow, 0, 0])));
    network.finish_work();
    network
}

#[test]
fn flows_change_places_so_that_each_kind_has_one_turn() {
    let left = send(&mut network(12), &[[0, 1, 0], [3, 0, 1], [6, 1, 2], [9, 0, 3]]);
    assert_eq!(left, [[3, 2, 1], [9, 2, 3], [0, 2, 0], [6, 2, 2]]);
}

proptest! {
    #[test]
    fn no_packet_passes_another_of_its_flow_or_one_that_has_no_kind(
        runs in prop::collection::vec((0..24u32, prop_oneof![60 => 0..KINDLESS, 1 => Just(KINDLESS)], 1..4usize), 1..300),
    ) {
        const OPEN: u32 = 18;
        let packets = runs.into_iter().flat_map(|(flow, kind, times)| std::iter::repeat_n((flow, kind), times));
        let packets = Vec::from_iter(packets.zip(0..).map(|((flow, kind), place)| [flow, kind, place]));
        let left = send(&mut network(OPEN), &packets);
        prop_assert_eq!(left.len(), packets.len());
        for (at, &[flow, count, place]) in left.iter().enumerate() {
            let earlier = packets[..place as usize].iter();
            prop_assert_eq!(count, earlier.clone().filter(|it| it[0] == flow).count() as u32 + u32::from(flow < OPEN) + 1);
            let is_in_the_way = |it: &&Packet| it[0] == flow || it[1] == KINDLESS && it[0] % u32::from(SHARDS) == flow % u32::from(SHARDS);
            prop_assert!(earlier.filter(is_in_the_way).all(|it| left[..at].iter().any(|gone| gone[2] == it[2])));
        }
    }
}
