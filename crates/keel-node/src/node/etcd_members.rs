//! What would keep etcd from taking the next failover, for `keel status`: a member that is out or has no guard or attendant, slow
//! timers, a second etcd, or a lack of space.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use keel_etcd::{Error, Etcd, Listed, LocalMember};
use tokio::time::{sleep, timeout};
use tracing::{error, info};

use crate::admin::{Absence, EtcdRole};
use crate::config::{Config, EtcdPort};
use crate::etcd_guard::{election_timeout_ms, is_attended, is_guarded};

const ALARMS_EVERY: Duration = Duration::from_secs(2);
/// A trial write goes through etcd's log, so it is made before only one in so many looks at the alarms.
const TRIAL_WRITE_EVERY: usize = 15;
const MEMBERS_EVERY: Duration = Duration::from_secs(1);
/// A member that has had no leader at so many looks in a row is not merely in an election.
const LEADERLESS_LOOKS: u32 = 3;
const OWN_MEMBER_EVERY: Duration = Duration::from_millis(200);
/// Longer than an election.
const OWN_MEMBER_PATIENCE: Duration = Duration::from_millis(300);
const CENSUS_EVERY: Duration = Duration::from_secs(2);
/// An attendant that has been silent at so many of those in a row is not merely starting.
const UNATTENDED_LOOKS: u32 = 3;
/// An election takes up to two timeouts, and as long again if the vote is split. That must fit in 300 ms.
const LONGEST_ELECTION_TIMEOUT_MS: u64 = 74;

#[derive(Clone, Default)]
pub(super) struct EtcdMembers(Arc<Mutex<Findings>>);

#[derive(Default)]
struct Findings {
    /// The members that cannot be followed, by URL.
    lost: BTreeMap<String, Absence>,
    /// The member on this server, while it has no leader.
    leaderless: Option<String>,
    alarms: BTreeSet<String>,
    /// Why etcd, which answers, does not tell its alarms.
    alarms_refused: Option<String>,
    /// The warnings about how each member was started. It is asked again whenever it has been lost.
    starts: BTreeMap<String, Vec<String>>,
    /// The warnings of the last census.
    census: BTreeSet<String>,
}

impl EtcdMembers {
    pub fn note_reached(&self, url: &str) {
        self.lock().lost.remove(url);
    }

