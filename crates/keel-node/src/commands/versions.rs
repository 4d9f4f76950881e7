//! The policy in force and those before it, as etcd has them and as files.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use keel_etcd::{Contents, Etcd};
use keel_state::Format;
use toml::{Table, Value};

use crate::admin::Client;
use crate::config::{Config, policy};
use crate::function::Plan;

pub(super) const RESTORE_FIRST: &str =
    "etcd has lost some of what the nodes know; run `keel restore-map` first";
/// The first format whose releases all take a file with `based_on_digest`.
const FIRST_WITH_DIGEST: Format = Format::of_runtime(17);

/// All that etcd holds, and the plan of its policy.
pub(super) async fn stored(etcd: &Etcd, config: &Config) -> Result<(Contents, Arc<dyn Plan>)> {
    let stored = etcd.read().await.map_err(|error| config.etcd_failure(error))?;
    let text = stored.policy.as_deref();
    let text =
        text.context("etcd has no policy; start a node, or run `keel restore-map` if etcd was wiped")?;
    let plan = policy::plan(&*config.plan, text)?;
    Ok((stored, plan))
}

/// The same, unless a node has a later one.
pub(super) async fn current(
    client: &Client,
    etcd: &Etcd,
    config: &Config,
) -> Result<(Contents, Arc<dyn Plan>)> {
    let newest = client.statuses().await.iter().map(|node| node.policy).max().unwrap_or(0);
    let (stored, plan) = stored(etcd, config).await?;
    ensure!(plan.policy().version >= newest, RESTORE_FIRST);
    Ok((stored, plan))
}

/// The plan of `version`, which is that of `newest` or an earlier one.
pub(super) async fn numbered(
    etcd: &Etcd,
    config: &Config,
    newest: &dyn Plan,
    version: u64,
) -> Result<Arc<dyn Plan>> {
    if version == newest.policy().version {
        return newest.with_policy(newest.policy());
    }
    let text = etcd.archived_policy(version).await.with_context(|| config.etcd_unreachable())?;
    let text = text.filter(|_| version < newest.policy().version);
    let text = text.with_context(|| {
        format!("etcd has no version {version}; `keel policy history` lists those that it keeps")
    })?;
    let old = policy::plan(newest, &text).with_context(|| {
        format!(
            "version {version} cannot be used; if it is damaged, delete {} from etcd",
            etcd.archive_key(version)
        )
    })?;
    // The file may have been edited since.
    match newest.policy().former_rest().filter(|_| policy::lacks_rest(&*old)) {
        Some(rest) => old.with_policy(&old.policy_with_rest(rest)),
        None => Ok(old),
    }
}

/// What to tell an operator if a [`numbered`] version has the file's rest, for want of the one that was in force.
pub(super) fn lost_rest(old: &dyn Plan, newest: &dyn Plan) -> Option<String> {
    (policy::lacks_rest(old) && !policy::lacks_rest(newest))
        .then(|| format!("etcd has lost the `nat.port_rest_s` of version {}", old.policy().version))
}

/// The versions that etcd keeps from before `newest`, newest first.
pub(super) async fn earlier(etcd: &Etcd, config: &Config, newest: &dyn Plan) -> Result<Vec<u64>> {
    let all = etcd.archived_versions().await.with_context(|| config.etcd_unreachable())?;
    Ok(all.into_iter().rev().filter(|&it| it < newest.policy().version).collect())
}

/// The plan of a file with the same settings. It lacks what `plan` remembers of its own past.
pub(super) fn afresh(plan: &dyn Plan) -> Result<Arc<dyn Plan>> {
    plan.with_sections(plan.sections()?)
}

/// The file of `config`, in which each section that a policy has a say in is as `in_force` has it. Any release that speaks `format`
/// can read it, since a node may go back to any of those.
pub fn as_file(config: &Config, in_force: &dyn Plan, format: Format) -> Result<String> {
    let (mut sections, own) = (in_force.sections()?, config.plan.sections()?);
    for (setting, _) in in_force.new_settings().into_iter().filter(|&(_, since)| !format.includes(since)) {
        remove(&mut sections, &setting);
    }
    let mut rest: Table = config.source.text.parse()?;
    rest.retain(|name, _| {
        !name.starts_with("based_on_") && !sections.contains_key(name) && !own.contains_key(name)
    });
    if let Some((cluster, copies)) =
        rest.get_mut("cluster").and_then(Value::as_table_mut).zip(in_force.policy().copies())
    {
        cluster.insert("copies".to_owned(), Value::Integer(copies as i64));
    }
    let (version, cluster, node) = (in_force.policy().version, &config.cluster.name, &config.node.name);
    let digest = match format.includes(FIRST_WITH_DIGEST) {
        true => format!("based_on_digest = \"{}\"\n", policy::digest(in_force.policy())),
        false => String::new(),
    };
    Ok(format!(
        "# The policy of cluster {cluster:?}. Edit it, and run `keel apply` with it.\n\
         based_on_version = {version}\n{digest}\n{}\n\
         # But for `cluster.copies`, the rest is as in the file of node {node:?}.\n\n{}",
        toml::to_string_pretty(&sections)?,
        toml::to_string_pretty(&rest)?
    ))
}

fn remove(table: &mut Table, setting: &str) -> Option<Value> {
    match setting.split_once('.') {
        Some((name, rest)) => remove(table.get_mut(name)?.as_table_mut()?, rest),
        None => table.remove(setting),
    }
}
