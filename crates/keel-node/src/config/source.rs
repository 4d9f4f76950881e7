//! Where a configuration came from, which is how `keel apply` tells an edited file from a stale one.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::process::host_name;

/// The text of a configuration, and its file.
#[derive(Clone)]
pub(crate) struct Source {
    pub text: Arc<str>,
    /// `based_on_version`: that of the policy from which `keel policy show` made it.
    pub based_on: Option<u64>,
    /// `based_on_digest`: the [digest](super::policy::digest) of the same.
    pub digest: Option<String>,
    /// `None` for a pipe, or for text that was never in a file.
    pub file: Option<SourceFile>,
}

#[derive(Clone)]
pub(crate) struct SourceFile {
    pub path: PathBuf,
    /// It stays the same through any edit of the policy, and no other file has it.
    pub identity: String,
}

impl Source {
    /// Notes that the text was read from `path`, and describes `node`.
    pub(super) fn read_from(&mut self, path: &Path, node: &str) {
        let Some(real) = path.canonicalize().ok().filter(|it| it.is_file()) else { return };
        // The path may have been given another node's file, or an older output of `keel policy show`.
        let base = self.based_on.map_or(String::new(), |version| format!(", based on version {version}"));
        let identity = format!("{}:{} (of node {node}{base})", host_name(), real.display());
        self.file = Some(SourceFile { path: path.to_owned(), identity });
    }

    pub fn identity(&self) -> Option<&str> {
        self.file.as_ref().map(|file| &*file.identity)
    }

    /// Whether its file has other text by now.
    pub fn has_changed(&self) -> bool {
        self.file.as_ref().is_some_and(|file| fs::read_to_string(&file.path).is_ok_and(|it| it != *self.text))
    }
}
