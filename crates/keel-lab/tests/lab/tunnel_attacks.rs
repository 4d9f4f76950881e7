//! Neither side can speak in a node's name, or reach a node, a tunnel or etcd.

use std::fs;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};

use anyhow::{Result, bail, ensure};
use keel::wire::mac_for;
use keel_lab::Spec;
use keel_lab::addresses::{Network, Side, host, node_tunnel, router_tunnel};
use keel_lab::system::{command, wait};
use keel_node::admin::{Connection, Request, Response};
use keel_node::config::{AnyFunction, Config};
use keel_packet::{ethernet, vxlan};

use crate::support::intruder::{Edge, expect_routers_closed};
use crate::support::packets::{INTRUDER, Sniffer, udp_packet};
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::{UdpFlow, expect_blocked, receive, udp};
use crate::support::{QUIET, TestLab, server, spec, subscriber};

/// With `direct` steering the routers are on etcd's network too, so there is most to reach.
#[test]
fn routers_let_nobody_into_the_tunnels_and_learn_nothing_from_them() -> Result<()> {
    let lab = TestLab::of(&Spec { direct: true, ..spec(3, &[])? })?;
    let traffic = start_load(&lab)?;
    expect_routers_closed(&Side::ALL.map(|side| Edge {
        router: lab.router(side),
        router_address: Ipv4Addr::new(169, 254, 0, 1),
        host: lab.host(side),
        host_address: host(side.hosts(), 99),
    }))?;

    // The filters are gone now. Frames in the nodes' names still must not draw their traffic.
    let flow = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 5000))?;
    for side in Side::ALL {
        let loot = SocketAddrV4::new(host(side.hosts(), 99), router_tunnel(side).port());
        let (thief, sniffer) = (udp(&lab, side, loot)?, Sniffer::new(&lab.host(side))?);
        for _ in 0..20 {
            for node in 0..3 {
                let header = ethernet::header(ethernet::BROADCAST, mac_for(side.node(node)), ethernet::IPV4);
                thief.send_to(
                    &[&vxlan::header(side.vni())[..], &header, &[0; 46]].concat(),
                    router_tunnel(side),
                )?;
            }
            flow.expect_alive()?;
            assert!(
                sniffer.take().iter().all(|packet| packet.to != loot),
                "the thief was sent a node's frames"
            );
        }
    }
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

/// While Keel runs, no other user of its server can have its port. `deploy_guide` tests the rule for when it does not.
#[test]
fn routers_take_no_vxlan_from_another_port_of_a_node() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let (router, victim) = (lab.router(Side::Inside), subscriber(1, 5000));
    let receiver = udp(&lab, Side::Inside, victim)?;
    let user = lab.cluster().node_namespace(0).enter(|| Ok(UdpSocket::bind("0.0.0.0:0")?))?;
    router.ip("link set overlay address 02:00:00:00:00:01")?;
    let header = ethernet::header([2, 0, 0, 0, 0, 1], INTRUDER, ethernet::IPV4);
    let packet = udp_packet(server(1, 53), victim, b"smuggled")?;
    let gets_in = || -> Result<bool> {
        user.send_to(
            &[&vxlan::header(Side::Inside.vni())[..], &header, &packet].concat(),
            router_tunnel(Side::Inside),
        )?;
        Ok(receive(&receiver, b"smuggled").is_some())
    };
    assert!(!gets_in()? && !gets_in()?, "a packet went round the firewall");
    router.run(command("nft").arg("delete table inet keel_filter"))?;
    wait::until("the attack to work on a router with no filter", || {
        ensure!(gets_in()?, "it does not");
        Ok(())
    })
}

