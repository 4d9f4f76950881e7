//! A thread that takes what the nodes send on their cards, and passes it on.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use keel_load::cards::{Card, Queues, Reader};

/// The most frames that are taken from one ring before the next has its turn.
const BURST: usize = 64;

pub(super) struct Pump {
    pub cards: Vec<Arc<Card>>,
    /// A pump of control queues has a real-time priority, so that heartbeats and BFD do not wait behind packets.
    pub queues: Queues,
    /// The real-time priority of any other pump, if it is to have one.
    pub priority: Option<i32>,
    /// How long each frame is held on its way.
    pub delay: Duration,
    /// With a CPU of its own it polls. Otherwise it sleeps, and a node pays a system call to wake it.
    pub cpu: Option<usize>,
    pub stop: Arc<AtomicBool>,
}

impl Pump {
    /// `forward` is given each frame, with the place in `cards` of the one that it came from.
    pub fn start(self, forward: impl FnMut(usize, &[u8]) + Send + 'static) -> Result<()> {
        thread::Builder::new().name("pump".into()).spawn(move || self.run(forward))?;
        Ok(())
    }

    fn run(self, mut forward: impl FnMut(usize, &[u8])) {
        // Without the privilege it is merely less punctual.
        let _ = match self.queues {
            Queues::Control => keel_io::hurry(),
            Queues::Workers { .. } => self.priority.map_or(Ok(()), keel_io::hurry_with),
        };
        let polls = self.cpu.is_some_and(|cpu| keel_io::pin(cpu).is_ok());
        let mut reader = Reader::new(self.cards, self.queues);
        let mut held = VecDeque::<(Instant, usize, Vec<u8>)>::new();
        while !self.stop.load(Relaxed) {
            let mut count = 0;
            for &mut (card, ref mut receiver) in reader.receivers() {
                let take = |frame: &[u8]| match self.delay {
                    Duration::ZERO => forward(card, frame),
                    delay => held.push_back((Instant::now() + delay, card, frame.to_vec())),
                };
                count += receiver.receive(BURST, take).unwrap_or(0);
            }
            while let Some((_, card, frame)) = held.pop_front_if(|(due, ..)| *due <= Instant::now()) {
                forward(card, &frame);
            }
            if count == 0 && !polls {
                reader.sleep(None, held.front().map_or(Duration::MAX, |(due, ..)| *due - Instant::now()));
            }
        }
    }
}
