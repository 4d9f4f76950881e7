//! `keel forget`: the operator's word that a node will not be back (rule 11).

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_cluster::Registration;
use keel_etcd::{Contents, Etcd};
use keel_state::{Entry, Member, ShardId};
use tokio::time::{Instant, sleep};

use super::consent::Consent;
use crate::admin::{Client, Copies, Evidence, Outlook, Summary, has_ended};
use crate::config::Config;
use crate::function::{FunctionStatus, Plan};
use crate::output::say;
use crate::process::{block_on, calendar_ms};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A node that does not answer at so many looks in a row is not waited for.
const SILENT_LOOKS: usize = 3;

/// The arguments of `keel forget`.
#[derive(clap::Args)]
pub struct Forget {
    /// The node's name. Make sure that it is switched off: any flows of which it has the last copy are given up.
    node: String,
    /// Give up waiting for the others to copy its part of the log after this long; they go on. With 0, do not wait.
    /// Either way, run this again before you stop another node.
    #[arg(long, default_value_t = 600, value_name = "SECONDS")]
    wait: u64,
    /// The node's folder in its `log.directory`. Every line there is compared with the other disks, which are given what they
    /// lack. Keep the node's disk until this has succeeded.
    #[arg(long, value_name = "PATH")]
    folder: Option<PathBuf>,
    #[command(flatten)]
    consent: Consent,
}

/// What forgetting the node would do to a shard that may need its copy.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    /// It starts afresh.
    Lost,
    /// It stays closed, and only these nodes can save it.
    WaitsFor(Vec<String>),
    /// It may recover without the node, but has not done so yet.
    Undecided,
}

/// The shards that may need the node, by their fate. Each has its live flows, if a complete table is in reach.
type Risks = BTreeMap<Fate, Vec<(ShardId, Option<usize>)>>;

/// How things stand before the node is forgotten.
struct Assessment {
    client: Client,
    node: Registration,
    risks: Risks,
    summary: Summary,
}

