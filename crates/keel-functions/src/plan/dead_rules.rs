//! Finds the firewall's rules that can decide nothing. Their author surely meant something else.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ipnet::IpNet;
use keel_packet::Protocol;
use keel_state::Side;

use super::check::error;
use super::membership::section_of;
use super::{Addresses, ClassPlan, Plan, SettingsError, Translation, ipv6};
use crate::firewall::{Firewall, Opening};
use crate::{Action, Direction, Filtering, Gateway, PortSet, Realm, Rule};

/// A generated list may have thousands with the same slip.
const MOST_NAMED: usize = 10;

impl Plan {
    /// A warning for each of the first few rules that never decide, and one for the rest.
    pub fn dead_rules(&self) -> Vec<String> {
        let of_classes = self.policy().subscribers.classes.iter().zip(self.classes.iter().skip(1));
        let of_classes = of_classes.map(|(written, class)| {
            (
                format!("{}.rules", section_of(&class.name)),
                &written.rules,
                class.rules.as_deref(),
                Some(class),
            )
        });
        let common =
            ("firewall.rules".to_owned(), &self.policy().firewall.rules, self.firewall.as_ref(), None);
        let mut dead = [common].into_iter().chain(of_classes).flat_map(|(list, rules, firewall, class)| {
            let Some(firewall) = firewall else {
                let warning = format!("`{list}` have no effect, since `firewall.enabled` is false");
                return Vec::from_iter((!rules.is_empty()).then_some(warning));
            };
            Vec::from_iter(rules.iter().enumerate().filter_map(|(at, rule)| {
                let why = self.why_unmatched(rule, class).or_else(|| {
                    let earlier = overruled_by(firewall, rules, rule, self)?;
                    Some(format!("`{list}[{earlier}]` comes first, and matches all that it does; put this one before that"))
                })?;
                Some(format!("`{list}[{at}]` has no effect: {why}"))
            }))
        });
        let mut warnings = Vec::from_iter(dead.by_ref().take(MOST_NAMED));
        warnings.extend(
            Some(dead.count())
                .filter(|&more| more > 0)
                .map(|more| format!("{more} more rules have no effect")),
        );
        warnings
    }

    /// Refuses the first rule that has subscribers' own addresses at its far end. It would seem to keep them from each other, while
    /// their hairpins pass it. A policy that is stored already may have one.
    pub fn check_far_ends_of_rules(&self) -> Result<(), SettingsError> {
        let classes = BTreeMap::from_iter(self.classes.iter().map(|it| (&*it.name, it)));
        let is_blind = |class: Option<&str>, rule: &Rule| {
            let class = class.and_then(|name| classes.get(name).copied());
            (rule.direction == Some(Direction::In) || self.is_to_hidden_subscribers(rule, class))
                && (rule.direction == Some(Direction::Out) || self.is_hidden_in_any_realm(rule.source))
        };
        let Some((class, at, _)) = self.policy().rules().find(|&(class, _, rule)| is_blind(class, rule))
        else {
            return Ok(());
        };
        Err(error(
            &format!("{}.rules[{at}]", class.map_or("firewall".to_owned(), section_of)),
            "can match nothing, since subscribers behind the NAT know each other only by their external addresses",
            "remove it, or name the pool as the `destination` of what goes `out`, or as the `source` of what comes `in`",
        ))
    }

    /// Why no flow's first packet can match, in any direction that the rule is for. It is of one `class`, or for all.
    fn why_unmatched(&self, rule: &Rule, class: Option<&ClassPlan>) -> Option<String> {
        if self.ipv6.is_none() && matches!(rule.source.or(rule.destination), Some(IpNet::V6(_))) {
            return Some("it is for IPv6, and there is no `[ipv6]`".to_owned());
        }
        match rule.direction {
            Some(Direction::Out) => self.why_none_out(rule, class).map(str::to_owned),
            Some(Direction::In) => self.why_none_in(rule, class).map(str::to_owned),
            None => Some(format!(
                "outbound, {}; inbound, {}",
                self.why_none_out(rule, class)?,
                self.why_none_in(rule, class)?
            )),
        }
    }

