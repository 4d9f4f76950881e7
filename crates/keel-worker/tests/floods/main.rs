//! One subscriber floods a worker by each way that leads to it, on a clock that only work moves.

mod deficit;
mod overflows;
mod surges;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use keel_state::testing::{Network, Refused, first_entry, member};
use keel_state::*;
use keel_worker::{Datagram, Io, Progress, Read, Worker};
use zerocopy::{FromBytes, Immutable, IntoBytes};

const MS: Duration = Duration::from_millis(1);
/// The worker can process half a million packets a second, and read twenty times as many.
const PROCESSING_TAKES: Duration = Duration::from_micros(2);
const READING_TAKES: Duration = Duration::from_nanos(100);
const ROUND_TAKES: Duration = Duration::from_micros(20);
/// The other subscribers send a tenth of that, in turn.
const OTHERS_SEND_EVERY: Duration = Duration::from_micros(20);
const OTHERS: u64 = 1000;
const FLOODER: u64 = OTHERS;
/// A packet from this subscriber or a higher one opens a flow.
const FIRST_OPENER: u64 = FLOODER + 1;
/// As much work as one read of two rings brings.
const PACKETS_IN_READ: usize = 50;
/// They last as long as a node's rings do.
const RING_SLOTS: usize = 1600;
/// The same for a worker's rings on memif.
const LONG_RING_SLOTS: usize = 4 * RING_SLOTS;
/// As for a socket.
const TRAINS_IN_READ: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Unused(u32, ShardTime);

impl Record for Unused {
    type Key = Key;

    const INDEXES: usize = 1;

    fn key(&self, _: usize) -> Key {
        Key(self.0.into())
    }

    fn deadline(&self) -> ShardTime {
        self.1
    }

    fn set_deadline(&mut self, deadline: ShardTime) {
        self.1 = deadline;
    }
}

/// A packet is its subscriber, and when it was sent.
type Packet = [u64; 2];

/// Takes its time over each packet, and notes how long those of the other subscribers have waited.
#[derive(Clone, Default)]
struct Meter {
    clock: Rc<Cell<Time>>,
    waits: Rc<RefCell<Vec<Duration>>>,
    /// The subscribers whose new flows were let in.
    opened: Rc<RefCell<Vec<u64>>>,
}

impl Meter {
    fn spend(&self, time: Duration) {
        self.clock.set(self.clock.get() + time);
    }
}

impl NetworkFunction for Meter {
    type Record = Unused;
    type Derived = ();
    type Parsed = Packet;
    type Drop = Refused;

    fn steer(&self, _: Side, _: &[u8]) -> Result<ShardId, Refused> {
        Ok(ShardId(0))
    }

    fn subscriber_of(&self, _: Side, packet: &[u8]) -> Option<u64> {
        Some(Packet::read_from_bytes(packet).unwrap()[0])
    }

    fn origin_of_new_flow(&self, &[subscriber, _]: &Packet) -> Option<Side> {
        (subscriber >= FIRST_OPENER).then_some(Side::Inside)
    }

    fn classify(&self, _: Side, packet: &[u8]) -> Result<Classified<Packet>, Refused> {
        Ok(Classified { index: 0, key: Key(0), parsed: Packet::read_from_bytes(packet).unwrap() })
    }

    fn process(
        &mut self,
        _: &mut Transaction<'_, Unused, ()>,
        &[subscriber, sent_at]: &Packet,
        _: Option<Slot>,
        _: &mut [u8],
    ) -> Result<Fate, Refused> {
        self.spend(PROCESSING_TAKES);
        if subscriber >= FIRST_OPENER {
            self.opened.borrow_mut().push(subscriber);
        } else if subscriber != FLOODER {
            self.waits.borrow_mut().push(self.clock.get().since(Time::from_nanos(sent_at)));
        }
        Err(Refused::Full)
    }
}

impl BurstFunction for Meter {}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Sibling,
    /// The same, by a queue that holds only so many packets, as when they are large.
    SmallQueue(usize),
    /// From another node, in trains that it sends this often.
    Peer(Duration),
}

