//! A wrong key, an unreachable etcd or an address that is taken gets one message that names the setting.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result};
use keel_lab::system::{Namespace, command};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::security::expect_node_refused;
use crate::support::{TestLab, spec};

const NODE: usize = 3;
/// What `timeout` exits with when it had to end the program.
const TIMED_OUT: i32 = 124;

#[test]
fn a_wrong_key_is_named() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let key_file = lab.cluster().site().path("wrong-key");
    fs::copy(lab.cluster().site().path("key"), &key_file)?;
    fs::write(&key_file, "5a".repeat(32))?;
    let commands = [(lab.cluster().node_namespace(NODE), "node"), (lab.cluster().admin(), "status")];
    expect_named(&lab, "cluster.key_file", &key_file.display().to_string(), &commands)
}

#[test]
fn an_unreachable_etcd_is_named() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let cluster = lab.cluster();
    expect_named(&lab, "cluster.etcd", r#"["http://192.0.2.250:2379"]"#, &[(cluster.admin(), "status")])?;

    // A node cannot tell that from an outage, so it waits.
    (0..NODE).try_for_each(|member| cluster.kill_etcd(member))?;
    cluster.start_stopped(NODE)?;
    lab.expect_logged(NODE, "check `cluster.etcd`")?;
    (0..NODE).try_for_each(|member| cluster.start_etcd(member))?;
    lab.wait_until_settled()?;
    let log = cluster.node_daemon(NODE).log();
    assert_eq!(log.lines().filter(|line| line.contains("`cluster.etcd`")).count(), 1, "{log}");
    Ok(())
}

#[test]
fn a_wire_address_that_another_node_has_is_named() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    expect_node_refused(&lab, &[], &["`wire.inside.address`", "in use at node n0"])?;
    assert_eq!(lab.cluster().status()?.nodes.len(), 3);
    Ok(())
}

/// Stops the one node that hosts no etcd member, and tries its configuration with `key` spoiled.
fn expect_named(lab: &TestLab, key: &str, value: &str, commands: &[(Namespace, &str)]) -> Result<()> {
    let cluster = lab.cluster();
    let config = lab.changed_config(NODE, &[&format!("{key}={value}")], "spoiled.toml")?;
    let pid = cluster.node_daemon(NODE).pid().expect("the node is running");
    // Not the lab's kill, which would take the links too.
    kill(Pid::from_raw(pid.cast_signed()), Signal::SIGKILL)?;
    cluster.wait_until_protected_without(NODE)?;

    for (namespace, subcommand) in commands {
        let mut keel = command("timeout");
        keel.arg("60").arg(spec(3, &[])?.keel).args([subcommand, "--config"]).arg(&config);
        let errors = expect_failure(namespace, &mut keel)?;
        let mentions = errors.lines().filter(|line| line.contains(key)).count();
        assert_eq!(mentions, 1, "`keel {subcommand}` should name {key} once, but said:\n{errors}");
    }
    Ok(())
}

fn expect_failure(namespace: &Namespace, command: &mut Command) -> Result<String> {
    let output = namespace.enter(|| Ok(command.output()?))?;
    let errors = String::from_utf8_lossy(&output.stderr).into_owned();
    let gave_up = output.status.code().is_some_and(|code| code != 0 && code != TIMED_OUT);
    assert!(gave_up, "{command:?} ended with {}:\n{errors}", output.status);
    Ok(errors)
}

/// It would say that the cluster has one node, and that every shard has stalled.
#[test]
fn a_node_answers_nobody_before_it_knows_the_cluster() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let config = keel::config::Config::load(&lab.cluster().config_file(NODE))?;
    for _ in 0..3 {
        lab.cluster().stop(NODE)?;
        // A node listens before it answers, so the first question that gets through is answered as early as any can be.
        let asking = || {
            lab.cluster().admin().enter(|| {
                keel_node::process::block_on(async {
                    let mut reader = config.clone();
                    reader.key = config
                        .key
                        .file_for(&"desk".parse().map_err(anyhow::Error::msg)?)
                        .context("no key")?
                        .parse()?;
                    reader.cluster.etcd.clear();
                    loop {
                        if let Ok(client) = keel_node::admin::Client::find(&reader).await {
                            return Ok(client.members().len());
                        }
                        keel_lab::system::wait::sleep(std::time::Duration::from_millis(1))?;
                    }
                })
            })
        };
        let found = std::thread::scope(|scope| {
            let asking = scope.spawn(asking);
            lab.cluster().start_stopped(NODE)?;
            asking.join().expect("it does not panic")
        })?;
        assert_eq!(found, 4);
        lab.wait_until_settled()?;
    }
    Ok(())
}