impl Forget {
    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        let name = &self.node;
        self.folder.iter().try_for_each(|folder| self.check_folder(folder))?;
        let (node, risks, summary, plan) = block_on(async {
            let Assessment { client, node, risks, summary } = self.assess(config).await?;
            // With no node running, the file is the best guide to the pool.
            let plan = client.plan(config).await.unwrap_or_else(|_| config.plan.clone());
            Ok((node, risks, summary, plan))
        })?;
        ensure!(
            self.folder.is_none() || plan.keeps_files(),
            "--folder is of no use, since the cluster keeps no log"
        );
        say!("{}", describe(name, &risks, &*plan, config.cluster.shards.into()).trim_end());
        let follows_another =
            |summary: &Summary| !node.gone && warns_of(summary, FunctionStatus::FILES_OF_FORGOTTEN);
        let others = if follows_another(&summary) {
            "a node that was forgotten before".to_owned()
        } else {
            self.silent(&summary)
        };
        if plan.keeps_files() && !others.is_empty() {
            say!(
                "It MAY GIVE UP events of the log, whose only other copy is on {others}. Keep the log's folders of those too."
            );
        }
        if warns_of(&summary, FunctionStatus::FILES_OWED) {
            say!(
                "Events that wait for the collector may be left on one disk. If you can, let it have them first."
            );
        }
        if self.consent.dry_run {
            return Ok(());
        }
        self.consent.ask()?;
        block_on(async {
            // The operator may have taken minutes to answer.
            let Assessment { client, risks: now_at_risk, summary, .. } = self.assess(config).await?;
            ensure!(
                is_no_worse(&now_at_risk, &risks),
                "the cluster has changed, and forgetting {name} would now cost more; nothing was changed, so run \
                 this again"
            );
            let ended = Registration { gone: true, ..node.clone() };
            let etcd = config.etcd().await?;
            let done = etcd.register(Some(&node), &ended).await.with_context(|| config.etcd_unreachable())?;
            ensure!(done, "{name} has just started again, and was not forgotten");
            client.record_command().await;
            say!("{name} is forgotten. If it is started again, it joins with no state.");
            if let Some(folder) = &self.folder {
                self.see_copied(&etcd, &client, &*plan, node.member).await?;
                let salvage = plan.salvage_files(Client::find(config).await?, folder.clone());
                let folder = folder.display();
                let rescued = salvage.await.with_context(|| format!("{folder} is not safe to take away"))?;
                // Whatever it shared with another forgotten node is safe now.
                etcd.note_copied(&[(node.member, vec![node.member])], calendar_ms()).await?;
                if rescued > 0 {
                    say!("{rescued} lines of the log were only in {folder}, and have been copied.");
                }
                say!("What {folder} has of the log is on two other disks, so it can be taken away.");
            } else if plan.keeps_files() && self.wait > 0 {
                ensure!(
                    !follows_another(&summary),
                    "{name} may have the last copy of some of the log; start it again until `keel forget` succeeds for \
                     the node that was forgotten before, or keep its folder as an archive"
                );
                let also_gone = self.see_copied(&etcd, &client, &*plan, node.member).await?.join(", ");
                ensure!(
                    also_gone.is_empty(),
                    "the other nodes have copied all that they have of the log, but it is not known whether some of it \
                     was only on {name} and {also_gone}; keep their folders as an archive, or give each to \
                     `keel forget NODE --folder PATH`, or start all but one of them again and run `keel forget` for that one"
                );
                // The nodes compare only what they have, so they cannot miss what none of them has.
                plan.check_files(Client::find(config).await?, name.clone()).await.with_context(|| {
                    format!(
                        "the other disks may lack some of the log, so keep the folder of {name} as an archive"
                    )
                })?;
                say!(
                    "The other nodes have two copies of all of the log that they know of, so you may stop the next. The disk \
                     of {name} may have more: keep it until `keel forget {name} --folder PATH` has compared it."
                );
            }
            Ok(())
        })
    }

    /// Its lines may be copied, so it should not be some other log's.
    fn check_folder(&self, folder: &Path) -> Result<()> {
        let (name, shown) = (&self.node, folder.display());
        let real = folder.canonicalize().with_context(|| format!("cannot read --folder {shown}"))?;
        ensure!(
            real.is_dir() && (folder.ends_with(name) || real.ends_with(name)),
            "--folder {shown} is not that of {name}, which is named {name} and lies in its `log.directory`"
        );
        Ok(())
    }

    /// Waits until the files of every forgotten node have been copied. Returns the names of those that went together with this
    /// `run`, in that the one was not known to be copied when the next stopped, and that have not been back since.
    async fn see_copied(
        &self,
        etcd: &Etcd,
        client: &Client,
        plan: &dyn Plan,
        run: Member,
    ) -> Result<Vec<String>> {
        let mut roll = etcd.roll().await?;
        let uncopied = loop {
            let uncopied = Vec::from_iter(roll.uncopied().map(|it| it.member));
            // A node that has come back since this command began is the likeliest to have something to copy.
            self.wait_for_files(&client.with_members(roll.running.clone()), &uncopied).await?;
            let awaited = std::mem::replace(&mut roll, etcd.roll().await?);
            if awaited.is_like(&roll) {
                break uncopied;
            }
        };
        let parted = plan
            .copied_by(client.with_members(roll.running.clone()), roll.uncopied().cloned().collect())
            .await;
        let are_together = |one, other| !parted.contains(&[one, other]) && !parted.contains(&[other, one]);
        let with = |one| (one, uncopied.iter().copied().filter(|&other| are_together(one, other)).collect());
        etcd.note_copied(&Vec::from_iter(uncopied.iter().copied().map(with)), calendar_ms()).await?;
        let own = roll.forgotten.iter().find(|it| it.member == run);
        Ok(match &own.with_context(|| format!("{} has started again", self.node))?.copied {
            Some(copied) => copied.without.clone(),
            None => roll
                .uncopied()
                .filter(|it| it.member != run && are_together(run, it.member))
                .map(|it| it.name.clone())
                .collect(),
        })
    }

    /// Whether all other nodes have heard that these runs are `forgotten`, and have copied their files. The `answers` must be older than
    /// the `summary`, since a node that has not heard has nothing to warn of.
    fn are_copied(&self, forgotten: &[Member], answers: &[Evidence], summary: &Summary) -> bool {
        let others = summary.nodes.iter().filter(|it| it.name != self.node);
        let informed = answers.iter().filter(|it| forgotten.iter().all(|&run| has_heard(it, run)));
        let troubles = [FunctionStatus::FILES_OF_FORGOTTEN, FunctionStatus::FILES_UNCHECKED];
        self.silent(summary).is_empty()
            && informed.count() >= others.count().max(2)
            && !troubles.iter().any(|trouble| warns_of(summary, trouble))
    }

    async fn wait_for_files(&self, client: &Client, forgotten: &[Member]) -> Result<()> {
        let (name, began, mut silent_looks) = (&self.node, Instant::now(), 0);
        let unsafe_yet =
            format!("some of what {name} had of the log may be on only one other disk, so keep its folder");
        loop {
            let answers = client.evidence().await;
            let summary = client.summary().await;
            let silent = self.silent(&summary);
            ensure!(
                !warns_of(&summary, FunctionStatus::FILES_OWED),
                "{unsafe_yet}; events wait on disk for the collector, so run this again once it has them"
            );
            if self.are_copied(forgotten, &answers, &summary) {
                return Ok(());
            }
            silent_looks = if silent.is_empty() { 0 } else { silent_looks + 1 };
            ensure!(silent_looks < SILENT_LOOKS, "{unsafe_yet}; start {silent}, and run this again");
            ensure!(
                began.elapsed().as_secs() < self.wait,
                "after {} s, {unsafe_yet}; `keel status` may say why, and you can run this again to go on waiting",
                self.wait
            );
            sleep(LOOK_EVERY).await;
        }
    }

    /// The names of the other nodes that did not answer.
    fn silent(&self, summary: &Summary) -> String {
        let silent = summary.nodes.iter().filter(|node| node.name != self.node && !node.answered());
        Vec::from_iter(silent.map(|node| &*node.name)).join(", ")
    }

    async fn assess(&self, config: &Config) -> Result<Assessment> {
        let name = &self.node;
        // Read first, so that the write fails if the node starts after it was found silent.
        let stored = config.etcd().await?.read().await.with_context(|| config.etcd_unreachable())?;
        let client = Client::find(config).await?;
        let (summary, answers) = tokio::join!(client.summary(), client.evidence());
        let node = stored.registrations.iter().find(|node| node.name == *name);
        // One that is forgotten already is in no summary, and the command may be run again to go on waiting.
        if node.is_none_or(|node| !node.gone) {
            summary.node(name)?;
        }
        // Unlike its status, a node gives evidence even while a worker is stuck.
        let is_running = summary.answered(name) || answers.iter().any(|it| it.view.me.name == *name);
        ensure!(!is_running, "{name} is running; stop it first");
        let node = node.with_context(|| format!("etcd has no node {name:?}"))?.clone();
        let risks = risks(node.member, &stored, &answers);
        Ok(Assessment { client, node, risks, summary })
    }
}