/// The one queue that all the packets come by.
struct Queue {
    way: Way,
    meter: Meter,
    /// What goes before a packet that is handed off.
    head: Vec<u8>,
    /// Each with when it arrived.
    trains: VecDeque<(Time, Vec<u8>)>,
    /// What has come from the routers, if that is the way instead.
    ring: VecDeque<Packet>,
    ring_slots: usize,
    /// What is yet to come there, even in the middle of a round.
    coming: VecDeque<Packet>,
    /// If so, the wire has had a backlog since then, of which an I/O thread has brought nothing.
    wire_unread_from: Option<Time>,
    /// Whether what the flooder would send comes from all the others instead.
    is_spread: bool,
    /// For each packet, even one that is then dropped.
    reading_takes: Duration,
}

impl Queue {
    /// Returns when the first arrived, and whether there were so many.
    fn take(&mut self, most: usize, inbox: &mut Vec<Vec<u8>>) -> (Time, bool) {
        let now = self.now();
        let count = self.trains.iter().take(most).take_while(|(arrived, _)| *arrived <= now).count();
        let arrived = if count > 0 { self.trains[0].0 } else { now };
        *inbox = self.trains.drain(..count).map(|(_, train)| train).collect();
        let packets = inbox.iter().map(Vec::len).sum::<usize>() / (self.head.len() + size_of::<Packet>());
        self.meter.spend(self.reading_takes * packets as u32);
        (arrived, count == most)
    }

    /// Drops the trains that have found the queue full, and returns whether it is over half full.
    fn overflow(&mut self, room: usize) -> bool {
        let (now, len) = (self.now(), self.head.len() + size_of::<Packet>());
        let (mut at, mut packets) = (0, 0);
        while let Some((_, train)) = self.trains.get(at).filter(|(arrived, _)| *arrived <= now) {
            match packets + train.len() / len {
                fitting if fitting <= room => (at, packets) = (at + 1, fitting),
                _ => drop(self.trains.remove(at)),
            }
        }
        packets > room / 2
    }

    /// Queues what will arrive over some time, and returns how many packets of the other subscribers that has.
    fn offer(&mut self, lasts: Duration, flooder_sends_every: Duration) -> usize {
        let every = if let Way::Peer(every) = self.way { every } else { MS / 10 };
        let (began, mut others, mut flood) = (self.now(), 0, 0);
        for elapsed in (1..).map(|number| every * number).take_while(|&elapsed| elapsed <= lasts) {
            let (mut train, sent_at) = (Vec::new(), began + elapsed);
            let mut add =
                |subscriber| train.extend([&self.head, [subscriber, sent_at.as_nanos()].as_bytes()].concat());
            while flooder_sends_every * flood < elapsed {
                add(if self.is_spread { u64::from(flood) % OTHERS } else { FLOODER });
                flood += 1;
            }
            while OTHERS_SEND_EVERY * others < elapsed {
                add(u64::from(others) % OTHERS);
                others += 1;
            }
            self.trains.push_back((sent_at, train));
        }
        others as usize
    }
}

impl Output for Queue {
    fn send(&mut self, _: Member, _: ShardId, _: Channel, _: &[u8], _: &[u8]) {}

    fn transmit(&mut self, _: Released<'_>) {}
}

impl Io for Queue {
    type Inbox = Vec<Vec<u8>>;

    fn now(&self) -> Time {
        self.meter.clock.get()
    }

    fn cpu_time(&self) -> Duration {
        self.now().since(Time::default())
    }

