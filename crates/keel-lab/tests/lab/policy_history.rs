//! `keel policy history`, `rollback` and `confirm`.

use anyhow::{Context, Result, ensure};
use keel::config::Config;
use keel_etcd::{Applied, Sources, Succeeded, Succession};
use keel_lab::addresses::Side;
use keel_lab::system::{command, wait};
use serde_json::{Value, json};

use crate::support::nftables::Table;
use crate::support::sockets::{UdpFlow, expect_blocked, udp};
use crate::support::{TestLab, server, subscriber};

const NEW_POOL: &str = "nat.pool=['198.18.1.0/26']";
const DROP_ALL: &str = "firewall.rules=[{action='drop'}]";

fn apply(lab: &TestLab, settings: &[&str], flags: &[&str]) -> Result<String> {
    let file = lab.changed_config(1, settings, "wanted.toml")?;
    lab.keel(&[&["apply", &file.display().to_string(), "--yes", "--force"], flags].concat())
}

fn history(lab: &TestLab) -> Result<Vec<Value>> {
    let mut shown: Value =
        serde_json::from_str(&lab.keel(&["policy", "history", "--json", "--limit", "99"])?)?;
    Ok(serde_json::from_value(shown["versions"].take())?)
}

/// But for `nat.placement`, which records where addresses were once put. No rollback undoes that.
fn settings(lab: &TestLab, version: &[&str]) -> Result<Value> {
    let shown = lab.keel(&[&["policy", "show", "--json"], version].concat())?;
    let mut settings = serde_json::from_str::<Value>(&shown)?["settings"].take();
    settings["nat"].as_object_mut().and_then(|nat| nat.remove("placement"));
    Ok(settings)
}

#[test]
fn changes_are_listed_confirmed_and_rolled_back_with_no_flow_lost() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    let refusal = |words: &[&str]| lab.keel(words).expect_err("it was not refused").to_string();
    let (first, old) = (settings(&lab, &[])?, UdpFlow::open(&lab, subscriber(1, 1), server(1, 70))?);
    assert!(refusal(&["policy", "rollback", "--yes"]).contains("no earlier version"));
    assert!(refusal(&["policy", "confirm"]).contains("no change waits"));

    let comment = "Café \"7\"\n\u{1b}[2J";
    apply(&lab, &[NEW_POOL, "timeouts.udp_s=200"], &["--confirm-within", "1h", "--comment", comment])?;
    let new = UdpFlow::open(&lab, subscriber(2, 1), server(2, 70))?;
    lab.expect_warning("keel policy confirm")?;
    assert!(apply(&lab, &[], &[]).expect_err("one is pending").to_string().contains("keel policy confirm"));
    lab.keel(&["policy", "confirm"])?;
    let versions = history(&lab)?;
    assert_eq!(Value::from_iter(versions.iter().map(|it| it["version"].clone())), json!([4, 3, 2, 1]));
    assert_eq!((&versions[0]["changes"], &versions[1]["comment"]), (&json!([]), &json!(comment)));
    assert!(versions[1]["by"].to_string().contains("root@"), "{versions:?}");
    let shown = lab.keel(&["policy", "history"])?;
    assert!(shown.contains("+ timeouts.udp_s = 200") && shown.contains(r#"Café "7"\n\u{1b}[2J"#), "{shown}");

    assert!(refusal(&["policy", "rollback", "9", "--yes"]).contains("no version 9"));
    let done: Value = serde_json::from_str(&lab.keel(&["policy", "rollback", "--yes", "--json"])?)?;
    assert!(done["version"] == 6 && done["changes"].to_string().contains("- timeouts.udp_s = 200"), "{done}");
    assert_eq!([settings(&lab, &[])?, settings(&lab, &["1"])?], [first.clone(), first]);
    assert_eq!(history(&lab)?[0]["action"], "rollback to version 1");
    assert_eq!(UdpFlow::open(&lab, subscriber(3, 1), server(3, 70))?.external.ip().octets()[2], 0);
    [&old, &new].into_iter().try_for_each(UdpFlow::expect_alive)?;

    apply(&lab, &["subscribers.prefixes=['100.64.0.0/11']"], &["--rejudge"])?;
    let error = apply(&lab, &[], &["--confirm-within", "1h"]).expect_err("undoing it would end flows");
    assert!(error.to_string().contains("could not undo"), "{error}");
    apply(&lab, &[], &[])?;
    assert!(refusal(&["policy", "rollback", "--yes"]).contains("--rejudge"));
    [&old, &new].into_iter().try_for_each(UdpFlow::expect_alive)
}

#[test]
fn a_change_that_nobody_confirms_is_undone_though_the_first_node_dies() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let (first, flow) = (settings(&lab, &[])?, UdpFlow::open(&lab, subscriber(1, 1), server(1, 70))?);
    apply(&lab, &[DROP_ALL, NEW_POOL], &["--confirm-within", "1h"])?;
    expect_blocked(&flow.client, server(2, 70), &udp(&lab, Side::Outside, server(2, 70))?)?;
    apply(&lab, &[DROP_ALL, NEW_POOL, "timeouts.udp_s=200"], &["--confirm-within", "6s"])?;
    lab.kill_and_wait(0)?;
    wait::until("both changes to be undone", || {
        ensure!(settings(&lab, &[])? == first, "the settings are not the first");
        Ok(())
    })?;
    assert_eq!(history(&lab)?[0]["action"], "not confirmed, so back to version 1");
    assert_eq!(UdpFlow::open(&lab, subscriber(3, 1), server(3, 70))?.external.ip().octets()[2], 0);
    assert!(lab.keel(&["policy", "confirm"]).is_err(), "it is too late for that");
    let error = lab.keel(&["policy", "rollback", "--yes"]).expect_err("that would put the change back");
    assert!(error.to_string().contains("was not confirmed, and has been undone"), "{error}");
    assert!(lab.keel(&["audit-log"])?.contains("not confirmed, so back to version 1"));
    flow.expect_alive()
}

