//! What the manual says that a file's settings mean, whatever flows there are.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};
use std::ops::RangeInclusive;

use ipnet::IpNet;
use keel_functions::{
    Action, AddressRange, ClassSettings, Direction, Filtering, Forward, Gateway, Mapping, PortSet, Protocol,
    Realm, Rule, Settings, Timeouts,
};
use keel_state::Side;

use crate::packet::{has_ports, is_tunnel};

/// What tells a flow from all others. The far end of a NAT64 flow is its IPv4 address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ends {
    pub protocol: Protocol,
    pub realm: Option<Realm>,
    pub inside: SocketAddr,
    pub remote: SocketAddr,
}

impl Ends {
    /// The subscriber's address, as classes and rules see it (ds-lite.md).
    fn address(&self) -> IpAddr {
        match self.realm {
            Some(Realm::Softwire(home)) => home.into(),
            _ => self.inside.ip(),
        }
    }

    fn realm_id(&self) -> Option<u32> {
        match self.realm {
            Some(Realm::Numbered(id)) => Some(id),
            _ => None,
        }
    }

    pub fn endpoint(&self) -> (Protocol, Option<Realm>, SocketAddr) {
        (self.protocol, self.realm, self.inside)
    }

    pub fn is_nat64(&self) -> bool {
        self.inside.is_ipv6() && self.remote.is_ipv4()
    }

    pub fn is_of(&self, forward: &Forward) -> bool {
        self.endpoint() == (forward.protocol, None, forward.inside.into())
    }
}

/// A class, with whatever it leaves out filled in (classes.md).
pub struct Class {
    pub translates: bool,
    is_deterministic: bool,
    pub pool: Vec<AddressRange>,
    /// The filtering of its new ports, if flows share those.
    pub sharing: Option<Filtering>,
    pub gateways: Vec<Gateway>,
    pub block_limit: Option<usize>,
    pub flow_limit: usize,
    pub closed_limit: usize,
    pub new_flows_per_s: usize,
    pub logs_flows: bool,
    pub timeouts: Timeouts,
    rules: Vec<Rule>,
}

impl Class {
    fn new(own: &ClassSettings, Settings { subscribers, nat, timeouts, firewall, .. }: &Settings) -> Self {
        let mut timeouts = toml::Table::try_from(timeouts).unwrap();
        timeouts.extend(toml::Table::try_from(&own.timeouts).unwrap());
        let named = nat.pools.iter().find(|it| Some(&it.name) == own.pool.as_ref());
        let closed_limit = own.closed_limit.or(own.flow_limit.map(|it| 4 * it)).or(subscribers.closed_limit);
        Self {
            translates: own.translate.unwrap_or(true),
            is_deterministic: !own.deterministic.is_empty(),
            pool: named.map_or(&nat.pool, |it| &it.addresses).clone(),
            sharing: (own.mapping.unwrap_or(nat.mapping) == Mapping::EndpointIndependent)
                .then_some(own.filtering.unwrap_or(nat.filtering)),
            gateways: own.gateways.as_ref().unwrap_or(&nat.gateways).clone(),
            block_limit: own.block_limit.or(nat.block_limit),
            flow_limit: own.flow_limit.unwrap_or(subscribers.flow_limit) as usize,
            closed_limit: closed_limit.unwrap_or(4 * subscribers.flow_limit) as usize,
            new_flows_per_s: own.new_flows_per_s.unwrap_or(subscribers.new_flows_per_s) as usize,
            logs_flows: own.log_flows.unwrap_or(subscribers.log_flows),
            timeouts: timeouts.try_into().unwrap(),
            rules: [&own.rules[..], &firewall.rules].concat(),
        }
    }
}

pub struct Terms {
    pub settings: Settings,
    /// The last is the default.
    classes: Vec<Class>,
    /// `nat.forwards`, with each port of a range by itself.
    pub forwards: Vec<Forward>,
}

fn is_within(prefixes: &[impl Into<IpNet> + Copy], address: IpAddr) -> bool {
    prefixes.iter().any(|&it| it.into().contains(&address))
}

