//! Asks a fencing agent whether the servers that closed shards wait for have power, and forgets those that have none.
//!
//! A server that is off has lost its memory, so that is as good as an operator's word (rule 11). One that is on may have the
//! last copy however long it is silent, so no power is ever cut, and no timer gives up.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use keel_cluster::Registration;
use keel_etcd::Etcd;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::warn;

use super::control_thread::ControlThread;
use super::handle::Handle;
use crate::config::{Config, Fencing};
use crate::fence_agent::{Power, UNLISTED, ask};
use crate::process::{block_on, spawn};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Between two questions about one server, from all nodes together. A management controller takes few sessions at once.
const BETWEEN_QUESTIONS: Duration = Duration::from_secs(1);
/// How often a node has the agent find its own server on: while that works, and while it does not.
const SELF_TEST_EVERY: Duration = Duration::from_secs(600);
const FAILED_SELF_TEST_EVERY: Duration = Duration::from_secs(10);

/// A warning for each node about which the agent tells nothing, by its name.
#[derive(Clone, Default)]
pub(super) struct FencingFaults(Arc<Mutex<BTreeMap<String, String>>>);

impl FencingFaults {
    pub fn warnings(&self) -> Vec<String> {
        self.0.lock().expect("a panic ends the process").values().cloned().collect()
    }

    fn note(&self, node: &str, fault: Option<String>) {
        let mut faults = self.0.lock().expect("a panic ends the process");
        let Some(fault) = fault else { return drop(faults.remove(node)) };
        let warning = format!("fencing does not work for {node}: {fault}; see docs/operate/fencing.md");
        if faults.insert(node.to_owned(), warning.clone()).is_none() {
            warn!("{warning}");
        }
    }

    fn keep_only(&self, is_kept: impl Fn(&str) -> bool) {
        self.0.lock().expect("a panic ends the process").retain(|node, _| is_kept(node));
    }
}

#[derive(Clone)]
struct Fencer {
    settings: Arc<Fencing>,
    own_name: String,
    etcd: Etcd,
    node: Handle,
    faults: FencingFaults,
}

/// Starting a program can hang with its disk, so this has a thread of its own.
pub(super) fn start(config: &Config, etcd: &Etcd, node: Handle, faults: FencingFaults) -> Result<()> {
    let Some(settings) = config.fencing.clone().map(Arc::new) else { return Ok(()) };
    let (own_name, etcd) = (config.node.name.clone(), etcd.clone());
    let fencer = Fencer { settings, own_name, etcd, node, faults };
    spawn("fencing", move || {
        let outcome = block_on(async { Ok(tokio::join!(fencer.watch(), fencer.test_itself())) });
        fencer.faults.note(&fencer.own_name, outcome.err().map(|error| format!("{error:#}")));
    })
}

impl Fencer {
    /// An agent that is needed once in years would otherwise be found broken just then.
    async fn test_itself(&self) {
        loop {
            let fault = match ask(&self.settings, &self.own_name).await {
                Ok(Power::On) => None,
                Ok(Power::Off) => {
                    Some("the agent calls it off while it runs, which could cost flows".to_owned())
                }
                Err(error) => Some(format!("{error:#}")),
            };
            let pause = if fault.is_some() { FAILED_SELF_TEST_EVERY } else { SELF_TEST_EVERY };
            self.faults.note(&self.own_name, fault);
            sleep(pause).await;
        }
    }

    async fn watch(&self) {
        let look = || self.node.inspect_control_thread(ControlThread::awaited);
        loop {
            sleep(LOOK_EVERY).await;
            let Some((awaited, nodes)) = look().await else { continue };
            let is_awaited = |node: &str| awaited.runs.iter().any(|run| run.name == node);
            let unknown: Vec<_> = nodes.into_iter().filter(|node| !self.settings.knows(node)).collect();
            self.faults.keep_only(|it| {
                it == self.own_name || is_awaited(it) || unknown.iter().any(|node| node == it)
            });
            unknown.iter().for_each(|node| self.faults.note(node, Some(UNLISTED.to_owned())));
            if !awaited.runs.is_empty() {
                sleep((2 * BETWEEN_QUESTIONS * awaited.observers as u32).mul_f64(rand::random())).await;
                let runs = look().await.into_iter().flat_map(|(awaited, _)| awaited.runs);
                runs.map(|run| self.clone().forget_if_off(run)).collect::<JoinSet<_>>().join_all().await;
            }
        }
    }

    /// `run` had registered before the question was put, so "off" means that it is over. The server may be on again by the
    /// time of the answer, and the write then fails, since it replaces nothing but that run.
    async fn forget_if_off(self, run: Registration) {
        let power = ask(&self.settings, &run.name).await;
        self.faults.note(&run.name, power.as_ref().err().map(|error| format!("{error:#}")));
        if power.is_ok_and(|power| power == Power::Off) {
            let gone = Registration { gone: true, ..run.clone() };
            // With no answer from etcd, the run is still awaited at the next look.
            if self.etcd.register(Some(&run), &gone).await.unwrap_or(false) {
                warn!(node = run.name, "its server is off, so it is forgotten, and no shard waits for it");
            }
        }
    }
}
