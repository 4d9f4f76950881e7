//! What the part that leads does only in a run with slices: before it, it surveys the bare network, and after it, it
//! accounts for every machine.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use keel_load::net::{Path, PathFindings, bundle_wait};
use keel_load::{Findings, Nanos, SECOND, Scenario};

use super::link::{Cue, Handover, Ready};
use super::others::Others;
use super::part::Part;
use super::usage::{Usage, total_at};
use crate::bench::observed::Observed;
use crate::bench::options::{Options, Remote, Steering};
use crate::bench::report::{Bundles, Limits, LostSlice, Machine, Slices};
use crate::bench::subject::Blow;
use crate::system::wait;

/// A packet may cross the network five times: in a bundle, as a hand-off, in the log, as its acknowledgement, and in a
/// bundle again. A probe crosses it twice.
const ROUND_TRIPS: f64 = 2.5;
/// The log is sent again, so only the other three crossings can lose a packet.
const ROUND_TRIPS_THAT_LOSE: f64 = 1.5;
/// With `direct` steering, a slice has bundles open only for the machines of its witnesses.
const PEERS_WITH_DIRECT: usize = 2;
/// A destroyed slice must fall silent this close to the time of its fault. It is heard five times a second.
const DESTROYED_WITHIN_S: f64 = 2.0;
/// The least share of a destroyed machine's flows that its shards' witnesses must amount to.
const LEAST_WITNESS_SHARE: f64 = 0.01;

/// The bare network before the load.
pub struct Survey {
    whole: PathFindings,
    /// Both are the median of each second's, so that one stall of a machine does not loosen the limits of the whole run.
    usual_p99_ms: f64,
    usual_loss: f64,
}

impl Survey {
    pub fn take(options: &Options, part: &Part<'_>, others: &mut Others) -> Result<Self> {
        let mut since_last_time = || {
            let theirs = others.each(|_, link| link.ask::<Vec<Path>>(&Cue::Paths))?;
            anyhow::Ok(sum(theirs.values().flatten().chain(&part.generator.take_paths())))
        };
        since_last_time()?;
        let second = |_| wait::sleep(Duration::from_secs(1)).and_then(|()| since_last_time());
        let seconds: Vec<_> = (0..options.remote.survey).map(second).collect::<Result<_>>()?;
        Ok(Self::new(sum(seconds.iter()).findings(), &Vec::from_iter(seconds.iter().map(Path::findings))))
    }

    fn new(whole: PathFindings, seconds: &[PathFindings]) -> Self {
        let median = |figure: fn(&PathFindings) -> f64| {
            let mut all: Vec<_> = seconds.iter().map(figure).collect();
            all.sort_by(f64::total_cmp);
            all[(all.len() - 1) / 2]
        };
        Self { whole, usual_p99_ms: median(|it| it.p99_ms), usual_loss: median(|it| it.loss) }
    }

    /// Adds to the workload's limits what the network accounts for, and prints the result. The slices have `lanes` in all.
    pub fn state_limits(&self, options: &Options, lanes: usize, scenario: &mut Scenario) {
        let (Self { whole: network, usual_p99_ms, usual_loss }, parts) = (self, options.remote.at.len());
        let peers = if options.steering == Steering::Direct { PEERS_WITH_DIRECT } else { parts - 1 };
        let in_two_bundles_ms = 2.0 * bundle_wait(peers * lanes.div_ceil(parts)) as f64 / 1e6;
        scenario.allow_for_network(
            ROUND_TRIPS * usual_p99_ms + in_two_bundles_ms,
            ROUND_TRIPS_THAT_LOSE * usual_loss,
        );
        eprintln!("the bare network: {network}\nso this run's limits are: {}", Limits::of(scenario));
    }
}

fn sum<'a>(paths: impl Iterator<Item = &'a Path>) -> Path {
    let mut all = Path::default();
    paths.for_each(|path| all += path.clone());
    all
}

/// All that the slices have said of themselves, by part. A slice that was lost has no handover.
pub struct Accounts<'a> {
    pub remote: &'a Remote,
    pub scenario: &'a Scenario,
    /// By shard, as the run began.
    pub holders: Vec<Vec<usize>>,
    pub ready: BTreeMap<usize, Ready>,
    pub readings: BTreeMap<usize, Vec<Usage>>,
    pub handovers: BTreeMap<usize, Handover>,
}