pub fn is_among(ranges: &[AddressRange], address: IpAddr) -> bool {
    matches!(address, IpAddr::V4(address) if ranges.iter().any(|it| it.contains(address)))
}

/// No draft has a range of ports.
pub fn has_port(ports: &PortSet, port: u16) -> bool {
    ports.to_string().split(',').any(|it| it.trim().parse::<u16>().unwrap() == port)
}

impl Terms {
    pub fn new(settings: Settings) -> Self {
        let default = toml::from_str("name = ''\nprefixes = []").unwrap();
        let classes =
            settings.subscribers.classes.iter().chain([&default]).map(|it| Class::new(it, &settings));
        let each_port = |it: &Forward| {
            let (it, ports) = (*it, it.ports.map_or(1, u16::from));
            let later = |end: SocketAddrV4, by| SocketAddrV4::new(*end.ip(), end.port() + by);
            (0..ports).map(move |by| Forward::new(it.protocol, later(it.external, by), later(it.inside, by)))
        };
        let forwards = settings.nat.forwards.iter().flat_map(each_port).collect();
        Self { classes: classes.collect(), forwards, settings }
    }

    /// The forward that has this end on one `side`. In 1:1 NAT each has one (one-to-one.md). No draft has a range of addresses there.
    pub fn forward_at(&self, side: Side, protocol: Protocol, end: SocketAddr) -> Option<Forward> {
        let of_whole = self.settings.nat.one_to_one.iter().map(|it| {
            let [external, inside] =
                [it.external, it.inside].map(|it| SocketAddrV4::new(it.first(), end.port()));
            Forward::new(protocol, external, inside)
        });
        let its_end = |it: &Forward| if side == Side::Inside { it.inside } else { it.external };
        self.forwards
            .iter()
            .copied()
            .chain(of_whole)
            .find(|it| (it.protocol, its_end(it).into()) == (protocol, end))
    }

    /// The address that a subscriber has by 1:1 NAT.
    pub fn whole_address(&self, ends: &Ends) -> Option<IpAddr> {
        let own = self.settings.nat.one_to_one.iter().find(|it| is_among(&[it.inside], ends.inside.ip()));
        own.filter(|_| ends.realm.is_none()).map(|it| it.external.first().into())
    }

    pub fn is_given_whole(&self, address: IpAddr) -> bool {
        self.settings.nat.one_to_one.iter().any(|it| is_among(&[it.external], address))
    }

    /// Each subscriber that a deterministic layout has a place for, with its address and its ports (deterministic.md).
    pub fn places(&self) -> Vec<(IpAddr, IpAddr, RangeInclusive<u16>)> {
        let mut places = Vec::new();
        for layout in self.settings.subscribers.classes.iter().flat_map(|it| &it.deterministic) {
            let [inside, external] =
                [layout.inside, layout.external].map(|it| Vec::from_iter(it.first()..=it.last()));
            let (ratio, ports) = (inside.len().div_ceil(external.len()), layout.ports.unwrap() as u16);
            for (at, subscriber) in inside.into_iter().enumerate() {
                let first = layout.first_port.unwrap() + (at % ratio) as u16 * ports;
                places.push((subscriber.into(), external[at / ratio].into(), first..=first + ports - 1));
            }
        }
        places
    }

    /// The address and the ports of a subscriber whose class has such a layout.
    pub fn place_of(&self, ends: &Ends) -> Option<(IpAddr, RangeInclusive<u16>)> {
        let own = self
            .places()
            .into_iter()
            .find(|it| it.0 == ends.inside.ip() && self.class(ends).is_deterministic);
        own.map(|(_, address, ports)| (address, ports))
    }

    pub fn class(&self, ends: &Ends) -> &Class {
        let has_it = |it: &ClassSettings| {
            it.realm == ends.realm_id()
                && is_within(&it.prefixes, ends.address())
                && !is_within(&it.except, ends.address())
        };
        &self.classes
            [self.settings.subscribers.classes.iter().position(has_it).unwrap_or(self.classes.len() - 1)]
    }

