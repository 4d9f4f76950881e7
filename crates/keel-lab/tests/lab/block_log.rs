//! The log names the subscriber behind every port that was seen outside, whatever failed meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use keel::admin::{Block, Client};
use keel::config::Config;
use keel_lab::Spec;
use keel_lab::addresses::{SUBSCRIBERS, Side, host};
use keel_lab::cluster::node_name;
use keel_lab::system::{Daemon, command, run, wait};
use keel_node::function::FunctionStatus;
use keel_state::ShardId;
use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::support::collector::{BlockRecord, COLLECTOR, Collector};
use crate::support::etcd_tap::run_tapped;
use crate::support::nftables::Table;
use crate::support::packets::{Forger, udp_packet};
use crate::support::sockets::{UdpFlow, deliver, expect_blocked, udp};
use crate::support::tshark::Capture;
use crate::support::{TestLab, server, spec, subscriber, unique_name};

/// Each address has 64 blocks, and a block is free again about a second after its one datagram.
const CHURN: [&str; 4] =
    ["nat.first_port=65280", "nat.port_block=4", "timeouts.udp_s=0.5", "nat.port_rest_s=0.5"];
const NEW_SUBSCRIBER_EVERY: Duration = Duration::from_millis(10);
const ASKERS: usize = 8;
const PHASE: Duration = Duration::from_millis(1500);

/// A datagram as the outside saw it. Its payload says who sent it.
#[derive(Debug)]
struct Sighting {
    time: Timestamp,
    external: SocketAddrV4,
    subscriber: Ipv4Addr,
}

#[test]
fn every_port_seen_outside_is_attributed_after_a_kill_under_churn() -> Result<()> {
    let lab = logging_lab("198.18.0.0/30", &CHURN)?;
    let (collector, capture) = (Collector::start(&lab)?, Capture::start(&lab, Side::Outside)?);
    let _server = udp(&lab, Side::Outside, server(1, 9))?;
    let (forger, (stop, stopped)) = (Forger::new(&lab.host(Side::Inside))?, mpsc::channel());
    let churn = thread::spawn(move || churn(&forger, &stopped));

    wait::sleep(PHASE)?;
    let victim = owner_of_first_shard(&lab)?;
    lab.cluster().kill(victim)?;
    lab.cluster().wait_until_protected_without(victim)?;
    let failed_over = Timestamp::now();
    wait::sleep(PHASE)?;
    collector.stop()?;
    lab.expect_warning("does not reach the collector")?;
    wait::sleep(PHASE)?;
    let _collector = Collector::start(&lab)?;
    wait::sleep(PHASE)?;
    drop(stop);
    churn.join().expect("sending does not panic")?;

    let sightings = sightings(capture)?;
    expect_churn(&sightings, failed_over);
    wait_for_empty_backlog(&lab)?;
    let records = BlockRecord::all(&lab)?;
    // Several at once, because each `keel who` waits a moment for the dead node.
    let check = |part: &[Sighting]| part.iter().try_for_each(|seen| expect_attributed(&lab, &records, seen));
    thread::scope(|scope| {
        let parts = sightings.chunks(sightings.len().div_ceil(ASKERS));
        let askers: Vec<_> = parts.map(|part| scope.spawn(|| check(part))).collect();
        askers.into_iter().try_for_each(|asker| asker.join().expect("asking does not panic"))
    })
}

#[test]
fn a_dead_collector_locks_nobody_out_and_gets_what_it_missed_though_the_owner_is_lost() -> Result<()> {
    let lab = logging_lab("198.18.0.0/32", &["log.backlog=4"])?;
    let (remote, mut sightings) = (udp(&lab, Side::Outside, server(1, 70))?, Vec::new());
    for inside in (1..=12).map(|host| subscriber(host, 5000)) {
        let external = deliver(&udp(&lab, Side::Inside, inside)?, server(1, 70), &remote)?;
        sightings.push(Sighting { time: Timestamp::now(), external, subscriber: *inside.ip() });
    }
    let victim = owner_of_first_shard(&lab)?;
    lab.cluster().kill(victim)?;
    lab.cluster().wait_until_protected_without(victim)?;
    let _collector = Collector::start(&lab)?;
    wait_for_empty_backlog(&lab)?;
    wait::until("the collector to have every block", || {
        let records = BlockRecord::all(&lab)?;
        sightings.iter().try_for_each(|seen| expect_attributed(&lab, &records, seen))
    })
}

