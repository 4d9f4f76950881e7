//! What makes settings unusable, in words that an operator can act on.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;

use ipnet::{IpNet, Ipv4Net};
use keel_state::ShardTime;

use super::Addresses;
use crate::firewall::MOST_RULES;
use crate::{AddressRange, DEFAULT_NAME, PortSet, Rule, Settings};

/// A setting that cannot be used: its name, its value, the limit and the remedy.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{setting}` {problem}; {remedy}")]
pub struct SettingsError {
    setting: String,
    problem: String,
    remedy: String,
}

impl SettingsError {
    /// The same, for settings that are in another section.
    pub(super) fn renamed(self, section: &str, other: &str) -> Self {
        let [setting, problem, remedy] =
            [self.setting, self.problem, self.remedy].map(|it| it.replace(section, other));
        Self { setting, problem, remedy }
    }

    /// The same with a further remedy.
    pub(super) fn or(self, other: &str) -> Self {
        Self { remedy: format!("{}; or, {other}", self.remedy), ..self }
    }
}

pub(super) fn error(setting: &str, problem: impl Into<String>, remedy: impl Into<String>) -> SettingsError {
    SettingsError { setting: setting.to_owned(), problem: problem.into(), remedy: remedy.into() }
}

pub(super) fn count(setting: &str, value: usize, most: usize) -> Result<usize, SettingsError> {
    match value {
        0 => Err(error(setting, "is 0", "set it to 1 or more")),
        _ if value > most => {
            Err(error(setting, format!("is {value}"), format!("lower it to {most} or less")))
        }
        _ => Ok(value),
    }
}

pub(super) fn seconds(setting: &str, value: f64, least: f64) -> Result<Duration, SettingsError> {
    let most = ShardTime::MAX_SPAN.as_secs() as f64;
    if !(least..=most).contains(&value) {
        return Err(error(setting, format!("is {value}"), format!("choose from {least} to {most} seconds")));
    }
    Ok(Duration::from_secs_f64(value))
}

/// A prefix with stray bits is more likely a slip than a wish for the whole network.
pub(super) fn network(setting: &str, prefix: IpNet) -> Result<(), SettingsError> {
    if prefix != prefix.trunc() {
        let problem = format!("has {prefix}, which has bits set beyond its length");
        return Err(error(
            setting,
            problem,
            format!("write {} or {}", prefix.trunc(), IpNet::from(prefix.addr())),
        ));
    }
    Ok(())
}

pub(super) fn prefix(setting: &str, prefix: Ipv4Net) -> Result<AddressRange, SettingsError> {
    network(setting, prefix.into()).map(|()| prefix.into())
}

pub(super) fn addresses(setting: &str, ranges: Vec<AddressRange>) -> Result<Addresses, SettingsError> {
    if ranges.is_empty() {
        return Err(error(setting, "is empty", "list at least one prefix"));
    }
    Addresses::new(ranges)
        .map_err(|[a, b]| error(setting, format!("has {a} and {b}, which overlap"), "list each address once"))
}

/// Networks whose addresses no router forwards as a source (RFC 6890).
const UNROUTABLE: [(Ipv4Addr, u8, &str); 5] = [
    (Ipv4Addr::new(0, 0, 0, 0), 8, "this network"),
    (Ipv4Addr::new(127, 0, 0, 0), 8, "loopback"),
    (Ipv4Addr::new(169, 254, 0, 0), 16, "link-local"),
    (Ipv4Addr::new(224, 0, 0, 0), 4, "multicast"),
    (Ipv4Addr::BROADCAST, 32, "broadcast"),
];

/// Refuses a range that `is_spoilt` by one of those networks.
pub(super) fn routable(
    setting: &str,
    addresses: &Addresses,
    is_spoilt: impl Fn(&AddressRange, &AddressRange) -> bool,
) -> Result<(), SettingsError> {
    for (first, len, purpose) in UNROUTABLE {
        let network = AddressRange::from(Ipv4Net::new_assert(first, len));
        if let Some(range) = addresses.ranges().find(|range| is_spoilt(range, &network)) {
            let problem = format!("has {range}, but no router forwards from {network} ({purpose})");
            return Err(error(setting, problem, "use ordinary unicast addresses"));
        }
    }
    Ok(())
}

