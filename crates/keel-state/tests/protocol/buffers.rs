//! Packets that wait in the buffers where they arrived.

use keel_memory::{Cache, Pool};
use keel_state::testing::member;
use keel_state::{Channel, Event, Member, Output, PacketRef, Released, Settings, ShardId, Side};
use proptest::prelude::*;
use zerocopy::IntoBytes;

use crate::counting::Story;

const OWNER: usize = 0;
const BACKUP: usize = 1;
const ENTRY: usize = 3;
const BUFFERS: usize = 10;
const BUDGET: usize = 3;
const PAYLOAD: [u8; 200] = [7; 200];

struct Rig {
    story: Story,
    pool: &'static Pool,
}

/// Each packet that leaves, and its address if it is still in a buffer.
#[derive(Default)]
pub struct Card(pub Vec<(Vec<u8>, Option<usize>)>);

impl Output for Card {
    fn send(&mut self, _: Member, _: ShardId, _: Channel, _: &[u8], _: &[u8]) {}

    fn transmit(&mut self, packet: Released<'_>) {
        self.0.push((packet.bytes().to_vec(), packet.into_packet().take().map(|it| it.as_ptr().addr())));
    }
}

fn packet(flow: u32, count: u32) -> Vec<u8> {
    [[flow, count].as_bytes(), &PAYLOAD].concat()
}

impl Rig {
    fn new(held_bytes: usize) -> Self {
        let settings =
            Settings { held_buffers: BUDGET, held_bytes, park_from: Some(100), ..Settings::new(1) };
        Self { story: Story::with(settings, &[BACKUP]), pool: Pool::new(BUFFERS, 256).unwrap() }
    }

    /// Gives a node a packet in a buffer, and returns its address.
    fn send(&mut self, node: usize, flow: u32) -> usize {
        let mut buffer = Cache::new(self.pool).allocate().expect("the pool has run dry");
        buffer.append(&packet(flow, 0)).unwrap();
        let address = buffer.as_ptr().addr();
        self.story.0.inject_burst(node, [(Side::Inside, &mut Some(buffer))]);
        address
    }

    fn kept(&self) -> usize {
        BUFFERS - self.pool.available()
    }

    /// What leaves `node` once it is given the messages of this kind. All others are delivered first.
    fn leaving(&mut self, node: usize, channel: Channel) -> Vec<(Vec<u8>, Option<usize>)> {
        let (mut last, mut card, network) = (Vec::new(), Card::default(), &mut self.story.0);
        network.settle_with(|message| {
            let is_last = (message.to, message.channel) == (node, channel);
            last.extend(is_last.then(|| message.clone()));
            !is_last
        });
        assert!(network.emitted.is_empty());
        for message in last {
            network.engines[node].handle_datagram(
                network.now,
                member(message.from),
                &message.bytes,
                &mut card,
            );
        }
        network.engines[node].flush(network.now, &mut card);
        card.0
    }
}

#[test]
fn a_packet_leaves_in_the_buffer_it_came_in_and_in_order_with_those_that_were_copied() {
    for (node, channel) in [(OWNER, Channel::Log), (ENTRY, Channel::Verdict)] {
        let mut rig = Rig::new(1 << 20);
        let addresses = [(); BUDGET + 1].map(|()| rig.send(node, 5));
        let expected =
            (0..=BUDGET).map(|at| (packet(5, at as u32 + 1), Some(addresses[at]).filter(|_| at < BUDGET)));
        assert_eq!(rig.leaving(node, channel), Vec::from_iter(expected));
        assert_eq!(rig.kept(), 0);
    }
}

#[test]
fn a_stalled_shard_keeps_only_its_budget_and_gives_that_back_when_the_packets_go_stale() {
    for node in [OWNER, ENTRY] {
        let mut rig = Rig::new(1 << 20);
        rig.story.0.down.push(BACKUP);
        (0..100).for_each(|flow| _ = rig.send(node, flow));
        rig.story.run(50);
        assert_eq!(rig.kept(), BUDGET);
        rig.story.run(1000);
        assert_eq!((rig.kept(), rig.story.0.emitted.len()), (0, 0));

        rig.story.0.down.clear();
        rig.story.run(100);
        rig.send(node, 1000);
        assert_eq!(rig.kept(), 1, "the budget is whole again");
        rig.story.run(20);
        assert_eq!(rig.story.0.emitted, [(node, Side::Outside, packet(1000, 1))]);
    }
}

