//! After a kill, no flow stops for over 300 ms, and every other promise holds too.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keel_lab::Spec;
use keel_lab::traffic::{Load, Traffic};

use crate::support::machine::{StallWatch, leave_unjudged};
use crate::support::promises::expect_promises_kept;
use crate::support::{Kind, TestLab, spec};

const PROMISED: Duration = Duration::from_millis(300);
/// Enough that the victim owns some, backs some up, and hands some off.
const LOAD: Load = Load { tcp_streams: 0, udp_streams: 36, new_flow_every: None };

/// The victim leads etcd too, so the takeover has to wait for an election.
///
/// The part of the outage in which one of the machine's CPUs was taken from all its programs is taken off. If it is in time only so,
/// the test is unjudged. The simulator holds takeovers to the same limit by its own clock.
#[test]
fn no_flow_stops_for_over_300_ms_after_a_kill() -> Result<()> {
    Kind::Timed.declare()?;
    let lab = TestLab::exactly(&spec(3, &[])?)?;
    let traffic = Traffic::start(&lab, LOAD)?;
    let victim = lab.cluster().wait_for_etcd_leader()?;
    expect_quick_takeover(&lab, traffic, victim)
}

/// etcd's own timeout is a second here.
#[test]
fn nor_does_the_takeover_wait_for_etcd_to_miss_its_leader() -> Result<()> {
    Kind::Timed.declare()?;
    let lab = TestLab::exactly(&Spec { etcd_tls: true, ..spec(3, &["etcd.heartbeat_ms=200"])? })?;
    let traffic = Traffic::start(&lab, LOAD)?;
    let victim = lab.cluster().wait_for_etcd_leader()?;
    expect_quick_takeover(&lab, traffic, victim)
}

/// etcd needs the member on n1, whose streams TCP would try again only seconds after the mend.
#[test]
fn nor_does_one_just_after_a_member_of_etcd_was_cut_off() -> Result<()> {
    Kind::Timed.declare()?;
    let lab = TestLab::exactly(&Spec { etcd_tls: true, ..spec(4, &[])? })?;
    let traffic = Traffic::start(&lab, LOAD)?;
    traffic.wait_until_flowing()?;
    lab.cluster().cut(1)?;
    let cut_at = Instant::now();
    lab.cluster().wait_until_protected_without(1)?;
    sleep(Duration::from_millis(3400).saturating_sub(cut_at.elapsed()));
    lab.cluster().heal(1)?;
    sleep(PROMISED);
    expect_quick_takeover(&lab, traffic, 0)
}

/// Both kept their leader, but their votes need the streams between them.
#[test]
fn nor_does_one_just_after_the_link_between_two_followers_was_cut() -> Result<()> {
    Kind::Timed.declare()?;
    let lab = TestLab::exactly(&spec(4, &[])?)?;
    let traffic = Traffic::start(&lab, LOAD)?;
    traffic.wait_until_flowing()?;
    let leader = lab.cluster().wait_for_etcd_leader()?;
    lab.cluster().cut_pair((leader + 1) % 3, (leader + 2) % 3)?;
    sleep(Duration::from_millis(3700));
    lab.cluster().heal_all()?;
    sleep(PROMISED);
    expect_quick_takeover(&lab, traffic, leader)
}

fn expect_quick_takeover(lab: &TestLab, traffic: Traffic, victim: usize) -> Result<()> {
    let watch = StallWatch::start()?;
    traffic.wait_until_flowing()?;
    traffic.take_stalls();

    lab.cluster().kill(victim)?;
    traffic.wait_until_flowing()?;
    let streams = traffic.take_stalls();
    let (outage, stalled) = (streams.udp, watch.finish().within_outage(streams));
    let account = format!("flows stopped for {outage:?}, and the machine stalled for {stalled:?}");
    println!("{account}");
    ensure!(outage <= PROMISED + stalled, "the takeover was too slow: {account}");
    if outage > PROMISED {
        leave_unjudged(format_args!("{account}"));
    }
    lab.cluster().wait_until_protected_without(victim)?;
    expect_promises_kept(lab, traffic)
}