    fn read_peers<'a>(&mut self, inbox: &'a mut Self::Inbox) -> Read<Datagram<'a>> {
        let most = if let Way::Peer(_) = self.way { TRAINS_IN_READ } else { 0 };
        let (arrived, is_full) = self.take(most, inbox);
        let items = inbox.iter().map(|payload| Datagram {
            from: member(1),
            worker: 0,
            sequence: 0,
            stamp: Duration::ZERO,
            payload,
        });
        Read { items: items.collect(), rejected: 0, arrived, more: is_full && most > 0 }
    }

    fn arrived_by(&self, datagrams: &[Datagram<'_>]) -> Vec<Time> {
        vec![self.now(); datagrams.len()]
    }

    fn read_siblings<'a>(&mut self, inbox: &'a mut Self::Inbox) -> Read<&'a [u8]> {
        let more = if let Way::SmallQueue(room) = self.way { self.overflow(room) } else { false };
        let (arrived, _) = self.take(if let Way::Peer(_) = self.way { 0 } else { usize::MAX }, inbox);
        Read { items: inbox.iter().map(Vec::as_slice).collect(), rejected: 0, arrived, more }
    }

    fn read_wire<'a>(&mut self, inbox: &'a mut Self::Inbox) -> Read<(Side, PacketRef<'a>)> {
        let now = self.now().as_nanos();
        while let Some(packet) = self.coming.pop_front_if(|&mut [_, sent_at]| sent_at <= now) {
            self.ring.extend((self.ring.len() < self.ring_slots).then_some(packet));
        }
        let oldest = self.ring.front().map(|&[_, sent_at]| Time::from_nanos(sent_at));
        let packets = Vec::from_iter(self.ring.drain(..self.ring.len().min(PACKETS_IN_READ)));
        self.meter.spend(self.reading_takes * packets.len() as u32);
        *inbox = vec![packets.as_bytes().to_vec()];
        Read {
            items: inbox[0].chunks(size_of::<Packet>()).map(|packet| (Side::Inside, packet.into())).collect(),
            rejected: 0,
            arrived: self.wire_unread_from.or(oldest).unwrap_or(self.now()),
            more: self.wire_unread_from.is_some() || !self.ring.is_empty(),
        }
    }

    fn discard_wire<'a>(&mut self, inbox: &'a mut Self::Inbox) -> Read<(Side, PacketRef<'a>)> {
        let read = self.read_wire(inbox);
        Read { items: Vec::new(), rejected: read.items.len(), ..read }
    }

    fn wire_fill(&self, _: &Self::Inbox) -> f32 {
        self.ring.len() as f32 / self.ring_slots as f32
    }

    fn show_progress(&mut self, _: Progress) {}

    fn set_send_deadline(&mut self, _: Time) {}

    fn flush_messages(&mut self) {}

    fn flush_log(&mut self) -> bool {
        false
    }

    fn flush_wire(&mut self) {}

    fn send_probe(&mut self, _: Member, _: usize, _: &[u8], _: bool) {}

    fn datagrams_sent(&self, _: Member, _: usize) -> u64 {
        0
    }

    fn socket_drops(&self) -> u64 {
        0
    }
}

/// The worker of the shard's owner.
fn owner(way: Way) -> (Worker<Meter>, Queue) {
    owner_with(way, Settings::new(1))
}

fn owner_with(way: Way, settings: Settings) -> (Worker<Meter>, Queue) {
    let meter = Meter::default();
    let mut network = Network::new(2, settings, || meter.clone(), || Store::new(100, HashKey([1, 2]), ()));
    (0..2).for_each(|node| network.adopt(node, ShardId(0), &first_entry(&[0, 1])));
    network.finish_work();
    network.inject(1, Side::Inside, Packet::default().as_bytes());
    let mut head = network.in_flight.pop_back().unwrap().bytes;
    head.truncate(head.len() - size_of::<Packet>());
    meter.clock.set(network.now);
    let queue = Queue {
        way,
        meter,
        head,
        trains: VecDeque::new(),
        ring: VecDeque::new(),
        ring_slots: RING_SLOTS,
        coming: VecDeque::new(),
        wire_unread_from: None,
        is_spread: false,
        reading_takes: READING_TAKES,
    };
    (Worker::new(network.engines.remove(0), 100 * MS, network.now), queue)
}

fn run_round(worker: &mut Worker<Meter>, queue: &mut Queue) {
    worker.receive(queue, &mut Vec::new());
    queue.meter.spend(ROUND_TAKES);
    worker.flush(queue);
}

