//! One cluster, whose etcd demands client certificates, loses a node and has its key rotated while connections run.
//! In between, those with the wrong certificate, key or format are turned away.

use std::fs;
use std::net::SocketAddrV4;

use anyhow::{Context, Result, ensure};
use keel::config::Config;
use keel_lab::Spec;
use keel_lab::addresses::Network;
use keel_lab::cluster::{issue_certificates, node_name};
use keel_lab::system::command;
use keel_lab::traffic::Traffic;
use keel_seal::{Endpoint, OVERHEAD, Sealer};
use keel_state::Formats;

use crate::support::packets::{Forger, udp_packet};
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::{TWO_COPIES, TestLab, spec};

/// A command that cannot use etcd asks the configuration's own node instead. Nothing listens here.
const NO_NODE: &str = "node.port=7300";

#[test]
fn flows_survive_a_kill_and_a_new_key_while_etcd_demands_certificates() -> Result<()> {
    let lab = TestLab::of(&Spec { etcd_tls: true, direct: true, ..spec(3, &[TWO_COPIES])? })?;
    let (cluster, traffic) = (lab.cluster(), start_load(&lab)?);
    expect_service(&traffic)?;
    cluster.kill(1)?;
    cluster.wait_until_protected_without(1)?;
    lab.wait_until_steered()?;
    expect_service(&traffic)?;
    cluster.restart(1)?;
    lab.wait_until_settled()?;

    expect_wrong_certificates_named(&lab)?;
    let keys = rotate(&lab, &traffic)?;
    expect_old_key_refused(&lab, &keys)?;
    expect_other_format_named(&lab)?;
    expect_no_secret_written(&lab, &keys)?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

fn expect_wrong_certificates_named(lab: &TestLab) -> Result<()> {
    let elsewhere = lab.cluster().site().path("elsewhere");
    fs::create_dir(&elsewhere)?;
    issue_certificates(&elsewhere, &[Network::Cluster.node(0)])?;
    for (files, cause) in [
        (
            r#"ca_file = "elsewhere/ca.pem", cert_file = "client.pem", key_file = "client.key""#,
            "invalid peer certificate",
        ),
        // etcd hangs up, and its alert may or may not be read first.
        (r#"ca_file = "ca.pem", cert_file = "elsewhere/client.pem", key_file = "elsewhere/client.key""#, ""),
        (r#"ca_file = "ca.pem""#, ""),
    ] {
        let settings = [NO_NODE, &format!("cluster.etcd_tls={{ {files} }}")];
        expect_refusal(lab, "status", &settings, &["certificates in `cluster.etcd_tls`", cause])?;
    }
    let mismatch = r#"cluster.etcd_tls={ ca_file = "ca.pem", cert_file = "client.pem", key_file = "elsewhere/client.key" }"#;
    expect_refusal(lab, "status", &[NO_NODE, mismatch], &["check `cluster.etcd_tls.key_file`", "KeyMismatch"])
}

/// As SECURITY.md describes it. Returns the old key and the new.
fn rotate(lab: &TestLab, traffic: &Traffic) -> Result<[String; 2]> {
    let (cluster, file) = (lab.cluster(), lab.cluster().site().path("key"));
    let (old, new) = (fs::read_to_string(&file)?.trim().to_owned(), hex::encode(rand::random::<[u8; 32]>()));
    for (name, key) in [("old-key", &old), ("new-key", &new)] {
        fs::copy(&file, cluster.site().path(name))?;
        fs::write(cluster.site().path(name), key)?;
    }
    let restart = |node| {
        cluster.stop(node)?;
        cluster.start_stopped(node)?;
        lab.wait_until_settled()?;
        expect_service(traffic)
    };
    fs::write(&file, format!("{old}\n{new}\n"))?;
    [0, 1].into_iter().try_for_each(restart)?;
    expect_node_refused(lab, &["cluster.key_file=new-key"], &["is not held by n2"])?;
    restart(2)?;
    fs::write(&file, &new)?;
    (0..3).try_for_each(restart)?;
    assert_eq!(lab.counter("messages_forged")?, 0, "two nodes chose different keys");
    Ok([old, new])
}

fn expect_old_key_refused(lab: &TestLab, [old, new]: &[String; 2]) -> Result<()> {
    let (admin, with_old) = (lab.cluster().admin(), "cluster.key_file=old-key");
    expect_node_refused(lab, &[with_old], &["does not hold the key"])?;
    expect_refusal(lab, "status", &[with_old], &["does not hold the key"])?;
    // With no etcd to put the command off, it is the node that refuses.
    let no_etcd = format!(r#"cluster.etcd=["https://{}:1"]"#, Network::Cluster.node(0));
    expect_refusal(lab, "status", &[with_old, &no_etcd], &["it has another key"])?;

    let config = Config::load(&lab.cluster().config_file(0))?;
    let stored = admin.enter(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async { Ok(config.etcd().await?.read().await?) })
    })?;
    assert_eq!([stored.spec.context("no cluster spec")?.key_fingerprint], *config.key.fingerprints());
    let [from, to] = [0, 1].map(|at| &stored.registrations[at]);
    let [sender, receiver] = [from, to].map(|node| Endpoint {
        node: node.member.node.0,
        incarnation: node.member.incarnation,
        lane: 0,
    });
    // Under the new key the same heartbeat is genuine, and fails only because its number has been used.
    let forger = Forger::new(&admin)?;
    for (key, counter) in [(old, "messages_forged"), (new, "messages_replayed")] {
        let mut heartbeat = [0; OVERHEAD];
        Sealer::new(&key.parse()?, sender, receiver).seal(&mut heartbeat);
        lab.expect_counted(counter, || forger.send(&udp_packet(from.address, to.address, &heartbeat)?))?;
    }
    Ok(())
}

fn expect_other_format_named(lab: &TestLab) -> Result<()> {
    let other = Formats::RUNTIME.newest.runtime + 1;
    etcdctl(lab, &["put", "/keel/later/charter", &format!(r#"{{"format":{other}}}"#)])?;
    etcdctl(lab, &["put", "/keel/later/nodes/0", "laid out in some new way"])?;
    let refusal = format!("speaks format {other} and this program speaks {}", Formats::RUNTIME);
    expect_node_refused(lab, &["cluster.name=later"], &[&refusal])?;
    expect_refusal(lab, "status", &[NO_NODE, "cluster.name=later"], &[&refusal])?;

    let [from, to] = [1, 0].map(|node| SocketAddrV4::new(Network::Cluster.node(node), 7400));
    let (forger, heartbeat) =
        (Forger::new(&lab.cluster().admin())?, udp_packet(from, to, &[other; OVERHEAD])?);
    lab.expect_counted("messages_wrong_format", || forger.send(&heartbeat))
}

fn expect_no_secret_written(lab: &TestLab, keys: &[String; 2]) -> Result<()> {
    let cluster = lab.cluster();
    let stored = etcdctl(lab, &["get", "--prefix", ""])?;
    ensure!(stored.contains(&node_name(2)), "etcd has only {stored}");
    let mut texts =
        vec![stored, lab.agent().log(), lab.keel(&["status", "--json"])?, lab.keel(&["check-config"])?];
    texts.extend((0..cluster.nodes()).map(|node| cluster.node_daemon(node).log()));
    let pem = fs::read_to_string(cluster.site().path("client.key"))?;
    for secret in keys.iter().map(|key| &key[..16]).chain(pem.lines().filter(|line| line.len() > 16)) {
        ensure!(texts.iter().all(|text| !text.contains(secret)), "{secret} was written down");
    }
    Ok(())
}

/// A fourth node, on the first one's server.
pub fn expect_node_refused(lab: &TestLab, settings: &[&str], words: &[&str]) -> Result<()> {
    let listen = format!("wire.listen={}:4790", Network::Wire.node(0));
    let fourth = [NO_NODE, "node.name=n3", "node.http=127.0.0.1:9741", &listen];
    expect_refusal(lab, "node", &[&fourth, settings].concat(), words)
}

/// Runs `keel` with the first node's configuration and `settings`. It must fail, and say all of `words`.
fn expect_refusal(lab: &TestLab, subcommand: &str, settings: &[&str], words: &[&str]) -> Result<()> {
    let cluster = lab.cluster();
    let file = lab.changed_config(0, settings, "spoiled.toml")?;
    let mut keel = command("timeout");
    keel.args(["--signal=KILL", "30"]).arg(spec(3, &[])?.keel).args([subcommand, "--config"]).arg(file);
    let error =
        cluster.node_namespace(0).run(&mut keel).err().with_context(|| format!("{settings:?} worked"))?;
    println!("{error:#}");
    ensure!(words.iter().all(|words| error.to_string().contains(words)), "it should say {words:?}: {error}");
    Ok(())
}

fn etcdctl(lab: &TestLab, words: &[&str]) -> Result<String> {
    let mut etcdctl = command("etcdctl");
    etcdctl.current_dir(lab.cluster().site().directory());
    etcdctl.args(["--cacert=ca.pem", "--cert=client.pem", "--key=client.key"]);
    etcdctl.arg(format!("--endpoints=https://{}:2379", Network::Cluster.node(0)));
    lab.cluster().admin().run(etcdctl.args(words))
}
