//! ICMP errors, narrow paths and fragments, with tshark checking the sums of all that Keel emits meanwhile.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddrV4, TcpStream, UdpSocket};
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use keel_lab::addresses::Side;
use keel_lab::system::wait::{self, PATIENCE};
use keel_lab::system::{Namespace, command};

use crate::support::packets::{Forger, udp_packet};
use crate::support::sockets::{TcpFlow, UdpFlow};
use crate::support::tshark::Capture;
use crate::support::{TestLab, server, subscriber};

/// The links beyond the routers to the hosts of this number and up are narrow.
const NARROW_HOSTS: u8 = 128;
const NARROW_MTU: usize = 1100;
const TRANSFER_BYTES: usize = 1 << 20;
/// The server's address in the one flow whose checksums are wrong on purpose.
const DAMAGED_HOST: u8 = 99;
/// What comes before the quote in an ICMP error.
const ERROR_HEADERS: usize = 28;
/// tshark's values for a checksum's status.
const BAD: &str = "0";
const GOOD: &str = "1";

#[test]
fn with_a_narrow_cluster_network_and_clamping() -> Result<()> {
    // A hand-off takes 64 bytes.
    expect_paths_work(&["cluster.mtu=1500"], 1436, true)
}

#[test]
fn with_a_low_mtu_and_no_clamping() -> Result<()> {
    expect_paths_work(&["path.mtu=1300", "path.clamp_mss=false"], 1300, false)
}

fn expect_paths_work(settings: &[&str], mtu: usize, clamps: bool) -> Result<()> {
    let lab = TestLab::up(3, settings)?;
    Side::ALL.into_iter().try_for_each(|side| prepare(&lab, side))?;
    let captures = [Capture::start(&lab, Side::Inside)?, Capture::start(&lab, Side::Outside)?];
    // Each check has hosts of its own, which have learnt nothing of the path yet.
    let expect_all = |first: u8| {
        expect_traces(&lab, first, mtu)?;
        let keels = (!clamps).then_some(mtu);
        assert_eq!(transfer(&lab, first + 1, first + 1)?, [keels, keels]);
        assert_eq!(transfer(&lab, first + 2, first + NARROW_HOSTS)?, [Some(NARROW_MTU), keels]);
        assert_eq!(transfer(&lab, first + NARROW_HOSTS, first + 3)?, [keels, Some(NARROW_MTU)]);
        expect_datagrams_whole(&lab, first + 4)?;
        expect_datagrams_whole(&lab, first + 4 + NARROW_HOSTS)
    };
    expect_all(10).context("before the failover")?;
    lab.kill_and_wait(0)?;
    expect_all(20).context("after the failover")?;

    send_damaged_datagrams(&lab)?;
    provoke_whole_quotes(&lab)?;
    captures.into_iter().try_for_each(expect_good_checksums)
}

fn prepare(lab: &TestLab, side: Side) -> Result<()> {
    let narrow = match side {
        Side::Inside => subscriber(NARROW_HOSTS, 0),
        Side::Outside => server(NARROW_HOSTS, 0),
    };
    lab.router(side).ip(&format!("route add {}/25 via 169.254.0.2 mtu lock {NARROW_MTU}", narrow.ip()))?;
    // Linux would soon send only one error a second.
    let unlimit =
        |namespace: Namespace| namespace.enter(|| Ok(fs::write("/proc/sys/net/ipv4/icmp_ratemask", "0")?));
    [lab.router(side), lab.host(side)].into_iter().try_for_each(unlimit)
}

fn expect_traces(lab: &TestLab, host: u8, mtu: usize) -> Result<()> {
    let [wide, narrow] = [host, host + 5 + NARROW_HOSTS].map(|host| server(host, 0).ip().to_string());
    let is_keel =
        |hop: &str| (0..lab.cluster().nodes()).any(|node| Side::Inside.node(node).to_string() == hop);
    for method in ["--module=default", "--icmp", "--tcp"] {
        wait::until(&format!("traceroute {method} to show every hop"), || {
            let words = ["-n", "--queries=1", "--max-hops=6", "--wait=1", method, &wide];
            let output = lab.host(Side::Inside).run(command("traceroute").args(words))?;
            let hops: Vec<_> =
                output.lines().skip(1).filter_map(|line| line.split_whitespace().nth(1)).collect();
            ensure!(
                matches!(hops[..], ["169.254.0.1", keel, "203.0.113.129", end] if is_keel(keel) && end == wide),
                output
            );
            Ok(())
        })?;
    }
    for (to, mtu) in [(wide, mtu), (narrow, NARROW_MTU)] {
        wait::until("tracepath to find the MTU", || {
            let output = lab.host(Side::Inside).run(command("tracepath").args(["-n", "-m", "6", &to]))?;
            ensure!(output.contains(&format!("Resume: pmtu {mtu} hops 4")), output);
            Ok(())
        })?;
    }
    Ok(())
}

/// Sends a lot each way, and returns the MTUs that ICMP errors have taught the subscriber and the server.
fn transfer(lab: &TestLab, subscriber_host: u8, server_host: u8) -> Result<[Option<usize>; 2]> {
    let remote = server(server_host, 443);
    let flow = TcpFlow::open(lab, subscriber(subscriber_host, 5000), remote)?;
    send_stream(&flow.client, &flow.server).context("outbound")?;
    send_stream(&flow.server, &flow.client).context("inbound")?;
    Ok([learnt_mtu(lab, Side::Inside, remote.ip())?, learnt_mtu(lab, Side::Outside, flow.external.ip())?])
}

