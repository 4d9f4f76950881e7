//! The policy in force and those before it, as etcd has them and as files.

use std::sync::Arc;

use anyhow::{Context, Result};
use keel_etcd::{Contents, Etcd};
use toml::{Table, Value};

use crate::config::{Config, policy};
use crate::function::Plan;

/// All that etcd holds, and the plan of its policy.
pub(super) async fn stored(etcd: &Etcd, config: &Config) -> Result<(Contents, Arc<dyn Plan>)> {
    let stored = etcd.read().await.map_err(|error| config.etcd_failure(error))?;
    let text = stored.policy.as_deref();
    let text =
        text.context("etcd has no policy; start a node, or run `keel restore-map` if etcd was wiped")?;
    let plan = policy::plan(&*config.plan, text)?;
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

/// The configuration that [`as_file`] would be read as. It lacks what `plan` remembers of its own past.
pub(super) fn as_config(config: &Config, plan: &dyn Plan) -> Result<Config> {
    (config.parse_another)(&as_file(config, plan)?)
}

/// The file of `config`, in which each section that the policy has a say in is as `in_force` has it.
pub fn as_file(config: &Config, in_force: &dyn Plan) -> Result<String> {
    with_sections(config, in_force, in_force.sections()?)
}

/// The same, with these in place of its own.
pub(super) fn with_sections(config: &Config, in_force: &dyn Plan, sections: Table) -> Result<String> {
    let mut rest: Table = config.source.text.parse()?;
    rest.retain(|name, _| name != "based_on_version" && !sections.contains_key(name));
    if let Some((cluster, copies)) =
        rest.get_mut("cluster").and_then(Value::as_table_mut).zip(in_force.policy().copies())
    {
        cluster.insert("copies".to_owned(), Value::Integer(copies as i64));
    }
    let (version, cluster, node) = (in_force.policy().version, &config.cluster.name, &config.node.name);
    Ok(format!(
        "# The policy of cluster {cluster:?}. Edit it, and run `keel apply` with it.\n\
         based_on_version = {version}\n\n{}\n\
         # But for `cluster.copies`, the rest is as in the file of node {node:?}.\n\n{}",
        toml::to_string_pretty(&sections)?,
        toml::to_string_pretty(&rest)?
    ))
}
