//! The AF_XDP wire: the faults of `node_faults`, and what only real interfaces have.

use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use keel_lab::addresses::Side;
use keel_lab::cluster::{Wire, xdp_port};
use keel_lab::system::{Namespace, command, wait};
use keel_lab::{Cluster, Spec};
use nix::sys::signal::{Signal, kill};
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::UdpGsoSegment;
use nix::unistd::Pid;
use serde_json::Value;

use crate::node_faults::{Step, strike_each_node_of};
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::{TcpFlow, UdpFlow, deliver, receive};
use crate::support::{
    FIXED_TIMERS, QUIET, SteadyLab, TWO_COPIES, TestLab, server, spec, steadily, subscriber,
};

const ONE_INTERFACE: &str = "wire.outside.interface=inside";
/// A packet then leaves from its owner.
const NO_PARKING: &str = "node.park_from_bytes=65535";

fn up(settings: &[&str]) -> Result<TestLab> {
    TestLab::of(&Spec { wire: Wire::Xdp, ..spec(3, settings)? })
}

fn strike_each_node(settings: &[&str], faults: &[Step], repair: Step) -> Result<()> {
    strike_each_node_of(&up(settings)?, faults, repair)
}

#[test]
fn flows_survive_kill_and_restart() -> Result<()> {
    strike_each_node(&[], &[Cluster::kill], Cluster::restart)
}

#[test]
fn flows_survive_pause_and_resume() -> Result<()> {
    strike_each_node(&[], &[Cluster::pause], Cluster::resume)
}

#[test]
fn flows_survive_isolate_and_heal() -> Result<()> {
    strike_each_node(&[], &[Cluster::isolate], Cluster::heal)
}

#[test]
fn flows_survive_a_cut_and_heal() -> Result<()> {
    strike_each_node(&[], &[Cluster::cut], Cluster::heal)
}

#[test]
fn flows_survive_a_cut_and_then_a_kill() -> Result<()> {
    strike_each_node(&[], &[Cluster::cut, Cluster::kill], Cluster::restart)
}

/// The new process may find the old one's queues still busy.
#[test]
fn flows_survive_a_restart_with_no_warning() -> Result<()> {
    strike_each_node(&[], &[], Cluster::restart)
}

/// Three workers share four queues unevenly.
#[test]
fn flows_survive_kills_with_several_workers_on_each_node() -> Result<()> {
    strike_each_node(&["node.workers=3"], &[Cluster::kill], Cluster::restart)
}

#[test]
fn flows_survive_kills_with_both_sides_on_one_interface() -> Result<()> {
    strike_each_node(&[ONE_INTERFACE, "node.workers=2"], &[Cluster::kill], Cluster::restart)
}

/// As by a reload of its driver, which also forgets how many queues it was given.
#[test]
fn an_interface_that_is_made_again_is_used() -> Result<()> {
    let lab = up(&["node.workers=2"])?;
    let (cluster, node) = (lab.cluster(), lab.cluster().node_namespace(0));
    let flows =
        (1..=30).map(|host| UdpFlow::open(&lab, subscriber(host, 5000), server(1, 70 + u16::from(host))));
    let flows = flows.collect::<Result<Vec<_>>>()?;
    let router = lab.router(Side::Inside);
    for queues in [4, 6] {
        node.ip("link delete inside")?;
        lab.expect_warning("the link of n0's inside is down")?;
        cluster.plug_node(0, Side::Inside, queues)?;
        if queues != 4 {
            lab.expect_warning("it has 6 queues, and had 4")?;
            let port = xdp_port(Side::Inside, 0);
            cluster.switch().namespace().run(command("ethtool").args([
                "--set-channels",
                &port,
                "tx",
                "4",
            ]))?;
            node.run(command("ethtool").args(["--set-channels", "inside", "rx", "4"]))?;
        }
        wait::until("the node to have sockets", || {
            ensure!(!lab.status(&[])?.1.contains("n0's inside"), "it still warns");
            Ok(())
        })?;
        lab.wait_until_settled()?;
        // Every packet from inside now passes the new interface.
        router.ip(&format!("route replace {} via {}", flows[0].remote.ip(), Side::Inside.node(0)))?;
        flows.iter().try_for_each(UdpFlow::expect_alive)?;
    }
    lab.expect_no_warning()
}