    pub fn note_lost(&self, url: &str, error: &Error) {
        self.lock().starts.remove(url);
        if matches!(error, Error::NoMember) {
            return self.note_reached(url);
        }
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

    /// Each member by its name, or none while etcd is out of reach.
    pub fn states(&self, etcd: &Etcd) -> BTreeMap<String, EtcdRole> {
        let out = self.out();
        let role = |member: &Listed| match member.endpoint.as_ref().is_none_or(|url| out.contains_key(url)) {
            _ if !member.votes => EtcdRole::Learner,
            true => EtcdRole::Out,
            false => EtcdRole::Voter,
        };
        etcd.listed().iter().map(|member| (member.name.clone(), role(member))).collect()
    }

    /// A warning for each.
    pub fn alarms(&self) -> BTreeSet<String> {
        self.lock().alarms.clone()
    }

    /// Of all but the alarms, and the members that are out.
    pub fn warnings(&self) -> BTreeSet<String> {
        let findings = self.lock();
        let blind = findings.alarms_refused.iter().map(|why| {
            format!("etcd does not tell its alarms ({why}), so it could fill up unnoticed; if it has roles, give the nodes `root`")
        });
        findings.starts.values().flatten().cloned().chain(blind).chain(findings.census.clone()).collect()
    }

    /// Looks for a second etcd, and whether this server's member has its attendant. That member may be of an etcd that no URL in
    /// `cluster.etcd` leads to, so it is asked too.
    pub async fn take_censuses(self, etcd: Etcd, config: Config) {
        let (server, cluster) = (config.node.address, &config.cluster);
        let (url, mut unattended_looks) = (EtcdPort::Clients.url(server, cluster), 0u32);
        let attendant = EtcdPort::Guards.on(server, cluster);
        let own = match config.managed_etcd {
            Some(_) => LocalMember::new(&url, config.etcd_tls.as_ref(), &cluster.name).await.ok(),
            None => None,
        };
        loop {
            sleep(CENSUS_EVERY).await;
            let status = async { timeout(OWN_MEMBER_PATIENCE, own.as_ref()?.status()).await.ok()?.ok() };
            let (status, mut census) = tokio::join!(status, etcd.census());
            census.0.extend(status.map(|status| (url.clone(), status)));
            let is_unattended = status.is_some() && !is_attended(attendant).await;
            unattended_looks = if is_unattended { unattended_looks.saturating_add(1) } else { 0 };
            let unattended = (unattended_looks >= UNATTENDED_LOOKS).then(|| {
                format!(
                    "the member of etcd at {url} has no attendant that answers, so a dead member may not be replaced; \
                     restart `keel-etcd` there"
                )
            });
            let found: BTreeSet<_> =
                census.check().err().iter().map(Error::to_string).chain(unattended).collect();
            let known = std::mem::replace(&mut self.lock().census, found.clone());
            found.difference(&known).for_each(|warning| error!("{warning}"));
        }
    }

    /// Asks each member how it was started.
    pub async fn watch_guards(self, etcd: Etcd) {
        loop {
            for url in &etcd.endpoints() {
                let is_due = |findings: &Findings| {
                    !findings.lost.contains_key(url) && !findings.starts.contains_key(url)
                };
                if is_due(&self.lock()) {
                    let warnings = match etcd.command_line(url).await {
                        Ok(command) => judge_start(url, &command),
                        Err(Error::Silent) => continue,
                        // A proxy may pass nothing but gRPC.
                        Err(_) => Vec::new(),
                    };
                    let mut findings = self.lock();
                    if is_due(&findings) {
                        findings.starts.insert(url.clone(), warnings);
                    }
                }
            }
            sleep(MEMBERS_EVERY).await;
        }
    }

    /// Does what may bring back a member that is out.
    pub async fn assist_members(self, etcd: Etcd, server: Ipv4Addr) {
        let mut leaderless_looks = 0u32;
        loop {
            sleep(MEMBERS_EVERY).await;
            if self.lock().lost.is_empty() {
                leaderless_looks = 0;
                continue;
            }
            // From etcd 3.6 on, a member that has been sent a snapshot refuses clients until it applies an entry.
            let (_, have_leaders) = tokio::join!(etcd.try_writing(), etcd.have_leaders());
            // A member that answers here and has no leader is cut off from that leader, and falls ever further behind. The
            // member on this server may well reach both. If not, a second handover would do no better.
            let is_split = have_leaders.contains(&true) && have_leaders.contains(&false);
            leaderless_looks = if is_split { leaderless_looks.saturating_add(1) } else { 0 };
            if leaderless_looks == LEADERLESS_LOOKS {
                match etcd.lead_from(server).await {
                    Ok(()) => info!(
                        "a member of etcd does not reach its leader, so the member on this server leads now"
                    ),
                    // etcd calls a handover off if either member stalls for an election timeout.
                    Err(_) => leaderless_looks = 0,
                }
            }
        }
    }

    /// After a cut, a member stays out for longer than its node, while TCP backs off. An operator who waits for a clean
    /// status before the next restart must see that, and for all nodes to look this often would cost too much.
    pub async fn watch_own_member(self, etcd: Etcd, server: Ipv4Addr) {
        loop {
            let own = etcd.check_member_at(server, OWN_MEMBER_PATIENCE).await;
            self.lock().leaderless = own.and_then(|(url, has_leader)| (!has_leader).then_some(url));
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
            let alarms = match etcd.alarms().await {
                // An outage looks like a refusal, but does not have a read succeed between two of them.
                Err(Error::Refused(_)) if etcd.probe().await.is_ok() => etcd.alarms().await.map_err(Some),
                answer => answer.or(Err(None)),
            };
            self.lock().alarms_refused = match &alarms {
                Err(Some(Error::Refused(why))) => Some(why.clone()),
                _ => None,
            };
            let Ok(alarms) = alarms else { continue };
            let warning = |alarm| {
                format!(
                    "etcd refuses writes with the alarm {alarm}, so a failure now would stall shards; see \"etcd is full\" \
                     in docs/operate/etcd-recovery.md"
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

fn judge_start(url: &str, command: &[String]) -> Vec<String> {
    let unguarded = (!is_guarded(command)).then(|| {
        format!(
            "the member of etcd at {url} was started without `keel guard-etcd`, so with an old disk it could take etcd \
             back in time, and flows with it; start it as docs/start/deploy.md does"
        )
    });
    let slow = election_timeout_ms(command).filter(|&ms| ms > LONGEST_ELECTION_TIMEOUT_MS).map(|ms| {
        format!(
            "the member of etcd at {url} has an election timeout of {ms} ms, so the failure of its leader's server could stop \
             flows for over 300 ms; lower that to {LONGEST_ELECTION_TIMEOUT_MS} or less (it is five times `etcd.heartbeat_ms`), \
             and restart the member"
        )
    });
    unguarded.into_iter().chain(slow).collect()
}
