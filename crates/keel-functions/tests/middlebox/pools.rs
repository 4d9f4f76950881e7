//! Named pools, however small, and addresses that are excluded.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};

use keel_functions::{Plan, Policy, Settings};
use keel_state::ShardId;

use crate::rig::{Rig, settings};
use crate::wire::{SERVER, subscriber, udp};

const SHARDS: u16 = 12;

/// A cluster whose subscribers of `prefixes` have a pool of these `addresses`.
fn small(addresses: &str, prefixes: &[&str]) -> String {
    format!(
        "nat.pool = ['198.18.0.0/27']\nnat.pools = [{{ name = 'small', addresses = ['{addresses}'] }}]
         subscribers.classes = [{{ name = 'few', prefixes = {prefixes:?}, pool = 'small' }}]\n"
    )
}

/// Opens a flow for each of so many subscribers, and returns the addresses that they got.
fn addresses_for(rig: &mut Rig, first: Ipv4Addr, count: usize, port: u16) -> BTreeSet<Ipv4Addr> {
    let open = |inside| {
        let external = rig.open(inside).unwrap();
        assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(inside));
        *external.ip()
    };
    (first..).take(count).map(|address| SocketAddrV4::new(address, port)).map(open).collect()
}

fn refusal(rig: &Rig, changes: &str) -> String {
    let wanted = Plan::new(settings(changes), SHARDS).unwrap();
    Policy::steps(rig.pair.owner().function().plan(), &wanted).unwrap_err().to_string()
}

#[test]
fn a_new_prefix_is_pinned_to_the_shards_of_a_small_pool_and_stays_there() {
    let both = "subscribers.prefixes = ['100.64.0.0/10', '10.1.0.0/24']\n";
    let (usual, first) = ("nat.pool = ['198.18.0.0/27']\n", Ipv4Addr::new(10, 1, 0, 0));
    let with = |addresses| small(addresses, &["10.1.0.0/24"]) + both;
    for founding in [usual, &with("203.0.113.0/30")] {
        let mut rig = Rig::sharded(SHARDS, founding);
        let pinned = rig.apply(&with("203.0.113.0/30"));
        let four = addresses_for(&mut rig, first, 100, 1);
        assert_eq!(four, (Ipv4Addr::new(203, 0, 113, 0)..).take(4).collect());
        rig.apply(&(with("203.0.113.0/29") + "nat.exclude = ['203.0.113.2']"));
        assert_eq!(addresses_for(&mut rig, first, 256, 2).len(), 7);
        let plan = rig.apply(&format!("{usual}{both}"));
        assert!((first..).take(256).all(|it| plan.shard_of_subscriber(it) == pinned.shard_of_subscriber(it)));
        assert_eq!(addresses_for(&mut rig, first, 100, 1), four);
        assert!(addresses_for(&mut rig, first, 256, 3).iter().all(|it| it.octets()[0] == 198));
    }
}

#[test]
fn a_small_pool_takes_as_many_running_subscribers_as_it_has_addresses() {
    let mut rig = Rig::sharded(SHARDS, "nat.pool = ['198.18.0.0/27']");
    let (first, hosts) = (*subscriber(1, 0).ip(), ["100.64.0.1", "100.64.0.2", "100.64.0.3", "100.64.0.4"]);
    let before = addresses_for(&mut rig, first, 4, 9);
    for count in 1..=4 {
        rig.apply(&small("203.0.113.0/30", &hosts[..count]));
        assert!(addresses_for(&mut rig, first, count, count as u16).iter().all(|it| it.octets()[0] == 203));
    }
    assert_eq!(addresses_for(&mut rig, first, 4, 9), before);
    let error = refusal(&rig, &small("203.0.113.0/30", &["100.64.0.0/24"]));
    for words in [
        r#"`nat.pools["small"].addresses` leaves 8 of the 12 shards"#,
        "203.0.113.0/30",
        "add 8 new addresses",
    ] {
        assert!(error.contains(words), "{error}");
    }
    let plan = rig.apply(&small("203.0.113.0-203.0.113.11", &["100.64.0.0/24"]));
    assert_eq!(addresses_for(&mut rig, first, 200, 10).len(), 12);
    let usage = (0..SHARDS)
        .map(ShardId)
        .flat_map(|it| rig.pair.owner().store(it).unwrap().derived().pool_usage(&plan, it));
    let usage = usage.filter(|&(name, _)| name == "small").map(|(_, it)| it).reduce(|a, b| a + b).unwrap();
    assert_eq!((usage.addresses, usage.blocks, usage.blocks_taken), (12, 12 * 1008, 200));
}

