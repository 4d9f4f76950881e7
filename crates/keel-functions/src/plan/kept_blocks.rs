//! The blocks that forwards keep from everybody else, whether or not a flow has taken them yet.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::ops::Range;

use super::NatPlan;
use crate::Forward;

/// By external address: blocks that follow each other, and the subscriber whose forwards have them.
#[derive(Debug, Default)]
pub(crate) struct KeptBlocks(BTreeMap<Ipv4Addr, Vec<(Range<u16>, Ipv4Addr)>>);

impl KeptBlocks {
    /// No two subscribers' `forwards` may have one block.
    pub(super) fn new(nat: &NatPlan, forwards: &[Forward]) -> Self {
        let mut sorted = Vec::from_iter(forwards);
        sorted.sort_unstable_by_key(|it| it.external);
        let mut kept = Self::default();
        for forward in sorted {
            let (port, subscriber) = (forward.external.port(), *forward.inside.ip());
            let ([first, _], [_, last]) =
                (nat.logged_block_around(port), nat.logged_block_around(port + forward.further_ports()));
            let (blocks, runs) =
                (nat.blocks_within([first, last]), kept.0.entry(*forward.external.ip()).or_default());
            match runs.last_mut() {
                _ if blocks.is_empty() => {}
                Some((run, holder)) if *holder == subscriber && run.end >= blocks.start => {
                    run.end = run.end.max(blocks.end)
                }
                _ => runs.push((blocks, subscriber)),
            }
        }
        kept
    }

    pub fn on(&self, address: Ipv4Addr) -> &[(Range<u16>, Ipv4Addr)] {
        self.0.get(&address).map_or(&[], Vec::as_slice)
    }
}
