//! A node stalls and is replaced, and its partner dies before the new copy is complete. Only one of them has lost its
//! memory, so no flow may be lost (rules 12 to 15).
//!
//! The two share a shard in each direction, so every test has both a stalled backup and a stalled owner. Those two
//! shards are large, and the way to their new backups is throttled, so that a new copy takes six seconds at the
//! least, however fast the machine is.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel::config::Config;
use keel_lab::addresses::Side;
use keel_lab::cluster::{ShardStatus, Status, node_name};
use keel_lab::system::{Daemon, wait};
use keel_lab::traffic::Traffic;
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::support::prometheus::scrape;
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::{UdpFlow, deliver, expect_blocked, udp};
use crate::support::throttle::Throttle;
use crate::support::{TWO_COPIES, TestLab, server, spec};

/// etcd keeps its majority without these two.
const STALLED: usize = 3;
const PARTNER: usize = 2;
/// The nodes that get the new copies.
const OTHERS: [usize; 2] = [0, 1];
/// The throttle is for the first worker's port.
const NODES: [&str; 2] = ["cluster.mtu=1200", "node.workers=1"];
/// In each of the two shards.
const IDLE_FLOWS: u64 = 150_000;
const TABLES: [&str; 2] = ["cluster.shards=12", "flows.max=2400000"];
/// Of each of the two shards. They are enough to stay within their quotas.
const SUBSCRIBERS: usize = 100;
/// A log holds on to its last batch even when it retains nothing for a kept copy.
const LAST_BATCH_BYTES: usize = 1500;

#[test]
fn flows_survive_a_kill_before_the_stalled_node_returns() -> Result<()> {
    let mut scene = Scene::new()?;
    scene.traffic = Some(start_load(&scene.lab)?);
    scene.stall()?;
    scene.lab.cluster().kill(PARTNER)?;

    // The new backups have only parts of the tables, and either of the two may yet come back with the whole.
    scene.shards.into_iter().try_for_each(|shard| scene.expect_closed(shard, &["n2", "n3"]))?;
    let text = scene.lab.status(&[])?.1;
    println!("{text}");
    assert!(text.contains("that they need: n2, n3.") && text.contains("KEPT COPIES"), "{text}");
    let text = scene.lab.keel(&["forget", "n2", "--dry-run"])?;
    assert!(text.contains("MAY GIVE UP") && text.contains("saved only by n3"), "{text}");

    scene.lab.cluster().resume(STALLED)?;
    scene.expect_recovery()
}

#[test]
fn a_stalled_node_is_readmitted_and_flows_survive_a_kill_before_it_can_be() -> Result<()> {
    let mut scene = Scene::new()?;
    scene.traffic = Some(start_load(&scene.lab)?);
    let throttle = scene.stall()?;
    scene.lab.cluster().resume(STALLED)?;
    // The small shards may go either way.
    wait::until("the stalled node to be readmitted", || {
        scene.check_event(STALLED, "readmitted", |shards| shards >= 2)
    })?;
    throttle.release()?;
    let text = scene.lab.keel(&["events"])?;
    println!("{text}");
    assert!(text.contains("were kept") && text.contains("were readmitted as backups"), "{text}");
    scene.lab.wait_until_settled()?;
    scene.expect_flows_and_copies_whole()?;

    // Without etcd it catches up, but stays a kept copy.
    scene.stall()?;
    scene.signal_etcd(Signal::SIGSTOP)?;
    scene.lab.cluster().resume(STALLED)?;
    wait::until("the stalled node to follow the log as a kept copy", || {
        let (kept, flows) = (scene.metric(STALLED, "shards_kept")?, scene.metric(STALLED, "flows_kept")?);
        ensure!(kept >= 2.0 && flows >= 2.0 * IDLE_FLOWS as f64, "it keeps {flows} flows in {kept} shards");
        Ok(())
    })?;
    scene.lab.cluster().kill(PARTNER)?;
    scene.signal_etcd(Signal::SIGCONT)?;
    scene.expect_recovery()
}

