//! Two honest ends over a bad network. However packets are lost and reordered on either side of the tracker,
//! none that its receiver needs is dropped.

use std::collections::VecDeque;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::{Connection, PASS};
use crate::wire::Tcp;

const SEGMENT: u32 = 1000;
const STEPS: usize = 6000;

/// One end. Its numbers count from the first after each SYN.
#[derive(Default)]
struct End {
    base: u32,
    shift: u8,
    /// What it has heard acknowledged, what it has sent, and how far it has heard that it may.
    acknowledged: u32,
    sent: u32,
    allowed: u32,
    /// The highest that it has received. Acknowledging across gaps moves the windows as fast as they can go.
    received: u32,
    /// What it has sent that has not reached the tracker, and what has passed it but not arrived.
    before_tracker: VecDeque<Flight>,
    after_tracker: VecDeque<Flight>,
}

#[derive(Clone, Copy)]
struct Flight {
    offset: u32,
    len: u32,
    received: u32,
    window: u16,
}

impl End {
    fn send(&mut self, random: &mut StdRng) {
        let (offset, most) = match random.random_range(0..10) {
            0 => (self.acknowledged, self.sent - self.acknowledged),
            1 => (self.sent, 0),
            _ => (self.sent, self.allowed.saturating_sub(self.sent)),
        };
        let flight =
            Flight { offset, len: most.min(SEGMENT), received: self.received, window: random.random() };
        self.sent = self.sent.max(offset + flight.len);
        self.before_tracker.push_back(flight);
    }

    fn receive(&mut self, flight: Flight, shift: u8) {
        self.received = self.received.max(flight.offset + flight.len);
        self.acknowledged = self.acknowledged.max(flight.received);
        self.allowed = self.allowed.max(flight.received + (u32::from(flight.window) << shift));
    }
}

/// One of the first few in a queue, unless it is lost.
fn next(queue: &mut VecDeque<Flight>, loss: f64, random: &mut StdRng) -> Option<Flight> {
    let at = random.random_range(0..queue.len().clamp(1, 4));
    queue.remove(at).filter(|_| !random.random_bool(loss))
}

fn transfer(seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    // The numbers wrap during the transfer.
    let mut end = || End {
        base: random.random_range(1..100_000u32).wrapping_neg(),
        shift: random.random_range(0..=14),
        allowed: 10_000,
        ..End::default()
    };
    let [mut client, mut server] = [end(), end()];
    let mut tcp = Connection::new("");
    assert_eq!(tcp.client(Tcp::syn(client.base - 1).scale(client.shift)), PASS);
    assert_eq!(tcp.server(Tcp::syn(server.base - 1).ack(client.base).scale(server.shift)), PASS);

    let mut losses = [0.0; 2];
    for step in 0..STEPS {
        if step % 600 == 0 {
            // Now and then, one direction loses everything for a while.
            losses = losses.map(|_| [0.0, 0.05, 0.3, 1.0][random.random_range(0..4)]);
            tcp.rig.pair.take_over();
        }
        let from_client = random.random();
        let (sender, receiver) =
            if from_client { (&mut client, &mut server) } else { (&mut server, &mut client) };
        let loss = losses[usize::from(from_client)];
        sender.send(random);
        if sender.before_tracker.len() > 3
            && let Some(flight) = next(&mut sender.before_tracker, loss / 2.0, random)
        {
            let segment = Tcp::at(sender.base.wrapping_add(flight.offset))
                .ack(receiver.base.wrapping_add(flight.received))
                .window(flight.window)
                .data(flight.len as usize);
            let verdict = if from_client { tcp.client(segment) } else { tcp.server(segment) };
            assert_eq!(verdict, PASS, "seed {seed}, step {step}");
            sender.after_tracker.push_back(flight);
        }
        if sender.after_tracker.len() > 3
            && let Some(flight) = next(&mut sender.after_tracker, loss, random)
        {
            receiver.receive(flight, sender.shift);
        }
    }
    assert!(client.acknowledged > 100_000 && server.acknowledged > 100_000, "seed {seed} sent too little");
}

#[test]
fn honest_segments_always_pass() {
    (0..24).for_each(transfer);
}
