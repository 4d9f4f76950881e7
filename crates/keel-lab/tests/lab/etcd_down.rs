//! etcd is never on the packet path, so its troubles only hold up changes of the map.

use anyhow::Result;
use keel_lab::system::{command, wait};

use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::{QUIET, TestLab};

const MEMBERS: [usize; 3] = [0, 1, 2];
const WITHOUT_A_MEMBER: usize = 3;

#[test]
fn forwarding_goes_on_with_no_etcd_and_a_takeover_waits_for_it() -> Result<()> {
    let lab = TestLab::up(4, &[])?;
    let cluster = lab.cluster();
    let traffic = start_load(&lab)?;
    MEMBERS.into_iter().try_for_each(|node| cluster.kill_etcd(node))?;
    lab.expect_warning("etcd is out of reach of n0, n1, n2, n3")?;
    expect_service(&traffic)?;

    cluster.kill(WITHOUT_A_MEMBER)?;
    wait::sleep(QUIET)?;
    traffic.wait_for_a_new_flow()?;
    assert!(cluster.status()?.map.iter().any(|shard| shard.owner == "n3"), "the map changed without etcd");

    MEMBERS.into_iter().try_for_each(|node| cluster.start_etcd(node))?;
    cluster.wait_until_protected_without(WITHOUT_A_MEMBER)?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}

#[test]
fn a_member_that_returns_with_an_empty_disk_carries_the_next_failover() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let cluster = lab.cluster();
    let traffic = start_load(&lab)?;
    let replaced = cluster.wait_for_etcd_leader()?;
    cluster.replace_etcd_member(replaced)?;
    expect_service(&traffic)?;

    // The member that is left has no majority without the new one.
    let victim = (replaced + 1) % MEMBERS.len();
    lab.wait_until_settled()?;
    cluster.kill(victim)?;
    cluster.wait_until_protected_without(victim)?;
    expect_service(&traffic)?;
    assert!(!cluster.node_daemon(replaced).log().contains("older map"), "it was taken for a restored etcd");
    expect_promises_kept(&lab, traffic)
}

/// etcd raises no alarm until it has refused a write, and the first must not be a failover's.
#[test]
fn an_etcd_that_has_filled_up_is_warned_of_before_a_failover_needs_it() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let cluster = lab.cluster();
    cluster.kill_etcd(0)?;
    cluster.start_etcd_with(0, &["--quota-backend-bytes=4096"])?;
    lab.expect_warning("etcd refuses writes with the alarm NOSPACE")?;

    cluster.kill_etcd(0)?;
    cluster.start_etcd(0)?;
    let disarm = ["--endpoints=192.0.2.11:2379", "alarm", "disarm"];
    wait::until("the alarm to end", || cluster.admin().run(command("etcdctl").args(disarm)))?;
    lab.expect_no_warning()
}

/// Only the members are parted, as they still are for a while after their servers were.
#[test]
fn a_member_that_has_lost_the_others_is_named() -> Result<()> {
    let lab = TestLab::up(3, &[])?;
    let rules = "table ip parted { chain input { type filter hook input priority 0; \
                 tcp dport 2380 drop; tcp sport 2380 drop; }; }";
    lab.cluster().node_namespace(0).run(command("nft").arg(rules))?;
    lab.expect_warning("the member of etcd at http://192.0.2.10:2379 does not answer")?;
    lab.cluster().node_namespace(0).run(command("nft").arg("delete table ip parted"))?;
    lab.expect_no_warning()
}
