//! The firewall: which flows may open. A flow that has a record was accepted, and is not judged again.

mod index;
mod ladder;
mod sieve;

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use keel_packet::{Endpoint, Protocol};
use keel_state::Side;
use serde::{Deserialize, Serialize};

use self::index::Index;
use self::sieve::Sieve;
use crate::{DropReason, PortSet, Realm, written};

/// Anyone can send packets that have no flow, and each is put to the rules. This bounds what one can cost.
pub(crate) const MOST_RULES: usize = 65_536;

/// What a rule does with the flows that it matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    /// Lets them open.
    #[serde(alias = "ACCEPT", alias = "Accept")]
    Accept,
    /// Drops their first packet, silently.
    #[serde(alias = "DROP", alias = "Drop")]
    Drop,
    /// The same, but a subscriber who has sent it is told.
    #[serde(alias = "REJECT", alias = "Reject")]
    Reject,
}

/// Which way a flow's first packet travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    /// From a subscriber.
    #[serde(alias = "OUT", alias = "Out")]
    Out,
    /// To a subscriber.
    #[serde(alias = "IN", alias = "In")]
    In,
}

/// One rule. It sees a flow's first packet, and a condition that is left out always holds. So one that names no address is for both families.
///
/// A packet from inside is seen before translation. One from outside has two destinations, the external address and port
/// and the subscriber's own, and a rule matches if it fits either. The remote end of a NAT64 flow is seen as its IPv4 address.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    /// What to do on a match.
    pub action: Action,
    /// Which way the packet travels.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub direction: Option<Direction>,
    /// Its protocol.
    #[serde(default, deserialize_with = "written::protocol", skip_serializing_if = "Option::is_none")]
    pub protocol: Option<Protocol>,
    /// Its source address.
    #[serde(default, deserialize_with = "written::optional_prefix", skip_serializing_if = "Option::is_none")]
    pub source: Option<IpNet>,
    /// Its destination address.
    #[serde(default, deserialize_with = "written::optional_prefix", skip_serializing_if = "Option::is_none")]
    pub destination: Option<IpNet>,
    /// Its source port. A rule with ports matches only TCP and UDP.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source_ports: Option<PortSet>,
    /// Its destination port.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub destination_ports: Option<PortSet>,
}

impl Rule {
    fn matches<E: Endpoint>(
        &self,
        direction: Direction,
        protocol: Protocol,
        [source, destination]: [E; 2],
    ) -> bool {
        let end_matches = |prefix: Option<IpNet>, ports: &Option<PortSet>, end: E| {
            prefix.is_none_or(|prefix| prefix.contains(&end.address()))
                && ports.as_ref().is_none_or(|ports| protocol.has_ports() && ports.contains(end.port()))
        };
        self.direction.is_none_or(|wanted| wanted == direction)
            && self.protocol.is_none_or(|wanted| wanted == protocol)
            && end_matches(self.source, &self.source_ports, source)
            && end_matches(self.destination, &self.destination_ports, destination)
    }
}

/// A flow's first packet, as the rules see it.
#[derive(Clone, Copy)]
pub(crate) struct Opening<E> {
    pub side: Side,
    pub protocol: Protocol,
    /// Its source and destination, as it came.
    pub ends: [E; 2],
    /// If it came from outside and the NAT's filtering lets it in, the subscriber's end that it goes to.
    pub inviter: Option<E>,
    /// Whether it is accepted if no rule matches.
    pub is_wanted: bool,
}

impl<E: Endpoint> Opening<E> {
    /// Rules see a subscriber of a numbered realm by its IPv4 address, and a DS-Lite home by its tunnel's.
    #[inline(always)]
    pub fn without_stand_in(self) -> Self {
        let seen = |end| {
            if matches!(Realm::of(end), Some(Realm::Numbered(_))) { Realm::unqualified(end) } else { end }
        };
        Self { ends: [seen(self.ends[0]), self.ends[1]], inviter: self.inviter.map(seen), ..self }
    }

    /// The subscriber's own end, if it is known.
    #[inline(always)]
    pub fn inside(&self) -> E {
        self.inviter.unwrap_or(self.ends[usize::from(self.side == Side::Outside)])
    }
}

/// Rules, in order.
#[derive(Debug)]
struct Rules {
    rules: Vec<Rule>,
    search: Search,
}

#[derive(Debug)]
enum Search {
    Few(Sieve),
    Many(Box<Index>),
}