/// The addresses of a pool, if subscribers can be put behind them.
pub(super) fn external(
    setting: &str,
    ranges: Vec<AddressRange>,
    subscribers: &Addresses,
) -> Result<Addresses, SettingsError> {
    let all = addresses(setting, ranges)?;
    routable(setting, &all, AddressRange::overlaps)?;
    let clash = |ours| subscribers.ranges().find(|theirs| theirs.overlaps(ours)).map(|theirs| (ours, theirs));
    if let Some((ours, theirs)) = all.ranges().find_map(clash) {
        let problem = format!("has {ours}, which overlaps {theirs} in `subscribers.prefixes`");
        return Err(error(setting, problem, "take the shared addresses out of one of them"));
    }
    Ok(all)
}

/// Every node's status and metrics repeat the names of the pools.
const LONGEST_NAME: usize = 100;

/// The names of the entries of a list, of pools or of classes.
pub(super) fn names<'a>(list: &str, names: impl Iterator<Item = &'a str>) -> Result<(), SettingsError> {
    let mut seen = BTreeSet::new();
    for (index, name) in names.enumerate() {
        let fault = match name {
            DEFAULT_NAME => "stands for what has no name".to_owned(),
            _ if name.trim().is_empty() => "is blank".to_owned(),
            _ if name.contains(char::is_control) => "has a control character".to_owned(),
            _ if name.chars().count() > LONGEST_NAME => format!("has more than {LONGEST_NAME} characters"),
            _ if !seen.insert(name) => "an earlier entry has too".to_owned(),
            _ => continue,
        };
        return Err(error(
            &format!("{list}[{index}].name"),
            format!("is {name:?}, which {fault}"),
            "choose another",
        ));
    }
    Ok(())
}

/// A condition that no port meets is a slip.
pub(super) fn ports(setting: &str, ports: Option<&PortSet>) -> Result<(), SettingsError> {
    match ports.map(PortSet::ranges) {
        Some([]) => Err(error(setting, "is empty", "list at least one port")),
        _ => Ok(()),
    }
}

pub(super) fn rules(list: &str, rules: &[Rule], settings: &Settings) -> Result<(), SettingsError> {
    if rules.len() > MOST_RULES {
        let remedy = format!("join their prefixes until there are {MOST_RULES} at most");
        return Err(error(list, format!("has {} rules", rules.len()), remedy));
    }
    rules.iter().enumerate().try_for_each(|(index, it)| rule(list, index, it, settings))
}

fn rule(list: &str, index: usize, rule: &Rule, settings: &Settings) -> Result<(), SettingsError> {
    let setting = |key: &str| format!("{list}[{index}].{key}");
    for (key, value) in [("source", rule.source), ("destination", rule.destination)] {
        value.map(|value| network(&setting(key), value)).transpose()?;
        if let Some(IpNet::V6(value)) = value
            && let Some(prefix) = settings.nat64_prefixes().iter().find(|prefix| prefix.contains(&value))
        {
            let problem = format!("is {value}, but rules see the IPv4 addresses that {prefix} stands for");
            return Err(error(&setting(key), problem, "write those, or 0.0.0.0/0 for them all"));
        }
    }
    if let Some((source, destination)) = rule.source.zip(rule.destination)
        && source.addr().is_ipv6() != destination.addr().is_ipv6()
        && !settings.joins_families()
    {
        let problem =
            format!("is {destination}, but its `source` is {source}, and no packet is both IPv4 and IPv6");
        return Err(error(&setting("destination"), problem, "write a rule for each family"));
    }
    for (key, ports) in [("source_ports", &rule.source_ports), ("destination_ports", &rule.destination_ports)]
    {
        self::ports(&setting(key), ports.as_ref())?;
        if let (Some(ports), Some(protocol)) = (ports, rule.protocol.filter(|it| !it.has_ports())) {
            let problem = format!("is \"{ports}\", but {protocol} has no ports");
            return Err(error(&setting(key), problem, "remove it, or change the rule's `protocol`"));
        }
    }
    Ok(())
}
