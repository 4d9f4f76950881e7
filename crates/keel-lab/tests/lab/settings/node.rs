//! A node's ports, threads, tables and files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use anyhow::{Context, Result, ensure};
use jiff::{SignedDuration, Timestamp};
use keel_lab::addresses::{Network, Side};
use keel_lab::cluster::node_name;
use keel_lab::system::{command, cpus, wait};
use nix::unistd::Pid;

use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::{UdpFlow, receive, udp};
use crate::support::throttle::Throttle;
use crate::support::{QUIET, TestLab, server, spec, subscriber};

const SHARDS: usize = 12;
const FLOWS_PER_SHARD: usize = 40;
/// Enough that every worker of every node owns some of their flows.
const SUBSCRIBERS: u8 = 60;

#[test]
fn ports_threads_and_tables_are_as_configured() -> Result<()> {
    let allowed = cpus::of(Pid::from_raw(0))?;
    let cpus = [allowed[allowed.len() - 1], allowed[0]];
    let settings = [
        "node.port=7500",
        "node.http=0.0.0.0:9750",
        "node.workers=2",
        &format!("node.cpus={cpus:?}"),
        "cluster.name=east",
        &format!("cluster.shards={SHARDS}"),
        &format!("flows.max={}", SHARDS * FLOWS_PER_SHARD),
        "cluster.verify_slots_per_s=1",
    ];
    let lab = TestLab::exactly(&spec(3, &settings)?)?;
    assert_eq!(lab.cluster().status()?.map.len(), SHARDS);
    assert_eq!(cluster_ports(&lab)?, [7500, 7501, 7502].into());
    let pinned = [("worker-0".to_owned(), vec![cpus[0]]), ("worker-1".to_owned(), vec![cpus[1]])];
    assert_eq!(cpus_of_workers(&lab)?, pinned.into());

    let (admin, address) = (lab.cluster().admin(), Network::Cluster.node(0));
    admin.run(command("curl").args(["-fsS", "--noproxy", "*", &format!("http://{address}:9750/healthz")]))?;
    let endpoint = format!("--endpoints=http://{address}:2379");
    let keys = admin.run(command("etcdctl").args([&endpoint, "get", "--keys-only", "--prefix", "/keel/"]))?;
    assert!(
        keys.contains("charter") && keys.split_whitespace().all(|key| key.starts_with("/keel/east/")),
        "{keys}"
    );

    expect_policy_on_every_worker(&lab)?;
    expect_table_to_fill(&lab)?;
    // At the default pace these small tables would be compared many times a second.
    assert_eq!(lab.counter("verify_passes")?, 0);
    Ok(())
}

/// An I/O thread works while copies are made, so each fault brings it in.
#[test]
fn an_io_thread_has_its_cpu_and_flows_survive_faults_that_wake_it() -> Result<()> {
    let allowed = cpus::of(Pid::from_raw(0))?;
    let (worker, io) = (allowed[allowed.len() / 2], allowed[allowed.len() / 2 - 1]);
    let mut spec = spec(3, &[])?;
    for setting in [format!("node.cpus=[{worker}]"), format!("node.io_cpus=[{io}]")] {
        spec.node_settings.push((0, setting.parse()?));
    }
    let lab = TestLab::exactly(&spec)?;
    assert_eq!(cpus::of(lab.thread(0, "io-0")?)?, [io]);
    let bind = |host| udp(&lab, Side::Inside, subscriber(host, 999));
    let (idle, mut ports) = ((100..200).map(bind).collect::<Result<Vec<_>>>()?, 1..);
    wait::until("enough flows for a long copy", || {
        for port in ports.by_ref().take(10) {
            idle.iter().try_for_each(|socket| socket.send_to(b"", server(250, port)).map(drop))?;
        }
        ensure!(lab.cluster().status()?.flows >= 40_000, "there are fewer");
        Ok(())
    })?;
    let (cluster, traffic) = (lab.cluster(), start_load(&lab)?);
    let at_start = lab.counter("sends_offloaded")?;
    // The thread might not get its CPU before a small copy had ended. So the copy is larger, and is held back until then.
    let throttle = Throttle::new(&lab, 0, &[2])?;
    cluster.kill(1)?;
    wait::until("the I/O thread to send", || {
        ensure!(lab.counter("sends_offloaded")? > at_start, "it has sent nothing");
        Ok(())
    })?;
    throttle.release()?;
    cluster.wait_until_protected_without(1)?;
    expect_service(&traffic)?;
    cluster.restart(1)?;
    lab.wait_until_settled()?;
    expect_promises_kept(&lab, traffic)
}

