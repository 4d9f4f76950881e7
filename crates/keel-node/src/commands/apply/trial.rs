//! A change that the nodes undo unless it is confirmed. Either outcome is one more version of the policy.

use anyhow::{Context, Result, ensure};
use jiff::SignedDuration;
use keel_etcd::{Etcd, Sources};
use keel_state::Format;

use super::base;
use super::store::{Author, Predecessor, following, roll_out, unfinished, wait_until_in_force};
use crate::admin::Client;
use crate::commands::versions;
use crate::config::{Config, policy};
use crate::function::{Origin, Plan, Policy, Trial};
use crate::output::say;
use crate::process::user_name;

const LONGEST_S: i64 = 86_400;

/// Reads `--confirm-within`. A bare number is minutes on some routers and seconds on others.
pub(super) fn seconds(text: &str) -> Result<u32, &'static str> {
    match text.trim().parse().map(|time: SignedDuration| time.as_secs()) {
        Ok(seconds @ 1..=LONGEST_S) => Ok(seconds as u32),
        _ => Err("write a time from 1s to 24h with its unit, such as 90s or 10m"),
    }
}

/// What to tell an operator of a policy that is on trial.
pub(crate) fn pending(policy: &Policy) -> Option<String> {
    let (Trial { back_to, seconds }, Origin { by, at, .. }) = (policy.trial()?, policy.origin.as_ref()?);
    Some(format!(
        "version {} of the policy, stored by {by:?} at {at}, gives way to the settings of version {back_to} after {seconds} s; \
         run `keel policy confirm` or `keel policy rollback`",
        policy.version
    ))
}

/// The trial of a change from `running` to `next`. It fails unless the nodes could undo that by themselves.
pub(super) async fn prepare(
    etcd: &Etcd,
    config: &Config,
    running: &dyn Plan,
    next: &dyn Plan,
    format: Format,
    seconds: u32,
) -> Result<Trial> {
    let back_to = running.policy().trial().map_or(running.policy().version, |trial| trial.back_to);
    let old = versions::numbered(etcd, config, running, back_to).await?;
    way_back(next, &*old, format)
        .context("nothing was changed: leave out --confirm-within, since the nodes could not undo this")?;
    Ok(Trial { back_to, seconds })
}

fn way_back(from: &dyn Plan, old: &dyn Plan, format: Format) -> Result<Vec<Policy>> {
    let old = versions::afresh(old)?;
    ensure!(from.check_return_keeps_flows(&*old).is_ok(), "that would end flows");
    from.steps_to(&*old, format)
}

/// Runs `keel policy confirm`.
pub(crate) async fn confirm(config: &Config) -> Result<()> {
    let (etcd, client) = (config.etcd().await?, Client::find(config).await?);
    let (stored, plan) = versions::current(&client, &etcd, config).await?;
    let running = plan.policy();
    let (tried, version) = match unfinished(&etcd, config, running, confirmation).await? {
        Some(tried) => (tried, running.version),
        None => {
            check_waits(running)?;
            let tried = running.version;
            let origin = Some(Origin::after(running, user_name(), confirmation(tried)));
            let next = following(running, stored.applied, Policy { origin, ..running.clone() });
            let mut old = Predecessor { text: stored.policy, version: Some(tried) };
            let sources = base::carried_over(stored.sources, tried);
            etcd.note_begun(tried).await.with_context(|| config.etcd_unreachable())?;
            old.replace(&client, &etcd, config, Author::Command, &next, &sources).await?;
            (tried, next.version)
        }
    };
    say!("The change is confirmed, as version {version}.");
    roll_out(&client, version).await?;
    etcd.note_finished(tried).await.with_context(|| config.etcd_unreachable())
}

fn check_waits(running: &Policy) -> Result<()> {
    let action = running.origin.as_ref().map_or("the first", |origin| &origin.action);
    ensure!(
        running.trial().is_some_and(|trial| trial.seconds > 0),
        "no change waits to be confirmed; the policy is version {}: {action:?}",
        running.version
    );
    ensure!(!running.is_step(), "the change has only begun; run its command again, and then this");
    Ok(())
}

/// What the history says of each outcome.
pub(super) fn confirmation(version: u64) -> String {
    format!("confirm version {version}")
}

fn undoing(back_to: u64) -> String {
    format!("not confirmed, so back to version {back_to}")
}

/// Undoes the trial of `version`, unless etcd has another by now. Returns the version that it stored.
pub(crate) async fn undo(client: &Client, etcd: &Etcd, config: &Config, version: u64) -> Result<Option<u64>> {
    let (stored, plan) = versions::stored(etcd, config).await?;
    ensure!(plan.policy().version >= version, "etcd has an older policy; run `keel restore-map`");
    let Some(Trial { back_to, .. }) = plan.policy().trial().filter(|_| plan.policy().version == version)
    else {
        return Ok(None);
    };
    let origin = Origin::after(plan.policy(), format!("node {}", config.node.name), undoing(back_to));
    let rejudge = policy::owes_rejudge(plan.policy(), stored.applied);
    let format = policy::format_in_use(&*plan, &stored);
    let mut old = Predecessor { text: stored.policy, version: Some(version) };
    let wanted = versions::numbered(etcd, config, &*plan, back_to).await?;
    let mut steps = way_back(&*plan, &*wanted, format)?.into_iter().peekable();
    while let Some(step) = steps.next() {
        // If this node fails between two steps, another goes on.
        let trial = steps.peek().map(|_| Trial { back_to, seconds: 0 });
        let step = Policy {
            rejudge,
            origin: Some(Origin { is_step: trial.is_some(), trial, ..origin.clone() }),
            ..step
        };
        let sources = Sources { version: step.version, files: Vec::new() };
        old.replace(client, etcd, config, Author::Node(&origin), &step, &sources).await?;
        if trial.is_some() {
            wait_until_in_force(client, step.version).await?;
        }
    }
    Ok(old.version)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_needs_its_unit() {
        assert_eq!(["90s", "10m", " 5 minutes", "1h 30m"].map(seconds), [90, 600, 300, 5400].map(Ok));
        assert!(["10", "0s", "-5m", "25h", "500ms", ""].into_iter().all(|text| seconds(text).is_err()));
    }
}
