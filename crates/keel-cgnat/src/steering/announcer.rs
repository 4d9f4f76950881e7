//! Keeps BIRD's routes in step with the shards that this node owns, on a thread that nobody waits for.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread::{self, Thread};
use std::time::Duration;

use anyhow::{Context, Result};
use keel_functions::Plan;
use keel_state::{Entry, Member, ShardId};
use tracing::{info, warn};

use super::bird::Routes;
use crate::config::{Bgp, Config};

/// Between tries while BIRD is away, and between looks at a file that someone may have removed.
const LOOK_AGAIN: Duration = Duration::from_millis(500);
/// No entry has this epoch.
const NOT_OWNED: u32 = 0;

/// The control thread's end. It takes no lock and has no queue to fill.
pub(crate) struct Announcer {
    me: Member,
    /// For each shard, the epoch in which this node owns it.
    epochs: Arc<[AtomicU32]>,
    thread: Thread,
}

impl Announcer {
    /// Starts the thread if there is a `[bgp]` section. It first withdraws what an earlier run announced.
    pub fn start(
        config: &Config,
        me: Member,
        plan: impl Fn() -> Arc<Plan> + Send + 'static,
    ) -> Result<Option<Self>> {
        let Some(bgp) = config.bgp.clone() else { return Ok(None) };
        let epochs: Arc<[_]> = (0..config.cluster.shards).map(|_| AtomicU32::new(NOT_OWNED)).collect();
        let owned = epochs.clone();
        let thread = thread::Builder::new().name("bgp".to_owned()).spawn(move || run(&bgp, plan, &owned));
        Ok(Some(Self { me, epochs, thread: thread.context("cannot start a thread")?.thread().clone() }))
    }

    /// Takes in a shard's newest entry.
    pub fn adopt(&self, shard: ShardId, entry: &Entry) {
        let epoch = if entry.owner == self.me { entry.epoch.0 } else { NOT_OWNED };
        if self.epochs[shard.index()].swap(epoch, Ordering::Relaxed) != epoch {
            self.thread.unpark();
        }
    }
}

fn run(bgp: &Bgp, plan: impl Fn() -> Arc<Plan>, epochs: &[AtomicU32]) {
    let (mut file, mut complaint) = (Routes::new("bgp", &bgp.routes_file, &bgp.bird_socket), None);
    loop {
        let outcome = file.set(&routes(&plan(), epochs.iter().map(|epoch| epoch.load(Ordering::Relaxed))));
        let trouble = outcome.err().map(|error| format!("{error:#}"));
        if trouble != complaint {
            match &trouble {
                Some(trouble) => warn!("BGP routes may be stale, which costs hand-offs: {trouble}"),
                None => info!("BIRD has the routes again"),
            }
            complaint = trouble;
        }
        thread::park_timeout(LOOK_AGAIN);
    }
}

/// Routers prefer the lowest MED, so it falls as the epoch grows. They never see `unreachable`: BGP carries
/// the next hop that BIRD's configuration names.
fn routes(plan: &Plan, epochs: impl Iterator<Item = u32>) -> String {
    let mut text = String::new();
    for (shard, epoch) in (0..).zip(epochs).filter(|&(_, epoch)| epoch != NOT_OWNED) {
        let med = u32::MAX - epoch;
        for prefix in plan.routes_to(ShardId(shard)) {
            text += &format!(
                "route {prefix} unreachable {{ bgp_med = {med}; }}; # shard {shard}, epoch {epoch}\n"
            );
        }
    }
    text
}
