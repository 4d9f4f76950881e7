//! Network cards through DPDK, as queues of owned [`Buffer`](keel_memory::Buffer)s.
//!
//! Nothing here is linked to DPDK. [`Environment::start`] loads `keel-dpdk-shim`, which is, and which has a package of its own.
//!
//! Each buffer of a [`Mempool`] is the data room of an mbuf, and drivers allocate from the same free lists as the rest of
//! the node. So a frame is never copied: it stays in its mbuf from the card's receiving ring to a sending ring.
//!
//! [`Host`] says what a machine lacks for some devices, without loading DPDK or changing anything.

mod device;
mod eal;
mod host;
mod mempool;
mod model;
mod port;
mod queues;
mod shim;
mod softwires;

pub use self::device::{Device, Devices};
pub use self::eal::Environment;
pub use self::host::{Findings, Host, Needs, Rules};
pub use self::mempool::Mempool;
pub use self::port::{Bonding, Key, Match, Port, Setup};
pub use self::queues::{Receiver, Sender};
pub use self::shim::find_shim;
