//! Classes and pools for mixed traffic, which change all through a run.
//!
//! Each subscriber has a class of its own, and may be given any pool and timeouts at any time. Half of them keep their kind of
//! mapping and filtering, so that the judge can hold them to just that. The others may get any kind, or no translation.

use std::net::Ipv4Addr;
use std::sync::Arc;

use keel_functions::{Plan, Policy, Settings};
use rand::prelude::*;
use serde_json::{Value, json};

use super::features::{Features, KINDS, lasting_kind};
use super::{FIRST_SUBSCRIBER, Overrides, Setup, Traffic};

/// The pools besides `nat.pool`. Each lies in 198.18.N.0/24, for its number from 1.
const POOLS: [&str; 2] = ["one", "two"];

impl Setup {
    /// `enable` may turn on further features.
    pub fn with_classes(random: &mut impl Rng, overrides: Overrides, enable: fn(&mut Features)) -> Self {
        let mut setup = Self::draw(random, overrides, Traffic::Mixed);
        setup.features.as_mut().expect("mixed traffic has them").has_classes = true;
        setup.features.iter_mut().for_each(enable);
        setup.plan = Arc::new(setup.draw_file(random));
        setup
    }

    /// The policies that `keel apply` would store for some other file. There are none if it would refuse that.
    pub fn draw_change(&self, random: &mut impl Rng) -> Vec<Policy> {
        Policy::steps(&self.plan, &self.draw_file(random)).unwrap_or_default()
    }

    fn draw_file(&self, random: &mut impl Rng) -> Plan {
        let (mut file, shards) = (json!(self.plan.settings()), self.control.shards);
        file["nat"]["placement"] = json!({ "lanes": self.plan.has_lanes() });
        // In the founding file, a pool that is too small for the shards has its subscribers pinned.
        let sizes =
            POOLS.map(|_| *[2, shards + 1, 2 * shards, 2 * shards].choose(random).expect("there are some"));
        let pools = (1..).zip(POOLS).zip(sizes).map(|((number, name), size)| {
            json!({ "name": name, "addresses": [format!("198.18.{number}.1-198.18.{number}.{size}")] })
        });
        file["nat"]["pools"] = pools.collect();
        file["nat"]["forwards"] = json!([]);
        file["nat"]["exclude"] = Value::from_iter(random.random_ratio(1, 3).then_some("198.18.1.1"));
        let subscribers = (FIRST_SUBSCRIBER..).take(self.subscribers as usize);
        file["subscribers"]["classes"] = subscribers.map(|it| self.draw_class(it, random)).collect();
        let settings: Settings = serde_json::from_value(file).expect("the settings are well formed");
        Plan::new(settings, shards as u16).expect("the settings are valid")
    }

    fn draw_class(&self, subscriber: Ipv4Addr, random: &mut impl Rng) -> Value {
        let udp_s = self.timeouts.udp as f64 / 1e9 * f64::from(random.random_range(1..=2));
        let mut class =
            json!({ "name": subscriber, "prefixes": [subscriber], "timeouts": { "udp_s": udp_s } });
        match lasting_kind(subscriber).or(KINDS.get(random.random_range(0..=KINDS.len())).copied()) {
            Some(kind) => {
                kind.add_to(&mut class);
                class["pool"] = json!(POOLS.get(random.random_range(0..=POOLS.len())));
            }
            None => class["translate"] = false.into(),
        }
        class
    }
}