/// A command that has waited at its prompt would archive the version that it read, and delete all later ones.
#[test]
fn a_command_that_was_overtaken_leaves_the_way_back() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    apply(&lab, &["timeouts.udp_s=200"], &[])?;
    let (second, config) = (settings(&lab, &[])?, Config::load(&lab.cluster().config_file(0))?);
    apply(&lab, &[DROP_ALL], &["--confirm-within", "1h"])?;
    lab.cluster().admin().enter(|| {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let etcd = config.etcd().await?;
            let first = etcd.archived_policy(1).await?.context("version 1 is not kept")?;
            let (note, sources) =
                (Applied { version: 2, owes_rejudge: false }, &Sources { version: 2, files: Vec::new() });
            let late = Succession {
                old: Some(&first),
                old_version: Some(1),
                spared: None,
                new: b"{}",
                note,
                sources,
            };
            ensure!(etcd.apply_policy(&late).await? == Succeeded::No, "it was not overtaken");
            Ok(())
        })
    })?;
    lab.keel(&["policy", "rollback", "--yes"])?;
    assert_eq!(settings(&lab, &[])?, second);
    Ok(())
}

/// The command stores its version, and then waits in vain for the node that it cannot ask.
fn cut_off(lab: &TestLab, words: &[&str]) -> Result<()> {
    let node = lab.cluster().node_namespace(3);
    Table::new(&node, "chain input { type filter hook input priority 0; tcp dport 7400 drop; }")?;
    let error = lab.keel(words).expect_err("n3 does not answer");
    assert!(error.to_string().contains("run this again"), "{error}");
    Table::remove(&node)?;
    Ok(())
}

