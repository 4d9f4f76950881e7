//! The firewall: which flows may open. A flow that has a record was accepted, and is not judged again.

use std::net::SocketAddrV4;

use ipnet::Ipv4Net;
use keel_packet::{Headers, Protocol};
use keel_state::Side;
use serde::{Deserialize, Serialize};

use crate::{DropReason, PortRange};

/// What a rule does with the flows that it matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    /// Lets them open.
    Accept,
    /// Drops their first packet, silently.
    Drop,
}

/// Which way a flow's first packet travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    /// From a subscriber.
    Out,
    /// To a subscriber.
    In,
}

/// One rule. It sees a flow's first packet before translation, and a condition that is left out always holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    /// What to do on a match.
    pub action: Action,
    /// Which way the packet travels.
    pub direction: Option<Direction>,
    /// Its protocol.
    pub protocol: Option<Protocol>,
    /// Its source address.
    pub source: Option<Ipv4Net>,
    /// Its destination address.
    pub destination: Option<Ipv4Net>,
    /// Its source port. A rule with ports never matches ICMP.
    pub source_ports: Option<PortRange>,
    /// Its destination port.
    pub destination_ports: Option<PortRange>,
}

impl Rule {
    fn matches(
        &self,
        direction: Direction,
        protocol: Protocol,
        [source, destination]: [SocketAddrV4; 2],
    ) -> bool {
        let end_matches = |prefix: Option<Ipv4Net>, ports: Option<PortRange>, end: SocketAddrV4| {
            prefix.is_none_or(|prefix| prefix.contains(end.ip()))
                && ports.is_none_or(|ports| protocol != Protocol::Icmp && ports.contains(end.port()))
        };
        self.direction.is_none_or(|wanted| wanted == direction)
            && self.protocol.is_none_or(|wanted| wanted == protocol)
            && end_matches(self.source, self.source_ports, source)
            && end_matches(self.destination, self.destination_ports, destination)
    }
}

/// The rules, in order.
#[derive(Debug)]
pub(crate) struct Firewall {
    pub rules: Vec<Rule>,
}

impl Firewall {
    /// Whether a packet that came from `side` may open a flow. If the NAT's filtering has invited it, it takes a rule
    /// to keep it out.
    pub fn admit(&self, side: Side, headers: &Headers, is_invited: bool) -> Result<(), DropReason> {
        self.judge(side, headers.protocol(), [headers.source, headers.destination], is_invited)
    }

    /// The same, given the source and the destination.
    pub fn judge(
        &self,
        side: Side,
        protocol: Protocol,
        ends: [SocketAddrV4; 2],
        is_invited: bool,
    ) -> Result<(), DropReason> {
        let (direction, default) = match side {
            Side::Inside => (Direction::Out, Action::Accept),
            Side::Outside => (Direction::In, if is_invited { Action::Accept } else { Action::Drop }),
        };
        let rule = self.rules.iter().find(|rule| rule.matches(direction, protocol, ends));
        match rule.map_or(default, |rule| rule.action) {
            Action::Accept => Ok(()),
            Action::Drop => Err(DropReason::Rule),
        }
    }
}
