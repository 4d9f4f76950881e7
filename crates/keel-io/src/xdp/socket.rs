//! An AF_XDP socket on one queue of an interface.
//!
//! Its two halves lend the kernel buffers of one [`Pool`].
#![allow(unsafe_code)]

use std::io;
use std::mem::zeroed;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;

use keel_memory::{Buffer, Cache, Pool};
use libc::xdp_desc;
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, Socket, Type};

use super::Interface;
use super::ring::Ring;
use crate::drops::{DropCounter, SocketKind};
use crate::sys::{checked, get, set};

/// A frame must fit in one page, after the kernel's 256 bytes of headroom and with its link headers.
pub const MAX_MTU: usize = BUFFER_BYTES - BUFFER_OVERHEAD;
/// The most frames that the kernel sends for one call in copy mode.
const BURST: usize = 32;

/// Half a page would do at an MTU of 1500. But some cards, such as Intel's 82599, round what is left of it down to whole KiB,
/// and drop every longer frame.
const BUFFER_BYTES: usize = 4096;
const BUFFER_OVERHEAD: usize = 296;
const RECEIVED: u32 = 2048;
/// More than can wait for us. With zero copy the card draws on these for the kernel's frames too, so if a flood
/// could use them up it would silence BFD.
const RECEIVE_BUFFERS: u32 = 2 * RECEIVED;
const SEND_BUFFERS: u32 = 1024;
/// The most buffers that one socket's rings take.
pub const BUFFERS: usize = (RECEIVE_BUFFERS + SEND_BUFFERS) as usize;

/// The buffers that one half has lent to the kernel.
struct Lent {
    pool: &'static Pool,
    /// By their place in the pool.
    buffers: Box<[Option<Buffer>]>,
    count: usize,
}

/// The receiving half.
pub struct Receiver {
    socket: Arc<Socket>,
    fill: Ring<u64, RECEIVE_BUFFERS>,
    received: Ring<xdp_desc, RECEIVED>,
    lent: Lent,
}

/// The sending half.
pub struct Sender {
    socket: Arc<Socket>,
    outgoing: Ring<xdp_desc, SEND_BUFFERS>,
    completed: Ring<u64, SEND_BUFFERS>,
    lent: Lent,
    zero_copy: bool,
    /// How many of the last frames may not have left, and have not been spoilt. In copy mode there are none.
    in_flight: usize,
}

/// Tells another thread when a socket's interface is deleted.
pub struct Binding(Arc<Socket>);

impl Binding {
    /// It is true only once. The kernel has then let go of the socket's buffers, and will never use it again.
    pub fn has_just_ended(&self) -> bool {
        self.0.take_error().is_ok_and(|error| error.is_some_and(|it| it.kind() == io::ErrorKind::NetworkDown))
    }
}

