//! What kind of cluster, network and faults a seed gets.

use std::time::Duration;

use keel_state::Seq;
use rand::prelude::*;

use crate::{MICROSECOND, MILLISECOND, Nanos, SECOND};

/// Where the faults fall.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aim {
    Anywhere,
    /// On one shard whose new copies hardly advance, so that its past grows long and its logs branch.
    Recoveries,
}

#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub aim: Aim,
    pub nodes: usize,
    /// Nodes take turns among this many.
    pub zones: Option<usize>,
    /// Records in a table.
    pub capacity: usize,
    pub flows: u32,
    /// The timeout of the flows that have a short one.
    pub idle: Nanos,
    pub engine: keel_state::Settings,
    pub control: keel_cluster::Settings,
    pub latency: Nanos,
    /// The longest that a command, a report or a write of the map usually takes.
    pub control_delay: Nanos,
    pub weather: Weather,
    /// The mean time between faults.
    pub fault_every: Nanos,
    pub longest_fault: Nanos,
    /// The chance that a failover draws more faults onto the shard's nodes.
    pub aftershock: f64,
    /// Nodes crash at any time, so state may be lost. Otherwise one crashes only once the last crash has been made good.
    pub chaos: bool,
    pub faults_end: Nanos,
}

/// The part that changes between the phases of a run.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    pub tick: Nanos,
    pub packets_per_ms: f64,
    /// These three are chances, for each message.
    pub loss: f64,
    pub repeats: f64,
    pub delays: f64,
}

impl Setup {
    pub fn draw(random: &mut SmallRng, aim: Aim) -> Self {
        let anywhere = Self::for_anywhere(random);
        match aim {
            Aim::Anywhere => anywhere,
            Aim::Recoveries => anywhere.for_recoveries(random),
        }
    }

    fn for_anywhere(random: &mut SmallRng) -> Self {
        let (shards, capacity) = (pick(random, &[1, 1, 1, 2, 3]), pick(random, &[8, 40, 40, 300, 300, 1500]));
        Self {
            aim: Aim::Anywhere,
            // Forty are more than an entry can list.
            nodes: if random.random_ratio(1, 200) { 40 } else { pick(random, &[3, 3, 4, 4, 5, 5, 6, 8]) },
            zones: pick(random, &[None, None, Some(2), Some(3)]),
            capacity,
            flows: capacity as u32 * pick(random, &[1, 2]),
            idle: pick(random, &[50, 400, 600_000]) * MILLISECOND,
            engine: keel_state::Settings {
                message_bytes: pick(random, &[620, 1400]),
                held_bytes: pick(random, &[600, 1 << 20]),
                log_bytes: pick(random, &[64, 400, 5000, 1 << 20]),
                copy_rate: pick(random, &[1, 200, 2000, 200_000]),
                verify_rate: pick(random, &[0, 0, 100_000]),
                park_from: pick(random, &[None, Some(0)]),
                first_batch: Seq(pick(random, &[1, 1, (1 << 32) - 100])),
                ..keel_state::Settings::new(shards)
            },
            // Only the detector reads the timers.
            control: keel_cluster::Settings {
                shards,
                copies: pick(random, &[2, 2, 3]),
                heartbeat: Duration::ZERO,
                min_timeout: Duration::ZERO,
                max_timeout: Duration::ZERO,
                rest: Duration::from_millis(20),
            },
            latency: pick(random, &[1, 1, 1, MILLISECOND, 5 * MILLISECOND]),
            control_delay: pick(random, &[1, 3, 20]) * MILLISECOND,
            weather: Weather {
                tick: pick(random, &[250, 500, 1000]) * MICROSECOND,
                packets_per_ms: pick(random, &[0.05, 1.0, 3.0, 15.0]),
                loss: pick(random, &[0.0, 0.0, 0.02, 0.2, 0.4]),
                repeats: pick(random, &[0.0, 0.05, 0.4]),
                delays: pick(random, &[0.0, 0.02, 0.3]),
            },
            fault_every: pick(random, &[5, 15, 40, 150]) * MILLISECOND,
            longest_fault: pick(random, &[20, 100, 600]) * MILLISECOND,
            aftershock: pick(random, &[0.0, 0.4, 0.8]),
            chaos: random.random_ratio(1, 4),
            faults_end: random.random_range(300..2500) * MILLISECOND,
        }
    }

    fn for_recoveries(self, random: &mut SmallRng) -> Self {
        Self {
            aim: Aim::Recoveries,
            nodes: random.random_range(5..=8),
            capacity: 300,
            flows: 300,
            engine: keel_state::Settings {
                shards: 1,
                // The window is counted in full batches.
                message_bytes: 620,
                copy_rate: 1,
                log_bytes: pick(random, &[5000, 1 << 20, 1 << 20, 1 << 20, 1 << 20]),
                held_bytes: 1 << 20,
                ..self.engine
            },
            control: keel_cluster::Settings {
                shards: 1,
                copies: pick(random, &[2, 3, 3, 3]),
                ..self.control
            },
            control_delay: pick(random, &[1, 3]) * MILLISECOND,
            weather: Weather {
                packets_per_ms: pick(random, &[3.0, 15.0]),
                loss: pick(random, &[0.0, 0.02, 0.2]),
                ..self.weather
            },
            fault_every: pick(random, &[5, 15, 40]) * MILLISECOND,
            longest_fault: pick(random, &[40, 100, 300]) * MILLISECOND,
            aftershock: pick(random, &[0.4, 0.8]),
            chaos: false,
            faults_end: 4 * SECOND,
            ..self
        }
    }

    pub fn shards(&self) -> impl Iterator<Item = keel_state::ShardId> + use<> {
        (0..self.control.shards as u16).map(keel_state::ShardId)
    }

    /// A node with no zone is one by itself.
    pub fn zone(&self, node: usize) -> usize {
        self.zones.map_or(node, |zones| node % zones)
    }
}

pub fn pick<T: Copy>(random: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(random).expect("there are choices")
}

/// A time between two others, with each order of magnitude as likely as the next.
pub fn between(random: &mut SmallRng, least: Nanos, most: Nanos) -> Nanos {
    (least as f64 * (most.max(least) as f64 / least as f64).powf(random.random())) as Nanos
}
