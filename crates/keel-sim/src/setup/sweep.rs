//! One shard with one address, which a sweep can fill in a quarter of a minute.

use std::sync::Arc;
use std::time::Duration;

use keel_functions::{Filtering, Plan};
use rand::prelude::*;

use super::{FIRST_EXTERNAL, Overrides, Setup, Timeouts, Traffic};
use crate::SECOND;

/// Each is a block of its own.
pub const SWEPT_PORTS: u16 = 128;

impl Setup {
    pub fn for_sweep(random: &mut impl Rng) -> Self {
        let overrides = Overrides { nodes: Some(4), copies: None, shards: Some(1) };
        let mut setup = Self::draw(random, overrides, Traffic::Mixed);
        let features = setup.features.as_mut().expect("mixed traffic has them");
        (features.filtering, features.backlog) = (Filtering::AddressAndPortDependent, 1000);
        let mut settings = serde_json::json!({
            "subscribers": { "prefixes": ["100.64.0.0/10"], "max": 1000 },
            "flows": { "max": 1000 },
            "timeouts": { "udp_s": 2, "tcp_s": 2, "tcp_transitory_s": 2 },
            "nat": {
                "pool": [FIRST_EXTERNAL], "first_port": u16::MAX - SWEPT_PORTS + 1, "port_block": 1, "port_rest_s": 0.3
            },
        });
        features.add_to(&mut settings, 1);
        let settings = serde_json::from_value(settings).expect("the settings are well formed");
        setup.plan = Arc::new(Plan::new(settings, 1).expect("the settings are valid"));
        setup.timeouts =
            Timeouts { udp: 2 * SECOND, tcp: 2 * SECOND, transitory: 2 * SECOND, rest: 3 * SECOND / 10 };
        setup.control.rest = Duration::from_nanos(setup.timeouts.rest);
        // With the tiny queues of some runs, much of the sweep would be dropped unseen.
        (setup.engine.held_bytes, setup.engine.log_bytes, setup.engine.copy_rate) =
            (1 << 20, 1 << 20, 500_000);
        Self { chaos: false, ..setup }
    }
}
