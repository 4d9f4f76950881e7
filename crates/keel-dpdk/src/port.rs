//! Sets up a device: its queues, and which frames go to each.
#![allow(unsafe_code)]

use std::ffi::CString;
use std::fmt;
use std::net::{IpAddr, SocketAddrV4};

use anyhow::{Context, Result, ensure};
use keel_packet::rss::Fields;
use serde::Deserialize;
use tracing::{info, warn};

use crate::model::QUEUES_OF_82599;
use crate::shim::{self, Abilities, Calls, Rule};
use crate::{Mempool, Receiver, Sender, softwires};

const ARP: u16 = 0x0806;
const TCP: u8 = 6;
const UDP: u8 = 17;
const SLOW_PROTOCOLS: u16 = 0x8809;
/// With a table of this size, its card is an 82599 or an X540.
const HASHES_OVER_FEW: (&str, u16) = ("net_ixgbe", 128);
/// It gives IPv4 in IPv6 no hash unless it is told to.
const MISSES_SOFTWIRES: &str = "net_ice";
/// Their rules pass over a VLAN's tag. They refuse one that names it beside an address, or miss frames that have a priority.
const BLIND_TO_TAGS: [&str; 5] = ["net_bnxt", "net_i40e", "net_iavf", "net_ice", "net_ixgbe"];
/// It takes a rule that names no protocol to be for all but UDP, TCP and SCTP.
const FILES_PROTOCOLS_APART: &str = "net_i40e";
/// If these are asked to verify checksums, their host may leave the checksums out, and the node would forward them so.
const PARAVIRTUAL: [&str; 4] = ["net_virtio", "net_vhost", "net_vmxnet3", "net_netvsc"];

/// A Toeplitz key. A card whose own is shorter takes the start of it.
pub type Key = [u8; 52];

/// What a port is opened with.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// In each direction.
    pub queues: u16,
    /// If the device has RSS, it spreads flows over the first so many.
    pub hashed_queues: u16,
    /// Of each ring, if the device can have so many.
    pub slots: u16,
    /// The longest IP packet.
    pub mtu: u16,
    /// Whether a card that can is to verify TCP and UDP checksums.
    pub checksum_offload: bool,
}

/// How the members of a bond share its work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Bonding {
    /// All carry flows, by agreement with the switch (IEEE 802.1AX).
    #[default]
    Lacp,
    /// One carries all, until its link goes down.
    ActiveBackup,
}

/// Frames that a card can pick out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Match {
    /// All ARP.
    Arp,
    /// All LACP, which has no hash and is never tagged.
    Lacp,
    /// All packets for this address.
    Host(IpAddr),
    /// UDP for this address and port.
    Udp(SocketAddrV4),
}

impl fmt::Display for Match {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Arp => write!(formatter, "ARP"),
            Self::Lacp => write!(formatter, "LACP"),
            Self::Host(address) => write!(formatter, "packets to {address}"),
            Self::Udp(address) => write!(formatter, "UDP to {address}"),
        }
    }
}

/// A device that one of DPDK's drivers has taken, or a bond of such. Once open, it stays so until the process ends.
pub struct Port {
    calls: &'static Calls,
    name: String,
    driver: String,
    abilities: Abilities,
    /// Only a bond has any.
    members: Vec<Port>,
    is_open: bool,
    /// Of its RSS table. It is zero while RSS is off.
    table_entries: u16,
    /// Those that it has been given. A card may refuse one that it has already.
    rules: Vec<Rule>,
}

impl Port {
    pub(crate) fn find(calls: &'static Calls, name: &str) -> Result<Self> {
        let mut abilities = Abilities::default();
        // SAFETY: DPDK has started, and only reads the name.
        unsafe { (calls.describe)(CString::new(name)?.as_ptr(), &mut abilities) }.into_result().with_context(|| {
            format!(
                "none of DPDK's drivers has taken {name}; check its arguments, and install its driver, which \
                 `apt-cache search librte-net` lists"
            )
        })?;
        let driver = abilities.driver.read().unwrap_or_default();
        Ok(Self {
            calls,
            name: name.to_owned(),
            driver,
            abilities,
            members: Vec::new(),
            is_open: false,
            table_entries: 0,
            rules: Vec::new(),
        })
    }

