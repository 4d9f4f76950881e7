//! A flood from outside at one address: it is named, the address can be given up for a while, and callers return afterwards.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use etherparse::TcpHeader;
use keel_lab::Spec;
use keel_lab::addresses::Side;
use keel_lab::system::{command, run, wait};
use serde_json::Value;

use crate::support::nftables::Table;
use crate::support::packets::{Forger, tcp_packet, udp_packet};
use crate::support::prometheus::scrape;
use crate::support::sockets::{UdpFlow, connect, deliver, expect_blocked, listen, udp};
use crate::support::{QUIET, TestLab, server, spec, subscriber};

/// Sends about 2,000 packets a second, until it is dropped.
struct Flood(#[expect(dead_code, reason = "dropping it ends the thread")] Sender<()>);

impl Flood {
    /// `send` is given the number of each packet.
    fn start(mut send: impl FnMut(u16) -> Result<()> + Send + 'static) -> Self {
        let (stop, stopped) = mpsc::channel();
        thread::spawn(move || {
            let mut numbers = (1024..=u16::MAX).cycle();
            while stopped.recv_timeout(Duration::from_millis(10)) == Err(RecvTimeoutError::Timeout) {
                numbers.by_ref().take(20).for_each(|number| _ = send(number));
            }
        });
        Self(stop)
    }

    fn at(lab: &TestLab, to: SocketAddrV4) -> Result<Self> {
        let forger = Forger::new(&lab.host(Side::Outside))?;
        Ok(Self::start(move |port| forger.send(&udp_packet(server(66, port), to, b"flood")?)))
    }
}

fn top(lab: &TestLab) -> Result<Vec<Value>> {
    let listed: Value = serde_json::from_str(&lab.keel(&["pools", "--top", "--json"])?)?;
    Ok(listed["addresses"].as_array().context("no addresses")?.clone())
}

fn expect_worst(lab: &TestLab, address: &str) -> Result<()> {
    wait::until("the address to be the worst", || {
        let top = top(lab)?;
        let is_flooded = |it: &Value| (500..3000).contains(&it["dropped_per_s"].as_u64().unwrap_or(0));
        ensure!(top.first().is_some_and(|it| it["address"] == address && is_flooded(it)), "{top:?}");
        ensure!(!top[1..].iter().any(is_flooded), "{top:?}");
        Ok(())
    })?;
    lab.expect_warning(&format!("dropped in a flood at {address} ("))
}

#[test]
fn the_address_is_named_and_captured_through_a_kill() -> Result<()> {
    let lab = TestLab::of(&Spec { ipv6: true, ..spec(3, &["floods.warn_pps=500"])? })?;
    let flow = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    let address = flow.external.ip().to_string();
    let flood = Flood::at(&lab, SocketAddrV4::new(*flow.external.ip(), 9))?;
    expect_worst(&lab, &address)?;
    lab.kill_and_wait(lab.owner_of(flow.inside)?)?;
    expect_worst(&lab, &address)?;
    let metric = format!("address_drops_per_second{{address=\"{address}\"}}");
    assert!(scrape(lab.cluster(), lab.owner_of(flow.inside)?, &metric)? >= 100.0);

    let (client, remote) = (flow.client.try_clone()?, flow.remote);
    let traffic = Flood::start(move |_| Ok(client.send_to(b"in use", remote).map(drop)?));
    let file = lab.cluster().site().path("flood.pcapng").display().to_string();
    lab.keel(&["capture", &address, "--seconds", "2", "--write", &file])?;
    let fields = ["-T", "fields", "-e", "ip.src", "-e", "ip.dst", "-e", "frame.comment"];
    let packets = run(command("tshark").args(["-r", &file]).args(fields))?;
    for expected in
        [format!("198.19.0.66\t{address}\t"), "drop_no_flow".to_owned(), format!("{address}\t198.19.0.1")]
    {
        ensure!(packets.contains(&expected), "no packet has {expected:?}");
    }
    drop((flood, traffic));

    // In IPv6 a flood that goes round a subscriber's addresses is counted as one.
    let sender = lab.host(Side::Outside).enter(|| Ok(UdpSocket::bind("[2001:db8:f00::66]:0")?))?;
    let host = |number| IpAddr::from([0x2001, 0xdb8, 0x100, 0x700, 0, 0, 0, number]);
    let _flood = Flood::start(move |number| {
        Ok(sender.send_to(b"flood", SocketAddr::new(host(number), 9)).map(drop)?)
    });
    expect_worst(&lab, "2001:db8:100:700::/56")
}

/// One BIRD beside each node, which keeps running when its node dies.
fn start_birds(lab: &TestLab) -> Result<()> {
    for node in 0..lab.cluster().nodes() {
        let [config, socket, routes] = ["conf", "socket", "route[s]"].map(|kind| bird_file(lab, node, kind));
        fs::write(
            &config,
            format!("router id 192.0.2.99;\nprotocol static {{\nipv4;\ninclude \"{routes}\";\n}}\n"),
        )?;
        let settings = format!(
            "[floods.blackhole]\npps = 500\nhold_s = 10\nroutes_file = {:?}\nbird_socket = {socket:?}\n",
            bird_file(lab, node, "routes")
        );
        let bird = lab.cluster().site().daemon(&format!("holes{node}"));
        bird.start(&lab.cluster().node_namespace(node), &["bird", "-f", "-c", &config, "-s", &socket])?;
        lab.cluster().stop(node)?;
        let file = lab.cluster().config_file(node);
        fs::write(&file, fs::read_to_string(&file)? + &settings)?;
        lab.cluster().start_stopped(node)?;
        lab.wait_until_settled()?;
    }
    Ok(())
}

fn bird_file(lab: &TestLab, node: usize, kind: &str) -> String {
    lab.cluster().site().path(&format!("holes{node}.{kind}")).display().to_string()
}

fn expect_blackholes(
    lab: &TestLab,
    nodes: impl Iterator<Item = usize> + Clone,
    expected: &[Ipv4Addr],
) -> Result<()> {
    wait::until(&format!("BIRD to have blackholes for {expected:?}"), || {
        nodes.clone().try_for_each(|node| {
            let query =
                ["-s", &bird_file(lab, node, "socket"), "show route where (65535,666) ~ bgp_community"];
            let routes = run(command("birdc").args(query))?;
            let has = |address| routes.contains(&format!("\n{address}/32 "));
            ensure!(
                routes.matches("blackhole").count() == expected.len() && expected.iter().all(has),
                "{routes}"
            );
            Ok(())
        })
    })
}

#[test]
fn a_port_that_nat_pmp_has_mapped_leaves_a_blackholed_address() -> Result<()> {
    let settings = ["cluster.shards=1", "pcp.address=192.0.0.9"];
    let lab = TestLab::of(&Spec { pool: "198.18.0.0/31".parse()?, ..spec(3, &settings)? })?;
    start_birds(&lab)?;
    let client = udp(&lab, Side::Inside, subscriber(1, 5350))?;
    client.set_read_timeout(Some(Duration::from_millis(200)))?;
    wait::until("UDP port 5000 to be mapped", || {
        let mut answer = [0xff; 16];
        client.send_to(&[0, 1, 0, 0, 0x13, 0x88, 0, 0, 0, 0, 0x0e, 0x10], "192.0.0.9:5351")?;
        client.recv(&mut answer)?;
        ensure!(answer[2..4] == [0, 0], "{answer:?}");
        Ok(())
    })?;
    let flow = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    let _flood = Flood::at(&lab, SocketAddrV4::new(*flow.external.ip(), 9))?;
    expect_blackholes(&lab, 0..3, &[*flow.external.ip()])?;
    wait::until("the port to leave from the other address", || {
        let moved = deliver(&flow.client, flow.remote, &flow.server)?;
        ensure!(moved.ip() != flow.external.ip(), "it has {moved}");
        Ok(())
    })
}

#[test]
fn an_address_is_blackholed_through_a_kill_and_comes_back() -> Result<()> {
    // One shard with two addresses. A mapping that is still in use would keep its subscriber on the flooded one.
    let settings =
        ["cluster.shards=1", "nat.mapping=endpoint-independent", "nat.port_rest_s=1", "log.directory=blocks"];
    let lab = TestLab::of(&Spec { pool: "198.18.0.0/31".parse()?, ..spec(4, &settings)? })?;
    start_birds(&lab)?;
    let flow = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    let flooded = *flow.external.ip();
    let other = Ipv4Addr::from_bits(flooded.to_bits() ^ 1);
    let mut hosts = 2..=u8::MAX;
    let mut addresses_of_newcomers = || -> Result<Vec<_>> {
        let open = |host| {
            Ok(*deliver(&udp(&lab, Side::Inside, subscriber(host, 1))?, flow.remote, &flow.server)?.ip())
        };
        hosts.by_ref().take(16).map(open).collect()
    };

    let flood = Flood::at(&lab, SocketAddrV4::new(flooded, 9))?;
    expect_blackholes(&lab, 0..4, &[flooded])?;
    wait::until("the subscriber to be moved", || {
        let moved = deliver(&flow.client, flow.remote, &flow.server)?;
        ensure!(*moved.ip() == other, "it has {moved}");
        lab.expect_answer(&["who", &moved.to_string()], "100.64.0.1 had ")
    })?;
    assert!(top(&lab)?[0]["blackhole_left_s"].as_u64() > Some(0));
    let second_flood = Flood::at(&lab, SocketAddrV4::new(other, 9))?;
    lab.expect_warning(&format!("{other} cannot be blackholed, since its shard would be left"))?;
    drop(second_flood);

    let victim = lab.owner_of(flow.inside)?;
    let survivors = (0..4).filter(|&node| node != victim);
    lab.kill_and_wait(victim)?;
    expect_blackholes(&lab, survivors.clone(), &[flooded])?;
    assert_eq!(addresses_of_newcomers()?, [other; 16]);
    drop(flood);
    expect_blackholes(&lab, survivors, &[])?;
    // The dead node's BIRD still announces it, so the address stays out of use for longer than its rest.
    wait::sleep(Duration::from_secs(11))?;
    expect_blackholes(&lab, [victim].into_iter(), &[flooded])?;
    assert_eq!(addresses_of_newcomers()?, [other; 16]);

    lab.cluster().restart(victim)?;
    expect_blackholes(&lab, 0..4, &[])?;
    lab.expect_no_warning()?;
    wait::until("the address to be given out again", || {
        ensure!(addresses_of_newcomers()?.contains(&flooded), "it is not");
        Ok(())
    })
}

#[test]
fn callers_return_to_an_open_port_soon_after_a_flood_and_a_kill() -> Result<()> {
    let forwards = "nat.forwards=[{protocol='tcp', external='198.18.0.0:80', inside='100.64.0.1:80'}, \
        {protocol='udp', external='198.18.0.0:9', inside='100.64.0.1:9'}]";
    let settings = [forwards, "subscribers.flow_limit=400"];
    let lab = TestLab::of(&Spec { pool: "198.18.0.0/32".parse()?, ..spec(4, &settings)? })?;
    let [web, game] = [80, 9].map(|port| SocketAddrV4::new(Ipv4Addr::new(198, 18, 0, 0), port));
    let (home, _listener) =
        (udp(&lab, Side::Inside, subscriber(1, 9))?, listen(&lab, Side::Inside, subscriber(1, 80))?);
    let regular = udp(&lab, Side::Outside, server(1, 70))?;
    deliver(&regular, game, &home)?;
    deliver(&home, server(1, 70), &regular)?;
    let _connection = connect(&lab, Side::Outside, server(1, 71), web, Duration::from_secs(10))?;

    let forger = Forger::new(&lab.host(Side::Outside))?;
    // Half of it is SYNs, whose answers draw no reset.
    Table::new(
        &lab.host(Side::Outside),
        "chain input { type filter hook input priority 0; ip daddr 198.19.0.66 drop; }",
    )?;
    let flood = Flood::start(move |port| {
        let mut syn = TcpHeader::new(port, web.port(), 1, 1000);
        syn.syn = true;
        forger.send(&match port % 2 {
            0 => tcp_packet(*server(66, port).ip(), *web.ip(), syn, &[])?,
            _ => udp_packet(server(66, port), game, b"flood")?,
        })
    });
    lab.expect_counted("drop_quota", || Ok(()))?;
    lab.kill_and_wait(lab.owner_of(subscriber(1, 9))?)?;
    let caller = udp(&lab, Side::Outside, server(2, 70))?;
    wait::sleep(3 * QUIET)?;
    expect_blocked(&caller, game, &home)?;
    drop(flood);

    // That waits for less than the flood's flows would last.
    deliver(&caller, game, &home)?;
    connect(&lab, Side::Outside, server(2, 71), web, Duration::from_secs(10))?;
    let flows = lab.keel(&["flows", "--remote", "198.19.0.1"])?;
    ensure!(
        flows.contains("198.19.0.1:70") && flows.contains("198.19.0.1:71"),
        "real callers were ended: {flows}"
    );
    Ok(())
}

/// The subscriber has room for 200 flows from outside. Most are real and idle, and look no older than the flood's.
#[test]
fn idle_exchanges_outlast_a_flood_whose_end_only_the_last_owner_saw() -> Result<()> {
    let forward = "nat.forwards=[{protocol='udp', external='198.18.0.0:9', inside='100.64.0.1:9'}]";
    let lab = TestLab::of(&Spec {
        pool: "198.18.0.0/32".parse()?,
        ..spec(4, &[forward, "subscribers.flow_limit=400"])?
    })?;
    let (game, home) = ("198.18.0.0:9".parse()?, udp(&lab, Side::Inside, subscriber(1, 9))?);
    for port in 100..220 {
        let regular = udp(&lab, Side::Outside, server(1, port))?;
        deliver(&regular, game, &home)?;
        deliver(&home, server(1, port), &regular)?;
    }
    let expect_regulars = || -> Result<()> {
        let flows = lab.keel(&["flows", "--remote", "198.19.0.1", "--limit", "1000"])?;
        let count = flows.lines().filter(|it| it.contains("198.19.0.1:") && !it.contains("resting")).count();
        ensure!(count == 120, "only {count} real callers are left");
        Ok(())
    };
    for (host, has_failover) in [(2, false), (3, true)] {
        let (dropped, forger) = (lab.counter("drop_quota")?, Forger::new(&lab.host(Side::Outside))?);
        let flood =
            Flood::start(move |port| forger.send(&udp_packet(server(64 + host, port), game, b"flood")?));
        wait::until("the flood to be refused", || {
            (lab.counter("drop_quota")? > dropped + 4000).then_some(()).context("it is not")
        })?;
        drop(flood);
        if has_failover {
            lab.kill_and_wait(lab.owner_of(subscriber(1, 9))?)?;
        }
        deliver(&udp(&lab, Side::Outside, server(host, 70))?, game, &home)?;
        expect_regulars()?;
    }
    Ok(())
}

/// The shard's share has about 250 places, and the collector's quota 200.
#[test]
fn a_scan_gives_way_to_a_caller_and_no_quiet_sender_does() -> Result<()> {
    let forward = |host, port| {
        format!("{{protocol='udp', external='198.18.0.0:{port}', inside='100.64.0.{host}:{port}'}}")
    };
    let forwards = format!(
        "nat.forwards=[{}]",
        [(1, 514), (2, 2), (3, 3)].map(|(host, port)| forward(host, port)).join(",")
    );
    let settings = [&forwards, "subscribers.flow_limit=400", "flows.max=1000"];
    let lab = TestLab::of(&Spec { pool: "198.18.0.0/32".parse()?, calm: true, ..spec(3, &settings)? })?;
    let at = |port| SocketAddrV4::new(Ipv4Addr::new(198, 18, 0, 0), port);
    let collector = udp(&lab, Side::Inside, subscriber(1, 514))?;
    for port in 100..116 {
        deliver(&udp(&lab, Side::Outside, server(1, port))?, at(514), &collector)?;
    }
    wait::sleep(Duration::from_secs(1))?;
    let forger = Forger::new(&lab.host(Side::Outside))?;
    for number in 0..1000 {
        let scanner = SocketAddrV4::new(Ipv4Addr::from_bits(0xc613_1000 + number), 9);
        forger.send(&udp_packet(scanner, at(2 + number as u16 % 2), b"scan")?)?;
    }
    let caller = udp(&lab, Side::Outside, server(1, 70))?;
    wait::until("the scan to be refused", || {
        (lab.counter("drop_inbound_share")? > 500).then_some(()).context("it is not")
    })?;
    expect_blocked(&caller, at(514), &collector)?;
    deliver(&caller, at(514), &collector)?;
    let flows = lab.keel(&["flows", "--remote", "198.19.0.1"])?;
    let count = flows.lines().filter(|it| it.contains("198.19.0.1:")).count();
    ensure!(count == 17, "quiet senders were ended: {flows}");
    Ok(())
}