/// The kept copy is whole, but both nodes that knew what happened after it are dead.
#[test]
fn a_shard_whose_log_is_lost_stays_closed_until_the_operator_gives_it_up() -> Result<()> {
    let mut scene = Scene::new()?;
    let shard = scene.shards[0];
    scene.stall()?;
    let backup_name = scene.entry(shard)?.backups.remove(0);
    let (lab, backup) = (&scene.lab, scene.lab.node_named(&backup_name)?);
    // Their members of etcd live on.
    Daemon::signal_all(&[PARTNER, backup].map(|node| lab.cluster().node_daemon(node)), Signal::SIGKILL)?;
    lab.cluster().resume(STALLED)?;
    scene.expect_closed(shard, &[&backup_name, "n2"])?;

    let refusal = format!("{:#}", lab.keel(&["forget", "n2"]).unwrap_err());
    assert!(refusal.contains("nothing was changed; add --yes"), "{refusal}");
    assert!(lab.cluster().status()?.nodes.iter().any(|node| node.name == "n2"), "it was forgotten unasked");
    let text = lab.keel(&["forget", "n2", "--yes"])?;
    assert!(text.contains(&format!("saved only by {backup_name}")), "{text}");
    scene.expect_closed(shard, &[&backup_name])?;

    let text = lab.keel(&["forget", &backup_name, "--yes"])?;
    println!("{text}");
    let given_up = text.lines().skip_while(|line| !line.contains("GIVES UP")).skip(1);
    let given_up: Vec<_> = given_up.take_while(|line| line.starts_with("  shard ")).collect();
    let line = given_up.iter().find(|line| line.starts_with(&format!("  shard {shard}: about ")));
    let words: Vec<_> = line.context("the shard is not among those given up")?.split_whitespace().collect();
    assert!(words[3].parse::<u64>()? >= IDLE_FLOWS && words[6].starts_with("198.18.0."), "{text}");

    // It starts empty, and does not serve from the copy that is behind.
    let flow = scene.flows_of(shard).next().context("the shard has no flow")?;
    let elsewhere = server(200, 1000);
    deliver(&flow.client, elsewhere, &udp(lab, Side::Outside, elsewhere)?)?;
    expect_blocked(&flow.server, flow.external, &flow.client)?;
    for entry in lab.cluster().wait_until_protected()?.map {
        let was_given_up = given_up.iter().any(|line| line.starts_with(&format!("  shard {}:", entry.shard)));
        assert_eq!(entry.losses, u32::from(was_given_up), "{entry:?} after\n{text}");
    }
    wait::until("the loss to be told", || scene.check_event(backup, "lost", |shards| shards >= 1))?;
    lab.keel(&["verify"]).map(drop)
}

struct Scene {
    traffic: Option<Traffic>,
    lab: TestLab,
    /// One that the stalled node backs up, and one that it owns.
    shards: [u32; 2],
    /// Of each of those.
    subscribers: [Vec<Ipv4Addr>; 2],
    /// Each with its shard.
    flows: Vec<(u32, UdpFlow)>,
}

impl Scene {
    fn new() -> Result<Self> {
        let settings = [&[TWO_COPIES, "nat.port_rest_s=1"][..], &NODES, &TABLES].concat();
        let lab = TestLab::exactly(&spec(4, &settings)?)?;
        let map = lab.wait_until_settled()?.map;
        let held_by = |owner, backup| {
            let is_theirs =
                |it: &&ShardStatus| it.owner == node_name(owner) && it.backups == [node_name(backup)];
            Ok::<_, anyhow::Error>(map.iter().find(is_theirs).context("the two share no such shard")?.shard)
        };
        let shards = [held_by(PARTNER, STALLED)?, held_by(STALLED, PARTNER)?];
        let plan = Config::load(&lab.cluster().config_file(0))?.plan;
        let subscribers = shards.map(|shard| {
            let all = (Ipv4Addr::new(100, 65, 0, 1).to_bits()..).map(Ipv4Addr::from_bits);
            all.filter(|&it| u32::from(plan.shard_of_subscriber(it).0) == shard).take(SUBSCRIBERS).collect()
        });
        let mut scene = Self { traffic: None, lab, shards, subscribers, flows: Vec::new() };
        scene.open_idle_flows()?;
        // These have high slots, which a new copy reaches last.
        scene.open_flows()?;
        scene.lab.wait_until_settled()?;
        Ok(scene)
    }

    fn open_idle_flows(&self) -> Result<()> {
        let bind = |address: &Ipv4Addr| udp(&self.lab, Side::Inside, SocketAddrV4::new(*address, 999));
        let bind_all = |addresses: &[Ipv4Addr]| addresses.iter().map(bind).collect::<Result<Vec<_>>>();
        let sockets = [bind_all(&self.subscribers[0])?, bind_all(&self.subscribers[1])?];
        // Flows to `timeouts.query_ports` would end within the test.
        let mut remotes = (1024..=u16::MAX).map(|port| server(250, port));
        wait::until("the two shards to fill", || {
            let nodes = self.lab.cluster().status()?.nodes;
            let is_short = [PARTNER, STALLED].map(|owner| nodes[owner].flows_owned < IDLE_FLOWS);
            if is_short == [false; 2] {
                return Ok(());
            }
            for remote in remotes.by_ref().take(150) {
                for (sockets, _) in sockets.iter().zip(is_short).filter(|&(_, is_short)| is_short) {
                    sockets.iter().try_for_each(|socket| socket.send_to(b"", remote).map(drop))?;
                }
                wait::sleep(Duration::from_millis(1))?;
            }
            anyhow::bail!("they have {} and {} flows", nodes[PARTNER].flows_owned, nodes[STALLED].flows_owned)
        })
    }