#[test]
fn no_further_rollback_puts_back_a_trial_that_one_has_undone() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let rollback = ["policy", "rollback", "--yes"];
    let pool = settings(&lab, &[])?["nat"]["pool"].take();
    let larger = format!("nat.pool=[{}, '198.18.1.0/26']", pool[0]);
    apply(&lab, &[DROP_ALL, &larger], &["--confirm-within", "1h"])?;
    cut_off(&lab, &rollback)?;
    wait::until("addresses to be released", || {
        let said = apply(&lab, &[], &[])?;
        ensure!(said.contains("that it releases"), said);
        Ok(())
    })?;
    let good = settings(&lab, &[])?;
    let said = lab.keel(&rollback)?;
    assert!(said.contains("This finishes it"), "{said}");
    let error = lab.keel(&rollback).expect_err("that would put the change back");
    assert!(error.to_string().contains("was not confirmed"), "{error}");
    assert_eq!(settings(&lab, &[])?, good);
    Ok(())
}

#[test]
fn no_rollback_puts_back_a_trial_that_a_confirmed_one_replaced() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    apply(&lab, &[DROP_ALL], &["--confirm-within", "1h"])?;
    apply(&lab, &[], &["--confirm-within", "1h"])?;
    lab.keel(&["policy", "confirm"])?;
    let good = settings(&lab, &[])?;
    let error = lab.keel(&["policy", "rollback", "--yes"]).expect_err("that would put the first change back");
    assert!(error.to_string().contains("was not confirmed"), "{error}");
    assert_eq!(settings(&lab, &[])?, good);
    Ok(())
}

#[test]
fn a_rollback_or_a_confirmation_that_is_run_again_finishes_the_same_change() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let fail_and_repeat = |words: &[&str]| cut_off(&lab, words).and_then(|()| lab.keel(words));
    let first = settings(&lab, &[])?;
    apply(&lab, &[DROP_ALL], &["--confirm-within", "1h"])?;
    let second = settings(&lab, &[])?;
    fail_and_repeat(&["policy", "confirm"])?;
    assert!(lab.keel(&["policy", "confirm"]).is_err(), "nothing is left to confirm");
    fail_and_repeat(&["policy", "rollback", "--yes"])?;
    assert_eq!(settings(&lab, &[])?, first);
    lab.keel(&["policy", "rollback", "--yes"])?;
    assert_eq!(settings(&lab, &[])?, second, "a rollback undoes one that has finished");
    Ok(())
}

#[test]
fn no_command_but_a_confirmation_takes_a_change_off_trial() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    let (first, tried) = (settings(&lab, &[])?, [DROP_ALL, NEW_POOL]);
    let rollback = |words: &[&str]| lab.keel(&[&["policy", "rollback", "--yes"], words].concat());
    apply(&lab, &tried, &["--confirm-within", "1h"])?;
    apply(&lab, &tried, &["--confirm-within", "2h"])?;
    assert_eq!(history(&lab)?[0]["trial"], json!({ "back_to": 1, "seconds": 7200 }));
    let said = apply(&lab, &tried, &[])?;
    assert!(said.contains("keel policy confirm") && said.contains("is retired"), "{said}");
    apply(&lab, &[DROP_ALL, NEW_POOL, "timeouts.udp_s=200"], &["--confirm-within", "1h"])?;
    let error = rollback(&["3"]).expect_err("version 3 is not confirmed");
    assert!(error.to_string().contains("add --confirm-within"), "{error}");
    rollback(&["3", "--confirm-within", "1h"])?;
    rollback(&[])?;
    assert_eq!(settings(&lab, &[])?, first);

    // Each command could have been cut off at any of these, such as the last one's first step.
    let versions = history(&lab)?;
    assert!(versions[0]["trial"].is_null() && versions[1]["is_step"] == true, "{versions:#?}");
    assert!(versions[1..versions.len() - 1].iter().all(|it| it["trial"]["back_to"] == 1), "{versions:#?}");
    Ok(())
}

#[test]
fn an_apply_that_only_releases_addresses_is_audited() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    // Nothing is released during a trial.
    apply(&lab, &[NEW_POOL], &["--confirm-within", "1h"])?;
    lab.keel(&["policy", "confirm"])?;
    wait::until("addresses to be released", || {
        let said = apply(&lab, &[NEW_POOL], &[])?;
        ensure!(said.contains("that it releases"), said);
        Ok(())
    })?;
    let releases = history(&lab)?.iter().filter(|it| it["action"] == "release unused addresses").count();
    let log = lab.keel(&["audit-log"])?;
    assert!(releases > 0 && log.matches(": apply ").count() == 1 + releases, "{log}");
    Ok(())
}

