//! Nodes that someone else started, as the bench's subject.
//!
//! Every slice injects the faults into its own machine, so all must find the same node for a role without talking to
//! each other. They go by the shards' holders and the shares of the traffic as these were when the run began.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use anyhow::{Context, Result, ensure};
use keel::config::Config;
use keel_load::Listing;
use keel_load::net::Generator;

use super::link;
use crate::bench::keel::Operator;
use crate::bench::options::{Options, Steering};
use crate::bench::subject::{Blow, Health, Subject};
use crate::cluster::Loss;
use crate::cluster::etcd;
use crate::system::{command, run, wait};

pub struct Nodes<'a> {
    options: &'a Options,
    operator: Operator,
    /// By shard, as the run began.
    holders: Vec<Vec<usize>>,
    /// By part: its share of the new flows. With slices, that is about its node's share too.
    shares: Vec<f64>,
    /// By shard: the part that judges it.
    judges: OnceLock<Vec<usize>>,
    /// Killed, destroyed or paused.
    down: Mutex<BTreeSet<usize>>,
    pub destroyed: Destroyed,
}

/// The machines that the workload has destroyed so far.
#[derive(Clone, Default)]
pub struct Destroyed(Arc<Mutex<BTreeSet<usize>>>);

impl Destroyed {
    pub fn has(&self, node: usize) -> bool {
        lock(&self.0).contains(&node)
    }
}

impl<'a> Nodes<'a> {
    pub fn new(options: &'a Options, config: Config) -> Result<Self> {
        Ok(Self {
            options,
            operator: Operator::new(config, options.nodes.into())?,
            holders: Vec::new(),
            shares: Vec::new(),
            judges: OnceLock::new(),
            down: Mutex::default(),
            destroyed: Destroyed::default(),
        })
    }

    /// An earlier run's flows have this run's addresses, and their counters would be taken for breaches.
    pub fn check_empty(&self, generator: &Generator) -> Result<()> {
        let flows = self.operator.list(generator, |_| true)?.flows.len();
        ensure!(flows == 0, "the nodes already hold {flows} flows; restart them all, with an empty etcd");
        Ok(())
    }

    /// Each shard's, the owner first, at a moment when all are in place.
    pub fn settled_holders(&self, generator: &Generator) -> Result<Vec<Vec<usize>>> {
        self.operator.create(link::PATIENCE).context("start etcd and every node first")?;
        let health = self.operator.wait_until_ready(generator, link::PATIENCE);
        Ok(health.context("start etcd and every node first")?.holders)
    }

    /// For every part, once the one that leads has seen the cluster settle.
    pub fn connect(&mut self, holders: Vec<Vec<usize>>, generator: &Generator) -> Result<()> {
        self.holders = holders;
        wait::until("the nodes to be found", || self.operator.find())?;
        match self.options.steering {
            Steering::Direct => self.operator.follow_map(generator),
            Steering::Ecmp => Ok(()),
        }
    }

    pub fn expect_shares(&mut self, shares: Vec<f64>) {
        self.shares = shares;
    }

    /// Says, by shard, which part is to list and judge it.
    pub fn appoint(&self, judges: Vec<usize>) {
        self.judges.set(judges).expect("judges are chosen once");
    }

    pub fn judges(&self) -> &[usize] {
        self.judges.get().expect("judges are chosen before the first listing")
    }

    fn is_up(&self, node: usize) -> bool {
        !lock(&self.down).contains(&node)
    }
}

impl Subject for Nodes<'_> {
    fn wait_until_ready(&self, generator: &Generator) -> Result<()> {
        self.settled_holders(generator).map(drop)
    }

    fn suffer(&self, blow: Blow) -> Result<()> {
        let remote = &self.options.remote;
        match blow {
            Blow::Kill(node) | Blow::Pause(node) => _ = lock(&self.down).insert(node),
            Blow::Restart(node) | Blow::Resume(node) => _ = lock(&self.down).remove(&node),
            Blow::Destroy(node) => {
                remote.check_destroyable(node)?;
                lock(&self.down).insert(node);
                lock(&self.destroyed.0).extend(remote.slices.then_some(node));
            }
            _ => {}
        }
        let Some(program) = &remote.fault_command else { return Ok(()) };
        run(command(program).args(arguments(blow).split(' '))).map(drop)
    }

    fn leader(&self) -> Result<usize> {
        let leads = |&node: &usize| self.is_up(node) && etcd::says_it_leads(self.options.remote.at[node]);
        wait::until("etcd to elect a leader", || {
            (0..etcd::MEMBERS).find(leads).context("no member claims to be it")
        })
    }

    fn busiest(&self) -> Option<usize> {
        let nodes = (0..self.shares.len()).filter(|&node| self.options.remote.slices && self.is_up(node));
        nodes.max_by(|&one, &other| self.shares[one].total_cmp(&self.shares[other]))
    }

    fn holders(&self) -> Vec<Vec<usize>> {
        if !self.options.remote.slices {
            return self.health().unwrap_or_default().holders;
        }
        let up = |holders: &Vec<usize>| holders.iter().copied().filter(|&node| self.is_up(node)).collect();
        self.holders.iter().map(up).collect()
    }

    fn health(&self) -> Option<Health> {
        self.operator.health()
    }

    fn processes(&self) -> Vec<Vec<u32>> {
        Vec::new()
    }

    /// Only the shards that this part is to judge.
    fn list(&self, generator: &Generator) -> Result<Option<Listing>> {
        let (judges, part) = (self.judges().to_vec(), self.options.remote.part);
        judges
            .contains(&part)
            .then(|| self.operator.list(generator, move |shard| judges[shard] == part))
            .transpose()
    }
}

fn lock(nodes: &Mutex<BTreeSet<usize>>) -> MutexGuard<'_, BTreeSet<usize>> {
    nodes.lock().expect("nothing panics under this lock")
}

/// For `--fault-command`, as `docs/dev/bench.md` lists them.
fn arguments(blow: Blow) -> String {
    match blow {
        Blow::Kill(node) => format!("kill {node}"),
        Blow::Destroy(node) => format!("destroy {node}"),
        Blow::Restart(node) => format!("restart {node}"),
        Blow::Pause(node) => format!("pause {node}"),
        Blow::Resume(node) => format!("resume {node}"),
        Blow::Isolate(node, direction) => format!("isolate {node} {direction:?}").to_lowercase(),
        Blow::Cut(node, peer, direction) => format!("cut {node} {peer} {direction:?}").to_lowercase(),
        Blow::Lose(Loss { to, from, above, percent, .. }) => {
            let from = from.map_or("all".to_owned(), |from| from.to_string());
            format!("lose {to} {from} {} {percent}", above.unwrap_or(0))
        }
        Blow::Split => "split".to_owned(),
        Blow::Heal => "heal".to_owned(),
    }
}
