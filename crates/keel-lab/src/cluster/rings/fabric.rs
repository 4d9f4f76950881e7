//! The bench's switch between nodes on rings. It copies each frame from the sender's memory to the receiver's, and loses
//! those that the kernel's switch would.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use anyhow::Result;
use keel_load::cards::{Card, Queues};
use keel_packet::{Mac, ethernet};

use super::Cards;
use super::pump::Pump;
use crate::addresses::peers_address;
use crate::cluster::Cluster;
use crate::cluster::switch::Links;

/// A thread copies several gigabytes a second, which is more than this many workers send.
const WORKERS_FOR_EACH_THREAD: usize = 2;

/// All the nodes' cards, and the threads between them. Dropping it ends those.
pub struct Fabric {
    cards: Vec<Cards>,
    links: Arc<RwLock<Links>>,
    stop: Arc<AtomicBool>,
}

impl Fabric {
    /// How many threads carry the frames of so many workers in all.
    pub fn threads(workers: usize) -> usize {
        workers.div_ceil(WORKERS_FOR_EACH_THREAD)
    }

    /// Starts to switch, with so many `threads` beside the one for heartbeats. `cpus` has one for each, or is empty.
    /// Every frame takes `delay` longer.
    pub fn start(cluster: &Cluster, threads: usize, cpus: &[usize], delay: Duration) -> Result<Self> {
        let cards = (0..cluster.nodes()).map(|node| cluster.make_cards(node)).collect::<Result<_>>()?;
        let fabric = Self { cards, links: Arc::default(), stop: Arc::default() };
        let peers: Vec<_> = fabric.cards.iter().map(|cards| cards.peers.clone()).collect();
        let macs: Vec<_> = (0..peers.len()).map(|node| keel::wire::mac_for(peers_address(node))).collect();
        let of_workers = |share| (Queues::Workers { share, shares: threads }, cpus.get(share).copied());
        for (queues, cpu) in (0..threads).map(of_workers).chain([(Queues::Control, None)]) {
            let ports = Ports { cards: peers.clone(), macs: macs.clone(), links: fabric.links.clone() };
            let pump =
                Pump { cards: peers.clone(), queues, priority: None, delay, cpu, stop: fabric.stop.clone() };
            pump.start(move |from, frame| ports.forward(from, frame))?;
        }
        Ok(fabric)
    }

    /// The cards towards the routers, by node and side.
    pub fn sides(&self) -> Vec<[Arc<Card>; 2]> {
        self.cards.iter().map(|cards| cards.sides.clone()).collect()
    }

    /// What a node's cards have counted, by name. The node itself cannot know of it.
    pub fn counters(&self, node: usize) -> [(String, u64); 2] {
        let Cards { sides, peers } = &self.cards[node];
        [
            ("drop_ring_full_from_routers".into(), sides.iter().map(|card| card.missed()).sum()),
            ("drop_ring_full_from_peers".into(), peers.missed()),
        ]
    }

    /// Takes over the faults of the cluster's switch, as they are now.
    pub fn copy_faults(&self, cluster: &Cluster) -> Result<()> {
        let links = cluster.switch().links()?;
        *self.links.write().expect("nothing panics under this lock") = links;
        Ok(())
    }
}

impl Drop for Fabric {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
    }
}

struct Ports {
    /// These two are by node.
    cards: Vec<Arc<Card>>,
    macs: Vec<Mac>,
    links: Arc<RwLock<Links>>,
}

impl Ports {
    fn forward(&self, from: usize, frame: &[u8]) {
        let Some(ethernet::Frame { destination, .. }) = ethernet::parse(frame) else { return };
        let links = self.links.read().expect("nothing panics under this lock");
        for (to, (card, &mac)) in self.cards.iter().zip(&self.macs).enumerate() {
            if to != from
                && [mac, ethernet::BROADCAST].contains(&destination)
                && links.carries(from, to, frame)
            {
                card.deliver(frame);
            }
        }
    }
}
