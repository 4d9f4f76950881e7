//! More flows are opened than a worker can carry. Most of what a flow costs comes well after it has been let in.

use std::time::Duration;

use keel_state::Time;
use keel_worker::{Io, Worker};

use super::{
    FIRST_OPENER, FLOODER, LONG_RING_SLOTS, MS, Meter, OTHERS, Queue, Way, dropped, has_been_overloaded,
    owner, run_round,
};

const TICK: Duration = Duration::from_micros(50);
const TICKS_IN_SECOND: usize = 20_000;
const READING_TAKES: Duration = Duration::from_nanos(200);
/// The packets a second that the worker carries at best, which is in full rounds.
const BEST: usize = 434_000;
const TRIES: u8 = 3;

/// After its first packet, a flow has so many trains of so many packets, each after a pause of about this long.
#[derive(Clone, Copy, Debug)]
struct Shape {
    trains: usize,
    train: usize,
    pause: Duration,
}

const SHORT: Shape = Shape { trains: 10, train: 2, pause: Duration::from_millis(20) };
const LONG: Shape = Shape { trains: 5, train: 4, pause: Duration::from_millis(300) };

#[derive(Clone, Copy)]
enum Due {
    /// A client tries again after a second, if it has tries left.
    Opening {
        flow: u32,
        tries: u8,
    },
    Train,
}

#[derive(Debug, Default)]
struct Outcome {
    /// The packets of live flows that were sent, and that were lost.
    sent: usize,
    lost: usize,
    /// The new flows that were tried for the first time, and those that were let in at once and in all.
    tried: usize,
    opened_at_once: usize,
    opened: usize,
    p99: Duration,
}

struct Clients {
    worker: Worker<Meter>,
    queue: Queue,
    shape: Shape,
    began: Time,
    tick: usize,
    /// By tick.
    schedule: Vec<Vec<Due>>,
    /// By flow: the tries that it has made, or none once it is open.
    tries: Vec<Option<u8>>,
    random: u64,
    /// What one more subscriber sends in each tick.
    flood: usize,
    /// What the others add to their live flows in each tick.
    extra: usize,
    /// One after each of the next rounds.
    stalls: Vec<Duration>,
}

impl Clients {
    fn new(shape: Shape) -> Self {
        let (worker, mut queue) = owner(Way::Sibling);
        queue.reading_takes = READING_TAKES;
        let (began, schedule) = (queue.now(), vec![Vec::new(); 22 * TICKS_IN_SECOND]);
        let (tick, tries, flood, extra, stalls) = Default::default();
        Self { worker, queue, shape, began, tick, schedule, tries, random: 1, flood, extra, stalls }
    }

    fn with_long_ring(shape: Shape) -> Self {
        let mut clients = Self::new(shape);
        clients.queue.ring_slots = LONG_RING_SLOTS;
        clients
    }

    /// Opens flows that would bring so many percent of the worker's best.
    fn run(&mut self, seconds: usize, percent: usize) -> Outcome {
        let flows_per_s = BEST * percent / 100 / (1 + self.shape.trains * self.shape.train);
        let (mut outcome, end) = (Outcome::default(), self.tick + seconds * TICKS_IN_SECOND);
        let waiting = |queue: &Queue| queue.ring.iter().filter(|packet| packet[0] < OTHERS).count();
        outcome.sent = waiting(&self.queue);
        while self.tick < end {
            while self.began + TICK * self.tick as u32 <= self.queue.now() {
                self.send_tick(flows_per_s, &mut outcome);
            }
            run_round(&mut self.worker, &mut self.queue);
            self.queue.meter.spend(self.stalls.pop().unwrap_or_default());
            for subscriber in self.queue.meter.opened.take() {
                let tries = self.tries[(subscriber - FIRST_OPENER) as usize].take();
                outcome.opened_at_once += usize::from(tries == Some(1));
                outcome.opened += 1;
                self.schedule_trains();
            }
        }
        let mut waits = self.queue.meter.waits.take();
        let (delivered, sent) = (waits.len(), outcome.sent - waiting(&self.queue));
        Outcome {
            sent,
            lost: sent - delivered,
            p99: *waits.select_nth_unstable(delivered * 99 / 100).1,
            ..outcome
        }
    }

