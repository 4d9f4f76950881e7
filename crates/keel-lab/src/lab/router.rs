//! One side's router and the host behind it: the kernel's VXLAN and ECMP, with BIRD watching each node by BFD.

use std::fs;

use anyhow::{Result, ensure};
use keel::router_filter::RouterFilter;
use keel_node::config::{AnyFunction, Config};

use crate::addresses::{HOST_LINK, Network, OVERLAYS, Side, host, ipv6_host, router_tunnel};
use crate::cluster::{Cluster, Router, Routing, Wire};
use crate::overlay::Overlay;
use crate::system::{Daemon, Namespace, Site, command};

/// A metric. FRR takes its first byte for the distance.
const LAST_RESORT: u32 = 255 << 24;

/// How the nodes know this side's router.
pub(crate) fn identity(side: Side) -> Router {
    Router { side, tunnel: router_tunnel(side), address: side.router() }
}

pub(crate) fn namespace(site: &Site, side: Side) -> Namespace {
    site.namespace(role(side))
}

pub(crate) fn build(cluster: &Cluster, side: Side) -> Result<()> {
    let site = cluster.site();
    let router = site.add_namespace(role(side))?;
    router.sysctl(&[
        ("ipv4/ip_forward", 1),
        // By ports too, so that one subscriber's flows arrive at different nodes.
        ("ipv4/fib_multipath_hash_policy", 1),
        ("ipv4/conf/all/send_redirects", 0),
        ("ipv4/conf/default/send_redirects", 0),
    ])?;
    load_filter(cluster, &router)?;
    add_tunnel(cluster, &router, side)?;
    let behind = site.add_namespace(side.name())?;
    add_host(&router, &behind, side)?;
    if cluster.has_ipv6() {
        add_ipv6(&router, &behind, side)?;
    }
    match cluster.bgp() {
        None => start_bird(cluster, &router, side, &static_routes(cluster, &router, side)?),
        Some(Routing::Bird) => start_bird(cluster, &router, side, &super::bgp::for_bird(cluster, side)),
        Some(Routing::Frr) => super::bgp::start_frr(cluster, &router, side, role(side)),
    }
}

/// Fails unless the router spreads packets over every node.
pub(crate) fn check_next_hops(cluster: &Cluster, side: Side) -> Result<()> {
    daemon(cluster.site(), side).check_alive()?;
    let router = namespace(cluster.site(), side);
    // By BGP, the outside has routes only to the pools and the subscribers.
    let to = if cluster.bgp().is_some() { "table main" } else { "default" };
    let routes = router.ip(&format!("route show {to}"))?;
    let show_ipv6 = || router.run(command("ip").args(["-6", "route", "show"]).args(to.split(' ')));
    let ipv6_routes = cluster.has_ipv6().then(show_ipv6).transpose()?;
    let is_missing = |&node: &usize| {
        !routes.contains(&format!("via {} ", side.node(node)))
            || ipv6_routes.as_ref().is_some_and(|it| !it.contains(&format!("via {} ", side.ipv6_node(node))))
    };
    let missing: Vec<_> = (0..cluster.nodes()).filter(is_missing).collect();
    ensure!(missing.is_empty(), "the {} router has no BFD session with nodes {missing:?}", side.name());
    Ok(())
}

pub(crate) fn daemon(site: &Site, side: Side) -> Daemon {
    site.daemon(role(side))
}

/// No role has a hyphen, or two labs' namespaces could have the same name.
fn role(side: Side) -> &'static str {
    match side {
        Side::Inside => "irouter",
        Side::Outside => "orouter",
    }
}

/// The rules that `keel init` writes, widened to the whole of the lab's own networks.
fn load_filter(cluster: &Cluster, router: &Namespace) -> Result<()> {
    let mut filter = RouterFilter::default();
    for node in 0..cluster.nodes() {
        filter.add_node(&Config::load::<AnyFunction>(&cluster.config_file(node))?);
    }
    filter.protect([Network::Cluster.prefix(), Network::Wire.prefix(), OVERLAYS]);
    router.script("nft", &["-f", "-"], &filter.text()).map(drop)
}

fn add_tunnel(cluster: &Cluster, router: &Namespace, side: Side) -> Result<()> {
    let Router { tunnel, address, .. } = identity(side);
    let nodes: Vec<_> = (0..cluster.nodes()).map(|node| Network::Wire.node(node)).collect();
    cluster.switch().plug(router, Network::Wire, *tunnel.ip(), &nodes)?;
    // The blackhole lies under BIRD's route. Without it, a router with no node left would answer with ICMP
    // errors, and the hosts would give up on connections that are only stalled.
    router.ip(&format!("route add blackhole default metric {LAST_RESORT}"))?;
    if cluster.wire() != Wire::Vxlan {
        return cluster.plug_router(router, side, address);
    }
    let overlay = Overlay { name: "overlay", side, mtu: 1500, address, tunnel };
    overlay.add(router, &nodes)?;
    overlay.pin_nodes(router, cluster.nodes())?;
    // A veth never finishes what offload leaves undone, so a node's socket would otherwise get frames of
    // up to 64 KB with incomplete checksums, which no real wire carries.
    router.run(command("ethtool").args(["--offload", "overlay", "tx", "off"])).map(drop)
}

