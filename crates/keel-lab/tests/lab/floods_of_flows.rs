//! An outsider and some subscribers open all the flows that they can. The others can still open theirs.

use anyhow::Result;
use keel_lab::addresses::Side;
use keel_lab::traffic::{Load, Traffic};

use crate::support::promises::expect_promises_kept;
use crate::support::sockets::{UdpFlow, udp};
use crate::support::{TestLab, server, subscriber};

/// One shard, which any of the attackers could fill alone if it had only its quota to stop it.
const SETTINGS: [&str; 5] = [
    "nat.mapping=endpoint-independent",
    "nat.filtering=endpoint-independent",
    "cluster.shards=1",
    "flows.max=4000",
    "subscribers.flow_limit=10000",
];
/// No steady stream of new flows, which on a slow machine would fill the table by right.
const LOAD: Load = Load { tcp_streams: 12, udp_streams: 12, new_flow_every: None };

#[test]
fn before_and_after_a_takeover() -> Result<()> {
    let lab = TestLab::up(3, &SETTINGS)?;
    let open = |host, port| UdpFlow::open(&lab, subscriber(host, port), server(host, port));
    let traffic = Traffic::start(&lab, LOAD)?;
    traffic.wait_until_flowing()?;
    let victim = open(201, 1)?;
    let greedy = [open(211, 1)?, open(212, 1)?, open(213, 1)?];
    let mut strangers = (0..).map(|n: u32| server(66, 2000 + (n % 60_000) as u16));
    let mut attack_and_open = |port| -> Result<()> {
        lab.expect_counted("drop_inbound_share", || {
            strangers.by_ref().take(100).try_for_each(|stranger| {
                udp(&lab, Side::Outside, stranger)?.send_to(b"x", victim.external)?;
                Ok(())
            })
        })?;
        lab.expect_counted("drop_table_full", || {
            for (flow, stranger) in greedy.iter().cycle().take(300).zip(strangers.by_ref()) {
                flow.client.send_to(b"x", stranger)?;
            }
            Ok(())
        })?;
        [201, 221, 222, 223].into_iter().try_for_each(|host| open(host, port).map(drop))
    };

    attack_and_open(2)?;
    lab.kill_and_wait(lab.owner_of(victim.inside)?)?;
    attack_and_open(3)?;
    victim.expect_alive()?;
    traffic.wait_until_flowing()?;
    expect_promises_kept(&lab, traffic)
}
