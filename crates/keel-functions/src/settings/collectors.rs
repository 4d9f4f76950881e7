//! Collectors beside `log.collector`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use super::{CollectorProtocol, CollectorTls, LogSettings, LogTemplates};

/// One of `log.more_collectors`. It is sent what the disks have, and nothing waits for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FurtherCollector {
    /// Its progress is kept under this, so its address can change.
    pub name: String,
    /// `HOST:PORT`.
    pub address: String,
    /// What it takes.
    #[serde(default)]
    pub protocol: CollectorProtocol,
    /// For [`CollectorProtocol::SyslogTls`].
    pub tls: Option<CollectorTls>,
    /// The text of syslog's messages, in place of JSON.
    pub templates: Option<LogTemplates>,
    /// What it is sent.
    #[serde(default = "EventKind::usual")]
    pub events: BTreeSet<EventKind>,
}

/// What an event is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
#[allow(missing_docs)]
pub enum EventKind {
    Blocks,
    Flows,
    Accounts,
}

impl EventKind {
    /// Destinations and names go only where the operator says so.
    fn usual() -> BTreeSet<Self> {
        [Self::Blocks].into()
    }
}

impl LogSettings {
    /// The same, with that in the place of `collector`, and no others.
    pub fn with_collector(&self, collector: &FurtherCollector) -> Self {
        let FurtherCollector { address, protocol, tls, templates, .. } = collector.clone();
        Self {
            collector: Some(address),
            protocol,
            tls,
            templates,
            more_collectors: Vec::new(),
            ..self.clone()
        }
    }
}
