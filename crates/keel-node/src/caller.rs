//! Whom a command runs for. A process runs one for its own user, unless it is a server, which runs each on a thread for some client.

use std::cell::RefCell;

use serde::Serialize;
use serde_json::{Map, Value, json};

thread_local! {
    static CALLER: RefCell<Option<Caller>> = const { RefCell::new(None) };
}

/// What takes the place of the process's user, its command line and its standard output.
pub(crate) struct Caller {
    pub user: String,
    pub command: String,
    pub is_recorded: bool,
    pub transcript: Transcript,
}

/// What a command has said so far, where that is not printed at once.
#[derive(Default, Serialize)]
pub(crate) struct Transcript {
    pub messages: Vec<String>,
    pub warnings: Vec<String>,
    #[serde(flatten)]
    pub facts: Map<String, Value>,
}

impl Transcript {
    fn into_keys(self) -> Map<String, Value> {
        let Self { messages, warnings, mut facts } = self;
        facts.extend([("messages".to_owned(), json!(messages)), ("warnings".to_owned(), json!(warnings))]);
        facts
    }
}

/// Runs `work` on this thread, so that the audit log and the policy's history name `user` and `command`. It prints nothing, and
/// what it has said is returned, with the keys that it would have with `--json`.
pub fn on_behalf_of<T>(user: String, command: String, work: impl FnOnce() -> T) -> (T, Map<String, Value>) {
    CALLER.set(Some(Caller { user, command, is_recorded: false, transcript: Transcript::default() }));
    let outcome = work();
    (outcome, CALLER.take().expect("it was set above").transcript.into_keys())
}

/// `None` if the thread works for the process's own user.
pub(crate) fn with<T>(look: impl FnOnce(&mut Caller) -> T) -> Option<T> {
    CALLER.with_borrow_mut(|caller| caller.as_mut().map(look))
}
