//! A model check of rule 9 on the real engine: random packets, overlapping faults that are seen late, takeovers before a debt is
//! paid, and changes of the timeout. At every step a [`judge`] bounds what each flow is good for, from above and from below.
//!
//! `KEEL_HISTORIES=50000` plays more, on all CPUs.

mod judge;

use std::time::Duration;

use keel_state::testing::{Network, Refused, first_entry, next_entry};
use keel_state::*;
use rand::prelude::*;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use self::judge::{Fault, Judge, Life, NOTICE, Scope};
use crate::counting::SHARD;

const STEP: u64 = 50;
const FLOWS: u32 = 6;
/// The first byte of an owner's notes.
const NOTES: u8 = 8;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Flow {
    number: u32,
    is_asleep: u32,
    deadline: ShardTime,
}

impl Record for Flow {
    type Key = Key;

    const INDEXES: usize = 1;

    fn key(&self, _: usize) -> Key {
        Key(self.number.into())
    }

    fn deadline(&self) -> ShardTime {
        self.deadline
    }

    fn set_deadline(&mut self, deadline: ShardTime) {
        self.deadline = deadline;
    }

    fn sleeps_under(&self) -> Option<u128> {
        (self.is_asleep != 0).then_some(0)
    }
}

/// A packet from inside opens or prolongs its flow. One from outside only has to be committed.
struct Prolonging(Duration);

impl NetworkFunction for Prolonging {
    type Record = Flow;
    type Derived = ();
    type Parsed = (Side, u32);
    type Drop = Refused;

    fn steer(&self, _: Side, _: &[u8]) -> Result<ShardId, Refused> {
        Ok(SHARD)
    }

    fn classify(&self, side: Side, packet: &[u8]) -> Result<Classified<Self::Parsed>, Refused> {
        Ok(Classified { index: 0, key: Key(packet[0].into()), parsed: (side, packet[0].into()) })
    }

    fn process(
        &mut self,
        state: &mut Transaction<'_, Flow, ()>,
        &(side, number): &Self::Parsed,
        found: Option<Slot>,
        _: &mut [u8],
    ) -> Result<Fate, Refused> {
        if side == Side::Inside {
            state.put(found, &Flow { number, is_asleep: 0, deadline: state.now().after(self.0) });
        }
        Ok(Fate::Leaves(side.opposite()))
    }

    fn idle_timeout(&self, _: &Flow) -> Option<Timeout> {
        Some(self.0.into())
    }

    fn longest_idle_timeout(&self) -> Option<Timeout> {
        Some(self.0.into())
    }

    fn is_hit_by(&self, flow: &Flow, cut: &Cut) -> bool {
        !matches!(cut, Cut::Routes(_, lost) if !lost.contains([10, 0, 0, flow.number as u8 % 2].into()))
    }

    fn may_sleep(&self, _: &Flow) -> bool {
        true
    }

    fn rescheduled(&self, flow: &Flow, deadline: ShardTime, is_asleep: bool) -> Flow {
        Flow { deadline, is_asleep: is_asleep.into(), ..*flow }
    }
}

impl BurstFunction for Prolonging {}

struct World {
    network: Network<Prolonging>,
    entry: Entry,
    random: StdRng,
    now: u64,
    faults: Vec<Fault>,
    lives: Vec<Option<Life>>,
    timeout: u64,
    timeouts: [u64; 2],
    /// Whatever ended before this has been made up for, and the backup knows it.
    settled_at: u64,
}

impl World {
    fn new(seed: u64) -> Self {
        let (timeout, store) = (4000, || Store::new(64, HashKey([1, 2]), ()));
        let mut network =
            Network::new(3, Settings::new(1), || Prolonging(Duration::from_millis(timeout)), store);
        let format = [Formats::RUNTIME.newest, Formats::RUNTIME.oldest][seed as usize % 2];
        network.engines.iter_mut().for_each(|it| it.use_format(format));
        let (entry, random) = (first_entry(&[0, 1]), StdRng::seed_from_u64(seed));
        (0..3).for_each(|node| network.adopt(node, SHARD, &entry));
        let lives = vec![None; FLOWS as usize];
        Self {
            network,
            entry,
            random,
            now: 0,
            faults: Vec::new(),
            lives,
            timeout,
            timeouts: [timeout; 2],
            settled_at: 0,
        }
    }

    fn holders(&self) -> [usize; 2] {
        [self.entry.owner, self.entry.backups[0]].map(|it| it.node.index())
    }

