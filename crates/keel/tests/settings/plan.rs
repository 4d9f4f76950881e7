//! The tests of `keel-functions` follow a setting from the plan to the packets. These cover the way to the plan.

use std::sync::Arc;

use keel_functions::{Plan, Policy};
use toml::{Table, Value, toml};

use crate::names::every_setting;
use crate::parse;

const EXAMPLE: &str = include_str!("../../../../examples/keel.toml");

/// What only a restart or a new cluster changes, with nothing at its default.
fn lasting() -> Table {
    toml! {
        nat.pool = ["198.18.4.0/23"]
        nat.first_port = 2000
        nat.port_block = 10
        nat.port_rest_s = 7.0
        path = { mtu = 1300, clamp_mss = false, icmp_errors = false, icmp_source = "192.0.2.1" }
        log = { directory = "blocks", collector = "192.0.2.50:4739", keep_days = 9, keep_flows_hours = 9, protocol = "syslog-tls", templates = { block = "a", flow = "b", account = "c" }, tls = { ca_file = "a", cert_file = "b", key_file = "c" }, more_collectors = [{ name = "second", address = "192.0.2.51:6514", protocol = "syslog-tls", events = ["flows"], templates = { block = "d", flow = "e", account = "f" }, tls = { ca_file = "d", cert_file = "e", key_file = "f" } }] }
    }
}

/// Likewise what `keel apply` changes.
fn policy() -> Table {
    let for_all = toml! {
        subscribers.prefixes = ["100.64.0.0/11", "10.0.0.0/8"]
        subscribers.max = 1234
        subscribers.max_sessions = 4321
        flows.max = 56789
        log.enabled = true
        log.backlog = 999
        subscribers.flow_limit = 77
        subscribers.closed_limit = 88
        subscribers.new_flows_per_s = 99
        subscribers.log_flows = true
        flows.inbound_share = 0.5
        timeouts = { udp_s = 1.0, tcp_s = 2.0, tcp_transitory_s = 3.0, icmp_s = 4.0, dns_s = 0.5, query_ports = [], udp_by_port = [{ destination_ports = "7,9", idle_s = 6.0 }] }
        nat.mapping = "endpoint-independent"
        nat.filtering = "address-dependent"
        nat.pools = [{ name = "other", addresses = ["198.18.64.0/28"] }]
        nat.exclude = ["198.18.64.9"]
        nat.block_limit = 5
        nat.forwards = [{ protocol = "udp", external = "198.18.4.0:53", inside = "100.64.0.0:5353" }]
        nat.resting_limit = 600
        nat.bypass = [{ destination = "198.19.0.0/24", destination_ports = "53" }]
        firewall.pass_protocols = [47]
        firewall.rules = [{ action = "accept", direction = "in", protocol = "udp", source = "198.19.0.0/16", destination = "10.0.0.0/24", source_ports = "1-2", destination_ports = "3" }]
    };
    let class = r#"
        subscribers.classes = [{
            name = "some", prefixes = ["10.0.0.0/24"], except = ["10.0.0.9"], translate = true, pool = "other",
            mapping = "endpoint-independent", filtering = "endpoint-independent", block_limit = 6, flow_limit = 7, closed_limit = 8, new_flows_per_s = 9, log_flows = false,
            timeouts = { udp_s = 2.0, tcp_s = 3.0, tcp_transitory_s = 4.0, icmp_s = 5.0, dns_s = 1.5, query_ports = 1, udp_by_port = [{ destination_ports = 8, idle_s = 7.0 }] },
            rules = [{ action = "drop", direction = "out", protocol = "tcp", source = "10.0.0.1", destination = "198.19.0.0/16", source_ports = 4, destination_ports = 5 }]
        }]"#;
    merged(for_all, class.parse().unwrap())
}

/// The same for a cluster that has IPv6.
fn ipv6_policy() -> Table {
    toml! {
        ipv6 = { prefixes = [{ prefix = "2001:db8:300::/48", subscriber_length = 60 }], icmp_source = "2001:db8::9", pass_ipsec = false, transparent = true, nat64 = { prefixes = ["2001:db8:64::/64"], lowest_ipv6_mtu = 1400 }, ds_lite = { address = "2001:db8:af::1", mtu = 1400, sources = ["10.0.0.0/8"] } }
    }
}