/// All that is not local to the host goes to the cluster. On the outside that is more than the pool, so
/// that a firewall without NAT works too, and so that only Keel stands between a stranger and a subscriber.
fn add_host(router: &Namespace, behind: &Namespace, side: Side) -> Result<()> {
    let (near, far, length) = (host(HOST_LINK, 1), host(HOST_LINK, 2), HOST_LINK.prefix_len());
    let hosts = side.hosts();
    router.ip(&format!(
        "link add name host type veth peer name uplink netns {}
         address add {near}/{length} dev host
         link set dev host up
         route add {hosts} via {far}",
        behind.name(),
    ))?;
    // `src` is for programs that do not choose an address of their own.
    behind.ip(&format!(
        "address add {far}/{length} dev uplink
         link set dev uplink up
         route add local {hosts} dev lo
         route add default via {near} src {}",
        host(hosts, 1),
    ))?;
    Ok(())
}

/// The same again in IPv6, on the links that are there.
fn add_ipv6(router: &Namespace, behind: &Namespace, side: Side) -> Result<()> {
    let enable = |namespace: &Namespace, link| {
        let [detects_duplicates, is_off] =
            ["accept_dad", "disable_ipv6"].map(|key| format!("ipv6/conf/{link}/{key}"));
        namespace.sysctl(&[(&detects_duplicates, 0), (&is_off, 0)])
    };
    ["lo", "overlay", "host"].into_iter().try_for_each(|link| enable(router, link))?;
    ["lo", "uplink"].into_iter().try_for_each(|link| enable(behind, link))?;
    router.sysctl(&[("ipv6/conf/all/forwarding", 1), ("ipv6/fib_multipath_hash_policy", 1)])?;
    // A local route is not enough for a socket to be bound to an IPv6 address.
    behind.sysctl(&[("ipv6/ip_nonlocal_bind", 1)])?;
    let ([near, far], hosts) =
        ([1, 2].map(|index| ipv6_host(side.ipv6_host_link(), index)), side.ipv6_hosts());
    router.ip(&format!(
        "address add {}/64 dev overlay
         address add {near}/64 dev host
         route add {hosts} via {far}
         route add blackhole ::/0 metric {LAST_RESORT}",
        side.ipv6_router(),
    ))?;
    let first = ipv6_host(hosts, 1);
    behind.ip(&format!(
        "address add {far}/64 dev uplink
         address add {first}/128 dev lo nodad
         route add local {hosts} dev lo
         route add ::/0 via {near} src {first}"
    ))?;
    Ok(())
}

/// BIRD's protocols for them.
fn static_routes(cluster: &Cluster, router: &Namespace, side: Side) -> Result<String> {
    let next_hops: String =
        (0..cluster.nodes()).map(|node| format!(" via {} bfd", side.node(node))).collect();
    let ipv6_hops: String =
        (0..cluster.nodes()).map(|node| format!(" via {} bfd", side.ipv6_node(node))).collect();
    let ipv6 = format!(
        "protocol kernel {{ ipv6 {{ export where dest != RTD_UNREACHABLE; }}; }}
protocol static {{ ipv6; route ::/0{ipv6_hops}; }}"
    );
    let ipv6 = if cluster.has_ipv6() { &ipv6 } else { "" };
    Ok(format!(
        "protocol kernel {{ ipv4 {{ export where dest != RTD_UNREACHABLE; }}; }}
protocol static {{ ipv4; route 0.0.0.0/0{next_hops}; }}
{ipv6}
{steering}",
        steering = super::steering::prepare_router(cluster, router, side)?,
    ))
}

fn start_bird(cluster: &Cluster, router: &Namespace, side: Side, protocols: &str) -> Result<()> {
    let config = format!(
        r#"router id {id};
log stderr all;
timeformat log "%FT%T.%3f%z";
protocol device {{}}
protocol bfd {{
    debug {{ events }};
    interface "overlay" {{ interval 10 ms; multiplier 6; idle tx interval 200 ms; }};
}}
{protocols}"#,
        id = side.router(),
    );
    let site = cluster.site();
    let [config_file, socket] = ["conf", "socket"].map(|kind| site.path(&format!("{}.{kind}", role(side))));
    fs::write(&config_file, config)?;
    let words = ["bird".into(), "-f".into(), "-c".into(), config_file, "-s".into(), socket];
    // A router has CPUs of its own. One that waited behind a test's load would end its BFD sessions.
    daemon(site, side).start_hurried(router, &words)
}
