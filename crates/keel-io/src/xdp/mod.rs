//! Ethernet frames straight from and to a network interface.
//!
//! A [`Program`] in the driver gives some frames to an AF_XDP socket on each queue, which has a [`Receiver`] and a
//! [`Sender`]. The rest go on to the kernel, where a [`Tap`] can hear them. All of it ends with the process.

mod interface;
mod links;
mod program;
mod ring;
mod socket;
mod tap;

pub use interface::Interface;
pub use links::{Bonding, Link, LinkNews};
pub use program::{Mode, Program, Sessions, Station};
pub use socket::{BUFFERS, Binding, MAX_MTU, Receiver, Sender, open};
pub use tap::Tap;
