//! `keel apply`: changes the rules, timeouts, quotas, sizes or pool of a running cluster.

mod base;
mod capacity;
mod edit;
mod outset;
pub(super) mod rollback;
mod store;
pub(crate) mod trial;

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use keel_etcd::{Contents, Etcd};

use self::outset::{Damage, Outset};
pub(crate) use self::store::finish_rejudge;
pub use self::store::wait_until_in_force;
use self::store::{Author, OVERTAKEN, Predecessor, following, roll_out};
use super::consent::Consent;
use super::{records, versions};
use crate::admin::{Client, Rollout};
use crate::config::{Config, policy};
use crate::function::{Origin, Plan, Policy, Selection};
use crate::output::{complain, fact, say};
use crate::process::{block_on, user_name};

const LONGEST_COMMENT: usize = 500;
const UNCHANGED: &str = "nothing was changed";
const NOT_FINISHED: &str = "the change is not finished";

/// The arguments of `keel apply`.
#[derive(clap::Args)]
pub struct Apply {
    /// A node's configuration or what `keel policy show` printed, as it should be [default: the one that --config names].
    file: Option<PathBuf>,
    #[command(flatten)]
    change: Change,
    /// Go ahead although the file is not based on the policy in force, and so may undo someone else's change.
    #[arg(long)]
    force: bool,
}

/// What `keel apply`, `keel edit` and `keel policy rollback` have in common.
#[derive(clap::Args)]
pub struct Change {
    #[command(flatten)]
    consent: Consent,
    /// Also end the flows that the new rules would not let open. Otherwise they keep their verdict.
    #[arg(long)]
    rejudge: bool,
    /// Have the nodes undo the change unless `keel policy confirm` is run within this time, such as 90s or 10m.
    #[arg(long, value_name = "TIME", value_parser = trial::seconds, conflicts_with = "rejudge")]
    confirm_within: Option<u32>,
    /// A note for `keel policy history`, such as a ticket's number.
    #[arg(long, short = 'm', value_name = "TEXT", value_parser = comment)]
    comment: Option<String>,
}

/// Where the wanted settings come from.
#[derive(Clone, Copy, PartialEq)]
enum Wish<'a> {
    File {
        force: bool,
    },
    Rollback {
        to: u64,
    },
    /// With what the history calls it.
    Edit(&'a str),
}

impl Apply {
    /// How it goes about a change.
    pub fn change(&self) -> &Change {
        &self.change
    }

    /// Runs the command.
    pub fn run(&self, config: &Config) -> Result<()> {
        let wanted = self.file.as_deref().map_or_else(|| Ok(config.clone()), config.load_another)?;
        wanted.plan.check_new().context(UNCHANGED)?;
        block_on(async {
            let outset = Outset::find(config, &wanted, Damage::IsReplaced).await?;
            self.change.make(config, outset, wanted, Wish::File { force: self.force }).await
        })
    }
}

impl Change {
    /// Stores one more version, for a change that no file asks for but that follows from the cluster's state. `next` makes it of the plan
    /// in force, and the history calls it `action`. Returns its number, if it changed anything.
    pub async fn follow_up(
        &self,
        config: &Config,
        action: &str,
        next: impl AsyncFnOnce(&dyn Plan) -> Result<Policy>,
    ) -> Result<Option<u64>> {
        let (client, etcd) = (Client::find(config).await?, config.etcd().await?);
        let Contents { policy: stored, applied, sources, .. } =
            etcd.read().await.with_context(|| config.etcd_unreachable())?;
        // Only a dry run leaves a policy that cannot be read.
        let Some(Ok(running)) = stored.as_deref().map(|text| policy::plan(&*config.plan, text)) else {
            return Ok(None);
        };
        let origin = Some(Origin::after(running.policy(), user_name(), action.to_owned()));
        let version = running.policy().version;
        let step = following(running.policy(), applied, Policy { origin, ..next(&*running).await? });
        // Nothing is to follow from a change that may yet be undone.
        if running.policy().is_on_trial() {
            return Ok(None);
        }
        let changes = policy::changes(running.policy(), &step);
        changes.iter().for_each(|line| say!("{line}"));
        if changes.is_empty() || self.consent.dry_run {
            return Ok(None);
        }
        self.consent.ask()?;
        let mut old = Predecessor { text: stored, version: Some(version) };
        old.replace(&client, &etcd, config, Author::Command, &step, &base::carried_over(sources, version))
            .await?;
        roll_out(&client, step.version).await?;
        Ok(Some(step.version))
    }