fn has_heard(answer: &Evidence, forgotten: Member) -> bool {
    answer.view.members.iter().all(|node| node.member != forgotten || node.gone)
}

fn warns_of(summary: &Summary, trouble: &str) -> bool {
    summary.warnings.iter().any(|warning| warning.ends_with(trouble))
}

/// A shard that lists the node is at risk unless another holder is known to have all its flows.
fn risks(forgotten: Member, stored: &Contents, answers: &[Evidence]) -> Risks {
    let running: Vec<_> = stored.registrations.iter().filter(|node| !node.gone).collect();
    let is_over = |member| member == forgotten || has_ended(member, running.iter().copied());
    let name = |member: &Member| running.iter().find(|it| it.member == *member).map(|it| it.name.clone());
    let mut risks = Risks::new();
    for (shard, entry) in newest_entries(stored, answers) {
        let copies = Copies::new(shard, entry, answers, is_over);
        if !entry.lists(forgotten) || copies.has_current_copy() {
            continue;
        }
        let fate = match copies.outlook() {
            Outlook::Lost => Fate::Lost,
            Outlook::WaitsFor(nodes) | Outlook::OwnerWaitsFor(nodes) => {
                Fate::WaitsFor(nodes.iter().filter_map(name).collect())
            }
            Outlook::Safe | Outlook::Undecided => Fate::Undecided,
        };
        risks.entry(fate).or_default().push((shard, copies.flows()));
    }
    risks
}

