//! Counters of what the kernel drops in front of each of the wire's sockets and rings.

use std::io;

use keel_io::DropCounter;
use keel_io::xdp::{Receiver, Tap};

use super::{Inlet, LinkSocket};

impl Inlet {
    pub(crate) fn drop_counters(&self) -> io::Result<Vec<DropCounter>> {
        match self {
            Self::Vxlan(socket) => Ok(vec![socket.drop_counter()?]),
            Self::Xdp(queues) => queues.receivers.iter().map(Receiver::drop_counter).collect(),
        }
    }
}

impl LinkSocket {
    pub(crate) fn drop_counters(&self) -> io::Result<Vec<DropCounter>> {
        match self {
            Self::Vxlan(socket) => Ok(vec![socket.drop_counter()?]),
            Self::Xdp(taps) => taps.taps.iter().map(Tap::drop_counter).collect(),
        }
    }
}
