//! A whole Keel cluster in one thread, on simulated time, with every random choice drawn from one seed.
//!
//! The workers' rounds, the engines, the control logic, the NAT and the firewall are the real ones. Each seed is run
//! with `plain` traffic, and some again with `mixed` or `bulk`. Each has its own hosts, and a judge that holds every
//! released packet against the five promises.
//!
//! | To learn | Read |
//! |---|---|
//! | what is simulated | `setup`, `parts`, `world`; how it runs, `node`, `network`, `etcd`, `routers`, `sinks` |
//! | what is done to it | `faults`, `upkeep`, `growth`, `heat`, `upgrade`, `rollout`, `old`, `leaps` |
//! | what the judges see | `rig`, `spy`, `scene`, `timeline`, `silences` |
//! | what must hold, and what must be reached | `plain`, `mixed`, `bulk`, `parked`, `limits`, `loss`, `rewrites`, `recovery`, `coverage` |

mod bulk;
mod census;
mod coverage;
mod etcd;
mod faults;
mod growth;
mod heat;
mod leaps;
mod limits;
mod loss;
mod mixed;
mod network;
mod node;
mod old;
mod parked;
mod parts;
mod plain;
mod recovery;
mod rewrites;
mod rig;
mod rollout;
mod routers;
mod scene;
mod setup;
mod silences;
mod sinks;
mod spy;
mod timeline;
mod traffic;
mod upgrade;
mod upkeep;
mod world;

use std::fmt;

pub use census::{Census, Shape, census};
pub use coverage::Coverage;
use coverage::Situation;
pub use faults::{Detection, Trial, detection};
pub use setup::Overrides;
use setup::{Size, Traffic};
use world::World;

/// One seed in this many is run with mixed traffic too.
const MIXED_SEEDS: u64 = 3;
/// And one in this many while the cluster grows and shrinks.
const GROWTH_SEEDS: u64 = 8;
/// And one in this many while shards move for their load.
const HEAT_SEEDS: u64 = 16;
/// And one in this many while it is upgraded.
const UPGRADE_SEEDS: u64 = 17;

/// Simulated time since the run began, or a length of it.
type Nanos = u64;
const MICROSECOND: Nanos = 1_000;
const MILLISECOND: Nanos = 1_000_000;
const SECOND: Nanos = 1_000_000_000;
/// A run with more nodes than this takes many minutes.
const MANY_NODES: usize = 100;

/// What can be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// A packet left before its state was on two nodes.
    OutputCommit,
    /// A flow lost its mapping, or a packet got the wrong verdict.
    Survival,
    /// Two flows had one port.
    Uniqueness,
    /// A flow's state went back, forked, or changed out of order.
    Order,
    /// A packet left when it should have waited or been dropped.
    FailClosed,
    /// The log of port blocks does not name the subscriber who used a port, or names another too.
    Attribution,
    /// A packet that a node took was neither sent nor counted as dropped.
    Accounting,
    /// The faults had stopped, and the cluster did not come back; or a cut lasted, and the map did not come to rest.
    Recovery,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub what: String,
    /// The faults and changes of the map that led up to it.
    pub history: Vec<String>,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:?} was broken: {}", self.promise, self.what)?;
        self.history.iter().try_for_each(|line| writeln!(f, "  {line}"))
    }
}

type Verdict = Result<(), Violation>;

fn broken(promise: Promise, what: String) -> Verdict {
    Err(Violation { promise, what, history: Vec::new() })
}

/// Runs one seed, and returns what it got to see.
pub fn simulate(seed: u64, overrides: Overrides) -> Result<Coverage, Violation> {
    let coverage = with_each_traffic(seed, |traffic| play(World::new(seed, overrides, traffic), World::run))?;
    let coverage = match seed.is_multiple_of(GROWTH_SEEDS) {
        true => coverage.merged(&simulate_growth(seed, overrides)?.starting_with(Situation::TableResized)),
        false => coverage,
    };
    let coverage = match seed % HEAT_SEEDS == HEAT_SEEDS - 1 {
        true => {
            coverage.merged(&simulate_heat(seed, overrides)?.starting_with(Situation::MovedToAnotherWorker))
        }
        false => coverage,
    };
    let coverage = match (seed + 1).is_multiple_of(UPGRADE_SEEDS) {
        true => coverage.merged(&simulate_upgrade(seed, overrides)?.starting_with(Situation::Upgraded)),
        false => coverage,
    };
    let Some(size) = bulk_size(seed) else { return Ok(coverage) };
    let bulk = play(World::new(seed, overrides, Traffic::Bulk(size)), World::run_bulk)?;
    Ok(coverage.merged(&bulk.starting_with(Situation::HighSlotUsedAfterTakeover)))
}

