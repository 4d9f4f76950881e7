//! Routers with no static route follow the nodes and the pool by BGP.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use keel_lab::addresses::Side;
use keel_lab::cluster::{Routing, Wire};
use keel_lab::system::{Daemon, command, wait};
use keel_lab::{Cluster, Spec};
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::apply::apply;
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::{UdpFlow, deliver};
use crate::support::{QUIET, TestLab, server, spec, subscriber};

const POOL: &str = "198.18.0.0/24";
const ALL: [usize; 3] = [0, 1, 2];
/// Only BFD can take a silent node's routes away so soon: BGP would wait for 30 s.
const BY_BFD: Duration = Duration::from_secs(2);
/// A node that waited for BGP's own timer would take at least 17 s.
const BEFORE_HOLD_TIME: Duration = Duration::from_secs(10);

type Step = fn(&Cluster, usize) -> Result<()>;

#[test]
fn bird_follows_the_nodes_and_the_pool() -> Result<()> {
    follow_the_nodes_and_the_pool(Routing::Bird)
}

#[test]
fn frr_follows_the_nodes_and_the_pool() -> Result<()> {
    follow_the_nodes_and_the_pool(Routing::Frr)
}

#[test]
fn routes_follow_a_kill_on_every_wire() -> Result<()> {
    for wire in [Wire::Xdp, Wire::Memif, Wire::Dpdk] {
        let lab = TestLab::of(&Spec { bgp: Some(Routing::Bird), wire, ipv6: true, ..spec(3, &[])? })?;
        strike(&lab, &[(1, Cluster::kill, Cluster::restart)]).with_context(|| format!("on {wire:?}"))?;
    }
    Ok(())
}

fn follow_the_nodes_and_the_pool(routing: Routing) -> Result<()> {
    let lab = TestLab::of(&Spec { bgp: Some(routing), ipv6: true, ..spec(3, &[])? })?;
    let faults: [(_, Step, Step); 4] = [
        (0, Cluster::kill, Cluster::restart),
        (1, |it, node| signal(it, node, Signal::SIGSTOP), |it, node| signal(it, node, Signal::SIGCONT)),
        (2, Cluster::cut, Cluster::heal),
        // It connects again once it has left the routes, so it leaves the router a session that no BFD will end.
        (0, Cluster::stop, Cluster::start_stopped),
    ];
    strike(&lab, &faults)?;

    // More than fit one update, or the connection's window.
    let scattered = Vec::from_iter((0..1000).map(|at| format!("198.18.{}.{}", 8 + at / 128, 2 * (at % 128))));
    let pools = [&[POOL.to_owned(), "198.18.4.0/24".to_owned()], &scattered[..]].concat();
    apply(&lab, &[&format!("nat.pool={pools:?}")], "--yes")?;
    expect_routes(&lab, &pools, &ALL)?;
    apply(&lab, &[], "--yes")?;
    expect_routes(&lab, &[POOL.to_owned()], &ALL)
}

fn strike(lab: &TestLab, faults: &[(usize, Step, Step)]) -> Result<()> {
    let (cluster, traffic, pools) = (lab.cluster(), start_load(lab)?, [POOL.to_owned()]);
    expect_routes(lab, &pools, &ALL)?;
    for &(node, fault, repair) in faults {
        fault(cluster, node)?;
        let struck = Instant::now();
        expect_routes(lab, &pools, &Vec::from_iter(ALL.into_iter().filter(|&it| it != node)))?;
        println!("The routes to node {node} went within {:?}.", struck.elapsed());
        ensure!(struck.elapsed() < BY_BFD, "the routes to node {node} stayed for {:?}", struck.elapsed());
        cluster.wait_until_protected_without(node)?;
        expect_service(&traffic)?;
        repair(cluster, node)?;
        let repaired = Instant::now();
        expect_routes(lab, &pools, &ALL)?;
        println!("They were back within {:?}.", repaired.elapsed());
        lab.wait_until_settled()?;
    }
    lab.expect_no_warning()?;
    expect_promises_kept(lab, traffic)
}

