//! The settings that a story draws. Every timeout ends in 5, and stories act every ten seconds, so no packet meets a flow as it expires.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rand::prelude::*;

pub const FIRST_PORT: u16 = 65024;
pub const PORT_BLOCK: u16 = 4;
/// A `flows.max` at which tables fill.
pub const SMALL_TABLE: usize = 24;
pub const LONGEST_TIMEOUT_S: f64 = 305.0;
pub const FORWARDS: &str = "nat.forwards";
pub const ONE_TO_ONE: &str = "nat.one_to_one";
pub const PCP: &str = "pcp.address";
const GATEWAYS: &str = "nat.gateways";
pub const LAYOUT: &str = "0.deterministic";
const LAYOUTS: &[&str] = &[
    "",
    "[{ inside = '100.64.0.0/30', external = '198.18.1.1', first_port = 65024, ports = 10 }]",
    "[{ inside = '100.64.0.0/30', external = '198.18.1.1', first_port = 65030, ports = 7 }]",
    "[{ inside = '100.64.0.0/29', external = '198.18.1.1', first_port = 65024, ports = 4 }]",
    "[{ inside = '100.64.0.0/30', external = '198.18.1.1-198.18.1.2', first_port = 65028, ports = 4 }]",
];
const IPV6_PREFIXES: &str = "ipv6.prefixes";
const PHONES: &str = "{ prefix = '2001:db8:200::/40', subscriber_length = 64 }";