#[test]
fn a_rollback_does_not_step_over_versions_that_etcd_has_lost() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    apply(&lab, &["timeouts.udp_s=200"], &[])?;
    lab.cluster().snapshot_etcd()?;
    apply(&lab, &[DROP_ALL], &[])?;
    apply(&lab, &[DROP_ALL, "timeouts.udp_s=100"], &[])?;
    lab.cluster().restore_etcd()?;
    wait::until("etcd to be mended", || lab.keel(&["restore-map"]))?;
    let error = lab.keel(&["policy", "rollback", "--yes"]).expect_err("version 3 is lost");
    assert!(error.to_string().contains("has lost the version before 4"), "{error}");
    Ok(())
}

#[test]
fn no_command_denies_a_trial_that_a_restored_etcd_has_lost() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    lab.cluster().snapshot_etcd()?;
    apply(&lab, &["timeouts.udp_s=200"], &["--confirm-within", "1h"])?;
    lab.cluster().restore_etcd()?;
    for words in [&["policy", "confirm"][..], &["policy", "rollback", "--yes"], &["policy", "history"]] {
        let error = lab.keel(words).expect_err("etcd has version 1").to_string();
        assert!(error.contains("keel restore-map"), "{words:?}: {error}");
    }
    wait::until("etcd to be mended", || lab.keel(&["restore-map"]))?;
    lab.keel(&["grant", "desk", &lab.cluster().site().path("desk").to_string_lossy()])?;
    let audited = lab.keel(&["audit-log"])?;
    assert!([": restore-map", ": grant desk"].iter().all(|it| audited.contains(it)), "{audited}");
    lab.keel(&["policy", "confirm"]).map(drop)
}

#[test]
fn no_node_starts_that_could_not_follow_when_a_trial_is_undone() -> Result<()> {
    let lab = TestLab::up(4, &["log.directory=blocks"])?;
    apply(&lab, &["log.enabled=false"], &["--confirm-within", "1h"])?;
    lab.cluster().stop(3)?;
    let file = lab.cluster().config_file(3);
    let mut without_log: toml::Table = std::fs::read_to_string(&file)?.parse()?;
    without_log.remove("log");
    std::fs::write(&file, without_log.to_string())?;
    let mut node = command("timeout");
    node.args(["--signal=KILL", "30"])
        .arg(lab.cluster().keel()?.get_program())
        .args(["node", "--config"])
        .arg(file);
    let error = lab.cluster().node_namespace(3).run(&mut node).expect_err("it runs").to_string();
    assert!(error.contains("may return to version 1") && error.contains("`log.directory`"), "{error}");
    Ok(())
}

#[test]
fn a_rollback_that_is_run_again_after_a_restore_does_not_undo_itself() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let first = settings(&lab, &[])?;
    apply(&lab, &[DROP_ALL], &[])?;
    lab.cluster().snapshot_etcd()?;
    // The restore leaves the same, however far this has come.
    lab.keel(&["policy", "rollback", "--yes"])?;
    lab.cluster().restore_etcd()?;
    wait::until("etcd to be mended", || lab.keel(&["restore-map"]))?;
    let error = lab.keel(&["policy", "rollback", "--yes"]).expect_err("that would put the change back");
    assert!(error.to_string().contains("`keel policy rollback 1`"), "{error}");
    lab.keel(&["policy", "rollback", "1", "--yes"])?;
    assert_eq!(settings(&lab, &[])?, first);
    Ok(())
}

