//! A policy as it is stored in etcd, and sent to commands.

use std::sync::Arc;

use anyhow::{Context, Result};
use keel_functions::{Plan, Policy};

pub(crate) fn text(policy: &Policy) -> String {
    serde_json::to_string(policy).expect("a policy has nothing that JSON cannot hold")
}

pub(crate) fn parse(text: &str) -> Result<Policy> {
    serde_json::from_str(text)
        .context("the cluster's policy cannot be read; use the same version of Keel as its nodes")
}

/// `base` with a stored policy in place of its own.
pub(crate) fn plan(base: &Plan, text: &str) -> Result<Arc<Plan>> {
    Ok(base
        .with_policy(&parse(text)?)
        .context("the cluster's policy does not fit this configuration")?
        .into())
}