/// A key and its values, of which an empty one leaves the key out. Where there are none, [`Draft::change`] makes one up.
type Dial = (&'static str, &'static [&'static str]);

/// A class has these too, without the section unless that is `timeouts`.
const SHARED: [Dial; 16] = [
    ("subscribers.flow_limit", &["", "", "", "100", "100", "4"]),
    ("subscribers.closed_limit", &["", "", "", "", "", "3"]),
    ("subscribers.new_flows_per_s", &["", "", "3"]),
    ("subscribers.log_flows", &["", "true", "false"]),
    ("nat.mapping", &["", "'per-flow'", "'endpoint-independent'", "'endpoint-independent'"]),
    ("nat.filtering", &["", "'address-dependent'", "'endpoint-independent'", "'endpoint-independent'"]),
    (GATEWAYS, &["", "[]", "['ftp']", "['ftp', 'tftp']", "['ftp', 'tftp']"]),
    ("nat.block_limit", &["", "", "", "2"]),
    ("firewall.rules", &[]),
    ("timeouts.udp_s", &["25", "45", "305"]),
    ("timeouts.tcp_s", &["65", "305"]),
    ("timeouts.tcp_transitory_s", &["15", "45"]),
    ("timeouts.icmp_s", &["15", "35"]),
    ("timeouts.dns_s", &["5", "35"]),
    (
        "timeouts.udp_by_port",
        &[
            "",
            "[{ destination_ports = '53,5000', idle_s = 15 }]",
            "[{ destination_ports = 7000, idle_s = 55 }]",
        ],
    ),
    ("timeouts.query_ports", &["", "7000"]),
];

const OTHERS: [Dial; 25] = [
    ("subscribers.prefixes", &["['100.64.0.0/24']", "['100.64.0.0/24', '100.65.0.0/24']"]),
    ("subscribers.max", &["200", "1000"]),
    ("subscribers.max_sessions", &["30", "50"]),
    (
        "subscribers.realms",
        &[
            "",
            "[{ id = 300, prefixes = ['100.64.0.0/24'] }]",
            "[{ id = 300, prefixes = ['100.64.0.0/24'] }, { id = 301, prefixes = ['100.64.0.0/24'] }]",
            "[{ id = 300, prefixes = ['100.64.0.0/24'] }, { id = 301, prefixes = ['100.64.0.0/24', '10.9.0.0/24'] }]",
        ],
    ),
    ("flows.max", &["24", "2000", "2000", "3000", "5000"]),
    ("flows.inbound_share", &["", "0.5", "1.0"]),
    ("nat.pool", &[]),
    ("nat.pools", &[]),
    ("nat.exclude", &["", "", "['198.18.0.1']", "['198.18.0.2', '198.18.1.1']"]),
    ("nat.resting_limit", &["", "", "2"]),
    (
        "nat.bypass",
        &[
            "",
            "",
            "[{ destination = '192.0.2.1' }]",
            "[{ destination = '192.0.2.0/24', destination_ports = 7000 }]",
        ],
    ),
    (FORWARDS, &[]),
    (
        ONE_TO_ONE,
        &[
            "",
            "",
            "[{ external = '198.18.0.3', inside = '100.64.0.1' }]",
            "[{ external = '198.18.0.3', inside = '100.64.0.2' }]",
            "[{ external = '198.18.2.1', inside = '100.64.0.1' }]",
        ],
    ),
    (LAYOUT, LAYOUTS),
    (PCP, &["", "'192.0.0.9'", "'192.0.0.9'", "'192.0.0.10'"]),
    ("firewall.enabled", &["", "", "", "false"]),
    ("firewall.pass_protocols", &["", "", "[47]"]),
    ("log.enabled", &["", "", "false"]),
    ("log.backlog", &["32", "400"]),
    (IPV6_PREFIXES, &[]),
    ("ipv6.icmp_source", &["'2001:db8::1'", "'2001:db8::2'"]),
    ("ipv6.pass_ipsec", &["", "false"]),
    ("ipv6.transparent", &["", "true"]),
    (
        "ipv6.nat64",
        &[
            "",
            "{ prefixes = ['2001:db8:64::/96'] }",
            "{ prefixes = ['2001:db8:64::/96', '64:ff9b:1::/96'] }",
            "{ prefixes = ['64:ff9b:1::/96', '2001:db8:64::/96'] }",
            "{ prefixes = ['64:ff9b:1::/96'], lowest_ipv6_mtu = 1400 }",
        ],
    ),
    (
        "ipv6.ds_lite",
        &[
            "",
            "{ address = '2001:db8:af::1' }",
            "{ address = '2001:db8:af::2', mtu = 1492 }",
            "{ address = '2001:db8:af::1', sources = ['192.168.0.0/16'] }",
        ],
    ),
];

/// Who may be in each class. One with nobody is left out.
const MEMBERS: [&[&str]; 3] = [
    &[
        "",
        "['100.64.0.1']",
        "['100.64.0.0/24'], except = ['100.64.0.1']",
        "['100.64.0.0/24']",
        "['100.65.0.0/24']",
    ],
    &["", "['2001:db8:100::/40']", "['2001:db8:100::/56', '2001:db8:200::/40']", "['2001:db8:200::/64']"],
    &["", "['100.64.0.0/24'], realm = 300"],
];

fn dials() -> Vec<(String, &'static [&'static str])> {
    let mut all = Vec::from_iter(SHARED.iter().chain(&OTHERS).map(|&(key, values)| (key.to_owned(), values)));
    for (class, members) in MEMBERS.into_iter().enumerate() {
        let own: [Dial; 3] =
            [("prefixes", members), ("translate", &["", "", "false"]), ("pool", &["", "'named'"])];
        for (key, values) in own.into_iter().chain(SHARED) {
            let key = key.split_once('.').filter(|it| it.0 != "timeouts").map_or(key, |it| it.1);
            all.push((format!("{class}.{key}"), values));
        }
    }
    all
}

/// Those of a class begin with its number.
pub fn keys() -> Vec<String> {
    dials().into_iter().map(|(key, _)| key).collect()
}

/// A file, as its keys and their values.
#[derive(Clone)]
pub struct Draft {
    values: BTreeMap<String, String>,
    /// Without it, the keys of `[ipv6]` are left out.
    has_ipv6: bool,
}

impl Draft {
    /// A valid one, with little in it.
    pub fn new(has_ipv6: bool, has_lanes: bool, random: &mut StdRng) -> Self {
        let fixed = [
            ("nat.first_port", &*FIRST_PORT.to_string()),
            ("nat.port_block", &PORT_BLOCK.to_string()),
            ("nat.port_rest_s", ["0", "25", "25", "65"].choose(random).unwrap()),
            ("nat.pool", "['198.18.0.1', '198.18.0.2']"),
            ("nat.placement.lanes", &has_lanes.to_string()),
            ("log.directory", "'unused'"),
            ("log.collector", "'unused:4739'"),
            ("flows.max", "2000"),
        ]
        .map(|(key, value)| (key.to_owned(), value.to_owned()));
        let mut draft = Self { values: fixed.into(), has_ipv6 };
        draft.set_homes(Some(56));
        for (key, values) in SHARED.iter().chain(&OTHERS) {
            if let Some(value) = values.first() {
                draft.values.entry(key.to_string()).or_insert(value.to_string());
            }
        }
        draft
    }

    pub fn get(&self, key: &str) -> &str {
        self.values.get(key).map_or("", String::as_str)
    }

    pub fn remove(&mut self, key: &str) {
        self.values.remove(key);
    }

    /// Draws a value for `key`. A forward may be given one of the `externals`, which flows have had.
    pub fn change(&mut self, key: &str, externals: &[SocketAddr], random: &mut StdRng) {
        let mut some_of = |addresses: [&str; 4]| {
            format!("{:?}", Vec::from_iter(addresses.into_iter().filter(|_| random.random_bool(0.55))))
        };
        let value = match key {
            IPV6_PREFIXES => return self.set_homes(*[None, Some(56), Some(64)].choose(random).unwrap()),
            "nat.pool" => some_of(["198.18.0.1", "198.18.0.2", "198.18.0.3", "198.18.2.1"]),
            "nat.pools" => format!(
                "[{{ name = 'named', addresses = {} }}]",
                some_of(["198.18.1.1", "198.18.1.2", "198.18.1.3", "198.18.2.1"])
            ),
            FORWARDS => {
                let old = self.get(key).lines().filter(|it| it.starts_with('{') && random.random_bool(0.6));
                let old = String::from_iter(old.flat_map(|it| [it, "\n"]));
                let new =
                    String::from_iter((0..random.random_range(0..3)).map(|_| forward(externals, random)));
                format!("[\n{old}{new}]")
            }
            _ if key.ends_with("rules") => {
                format!(
                    "[{}]",
                    Vec::from_iter((0..random.random_range(0..3)).map(|_| rule(random))).join(", ")
                )
            }
            _ => dials().iter().find(|it| it.0 == key).unwrap().1.choose(random).unwrap().to_string(),
        };
        // Some values are taken only together with others.
        if key.ends_with("filtering") && !value.is_empty() {
            self.values.insert(key.replace("filtering", "mapping"), "'endpoint-independent'".to_owned());
        } else if key.ends_with("mapping") && !value.contains("independent") {
            self.values.remove(&key.replace("mapping", "filtering"));
        } else if key.ends_with("closed_limit") && !value.is_empty() {
            self.values.insert(key.replace("closed_limit", "flow_limit"), "2".to_owned());
        } else if key == LAYOUT && !value.is_empty() {
            let pools = "[{ name = 'named', addresses = ['198.18.1.1', '198.18.1.2'] }]";
            let needed = [("0.prefixes", "['100.64.0.0/30']"), ("0.pool", "'named'"), ("nat.pools", pools)];
            self.values.extend(needed.map(|(key, value)| (key.to_owned(), value.to_owned())));
        } else if key == "log.enabled" && value == "false" {
            self.values.retain(|key, _| !key.ends_with("log_flows"));
        }
        self.values.insert(key.to_owned(), value);
    }

    /// Gives the first of `ipv6.prefixes` this `subscriber_length`, or takes it and its class away.
    pub fn set_homes(&mut self, length: Option<u8>) {
        let homes =
            length.map(|it| format!("{{ prefix = '2001:db8:100::/40', subscriber_length = {it} }}, "));
        if homes.is_none() {
            self.values.remove("1.prefixes");
        }
        self.values.insert(IPV6_PREFIXES.to_owned(), format!("[{}{PHONES}]", homes.unwrap_or_default()));
    }

    pub fn text(&self) -> String {
        let lines = self
            .values
            .iter()
            .filter(|it| !it.1.is_empty() && (self.has_ipv6 || !it.0.starts_with("ipv6.")))
            .map(|(key, value)| format!("{key} = {value}"));
        let (of_classes, lines): (Vec<_>, Vec<_>) = lines.partition(|it| it.starts_with(char::is_numeric));
        let classes = (0..MEMBERS.len()).filter(|class| !self.get(&format!("{class}.prefixes")).is_empty());
        let classes = classes.map(|class| {
            let own = of_classes.iter().filter_map(|it| it.strip_prefix(&format!("{class}.")));
            format!("{{ name = '{class}', {} }}", Vec::from_iter(own).join(", "))
        });
        format!("{}\nsubscribers.classes = [{}]", lines.join("\n"), Vec::from_iter(classes).join(",\n"))
    }
}

fn forward(externals: &[SocketAddr], random: &mut StdRng) -> String {
    let mut external = externals.choose(random).copied().unwrap_or(([198, 18, 0, 1], FIRST_PORT).into());
    let port = external.port().max(FIRST_PORT);
    external.set_port(*[80, 80, 443, port, port ^ 1].choose(random).unwrap());
    let protocol = ["tcp", "udp"].choose(random).unwrap();
    let inside =
        ["100.64.0.1:5000", "100.64.0.1:5000", "100.64.0.1:500", "100.64.0.2:5000"].choose(random).unwrap();
    let ports = ["", "", ", ports = 1", ", ports = 6"].choose(random).unwrap();
    format!("{{ protocol = '{protocol}', external = '{external}', inside = '{inside}'{ports} }},\n")
}

fn rule(random: &mut StdRng) -> String {
    const ADDRESSES: &[&str] =
        &["'192.0.2.1'", "'192.0.2.0/24'", "'100.64.0.1'", "'198.18.0.0/24'", "'2001:db8:100::/64'"];
    const PORTS: &[&str] = &["5000", "7000", "'53,80'"];
    let conditions: [Dial; 6] = [
        ("direction", &["'in'", "'out'"]),
        ("protocol", &["'tcp'", "'udp'", "'icmp'", "'gre'"]),
        ("source", ADDRESSES),
        ("destination", ADDRESSES),
        ("source_ports", PORTS),
        ("destination_ports", PORTS),
    ];
    let (action, count) = *[("accept", 0), ("accept", 1), ("drop", 1), ("reject", 2)].choose(random).unwrap();
    let chosen = Vec::from_iter(conditions.choose_multiple(random, count));
    let chosen = chosen.iter().map(|(key, values)| format!(", {key} = {}", values.choose(random).unwrap()));
    format!("{{ action = '{action}'{} }}", String::from_iter(chosen))
}
