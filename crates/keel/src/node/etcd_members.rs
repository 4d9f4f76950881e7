//! What would keep etcd from taking the next failover, for `keel status`: a member that is out, or a lack of space.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use keel_etcd::{Error, Etcd};
use tokio::time::sleep;
use tracing::error;

use crate::admin::Absence;

const ALARMS_EVERY: Duration = Duration::from_secs(2);
/// A trial write goes through etcd's log, so it is made before only one in so many looks at the alarms.
const TRIAL_WRITE_EVERY: usize = 15;
const OWN_MEMBER_EVERY: Duration = Duration::from_millis(100);
/// Longer than an election.
const OWN_MEMBER_PATIENCE: Duration = Duration::from_millis(400);

#[derive(Clone, Default)]
pub(super) struct EtcdMembers(Arc<Mutex<Findings>>);

#[derive(Default)]
struct Findings {
    /// The members that cannot be followed, by URL.
    lost: BTreeMap<String, Absence>,
    /// The member on this server, while it has no leader.
    leaderless: Option<String>,
    alarms: BTreeSet<String>,
}

impl EtcdMembers {
    pub fn note_reached(&self, url: &str) {
        self.lock().lost.remove(url);
    }

    pub fn note_lost(&self, url: &str, error: &Error) {
        let absence = if matches!(error, Error::Stray(_)) { Absence::Stray } else { Absence::Silent };
        if self.lock().lost.insert(url.to_owned(), absence) != Some(absence) && absence == Absence::Stray {
            error!("{error}");
        }
    }

    pub fn out(&self) -> BTreeMap<String, Absence> {
        let findings = self.lock();
        let leaderless = findings.leaderless.iter().map(|url| (url.clone(), Absence::Silent));
        leaderless.chain(findings.lost.clone()).collect()
    }

    /// A warning for each.
    pub fn alarms(&self) -> BTreeSet<String> {
        self.lock().alarms.clone()
    }

    /// After a cut, a member stays out for longer than its node, while TCP backs off. An operator who waits for a clean
    /// status before the next restart must see that, and for all nodes to look this often would cost too much.
    pub async fn watch_own_member(self, etcd: Etcd, server: Ipv4Addr) {
        while let Some((url, has_leader)) = etcd.check_member_at(server, OWN_MEMBER_PATIENCE).await {
            self.lock().leaderless = (!has_leader).then(|| url.to_owned());
            sleep(OWN_MEMBER_EVERY).await;
        }
    }

    pub async fn watch_alarms(self, etcd: Etcd) {
        for look in (0..TRIAL_WRITE_EVERY).cycle() {
            sleep(ALARMS_EVERY).await;
            if look == 0 {
                // If it is refused for space, the alarm says so.
                _ = etcd.try_writing().await;
            }
            let Ok(alarms) = etcd.alarms().await else { continue };
            let warning = |alarm| {
                format!(
                    "etcd refuses writes with the alarm {alarm}, so a failure now would stall shards; see \"etcd is full\" \
                     in docs/etcd-recovery.md"
                )
            };
            let alarms: BTreeSet<_> = alarms.into_iter().map(warning).collect();
            let known = std::mem::replace(&mut self.lock().alarms, alarms.clone());
            alarms.difference(&known).for_each(|warning| error!("{warning}"));
        }
    }

    fn lock(&self) -> MutexGuard<'_, Findings> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
