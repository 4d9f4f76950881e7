//! The plan of no function.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;

use super::plan::{Plan, Requirements};
use super::policy::Policy;
use super::records::{Chooser, Records, Selection};

/// For a tool that needs only the runtime's settings, whichever function a file is for.
#[derive(Default)]
pub struct Absent(Policy);

impl Plan for Absent {
    fn policy(&self) -> &Policy {
        &self.0
    }

    fn with_policy(&self, policy: &Policy) -> Result<Arc<dyn Plan>> {
        Ok(Arc::new(Self(policy.clone())))
    }

    fn fixed_settings(&self) -> BTreeMap<String, String> {
        BTreeMap::new()
    }

    fn formats(&self) -> keel_state::Formats {
        keel_state::Formats::ANY_FUNCTION
    }

    fn records_per_shard(&self) -> usize {
        1
    }

    fn sections(&self) -> Result<toml::Table> {
        Ok(toml::Table::new())
    }

    fn with_sections(&self, _: toml::Table) -> Result<Arc<dyn Plan>> {
        self.with_policy(&self.0)
    }
}

impl Requirements for Absent {}

impl Records for Absent {
    fn chooser(&self, _: &Selection, _: bool) -> Option<Chooser<'_>> {
        None
    }
}