impl Accounts<'_> {
    /// Adds the nodes' CPU time and memory to what was `observed`, and what follows from lost slices to the `findings`.
    pub fn settle(&self, survey: &Survey, observed: &mut Observed, findings: &mut Findings) -> Slices {
        for sample in &mut observed.samples {
            let at = sample.asked_at;
            sample.cpu_by_node = self
                .readings
                .values()
                .map(|all| Duration::from_secs_f64(total_at(all, at, node_cpu_s)))
                .collect();
            let next_readings =
                self.readings.values().filter_map(|all| all.get(all.partition_point(|it| it.at < at)));
            sample.resident_bytes = next_readings.map(|reading| reading.resident_bytes).sum();
        }
        let destroyed: BTreeMap<_, _> = (observed.faults.iter())
            .filter_map(
                |fault| if let Blow::Destroy(node) = fault.blow { Some((node, fault.at)) } else { None },
            )
            .collect();
        let lost = self.readings.keys().filter(|part| !self.handovers.contains_key(part));
        let lost: Vec<_> =
            lost.map(|&part| self.write_off(part, destroyed.get(&part).copied(), findings)).collect();
        findings.void_because = (findings.void_because.take())
            .or_else(|| self.irregularity(&destroyed))
            .or_else(|| lost.iter().find_map(why_void));
        let witness_share = |shard| {
            let (witnesses, all) = self.live_flows_in(shard);
            (all > 0).then(|| witnesses as f64 / all as f64)
        };
        Slices {
            network_before: survey.whole,
            network_under_load: sum(self.handovers.keys().flat_map(|&part| self.paths_from(part))).findings(),
            limits: Limits::of(self.scenario),
            bundles: self.bundles(),
            hello_timeouts: self.handovers.values().map(|handover| handover.hello_timeouts).sum(),
            least_witness_share: (0..self.holders.len()).filter_map(witness_share).reduce(f64::min),
            lost,
            each: self.ready.iter().map(|(&part, ready)| self.machine(part, ready)).collect(),
        }
    }

    /// A lost slice's flows are in no other figure. Unless the workload destroyed its machine, the run fails for that.
    fn write_off(&self, part: usize, destroyed_at: Option<Nanos>, findings: &mut Findings) -> LostSlice {
        let Usage { at, progress, .. } = self.readings[&part].last().copied().unwrap_or_default();
        findings.breaches += progress.breaches;
        if progress.breaches != Default::default() {
            findings
                .breach_examples
                .push(format!("slice {part} saw {:?} before it was lost", progress.breaches));
        }
        if destroyed_at.is_none() {
            let survival = &mut findings.survival;
            survival.flows_unjudged += progress.live_flows.max(1) as usize;
            survival.unjudged_example =
                Some(format!("slice {part} was lost, though no fault destroyed its machine"));
        }
        let shards = (0..self.holders.len()).filter(|&shard| self.holders[shard][0] == part);
        let witnesses = shards.map(|shard| self.live_flows_in(shard).0);
        let since_start = |time: Nanos| (time as f64 - self.scenario.start() as f64) / 1e9;
        LostSlice {
            part,
            was_destroyed: destroyed_at.is_some(),
            destroyed_s: destroyed_at.map(since_start),
            last_heard_s: since_start(at),
            flows_abandoned: progress.live_flows,
            witness_flows: witnesses.clone().sum(),
            shards_without_witness: witnesses.filter(|&flows| flows == 0).count(),
        }
    }

    /// Why the faults were not those of the report, if they were not.
    fn irregularity(&self, destroyed: &BTreeMap<usize, Nanos>) -> Option<String> {
        if let Some(part) = destroyed.keys().find(|part| self.handovers.contains_key(part)) {
            return Some(format!("the machine of n{part} was to be destroyed, but its slice ran to the end"));
        }
        let ours = &self.handovers[&self.remote.part].faults;
        let (part, theirs) = self.handovers.iter().find(|(_, handover)| handover.faults != *ours)?;
        Some(format!("slice {part} took the faults to be {:?}, and not {ours:?}", theirs.faults))
    }

    /// After the load: those that were driven from another machine than the shard's home, and all.
    fn live_flows_in(&self, shard: usize) -> (u64, u64) {
        let all = self.handovers.values().map(|handover| handover.live_by_shard[shard]).sum();
        let at_home = self.handovers.get(&self.holders[shard][0]).map_or(0, |home| home.live_by_shard[shard]);
        (all - at_home, all)
    }

    /// To the slices that were not lost, since it is not the network's fault that the others did not answer.
    fn paths_from(&self, part: usize) -> impl Iterator<Item = &Path> {
        self.handovers.keys().filter_map(move |&to| self.handovers[&part].paths.get(to))
    }

    /// Likewise only those between slices that were not lost.
    fn bundles(&self) -> Bundles {
        let mut bundles = Bundles::default();
        for (&from, sender) in &self.handovers {
            for (&to, receiver) in &self.handovers {
                bundles.sent += sender.bundles[to].sent;
                bundles.bytes += sender.bundles[to].bytes_sent;
                bundles.lost += sender.bundles[to].sent.saturating_sub(receiver.bundles[from].received);
            }
        }
        bundles
    }

    fn machine(&self, part: usize, ready: &Ready) -> Machine {
        let (readings, start) = (&self.readings[&part], self.scenario.start());
        let end = readings.last().map_or(0, |last| last.at).clamp(start, self.scenario.end());
        let rate = |from: Nanos, to: Nanos, total| {
            (total_at(readings, to, total) - total_at(readings, from, total)) * 1e9
                / (to - from).max(1) as f64
        };
        let measured = || readings.iter().filter(|reading| (start..=end).contains(&reading.at));
        let peak = |total| {
            let seconds = measured().map(|reading| reading.at).filter(|at| at + SECOND <= end);
            seconds.map(|at| rate(at, at + SECOND, total)).reduce(f64::max)
        };
        let handover = self.handovers.get(&part);
        Machine {
            cpu: ready.cpu.clone(),
            cores: rate(start, end, node_cpu_s),
            cores_peak: peak(node_cpu_s),
            resident_bytes: measured().map(|reading| reading.resident_bytes).max(),
            generator_threads: ready.lanes,
            generator_cores: rate(start, end, |it| it.generator_cpu.as_secs_f64()),
            machine_cores: rate(start, end, |it| it.machine_cpu.as_secs_f64()),
            bytes_sent_per_s: rate(start, end, |it| it.bytes_sent as f64),
            bytes_sent_per_s_peak: peak(|it| it.bytes_sent as f64),
            packets_sent_per_s: rate(start, end, |it| it.packets_sent as f64),
            traffic: handover.map(|handover| handover.overview),
            network: handover.map(|_| sum(self.paths_from(part)).findings()),
        }
    }
}

