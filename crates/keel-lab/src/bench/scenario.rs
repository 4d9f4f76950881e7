//! The traffic that a command line asks for.

use anyhow::{Result, ensure};
use keel_load::{Parameters, Scenario, Workload, nanos};

use super::options::{Options, Steering, SubjectKind};
use super::yardstick;

/// A flow may expire a second late, and so may its port's rest.
const EXPIRES_WITHIN_S: f64 = 2.0;

pub fn scenario(options: &Options, mut workload: Workload, pace: f64) -> Result<Scenario> {
    let &Options { seed, scale, warmup, seconds, subject, .. } = options;
    let steady_s = (workload.timeouts.udp_s / pace + workload.port_rest_s + EXPIRES_WITHIN_S).ceil();
    let warmup_s = if options.steady { Some(steady_s.max(warmup.unwrap_or(0.0))) } else { warmup };
    let yardstick = matches!(subject, SubjectKind::Bare | SubjectKind::Unreplicated);
    ensure!(
        !yardstick || workload.faults.is_empty(),
        "a yardstick cannot survive faults; choose a workload with none"
    );
    ensure!(
        subject != SubjectKind::Other || workload.faults.is_empty(),
        "another NAT is one process, and takes no faults; choose a workload with none"
    );
    if subject == SubjectKind::Bare {
        workload.hostile.clear();
    }
    for class in &mut workload.classes {
        class.family = options.family.unwrap_or(class.family);
    }
    let mut scenario = Scenario::new(
        workload,
        Parameters { nodes: options.nodes.into(), seed, scale, pace, warmup_s, seconds },
    )?;
    ensure!(
        !scenario.has_ipv6() || matches!(subject, SubjectKind::Keel | SubjectKind::Unreplicated),
        "that subject carries only IPv4; add --family ipv4"
    );
    ensure!(
        !scenario.has_ipv6() || options.steering == Steering::Ecmp,
        "IPv6 is steered only by ECMP; add --steering ecmp"
    );
    if subject == SubjectKind::Bare {
        scenario.pool = yardstick::pool_for(&scenario.subscribers);
    }
    if seconds.is_some_and(|asked| nanos(asked) > scenario.end() - scenario.start()) {
        let length_s = (scenario.end() - scenario.start()) as f64 / 1e9;
        eprintln!(
            "the workload ends after {length_s} s, before --seconds; lengthen a phase for a longer run"
        );
    }
    Ok(scenario)
}