/// How a worker's rounds come to be long, though it keeps up.
#[derive(Clone, Copy, Debug)]
enum Pace {
    /// As with `node.round_us`.
    Every(Duration),
    /// Each costs so much however few its packets, as when there are many peers to send to.
    Overhead(Duration),
}

fn run_until_empty(worker: &mut Worker<Meter>, queue: &mut Queue, pace: Pace) {
    while !queue.trains.is_empty() {
        let began = queue.now();
        worker.receive(queue, &mut Vec::new());
        queue.meter.spend(if let Pace::Overhead(time) = pace { time } else { ROUND_TAKES });
        worker.flush(queue);
        if let Pace::Every(round) = pace {
            queue.meter.spend((began + round).since(queue.now()));
        }
    }
}

fn dropped(worker: &Worker<Meter>) -> [u64; 2] {
    [Event::DropOverShare, Event::DropShed].map(|event| worker.engine.events().get(event))
}

fn has_been_overloaded(worker: &Worker<Meter>) -> bool {
    worker.overloaded_until() != Time::default()
}

/// The flood is from a little over what the worker can process to twice that. It outlasts an attempt to stop refusing.
fn check_flood(way: Way) {
    for flooder_sends_every in [1800, 1400, 1000].map(Duration::from_nanos) {
        let (mut worker, mut queue) = owner(way);
        let sent = queue.offer(3000 * MS, flooder_sends_every);
        while !queue.trains.is_empty() {
            run_round(&mut worker, &mut queue);
        }
        let (waits, case) =
            (queue.meter.waits.take(), format!("{way:?}, a packet every {flooder_sends_every:?}"));
        // One packet in 4,096 is counted together with the flood, by the chance of a hash.
        let lost = sent - waits.len();
        assert!(lost < sent / 2000, "the others lost {lost} of their {sent} packets: {case}");
        // It takes the first part of the flood to show that this is no mere backlog.
        let longest = waits[sent / 4..].iter().max().unwrap();
        assert!(*longest < 40 * MS, "the others waited {longest:?}: {case}");
    }
}

#[test]
fn a_flood_by_way_of_a_sibling_costs_only_its_subscriber() {
    check_flood(Way::Sibling);
}

#[test]
fn a_flood_that_another_node_hands_off_in_long_trains_costs_only_its_subscriber() {
    check_flood(Way::Peer(MS));
}

#[test]
fn a_flood_that_another_node_hands_off_in_short_trains_costs_only_its_subscriber() {
    check_flood(Way::Peer(MS / 100));
}

/// The flood is three to eight times what the worker can process, and so is each round to the last. Input would be stale before a backlog had stood.
#[test]
fn the_start_of_a_steep_flood_by_way_of_a_sibling_costs_only_its_subscriber() {
    for halves in 6..=16 {
        let (mut worker, mut queue) = owner(Way::Sibling);
        let sent = queue.offer(1000 * MS, PROCESSING_TAKES * 2 / halves);
        run_until_empty(&mut worker, &mut queue, Pace::Overhead(ROUND_TAKES));
        let lost = sent - queue.meter.waits.take().len();
        assert!(lost < sent / 2000, "the others lost {lost} of their {sent} packets, at {halves} halves");
    }
}

/// Each of its reads is long, after a stall or because it rests between rounds.
#[test]
fn a_heavy_subscriber_loses_nothing_while_the_worker_keeps_up() {
    for way in [Way::Sibling, Way::Peer(MS)] {
        for (stall, round) in [(90 * MS, Duration::ZERO), (Duration::ZERO, 10 * MS)] {
            let (mut worker, mut queue) = owner(way);
            queue.offer(1000 * MS, Duration::from_micros(4));
            queue.meter.spend(stall);
            while !queue.trains.is_empty() {
                let next = queue.now() + round;
                run_round(&mut worker, &mut queue);
                queue.meter.spend(next.since(queue.now()));
            }
            let dropped =
                [Event::DropOverShare, Event::DropShed].map(|event| worker.engine.events().get(event));
            assert!(dropped == [0, 0] && !has_been_overloaded(&worker), "{way:?}, {stall:?}: {dropped:?}");
        }
    }
}

