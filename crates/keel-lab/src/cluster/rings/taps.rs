//! Joins each card to a tap on the switch, in a daemon of its own.
//!
//! A side's tap is the port that the node's veth would be with AF_XDP. The peers' card shares the node's port on the
//! cluster network with the node's kernel, through a small bridge, as two functions of one card do. So the switch cannot
//! tell a node on rings from any other, and every fault strikes it in the same way.

use std::fs::File;
use std::io::{Read, Write};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use keel_load::cards::{Card, Queues, Steering};
use keel_node::config::{AnyFunction, Config};
use keel_packet::ethernet;

use super::pump::Pump;
use crate::addresses::{Network, Side};
use crate::cluster::switch::port;
use crate::cluster::{Cluster, wire, xdp_port};
use crate::system::{Daemon, open_tap, wait};

/// How many frames the kernel queues for a tap. It is as long as a node's ring.
const QUEUE: usize = 4096;
/// Above all ordinary threads, since BFD and heartbeats are among what a tap's reader passes on. Below the nodes' own.
const READER_PRIORITY: i32 = 5;
/// A card does not wait for a CPU. If the workers' pumps did, a busy machine would be a slow network to the nodes.
const PUMP_PRIORITY: i32 = READER_PRIORITY - 1;
/// Where a VLAN tag goes in a frame, and how it begins.
const TAG_AT: usize = 12;
const TAGGED: [u8; 2] = [0x81, 0];

fn peers_tap(node: usize) -> String {
    format!("peers{node}")
}

impl Cluster {
    /// The process that plays the nodes' cards.
    pub fn cards_daemon(&self) -> Daemon {
        self.site.daemon("cards")
    }

    /// Makes the taps, and starts the daemon. What nodes on rings send to other nodes takes `delay` longer.
    pub(crate) fn start_cards(&self, delay: Duration) -> Result<()> {
        self.nodes_on_rings().try_for_each(|node| self.add_taps(node))?;
        let program = self.program().with_file_name("keel-lab");
        ensure!(program.is_file(), "{} does not exist; `make build` builds it", program.display());
        let (name, delay) =
            (format!("--name={}", self.site.name()), format!("--delay-us={}", delay.as_micros()));
        let words = [program.into_os_string(), "cards".into(), name.into(), delay.into()];
        self.cards_daemon().start(&self.switch().namespace(), &words)?;
        wait::until("the cards", || {
            self.cards_daemon().check_alive()?;
            let is_listening = |node| super::socket(self.site.directory(), node).exists();
            ensure!(self.nodes_on_rings().all(is_listening), "they are not listening");
            Ok(())
        })
    }

    fn add_taps(&self, node: usize) -> Result<()> {
        let tap = |name: String, mtu: u32, bridge: &str| {
            format!(
                "tuntap add name {name} mode tap\nlink set dev {name} mtu {mtu} txqueuelen {QUEUE} master {bridge} up\n"
            )
        };
        let (port, mtu) = (port(Network::Cluster, Network::Cluster.node(node)), Network::MTU);
        let mut script = format!(
            "link add name card{node} up mtu {mtu} type bridge mcast_snooping 0
             link set dev {port} down
             link set dev {port} name kernel{node}
             link set dev kernel{node} master card{node} up
             link add name {port} mtu {mtu} type veth peer name uplink{node} mtu {mtu}
             link set dev uplink{node} master card{node} up
             link set dev {port} master {cluster} up\n",
            cluster = Network::Cluster.name(),
        );
        script += &tap(peers_tap(node), mtu, &format!("card{node}"));
        script.extend(Side::ALL.map(|side| tap(xdp_port(side, node), wire::MTU, wire::BRIDGE)));
        self.switch().namespace().ip(&script).map(drop)
    }

    /// The daemon itself. It runs in the switch's namespace until it is killed.
    pub fn serve_cards(&self, delay: Duration) -> Result<()> {
        for node in self.nodes_on_rings() {
            let (cards, config) =
                (self.make_cards(node)?, Config::load::<AnyFunction>(&self.config_file(node))?);
            let ([first, second], wire) = (cards.sides, &config.wire);
            let access =
                |name: String, vlan, steering| anyhow::Ok(Access { tap: open_tap(&name)?, vlan, steering });
            let of_side = |side, vlan| access(xdp_port(side, node), vlan, Steering::ByFlow(side.node(node)));
            let (inside, outside) =
                (of_side(Side::Inside, wire.inside.vlan)?, of_side(Side::Outside, wire.outside.vlan)?);
            match outside.vlan {
                Some(_) => join(first, vec![inside, outside], Duration::ZERO)?,
                None => join(first, vec![inside], Duration::ZERO).and(join(
                    second,
                    vec![outside],
                    Duration::ZERO,
                ))?,
            }
            let vlan = wire.peers.as_ref().and_then(|peers| peers.vlan);
            join(
                cards.peers,
                vec![access(peers_tap(node), vlan, Steering::ByPort(config.node.port))?],
                delay,
            )?;
        }
        loop {
            wait::sleep(wait::PATIENCE)?;
        }
    }
}

/// A tap, as a switch's access port to one of a card's VLANs. Not every kernel can do that itself.
struct Access {
    tap: File,
    vlan: Option<u16>,
    steering: Steering,
}

impl Access {
    fn feed(&self, card: &Card) {
        let mut buffer = vec![0; ethernet::HEADER_LEN + Network::MTU as usize];
        while let Ok(len) = (&self.tap).read(&mut buffer) {
            let (frame, queue) = (&buffer[..len], card.queue_for(self.steering, &buffer[..len]));
            let tagged =
                self.vlan.map(|id| [&frame[..TAG_AT], &TAGGED, &id.to_be_bytes(), &frame[TAG_AT..]].concat());
            card.send(queue, [tagged.as_deref().unwrap_or(frame)]);
        }
    }

    /// Passes on a node's frame if it is of this VLAN. One that the kernel refuses is lost, as on any link.
    fn offer(&self, frame: &[u8]) {
        let tag = frame.get(TAG_AT..).and_then(|rest| rest.strip_prefix(&TAGGED)?.split_first_chunk());
        if tag.map(|(&tag, _)| u16::from_be_bytes(tag) & 0xfff) == self.vlan {
            let untagged = tag.map(|(_, rest)| [&frame[..TAG_AT], rest].concat());
            let _ = (&self.tap).write(untagged.as_deref().unwrap_or(frame));
        }
    }
}

fn join(card: Arc<Card>, ports: Vec<Access>, delay: Duration) -> Result<()> {
    let ports = &*ports.leak();
    for queues in [Queues::Control, Queues::Workers { share: 0, shares: 1 }] {
        Pump {
            cards: vec![card.clone()],
            queues,
            priority: Some(PUMP_PRIORITY),
            delay,
            cpu: None,
            stop: Arc::default(),
        }
        .start(move |_, frame| ports.iter().for_each(|port| port.offer(frame)))?;
    }
    for port in ports {
        let card = card.clone();
        thread::Builder::new().name("tap".into()).spawn(move || {
            let _ = keel_io::hurry_with(READER_PRIORITY);
            port.feed(&card);
        })?;
    }
    Ok(())
}
