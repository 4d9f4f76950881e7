//! Subscribers spread evenly over shards and addresses, and both directions meet in one shard.

use std::collections::BTreeMap;

use keel_functions::{DropReason, Plan};

use crate::rig::{Rig, settings};
use crate::wire::{SERVER, subscriber, udp};

fn least_and_most<K: Ord>(keys: impl Iterator<Item = K>, expected_keys: usize) -> (usize, usize) {
    let mut counts = BTreeMap::new();
    keys.for_each(|key| *counts.entry(key).or_insert(0) += 1);
    assert_eq!(counts.len(), expected_keys);
    (*counts.values().min().unwrap(), *counts.values().max().unwrap())
}

#[test]
fn consecutive_subscribers_cover_every_address_evenly() {
    let mut rig =
        Rig::sharded(5, "nat.pool = ['198.18.0.3-198.18.0.12', '203.0.113.0/30', '10.0.0.1-10.0.0.9']");
    let addresses = (1000..1000 + 23 * 40).map(|n| {
        let external = rig.open(subscriber(n, 1)).unwrap();
        assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(subscriber(n, 1)));
        *external.ip()
    });
    let (least, most) = least_and_most(addresses, 23);
    assert!(least >= 39 && most <= 41, "from {least} to {most} subscribers an address");
}

#[test]
fn subscribers_a_fixed_distance_apart_scatter() {
    let plan = Plan::new(settings("nat.pool = ['198.18.0.0/28']"), 16).unwrap();
    for distance in [2, 4, 16, 32] {
        let shards = (0..2048).map(|n| plan.shard_of_subscriber(*subscriber(n * distance, 0).ip()));
        let (least, most) = least_and_most(shards, 16);
        assert!(least >= 90 && most <= 166, "from {least} to {most} subscribers a shard, {distance} apart");
    }
}

#[test]
fn subscribers_that_differ_only_in_their_high_bits_use_all_of_their_shards_addresses() {
    let mut rig = Rig::new("nat.pool = ['198.18.0.0/30']");
    let (_, most) = least_and_most((0..64).map(|n| *rig.open(subscriber(n << 16, 1)).unwrap().ip()), 4);
    assert!(most < 32);
}

#[test]
fn the_shards_prefixes_cover_the_pool_once() {
    let pool = "nat.pool = ['198.18.0.3-198.18.0.12', '203.0.113.0/30', '10.0.0.1-10.0.0.9']";
    let (plan, mut addresses) = (Plan::new(settings(pool), 5).unwrap(), Vec::new());
    for shard in (0..5).map(keel_state::ShardId) {
        for prefix in plan.prefixes_of(shard) {
            for address in ipnet::Ipv4AddrRange::new(prefix.network(), prefix.broadcast()) {
                assert_eq!(plan.shard_of_external(address), Some(shard));
                addresses.push(address);
            }
        }
    }
    assert_eq!(least_and_most(addresses.into_iter(), 23), (1, 1));
}

#[test]
fn the_subscribers_end_with_the_last_address_of_their_prefix() {
    let mut rig = Rig::new("");
    assert!(rig.open(subscriber((1 << 22) - 1, 1)).is_ok());
    assert_eq!(rig.open(subscriber(1 << 22, 1)), Err(DropReason::NotASubscriber));
}
