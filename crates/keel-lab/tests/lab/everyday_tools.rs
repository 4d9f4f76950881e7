//! Programs that know nothing of Keel work through it.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddrV4, TcpListener};
use std::thread;

use anyhow::{Context, Result, ensure};
use keel_lab::addresses::Side;
use keel_lab::system::{command, wait};
use serde_json::Value;

use crate::support::sockets::listen;
use crate::support::{TestLab, server};

/// A moderate rate, so that the transfer does not starve the cluster on a small machine.
const IPERF: &str = "timeout 120 iperf3 --client 198.19.0.1 --bitrate 20M --json";

#[test]
fn ping_and_curl_work() -> Result<()> {
    let lab = TestLab::calm(3, &[])?;
    // The second size fills the MTU.
    run_inside(&lab, "ping -c 3 -i 0.05 -w 60 198.19.0.1")?;
    run_inside(&lab, "ping -c 3 -i 0.05 -w 60 -M do -s 1472 198.19.0.1")?;

    let page: String = (0..200_000).map(|line| format!("{line}\n")).collect();
    let listener = listen(&lab, Side::Outside, server(1, 80))?;
    let served = page.clone();
    thread::spawn(move || serve_once(&listener, &served));
    let fetched = run_inside(&lab, "curl --silent --show-error --max-time 60 http://198.19.0.1/")?;
    assert!(fetched == page, "curl fetched something else, of {} bytes", fetched.len());
    Ok(())
}

#[test]
fn iperf3_transfers_survive_the_death_of_their_owner() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let iperf_server = lab.cluster().site().daemon("iperf3");
    iperf_server.start(&lab.host(Side::Outside), &["iperf3", "--server", "--one-off"])?;
    wait::until("iperf3 to listen", || {
        let sockets = lab.host(Side::Outside).run(command("ss").args(["-Hltn", "sport", "5201"]))?;
        ensure!(!sockets.is_empty(), "{}", iperf_server.log_tail());
        Ok(())
    })?;

    let report = thread::scope(|scope| {
        let transfer = scope.spawn(|| run_inside(&lab, &format!("{IPERF} --bidir --time 6")));
        let owner = lab.owner_of(wait::until("the transfer to start", || busy_connection(&lab))?)?;
        lab.cluster().kill(owner)?;
        assert!(!transfer.is_finished(), "the transfer ended before the kill");
        transfer.join().expect("running iperf3 does not panic")
    })?;

    // iperf3 can only finish if its control connection survived, and these show that the other two did.
    let report: Value = serde_json::from_str(&report)?;
    ensure!(report["error"].is_null(), "iperf3 says: {}", report["error"]);
    let intervals = report["intervals"].as_array().context("iperf3 reported no intervals")?;
    for direction in ["sum", "sum_bidir_reverse"] {
        let bytes: u64 =
            intervals.iter().rev().take(2).filter_map(|second| second[direction]["bytes"].as_u64()).sum();
        assert!(bytes > 0, "nothing moved at the end, in {direction} of {report:#}");
    }
    Ok(())
}

fn run_inside(lab: &TestLab, line: &str) -> Result<String> {
    let mut words = line.split(' ');
    lab.host(Side::Inside).run(command(words.next().context("no program")?).args(words))
}

fn busy_connection(lab: &TestLab) -> Result<SocketAddrV4> {
    let flows = lab.cluster().flows(&["--protocol", "tcp"])?;
    Ok(flows.iter().find(|flow| flow.bytes > 500_000).context("no connection is busy")?.inside)
}

fn serve_once(listener: &TcpListener, page: &str) -> Result<()> {
    let (mut stream, _) = listener.accept()?;
    BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
    Ok(stream
        .write_all(format!("HTTP/1.0 200 OK\r\nContent-Length: {}\r\n\r\n{page}", page.len()).as_bytes())?)
}