#[test]
fn the_kernel_keeps_its_own_traffic_and_the_program_ends_with_the_node() -> Result<()> {
    let lab = up(&[ONE_INTERFACE])?;
    let (node, router) = (lab.cluster().node_namespace(0), lab.router(Side::Inside));
    let traffic = start_load(&lab)?;
    let host = SocketAddrV4::new(Ipv4Addr::new(203, 0, 113, 120), 179);
    node.ip(&format!("address add {}/25 dev inside", host.ip()))?;
    add_ipv6(&node, "inside", "2001:db8::2")?;
    add_ipv6(&router, "overlay", "2001:db8::1")?;
    let (near, far) = (bind(&router, "203.0.113.1:179")?, bind(&node, &host.to_string())?);
    let from = deliver(&near, host, &far)?;
    deliver(&far, from, &near)?;
    wait::until("IPv6", || router.run(command("ping").args(["-c1", "-W1", "2001:db8::2"])))?;
    assert!(node.ip("link show dev inside")?.contains("prog/xdp"), "Keel was not on the interface");
    assert_eq!(lab.counter("drop_ipv6")?, 0, "the kernel's IPv6 came to Keel");

    router.ip(&format!("neighbour add 2001:db8::3 lladdr {} dev overlay", mac_of(&router, 0)?))?;
    let sender = bind(&router, "[2001:db8::1]:0")?;
    lab.expect_counted("drop_ipv6", || Ok(sender.send_to(b"?", "[2001:db8::3]:9").map(drop)?))?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)?;

    lab.cluster().kill(0)?;
    wait::until("the program to go", || {
        ensure!(!node.ip("link show dev inside")?.contains("prog/xdp"), "it is still attached");
        Ok(())
    })
}

#[test]
fn frames_are_taken_only_from_routers() -> Result<()> {
    let lab = TestLab::of(&Spec { calm: true, wire: Wire::Xdp, ..spec(3, &[])? })?;
    let flow = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    let impostor = lab.cluster().node_namespace(1);
    impostor.ip(&format!(
        "address add {}/32 dev inside
         route add {remote} dev inside
         neighbour add {remote} lladdr {} dev inside",
        flow.inside.ip(),
        mac_of(&lab.router(Side::Inside), 0)?,
        remote = flow.remote.ip(),
    ))?;
    let socket = bind(&impostor, &flow.inside.to_string())?;
    lab.expect_counted("drop_unknown_router", || Ok(socket.send_to(b"impostor", flow.remote).map(drop)?))?;
    assert_eq!(receive(&flow.server, b"impostor"), None);
    flow.expect_alive()
}

#[test]
fn what_queues_up_in_a_pause_is_dropped() -> Result<()> {
    expect_nothing_stale_after_a_pause(&up(&[])?)
}

/// Rule 10. The route stays on the paused node, so the packets wait in its queues.
pub fn expect_nothing_stale_after_a_pause(lab: &TestLab) -> Result<()> {
    let flow = UdpFlow::open(lab, subscriber(1, 5000), server(1, 70))?;
    // Another node owns the flow, so nothing but their age stops these packets.
    let node = (lab.owner_of(flow.inside)? + 1) % 3;
    lab.router(Side::Inside).ip(&format!(
        "route add {} via {}",
        flow.remote.ip(),
        Side::Inside.node(node)
    ))?;
    flow.expect_alive()?;
    lab.cluster().pause(node)?;
    (0..1000).try_for_each(|_| flow.client.send_to(b"stale", flow.remote).map(drop))?;
    wait::sleep(QUIET)?;
    lab.cluster().resume(node)?;
    lab.wait_until_settled()?;
    assert_eq!(receive(&flow.server, b"stale"), None);
    assert!(lab.counter("drop_queued_in_stall")? > 0, "the packets never reached the node");
    flow.expect_alive()
}

/// Rule 10 again: the kernel leaves these frames in the socket's ring, and sends them when the link is back.
#[test]
fn what_a_dead_link_did_not_send_never_leaves() -> Result<()> {
    expect_a_dead_link_to_lose_its_frames(&up(&[NO_PARKING])?, "drop_send_failed")
}

