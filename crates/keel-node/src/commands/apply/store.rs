//! Stores one version of the policy, and sees it into force.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use keel_etcd::{Applied, Etcd, Sources, Succeeded, Succession};
use tokio::time::{Instant, sleep};

use crate::admin::{Client, Rollout};
use crate::commands::records;
use crate::config::{Config, policy};
use crate::function::{Origin, Policy, Selection};
use crate::output::fact;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// For the next shard to take up a version.
const PATIENCE: Duration = Duration::from_secs(10);
/// It must not say to run the command again: a rollback or a confirmation would then be about that other change.
pub(super) const OVERTAKEN: &str =
    "someone else has just changed the policy; see `keel policy history` for what is left to do";

/// Whom the audit log names for a new version.
pub(super) enum Author<'a> {
    /// This process, by its command line.
    Command,
    /// A node, which acts by itself.
    Node(&'a Origin),
}

/// What a new version replaces.
pub(super) struct Predecessor {
    /// What etcd holds.
    pub text: Option<Vec<u8>>,
    /// `None` if that is damaged or was put back, and so has no place in the history.
    pub version: Option<u64>,
}

impl Predecessor {
    /// Puts `new` in its place. It is not in force yet. No version is stored in any other way, so each is audited.
    pub async fn replace(
        &mut self,
        client: &Client,
        etcd: &Etcd,
        config: &Config,
        author: Author<'_>,
        new: &Policy,
        sources: &Sources,
    ) -> Result<()> {
        match author {
            Author::Command => client.record_command().await,
            Author::Node(Origin { by, action, .. }) => client.record_action(by, action).await,
        }
        let text = policy::text(new);
        let succession = Succession {
            old: self.text.as_deref(),
            old_version: self.version,
            spared: new.trial().map(|trial| trial.back_to),
            new: text.as_bytes(),
            note: Applied { version: new.version, owes_rejudge: new.rejudge },
            sources,
        };
        match etcd.apply_policy(&succession).await.with_context(|| config.etcd_unreachable())? {
            Succeeded::Yes => {}
            Succeeded::No => bail!(OVERTAKEN),
            Succeeded::Unknown => bail!(
                "etcd did not say whether it stored this change, and the policy has changed since; see `keel policy history`"
            ),
        }
        fact("version", new.version);
        *self = Self { text: Some(text.into()), version: Some(new.version) };
        Ok(())
    }
}

/// The version that the command which stored `newest` was about, if that was cut off, and gave it the `action` of that version.
pub(super) async fn unfinished(
    etcd: &Etcd,
    config: &Config,
    newest: &Policy,
    action: fn(u64) -> String,
) -> Result<Option<u64>> {
    let begun = etcd.begun().await.with_context(|| config.etcd_unreachable())?;
    Ok(begun.filter(|&version| newest.was_made_by(&action(version))))
}

/// Does what a run with `--rejudge` has left undone. No later version may judge, since that may be meant to end no flow.
pub(crate) async fn finish_rejudge(
    client: &Client,
    etcd: &Etcd,
    config: &Config,
    version: u64,
) -> Result<usize> {
    wait_until_in_force(client, version).await?;
    let selection =
        Selection { forbidden: true, policy: version, last_policy: Some(version), ..Selection::default() };
    let ended = records::kill(client, |_| true, &selection).await?;
    etcd.note_rejudged(version).await.with_context(|| config.etcd_unreachable())?;
    Ok(ended)
}

/// Returns once no flow opens by an earlier version. It fails if another version follows at once.
pub async fn wait_until_in_force(client: &Client, version: u64) -> Result<()> {
    ensure!(!roll_out(client, version).await?.is_superseded(), OVERTAKEN);
    Ok(())
}

/// Once this has succeeded, no flow opens by an earlier version, whatever becomes of the nodes that did not answer (rule 17).
pub(super) async fn roll_out(client: &Client, version: u64) -> Result<Rollout> {
    let (mut rollout, mut fewest, mut advanced_at) = (Rollout::new(version), usize::MAX, Instant::now());
    while let Some(lag) = client.lag(&mut rollout).await {
        if lag.shards < fewest {
            (fewest, advanced_at) = (lag.shards, Instant::now());
        }
        ensure!(
            advanced_at.elapsed() < PATIENCE,
            "version {version} is stored, but {lag}; see `keel status`, and then run this again"
        );
        sleep(LOOK_EVERY).await;
    }
    Ok(rollout)
}

/// Another run may have come in since this one's change. This step has its rules, and so takes over what it owes.
pub(super) fn following(running: &Policy, note: Option<Applied>, step: Policy) -> Policy {
    Policy {
        version: running.version + 1,
        rejudge: policy::owes_rejudge(running, note),
        cluster: running.cluster,
        ..step
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follow_up_takes_over_a_rejudge_that_is_not_known_to_be_finished() {
        let note = |version, owes_rejudge| Some(Applied { version, owes_rejudge });
        for (rejudge, note, is_owed) in [
            (true, note(5, true), true),
            (true, note(5, false), false),
            // etcd was wiped, or restored.
            (true, None, true),
            (true, note(4, false), true),
            (false, None, false),
            (false, note(4, true), false),
        ] {
            let step =
                following(&Policy { version: 5, rejudge, ..Policy::default() }, note, Policy::default());
            assert_eq!((step.version, step.rejudge), (6, is_owed), "{rejudge}, {note:?}");
        }
    }
}