#[test]
fn a_dead_collector_gets_what_it_missed_after_a_blackout() -> Result<()> {
    let lab = logging_lab("198.18.0.0/32", &[])?;
    let remote = udp(&lab, Side::Outside, server(1, 70))?;
    let blocks = lab.cluster().site().path("blocks");
    let admit = |host| -> Result<Sighting> {
        let inside = subscriber(host, 5000);
        let external = deliver(&udp(&lab, Side::Inside, inside)?, server(1, 70), &remote)?;
        wait::until("the event to be in the log", || {
            run(command("grep")
                .args(["-rqF", "--include=*.jsonl", &format!("\"{}\"", inside.ip())])
                .arg(&blocks))
        })?;
        Ok(Sighting { time: Timestamp::now(), external, subscriber: *inside.ip() })
    };
    let early = admit(1)?;
    wait::until("it to be owed on disk", || {
        let files = run(command("find").arg(&blocks).args(["-name", "owed-to-collector-*"]))?;
        ensure!(files.lines().count() >= 2, "there is only {files:?}");
        Ok(())
    })?;
    // A node that waits for a silent collector has yet to put this one aside.
    let silence = "chain input { type filter hook input priority 0; tcp dport 4739 drop; }";
    Table::new(&lab.cluster().admin(), silence)?;
    wait::sleep(PHASE)?;
    let late = admit(2)?;
    // etcd stays, or it would wait for an operator.
    Daemon::signal_all(&[0, 1, 2].map(|node| lab.cluster().node_daemon(node)), Signal::SIGKILL)?;
    Table::remove(&lab.cluster().admin())?;
    let _collector = Collector::start(&lab)?;
    (0..3).try_for_each(|node| wait::until("the node to start", || lab.cluster().start_stopped(node)))?;
    wait::until("the collector to have both blocks", || {
        let records = BlockRecord::all(&lab)?;
        let is_there = |seen: &Sighting| {
            records.iter().any(|it| it.covers(seen.external) && it.subscriber == seen.subscriber)
        };
        ensure!(is_there(&early) && is_there(&late), "it has {records:?}");
        Ok(())
    })
}

#[test]
fn nodes_that_are_all_stopped_under_churn_log_the_last_ports_first() -> Result<()> {
    expect_a_stop_to_log_the_last_ports(|_| Ok(()))
}

#[test]
fn they_do_so_beside_a_drained_node() -> Result<()> {
    expect_a_stop_to_log_the_last_ports(|lab| lab.keel(&["drain", "n2"]).map(drop))
}

#[test]
fn they_do_so_while_etcd_is_down() -> Result<()> {
    expect_a_stop_to_log_the_last_ports(|lab| (0..3).try_for_each(|node| lab.cluster().kill_etcd(node)))
}

fn expect_a_stop_to_log_the_last_ports(before: fn(&TestLab) -> Result<()>) -> Result<()> {
    let lab = TestLab::of(&spec(3, &["log.directory=blocks"])?)?;
    before(&lab)?;
    let (capture, _server) = (Capture::start(&lab, Side::Outside)?, udp(&lab, Side::Outside, server(1, 9))?);
    let (forger, (stop, stopped)) = (Forger::new(&lab.host(Side::Inside))?, mpsc::channel());
    let churn = thread::spawn(move || churn(&forger, &stopped));
    wait::sleep(PHASE)?;
    let nodes = [0, 1, 2].map(|node| lab.cluster().node_daemon(node));
    Daemon::signal_all(&nodes, Signal::SIGTERM)?;
    wait::until("all nodes to exit", || {
        ensure!(nodes.iter().all(|it| it.pid().is_none()), "some still run");
        Ok(())
    })?;
    drop(stop);
    churn.join().expect("sending does not panic")?;

    let (sightings, blocks) = (sightings(capture)?, lab.cluster().site().path("blocks"));
    let last = sightings.last_chunk::<30>().context("too few datagrams came out")?;
    for seen @ Sighting { time, external, subscriber } in last {
        let (archive, at) = (blocks.to_string_lossy(), time.to_string());
        let answer = lab.keel(&["who", &external.to_string(), "--at", &at, "--archive", &archive])?;
        ensure!(answer.starts_with(&format!("{subscriber} had ")), "{seen:?}: {answer}");
    }
    Ok(())
}

#[test]
fn a_stop_puts_on_disk_all_that_a_dead_collector_is_owed() -> Result<()> {
    let lab = TestLab::of(&spec(3, &["log.directory=blocks", "log.collector=192.0.2.1:4739"])?)?;
    let (forger, (stop, stopped)) = (Forger::new(&lab.host(Side::Inside))?, mpsc::channel());
    let churn = thread::spawn(move || churn(&forger, &stopped));
    wait::sleep(PHASE)?;
    Daemon::signal_all(&[0, 1, 2].map(|node| lab.cluster().node_daemon(node)), Signal::SIGTERM)?;
    let finished = (0..3).try_for_each(|node| lab.expect_logged(node, "the whole cluster is stopping\n"));
    drop(stop);
    churn.join().expect("sending does not panic")?;
    finished
}

#[test]
fn nodes_that_have_finished_their_logs_stay_for_one_that_has_not() -> Result<()> {
    let lab = logging_lab("198.18.0.0/32", &[])?;
    UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    // The collector is dead, so the event waits in the only shard until it is next reported.
    wait::sleep(Duration::from_secs(1))?;
    let nodes = [0, 1, 2];
    Daemon::signal_all(&nodes.map(|node| lab.cluster().node_daemon(node)), Signal::SIGTERM)?;
    nodes.into_iter().try_for_each(|node| lab.expect_logged(node, "stopping\n"))
}

