//! What `keel policy show` prints is the stored policy, whatever the node's own file has, and founds the same cluster again.

use std::net::Ipv4Addr;
use std::sync::Arc;

use keel_node::commands::as_file;
use keel_node::config::{Config, policy};
use keel_node::function::{Plan, Policy};
use keel_state::{Format, Formats, ShardId};
use rand::prelude::*;
use toml::{Table, Value};

use super::within;
use crate::config::NatSections;

const FORMAT: Format = Formats::RUNTIME.newest;
const WITH_IPV6: &str = include_str!("../../../../examples/ipv6.toml");
const RADIUS: &str = "radius = { listen = '192.0.2.10:1813', clients = [{ address = '192.0.2.56', secret_file = 'bng.secret' }] }";
const PCP: &str = "pcp.address = '192.0.0.9'";

fn table(text: &str) -> Table {
    text.parse().expect(text)
}

fn section<'a>(file: &'a mut Table, name: &str) -> &'a mut Table {
    file.entry(name).or_insert(Table::new().into()).as_table_mut().unwrap()
}

fn merge(file: &mut Table, changes: &str) {
    for (name, changed) in table(changes) {
        section(file, &name).extend(changed.as_table().unwrap().clone());
    }
}

/// Gives a file all that IPv6 needs, or takes that away.
fn set_ipv6(file: &mut Table, has_ipv6: bool) {
    let mut example = table(WITH_IPV6);
    if !has_ipv6 {
        let lines = WITH_IPV6.lines().filter(|line| !line.starts_with("ipv6_address"));
        example = table(&Vec::from_iter(lines).join("\n"));
        example.remove("ipv6");
    }
    file.remove("ipv6");
    file.extend(example.into_iter().filter(|(name, _)| ["wire", "ipv6"].contains(&&**name)));
}

fn example(has_ipv6: bool, changes: &str) -> Table {
    let mut file = table(WITH_IPV6);
    set_ipv6(&mut file, has_ipv6);
    merge(&mut file, "cluster.shards = 8\nlog.directory = 'blocks'\nnat.pool = ['198.18.0.0/24']");
    merge(&mut file, changes);
    file
}

fn load(file: &Table) -> anyhow::Result<Config> {
    Config::parse::<NatSections>(&file.to_string(), |_| Ok("0".repeat(64).parse()?))
}

fn shown(node: &Config, in_force: &dyn Plan) -> Table {
    table(&as_file(node, in_force, FORMAT).unwrap())
}

fn founded(file: &Config) -> anyhow::Result<Arc<dyn Plan>> {
    file.plan.check_founding()?;
    file.plan.with_policy(&Policy { version: 1, ..file.plan.policy_with_rest(file.plan.rest()) })
}

fn applied(running: &dyn Plan, wanted: &dyn Plan) -> anyhow::Result<Arc<dyn Plan>> {
    policy::plan(running, policy::text(running.steps_to(wanted, FORMAT)?.last().unwrap()).as_bytes())
}

fn subscribers() -> impl Iterator<Item = Ipv4Addr> {
    [[100, 64, 0, 1], [100, 65, 0, 0], [100, 66, 0, 0], [10, 1, 0, 0]]
        .into_iter()
        .flat_map(|it| (Ipv4Addr::from(it)..).take(24))
}

/// The shard of some subscribers, and the addresses that each may have.
fn places(plan: &dyn Plan) -> Vec<(ShardId, Vec<Ipv4Addr>)> {
    let plan = within(plan);
    subscribers().map(|it| (plan.shard_of_subscriber(it), plan.addresses_for(it))).collect()
}

/// A forward for each of those subscribers that has an address.
fn forwards(plan: &dyn Plan) -> String {
    let forward = |(port, subscriber)| {
        let address = *within(plan).addresses_for(subscriber).first()?;
        Some(format!("{{ protocol = 'udp', external = '{address}:{port}', inside = '{subscriber}:80' }},"))
    };
    format!("nat.forwards = [{}]", String::from_iter((100..).zip(subscribers().take(48)).filter_map(forward)))
}

