//! Nodes that someone else started, as the bench's subject.

use anyhow::{Context, Result, ensure};
use keel::config::Config;
use keel_load::Listing;
use keel_load::net::Generator;

use crate::bench::keel::Operator;
use crate::bench::options::{Options, Steering};
use crate::bench::subject::{Blow, Health, Subject};
use crate::cluster::Loss;
use crate::cluster::etcd;
use crate::system::{command, run, wait};

pub struct Nodes<'a> {
    options: &'a Options,
    operator: Operator,
}

impl<'a> Nodes<'a> {
    pub fn new(options: &'a Options, config: Config) -> Result<Self> {
        Ok(Self { options, operator: Operator::new(config, options.nodes.into())? })
    }

    /// An earlier run's flows have this run's addresses, and their counters would be taken for breaches.
    pub fn check_empty(&self, generator: &Generator) -> Result<()> {
        let flows = self.operator.list(generator)?.flows.len();
        ensure!(flows == 0, "the nodes already hold {flows} flows; restart them all, with an empty etcd");
        Ok(())
    }
}

impl Subject for Nodes<'_> {
    fn wait_until_ready(&self, generator: &Generator) -> Result<()> {
        self.operator.wait_until_ready(generator).context("start etcd and every node first")?;
        if self.options.steering == Steering::Direct {
            self.operator.follow_map(generator)?;
        }
        Ok(())
    }

    fn suffer(&self, blow: Blow) -> Result<()> {
        let Some(program) = &self.options.remote.fault_command else { return Ok(()) };
        run(command(program).args(arguments(blow).split(' '))).map(drop)
    }

    fn leader(&self) -> Result<usize> {
        let members = &self.options.remote.at[..etcd::MEMBERS];
        wait::until("etcd to elect a leader", || {
            members.iter().position(|&member| etcd::leads(member)).context("no member claims to be it")
        })
    }

    fn health(&self) -> Option<Health> {
        self.operator.health()
    }

    fn processes(&self) -> Vec<Vec<u32>> {
        Vec::new()
    }

    fn list(&self, generator: &Generator) -> Result<Option<Listing>> {
        self.operator.list(generator).map(Some)
    }
}

/// For `--fault-command`, as `docs/bench.md` lists them.
fn arguments(blow: Blow) -> String {
    match blow {
        Blow::Kill(node) => format!("kill {node}"),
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