#[test]
fn a_full_backlog_refuses_only_new_blocks_until_the_disks_are_back() -> Result<()> {
    // One address makes one shard, so four subscribers fill the backlog.
    let lab = logging_lab("198.18.0.0/32", &["log.backlog=4"])?;
    let _collector = Collector::start(&lab)?;
    wait_for_empty_backlog(&lab)?;
    let [blocks, aside] = ["blocks", "aside"].map(|name| lab.cluster().site().path(name));
    // In one step, since a node would make the folder again.
    let swap = || renameat2(AT_FDCWD, &blocks, AT_FDCWD, &aside, RenameFlags::RENAME_EXCHANGE);
    fs::write(&aside, "not a folder")?;
    swap()?;
    let open = |host| UdpFlow::open(&lab, subscriber(host, 5000), server(host, 70));
    let flows = [open(1)?, open(2)?, open(3)?, open(4)?];
    let (newcomer, remote) = (udp(&lab, Side::Inside, subscriber(5, 5000))?, &flows[0]);
    let expect_only_newcomer_refused = |new_port| {
        flows.iter().try_for_each(UdpFlow::expect_alive)?;
        deliver(&udp(&lab, Side::Inside, subscriber(1, new_port))?, remote.remote, &remote.server)?;
        lab.expect_counted("drop_backlog_full", || expect_blocked(&newcomer, remote.remote, &remote.server))?;
        lab.expect_warning("new blocks are refused")
    };
    expect_only_newcomer_refused(5001)?;
    let victim = owner_of_first_shard(&lab)?;
    lab.cluster().kill(victim)?;
    lab.cluster().wait_until_protected_without(victim)?;
    expect_only_newcomer_refused(5002)?;

    swap()?;
    lab.cluster().restart(victim)?;
    let admitted = (subscriber(5, 5000), deliver(&newcomer, remote.remote, &remote.server)?);
    lab.expect_no_warning()?;
    wait_for_empty_backlog(&lab)?;
    let (records, time) = (BlockRecord::all(&lab)?, Timestamp::now());
    for (inside, external) in flows.iter().map(|flow| (flow.inside, flow.external)).chain([admitted]) {
        expect_attributed(&lab, &records, &Sighting { time, external, subscriber: *inside.ip() })?;
    }
    Ok(())
}

#[test]
fn the_shard_of_a_node_without_tcp_goes_on_giving_blocks() -> Result<()> {
    let lab = logging_lab("198.18.0.0/32", &["log.backlog=4"])?;
    let node = owner_of_first_shard(&lab)?;
    let owner = lab.cluster().node_namespace(node);
    Table::new(&owner, "chain input { type filter hook input priority 0; meta l4proto tcp drop; }")?;
    let _collector = Collector::start(&lab)?;
    let first = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    // More than the backlog holds.
    for host in 2..=5 {
        let newcomer = udp(&lab, Side::Inside, subscriber(host, 5000))?;
        deliver(&newcomer, first.remote, &first.server)?;
    }
    assert_eq!(owner_of_first_shard(&lab)?, node, "the blocks may have come from another node");
    Table::remove(&owner)
}

