//! The workload file. `workloads/README.md` says what each key means.
#![expect(missing_docs, reason = "the fields are the file's keys, and are documented with the format")]

mod check;
mod kinds;

use std::path::Path;

use anyhow::{Context, Result};
use serde::Deserialize;

pub use self::kinds::Kind;
use crate::Family;
pub use crate::frame::HostileKind;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub subscribers: f64,
    #[serde(default = "no_skew")]
    pub skew: Vec<(f64, f64)>,
    pub addresses: f64,
    #[serde(default = "whole::<4096>")]
    pub port_limit: u32,
    #[serde(default = "whole::<64>")]
    pub port_block: u32,
    #[serde(default = "number::<1>")]
    pub port_rest_s: f64,
    pub connections_per_s: f64,
    #[serde(default = "number::<40>")]
    pub warmup_s: f64,
    #[serde(default)]
    pub timeouts: Timeouts,
    pub derived: Derived,
    #[serde(default)]
    pub limits: Limits,
    #[serde(rename = "class")]
    pub classes: Vec<Class>,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    #[serde(default)]
    pub hostile: Vec<Hostile>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Timeouts {
    pub udp_s: f64,
    pub tcp_s: f64,
    pub tcp_transitory_s: f64,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self { udp_s: 30.0, tcp_s: 300.0, tcp_transitory_s: 10.0 }
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Derived {
    pub packets_per_s: f64,
    pub live_flows: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Limits {
    pub p99_ms: f64,
    pub loss: f64,
    pub refused: f64,
    pub outage_ms: f64,
    pub reordered: f64,
    pub reprotect_s: f64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            p99_ms: 1.0,
            loss: 0.00001,
            refused: 0.00001,
            outage_ms: 300.0,
            reordered: 0.0,
            reprotect_s: 10.0,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Class {
    pub name: String,
    pub proto: Protocol,
    #[serde(default)]
    pub family: Family,
    pub share: f64,
    pub packets: Vec<(u32, f64)>,
    #[serde(default = "whole::<1>")]
    pub train: u32,
    pub gap_ms: f64,
    #[serde(default = "half")]
    pub inbound: f64,
    #[serde(default = "smallest_frames")]
    pub frame_bytes: [u16; 2],
    #[serde(default = "silence")]
    pub end: Endings,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    Tcp,
    Udp,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Endings {
    pub fin: f64,
    pub rst: f64,
    pub silence: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Fin,
    Rst,
    Silence,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub seconds: f64,
    #[serde(default = "number::<1>")]
    pub load: f64,
    #[serde(default = "number::<1>")]
    pub block: f64,
    pub p99_ms: Option<f64>,
    pub loss: Option<f64>,
    pub refused: Option<f64>,
    pub outage_ms: Option<f64>,
    pub reordered: Option<f64>,
    pub reprotect_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hostile {
    pub kind: HostileKind,
    pub per_s: f64,
    #[serde(default)]
    pub from_s: f64,
    pub to_s: Option<f64>,
    #[serde(default = "one_in_a_hundred")]
    pub sources: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub action: Action,
    pub target: Option<Target>,
    pub peer: Option<Target>,
    pub direction: Option<Direction>,
    /// For `lose`: only packets of more bytes than this, and only this many in a hundred.
    pub above: Option<u16>,
    pub percent: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Action {
    Kill,
    Destroy,
    Restart,
    Pause,
    Resume,
    Isolate,
    Cut,
    Lose,
    Split,
    Heal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(untagged, expecting = "a node's index, or \"busiest\", \"leader\", \"same\" or \"partner\"")]
pub enum Target {
    Index(usize),
    Role(Role),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Busiest,
    Leader,
    Same,
    Partner,
    Third,
    Killed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    #[default]
    Both,
    Out,
    In,
}

impl Workload {
    /// Reads and checks a file.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read the workload {}", path.display()))?;
        Self::parse(&text).with_context(|| path.display().to_string())
    }

    /// Checks the text of a file.
    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        check::workload(&workload)?;
        Ok(workload)
    }

    /// The limits in force during `phase`.
    pub fn limits_in(&self, phase: &Phase) -> Limits {
        Limits {
            p99_ms: phase.p99_ms.unwrap_or(self.limits.p99_ms),
            loss: phase.loss.unwrap_or(self.limits.loss),
            refused: phase.refused.unwrap_or(self.limits.refused),
            outage_ms: phase.outage_ms.unwrap_or(self.limits.outage_ms),
            reordered: phase.reordered.unwrap_or(self.limits.reordered),
            reprotect_s: phase.reprotect_s.unwrap_or(self.limits.reprotect_s),
        }
    }
}

fn whole<const N: u32>() -> u32 {
    N
}

fn number<const N: u32>() -> f64 {
    N.into()
}

fn half() -> f64 {
    0.5
}

fn one_in_a_hundred() -> f64 {
    0.01
}

fn no_skew() -> Vec<(f64, f64)> {
    vec![(1.0, 1.0)]
}

fn smallest_frames() -> [u16; 2] {
    [64, 64]
}

fn silence() -> Endings {
    Endings { silence: 1.0, ..Endings::default() }
}