/// With eight workers, a queue holds about 700 packets of 1,500 bytes.
#[test]
fn a_flood_of_large_packets_by_way_of_a_sibling_costs_only_its_subscriber() {
    for flooder_sends_every in [1800, 1400, 1000].map(Duration::from_nanos) {
        let (mut worker, mut queue) = owner(Way::SmallQueue(700));
        queue.offer(300 * MS, flooder_sends_every);
        run_until_empty(&mut worker, &mut queue, Pace::Overhead(ROUND_TAKES));
        queue.meter.waits.take();
        let sent = queue.offer(3000 * MS, flooder_sends_every);
        run_until_empty(&mut worker, &mut queue, Pace::Overhead(ROUND_TAKES));
        let lost = sent - queue.meter.waits.take().len();
        assert!(
            lost < sent / 100,
            "the others lost {lost} of {sent}, at a packet every {flooder_sends_every:?}"
        );
    }
}

/// It is nine tenths busy, and each round has over 2,000 packets.
#[test]
fn a_worker_that_keeps_up_in_long_rounds_is_not_overloaded() {
    for way in [Way::Sibling, Way::Peer(MS), Way::Peer(MS / 10)] {
        for pace in [Pace::Every(5 * MS), Pace::Overhead(MS / 2)] {
            let (mut worker, mut queue) = owner(way);
            queue.offer(1000 * MS, Duration::from_nanos(2600));
            run_until_empty(&mut worker, &mut queue, pace);
            let dropped = dropped(&worker);
            assert!(dropped == [0, 0] && !has_been_overloaded(&worker), "{way:?}, {pace:?}: {dropped:?}");
        }
    }
}

/// It is nine tenths busy, and its rounds settle at 13 to 28 ms.
#[test]
fn a_worker_that_keeps_up_in_rounds_of_over_10_ms_is_not_overloaded() {
    for way in [Way::Sibling, Way::Peer(MS)] {
        for overhead in [1200, 2000, 2500].map(Duration::from_micros) {
            let (mut worker, mut queue) = owner(way);
            queue.is_spread = true;
            queue.offer(3000 * MS, Duration::from_nanos(2600));
            run_until_empty(&mut worker, &mut queue, Pace::Overhead(overhead));
            let dropped = dropped(&worker);
            assert!(dropped == [0, 0] && !has_been_overloaded(&worker), "{way:?}, {overhead:?}: {dropped:?}");
        }
    }
}

/// No share can help, so it must shed, and soon enough for the rest to be in time.
#[test]
fn a_worker_that_all_its_subscribers_overload_sheds_before_its_input_is_stale() {
    for way in [Way::Sibling, Way::Peer(MS), Way::Peer(MS / 100)] {
        for nanos in [2200, 1800, 1400, 1000] {
            let (mut worker, mut queue) = owner(way);
            queue.is_spread = true;
            queue.offer(3000 * MS, Duration::from_nanos(nanos));
            run_until_empty(&mut worker, &mut queue, Pace::Overhead(ROUND_TAKES));
            let waits = queue.meter.waits.take();
            let longest = *waits.iter().max().unwrap();
            // It could process a million and a half.
            assert!(
                waits.len() > 1_300_000 && longest < 190 * MS,
                "{way:?}, {nanos}: {}, {longest:?}",
                waits.len()
            );
        }
    }
}

/// As from workers that catch up after a failover. It comes on top of a load of four fifths, and takes a while to work off.
#[test]
fn a_burst_of_hand_offs_is_no_overload() {
    for way in [Way::Sibling, Way::Peer(MS)] {
        for (burst, stall) in [(20, 0), (60, 0), (60, 15), (80, 0)] {
            let (mut worker, mut queue) = owner(way);
            let flooder_sends_every = Duration::from_micros(3);
            queue.offer(200 * MS, flooder_sends_every);
            run_until_empty(&mut worker, &mut queue, Pace::Overhead(ROUND_TAKES));
            let now = queue.now();
            queue.offer(burst * MS, flooder_sends_every);
            queue.trains = [(now, queue.trains.drain(..).flat_map(|(_, train)| train).collect())].into();
            queue.offer(1000 * MS, flooder_sends_every);
            queue.meter.spend(stall * MS);
            run_until_empty(&mut worker, &mut queue, Pace::Overhead(ROUND_TAKES));
            let dropped = dropped(&worker);
            assert!(
                dropped == [0, 0] && !has_been_overloaded(&worker),
                "{way:?}, {burst}, {stall}: {dropped:?}"
            );
        }
    }
}

