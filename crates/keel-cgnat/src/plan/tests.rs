use keel_functions::{LogSettings, Plan};
use keel_node::commands::as_file;
use keel_node::config::Config;
use keel_node::config::policy::{first, successor, text};

use super::*;
use crate::config::NatSections;

const FORMAT: Format = keel_state::Formats::RUNTIME.newest;

fn plan_of(settings: &str, shards: u16) -> Arc<dyn function::Plan> {
    Arc::new(NodePlan::new(
        Plan::new(toml::from_str(settings).unwrap(), shards).unwrap(),
        LogSettings::default(),
        None,
    ))
}

fn file(pool: &str) -> Arc<dyn function::Plan> {
    let settings = format!("subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = [{pool}]");
    plan_of(&settings, 2)
}

#[test]
fn running_and_starting_nodes_refuse_the_same_versions() {
    let file = file("'198.18.0.0/30'");
    let own = text(file.policy());
    let numbered = |version: u64| own.replace(":0,", &format!(":{version},")).replace("300.0", "30.0");
    for (stored, is_good) in
        [(own.clone(), true), (numbered(0), false), (numbered(1000), true), (numbered(1 << 62), false)]
    {
        let verdicts = [successor(&*file, stored.as_bytes()), first(&*file, stored.as_bytes(), None)];
        assert_eq!(verdicts.map(|it| it.is_ok()), [is_good; 2], "{stored}");
    }
}

#[test]
fn the_pool_never_grows_until_etcd_could_not_replace_the_policy() {
    const ETCD_REQUEST: usize = 3 << 19;
    let file = |ranges: usize| {
        let pool: Vec<_> = (0..ranges).map(|n| format!("198.{}.0.0/20", 100 + n)).collect();
        let settings = format!("subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = {pool:?}");
        plan_of(&settings, 4096)
    };
    let (mut running, mut ranges) = (file(1), 1);
    while let Ok(steps) = running.steps_to(&*file(ranges + 1), FORMAT) {
        assert!(steps.iter().all(|step| 2 * text(step).len() < ETCD_REQUEST), "after {ranges} additions");
        (running, ranges) = (running.with_policy(steps.last().unwrap()).unwrap(), ranges + 1);
    }
    assert!(ranges > 5, "only {ranges} ranges");
    running.steps_to(&*file(ranges), FORMAT).expect("other changes can still be made");
}

