//! A policy as it is stored in etcd, and sent to commands.

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use keel_etcd::{Applied, ClusterSpec, Contents, MOST_POLICY_BYTES, MOST_POLICY_TEXT, stored_policy};
use keel_state::Format;
use serde_json::Value;

pub(crate) use super::changes::{changes, changes_beside_policy};
use crate::function::{Plan, Policy};

const UNREADABLE: &str = "the cluster's policy cannot be read";
/// What `cluster.copies` may be.
pub(super) const COPIES: RangeInclusive<usize> = 2..=3;
/// More versions than a node can have missed, and few enough that the numbers never run out.
pub(crate) const LONGEST_JUMP: u64 = 1 << 32;
/// The version under which a cluster's first node stores its file's policy. `keel apply` makes the later ones.
pub const FOUNDING: u64 = 1;

/// A longer policy might be stored, and could then not be replaced by one like it.
pub fn check_length(policy: &Policy, what: &str) -> Result<()> {
    let [as_text, bytes] = lengths(policy);
    ensure!(
        as_text <= MOST_POLICY_TEXT,
        "{what} would take {as_text} bytes as text, and may take {MOST_POLICY_TEXT}"
    );
    ensure!(
        bytes <= MOST_POLICY_BYTES,
        "{what} would take {bytes} bytes in etcd, and may take {MOST_POLICY_BYTES}"
    );
    Ok(())
}

/// Fails if a plan's policy has a setting that some node's program may not know, since the cluster does not use its format yet.
pub(crate) fn check_format(plan: &dyn Plan, stored: &Contents) -> Result<()> {
    fn has(value: &Value, path: &str, wanted: Option<&str>) -> bool {
        let (key, rest) = path.split_once('.').unwrap_or((path, ""));
        match value {
            _ if path.is_empty() => wanted.is_none_or(|it| value == it.trim_matches('"')),
            Value::Array(items) => items.iter().any(|item| has(item, path, wanted)),
            _ => value.get(key).is_some_and(|value| has(value, rest, wanted)),
        }
    }
    let in_use = format_in_use(plan, stored);
    for (setting, _) in plan.new_settings().into_iter().filter(|&(_, since)| !in_use.includes(since)) {
        let (path, wanted) =
            setting.split_once(" = ").map_or((&*setting, None), |(path, it)| (path, Some(it)));
        ensure!(
            !has(&serde_json::to_value(plan.policy())?, path, wanted),
            "`{setting}` is new in this release, and the cluster still uses format {in_use}; leave it out until you have \
             run `keel upgrade finish`"
        );
    }
    Ok(())
}

/// The newest format that the cluster uses, of those that the program of `plan` speaks.
pub(crate) fn format_in_use(plan: &dyn Plan, stored: &Contents) -> Format {
    stored.formats.map_or(plan.formats().oldest, |formats| formats.newest)
}

/// Its bytes as text, and the most that it takes in etcd.
pub fn lengths(policy: &Policy) -> [usize; 2] {
    let text = text(policy);
    match text.len() {
        short @ ..=MOST_POLICY_BYTES => [short; 2],
        long => [long, stored_policy(text.as_bytes()).len()],
    }
}

/// Tells its settings from those of another cluster's version of the same number, or of one that etcd has since lost.
pub(crate) fn digest(Policy { cluster, settings, .. }: &Policy) -> String {
    let bare = Policy { cluster: *cluster, settings: settings.clone(), ..Policy::default() };
    format!("{:016x}", twox_hash::XxHash3_64::oneshot(text(&bare).as_bytes()))
}

/// As etcd is given it.
pub fn text(policy: &Policy) -> String {
    serde_json::to_string(policy).expect("a policy has nothing that JSON cannot hold")
}

/// A file's policy, as it would be stored if that node created the cluster.
pub(crate) fn founding(file: &dyn Plan) -> Policy {
    let mut policy = file.policy_with_rest(file.rest());
    (policy.version, policy.rejudge) = (FOUNDING, false);
    policy
}

