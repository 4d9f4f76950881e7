//! Port scanners on the outside get nothing in and no answer, during a failover too.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;
use std::thread;

use anyhow::{Result, ensure};
use keel_lab::addresses::Side;
use keel_lab::system::{command, wait};

use crate::support::nftables::Table;
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::{TcpFlow, UdpFlow};
use crate::support::{QUIET, TestLab, server, subscriber};

/// SYN, ACK, FIN and UDP, as nmap and hping3 ask for them.
const KINDS: [(&str, &str); 4] = [("-sS", "--syn"), ("-sA", "--ack"), ("-sF", "--fin"), ("-sU", "--udp")];
/// Keel's counters for probes of the pool, for those that are a bare FIN, and for those of subscribers' own addresses.
const REFUSALS: [&str; 3] = ["drop_no_flow", "drop_malformed_tcp_flags", "drop_not_in_pool"];

#[test]
fn scans_get_nothing_in_and_no_answer() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    // Each scanner has half of what a flow lets in: its server's address, or its server's port.
    let (remote, nmap, hping) = (server(1, 443), server(1, 40_000), server(66, 443));
    let watch = Watch::new(&lab, remote, [nmap, hping])?;
    let tcp = TcpFlow::open(&lab, subscriber(1, 5000), remote)?;
    let udp = UdpFlow::open(&lab, subscriber(1, 5000), remote)?;
    let traffic = start_load(&lab)?;

    let mut targets = vec![tcp.external, udp.external, udp.inside];
    targets.extend(lab.cluster().flows(&["--limit", "8"])?.iter().map(|flow| flow.external));
    let mut scans = Vec::new();
    for (nmap_kind, hping_kind) in KINDS {
        let live = if hping_kind == "--udp" { udp.external } else { tcp.external };
        scans.push(Scan::nmap(nmap_kind, nmap, &targets));
        scans.extend([live, udp.inside].map(|target| Scan::hping(hping_kind, hping, target)));
    }
    expect_every_probe_refused(&lab, &scans, &watch)?;

    let owner = lab.owner_of(udp.inside)?;
    let expect_probes = || REFUSALS.iter().try_for_each(|name| lab.expect_counted(name, || Ok(())));
    scan_during(&lab, &scans, || {
        expect_probes()?;
        lab.cluster().kill(owner)?;
        lab.cluster().wait_until_protected_without(owner)?;
        expect_probes()
    })?;
    expect_every_probe_refused(&lab, &scans, &watch)?;

    let solicited = watch.inside.count("solicited")?;
    udp.expect_alive()?;
    tcp.exchange()?;
    ensure!(watch.inside.count("solicited")? > solicited, "the inside's counters miss what does get in");
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)?;
    wait::sleep(QUIET)?;
    watch.expect_silence()?;
    expect_a_hole_to_show(&lab, nmap, &watch)
}

/// Repeats the scans until Keel has counted as many refusals as they sent probes, so that none was merely lost.
fn expect_every_probe_refused(lab: &TestLab, scans: &[Scan], watch: &Watch) -> Result<()> {
    let refused =
        || lab.cluster().status().map(|status| REFUSALS.map(|name| status.counter(name)).iter().sum());
    wait::until("Keel to refuse every probe", || {
        let (sent_before, refused_before): (_, u64) = (watch.outside.count("probes")?, refused()?);
        scan_during(lab, scans, || Ok(())).and_then(|()| watch.expect_silence()).map_err(hopeless)?;
        let sent = watch.outside.count("probes")? - sent_before;
        let refused = refused()?.saturating_sub(refused_before);
        println!("Keel refused {refused} of {sent} probes");
        ensure!(sent > 0 && refused >= sent, "it refused {refused} of {sent}");
        Ok(())
    })
}

/// Scanning again could hide a breach.
fn hopeless(error: anyhow::Error) -> wait::Hopeless {
    wait::Hopeless(format!("{error:#}"))
}

/// Runs all the scans at once, and each again and again until `work` is done.
fn scan_during(lab: &TestLab, scans: &[Scan], work: impl FnOnce() -> Result<()> + Send) -> Result<()> {
    thread::scope(|scope| {
        let worker = scope.spawn(work);
        let repeat = |scan: &Scan| -> Result<()> {
            scan.expect_no_answer(lab)?;
            while !worker.is_finished() {
                scan.expect_no_answer(lab)?;
            }
            Ok(())
        };
        thread::scope(|scope| {
            let scanners: Vec<_> = scans.iter().map(|scan| scope.spawn(|| repeat(scan))).collect();
            scanners.into_iter().try_for_each(|scanner| scanner.join().expect("scans do not panic"))
        })?;
        worker.join().expect("the work does not panic")
    })
}