    /// The filtering of a new flow's port, if flows share that (gateways.md). Until an upgrade `is_finished`, a gateway's ports are
    /// as in the last release.
    pub fn sharing(&self, ends: &Ends, is_finished: bool) -> Option<Filtering> {
        let class = self.class(ends);
        let filtering = class.sharing.unwrap_or(Filtering::AddressAndPortDependent);
        let gateway = match (ends.protocol, ends.remote.port()) {
            (Protocol::Tcp, 0) => Some(Gateway::Ftp),
            (Protocol::Udp, 69) => Some(Gateway::Tftp),
            _ => None,
        };
        match gateway.filter(|it| class.gateways.contains(it)) {
            None => class.sharing.filter(|_| !is_tunnel(ends.protocol)),
            Some(_) if !is_finished && filtering == Filtering::AddressAndPortDependent => {
                Some(Filtering::AddressDependent)
            }
            Some(Gateway::Ftp) if is_finished => None,
            Some(_) => Some(filtering),
        }
    }

    /// Whether any class has the gateway for TFTP.
    pub fn has_tftp(&self) -> bool {
        self.classes.iter().any(|it| it.gateways.contains(&Gateway::Tftp))
    }

    /// Whether an FTP server has any port from which it may call an `external` end. The rules of drafts name only these.
    pub fn lets_server_call(&self, ends: &Ends, external: SocketAddr) -> bool {
        let from = |port| Ends { remote: (ends.remote.ip(), port).into(), ..*ends };
        self.class(ends).gateways.contains(&Gateway::Ftp)
            && [20, 53, 80, 5000, 7000]
                .into_iter()
                .any(|it| self.accepts(Side::Outside, &from(it), Some(external)))
    }

    /// The subscriber as the log names it, if the inside end is one's.
    pub fn subscriber(&self, ends: &Ends) -> Option<String> {
        let (address, subscribers, ipv6) =
            (ends.address(), &self.settings.subscribers, self.settings.ipv6.as_ref());
        match ends.realm {
            Some(Realm::Numbered(id)) => {
                let realm = subscribers.realms.iter().find(|it| it.id == id)?;
                is_within(&realm.prefixes, address).then(|| format!("{address}%{id}"))
            }
            None if address.is_ipv4() => {
                is_within(&subscribers.prefixes, address).then(|| address.to_string())
            }
            Some(_) if !is_within(&ipv6?.ds_lite.as_ref()?.sources, ends.inside.ip()) => None,
            _ => {
                let prefix = ipv6?.prefixes.iter().find(|it| is_within(&[it.prefix], address))?;
                Some(IpNet::new(address, prefix.subscriber_length).unwrap().trunc().to_string())
            }
        }
    }

    /// Whether the far end is a subscriber's own address, and if so whether the Internet knows it by that.
    pub fn is_public_subscriber(&self, remote: SocketAddr) -> Option<bool> {
        let own = Ends { protocol: Protocol::Udp, realm: None, inside: remote, remote };
        self.subscriber(&own).map(|_| remote.is_ipv6() || !self.class(&own).translates)
    }

    pub fn nat64_prefixes(&self) -> Vec<Ipv6Addr> {
        let nat64 = self.settings.ipv6.iter().flat_map(|it| &it.nat64);
        nat64.flat_map(|it| &it.prefixes).map(|it| it.addr()).collect()
    }

    /// The NAT64 prefix that a subscriber has put before a far end, if any, and that end.
    pub fn far_end(&self, to: SocketAddr) -> (Option<Ipv6Addr>, SocketAddr) {
        let IpAddr::V6(address) = to.ip() else { return (None, to) };
        // No IPv6 host of a story has such a large number.
        match address.to_bits() as u32 {
            ..=0xffff => (None, to),
            low => (
                Some(Ipv6Addr::from_bits(address.to_bits() >> 32 << 32)),
                (Ipv4Addr::from(low), to.port()).into(),
            ),
        }
    }

    pub fn aftr(&self) -> Option<Ipv6Addr> {
        Some(self.settings.ipv6.as_ref()?.ds_lite.as_ref()?.address)
    }

