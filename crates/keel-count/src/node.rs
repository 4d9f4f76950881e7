//! A node's own worker with no other thread, and the cables between such nodes.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use keel::config::Config;
use keel::node::{LoneWorker, Wide};
use keel::wire::NextHop;
use keel_cluster::Registration;
use keel_state::testing::first_entry;
use keel_state::{Entry, Member, NodeId, ShardId, Slot};
use strum::Display;
use zerocopy::IntoBytes;

use crate::kernel::kernel;
use crate::rings::{Cards, Frame};
use crate::router::{OnWire, ROUTER_MAC};

/// Longer than a node waits for an answer to ARP.
const ASKED_EVERY: Duration = Duration::from_millis(200);

/// Between the nodes, and to the router.
#[derive(Clone, Copy, PartialEq, Eq, Display, ValueEnum)]
#[strum(serialize_all = "lowercase")]
pub enum Wire {
    /// VXLAN and UDP, through a stand-in for the kernel
    Vxlan,
    /// Rings, with checksum offload
    Memif,
}

pub struct Node {
    pub config: Config,
    pub member: Member,
    pub worker: Worker,
    /// On rings.
    pub cards: Option<Cards>,
}

pub enum Worker {
    Narrow(Box<LoneWorker>),
    Wide(Box<LoneWorker<Wide>>),
}

/// Does the same with either.
macro_rules! either {
    ($which:expr, $worker:ident => $work:expr) => {
        match $which {
            Worker::Narrow($worker) => $work,
            Worker::Wide($worker) => $work,
        }
    };
}

pub(crate) use either;

impl Worker {
    pub fn round(&mut self) {
        match self {
            Self::Narrow(worker) => keel::node::round(worker),
            Self::Wide(worker) => keel::node::wide_round(worker),
        }
    }

    /// Each record of a shard, with its slot.
    pub fn records(&self, shard: ShardId) -> Vec<(Slot, &[u8])> {
        either!(self, it => {
            let records = it.engine().store(shard).into_iter().flat_map(|store| store.records_from(Slot(0)));
            records.map(|(slot, record)| (slot, record.as_bytes())).collect()
        })
    }
}

impl Node {
    /// `adapt` may change the text of its settings.
    pub fn start(
        number: u16,
        wire: Wire,
        heartbeat_ms: u64,
        adapt: impl Fn(String) -> String,
    ) -> Result<Self> {
        let of_wire =
            if wire == Wire::Memif { include_str!("memif.toml") } else { include_str!("vxlan.toml") };
        let directory = tempfile::tempdir()?;
        let socket = directory.path().join("memif");
        let text = [include_str!("node.toml"), of_wire].concat().replace("{n}", &number.to_string());
        let text = [10, 110, 140]
            .iter()
            .fold(text, |text, base| text.replace(&format!("{{{base}+n}}"), &(base + number).to_string()));
        let text = adapt(text.replace("{socket}", &socket.to_string_lossy()));
        let [own, router] = match text.contains("[ipv6]") {
            true => [" ipv6_address = 'fe80::a',", ", ipv6_address = 'fe80::1'"],
            false => [""; 2],
        };
        let text = text.replace("{own}", own).replace("{router}", router);
        let mut config = Config::parse(&text, |_| Ok("0".repeat(64).parse()?))?;
        // It may be slower than a real node's could be, to keep probes out of the count.
        config.cluster.heartbeat_ms = heartbeat_ms;
        let member = Member { node: NodeId(number), incarnation: 1 };
        let mut cards = (wire == Wire::Memif).then(|| Cards::new(&socket, &config)).transpose()?;
        let worker = match config.has_wide_records() {
            true => Worker::Wide(LoneWorker::new(&config, member)?.into()),
            false => Worker::Narrow(LoneWorker::new(&config, member)?.into()),
        };
        let next_hops =
            vec![NextHop { mac: Some(ROUTER_MAC), up: true, discriminator: 1, lacks_bgp: false }; 4];
        either!(&worker, it => it.set_next_hops(next_hops));
        cards.iter_mut().for_each(Cards::wait_for_node);
        Ok(Self { config, member, worker, cards })
    }

    /// Checks that it has dropped nothing, and sent nothing twice.
    pub fn check(&mut self) -> Result<()> {
        for (name, count) in either!(&mut self.worker, it => Vec::from_iter(it.counters())) {
            let is_trouble =
                name.starts_with("drop_") || ["batches_resent", "packets_unaccounted"].contains(&&*name);
            ensure!(!is_trouble || count == 0, "{} has counted {count} of `{name}`", self.config.node.name);
        }
        Ok(())
    }

    fn meet(&mut self, other: &Self) {
        let Self { config, member, .. } = other;
        let registration = Registration::new(*member, &config.node.name, config.address(), 1);
        let link_address = config.wire.peers.as_ref().map(|peers| peers.address.addr());
        let registration = Registration { keys: config.key.fingerprints(), link_address, ..registration };
        either!(&mut self.worker, it => it.meet(registration));
    }
}

/// The first entry of a shard that has these holders.
pub fn entry(owner: &Node, backup: &Node) -> Entry {
    Entry { owner: owner.member, backups: vec![backup.member], ..first_entry(&[0, 1]) }
}

/// Has the nodes at each pair of places meet.
pub fn introduce(nodes: &mut [Node], pairs: impl IntoIterator<Item = [usize; 2]>) {
    for pair in pairs {
        let [one, other] = nodes.get_disjoint_mut(pair).expect("they differ");
        one.meet(other);
        other.meet(one);
    }
    // The questions, the answers, and the reading of those. A node takes only so much ARP at a time, so a large cluster has to ask again.
    for asking in 0..nodes.len().div_ceil(8) {
        kernel().now += ASKED_EVERY * asking.min(1) as u32;
        for at in (0..3).flat_map(|_| 0..nodes.len()).collect::<Vec<_>>() {
            either!(&mut nodes[at].worker, it => it.resolve_peers());
            carry_from(nodes, at, &mut Vec::new());
        }
    }
}

/// Carries what one of the nodes has put on its rings. What is for the router is `delivered`.
pub fn carry_from(nodes: &mut [Node], at: usize, delivered: &mut Vec<OnWire>) {
    for frame in nodes[at].cards.as_mut().map(Cards::take).unwrap_or_default() {
        match frame {
            Frame::ToRouter(side, frame) => delivered.push((side, frame)),
            Frame::ToPeer(frame) => {
                nodes.iter().flat_map(|node| &node.cards).for_each(|it| it.offer_from_peer(&frame))
            }
        }
    }
}