#[test]
fn new_flows_leave_an_excluded_address_at_once_and_a_retired_one_when_the_old_have_ended() {
    let with = |addresses: &str| small(addresses, &["100.64.0.0/24"]);
    for base in [with("203.0.113.0/31"), "nat.pool = ['203.0.113.0/31']\n".to_owned()] {
        let mut rig = Rig::new(&base);
        let old = rig.open(subscriber(1, 1)).unwrap();
        let other = Ipv4Addr::from_bits(old.ip().to_bits() ^ 1);
        rig.apply(&base.replace("203.0.113.0/31", &other.to_string()));
        assert_eq!(rig.open(subscriber(1, 2)).unwrap().ip(), old.ip());
        let plan = rig.apply(&format!("{base}nat.exclude = ['{}']", old.ip()));
        assert_eq!((rig.open(subscriber(1, 1)), *rig.open(subscriber(1, 3)).unwrap().ip()), (Ok(old), other));
        let shown = Plan::new(plan.settings(), 1).unwrap();
        let [mut next] = Policy::steps(&plan, &shown).unwrap().try_into().unwrap();
        next.version -= 1;
        assert_eq!(format!("{next:?}"), format!("{:?}", plan.policy()));
        // It is released only once it has left its pool.
        assert_eq!(rig.release().draining(), []);
        rig.apply(&base.replace("203.0.113.0/31", &other.to_string()));
        assert_eq!(rig.release().draining().len(), 1);
        [301.0, 121.0].into_iter().for_each(|seconds| rig.wait(seconds));
        assert_eq!(rig.release().draining(), []);
    }
}

#[test]
fn a_subscriber_with_flows_on_two_addresses_gets_its_new_ports_on_one() {
    const POOL: &str = "nat.pool = ['203.0.113.0/31']\n";
    let next_address = |excluded_in_turn: [&str; 2]| {
        let mut rig = Rig::new(POOL);
        for (port, address) in (1..).zip(excluded_in_turn) {
            rig.apply(&format!("{POOL}nat.exclude = ['{address}']"));
            rig.open(subscriber(1, port)).unwrap();
        }
        rig.apply(POOL);
        *rig.open(subscriber(1, 3)).unwrap().ip()
    };
    // A new backup may get the same records in either order.
    assert_eq!(next_address(["203.0.113.0", "203.0.113.1"]), next_address(["203.0.113.1", "203.0.113.0"]));
}

#[test]
fn new_subscribers_are_spread_over_added_addresses_at_once() {
    let mut rig = Rig::sharded(2, "nat.pool = ['198.18.0.0/29']");
    rig.apply("nat.pool = ['198.18.0.0/28']");
    let on_added = (0..1000).filter(|&n| rig.open(subscriber(n, 1)).unwrap().ip().octets()[3] >= 8).count();
    assert!((450..550).contains(&on_added), "{on_added}");
}

