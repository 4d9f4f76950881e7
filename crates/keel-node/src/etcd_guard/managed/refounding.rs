//! After a blackout from which a member does not return, founds a new etcd from the latest disk (rule 16).
//!
//! Most members' disks are here, so the latest has every committed write unless one of them is old. No disk can show that, so
//! the old etcd must not go on. A new one may, since nothing rests on the map once every node has restarted or is off: all flows
//! are lost, and every shard rests in full. What is left is the policy, which must not have been replaced. See [`judge`].
//! And the old etcd must never run again, which `keel-roster` sees to.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use keel_cluster::Registration;
use keel_etcd::Contents;
use keel_roster::{Rosters, Survey, choose_heir, is_outdated, logs_left_to, may_claim, may_found};
use keel_state::Format;
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::warn;

use super::super::member::Member;
use super::report::{self, Activity, Report, Reports};
use super::{own_disk, scratch};
use crate::config::EtcdHost;
use crate::fence_agent::{self, Power};
use crate::last_run::EndedRun;

/// Servers get their power back at different moments. One that is booting counts as on, and is waited for.
const GRACE: Duration = Duration::from_secs(10);
/// A management controller takes few sessions.
const BETWEEN_ATTEMPTS: Duration = Duration::from_secs(2);
/// The other guards hear of a claim at their next roll call.
const CLAIM_PATIENCE: Duration = Duration::from_secs(5);
/// The guards of a release that speaks this format heed heirs.
const FORMAT_WITH_HEIRS: Format = Format::of_runtime(15);

pub(super) struct Refounding {
    due_at: Instant,
    /// What this disk holds. It does not change while the guard waits.
    contents: Option<Contents>,
    /// What spoke against the last attempt.
    obstacle: Option<String>,
}

impl Refounding {
    pub fn new(host: &EtcdHost) -> Self {
        Self { due_at: Instant::now() + GRACE.min(host.etcd.remove_after()), contents: None, obstacle: None }
    }

    /// Unless the old etcd `is_stuck`, it only finishes a founding that was cut short.
    pub async fn attempt(
        &mut self,
        host: &EtcdHost,
        member: &Member,
        own: &watch::Sender<Report>,
        is_stuck: bool,
    ) -> Result<bool> {
        if Instant::now() >= self.due_at {
            match self.found_if_safe(host, member, own, is_stuck).await {
                Ok(true) => return Ok(true),
                outcome => self.obstacle = outcome.err().map(|error| format!("{error:#}")),
            }
            own.send_modify(|own| _ = own.heir.take_if(|heir| *heir == host.node.address));
            self.due_at = Instant::now() + BETWEEN_ATTEMPTS;
        }
        self.obstacle.clone().map_or(Ok(false), |obstacle| bail!(obstacle))
    }

    async fn found_if_safe(
        &mut self,
        host: &EtcdHost,
        member: &Member,
        told: &watch::Sender<Report>,
        is_stuck: bool,
    ) -> Result<bool> {
        let (me, own) = (host.node.address, &told.borrow().clone());
        let listed = own.rosters().map(Rosters::servers).unwrap_or_default();
        let mut servers = BTreeSet::from_iter(listed.iter().copied());
        let Some(Survey { estates, .. }) = survey(host, own, &servers).await.0 else { return Ok(false) };
        if !may_claim(me, &estates) || !is_stuck && logs_left_to(me, &estates) == 0 {
            return Ok(false);
        }
        let stored = &*match &mut self.contents {
            Some(contents) => contents,
            none => none.insert(scratch::read(host, member).await?),
        };
        ensure!(stored.is_confirmed(), "this etcd was never confirmed");
        servers.extend(candidates(host.seeds(), stored));
        let examine = async || {
            let (survey, reports) = survey(host, own, &servers).await;
            if let Some(&old) = listed.iter().find(|it| !heeds_heirs(**it, reports.given.get(it), stored)) {
                bail!("{} has yet to be upgraded", host.name_of(old));
            }
            let ended = ended_runs(host, stored, &reports).await?;
            let survey = survey.context("a member runs")?;
            if let Some(server) = without_a_node(&survey.absent, stored) {
                bail!("{server} does not answer, and has no node that a `[fencing]` agent could find off");
            }
            ensure!(
                !is_outdated(&own.disk, &survey.estates),
                "a server that it does not list has a later log"
            );
            judge(stored, &Vec::from_iter(estates.keys().copied()), &ended)?;
            Ok(survey)
        };
        if let Some(rivals) = examine().await?.rivals(me) {
            let names = Vec::from_iter(rivals.into_iter().map(|server| host.name_of(server))).join(", ");
            bail!("{names} may have another etcd, or a later one than any disk here knows of");
        }
        let inherit = async {
            // That took its time. If a member has come back, the old etcd can go on, and the ports need not rest in full.
            let is_unchanged = |now: Survey| listed.iter().all(|it| now.estates.get(it) == estates.get(it));
            if !survey(host, own, &servers).await.0.is_some_and(is_unchanged) {
                return Ok(false);
            }
            told.send_modify(|own| own.heir = Some(me));
            let began = Instant::now();
            let suffices = |now: &Survey| may_found(me, now);
            while !survey(host, own, &servers).await.0.as_ref().is_some_and(suffices) {
                ensure!(
                    began.elapsed() < CLAIM_PATIENCE,
                    "too few other guards have left their logs to this one"
                );
                sleep(CLAIM_PATIENCE / 100).await;
            }
            // Until the logs were left, another founder could have had them. So it is now that the silent must be found off.
            let now = examine().await?;
            Ok(suffices(&now)
                && survey(host, own, &servers).await.0.is_some_and(|last| {
                    suffices(&last) && last.absent.iter().all(|it| now.absent.contains(it))
                }))
        };
        let has_founded = scratch::found(host, member, inherit).await?;
        if has_founded {
            warn!(
                "the guard has founded a new etcd from this disk, since every node has restarted or is off"
            );
        }
        Ok(has_founded)
    }
}

