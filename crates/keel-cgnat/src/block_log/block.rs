//! What the log is searched by.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::str::FromStr;

use keel_functions::{Plan, Realm, Run};
use keel_state::ShardId;
use serde::{Deserialize, Serialize};

/// A block of ports, as one cluster laid it out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Block {
    /// Whose files have its events.
    pub shard: ShardId,
    /// Its external address.
    pub address: Ipv4Addr,
    /// Its first port and its last.
    pub ports: [u16; 2],
}

/// What an operator asks about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// Who had this external address and port.
    Port(SocketAddrV4),
    /// Who had any port of this external address.
    Address(Ipv4Addr),
    /// Which ports the subscriber with this address had.
    Subscriber(IpAddr),
}

/// The same, as one shard's files are searched for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Search {
    /// The events of one block.
    Block(Block),
    /// Those of all blocks of an external address.
    Address(ShardId, Ipv4Addr),
    /// Those of one subscriber.
    Subscriber(ShardId, IpAddr),
}

impl Subject {
    /// Reads a subscriber's address.
    pub fn subscriber(text: &str) -> Result<Self, String> {
        const ADVICE: &str = "write one address, such as 100.64.0.7, or 100.64.0.7%300 in a realm, or any of an IPv6 subscriber's, with no length";
        let address = |text: &str| text.trim().trim_end_matches("/32").parse::<IpAddr>();
        let read = Realm::read(text, |text| address(text).map(Into::into).map_err(|_| ADVICE.to_owned()))?;
        Ok(Self::Subscriber(read.addr()))
    }

    /// Its search under one plan. `None` if that has no such address or port.
    pub fn search_in(self, plan: &Plan) -> Option<Search> {
        Some(match self {
            Self::Port(external) => {
                let (address, ports) = (*external.ip(), plan.logged_block_around(external.port())?);
                Search::Block(Block { shard: plan.shard_of_external(address)?, address, ports })
            }
            Self::Address(address) => Search::Address(plan.shard_of_external(address)?, address),
            Self::Subscriber(address) => Search::Subscriber(plan.shard_of_inside(address)?, address),
        })
    }
}

/// Reads an external address, with or without a port.
impl FromStr for Subject {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        (text.parse().map(Self::Port).or_else(|_| text.parse().map(Self::Address)))
            .map_err(|_| "write an IPv4 address and a port, such as 198.18.0.7:5000, or the address alone")
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Port(external) => external.fmt(f),
            Self::Address(address) => address.fmt(f),
            Self::Subscriber(address) => Realm::written(*address).fmt(f),
        }
    }
}

impl Search {
    /// Whose files are searched.
    pub fn shard(self) -> ShardId {
        let (Self::Block(Block { shard, .. }) | Self::Address(shard, _) | Self::Subscriber(shard, _)) = self;
        shard
    }

    /// The parts of a run that it is for, each of one subscriber.
    pub(super) fn parts_of(self, run: Run) -> Vec<Run> {
        match self {
            Self::Block(Block { address, ports: [first, last], .. }) if address == run.address() => {
                run.each().filter(|it| it.start.port() <= last && it.extent.last_port >= first).collect()
            }
            Self::Address(_, address) if address == run.address() => run.each().collect(),
            Self::Subscriber(_, IpAddr::V4(subscriber)) => Vec::from_iter(run.part_of(subscriber)),
            _ => Vec::new(),
        }
    }
}

impl From<Block> for Search {
    fn from(block: Block) -> Self {
        Self::Block(block)
    }
}
