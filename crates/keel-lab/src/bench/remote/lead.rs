//! Part 0: gathers the other parts, starts them together, watches the nodes, and judges all the records as one.

use std::collections::BTreeMap;
use std::net::{SocketAddrV4, TcpListener};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use keel::config::Config;
use keel_load::{Findings, Nanos, Record, Scenario};

use super::clock::{self, Reading};
use super::link::{self, Cue, Drained, Hello, Link, Ready, Refusal, Swept};
use super::nodes::Nodes;
use super::part;
use crate::bench::observed::{Observed, observe};
use crate::bench::options::{Options, Remote};
use crate::bench::report::{Machines, Report};
use crate::bench::subject::Subject;
use crate::system::wait;

/// For the cue to reach every part, even if it has to be sent twice.
const NOTICE: Duration = Duration::from_millis(500);

pub fn lead(options: &Options, scenario: Scenario, config: Config) -> Result<Report> {
    let (remote, scenario, mtu) = (&options.remote, Arc::new(scenario), config.cluster.mtu);
    let mut others = gather(remote, &part::describe(options, &scenario, &config)?)?;
    let (mut generator, cores) = part::start(options, &scenario, &config)?;
    let nodes = Nodes::new(options, config)?;
    let ready = others.iter_mut().map(Link::receive).collect::<Result<Vec<Ready>>>()?;
    let lanes = cores.lanes + ready.iter().map(|part| part.lanes).sum::<usize>();
    nodes.wait_until_ready(&generator)?;
    nodes.check_empty(&generator)?;

    let first_readings = others.iter_mut().map(Reading::take).collect::<Result<Vec<_>>>()?;
    let (begin, start_unix_s) = choose_beginning(remote, &scenario)?;
    for (link, reading) in others.iter_mut().zip(&first_readings) {
        link.send(&Cue::Begin(reading.theirs_at(begin)))?;
    }
    generator.begin(clock::instant(begin));
    let others_drained = || others.iter_mut().try_for_each(|link| link.receive().map(|Drained| ()));
    let (observed, first_listing) = observe(&scenario, &nodes, &generator, lanes, others_drained)?;
    let mut record = generator.take_record();
    drop(cores);

    // The last listing is taken once nobody sends, and before the records are fetched, while flows would be expiring.
    others.iter_mut().try_for_each(|link| link.receive().map(|Swept| ()))?;
    let listings = first_listing.zip(nodes.list(&generator)?).map(Into::into);
    let clock_error = collect(&mut others, &first_readings, &mut record)?;
    record.changes.extend(observed.changes());
    let mut report =
        Report::new(options, &scenario, Findings::new(&scenario, record, listings, clock_error), &observed);
    report.machines = Some(Machines {
        nodes: remote.at.clone(),
        generators: remote.generators.clone(),
        mtu,
        clock_error_ms: clock_error as f64 / 1e6,
        start_unix_s,
        faults_injected_by: attribute_faults(remote, &observed, &mut report),
    });
    Ok(report)
}

/// Waits until every other part has joined with the same run.
fn gather(remote: &Remote, run: &[(String, String)]) -> Result<Vec<Link>> {
    let address = SocketAddrV4::new(remote.generators[0], link::PORT);
    let listener = TcpListener::bind(address)
        .with_context(|| format!("cannot listen on {address}; --part 0 must run on that machine, once"))?;
    listener.set_nonblocking(true)?;
    let mut joined = BTreeMap::new();
    while let Some(missing) = (1..remote.generators.len()).find(|part| !joined.contains_key(part)) {
        let what = format!("--part {missing} to be started on {}", remote.generators[missing]);
        eprintln!("waiting for {what}");
        let (stream, from) = wait::until_within(link::PATIENCE, &what, || Ok(listener.accept()?))?;
        let mut link = Link::new(stream, format!("the part at {from}"))?;
        let Hello { part, run: theirs } = link.receive()?;
        let refusal: Refusal = match run.iter().find(|item| !theirs.contains(item)) {
            Some((what, _)) => Some(format!("parts 0 and {part} differ in their {what}; give both the same")),
            None => {
                joined.contains_key(&part).then(|| format!("--part {part} was started twice; start it once"))
            }
        };
        link.send(&refusal)?;
        if let Some(reason) = refusal {
            bail!(reason);
        }
        link.peer = format!("part {part}");
        joined.insert(part, link);
    }
    Ok(joined.into_values().collect())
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

/// Adds the other parts' records to `record`. Returns the most that any two parts' times differed by.
fn collect(others: &mut [Link], first_readings: &[Reading], record: &mut Record) -> Result<Nanos> {
    let mut errors = Vec::new();
    for (link, first) in others.iter_mut().zip(first_readings) {
        errors.push(first.error_until(&Reading::take(link)?));
        record.merge(link.collect()?);
    }
    // One part may have been early, and another late.
    errors.sort_unstable();
    Ok(errors.iter().rev().take(2).sum::<Duration>().as_nanos() as Nanos)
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
