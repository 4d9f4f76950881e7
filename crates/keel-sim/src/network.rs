//! The network between the nodes.

use keel_state::{Channel, Member};
use rand::prelude::*;

use crate::node::Input;
use crate::world::{Event, World};
use crate::{MICROSECOND, MILLISECOND, Nanos};

/// How a network misbehaves.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// The chance that a message is held up, and for how long at most.
    pub delay: (f64, Nanos),
}

pub struct Network {
    latency: Nanos,
    jitter: Nanos,
    /// What it is like with no fault. It is never bad enough to make a healthy node look dead.
    usual: Weather,
    pub storms: Vec<Weather>,
    /// From one node to another. A pair is listed once for each fault that cuts it.
    pub cuts: Vec<(usize, usize)>,
    /// How many have been sent, and their bytes.
    pub heartbeats: [u64; 2],
}

impl Network {
    pub fn new(random: &mut impl Rng) -> Self {
        let chance = if random.random() { 0.0 } else { 0.02 };
        let usual = Weather { loss: chance, duplication: chance, delay: (chance, 3 * MILLISECOND) };
        Self {
            latency: random.random_range(20..1000) * MICROSECOND,
            jitter: 20 * MICROSECOND,
            usual,
            storms: Vec::new(),
            cuts: Vec::new(),
            heartbeats: [0; 2],
        }
    }

    /// With no fault it will seldom lose or reorder, which would hold a busy log to a fraction of its rate.
    pub fn make_steady(&mut self) {
        let chance = self.usual.loss / 20.0;
        (self.jitter, self.usual.loss, self.usual.delay.0) = (1, chance, chance);
    }
}

impl World {
    /// `None` as the thread is the control thread.
    pub fn transmit(&mut self, from: Member, to: Member, thread: Option<usize>, input: Input) {
        let heartbeat = matches!(input, Input::Heartbeat(..));
        if let Input::Heartbeat(_, bytes) = &input {
            let [count, total] = &mut self.network.heartbeats;
            (*count, *total) = (*count + 1, *total + bytes.len() as u64);
        }
        let storm = self.network.storms.last().copied();
        let weather = storm.unwrap_or(Weather {
            loss: if heartbeat { 0.0 } else { self.network.usual.loss },
            ..self.network.usual
        });
        if self.network.cuts.contains(&(from.node.index(), to.node.index()))
            || self.random.random_bool(weather.loss)
        {
            return;
        }
        // The protocol must not mind a repeat. A handed-off packet would be processed twice, as after any
        // duplicating link, but the real network between nodes rejects replays.
        let repeatable = !matches!(input, Input::Datagram { channel: Channel::HandOff, .. });
        let repeat = (repeatable && self.random.random_bool(weather.duplication)).then(|| input.clone());
        for input in std::iter::once(input).chain(repeat) {
            let held_up = if self.random.random_bool(weather.delay.0) {
                self.spread(MILLISECOND, weather.delay.1)
            } else {
                0
            };
            let delay = self.network.latency + self.random.random_range(0..self.network.jitter) + held_up;
            self.schedule(delay, Event::Input(to, thread, input));
        }
    }
}
