//! curl with vsftpd and tftpd-hpa.

use std::collections::BTreeSet;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use etherparse::TcpHeader;
use keel_lab::Spec;
use keel_lab::addresses::{Side, ipv6_subscriber, through_nat64};
use keel_lab::cluster::{Flow, Wire};
use keel_lab::system::{command, wait};

use crate::apply::apply;
use crate::support::packets::{Forger, tcp_packet, udp_packet};
use crate::support::{QUIET, TestLab, server, spec};

const FETCHES: usize = 24;
const KNOCKING_PORT: u16 = 555;

fn page() -> String {
    (0..30_000).map(|line| format!("{line}\n")).collect()
}

fn start_servers(lab: &TestLab) -> Result<()> {
    let (site, host) = (lab.cluster().site(), lab.host(Side::Outside));
    let [root, config] = ["served", "vsftpd.conf"].map(|it| site.path(it).display().to_string());
    fs::create_dir(&root)?;
    fs::write(format!("{root}/page"), page())?;
    let settings = "listen=YES\nanonymous_enable=YES\nconnect_from_port_20=YES\nseccomp_sandbox=NO";
    fs::write(&config, format!("{settings}\nanon_root={root}\nsecure_chroot_dir={root}\n"))?;
    // curl gives up if "transfer complete" overtakes the data connection, which may pass through another node. So the page must not fit.
    host.run(command("sysctl").arg("net.ipv4.tcp_wmem=4096 16384 16384"))?;
    site.daemon("vsftpd").start(&host, &["vsftpd", &config])?;
    site.daemon("tftpd").start(&host, &["in.tftpd", "--foreground", "--ipv4", "--secure", &root])?;
    wait::until("both servers to listen", || {
        let sockets = host.run(command("ss").arg("-Hltun"))?;
        ensure!(sockets.contains(":21 ") && sockets.contains(":69 "), sockets);
        Ok(())
    })
}

/// Fetches the page so many `times`, and returns from how many ports it asked.
fn fetch(lab: &TestLab, options: &str, server: &str, times: usize) -> Result<usize> {
    let line = format!(
        "--silent --show-error --fail-early --max-time 40 --rate 4/s --write-out <%{{local_port}}> {options}"
    );
    let urls = vec![format!("{server}/page"); times];
    let output = lab.host(Side::Inside).run(command("curl").args(line.split(' ')).args(urls))?;
    let ports = Vec::from_iter(output.split(&page()).skip(1));
    ensure!(ports.len() == times, "curl {options} got {} whole pages", ports.len());
    Ok(BTreeSet::from_iter(ports).len())
}

/// Has a host that no subscriber has called try each port that `flows` have, and the server try those of its calls again.
fn knock(forger: &Forger, flows: &[Flow]) -> Result<()> {
    for Flow { protocol, external, remote, .. } in flows {
        let has_served = protocol == "tcp" && remote.port() == 20;
        for from in
            [server(2, 20), server(2, 69)].into_iter().chain(has_served.then(|| server(1, KNOCKING_PORT)))
        {
            let mut syn = TcpHeader::new(from.port(), external.port(), 1, 1000);
            syn.syn = true;
            forger.send(&match &protocol[..] {
                "tcp" => tcp_packet(*from.ip(), *external.ip(), syn, &[])?,
                _ => udp_packet(from, *external, b"knock")?,
            })?;
        }
    }
    Ok(())
}

fn serve_through_a_kill(wire: Wire, settings: &[&str]) -> Result<()> {
    let lab = TestLab::of(&Spec { ipv6: true, wire, ..spec(3, settings)? })?;
    start_servers(&lab)?;
    let active = "--interface 100.64.0.1 --ftp-port 100.64.0.1";
    let error = fetch(&lab, active, "ftp://198.19.0.1", 1).expect_err("the gateway is off").to_string();
    assert!(error.contains("curl: (30)"), "it is not the command that has failed: {error}");
    wait::until("the gateways to be on", || apply(&lab, &["nat.gateways=['ftp', 'tftp']"], "--yes"))?;

    let phone = ipv6_subscriber(1, 1);
    let by_nat64 = format!("ftp://[{}]", through_nat64(*server(1, 0).ip()));
    let cases = [
        (active.to_owned(), "ftp://198.19.0.1"),
        (format!("{active} --disable-eprt"), "ftp://198.19.0.1"),
        ("--interface 100.64.0.1".to_owned(), "ftp://198.19.0.1"),
        ("--interface 100.64.0.1".to_owned(), "tftp://198.19.0.1"),
        (format!("--interface {phone} --ftp-port [{phone}]"), &by_nat64),
        (format!("--interface {phone}"), &by_nat64),
    ];
    thread::scope(|scope| {
        let lab = &lab;
        let fetches = cases
            .each_ref()
            .map(|(options, server)| scope.spawn(move || fetch(lab, options, server, FETCHES)));
        wait::until("some transfers", || {
            (lab.counter("ftp_ports_opened")? >= 9).then_some(()).context("too few")
        })?;
        let flows = lab.cluster().flows(&["--subscriber", "100.64.0.1"])?;
        let forger = Forger::new(&lab.host(Side::Outside))?;
        knock(&forger, &flows)?;
        lab.cluster().kill(lab.node_named(&flows[0].node)?)?;
        assert!(!fetches[0].is_finished(), "the transfers ended before the kill");
        for (fetch, (options, server)) in fetches.into_iter().zip(&cases) {
            let ports = fetch.join().expect("running curl does not panic")?;
            assert!(
                ports == 1 || server.starts_with("tftp"),
                "curl {options} has lost its control connection"
            );
        }
        let listed = || wait::until("the flows", || lab.cluster().flows(&["--subscriber", "100.64.0.1"]));
        knock(&forger, &listed()?)?;
        wait::sleep(QUIET)?;
        let has_knocked = |it: &&Flow| {
            it.remote.ip() == server(2, 0).ip() || it.protocol == "tcp" && it.remote.port() == KNOCKING_PORT
        };
        let let_in = listed()?.iter().filter(has_knocked).count();
        ensure!(let_in == 0, "{let_in} callers got in that no gateway had invited");
        Ok(())
    })
}

#[test]
fn active_ftp_and_tftp_work_through_a_kill_and_through_nat64() -> Result<()> {
    serve_through_a_kill(Wire::Vxlan, &[])
}

#[test]
fn so_they_do_with_shared_mappings() -> Result<()> {
    serve_through_a_kill(Wire::Vxlan, &["nat.mapping=endpoint-independent"])
}

#[test]
fn so_they_do_on_rings() -> Result<()> {
    serve_through_a_kill(Wire::Memif, &[])
}
