//! The `keel-sim` command.

use std::cell::Cell;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use keel_sim::{
    Coverage, Overrides, Shape, Trial, Violation, simulate, simulate_bad_path, simulate_classes,
    simulate_ds_lite, simulate_growth, simulate_heat, simulate_ipv6, simulate_lasting_cuts, simulate_nat64,
    simulate_outages, simulate_realms, simulate_upgrade,
};
use rayon::prelude::*;

/// The C library's takes a sixth of a seed's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the real protocol, failure detector, NAT and firewall through seeded faults, and checks every promise.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The seeds to run, as in 0..1000. The end is not included
    #[arg(long, value_name = "A..B", value_parser = seeds, required_unless_present_any = ["census", "detection"])]
    seeds: Option<Range<u64>>,
    /// Run no seeds, but print as JSON what a cluster of --nodes costs in heartbeats, writes and moves
    #[arg(long, requires = "nodes", conflicts_with = "seeds")]
    census: bool,
    /// Run no seeds, but print as JSON how often --nodes fail over with no fault, and how soon with one
    #[arg(long, requires = "nodes", conflicts_with_all = ["seeds", "census"])]
    detection: bool,
    #[command(flatten)]
    shape: ShapeArguments,
    #[command(flatten)]
    trial: TrialArguments,
    /// In place of the usual faults, make one to three cuts that last until the map has come to rest
    #[arg(long, conflicts_with_all = ["census", "require_coverage"])]
    lasting_cuts: bool,
    /// In place of the usual faults, make one path between nodes lose datagrams by port, by size or by chance
    #[arg(long, conflicts_with_all = ["census", "require_coverage", "lasting_cuts"])]
    bad_path: bool,
    /// In place of the usual faults, keep shards from forwarding for longer than their flows' timeouts
    #[arg(long, conflicts_with_all = ["census", "require_coverage", "lasting_cuts", "bad_path"])]
    outages: bool,
    /// Beside the usual faults, keep changing the size of the tables and the number of copies in every seed, and not one in eight
    #[arg(long, conflicts_with_all = ["census", "require_coverage", "lasting_cuts", "bad_path", "outages"])]
    growth: bool,
    /// Beside the usual faults, keep moving subscribers among classes and pools
    #[arg(long, conflicts_with_all = ["census", "require_coverage", "lasting_cuts", "bad_path", "outages", "growth"])]
    classes: bool,
    /// Under the usual faults, send IPv6 through the firewall beside IPv4 through the NAT
    #[arg(long, conflicts_with_all = ["census", "require_coverage", "lasting_cuts", "bad_path", "outages", "growth", "classes"])]
    ipv6: bool,
    /// The same, and most of that IPv6 goes through NAT64
    #[arg(long, conflicts_with_all = ["census", "require_coverage", "lasting_cuts", "bad_path", "outages", "growth", "classes"])]
    nat64: bool,
    /// Mixed traffic from DS-Lite homes that all have the same IPv4 address
    #[arg(long, conflicts_with_all = ["census", "require_coverage", "lasting_cuts", "bad_path", "outages", "growth", "classes", "ipv6", "nat64", "heat", "upgrade"])]
    ds_lite: bool,
    /// The same from realms that VLANs and VNIs tell apart
    #[arg(long, conflicts_with_all = ["census", "require_coverage", "lasting_cuts", "bad_path", "outages", "growth", "classes", "ipv6", "nat64", "heat", "upgrade", "ds_lite"])]
    realms: bool,
    /// Beside the usual faults, have heavy subscribers make shards move in every seed, and not one in sixteen
    #[arg(long, conflicts_with_all = ["census", "require_coverage", "lasting_cuts", "bad_path", "outages", "growth", "classes", "ipv6"])]
    heat: bool,
    /// Beside the usual faults, upgrade nodes, roll some back and finish in every seed, and not one in seventeen
    #[arg(long, conflicts_with_all = ["census", "require_coverage", "lasting_cuts", "bad_path", "outages", "growth", "classes", "ipv6", "nat64", "heat"])]
    upgrade: bool,
    /// How many nodes [default: by the seed, 3 to 6, or to 8 with --lasting-cuts]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(3..=1000))]
    nodes: Option<u16>,
    /// Copies of each shard [default: by the seed]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(2..=3))]
    copies: Option<u8>,
    /// Also fail if one of the rare situations was never reached
    #[arg(long)]
    require_coverage: bool,
    /// Print one JSON document
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "With --census")]
struct ShapeArguments {
    /// Workers on each node [default: one or two]
    #[arg(long, value_name = "N", requires = "census", value_parser = clap::value_parser!(u8).range(1..=254))]
    workers: Option<u8>,
    /// Shards in the cluster [default: six for each node]
    #[arg(long, value_name = "N", requires = "census", value_parser = clap::value_parser!(u16).range(1..=16_384))]
    shards: Option<u16>,
    /// Zones, of which one dies at the end
    #[arg(long, value_name = "N", requires = "census", value_parser = clap::value_parser!(u8).range(3..))]
    zones: Option<u8>,
}

impl ShapeArguments {
    fn on(self, nodes: usize) -> Shape {
        let Self { workers, shards, zones } = self;
        Shape {
            nodes,
            workers: workers.map(usize::from),
            shards: shards.map(usize::from),
            zones: zones.map(usize::from),
        }
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "With --detection")]
struct TrialArguments {
    /// The machines stall and the network delays, as separate virtual machines do
    #[arg(long, requires = "detection")]
    noisy: bool,
    /// The floor of the failure timeout
    #[arg(long, default_value_t = 25, requires = "detection", value_parser = clap::value_parser!(u16).range(25..))]
    failure_timeout_ms: u16,
    /// Its ceiling. If that is no higher, the timeout is fixed
    #[arg(long, default_value_t = 150, requires = "detection")]
    max_failure_timeout_ms: u16,
    /// How long to run with no fault
    #[arg(long, default_value_t = 60, requires = "detection", value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// How many crashes, deaf nodes and cuts follow, of each
    #[arg(long, default_value_t = 5, requires = "detection")]
    faults: usize,
    /// For every random choice
    #[arg(long, default_value_t = 0, requires = "detection")]
    seed: u64,
}

