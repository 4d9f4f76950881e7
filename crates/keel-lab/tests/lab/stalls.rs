//! `shards_stalled` names exactly the shards that forward nothing, whatever stops them.
//!
//! etcd has no quorum throughout, so no shard can move away from a fault.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use keel_lab::addresses::{Side, router_tunnel};
use keel_lab::cluster::{Loss, Port, ShardStatus};
use keel_lab::system::{Daemon, Namespace, command, wait};
use nix::sys::ptrace;
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::support::nftables::Table;
use crate::support::prometheus::instance;
use crate::support::sockets::{UdpFlow, deliver, receive};
use crate::support::{QUIET, TestLab, server, subscriber};

const VICTIM: usize = 3;
/// The node whose metric is read.
const SCRAPED: usize = 1;
const WORKERS: u32 = 2;

struct Scene {
    lab: TestLab,
    map: Vec<ShardStatus>,
    /// Each with its shard.
    flows: Vec<(u32, UdpFlow)>,
}

#[test]
fn the_stalled_shards_are_those_that_forward_nothing() -> Result<()> {
    let scene = Scene::without_quorum()?;
    let (cluster, victim) = (scene.lab.cluster(), scene.lab.cluster().node_namespace(VICTIM));
    let is_held = |shard: &ShardStatus| shard.is_held_by("n3");

    // The command cannot ask a node, but its shards forward.
    drop_input(&victim, "tcp dport 7400")?;
    scene.expect(&[], |_| false)?;
    Table::remove(&victim)?;

    // Heartbeats pass, and no packet is sent until the stall has been reported.
    cluster.lose(Loss { port: Some(Port::Workers), ..Loss::to(VICTIM) })?;
    scene.expect(&["unacknowledged"], is_held)?;
    cluster.heal(VICTIM)?;
    scene.expect(&[], |_| false)?;

    let worker = scene.lab.thread(VICTIM, "worker-0")?;
    ptrace::seize(worker, ptrace::Options::empty())?;
    ptrace::interrupt(worker)?;
    let outcome = scene.expect(&["unacknowledged", "worker_stuck"], |it| {
        is_held(it) && it.shard < scene.map.len() as u32 / WORKERS
    });
    ptrace::detach(worker, None)?;
    outcome?;

    let router = *router_tunnel(Side::Outside).ip();
    victim.ip(&format!("route add blackhole {router}"))?;
    // Its shards forward by way of the other nodes, for as long as one of those has its routers.
    scene.lab.expect_logged(VICTIM, "no router answers on one side")?;
    scene.lab.expect_counted("packets_sent_for_peers", || scene.expect(&[], |_| false))?;
    let route =
        |node, verb| cluster.node_namespace(node).ip(&format!("route {verb} blackhole {router}")).map(drop);
    (0..VICTIM).try_for_each(|node| route(node, "add"))?;
    scene.expect(&["no_router"], |_| true)?;
    (0..=VICTIM).try_for_each(|node| route(node, "delete"))?;

    drop_input(&scene.lab.router(Side::Inside), "udp dport 3784")?;
    scene.expect(&["not_routed"], |_| true)?;
    Table::remove(&scene.lab.router(Side::Inside))?;

    cluster.kill(VICTIM)?;
    scene.expect(&["backup_lost", "owner_lost"], is_held)?;
    let statuses =
        [&[][..], &["--json"], &["--json", "--check"]].map(|flags| scene.lab.status(flags).unwrap());
    assert_eq!(statuses.each_ref().map(|(code, _)| *code), [3, 0, 3].map(Some));
    assert!(statuses[2].1.parse::<serde_json::Value>()?["shards_stalled"].as_u64() > Some(0));
    let (text, frame) = (&statuses[0].1, scene.lab.keel(&["top", "--frames", "1"])?);
    assert!(text.starts_with("OUTAGE: ") && text.contains("their owner n3 is down"), "{text}");
    assert!(frame.lines().next().is_some_and(|banner| banner.contains("SHARDS STALLED")), "{frame}");
    Ok(())
}

