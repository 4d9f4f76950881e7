//! Keeps touched memory in the allocator, for the log that workers retain after a failover.
//!
//! That log grows by tens of megabytes a second. In a virtual machine, the first write to each huge page of it can stop
//! the worker for 5 ms.
#![allow(unsafe_code)]

use std::collections::BTreeSet;

use libc::{MADV_POPULATE_WRITE, madvise};
use mimalloc::sys::{mi_option_purge_delay, mi_option_set};

/// About the size of a batch, so that the allocator takes these from where it will later take those.
const PIECE: usize = 1024;
/// The allocator sets aside this much at a time for each range of sizes, and a worker may be given any part of it.
const CHUNK: usize = 32 << 20;

/// Faults in at least `bytes` of the heap and frees them. From now on, the allocator gives no memory back to the kernel.
pub(super) fn touch(bytes: usize) {
    // SAFETY: this stores one integer, and the value -1 is documented as "never". It is called before the workers start.
    unsafe { mi_option_set(mi_option_purge_delay, -1) };
    let pieces: Vec<_> = (0..bytes / PIECE).map(|_| vec![1_u8; PIECE]).collect();
    for chunk in pieces.iter().map(|piece| piece.as_ptr().addr() / CHUNK).collect::<BTreeSet<_>>() {
        // SAFETY: this advice changes no byte and no mapping. If it is refused, the pages fault in as they are used.
        unsafe { madvise(std::ptr::without_provenance_mut(chunk * CHUNK), CHUNK, MADV_POPULATE_WRITE) };
    }
    drop(std::hint::black_box(pieces));
}