impl TrialArguments {
    fn on(self, nodes: usize) -> Trial {
        let Self { noisy, failure_timeout_ms: floor, max_failure_timeout_ms: ceiling, seconds, faults, seed } =
            self;
        let timeout = [floor, ceiling.max(floor)].map(|millis| Duration::from_millis(millis.into()));
        Trial { seed, nodes, noisy, timeout, seconds, faults }
    }
}

thread_local!(static SEED: Cell<u64> = const { Cell::new(0) });

fn main() -> ExitCode {
    let Arguments {
        seeds,
        census: _,
        detection,
        shape,
        trial,
        lasting_cuts,
        bad_path,
        outages,
        growth,
        upgrade,
        classes,
        ipv6,
        nat64,
        ds_lite,
        realms,
        heat,
        nodes,
        copies,
        require_coverage,
        json,
    } = Arguments::parse();
    let Some(seeds) = seeds else {
        let nodes = nodes.expect("--census and --detection require it").into();
        return match detection {
            true => print_figures(keel_sim::detection(trial.on(nodes))),
            false => print_figures(keel_sim::census(shape.on(nodes))),
        };
    };
    let overrides =
        Overrides { nodes: nodes.map(usize::from), copies: copies.map(usize::from), shards: None };
    let flags: String = [("nodes", overrides.nodes), ("copies", overrides.copies)]
        .iter()
        .filter_map(|(flag, value)| Some(format!(" --{flag} {}", (*value)?)))
        .chain(lasting_cuts.then(|| " --lasting-cuts".to_owned()))
        .chain(bad_path.then(|| " --bad-path".to_owned()))
        .chain(classes.then(|| " --classes".to_owned()))
        .chain(ipv6.then(|| " --ipv6".to_owned()))
        .chain(ds_lite.then(|| " --ds-lite".to_owned()))
        .chain(realms.then(|| " --realms".to_owned()))
        .chain(nat64.then(|| " --nat64".to_owned()))
        .chain(outages.then(|| " --outages".to_owned()))
        .chain(heat.then(|| " --heat".to_owned()))
        .chain(upgrade.then(|| " --upgrade".to_owned()))
        .chain(growth.then(|| " --growth".to_owned()))
        .collect();
    let replay = move |seed: u64| format!("keel-sim --seeds {seed}..{}{flags}", seed + 1);
    let (report_panic, replay_panic) = (std::panic::take_hook(), replay.clone());
    std::panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        eprintln!("An invariant was broken. Replay it with: {}", replay_panic(SEED.get()));
    }));

    let simulate = match (lasting_cuts, bad_path, outages) {
        (true, ..) => simulate_lasting_cuts,
        (_, true, _) => simulate_bad_path,
        (.., true) => simulate_outages,
        _ if upgrade => simulate_upgrade,
        _ if growth => simulate_growth,
        _ if classes => simulate_classes,
        _ if ds_lite => simulate_ds_lite,
        _ if realms => simulate_realms,
        _ if nat64 => simulate_nat64,
        _ if heat => simulate_heat,
        _ if ipv6 => simulate_ipv6,
        _ => simulate,
    };
    let run = |seed| {
        SEED.set(seed);
        simulate(seed, overrides).map_err(|violation| (seed, violation))
    };
    // Each thread takes the next seed as it comes free, since a few seeds take a hundred times as long as the rest.
    match seeds.clone().par_bridge().map(run).try_reduce(Coverage::default, |all, one| Ok(all.merged(&one))) {
        Ok(coverage) => {
            let unreached = coverage.unreached();
            if json {
                let reached: serde_json::Map<_, _> =
                    coverage.counts().map(|(name, count)| (name.into(), count.into())).collect();
                println!(
                    "{:#}",
                    serde_json::json!({ "held": true, "seeds": seeds.count(), "reached": reached })
                );
            } else {
                coverage
                    .counts()
                    .for_each(|(name, count)| println!("{count:>12}  {}", name.replace('_', " ")));
                println!("Every promise held in {} seeds.", seeds.count());
            }
            if require_coverage && !unreached.is_empty() {
                eprintln!("These situations were never reached: {}. Run more seeds.", unreached.join(", "));
                return ExitCode::FAILURE;
            }
            ExitCode::SUCCESS
        }
        Err((seed, violation)) => {
            if json {
                let (promise, replay) = (format!("{:?}", violation.promise), replay(seed));
                let (what, history) = (violation.what, violation.history);
                println!(
                    "{:#}",
                    serde_json::json!({ "held": false, "seed": seed, "promise": promise, "what": what, "history": history, "replay": replay })
                );
            } else {
                println!("Seed {seed}: {violation}Replay it with: {}", replay(seed));
            }
            ExitCode::FAILURE
        }
    }
}

fn print_figures(figures: Result<impl serde::Serialize, Violation>) -> ExitCode {
    match figures {
        Ok(figures) => println!("{:#}", serde_json::json!(figures)),
        Err(violation) => {
            println!("{violation}");
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}

fn seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let range = text.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    range
        .filter(|range| !range.is_empty())
        .ok_or("write the first seed and the one after the last, as in 0..1000")
}