/// The file's own node is dead, and no node runs beside the one member of etcd that is left.
#[test]
fn status_finds_the_last_node_without_a_quorum() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let cluster = lab.cluster();
    cluster.kill_together(&[0, 1])?;
    Daemon::signal_all(&[cluster.node_daemon(2)], Signal::SIGKILL)?;
    wait::until("every shard to be called stalled", || {
        let mut keel = cluster.keel()?;
        let json = cluster
            .admin()
            .run(keel.env("KEEL_CONFIG", cluster.config_file(0)).args(["status", "--json"]))?;
        let status: Value = serde_json::from_str(&json)?;
        ensure!(
            status["shards_stalled"] == status["shards"] && status["nodes"][3]["state"] != "unreachable",
            json
        );
        Ok(())
    })
}

fn drop_input(namespace: &Namespace, packets: &str) -> Result<Table> {
    Table::new(namespace, &format!("chain input {{ type filter hook input priority 0; {packets} drop; }}"))
}

impl Scene {
    fn without_quorum() -> Result<Self> {
        let lab = TestLab::up(4, &[&format!("node.workers={WORKERS}")])?;
        let open = |host| UdpFlow::open(&lab, subscriber(host, 1000), server(host, 1000));
        let flows = (1..=100).map(open).collect::<Result<Vec<_>>>()?;
        lab.wait_until_settled()?;
        [0, 1].into_iter().try_for_each(|node| lab.cluster().kill_etcd(node))?;
        lab.expect_warning("etcd is out of reach of n0, n1, n2, n3")?;
        let listed = lab.cluster().flows(&[])?;
        let with_shard =
            |flow: UdpFlow| Some((listed.iter().find(|it| it.inside == flow.inside)?.shard, flow));
        let flows =
            flows.into_iter().map(with_shard).collect::<Option<_>>().context("a flow is not listed")?;
        Ok(Self { map: lab.cluster().status()?.map, lab, flows })
    }

    /// Waits until status and the metric report just these shards, and then tries every flow.
    fn expect(&self, causes: &[&str], is_stalled: impl Fn(&ShardStatus) -> bool) -> Result<()> {
        let expected: BTreeSet<_> = self.map.iter().filter(|it| is_stalled(it)).map(|it| it.shard).collect();
        wait::until(&format!("shards {expected:?} to be stalled for {causes:?}"), || {
            let status = self.lab.cluster().status()?;
            let shards: BTreeSet<_> = status.stalls.iter().flat_map(|stall| stall.shards.clone()).collect();
            let found: BTreeSet<_> = status.stalls.iter().map(|stall| stall.cause.as_str()).collect();
            ensure!(shards == expected && found.iter().eq(causes), "{:?}", status.stalls);
            assert_eq!(status.shards_stalled, expected.len());
            assert_eq!(status.warnings.iter().any(|it| it.contains("forward nothing")), !expected.is_empty());
            let url = format!("http://{}/metrics", instance(SCRAPED));
            let page =
                self.lab.cluster().admin().run(command("curl").args(["-sS", "--max-time", "10", &url]))?;
            let metric = page.lines().find_map(|line| line.strip_prefix("keel_shards_stalled "));
            ensure!(metric == Some(&expected.len().to_string()), "the metric is {metric:?}");
            Ok(())
        })?;
        let (stalled, working): (Vec<_>, Vec<_>) =
            self.flows.iter().partition(|(it, _)| expected.contains(it));
        for (shard, flow) in working {
            deliver(&flow.client, flow.remote, &flow.server).with_context(|| format!("in shard {shard}"))?;
        }
        self.expect_silence(stalled.into_iter().map(|(_, flow)| flow))
    }

    fn expect_silence<'a>(&self, flows: impl Iterator<Item = &'a UdpFlow> + Clone) -> Result<()> {
        let payload = rand::random::<[u8; 16]>();
        flows.clone().try_for_each(|flow| flow.client.send_to(&payload, flow.remote).map(drop))?;
        wait::sleep(QUIET)?;
        for flow in flows {
            flow.server.set_nonblocking(true)?;
            let arrived = receive(&flow.server, &payload);
            flow.server.set_nonblocking(false)?;
            ensure!(arrived.is_none(), "the shard of {} is called stalled, and forwards", flow.inside);
        }
        Ok(())
    }
}
