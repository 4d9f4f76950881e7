//! A worker's *round*: what it reads, in what order, what it drops, and when it sends.
//!
//! A [`Worker`] wraps the state layer's engine, and reaches sockets and the clock only through [`Io`]. The node
//! implements that with system calls and the simulator with queues, so both run this very code.
//!
//! | To learn | Read |
//! |---|---|
//! | what the sockets must provide | `io` |
//! | the order of a round, and what is dropped | `round`, `freshness` |
//! | what is given up in overload | `overload`, `spare_time`, `growth` |
//! | how paths to other nodes are probed and counted | `probes` |
//! | how a peer is tested before it is given up | `pings` |
//! | when a worker counts as slow, and when as hung | `watchdog`, `delivery` |

mod delivery;
mod freshness;
mod growth;
mod io;
mod load_meter;
mod overload;
mod pings;
mod probe_kinds;
mod probes;
mod round;
mod spare_time;
mod watchdog;

pub use io::{Datagram, Io, Read};
pub use round::Worker;
pub use watchdog::{Progress, Scheduling, Watchdog, Watched};