#[test]
fn a_busy_shard_may_keep_more_than_an_equal_share_but_leaves_half() {
    for node in [OWNER, ENTRY] {
        let settings = Settings { held_buffers: 1, park_from: Some(0), ..Settings::new(4) };
        let mut rig = Rig { story: Story::with(settings, &[BACKUP]), ..Rig::new(0) };
        (0..20).for_each(|flow| _ = rig.send(node, flow));
        assert_eq!(rig.kept(), 4);
    }
}

#[test]
fn an_owner_that_is_replaced_gives_its_buffers_back_and_sends_none() {
    let mut rig = Rig::new(1 << 20);
    rig.send(OWNER, 5);
    rig.story.0.in_flight.clear();
    rig.story.adopt(&[0, 1, 2, 3], 2, &[BACKUP, 2]);
    rig.story.run(20);
    assert_eq!((rig.kept(), rig.story.0.emitted.len()), (0, 0));
}

#[test]
fn packets_in_buffers_take_the_same_room_in_the_gate_as_copies() {
    let mut rig = Rig::new(2 * PAYLOAD.len() + 100);
    for turn in 1..=3 {
        (0..3).for_each(|flow| _ = rig.send(OWNER, flow));
        rig.story.run(20);
        assert_eq!(
            (rig.story.0.emitted.len() as u64, rig.story.events(OWNER, Event::DropGateFull)),
            (2 * turn, turn)
        );
    }
}

proptest! {
    /// Those in buffers are parked a run at a time while there is ample room, and the others one by one.
    #[test]
    fn a_burst_is_parked_in_order_and_within_its_budget_wherever_its_packets_are(
        packets in prop::collection::vec((0..4u32, prop::bool::weighted(0.8)), 1..200),
        budget in 1..200usize,
    ) {
        thread_local!(static POOL: &'static Pool = Pool::new(200, 256).unwrap());
        let pool = POOL.with(|pool| *pool);
        let mut story = Story::with(Settings { held_buffers: budget, park_from: Some(0), ..Settings::new(1) }, &[BACKUP]);
        let bytes = Vec::from_iter(packets.iter().map(|&(flow, _)| packet(flow, 0)));
        let mut cache = Cache::new(pool);
        let mut buffers = Vec::from_iter(packets.iter().zip(&bytes).map(|(&(_, is_in_buffer), bytes)| {
            let mut buffer = is_in_buffer.then(|| cache.allocate().unwrap())?;
            buffer.append(bytes).unwrap();
            Some(buffer)
        }));
        let offered = buffers.iter().flatten().count();
        let burst = buffers.iter_mut().zip(&bytes).map(|(buffer, bytes)| match buffer {
            Some(_) => (Side::Inside, PacketRef::from(buffer)),
            None => (Side::Inside, PacketRef::from(&bytes[..])),
        });
        story.0.inject_burst(ENTRY, burst);
        drop((buffers, cache));
        let kept = if packets.len() <= 2 * budget { offered.min(budget) } else { 0 };
        prop_assert_eq!((pool.buffers() - pool.available(), story.0.engines[ENTRY].held()), (kept, packets.len()));
        story.0.settle();
        let expected = packets.iter().enumerate().map(|(at, &(flow, _))| {
            (ENTRY, Side::Outside, packet(flow, packets[..=at].iter().filter(|it| it.0 == flow).count() as u32))
        });
        prop_assert_eq!(&story.0.emitted, &Vec::from_iter(expected));
        prop_assert_eq!((pool.available(), story.0.engines[ENTRY].held(), story.0.unaccounted()), (pool.buffers(), 0, 0));
    }
}