/// A driver with zero copy reads the ring whenever it likes, so a frame can be spoilt only once it is stale.
#[test]
fn nor_does_it_with_zero_copy() -> Result<()> {
    let (folder, usual) = (tempfile::tempdir()?, spec(3, &[NO_PARKING])?);
    let [library, keel] = ["zero_copy.so", "keel"].map(|name| folder.path().join(name));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/lab/support/zero_copy.c");
    ensure!(command("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status()?.success());
    fs::write(&keel, format!("#!/bin/sh\nLD_PRELOAD={library:?} exec {:?} \"$@\"\n", usual.keel))?;
    fs::set_permissions(&keel, fs::Permissions::from_mode(0o755))?;
    let lab = TestLab::of(&Spec { wire: Wire::Xdp, keel, ..usual })?;
    lab.expect_logged(0, "with zero copy")?;
    expect_a_dead_link_to_lose_its_frames(&lab, "drop_stale_in_ring")
}

fn expect_a_dead_link_to_lose_its_frames(lab: &TestLab, counter: &str) -> Result<()> {
    let flow = UdpFlow::open(lab, subscriber(1, 5000), server(1, 70))?;
    let owner = lab.owner_of(flow.inside)?;
    let set_link = |state| lab.cluster().node_namespace(owner).ip(&format!("link set outside {state}"));
    // The owner soon notices. A packet that comes later never meets the link, and rightly leaves by another node.
    wait::until("the dead link to refuse a packet", || {
        while receive(&flow.server, b"stale").is_some() {}
        let before = lab.counter(counter)?;
        set_link("down")?;
        flow.client.send_to(b"stale", flow.remote)?;
        wait::sleep(QUIET)?;
        let after = lab.counter(counter);
        set_link("up")?;
        // The ring is read only when its own worker next sends.
        wait::until("the flow to be back with its owner", || {
            lab.wait_until_settled()?;
            ensure!(lab.owner_of(flow.inside)? == owner, "it is not");
            Ok(())
        })?;
        ensure!(after? > before, "it came too late");
        Ok(())
    })?;
    let mut first = [0; 5];
    wait::until("the link to carry packets again", || {
        flow.client.send_to(b"fresh", flow.remote)?;
        Ok(flow.server.recv(&mut first)?)
    })?;
    assert_eq!(&first, b"fresh");
    flow.expect_alive()
}

/// Long rounds limit what a worker takes from one queue, however fast the machine, and BFD is made to share it.
#[test]
fn a_flood_is_shed_and_does_not_look_like_death() -> Result<()> {
    for timers in [&[][..], &FIXED_TIMERS] {
        let settings = [timers, &["node.round_us=5000"]].concat();
        steadily(|| TestLab::exactly(&Spec { wire: Wire::Xdp, ..spec(3, &settings)? }), shed_a_flood)?;
    }
    Ok(())
}

fn shed_a_flood(lab: &SteadyLab) -> Result<()> {
    const TRAIN: usize = 64;
    /// Enough that every node owns some, backs some up, and hands some off.
    const FLOWS: u8 = 36;
    for node in 0..3 {
        let port = xdp_port(Side::Inside, node);
        lab.cluster().switch().namespace().run(command("ethtool").args(["-L", &port, "tx", "1"]))?;
    }
    let traffic = start_load(lab)?;
    let calm = lab.calm()?;
    let open = |host| UdpFlow::open(lab, subscriber(host, 1000), server(200, host.into()));
    let flows = (1..=FLOWS).map(open).collect::<Result<Vec<_>>>()?;
    let blackhole =
        |verb| lab.router(Side::Outside).ip(&format!("route {verb} blackhole {}", server(200, 0).ip()));
    let set_trains = |size| flows.iter().try_for_each(|flow| setsockopt(&flow.client, UdpGsoSegment, &size));
    blackhole("add")?;
    set_trains(1)?;
    let flood = || {
        let start = Instant::now();
        for flow in flows.iter().cycle().take_while(|_| start.elapsed() < Duration::from_secs(3)) {
            // What the kernel refuses is not counted as offered.
            let _ = flow.client.send_to(&[0; TRAIN], flow.remote);
        }
    };
    for threads in [1, 2, 4, 8] {
        let before = (sent_to_nodes(lab)?, lab.counter("packets_out")?);
        thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(flood))));
        let (offered, carried) = (sent_to_nodes(lab)? - before.0, lab.counter("packets_out")? - before.1);
        println!("{threads} threads offered {offered} packets, and {carried} were carried");
        assert!(carried > 0, "an overloaded cluster must still forward");
        lab.expect_timely_heartbeats()?;
        if offered >= 2 * carried {
            blackhole("delete")?;
            set_trains(0)?;
            flows.iter().try_for_each(UdpFlow::expect_alive)?;
            expect_service(&traffic)?;
            lab.wait_until_settled()?;
            lab.expect_no_failover(&calm).context("load was taken for a failure")?;
            (0..3).try_for_each(|node| lab.expect_no_session_lost(&calm, node))?;
            return expect_promises_kept(lab, traffic);
        }
    }
    bail!("the cluster could not be overloaded; add more threads")
}

/// The frames that the switch has put on the nodes' inside links.
fn sent_to_nodes(lab: &TestLab) -> Result<u64> {
    let sent = |node| {
        let mut ip = command("ip");
        ip.args(["-json", "-stats", "link", "show", &xdp_port(Side::Inside, node)]);
        let links: Value = serde_json::from_str(&lab.cluster().switch().namespace().run(&mut ip)?)?;
        links[0]["stats64"]["tx"]["packets"].as_u64().context("no count")
    };
    (0..3).map(sent).sum()
}

