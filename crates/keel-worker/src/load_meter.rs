//! Measures a worker's load, for the control thread to move shards by.

use keel_cluster::WorkerLoad;
use keel_state::{BurstFunction, Engine, Time};

/// A window counts as overloaded if one look in so many found that.
const OVERLOADED_FROM_ONE_IN: u32 = 4;

pub(crate) struct LoadMeter {
    began_at: Time,
    looks: u32,
    overloaded_looks: u32,
}

impl LoadMeter {
    pub fn new(now: Time) -> Self {
        Self { began_at: now, looks: 0, overloaded_looks: 0 }
    }

    /// Call this several times in each window. It returns the load of one that has ended.
    pub fn look<F: BurstFunction>(
        &mut self,
        now: Time,
        engine: &mut Engine<F>,
        is_overloaded: bool,
    ) -> Option<WorkerLoad> {
        self.looks += 1;
        self.overloaded_looks += u32::from(is_overloaded);
        let (elapsed, window) = (now.since(self.began_at), engine.settings().load_window);
        if elapsed < window {
            return None;
        }
        let Self { looks, overloaded_looks, .. } = std::mem::replace(self, Self::new(now));
        let rate = |(shard, packets)| (shard, (packets as f64 / elapsed.as_secs_f64()) as u32);
        Some(WorkerLoad {
            window,
            shards: engine.take_packet_counts().map(rate).collect(),
            is_overloaded: overloaded_looks * OVERLOADED_FROM_ONE_IN >= looks,
        })
    }
}
