//! The flows that share a port and [sleep](Flow::is_asleep), counted so that it is known where any other is left.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};

use super::footprint::add;
use crate::Flow;

/// By the protocol, the external end and the remote address of each mapping or permit that counts them.
#[derive(Default)]
pub(crate) struct Sleeping(BTreeMap<(u8, SocketAddrV4, Ipv4Addr), u32>);

impl Sleeping {
    /// How many such flows a mapping or a permit has.
    pub fn of(&self, record: &Flow) -> u64 {
        let key = (record.protocol_number(), record.external(), *record.remote().ip());
        self.0.get(&key).map_or(0, |&count| count.into())
    }

    /// Counts a flow in, with a `step` of 1, or out, with -1.
    #[cold]
    #[inline(never)]
    pub(super) fn count(&mut self, flow: &Flow, step: i32) {
        for remote in [Ipv4Addr::UNSPECIFIED, *flow.remote().ip()] {
            add(&mut self.0, (flow.protocol_number(), flow.external(), remote), step);
        }
    }
}
