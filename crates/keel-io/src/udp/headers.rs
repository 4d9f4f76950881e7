//! What `recvmmsg` is told about an inbox. Most reads find a few trains or none, so making all this anew for each would
//! cost as much as the system call.
#![allow(unsafe_code)]

use std::ops::Range;
use std::ptr::NonNull;

use super::{Controls, SLOT_BYTES, SLOTS};

/// The messages point into the rest, so this never moves, and is reached only through one raw pointer.
pub(super) struct Space {
    pub messages: [libc::mmsghdr; SLOTS],
    pub sources: [libc::sockaddr_in; SLOTS],
    buffers: [libc::iovec; SLOTS],
    controls: [Controls; SLOTS],
}

pub(super) struct Headers {
    space: NonNull<Space>,
    /// How many messages the last read changed.
    pub used: usize,
    /// What they were last made for: the addresses of the inbox's bytes, and how much of each train to read.
    made_for: Option<(Range<*const u8>, usize)>,
}

// SAFETY: the pointers lead only to `space`, which this owns, and to the bytes of the inbox that owns this.
unsafe impl Send for Headers {}

impl Headers {
    pub fn new() -> Self {
        // SAFETY: zeros are valid for these plain C structures.
        let space = Box::new(unsafe { std::mem::zeroed() });
        Self { space: NonNull::from(Box::leak(space)), used: 0, made_for: None }
    }

    /// Returns a message for each slot of `bytes`.
    pub fn prepare(&mut self, bytes: &mut [u8], train_bytes: usize) -> *mut libc::mmsghdr {
        let wanted = (bytes.as_ptr_range(), train_bytes);
        let is_made = self.made_for.replace(wanted.clone()) == Some(wanted);
        let (space, slots) = (self.space.as_ptr(), bytes.chunks_exact_mut(SLOT_BYTES));
        for (at, slot) in slots.enumerate().take(if is_made { self.used } else { SLOTS }) {
            let slot = &mut slot[..train_bytes];
            // SAFETY: `space` is this one's own, `&mut self` makes the access exclusive, and `at` is below `SLOTS`.
            unsafe {
                (*space).buffers[at] =
                    libc::iovec { iov_base: slot.as_mut_ptr().cast(), iov_len: slot.len() };
                let header = &mut (*space).messages[at].msg_hdr;
                (header.msg_name, header.msg_namelen) =
                    ((&raw mut (*space).sources[at]).cast(), size_of::<libc::sockaddr_in>() as u32);
                (header.msg_control, header.msg_controllen) =
                    ((&raw mut (*space).controls[at]).cast(), size_of::<Controls>());
                (header.msg_iov, header.msg_iovlen) = (&raw mut (*space).buffers[at], 1);
            }
        }
        // SAFETY: as above.
        unsafe { (&raw mut (*space).messages).cast() }
    }

    /// As the last read left it.
    pub fn space(&self) -> &Space {
        // SAFETY: it lives as long as `self`, and is written only after a call that takes `&mut self`.
        unsafe { self.space.as_ref() }
    }
}

impl Drop for Headers {
    fn drop(&mut self) {
        // SAFETY: `new` leaked this box, and nothing else has the pointer.
        drop(unsafe { Box::from_raw(self.space.as_ptr()) });
    }
}
