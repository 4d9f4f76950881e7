//! The flows that share a port and [sleep](Flow::is_asleep), counted so that it is known where any other is left.

use std::net::Ipv4Addr;

use super::counts::{Counts, word_for};
use crate::Flow;

/// By the protocol, the external end and the remote address of each mapping or permit that counts them.
#[derive(Default)]
pub(crate) struct Sleeping(Counts<2>);

impl Sleeping {
    /// How many such flows a mapping or a permit has.
    pub fn of(&self, record: &Flow) -> u64 {
        self.0.of(key(record, *record.remote().ip())).into()
    }

    /// Counts a flow in, with a `step` of 1, or out, with -1.
    #[cold]
    #[inline(never)]
    pub(super) fn count(&mut self, flow: &Flow, step: i32) {
        for remote in [Ipv4Addr::UNSPECIFIED, *flow.remote().ip()] {
            self.0.add(key(flow, remote), step);
        }
    }
}

fn key(record: &Flow, remote: Ipv4Addr) -> [u64; 2] {
    [word_for(record.protocol_number(), record.external()), remote.to_bits().into()]
}
