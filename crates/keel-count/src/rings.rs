//! A node's network cards on memif: the lab's own, worked between the rounds, and so never counted.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use keel::config::Config;
use keel::wire::mac_for;
use keel_load::cards::{self, Card, Queues, Reader, Steering};
use keel_packet::{Mac, ethernet};
use keel_state::Side;

/// The id of the interface to the other nodes. Those of the two sides come before it.
const PEERS: usize = 2;

pub struct Cards {
    /// By id.
    cards: Vec<Arc<Card>>,
    /// Of the worker's rings, and of the control thread's.
    readers: [Reader; 2],
    /// Towards the other nodes.
    mac: Mac,
}

/// Where a frame from a node is going.
pub enum Frame {
    ToRouter(Side, Vec<u8>),
    ToPeer(Vec<u8>),
}

impl Cards {
    /// The node attaches to them at `socket`.
    pub fn new(socket: &Path, config: &Config) -> Result<Self> {
        let [inside, outside] = config.wire.networks().map(|(_, network)| Steering::ByFlow(network.address));
        let cards = cards::listen(socket, &[inside, outside, Steering::ByPort(config.node.port)])?;
        let readers = [Queues::Workers { share: 0, shares: 1 }, Queues::Control]
            .map(|it| Reader::new(cards.clone(), it));
        let mac = mac_for(config.wire.peers.as_ref().context("the nodes are not on rings")?.address.addr());
        Ok(Self { cards, readers, mac })
    }

    /// A card takes up its rings on a thread of its own, a moment after the node has attached.
    pub fn wait_for_node(&mut self) {
        while self.readers[0].receivers().len() < self.cards.len() {
            std::thread::yield_now();
        }
    }

    pub fn send_from_router(&self, side: Side, frame: &[u8]) {
        self.cards[side as usize].deliver(frame);
    }

    /// Gives the node a peer's frame, if it is for this one.
    pub fn offer_from_peer(&self, frame: &[u8]) {
        if ethernet::parse(frame).is_some_and(|it| [self.mac, ethernet::BROADCAST].contains(&it.destination))
        {
            self.cards[PEERS].deliver(frame);
        }
    }

    /// All that the node has sent since the last call.
    pub fn take(&mut self) -> Vec<Frame> {
        let mut frames = Vec::new();
        for (id, receiver) in self.readers.iter_mut().flat_map(Reader::receivers) {
            let take = |frame: &[u8]| match *id {
                PEERS => frames.push(Frame::ToPeer(frame.to_vec())),
                side => frames.push(Frame::ToRouter([Side::Inside, Side::Outside][side], frame.to_vec())),
            };
            receiver.receive(usize::MAX, take).expect("a node does not break its ring");
        }
        frames
    }
}