    /// The addresses of all pools that are not excluded. No draft has a range of them.
    pub fn offered(&self) -> Vec<IpAddr> {
        let nat = &self.settings.nat;
        let listed = nat.pools.iter().flat_map(|it| &it.addresses).chain(&nat.pool);
        listed.map(|it| it.first().into()).filter(|&it| !is_among(&nat.exclude, it)).collect()
    }

    pub fn is_excluded(&self, address: IpAddr) -> bool {
        is_among(&self.settings.nat.exclude, address)
    }

    /// Whether a new flow needs translation.
    pub fn translates(&self, ends: &Ends) -> bool {
        let is_bypassed = self.settings.nat.bypass.iter().any(|it| {
            is_within(&[it.destination], ends.remote.ip())
                && fits(None, &it.destination_ports, ends, ends.remote)
        });
        ends.realm.is_some()
            || ends.is_nat64()
            || ends.inside.is_ipv4() && self.class(ends).translates && !is_bypassed
    }

    /// Whether `side` may have a new flow with this far end (vrfs.md, classes.md).
    pub fn allows_far_end(&self, side: Side, ends: &Ends) -> bool {
        let is_in_realm =
            self.settings.subscribers.realms.iter().any(|it| is_within(&it.prefixes, ends.remote.ip()));
        self.is_public_subscriber(ends.remote)
            .unwrap_or(!is_in_realm || side == Side::Inside && ends.realm_id().is_none())
    }

    /// Whether `side` may open a flow, as far as its subscriber and the rules go. One from outside may have been `invited` to an
    /// external end (firewall.md, ipv6.md).
    pub fn accepts(&self, side: Side, ends: &Ends, invited: Option<SocketAddr>) -> bool {
        let (class, ipv6) = (self.class(ends), self.settings.ipv6.as_ref());
        if self.subscriber(ends).is_none()
            || self.translates(ends) && (!class.translates || side == Side::Outside && invited.is_none())
        {
            return false;
        }
        let is_ike = ends.protocol == Protocol::Udp && ends.inside.port() == 500;
        let by_default = side == Side::Inside
            || invited.is_some()
            || ends.remote.is_ipv6() && ipv6.is_some_and(|it| it.transparent || it.pass_ipsec && is_ike);
        let rule = class.rules.iter().find(|rule| is_match(rule, side, ends, invited));
        !self.settings.firewall.enabled || rule.map_or(by_default, |it| it.action == Action::Accept)
    }

    /// Whether a packet passes, if it needs no flow (firewall.md, "Other protocols").
    pub fn passes_untracked(&self, side: Side, ends: &Ends) -> Option<bool> {
        let firewall = &self.settings.firewall;
        let is_listed = is_tunnel(ends.protocol) && firewall.pass_protocols.contains(&(ends.protocol as u8));
        (is_listed && self.subscriber(ends).is_some() && !self.translates(ends)).then(|| {
            let applies = |it: &&Rule| it.protocol.is_some() || it.source.or(it.destination).is_some();
            let rule =
                self.class(ends).rules.iter().filter(applies).find(|it| is_match(it, side, ends, None));
            self.allows_far_end(side, ends)
                && (!firewall.enabled || rule.is_none_or(|it| it.action == Action::Accept))
        })
    }
}

fn fits(prefix: Option<IpNet>, ports: &Option<PortSet>, ends: &Ends, end: SocketAddr) -> bool {
    prefix.is_none_or(|it| it.contains(&end.ip()))
        && ports.as_ref().is_none_or(|it| has_ports(ends.protocol) && has_port(it, end.port()))
}

fn is_match(rule: &Rule, side: Side, ends: &Ends, external: Option<SocketAddr>) -> bool {
    let own = SocketAddr::new(ends.address(), ends.inside.port());
    let (direction, source, destinations) = match side {
        Side::Inside => (Direction::Out, own, [ends.remote; 2]),
        Side::Outside => (Direction::In, ends.remote, [own, external.unwrap_or(own)]),
    };
    rule.direction.is_none_or(|it| it == direction)
        && rule.protocol.is_none_or(|it| it == ends.protocol)
        && fits(rule.source, &rule.source_ports, ends, source)
        && destinations.iter().any(|&it| fits(rule.destination, &rule.destination_ports, ends, it))
}
