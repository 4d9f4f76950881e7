//! What the collector's formats have in common.

use keel_functions::{BlockEvent, OpenedFlow};

use super::report::Report;
use super::transport::Transport;

pub(crate) type Connection = (Box<dyn Transport>, Box<dyn Format>);

/// Makes the messages of one connection.
pub(crate) trait Format: Send {
    /// A message with no event in it. It opens the connection, and is sent again whenever an acknowledgement is needed.
    fn probe(&mut self, now_ms: u64) -> Vec<u8>;

    /// As many writes as it takes, which may be none. Over UDP each is a datagram.
    fn events(&mut self, now_ms: u64, events: &[BlockEvent]) -> Vec<Vec<u8>>;

    /// The same for flows.
    fn flows(&mut self, now_ms: u64, flows: &[OpenedFlow]) -> Vec<Vec<u8>>;

    /// And for accounts.
    fn accounts(&mut self, now_ms: u64, reports: &[Report]) -> Vec<Vec<u8>>;
}
