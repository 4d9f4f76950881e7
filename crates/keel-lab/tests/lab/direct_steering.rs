//! The routers send each shard's packets to its owner, and no stale or missing route costs more than a hand-off.

use anyhow::{Context, Result, ensure};
use keel_lab::addresses::Side;
use keel_lab::system::{Daemon, command, wait};
use keel_lab::traffic::Traffic;
use keel_lab::{Cluster, Spec};
use nix::sys::signal::Signal;

use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::UdpFlow;
use crate::support::{QUIET, TestLab, server, spec, subscriber};

const HANDED_OFF: &str = "packets_handed_off";
const WITHOUT_ETCD: usize = 3;

type Step = fn(&Cluster, usize) -> Result<()>;

#[test]
fn routes_follow_a_kill_and_a_restart() -> Result<()> {
    strike_each_node(Cluster::kill, Cluster::restart)
}

#[test]
fn routes_follow_a_pause_of_the_whole_server() -> Result<()> {
    strike_each_node(Cluster::pause, Cluster::resume)
}

#[test]
fn routes_follow_a_pause_of_keel_while_its_bird_announces_on() -> Result<()> {
    strike_each_node(
        |cluster, node| signal(cluster.node_daemon(node), Signal::SIGSTOP),
        |cluster, node| signal(cluster.node_daemon(node), Signal::SIGCONT),
    )
}

/// Node 0 keeps its BFD up and would win a tie, so only the epoch can decide against its stale routes.
#[test]
fn a_newer_epoch_beats_the_route_of_a_live_node() -> Result<()> {
    let (lab, traffic) = up(3)?;
    let (cluster, bird) = (lab.cluster(), lab.cluster().bird_daemon(0).context("no BIRD")?);
    cluster.kill(2)?;
    cluster.wait_until_protected_without(2)?;
    expect_direct(&lab, &traffic)?;
    let (announced, offered) = (lab.steered_to(Side::Outside)?, usable_routes_of(&lab, "n0")?);
    assert!(offered > 0);

    signal(bird.clone(), Signal::SIGSTOP)?;
    cluster.restart(2)?;
    let map = lab.wait_until_settled()?.map;
    let taken = |&shard: &usize| announced[shard] == Some(0) && map[shard].owner == "n2";
    let taken: Vec<_> = (0..map.len()).filter(taken).collect();
    assert!(!taken.is_empty(), "node 0 has given nothing back");
    wait::until("the newer routes to win", || {
        let steered = lab.steered_to(Side::Outside)?;
        ensure!(taken.iter().all(|&shard| steered[shard] == Some(2)), "{taken:?} are not in {steered:?}");
        Ok(())
    })?;
    assert_eq!(usable_routes_of(&lab, "n0")?, offered, "there was no contest");

    signal(bird, Signal::SIGCONT)?;
    expect_direct(&lab, &traffic)?;
    expect_promises_kept(&lab, traffic)
}

#[test]
fn a_bird_that_was_away_catches_up() -> Result<()> {
    let (lab, traffic) = up(3)?;
    let cluster = lab.cluster();
    signal(cluster.bird_daemon(0).context("no BIRD")?, Signal::SIGKILL)?;
    cluster.kill(1)?;
    cluster.wait_until_protected_without(1)?;
    lab.expect_logged(0, "no BIRD listens")?;
    expect_service(&traffic)?;

    std::fs::remove_file(cluster.site().path("n0-bird.routes"))?;
    cluster.start_bird(0)?;
    expect_direct(&lab, &traffic)?;
    expect_promises_kept(&lab, traffic)
}

/// The router is an ordinary one: it goes on using any BGP route whose next hop its main table resolves.
#[test]
fn a_dead_nodes_routes_lead_to_the_living_when_no_heir_announces() -> Result<()> {
    let (lab, traffic) = up(3)?;
    let cluster = lab.cluster();
    for heir in [0, 2] {
        signal(cluster.bird_daemon(heir).context("no BIRD")?, Signal::SIGKILL)?;
    }
    signal(cluster.node_daemon(1), Signal::SIGKILL)?;
    cluster.wait_until_protected_without(1)?;
    expect_service(&traffic)?;
    wait::until("the router to use the dead node's routes", || {
        ensure!(usable_routes_of(&lab, "n1")? > 0, "it has none");
        Ok(())
    })?;
    expect_promises_kept(&lab, traffic)
}