/// Leaves this server's log for good to one of the `waiting` servers, if that claims it.
pub(super) async fn heed_claims(
    host: &EtcdHost,
    own: &watch::Sender<Report>,
    waiting: impl Iterator<Item = Ipv4Addr>,
) -> Result<()> {
    let others = report::ask(host, waiting).await.estates(own.borrow().etcd_id);
    let Some(heir) = own.borrow().estate().and_then(|own| choose_heir(&own, &others)) else { return Ok(()) };
    own_disk::leave_to(heir, &host.etcd.data_dir)?;
    own.send_modify(|own| own.heir = Some(heir));
    warn!("the guard leaves this member's log to {}, which founds a new etcd", host.name_of(heir));
    Ok(())
}

fn nodes(stored: &Contents) -> impl Iterator<Item = &Registration> {
    stored.registrations.iter().filter(|node| !node.gone)
}

/// The servers that an attendant may have added since. One of the `seeds` needs no node for that, unless its node was forgotten.
fn candidates(seeds: impl Iterator<Item = Ipv4Addr>, stored: &Contents) -> BTreeSet<Ipv4Addr> {
    let is_new = |seed: &Ipv4Addr| stored.registrations.iter().all(|node| node.address.ip() != seed);
    seeds.filter(is_new).chain(nodes(stored).map(|node| *node.address.ip())).collect()
}

fn without_a_node(servers: &[Ipv4Addr], stored: &Contents) -> Option<Ipv4Addr> {
    servers.iter().copied().find(|server| nodes(stored).all(|node| node.address.ip() != server))
}

/// There is no survey while one of the `servers` runs a member.
async fn survey(host: &EtcdHost, own: &Report, servers: &BTreeSet<Ipv4Addr>) -> (Option<Survey>, Reports) {
    let reports = report::ask(host, servers.iter().copied()).await;
    let survey = Survey {
        estates: reports.estates(own.etcd_id),
        strangers: reports.strangers(own.etcd_id),
        absent: servers.iter().copied().filter(|server| !reports.given.contains_key(server)).collect(),
    };
    ((!reports.given.values().any(Report::runs)).then_some(survey), reports)
}

/// Beside a member's guard that does not, a founding that was begun might never end, and the logs that were left to it would be
/// missing from the old etcd. A server that is off is judged by its node.
fn heeds_heirs(server: Ipv4Addr, report: Option<&Report>, stored: &Contents) -> bool {
    let mut nodes = nodes(stored).filter(|node| *node.address.ip() == server);
    match report {
        Some(report) => report.heeds_heirs,
        None => nodes.all(|node| node.formats.newest.includes(FORMAT_WITH_HEIRS)),
    }
}

