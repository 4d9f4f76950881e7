//! With TLS, a router can only read etcd, and a guard believes only what has a server's certificate.

use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_lab::Spec;
use keel_lab::addresses::Side;
use keel_lab::system::{Daemon, command, run, wait};
use nix::sys::signal::Signal;

use crate::etcd_forks::expect_guard_to_say;
use crate::etcd_members::{SOON, apply_another_policy, expect_members};
use crate::support::{TestLab, spec};

/// Has etcd trust an authority like that of `keel init` too.
fn add_authority(lab: &TestLab) -> Result<()> {
    let (cluster, site) = (lab.cluster(), lab.cluster().site());
    let words = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout etcd-ca.key -out etcd-ca.crt -subj";
    run(command("openssl")
        .current_dir(site.directory())
        .args(words.split(' '))
        .arg("/CN=Keel etcd authority"))?;
    fs::write(
        site.path("ca.pem"),
        [fs::read(site.path("ca.pem"))?, fs::read(site.path("etcd-ca.crt"))?].concat(),
    )?;
    (0..cluster.nodes()).try_for_each(|node| cluster.kill_etcd(node))?;
    (0..cluster.nodes()).try_for_each(|node| cluster.start_etcd(node))?;
    expect_members(lab, &[0, 1, 2])
}

#[test]
fn a_routers_certificate_steers_by_whichever_members_there_are_and_cannot_write() -> Result<()> {
    let lab = TestLab::of(&Spec { etcd_tls: true, direct: true, ..spec(4, &[SOON])? })?;
    let (cluster, folder) = (lab.cluster(), lab.cluster().site().directory().display().to_string());
    add_authority(&lab)?;
    lab.keel(&["certify", &folder, "node=192.0.2.99"])?;
    lab.keel(&["certify", &folder, "router=192.0.2.1", "--router"])?;
    let etcdctl = |name: &str, port: u16, words: &str| {
        let tls = format!(
            "--endpoints=https://192.0.2.10:{port} --cacert=ca.pem --cert={name}.pem --key={name}.pem"
        );
        cluster
            .admin()
            .run(command("etcdctl").current_dir(&folder).args(tls.split(' ').chain(words.split(' '))))
    };
    wait::until("a node's certificate to write", || etcdctl("node", 2379, "put probe node"))?;
    for (port, words) in
        [(2379, "put probe router"), (2382, "put probe router"), (2382, "del probe"), (2382, "defrag")]
    {
        ensure!(etcdctl("router", port, words).is_err(), "it can {words} at {port}");
    }
    assert_eq!(etcdctl("router", 2382, "get probe --print-value-only")?.trim(), "node");
    let lists_peers = |name: &str| {
        let words = format!(
            "--fail --silent --http1.1 --cacert ca.pem --cert {name}.pem https://192.0.2.10:2380/members"
        );
        cluster.admin().run(command("curl").current_dir(&folder).args(words.split(' '))).is_ok()
    };
    assert_eq!(["node", "router"].map(lists_peers), [true, false]);
    let words = "--endpoints=https://192.0.2.10:2382 --cacert=ca.pem get probe";
    ensure!(
        cluster.admin().run(command("etcdctl").current_dir(&folder).args(words.split(' '))).is_err(),
        "anybody can read"
    );

    let running = fs::read_to_string(format!("/proc/{}/cmdline", lab.agent().pid().context("no agent")?))?;
    let words = running
        .replace(":2379", ":2382")
        .replace("client.pem", "router.pem")
        .replace("client.key", "router.pem");
    Daemon::signal_all(&[lab.agent()], Signal::SIGTERM)?;
    wait::until("the agent to stop", || (!lab.agent().is_running()).then_some(()).context("it runs"))?;
    lab.agent().start(&lab.router(Side::Inside), &Vec::from_iter(words.split_terminator('\0')))?;
    lab.wait_until_steered()?;
    lab.kill_and_wait(0)?;
    expect_members(&lab, &[1, 2, 3])?;
    // Only the member that it was not told of is left in its reach.
    let filter = "add table ip cut; add chain ip cut out { type filter hook output priority 0; }; \
        add rule ip cut out ip daddr { 192.0.2.11, 192.0.2.12 } tcp dport 2382 drop";
    lab.router(Side::Inside).run(command("nft").arg(filter))?;
    lab.keel(&["drain", "n1"])?;
    lab.wait_until_steered()
}