    /// Gives the cluster the policy of `wanted`.
    async fn make(&self, config: &Config, outset: Outset, mut wanted: Config, wish: Wish<'_>) -> Result<()> {
        let Outset { client, etcd, stored, spec, running, base, in_force, nodes_rest, must_replace, owed } =
            outset;
        let (in_force, nodes_rest) = match wish {
            Wish::File { .. } | Wish::Edit(_) => (in_force, nodes_rest),
            Wish::Rollback { .. } => (running.clone(), None),
        };
        let format = policy::format_in_use(&*running, &stored);
        let mut steps = in_force.steps_to(&*wanted.plan, format).context(UNCHANGED)?;
        // Beside a busy portal, an edit that has to store two versions in a row would never succeed.
        let only_waits = matches!((wish, &steps[..]), (Wish::Edit(_), [first, _]) if first.settings == running.policy().settings);
        if only_waits {
            steps[1].version = steps[0].version;
            steps.remove(0);
        }
        let last = steps.last().expect("there is always one");
        let new_copies = last.copies().filter(|&copies| Some(copies) > running.policy().copies());
        let of_file = std::mem::replace(&mut wanted.plan, running.with_policy(last)?);
        wanted.check_fixed_settings(&spec)?;
        policy::check_format(&*wanted.plan, &stored).context(UNCHANGED)?;
        wanted.check_pool(&stored.registrations).context(UNCHANGED)?;
        wanted.check_routes_of(&stored.registrations, &*running).context(UNCHANGED)?;

        let changes = policy::changes(running.policy(), last);
        let on_trial = running.policy().trial();
        let ended_trial = on_trial.filter(|it| matches!(wish, Wish::Rollback { to } if to <= it.back_to));
        let must_store = must_replace
            || !changes.is_empty()
            || self.rejudge && !running.policy().rejudge
            || ended_trial.is_some()
            || on_trial.and(self.confirm_within).is_some();
        changes.iter().for_each(|line| say!("{line}"));
        fact("changes", &changes);
        fact("version", base);
        for line in policy::changes_beside_policy(&*config.plan, &*of_file, [running.policy(), last])? {
            complain(format!(
                "warning: this is not applied, and takes an edit and a restart of each node: {line}"
            ));
        }
        wanted.plan.warnings().iter().for_each(|warning| complain(format!("warning: {warning}")));
        // To store the rest that the nodes go by anyway undoes nobody's change.
        if !policy::changes(in_force.policy(), last).is_empty()
            && wish != (Wish::File { force: true })
            && let Some(why) =
                base::refusal(&client, &wanted.source, base, running.policy(), stored.sources.as_ref()).await
        {
            match self.consent.dry_run {
                true => say!("This would be refused: {why}."),
                false => bail!("nothing was changed: {why}"),
            }
        }
        if !changes.is_empty() {
            capacity::check(&client.statuses().await, &stored, &*running, &wanted).context(UNCHANGED)?;
        }
        let trial = match self.confirm_within.filter(|_| must_store) {
            Some(_) if must_replace => {
                bail!("nothing was changed: etcd has no policy to return to; leave out --confirm-within")
            }
            Some(seconds) => {
                Some(trial::prepare(&etcd, config, &*running, &*wanted.plan, format, seconds).await?)
            }
            None => None,
        };
        if let Some(pending) = trial::pending(running.policy()).filter(|_| ended_trial.is_none()) {
            // What an edit asks for may be there only until the trial is undone.
            let is_idle = !must_store && !matches!(wish, Wish::Edit(_));
            ensure!(
                is_idle || must_replace || trial.is_some() || self.consent.dry_run,
                "nothing was changed: {pending} first, or add --confirm-within to have this undone with it"
            );
            say!("Note: {pending}.");
        }
        let version = if must_store { last.version } else { running.policy().version };
        // What an earlier run owes is done by its own rules. With `--rejudge`, this run's take their place.
        let rejudge = self.rejudge || owed.is_some() && changes.is_empty();
        if let Some(owed) = owed.filter(|_| !self.rejudge) {
            say!(
                "`keel apply --rejudge` has not finished ending the flows that version {owed} forbids. This will."
            );
        }
        if !must_store {
            self.confirm_stored(&client, version, running.policy_words(), wish).await?;
        }
        if !must_store && !self.consent.dry_run {
            base::note(&etcd, config, &wanted.source, version, stored.sources.as_ref()).await?;
        }
        if rejudge && !self.consent.yes {
            let forbidden =
                wanted.plan.chooser(&Selection { forbidden: true, ..Selection::default() }, false);
            let forbidden = forbidden.context("this function cannot judge its flows again")?;
            records::show_count(&client, |_| true, &Selection::default(), &*wanted.plan, forbidden).await;
        }
        if self.consent.dry_run {
            return Ok(());
        }
        let new_copies = match must_store {
            true => new_copies,
            false => copies_added_by(&etcd, config, &*running).await,
        };
        if !must_store && !rejudge {
            return capacity::wait_until_done(&client, new_copies).await;
        }
        if !self.rejudge {
            let keeps_flows = match wish {
                Wish::File { .. } | Wish::Edit(_) => running.check_keeps_flows(&*wanted.plan),
                Wish::Rollback { .. } => running.check_return_keeps_flows(&*wanted.plan),
            };
            keeps_flows.context(UNCHANGED)?;
        }
        self.consent.ask()?;
        client.record_command().await;
        if let Some(owed) = owed.filter(|_| !rejudge) {
            let ended = finish_rejudge(&client, &etcd, config, owed).await.context(
                "nothing was changed; add --rejudge to have the new rules say which flows are ended instead",
            )?;
            say!("{ended} flows were ended for version {owed}.");
        }
        let adds_work = !must_store
            || new_copies.is_some()
            || (running.table_size(), running.needs()) != (wanted.plan.table_size(), wanted.plan.needs());
        let mut old = Predecessor { text: stored.policy, version: (!must_replace).then_some(base) };
        let origin = Origin::after(running.policy(), user_name(), wish.action(&wanted));
        let former_rest = nodes_rest.or(origin.former_rest);
        let origin = Origin { comment: self.comment.clone(), former_rest, ..origin };
        if let (Wish::Rollback { to }, true) = (wish, must_store) {
            etcd.note_begun(to).await.with_context(|| config.etcd_unreachable())?;
        }
        if only_waits {
            roll_out(&client, base)
                .await
                .context("the nodes are still to learn the last change, so this was not made")?;
        }
        let mut is_superseded = false;
        for step in steps.iter_mut().filter(|_| must_store) {
            // A step before the last has the old rules, so it owes what they owe, and is on trial if they are.
            step.rejudge = rejudge && (step.version == version || owed.is_some());
            let sources = base::only(&wanted.source, step.version);
            let is_step = step.version != version;
            let trial = trial.or(ended_trial.filter(|_| is_step));
            step.origin = Some(Origin { is_step, trial, ..origin.clone() });
            let is_in_force = async {
                old.replace(&client, &etcd, config, Author::Command, step, &sources).await?;
                wish.see_into_force(&client, step.version).await
            };
            is_superseded = is_in_force.await.with_context(|| match step.version == version {
                true if rejudge => "no flow was ended yet",
                true => NOT_FINISHED,
                false => "the nodes are still to learn the new addresses, so the rest was not changed",
            })?;
            // The next step may need the room.
            if step.version != version && adds_work {
                capacity::wait_until_done(&client, None).await.context("the rest was not changed")?;
            }
        }
        if must_store {
            say!(
                "Version {version} is in force. Nodes that start later take it in place of their own files'."
            );
        }
        if let Some(trial) = trial {
            say!(
                "Run `keel policy confirm` within {} s, or the nodes will return to the settings of version {}.",
                trial.seconds,
                trial.back_to
            );
        }
        // Whoever stored the next version has first ended these flows, or has taken that over.
        if rejudge && !is_superseded {
            let ended = records::kill(
                &client,
                |_| true,
                &Selection { forbidden: true, policy: version, ..Selection::default() },
            )
            .await?;
            say!("{ended} flows were ended.");
            etcd.note_rejudged(version).await.with_context(|| config.etcd_unreachable())?;
        }
        // A log may have to say what the new policy has given to whom.
        if adds_work || running.has_log() && client.summary().await.records_to_convert > 0 {
            capacity::wait_until_done(&client, new_copies).await.context(NOT_FINISHED)?;
            say!("The change is finished.");
        }
        Ok(())
    }