#[test]
fn the_log_is_kept_for_as_many_days_as_configured() -> Result<()> {
    let lab = TestLab::up(3, &["log.directory=blocks", "log.backlog=1000", "log.keep_days=3"])?;
    let folder = |days_ago: i64| {
        let hour = (Timestamp::now() - SignedDuration::from_hours(24 * days_ago)).strftime("%Y-%m-%dT%H");
        lab.cluster().site().path("blocks").join(node_name(0)).join(hour.to_string())
    };
    let (old, recent, misdated) = (folder(4), folder(3), folder(5));
    lab.cluster().kill(0)?;
    [&old, &recent, &misdated].into_iter().try_for_each(fs::create_dir_all)?;
    // The node has run for four days since it wrote in two of them.
    [&old, &recent].into_iter().try_for_each(|folder| fs::write(folder.join("idle-since"), "0\n"))?;
    fs::write(old.with_file_name("uptime"), format!("{}\n", 4 * 86_400))?;
    // A node tidies as it starts, and then only every ten minutes.
    lab.cluster().restart(0)?;
    wait::until("the old hour to be deleted", || (!old.exists()).then_some(()).context("it is there"))?;
    wait::sleep(QUIET)?;
    assert!(recent.exists(), "an hour that is to be kept was deleted");
    assert!(misdated.exists(), "an hour was deleted on the word of the calendar alone");
    Ok(())
}

/// By the name of the thread, on the first node.
fn cpus_of_workers(lab: &TestLab) -> Result<BTreeMap<String, Vec<usize>>> {
    let pid = lab.cluster().node_daemon(0).pid().context("the node is not running")?;
    let mut workers = BTreeMap::new();
    for thread in fs::read_dir(format!("/proc/{pid}/task"))?.flatten() {
        // A thread may have ended since.
        let name = fs::read_to_string(thread.path().join("comm")).unwrap_or_default();
        if name.starts_with("worker-") {
            let id = Pid::from_raw(thread.file_name().to_string_lossy().parse()?);
            workers.insert(name.trim().to_owned(), cpus::of(id)?);
        }
    }
    Ok(workers)
}

/// The UDP ports that the first node has open on the cluster network.
fn cluster_ports(lab: &TestLab) -> Result<BTreeSet<u16>> {
    let sockets = lab.cluster().node_namespace(0).run(command("ss").arg("-Huan"))?;
    let prefix = format!("{}:", Network::Cluster.node(0));
    Ok(sockets.split_whitespace().filter_map(|word| word.strip_prefix(&prefix)?.parse().ok()).collect())
}

fn expect_policy_on_every_worker(lab: &TestLab) -> Result<()> {
    let file =
        lab.changed_config(0, &["firewall.rules=[{action='drop', destination_ports='25'}]"], "wanted.toml")?;
    lab.keel(&["apply", "--yes", &file.display().to_string()])?;
    let (mail, open) = (server(1, 25), |host| UdpFlow::open(lab, subscriber(host, 1000), server(host, 1000)));
    let (receiver, flows) =
        (udp(lab, Side::Outside, mail)?, (1..=SUBSCRIBERS).map(open).collect::<Result<Vec<_>>>()?);
    for flow in &flows {
        flow.client.send_to(b"mail", mail)?;
        flow.expect_alive()?;
    }
    assert_eq!(receive(&receiver, b"mail"), None, "a worker has the old rules");
    let shards: BTreeSet<_> =
        lab.cluster().flows(&["--limit", "1000"])?.iter().map(|flow| flow.shard).collect();
    assert_eq!(shards.len(), SHARDS, "not every shard was tried");
    Ok(())
}

fn expect_table_to_fill(lab: &TestLab) -> Result<()> {
    let client = udp(lab, Side::Inside, subscriber(1, 2000))?;
    let _servers: Vec<_> = (1..=FLOWS_PER_SHARD as u16)
        .map(|port| udp(lab, Side::Outside, server(200, port)))
        .collect::<Result<_>>()?;
    wait::until("one shard to fill", || {
        (1..=FLOWS_PER_SHARD as u16)
            .try_for_each(|port| client.send_to(b"?", server(200, port)).map(drop))?;
        ensure!(lab.counter("drop_table_full")? > 0, "no flow has been refused");
        Ok(())
    })?;
    let flows = lab.cluster().flows(&["--limit", "1000"])?;
    let full = flows.iter().find(|flow| flow.inside == subscriber(1, 2000)).context("it has no flow")?.shard;
    // The last eighth is kept for subscribers that have few flows.
    assert_eq!(flows.iter().filter(|flow| flow.shard == full).count(), FLOWS_PER_SHARD / 8 * 7);
    Ok(())
}