#[test]
fn an_address_can_be_excluded_beside_a_pool_of_one_whichever_shard_that_is_in() {
    for host in 1..40 {
        let sold = small("203.0.113.9", &[&format!("100.64.1.{host}")]);
        let excluding = sold.clone() + "nat.exclude = ['198.18.0.5']";
        let subscriber = Ipv4Addr::new(100, 64, 1, host);
        let founded = Plan::new(settings(&excluding), SHARDS).unwrap();
        let running = applied(&Plan::new(settings(&sold), SHARDS).unwrap(), settings(&excluding));
        for plan in [founded, running] {
            assert_eq!(plan.addresses_for(subscriber), [Ipv4Addr::new(203, 0, 113, 9)]);
        }
    }
}

fn applied(running: &Plan, file: Settings) -> Plan {
    let steps = Policy::steps(running, &Plan::new(file, SHARDS).unwrap()).unwrap();
    running.with_policy(steps.last().unwrap()).unwrap()
}

/// As `keel policy show` prints it.
fn shown(plan: &Plan) -> Settings {
    let mut file = plan.settings();
    file.nat.placement = Some(plan.placement());
    toml::from_str(&toml::to_string(&file).unwrap()).unwrap()
}

/// The shard and the external addresses of some subscribers of each prefix.
fn places(plan: &Plan) -> Vec<(ShardId, Vec<Ipv4Addr>)> {
    let subscribers =
        [[100, 64, 1, 0], [10, 1, 0, 0]].into_iter().flat_map(|it| (Ipv4Addr::from(it)..).take(256));
    subscribers.map(|it| (plan.shard_of_subscriber(it), plan.addresses_for(it))).collect()
}

#[test]
fn the_file_that_is_shown_founds_a_cluster_with_everything_where_it_was() {
    for placement in ["", "nat.placement.lanes = false"] {
        is_rebuilt_after_each_change(placement);
    }
}

#[test]
fn the_file_that_is_shown_of_an_unchanged_pool_founds_a_cluster_with_a_smaller_one() {
    let mut file = shown(&Plan::new(settings("nat.pool = ['198.18.0.0/24']"), SHARDS).unwrap());
    file.nat.pool = vec!["198.18.0.0/25".parse().unwrap()];
    assert_eq!(Plan::new(file, SHARDS).unwrap().fixed_settings()["nat.pool"], "198.18.0.0/25");
}

#[test]
fn the_file_that_is_shown_of_a_split_pool_says_what_to_remove_for_more_shards() {
    let split = "nat.pool = ['198.18.0.0/25']\nnat.pools = [{ name = 'b', addresses = ['198.18.0.128/25'] }]";
    let running = Plan::new(settings("nat.pool = ['198.18.0.0/24']"), 1).unwrap();
    let running = running.with_policy(
        Policy::steps(&running, &Plan::new(settings(split), 1).unwrap()).unwrap().last().unwrap(),
    );
    let error = Plan::new(shown(&running.unwrap()), 2).unwrap_err().to_string();
    assert!(error.contains("`nat.placement`") && error.contains("remove it"), "{error}");
}

#[test]
fn the_file_that_is_shown_of_a_changed_pool_says_what_to_remove_for_a_smaller_one() {
    let founded = Plan::new(settings("nat.pool = ['198.18.0.0/24']"), SHARDS).unwrap();
    let others = "198.18.0.248/29";
    for change in [
        format!(
            "nat.pool = ['198.18.0.0-198.18.0.247']\nnat.pools = [{{ name = 'b', addresses = ['{others}'] }}]"
        ),
        "nat.pool = ['198.18.0.0-198.18.0.247']".to_owned(),
    ] {
        let refusal = |pool: &str| {
            let mut file = shown(&applied(&founded, settings(&change)));
            file.nat.pool = vec![pool.parse().unwrap()];
            Plan::new(file, SHARDS).unwrap_err().to_string()
        };
        let error = refusal("198.18.0.0/27");
        assert!(error.contains("with no address") && error.contains("remove `nat.placement`"), "{error}");
        let error = refusal("198.18.0.0/29");
        assert!(!error.contains("nat.placement"), "that would not help: {error}");
    }
}