/// Binds a socket on a [pool of pages](Pool::of_pages). With `zero_copy` the card works on those itself, if its driver can.
pub fn open(
    interface: &Interface,
    queue: u32,
    zero_copy: bool,
    pool: &'static Pool,
) -> io::Result<(Receiver, Sender)> {
    assert!(interface.mtu <= MAX_MTU, "an MTU of {} does not fit a buffer", interface.mtu);
    let (socket, buffers) = (Socket::new(Domain::from(libc::AF_XDP), Type::RAW, None)?, pool.region());
    assert_eq!(buffers.len(), pool.buffers() * BUFFER_BYTES, "each buffer must be a page");
    // SAFETY: zeros are valid for these plain C structures.
    let (mut region, mut address): (libc::xdp_umem_reg, libc::sockaddr_xdp) = unsafe { zeroed() };
    (region.addr, region.len, region.chunk_size) =
        (buffers.start() as u64, buffers.len() as u64, BUFFER_BYTES as u32);
    set(&socket, libc::SOL_XDP, libc::XDP_UMEM_REG, &region)?;
    set(&socket, libc::SOL_XDP, libc::XDP_UMEM_FILL_RING, &RECEIVE_BUFFERS)?;
    set(&socket, libc::SOL_XDP, libc::XDP_RX_RING, &RECEIVED)?;
    set(&socket, libc::SOL_XDP, libc::XDP_TX_RING, &SEND_BUFFERS)?;
    set(&socket, libc::SOL_XDP, libc::XDP_UMEM_COMPLETION_RING, &SEND_BUFFERS)?;
    // In copy mode this limits the frames on their way out, and by default to about a hundred.
    setsockopt(&socket, sockopt::SndBufForce, &(SEND_BUFFERS as usize * BUFFER_BYTES))?;

    let layout: libc::xdp_mmap_offsets = get(&socket, libc::SOL_XDP, libc::XDP_MMAP_OFFSETS)?;
    let fill = Ring::map(socket.as_fd(), libc::XDP_UMEM_PGOFF_FILL_RING, layout.fr)?;
    let received = Ring::map(socket.as_fd(), libc::XDP_PGOFF_RX_RING as u64, layout.rx)?;
    let outgoing = Ring::map(socket.as_fd(), libc::XDP_PGOFF_TX_RING as u64, layout.tx)?;
    let completed = Ring::map(socket.as_fd(), libc::XDP_UMEM_PGOFF_COMPLETION_RING, layout.cr)?;
    let socket = Arc::new(socket);
    let mut receiver = Receiver { socket: socket.clone(), fill, received, lent: Lent::new(pool) };
    receiver.refill(&mut Cache::new(pool));

    (address.sxdp_family, address.sxdp_ifindex) = (libc::AF_XDP as u16, interface.index);
    // With no flag the kernel tries zero copy, and then copy mode.
    let mode = if zero_copy { 0 } else { libc::XDP_COPY };
    // Or a driver whose ring is longer than our buffers can fill would keep trying, and take a whole CPU for that.
    (address.sxdp_queue_id, address.sxdp_flags) = (queue, mode | libc::XDP_USE_NEED_WAKEUP);
    // SAFETY: the call only reads `address`, which is as long as it is told.
    checked(unsafe {
        libc::bind(socket.as_raw_fd(), (&raw const address).cast(), size_of_val(&address) as u32)
    })?;
    let zero_copy = get::<u32>(&*socket, libc::SOL_XDP, libc::XDP_OPTIONS)? & libc::XDP_OPTIONS_ZEROCOPY != 0;
    Ok((receiver, Sender { socket, outgoing, completed, lent: Lent::new(pool), zero_copy, in_flight: 0 }))
}

impl Receiver {
    /// How many frames can wait for it.
    pub const SLOTS: usize = RECEIVED as usize;
    /// With zero copy, a card's ring of so many slots is always full of buffers.
    pub const CARD_SLOTS: usize = (RECEIVE_BUFFERS - RECEIVED) as usize;

    /// Where its buffers come from.
    pub fn pool(&self) -> &'static Pool {
        self.lent.pool
    }

    /// Appends up to `most` frames to `into`, and gives the kernel new buffers. Returns how many frames were waiting.
    pub fn receive(&mut self, cache: &mut Cache, into: &mut Vec<Buffer>, most: usize) -> usize {
        let waiting = self.received.pop(most, |xdp_desc { addr, len, .. }| {
            let mut frame = self.lent.take_back(addr);
            let skipped = addr as isize - frame.frame_offset() as isize;
            frame
                .resize(-skipped, skipped + len as isize)
                .expect("the kernel keeps a frame within its buffer");
            into.push(frame);
        });
        if self.refill(cache) && self.fill.needs_wakeup() {
            // SAFETY: there is no buffer. The call only tells the driver to look at the ring.
            unsafe { libc::recv(self.socket.as_raw_fd(), std::ptr::null_mut(), 0, libc::MSG_DONTWAIT) };
        }
        waiting
    }

    /// Returns whether the kernel lacked any buffer.
    fn refill(&mut self, cache: &mut Cache) -> bool {
        let wanted = RECEIVE_BUFFERS as usize - self.lent.count;
        if wanted > 0 {
            self.fill.push(std::iter::from_fn(|| cache.allocate()).take(wanted).map(|it| self.lent.lend(it)));
        }
        wanted > 0
    }

    /// It keeps the socket open.
    pub fn binding(&self) -> Binding {
        Binding(self.socket.clone())
    }

    /// Counts the frames that found its ring full, or no free buffer.
    pub fn drop_counter(&self) -> io::Result<DropCounter> {
        DropCounter::new(self, SocketKind::Xdp)
    }
}

