//! The flows that subscribers opened and the outside keeps, counted by their far end.

use std::collections::BTreeMap;

use super::footprint::add;
use crate::Flow;
use crate::misses::FarEnd;

#[derive(Default)]
pub(crate) struct FarEnds {
    kept: BTreeMap<FarEnd, u32>,
    /// Those that are not [suspect](Flow::is_suspect).
    streams: BTreeMap<FarEnd, u32>,
    /// Those whose port it had missed before that was drawn.
    foreseen: BTreeMap<FarEnd, u32>,
}

impl FarEnds {
    pub fn keeps_any(&self, end: FarEnd) -> bool {
        self.kept.contains_key(&end)
    }

    pub fn streams_of(&self, end: FarEnd) -> usize {
        self.streams.get(&end).map_or(0, |&streams| streams as usize)
    }

    pub fn foreseen_by(&self, end: FarEnd) -> usize {
        self.foreseen.get(&end).map_or(0, |&foreseen| foreseen as usize)
    }

    /// Counts a flow in, with a `step` of 1, or out, with -1.
    pub(super) fn count(&mut self, flow: &Flow, step: i32) {
        let end = (flow.protocol_number(), flow.remote());
        add(&mut self.kept, end, step);
        if !flow.is_suspect() {
            add(&mut self.streams, end, step);
        }
        if flow.silence().was_foreseen() {
            add(&mut self.foreseen, end, step);
        }
    }
}
