//! Compares the node's file, as it is now, with the policy in force, and takes up its `cluster.revoked_readers`.
//!
//! The node ignores what the file says of the policy. But a new cluster would be founded on it, and an operator may edit it
//! for `keel apply`. A disk may hang, so this has a thread of its own.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use toml_parser::decoder::Encoding;
use toml_parser::{Raw, Span};
use tracing::warn;

use super::current_plan::CurrentPlan;
use crate::admin::FileStanding;
use crate::config::{Config, policy};
use crate::process::spawn;

const LOOK_EVERY: Duration = Duration::from_millis(200);

/// The outcome of the last comparison.
#[derive(Clone)]
pub(super) struct OwnFile(Arc<Mutex<Reading>>);

#[derive(Default)]
struct Reading {
    standing: FileStanding,
    /// As of the last time that the file could be used.
    revoked_readers: Vec<String>,
    fault: Option<Fault>,
}

/// Why the file cannot be used as it is now.
enum Fault {
    /// This text, as written and with its escapes undone, has a mistake. That may be in the list of revoked keys itself, so
    /// any name in it counts as revoked.
    Mistake([String; 2]),
    /// It may revoke anyone.
    Unreadable,
}

impl Fault {
    /// The mistake may be a lost quote, so all of the text is decoded as one string.
    fn mistake(text: &str) -> Self {
        let (quoted, mut decoded) = (format!(r#""""{text}""""#), String::new());
        let raw =
            Raw::new_unchecked(&quoted, Some(Encoding::MlBasicString), Span::new_unchecked(0, quoted.len()));
        let _kind = raw.decode_scalar(&mut decoded, &mut ());
        Self::Mistake([text.to_owned(), decoded])
    }

    fn of(path: &Path) -> Option<Self> {
        match fs::read(path) {
            Ok(bytes) => Some(Self::mistake(&String::from_utf8_lossy(&bytes))),
            Err(error) => (error.kind() != ErrorKind::NotFound).then_some(Self::Unreadable),
        }
    }
}

impl OwnFile {
    /// `file` is the configuration as it was read, with its own policy.
    pub fn watch(mut file: Config, plan: CurrentPlan) -> Result<Self> {
        let own_file = Self(Arc::default());
        let (watcher, mut version) = (own_file.clone(), own_file.compare(&file, &plan));
        let Some(path) = file.source.file.as_ref().map(|it| it.path.clone()) else { return Ok(own_file) };
        let stamp =
            |path: &Path| fs::metadata(path).map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec())).ok();
        spawn("own-file", move || {
            let mut seen = None;
            loop {
                std::thread::sleep(LOOK_EVERY);
                let before = std::mem::replace(&mut seen, stamp(&path));
                match (before != seen).then(|| (file.load_another)(&path)) {
                    Some(Ok(new)) => {
                        file = new;
                        version = watcher.compare(&file, &plan);
                        watcher.reading().fault = None;
                    }
                    // One that is half written, or wrong, has no policy to compare.
                    Some(Err(error)) => {
                        warn!("this node could not start with its file as it is now: {error:#}");
                        Fault::of(&path).into_iter().for_each(|fault| watcher.reading().fault = Some(fault));
                    }
                    None => {}
                }
                if plan.get().policy().version != version {
                    version = watcher.compare(&file, &plan);
                }
            }
        })?;
        Ok(own_file)
    }

    pub fn standing(&self) -> FileStanding {
        self.reading().standing.clone()
    }

    /// Fails with the words for the reader, if its key has been revoked or may have been.
    pub fn admit(&self, reader: &String) -> Result<(), String> {
        let Reading { revoked_readers, fault, .. } = &*self.reading();
        let why = match fault {
            _ if revoked_readers.contains(reader) => "has been revoked",
            Some(Fault::Mistake(texts)) if texts.iter().any(|text| text.contains(reader)) => {
                "counts as revoked, since the node's file has that name, and has a mistake"
            }
            Some(Fault::Unreadable) => "counts as revoked until the node can read its file",
            _ => return Ok(()),
        };
        Err(format!("the read-only key of {reader:?} {why}"))
    }

    fn reading(&self) -> MutexGuard<'_, Reading> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Returns the version that it compared the file with.
    fn compare(&self, file: &Config, plan: &CurrentPlan) -> u64 {
        let in_force = plan.get();
        let (differs, version) = (policy::differs(&*file.plan, &*in_force), in_force.policy().version);
        let is_placed_otherwise = !differs && !file.plan.has_placement_of(&*in_force);
        let Reading { standing, revoked_readers, .. } = &mut *self.reading();
        revoked_readers.clone_from(&file.cluster.revoked_readers);
        (standing.differs, standing.is_placed_otherwise) = (differs, is_placed_otherwise);
        standing.policy_words = in_force.policy_words().to_owned();
        if !differs {
            standing.last_match = file.source.identity().map(|identity| (identity.to_owned(), version));
        }
        version
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_with_a_mistake_revokes_a_name_however_it_is_quoted() {
        let list = r#"revoked_readers = ["CORP\\alice", "jos\u00e9", 'CORP\tom', "a\"b"]"#;
        for mistake in ["typo = 1", "\"", "\"\"\"", "\\", "\\é", "\\u0é", "\\ud800", "\0é\r", "\\ é", "["]
        {
            for text in [format!("{mistake}\n{list}"), format!("{list}\n{mistake}")] {
                let file = OwnFile(Arc::default());
                file.reading().fault = Some(Fault::mistake(&text));
                let names = [r"CORP\alice", "josé", r"CORP\tom", "a\"b", "carol"];
                let admitted = names.into_iter().filter(|&name| file.admit(&name.to_owned()).is_ok());
                assert_eq!(Vec::from_iter(admitted), ["carol"], "{text}");
            }
        }
    }
}
