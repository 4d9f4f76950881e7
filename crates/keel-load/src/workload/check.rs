//! What makes a well-formed workload unusable.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};

use super::{Action, Class, Fault, Limits, Role, Target, Workload};
use crate::frame::LARGEST_FRAME;

const POSITIVE: RangeInclusive<f64> = 1e-6..=1e9;
const NOT_NEGATIVE: RangeInclusive<f64> = 0.0..=1e9;
const SHARE: RangeInclusive<f64> = 0.0..=1.0;

pub(super) fn workload(workload: &Workload) -> Result<()> {
    let Workload { subscribers, addresses, connections_per_s, timeouts, .. } = *workload;
    for (key, value) in [
        ("subscribers", subscribers),
        ("addresses", addresses),
        ("connections_per_s", connections_per_s),
        ("port_limit", workload.port_limit.into()),
        ("port_block", workload.port_block.into()),
        ("timeouts.udp_s", timeouts.udp_s),
        ("timeouts.tcp_s", timeouts.tcp_s),
        ("timeouts.tcp_transitory_s", timeouts.tcp_transitory_s),
    ] {
        within(key, value, POSITIVE)?;
    }
    within("port_rest_s", workload.port_rest_s, NOT_NEGATIVE)?;
    within("warmup_s", workload.warmup_s, NOT_NEGATIVE)?;
    shares("the subscribers' shares in `skew`", workload.skew.iter().map(|tier| tier.0))?;
    shares("the flows' shares in `skew`", workload.skew.iter().map(|tier| tier.1))?;
    shares("the classes' `share`s", workload.classes.iter().map(|class| class.share))?;
    for one in &workload.classes {
        class(one, workload.idle_s(one)).with_context(|| format!("class {:?}", one.name))?;
    }
    ensure!(!workload.phases.is_empty(), "there is no [[phase]]; add one with its `seconds`");
    for phase in &workload.phases {
        within("phase.seconds", phase.seconds, POSITIVE)?;
        within("phase.load", phase.load, NOT_NEGATIVE)?;
        within("phase.block", phase.block, SHARE)?;
        limits(workload.limits_in(phase))?;
    }
    for hostile in &workload.hostile {
        within("hostile.per_s", hostile.per_s, NOT_NEGATIVE)?;
        within("hostile.to_s", hostile.to_s.unwrap_or(0.0), NOT_NEGATIVE)?;
        within("hostile.from_s", hostile.from_s, 0.0..=hostile.to_s.unwrap_or(1e9))?;
        within("hostile.sources", hostile.sources, 1e-9..=1.0)?;
    }
    faults(&workload.faults)?;

    let (stated, real) = (workload.derived, workload.derive());
    for (key, stated, real) in [
        ("packets_per_s", stated.packets_per_s, real.packets_per_s),
        ("live_flows", stated.live_flows, real.live_flows),
    ] {
        ensure!(
            (stated - real).abs() <= 0.01 * real,
            "`derived.{key}` is {stated}, but the classes come to {real:.0}; correct one or the other"
        );
    }
    Ok(())
}

fn class(class: &Class, idle_s: f64) -> Result<()> {
    shares("the weights in `packets`", class.packets.iter().map(|count| count.1))?;
    shares("the weights in `end`", [class.end.fin, class.end.rst, class.end.silence].into_iter())?;
    within("train", class.train.into(), 1.0..=4096.0)?;
    within("inbound", class.inbound, SHARE)?;
    within("gap_ms", class.gap_ms, POSITIVE)?;
    let longest_s = 1.5 * class.gap_ms / 1e3;
    ensure!(
        longest_s < idle_s,
        "`gap_ms` allows a wait of {longest_s} s, and the flow would time out after {idle_s} s; shorten it"
    );
    class
        .frame_bytes
        .iter()
        .try_for_each(|&bytes| within("frame_bytes", bytes.into(), 64.0..=LARGEST_FRAME as f64))
}

/// No figure is ever above `nan`, so that would pass anything.
fn limits(limits: Limits) -> Result<()> {
    let Limits { p99_ms, loss, refused, outage_ms, reordered, reprotect_s } = limits;
    [
        ("p99_ms", p99_ms),
        ("loss", loss),
        ("refused", refused),
        ("outage_ms", outage_ms),
        ("reordered", reordered),
        ("reprotect_s", reprotect_s),
    ]
    .into_iter()
    .try_for_each(|(key, value)| within(key, value, 0.0..=f64::INFINITY))
}

fn faults(faults: &[Fault]) -> Result<()> {
    let (mut earliest, mut targeted) = (0.0, false);
    for &Fault { at_s, action, target, peer, direction, above, percent } in faults {
        let fault = format!("the {action} at {at_s} s");
        ensure!(
            at_s >= earliest,
            "{fault} comes after one at {earliest} s; list faults in time order, from 0"
        );
        within("fault.at_s", at_s, NOT_NEGATIVE)?;
        earliest = at_s;
        let loses = action == Action::Lose;
        ensure!(
            peer.is_none() || action == Action::Cut || loses,
            "{fault} has a `peer`, which only a cut takes, or lose"
        );
        ensure!(
            loses || (above, percent) == (None, None),
            "{fault} has `above` or `percent`, which only lose takes"
        );
        within("fault.percent", percent.unwrap_or(100.0), 1e-3..=100.0)?;
        let cuts = matches!(action, Action::Isolate | Action::Cut);
        ensure!(direction.is_none() || cuts, "{fault} has a `direction`, which only isolate and cut take");
        if matches!(action, Action::Split | Action::Heal) {
            ensure!(target.is_none(), "{fault} takes no `target`");
            continue;
        }
        let refers_back = matches!(
            target,
            None | Some(Target::Role(Role::Same | Role::Partner | Role::Third | Role::Killed))
        );
        ensure!(
            targeted || !refers_back,
            "{fault} refers to an earlier target, and there is none; name a `target`"
        );
        targeted = true;
    }
    Ok(())
}

fn within(key: &str, value: f64, range: RangeInclusive<f64>) -> Result<()> {
    ensure!(
        range.contains(&value),
        "`{key}` is {value}; set it between {} and {}",
        range.start(),
        range.end()
    );
    Ok(())
}

fn shares(what: &str, shares: impl Iterator<Item = f64> + Clone) -> Result<()> {
    let sum: f64 = shares.clone().sum();
    ensure!(shares.clone().all(|share| share >= 0.0), "{what} must not be negative");
    ensure!((sum - 1.0).abs() < 1e-3, "{what} sum to {sum}; make them sum to 1");
    Ok(())
}