/// A flow to the scanner's own port does let it in. If that went unnoticed, so would a breach.
fn expect_a_hole_to_show(lab: &TestLab, scanner: SocketAddrV4, watch: &Watch) -> Result<()> {
    let flow = UdpFlow::open(lab, subscriber(2, 5000), scanner)?;
    let (leaked, answers) = (watch.inside.count("leaked")?, watch.outside.count("answers")?);
    wait::until("a probe to get in by an open flow, and be answered", || {
        Scan::nmap("-sU", scanner, &[flow.external]).run(lab)?;
        let (_, from) = flow.client.recv_from(&mut [0; 1500])?;
        flow.client.send_to(b"answer", from)?;
        ensure!(watch.inside.count("leaked")? > leaked, "the inside has not counted it");
        ensure!(watch.outside.count("answers")? > answers, "the outside has not counted the answer");
        Ok(())
    })
}

/// Counts, on the two hosts, all that has a scanner's address and is not of the flows with `remote`.
struct Watch {
    inside: Table,
    outside: Table,
}

impl Watch {
    fn new(lab: &TestLab, remote: SocketAddrV4, scanners: [SocketAddrV4; 2]) -> Result<Self> {
        let (address, port) = (remote.ip(), remote.port());
        let scanners = format!("{{ {}, {} }}", scanners[0].ip(), scanners[1].ip());
        let inside = format!(
            "counter solicited {{}}
             counter leaked {{}}
             chain arriving {{
                 type filter hook prerouting priority raw;
                 ip saddr {address} th sport {port} counter name solicited accept
                 ip saddr {scanners} counter name leaked
             }}"
        );
        let outside = format!(
            "counter probes {{}}
             counter answers {{}}
             chain leaving {{
                 type filter hook output priority raw;
                 ip saddr {address} th sport {port} accept
                 ip saddr {scanners} counter name probes
             }}
             chain arriving {{
                 type filter hook prerouting priority raw;
                 ip daddr {address} th dport {port} accept
                 ip daddr {scanners} counter name answers
             }}"
        );
        Ok(Self {
            inside: Table::new(&lab.host(Side::Inside), &inside)?,
            outside: Table::new(&lab.host(Side::Outside), &outside)?,
        })
    }

    fn expect_silence(&self) -> Result<()> {
        let (leaked, answers) = (self.inside.count("leaked")?, self.outside.count("answers")?);
        ensure!(leaked == 0 && answers == 0, "{leaked} probes got in, and {answers} answers came back");
        Ok(())
    }
}

/// A scanner's command line, and what it prints when nothing has answered.
struct Scan {
    line: String,
    silence: String,
    /// Once for each address.
    times: usize,
}

impl Scan {
    /// Each target's address, at every target's port and at the first external ports.
    fn nmap(kind: &str, from: SocketAddrV4, targets: &[SocketAddrV4]) -> Self {
        let addresses: BTreeSet<_> = targets.iter().map(|target| target.ip().to_string()).collect();
        let ports: BTreeSet<_> = targets.iter().map(SocketAddrV4::port).chain(1024..1056).collect();
        let line = format!(
            "nmap {kind} -n -Pn --send-ip -e uplink -S {} -g {} --max-retries 0 --max-rtt-timeout 200ms \
             --min-rate 300 --max-rate 300 -oX - -p {} {}",
            from.ip(),
            from.port(),
            Vec::from_iter(ports.iter().map(u16::to_string)).join(","),
            Vec::from_iter(addresses.iter().cloned()).join(" "),
        );
        Self {
            line,
            silence: format!(r#"reason="no-response" count="{}""#, ports.len()),
            times: addresses.len(),
        }
    }

    /// One port, for two seconds.
    fn hping(kind: &str, from: SocketAddrV4, to: SocketAddrV4) -> Self {
        let line = format!(
            "hping3 {kind} -n -q -I uplink --spoof {} --baseport {} --keep -c 200 -i u10000 -p {} {}",
            from.ip(),
            from.port(),
            to.port(),
            to.ip(),
        );
        Self { line, silence: "200 packets transmitted, 0 packets received".into(), times: 1 }
    }

    /// hping3 fails when nothing answers, so only the output tells how it went.
    fn run(&self, lab: &TestLab) -> Result<String> {
        let output = lab.host(Side::Outside).enter(|| {
            // A dozen scanners must not starve the cluster on a small machine.
            Ok(command("nice").args(["timeout", "60"]).args(self.line.split(' ')).output()?)
        })?;
        Ok(String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned())
    }

    fn expect_no_answer(&self, lab: &TestLab) -> Result<()> {
        let output = self.run(lab)?;
        ensure!(output.matches(&self.silence).count() == self.times, "`{}` says:\n{output}", self.line);
        Ok(())
    }
}
