//! `keel policy rollback`: an apply of an earlier version's settings.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use keel_etcd::Etcd;

use super::outset::{Damage, Outset};
use super::store::{OVERTAKEN, unfinished};
use super::{Change, Wish, trial};
use crate::admin::Client;
use crate::commands::versions;
use crate::config::{Config, policy};
use crate::function::{Plan, Policy};
use crate::output::say;
use crate::process::block_on;

const ACTION: &str = "rollback to version ";

/// Runs the command.
pub(crate) fn run(config: &Config, named: Option<u64>, change: &Change) -> Result<()> {
    let (to, wanted) = block_on(target(config, named, change))?;
    block_on(async {
        let outset = Outset::find(config, &wanted, Damage::Fails).await?;
        ensure!(wanted.source.based_on == Some(outset.base), OVERTAKEN);
        change.make(config, outset, wanted, Wish::Rollback { to }).await
    })?;
    if change.consent.dry_run {
        return Ok(());
    }
    let noting =
        async { config.etcd().await?.note_finished(to).await.with_context(|| config.etcd_unreachable()) };
    block_on(noting).with_context(|| {
        format!("the rollback is in force, but run `keel policy rollback {to}` to note that")
    })
}

/// What the history says of it.
pub(super) fn action(to: u64) -> String {
    format!("{ACTION}{to}")
}

/// The version to return to, and its settings as the wish to follow the policy in force.
async fn target(config: &Config, named: Option<u64>, change: &Change) -> Result<(u64, Config)> {
    let etcd = config.etcd().await?;
    let (_, newest) = versions::current(&Client::find(config).await?, &etcd, config).await?;
    let back_to = newest.policy().trial().map(|trial| trial.back_to);
    // Without --confirm-within, this is not the command that put a rollback on trial, but is to undo that.
    let is_same = |&to: &u64| change.confirm_within.is_some() || back_to.is_none_or(|back_to| to <= back_to);
    let begun = unfinished(&etcd, config, newest.policy(), action).await?.filter(is_same);
    let begun = || begun.map(finishing);
    let old = match named.or_else(begun).or(back_to) {
        Some(version) => versions::numbered(&etcd, config, &*newest, version).await?,
        None => last_that_differs(&etcd, config, &*newest).await?,
    };
    if let Some(loss) = versions::lost_rest(&*old, &*newest) {
        let to = old.policy().version;
        // The nodes would undo a trial in any case.
        ensure!(
            back_to == Some(to),
            "nothing was changed: {loss}; put it into the output of `keel policy show {to}`, and run `keel apply --force` with that"
        );
        say!("The trial is undone with this file's rest of ports, since {loss}.");
    }
    Ok((old.policy().version, config.wanting(versions::afresh(&*old)?, newest.policy().version)))
}

fn finishing(to: u64) -> u64 {
    say!("A rollback to version {to} was cut off. This finishes it.");
    to
}

/// Or the target of a rollback that was cut off, if no version since has changed a setting.
async fn last_that_differs(etcd: &Etcd, config: &Config, newest: &dyn Plan) -> Result<Arc<dyn Plan>> {
    let mut next = newest.policy().clone();
    for version in versions::earlier(etcd, config, newest).await? {
        ensure!(
            version + 1 == next.version,
            "nothing was changed: etcd has lost the version before {}, so this would undo more than the last change; name \
             a version from `keel policy history`, or use `keel apply`",
            next.version
        );
        let old = versions::numbered(etcd, config, newest, version).await?;
        let differs = newest.policy().is_step()
            || policy::differs(&*old, newest)
            || versions::lost_rest(&*old, newest).is_some();
        if !differs && let Some(to) = unfinished(etcd, config, old.policy(), action).await? {
            return versions::numbered(etcd, config, newest, finishing(to)).await;
        }
        // A first step has the settings from before it, so what lies before those is another change's to undo.
        let is_target = !old.policy().is_step() && differs;
        // Whoever comes a moment too late to undo a trial must not put it back for good.
        ensure!(
            old.policy().trial().is_none()
                || (next.trial().is_some() && !is_target)
                || next.was_made_by(&trial::confirmation(version)),
            "nothing was changed: this would return to a change that was not confirmed, and has been undone or replaced; \
             to return to any other settings, name a version from `keel policy history`"
        );
        if is_target {
            check_end_is_known(etcd, config, newest.policy(), &next).await?;
            return Ok(old);
        }
        next = old.policy().clone();
    }
    bail!("etcd keeps no earlier version with other settings; see `keel policy history`")
}

/// Fails if the change that is to be `undone` is a rollback that may have been cut off. Only etcd notes that, and it has lost its notes
/// if it lacks the one that was stored with the `newest` version. Later commands replace that, so `keel restore-map` notes the lack.
async fn check_end_is_known(etcd: &Etcd, config: &Config, newest: &Policy, undone: &Policy) -> Result<()> {
    let Some(to) = undone.origin.as_ref().and_then(|it| it.action.strip_prefix(ACTION)) else {
        return Ok(());
    };
    let note = etcd.read().await.with_context(|| config.etcd_unreachable())?.applied;
    let restored = etcd.restored().await.with_context(|| config.etcd_unreachable())?;
    ensure!(
        note.is_some_and(|it| it.version == newest.version)
            && restored.is_none_or(|it| !(undone.version..=newest.version).contains(&it)),
        "nothing was changed: the last change was a rollback, and etcd has since lost whether that finished; to finish it, run \
         `keel policy rollback {to}`, or to undo it, name a version from `keel policy history`"
    );
    Ok(())
}
