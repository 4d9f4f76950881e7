//! What is announced to the outside routers, which may import only the prefixes that the operator wrote.

use std::net::{IpAddr, Ipv4Addr};

use keel_functions::{Plan, Policy};
use keel_state::Format;

use crate::rig::settings;

const POOL: &str = "nat.pool = ['198.18.0.0/24']\n";

fn founded(file: &str) -> Plan {
    Plan::new(settings(file), 4).unwrap()
}

fn steps(running: &Plan, file: &str) -> Vec<Plan> {
    let steps = Policy::steps(running, &founded(file)).unwrap();
    steps.iter().map(|step| running.with_policy(step).unwrap()).collect()
}

fn applied(running: &Plan, file: &str) -> Plan {
    steps(running, file).pop().unwrap()
}

fn released(running: &Plan, vacated: &str) -> Plan {
    running.with_policy(&Policy::releasing(running, &[vacated.parse().unwrap()])).unwrap()
}

fn routes(plan: &Plan) -> String {
    Vec::from_iter(plan.outside_routes().iter().map(ToString::to_string)).join(" ")
}

#[test]
fn an_excluded_address_stays_the_clusters_and_in_its_pools_route() {
    let excluding = format!("{POOL}nat.exclude = ['198.18.0.63']");
    let plan = released(&applied(&founded(POOL), &excluding), "198.18.0.63");
    assert!(plan.draining().is_empty() && plan.is_in_pool([198, 18, 0, 63].into()));
    for plan in [founded(&excluding), applied(&plan, &excluding), plan] {
        assert_eq!(routes(&plan), "198.18.0.0/24");
    }
}