/// Its BFD ends every session at once, and no node is left in the routes until they are back.
#[test]
fn routes_soon_return_to_a_router_that_stalled() -> Result<()> {
    let lab = TestLab::of(&Spec { bgp: Some(Routing::Bird), ipv6: true, ..spec(3, &[])? })?;
    let (traffic, router) = (start_load(&lab)?, [lab.cluster().site().daemon("orouter")]);
    for _ in 0..4 {
        Daemon::signal_all(&router, Signal::SIGSTOP)?;
        wait::sleep(QUIET)?;
        Daemon::signal_all(&router, Signal::SIGCONT)?;
        wait::sleep(QUIET)?;
        expect_routes(&lab, &[POOL.to_owned()], &ALL)?;
        lab.wait_until_settled()?;
    }
    let logs = String::from_iter(ALL.map(|node| lab.cluster().node_daemon(node).log()));
    ensure!(logs.contains("it has ended the session") && !logs.contains("does not answer with a TTL"), logs);
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

/// The nodes connect again at once, and FRR may then leave the new session without BFD.
#[test]
fn routes_return_to_frr_after_its_bfd_has_stalled() -> Result<()> {
    let lab = TestLab::of(&Spec { bgp: Some(Routing::Frr), ipv6: true, ..spec(3, &[])? })?;
    let bfd = [lab.cluster().site().daemon("orouter-bfdd")];
    for gap_ms in [10, 10, 30] {
        for _ in 0..4 {
            Daemon::signal_all(&bfd, Signal::SIGSTOP)?;
            wait::sleep(Duration::from_millis(70))?;
            Daemon::signal_all(&bfd, Signal::SIGCONT)?;
            wait::sleep(Duration::from_millis(gap_ms))?;
        }
        wait::sleep(QUIET)?;
        expect_routes(&lab, &[POOL.to_owned()], &ALL)?;
    }
    Ok(())
}

#[test]
fn a_former_members_route_goes_after_its_last_untranslated_flow() -> Result<()> {
    let lab = TestLab::of(&Spec { bgp: Some(Routing::Bird), ipv6: true, calm: true, ..spec(3, &[])? })?;
    let [busy, idle, stays] = [1, 3, 5].map(|host| subscriber(host, 5000).ip().to_string());
    let expect = |members: &[&str]| {
        let prefixes = members.iter().map(|it| (*it).to_owned()).chain([POOL.to_owned()]);
        expect_routes(&lab, &Vec::from_iter(prefixes), &ALL)
    };
    let class = |members: &[&str]| {
        format!("subscribers.classes=[{{name='u', translate=false, prefixes={members:?}}}]")
    };
    apply(&lab, &[&class(&[&busy, &idle, &stays])], "--yes")?;
    expect(&[&busy, &idle, &stays])?;
    let flow = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    for member in [&busy, &idle] {
        lab.keel(&["edit", "remove-member", "--class", "u", "--subscriber", member, "--yes"])?;
    }
    expect(&[&busy, &stays])?;
    flow.expect_alive()?;
    lab.keel(&["flows", "kill", "--subscriber", &busy, "--yes"])?;
    let translated = UdpFlow::open(&lab, subscriber(1, 5001), server(1, 71))?;
    apply(&lab, &[&class(&[&stays])], "--yes")?;
    expect(&[&stays])?;
    lab.keel(&["edit", "remove-member", "--class", "u", "--subscriber", &stays, "--yes"])?;
    expect(&[])?;
    translated.expect_alive()
}

#[test]
fn a_router_that_turns_bfd_off_keeps_its_routes() -> Result<()> {
    let lab = TestLab::of(&Spec { bgp: Some(Routing::Frr), ipv6: true, ..spec(3, &[])? })?;
    let flow = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    let mut vtysh = command("vtysh");
    vtysh.arg("--vty_socket").arg(lab.cluster().site().path("orouter.frr"));
    lab.router(Side::Outside).run(vtysh.args([
        "-c",
        "configure",
        "-c",
        "bfd",
        "-c",
        "profile keel",
        "-c",
        "shutdown",
    ]))?;
    lab.expect_warning("AdminDown")?;
    // Longer than a session is first kept without BFD.
    wait::sleep(Duration::from_secs(6))?;
    expect_routes(&lab, &[POOL.to_owned()], &ALL)?;
    flow.expect_alive()
}

/// Each router ends its sessions, and no node hears of that.
#[test]
fn routes_soon_return_after_the_links_have_failed() -> Result<()> {
    for routing in [Routing::Bird, Routing::Frr] {
        let lab = TestLab::of(&Spec { bgp: Some(routing), ipv6: true, ..spec(3, &[])? })?;
        fail_links(&lab)?;
        let repaired = Instant::now();
        expect_routes(&lab, &[POOL.to_owned()], &ALL)?;
        println!("With {routing:?} they were back within {:?}.", repaired.elapsed());
        ensure!(repaired.elapsed() < BEFORE_HOLD_TIME, "{routing:?} took {:?}", repaired.elapsed());
    }
    Ok(())
}

/// Their BFD is back long before, so the outage seems to be over.
#[test]
fn flows_keep_their_mappings_while_the_routers_take_no_session() -> Result<()> {
    let lab = TestLab::of(&Spec {
        bgp: Some(Routing::Bird),
        ..spec(3, &["timeouts.udp_s=4", "nat.port_rest_s=1"])?
    })?;
    let open = |host| UdpFlow::open(&lab, subscriber(host, 5000), server(host, 7000));
    let flows = (1..=24).map(open).collect::<Result<Vec<_>>>()?;
    let filter = |rules| {
        Side::ALL.into_iter().try_for_each(|it| lab.router(it).run(command("nft").arg(rules)).map(drop))
    };
    filter("table inet bgp { chain input { type filter hook input priority -10; tcp dport 179 drop; }; }")?;
    fail_links(&lab)?;
    wait::sleep(Duration::from_secs(8))?;
    filter("delete table inet bgp")?;
    wait::until("the routes", || {
        let routes = [routes(&lab, Side::Inside, "-4")?, routes(&lab, Side::Outside, "-4")?];
        ensure!(routes.iter().all(|it| !it.is_empty()), "{routes:?}");
        Ok(())
    })?;
    for flow in &flows {
        deliver(&flow.server, flow.external, &flow.client)?;
    }
    for flow in flows {
        assert_eq!(deliver(&flow.client, flow.remote, &flow.server)?, flow.external, "the mapping changed");
        flow.expect_alive()?;
    }
    Ok(())
}

/// Those between all nodes and the routers, for three seconds.
fn fail_links(lab: &TestLab) -> Result<()> {
    let nft = |rules: &str| lab.cluster().switch().namespace().run(command("nft").arg(rules)).map(drop);
    let ports = format!("{{ {} }}", ALL.map(|node| format!("wire{}", 10 + node)).join(", "));
    nft(&format!(
        "table bridge links {{ chain c {{ type filter hook forward priority -1; iifname {ports} drop; oifname {ports} drop; }}; }}"
    ))?;
    wait::sleep(Duration::from_secs(3))?;
    nft("delete table bridge links")
}

#[test]
fn a_router_in_another_as_is_named_and_gets_no_route() -> Result<()> {
    let lab = TestLab::of(&Spec { bgp: Some(Routing::Bird), ..spec(3, &[])? })?;
    let (cluster, file) = (lab.cluster(), lab.cluster().config_file(0));
    cluster.stop(0)?;
    std::fs::write(&file, std::fs::read_to_string(&file)?.replace("asn = 4200000001", "asn = 65001"))?;
    cluster.start_stopped(0)?;
    lab.expect_warning(
        "BGP with router 203.0.113.1 is down, since it is in AS 4200000001, and its `asn` is 65001",
    )?;
    assert_eq!(routes(&lab, Side::Inside, "-4")?["default"], BTreeSet::from([1, 2]));
    Ok(())
}

/// Waits until the routers have exactly the routes that they need, each by these nodes.
fn expect_routes(lab: &TestLab, pools: &[String], nodes: &[usize]) -> Result<()> {
    let (default, subscribers) = (["default".to_owned()], ["2001:db8:100::/40".to_owned()]);
    let all = [
        (Side::Inside, "-4", &default[..]),
        (Side::Inside, "-6", &default),
        (Side::Outside, "-4", pools),
        (Side::Outside, "-6", &subscribers),
    ];
    wait::until(&format!("the routes to lead to nodes {nodes:?}"), || {
        all.iter().try_for_each(|&(side, family, prefixes)| {
            let wanted = prefixes.iter().map(|it| (it.clone(), BTreeSet::from_iter(nodes.iter().copied())));
            let found = routes(lab, side, family)?;
            ensure!(found == wanted.collect(), "the {} router has {found:?}", side.name());
            Ok(())
        })
    })
}

/// The kernel's routes that lead to any node, and those nodes.
fn routes(lab: &TestLab, side: Side, family: &str) -> Result<BTreeMap<String, BTreeSet<usize>>> {
    let listing = lab.router(side).run(command("ip").args([family, "-json", "route", "show"]))?;
    let by_nodes = |route: Value| {
        let (hops, to) = (route.to_string(), route["dst"].as_str()?.to_owned());
        let leads_to = |address: String| hops.contains(&format!(r#""gateway":"{address}""#));
        let is_used = |&node: &usize| {
            leads_to(side.node(node).to_string()) || leads_to(side.ipv6_node(node).to_string())
        };
        Some((to, BTreeSet::from_iter(ALL.into_iter().filter(is_used))))
            .filter(|(_, nodes)| !nodes.is_empty())
    };
    Ok(serde_json::from_str::<Vec<Value>>(&listing)?.into_iter().filter_map(by_nodes).collect())
}

/// To Keel alone. Its server goes on running.
fn signal(cluster: &Cluster, node: usize, signal: Signal) -> Result<()> {
    Daemon::signal_all(&[cluster.node_daemon(node)], signal)
}
