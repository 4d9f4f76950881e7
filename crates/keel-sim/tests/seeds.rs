//! The simulator, on seeds that stay and on seeds that have never been run.

use std::process::Command;

use keel_sim::{Overrides, Shape, simulate};

fn expect_promises_to_hold(first: u64, count: u64, flags: &[&str]) {
    let mut keel_sim = Command::new(env!("CARGO_BIN_EXE_keel-sim"));
    let output =
        keel_sim.args(["--seeds", &format!("{first}..{}", first + count)]).args(flags).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}

#[test]
fn fixed_seeds_hold_and_reach_every_rare_situation() {
    expect_promises_to_hold(0, 1820, &["--require-coverage"]);
}

/// `scripts/run-test` derives the first from the commit, as it does the seed of the property tests.
#[test]
fn fresh_seeds_hold() {
    let first = std::env::var("PROPTEST_RNG_SEED")
        .map_or_else(|_| rand::random::<u32>().into(), |it| it.parse().unwrap());
    expect_promises_to_hold(first, 250, &[]);
}

#[test]
fn three_copies_hold_on_a_larger_cluster() {
    expect_promises_to_hold(0, 37, &["--nodes", "12", "--copies", "3"]);
}

/// Only here do most peers take turns at heartbeats, and only partners bear witness.
#[test]
fn forty_nodes_hold() {
    expect_promises_to_hold(0, 15, &["--nodes", "40"]);
}

/// More than one byte can number.
#[test]
fn three_hundred_shards_hold() {
    let overrides = Overrides { nodes: Some(5), shards: Some(300), ..Overrides::default() };
    simulate(0, overrides).unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
fn the_map_comes_to_rest_while_cuts_last() {
    expect_promises_to_hold(0, 300, &["--lasting-cuts"]);
}

#[test]
fn flows_outlast_faults_that_outlast_their_timeouts() {
    expect_promises_to_hold(0, 40, &["--outages"]);
}

#[test]
fn a_flow_whose_every_try_falls_into_an_outage_lasts_until_its_grace_is_nearly_over() {
    for seed in [3_176_362_952_387, 1_702_534_888_125] {
        keel_sim::simulate_outages(seed, Overrides::default())
            .unwrap_or_else(|violation| panic!("{violation}"));
    }
}

#[test]
fn flows_outlast_changes_of_class_and_ports_stay_unique_across_classes() {
    expect_promises_to_hold(0, 100, &["--classes"]);
}

#[test]
fn ipv6_flows_have_the_same_promises() {
    expect_promises_to_hold(0, 100, &["--ipv6"]);
}

#[test]
fn so_have_those_of_nat64() {
    expect_promises_to_hold(0, 100, &["--nat64"]);
}

#[test]
fn homes_with_the_same_address_stay_apart_behind_ds_lite() {
    expect_promises_to_hold(0, 60, &["--ds-lite"]);
}

#[test]
fn so_do_the_subscribers_of_realms() {
    expect_promises_to_hold(60, 60, &["--realms"]);
}

#[test]
fn a_bad_path_is_worked_round_and_named() {
    expect_promises_to_hold(0, 150, &["--bad-path"]);
}

/// With no node to spare, the owner awaits the copy that it has replaced (rule 18).
#[test]
fn the_log_for_an_awaited_copy_takes_no_bad_path() {
    expect_promises_to_hold(0, 150, &["--bad-path", "--nodes", "3", "--copies", "3"]);
}

#[test]
fn what_a_node_sends_and_a_crash_writes_does_not_grow_with_the_cluster() {
    let [small, large] = [20, 60].map(|nodes| keel_sim::census(Shape { nodes, ..Shape::default() }).unwrap());
    assert!(large.heartbeats_per_s < 3 * small.heartbeats_per_s / 2, "{small:?} {large:?}");
    assert!(large.etcd_writes_for_crash <= 2 * small.etcd_writes_for_crash, "{small:?} {large:?}");
    assert_eq!(large.owned, [6, 6]);
}

#[test]
fn a_seed_always_runs_the_same_way() {
    let counts = |seed| simulate(seed, Overrides::default()).unwrap().counts().collect::<Vec<_>>();
    (0..5).for_each(|seed| assert_eq!(counts(seed), counts(seed)));
}

#[test]
fn a_flow_outlasts_routers_that_keep_coming_and_going() {
    expect_promises_to_hold(2_701_092_460, 1, &["--outages"]);
}