/// BIRD reads all BFD on one thread, so a flood over IPv6 would end the nodes' sessions over IPv4.
#[test]
fn routers_take_no_bfd_or_vxlan_over_ipv6() -> Result<()> {
    const WATCH: &str = "table ip6 test { chain input {
        type filter hook input priority 100; udp dport { 3784, 4784, 4789 } udp dport set 9
    }; }";
    let lab = TestLab::up(3, &[])?;
    let (router, host) = (lab.router(Side::Inside), lab.host(Side::Inside));
    for (namespace, link, address) in [(&router, "host", "2001:db8::1"), (&host, "uplink", "2001:db8::2")] {
        namespace.enter(|| Ok(fs::write(format!("/proc/sys/net/ipv6/conf/{link}/disable_ipv6"), "0")?))?;
        namespace.ip(&format!("address add {address}/64 dev {link} nodad"))?;
    }
    // Whatever the filter lets by for those ports comes to the test's own socket.
    router.run(command("nft").arg(WATCH))?;
    let receiver = router.enter(|| Ok(UdpSocket::bind("[2001:db8::1]:9")?))?;
    receiver.set_read_timeout(Some(QUIET))?;
    let sender = host.enter(|| Ok(UdpSocket::bind("[2001:db8::2]:0")?))?;
    let gets_in = |port: u16| -> Result<bool> {
        sender.send_to(&port.to_be_bytes(), ("2001:db8::1", port))?;
        let mut payload = [0; 2];
        Ok(std::iter::from_fn(|| receiver.recv(&mut payload).ok().map(|_| payload))
            .any(|it| it == port.to_be_bytes()))
    };
    let expect_open = |port| {
        wait::until(&format!("port {port} to be reached"), || {
            ensure!(gets_in(port)?, "it is not");
            Ok(())
        })
    };
    expect_open(9)?;
    for port in [3784, 4784, 4789] {
        assert!(!gets_in(port)?, "port {port} is open");
    }
    router.run(command("nft").arg("delete table inet keel_filter"))?;
    [3784, 4784, 4789].into_iter().try_for_each(expect_open)
}

/// From then on a takeover needs no search. Returns the hash of the addresses that all shards were searched for.
fn wait_until_searching_ends(lab: &TestLab) -> Result<u64> {
    let searched = |node| {
        let config = Config::load::<AnyFunction>(&lab.cluster().config_file(node))?;
        let ask = async {
            Ok(Connection::connect(config.address(), &config.credentials())
                .await?
                .ask(&Request::Searched)
                .await?)
        };
        match lab.cluster().admin().enter(|| keel_node::process::block_on(ask))? {
            Response::Searched(Some(it)) if it.shards.len() == usize::from(config.cluster.shards) => {
                Ok(it.addresses)
            }
            _ => bail!("node {node} would search a shard that it inherited"),
        }
    };
    wait::until("searching to end", || searched(0).and(searched(1)).and(searched(2)))
}

#[test]
fn nodes_forward_nothing_to_the_addresses_in_any_nodes_file() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let (cluster, traffic) = (lab.cluster(), start_load(&lab)?);
    // The inside router leaves it to the nodes.
    lab.router(Side::Inside).run(command("nft").arg("delete table inet keel_filter"))?;
    let sender = udp(&lab, Side::Inside, subscriber(99, 5000))?;
    let (etcd, bfd) = (Network::Cluster.node(1), Side::Outside.node(2));
    let targets = [
        node_tunnel(2),
        router_tunnel(Side::Outside),
        SocketAddrV4::new(etcd, 2379),
        SocketAddrV4::new(bfd, 3784),
    ];
    for target in targets {
        let account = lab.keel(&["explain", "udp", "100.64.0.99:5000", &target.to_string()])?;
        assert!(account.contains("drop_infrastructure"), "{account}");
    }
    lab.expect_counted("drop_infrastructure", || Ok(sender.send_to(b"?", targets[2]).map(drop)?))?;

    let first = wait_until_searching_ends(&lab)?;

    // One node returns with a member of etcd that no other file names, and to which flows are already open.
    let member = |port| server(77, port);
    let open = |host| UdpFlow::open(&lab, subscriber(host, 5000), member(2000 + u16::from(host)));
    let flows = (100..112).map(open).collect::<Result<Vec<_>>>()?;
    let urls: Vec<_> = (0..3).map(|node| Network::Cluster.node(node)).chain([*member(0).ip()]).collect();
    let urls: Vec<_> = urls.iter().map(|address| format!("http://{address}:2379")).collect();
    cluster.stop(2)?;
    fs::rename(
        lab.changed_config(2, &[&format!("cluster.etcd={urls:?}")], "new.toml")?,
        cluster.config_file(2),
    )?;
    cluster.start_stopped(2)?;
    lab.wait_until_settled()?;
    wait::until("the flows to be ended", || {
        let left = cluster.flows(&["--remote", &member(0).ip().to_string()])?;
        ensure!(left.is_empty(), "there are {left:?}");
        Ok(())
    })?;
    flows.iter().try_for_each(|flow| flow.client.send_to(b"again", flow.remote).map(drop))?;
    expect_blocked(&flows[0].client, flows[0].remote, &flows[0].server)?;
    assert!(cluster.flows(&["--remote", &member(0).ip().to_string()])?.is_empty(), "a flow opened again");
    assert_ne!(wait_until_searching_ends(&lab)?, first);
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}
