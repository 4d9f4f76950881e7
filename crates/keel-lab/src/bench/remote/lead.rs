//! The part that leads: takes the others through the run, watches the nodes, and joins all the results into a report.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use keel::config::Config;
use keel_load::net::Path;
use keel_load::{Conditions, Findings, Listing, Nanos, Record, Scenario};

use super::clock::{self, Reading};
use super::link::{Cue, Handover, Ready, Swept};
use super::others::Others;
use super::part::{self, Part};
use super::slices::{Accounts, Survey};
use super::usage::Usage;
use crate::bench::observed::{Observed, observe};
use crate::bench::options::{Options, Remote};
use crate::bench::report::{Machines, Report};
use crate::bench::subject::Subject;

/// For the cue to reach every part, even if it has to be sent twice.
const NOTICE: Duration = Duration::from_millis(500);
/// Ports that were shared for less than the clocks' error go unnoticed. Virtual machines have had up to 6 ms.
const MOST_CLOCK_ERROR: Nanos = 50 * keel_load::MILLISECOND;

/// How things stand when this part's own sweep is over.
struct Generated {
    others: Others,
    observed: Observed,
    first_listing: Option<Listing>,
    /// By part, this one included.
    readings: BTreeMap<usize, Vec<Usage>>,
    /// This part's own.
    paths: Vec<Path>,
}

pub fn lead(options: &Options, mut scenario: Scenario, config: Config) -> Result<Report> {
    let (remote, mtu) = (&options.remote, config.cluster.mtu);
    let run = part::describe(options, &scenario, &config)?;
    let mut part = Part::start(options, scenario.clone(), config)?;
    let mut others = Others::gather(remote, &run)?;
    eprintln!("waiting for the cluster to settle");
    let holders = part.nodes.settled_holders(&part.generator)?;
    part.nodes.check_empty(&part.generator)?;

    others.each(|_, link| link.send(&Cue::Prepare { holders: holders.clone() }))?;
    let ours = part.prepare(holders.clone())?;
    let mut ready = others.each(|_, link| link.receive::<Ready>())?;
    ready.insert(remote.part, ours);
    let lanes = ready.values().map(|part| part.lanes).sum();
    let survey = remote.slices.then(|| Survey::take(options, &part, &mut others)).transpose()?;
    survey.iter().for_each(|survey| survey.state_limits(options, lanes, &mut scenario));

    let first_readings = others.each(|_, link| Reading::take(link))?;
    let (begin, start_unix_s) = choose_beginning(remote, &scenario)?;
    let shares: Vec<_> = ready.values().map(|part| part.share).collect();
    others.each(|other, link| {
        link.send(&Cue::Begin { at: first_readings[&other].theirs_at(begin), shares: shares.clone() })
    })?;
    part.nodes.expect_shares(shares);
    part.generator.begin(clock::instant(begin));
    let Generated { mut others, mut observed, first_listing, readings, paths } =
        generate(remote, &part, others, &holders, lanes)?;

    // The last listing is taken once nobody sends, and before the records are fetched, while flows would be expiring.
    others.each(|_, link| link.receive::<Swept>())?;
    others.each(|_, link| link.send(&Cue::Collect))?;
    let listings = [first_listing, part.nodes.list(&part.generator)?];
    let ours = part.hand_over(&observed.faults, paths);
    let mut handovers = others.each(|_, link| link.receive::<Handover>())?;
    handovers.insert(remote.part, ours);
    let clock_error = clock_error(&mut others, &first_readings)?;

    let (mut record, flows) = merge(&mut handovers, remote.parts().len());
    record.changes.extend(observed.changes());
    let conditions = Conditions::new(&scenario, &record, clock_error);
    let flows_for =
        |judge: usize| std::mem::take(&mut *flows[judge].lock().expect("nothing panics under it"));
    others.each(|judge, link| {
        link.send(&Cue::Judge { flows: Box::new(flows_for(judge)), conditions: conditions.clone() })
    })?;
    let mut verdict = part.judge(flows_for(remote.part), listings, &conditions);
    others.each(|_, link| link.receive())?.into_values().for_each(|theirs| verdict.merge(theirs));

    let mut findings = Findings::with_verdict(&scenario, record, verdict);
    findings.void_because = findings.void_because.take().or_else(|| clocks_too_far_apart(clock_error));
    let accounts = Accounts { remote, scenario: &scenario, holders, ready, readings, handovers };
    let slices = survey.map(|survey| accounts.settle(&survey, &mut observed, &mut findings));
    let mut report = Report::new(options, &scenario, findings, &observed);
    report.machines = Some(Machines {
        nodes: remote.at.clone(),
        generators: remote.parts().to_vec(),
        mtu,
        clock_error_ms: clock_error as f64 / 1e6,
        start_unix_s,
        faults_injected_by: attribute_faults(remote, &observed, &mut report),
        slices,
    });
    Ok(report)
}

