//! How the record of a block's class stands for a [`Run`].

use std::net::{Ipv4Addr, SocketAddrV4};

use crate::{Extent, Flow, Layout, Run};

/// The protocol number of a run's record, which is of a block's class.
pub(super) const RUN: u8 = 1;

/// What a run's record has in place of a remote end.
pub(super) fn remote_for(Extent { last_port, subscribers }: Extent, first_port: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits(u32::from(last_port) << 16 | u32::from(subscribers)), first_port)
}

/// The run that a record of a block's class is for, if any, and how many blocks in it have records too. That is its inside port.
pub(crate) fn read<L: Layout>(record: &Flow<L>) -> Option<(Run, u16)> {
    let (ends, bits) = (record.as_ipv4(), record.as_ipv4().remote().ip().to_bits());
    let extent = Extent { last_port: (bits >> 16) as u16, subscribers: bits as u16 };
    let run = Run { subscriber: *ends.inside().ip(), start: ends.external(), extent };
    (record.protocol_number() == RUN && run.is_sound()).then(|| (run, ends.inside().port()))
}
