//! A small function's settings, as the runtime sees them.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::sync::Arc;

use anyhow::{Result, ensure};
use keel_state::{Format, Formats, MAX_RECORDS, ShardTime, Timeout};
use serde::Deserialize;
use serde_json::Value;
use zerocopy::FromBytes;

use super::function::Function;
use crate::config::{Sections, Site};
use crate::function::{Chooser, Plan, Policy, Records, Requirements, Selection};

const SECTION: &str = "function";

#[derive(Deserialize)]
#[serde(bound = "")]
pub(super) struct File<F: Function> {
    #[serde(default)]
    flows: Flows,
    function: F::Settings,
}

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Flows {
    /// Records in the whole cluster.
    max: usize,
}

impl Default for Flows {
    fn default() -> Self {
        Self { max: 1_000_000 }
    }
}

pub(super) struct SimplePlan<F: Function> {
    pub settings: F::Settings,
    shards: NonZeroU16,
    max_flows: usize,
    policy: Policy,
}

/// Columns, by name, and the value that each must have.
pub(super) type Conditions = Vec<(String, String)>;

impl<F: Function> Sections for File<F> {
    fn plan(self, site: &Site<'_>) -> Result<Arc<dyn Plan>> {
        SimplePlan::<F>::build(
            self.function,
            site.cluster.shards.try_into()?,
            self.flows.max,
            &Policy::default(),
        )
    }
}

impl<F: Function> SimplePlan<F> {
    fn build(
        settings: F::Settings,
        shards: NonZeroU16,
        max_flows: usize,
        &Policy { version, rejudge, cluster, ref origin, .. }: &Policy,
    ) -> Result<Arc<dyn Plan>> {
        let (least, most) = (usize::from(shards.get()), usize::from(shards.get()) * MAX_RECORDS);
        ensure!(
            (least..=most).contains(&max_flows),
            "`flows.max` is {max_flows}; with {shards} shards, set it between {least} and {most}"
        );
        let function = F::new(&settings, shards).map_err(anyhow::Error::msg)?;
        ensure!(
            function.longest_idle_timeout().is_none_or(|longest| longest <= Timeout::MAX),
            "a timeout in `[{SECTION}]` is too long; set it to at most {} seconds, which is 12 days",
            ShardTime::MAX_SPAN.as_secs()
        );
        let mut own = serde_json::to_value(&settings)?;
        if let Value::Object(own) = &mut own {
            // The release before this one would refuse even the name.
            own.retain(|name, value| !value.is_null() || F::NEW_SETTINGS.iter().all(|(new, _)| new != name));
        }
        let sections =
            [(SECTION.to_owned(), own), ("flows".to_owned(), serde_json::json!({ "max": max_flows }))];
        let policy = Policy {
            version,
            rejudge,
            cluster,
            origin: origin.clone(),
            settings: sections.into_iter().collect(),
        };
        Ok(Arc::new(Self { settings, shards, max_flows, policy }))
    }

    pub fn function(&self) -> F {
        F::new(&self.settings, self.shards).expect("it has accepted these settings before")
    }
}

impl<F: Function> Plan for SimplePlan<F> {
    fn policy(&self) -> &Policy {
        &self.policy
    }

    fn with_policy(&self, policy: &Policy) -> Result<Arc<dyn Plan>> {
        let File::<F> { flows, function } = policy.read()?;
        Self::build(function, self.shards, flows.max, policy)
    }

    fn fixed_settings(&self) -> BTreeMap<String, String> {
        let own = F::FIXED
            .iter()
            .map(|name| (format!("{SECTION}.{name}"), text(&self.policy.settings[SECTION][name])));
        let program = format!("{} with records of {} bytes", F::NAME, size_of::<F::Record>());
        own.chain([(SECTION.to_owned(), program)]).collect()
    }

    fn formats(&self) -> Formats {
        Formats::with_function(F::FORMATS)
    }

    fn new_settings(&self) -> Vec<(String, Format)> {
        let named = |&(name, function)| (format!("{SECTION}.{name}"), Format { function, ..Format::FIRST });
        F::NEW_SETTINGS.iter().map(named).collect()
    }

    fn records_per_shard(&self) -> usize {
        self.max_flows.div_ceil(self.shards.get().into())
    }

    fn sections(&self) -> Result<toml::Table> {
        let (settings, flows) =
            (toml::Value::try_from(&self.settings)?, toml::Value::try_from(&self.policy.settings["flows"])?);
        Ok([(SECTION.to_owned(), settings), ("flows".to_owned(), flows)].into_iter().collect())
    }

    fn with_sections(&self, sections: toml::Table) -> Result<Arc<dyn Plan>> {
        let File::<F> { flows, function } = sections.try_into()?;
        Self::build(
            function,
            self.shards,
            flows.max,
            &Policy { cluster: self.policy.cluster, ..Policy::default() },
        )
    }
}

impl<F: Function> Requirements for SimplePlan<F> {}

impl<F: Function> Records for SimplePlan<F> {
    fn chooser(&self, &Selection { ref filter, forbidden, .. }: &Selection, _: bool) -> Option<Chooser<'_>> {
        let conditions: Conditions =
            if filter.is_empty() { Vec::new() } else { postcard::from_bytes(filter).ok()? };
        let by_name = |(name, wanted)| Some((F::COLUMNS.iter().find(|column| column.0 == name)?.1, wanted));
        let conditions: Vec<(_, String)> = conditions.into_iter().map(by_name).collect::<Option<_>>()?;
        Some(Box::new(move |_, record| {
            F::Record::read_from_bytes(record).is_ok_and(|record| {
                (!forbidden || F::forbids(&self.settings, &record))
                    && conditions.iter().all(|(value, wanted)| matches(&text(&value(&record)), wanted))
            })
        }))
    }
}

/// A value as an operator reads and writes it.
pub(super) fn text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

/// An address alone stands for all its ports.
fn matches(value: &str, wanted: &str) -> bool {
    value == wanted || value.parse::<std::net::SocketAddr>().is_ok_and(|end| Ok(end.ip()) == wanted.parse())
}