    /// Joins ports that are not open. A lone one stays as it is.
    pub fn bond(mut members: Vec<Self>, bonding: Bonding) -> Result<Self> {
        let [first, _, ..] = &members[..] else { return members.pop().context("a bond needs a member") };
        ensure!(members.iter().all(|member| !member.is_open), "a member of the bond is open already");
        let (calls, own_name) = (first.calls, format!("net_bonding{}", first.abilities.port));
        let name = Vec::from_iter(members.iter().map(Self::name)).join(" + ");
        let ports = Vec::from_iter(members.iter().map(|member| member.abilities.port));
        let (text, speaks_lacp) = (CString::new(own_name.as_str())?, bonding == Bonding::Lacp);
        // SAFETY: the call only reads the name and the ports, which have no queues.
        unsafe { (calls.make_bond)(text.as_ptr(), speaks_lacp, ports.as_ptr(), ports.len()) }
            .into_result()
            .with_context(|| format!("cannot bond {name}"))?;
        Ok(Self { name, members, ..Self::find(calls, &own_name)? })
    }

    /// Its members, or else itself.
    pub fn devices(&self) -> &[Self] {
        if self.members.is_empty() { std::slice::from_ref(self) } else { &self.members }
    }

    /// Its device's, or its members'.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The most queues that it can have in each direction.
    pub fn most_queues(&self) -> usize {
        self.abilities.queues.into()
    }

    /// The longest IP packet that it can carry.
    pub fn largest_mtu(&self) -> usize {
        // That driver says 1500, and carries whatever fits a buffer.
        if self.driver == "net_memif" { u16::MAX } else { self.abilities.largest_mtu }.into()
    }

