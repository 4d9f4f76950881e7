//! The settings that `apply` changes in a running cluster.

use std::time::Duration;

use jiff::Timestamp;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// One version of those settings, for the whole cluster. etcd holds it as one JSON object.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    /// Zero for what a node has from its own file.
    pub version: u64,
    /// Whether the flows that it forbids are to be ended. It is part of the policy so that whoever has that knows, even if
    /// etcd is wiped.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rejudge: bool,
    /// The runtime's own. A [`Plan`](super::Plan) only carries it along.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster: Option<ClusterPolicy>,
    /// Likewise. A file's policy has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<Origin>,
    /// The function's own, by section of the configuration file.
    #[serde(flatten)]
    pub settings: Map<String, Value>,
}

/// The part of `[cluster]` that can change.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterPolicy {
    pub(crate) copies: usize,
}

/// Who stored a version, when and why.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    pub(crate) by: String,
    /// By the clock of the host that made it.
    pub at: Timestamp,
    /// Such as "rollback to version 3".
    pub(crate) action: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) comment: Option<String>,
    /// Whether it only prepares for the next version, which has the change.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_step: bool,
    /// It is part of the policy, so that of a confirmation and an undoing that race, etcd stores just one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) trial: Option<Trial>,
    /// The rest that the nodes had from their files, when a policy first had its own. Each version passes it on, so no restore loses it.
    #[serde(default, skip_serializing_if = "keel_state::Since::<15>::omits")]
    pub(crate) former_rest: Option<Duration>,
}

/// A change that the nodes undo unless it is confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Trial {
    /// The version whose settings they would return to.
    pub back_to: u64,
    /// From when a node takes up this version. It is 0 once the undoing has begun.
    pub seconds: u32,
}

impl Origin {
    /// For the version that is stored now, after `running`.
    pub(crate) fn after(running: &Policy, by: String, action: String) -> Self {
        let at = Timestamp::from_second(Timestamp::now().as_second()).expect("it was a timestamp");
        Self {
            by,
            at,
            action,
            comment: None,
            is_step: false,
            trial: None,
            former_rest: running.former_rest(),
        }
    }
}

impl Policy {
    /// From a function's own type, which must have a `version`.
    pub fn of(typed: &impl Serialize) -> Self {
        serde_json::to_value(typed)
            .and_then(serde_json::from_value)
            .expect("a policy is an object with a version")
    }

    /// The way back.
    pub fn read<T: DeserializeOwned>(&self) -> serde_json::Result<T> {
        serde_json::to_value(Self { cluster: None, origin: None, ..self.clone() })
            .and_then(serde_json::from_value)
    }

    pub(crate) fn trial(&self) -> Option<Trial> {
        self.origin.as_ref()?.trial
    }

    pub(crate) fn former_rest(&self) -> Option<Duration> {
        self.origin.as_ref()?.former_rest
    }

    /// Whether the nodes will undo it unless it is confirmed.
    pub fn is_on_trial(&self) -> bool {
        self.trial().is_some()
    }

    pub(crate) fn was_made_by(&self, action: &str) -> bool {
        self.origin.as_ref().is_some_and(|origin| origin.action == action)
    }

    pub(crate) fn is_step(&self) -> bool {
        self.origin.as_ref().is_some_and(|origin| origin.is_step)
    }

    /// `cluster.copies`.
    pub(crate) fn copies(&self) -> Option<usize> {
        self.cluster.map(|cluster| cluster.copies)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_sample() {
        keel_samples::check("policy-of-runtime", |_| {
            keel_samples::json::<ClusterPolicy>("cluster") + &keel_samples::json::<Origin>("origin")
        });
    }
}