/// Why the run does not show what became of a destroyed machine's shards, if it does not.
fn why_void(slice: &LostSlice) -> Option<String> {
    let LostSlice { part, last_heard_s, flows_abandoned, witness_flows, shards_without_witness, .. } = *slice;
    let destroyed_s = slice.destroyed_s?;
    if (last_heard_s - destroyed_s).abs() > DESTROYED_WITHIN_S {
        return Some(format!(
            "the machine of n{part} was to be destroyed at {destroyed_s:.1} s, but its slice was last heard at {last_heard_s:.1} s"
        ));
    }
    let are_too_few = (witness_flows as f64) < LEAST_WITNESS_SHARE * flows_abandoned as f64;
    (shards_without_witness > 0 || are_too_few).then(|| {
        format!(
            "the shards of n{part} had {witness_flows} witnesses left for its {flows_abandoned} flows, and {shards_without_witness} had none; raise --witnesses, or destroy other machines"
        )
    })
}

fn node_cpu_s(reading: &Usage) -> f64 {
    reading.node_cpu.as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_most_seconds_of_the_survey_show_loosens_the_limits() {
        let usual = |losses: [f64; 5]| {
            let second = |loss| PathFindings { loss, p99_ms: 100.0 * loss, ..Path::default().findings() };
            let survey = Survey::new(second(losses.iter().sum::<f64>() / 5.0), &losses.map(second));
            (survey.usual_loss, survey.usual_p99_ms)
        };
        assert_eq!(usual([0.0, 0.25, 0.1, 0.0, 0.0]), (0.0, 0.0));
        assert_eq!(usual([0.01, 0.25, 0.01, 0.0, 0.01]), (0.01, 1.0));
    }

    #[test]
    fn a_destroyed_machine_must_go_on_time_and_leave_witnesses() {
        let sound = LostSlice {
            part: 1,
            was_destroyed: true,
            destroyed_s: Some(25.0),
            last_heard_s: 24.8,
            flows_abandoned: 100_000,
            witness_flows: 1_000,
            shards_without_witness: 0,
        };
        assert_eq!(why_void(&sound), None);
        for unsound in [
            LostSlice { last_heard_s: 22.0, ..sound },
            LostSlice { last_heard_s: 28.0, ..sound },
            LostSlice { witness_flows: 999, ..sound },
            LostSlice { shards_without_witness: 1, ..sound },
        ] {
            assert!(why_void(&unsound).is_some(), "{unsound:?}");
        }
    }
}
