//! The lab's end of the memif and DPDK wires. Each node has three [cards](keel_load::cards): one for each side, and one for its peers.
//!
//! What is behind the cards depends on what the lab is for.
//!
//! | Module | Used by | Joins the cards | Gives |
//! |---|---|---|---|
//! | `taps` | `keel-lab up` | to the kernel's bridges | real routers and hosts, nodes on sockets, and any fault that nftables can make |
//! | `fabric` | `keel-lab bench` | to each other, and the sides' to the generator | one copy between nodes, at full speed |

mod fabric;
mod pump;
mod taps;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use keel_load::cards::{self, Card, Steering};
use keel_node::config::{AnyFunction, Config};
use toml::{Table, Value, toml};

pub use self::fabric::Fabric;
use super::{Cluster, Wire, node_name, wire};
use crate::addresses::{Network, Side, peers_address};

/// The memif id of the card towards other nodes. The sides' are 0 and 1.
const PEERS: usize = 2;

/// The distance between the nodes, as a command line gives it.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Delay {
    /// With --wire memif or dpdk: every frame from one node to another takes this much longer, so a round trip takes twice as much
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=1_000_000))]
    delay_us: u64,
}

impl From<Delay> for Duration {
    fn from(delay: Delay) -> Self {
        Self::from_micros(delay.delay_us)
    }
}

/// How the cards towards the routers choose a worker's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum CardKind {
    /// By a hash of the flow, whatever the node says
    Hash,
    /// By Toeplitz, with the key and the table that the node gives them
    Lanes,
}

/// One node's cards.
#[derive(Clone)]
struct Cards {
    sides: [Arc<Card>; 2],
    peers: Arc<Card>,
}

/// Turns a node's configuration from VXLAN and sockets to rings.
pub(super) fn configure(config: &mut Table, wire: Wire, directory: &Path, node: usize) -> Result<()> {
    let socket = socket(directory, node).display().to_string();
    let card = |id: usize| match wire {
        Wire::Dpdk => Value::from(format!(
            "net_memif{id},role=client,id={id},socket={socket},socket-abstract=no,zero-copy=yes"
        )),
        _ => Value::from(id as i64),
    };
    let driver = match wire {
        Wire::Dpdk => toml!(steering = "server" huge_pages = false),
        _ => toml!(socket = (socket.as_str()) steered = true),
    };
    let mut peers =
        toml!(address = (format!("{}/{}", peers_address(node), Network::Cluster.prefix().prefix_len())));
    peers.insert(wire.name().into(), card(PEERS));
    let section = wire::leave_tunnels(config, |side| (wire.name(), card(side as usize)))?;
    section.extend([(wire.name().into(), driver.into()), ("peers".into(), peers.into())]);
    Ok(())
}

/// Has a node on rings tell its cards how to choose among its workers, if it has several.
pub(super) fn tell_cards(config: &mut Table, wire: Wire, node: usize) {
    let workers = config["node"].get("workers").and_then(Value::as_integer).unwrap_or(1);
    if let Some(section) =
        config["wire"].as_table_mut().filter(|it| workers > 1 && it.contains_key(wire.name()))
    {
        section.entry("rss_file").or_insert(format!("{}.rss", node_name(node)).into());
    }
}

/// An outside that has a VLAN is on the inside's card.
pub(super) fn share_a_card_if_tagged(config: &mut Table, wire: Wire) {
    let section = &mut config["wire"];
    if section["outside"].get("vlan").is_some()
        && let Some(card) = section["inside"].get(wire.name())
    {
        section["outside"][wire.name()] = card.clone();
    }
}

fn socket(directory: &Path, node: usize) -> PathBuf {
    directory.join(format!("{}.memif", node_name(node)))
}

impl Cluster {
    /// Makes a node's cards, which it can connect to for as long as they are kept.
    fn make_cards(&self, node: usize) -> Result<Cards> {
        let [inside, outside] = Side::ALL.map(|side| Steering::ByFlow(side.node(node)));
        let config = Config::load::<AnyFunction>(&self.config_file(node))?;
        let peers = Steering::ByPort(config.node.port);
        let cards = cards::listen(&socket(self.site.directory(), node), &[inside, outside, peers])?;
        let sides = Side::ALL.map(|side| cards[side as usize].clone());
        config.wire.rss_file.iter().try_for_each(|file| cards::follow_rss(file.clone(), &sides))?;
        Ok(Cards { sides, peers: cards[PEERS].clone() })
    }
}
