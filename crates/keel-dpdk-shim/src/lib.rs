//! The only part of Keel that is linked to DPDK. `keel-dpdk` loads it when a node has that wire, so that no other node
//! needs DPDK installed. The work is in `shim.c`; a Rust library exports only Rust's symbols, so these two are here.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};

unsafe extern "C" {
    static keel_calls: c_void;
    fn rte_memseg_get_fd_thread_unsafe(segment: *const c_void) -> c_int;
}

/// The shim's `struct calls`. The number in the name changes whenever one of its structures does.
#[unsafe(no_mangle)]
pub extern "C" fn keel_dpdk_calls_4() -> *const c_void {
    &raw const keel_calls
}

/// Takes the place of DPDK's function of this name, and returns a copy of the descriptor.
///
/// With zero copy, DPDK's memif driver closes the descriptor that it is lent. A second interface would then be given
/// that number again, send the server whatever file now had it, and close that too.
///
/// # Safety
/// `segment` must be one of DPDK's, and stay allocated.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rte_memseg_get_fd(segment: *const c_void) -> c_int {
    // SAFETY: the caller answers for `segment`. If it has no descriptor, both calls return -1.
    unsafe { libc::fcntl(rte_memseg_get_fd_thread_unsafe(segment), libc::F_DUPFD_CLOEXEC, 0) }
}