/// Answers in the clear at a port of the server whose guard is down, while `work` runs.
fn impersonate(lab: &TestLab, answers: [(u16, &[u8]); 2], work: impl FnOnce() -> Result<()>) -> Result<()> {
    let listen = |(port, answer)| {
        let bind = || Ok(TcpListener::bind(("192.0.2.12", port))?);
        let listener = wait::until("the port to be free", || lab.cluster().node_namespace(2).enter(bind))?;
        listener.set_nonblocking(true)?;
        anyhow::Ok((listener, answer))
    };
    let (listeners, is_done) =
        (answers.into_iter().map(listen).collect::<Result<Vec<_>>>()?, AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut open = Vec::new();
            while !is_done.load(Ordering::Relaxed) {
                for (listener, answer) in &listeners {
                    if let Ok((mut stream, _)) = listener.accept() {
                        _ = stream
                            .write_all(answer)
                            .and_then(|()| stream.shutdown(std::net::Shutdown::Write));
                        open.push(stream);
                        open.drain(..open.len().saturating_sub(100));
                    }
                }
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        let outcome = work();
        is_done.store(true, Ordering::Relaxed);
        outcome
    })
}

#[test]
fn no_answer_in_the_clear_lets_etcd_start_without_a_server() -> Result<()> {
    let lab = TestLab::of(&Spec { etcd_tls: true, ..spec(3, &[])? })?;
    let cluster = lab.cluster();
    // What that server would say if its disk were empty.
    let waiting = br#"keel guard-etcd {"position":{"term":0,"index":0},"etcd_id":0,"snapshot":0,"has_given_up":false,"token":1}"#;
    let report = br#"{"etcd_id":0,"disk":{"member":0,"position":{"term":0,"index":0},"emptied_at":0},
        "activity":{"Waits":{"can_join":true,"wants_new_seat":false}}}"#;
    (0..3).try_for_each(|node| cluster.kill_etcd(node))?;
    impersonate(&lab, [(2380, waiting), (2382, report)], || {
        (0..2).try_for_each(|node| cluster.start_etcd(node))?;
        (0..2).try_for_each(|node| expect_guard_to_say(&lab, node, "n2 may be alone in knowing"))?;
        expect_guard_to_say(&lab, 0, "192.0.2.12:2380 does not show that server's certificate")
    })?;
    cluster.start_etcd(2)?;
    expect_members(&lab, &[0, 1, 2])?;
    apply_another_policy(&lab)
}

#[test]
fn no_answer_in_the_clear_keeps_a_dead_member_from_being_replaced() -> Result<()> {
    let lab = TestLab::of(&Spec { etcd_tls: true, ..spec(4, &[SOON])? })?;
    let cluster = lab.cluster();
    let report =
        cluster.admin().run(command("timeout").args(["2", "bash", "-c", "cat </dev/tcp/192.0.2.12/2382"]))?;
    ensure!(report.contains(r#""has_leader":true"#), report);
    cluster.kill_etcd(2)?;
    impersonate(&lab, [(2380, b"HTTP/1.1 400"), (2382, report.as_bytes())], || {
        expect_members(&lab, &[0, 1, 3])
    })
}

/// The members' own connections outlast that.
#[test]
fn no_member_is_removed_while_no_guard_can_prove_who_it_is() -> Result<()> {
    let lab = TestLab::of(&Spec { etcd_tls: true, calm: true, ..spec(3, &[SOON])? })?;
    let (cluster, file) = (lab.cluster(), lab.cluster().site().path("client.key"));
    expect_members(&lab, &[0, 1, 2])?;
    let logs = || String::from_iter((0..3).filter_map(|node| Some(cluster.etcd_daemon(node)?.log())));
    let key = fs::read(&file)?;
    fs::write(&file, "")?;
    wait::sleep(Duration::from_secs(6))?;
    fs::write(&file, key)?;
    ensure!(!logs().contains(" is removed"), "a member was removed");
    ensure!(
        logs().contains("check the files of `cluster.etcd_tls`"),
        "no guard has said why it hears nobody"
    );
    expect_members(&lab, &[0, 1, 2])
}
