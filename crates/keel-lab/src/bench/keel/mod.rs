//! Keel as the bench's subject.

mod listing;
mod operator;
mod settings;

use anyhow::Result;
use jiff::Timestamp;
use keel_load::frame::Packet;
use keel_load::net::Generator;
use keel_load::workload::Direction;
use keel_load::{Listing, Nanos, Side};
use serde_json::Value;

pub use self::operator::{Operator, shard_of};
pub use self::settings::settings_for;
use super::subject::{Blow, Health, Silence, Subject};
use crate::Cluster;
use crate::cluster::{Event, Fabric};
use crate::system::wait;

/// A cluster on this machine.
pub struct Local {
    pub cluster: Cluster,
    /// On rings: the switch between the nodes.
    pub fabric: Option<Fabric>,
    pub operator: Operator,
    pub direct: bool,
    /// The yardstick's backups hold nothing, whatever they report.
    pub replicates: bool,
}

impl Subject for Local {
    fn wait_until_ready(&self, generator: &Generator) -> Result<()> {
        self.cluster.start()?;
        self.cluster.wait_until_settled()?;
        if self.direct {
            self.operator.follow_map(generator)?;
        }
        self.operator.wait_until_ready(generator, wait::PATIENCE).map(drop)
    }

    fn suffer(&self, blow: Blow) -> Result<()> {
        let (cluster, nodes) = (&self.cluster, self.cluster.nodes());
        let cut = |target: usize, others: &[usize], direction| match direction {
            Direction::Both => cluster.split(&[target], others),
            Direction::Out => cluster.cut_one_way(&[target], others),
            Direction::In => cluster.cut_one_way(others, &[target]),
        };
        let all: Vec<_> = (0..nodes).collect();
        match blow {
            Blow::Kill(node) | Blow::Destroy(node) => cluster.kill(node),
            Blow::Restart(node) => cluster.restart(node),
            Blow::Pause(node) => cluster.pause(node),
            Blow::Resume(node) => cluster.resume(node),
            Blow::Isolate(node, Direction::Both) => cluster.cut(node),
            Blow::Isolate(node, direction) => {
                cut(node, &[&all[..node], &all[node + 1..]].concat(), direction)
            }
            Blow::Cut(node, peer, direction) => cut(node, &[peer], direction),
            Blow::Lose(loss) => cluster.lose(loss),
            Blow::Split => cluster.split(&all[..nodes / 2], &all[nodes / 2..]),
            Blow::Heal => cluster.heal_all(),
        }?;
        self.fabric.iter().try_for_each(|fabric| fabric.copy_faults(cluster))
    }

    fn suffer_together(&self, blows: &[Blow]) -> Result<()> {
        let killed = blows.iter().map(|&blow| if let Blow::Kill(node) = blow { Some(node) } else { None });
        let Some(nodes) = killed.collect::<Option<Vec<_>>>() else {
            return blows.iter().try_for_each(|&blow| self.suffer(blow));
        };
        self.cluster.kill_together(&nodes)?;
        self.fabric.iter().try_for_each(|fabric| fabric.copy_faults(&self.cluster))
    }

    fn leader(&self) -> Result<usize> {
        self.cluster.wait_for_etcd_leader()
    }

    fn health(&self) -> Option<Health> {
        let mut health = self.operator.health().filter(|_| self.replicates)?;
        for (node, counters) in health.counters.iter_mut().enumerate() {
            counters.extend(self.fabric.iter().flat_map(|fabric| fabric.counters(node)));
        }
        Some(health)
    }

    fn processes(&self) -> Vec<Vec<u32>> {
        let pids = |node| self.cluster.daemons(node).into_iter().filter_map(|daemon| daemon.pid()).collect();
        // Each member of etcd has an attendant.
        crate::system::with_children((0..self.cluster.nodes()).map(pids).collect())
    }

    fn troubles(&self) -> Vec<String> {
        let powered_off = self.cluster.switch().links().map(|links| links.powered_off).unwrap_or_default();
        let powered = (0..self.cluster.nodes()).filter(|node| !powered_off.contains(node));
        let daemons = powered.flat_map(|node| self.cluster.daemons(node));
        let exits = daemons.filter_map(|daemon| daemon.check_alive().err()).map(|exit| exit.to_string());
        exits.chain(self.operator.warnings()).collect()
    }

    fn silences(&self, generator: &Generator) -> Vec<Silence> {
        let silence = |Event { node, last_heard, details }| {
            let ago = Timestamp::now().duration_since(last_heard).unsigned_abs();
            let step =
                |(name, ms): (String, Value)| Some((name.strip_suffix("_ms")?.to_owned(), ms.as_f64()?));
            let last_heard = generator.now().saturating_sub(ago.as_nanos() as Nanos);
            Silence { node, last_heard, steps_ms: details.into_iter().filter_map(step).collect() }
        };
        self.cluster.events().unwrap_or_default().into_iter().map(silence).collect()
    }

    fn explain(&self, side: Side, packet: &Packet) -> Option<String> {
        let side = if side == Side::Inside { "inside" } else { "outside" };
        let words = format!("explain --side {side} {packet}");
        let answer =
            self.cluster.keel().and_then(|mut keel| self.cluster.admin().run(keel.args(words.split(' '))));
        let answer = answer.unwrap_or_else(|error| format!("{error:#}"));
        let lines = answer.lines().map(|line| Vec::from_iter(line.split_whitespace()).join(" "));
        Some(format!("`keel {words}` says: {}", Vec::from_iter(lines).join("; ")))
    }

    fn list(&self, generator: &Generator) -> Result<Option<Listing>> {
        self.operator.list(generator, |_| true).map(Some)
    }
}
