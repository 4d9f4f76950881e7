//! What the raw system calls have in common.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd};

/// Turns a system call's -1 into its error.
#[inline]
pub(crate) fn checked<T: Default + PartialOrd>(result: T) -> io::Result<T> {
    if result < T::default() { Err(io::Error::last_os_error()) } else { Ok(result) }
}

/// Sets a socket option that `nix` has no name for.
pub(crate) fn set<T>(
    socket: &impl AsRawFd,
    level: libc::c_int,
    option: libc::c_int,
    value: &T,
) -> io::Result<()> {
    let (value, len) = (std::ptr::from_ref(value).cast(), size_of::<T>() as u32);
    // SAFETY: the call reads `len` bytes of `value`.
    checked(unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, value, len) }).map(drop)
}

/// Reads a socket option that `nix` has no name for. `T` must be made of integers alone.
pub(crate) fn get<T>(socket: &impl AsFd, level: libc::c_int, option: libc::c_int) -> io::Result<T> {
    // SAFETY: any bytes are valid for integers, and the call writes no more than `len` bytes of `value`.
    unsafe {
        let (mut value, mut len) = (std::mem::zeroed::<T>(), size_of::<T>() as u32);
        checked(libc::getsockopt(
            socket.as_fd().as_raw_fd(),
            level,
            option,
            (&raw mut value).cast(),
            &mut len,
        ))?;
        Ok(value)
    }
}
