//! Shards go where there is room for their load.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use keel_lab::Spec;
use keel_lab::system::wait;

use crate::support::sockets::UdpFlow;
use crate::support::{TestLab, server, spec, subscriber};

const SHARDS: u8 = 60;

/// Sends so many packets a second on the `flows` together, while `check` runs.
fn under_load(flows: &[&UdpFlow], rate: f64, check: impl FnOnce() -> Result<()>) -> Result<()> {
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let sender = scope.spawn(|| {
            let (start, mut sent) = (Instant::now(), 0);
            while !is_over.load(Ordering::Relaxed) {
                if (sent as f64) < start.elapsed().as_secs_f64() * rate {
                    let flow = flows[sent % flows.len()];
                    flow.client.send_to(b"", flow.remote)?;
                    sent += 1;
                } else {
                    thread::sleep(Duration::from_millis(5));
                }
            }
            // A server whose socket is full would miss the next packet that matters.
            for UdpFlow { server, .. } in flows {
                server.set_nonblocking(true)?;
                while server.recv(&mut []).is_ok() {}
                server.set_nonblocking(false)?;
            }
            Ok(())
        });
        let checked = check();
        is_over.store(true, Ordering::Relaxed);
        sender.join().expect("sending does not panic").and(checked)
    })
}

#[test]
fn shards_follow_weights_and_leave_hot_workers_and_a_lack_of_room_is_warned_of() -> Result<()> {
    let sizes = [(0, "node.workers=2"), (1, "node.workers=2"), (1, "node.weight=1")];
    let lab = TestLab::exactly(&Spec {
        node_settings: sizes.iter().map(|(node, it)| Ok((*node, it.parse()?))).collect::<Result<_>>()?,
        ..spec(4, &[&format!("cluster.shards={SHARDS}"), "node.worker_capacity=250"])?
    })?;
    let map = lab.wait_until_settled()?.map;
    let owned = |node| map.iter().filter(move |it| it.owner == node).map(|it| it.shard);
    assert_eq!(["n0", "n1", "n2", "n3"].map(|node| owned(node).count()), [24, 12, 12, 12]);

    let flows = (1..=2 * SHARDS).map(|host| UdpFlow::open(&lab, subscriber(host, 1), server(host, 70)));
    let flows = flows.collect::<Result<Vec<_>>>()?;
    let list = || wait::until("a whole list of flows", || lab.cluster().flows(&["--limit", "1000"]));
    let listed = list()?;
    let in_shards = |shards: Vec<u32>| -> Vec<(u32, &UdpFlow)> {
        let inside = |shard| Some(listed.iter().find(|it| it.shard == shard)?.inside);
        let flow = |shard| Some((shard, flows.iter().find(|it| Some(it.inside) == inside(shard))?));
        shards.into_iter().filter_map(flow).take(6).collect()
    };

    let (shards, heavy): (Vec<_>, Vec<_>) =
        in_shards(owned("n1").filter(|&shard| shard < u32::from(SHARDS / 2)).collect()).into_iter().unzip();
    under_load(&heavy, 400.0, || {
        wait::until("a shard to go to the idle worker of n1", || {
            let entries = shards.iter().map(|shard| lab.cluster().get_from_etcd(&format!("shards/{shard}")));
            let entries = entries.collect::<Result<Vec<_>>>()?;
            ensure!(entries.iter().any(|it| it.contains(r#""worker":1,"home":"#)), "{entries:?}");
            Ok(())
        })
    })?;

    let (shards, heavy): (Vec<_>, Vec<_>) = in_shards(owned("n3").collect()).into_iter().unzip();
    under_load(&heavy, 400.0, || {
        wait::until("n3 to give away half of its load", || {
            let status = lab.cluster().status()?;
            status.check_settled(4)?;
            let left = shards.iter().filter(|&&shard| status.map[shard as usize].owner == "n3").count();
            ensure!(2 * left <= shards.len(), "it has {left} of {shards:?}");
            Ok(())
        })
    })?;

    under_load(&Vec::from_iter(&flows), 1500.0, || lab.expect_warning("the rest could not carry the load"))?;
    assert_eq!(list()?.len(), listed.len());
    lab.kill_and_wait(1)?;
    flows.iter().try_for_each(|flow| flow.expect_alive().context(flow.inside))
}
