//! The part of a function that runs beside the workers.

use std::pin::Pin;

use keel_state::{Entry, Member, ShardId};

use super::request::Envelope;
use super::status::FunctionStatus;

/// A function's datagrams between nodes begin with this. No heartbeat does, nor a datagram with pieces or a page of the policy.
pub const DATAGRAM_MARK: [u8; 2] = [0, 0x82];

/// `None` stands for a node that is too busy to answer.
pub type Answer<'a, T> = Pin<Box<dyn Future<Output = Option<T>> + Send + 'a>>;

/// What a request does, and so which key it takes.
pub enum Access {
    /// It takes the cluster key.
    Change,
    /// A read-only key will do.
    Read,
    /// Likewise, but the node then logs these words.
    LoggedRead(String),
}

/// A function's own services in one node, such as a log or health checks. No method may block: workers and the control thread call them.
pub trait Extension: Send + Sync {
    /// What a transaction emitted as a report is now on two nodes.
    fn handle_report(&self, _shard: ShardId, _report: &[u8]) {}

    /// A shard has a new entry in the map.
    fn handle_entry(&self, _shard: ShardId, _entry: &Entry) {}

    /// Another node has sent a datagram with the [`DATAGRAM_MARK`].
    fn handle_datagram(&self, _from: Member, _datagram: &[u8]) {}

    /// Answers one of the function's own commands, or another node.
    fn respond(&self, _request: Envelope) -> Answer<'_, Vec<u8>> {
        Box::pin(async { None })
    }

    /// Whether a read-only key may make this request.
    fn access(&self, _request: &Envelope) -> Access {
        Access::Change
    }

    /// The whole cluster is stopping, so whatever is only in its shards is about to be lost. The node exits when this is done.
    fn finish(&self) -> Answer<'_, ()> {
        Box::pin(async { Some(()) })
    }

    /// What it adds to `status` and to the metrics.
    fn status(&self) -> Answer<'_, FunctionStatus> {
        Box::pin(async { Some(FunctionStatus::default()) })
    }
}

/// For a function that has no such services.
impl Extension for () {}
