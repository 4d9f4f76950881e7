//! Each `keel edit` takes effect once, between its start and its end, and costs etcd little.

use std::collections::BTreeSet;
use std::time::Instant;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use keel_lab::addresses::Network;
use keel_lab::system::{command, wait};
use serde_json::{Value, json};

use crate::support::nftables::Table;
use crate::support::{TestLab, json_of};

fn edit(lab: &TestLab, verb: &str, host: u8) -> Result<Value> {
    let address = format!("198.18.0.{host}");
    Ok(lab.keel(&["edit", verb, "--address", &address, "--yes", "--json"])?.parse()?)
}

fn in_force(lab: &TestLab) -> Result<Value> {
    Ok(lab.keel(&["policy", "show", "--json"])?.parse()?)
}

fn excluded(lab: &TestLab) -> Result<Value> {
    Ok(in_force(lab)?["settings"]["nat"]["exclude"].take())
}

#[test]
fn an_edit_that_another_follows_before_it_is_answered_is_not_made_again() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let stored = |version: u64| {
        wait::until("a version to be stored", || {
            ensure!(in_force(&lab)?["version"].as_u64() >= Some(version), "it is not");
            Ok(())
        })
    };
    // While this node cannot be asked, no version is known to be in force.
    let node = lab.cluster().node_namespace(3);
    Table::new(
        &node,
        "chain input { type filter hook input priority 0; tcp dport 7400 reject with tcp reset; }",
    )?;
    let member =
        |verb| lab.keel(&["edit", verb, "--class", "gold", "--subscriber", "100.64.1.1", "--yes", "--json"]);
    let class = "subscribers.classes=[{name='gold', prefixes=['100.64.9.0/24']}]";
    let file = lab.changed_config(0, &[class], "wanted.toml")?;
    let [added, removed] = thread::scope(|scope| {
        scope.spawn(|| lab.keel(&["apply", "--yes", &file.to_string_lossy()]));
        stored(2)?;
        let adding = scope.spawn(|| member("add-member"));
        stored(3)?;
        let removing = scope.spawn(|| member("remove-member"));
        stored(4)?;
        Table::remove(&node)?;
        anyhow::Ok([adding, removing].map(|it| it.join().expect("it does not panic")))
    })?;
    assert_eq!(
        [added?.parse::<Value>()?["version"].take(), removed?.parse::<Value>()?["version"].take()],
        [3, 4]
    );
    assert_eq!(
        in_force(&lab)?["settings"]["subscribers"]["classes"][0]["prefixes"],
        json!(["100.64.9.0/24"])
    );
    Ok(())
}

/// Each answer names a version. In that order, and with each that changed nothing after the one that made its version, the answers
/// must be those of one set, and no edit may come before one that had ended when it began.
#[test]
fn edits_of_the_same_items_at_once_have_one_order() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    let client = |number: u8| {
        let one = |turn: u8| {
            let (is_added, host, began) =
                ((number + turn / 2).is_multiple_of(2), 1 + turn % 2 * 128, Instant::now());
            let answer = edit(&lab, if is_added { "add-exclusion" } else { "remove-exclusion" }, host)?;
            let place = (answer["version"].as_u64().context("no version")?, answer["changes"] == json!([]));
            anyhow::Ok((place, is_added, host, began, Instant::now()))
        };
        (0..10).map(one).collect::<Result<Vec<_>>>()
    };
    let mut record = thread::scope(|scope| {
        let clients = [0, 1, 2, 3].map(|number| scope.spawn(move || client(number)));
        clients.into_iter().map(|it| it.join().expect("it does not panic")).collect::<Result<Vec<_>>>()
    })?
    .concat();
    record.sort();
    // Twins that are sent within a second make the very same version, and may both be told so. The later has changed nothing.
    for at in (1..record.len()).rev() {
        let ((place, is_added, host, ..), twin) = (record[at - 1], record[at]);
        record[at].0.1 |= (place, is_added, host) == (twin.0, twin.1, twin.2);
    }
    let (mut hosts, mut version) = (BTreeSet::new(), 1);
    for &(place @ (its_version, changed_nothing), is_added, host, _, ended) in &record {
        let changes = if is_added { hosts.insert(host) } else { hosts.remove(&host) };
        version += u64::from(changes);
        assert_eq!((its_version, changed_nothing), (version, !changes), "{record:#?}");
        assert!(record.iter().all(|other| other.0 >= place || other.3 < ended), "{record:#?}");
    }
    assert_eq!(
        (in_force(&lab)?["version"].as_u64(), excluded(&lab)?.as_array().map_or(0, Vec::len)),
        (Some(version), hosts.len())
    );
    Ok(())
}

#[test]
fn no_edit_is_taken_during_a_trial_though_the_trial_has_what_it_asks_for() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    lab.keel(&["edit", "add-exclusion", "--address", "198.18.0.7", "--yes", "--confirm-within", "1h"])?;
    let error = edit(&lab, "add-exclusion", 7).expect_err("the trial may be undone").to_string();
    assert!(error.contains("keel policy confirm"), "{error}");
    lab.keel(&["policy", "confirm"])?;
    assert_eq!(edit(&lab, "add-exclusion", 7)?["changes"], json!([]));
    Ok(())
}

/// All that a member is sent goes into the log of each, which keeps thousands of entries in memory.
#[test]
fn an_edit_sends_etcd_less_than_the_policys_text() -> Result<()> {
    const EDITS: u8 = 10;
    let lab = TestLab::calm(3, &[])?;
    let rules = String::from_iter(
        (1..=5000).map(|port| format!("{{action='drop', protocol='tcp', destination_ports={port}}},")),
    );
    let file = lab.changed_config(0, &[&format!("firewall.rules=[{rules}]")], "wanted.toml")?;
    lab.keel(&["apply", "--yes", &file.to_string_lossy()])?;
    let received = |member| {
        let url = format!("http://{}:2379/metrics", Network::Cluster.node(member));
        let metrics = lab.cluster().admin().run(command("curl").args(["-sS", "--noproxy", "*", &url]))?;
        let bytes =
            metrics.lines().find_map(|it| it.strip_prefix("etcd_network_client_grpc_received_bytes_total "));
        anyhow::Ok(bytes.context("there is no such metric")?.parse::<f64>()?)
    };
    let before = (0..3).map(received).sum::<Result<f64>>()?;
    (0..EDITS).try_for_each(|turn| edit(&lab, "add-exclusion", 20 * turn).map(drop))?;
    let each = ((0..3).map(received).sum::<Result<f64>>()? - before) / f64::from(EDITS);
    let text = in_force(&lab)?.to_string().len() as f64;
    assert!(each < text / 2.0, "{each} bytes for each edit of a policy of {text}");
    Ok(())
}

#[test]
fn a_file_that_is_based_on_another_version_of_the_same_number_is_stale() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    // As after a rebuild, in which the numbers begin again.
    let other = lab.keel(&["policy", "show"])?.replace("based_on_version = 1", "based_on_version = 2");
    edit(&lab, "add-exclusion", 7)?;
    let file = lab.cluster().site().path("policy.toml");
    fs::write(&file, other)?;
    let mut apply = lab.cluster().keel()?;
    let output = lab
        .cluster()
        .admin()
        .enter(|| Ok(apply.args(["apply", "--yes", "--json"]).arg(&file).output()?))?;
    assert!(json_of(&output)?["error"].to_string().contains("before a rebuild"), "{output:?}");
    assert_eq!(excluded(&lab)?, json!(["198.18.0.7/32"]));
    Ok(())
}
