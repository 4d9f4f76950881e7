//! A burst's packets are taken a kind at a time, and each flow's still keep their order.

use std::time::Duration;

use keel_memory::{Cache, Pool};
use keel_state::testing::{Network, Refused, first_entry};
use keel_state::*;
use proptest::prelude::*;
use zerocopy::{FromBytes, Immutable, IntoBytes};

const SHARDS: u16 = 3;
/// What a packet is to its flow. Even flows take one turn and odd ones another, and it is the other way round for replies.
const PLAIN: u32 = 0;
const IN_PLACE: u32 = 1;
/// The plain path declines it, and so does the one in place.
const DECLINED: u32 = 2;
/// It has no kind, as a fragment has none.
const KINDLESS: u32 = 3;
/// It is plain, and finds its record by the second index.
const REPLY: u32 = 4;
/// This flow's second key is another until its second packet, as when a record is opened again with a new port.
const REKEYED: u32 = 1000;
/// What each packet adds to its flow's weight, so that the lower half of that carries within a run.
const WEIGHT: u32 = 30_001;
const MOST_PACKETS: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Count {
    flow: u32,
    packets: u32,
    weight: u32,
    deadline: ShardTime,
}

impl Record for Count {
    type Key = Key;

    const INDEXES: usize = 2;
    const USUAL_CHANGES: [&'static [usize]; KINDS] = [&[4, 8]; KINDS];

    fn key(&self, index: usize) -> Key {
        Key((self.flow + u32::from((index, self.flow, self.packets) == (1, REKEYED, 1))).into())
    }

    fn is_alike(&self, other: &Self) -> bool {
        (self.flow, self.key(1)) == (other.flow, other.key(1))
    }

    fn deadline(&self) -> ShardTime {
        self.deadline
    }

    fn set_deadline(&mut self, deadline: ShardTime) {
        self.deadline = deadline;
    }
}

/// A flow, what it is to that, and a place in the burst. It leaves with its flow's count in place of the second.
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
        Ok(Classified { index: usize::from(parsed[1] == REPLY), key: Key(parsed[0].into()), parsed })
    }

    fn process(
        &mut self,
        state: &mut Transaction<'_, Count, ()>,
        &[flow, what, _]: &Packet,
        found: Option<Slot>,
        packet: &mut [u8],
    ) -> Result<Fate, Refused> {
        if (flow, what, found) == (REKEYED, REPLY, None) {
            return Err(Refused::Full);
        }
        let packets = found.map_or(0, |slot| state.get(slot).packets) + 1;
        let deadline = state.now().after(Duration::from_secs(60));
        state
            .put(found, &Count { flow, packets, weight: packets * WEIGHT, deadline })
            .ok_or(Refused::Full)?;
        Ok(Fate::Leaves(stamp(packet, packets)))
    }
}

impl BurstFunction for Counting {
    const TURNS: [Option<usize>; KINDS] = [Some(0), Some(1), Some(0), Some(1), None, None, None, None];

    fn ordinary_kind(&self, &[flow, what, _]: &Packet) -> Option<usize> {
        (what != KINDLESS).then_some(
            ((flow + u32::from(what == REPLY)) % 2 + if what == IN_PLACE { 2 } else { 0 }) as usize,
        )
    }

    fn tie(&self, class: &Classified<Packet>) -> u32 {
        class.parsed[0]
    }

    fn process_plain(
        &self,
        found: Plain<'_, Count>,
        parsed: &Packet,
        packet: &mut [u8],
    ) -> Option<(Side, Added)> {
        let added = Added(std::array::from_fn(|word| [0, 1, WEIGHT].get(word).copied().unwrap_or(0)));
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
            found.record.weight += WEIGHT;
            stamp(packet, found.record.packets)
        })
    }
}