/// The same, but it takes over 200 ms to work off. The backlog shrinks all the while.
#[test]
fn a_long_burst_of_hand_offs_is_worked_off_without_loss() {
    let (mut worker, mut queue) = owner(Way::Peer(MS));
    let flooder_sends_every = Duration::from_micros(3);
    queue.offer(200 * MS, flooder_sends_every);
    run_until_empty(&mut worker, &mut queue, Pace::Overhead(ROUND_TAKES));
    let now = queue.now();
    queue.offer(100 * MS, flooder_sends_every);
    queue.trains = [(now, queue.trains.drain(..).flat_map(|(_, train)| train).collect())].into();
    queue.offer(1000 * MS, flooder_sends_every);
    run_until_empty(&mut worker, &mut queue, Pace::Overhead(ROUND_TAKES));
    assert_eq!(worker.engine.events().get(Event::DropShed), 0, "a backlog that drains is shed");
}

#[test]
fn a_heavy_subscriber_is_let_go_after_a_surge_even_if_rounds_are_long() {
    for way in [Way::Sibling, Way::Peer(MS)] {
        for pace in [Pace::Every(5 * MS), Pace::Overhead(MS / 2)] {
            let (mut worker, mut queue) = owner(way);
            for (lasts, nanos) in [(1000, 1000), (3000, 2600)] {
                queue.offer(lasts * MS, Duration::from_nanos(nanos));
                run_until_empty(&mut worker, &mut queue, pace);
            }
            let (before, ended) = (dropped(&worker), worker.overloaded_until());
            assert!(has_been_overloaded(&worker));
            queue.offer(1000 * MS, Duration::from_nanos(2600));
            run_until_empty(&mut worker, &mut queue, pace);
            assert_eq!((dropped(&worker), worker.overloaded_until()), (before, ended), "{way:?}, {pace:?}");
        }
    }
}

/// Each time that its rounds grow back to their usual length they look like the surge, and it is cut.
#[test]
fn a_heavy_subscriber_is_let_go_after_a_surge_even_if_rounds_last_over_10_ms() {
    let (mut worker, mut queue) = owner(Way::Sibling);
    let [_, before, after] = [(1000, 1000), (3000, 2600), (1000, 2600)].map(|(lasts, nanos)| {
        queue.offer(lasts * MS, Duration::from_nanos(nanos));
        run_until_empty(&mut worker, &mut queue, Pace::Overhead(2 * MS));
        dropped(&worker)
    });
    assert_eq!(after, before, "it is still cut");
}

#[test]
fn a_backlog_on_the_wire_is_an_overload_even_if_rounds_get_none_of_it() {
    let (mut worker, mut queue) = owner(Way::Sibling);
    let began = queue.now();
    queue.wire_unread_from = Some(began);
    while queue.now().since(began) < 110 * MS {
        run_round(&mut worker, &mut queue);
    }
    assert!(has_been_overloaded(&worker));
}

/// Even a round that is cut makes the next one's input late, so nothing would show how its rounds grow.
#[test]
fn a_heavy_subscriber_is_let_go_after_a_surge_even_if_an_empty_round_takes_9_ms() {
    let (mut worker, mut queue) = owner(Way::Sibling);
    let [_, before, after] = [(1000, 1000), (3000, 4000), (1000, 4000)].map(|(lasts, nanos)| {
        queue.offer(lasts * MS, Duration::from_nanos(nanos));
        run_until_empty(&mut worker, &mut queue, Pace::Overhead(9 * MS));
        dropped(&worker)
    });
    assert_eq!(after, before, "it is still cut");
}

