//! The settings of a run with bulk traffic, whose tables, pools and timeouts are as large as real ones.

use std::net::Ipv4Addr;

use rand::prelude::*;
use serde_json::{Value, json};

use super::{FIRST_EXTERNAL, Timeouts};
use crate::SECOND;

/// One has nearly all the flows.
pub const SHARDS: usize = 2;
/// Of each address, with the default `nat.first_port`.
const PORTS: usize = 64_512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    /// A few hundred flows, some of which live for months.
    LongLived,
    /// As large as the shards of the default settings and of the bench. So few seeds are large that their shapes are
    /// taken in turn, by this number, and not left to chance.
    Large(usize),
    /// Over 2^20 records.
    Huge,
}

#[derive(Clone, Copy, Debug)]
pub struct Dimensions {
    pub flows: usize,
    pub subscribers: usize,
    /// Times that the hosts speak, with a leap of the clocks before each.
    pub rounds: u32,
    /// Whether it has a log, and perhaps shared ports.
    pub has_features: bool,
    /// Of each shard.
    pub slots: usize,
    addresses: usize,
    port_block: usize,
}

impl Dimensions {
    pub fn draw(random: &mut impl Rng, size: Size) -> Self {
        let (flows, rounds, turn): (usize, _, _) = match size {
            Size::LongLived => (random.random_range(100..600), 12, random.random_range(0..60)),
            Size::Large(turn) if turn % 7 == 6 => (300_000, 3, turn),
            Size::Large(turn) => (random.random_range(90_000..170_000), 3, turn),
            Size::Huge => (1_100_000, 2, 17),
        };
        // Many subscribers, or the usual number, or many blocks on each address, or blocks of many ports.
        let shapes =
            [(72_000.min(flows * 9 / 10), 64), (flows / 20, 64), (flows / 20, 4), (flows / 100, 1024)];
        let (subscribers, port_block) = shapes[turn % 4];
        // A table that is too small fills up, and its index with it.
        let slots = flows * [90, 250, 130][turn % 3] / 100;
        // The pool never runs out, and with the usual blocks it has as few subscribers to an address as a real one.
        let usual = if port_block == 64 { subscribers / 40 } else { 0 };
        let addresses = (4 * (flows + subscribers * port_block)).div_ceil(PORTS).max(usual);
        Self { flows, subscribers, rounds, has_features: turn % 5 < 2, slots, addresses, port_block }
    }

    /// One timeout for all flows: that of established TCP, or one near the longest that can be set.
    pub fn timeouts(&self, random: &mut impl Rng) -> Timeouts {
        let idle = if self.rounds > 3 { 10 * 86_400 } else { 7440 } * SECOND;
        Timeouts {
            udp: idle,
            tcp: idle,
            transitory: idle,
            rest: if random.random() { 120 * SECOND } else { 0 },
        }
    }

    /// The usual bounds, except that a small table is copied slowly enough for its flows to speak meanwhile.
    pub fn engine_settings(&self, park_from: Option<usize>) -> keel_state::Settings {
        let usual = keel_state::Settings::new(SHARDS);
        let verify_rate = if self.flows.is_multiple_of(2) { self.slots.min(100_000) as u32 } else { 0 };
        keel_state::Settings {
            copy_rate: usual.copy_rate.min(4 * self.flows as u32),
            verify_rate,
            park_from,
            ..usual
        }
    }

    /// Events that may wait in each shard: a few for every block.
    pub fn backlog(&self) -> usize {
        3 * (self.subscribers + self.flows / self.port_block)
    }

    pub fn add_to(&self, settings: &mut Value) {
        let last = Ipv4Addr::from_bits(FIRST_EXTERNAL.to_bits() + (SHARDS * self.addresses) as u32 - 1);
        settings["subscribers"]["max"] = json!(SHARDS * self.subscribers);
        settings["subscribers"]["flow_limit"] = json!(4096);
        settings["flows"]["max"] = json!(SHARDS * self.slots);
        settings["nat"]["pool"] = json!([format!("{FIRST_EXTERNAL}-{last}")]);
        settings["nat"]["first_port"] = json!(65_536 - PORTS);
        settings["nat"]["port_block"] = json!(self.port_block);
        settings["path"]["icmp_errors"] = json!(false);
        if let Some(log) = settings.get_mut("log") {
            log["backlog"] = json!(SHARDS * self.backlog());
        }
    }
}