impl Rules {
    fn new(rules: Vec<Rule>) -> Self {
        let is_few = rules.len() <= sieve::MOST_RULES;
        Self {
            search: if is_few {
                Search::Few(Sieve::new(&rules))
            } else {
                Search::Many(Index::new(&rules).into())
            },
            rules,
        }
    }

    #[inline(always)]
    fn first_match<E: Endpoint>(&self, side: Side, protocol: Protocol, ends: [E; 2]) -> Option<usize> {
        if self.rules.is_empty() { None } else { self.search(side, protocol, ends) }
    }

    #[inline(never)]
    fn search<E: Endpoint>(&self, side: Side, protocol: Protocol, ends: [E; 2]) -> Option<usize> {
        let direction = if side == Side::Inside { Direction::Out } else { Direction::In };
        match &self.search {
            Search::Many(index) => index.first_match(direction, protocol, ends.map(E::into)),
            Search::Few(sieve) => sieve
                .candidates(ends.map(E::into))
                .find(|&at| self.rules[at].matches(direction, protocol, ends)),
        }
    }

    #[inline]
    fn verdict(&self, first_match: Option<usize>, default: Action) -> Result<(), DropReason> {
        match first_match.map_or(default, |at| self.rules[at].action) {
            Action::Accept => Ok(()),
            Action::Drop => Err(DropReason::Rule),
            Action::Reject => Err(DropReason::Rejected),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Firewall {
    for_flows: Rules,
    /// Those that name a host or a network, and no protocol or port, hold for `firewall.pass_protocols` too. So do those for a tunnel.
    for_untracked: Rules,
    /// The first rule's number among all of a plan's.
    first_number: usize,
}

impl Firewall {
    pub fn new(rules: Vec<Rule>, passes_untracked: bool) -> Self {
        let is_for_untracked = |rule: &&Rule| {
            let names_address = rule.source.iter().chain(&rule.destination).any(|it| it.prefix_len() > 0);
            let names_ports = rule.source_ports.is_some() || rule.destination_ports.is_some();
            passes_untracked && rule.protocol.map_or(names_address && !names_ports, Protocol::is_tunnel)
        };
        let for_untracked = Rules::new(rules.iter().filter(is_for_untracked).cloned().collect());
        Self { for_flows: Rules::new(rules), for_untracked, first_number: 0 }
    }

    pub fn numbered_from(self, first_number: usize) -> Self {
        Self { first_number, ..self }
    }

    /// Whether a packet may open a flow. `on_hit` is given the number of the rule that decides, if one does.
    #[inline(always)]
    pub fn judge(&self, opening: Opening<impl Endpoint>, on_hit: impl Fn(usize)) -> Result<(), DropReason> {
        let first_match = self.first_match(opening).inspect(|at| on_hit(self.first_number + at));
        self.for_flows.verdict(first_match, if opening.is_wanted { Action::Accept } else { Action::Drop })
    }

    /// The same, but only if a rule matches.
    #[inline(never)]
    pub fn decide(
        &self,
        opening: Opening<impl Endpoint>,
        on_hit: impl Fn(usize),
    ) -> Option<Result<(), DropReason>> {
        let at = self.first_match(opening)?;
        on_hit(self.first_number + at);
        Some(self.for_flows.verdict(Some(at), Action::Drop))
    }

    /// The place of the rule that decides.
    #[inline(always)]
    pub fn first_match(
        &self,
        Opening { side, protocol, ends, inviter, .. }: Opening<impl Endpoint>,
    ) -> Option<usize> {
        let as_it_came = self.for_flows.first_match(side, protocol, ends);
        let translated =
            inviter.and_then(|inside| self.for_flows.first_match(side, protocol, [ends[0], inside]));
        as_it_came.into_iter().chain(translated).min()
    }

    /// Whether a packet of one of `firewall.pass_protocols` may go from the first address to the second, if a rule says.
    pub fn decide_untracked(
        &self,
        side: Side,
        protocol: u8,
        addresses: [IpAddr; 2],
    ) -> Option<Result<(), DropReason>> {
        // None of these rules names ICMP or a port.
        let protocol = Protocol::from_number(protocol).unwrap_or(Protocol::Icmp);
        let ends = addresses.map(|address| SocketAddr::new(address, 0));
        let rule = self.for_untracked.first_match(side, protocol, ends)?;
        Some(self.for_untracked.verdict(Some(rule), Action::Accept))
    }
}