#[test]
fn an_excluded_address_that_an_earlier_release_let_go_comes_back() {
    let excluding = format!("{POOL}nat.exclude = ['198.18.0.63']");
    let plan = applied(&founded(POOL), &excluding);
    let stored = serde_json::to_string(plan.policy())
        .unwrap()
        .replace(r#""released":[]"#, r#""released":["198.18.0.63"]"#);
    let plan = plan.with_policy(&serde_json::from_str(&stored).unwrap()).unwrap();
    // That release announced the pieces around it.
    let pieces = "198.18.0.0/27 198.18.0.32/28 198.18.0.48/29 198.18.0.56/30 198.18.0.60/31 198.18.0.62/32 198.18.0.64/26 198.18.0.128/25";
    assert_eq!(routes(&plan), format!("198.18.0.0/24 {pieces}"));
    assert!(!plan.is_in_pool([198, 18, 0, 63].into()));
    assert!(applied(&plan, &excluding).is_in_pool([198, 18, 0, 63].into()));
}

#[test]
fn a_small_pool_is_announced_with_its_spare_addresses() {
    let small = "nat.pools = [{ name = 'small', addresses = ['198.18.4.0/31'] }]
        subscribers.classes = [{ name = 'small', prefixes = ['100.64.0.9'], pool = 'small' }]";
    let plan = applied(&founded(POOL), &format!("{POOL}{small}"));
    assert!(!plan.is_in_pool([198, 18, 4, 1].into()));
    assert_eq!(routes(&plan), "198.18.0.0/24 198.18.4.0/31");
}

#[test]
fn neighbours_are_announced_as_they_were_written_from_the_first_step_on() {
    let three = "nat.pool = ['198.18.0.0/24', '198.18.2.0/24', '198.18.3.0/24']";
    let steps = steps(&founded(POOL), three);
    assert_eq!(steps.len(), 2);
    for plan in steps.iter().chain([&founded(three), &Plan::new(steps[1].settings(), 4).unwrap()]) {
        assert_eq!(routes(plan), "198.18.0.0/24 198.18.2.0/24 198.18.3.0/24");
    }
}

#[test]
fn a_route_outlasts_any_change_until_the_last_of_its_retired_addresses_is_released() {
    let plan = applied(&founded(POOL), "nat.pool = ['198.18.0.0/24', '198.18.2.0/23']");
    let split = "nat.pool = ['198.18.0.0/24', '198.18.2.0/24']\nnat.pools = [{ name = 'b', addresses = ['198.18.3.0/24'] }]";
    let plan = applied(&plan, split);
    assert_eq!(routes(&plan), "198.18.0.0/24 198.18.2.0/23 198.18.2.0/24 198.18.3.0/24");
    let plan = released(&applied(&plan, "nat.pool = ['198.18.2.0/24']"), "198.18.0.0-198.18.3.9");
    assert_eq!(routes(&plan), "198.18.2.0/23 198.18.2.0/24 198.18.3.0/24");
    let plan = released(&plan, "198.18.3.0/24");
    assert_eq!(routes(&plan), "198.18.2.0/24");
    assert!(!serde_json::to_string(plan.policy()).unwrap().contains("former_routes"));
}

#[test]
fn what_format_16_announced_for_adjoining_pools_outlasts_the_upgrade_and_later_changes() {
    let file =
        "nat.pool = ['198.18.0.0/25']\nnat.pools = [{ name = 'b', addresses = ['198.18.0.128/25'] }]\n";
    let new = founded(file);
    assert_eq!(routes(&new), "198.18.0.0/25 198.18.0.128/25");
    let upgraded = new.with_policy(&new.policy().clone().in_format(Format::of_runtime(16))).unwrap();
    let changed = applied(&upgraded, &format!("{file}nat.exclude = ['198.18.0.9']"));
    let retiring = released(&applied(&changed, "nat.pool = ['198.18.0.0/25']"), "198.18.0.200");
    for plan in [&upgraded, &changed, &retiring] {
        assert_eq!(routes(plan), "198.18.0.0/24 198.18.0.0/25 198.18.0.128/25");
    }
    assert!(!serde_json::to_string(applied(&upgraded, file).policy()).unwrap().contains("former_routes"));
    assert_eq!(routes(&released(&retiring, "198.18.0.128/25")), "198.18.0.0/25");
}

#[test]
fn without_former_routes_every_address_that_is_draining_is_still_announced() {
    let plan = applied(
        &applied(&founded(POOL), "nat.pool = ['198.18.0.0/24', '198.18.2.0/24']"),
        "nat.pool = ['198.18.0.32-198.18.0.223']",
    );
    let plan = plan.with_policy(&plan.policy().clone().in_format(Format::of_runtime(16))).unwrap();
    assert_eq!(
        routes(&plan),
        "198.18.0.0/24 198.18.0.32/27 198.18.0.64/26 198.18.0.128/26 198.18.0.192/27 198.18.2.0/24"
    );
}

#[test]
fn subscribers_that_are_not_translated_are_announced_for_as_long_as_they_are_subscribers() {
    let public = "subscribers.prefixes = ['100.64.0.0/10', '203.0.113.0/24']\n";
    let class =
        "subscribers.classes = [{ name = 'public', prefixes = ['203.0.113.0/25'], translate = false }]";
    let plan = applied(&founded(POOL), &format!("{POOL}{public}{class}"));
    // Their open flows keep their own addresses.
    let translated = applied(&plan, &format!("{POOL}{public}"));
    assert_eq!([&plan, &translated].map(routes), ["198.18.0.0/24 203.0.113.0/25"; 2]);
    assert_eq!(routes(&applied(&translated, POOL)), "198.18.0.0/24");

    let firewall = |prefixes: &str| format!("nat.enabled = false\nsubscribers.prefixes = [{prefixes}]");
    let plan = applied(&founded(&firewall("'203.0.113.0/25'")), &firewall("'203.0.113.0/24'"));
    assert_eq!(routes(&plan), "203.0.113.0/24 203.0.113.0/25");
}

const TWO_ENTRIES: &str = "subscribers.prefixes = ['100.64.0.0/10', '203.0.113.0/24', '10.0.0.0/8']\n";

/// No two of the members adjoin.
fn untranslated(members: std::ops::Range<u32>) -> String {
    let members = Vec::from_iter(members.map(|n| Ipv4Addr::from_bits(0x6450_0000 + 2 * n).to_string()));
    format!(
        "{POOL}{TWO_ENTRIES}subscribers.classes = [{{ name = 'u', prefixes = {members:?}, translate = false }}]"
    )
}

#[test]
fn many_members_that_are_not_translated_are_announced_by_the_subscribers_prefix_around_them() {
    let new = founded(&untranslated(0..15_000));
    let upgraded = new.with_policy(&new.policy().clone().in_format(Format::of_runtime(16))).unwrap();
    let changed = applied(&upgraded, &untranslated(7_000..16_000));
    assert_eq!([&new, &upgraded, &changed].map(routes), ["100.64.0.0/10 198.18.0.0/24"; 3]);
}

#[test]
fn members_that_come_and_go_keep_a_route_but_leave_no_pile_of_them() {
    let mut plan = founded(&untranslated(0..2));
    for first in 1..200 {
        plan = applied(&plan, &untranslated(first..first + 2));
        let routes = plan.outside_routes();
        assert!(routes.len() <= 40, "{routes:?}");
        for member in (0..first + 2).map(|n| IpAddr::from(Ipv4Addr::from_bits(0x6450_0000 + 2 * n))) {
            assert!(routes.iter().any(|it| it.contains(&member)), "{member} is not in {routes:?}");
        }
    }
}

#[test]
fn the_route_of_a_member_that_has_left_can_be_released_and_no_other() {
    let plan = applied(&founded(&untranslated(0..2)), &untranslated(1..2));
    let left = plan.routes_of_former_members();
    assert_eq!(left, ["100.80.0.0/32".parse().unwrap()]);
    let plan = plan.with_policy(&Policy::releasing(&plan, &[]).without_routes(&left)).unwrap();
    assert_eq!(routes(&plan), "100.80.0.2/32 198.18.0.0/24");
    assert!(!serde_json::to_string(plan.policy()).unwrap().contains("former_routes"));

    // A router may have been told only of the form that a present member was announced in.
    let many = applied(&plan, &untranslated(0..100));
    let few = applied(&many, &untranslated(1..2));
    assert_eq!([&many, &few].map(Plan::routes_of_former_members), [[]; 2]);
    let none = applied(&few, &format!("{POOL}{TWO_ENTRIES}"));
    assert_eq!(none.routes_of_former_members().len(), 2);
}
