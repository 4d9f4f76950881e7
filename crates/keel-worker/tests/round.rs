//! Rounds on a clock that only work moves, with input that the simulator's hosts would not send.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use keel_cluster::Registration;
use keel_state::testing::{Network, Refused, first_entry, member, next_entry};
use keel_state::*;
use keel_worker::{Datagram, Io, Progress, Read, Worker};
use zerocopy::{FromBytes, Immutable, IntoBytes};

const MS: Duration = Duration::from_millis(1);
const PACKET_TAKES: Duration = Duration::from_micros(4);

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

/// Takes its time over each packet. It drops those from inside, and forwards the rest.
struct Slow(Rc<Cell<Time>>);

impl NetworkFunction for Slow {
    type Record = Unused;
    type Derived = ();
    type Parsed = Side;
    type Drop = Refused;

    fn steer(&self, _: Side, _: &[u8]) -> Result<ShardId, Refused> {
        Ok(ShardId(0))
    }

    fn classify(&self, side: Side, _: &[u8]) -> Result<Classified<Side>, Refused> {
        Ok(Classified { index: 0, key: Key(0), parsed: side })
    }

    fn process(
        &mut self,
        _: &mut Transaction<'_, Unused, ()>,
        &side: &Side,
        _: Option<Slot>,
        _: &mut [u8],
    ) -> Result<Fate, Refused> {
        self.0.set(self.0.get() + PACKET_TAKES);
        if side == Side::Inside { Err(Refused::Full) } else { Ok(Fate::Leaves(Side::Inside)) }
    }
}

impl BurstFunction for Slow {}

#[derive(Default)]
struct Queues {
    peers: Vec<u8>,
    /// Datagrams that have waited in the peers' socket, each with when it came. They are read in place of `peers`.
    waiting: Vec<(Time, &'static [u8])>,
    siblings: Vec<u8>,
    is_flooded_with_junk: bool,
    junk_has_waited: Duration,
    clock: Rc<Cell<Time>>,
    /// When it showed progress, and when it flushed its messages.
    shown: Vec<Time>,
    flushed: Vec<Time>,
    /// When it probed each worker of each peer.
    probed: BTreeMap<(NodeId, usize), Vec<Time>>,
    full_size_probes: usize,
}

impl Queues {
    fn read<T>(&self, item: Option<T>) -> Read<T> {
        Read { items: item.into_iter().collect(), rejected: 0, arrived: self.now(), more: false }
    }
}

impl Output for Queues {
    fn send(&mut self, _: Member, _: ShardId, _: Channel, _: &[u8], _: &[u8]) {}

    fn transmit(&mut self, _: Released<'_>) {}
}

impl Io for Queues {
    type Inbox = Vec<u8>;

    fn now(&self) -> Time {
        self.clock.get()
    }

    fn cpu_time(&self) -> Duration {
        self.now().since(Time::default())
    }

    fn show_progress(&mut self, progress: Progress) {
        self.shown.push(progress.step_ended);
    }

    fn read_peers<'a>(&mut self, inbox: &'a mut Vec<u8>) -> Read<Datagram<'a>> {
        *inbox = std::mem::take(&mut self.peers);
        let datagram = |(came, payload): (Time, &'a [u8])| Datagram {
            from: member(1),
            worker: 0,
            sequence: 0,
            stamp: came.since(Time::default()),
            payload,
        };
        if let Some(&(arrived, _)) = self.waiting.first() {
            return Read {
                items: self.waiting.drain(..).map(datagram).collect(),
                rejected: 0,
                arrived,
                more: false,
            };
        }
        let read = self.read((!inbox.is_empty()).then_some(datagram((self.now(), inbox))));
        let arrived = Time::default() + self.now().since(Time::default() + self.junk_has_waited);
        if self.is_flooded_with_junk { Read { rejected: 32, more: true, arrived, ..read } } else { read }
    }