/// Whether its policy leaves the rest to each node's file, as in format 14.
pub(crate) fn lacks_rest(plan: &dyn Plan) -> bool {
    plan.policy_with_rest(plan.rest()) != *plan.policy()
}

/// Whether `keel apply` would change anything with this `file`.
pub fn differs(file: &dyn Plan, in_force: &dyn Plan) -> bool {
    !changes(&in_force.policy_of_file(), &file.policy_of_file()).is_empty()
}

/// Whether some flows that it is to end may be left. Only etcd's `note` can say that none is, and to look again does no harm.
pub(crate) fn owes_rejudge(policy: &Policy, note: Option<Applied>) -> bool {
    policy.rejudge && note != Some(Applied { version: policy.version, owes_rejudge: false })
}

pub(crate) fn parse(text: &[u8]) -> Result<Policy> {
    serde_json::from_slice(text).context(UNREADABLE)
}

pub(crate) fn check_version(old: &Policy, new: &Policy) -> Result<()> {
    ensure!(
        new.version.saturating_sub(old.version) <= LONGEST_JUMP,
        "the cluster's policy has version {}, which is too far ahead for `keel apply` to have made it",
        new.version
    );
    // Running nodes take up only a higher version, so a node that started with this one would differ from them.
    ensure!(
        new.version > 0 || new == old,
        "the cluster's policy has version 0, which stands for a node's own file, but is not this node's"
    );
    Ok(())
}

/// `base` with a stored policy in place of its own.
pub fn plan(base: &dyn Plan, text: &[u8]) -> Result<Arc<dyn Plan>> {
    let policy = parse(text)?;
    ensure!(
        policy.copies().map_or(base.policy().cluster.is_none(), |it| COPIES.contains(&it)),
        "{UNREADABLE}: it has no usable `cluster.copies`"
    );
    base.with_policy(&policy).map_err(|error| match error.is::<serde_json::Error>() {
        true => error.context(UNREADABLE),
        false => error.context("the cluster's policy does not fit this configuration"),
    })
}

/// The same for a node that has flows under `running`. It refuses what `keel apply` cannot have made of that.
pub fn successor(running: &dyn Plan, stored: &[u8]) -> Result<Arc<dyn Plan>> {
    let plan = plan(running, stored)?;
    let (old, new) = (running.policy(), plan.policy());
    check_version(old, new)?;
    running.check_successor(&*plan)?;
    ensure!(
        plan.fixed_settings() == running.fixed_settings(),
        "the cluster's policy would change a fixed setting"
    );
    ensure!(
        new.version != old.version || new == old,
        "the cluster's policy was changed without a new version"
    );
    Ok(plan)
}

/// The same for a node that has only its file.
pub fn first(file: &dyn Plan, stored: &[u8], spec: Option<&ClusterSpec>) -> Result<Arc<dyn Plan>> {
    let plan = plan(file, stored)?;
    check_version(file.policy(), plan.policy())?;
    let fixed = plan.fixed_settings();
    for &(name, _) in file.founding_settings() {
        ensure!(
            spec.is_none_or(|spec| spec.settings.get(name) == fixed.get(name)),
            "the cluster's policy does not have the `{name}` that the cluster was created with"
        );
    }
    Ok(plan)
}

/// A file's plan with the founding settings that the cluster was created with: all that can be known when the policy is lost.
pub(crate) fn of_spec(file: &dyn Plan, spec: &ClusterSpec) -> Result<Arc<dyn Plan>> {
    let cluster = file.policy().cluster;
    file.with_policy(&Policy {
        version: FOUNDING,
        rejudge: false,
        cluster,
        ..file.founded_with(&spec.settings)?
    })
}

/// The fixed settings that no policy has a say in.
pub(crate) fn beside(file: &dyn Plan, spec: &ClusterSpec) -> ClusterSpec {
    let mut spec = spec.clone();
    file.founding_settings().iter().for_each(|&(name, _)| _ = spec.settings.remove(name));
    spec
}
