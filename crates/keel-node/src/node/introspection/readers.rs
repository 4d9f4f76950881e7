//! What a read-only key may ask.

use tracing::info;

use super::Introspection;
use crate::admin::{Caller, Request};
use crate::function::Access;

impl Introspection {
    /// Fails with the words for the caller. A reader's own account of its command proves nothing, so this also logs what it really asks.
    pub(super) fn admit(&self, caller: &Caller, request: &Request) -> Result<(), String> {
        let Some(reader) = caller.reader.as_ref().map(ToString::to_string) else { return Ok(()) };
        self.own_file.admit(&reader)?;
        match self.access(request) {
            Access::Change => return Err(format!("the key of {reader:?} is read-only")),
            Access::Read => {}
            Access::LoggedRead(search) => {
                info!(from = %caller.address, reader, search, "a read-only key is used")
            }
        }
        Ok(())
    }

    fn access(&self, request: &Request) -> Access {
        match request {
            Request::Function(request) => self.extension.access(request),
            // Commands begin their connections with this.
            Request::Verify(shards) if shards.is_empty() => Access::Read,
            Request::Status
            | Request::Evidence
            | Request::Flows { kill: false, .. }
            | Request::Policy
            | Request::Recall
            | Request::History
            | Request::Credits
            | Request::Record(_) => Access::Read,
            _ => Access::Change,
        }
    }
}