/// The same for a cluster that has realms.
fn realms() -> Table {
    toml! {
        subscribers.realms = [{ id = 300, prefixes = ["100.64.0.0/10"] }]
        subscribers.classes = [{ name = "some", realm = 300, prefixes = ["100.64.0.0/24"] }]
    }
}

/// The same for subscribers that have fixed ports, or that are called back.
fn fixed_ports() -> Table {
    let settings = r#"
        nat.pools = [{ name = "old", addresses = ["198.18.8.0/29"] }, { name = "static", addresses = ["198.18.9.0"] }]
        nat.one_to_one = [{ external = "198.18.9.0/32", inside = "100.64.9.1/32" }]
        nat.forwards = [{ protocol = "udp", external = "198.18.8.0:53", inside = "100.64.0.0:5353", ports = 9 }]
        nat.gateways = ["ftp"]
        pcp = { address = "192.0.0.9", mapping_limit = 3, max_lifetime_s = 600 }
        subscribers.classes = [{
            name = "old", prefixes = ["100.64.0.0/26"], pool = "old", gateways = ["tftp"],
            deterministic = [{ inside = "100.64.0.0/26", external = "198.18.8.0/29", subscribers_per_address = 16, first_port = 2048, ports = 512 }]
        }]"#;
    settings.parse().unwrap()
}

#[test]
fn fixed_ports_are_shown_as_they_were_applied() {
    let (running, wanted) = (plan_of(Table::new()), plan_of(fixed_ports()));
    let stored = serde_json::to_string(&Policy::steps(&running, &wanted).unwrap().pop()).unwrap();
    let applied = running.with_policy(&serde_json::from_str(&stored).unwrap()).unwrap();
    let shown = Value::try_from(applied.settings()).unwrap();
    assert_eq!(shown["pcp"], fixed_ports()["pcp"]);
    for (section, key) in
        [("nat", "one_to_one"), ("nat", "forwards"), ("nat", "gateways"), ("subscribers", "classes")]
    {
        assert_eq!(shown[section][key], fixed_ports()[section][key]);
    }
}

/// What only the founding of a cluster reads.
fn placed() -> Table {
    toml! {
        nat.pool = ["198.18.0.0/24", "198.18.1.0/31"]
        nat.placement = { lanes = true, dealt_for_ipv6 = true, realms_in_lanes = [], shards = 48, founding_pool = ["198.18.0.0/24"], added = { "198.18.1.0/31" = 7 }, pinned = [{ subscribers = ["100.64.9.0/24"], shards = [7] }] }
    }
}

#[test]
fn a_placement_is_shown_as_it_was_read() {
    let plan = plan_of(placed());
    assert_eq!(Value::try_from(plan.placement()).unwrap(), placed()["nat"]["placement"]);
    assert_eq!(plan.shard_of_subscriber([100, 64, 9, 1].into()).0, 7);
}

#[test]
fn realms_need_a_wire_that_has_room_for_them() {
    let file =
        |old, new, changes| parse(&merged(EXAMPLE.replace(old, new).parse().unwrap(), changes).to_string());
    let running = file("vni = 100", "vni = 100\nrealms = true", Table::new()).unwrap();
    let wanted = file("vni = 100", "vni = 100\nrealms = true", realms()).unwrap();
    let stored = serde_json::to_string(&Policy::steps(&running.plan, &wanted.plan).unwrap().pop()).unwrap();
    let applied = running.plan.with_policy(&serde_json::from_str(&stored).unwrap()).unwrap();
    let applied = Value::try_from(applied.settings().subscribers).unwrap();
    assert!(["realms", "classes"].iter().all(|&key| applied[key] == realms()["subscribers"][key]));

    // Their records differ, so neither may join the other's cluster.
    let without = parse(EXAMPLE).unwrap();
    assert!(running.has_wide_records() && !without.has_wide_records());
    assert!(
        running.check_fixed_settings(&without.spec()).is_err()
            && without.check_fixed_settings(&running.spec()).is_err()
    );
    for (old, new, words) in [
        ("vni = 100", "vni = 100", "the policy needs `wire.inside.realms`"),
        ("vni = 100", "vni = 300\nrealms = true", "`subscribers.realms[0].id` is 300; choose a VNI"),
        ("vni = 200", "vni = 200\nrealms = true", "only the inside has realms"),
    ] {
        let error = format!("{:#}", file(old, new, realms()).err().unwrap());
        assert!(error.contains(words), "{error}");
    }
}

