//! A running cluster changes its size, its number of copies and whether it keeps a log, and loses no flow.

use std::io::Read;
use std::net::SocketAddrV4;
use std::process::Stdio;
use std::{fs, thread};

use anyhow::{Result, ensure};
use keel_lab::Spec;
use keel_lab::addresses::Side;
use keel_lab::system::wait;

use crate::support::packets::{Forger, udp_packet};
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::{UdpFlow, udp};
use crate::support::{TWO_COPIES, TestLab, server, spec, subscriber};

/// Applies a node's file with these changes.
fn apply(lab: &TestLab, settings: &[&str]) -> Result<String> {
    let file = lab.changed_config(0, settings, "wanted.toml")?;
    lab.keel(&["apply", &file.display().to_string(), "--yes"])
}

fn expect_refused(lab: &TestLab, settings: &[&str], words: &str) -> Result<()> {
    let before = lab.cluster().get_from_etcd("policy")?;
    let error = apply(lab, settings).expect_err(words).to_string();
    assert!(error.contains("nothing was changed") && error.contains(words), "{error}");
    assert_eq!(lab.cluster().get_from_etcd("policy")?, before);
    Ok(())
}

/// Sends `to` a server from so many `ports` of each of 100 subscribers, until the cluster has `flows`.
fn fill(lab: &TestLab, to: SocketAddrV4, ports: u16, flows: u64) -> Result<()> {
    let (forger, _server) = (Forger::new(&lab.host(Side::Inside))?, udp(lab, Side::Outside, to)?);
    let sources = (1..=ports)
        .flat_map(|port| (0..100).map(move |host| SocketAddrV4::new([100, 70, 0, host].into(), port)));
    wait::until("the flows to open", || {
        sources.clone().try_for_each(|from| forger.send(&udp_packet(from, to, b"")?))?;
        let open = lab.cluster().status()?.flows;
        ensure!(open >= flows, "there are only {open}");
        Ok(())
    })
}

