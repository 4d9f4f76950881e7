//! An AF_XDP socket on one queue of an interface.
//!
//! Its buffers are divided once between its two halves. A packet that waits for its second copy is in neither.
#![allow(unsafe_code)]

use std::io;
use std::mem::zeroed;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;

use libc::xdp_desc;
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, Socket, Type};

use super::ring::{Mapping, Ring};
use super::{Interface, Mode};
use crate::drops::{DropCounter, SocketKind};
use crate::sys::{checked, get, set};

/// A frame must fit in one page, after the kernel's 256 bytes of headroom and with its link headers.
pub const MAX_MTU: usize = 4096 - BUFFER_OVERHEAD;
/// The most frames that the kernel sends for one call in copy mode.
pub const BURST: usize = 32;

/// How many reads take all that a full ring holds.
pub const READS_IN_RING: usize = RECEIVED as usize / READ;

const BUFFER_OVERHEAD: usize = 296;
const ETHERNET_HEADER: usize = 14;
/// Without its check sequence. Not every driver pads what it sends in place.
const SHORTEST_FRAME: usize = 60;
const RECEIVED: u32 = 2048;
/// More than can wait for us. With zero copy the card draws on these for the kernel's frames too, so if a flood
/// could use them up it would silence BFD.
const RECEIVE_BUFFERS: u32 = 2 * RECEIVED;
const SEND_BUFFERS: u32 = 1024;
/// Frames taken by one read.
const READ: usize = 128;

struct Shared {
    socket: Socket,
    buffers: Mapping,
}

/// The receiving half.
pub struct Receiver {
    shared: Arc<Shared>,
    fill: Ring<u64, RECEIVE_BUFFERS>,
    received: Ring<xdp_desc, RECEIVED>,
    /// What the last read took. The kernel gets these buffers back at the next.
    held: Vec<xdp_desc>,
}

/// The sending half.
pub struct Sender {
    shared: Arc<Shared>,
    outgoing: Ring<xdp_desc, SEND_BUFFERS>,
    completed: Ring<u64, SEND_BUFFERS>,
    free: Vec<u64>,
    /// Written, but not yet shown to the kernel.
    staged: Vec<xdp_desc>,
    longest: usize,
    zero_copy: bool,
}

/// Binds a socket, with zero copy if the driver has it. `mode` is that of the interface's program.
pub fn open(interface: &Interface, queue: u32, mode: Mode) -> io::Result<(Receiver, Sender)> {
    assert!(interface.mtu <= MAX_MTU, "an MTU of {} does not fit a buffer", interface.mtu);
    let size = (interface.mtu + BUFFER_OVERHEAD).next_power_of_two().max(2048);
    let socket = Socket::new(Domain::from(libc::AF_XDP), Type::RAW, None)?;
    let buffers = Mapping::new((RECEIVE_BUFFERS + SEND_BUFFERS) as usize * size, None)?;
    // SAFETY: zeros are valid for these plain C structures.
    let (mut region, mut address): (libc::xdp_umem_reg, libc::sockaddr_xdp) = unsafe { zeroed() };
    (region.addr, region.len, region.chunk_size) = (buffers.start as u64, buffers.len as u64, size as u32);
    set(&socket, libc::SOL_XDP, libc::XDP_UMEM_REG, &region)?;
    set(&socket, libc::SOL_XDP, libc::XDP_UMEM_FILL_RING, &RECEIVE_BUFFERS)?;
    set(&socket, libc::SOL_XDP, libc::XDP_RX_RING, &RECEIVED)?;
    set(&socket, libc::SOL_XDP, libc::XDP_TX_RING, &SEND_BUFFERS)?;
    set(&socket, libc::SOL_XDP, libc::XDP_UMEM_COMPLETION_RING, &SEND_BUFFERS)?;
    // In copy mode this limits the frames on their way out, and by default to about a hundred.
    setsockopt(&socket, sockopt::SndBufForce, &(SEND_BUFFERS as usize * size))?;

    let layout: libc::xdp_mmap_offsets = get(&socket, libc::SOL_XDP, libc::XDP_MMAP_OFFSETS)?;
    let mut fill = Ring::map(socket.as_fd(), libc::XDP_UMEM_PGOFF_FILL_RING, layout.fr)?;
    let received = Ring::map(socket.as_fd(), libc::XDP_PGOFF_RX_RING as u64, layout.rx)?;
    let outgoing = Ring::map(socket.as_fd(), libc::XDP_PGOFF_TX_RING as u64, layout.tx)?;
    let completed = Ring::map(socket.as_fd(), libc::XDP_UMEM_PGOFF_COMPLETION_RING, layout.cr)?;
    let mut offsets = (0..buffers.len as u64).step_by(size);
    fill.push(offsets.by_ref().take(RECEIVE_BUFFERS as usize));

    (address.sxdp_family, address.sxdp_ifindex) = (libc::AF_XDP as u16, interface.index);
    // With no flag the kernel tries zero copy, and then copy mode.
    (address.sxdp_queue_id, address.sxdp_flags) =
        (queue, if mode == Mode::Native { 0 } else { libc::XDP_COPY });
    // SAFETY: the call only reads `address`, which is as long as it is told.
    checked(unsafe {
        libc::bind(socket.as_raw_fd(), (&raw const address).cast(), size_of_val(&address) as u32)
    })?;
    let zero_copy = get::<u32>(&socket, libc::SOL_XDP, libc::XDP_OPTIONS)? & libc::XDP_OPTIONS_ZEROCOPY != 0;

    let (shared, free, longest) =
        (Arc::new(Shared { socket, buffers }), offsets.collect(), interface.mtu + ETHERNET_HEADER);
    Ok((
        Receiver { shared: shared.clone(), fill, received, held: Vec::with_capacity(READ) },
        Sender { shared, outgoing, completed, free, staged: Vec::with_capacity(BURST), longest, zero_copy },
    ))
}

