//! Remembers which hours have been compared, so that a scrub reads only those that have changed, here or elsewhere.
//!
//! It is only a cache. If its file is lost or old, more is read.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use keel_state::Since;
use serde::{Deserialize, Serialize};

use crate::block_log::hung::Hung;
use crate::block_log::{Files, HOUR_MS};

/// Damage need not change a file's size or date. So each hour is read again after this long.
const LAPSE_MS: u64 = 30 * 24 * HOUR_MS;

/// Every line of an hour was found on the disks of these witnesses.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Proof {
    /// The hour's stamp on this disk.
    pub stamp: u64,
    /// By name, with its stamp on theirs.
    pub witnesses: BTreeMap<String, u64>,
    /// One whose files have since been seen to differ. If it goes away, it cannot be taken to have the lines.
    pub doubted: Option<String>,
    /// When the lines were last read for it. Earlier versions did not note that.
    #[serde(default, skip_serializing_if = "Since::<17>::omits", deserialize_with = "Since::<17>::read")]
    pub read_ms: u64,
}

pub(super) struct Ledger {
    path: PathBuf,
    hung: Hung,
    proofs: BTreeMap<u64, Proof>,
    is_saved: bool,
}

impl Ledger {
    pub fn load(files: &Files) -> Self {
        let path = files.root().join("scrubbed.json");
        let text = files.hung.guard(&path, |path, _| fs::read(path));
        let proofs = text.ok().and_then(|text| serde_json::from_slice(&text).ok());
        Self { path, hung: files.hung.clone(), proofs: proofs.unwrap_or_default(), is_saved: true }
    }

    pub fn get(&self, hour: u64) -> Option<&Proof> {
        self.proofs.get(&hour)
    }

    pub fn insert(&mut self, hour: u64, proof: Proof) {
        self.proofs.insert(hour, proof);
        self.is_saved = false;
    }

    /// `differs` names a witness whose files are no longer as a proof has them.
    pub fn doubt(&mut self, differs: impl Fn(u64, &Proof) -> Option<String>) {
        for (&hour, proof) in self.proofs.iter_mut().filter(|(_, proof)| proof.doubted.is_none()) {
            proof.doubted = differs(hour, proof);
            self.is_saved &= proof.doubted.is_none();
        }
    }

    /// One hour that is due to be read again. It is then not due for as long again, whatever comes of that, so that it holds up no other.
    pub fn take_lapsed(&mut self, now_ms: u64) -> Option<u64> {
        let (&hour, proof) =
            self.proofs.iter_mut().rev().find(|(_, it)| it.read_ms.abs_diff(now_ms) > LAPSE_MS)?;
        (proof.read_ms, self.is_saved) = (now_ms, false);
        Some(hour)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&u64) -> bool) {
        self.proofs.retain(|hour, _| is_kept(hour));
    }

    pub fn save(&mut self) {
        if !self.is_saved {
            let (path, text) = (self.path.clone(), serde_json::to_vec(&self.proofs));
            let write = move |draft: &Path, _| fs::write(draft, text?).and_then(|()| fs::rename(draft, path));
            self.is_saved = self.hung.guard(&self.path.with_extension("new"), write).is_ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_sample() {
        keel_samples::check("block-log-ledger", |_| keel_samples::json::<Proof>("Proof"));
    }
}
