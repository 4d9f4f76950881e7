//! Bidirectional Forwarding Detection over one hop (RFC 5880 and RFC 5881), by which a router learns within
//! milliseconds that a next hop is gone. Asynchronous mode only, without authentication.

mod control;
mod echo;
mod session;

pub use control::{Control, Diagnostic, PORT, State, TTL};
pub use echo::{ECHO_PORT, Echo, RETURNED_TTL};
pub use session::{Intervals, Permit, Session};
