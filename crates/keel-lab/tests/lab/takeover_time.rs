//! The one test of how long something takes: after a kill, no flow stops for over 300 ms.

use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use keel_lab::traffic::{Load, Traffic};

use crate::support::machine::{Priority, StallWatch};
use crate::support::promises::expect_promises_kept;
use crate::support::{TestLab, spec};

const PROMISED: Duration = Duration::from_millis(300);
/// Enough that the victim owns some, backs some up, and hands some off.
const LOAD: Load = Load { tcp_streams: 0, udp_streams: 36, new_flow_every: None };
const MOST_KILLS: usize = 6;

/// The victim leads etcd too, so the takeover has to wait for an election.
///
/// The machine's longest stall is taken off. A kill that is still too slow is void if all its stalls together could explain
/// that. They are not simply taken off too, since on a busy host some CPU is late most of the time, and anything would pass.
#[test]
fn no_flow_stops_for_over_300_ms_after_a_kill() -> Result<()> {
    let lab = TestLab::exactly(&spec(3, &[])?)?;
    let traffic = Traffic::start(&lab, LOAD)?;
    for _ in 0..MOST_KILLS {
        let victim = lab.cluster().wait_for_etcd_leader()?;
        let (watch, start) = (StallWatch::start(Priority::Ordinary)?, SystemTime::now());
        traffic.wait_until_flowing()?;
        traffic.take_stalls();

        lab.cluster().kill(victim)?;
        traffic.wait_until_flowing()?;
        let (outage, stalls) = (traffic.take_stalls().udp, watch.finish());
        let (longest, all) = (stalls.longest(), stalls.within(start..SystemTime::now()));
        println!(
            "Flows stopped for {outage:?}. The machine stalled for {all:?}, and at most {longest:?} at once."
        );
        lab.cluster().wait_until_protected_without(victim)?;
        if outage <= PROMISED + longest {
            return expect_promises_kept(&lab, traffic);
        }
        ensure!(outage <= PROMISED + all, "the takeover was too slow");
        lab.cluster().restart(victim)?;
        lab.wait_until_settled()?;
    }
    bail!("none of {MOST_KILLS} takeovers was in time")
}
