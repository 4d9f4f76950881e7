//! The IPv6 firewall beside the NAT, between real hosts and routers.

use std::net::{Ipv6Addr, SocketAddr, UdpSocket};

use anyhow::{Context, Result, ensure};
use keel_lab::addresses::{ICMPV6_SOURCE, IPV6_SERVERS, Side, ipv6_host, ipv6_subscriber};
use keel_lab::cluster::Wire;
use keel_lab::system::wait;
use keel_lab::traffic::Traffic;
use keel_lab::{Cluster, Spec};

use crate::node_faults::Step;
use crate::support::promises::{LOAD, expect_promises_kept, expect_service};
use crate::support::sockets::UdpFlow;
use crate::support::{QUIET, TestLab, programs, server, spec, subscriber};

const KILL: (Step, Step) = (Cluster::kill, Cluster::restart);

#[test]
fn flows_survive_a_kill_a_pause_and_a_partition() -> Result<()> {
    survive(Wire::Vxlan, &[KILL, (Cluster::pause, Cluster::resume), (Cluster::cut, Cluster::heal)])
}

#[test]
fn flows_survive_a_kill_on_af_xdp() -> Result<()> {
    survive(Wire::Xdp, &[KILL])
}

#[test]
fn flows_survive_a_kill_on_rings() -> Result<()> {
    survive(Wire::Memif, &[KILL])
}

#[test]
fn flows_survive_a_kill_on_dpdk() -> Result<()> {
    survive(Wire::Dpdk, &[KILL])
}

/// Each fault strikes another node. At the end every flow is called from outside, by two strangers and by its server.
fn survive(wire: Wire, faults: &[(Step, Step)]) -> Result<()> {
    // The log has tasks of its own, which must know the layout of the records.
    let lab = TestLab::of(&Spec { ipv6: true, wire, ..spec(3, &["log.directory=blocks"])? })?;
    let translated = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 5000))?;
    let traffic = Traffic::start_ipv6(&lab, LOAD)?;
    for (node, (fault, repair)) in faults.iter().enumerate() {
        fault(lab.cluster(), node)?;
        lab.cluster().wait_until_protected_without(node)?;
        expect_service(&traffic).with_context(|| format!("with node {node} out"))?;
        expect_tools_to_work(&lab, far_host(node))?;
        repair(lab.cluster(), node)?;
        lab.wait_until_settled()?;
    }
    expect_service(&traffic)?;
    translated.expect_alive()?;
    expect_promises_kept(&lab, traffic)
}

/// Each check has a server of its own, since a host remembers the MTU of its path to one.
fn far_host(number: usize) -> Ipv6Addr {
    ipv6_host(IPV6_SERVERS, 0x100 + number as u128)
}

fn expect_tools_to_work(lab: &TestLab, far: Ipv6Addr) -> Result<()> {
    // The second fills the MTU, and the third goes in fragments.
    for size in [56, 1452, 4000] {
        expect_output(lab, &format!("ping -n -c 1 -W 0.3 -s {size} {far}"), &[" 1 received"])?;
    }
    let hops =
        [format!(" 2  {ICMPV6_SOURCE} "), " 3  2001:db8:0:2::1 ".to_owned(), " 4  2001:db8:f00:".to_owned()];
    expect_output(
        lab,
        &format!("traceroute -n -q 1 -w 0.3 -f 2 -m 4 {far}"),
        &hops.each_ref().map(String::as_str),
    )?;
    // The route is narrower than the server's link, so only the router's "too big" can tell the subscriber.
    lab.router(Side::Outside).ip(&format!("route add {far} via 2001:db8:0:4::2 mtu lock 1300"))?;
    transfer(lab, far, Side::Inside)?;
    expect_output(lab, &format!("ip route get {far}"), &["mtu 1300"])
}

fn expect_output(lab: &TestLab, line: &str, words: &[&str]) -> Result<()> {
    programs::expect_output(&lab.host(Side::Inside), line, words)
}

fn transfer(lab: &TestLab, far: Ipv6Addr, from: Side) -> Result<()> {
    programs::Connection::open(lab, &lab.host(Side::Inside), far.into(), far.into())?.transfer(from)
}

#[test]
fn an_operator_explains_opens_lists_and_ends_flows_and_hosts_learn_keels_mtu() -> Result<()> {
    let lab = TestLab::of(&Spec {
        calm: true,
        ipv6: true,
        ..spec(3, &["path.mtu=1400", "path.clamp_mss=false"])?
    })?;
    Side::ALL.into_iter().try_for_each(|from| transfer(&lab, far_host(from as usize), from))?;
    expect_output(&lab, &format!("ip route get {}", far_host(0)), &["mtu 1400"])?;

    let (home, visitor) =
        (SocketAddr::from((ipv6_subscriber(9, 1), 2222)), SocketAddr::from((far_host(2), 9)));
    let [inside, outside] = [(Side::Inside, home), (Side::Outside, visitor)]
        .map(|(side, at)| lab.host(side).enter(|| Ok(UdpSocket::bind(at)?)));
    let (inside, outside) = (inside?, outside?);
    inside.set_read_timeout(Some(QUIET))?;
    let knock = |word: u8| -> Result<()> {
        let mut heard = [0];
        outside.send_to(&[word], home)?;
        while heard != [word] {
            inside.recv(&mut heard)?;
        }
        Ok(())
    };
    let explain = || lab.keel(&["explain", "udp", &visitor.to_string(), &home.to_string()]);
    let account = explain()?;
    ensure!(account.contains("drop_rule") && account.contains("2001:db8:100:900::/56 has 0 of"), account);
    ensure!(knock(1).is_err(), "a stranger got in");

    let rule = "firewall.rules=[{ action = 'accept', destination = '2001:db8:100:900::/56', destination_ports = '2222' }]";
    let apply = |rules, more: &[&str]| {
        let file = lab.changed_config(0, &[rules], "changed.toml")?;
        lab.keel(&[&["apply", "--yes", "--config", &file.to_string_lossy()], more].concat())?;
        lab.refresh_files()
    };
    apply(rule, &[])?;
    ensure!(explain()?.contains("firewall.rules[0] accepts"), explain()?);
    wait::until("the visitor to get in", || knock(2))?;
    let list = || {
        wait::until("a list", || {
            lab.cluster().flows_of_both_families(&["--subscriber", "2001:db8:100:900::/56"])
        })
    };
    assert_eq!(
        Vec::from_iter(list()?.iter().map(|it| [it.inside, it.external, it.remote])),
        [[home, home, visitor]]
    );
    ensure!(lab.keel(&["flows", "--remote", &visitor.to_string()])?.contains(&home.to_string()));

    apply("firewall.rules=[]", &["--rejudge"])?;
    ensure!(list()?.is_empty() && knock(3).is_err(), "the visitor's flow has outlived its rule");
    Ok(())
}
