//! A node that disagrees with the cluster on a fixed setting is kept out.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use keel::config::Config;
use keel_lab::cluster::Setting;

use crate::security::expect_node_refused;
use crate::support::TestLab;

const EXAMPLE: &str = include_str!("../../../../../examples/keel.toml");
/// With these, each fixed setting can be changed by itself.
const CLUSTER: [&str; 4] =
    ["cluster.copies=2", "nat.mapping=endpoint-independent", "log.directory=blocks", "log.backlog=1000"];
const IPV6: [&str; 5] = [
    "ipv6={ prefixes = [{ prefix = '2001:db8:100::/40', subscriber_length = 56 }], icmp_source = '2001:db8::1' }",
    "wire.inside.ipv6_address=fe80::a",
    "wire.outside.ipv6_address=fe80::b",
    "wire.inside.routers=[{ tunnel = '198.51.100.1:4789', address = '203.0.113.1', ipv6_address = 'fe80::1' }]",
    "wire.outside.routers=[{ tunnel = '198.51.100.2:4789', address = '203.0.113.129', ipv6_address = 'fe80::2' }]",
];
/// The setting that the refusal must name, and the changes that make a node disagree on it.
const DISAGREEMENTS: [(&str, &[&str]); 6] = [
    ("[ipv6]", &IPV6),
    ("cluster.shards", &["cluster.shards=7"]),
    ("nat.enabled", &["nat.enabled=false", "log={}"]),
    ("nat.first_port", &["nat.first_port=1025"]),
    ("nat.pool", &["nat.pool=['198.18.1.0/24']"]),
    ("nat.port_block", &["nat.port_block=32"]),
];

#[test]
fn a_node_that_disagrees_does_not_join() -> Result<()> {
    let lab = TestLab::calm(3, &CLUSTER)?;
    for (named, changes) in DISAGREEMENTS {
        expect_node_refused(&lab, changes, &[&format!("`{named}`"), "was created with"])?;
    }
    assert_eq!(lab.wait_until_settled()?.nodes.len(), 3, "a node that was refused has registered");
    Ok(())
}

#[test]
fn it_does_not_matter_which_of_the_two_created_the_cluster() -> Result<()> {
    let usual = example(&[])?;
    for (named, changes) in DISAGREEMENTS {
        let other = example(changes)?;
        for (node, founder) in [(&usual, &other), (&other, &usual)] {
            let refusal = node.check_fixed_settings(&founder.spec()).err().context(named)?.to_string();
            assert!(refusal.contains(&format!("`{named}`")), "{refusal}");
        }
    }
    Ok(())
}

#[test]
fn every_fixed_setting_has_a_disagreement_and_is_marked_in_the_example() -> Result<()> {
    let [usual, without_lanes] = [example(&[])?, example(&["nat.placement.lanes=false"])?];
    // A node has lanes if its cluster does, whatever its file says. So the files of an older cluster need no edit.
    usual.check_fixed_settings(&without_lanes.spec())?;
    without_lanes.check_fixed_settings(&usual.spec())?;
    let fixed: BTreeSet<_> = without_lanes.spec().settings.into_keys().collect();
    assert_eq!(usual.spec().settings.len(), fixed.len() + 1);
    assert_eq!(
        fixed,
        DISAGREEMENTS.map(|(named, _)| named.to_owned()).into(),
        "bring DISAGREEMENTS up to date"
    );
    // `nat.pool` has no mark, since `keel apply` can change it.
    assert_eq!(EXAMPLE.matches("\n# (fixed").count(), fixed.len() - 1, "bring examples/keel.toml up to date");
    Ok(())
}

fn example(changes: &[&str]) -> Result<Config> {
    let mut file = EXAMPLE.parse()?;
    CLUSTER.iter().chain(changes).try_for_each(|change| change.parse::<Setting>()?.apply(&mut file))?;
    Config::parse(&file.to_string(), |_| Ok("0".repeat(64).parse()?))
}