fn merged(mut file: Table, changes: Table) -> Table {
    for (name, changed) in changes {
        let section = file.entry(name).or_insert(Table::new().into());
        section.as_table_mut().unwrap().extend(changed.as_table().unwrap().clone());
    }
    file
}

/// The plan of the example with these changes.
fn plan_of(changes: Table) -> Arc<Plan> {
    parse(&merged(EXAMPLE.parse().unwrap(), changes).to_string()).unwrap().plan
}

#[test]
fn these_tests_leave_out_no_setting_of_the_network_functions() {
    let files = [merged(merged(lasting(), policy()), ipv6_policy()), realms(), fixed_ports(), placed()]
        .map(Value::from);
    for setting in every_setting() {
        let is_the_nodes =
            ["based_on_", "node.", "cluster.", "etcd.", "wire.", "bgp.", "floods.", "radius.", "fencing."]
                .iter()
                .any(|it| setting.starts_with(it));
        let value = files.iter().find_map(|file| {
            setting.split('.').try_fold(file, |table, key| table.get(0).unwrap_or(table).get(key))
        });
        // To turn a function off would hide its other settings. The lab runs each function alone.
        let is_a_switch = setting.ends_with(".enabled");
        // No plan has the name of a file that was read into another setting.
        let is_a_file = setting.ends_with(".deterministic_table");
        assert!(
            value.is_some() || is_the_nodes || is_a_switch || is_a_file,
            "add {setting} to `lasting` or to `policy`"
        );
    }
}

#[test]
fn the_plan_has_the_files_settings() {
    let sections = merged(lasting(), policy());
    let expected = Plan::new(sections.clone().try_into().unwrap(), 48).unwrap();
    assert_eq!(format!("{:#?}", plan_of(sections)), format!("{expected:#?}"));
}

#[test]
fn a_policy_that_is_applied_makes_the_plan_that_a_file_would() {
    for firewall in [true, false] {
        let changes = merged(policy(), toml! { firewall.enabled = firewall });
        let (running, wanted) = (plan_of(lasting()), plan_of(merged(lasting(), changes)));
        let stored = serde_json::to_string(&Policy::steps(&running, &wanted).unwrap().pop()).unwrap();
        let mut stored: serde_json::Value = stored.parse().unwrap();
        // A file has no past.
        let former = stored.as_object_mut().unwrap().remove("former_timeouts").unwrap();
        assert_eq!(former["values"], serde_json::json!([running.settings().timeouts]));
        let mut policy: Policy = serde_json::from_value(stored).unwrap();
        policy.version = 0;
        assert_eq!(format!("{:#?}", running.with_policy(&policy).unwrap()), format!("{wanted:#?}"));
    }
}

#[test]
fn so_does_one_that_changes_ipv6() {
    let example = include_str!("../../../../examples/ipv6.toml");
    let running = parse(example).unwrap().plan;
    let wanted = parse(&merged(example.parse().unwrap(), ipv6_policy()).to_string()).unwrap().plan;
    let stored = serde_json::to_string(&Policy::steps(&running, &wanted).unwrap().pop()).unwrap();
    let applied = running.with_policy(&serde_json::from_str(&stored).unwrap()).unwrap();
    assert_eq!(Value::try_from(applied.settings().ipv6).unwrap(), ipv6_policy()["ipv6"]);
}

#[test]
fn the_narrowest_network_limits_the_path() {
    for (changes, mtu) in [
        (toml! { wire.mtu = 1400 }, 1350),
        (toml! { cluster.mtu = 1300 }, 1236),
        (toml! { wire.mtu = 9000 cluster.mtu = 9000 }, 1500),
        (toml! { wire.mtu = 9000 path.mtu = 4000 }, 4000),
        (toml! { wire.mtu = 1400 path.mtu = 4000 }, 1350),
    ] {
        assert_eq!(plan_of(changes.clone()).mtu(), mtu, "with {changes}");
    }
}