/// What each node that has restarted noted last, by its server. It fails unless all the others are off.
async fn ended_runs(
    host: &EtcdHost,
    stored: &Contents,
    reports: &Reports,
) -> Result<BTreeMap<Ipv4Addr, EndedRun>> {
    let mut ended = BTreeMap::new();
    for Registration { name, address, .. } in nodes(stored) {
        match reports.given.get(address.ip()).map(|report| report.activity) {
            Some(Activity::Waits { node: Some(run), .. }) => _ = ended.insert(*address.ip(), run),
            Some(Activity::Waits { .. }) => bail!("{name} is not known to have restarted"),
            Some(Activity::Runs { .. }) => bail!("a member runs on {name}'s server"),
            None => {
                let fencing = host
                    .fencing
                    .as_ref()
                    .with_context(|| format!("no `[fencing]` agent can tell whether {name} is off"))?;
                ensure!(
                    fence_agent::ask(fencing, name).await? == Power::Off,
                    "{name} has power, and does not answer"
                );
            }
        }
    }
    Ok(ended)
}

/// Fails unless the policy in `stored` is the last that was applied, even if any one of the servers with `disks` has gone back
/// as a whole.
///
/// `keel apply` succeeds only once every shard has a new entry (rule 17), and only the nodes that an entry lists rewrite it. So it
/// is enough that one shard lists only nodes which are here, on other servers, and have seen nothing that `stored` lacks.
fn judge(stored: &Contents, disks: &[Ipv4Addr], ended: &BTreeMap<Ipv4Addr, EndedRun>) -> Result<()> {
    for node in nodes(stored) {
        // The note of an earlier run is on a disk that has gone back, or beside a node that runs and cannot write it.
        let Some(noted) = ended.get(node.address.ip()) else { continue };
        ensure!(
            noted.run == node.member && noted.revision <= stored.revision,
            "what {} last noted does not fit this disk, so one of the two is old, and the policy may have been replaced",
            node.name
        );
    }
    for suspect in disks {
        let is_witness =
            |member| ended.iter().any(|(server, noted)| server != suspect && noted.run == member);
        ensure!(
            stored.entries.iter().any(|(_, entry)| entry.listed().all(is_witness)),
            "if the disk at {suspect} were old, the policy could have been replaced with no other node here knowing of it"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use keel_state::testing::{first_entry, member};
    use keel_state::{Formats, ShardId};

    use super::*;

    const REVISION: i64 = 40;

    fn server(node: usize) -> Ipv4Addr {
        (node as u32).into()
    }

    fn stored(nodes: usize, shards: &[[usize; 2]]) -> Contents {
        let mut stored = Contents::default();
        stored.revision = REVISION;
        stored.registrations = (0..nodes)
            .map(|it| Registration::new(member(it), "n", SocketAddrV4::new(server(it), 1), 1))
            .collect();
        stored.entries = shards.iter().map(|holders| (ShardId(0), first_entry(holders))).collect();
        stored
    }

    fn last_run(node: usize) -> (Ipv4Addr, EndedRun) {
        (server(node), EndedRun { run: member(node), revision: REVISION })
    }

    /// Nodes 0 and 1 are back with etcd's disks, and node 2 is off.
    fn judged(nodes: usize, shards: &[[usize; 2]], change: impl Fn(&mut EndedRun)) -> bool {
        let mut ended: BTreeMap<_, _> = (0..nodes).filter(|&node| node != 2).map(last_run).collect();
        ended.values_mut().last().into_iter().for_each(change);
        judge(&stored(nodes, shards), &[server(0), server(1)], &ended).is_ok()
    }

    #[test]
    fn each_disk_needs_a_shard_that_is_wholly_on_other_servers_that_are_here() {
        assert!(judged(4, &[[0, 3], [1, 3], [0, 2]], |_| {}));
        assert!(!judged(4, &[[0, 3], [2, 3], [0, 1]], |_| {}));
        assert!(!judged(3, &[[0, 1], [1, 2], [2, 0]], |_| {}));
    }

    #[test]
    fn a_server_of_cluster_etcd_that_never_had_a_node_must_answer() {
        let mut stored = stored(4, &[]);
        stored.registrations[0].gone = true;
        let asked = Vec::from_iter(candidates([0, 1, 9].map(server).into_iter(), &stored));
        assert_eq!(asked, [1, 2, 3, 9].map(server));
        assert_eq!(without_a_node(&asked, &stored), Some(server(9)));
    }

    #[test]
    #[should_panic = "it must answer"]
    fn open_bug_a_new_etcd_is_founded_with_a_forgotten_member_off() {
        let mut stored = stored(4, &[[0, 3], [1, 3]]);
        stored.registrations[2].gone = true;
        assert_eq!(without_a_node(&[server(2)], &stored), None, "it must answer");
    }

    #[test]
    fn a_guard_of_the_last_release_is_known_by_its_report_or_else_by_its_node() {
        let stored = |formats| {
            let mut stored = Contents::default();
            let node = Registration::new(member(0), "n", SocketAddrV4::new(server(0), 1), 1);
            stored.registrations = vec![Registration { formats, ..node }];
            stored
        };
        let [old, new] = [Formats::only(Format::FIRST), Formats::RUNTIME].map(stored);
        assert!(!heeds_heirs(server(0), None, &old));
        assert!(heeds_heirs(server(0), None, &new));

        let sample = include_str!("../../../../../formats/14/guard.txt").trim_start_matches("Report:");
        let report: Report = serde_json::Deserializer::from_str(sample).into_iter().next().unwrap().unwrap();
        assert!(!heeds_heirs(server(0), Some(&report), &new));
        assert!(heeds_heirs(server(0), Some(&Report { heeds_heirs: true, ..report }), &old));
    }

    /// Node 4 was off when a log was left to the founder, and returns with the note of an earlier run.
    #[test]
    #[should_panic = "neither etcd starts"]
    fn open_bug_a_founding_that_was_cut_short_ends_whatever_a_late_node_has_noted() {
        assert!(judged(5, &[[0, 3], [1, 3]], |it| it.run.incarnation -= 1), "neither etcd starts");
    }

    /// The only shard is on the nodes 2 and 3, so no other is needed as a witness.
    #[test]
    fn the_note_of_an_earlier_run_rules_a_new_etcd_out_on_a_member_and_on_a_spare() {
        let stored = stored(5, &[[2, 3]]);
        let is_founded = |stale: Option<usize>| {
            let mut ended = BTreeMap::from_iter((0..5).map(last_run));
            stale.into_iter().for_each(|node| ended.get_mut(&server(node)).unwrap().run.incarnation -= 1);
            judge(&stored, &[server(0), server(1)], &ended).is_ok()
        };
        assert_eq!([None, Some(1), Some(4)].map(is_founded), [true, false, false]);
    }

    /// Node 0 has gone back to an image, and node 2 is off. They changed the policy after nodes 1 and 3 had been lost.
    #[test]
    #[should_panic = "the change is lost"]
    fn open_bug_no_etcd_is_founded_with_a_policy_that_was_replaced_after_its_witnesses_were_lost() {
        assert!(!judged(4, &[[0, 3], [1, 3], [0, 2]], |_| {}), "the change is lost");
    }

    /// Nodes 0 and 3 share a zone, so no shard has both.
    #[test]
    #[should_panic = "it takes an operator"]
    fn open_bug_a_new_etcd_is_founded_with_four_nodes_in_three_zones() {
        assert!(judged(4, &[[0, 1], [0, 2], [1, 2], [1, 3], [2, 3]], |_| {}), "it takes an operator");
    }

    #[test]
    #[should_panic = "it takes an operator"]
    fn open_bug_a_new_etcd_is_founded_with_three_nodes() {
        assert!(judged(3, &[[0, 1], [1, 2], [2, 0]], |_| {}), "it takes an operator");
    }

    #[test]
    #[should_panic = "it takes an operator"]
    fn open_bug_a_new_etcd_is_founded_with_four_nodes_and_three_copies() {
        let mut stored = stored(4, &[]);
        let shards = [[0, 1, 2], [0, 1, 3], [0, 2, 3], [1, 2, 3]];
        stored.entries = shards.iter().map(|holders| (ShardId(0), first_entry(holders))).collect();
        let ended = BTreeMap::from([0, 1, 3].map(last_run));
        assert!(judge(&stored, &[server(0), server(1)], &ended).is_ok(), "it takes an operator");
    }

    #[test]
    fn a_node_that_has_seen_more_than_the_disk_or_has_run_since_rules_a_new_etcd_out() {
        let shards = [[0, 3], [1, 3]];
        assert!(judged(4, &shards, |it| it.revision -= 1));
        assert!(!judged(4, &shards, |it| it.revision += 1));
        assert!(!judged(4, &shards, |it| it.run.incarnation += 1));
    }
}