    fn in_force(&self) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(|it| (it.start..it.end).contains(&self.now) && !it.scope.is_repeat())
    }

    fn begin(&mut self, scope: Scope) {
        let is_node = |scope| matches!(scope, Scope::Owner | Scope::Backup);
        let is_peers = |scope| matches!(scope, Scope::Peers { .. });
        let is_like =
            |other| other == scope || is_node(other) && is_node(scope) || is_peers(other) && is_peers(scope);
        if self.faults.iter().any(|it| is_like(it.scope) && it.seen_until() >= self.now) {
            return;
        }
        let longest = *[500, 2000, 9000].choose(&mut self.random).unwrap();
        let length = self.random.random_range(350..longest) / STEP * STEP;
        let lag = if is_node(scope) { 0 } else { self.random.random_range(0..=NOTICE / STEP) * STEP };
        self.faults.push(Fault::new(scope, [self.now, self.now + length, lag], &self.faults));
    }

    /// Tells every node what it can see by now.
    fn tell(&mut self) {
        let (mut cuts, mut is_routed) = (Vec::new(), true);
        for fault in self.faults.iter().filter(|it| it.start + it.lag <= self.now) {
            let is_seen = self.now < fault.end + fault.lag;
            match fault.scope {
                Scope::Router(router) if is_seen => cuts.push(Cut::Routes(
                    Side::Inside,
                    [format!("10.0.0.{router}/32").parse().unwrap()].into_iter().collect(),
                )),
                Scope::AllRouters if is_seen => is_routed = false,
                Scope::Peers { .. } if is_seen => cuts.push(Cut::Suspected),
                _ if fault.is_partition() && self.now == fault.end + fault.lag => {
                    let now = self.network.now;
                    let start = Time::from_nanos(now.as_nanos() - (fault.end - fault.start) * 1_000_000);
                    self.network.engines.iter_mut().for_each(|it| it.note_partition(now, start..now));
                }
                _ => {}
            }
        }
        for engine in &mut self.network.engines {
            engine.set_cuts(self.network.now, &cuts);
            engine.set_routed(is_routed);
        }
    }

    fn fail_over(&mut self) {
        let [owner, backup] = self.holders();
        let unpaid =
            self.faults.iter().filter(|it| it.seen_until() >= self.settled_at && it.end + it.lag <= self.now);
        let unpaid =
            unpaid.filter(|it| it.is_possible() || matches!(it.scope, Scope::Router(_) | Scope::Repeat(_)));
        self.faults.extend(Vec::from_iter(unpaid.map(|it| it.repeated(self.now))));
        let next = next_entry(&self.entry, &[backup, 3 - owner - backup]);
        self.entry = Entry { past: Vec::new(), cause: Cause::Takeover, ..next };
        (0..3).for_each(|node| self.network.adopt(node, SHARD, &self.entry));
    }

    fn vitality(&mut self, flow: u32) -> Option<Vitality> {
        let (owner, now) = (self.holders()[0], self.network.now);
        let vitality = self.network.engines[owner].rehearse(now, SHARD, &[], |function, state| {
            Some(state.vitality(function, state.peek(state.find(0, Key(flow.into()))?)?))
        });
        vitality.expect("it serves").expect("it has room")
    }

    fn judge(&mut self) -> Result<(), String> {
        for life in self.lives.clone().into_iter().flatten() {
            let vitality = self.vitality(life.flow);
            let judge = Judge { now: self.now, life, faults: &self.faults, timeouts: self.timeouts };
            let story = |breach| {
                format!(
                    "{breach}: {vitality:?} at {}, {life:?}, {:?}, {:?}",
                    judge.now, judge.timeouts, judge.faults
                )
            };
            judge.check(vitality).map_err(story)?;
        }
        Ok(())
    }

    /// With `dies`, the owner's last notes arrive, and its last batches do not.
    fn step(&mut self, talking: f64, dies: bool) -> Result<(), String> {
        let holders = self.holders();
        let is_down = [Scope::Owner, Scope::Backup].map(|scope| self.in_force().any(|it| it.scope == scope));
        self.network.down = (0..2).filter(|&at| is_down[at]).map(|at| holders[at]).collect();
        let has_returned = self.faults.iter().any(|it| it.scope == Scope::Owner && it.end == self.now);
        self.network.now = self.network.now + Duration::from_millis(STEP);
        self.tell();
        if has_returned && self.random.random_ratio(2, 3) {
            self.network.down = vec![holders[0]];
            self.fail_over();
            self.network.down.clear();
            // The old owner forgets its copy, as if it had restarted.
            self.network.adopt(holders[0], SHARD, &self.entry);
        } else if !is_down[0] {
            self.judge()?;
        }
        self.network.advance(Duration::ZERO);
        self.network.inject(self.holders()[0], Side::Outside, &[u8::MAX]);
        self.network.settle_with(|it| !dies || it.bytes[0] == NOTES);
        if is_down[0] {
            return Ok(());
        }
        if self.faults.iter().all(|it| !it.scope.stops_shard() || it.seen_until() + 400 < self.now) {
            self.settled_at = self.now.saturating_sub(400);
        }
        for flow in 0..FLOWS {
            let is_lost = dies
                || self.in_force().any(|it| it.hits(flow) && it.scope != Scope::Peers { are_alive: false });
            if !is_lost && self.random.random_bool(talking) {
                self.network.inject(self.holders()[0], Side::Inside, &[flow as u8]);
                self.network.settle();
                self.lives[flow as usize] = Some(Life { flow, last_packet: self.now, timeout: self.timeout });
            }
        }
        self.judge()
    }

    fn play(&mut self) -> Result<(), String> {
        let mut pick = |all: [f64; 3]| *all.choose(&mut self.random).unwrap();
        let (faulty, talking, changing) =
            (pick([0.003, 0.01, 0.04]), pick([0.002, 0.005, 0.02]), pick([0.0, 0.0, 0.005]));
        for step in 0..900 {
            self.now += STEP;
            if (20..600).contains(&step) && self.random.random_bool(faulty) {
                let (router, are_alive) = (self.random.random_range(0..2), self.random.random());
                let scopes = [
                    Scope::Router(router),
                    Scope::AllRouters,
                    Scope::Owner,
                    Scope::Backup,
                    Scope::Peers { are_alive },
                ];
                let scope = *scopes.choose(&mut self.random).unwrap();
                self.begin(scope);
            }
            if self.random.random_bool(changing) {
                self.timeout = self.random.random_range(3..7) * 1000;
                self.timeouts = [self.timeouts[0].min(self.timeout), self.timeouts[1].max(self.timeout)];
                self.network
                    .engines
                    .iter_mut()
                    .for_each(|it| it.function_mut().0 = Duration::from_millis(self.timeout));
            }
            let is_paying = self.faults.iter().any(|it| it.end + it.lag == self.now);
            let are_nodes_up = self
                .faults
                .iter()
                .all(|it| !matches!(it.scope, Scope::Owner | Scope::Backup) || it.seen_until() < self.now);
            let dies = is_paying && are_nodes_up && self.random.random_ratio(1, 4);
            self.step(if step == 10 { 1.0 } else { talking }, dies)?;
            if dies {
                self.begin(Scope::Owner);
            }
        }
        Ok(())
    }
}