/// The first so many packets come `in_buffers`.
fn inject(network: &mut Network<Counting>, packets: &[Packet], in_buffers: usize) {
    thread_local!(static POOL: &'static Pool = Pool::new(MOST_PACKETS, 64).unwrap());
    let mut cache = Cache::new(POOL.with(|pool| *pool));
    let in_buffer =
        |packet: &Packet| cache.allocate().and_then(|mut it| it.append(packet.as_bytes()).ok().map(|()| it));
    let (first, rest) = packets.split_at(in_buffers.min(packets.len()));
    let mut buffers = Vec::from_iter(first.iter().map(in_buffer));
    let all =
        buffers.iter_mut().map(PacketRef::from).chain(rest.iter().map(|packet| packet.as_bytes().into()));
    network.inject_burst(0, all.map(|packet| (Side::Inside, packet)));
}

fn send(network: &mut Network<Counting>, packets: &[Packet], in_buffers: usize) -> Vec<Packet> {
    inject(network, packets, in_buffers);
    network.settle();
    network.emitted.drain(..).map(|(_, _, packet)| Packet::read_from_bytes(&packet).unwrap()).collect()
}

/// Each of the first `flows` has had one packet.
fn network(flows: u32) -> Network<Counting> {
    let store = || Store::new(100, HashKey([1, 2]), ());
    let settings = Settings { held_buffers: 200, message_bytes: 600, ..Settings::new(SHARDS.into()) };
    let mut network = Network::new(2, settings, || Counting, store);
    for (node, shard) in (0..2).flat_map(|node| (0..SHARDS).map(move |shard| (node, ShardId(shard)))) {
        network.adopt(node, shard, &first_entry(&[0, 1]));
    }
    network.finish_work();
    send(&mut network, &Vec::from_iter((0..flows).map(|flow| [flow, PLAIN, 0])), 0);
    network.finish_work();
    network
}

#[test]
fn flows_change_places_so_that_each_kind_has_one_turn() {
    for in_buffers in [0, 4] {
        let left =
            send(&mut network(12), &[[3, PLAIN, 0], [0, PLAIN, 1], [9, PLAIN, 2], [6, PLAIN, 3]], in_buffers);
        assert_eq!(left, [[0, 2, 1], [6, 2, 3], [3, 2, 0], [9, 2, 2]]);
    }
}

#[test]
fn so_do_a_packet_and_the_reply_of_another_flow_but_not_of_its_own() {
    let left = send(&mut network(12), &[[3, PLAIN, 0], [9, REPLY, 1], [3, REPLY, 2], [0, PLAIN, 3]], 0);
    assert_eq!(left, [[9, 2, 1], [3, 2, 0], [3, 3, 2], [0, 2, 3]]);
}

/// The two packets have different guesses, so nothing but their order of arrival says that they have to do with each other.
#[test]
fn a_reply_is_not_let_in_by_a_packet_that_came_after_it() {
    for in_buffers in [0, 3] {
        let mut network = network(0);
        send(&mut network, &[[REKEYED, PLAIN, 0]], 0);
        let burst = [[REKEYED, REPLY, 0], [REKEYED, DECLINED, 1], [REKEYED, REPLY, 2]];
        assert_eq!(send(&mut network, &burst, in_buffers), [[REKEYED, 2, 1], [REKEYED, 3, 2]]);
    }
}

#[test]
fn packets_of_one_flow_share_a_change_until_it_would_carry() {
    let logged = |packets: u32| {
        let mut network = network(1);
        inject(&mut network, &Vec::from_iter((0..packets).map(|place| [0, PLAIN, place])), MOST_PACKETS);
        network.in_flight.iter().map(|message| message.bytes.len()).sum::<usize>()
    };
    assert_eq!([2, 3, 4, 5].map(|packets| logged(packets) - logged(1)), [0, 8, 8, 16]);
}

/// They fill several batches, and only the first few of those arrive.
#[test]
fn no_plain_packet_leaves_ahead_of_the_batch_that_has_its_change() {
    let packets = Vec::from_iter((0..400).map(|place| [place % 4 * 2 * u32::from(SHARDS), PLAIN, place]));
    for (batches, in_buffers) in (1..4).flat_map(|batches| [(batches, 0), (batches, 100)]) {
        let mut network = network(24);
        inject(&mut network, &packets, in_buffers);
        let sent = std::mem::take(&mut network.in_flight);
        sent.iter().take(batches).for_each(|batch| network.deliver(batch));
        network.settle_with(|datagram| datagram.to == 0);
        let records = network.engines[1].store(ShardId(0)).unwrap().records_from(Slot(0));
        let on_backup = records.map(|(_, record)| record.packets as usize - 1).sum();
        assert!((1..packets.len()).contains(&on_backup));
        assert!(network.emitted.len() <= on_backup, "{} left, {on_backup} are safe", network.emitted.len());
    }
}

proptest! {
    #[test]
    fn no_packet_passes_another_of_its_flow_or_one_that_has_no_kind(
        runs in prop::collection::vec((0..24u32, prop_oneof![40 => Just(PLAIN), 20 => IN_PLACE..KINDLESS, 1 => Just(KINDLESS), 10 => Just(REPLY)], 1..4usize), 1..300),
        in_buffers in prop_oneof![Just(0), 0..MOST_PACKETS],
    ) {
        const OPEN: u32 = 18;
        let packets = runs.into_iter().flat_map(|(flow, kind, times)| std::iter::repeat_n((flow, kind), times));
        let packets = Vec::from_iter(packets.zip(0..).map(|((flow, kind), place)| [flow, kind, place]));
        let mut network = network(OPEN);
        let left = send(&mut network, &packets, in_buffers);
        for shard in (0..SHARDS).map(ShardId) {
            let [owners, backups] = [0, 1].map(|node| Vec::from_iter(network.engines[node].store(shard).unwrap().records_from(Slot(0))));
            prop_assert!(owners.iter().all(|(_, record)| record.weight == record.packets * WEIGHT));
            prop_assert_eq!(owners, backups);
        }
        prop_assert_eq!(left.len(), packets.len());
        for (at, &[flow, count, place]) in left.iter().enumerate() {
            let earlier = packets[..place as usize].iter();
            prop_assert_eq!(count, earlier.clone().filter(|it| it[0] == flow).count() as u32 + u32::from(flow < OPEN) + 1);
            let is_in_the_way = |it: &&Packet| it[0] == flow || it[1] == KINDLESS && it[0] % u32::from(SHARDS) == flow % u32::from(SHARDS);
            prop_assert!(earlier.filter(is_in_the_way).all(|it| left[..at].iter().any(|gone| gone[2] == it[2])));
        }
    }
}