#[test]
fn a_running_node_refuses_what_no_apply_made() {
    let founded = file("'198.18.0.0/30'");
    let steps = founded.steps_to(&*file("'198.18.0.0/30', '198.18.1.1'"), FORMAT).unwrap();
    let (running, stored) = (founded.with_policy(&steps[1]).unwrap(), text(&steps[1]));
    let next = stored.replace(r#""version":2"#, r#""version":3"#);
    for good in [&text(&steps[0]), &stored, &next] {
        assert!(successor(&*running, good.as_bytes()).is_ok(), "{good}");
    }
    for (bad, words) in [
        (String::new(), "cannot be read"),
        (next[..40].to_owned(), "cannot be read"),
        (next.replace(":3,", &format!(":{},", u64::MAX)), "too far ahead"),
        (next.replace(":3,", &format!(":{},", u64::MAX / 2 - 1)), "too far ahead"),
        (next.replace(":3,", ":0,"), "version 0"),
        (next.replace("300.0", "-1.0"), "does not fit"),
        (next.replace("198.18.0.0/30", "198.18.0.0/29"), "other shards"),
        (next.replace(",0]]", ",1]]"), "other shards"),
        (stored.replace("300.0", "30.0"), "without a new version"),
    ] {
        let error = successor(&*running, bad.as_bytes()).err().expect(&bad).to_string();
        assert!(error.contains(words), "{bad}: {error}");
    }
}

const EXAMPLE: &str = include_str!("../../../../examples/keel.toml");

fn parse(text: &str) -> Config {
    Config::parse::<NatSections>(text, |_| Ok("0".repeat(64).parse()?)).expect(text)
}

#[test]
fn the_first_entry_of_each_list_can_be_added_as_the_manual_writes_it() {
    let file = parse(EXAMPLE);
    for entry in [
        "[[firewall.rules]]\naction = 'drop'",
        "[[nat.bypass]]\ndestination = '198.19.0.1'",
        "[[timeouts.udp_by_port]]\ndestination_ports = 500\nidle_s = 900",
    ] {
        let edited = parse(&format!("{}\n{entry}", as_file(&file, &*file.plan, FORMAT).unwrap()));
        assert!(policy::differs(&*file.plan, &*edited.plan), "{entry}");
    }
}

#[test]
fn what_is_shown_would_change_nothing_whatever_was_added_and_retired() {
    let file = parse(EXAMPLE);
    let mut wanted: Table = EXAMPLE.parse().unwrap();
    wanted.extend(toml::toml! {
            timeouts = { udp_s = 0.25 }
            nat = { pool = ["198.18.0.1-198.18.0.255", "198.18.7.0/25"], block_limit = 3, bypass = [{ destination = "198.19.0.0/24" }] }
            firewall = { pass_protocols = [47], rules = [{ action = "drop", protocol = "udp", source = "100.64.0.0/24", destination_ports = "5-7" }] }
        });
    let wanted = parse(&wanted.to_string());
    let in_force = file.plan.with_policy(file.plan.steps_to(&*wanted.plan, FORMAT).unwrap().last().unwrap());
    let in_force = in_force.unwrap();
    assert!(policy::differs(&*file.plan, &*in_force) && !policy::differs(&*wanted.plan, &*in_force));

    // The second time, the file has a `based_on_version` already.
    let shown =
        parse(&as_file(&parse(&as_file(&file, &*file.plan, FORMAT).unwrap()), &*in_force, FORMAT).unwrap());
    assert_eq!(shown.based_on_version(), Some(in_force.policy().version));
    let [mut next] = in_force.steps_to(&*shown.plan, FORMAT).unwrap().try_into().unwrap();
    next.version -= 1;
    assert_eq!(policy::text(&next), policy::text(in_force.policy()));
    let own = |config: &Config| {
        format!(
            "{:?}",
            (&config.node, &config.cluster, &config.wire, &config.plan.downcast::<NodePlan>().log)
        )
    };
    assert_eq!(own(&shown), own(&file));
}

#[test]
fn a_release_from_a_named_pool_leaves_nothing_for_the_same_file_to_change() {
    let file = |addresses| {
        let rest = "subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['198.18.0.0/30']";
        plan_of(&format!("{rest}\nnat.pools = [{{ name = 'b', addresses = ['{addresses}'] }}]"), 2)
    };
    let (founded, wanted) = (file("198.18.1.0/29"), file("198.18.1.0/30"));
    let last_step = |from: &dyn function::Plan| from.steps_to(&*wanted, FORMAT).unwrap().pop().unwrap();
    let retired = founded.with_policy(&last_step(&*founded)).unwrap();
    let release =
        Policy::of(&keel_functions::Policy::releasing(within(&*retired), &within(&*retired).draining()));
    assert_ne!(release.settings, retired.policy().settings);
    assert_eq!(last_step(&*retired.with_policy(&release).unwrap()).settings, release.settings);
}

#[test]
fn a_second_nat64_prefix_may_be_taken_away_on_purpose_but_not_by_going_back() {
    let [one, both] = ["", ", '2001:db8:64::/96'"].map(|more| {
        let settings = format!(
            "subscribers.prefixes = []\nnat.pool = ['198.18.0.1']
             ipv6 = {{ prefixes = [{{ prefix = '2001:db8:100::/40', subscriber_length = 56 }}], icmp_source = '2001:db8::1', nat64.prefixes = ['64:ff9b::/96'{more}] }}"
        );
        plan_of(&settings, 1)
    });
    assert!(both.check_keeps_flows(&*one).is_ok() && one.check_return_keeps_flows(&*both).is_ok());
    assert!(both.check_return_keeps_flows(&*one).is_err());
}

#[test]
fn the_rest_of_ports_is_in_the_policy() {
    let with_rest = |seconds: u64| {
        let nat = format!("nat = {{ pool = ['198.18.0.0/30'], port_rest_s = {seconds} }}");
        plan_of(&format!("subscribers.prefixes = ['100.64.0.0/10']\n{nat}"), 2)
    };
    let (own, wanted) = (with_rest(1), with_rest(600));
    let running = own.with_policy(&own.policy_with_rest(own.rest())).unwrap();
    let stored = text(&running.steps_to(&*wanted, FORMAT).unwrap()[0]);
    assert!(stored.contains("port_rest_s"));
    let in_force = successor(&*running, stored.as_bytes()).unwrap();
    assert_eq!(in_force.rest().as_secs(), 600);
    assert!(policy::differs(&*own, &*in_force));
    // So it is when a trial is undone, to a version that had none.
    let back = in_force.steps_to(&*in_force.with_policy(own.policy()).unwrap(), FORMAT).unwrap();
    assert_eq!(in_force.with_policy(&back[0]).unwrap().rest().as_secs(), 1);
}

#[test]
fn the_collector_that_is_over_udp_is_named() {
    let log = "directory = 'blocks'\ncollector = '192.0.2.1:514'\nprotocol = 'syslog-tcp'\n\
               more_collectors = [{ name = 'siem', address = '192.0.2.2:514', protocol = 'syslog-udp' }]";
    let settings = toml::from_str("subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['198.18.0.0/30']");
    let plan = NodePlan::new(Plan::new(settings.unwrap(), 2).unwrap(), toml::from_str(log).unwrap(), None);
    let warnings = function::Plan::warnings(&plan);
    assert!(
        matches!(&warnings[..], [it] if it.starts_with("`log.more_collectors[\"siem\"].protocol` is over UDP")),
        "{warnings:?}"
    );
}

#[test]
fn a_new_version_avoids_a_blackholed_address_from_the_start_unless_that_has_been_released() {
    let (first, address) = (file("'198.18.0.0/28'"), [198, 18, 0, 1].into());
    first.downcast::<NodePlan>().avoided().push(address);
    let next = successor(&*first, text(first.policy()).replace(":0,", ":2,").as_bytes()).unwrap();
    let next = next.downcast::<NodePlan>();
    let excluded = |plan: &Plan| serde_json::to_string(plan.policy()).unwrap().contains("198.18.0.1/32");
    assert!(!excluded(&next.plan) && excluded(next.for_worker()));
    first.downcast::<NodePlan>().avoided().clear();
    assert!(!excluded(next.for_worker()));
}

#[test]
fn as_many_one_to_one_addresses_as_are_promised_fit_the_policy_and_leave_checkpoints_short() {
    let base = "subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = ['198.18.0.0/24']\n\
                nat.pools = [{ name = 'static', addresses = ['198.21.0.0/16'] }]";
    let paired =
        format!("{base}\nnat.one_to_one = [{{ inside = '100.80.0.0/16', external = '198.21.0.0/16' }}]");
    let mut running = file("'198.18.0.0/24'");
    for wanted in [&paired, base] {
        running = running
            .with_policy(running.steps_to(&*plan_of(wanted, 2), FORMAT).unwrap().last().unwrap())
            .unwrap();
        let (plan, shard) = (within(&*running), ShardId(1));
        let (ranges, _, followers) = plan.addresses_in_short(shard);
        assert!(ranges.len() < 10, "{} ranges", ranges.len());
        for address in (std::net::Ipv4Addr::new(198, 20, 255, 0)..).take(70_000).step_by(37) {
            let is_named = followers.iter().any(|it| it.contains(address));
            assert_eq!(is_named, plan.shard_of_external(address) == Some(shard), "{address}");
        }
    }
}