#[test]
fn random_histories_keep_the_promise() {
    let histories = std::env::var("KEEL_HISTORIES").map_or(700, |it| it.parse().unwrap());
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(histories as usize / 350);
    let play_from = |first| {
        let seeds = (first..histories).step_by(threads.max(1));
        Vec::from_iter(seeds.filter_map(|seed| Some((seed, World::new(seed).play().err()?))))
    };
    let breaches = std::thread::scope(|scope| {
        let all =
            Vec::from_iter((0..threads.max(1) as u64).map(|first| scope.spawn(move || play_from(first))));
        Vec::from_iter(all.into_iter().flat_map(|it| it.join().unwrap()))
    });
    breaches.iter().for_each(|(seed, story)| println!("seed {seed}: {story}"));
    let shortest = breaches.iter().min_by_key(|(_, story)| story.len());
    assert!(
        breaches.is_empty(),
        "{} histories break it; seed {}: {}",
        breaches.len(),
        shortest.unwrap().0,
        shortest.unwrap().1
    );
}

/// A takeover once let a suspicion that had ended be confirmed for three more seconds.
#[test]
fn so_does_one_with_a_takeover_between_a_suspicion_and_a_later_partition() {
    World::new(4439).play().unwrap();
}

/// A suspicion that began while the shard had no owner was once joined to one that had ended before that.
#[test]
fn so_does_one_with_a_long_stop_between_two_suspicions() {
    World::new(17_627).play().unwrap();
}
