//! Undoes a change of the policy that was not confirmed in time. The command that made it may be long gone.

use std::time::Duration;

use keel_etcd::Etcd;
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::introspection::Introspection;
use crate::admin::Client;
use crate::commands::trial;
use crate::config::Config;

/// Each node has this long before the next tries too. Of two at once, etcd stores only one's version.
const TURN: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(super) async fn watch(config: Config, etcd: Etcd, introspection: Introspection) {
    tokio::join!(keep_the_way_back(&etcd, &introspection), undo_when_due(&config, &etcd, &introspection));
}

/// Keeps the version before a trial both in memory and in etcd, which may be wiped or restored.
async fn keep_the_way_back(etcd: &Etcd, introspection: &Introspection) {
    loop {
        sleep(LOOK_EVERY).await;
        introspection.plan.fetch_before_trial(etcd).await;
        if let Some((version, text)) = introspection.plan.before_trial()
            && etcd.archived_versions().await.is_ok_and(|kept| !kept.contains(&version))
            && let Err(error) = etcd.restore_archived(version, text.as_bytes()).await
        {
            warn!(version, "cannot put the policy from before a trial back in etcd: {error:#}");
            sleep(TURN).await;
        }
    }
}

/// The time counts on this node's own monotonic clock, so no wrong wall clock shortens or prolongs it.
async fn undo_when_due(config: &Config, etcd: &Etcd, introspection: &Introspection) {
    let (mut version, mut due_at) = (0, None);
    loop {
        sleep(LOOK_EVERY).await;
        let plan = introspection.plan.get();
        if std::mem::replace(&mut version, plan.policy().version) != version {
            due_at = plan.policy().trial().map(|it| Instant::now() + Duration::from_secs(it.seconds.into()));
        }
        let Some(overdue) = due_at.and_then(|at| Instant::now().checked_duration_since(at)) else { continue };
        let Some(view) = introspection.view().await.filter(|view| overdue >= TURN * view.turn()) else {
            continue;
        };
        match trial::undo(&Client::of(&view, config.credentials()), etcd, config, version).await {
            Ok(stored) => {
                stored.inspect(|by| {
                    warn!(version, by, "a change of the policy was not confirmed, and has been undone")
                });
                due_at = None;
            }
            Err(error) => {
                warn!(
                    version,
                    "cannot undo a change that was not confirmed: {error:#}; this node will try again"
                );
                due_at = Some(Instant::now() + TURN);
            }
        }
    }
}