#[test]
fn the_agent_leaves_plain_ecmp_however_it_stops() -> Result<()> {
    let (lab, traffic) = up(3)?;
    let router = lab.router(Side::Inside);
    for how in [Signal::SIGKILL, Signal::SIGTERM] {
        signal(lab.agent(), how)?;
        wait::until("the agent and its table to go", || {
            let tables = router.run(command("nft").args(["list", "tables"]))?;
            let has_only_filter = tables.trim() == "table inet keel_filter";
            ensure!(lab.agent().pid().is_none() && has_only_filter, "there is {tables:?}");
            Ok(())
        })?;
        if how == Signal::SIGTERM {
            assert_eq!(router.ip("rule show")?.lines().count(), 3, "only the kernel's own should be left");
        }
        lab.expect_counted(HANDED_OFF, || expect_service(&traffic))?;
        lab.start_agent()?;
        expect_direct(&lab, &traffic)?;
    }
    expect_promises_kept(&lab, traffic)
}

/// A realm's subscribers have the same addresses, and so get the same marks.
#[test]
fn a_rule_of_the_operators_comes_first_whether_it_is_older_than_the_agent_or_newer() -> Result<()> {
    let (lab, traffic) = up(3)?;
    let router = lab.router(Side::Inside);
    let add_realm = |id: u8| {
        router.ip(&format!(
            "link add name realm{id} up type veth peer name access{id}
             link set access{id} up
             address add 169.254.{id}.1/25 dev realm{id}
             address add 169.254.{id}.129/25 dev access{id}
             route add default dev realm{id} table {id}
             rule add iif access{id} table {id}"
        ))
    };
    signal(lab.agent(), Signal::SIGTERM)?;
    wait::until("the agent to go", || lab.agent().pid().is_none().then_some(()).context("it runs"))?;
    add_realm(30)?;
    lab.start_agent()?;
    expect_direct(&lab, &traffic)?;
    add_realm(31)?;
    for (id, to) in [30, 31].into_iter().flat_map(|id| [(id, "198.19.0.1"), (id, "100.64.9.9")]) {
        let route = router.ip(&format!("route get {to} from 100.64.0.2 iif access{id} mark 1000"))?;
        ensure!(route.contains(&format!("dev realm{id} ")), route);
    }
    Ok(())
}

/// With no etcd the map goes on naming the paused node, and so do its BIRD and the agent.
#[test]
fn a_silent_owner_is_left_to_ecmp_with_no_etcd() -> Result<()> {
    let (lab, traffic) = up(4)?;
    let cluster = lab.cluster();
    (0..3).try_for_each(|node| cluster.kill_etcd(node))?;
    expect_agent_to_log(&lab, "etcd is out of reach")?;
    expect_direct(&lab, &traffic)?;

    let before = lab.steered_to(Side::Inside)?;
    assert!(before.contains(&Some(WITHOUT_ETCD)));
    signal(cluster.node_daemon(WITHOUT_ETCD), Signal::SIGSTOP)?;
    expect_routes(
        &lab,
        &before.iter().map(|node| node.filter(|&node| node != WITHOUT_ETCD)).collect::<Vec<_>>(),
    )?;

    (0..3).try_for_each(|node| cluster.start_etcd(node))?;
    cluster.wait_until_protected_without(WITHOUT_ETCD)?;
    expect_direct(&lab, &traffic)?;
    expect_promises_kept(&lab, traffic)
}

#[test]
fn routes_do_not_go_back_with_etcd() -> Result<()> {
    let (lab, traffic) = up(4)?;
    let cluster = lab.cluster();
    cluster.snapshot_etcd()?;
    cluster.kill(WITHOUT_ETCD)?;
    cluster.wait_until_protected_without(WITHOUT_ETCD)?;
    expect_direct(&lab, &traffic)?;

    let before = lab.steered_to(Side::Inside)?;
    cluster.restore_etcd()?;
    lab.expect_warning("older map")?;
    expect_agent_to_log(&lab, "etcd is within reach again")?;
    wait::sleep(QUIET)?;
    expect_routes(&lab, &before)?;
    expect_promises_kept(&lab, traffic)
}