/// Its rounds would settle at 32 ms.
#[test]
fn a_heavy_subscriber_is_let_go_after_a_surge_even_if_an_empty_round_takes_12_ms() {
    let (mut worker, mut queue) = owner(Way::Sibling);
    let [_, before, after] = [(1000, 1000), (3000, 4000), (1000, 4000)].map(|(lasts, nanos)| {
        queue.offer(lasts * MS, Duration::from_nanos(nanos));
        run_until_empty(&mut worker, &mut queue, Pace::Overhead(12 * MS));
        dropped(&worker)
    });
    assert_eq!(after, before, "it is still cut");
}

/// Reading is a third of a packet's cost. Even a round that is cut makes the next one's input late, which must not prolong the shedding.
#[test]
fn shedding_ends_after_a_surge_even_if_an_empty_round_takes_12_ms_and_reading_is_dear() {
    let shed_in_last_second = |flooder_sends_every_at_first| {
        let (mut worker, mut queue) = owner(Way::Sibling);
        queue.reading_takes = PROCESSING_TAKES / 2;
        let phases = [(1000, flooder_sends_every_at_first), (3000, 4000), (1000, 4000)];
        let [_, before, after] = phases.map(|(lasts, nanos)| {
            queue.offer(lasts * MS, Duration::from_nanos(nanos));
            run_until_empty(&mut worker, &mut queue, Pace::Overhead(12 * MS));
            worker.engine.events().get(Event::DropShed)
        });
        after - before
    };
    assert_eq!(shed_in_last_second(4000), 0, "cuts do not suffice even without a surge");
    assert_eq!(shed_in_last_second(1000), 0, "it still sheds");
}

/// Rounds are spared only as far as the worker is known to get through them in time.
#[test]
fn a_flood_in_costly_rounds_costs_only_its_subscriber() {
    for nanos in [2300, 1000, 500] {
        let (mut worker, mut queue) = owner(Way::Sibling);
        let [_, sent] = [1000, 3000].map(|lasts| {
            queue.meter.waits.take();
            let sent = queue.offer(lasts * MS, Duration::from_nanos(nanos));
            run_until_empty(&mut worker, &mut queue, Pace::Overhead(9 * MS));
            sent
        });
        let waits = queue.meter.waits.take();
        let (lost, longest) = (sent - waits.len(), *waits.iter().max().unwrap());
        assert!(
            lost < sent / 2000 && longest < 40 * MS,
            "{nanos}: the others lost {lost}, and waited {longest:?}"
        );
    }
}

/// It is a fiftieth more than the worker can process, so its rounds grow nearly as they do after a surge.
#[test]
fn a_slight_flood_in_long_rounds_is_not_taken_to_be_over() {
    for way in [Way::Sibling, Way::Peer(MS)] {
        let (mut worker, mut queue) = owner(way);
        for lasts in [1000, 5000] {
            queue.meter.waits.take();
            queue.offer(lasts * MS, Duration::from_nanos(2300));
            run_until_empty(&mut worker, &mut queue, Pace::Overhead(2 * MS));
        }
        let longest = queue.meter.waits.take().into_iter().max().unwrap();
        assert!(longest < 20 * MS, "{way:?}: the others waited {longest:?}");
    }
}

/// The hold is as long as can be set, and the flood only a little over what the worker can process.
#[test]
fn a_long_hold_does_not_let_a_flood_keep_the_others_waiting_for_longer() {
    let longest = [200, 900].map(|hold| {
        let (mut worker, mut queue) =
            owner_with(Way::Sibling, Settings { hold: hold * MS, ..Settings::new(1) });
        queue.offer(3000 * MS, Duration::from_nanos(2200));
        run_until_empty(&mut worker, &mut queue, Pace::Overhead(ROUND_TAKES));
        queue.meter.waits.take().into_iter().max().unwrap()
    });
    assert!(longest[1] <= longest[0] + 5 * MS, "{longest:?}");
}