    fn arrived_by(&self, datagrams: &[Datagram<'_>]) -> Vec<Time> {
        datagrams.iter().map(|it| Time::default() + it.stamp).collect()
    }

    fn read_siblings<'a>(&mut self, inbox: &'a mut Vec<u8>) -> Read<&'a [u8]> {
        *inbox = std::mem::take(&mut self.siblings);
        self.read((!inbox.is_empty()).then_some(inbox))
    }

    fn read_wire<'a>(&mut self, _: &'a mut Vec<u8>) -> Read<(Side, PacketRef<'a>)> {
        self.read(None)
    }

    fn discard_wire<'a>(&mut self, inbox: &'a mut Vec<u8>) -> Read<(Side, PacketRef<'a>)> {
        self.read_wire(inbox)
    }

    fn set_send_deadline(&mut self, _: Time) {}

    fn flush_messages(&mut self) {
        self.flushed.push(self.now());
    }

    fn flush_log(&mut self) -> bool {
        false
    }

    fn flush_wire(&mut self) {}

    fn send_probe(&mut self, to: Member, worker: usize, _: &[u8], is_full_size: bool) {
        self.full_size_probes += usize::from(is_full_size);
        self.probed.entry((to.node, worker)).or_default().push(self.clock.get());
    }

    fn datagrams_sent(&self, _: Member, _: usize) -> u64 {
        0
    }

    fn socket_drops(&self) -> u64 {
        0
    }
}

/// The worker of a shard's owner, whose backup has been so far away; and a packet from inside, as that backup would hand it off.
fn owner(round_trip: Duration) -> (Worker<Slow>, Queues, Vec<u8>) {
    let queues = Queues::default();
    let (function, store) = (|| Slow(queues.clock.clone()), || Store::new(100, HashKey([1, 2]), ()));
    let mut network = Network::new(2, Settings::new(1), function, store);
    (0..2).for_each(|node| network.adopt(node, ShardId(0), &first_entry(&[0, 1])));
    network.finish_work();
    for _ in 0..50 {
        network.inject(0, Side::Outside, b"packet");
        network.now = network.now + round_trip;
        network.settle();
    }
    network.inject(1, Side::Inside, b"packet");
    let hand_off = network.in_flight.pop_back().unwrap().bytes;
    queues.clock.set(network.now);
    (Worker::new(network.engines.remove(0), 100 * MS, network.now), queues, hand_off)
}

fn run_round(worker: &mut Worker<Slow>, queues: &mut Queues) {
    worker.receive(queues, &mut Vec::new());
    worker.flush(queues);
}

#[test]
fn a_read_of_very_many_packets_is_worked_through_in_steps_until_it_is_stale() {
    const PACKETS: u64 = 200_000;
    for is_from_sibling in [false, true] {
        let (mut worker, mut queues, hand_off) = owner(Duration::ZERO);
        let (began, hold) = (queues.now(), worker.engine.settings().hold);
        *if is_from_sibling { &mut queues.siblings } else { &mut queues.peers } =
            hand_off.repeat(PACKETS as usize);
        queues.flushed.push(began);
        run_round(&mut worker, &mut queues);

        let longest_gap = |times: &[Time]| times.windows(2).map(|pair| pair[1].since(pair[0])).max().unwrap();
        assert!(longest_gap(&queues.shown) < 20 * MS, "it seemed hung for {:?}", longest_gap(&queues.shown));
        assert!(
            longest_gap(&queues.flushed) < hold / 4,
            "it sent nothing for {:?}",
            longest_gap(&queues.flushed)
        );
        assert!((hold..hold + 20 * MS).contains(&queues.now().since(began)));
        let (processed, shed) =
            (worker.engine.drops().get(Refused::Full), worker.engine.events().get(Event::DropShed));
        assert_eq!(processed + shed, PACKETS);
    }
}

/// To wait would make acknowledgements later, the round trip longer, and so the next wait too.
#[test]
fn a_worker_does_not_wait_for_more_input_while_junk_fills_its_reads() {
    let (mut worker, mut queues, _) = owner(2 * MS);
    for is_flooded in [false, true, false] {
        queues.is_flooded_with_junk = is_flooded;
        run_round(&mut worker, &mut queues);
        assert_eq!(worker.gathering_time().is_zero(), is_flooded);
    }
}

/// Anyone can send it, and would so have every new flow refused.
#[test]
fn junk_that_queues_in_the_peers_socket_is_no_overload() {
    let (mut worker, mut queues, _) = owner(2 * MS);
    (queues.is_flooded_with_junk, queues.junk_has_waited) = (true, 50 * MS);
    for _ in 0..1000 {
        queues.clock.set(queues.now() + MS);
        run_round(&mut worker, &mut queues);
    }
    assert_eq!(worker.overloaded_until(), Time::default());
}

