//! Takes up what `keel apply` stores.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use anyhow::Result;
use keel_cluster::Registration;
use keel_etcd::Etcd;
use tracing::{error, info};

use super::mailbox::Sender;
use super::worker::Command;
use crate::config::{Config, policy};
use crate::function::Plan;

/// The newest plan that this node has.
#[derive(Clone)]
pub(super) struct CurrentPlan(Arc<Mutex<Current>>);

struct Current {
    plan: Arc<dyn Plan>,
    /// The stored policy that it was last found to have. Every member of etcd tells of each version, and no failover is written while one
    /// is compiled.
    text: Vec<u8>,
    since: Instant,
    /// Whether etcd has gone back to before it.
    is_lost: bool,
    /// The version that a trial goes back to, and its text. etcd's history may be lost before the trial ends.
    before_trial: Option<(u64, String)>,
}

impl CurrentPlan {
    pub fn new(plan: Arc<dyn Plan>) -> Self {
        Self(Arc::new(Mutex::new(Current {
            plan,
            text: Vec::new(),
            since: Instant::now(),
            is_lost: false,
            before_trial: None,
        })))
    }

    pub fn get(&self) -> Arc<dyn Plan> {
        self.lock().plan.clone()
    }

    pub fn is_lost_from_etcd(&self) -> bool {
        self.lock().is_lost
    }

    pub fn before_trial(&self) -> Option<(u64, String)> {
        self.lock().before_trial.clone()
    }

    /// Fetches that from etcd, if this node has never gone by it.
    pub async fn fetch_before_trial(&self, etcd: &Etcd) -> Option<()> {
        let version = self.get().policy().trial().filter(|_| self.lock().before_trial.is_none())?.back_to;
        let text = String::from_utf8(etcd.archived_policy(version).await.ok()??).ok()?;
        let mut current = self.lock();
        (current.plan.policy().trial()?.back_to == version)
            .then(|| current.before_trial = Some((version, text)))
    }

    /// Fails if the policy cannot be used. An etcd that was restored may offer an old one, which is ignored like an old map.
    pub fn learn(
        &self,
        stored: &[u8],
        config: &Config,
        nodes: &[Registration],
        workers: &[Sender<Command>],
    ) -> Result<()> {
        let mut current = self.lock();
        if !stored.is_empty() && current.text == stored {
            return Ok(());
        }
        let plan = policy::successor(&*current.plan, stored)?;
        if plan.policy().version == current.plan.policy().version {
            current.text = stored.to_vec();
        }
        if plan.policy().version > current.plan.policy().version {
            let plan = config.check_stored_pool(plan, nodes)?;
            plan.check_needs()?;
            info!(version = plan.policy().version, "a new policy is in force");
            for worker in workers {
                let plan = plan.clone();
                worker.send(Command::Drive(Box::new(move |engine, _| engine.set_plan(&*plan))));
            }
            let replaced = current.plan.policy();
            let before_trial =
                plan.policy().trial().and_then(|trial| match trial.back_to == replaced.version {
                    true => Some((replaced.version, policy::text(replaced))),
                    false => current.before_trial.clone().filter(|(version, _)| *version == trial.back_to),
                });
            *current =
                Current { plan, text: stored.to_vec(), since: Instant::now(), is_lost: false, before_trial };
        }
        Ok(())
    }

    /// Compares it with all that etcd had at `asked_at` or later.
    pub fn check_stored(&self, asked_at: Instant, stored: Option<&[u8]>) {
        let Ok(stored) = stored.map(policy::parse).transpose() else { return };
        let mut current = self.lock();
        // A reading that began before another member told of the plan need not have it.
        if asked_at < current.since {
            return;
        }
        let is_lost = stored.map_or(0, |policy| policy.version) < current.plan.policy().version;
        if is_lost && !current.is_lost {
            error!(
                "etcd holds an older policy than this node; it is ignored until you run `keel restore-map`"
            );
        }
        current.is_lost = is_lost;
    }

    fn lock(&self) -> MutexGuard<'_, Current> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simple::tests::{FUNCTIONS_MADE, config};

    #[test]
    fn a_version_is_compiled_once_however_many_members_tell_of_it() {
        let config = config("[function]\nmost = 1");
        let current = CurrentPlan::new(config.plan.clone());
        let learn = |most: u32| {
            let stored = format!(r#"{{"version":2,"cluster":{{"copies":2}},"function":{{"most":{most}}}}}"#);
            let before = FUNCTIONS_MADE.get();
            (current.learn(stored.as_bytes(), &config, &[], &[]).is_ok(), FUNCTIONS_MADE.get() > before)
        };
        assert_eq!([2, 2, 3, 2].map(learn), [(true, true), (true, false), (false, true), (true, false)]);
    }
}