#[test]
fn both_sides_of_a_partition_stay_only_if_the_inside_is_steered_too() -> Result<()> {
    let (lab, traffic) = up(4)?;
    lab.cluster().split(&[0, 1], &[2, 3])?;
    expect_service(&traffic)?;
    drop((traffic, lab));

    let expect_one_side_to_leave = |lab: TestLab| {
        lab.cluster().split(&[0, 1], &[2, 3])?;
        [2, 3]
            .into_iter()
            .try_for_each(|node| lab.expect_logged(node, "carry more shards, so it leaves the routes"))
    };
    let lab = TestLab::of(&Spec { direct: true, ..spec(4, &["bgp.steered_inside=false"])? })?;
    signal(lab.agent(), Signal::SIGTERM)?;
    expect_one_side_to_leave(lab)?;
    // IPv6 is never steered.
    expect_one_side_to_leave(TestLab::of(&Spec { direct: true, ipv6: true, ..spec(4, &[])? })?)
}

#[test]
fn subscribers_are_steered_after_their_fixed_addresses_and_back() -> Result<()> {
    let lab = TestLab::of(&Spec { direct: true, ..spec(3, &["node.workers=1"])? })?;
    let open = |host| UdpFlow::open(&lab, subscriber(host, 5000), server(host, 70));
    for (round, entries) in
        [(0, "[{inside='100.64.0.16/29', external='198.18.0.100-198.18.0.107'}]"), (1, "[]")]
    {
        let file = lab.changed_config(0, &[&format!("nat.one_to_one={entries}")], "wanted.toml")?;
        lab.keel(&["apply", "--yes", "--force", "--rejudge", &file.to_string_lossy()])?;
        lab.wait_until_steered()?;
        let flows = (16..24).map(open).collect::<Result<Vec<_>>>()?;
        wait::until(&format!("hand-off to stop in round {round}"), || {
            let before = lab.counter(HANDED_OFF)?;
            flows.iter().try_for_each(UdpFlow::expect_alive)?;
            ensure!(lab.counter(HANDED_OFF)? == before, "some packet was handed off");
            Ok(())
        })?;
    }
    Ok(())
}

fn strike_each_node(fault: Step, repair: Step) -> Result<()> {
    let (lab, traffic) = up(3)?;
    let cluster = lab.cluster();
    for node in 0..3 {
        fault(cluster, node)?;
        cluster.wait_until_protected_without(node)?;
        expect_direct(&lab, &traffic).with_context(|| format!("with node {node} out"))?;
        repair(cluster, node)?;
        lab.wait_until_settled()
            .and_then(|_| expect_direct(&lab, &traffic))
            .with_context(|| format!("with node {node} back"))?;
    }
    expect_promises_kept(&lab, traffic)
}

fn up(nodes: usize) -> Result<(TestLab, Traffic)> {
    // Packets that pass between the workers of one node count as handed off too.
    let lab = TestLab::of(&Spec { direct: true, ..spec(nodes, &["node.workers=1"])? })?;
    let traffic = start_load(&lab)?;
    expect_direct(&lab, &traffic)?;
    Ok((lab, traffic))
}

/// Waits until the routes lead to the owners, and every stream goes there and back with no hand-off at all.
fn expect_direct(lab: &TestLab, traffic: &Traffic) -> Result<()> {
    lab.wait_until_steered()?;
    wait::until("hand-off to stop", || {
        let before = lab.counter(HANDED_OFF)?;
        expect_service(traffic)?;
        let after = lab.counter(HANDED_OFF)?;
        ensure!(after == before, "`{HANDED_OFF}` went from {before} to {after}");
        Ok(())
    })
}

fn usable_routes_of(lab: &TestLab, node: &str) -> Result<usize> {
    let mut birdc = command("birdc");
    birdc
        .arg("-s")
        .arg(lab.cluster().site().path("orouter.socket"))
        .arg(format!("show route protocol {node}"));
    Ok(lab.router(Side::Outside).run(&mut birdc)?.matches("unicast").count())
}

fn expect_routes(lab: &TestLab, wanted: &[Option<usize>]) -> Result<()> {
    wait::until(&format!("both routers to steer to {wanted:?}"), || {
        Side::ALL.into_iter().try_for_each(|side| {
            let steered = lab.steered_to(side)?;
            ensure!(steered == wanted, "the {} router has {steered:?}", side.name());
            Ok(())
        })
    })
}

fn expect_agent_to_log(lab: &TestLab, words: &str) -> Result<()> {
    wait::until(&format!("the agent to log {words:?}"), || {
        ensure!(lab.agent().log().contains(words), "{}", lab.agent().log_tail());
        Ok(())
    })
}

fn signal(daemon: Daemon, signal: Signal) -> Result<()> {
    Daemon::signal_all(&[daemon], signal)
}