    /// One more in each of the two shards.
    fn open_flows(&mut self) -> Result<()> {
        for (shard, subscribers) in self.shards.into_iter().zip(&self.subscribers) {
            let port = 1000 + self.flows.len() as u16;
            let flow = UdpFlow::open(&self.lab, SocketAddrV4::new(subscribers[0], port), server(240, port))?;
            self.flows.push((shard, flow));
        }
        Ok(())
    }

    /// Pauses the node, and opens flows of which it knows nothing. That they open shows that it has been replaced.
    /// The partner then owns both shards, and their new copies crawl until the throttle is released.
    fn stall(&mut self) -> Result<Throttle> {
        let throttle = Throttle::new(&self.lab, PARTNER, &OTHERS)?;
        self.lab.cluster().pause(STALLED)?;
        self.open_flows()?;
        let status = self.lab.cluster().status()?;
        for entry in self.shards.map(|shard| &status.map[shard as usize]) {
            let is_retained = entry.kept == ["n3"] && entry.retained_log_bytes > LAST_BATCH_BYTES;
            ensure!(is_retained, "no log is retained in {entry:?}");
        }
        ensure!(status.nodes[STALLED].shards_kept >= 2, "{:?}", status.nodes[STALLED]);
        Ok(throttle)
    }

    fn signal_etcd(&self, signal: Signal) -> Result<()> {
        let members: Vec<_> =
            OTHERS.iter().filter_map(|&node| self.lab.cluster().etcd_daemon(node)).collect();
        Daemon::signal_all(&members, signal)
    }

    fn entry(&self, shard: u32) -> Result<ShardStatus> {
        Ok(self.lab.cluster().status()?.map.swap_remove(shard as usize))
    }

    fn flows_of(&self, shard: u32) -> impl Iterator<Item = &UdpFlow> {
        self.flows.iter().filter(move |(of, _)| *of == shard).map(|(_, flow)| flow)
    }

    fn metric(&self, node: usize, name: &str) -> Result<f64> {
        scrape(self.lab.cluster(), node, name)
    }

    /// Waits until `keel status` says that the shard waits for just these nodes, and sees that it stays closed.
    fn expect_closed(&self, shard: u32, awaited: &[&str]) -> Result<()> {
        let is_closed = || {
            let Status { stalls, .. } = self.lab.cluster().status()?;
            let stall = stalls.iter().find(|stall| stall.shards.contains(&shard));
            ensure!(stall.is_some_and(|stall| stall.waits_for == awaited), "the stalls are {stalls:?}");
            Ok(())
        };
        wait::until(&format!("shard {shard} to wait for {awaited:?}"), is_closed)?;
        let flow = self.flows_of(shard).next().context("the shard has no flow")?;
        expect_blocked(&flow.client, flow.remote, &flow.server)?;
        is_closed()
    }

    /// Fails unless `keel events` has a fitting count of the node's shards of this `kind`.
    fn check_event(&self, node: usize, kind: &str, fits: fn(u64) -> bool) -> Result<()> {
        let all: Value = serde_json::from_str(&self.lab.keel(&["events", "--json", "--last", "1000"])?)?;
        let events = all["events"].as_array().into_iter().flatten();
        let its_own = events.filter(|event| event["node"] == node_name(node));
        ensure!(fits(its_own.filter_map(|event| event["shards"][kind].as_u64()).sum()), "{all}");
        Ok(())
    }

    fn expect_flows_and_copies_whole(&self) -> Result<()> {
        self.flows.iter().try_for_each(|(_, flow)| flow.expect_alive())?;
        let status = self.lab.cluster().wait_until_protected()?;
        assert!(status.flows >= 2 * IDLE_FLOWS, "only {} flows are left", status.flows);
        assert!(status.map.iter().all(|entry| entry.losses == 0), "{:?}", status.map);
        self.lab.keel(&["verify"]).map(drop)
    }

    /// The partner is dead, and the stalled node is back.
    fn expect_recovery(self) -> Result<()> {
        self.expect_flows_and_copies_whole()?;
        // Had a new copy been complete in time, this would have been an ordinary failover.
        wait::until("the recovery to be told", || {
            self.check_event(PARTNER, "recovered", |shards| shards >= 2)
        })?;
        let text = self.lab.keel(&["events"])?;
        println!("{text}");
        assert!(text.contains("shards recovered from another node's kept copy"), "{text}");
        let text = self.lab.keel(&["forget", "n2", "--dry-run"])?;
        assert!(text.contains("gives up no flow"), "{text}");
        wait::until("the kept copies and their log to be let go", || {
            let status = self.lab.cluster().status()?;
            ensure!(
                status.map.iter().all(|it| it.kept.is_empty() && it.retained_log_bytes <= LAST_BATCH_BYTES),
                "{status:?}"
            );
            Ok(())
        })?;
        let traffic = self.traffic.context("no load was started")?;
        expect_service(&traffic)?;
        expect_promises_kept(&self.lab, traffic)
    }
}
