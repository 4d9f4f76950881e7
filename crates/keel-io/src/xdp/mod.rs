//! Ethernet frames straight from and to a network interface.
//!
//! A [`Program`] in the driver gives some frames to an AF_XDP socket on each queue, which has a [`Receiver`] and a
//! [`Sender`]. The rest go on to the kernel, where a [`Tap`] can hear them. All of it ends with the process.
#![allow(unsafe_code)]

mod interface;
mod program;
mod ring;
mod socket;
mod tap;

use std::io;
use std::os::fd::AsRawFd;

pub use interface::Interface;
pub use program::{Mode, Program, Station};
pub use socket::{BURST, MAX_MTU, Receiver, Sender, open};
pub use tap::Tap;

/// Turns a system call's -1 into its error.
fn checked<T: Default + PartialOrd>(result: T) -> io::Result<T> {
    if result < T::default() { Err(io::Error::last_os_error()) } else { Ok(result) }
}

fn set<T>(socket: &socket2::Socket, level: libc::c_int, option: libc::c_int, value: &T) -> io::Result<()> {
    let (value, len) = (std::ptr::from_ref(value).cast(), size_of::<T>() as u32);
    // SAFETY: the call reads `len` bytes of `value`.
    checked(unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, value, len) }).map(drop)
}