/// A veth refuses native XDP when its peer's frames may be larger than a page.
#[test]
fn generic_xdp_stands_in_for_native() -> Result<()> {
    let lab = up(&[TWO_COPIES])?;
    lab.expect_logged(0, "inside has 4 queues on native XDP, in copy mode")?;
    let flow = TcpFlow::open(&lab, subscriber(1, 5000), server(1, 80))?;
    for node in 0..3 {
        lab.cluster().stop(node)?;
        lab.cluster()
            .switch()
            .namespace()
            .ip(&format!("link set {} mtu 9000", xdp_port(Side::Inside, node)))?;
        lab.cluster().start_stopped(node)?;
        lab.expect_logged(node, "inside has 4 queues on generic XDP, in copy mode")?;
        lab.expect_warning(&format!("the driver of n{node}'s inside refuses XDP"))?;
        lab.wait_until_settled()?;
    }
    flow.exchange()?;
    (2..20).try_for_each(|host| UdpFlow::open(&lab, subscriber(host, 5000), server(host, 70)).map(drop))
}

/// A veth has no zero copy, so only the log can show whether it was asked for.
#[test]
fn zero_copy_is_tried_unless_it_is_turned_off() -> Result<()> {
    let node_settings = vec![(1, "wire.zero_copy=false".parse()?)];
    let lab = TestLab::exactly(&Spec { calm: true, node_settings, wire: Wire::Xdp, ..spec(3, &[])? })?;
    lab.expect_logged(0, "on native XDP, in copy mode, since its driver has no other")?;
    lab.expect_logged(1, "on native XDP, in copy mode, without trying zero copy")
}

#[test]
fn a_mistake_is_named() -> Result<()> {
    let lab = up(&[])?;
    let (cluster, node) = (lab.cluster(), lab.cluster().node_namespace(0));
    let expect_refusal = |wrapper: &[&str], setting: &str, words: &str| {
        let file = lab.changed_config(0, &[setting], "spoiled.toml")?;
        let mut keel = command("timeout");
        keel.arg("60").args(wrapper).arg(spec(3, &[])?.keel).args(["node", "--config"]).arg(file);
        let error = format!("{:#}", node.run(&mut keel).err().context("the node started")?);
        ensure!(error.contains(words), "with {setting} it should say {words:?}: {error}");
        Ok(())
    };
    expect_refusal(&[], "node.port=7500", "another program has XDP on it")?;
    kill(Pid::from_raw(cluster.node_daemon(0).pid().context("no node")?.cast_signed()), Signal::SIGKILL)?;
    cluster.wait_until_protected_without(0)?;
    expect_refusal(&[], "wire.inside.interface=eth9", "`wire.inside.interface` is \"eth9\"")?;
    expect_refusal(&[], "wire.inside.interface=wire", "wire has an MTU of 9000")?;
    expect_refusal(&[], "wire.mtu=2000", "`wire.mtu` is 2000")?;
    expect_refusal(&[], "node.workers=5", "inside has 4 queues")?;
    expect_refusal(&[], "wire.inside.address=198.51.100.10", "this host has on wire")?;
    node.ip("link add link inside name stacked type macvlan")?;
    node.run(command("ethtool").args(["--offload", "inside", "gro", "on"]))?;
    expect_refusal(&[], "wire.inside.interface=stacked", "run `ethtool -K inside gro off lro off`")?;
    expect_refusal(&["setpriv", "--bounding-set=-all"], "node.workers=1", "CAP_BPF")
}

fn bind(namespace: &Namespace, address: &str) -> Result<UdpSocket> {
    let socket = namespace.enter(|| Ok(UdpSocket::bind(address)?))?;
    socket.set_read_timeout(Some(Duration::from_millis(200)))?;
    Ok(socket)
}

fn add_ipv6(namespace: &Namespace, interface: &str, address: &str) -> Result<()> {
    namespace.enter(|| Ok(fs::write(format!("/proc/sys/net/ipv6/conf/{interface}/disable_ipv6"), "0")?))?;
    namespace.ip(&format!("address add {address}/64 dev {interface} nodad")).map(drop)
}

/// What the inside router has learnt by ARP.
fn mac_of(router: &Namespace, node: usize) -> Result<String> {
    let entry = router.ip(&format!("neighbour show {}", Side::Inside.node(node)))?;
    let mac = entry.split(' ').skip_while(|&word| word != "lladdr").nth(1);
    Ok(mac.context("the router does not know the node")?.to_owned())
}