#[test]
fn nor_does_a_restored_rollback_undo_itself_once_the_nodes_have_rejudged() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let roll_back = || lab.keel(&["policy", "rollback", "--rejudge", "--yes"]);
    apply(&lab, &[DROP_ALL], &[])?;
    lab.cluster().snapshot_etcd()?;
    roll_back()?;
    lab.cluster().restore_etcd()?;
    wait::until("etcd to be mended", || lab.keel(&["restore-map"]))?;
    // This finishes the rejudging, as the nodes would in time.
    apply(&lab, &[], &[])?;
    let error = roll_back().expect_err("that would put the change back");
    assert!(error.to_string().contains("`keel policy rollback 1`"), "{error}");

    // A later rollback is undone as ever.
    apply(&lab, &["timeouts.udp_s=200"], &[])?;
    let changed = settings(&lab, &[])?;
    roll_back()?;
    roll_back()?;
    assert_eq!(settings(&lab, &[])?, changed);
    Ok(())
}

#[test]
fn a_version_of_format_14_keeps_the_rest_that_was_in_force() -> Result<()> {
    let lab = TestLab::up(3, &["nat.port_rest_s=1.14"])?;
    let (cluster, first) = (lab.cluster(), settings(&lab, &[])?);
    let edit_file = |settings| {
        anyhow::Ok(std::fs::rename(lab.changed_config(0, settings, "new.toml")?, cluster.config_file(0))?)
    };
    take_rest_from_policy(&lab)?;
    edit_file(&["nat.port_rest_s=7"])?;
    lab.keel(&["apply", "--yes", "--force"])?;
    assert_eq!(settings(&lab, &["2"])?, first);
    assert_eq!(settings(&lab, &[])?["nat"]["port_rest_s"], json!(7.0));
    lab.keel(&["policy", "rollback", "--yes"])?;
    assert_eq!(settings(&lab, &[])?, first);
    Ok(())
}

/// A policy that was lost, and stored again from a node's file, has no origin.
#[test]
fn no_rollback_is_made_to_a_version_whose_rest_is_lost() -> Result<()> {
    let lab = TestLab::up(3, &["nat.port_rest_s=1.14"])?;
    take_rest_from_policy(&lab)?;
    let edited = lab.changed_config(0, &["nat.port_rest_s=1", "timeouts.udp_s=400"], "new.toml")?;
    std::fs::rename(edited, lab.cluster().config_file(0))?;
    lab.keel(&["apply", "--yes", "--force"])?;
    lab.cluster().edit_in_etcd("policy", |text| {
        let mut policy: Value = serde_json::from_str(text)?;
        policy.as_object_mut().and_then(|it| it.remove("origin")).context("it has no origin")?;
        policy["version"] = json!(4);
        Ok(policy.to_string())
    })?;
    let error =
        lab.keel(&["policy", "rollback", "2", "--yes"]).expect_err("that would keep the lowered rest");
    assert!(error.to_string().contains("lost the `nat.port_rest_s` of version 2"), "{error}");
    Ok(())
}

#[test]
fn a_version_of_format_14_keeps_its_rest_through_a_restore() -> Result<()> {
    let lab = TestLab::up(3, &["nat.port_rest_s=1.14"])?;
    let (cluster, first) = (lab.cluster(), settings(&lab, &[])?);
    take_rest_from_policy(&lab)?;
    cluster.snapshot_etcd()?;
    let edited = lab.changed_config(0, &["nat.port_rest_s=1", "timeouts.udp_s=400"], "new.toml")?;
    std::fs::rename(edited, cluster.config_file(0))?;
    lab.keel(&["apply", "--yes", "--force", "--confirm-within", "10m"])?;
    cluster.restore_etcd()?;
    wait::until("etcd to be mended", || lab.keel(&["restore-map"]))?;
    lab.keel(&["policy", "rollback", "--yes"])?;
    assert_eq!(settings(&lab, &[])?, first);
    assert_eq!(settings(&lab, &["2"])?, first);
    Ok(())
}

/// Makes a version 2 as `keel upgrade finish` leaves it.
fn take_rest_from_policy(lab: &TestLab) -> Result<()> {
    lab.cluster().edit_in_etcd("policy", |text| {
        let mut policy: Value = serde_json::from_str(text)?;
        policy["nat"].as_object_mut().and_then(|nat| nat.remove("port_rest_s")).context("it has no rest")?;
        policy["version"] = json!(2);
        Ok(policy.to_string())
    })
}