    /// Makes so many buffers on its NUMA node. Other ports can share them.
    pub fn make_mempool(&self, buffers: usize, mtu: usize) -> Result<&'static Mempool> {
        Mempool::new(self.calls, buffers, mtu, self.abilities.numa_node)
    }

    /// Starts it, and returns its queues by their number. It takes frames for any address, and obeys no pause frames if it can help it.
    pub fn open(&mut self, setup: Setup, mempool: &'static Mempool) -> Result<Vec<(Receiver, Sender)>> {
        ensure!(self.largest_mtu() >= setup.mtu.into(), "{} cannot have an MTU of {}", self.name, setup.mtu);
        ensure!(!std::mem::replace(&mut self.is_open, true), "{} is open already", self.name);
        let (Self { calls, name, driver, abilities, .. }, devices) = (&*self, self.devices());
        let is_paravirtual =
            devices.iter().any(|it| PARAVIRTUAL.iter().any(|prefix| it.driver.starts_with(prefix)));
        let mut asked = shim::Setup {
            mempool: mempool.raw,
            queues: setup.queues,
            table_entries: 0,
            hashes: abilities.hashes,
            slots: setup.slots.min(abilities.most_slots),
            mtu: setup.mtu.min(abilities.largest_mtu),
            verifies_checksums: setup.checksum_offload && abilities.verifies_checksums && !is_paravirtual,
        };
        // SAFETY: this is the device's only port, and it has no queues yet.
        unsafe { (calls.open_port)(abilities.port, &mut asked) }
            .into_result()
            .with_context(|| format!("{driver} cannot open {name}"))?;
        // A pause frame stops BFD and heartbeats with all the rest, and hides how long frames have waited.
        for Self { name, abilities, .. } in devices {
            // SAFETY: the port exists.
            if let Some(failure) = unsafe { (calls.stop_pauses)(abilities.port) }.read() {
                warn!(
                    "{name} still obeys pause frames ({failure}); turn them off on its physical function, or on the switch"
                );
            }
        }
        info!(
            "{name} ({driver}) has {} queues of {} slots, {} RSS, and {} checksum offload",
            asked.queues,
            asked.slots,
            if asked.table_entries > 0 { "with" } else { "without" },
            if asked.verifies_checksums { "with" } else { "without" },
        );
        let queue = |number| {
            let queue =
                crate::queues::Queue { calls, mempool, port: abilities.port, number, devices: devices.len() };
            (
                Receiver::new(queue, asked.slots.into(), asked.verifies_checksums),
                Sender::new(queue, setup.slots.into()),
            )
        };
        let queues = (0..setup.queues).map(queue).collect();
        self.table_entries = asked.table_entries;
        self.set_table(&Vec::from_iter(0..setup.hashed_queues.min(self.most_hashed_queues())))?;
        Ok(queues)
    }

    /// How many entries its RSS table has, once it is open. It is zero without RSS.
    pub fn table_size(&self) -> usize {
        self.table_entries.into()
    }

    /// Whether its driver offers other [`Fields`] than all.
    pub fn hashes_one_address(&self) -> bool {
        self.abilities.hashes_one_address
    }

    /// Changes what RSS does, once it is open. [Set the table](Self::set_table) afterwards: mlx5 takes up a key only then.
    pub fn set_hash(&self, key: &Key, fields: Fields) -> Result<()> {
        // SAFETY: the call only reads the key.
        unsafe { (self.calls.set_hash)(self.abilities.port, key, fields) }
            .into_result()
            .with_context(|| format!("{} cannot change the hash of {}", self.driver, self.name))
    }

    /// RSS reaches only the first so many.
    fn most_hashed_queues(&self) -> u16 {
        let has_few = self.devices().iter().any(|it| (&*it.driver, self.table_entries) == HASHES_OVER_FEW);
        if has_few { QUEUES_OF_82599 } else { u16::MAX }
    }

    /// Fills its RSS table, if it has one, with these queues over and over. One that RSS cannot reach stands for another.
    pub fn set_table(&self, queues: &[u16]) -> Result<()> {
        let most = self.most_hashed_queues();
        let table = Vec::from_iter(queues.iter().cycle().take(self.table_size()).map(|queue| queue % most));
        if table.is_empty() {
            return Ok(());
        }
        // SAFETY: the call only reads the table, which has so many entries.
        unsafe { (self.calls.set_table)(self.abilities.port, table.as_ptr(), self.table_entries) }
            .into_result()
            .with_context(|| format!("{} cannot spread flows over the queues of {}", self.driver, self.name))
    }

    /// Has RSS spread DS-Lite's tunnels by their two ends, if it would not anyway. It must be open.
    pub fn hash_softwires(&self) -> Result<()> {
        for device in self.devices().iter().filter(|it| it.driver == MISSES_SOFTWIRES) {
            for [frame, mask] in softwires::samples() {
                // SAFETY: the call only reads the two strings.
                unsafe { (self.calls.hash_like)(device.abilities.port, frame.as_ptr(), mask.as_ptr()) }
                    .into_result()
                    .with_context(|| {
                        format!("{} ({}) cannot hash IPv4 in IPv6", device.name, device.driver)
                    })?;
            }
        }
        Ok(())
    }

    /// Has the card put some frames of a VLAN, or untagged ones, on this queue, whatever their hash. It must be open.
    pub fn steer(&mut self, vlan: Option<u16>, frames: Match, queue: u16) -> Result<()> {
        let drivers = || self.devices().iter().map(|device| device.driver.as_str());
        let vlan =
            vlan.filter(|_| !drivers().all(|it| BLIND_TO_TAGS.iter().any(|prefix| it.starts_with(prefix))));
        let needs_protocols = matches!(frames, Match::Host(to) if !to.is_multicast())
            && drivers().any(|it| it == FILES_PROTOCOLS_APART);
        let rule = Rule { vlan: vlan.unwrap_or(0), queue, ..Rule::default() };
        let rule = match frames {
            Match::Arp => Rule { ether_type: ARP, ..rule },
            Match::Lacp => Rule { ether_type: SLOW_PROTOCOLS, vlan: 0, ..rule },
            Match::Host(IpAddr::V4(to)) => Rule { destination: to.to_bits(), ..rule },
            Match::Host(IpAddr::V6(to)) => Rule { ipv6_destination: to.octets(), ..rule },
            Match::Udp(to) => Rule { destination: to.ip().to_bits(), udp_port: to.port(), ..rule },
        };
        let protocols = if needs_protocols { &[0, UDP, TCP][..] } else { &[0] };
        for rule in protocols.iter().map(|&protocol| Rule { protocol, ..rule }) {
            if !self.rules.contains(&rule) {
                // SAFETY: the call only reads the rule.
                unsafe { (self.calls.steer)(self.abilities.port, &rule) }.into_result().with_context(
                    || format!("{} ({}) cannot steer {frames} to a queue", self.name, self.driver),
                )?;
                self.rules.push(rule);
            }
        }
        Ok(())
    }

    /// Whether its link is.
    pub fn is_up(&self) -> bool {
        // SAFETY: the port exists.
        unsafe { (self.calls.is_up)(self.abilities.port) }
    }
}
