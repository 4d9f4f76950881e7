//! The part of a cluster spec that can be read in any format: which one it has, and how far a migration has come.

use keel_state::NodeId;
use serde::{Deserialize, Serialize};

/// The format that gave the keys their present layout. Each since has only added keys, and fields with defaults.
pub const LAYOUT: u8 = 14;

/// What a cluster spec has in every format.
#[derive(Deserialize)]
pub(crate) struct Marks {
    pub format: u8,
    pub migration: Option<Progress>,
}

impl Marks {
    /// The format that some or all keys have, unless they all have this program's layout.
    pub fn other_format(&self) -> Option<u8> {
        match self.format {
            LAYOUT => self.migration.as_ref().map(|it| it.from),
            other => Some(other),
        }
    }
}

/// How far an unfinished migration has come.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub from: u8,
    /// The nodes that the operator declared to be switched off.
    pub off: Vec<NodeId>,
    /// This key, and those that sort after it, are still in the old format.
    pub next: String,
}
