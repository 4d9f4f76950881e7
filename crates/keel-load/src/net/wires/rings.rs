//! Bare frames on memif, with the generator as the nodes' network cards.

use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::Duration;

use super::{Arrival, Batches, Ends, Inlet, Outlet, Queue, Sink};
use crate::cards::{Card, Queues, Reader};
use crate::net::Setup;
use crate::{Nanos, Side};

/// A ring that had more frames than this is read again before much is sent.
const BACKLOG: usize = 512;

pub fn attach(setup: &Setup, cards: &[[Arc<Card>; 2]]) -> Ends {
    // Most bytes come out on the inside. Dealt in this order, no lane gets two of its rings while another has none.
    let by_side = || (0..2).flat_map(|side| cards.iter().map(move |node| node[side].clone()));
    let inlet = |queues| {
        Box::new(Rings { reader: Reader::new(by_side(), queues), nodes: cards.len() }) as Box<dyn Inlet>
    };
    let sink = || Box::new(Cards(cards.to_vec()));
    let shares = if setup.readers == 0 { setup.lanes } else { setup.readers };
    let lane = |number| {
        let outlet = Outlet::Batches(Batches::new(sink(), cards.len(), setup.spread));
        (inlet(Queues::Workers { share: setup.lanes - 1 - number, shares }), outlet)
    };
    Ends { lanes: (0..setup.lanes).map(lane).collect(), routers: (inlet(Queues::Control), sink()) }
}

struct Cards(Vec<[Arc<Card>; 2]>);

impl Sink for Cards {
    fn send(&mut self, to: Queue, frames: &[&[u8]]) -> u64 {
        self.0[to.node][to.side as usize].send(to.number, frames.iter().copied());
        0
    }

    fn card(&self, (node, side): (usize, Side)) -> Option<&Card> {
        Some(&self.0[node][side as usize])
    }
}

struct Rings {
    /// Of every node's inside card, and then of every node's outside one.
    reader: Reader,
    nodes: usize,
}

impl Inlet for Rings {
    fn receive(&mut self, clock: &dyn Fn() -> Nanos, each: &mut dyn FnMut(Arrival, &[u8])) -> bool {
        let mut more = false;
        for (card, receiver) in self.reader.receivers() {
            // A node that breaks its ring is not heard from again, as with a real card.
            let waiting = receiver.waiting().unwrap_or(0);
            if waiting > 0 {
                let (node, side) = (*card % self.nodes, Side::ALL[*card / self.nodes]);
                let arrival = Arrival { at: clock(), node: Some(node), side: Some(side) };
                // All of them, however long the lane's other work takes. A full ring would lose packets that the node is blamed for.
                let _ = receiver.receive(waiting, |frame| each(arrival, frame));
                more |= waiting > BACKLOG;
            }
        }
        more
    }

    fn sleep(&mut self, other: Option<BorrowedFd<'_>>, timeout: Duration) {
        self.reader.sleep(other, timeout);
    }

    /// Frames wait in the node's ring, and the node counts those that it has no room for.
    fn dropped(&mut self) -> u64 {
        0
    }
}
