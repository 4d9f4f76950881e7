//! Real collectors learn of every block and every logged flow, though they are killed, and so is the node that has their events meanwhile.

use std::collections::BTreeSet;
use std::fs;
use std::net::{SocketAddrV4, TcpListener};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::{SignedDuration, Timestamp};
use keel_lab::addresses::{SUBSCRIBERS, Side, host};
use keel_lab::cluster::{issue_certificates, node_name};
use keel_lab::system::{command, run, wait};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use serde_json::Value;

use crate::block_log::{logging_lab, owner_of_first_shard, wait_for_empty_backlog};
use crate::support::collector::{BlockRecord, COLLECTOR};
use crate::support::nftables::Table;
use crate::support::sockets::{deliver, udp};
use crate::support::{TestLab, server, unique_name};

/// One shard, so one node has all the events.
const POOL: &str = "198.18.0.0/32";
/// The subscribers up to number 63.
const LOGGED_CLASS: &str = "subscribers.classes=[{name='logged',prefixes=['100.64.0.0/26'],log_flows=true}]";

#[test]
fn rsyslog_learns_of_every_block_over_tcp() -> Result<()> {
    let lab = logging_lab(POOL, &["log.protocol=syslog-tcp"])?;
    survive(&lab, &rsyslog(&lab, r#"module(load="imtcp")"#)?, || syslog_records(&lab))
}

#[test]
fn rsyslog_learns_of_every_block_over_tls_and_an_impostor_of_none() -> Result<()> {
    let folder = std::env::temp_dir().join(unique_name());
    fs::create_dir(&folder)?;
    over_tls(&folder).and(fs::remove_dir_all(&folder).map_err(Into::into))
}

fn over_tls(ours: &Path) -> Result<()> {
    let (right, wrong) = (*COLLECTOR.parse::<SocketAddrV4>()?.ip(), [192, 0, 2, 99].into());
    issue_certificates(ours, &[wrong])?;
    let tls = "log.tls={ca_file='@/ca.pem',cert_file='@/client.pem',key_file='@/client.key'}";
    let lab = logging_lab(POOL, &["log.protocol=syslog-tls", &tls.replace('@', &ours.to_string_lossy())])?;
    let theirs = lab.cluster().site().path("impostor");
    let with_certificate_in = |folder: &Path| {
        let (ours, folder) = (ours.display(), folder.display());
        let input = format!(
            r#"global(defaultNetstreamDriverCAFile="{ours}/ca.pem"
                 defaultNetstreamDriverCertFile="{folder}/member.pem" defaultNetstreamDriverKeyFile="{folder}/member.key")
               module(load="imtcp" streamDriver.name="ossl" streamDriver.mode="1" streamDriver.authMode="x509/certvalid")"#
        );
        rsyslog(&lab, &input)
    };

    fs::create_dir(&theirs)?;
    issue_certificates(&theirs, &[right])?;
    for (folder, complaint) in [(&*theirs, "BadSignature"), (ours, "not valid for name")] {
        let _impostor = Running::start(&lab, &with_certificate_in(folder)?)?;
        lab.expect_warning(complaint)?;
    }
    assert!(!lab.cluster().site().path("syslog.json").exists());

    // The nodes take up the new files with no restart.
    issue_certificates(ours, &[right])?;
    survive(&lab, &with_certificate_in(ours)?, || syslog_records(&lab))
}

#[test]
fn pmacct_learns_of_every_block_by_ipfix_over_udp() -> Result<()> {
    let lab = logging_lab(POOL, &["log.protocol=ipfix-udp"])?;
    let [config, fields, output] = ["nfacctd.conf", "fields", "pmacct.json"].map(|name| path(&lab, name));
    let field = |name, number| format!("name={name} field_type={number} len=2 semantics=u_int\n");
    fs::write(&fields, field("first_port", 361) + &field("last_port", 362))?;
    let settings = format!(
        "nfacctd_ip: 192.0.2.1\nnfacctd_port: 4739\nplugins: print\naggregate_primitives: {fields}\n\
         aggregate: timestamp_start, nat_event, src_host, post_nat_src_host, first_port, last_port\n\
         timestamps_rfc3339: true\ntimestamps_utc: true\nprint_output: json\nprint_output_file: {output}\n\
         print_output_file_append: true\nprint_refresh_time: 1\n"
    );
    fs::write(&config, settings)?;
    survive(&lab, &format!("nfacctd -f {config}"), || {
        let names = ["timestamp_start", "nat_event", "ip_src", "post_nat_ip_src", "first_port", "last_port"];
        fs::read_to_string(&output)?.lines().map(|line| record(&line.parse()?, names)).collect()
    })
}

#[test]
fn nfdump_learns_of_every_block_by_netflow() -> Result<()> {
    let lab = logging_lab(POOL, &["log.protocol=netflow9-udp"])?;
    survive(&lab, &nfcapd(&lab)?, || {
        let names = ["t_event", "nat_event_id", "src4_addr", "src4_xlt_ip", "pblock_start", "pblock_end"];
        nfdump(&lab)?.iter().map(|it| record(it, names)).collect()
    })?;
    let count_in = |minutes: [i64; 2]| -> Result<usize> {
        let [from, until] =
            minutes.map(|it| (Timestamp::now() + SignedDuration::from_mins(it)).strftime("%Y/%m/%d.%T"));
        let words = ["-q", "-o", "fmt:%sa", "-R", &path(&lab, "nfdump"), "-t", &format!("{from}-{until}")];
        Ok(run(command("nfdump").env("TZ", "UTC").args(words))?.matches("100.64.").count())
    };
    assert!(count_in([-30, 1])? >= 500 && count_in([-60, -30])? == 0);
    Ok(())
}

/// Version 1.7.1 discards the ports.
#[test]
fn nfdump_learns_of_addresses_by_ipfix_over_udp() -> Result<()> {
    let lab = logging_lab(POOL, &["log.protocol=ipfix-udp"])?;
    let _collector = Running::start(&lab, &nfcapd(&lab)?)?;
    let seen = admit(&lab, 1..201)?;
    wait_for_empty_backlog(&lab)?;
    wait::until("nfdump to have every subscriber", || {
        let records = nfdump(&lab)?;
        seen.iter().try_for_each(|Seen { inside, external, .. }| {
            let (inside, external) = (inside.ip().to_string(), external.ip().to_string());
            let is_its = |it: &Value| it["src4_addr"] == inside && it["src4_xlt_ip"] == external;
            records.iter().any(is_its).then_some(()).with_context(|| format!("it lacks {inside}"))
        })
    })
}

#[test]
fn rsyslog_learns_of_every_flow_of_a_class_though_their_owner_died_first() -> Result<()> {
    let lab = logging_lab(POOL, &["log.protocol=syslog-tcp", LOGGED_CLASS])?;
    // No collector runs yet, so these can only come from the next owner.
    let mut seen = admit(&lab, 1..41)?;
    admit(&lab, 64..70)?;
    let victim = wait::until("the shard's owner", || owner_of_first_shard(&lab))?;
    lab.cluster().kill(victim)?;
    let _collector = Running::start(&lab, &rsyslog(&lab, r#"module(load="imtcp")"#)?)?;
    seen.extend(admit(&lab, 41..64)?);
    expect_just_flows_in_syslog(&lab, &seen)?;
    wait_for_empty_backlog(&lab)
}

#[test]
fn flows_that_a_hung_collector_never_read_outlast_the_node_that_sent_them() -> Result<()> {
    let lab = logging_lab(POOL, &["log.protocol=syslog-tcp", LOGGED_CLASS])?;
    // Its kernel acknowledges all.
    let hung = lab.cluster().admin().enter(|| Ok(TcpListener::bind(COLLECTOR)?))?;
    let seen = admit(&lab, 1..21)?;
    wait_for_empty_backlog(&lab)?;
    lab.cluster().kill(wait::until("the shard's owner", || owner_of_first_shard(&lab))?)?;
    drop(hung);
    let _collector = Running::start(&lab, &rsyslog(&lab, r#"module(load="imtcp")"#)?)?;
    expect_just_flows_in_syslog(&lab, &seen)
}

#[test]
fn flows_that_a_hung_collector_never_read_outlast_a_quick_rolling_restart() -> Result<()> {
    let lab = logging_lab(POOL, &["log.protocol=syslog-tcp", LOGGED_CLASS])?;
    let rsyslog = rsyslog(&lab, r#"module(load="imtcp")"#)?;
    let hung = Running::start(&lab, &rsyslog)?;
    let mut seen = admit(&lab, 1..11)?;
    expect_just_flows_in_syslog(&lab, &seen)?;
    killpg(hung.0, Signal::SIGSTOP)?;
    seen.extend(admit(&lab, 11..41)?);
    wait_for_empty_backlog(&lab)?;
    drop(hung);
    for node in 0..3 {
        lab.cluster().stop(node)?;
        lab.cluster().start_stopped(node)?;
        lab.cluster().wait_until_protected()?;
    }
    let _collector = Running::start(&lab, &rsyslog)?;
    expect_just_flows_in_syslog(&lab, &seen)
}

#[test]
fn flows_outlast_a_dead_collector_and_their_owners_disk_and_are_kept_as_configured() -> Result<()> {
    let settings = ["log.protocol=syslog-tcp", LOGGED_CLASS, "log.backlog=100", "log.keep_flows_hours=2"];
    let lab = logging_lab(POOL, &settings)?;
    // More than the whole backlog.
    let seen = open(&lab, (5000..5150).map(|port| SocketAddrV4::new(host(SUBSCRIBERS, 1), port)))?;
    let owner = wait::until("the shard's owner", || owner_of_first_shard(&lab))?;
    lab.cluster().kill(owner)?;
    let folder = lab.cluster().site().path("blocks").join(node_name(owner)).join("flows");
    fs::remove_dir_all(&folder).and_then(|()| fs::create_dir(&folder))?;
    let _collector = Running::start(&lab, &rsyslog(&lab, r#"module(load="imtcp")"#)?)?;
    expect_just_flows_in_syslog(&lab, &seen)?;

    let [old, recent] = [3, 1].map(|hours| {
        folder.join(format!("{}-{:016}.flows", Timestamp::now().as_millisecond() - hours * 3_600_000, 0))
    });
    [&old, &recent].into_iter().try_for_each(|file| fs::write(file, ""))?;
    lab.cluster().restart(owner)?;
    let is_noted = |file: &Path| file.metadata().is_ok_and(|it| it.len() > 0);
    wait::until("both to be noted", || {
        (is_noted(&old) && is_noted(&recent)).then_some(()).context("not yet")
    })?;
    lab.cluster().kill(owner)?;
    fs::write(folder.join("uptime"), format!("{}\n", 3 * 3600))?;
    lab.cluster().restart(owner)?;
    wait::until("the old file to be deleted", || (!old.exists()).then_some(()).context("it is there"))?;
    ensure!(recent.exists(), "a file that is to be kept was deleted");
    Ok(())
}

#[test]
fn udp_is_warned_of_and_nfdump_is_sent_again_what_it_never_got() -> Result<()> {
    let lab = logging_lab(POOL, &["log.protocol=netflow9-udp", LOGGED_CLASS])?;
    let checked = lab.cluster().keel()?.args(["check-config", "--other-machine"]).output()?;
    ensure!(String::from_utf8(checked.stderr)?.contains("warning: `log.protocol` is over UDP"));
    let _collector = Running::start(&lab, &nfcapd(&lab)?)?;
    let rule = "chain input { type filter hook input priority 0; iifname != lo udp dport 4739 drop; }";
    let _lossy = Table::new(&lab.cluster().admin(), rule)?;
    admit(&lab, 1..11)?;
    wait::sleep(Duration::from_millis(100))?;
    let from = Timestamp::now().to_string();
    let seen = admit(&lab, 11..41)?;
    wait_for_empty_backlog(&lab)?;
    lab.cluster().kill(owner_of_first_shard(&lab)?)?;

    let said = wait::until("`keel resend`", || lab.keel(&["resend", "--from", &from]))?;
    ensure!(said.contains(" the 30 events of blocks and 30 of flows "), "{said}");
    let names = ["src4_addr", "src_port", "src4_xlt_ip", "src_xlt_port", "dst4_addr", "dst_port"];
    expect_just_flows(&seen, names, || {
        Ok(nfdump(&lab)?.into_iter().filter(|it| it["proto"] == 17).collect())
    })?;
    ensure!(nfdump(&lab)?.iter().filter(|it| it["nat_event_id"] == "16").count() == 30);
    Ok(())
}

fn expect_just_flows_in_syslog(lab: &TestLab, seen: &[Seen]) -> Result<()> {
    let names = ["inside_address", "inside_port", "address", "port", "remote_address", "remote_port"];
    expect_just_flows(seen, names, || {
        fs::read_to_string(path(lab, "syslog.json.flows"))?.lines().map(|line| Ok(line.parse()?)).collect()
    })
}

#[test]
fn nfdump_learns_of_every_flow_by_ipfix() -> Result<()> {
    let lab = logging_lab(POOL, &["log.protocol=ipfix-udp", LOGGED_CLASS])?;
    let _collector = Running::start(&lab, &nfcapd(&lab)?)?;
    let names = ["src4_addr", "src_port", "src4_xlt_ip", "src_xlt_port", "dst4_addr", "dst_port"];
    expect_just_flows(&admit(&lab, 1..51)?, names, || {
        Ok(nfdump(&lab)?.into_iter().filter(|it| it["proto"] == 17).collect())
    })
}

/// Waits until a collector's JSON has these flows, and no other. It has these `names` for the three ends.
fn expect_just_flows(
    seen: &[Seen],
    names: [&str; 6],
    records: impl Fn() -> Result<Vec<Value>>,
) -> Result<()> {
    let due = BTreeSet::from_iter(
        seen.iter().map(|it| [it.inside, it.external, server(1, 9)].map(|it| it.to_string())),
    );
    let ends = |json: &Value| {
        [0, 2, 4].map(|at| format!("{}:{}", json[names[at]], json[names[at + 1]]).replace('"', ""))
    };
    wait::until("the collector to have every flow", || {
        let logged = BTreeSet::from_iter(records()?.iter().map(ends));
        ensure!(logged == due, "it is wrong about {:?}", Vec::from_iter(logged.symmetric_difference(&due)));
        Ok(())
    })
}

/// A new subscriber's datagram, as the outside saw it.
#[derive(Debug)]
struct Seen {
    inside: SocketAddrV4,
    external: SocketAddrV4,
    time: Timestamp,
}

/// A collector. It is killed when this is dropped, with the processes that it has started.
pub struct Running(Pid);

impl Running {
    pub fn start(lab: &TestLab, command: &str) -> Result<Self> {
        let daemon = lab.cluster().site().daemon("collector");
        wait::until("the last collector to end", || daemon.pid().is_none().then_some(()).context("it runs"))?;
        daemon.start(&lab.cluster().admin(), &command.split(' ').collect::<Vec<_>>())?;
        Ok(Self(Pid::from_raw(daemon.pid().with_context(|| daemon.log_tail())?.cast_signed())))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = killpg(self.0, Signal::SIGKILL);
    }
}

fn survive(lab: &TestLab, collector: &str, records: impl Fn() -> Result<Vec<BlockRecord>>) -> Result<()> {
    let expect_recorded = |seen: &[Seen]| {
        wait::until("the collector to have every block", || {
            let records = records()?;
            for seen @ Seen { inside, external, time } in seen {
                let about: Vec<_> = records.iter().filter(|it| it.covers(*external)).collect();
                ensure!(!about.is_empty(), "none of its {} records is about {seen:?}", records.len());
                for record in about {
                    let is_right = record.subscriber == *inside.ip() && !record.is_release;
                    let is_timely = (0..60).contains(&time.duration_since(record.time).as_secs());
                    assert!(is_right && is_timely, "{record:?} is wrong about {seen:?}");
                }
            }
            Ok(())
        })
    };
    let running = Running::start(lab, collector)?;
    expect_recorded(&admit(lab, 1..101)?)?;
    wait_for_empty_backlog(lab)?;
    drop(running);
    lab.expect_warning("Connection refused")?;

    let mut seen = admit(lab, 101..401)?;
    let victim = owner_of_first_shard(lab)?;
    lab.cluster().kill(victim)?;
    lab.cluster().wait_until_protected_without(victim)?;
    let _running = Running::start(lab, collector)?;
    seen.extend(admit(lab, 401..501)?);
    expect_recorded(&seen)?;
    wait_for_empty_backlog(lab)
}

fn admit(lab: &TestLab, subscribers: Range<usize>) -> Result<Vec<Seen>> {
    open(lab, subscribers.map(|number| SocketAddrV4::new(host(SUBSCRIBERS, number), 5000)))
}

fn open(lab: &TestLab, ends: impl Iterator<Item = SocketAddrV4>) -> Result<Vec<Seen>> {
    let remote = udp(lab, Side::Outside, server(1, 9))?;
    let send = |inside| {
        let external = deliver(&udp(lab, Side::Inside, inside)?, server(1, 9), &remote)?;
        Ok(Seen { inside, external, time: Timestamp::now() })
    };
    ends.map(send).collect()
}

fn path(lab: &TestLab, name: &str) -> String {
    lab.cluster().site().path(name).display().to_string()
}

/// Writes its configuration, and returns its command. It keeps only what it has parsed as Keel's events.
fn rsyslog(lab: &TestLab, module: &str) -> Result<String> {
    let [config, output] = ["rsyslog.conf", "syslog.json"].map(|name| path(lab, name));
    let rules = format!(
        r#"{module}
           input(type="imtcp" address="192.0.2.1" port="4739")
           template(name="body" type="string" string="%msg%\n")
           if $app-name == "keel" and $msgid == "BLOCK" and $pri-text == "local0.info" and $hostname startswith "n"
           then action(type="omfile" file="{output}" template="body")
           if $msgid == "FLOW" then action(type="omfile" file="{output}.flows" template="body")
        "#
    );
    fs::write(&config, rules)?;
    Ok(format!("rsyslogd -n -iNONE -f {config}"))
}

fn syslog_records(lab: &TestLab) -> Result<Vec<BlockRecord>> {
    let names = ["time", "event", "subscriber", "address", "first_port", "last_port"];
    fs::read_to_string(path(lab, "syslog.json"))?.lines().map(|line| record(&line.parse()?, names)).collect()
}

pub fn nfcapd(lab: &TestLab) -> Result<String> {
    fs::create_dir(path(lab, "nfdump"))?;
    Ok(format!("nfcapd -b 192.0.2.1 -p 4739 -t 2 -w {}", path(lab, "nfdump")))
}

pub fn nfdump(lab: &TestLab) -> Result<Vec<Value>> {
    let text = run(command("nfdump").env("TZ", "UTC").args(["-o", "json", "-R", &path(lab, "nfdump")]))?;
    Ok(serde_json::from_str(&text)?)
}

/// From a collector's JSON, given its names for the fields.
fn record(json: &Value, names: [&str; 6]) -> Result<BlockRecord> {
    let [time, event, subscriber, address, first, last] =
        names.map(|it| json[it].to_string().replace('"', ""));
    Ok(BlockRecord {
        time: format!("{}Z", time.trim_end_matches('Z')).parse()?,
        is_release: !["16", "assigned"].contains(&&*event),
        subscriber: subscriber.parse()?,
        address: address.parse()?,
        ports: first.parse()?..=last.parse()?,
    })
}