/// When the warm-up begins by this part's clock, and when it ends by the calendar.
fn choose_beginning(remote: &Remote, scenario: &Scenario) -> Result<(Duration, f64)> {
    let (now, calendar) = (clock::now(), SystemTime::UNIX_EPOCH.elapsed()?);
    let earliest = (calendar + NOTICE + Duration::from_nanos(scenario.start())).as_secs_f64();
    let start = remote.start_at.unwrap_or(earliest);
    let delay = Duration::try_from_secs_f64(start - earliest).ok().with_context(|| {
        format!("--start-at is {start}, but the warm-up cannot end before {earliest:.0}; allow more time")
    })?;
    Ok((now + NOTICE + delay, start))
}

/// Sees the load through, and has the first listing taken once it has drained from every part.
fn generate(
    remote: &Remote,
    part: &Part<'_>,
    others: Others,
    holders: &[Vec<usize>],
    lanes: usize,
) -> Result<Generated> {
    let (listening, mut drained, mut ours) = (others.listen(&part.nodes.destroyed), None, Vec::new());
    let others_drained = || {
        let (others, _) = drained.insert(listening.until_drained(remote)?);
        let judges = choose_judges(remote, holders, others);
        others.each(|_, link| link.send(&Cue::List { judges: judges.clone() }))?;
        part.nodes.appoint(judges);
        Ok(())
    };
    let note = |usage| {
        ours.push(usage);
        Ok(())
    };
    let (observed, paths) = std::thread::scope(|scope| {
        let meter = scope.spawn(|| part.meter(note));
        let observed = observe(&part.scenario, &part.nodes, &part.generator, lanes, others_drained);
        (observed, meter.join().expect("it does not panic"))
    });
    let (observed, first_listing) = observed?;
    let (others, mut readings) = drained.expect("there would have been an error");
    readings.insert(remote.part, ours);
    Ok(Generated { others, observed, first_listing, readings, paths: paths? })
}

/// By shard. A slice judges the shards that began on its node, since it has most of their flows, and can usually list
/// them without using the network. Those of a lost slice are shared out.
fn choose_judges(remote: &Remote, holders: &[Vec<usize>], others: &Others) -> Vec<usize> {
    let is_judge = |part: &usize| *part == remote.part || remote.slices && others.has(*part);
    let judges: Vec<_> = (0..remote.parts().len()).filter(is_judge).collect();
    let judge = |(shard, holders): (usize, &Vec<usize>)| {
        Some(holders[0]).filter(is_judge).unwrap_or(judges[shard % judges.len()])
    };
    holders.iter().enumerate().map(judge).collect()
}

/// The most that any two parts' times differed by.
fn clock_error(others: &mut Others, first_readings: &BTreeMap<usize, Reading>) -> Result<Nanos> {
    let errors = others.each(|part, link| Ok(first_readings[&part].error_until(&Reading::take(link)?)))?;
    let mut errors: Vec<_> = errors.into_values().collect();
    // One part may have been early, and another late.
    errors.sort_unstable();
    Ok(errors.iter().rev().take(2).sum::<Duration>().as_nanos() as Nanos)
}

fn clocks_too_far_apart(error: Nanos) -> Option<String> {
    let millis = error / keel_load::MILLISECOND;
    (error > MOST_CLOCK_ERROR)
        .then(|| format!("the clocks may have been {millis} ms apart, which could hide a shared port"))
}

/// Takes out the record of the whole run, and by part the flows that others have for it to judge.
fn merge(handovers: &mut BTreeMap<usize, Handover>, parts: usize) -> (Record, Vec<Mutex<Record>>) {
    let (mut record, mut flows) = (Record::default(), Vec::new());
    flows.resize_with(parts, Record::default);
    for handover in handovers.values_mut() {
        record.merge(std::mem::take(&mut handover.record));
        flows.iter_mut().zip(handover.flows.drain(..)).for_each(|(all, theirs)| all.merge(theirs));
    }
    (record, flows.into_iter().map(Mutex::new).collect())
}

/// Says who injected the faults, if there were any.
fn attribute_faults(remote: &Remote, observed: &Observed, report: &mut Report) -> Option<String> {
    observed.faults.first()?;
    if let Some(program) = &remote.fault_command {
        return Some(program.display().to_string());
    }
    // Someone else chose the targets too.
    for (line, fault) in report.faults.iter_mut().zip(&observed.faults) {
        line.what = fault.action.to_string();
    }
    Some("someone else, taken on trust".to_owned())
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_small_error_of_the_clocks_is_allowed_for() {
        let is_void = |millis| super::clocks_too_far_apart(millis * keel_load::MILLISECOND).is_some();
        assert_eq!([6, 51].map(is_void), [false, true]);
    }
}
