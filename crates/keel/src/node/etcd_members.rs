//! The members of etcd that this node cannot use, for `keel status`. With one out, the next failure may leave no majority.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use keel_etcd::Error;
use tracing::error;

use crate::admin::Absence;

/// By URL.
#[derive(Clone, Default)]
pub(super) struct EtcdMembers(Arc<Mutex<BTreeMap<String, Absence>>>);

impl EtcdMembers {
    pub fn note_reached(&self, url: &str) {
        self.lock().remove(url);
    }

    pub fn note_lost(&self, url: &str, error: &Error) {
        let absence = if matches!(error, Error::Stray(_)) { Absence::Stray } else { Absence::Silent };
        if self.lock().insert(url.to_owned(), absence) != Some(absence) && absence == Absence::Stray {
            error!("{error}");
        }
    }

    pub fn out(&self) -> BTreeMap<String, Absence> {
        self.lock().clone()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Absence>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
