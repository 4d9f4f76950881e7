//! With `cluster.copies = 3`, any two nodes may fail at once.

use anyhow::Result;
use keel_lab::cluster::node_name;

use crate::support::TestLab;
use crate::support::promises::{expect_promises_kept, expect_service, start_load};

/// Only one of each pair hosts a member of etcd, which has to keep its majority for anyone to take over.
#[test]
fn no_flow_is_lost_when_two_nodes_die_at_once() -> Result<()> {
    let lab = TestLab::up(5, &["cluster.copies=3"])?;
    let cluster = lab.cluster();
    let traffic = start_load(&lab)?;
    for pair in [[cluster.wait_for_etcd_leader()?, 3], [3, 4]] {
        let names = pair.map(node_name);
        let map = lab.wait_until_settled()?.map;
        let on_both = map.iter().any(|shard| names.iter().all(|name| shard.is_held_by(name)));
        assert!(on_both, "no shard would lose two copies with {names:?}");

        cluster.kill_together(&pair)?;
        pair.iter().try_for_each(|&node| cluster.wait_until_protected_without(node).map(drop))?;
        expect_service(&traffic)?;
        pair.iter().try_for_each(|&node| cluster.restart(node))?;
    }
    lab.wait_until_settled()?;
    expect_service(&traffic)?;
    expect_promises_kept(&lab, traffic)
}