fn change(file: &mut Table, running: &dyn Plan, random: &mut StdRng) {
    let classes = |more: &str| format!("subscribers.classes = [{{ name = 'b', pool = 'b', {more} }}]");
    let pool = |addresses: &str| format!("nat.pools = [{{ name = 'b', addresses = [{addresses}] }}]");
    let changes = [
        "nat.pool = ['198.18.0.0/24']".to_owned(),
        "nat.pool = ['198.18.0.0/24', '198.18.1.0/24']".to_owned(),
        "nat.pool = ['198.18.1.0/25', '198.18.0.0/25']".to_owned(),
        "nat.exclude = ['198.18.0.7']".to_owned(),
        "nat.exclude = ['198.18.0.9', '198.18.0.200']".to_owned(),
        format!(
            "nat.pool = ['198.18.0.0/25']\n{}\n{}",
            pool("'198.18.0.128/25'"),
            classes("prefixes = ['100.65.0.0/16']")
        ),
        format!("{}\n{}", pool("'198.18.4.0/26'"), classes("prefixes = ['100.65.0.0/16']")),
        format!(
            "subscribers.prefixes = ['100.64.0.0/10', '10.1.0.0/24']\n{}\n{}",
            pool("'198.18.5.0/30'"),
            classes("prefixes = ['10.1.0.0/24']")
        ),
        format!(
            "{}\n{}",
            pool("'198.18.0.128/25'"),
            classes(
                "prefixes = ['100.66.0.0/24'], deterministic = [{ inside = '100.66.0.0/24', external = '198.18.0.128/28' }]"
            )
        ) + "\nnat.pool = ['198.18.0.0/25']",
        "nat.one_to_one = [{ external = '198.18.0.16/30', inside = '100.66.0.4/30' }]".to_owned(),
        "subscribers.max_sessions = 100".to_owned(),
        "log.enabled = false".to_owned(),
        PCP.to_owned(),
        forwards(running),
    ];
    let removals: [&[(&str, &str)]; 6] = [
        &[("nat", "exclude")],
        &[("nat", "forwards")],
        &[("nat", "one_to_one")],
        &[("nat", "pools"), ("subscribers", "classes")],
        &[("subscribers", "max_sessions")],
        &[("log", "enabled")],
    ];
    match random.random_range(0..10) {
        0 => _ = file.remove("pcp"),
        1..4 => removals
            .choose(random)
            .unwrap()
            .iter()
            .for_each(|(name, key)| _ = section(file, name).remove(*key)),
        _ => merge(file, changes.choose(random).unwrap()),
    }
}

#[test]
fn after_any_changes_the_file_that_is_shown_starts_a_node_and_founds_the_same_cluster() {
    let (mut changes, mut rebuilds_with_forwards) = (0, 0);
    for seed in 0..24 {
        let random = &mut StdRng::seed_from_u64(seed);
        let own = [
            PCP,
            RADIUS,
            "subscribers.max_sessions = 100",
            ["", "nat.placement.lanes = false"][usize::from(seed % 6 == 0)],
        ];
        let mut node = load(&example(random.random(), &own.join("\n"))).unwrap();
        let mut running = founded(&node).unwrap();
        for step in 0..16 {
            let mut file = shown(&node, &*running);
            change(&mut file, &*running, random);
            let Ok(next) = load(&file).and_then(|wanted| applied(&*running, &*wanted.plan)) else { continue };
            (running, changes) = (next, changes + 1);
            if random.random_bool(0.3) {
                let plan = within(&*running);
                let released = Policy::of(&keel_functions::Policy::releasing(plan, &plan.draining()));
                running =
                    running.with_policy(&Policy { cluster: running.policy().cluster, ..released }).unwrap();
            }

            let mut file = shown(&node, &*running);
            let story = format!("seed {seed}, step {step}:\n{file}");
            let again = load(&file).expect(&story);
            for same in [again.plan.clone(), running.with_sections(running.sections().unwrap()).unwrap()] {
                assert_eq!(
                    applied(&*running, &*same).unwrap().policy().settings["nat"],
                    running.policy().settings["nat"],
                    "{story}"
                );
                assert!(!policy::differs(&*same, &*running) && same.has_placement_of(&*running), "{story}");
            }
            set_ipv6(&mut file, random.random());
            let rebuilding = load(&file).expect(&story);
            let rebuilt = founded(&rebuilding).expect(&story);
            assert!(places(&*rebuilt) == places(&*running), "{story}");
            assert_eq!(within(&*rebuilt).forwards(), within(&*running).forwards(), "{story}");
            rebuilds_with_forwards += usize::from(!within(&*rebuilt).forwards().is_empty());
            if random.random_bool(0.2) {
                (node, running) = (rebuilding, rebuilt);
            }
        }
    }
    assert!(
        changes > 200 && rebuilds_with_forwards > 20,
        "{changes} changes, {rebuilds_with_forwards} with forwards"
    );
}