/// The far end would take a silence of a hold for a queue, and drop the next hand-offs. With the default hold, one probe may be lost too.
#[test]
fn an_idle_path_that_waits_for_its_turns_is_never_silent_for_a_hold() {
    for (hold, longest) in [(200 * MS, 100 * MS), (50 * MS, 40 * MS)] {
        let mut queues = Queues::default();
        let (function, store) = (|| Slow(queues.clock.clone()), || Store::new(100, HashKey([1, 2]), ()));
        let mut network = Network::new(1, Settings { hold, ..Settings::new(6) }, function, store);
        let mut worker = Worker::new(network.engines.remove(0), 20 * MS, queues.now());
        for peer in 1..=240 {
            let peer = Registration::new(member(peer), "peer", "192.0.2.1:1".parse().unwrap(), 6);
            worker.obey(queues.now(), keel_cluster::Command::Meet(peer));
        }
        for _ in 0..50 {
            queues.clock.set(queues.now() + 20 * MS);
            run_round(&mut worker, &mut queues);
        }
        assert_eq!(queues.probed.len(), 1440);
        let gaps = queues.probed.values().flat_map(|at| at.windows(2).map(|pair| pair[1].since(pair[0])));
        assert_eq!(gaps.max(), Some(longest));
    }
}

/// The small and the full-size probes that a worker sends in a turn, while it is wary of its new `peers`.
fn probes_in_turn(peers: usize, spread: usize) -> (usize, usize) {
    let mut queues = Queues::default();
    let (function, store) = (|| Slow(queues.clock.clone()), || Store::new(100, HashKey([1, 2]), ()));
    let mut network = Network::new(1, Settings::new(6), function, store);
    let mut worker = Worker::new(network.engines.remove(0), 20 * MS, queues.now());
    for peer in 1..=peers {
        let peer = Registration::new(member(peer), "peer", "192.0.2.1:1".parse().unwrap(), 1);
        worker.obey(queues.now(), keel_cluster::Command::Meet(peer));
    }
    worker.obey(queues.now(), keel_cluster::Command::SpreadProbes(spread));
    for _ in 0..40 {
        queues.clock.set(queues.now() + 20 * MS);
        run_round(&mut worker, &mut queues);
    }
    assert_eq!(queues.probed.len(), peers);
    let all: usize = queues.probed.values().map(Vec::len).sum();
    ((all - queues.full_size_probes) / 40, queues.full_size_probes / 40)
}

#[test]
fn a_large_cluster_sends_a_third_of_the_probes_when_they_are_spread_and_a_small_one_all() {
    assert_eq!([probes_in_turn(47, 1), probes_in_turn(47, 3)], [(47, 16), (16, 6)]);
    assert_eq!([probes_in_turn(3, 1), probes_in_turn(3, 3)], [(3, 3), (3, 3)]);
}

/// The owner's batches come at intervals, each a millisecond after it was sent. Then it dies, and the backup wakes a second later
/// and takes over. Returns how many milliseconds the shard's clock has lost.
fn clock_lost_by_a_paused_backup(kernel_too: bool) -> i32 {
    let mut queues = Queues::default();
    let (function, store) = (|| Slow(queues.clock.clone()), || Store::new(100, HashKey([1, 2]), ()));
    let (mut network, entry) = (Network::new(2, Settings::new(1), function, store), first_entry(&[1, 0]));
    (0..2).for_each(|node| network.adopt(node, ShardId(0), &entry));
    network.finish_work();
    for _ in 0..3 {
        network.now = network.now + 20 * MS;
        network.inject(1, Side::Outside, b"packet");
        let came = network.now + MS;
        queues.waiting.extend(network.in_flight.drain(..).map(|it| (came, &*it.bytes.leak())));
    }
    assert!(queues.waiting.len() >= 3);
    let mut worker = Worker::new(network.engines.remove(0), 100 * MS, network.now);
    let now = network.now + 1000 * MS;
    queues.clock.set(now);
    if kernel_too {
        queues.waiting.iter_mut().for_each(|(came, _)| *came = now);
    }
    run_round(&mut worker, &mut queues);
    worker.obey(now, keel_cluster::Command::Adopt(ShardId(0), next_entry(&entry, &[0, 2])));
    run_round(&mut worker, &mut queues);

    let [old, new] = [&network.engines[0], &worker.engine].map(|it| it.owned_time(now, ShardId(0)).unwrap());
    old.millis_since(new)
}

#[test]
fn a_backup_that_was_paused_takes_over_with_its_owners_clock_less_only_the_time_in_transit() {
    assert_eq!(clock_lost_by_a_paused_backup(false), 1);
}

/// No stamp shows that the batches waited, so it goes by its own reckoning. The block log would take a lost second for a step.
#[test]
fn a_backup_whose_whole_machine_was_paused_takes_over_with_its_owners_clock() {
    assert_eq!(clock_lost_by_a_paused_backup(true), 0);
}