    /// For a file that changes nothing. An earlier run may have stored it, and then failed or been interrupted.
    async fn confirm_stored(
        &self,
        client: &Client,
        version: u64,
        contents: &str,
        wish: Wish<'_>,
    ) -> Result<()> {
        if !self.consent.dry_run {
            wish.see_into_force(client, version).await?;
        } else if let Some(lag) = client.lag(&mut Rollout::new(version)).await {
            say!("This is stored already, as version {version}, but {lag}.");
            return Ok(());
        }
        say!("The cluster has these {contents} already. Other settings take a restart.");
        Ok(())
    }
}

impl Wish<'_> {
    /// Returns whether another version has followed. An edit has then been made, and must not be made again: that would undo
    /// whatever the other did about the same item.
    async fn see_into_force(self, client: &Client, version: u64) -> Result<bool> {
        let is_superseded = roll_out(client, version).await?.is_superseded();
        ensure!(!is_superseded || matches!(self, Self::Edit(_)), OVERTAKEN);
        Ok(is_superseded)
    }

    /// What the history says of it.
    fn action(self, wanted: &Config) -> String {
        match (self, &wanted.source.file) {
            (Self::Edit(action), _) => action.to_owned(),
            (Self::Rollback { to }, _) => rollback::action(to),
            (Self::File { .. }, Some(file)) => format!("apply {}", file.path.display()),
            (Self::File { .. }, None) => "apply".to_owned(),
        }
    }
}

fn comment(text: &str) -> Result<String, String> {
    match text.len() {
        ..=LONGEST_COMMENT => Ok(text.to_owned()),
        bytes => Err(format!("it has {bytes} bytes, and may have {LONGEST_COMMENT}")),
    }
}

/// `cluster.copies`, if the version of `running` raised it. The run that stored that version may have left them half made.
async fn copies_added_by(etcd: &Etcd, config: &Config, running: &dyn Plan) -> Option<usize> {
    let before =
        versions::numbered(etcd, config, running, running.policy().version.checked_sub(1)?).await.ok()?;
    running.policy().copies().filter(|&copies| Some(copies) > before.policy().copies())
}