#[test]
fn a_section_that_the_policy_has_lost_is_not_shown_from_the_nodes_file() {
    let node = load(&example(false, PCP)).unwrap();
    let running = applied(&*founded(&node).unwrap(), &*load(&example(false, "")).unwrap().plan).unwrap();
    assert_eq!(shown(&node, &*running).get("pcp"), None);
    assert_eq!(
        running.with_sections(running.sections().unwrap()).unwrap().policy().settings.get("pcp"),
        None
    );
}

#[test]
fn radius_in_a_nodes_file_does_not_keep_the_policy_from_going_back_to_no_sessions() {
    let first = founded(&load(&example(false, "")).unwrap()).unwrap();
    let node = load(&example(false, &format!("{RADIUS}\nsubscribers.max_sessions = 100"))).unwrap();
    let old = node.plan.with_policy(first.policy()).unwrap();
    let back = applied(&*node.plan, &*old.with_sections(old.sections().unwrap()).unwrap()).unwrap();
    assert_eq!(within(&*back).sessions_per_shard(), 0);

    let warnings = load(&shown(&node, &*back)).unwrap().plan.warnings();
    assert!(warnings.iter().any(|it| it.contains("`[radius]` needs room")), "{warnings:?}");
    assert!(load(&example(false, RADIUS)).is_err_and(|it| it.to_string().contains("`[radius]` needs room")));
}

#[test]
fn a_file_that_would_misplace_a_forward_is_told_apart_and_founds_nothing() {
    let node = load(&example(false, "")).unwrap();
    let larger = "nat.pool = ['198.18.0.0/24', '198.18.1.0/26']";
    let grown = applied(&*founded(&node).unwrap(), &*load(&example(false, larger)).unwrap().plan).unwrap();
    let edited = load(&example(false, &format!("{larger}\n{}", forwards(&*grown)))).unwrap();
    let running = applied(&*grown, &*edited.plan).unwrap();
    assert!(!policy::differs(&*edited.plan, &*running) && !edited.plan.has_placement_of(&*running));
    let error = founded(&edited).err().expect("it founds one").to_string();
    assert!(error.contains("not in the shard of") && error.contains("`[nat.placement]`"), "{error}");
}

#[test]
fn a_file_that_format_16_shows_has_no_key_that_its_release_would_refuse() {
    for has_ipv6 in [false, true] {
        let node = load(&example(has_ipv6, "")).unwrap();
        let running = founded(&node).unwrap();
        let mut file = table(&as_file(&node, &*running, Format::of_runtime(16)).unwrap());
        assert_eq!(
            (file.get("based_on_digest"), file["nat"]["placement"].get("dealt_for_ipv6")),
            (None, None)
        );
        // That release printed no more than this.
        section(&mut file, "nat").insert("placement".to_owned(), Value::from(table("lanes = true")));
        assert!(places(&*founded(&load(&file).unwrap()).unwrap()) == places(&*running));
    }
}