    fn send_tick(&mut self, flows_per_s: usize, outcome: &mut Outcome) {
        let (tick, train) = (self.tick, self.shape.train);
        for _ in tick * flows_per_s / TICKS_IN_SECOND..(tick + 1) * flows_per_s / TICKS_IN_SECOND {
            let (flow, at) = (self.tries.len() as u32, self.below(self.schedule[tick].len() + 1));
            self.schedule[tick].insert(at, Due::Opening { flow, tries: 0 });
            self.tries.push(Some(0));
            outcome.tried += 1;
        }
        for due in std::mem::take(&mut self.schedule[tick]) {
            match due {
                Due::Opening { flow, tries } if tries < TRIES && self.tries[flow as usize].is_some() => {
                    self.tries[flow as usize] = Some(tries + 1);
                    self.schedule[tick + TICKS_IN_SECOND].push(Due::Opening { flow, tries: tries + 1 });
                    self.send(FIRST_OPENER + u64::from(flow), 1);
                }
                Due::Opening { .. } => {}
                Due::Train => {
                    let subscriber = self.below(OTHERS as usize) as u64;
                    self.send(subscriber, train);
                    outcome.sent += train;
                }
            }
        }
        for _ in 0..self.extra {
            let subscriber = self.below(OTHERS as usize) as u64;
            self.send(subscriber, 1);
            outcome.sent += 1;
        }
        self.send(FLOODER, self.flood);
        self.tick += 1;
    }

    fn schedule_trains(&mut self) {
        let (mut at, pause) = (self.tick, self.shape.pause.div_duration_f64(TICK) as usize);
        for _ in 0..self.shape.trains {
            at += pause / 2 + self.below(pause);
            self.schedule[at].push(Due::Train);
        }
    }

    fn send(&mut self, subscriber: u64, packets: usize) {
        let (ring, sent_at) = (&mut self.queue.ring, self.began + TICK * self.tick as u32);
        ring.resize((ring.len() + packets).min(self.queue.ring_slots), [subscriber, sent_at.as_nanos()]);
    }

    fn below(&mut self, bound: usize) -> usize {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        ((self.random >> 32) as usize * bound) >> 32
    }
}

impl Outcome {
    fn percent_of_best(&self, seconds: usize) -> usize {
        (self.sent - self.lost + self.opened) * 100 / seconds / BEST
    }

    /// The last few may still wait in the ring.
    fn has_refusals(&self) -> bool {
        self.opened_at_once + 20 < self.tried
    }
}

/// Twice as many flows come as the worker can carry. The first seconds are spent on those that it let in before it knew.
fn check_surge(shape: Shape, least_percent: usize, loses_one_in: usize) {
    check_surge_at(Clients::new(shape), least_percent, loses_one_in);
}

fn check_surge_at(mut clients: Clients, least_percent: usize, loses_one_in: usize) {
    clients.run(4, 70);
    clients.run(4, 200);
    let surge = clients.run(6, 200);
    assert!(surge.lost <= surge.sent / loses_one_in && surge.p99 < 10 * MS, "live flows suffer: {surge:?}");
    assert!(surge.percent_of_best(6) >= least_percent, "it carries only {}%", surge.percent_of_best(6));
    // Those that were refused go on trying for two seconds.
    clients.run(2, 40);
    let after = clients.run(1, 40);
    assert!(after.lost == 0 && !after.has_refusals() && after.p99 < MS, "it has not recovered: {after:?}");
    assert!(clients.worker.overloaded_until() < clients.queue.now());
}

#[test]
fn a_surge_of_short_flows_costs_only_the_excess() {
    check_surge(SHORT, 90, 10_000);
}

#[test]
fn a_surge_of_flows_that_last_over_a_second_costs_only_the_excess() {
    check_surge(LONG, 90, 10_000);
}

#[test]
fn a_long_ring_does_not_make_live_flows_wait_behind_a_surge() {
    for shape in [SHORT, LONG] {
        check_surge_at(Clients::with_long_ring(shape), 90, 10_000);
    }
}

/// Nothing shows what a flow will cost until nearly a second after it is let in, so admission still swings a little.
#[test]
fn a_surge_of_flows_that_begin_with_a_long_pause_costs_live_flows_little() {
    check_surge(Shape { trains: 3, train: 7, pause: 800 * MS }, 80, 100);
}

/// The ring would overflow long before a backlog had stood.
fn check_start_of_surge(percent: usize) {
    for mut clients in [Clients::new(SHORT), Clients::with_long_ring(SHORT)] {
        clients.run(4, 70);
        let first = clients.run(1, percent);
        assert!(first.lost < first.sent / 1000, "live flows suffer: {first:?}");
    }
}

#[test]
fn the_start_of_a_surge_costs_live_flows_little() {
    check_start_of_surge(200);
}

/// For 20 ms the worker has time for all of them, and what it lets in then is nearly more than it can carry.
#[test]
fn the_start_of_an_eightfold_surge_costs_live_flows_little() {
    check_start_of_surge(560);
}

