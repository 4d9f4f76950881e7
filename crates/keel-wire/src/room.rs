//! How much input may wait in a socket, or in a lane between nodes.

use keel_memory::Cache;

use crate::rings::READ;

/// Room for every window of batches that peers may have in flight, and for a few milliseconds of packets.
pub(crate) const SOCKET_BUFFER: usize = 16 << 20;
/// For what is only sampled, or read a little at a time. A flood fills it, and the kernel drops the rest.
pub(crate) const SMALL_SOCKET_BUFFER: usize = 128 << 10;

/// A lane's read ends once it has this many datagrams. They can be a millisecond's work, for which the routers' rings are not read.
pub(crate) const DATAGRAMS_IN_READ: usize = READ;
/// Frames that may be on their way from one thread to another.
pub(crate) const PASSED_ON: usize = 512;
/// The buffers of one read, of what it has passed on, and those that it keeps to send in.
pub(crate) const BUFFERS_KEPT_BY_LANE: usize = DATAGRAMS_IN_READ + 3 * READ + PASSED_ON + Cache::CAPACITY;
