//! Bidirectional Forwarding Detection over one hop (RFC 5880 and RFC 5881), by which a router learns within
//! milliseconds that a next hop is gone. Asynchronous mode only, without echo or authentication.

mod control;
mod session;

pub use control::{Control, Diagnostic, PORT, State, TTL};
pub use session::{Intervals, Permit, Session};