/// The first tries are again what it carried before, but each refusal brings another try, which keeps the worker full.
#[test]
fn no_flow_is_refused_in_the_third_second_after_a_surge() {
    let mut clients = Clients::new(LONG);
    clients.run(4, 70);
    clients.run(6, 200);
    clients.run(2, 70);
    let after = clients.run(1, 70);
    assert!(!after.has_refusals(), "it still refuses: {after:?}");
}

/// Live flows took nearly all its time, so the rate of the last seconds is far below what it can carry again.
#[test]
fn after_an_overload_by_live_flows_new_ones_come_in_at_their_old_rate_at_once() {
    let mut clients = Clients::new(LONG);
    clients.run(15, 70);
    clients.extra = 18;
    clients.run(3, 70);
    clients.extra = 0;
    let after = clients.run(1, 70);
    assert!(after.opened >= after.tried, "{after:?}");
}

/// Each stall fills nine tenths of the ring, and half of that is one subscriber's.
#[test]
fn a_stall_that_the_ring_can_hold_costs_nobody_anything() {
    let mut clients = Clients::new(SHORT);
    clients.flood = 8;
    for _ in 0..3 {
        let outcome = clients.run(1, 40);
        assert!(outcome.lost == 0 && !outcome.has_refusals(), "{outcome:?}");
        clients.stalls = vec![Duration::from_micros(4300)];
    }
    assert!(dropped(&clients.worker) == [0, 0] && !has_been_overloaded(&clients.worker));
}

/// Three stalls in a row fill the ring just as a flood would.
#[test]
fn a_false_alarm_costs_usual_traffic_nothing() {
    let mut clients = Clients::new(SHORT);
    clients.run(4, 60);
    clients.stalls = vec![Duration::from_micros(1500); 3];
    let outcome = clients.run(1, 60);
    assert!(outcome.lost == 0 && !outcome.has_refusals(), "{outcome:?}");
    assert!(!has_been_overloaded(&clients.worker));
}

/// Each round is followed by a stall, as when the CPU's sibling is busy. One subscriber is over its share, but is not heavy.
#[test]
fn a_slow_spell_that_the_ring_can_hold_costs_nobody_anything() {
    for (rounds, stall_us) in [(40, 460), (300, 125)] {
        let mut clients = Clients::with_long_ring(SHORT);
        clients.flood = 1;
        clients.run(4, 78);
        clients.stalls = vec![Duration::from_micros(stall_us); rounds];
        let outcome = clients.run(1, 78);
        assert!(outcome.lost == 0 && !outcome.has_refusals(), "{rounds}: {outcome:?}");
        assert!(dropped(&clients.worker) == [0, 0] && !has_been_overloaded(&clients.worker), "{rounds}");
    }
}

/// As after a takeover, or a second after any loss, when the clients try again. The worker has time for them all.
#[test]
fn more_new_flows_than_usual_are_not_refused_for_a_ripple_in_the_ring() {
    let mut clients = Clients::with_long_ring(LONG);
    clients.extra = 10;
    clients.run(4, 15);
    clients.stalls = [vec![Duration::from_micros(800); 4], vec![Duration::ZERO; 4000]].concat();
    let outcome = clients.run(1, 25);
    assert!(clients.stalls.is_empty() && outcome.lost == 0, "{outcome:?}");
    assert!(!outcome.has_refusals() && !has_been_overloaded(&clients.worker), "{outcome:?}");
}

/// The flood alone is from half of what the worker can process to nearly twice that.
#[test]
fn no_flow_is_refused_to_make_room_for_one_subscribers_flood() {
    for flood in [11, 20, 36] {
        let mut clients = Clients::new(SHORT);
        clients.run(6, 60);
        clients.flood = flood;
        let first = clients.run(1, 60);
        assert!(first.lost < first.sent / 2000, "{flood}, in its first second: {first:?}");
        let others = clients.run(3, 60);
        assert!(clients.worker.overloaded_until() > clients.queue.now());
        assert!(others.lost < others.sent / 2000 && !others.has_refusals(), "{flood}: {others:?}");
    }
}

/// As when a node has just got its shards. The rate of the last seconds then says nothing of what it can carry.
#[test]
fn a_quiet_worker_takes_all_new_flows_soon_after_a_flood() {
    for percent_before in [1, 10] {
        let mut clients = Clients::new(SHORT);
        clients.run(1, percent_before);
        clients.flood = 36;
        clients.run(1, percent_before);
        assert!(clients.worker.overloaded_until() > clients.queue.now());
        clients.flood = 0;
        clients.run(1, 50);
        let after = clients.run(2, 50);
        assert!(after.lost == 0 && !after.has_refusals(), "{percent_before}: {after:?}");
    }
}