/// etcd is ahead if no node has heard of its last write, and the nodes are ahead if it was restored.
fn newest_entries<'a>(stored: &'a Contents, answers: &'a [Evidence]) -> BTreeMap<ShardId, &'a Entry> {
    let known = answers.iter().flat_map(|answer| (0..).map(ShardId).zip(&answer.view.map));
    let known = known.filter_map(|(shard, entry)| Some((shard, entry.as_ref()?)));
    let mut newest = BTreeMap::<_, &Entry>::new();
    for (shard, entry) in stored.entries.iter().map(|(shard, entry)| (*shard, entry)).chain(known) {
        if newest.get(&shard).is_none_or(|other| other.epoch < entry.epoch) {
            newest.insert(shard, entry);
        }
    }
    newest
}

/// Whether every shard that is at risk `now` was shown before, and as lost if it is.
fn is_no_worse(now: &Risks, shown: &Risks) -> bool {
    let was_shown = |fate: &Fate, shard: ShardId| {
        let mut as_bad = shown.iter().filter(|(then, _)| *fate != Fate::Lost || **then == Fate::Lost);
        as_bad.any(|(_, shards)| shards.iter().any(|&(other, _)| other == shard))
    };
    now.iter().all(|(fate, shards)| shards.iter().all(|&(shard, _)| was_shown(fate, shard)))
}

fn describe(name: &str, risks: &Risks, plan: &dyn Plan, all_shards: usize) -> String {
    if risks.is_empty() {
        return format!("Forgetting {name} gives up no flow: no shard needs a copy that it may have.\n");
    }
    let mut text = String::new();
    for (fate, shards) in risks {
        let which = format!(
            "{} of {all_shards} shards, which serve about {:.0}% of the subscribers",
            shards.len(),
            (100.0 * shards.len() as f64 / all_shards as f64).max(1.0)
        );
        text += &match fate {
            Fate::Lost => format!(
                "Forgetting {name} GIVES UP every flow of {which}. They start empty, and open after {} s:\n",
                plan.rest().as_secs()
            ),
            Fate::WaitsFor(nodes) => format!(
                "Forgetting {name} MAY GIVE UP every flow of {which}. They stay closed, and can then be saved only \
                 by {}:\n",
                nodes.join(", ")
            ),
            Fate::Undecided => format!(
                "Forgetting {name} MAY GIVE UP every flow of {which}. They may recover without it, but have not yet; \
                 see `keel status`:\n"
            ),
        };
        for &(shard, flows) in shards {
            let flows = flows.map_or("an unknown number of".to_owned(), |flows| format!("about {flows}"));
            let addresses = plan.addresses_of(shard);
            let on = if addresses.is_empty() { "" } else { ", on " };
            text += &format!("  shard {shard}: {flows} flows{on}{}\n", addresses.join(", "));
        }
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consent_covers_only_what_was_shown() {
        let risk = |fate, shard| Risks::from([(fate, vec![(ShardId(shard), None)])]);
        let (lost, undecided) = (risk(Fate::Lost, 1), risk(Fate::Undecided, 1));
        assert!(
            is_no_worse(&lost, &lost) && is_no_worse(&undecided, &lost) && is_no_worse(&Risks::new(), &lost)
        );
        assert!(!is_no_worse(&lost, &undecided));
        assert!(!is_no_worse(&risk(Fate::Undecided, 2), &lost));
    }
}