#[test]
fn the_tables_the_pool_and_the_copies_grow_under_load_through_a_kill() -> Result<()> {
    const GROWN: [&str; 3] = ["flows.max=2000000", "nat.pool=['198.18.0.0/24']", "cluster.copies=3"];
    let lab = TestLab::of(&Spec {
        pool: "198.18.0.0/28".parse()?,
        ..spec(4, &[TWO_COPIES, "flows.max=1000000"])?
    })?;
    let (cluster, traffic) = (lab.cluster(), start_load(&lab)?);
    let shown = thread::scope(|scope| {
        let applying = scope.spawn(|| apply(&lab, &GROWN));
        wait::until("a table to be resized", || {
            ensure!(applying.is_finished() || lab.counter("tables_resized")? > 0, "none has been");
            Ok(())
        })?;
        cluster.kill(3)?;
        applying.join().expect("applying does not panic")
    })?;
    assert!(shown.contains("+ cluster.copies = 3") && shown.contains("Version 3 is in force"), "{shown}");
    cluster.wait_until_protected_without(3)?;
    expect_service(&traffic)?;

    let flows = (200..208).map(|host| UdpFlow::open(&lab, subscriber(host, 1), server(host, 70)));
    let flows = flows.collect::<Result<Vec<_>>>()?;
    assert!(flows.iter().any(|flow| flow.external.ip().octets()[3] >= 16), "nobody is on an added address");

    // It starts with the file that it always had.
    cluster.restart(3)?;
    let status = lab.wait_until_settled()?;
    assert!(status.map.iter().all(|shard| (shard.backups.len(), shard.losses) == (2, 0)), "{:?}", status.map);
    for shard in 0..status.map.len() {
        let entry: serde_json::Value =
            serde_json::from_str(&cluster.get_from_etcd(&format!("shards/{shard}"))?)?;
        assert_eq!(entry["sizing"]["size"]["records"], 2_000_000_usize.div_ceil(status.map.len()));
    }
    flows.iter().try_for_each(UdpFlow::expect_alive)?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

/// Every node holds every shard, so no copy could be made elsewhere.
#[test]
fn full_tables_grow_in_place_and_shrink_again_unless_flows_or_memory_forbid_it() -> Result<()> {
    let lab =
        TestLab::up(3, &["cluster.copies=3", "cluster.shards=3", "flows.max=300", "subscribers.max=50"])?;
    let flow = UdpFlow::open(&lab, subscriber(201, 1), server(201, 70))?;
    let all = lab.cluster().status()?.flows + 1000;
    fill(&lab, server(250, 9), 10, 250)?;
    lab.expect_warning("of their room for flows")?;

    apply(&lab, &["flows.max=30000", "subscribers.max=1000"])?;
    fill(&lab, server(250, 9), 10, all)?;
    expect_refused(&lab, &["flows.max=900", "subscribers.max=1000"], "records")?;
    expect_refused(&lab, &["flows.max=30000", "subscribers.max=10"], "subscribers")?;
    apply(&lab, &["flows.max=1800", "subscribers.max=200"])?;
    assert_eq!(lab.wait_until_settled()?.flows, all);
    lab.refresh_files()?;
    lab.expect_no_warning()?;

    lab.cluster().kill(lab.owner_of(subscriber(201, 1))?)?;
    wait::until("the flow to be taken over", || flow.expect_alive())
}

#[test]
fn the_room_of_a_logs_backlog_is_not_room_for_flows() -> Result<()> {
    let lab = TestLab::calm(
        3,
        &["cluster.shards=1", "flows.max=1280", "log.directory=blocks", "log.enabled=false"],
    )?;
    apply(&lab, &["log.enabled=true", "log.backlog=10000"])?;
    // With their blocks, these take 1,100 records: over 85%, and none of the reserve.
    fill(&lab, server(250, 9), 10, lab.cluster().status()?.flows + 1000)?;
    lab.expect_warning("of their room for flows")?;
    lab.refresh_files()?;
    expect_refused(&lab, &["flows.max=1050", "log.enabled=true", "log.backlog=20000"], "room for 1050")?;

    lab.expect_answer(&["status", "--json"], "\"log_backlog\": 0")?;
    let off = lab.changed_config(0, &["flows.max=1050", "log.enabled=false", "log.backlog=5"], "off.toml")?;
    let mut keel = lab.cluster().keel()?;
    keel.args(["apply", "--yes"]).arg(off);
    let done = lab.cluster().admin().enter(|| Ok(keel.output()?))?;
    let said = String::from_utf8_lossy(&done.stderr);
    assert!(done.status.success() && !said.contains("restart"), "{said}");
    Ok(())
}

/// A table shrinks by moving records to its start, while those commands go through it from the start to the end.
#[test]
fn a_table_that_cannot_shrink_yet_still_grows() -> Result<()> {
    let lab = TestLab::of(&Spec {
        calm: true,
        pool: "198.18.0.0/28".parse()?,
        ..spec(3, &["cluster.shards=1", "subscribers.max=50", "flows.max=1000"])?
    })?;
    let trial = lab.changed_config(0, &["subscribers.max=500"], "trial.toml")?;
    lab.keel(&["apply", &trial.display().to_string(), "--yes", "--confirm-within", "10m"])?;
    fill(&lab, server(250, 1), 1, 100)?;
    lab.keel(&["apply", &trial.display().to_string(), "--yes", "--confirm-within", "5s"])?;
    wait::until("the trial to be undone", || {
        ensure!(lab.keel(&["policy", "show"])?.contains("max = 50\n"), "it is not");
        Ok(())
    })?;
    let grown = lab.changed_config(0, &["flows.max=9000", "nat.pool=['198.18.0.0/24']"], "grown.toml")?;
    let said = lab.keel(&["apply", &grown.display().to_string(), "--yes", "--force"])?;
    assert!(said.contains("1 shards keep their larger tables"), "{said}");
    fill(&lab, server(250, 2), 30, 2000)
}

#[test]
fn neither_a_listing_nor_a_rejudge_misses_the_flows_that_a_shrinking_table_moves() -> Result<()> {
    const EACH: u64 = 30_000;
    let lab = TestLab::calm(3, &["cluster.shards=1", "flows.max=130000", "nat.port_rest_s=0"])?;
    let end = |port| lab.keel(&["flows", "kill", "--yes", "--remote", &server(250, port).to_string()]);
    // The lab's own.
    lab.keel(&["flows", "kill", "--yes", "--subscriber", "100.64.0.0/10"])?;
    for port in 1..=4 {
        fill(&lab, server(250, port), EACH as u16 / 100, EACH * u64::from(port))?;
    }

    end(1)?;
    let mut listing = lab.cluster().admin().enter(|| {
        Ok(lab.cluster().keel()?.arg("flows").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?)
    })?;
    // It has its first page, and then waits for its reader.
    listing.stdout.as_mut().expect("it is piped").read_exact(&mut [0])?;
    let shrunk = apply(&lab, &["flows.max=91000"]);
    let listed = listing.wait_with_output()?;
    shrunk?;
    let rows = String::from_utf8(listed.stdout)?.matches("100.70.0.").count() as u64;
    assert_eq!((rows, listed.status.success()), (3 * EACH, true), "{}", String::from_utf8(listed.stderr)?);

    [4, 2].into_iter().try_for_each(|port| end(port).map(drop))?;
    let forbidding = ["flows.max=31000", "firewall.rules=[{action='drop', destination_ports='3'}]"];
    let file = lab.changed_config(0, &forbidding, "wanted.toml")?;
    lab.keel(&["apply", &file.display().to_string(), "--yes", "--rejudge"])?;
    let left = wait::until("a whole listing", || lab.cluster().flows(&["--forbidden"]))?.len();
    assert_eq!(left, 0, "forbidden flows are left");
    Ok(())
}

#[test]
fn a_log_begins_with_the_blocks_that_are_held_and_ends_again() -> Result<()> {
    let lab = TestLab::up(3, &[TWO_COPIES, "cluster.shards=48", "log.backlog=20000"])?;
    let cluster = lab.cluster();
    let flow = UdpFlow::open(&lab, subscriber(201, 1), server(201, 70))?;
    // Over half a terabyte on each node.
    expect_refused(&lab, &["flows.max=3200000000"], "of memory")?;
    expect_refused(&lab, &["log.directory=blocks"], "`log.directory`")?;
    let earlier = lab.changed_config(0, &[], "earlier.toml")?.display().to_string();
    for node in 0..3 {
        let file = lab.changed_config(node, &["log.directory=blocks"], "next.toml")?;
        fs::rename(file, cluster.config_file(node))?;
        cluster.restart(node)?;
        lab.wait_until_settled()?;
    }
    apply(&lab, &[])?;
    let who = || lab.keel(&["who", &flow.external.to_string(), "--config", &earlier]);
    wait::until("the log to know the block", || {
        let answer = who()?;
        ensure!(answer.starts_with("100.64.0.201 "), "{answer}");
        Ok(())
    })?;

    apply(&lab, &["log.enabled=false"])?;
    wait::until("the log to vouch for nothing more", || {
        let answer = cluster.admin().enter(|| {
            Ok(cluster.keel()?.args(["who", &flow.external.to_string(), "--json"]).output()?.stdout)
        })?;
        let answer = String::from_utf8(answer)?;
        ensure!(answer.contains(r#""ends""#), "{answer}");
        Ok(())
    })?;
    flow.expect_alive()
}