/// Which seeds are run with bulk traffic too. The larger it is, the fewer can be afforded.
fn bulk_size(seed: u64) -> Option<Size> {
    match (seed % 1500, seed % 100, seed % 25) {
        (700, ..) => Some(Size::Huge),
        (_, 50, _) => Some(Size::Large(seed as usize / 100)),
        (.., 7) => Some(Size::LongLived),
        _ => None,
    }
}

/// The same, but with one to three cuts that last until the map has come to rest.
pub fn simulate_lasting_cuts(seed: u64, overrides: Overrides) -> Result<Coverage, Violation> {
    with_each_traffic(seed, |traffic| {
        play(World::for_lasting_cuts(seed, overrides, traffic), World::run_lasting_cuts)
    })
}

/// The same, but with one partial fault of the network that lasts, and that must be worked round and reported.
pub fn simulate_bad_path(seed: u64, overrides: Overrides) -> Result<Coverage, Violation> {
    play(World::for_bad_path(seed, overrides), World::run_bad_path)
}

/// The same, but with faults that outlast the timeouts of flows whose ends keep trying.
pub fn simulate_outages(seed: u64, overrides: Overrides) -> Result<Coverage, Violation> {
    play(World::for_outages(seed, overrides), World::run_outages)
}

/// The same as [`simulate`], while an operator keeps changing the size of the tables and the number of copies.
pub fn simulate_growth(seed: u64, overrides: Overrides) -> Result<Coverage, Violation> {
    with_each_traffic(seed, |traffic| play(World::new(seed, overrides, traffic), World::run_growth))
}

/// The usual faults with plain traffic, while heavy subscribers make shards move between workers and nodes.
pub fn simulate_heat(seed: u64, overrides: Overrides) -> Result<Coverage, Violation> {
    let overrides = Overrides { shards: overrides.shards.or(Some(heat::SHARDS)), ..overrides };
    play(World::new(seed, overrides, Traffic::Plain), World::run_heat)
}

/// The same as [`simulate`], while the nodes run two releases and an operator finishes the upgrade.
pub fn simulate_upgrade(seed: u64, overrides: Overrides) -> Result<Coverage, Violation> {
    with_each_traffic(seed, |traffic| play(World::new(seed, overrides, traffic), World::run_upgrade))
}

/// The usual faults with mixed traffic, while subscribers are moved among classes and pools.
pub fn simulate_classes(seed: u64, overrides: Overrides) -> Result<Coverage, Violation> {
    play(World::with_classes(seed, overrides, |_| {}), World::run)
}

/// The usual faults with plain traffic of both families, in wide records.
pub fn simulate_ipv6(seed: u64, overrides: Overrides) -> Result<Coverage, Violation> {
    play(World::with_ipv6(seed, overrides, None), World::run)
}

/// The same with NAT64 too. Some seeds are run again with mixed traffic through it.
pub fn simulate_nat64(seed: u64, overrides: Overrides) -> Result<Coverage, Violation> {
    with_each_traffic(seed, |traffic| match traffic {
        Traffic::Mixed => play(World::with_clats(seed, overrides), World::run),
        _ => play(World::with_ipv6(seed, overrides, Some(plain::NAT64_PREFIX)), World::run),
    })
}

/// The usual faults with mixed traffic, from DS-Lite homes that all have the same address.
pub fn simulate_ds_lite(seed: u64, overrides: Overrides) -> Result<Coverage, Violation> {
    play(World::with_realms(seed, overrides, setup::Realms::Softwires), World::run)
}

/// The same from the subscribers of numbered realms.
pub fn simulate_realms(seed: u64, overrides: Overrides) -> Result<Coverage, Violation> {
    play(World::with_realms(seed, overrides, setup::Realms::Numbered), World::run)
}

fn with_each_traffic(
    seed: u64,
    run: impl Fn(Traffic) -> Result<Coverage, Violation>,
) -> Result<Coverage, Violation> {
    let plain = run(Traffic::Plain)?;
    if !seed.is_multiple_of(MIXED_SEEDS) {
        return Ok(plain);
    }
    Ok(plain.merged(&run(Traffic::Mixed)?.starting_with(Situation::PortShared)))
}

fn play(mut world: World, scenario: impl FnOnce(&mut World) -> Verdict) -> Result<Coverage, Violation> {
    match scenario(&mut world) {
        Ok(()) => Ok(world.coverage),
        Err(violation) => Err(Violation { history: world.history(), ..violation }),
    }
}