impl AsFd for Receiver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Sender {
    /// Whether the card works on the socket's own buffers.
    pub fn is_zero_copy(&self) -> bool {
        self.zero_copy
    }

    /// Where the buffers that it sends must come from.
    pub fn pool(&self) -> &'static Pool {
        self.lent.pool
    }

    /// Takes from the front of `frames` what one system call can send, and returns how many went. The others that it took are gone.
    pub fn send(&mut self, cache: &mut Cache, frames: &mut Vec<Buffer>) -> usize {
        self.reclaim(cache);
        let taken = frames.len().min(BURST);
        let (posted, mut refused) = (taken.min(SEND_BUFFERS as usize - self.lent.count), 0);
        let describe =
            |frame: Buffer| xdp_desc { len: frame.len() as u32, addr: self.lent.lend(frame), options: 0 };
        self.outgoing.push(frames.drain(..taken).take(posted).map(describe));
        self.in_flight += if self.zero_copy { posted } else { 0 };
        loop {
            let before = self.outgoing.waiting().len();
            // SAFETY: there is no buffer and no address. The call only tells the kernel to look at the ring.
            let woken = checked(unsafe {
                libc::send(self.socket.as_raw_fd(), std::ptr::null(), 0, libc::MSG_DONTWAIT)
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
        posted.saturating_sub(refused)
    }

    fn reclaim(&mut self, cache: &mut Cache) {
        self.completed.pop(usize::MAX, |addr| cache.free(self.lent.take_back(addr)));
        // With zero copy, buffers come back in the order that they were sent.
        self.in_flight = self.in_flight.min(self.lent.count);
    }

    /// How many of the last frames may still be in the socket's ring or the card's, unspoilt.
    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// Zeroes the Ethernet headers of those, but for the `later` ones, and returns how many. A driver whose link is down
    /// leaves frames in the ring, and sends them when that returns. With no header they go nowhere.
    pub fn spoil_all_but(&mut self, cache: &mut Cache, later: usize) -> usize {
        self.reclaim(cache);
        let count = self.in_flight.saturating_sub(later);
        for frame in self.outgoing.latest(self.in_flight).take(count) {
            let bytes = self.lent.place_of(frame.addr).iter_mut().flat_map(|frame| frame.iter_mut());
            bytes.take(libc::ETH_HLEN as usize).for_each(|byte| *byte = 0);
        }
        self.in_flight -= count;
        count
    }

    /// A frame cannot be taken out of the ring, and would leave whenever the link came back, however stale. In copy mode
    /// the kernel reads these buffers only during this thread's calls on the socket.
    fn blank_unsent(&mut self) {
        for frame in self.outgoing.waiting() {
            self.lent.place_of(frame.addr).iter_mut().for_each(|frame| frame.fill(0));
        }
    }
}

impl Lent {
    fn new(pool: &'static Pool) -> Self {
        Self { pool, buffers: (0..pool.buffers()).map(|_| None).collect(), count: 0 }
    }

    fn place_of(&mut self, address: u64) -> &mut Option<Buffer> {
        &mut self.buffers[address as usize / BUFFER_BYTES]
    }

    /// Returns the address by which the kernel knows it.
    fn lend(&mut self, buffer: Buffer) -> u64 {
        assert!(buffer.is_from(self.pool), "a buffer of another pool was given to an AF_XDP socket");
        let address = buffer.frame_offset().into();
        *self.place_of(address) = Some(buffer);
        self.count += 1;
        address
    }

    fn take_back(&mut self, address: u64) -> Buffer {
        self.count -= 1;
        self.place_of(address).take().expect("the kernel gives back only what it was lent")
    }
}
