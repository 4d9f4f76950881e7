//! Whether a scrub has ended since copies may last have been lost. Until one has, nothing is known, and `keel status` says so.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use keel_node::function::FunctionStatus;
use keel_state::{Member, NodeId};

use super::Contacts;

/// Copies may be lost when this node starts, when another comes back in a new run, and when one is forgotten. Those *causes*
/// are counted.
#[derive(Clone, Default)]
pub(crate) struct Doubt(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// The other nodes, each with its last run that was in contact.
    known: BTreeMap<NodeId, Option<Member>>,
    /// Since the start.
    causes: u64,
    /// As many as there were when the last complete pass began.
    settled: Option<u64>,
    /// As many as there were once a node was last forgotten.
    forgotten: Option<u64>,
}

impl Doubt {
    /// The warning, if there is one. It goes by `contacts`, since the scrub may not have looked at those yet.
    pub fn trouble(&self, contacts: &Contacts) -> Option<String> {
        let causes = self.count_causes(contacts);
        let State { settled, forgotten, .. } = *self.state();
        let words = if settled < forgotten {
            FunctionStatus::FILES_OF_FORGOTTEN
        } else {
            FunctionStatus::FILES_UNCHECKED
        };
        (settled < Some(causes)).then(|| words.to_owned())
    }

    pub(super) fn count_causes(&self, contacts: &Contacts) -> u64 {
        let state = &mut *self.state();
        let count = state.known.len();
        state.known.retain(|&id, _| contacts.others().any(|node| node.member.node == id));
        if state.known.len() < count {
            state.causes += 1;
            state.forgotten = Some(state.causes);
        }
        for run in contacts.present.iter().map(|node| node.member) {
            let last = state.known.insert(run.node, Some(run));
            state.causes += u64::from(last.is_some_and(|last| last != Some(run)));
        }
        contacts.absent.iter().for_each(|node| _ = state.known.entry(node.member.node).or_default());
        state.causes
    }

    /// After a pass that began with these `causes` and `contacts`, and left nothing undone.
    pub(super) fn settle(&self, causes: u64, contacts: &Contacts) {
        let mut state = self.state();
        // A node that is away may have the last copy of what a forgotten one had, and cannot say so.
        if state.settled >= state.forgotten || contacts.absent.is_empty() && !contacts.present.is_empty() {
            state.settled = Some(causes);
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