fn send_stream(mut writer: &TcpStream, mut reader: &TcpStream) -> Result<()> {
    let (sent, mut received) = (noise(TRANSFER_BYTES), vec![0; TRANSFER_BYTES]);
    writer.set_write_timeout(Some(PATIENCE))?;
    thread::scope(|scope| {
        scope.spawn(|| writer.write_all(&sent));
        reader.read_exact(&mut received)
    })?;
    assert!(sent == received, "the connection damaged its data");
    Ok(())
}

fn learnt_mtu(lab: &TestLab, side: Side, to: &Ipv4Addr) -> Result<Option<usize>> {
    let route = lab.host(side).ip(&format!("route get {to}"))?;
    Ok(route.split_whitespace().skip_while(|&word| word != "mtu").nth(1).map(str::parse).transpose()?)
}

fn expect_datagrams_whole(lab: &TestLab, host: u8) -> Result<()> {
    let flow = UdpFlow::open(lab, subscriber(host, 5000), server(host, 5000))?;
    // The first come while the sender's fragments are still too long for Keel. The last may not be split at first.
    for length in [3000, 65_000, 1472] {
        send_datagram(&flow.client, flow.remote, &flow.server, length)?;
        send_datagram(&flow.server, flow.external, &flow.client, length)?;
    }
    let (from, to) = (flow.inside.ip().to_string(), flow.remote.ip().to_string());
    lab.host(Side::Inside).run(command("ping").args(["-c1", "-w60", "-s5000", "-I", &from, &to])).map(drop)
}

fn send_datagram(sender: &UdpSocket, to: SocketAddrV4, receiver: &UdpSocket, length: usize) -> Result<()> {
    let (sent, mut buffer) = (noise(length), vec![0; 1 << 16]);
    wait::until(&format!("{length} bytes to reach {to}"), || {
        sender.send_to(&sent, to)?;
        let received = receiver.recv(&mut buffer)?;
        ensure!(buffer[..received] == sent, "{received} other bytes came");
        Ok(())
    })
}

fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

/// Keel adjusts a UDP checksum without verifying it, so these show that tshark would notice a wrong one.
fn send_damaged_datagrams(lab: &TestLab) -> Result<()> {
    let flow = UdpFlow::open(lab, subscriber(1, 5000), server(DAMAGED_HOST, 5000))?;
    for (side, from, to) in
        [(Side::Inside, flow.inside, flow.remote), (Side::Outside, flow.remote, flow.external)]
    {
        let (forger, mut packet) = (Forger::new(&lab.host(side))?, udp_packet(from, to, b"damaged")?);
        *packet.last_mut().expect("it has a payload") ^= 1;
        for _ in 0..3 {
            forger.send(&packet)?;
            flow.expect_alive()?;
        }
    }
    Ok(())
}

/// Has errors sent to both sides that quote all of a packet, since only then can its checksum be verified.
fn provoke_whole_quotes(lab: &TestLab) -> Result<()> {
    // The segment gets as far as the inside router. The outbound case is traceroute's.
    let mut connection = TcpFlow::open(lab, subscriber(2, 5000), server(1, 443))?;
    connection.server.set_ttl(3)?;
    lab.expect_counted("icmp_errors_forwarded", || Ok(connection.server.write_all(b"!")?))?;

    for (host, closed_side) in [(1, Side::Inside), (2, Side::Outside)] {
        let flow = UdpFlow::open(lab, subscriber(2, 5000), server(host, 5000))?;
        let (sender, closed, to) = match closed_side {
            Side::Inside => (flow.server, flow.client, flow.external),
            Side::Outside => (flow.client, flow.server, flow.remote),
        };
        drop(closed);
        sender.connect(to)?;
        wait::until("word of the closed port", || {
            let outcome = sender.send(b"anyone?").and_then(|_| sender.recv(&mut [0]));
            ensure!(
                outcome.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused),
                "there is none"
            );
            Ok(())
        })?;
    }
    Ok(())
}

fn expect_good_checksums(capture: Capture) -> Result<()> {
    let fields = [
        "ip.addr",
        "ip.len",
        "ip.checksum.status",
        "tcp.checksum.status",
        "udp.checksum.status",
        "icmp.checksum.status",
    ];
    let (damaged_host, mut verified, mut damaged) =
        (server(DAMAGED_HOST, 0).ip().to_string(), BTreeSet::new(), 0);
    for packet in capture.finish(fields)? {
        let [addresses, lengths, ip, tcp, udp, icmp] = &packet;
        let (is_error, is_cut) = match &lengths[..] {
            [error, quoted] => (true, error.parse::<usize>()? < ERROR_HEADERS + quoted.parse::<usize>()?),
            _ => (false, false),
        };
        for (protocol, statuses) in [("IP", ip), ("TCP", tcp), ("UDP", udp), ("ICMP", icmp)] {
            match statuses.iter().map(String::as_str).collect::<Vec<_>>()[..] {
                // tshark sums what there is of a quoted segment, even when that is not all of it.
                _ if is_cut && protocol == "TCP" => {}
                [BAD] if protocol == "UDP" && addresses.contains(&damaged_host) => damaged += 1,
                ref statuses if statuses.contains(&BAD) => bail!("a bad checksum, as {fields:?}: {packet:?}"),
                [.., GOOD] => _ = verified.insert((protocol, is_error)),
                _ => {}
            }
        }
    }
    assert!(damaged > 0, "tshark missed the checksums that were wrong on purpose");
    assert_eq!(verified.len(), 8, "not every protocol was verified both alone and in an error: {verified:?}");
    Ok(())
}