impl Receiver {
    /// Replaces the [frames](Self::frames) with those that are waiting, and returns whether more may be.
    pub fn receive(&mut self) -> bool {
        if !self.held.is_empty() {
            self.fill.push(self.held.drain(..).map(|frame| frame.addr));
        }
        self.received.pop(READ, &mut self.held);
        self.held.len() == READ
    }

    /// Counts the frames that found its ring full, or no free buffer.
    pub fn drop_counter(&self) -> io::Result<DropCounter> {
        DropCounter::new(self, SocketKind::Xdp)
    }

    /// What was last received, oldest first.
    pub fn frames(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        // SAFETY: the kernel has put a frame there, and does not have the buffer again until the next `receive`.
        self.held.iter().map(|frame| unsafe { &*self.shared.bytes(frame) })
    }
}

impl AsFd for Receiver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.shared.socket.as_fd()
    }
}

impl Sender {
    /// Whether the card works on the socket's own buffers.
    pub fn is_zero_copy(&self) -> bool {
        self.zero_copy
    }

    /// Readies a frame for [`send`](Self::send), unless it is too long or every buffer is on its way out.
    pub fn stage(&mut self, frame: &[u8]) {
        if self.free.is_empty() {
            self.completed.pop(usize::MAX, &mut self.free);
        }
        let Some(addr) = self.free.pop_if(|_| frame.len() <= self.longest) else { return };
        let staged = xdp_desc { addr, len: frame.len().max(SHORTEST_FRAME) as u32, options: 0 };
        // SAFETY: the buffer was free, so nobody else uses it, and it has room for `longest`.
        let (bytes, padding) = unsafe { &mut *self.shared.bytes(&staged) }.split_at_mut(frame.len());
        bytes.copy_from_slice(frame);
        padding.fill(0);
        self.staged.push(staged);
    }

    /// Drops the staged frames.
    pub fn discard(&mut self) {
        self.free.extend(self.staged.drain(..).map(|frame| frame.addr));
    }

    /// Sends the staged frames, and returns how many went. The others are gone too.
    pub fn send(&mut self) -> usize {
        let (staged, mut refused) = (self.staged.len(), 0);
        self.outgoing.push(self.staged.drain(..));
        loop {
            let before = self.outgoing.waiting().len();
            // SAFETY: there is no buffer and no address. The call only tells the kernel to look at the ring.
            let woken = checked(unsafe {
                libc::send(self.shared.socket.as_raw_fd(), std::ptr::null(), 0, libc::MSG_DONTWAIT)
            });
            // The device dropped a frame, and the kernel stopped there.
            refused += usize::from(woken.is_err_and(|error| error.raw_os_error() == Some(libc::EBUSY)));
            let left = self.outgoing.waiting().len();
            if self.zero_copy || left == 0 {
                break;
            } else if left == before {
                self.blank_unsent();
                refused += left;
                break;
            }
        }
        self.completed.pop(usize::MAX, &mut self.free);
        staged.saturating_sub(refused)
    }

    /// A frame cannot be taken out of the ring, and would leave whenever the link came back, however stale.
    fn blank_unsent(&mut self) {
        for frame in self.outgoing.waiting() {
            // SAFETY: in copy mode the kernel reads these buffers only during this thread's calls on the socket.
            unsafe { &mut *self.shared.bytes(&frame) }.fill(0);
        }
    }
}

impl Shared {
    fn bytes(&self, frame: &xdp_desc) -> *mut [u8] {
        let (offset, len) = (frame.addr as usize, frame.len as usize);
        assert!(offset + len <= self.buffers.len, "a frame at {offset} is outside the buffers");
        std::ptr::slice_from_raw_parts_mut(self.buffers.start.wrapping_add(offset), len)
    }
}
