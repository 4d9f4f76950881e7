//! Takes up what `keel apply` stores.

use std::sync::{Arc, Mutex};

use keel_functions::Plan;
use tracing::{error, info};

use super::mailbox::Sender;
use super::worker::Command;
use crate::config::policy;

/// The newest plan that this node has.
#[derive(Clone)]
pub(super) struct CurrentPlan(Arc<Mutex<Arc<Plan>>>);

impl CurrentPlan {
    pub fn new(plan: Arc<Plan>) -> Self {
        Self(Arc::new(Mutex::new(plan)))
    }

    pub fn get(&self) -> Arc<Plan> {
        self.0.lock().expect("nothing panics under this lock").clone()
    }

    /// An etcd that was restored may offer an old policy, which is ignored like an old map.
    pub fn learn(&self, stored: &str, workers: &[Sender<Command>]) {
        let mut current = self.0.lock().expect("nothing panics under this lock");
        if policy::parse(stored).is_ok_and(|policy| policy.version <= current.policy().version) {
            return;
        }
        match policy::plan(&current, stored) {
            Ok(plan) => {
                info!(version = plan.policy().version, "a new policy is in force");
                workers.iter().for_each(|worker| worker.send(Command::Plan(plan.clone())));
                *current = plan;
            }
            Err(error) => error!("{error:#}; this node keeps the one that it has"),
        }
    }
}
