//! The kernel's own counts of what it dropped on the way into a socket. Reading them costs a packet nothing.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::sys::get;

#[derive(Clone, Copy)]
pub(crate) enum SocketKind {
    Udp,
    Xdp,
    Packet,
}

/// Counts one socket's drops. It has a descriptor of its own, so any thread can read it.
///
/// On a UDP socket a train (a GRO batch) counts once, however many datagrams it held.
#[derive(Clone)]
pub struct DropCounter(Arc<Mutex<Count>>);

struct Count {
    socket: OwnedFd,
    kind: SocketKind,
    total: u64,
    /// Of the sockets that this one has replaced.
    earlier: u64,
}

impl DropCounter {
    pub(crate) fn new(socket: impl AsFd, kind: SocketKind) -> io::Result<Self> {
        let mut count = Count { socket: socket.as_fd().try_clone_to_owned()?, kind, total: 0, earlier: 0 };
        count.update().map(|()| Self(Arc::new(Mutex::new(count))))
    }

    /// The drops since the socket was opened. Some of the kernel's counts have 32 bits, so call this at least once
    /// for every 2^32 drops.
    pub fn read(&mut self) -> u64 {
        self.count().read()
    }

    /// Has it and its clones go on with a new socket of the same kind.
    pub fn follow(&self, socket: impl AsFd) -> io::Result<()> {
        // The old one is closed after the lock is released, since that can take long.
        let mut socket = socket.as_fd().try_clone_to_owned()?;
        let mut count = self.count();
        (count.earlier, count.total) = (count.read(), 0);
        std::mem::swap(&mut count.socket, &mut socket);
        Ok(())
    }

    fn count(&self) -> MutexGuard<'_, Count> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Count {
    fn read(&mut self) -> u64 {
        // It worked when the counter was made, and nothing that it depends on can change.
        let _ = self.update();
        self.earlier + self.total
    }

    fn update(&mut self) -> io::Result<()> {
        self.total = match self.kind {
            SocketKind::Udp => widen(self.total, udp_drops(&self.socket)?),
            SocketKind::Xdp => {
                let counts: libc::xdp_statistics = get(&self.socket, libc::SOL_XDP, libc::XDP_STATISTICS)?;
                // `rx_fill_ring_empty_descs` counts the driver's attempts to get a buffer, and not frames.
                counts.rx_dropped + counts.rx_ring_full
            }
            SocketKind::Packet => {
                // Reading this one sets it back to zero.
                let counts: libc::tpacket_stats =
                    get(&self.socket, libc::SOL_PACKET, libc::PACKET_STATISTICS)?;
                self.total + u64::from(counts.tp_drops)
            }
        };
        Ok(())
    }
}

pub(crate) fn udp_drops(socket: &impl AsFd) -> io::Result<u32> {
    const DROPS: usize = libc::SK_MEMINFO_DROPS as usize;
    Ok(get::<[u32; DROPS + 1]>(socket, libc::SOL_SOCKET, libc::SO_MEMINFO)?[DROPS])
}

/// The first number from `before` up whose low 32 bits are `low`.
fn widen(before: u64, low: u32) -> u64 {
    before + u64::from(low.wrapping_sub(before as u32))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_goes_on_past_32_bits() {
        assert_eq!([widen(5, 7), widen(u32::MAX.into(), 1), widen(1 << 32, 0)], [7, (1 << 32) + 1, 1 << 32]);
    }
}