#[test]
fn events_are_written_once_while_no_other_disk_works() -> Result<()> {
    let lab = TestLab::of(&Spec { pool: "198.18.0.0/32".parse()?, ..spec(3, &["log.directory=blocks"])? })?;
    wait_for_empty_backlog(&lab)?;
    let owner = owner_of_first_shard(&lab)?;
    let folder = |node| lab.cluster().site().path("blocks").join(node_name(node));
    let others = || (0..3).filter(|&node| node != owner).map(folder);
    for path in others() {
        // Its node may write there meanwhile.
        wait::until("the folder to be a file", || {
            Ok(fs::remove_dir_all(&path).and_then(|()| fs::write(&path, "not a folder"))?)
        })?;
    }

    UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    lab.expect_warning("new blocks are refused")?;
    // An event is first reported again after 8 s.
    wait::sleep(Duration::from_secs(10))?;
    let lines = run(command("grep").args(["-rhF", r#""100.64.0.1""#]).arg(folder(owner)))?;
    assert_eq!(lines.lines().count(), 1, "{lines}");

    others().try_for_each(fs::remove_file)?;
    wait_for_empty_backlog(&lab)?;
    lab.expect_no_warning()
}

#[test]
fn a_node_that_comes_back_with_an_empty_disk_gets_its_events_back() -> Result<()> {
    let lab = TestLab::of(&Spec { pool: "198.18.0.0/32".parse()?, ..spec(3, &["log.directory=blocks"])? })?;
    UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    wait_for_empty_backlog(&lab)?;
    let (owner, blocks) = (owner_of_first_shard(&lab)?, lab.cluster().site().path("blocks"));
    lab.cluster().kill(owner)?;
    fs::remove_dir_all(blocks.join(node_name(owner)))?;
    lab.cluster().restart(owner)?;
    wait::until("the event to be on two disks", || {
        let files = run(command("grep").args(["-rlF", r#""100.64.0.1""#]).arg(&blocks))?;
        ensure!(files.lines().count() >= 2, "it is only in {files}");
        Ok(())
    })?;
    lab.expect_no_warning()
}

#[test]
fn forget_succeeds_only_once_the_nodes_events_are_on_two_other_disks() -> Result<()> {
    let lab = TestLab::of(&Spec { pool: "198.18.0.0/32".parse()?, ..spec(3, &["log.directory=blocks"])? })?;
    UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    wait_for_empty_backlog(&lab)?;
    let (owner, blocks) = (owner_of_first_shard(&lab)?, lab.cluster().site().path("blocks"));
    lab.cluster().stop(owner)?;
    wait::until("`keel forget` to succeed", || lab.keel(&["forget", &node_name(owner), "--yes"]))?;
    fs::remove_dir_all(blocks.join(node_name(owner)))?;
    let files = run(command("grep").args(["-rlF", r#""100.64.0.1""#]).arg(&blocks))?;
    ensure!(files.lines().count() == 2, "the event is only in {files}");
    // As after a wait that was given up.
    lab.keel(&["forget", &node_name(owner), "--yes"]).map(drop)
}

#[test]
fn forget_vouches_for_neither_of_two_nodes_that_went_together_however_often_it_is_run() -> Result<()> {
    let lab = TestLab::up(5, &["log.directory=blocks"])?;
    [3, 4].into_iter().try_for_each(|node| lab.cluster().stop(node))?;
    expect_forget_to_fail(&lab, "n3", "start n4")?;
    expect_forget_to_fail(&lab, "n4", "as an archive")?;
    expect_forget_to_fail(&lab, "n3", "only on n3 and n4")?;
    expect_forget_to_fail(&lab, "n4", "only on n4 and n3")?;
    lab.cluster().start_stopped(3)?;
    wait::until("`keel forget` to succeed with the other node back", || lab.keel(&["forget", "n4", "--yes"]))
        .map(drop)
}

#[test]
fn forget_succeeds_after_another_node_only_once_the_next_has_copied_what_they_shared() -> Result<()> {
    let lab = TestLab::up(5, &["log.directory=blocks"])?;
    [3, 4].into_iter().try_for_each(|node| lab.cluster().stop(node))?;
    wait::until("n3 to be forgotten", || lab.keel(&["forget", "n3", "--yes", "--wait", "0"]))?;
    // The others have finished their parts, but n4 has not. Nor has it if it has been back with a disk that it could not read.
    expect_forget_to_fail(&lab, "n4", "only on n4 and n3")?;
    let folder = lab.cluster().site().path("blocks/n4");
    let has_n4s_word = || -> Result<bool> {
        let facts: serde_json::Value =
            serde_json::from_slice(&fs::read(lab.cluster().site().path("blocks/n0/chronicle.json"))?)?;
        Ok(facts["disks"]["n4"]["copied"].as_object().is_some_and(|it| !it.is_empty()))
    };
    fs::write(folder.join("flows"), "no folder")?;
    lab.cluster().start_stopped(4)?;
    lab.cluster().wait_until_protected_without(3)?;
    wait::sleep(Duration::from_secs(4))?;
    lab.cluster().stop(4)?;
    expect_forget_to_fail(&lab, "n4", "only on n4 and n3")?;

    // No command sees it finish.
    fs::remove_file(folder.join("flows"))?;
    lab.cluster().start_stopped(4)?;
    lab.cluster().wait_until_protected_without(3)?;
    wait::until("n4 to say that it has finished", || has_n4s_word()?.then_some(()).context("not yet"))?;
    lab.cluster().stop(4)?;
    wait::until("`keel forget` to succeed", || lab.keel(&["forget", "n4", "--yes"])).map(drop)
}

#[test]
fn forget_waits_for_a_node_that_comes_back_at_any_point_of_the_command() -> Result<()> {
    let lab = TestLab::up(5, &["log.directory=blocks"])?;
    [3, 4].into_iter().try_for_each(|node| lab.cluster().stop(node))?;
    expect_forget_to_fail(&lab, "n3", "start n4")?;
    let config = Config::load(&lab.cluster().config_file(0))?;
    // As if it had started, and stalled before it copied anything.
    let register_n4 = || -> Result<bool> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let etcd = config.etcd().await?;
            let old =
                etcd.read().await?.registrations.into_iter().find(|it| it.name == "n4").context("no n4")?;
            let mut new = old.clone();
            (new.gone, new.member.incarnation) = (false, old.member.incarnation + 1);
            Ok(etcd.register(Some(&old), &new).await?)
        })
    };
    for point in 0.. {
        expect_forget_to_fail(&lab, "n4", "only on n4 and n3")?;
        let (mut passed, mut is_back) = (0, false);
        let output = run_tapped(&lab, &["forget", "n3", "--yes"], "copied-", || {
            is_back |= passed == point && register_n4().unwrap();
            passed += 1;
        })?;
        let said = String::from_utf8_lossy(&output.stderr);
        let is_refused = said.contains("start n4") || said.contains("only on n3 and n4");
        ensure!(is_refused, "with n4 back before request {point} of {passed}: {} {said}", output.status);
        if !is_back {
            ensure!(point > 1, "the command did not pass the pause point");
            break;
        }
    }
    Ok(())
}

#[test]
fn a_period_that_the_collector_may_lack_is_named_until_the_command_in_the_warning_has_run() -> Result<()> {
    let lab = TestLab::up(3, &["log.directory=blocks", &format!("log.collector={COLLECTOR}")])?;
    let _collector = Collector::start(&lab)?;
    lab.expect_no_warning()?;
    lab.cluster().stop(2)?;
    // As a connection leaves it that ends after more events than are sent again.
    let (path, now_ms) =
        (lab.cluster().site().path("blocks/n2/chronicle.json"), Timestamp::now().as_millisecond());
    let mut facts: serde_json::Value = serde_json::from_slice(&std::fs::read(&path)?)?;
    let gaps = serde_json::json!({"7": {"additions": 1, "lacking": [[now_ms - 9000, now_ms - 5000]], "deleted": []}});
    facts["feeds"]["blocks"] = serde_json::json!({"gaps": gaps, "sent_ms": {}});
    std::fs::write(&path, facts.to_string())?;
    lab.cluster().restart(2)?;
    lab.expect_warning("on n0, n1, n2, the collector may lack blocks from")?;
    lab.keel(&["resend", "--from", &Timestamp::from_millisecond(now_ms - 7000)?.to_string()])?;
    let status = format!("{:?}", lab.keel(&["status"]));
    let command =
        status.split_once("run `keel ").and_then(|(_, rest)| rest.split_once('`')).context(status.clone())?.0;
    lab.keel(&Vec::from_iter(command.split(' ')))?;
    lab.expect_no_warning()
}

#[test]
fn resend_fails_for_nodes_that_were_forgotten_together_until_a_folder_is_copied() -> Result<()> {
    let collector = format!("log.collector={COLLECTOR}");
    let lab = TestLab::up(5, &["log.directory=blocks", &collector])?;
    let _collector = Collector::start(&lab)?;
    let began = Timestamp::now().to_string();
    lab.expect_no_warning()?;
    [3, 4].into_iter().try_for_each(|node| lab.cluster().stop(node))?;
    expect_forget_to_fail(&lab, "n3", "start n4")?;
    expect_forget_to_fail(&lab, "n4", "only on n4 and n3")?;
    let said = format!("{:?}", lab.keel(&["resend", "--from", &began]));
    ensure!(said.starts_with("Err") && said.contains("n3, n4 were forgotten together"), "{said}");
    wait::until("a later period to be sent", || {
        lab.keel(&["resend", "--from", &Timestamp::now().to_string()])
    })?;
    let folder = lab.cluster().site().path("blocks/n3");
    wait::until("the folder to be copied", || {
        lab.keel(&["forget", "n3", "--yes", "--folder", &folder.to_string_lossy()])
    })?;
    lab.keel(&["resend", "--from", &began]).map(drop)
}

#[test]
fn forget_knows_that_two_nodes_went_together_though_all_others_have_restarted() -> Result<()> {
    let lab = TestLab::up(5, &["log.directory=blocks"])?;
    for node in [3, 4] {
        lab.cluster().stop(node)?;
        lab.cluster().wait_until_protected_without(node)?;
    }
    expect_forget_to_fail(&lab, "n3", "start n4")?;
    for node in 0..3 {
        lab.cluster().stop(node)?;
        lab.cluster().start_stopped(node)?;
        lab.cluster().wait_until_protected()?;
    }
    wait::until("the others to have compared their disks", || {
        let warnings = lab.cluster().status()?.warnings;
        let troubles = [FunctionStatus::FILES_OF_FORGOTTEN, FunctionStatus::FILES_UNCHECKED];
        ensure!(!warnings.iter().any(|it| troubles.iter().any(|end| it.ends_with(end))), "{warnings:?}");
        Ok(())
    })?;
    expect_forget_to_fail(&lab, "n4", "only on n4 and n3")
}

#[test]
fn forget_misses_events_whose_other_copy_has_been_lost() -> Result<()> {
    let lab = TestLab::of(&Spec { pool: "198.18.0.0/32".parse()?, ..spec(3, &["log.directory=blocks"])? })?;
    UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    wait_for_empty_backlog(&lab)?;
    let (owner, blocks) = (owner_of_first_shard(&lab)?, lab.cluster().site().path("blocks"));
    lab.cluster().stop(owner)?;
    let files = run(command("grep").args(["-rlF", r#""100.64.0.1""#]).arg(&blocks))?;
    // The lab's own probes have blocks too.
    let numbers = run(command("grep").args(["-ho", r#""number":[0-9]*"#]).args(files.lines()))?;
    let lost = BTreeSet::from_iter(numbers.lines()).len();
    files.lines().try_for_each(fs::remove_file)?;
    expect_forget_to_fail(&lab, &node_name(owner), &format!(": {lost} events are on none of the other disks"))
}

#[test]
fn forget_misses_an_ended_log_whose_other_copy_was_lost_after_the_node_stopped() -> Result<()> {
    let lab = TestLab::up(3, &["log.directory=blocks"])?;
    let samples = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/13/blocks");
    let ended = run(command("grep").args(["-rh", "--include=shard-0.jsonl", "", samples]))?;
    let hour = |node| lab.cluster().site().path("blocks").join(node_name(node)).join("2027-01-08T11");
    lab.cluster().stop(2)?;
    fs::create_dir_all(hour(2))?;
    fs::write(hour(2).join("shard-0.jsonl"), ended.trim_end().to_owned() + "\n")?;
    lab.cluster().start_stopped(2)?;
    lab.cluster().wait_until_protected()?;
    lab.expect_no_warning()?;
    lab.cluster().stop(2)?;
    wait::until("`keel forget` to succeed", || lab.keel(&["forget", "n2", "--yes"]))?;
    wait::until("`keel forget` to miss the hour", || {
        run(command("rm").arg("-rf").args([hour(0), hour(1)]))?;
        let said = format!("{:?}", lab.keel(&["forget", "n2", "--yes"]));
        ensure!(said.contains("files of 1 hours, from 2027-01-08T11 on, have gone"), "{said}");
        Ok(())
    })?;
    let folder = lab.cluster().site().path("blocks/n2");
    let said = lab.keel(&["forget", "n2", "--yes", "--folder", &folder.to_string_lossy()])?;
    ensure!(said.contains("have been copied") && said.contains("can be taken away"), "{said}");
    let [first, second, own] = [0, 1, 2].map(|node| -> Result<_> {
        Ok(BTreeSet::from_iter(
            fs::read_to_string(hour(node).join("shard-0.jsonl"))?.lines().map(str::to_owned),
        ))
    });
    let own = own?;
    ensure!(first? == own && second? == own, "the other disks differ from it");
    Ok(())
}

#[test]
fn forget_misses_a_log_that_a_blackout_ended_if_its_other_disk_is_empty() -> Result<()> {
    let lab = TestLab::of(&Spec { pool: "198.18.0.0/32".parse()?, ..spec(3, &["log.directory=blocks"])? })?;
    UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    wait_for_empty_backlog(&lab)?;
    let folder = |node| lab.cluster().site().path("blocks").join(node_name(node));
    wait::until("every node to have heard of the log", || {
        (0..3).try_for_each(|node| {
            let is_saved = |name: &str| name.starts_with("known-logs-") && !name.ends_with(".new");
            let mut files = fs::read_dir(folder(node))?.flatten();
            ensure!(files.any(|it| is_saved(&it.file_name().to_string_lossy())), "n{node} knows no log");
            Ok(())
        })
    })?;
    let owner = owner_of_first_shard(&lab)?;
    // etcd stays, or it would wait for an operator.
    Daemon::signal_all(&[0, 1, 2].map(|node| lab.cluster().node_daemon(node)), Signal::SIGKILL)?;
    let has_events =
        |&node: &usize| run(command("grep").args(["-rq", "subscriber"]).arg(folder(node))).is_ok();
    let others = || (0..3).filter(|&node| node != owner);
    fs::remove_dir_all(folder(others().find(has_events).context("there is no second copy")?))?;
    // The third may have stood in for it as the cluster started.
    for node in others().filter(has_events) {
        run(command("find").arg(folder(node)).args(["-name", "*.jsonl", "-delete"]))?;
    }
    others().try_for_each(|node| lab.cluster().start_stopped(node))?;
    expect_forget_to_fail(&lab, &node_name(owner), "events are on none of the other disks")
}

#[test]
fn forget_reads_a_long_log_to_its_end() -> Result<()> {
    let lab = TestLab::up(3, &["log.directory=blocks"])?;
    for hours_ago in 10..4000 {
        let hour = (Timestamp::now() - Duration::from_hours(hours_ago)).strftime("%Y-%m-%dT%H");
        fs::create_dir_all(lab.cluster().site().path("blocks/n0").join(hour.to_string()))?;
    }
    lab.cluster().stop(2)?;
    wait::until("`keel forget` to succeed", || lab.keel(&["forget", "n2", "--yes", "--wait", "1"])).map(drop)
}

#[test]
fn forget_vouches_for_nothing_while_events_wait_on_disk_for_the_collector() -> Result<()> {
    let lab = logging_lab("198.18.0.0/32", &["log.backlog=4"])?;
    UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    wait::until("events to be put on disk", || {
        let warnings = lab.cluster().status()?.warnings;
        ensure!(warnings.iter().any(|it| it.contains("events wait on disk")), "{warnings:?}");
        Ok(())
    })?;
    lab.cluster().stop(2)?;
    expect_forget_to_fail(&lab, "n2", "run this again once it has them")
}

#[test]
fn forget_vouches_for_nothing_while_the_collector_is_down() -> Result<()> {
    let lab = logging_lab("198.18.0.0/32", &[])?;
    lab.expect_warning("does not reach the collector")?;
    lab.cluster().stop(2)?;
    expect_forget_to_fail(&lab, "n2", "run this again once it has them")
}

fn expect_forget_to_fail(lab: &TestLab, node: &str, words: &str) -> Result<()> {
    wait::until("`keel forget` to give its reason", || {
        let said = format!("{:#}", lab.keel(&["forget", node, "--yes"]).unwrap_err());
        ensure!(said.contains(words), "{said}");
        Ok(())
    })
}

#[test]
fn nobody_is_an_answer_only_while_the_log_is_whole() -> Result<()> {
    let lab = TestLab::of(&Spec { pool: "198.18.0.0/32".parse()?, ..spec(3, &["log.directory=blocks"])? })?;
    let owner = owner_of_first_shard(&lab)?;
    let folder = |node| lab.cluster().site().path("blocks").join(node_name(node));
    wait_for_empty_backlog(&lab)?;

    // With its own disk broken, the owner finds two others.
    fs::rename(folder(owner), lab.cluster().site().path("broken"))?;
    fs::write(folder(owner), "not a folder")?;
    let flow = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    lab.expect_warning("does not reach this node's disk")?;
    wait_for_empty_backlog(&lab)?;
    let taken: Vec<_> =
        lab.cluster().flows(&["--resting"])?.iter().map(|it| it.external.port() / 64).collect();
    let free = (16..1024).find(|block| !taken.contains(block)).expect("few blocks are taken");
    let (unused, now) = (SocketAddrV4::new(*flow.external.ip(), free * 64), Timestamp::now());
    let expect = |external, at, expected: (i32, &str)| {
        wait::until(&format!("`keel who` to say {expected:?}"), || {
            let (status, answer) = who(&lab, external, at)?;
            ensure!(status == Some(expected.0) && answer["answer"] == expected.1, "{status:?}: {answer}");
            Ok(())
        })
    };
    expect(flow.external, now, (0, "held"))?;
    expect(unused, now, (3, "nobody"))?;
    for far in [now - Duration::from_secs(3600), now + Duration::from_secs(3600)] {
        expect(unused, far, (4, "gap"))?;
        expect(flow.external, far, (4, "gap"))?;
    }

    // Every node answers, but the two that had the subscriber's event have lost it.
    let mut delete = command("find");
    delete.arg(lab.cluster().site().path("blocks")).args(["-name", "*.jsonl"]);
    delete.args(["-exec", "sed", "-i", r#"/"100.64.0.1"/d"#, "{}", "+"]);
    // A scrub could restore it from the second disk just after it has gone from the first, so each try deletes it.
    wait::until("`keel who` to find a gap", || {
        run(&mut delete)?;
        let (status, answer) = who(&lab, flow.external, now)?;
        assert_ne!(answer["answer"], "nobody", "no later try makes up for a wrong answer");
        ensure!(status == Some(4) && answer["answer"] == "gap", "{status:?}: {answer}");
        Ok(())
    })
}

#[test]
fn a_search_depends_on_neither_the_operators_file_nor_the_pool_that_a_node_knows() -> Result<()> {
    let settings = ["log.directory=blocks", "nat.first_port=65408", "nat.port_block=32"];
    let lab = TestLab::of(&Spec { calm: true, pool: "198.18.0.0/31".parse()?, ..spec(3, &settings)? })?;
    let flow = UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?;
    let other = lab.changed_config(0, &["nat.port_block=128"], "other.toml")?;
    wait::until("`keel who` to name the subscriber", || {
        let words = ["who", &flow.external.to_string(), "--json", "--config", &other.to_string_lossy()];
        let answer: Value = serde_json::from_str(&lab.keel(&words)?)?;
        let first_port = flow.external.port() / 32 * 32;
        ensure!(answer["first_port"] == first_port && answer["last_port"] == first_port + 31, "{answer}");
        ensure!(answer["holders"][0]["subscriber"] == "100.64.0.1", "{answer}");
        Ok(())
    })?;

    // The damage shows whose files a node opens, for an address that it has not heard of.
    let at = Timestamp::now() - Duration::from_secs(86_400);
    let hour = lab.cluster().site().path("blocks/n0").join(at.strftime("%Y-%m-%dT%H").to_string());
    fs::create_dir(&hour)?;
    (0..2).try_for_each(|shard| fs::write(hour.join(format!("shard-{shard}.jsonl")), "damaged\n"))?;
    let (config, at_ms) = (Config::load(&lab.cluster().config_file(0))?, at.as_millisecond() as u64);
    let search = async {
        let client = Client::find(&config).await?;
        let block = Block { shard: ShardId(1), address: "198.18.9.9".parse()?, ports: [65408, 65439] };
        Ok(client
            .block_events(&client.summary().await, &[(block.into(), at_ms..=at_ms)])
            .await
            .0
            .remove(0)
            .damage)
    };
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let damage = lab.cluster().admin().enter(|| runtime.enable_all().build()?.block_on(search))?;
    assert_eq!(damage, [format!("{} has 1 damaged lines", hour.join("shard-1.jsonl").display())]);
    Ok(())
}

#[test]
fn the_log_of_an_earlier_cluster_is_found_whatever_its_pool_shards_and_blocks_were() -> Result<()> {
    let folder = std::env::temp_dir().join(unique_name());
    let directory = format!("log.directory='{}'", folder.display());
    let up = |pool: &str, more: &[&str]| {
        TestLab::of(&Spec { calm: true, pool: pool.parse()?, ..spec(3, &[&[&*directory], more].concat())? })
    };
    let expect_named = |lab: &TestLab, seen: &Sighting, more: &[&str]| {
        let (external, at) = (seen.external.to_string(), seen.time.to_string());
        let answer = lab.keel(&[&["who", &external, "--at", &at, "--tolerance", "0"], more].concat())?;
        ensure!(answer.starts_with(&format!("{} had ", seen.subscriber)), "{answer}");
        Ok(())
    };
    let test = || {
        let lab = up("198.18.0.0/29", &["cluster.shards=6", "nat.port_block=32"])?;
        let open = |host| UdpFlow::open(&lab, subscriber(host, 5000), server(host, 53));
        let (flows, time) = ((1..=8).map(open).collect::<Result<Vec<_>>>()?, Timestamp::now());
        let sighting = |it: UdpFlow| Sighting { time, external: it.external, subscriber: *it.inside.ip() };
        let sightings: Vec<_> = flows.into_iter().map(sighting).collect();
        for seen in &sightings {
            wait::until("the log to reach that time", || expect_named(&lab, seen, &[]))?;
        }
        drop(lab);

        // Half of the addresses are gone, and the others are in other shards.
        let lab = up("198.18.0.0/30", &["cluster.shards=2"])?;
        assert!(sightings.iter().any(|seen| seen.external.ip().octets()[3] > 3), "{sightings:?}");
        for seen in &sightings {
            expect_named(&lab, seen, &[])?;
            expect_named(&lab, seen, &["--archive", &folder.to_string_lossy()])?;
        }
        let error = lab.keel(&["who", "198.18.9.9:5000"]).expect_err("no cluster had it").to_string();
        ensure!(error.contains("has never been in this cluster's `nat.pool`"), "{error}");
        Ok(())
    };
    test().and(fs::remove_dir_all(&folder).map_err(Into::into))
}

#[test]
fn a_node_whose_disk_hangs_in_a_search_answers_and_can_be_stopped() -> Result<()> {
    let lab = TestLab::of(&Spec { pool: "198.18.0.0/32".parse()?, ..spec(3, &["log.directory=blocks"])? })?;
    let at = Timestamp::now() - Duration::from_secs(86_400);
    let hour = lab.cluster().site().path("blocks/n2").join(at.strftime("%Y-%m-%dT%H").to_string());
    fs::create_dir(&hour)?;
    run(command("mkfifo").arg(hour.join("shard-0.jsonl")))?;
    let (_, answer) = who(&lab, "198.18.0.0:5000".parse()?, at)?;
    assert!(answer["damaged_files"].to_string().contains("the disk does not answer"), "{answer}");
    lab.cluster().stop(2)
}

/// The exit status, and the answer.
pub fn who(lab: &TestLab, external: SocketAddrV4, at: Timestamp) -> Result<(Option<i32>, Value)> {
    let mut keel = lab.cluster().keel()?;
    keel.args(["who", &external.to_string(), "--at", &at.to_string(), "--tolerance", "0", "--json"]);
    let output = lab.cluster().admin().enter(|| Ok(keel.output()?))?;
    ensure!(output.stderr.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok((output.status.code(), crate::support::json_of(&output)?))
}

pub fn logging_lab(pool: &str, settings: &[&str]) -> Result<TestLab> {
    let collector = format!("log.collector={COLLECTOR}");
    let settings = [&["log.directory=blocks", &collector], settings].concat();
    TestLab::of(&Spec { pool: pool.parse()?, ..spec(3, &settings)? })
}

pub fn owner_of_first_shard(lab: &TestLab) -> Result<usize> {
    lab.node_named(&lab.cluster().status()?.map[0].owner)
}

/// Sends one datagram from each of ever new subscribers.
fn churn(forger: &Forger, stopped: &Receiver<()>) -> Result<()> {
    let mut number = 0;
    while stopped.recv_timeout(NEW_SUBSCRIBER_EVERY) == Err(RecvTimeoutError::Timeout) {
        number += 1;
        let from = host(SUBSCRIBERS, number);
        forger.send(&udp_packet(SocketAddrV4::new(from, 5000), server(1, 9), &from.octets())?)?;
    }
    Ok(())
}

fn sightings(capture: Capture) -> Result<Vec<Sighting>> {
    let sighting = |[time, address, port, payload]: [Vec<String>; 4]| {
        Ok(Sighting {
            time: Timestamp::from_nanosecond(time[0].replace('.', "").parse()?)?,
            external: SocketAddrV4::new(address[0].parse()?, port[0].parse()?),
            subscriber: u32::from_str_radix(&payload[0], 16)?.into(),
        })
    };
    capture
        .finish(["frame.time_epoch", "ip.src", "udp.srcport", "udp.payload"])?
        .into_iter()
        .map(sighting)
        .collect()
}

/// The test would show little unless, on every address, a port had changed subscribers across the failover.
fn expect_churn(sightings: &[Sighting], failed_over: Timestamp) {
    let (before, after): (Vec<_>, Vec<_>) = sightings.iter().partition(|seen| seen.time < failed_over);
    let was_anothers = |late: &&&Sighting| before.iter().any(|early| early.external == late.external);
    let addresses: BTreeSet<_> = after.iter().filter(was_anothers).map(|seen| seen.external.ip()).collect();
    assert_eq!(addresses.len(), 4, "too little churn among {} datagrams", sightings.len());
}

pub fn wait_for_empty_backlog(lab: &TestLab) -> Result<()> {
    wait::until("every event to be confirmed", || {
        let status: Value = serde_json::from_str(&lab.keel(&["status", "--json"])?)?;
        let (backlog, unprotected) = (&status["log_backlog"], &status["shards_unprotected"]);
        // A shard whose owner did not answer is unprotected, and its events are not in the sum.
        ensure!(backlog == 0 && unprotected == 0, "{backlog} wait, and {unprotected} shards are unprotected");
        Ok(())
    })
}

/// By the collector's records and by `keel who`, to the millisecond, and to nobody else.
fn expect_attributed(lab: &TestLab, records: &[BlockRecord], sighting: &Sighting) -> Result<()> {
    let &Sighting { time, external, subscriber } = sighting;
    let records: Vec<_> = records.iter().filter(|record| record.covers(external)).collect();
    ensure!(holders(&records, time) == [subscriber], "IPFIX is wrong about {sighting:?}: {records:#?}");
    let (status, answer) = who(lab, external, time)?;
    let named = &answer["holders"];
    let is_right =
        status == Some(0) && named[0]["subscriber"] == subscriber.to_string() && named[1].is_null();
    ensure!(is_right, "`keel who` is wrong about {sighting:?}: {answer}");
    Ok(())
}

/// Everyone who had been given a block and had not released it. So a lost release is noticed too.
fn holders(records: &[&BlockRecord], time: Timestamp) -> Vec<Ipv4Addr> {
    let mut earlier: Vec<_> = records.iter().filter(|record| record.time <= time).collect();
    earlier.sort_by_key(|record| record.time);
    let last: BTreeMap<_, _> = earlier.iter().map(|record| (record.subscriber, record.is_release)).collect();
    last.into_iter().filter_map(|(subscriber, is_release)| (!is_release).then_some(subscriber)).collect()
}