fn is_rebuilt_after_each_change(placement: &str) {
    let pinning = |addresses| {
        small(addresses, &["10.1.0.0/24"]) + "subscribers.prefixes = ['100.64.0.0/10', '10.1.0.0/24']\n"
    };
    let mut running =
        Plan::new(settings(&format!("nat.pool = ['198.18.0.0/27']\n{placement}")), SHARDS).unwrap();
    for change in [
        "nat.pool = ['198.18.0.0/27']".to_owned(),
        "nat.pool = ['198.18.0.0/27']\nnat.exclude = ['198.18.0.7']".to_owned(),
        "nat.pool = ['198.18.0.0/27', '198.18.1.0/26']".to_owned(),
        "nat.pool = ['198.18.1.0/26']".to_owned(),
        pinning("203.0.113.0/30"),
        pinning("203.0.113.0/29") + "nat.exclude = ['203.0.113.2', '198.18.0.9']",
        "nat.pool = ['198.18.0.0/27']\nsubscribers.prefixes = ['100.64.0.0/10', '10.1.0.0/24']".to_owned(),
    ] {
        running = applied(&running, settings(&change));
        assert_eq!(running.has_lanes(), placement.is_empty());
        let rebuilt = Plan::new(shown(&running), SHARDS).unwrap();
        assert!(places(&rebuilt) == places(&running), "founded after {change}");
        assert!(places(&applied(&running, shown(&running))) == places(&running), "applied after {change}");
        assert_eq!(rebuilt.fixed_settings(), running.fixed_settings());

        // A cluster whose policy was lost knows only its founding pool.
        let founding = vec!["198.18.0.0/27".parse().unwrap()];
        let bare = rebuilt.with_policy(&rebuilt.policy().clone().founded_with(founding));
        assert!(places(&applied(&bare.unwrap(), shown(&running))) == places(&running), "lost after {change}");
    }
    let error = Plan::new(shown(&running), SHARDS + 1).unwrap_err().to_string();
    assert!(error.contains("`nat.placement`") && error.contains("remove it"), "{error}");
}

#[test]
fn an_error_names_the_pool_its_value_and_the_remedy() {
    let pools = |a: &str, b: &str| {
        format!("nat.pools = [{{ name = 'a', addresses = [{a}] }}, {{ name = 'b', addresses = [{b}] }}]")
    };
    for (changes, message) in [
        (
            pools("'10.0.0.0/24'", "'10.0.0.9'"),
            r#"`nat.pools["b"].addresses` has 10.0.0.9/32, which overlaps 10.0.0.0/24 in `nat.pools["a"].addresses`; list each"#,
        ),
        (
            pools("'10.0.0.1'", "'198.18.0.0/30'"),
            r#"`nat.pool` has 198.18.0.1/32, which overlaps 198.18.0.0/30 in `nat.pools["b"]"#,
        ),
        (pools("'10.0.0.1'", ""), r#"`nat.pools["b"].addresses` is empty"#),
        (pools("'10.0.0.1'", "'100.64.0.1'"), "overlaps 100.64.0.0/10 in `subscribers.prefixes`"),
        (pools("'10.0.0.1'", "'224.0.0.1'"), "multicast"),
        (pools("'10.0.0.1'", "'11.0.0.0/8'"), "has 16777216 addresses"),
        ("nat.exclude = ['198.18.0.2']".to_owned(), "`nat.exclude` has 198.18.0.2/32, which is in no pool"),
        ("nat.exclude = ['198.18.0.1']".to_owned(), "which is all of `nat.pool`"),
        (small("10.0.0.1", &["100.64.0.1"]) + "nat.exclude = ['10.0.0.1']", "leaves 1 of the 1 shards"),
    ] {
        let error = Plan::new(settings(&changes), 1).unwrap_err().to_string();
        assert!(error.contains(message), "{error}");
    }
}
