//! The RSS of the DPDK card on one side, for a thread that rewrites it while the workers read.

use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use keel_dpdk::{Devices, Port};
use keel_packet::rss::{Abilities, Fields, Key, Rss};
use keel_state::Side;

use crate::settings::Wire;

/// DPDK is one for the whole process, and so are its ports.
static OPEN: Mutex<Vec<(Devices, Arc<Port>)>> = Mutex::new(Vec::new());

/// A card that spreads frames over the workers' queues by a hash.
pub struct Card {
    port: Arc<Port>,
    /// The last that it has taken.
    hashing: Option<(Key, Fields)>,
}

pub(super) fn note_open(devices: Devices, port: Arc<Port>) {
    open().push((devices, port));
}

fn open() -> MutexGuard<'static, Vec<(Devices, Arc<Port>)>> {
    OPEN.lock().expect("nothing panics under this lock")
}

impl Card {
    /// That of a side, once the wire is [bound](super::bind), if it has RSS and the node is to set that.
    pub fn of(wire: &Wire, side: Side) -> Option<Self> {
        let devices =
            wire.networks()[side as usize].1.dpdk.as_ref().filter(|_| wire.dpdk.iter().all(|it| it.lanes))?;
        let port = open().iter().find(|(its, _)| its == devices)?.1.clone();
        (port.table_size() > 0).then_some(Self { port, hashing: None })
    }

    /// What it can be told.
    pub fn abilities(&self) -> Abilities {
        Abilities {
            table_bits: self.port.table_size().trailing_zeros(),
            hashes_one_address: self.port.hashes_one_address(),
        }
    }

    /// Without an `rss`, or if it refuses that, it spreads flows evenly over so many `workers`.
    pub fn set(&mut self, rss: Option<&Rss>, workers: usize) -> Result<()> {
        if rss.is_none() && self.hashing.is_none() {
            return Ok(());
        }
        let even = Rss { key: Key::usual(), fields: Fields::All, table: (0..workers as u16).collect() };
        self.give(rss.unwrap_or(&even)).inspect_err(|_| {
            // It may have taken half. Whichever key it has then, that table suits it.
            let _ = self.give(&even).or_else(|_| self.port.set_table(&even.table));
        })
    }

    fn give(&mut self, rss: &Rss) -> Result<()> {
        if self.hashing != Some((rss.key, rss.fields)) {
            self.port.set_hash(&rss.key.0, rss.fields)?;
            self.hashing = Some((rss.key, rss.fields));
        }
        self.port.set_table(&rss.table)
    }
}