    fn why_none_out(&self, rule: &Rule, class: Option<&ClassPlan>) -> Option<&'static str> {
        if rule.source.is_some_and(|source| !self.has_subscriber_in(source, class)) {
            return Some(
                "its `source` has no subscriber's own address, which is what a rule sees of a flow from inside",
            );
        }
        let why =
            "its `destination` has only subscribers, who reach each other by their addresses in `nat.pool`";
        self.is_to_hidden_subscribers(rule, class).then_some(why)
    }

    fn why_none_in(&self, rule: &Rule, class: Option<&ClassPlan>) -> Option<&'static str> {
        let is_for = |protocol| rule.protocol.is_none_or(|it| it == protocol);
        let lets_callers_in = |class: &ClassPlan, translation: Translation| {
            let is_open = translation.filtering != Filtering::AddressAndPortDependent || self.pcp().is_some();
            is_open && rule.protocol.is_none_or(Protocol::has_ports)
                || class.gateways.contains(&Gateway::Ftp) && is_for(Protocol::Tcp)
                || class.gateways.contains(&Gateway::Tftp) && is_for(Protocol::Udp)
        };
        let is_shut = |class: &ClassPlan| class.translation.is_some_and(|it| !lets_callers_in(class, it));
        let may_be_ipv6 =
            self.ipv6.is_some() && !matches!(rule.source.or(rule.destination), Some(IpNet::V4(_)));
        let is_closed = !may_be_ipv6
            && self.nat.as_ref().is_some_and(|nat| !nat.has_bypass())
            && self.forwards().is_empty()
            && self.policy().nat.one_to_one.is_empty()
            && class.map_or_else(|| self.classes.iter().all(is_shut), is_shut);
        let is_ours = |prefix| {
            self.has_subscriber_in(prefix, class)
                || matches!((prefix, &self.nat), (IpNet::V4(prefix), Some(nat)) if nat.has_any_of(prefix.into()))
        };
        if is_closed {
            Some(
                "the NAT lets no such flow open from outside, and rules do not judge the answers to a subscriber's flow",
            )
        } else if rule.destination.is_some_and(|destination| !is_ours(destination)) {
            Some("its `destination` has no address of a subscriber or of `nat.pool`")
        } else {
            let why =
                "its `source` has only subscribers, who reach each other from their addresses in `nat.pool`";
            self.is_hidden_in_any_realm(rule.source).then_some(why)
        }
    }

    fn has_subscriber_in(&self, prefix: IpNet, class: Option<&ClassPlan>) -> bool {
        if let Some(class) = class {
            let mut members =
                class.members.iter().map(|&it| Realm::behind(it).map_or(it, |(_, own)| own.into()));
            return members.any(|it| it.contains(&prefix) || prefix.contains(&it));
        }
        match prefix {
            IpNet::V4(prefix) => self
                .subscribers
                .ranges()
                .chain(self.realms.addresses.ranges())
                .any(|range| range.overlaps(&prefix.into())),
            IpNet::V6(prefix) => {
                self.ipv6.iter().flat_map(|plan| plan.prefixes()).any(|ours| ipv6::overlap(ours, prefix))
            }
        }
    }

    /// A subscriber that is in no realm can reach a realm's addresses on the outside.
    fn is_to_hidden_subscribers(&self, rule: &Rule, class: Option<&ClassPlan>) -> bool {
        let is_from_realms = class.and_then(|it| Realm::behind(*it.members.first()?)).is_some()
            || matches!(rule.source, Some(IpNet::V4(source))
            if self.realms.addresses.covers(&source.into()) && !self.subscribers.ranges().any(|it| it.overlaps(&source.into())));
        self.is_hidden_among(&self.subscribers, rule.destination)
            || is_from_realms && self.is_hidden_in_any_realm(rule.destination)
    }

    fn is_hidden_in_any_realm(&self, prefix: Option<IpNet>) -> bool {
        [&self.subscribers, &self.realms.addresses].into_iter().any(|all| self.is_hidden_among(all, prefix))
    }

    /// Whether a prefix has only some of these `subscribers`, and they are all translated.
    fn is_hidden_among(&self, subscribers: &Addresses, prefix: Option<IpNet>) -> bool {
        let Some(prefix @ IpNet::V4(addresses)) = prefix.filter(|_| self.nat.is_some()) else { return false };
        let mut public = self.classes.iter().filter(|it| it.translation.is_none()).flat_map(|it| &it.members);
        subscribers.covers(&addresses.into()) && !public.any(|it| it.contains(&prefix) || prefix.contains(it))
    }
}

/// An earlier rule with the opposite action that matches all that `rule` does.
///
/// To try every pair would take seconds. So only the rule that decides one packet of its own is tried, and some go unnoticed.
fn overruled_by(firewall: &Firewall, rules: &[Rule], rule: &Rule, plan: &Plan) -> Option<usize> {
    let family = rule.source.or(rule.destination).map(|it| IpNet::new_assert(it.addr(), 0).trunc());
    let any = family.unwrap_or_default();
    let highest_end = |prefix: Option<IpNet>, ports: &Option<PortSet>| {
        let port =
            ports.as_ref().and_then(|ports| ports.ranges().last()).map_or(u16::MAX, |range| *range.end());
        SocketAddr::new(prefix.unwrap_or(any).broadcast(), port)
    };
    let first = firewall.first_match(Opening {
        side: if rule.direction == Some(Direction::In) { Side::Outside } else { Side::Inside },
        protocol: rule.protocol.unwrap_or(Protocol::Udp),
        ends: [
            highest_end(rule.source, &rule.source_ports),
            highest_end(rule.destination, &rule.destination_ports),
        ],
        inviter: None,
        is_wanted: false,
    })?;
    let earlier = &rules[first];
    let leaves_ipv6 = plan.has_ipv6() && family.is_none() && earlier.source.or(earlier.destination).is_some();
    let narrows = [(earlier.source, rule.source), (earlier.destination, rule.destination)];
    let leaves_nat64 = plan.joins_families() && narrows.iter().any(|pair| matches!(pair, (Some(_), None)));
    ((earlier.action == Action::Accept) != (rule.action == Action::Accept)
        && !leaves_ipv6
        && !leaves_nat64
        && covers(earlier, rule, any))
    .then_some(first)
}

/// Within the family that has `any` address.
fn covers(wide: &Rule, narrow: &Rule, any: IpNet) -> bool {
    fn holds<T>(wide: &Option<T>, narrow: &Option<T>, contains: impl Fn(&T, &T) -> bool) -> bool {
        wide.as_ref().is_none_or(|wide| narrow.as_ref().is_some_and(|narrow| contains(wide, narrow)))
    }
    let addresses =
        |wide: Option<IpNet>, narrow: Option<IpNet>| wide.unwrap_or(any).contains(&narrow.unwrap_or(any));
    holds(&wide.direction, &narrow.direction, Direction::eq)
        && holds(&wide.protocol, &narrow.protocol, Protocol::eq)
        && addresses(wide.source, narrow.source)
        && addresses(wide.destination, narrow.destination)
        && holds(&wide.source_ports, &narrow.source_ports, PortSet::covers)
        && holds(&wide.destination_ports, &narrow.destination_ports, PortSet::covers)
}
