//! Subscribers spread evenly over shards and addresses, and both directions meet in one shard.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use keel_functions::{DropReason, Middlebox, Plan, Policy, Realm, Wide};
use keel_state::{NetworkFunction, ShardId, Side};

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
    let pool = "nat.pool = ['198.18.0.3-198.18.0.12', '203.0.113.0/30', '10.0.0.1-10.0.0.9']";
    for (lanes, even) in [(false, 39..=41), (true, 38..=42)] {
        let mut rig = Rig::sharded(5, &format!("{pool}\nnat.placement.lanes = {lanes}"));
        let addresses = (1000..1000 + 23 * 40).map(|n| {
            let external = rig.open(subscriber(n, 1)).unwrap();
            assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(subscriber(n, 1)));
            *external.ip()
        });
        let (least, most) = least_and_most(addresses, 23);
        assert!(
            even.contains(&least) && even.contains(&most),
            "from {least} to {most} subscribers an address"
        );
    }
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
    for shard in (0..5).map(ShardId) {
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

const IPV6: &str = "ipv6 = { icmp_source = '2001:db8::1', prefixes = [{ prefix = '2001:db8:100::/40', subscriber_length = 56 }] }";

#[test]
fn packets_are_steered_to_the_shard_that_has_their_address_whatever_the_pool() {
    for (pool, shards) in [
        ("'198.18.0.0/24'", 48),
        ("'198.18.0.3-198.18.0.12', '203.0.113.0/30'", 5),
        ("'198.18.250.7-198.19.14.99', '203.0.113.1-203.0.113.254'", 96),
        ("'198.17.200.1-198.19.3.9'", 576),
    ] {
        for more in ["", IPV6, "nat.placement.lanes = false"] {
            let plan = Plan::new(settings(&format!("nat.pool = [{pool}]\n{more}")), shards).unwrap();
            let plan = Arc::new(plan);
            let function = Middlebox::<Wide>::new(plan.clone(), [0; 32]);
            let mut sizes = Vec::new();
            for shard in (0..shards).map(ShardId) {
                let own = plan.addresses_of(shard).into_iter().flat_map(|it| it.first()..=it.last());
                let own = Vec::from_iter(own);
                for &address in &own {
                    let packet = udp(SERVER, SocketAddrV4::new(address, 2000));
                    assert_eq!(plan.shard_of_external(address), Some(shard));
                    assert_eq!(function.steer(Side::Outside, &packet), Ok(shard), "{address} with {more}");
                }
                sizes.push(own.len());
            }
            assert!(sizes.iter().all(|size| size.abs_diff(sizes[0]) <= 1), "{sizes:?}");
            for from in (0..1 << 17).step_by(7).map(|n| subscriber(n, 1)) {
                let shard = plan.shard_of_subscriber(*from.ip());
                assert_eq!(function.steer(Side::Inside, &udp(from, SERVER)), Ok(shard), "{from} with {more}");
            }
        }
    }
}

#[test]
fn lanes_spread_subscribers_evenly_however_their_addresses_are_planned() {
    let plan = Plan::new(settings(&format!("nat.pool = ['198.18.0.0/24']\n{IPV6}")), 32).unwrap();
    for distance in (0..=8).map(|bits| 1 << bits) {
        let shards = (0..256).map(|n| plan.shard_of_subscriber(*subscriber(n * distance, 0).ip()));
        assert_eq!(least_and_most(shards, 32), (8, 8), "{distance} apart");
        let prefix = |n: u32| (0x2001_0db8_0100 << 80 | u128::from(n * distance) << 72).into();
        let shards = (0..256).map(|n| plan.shard_of_ipv6(prefix(n)).unwrap());
        assert_eq!(least_and_most(shards, 32), (8, 8), "prefixes {distance} apart");
    }
}

#[test]
fn a_cluster_without_lanes_has_its_subscribers_and_addresses_where_they_always_were() {
    let with_lanes = Plan::new(settings("nat.pool = ['198.18.0.0/22']"), 48).unwrap();
    let stored = serde_json::to_string(with_lanes.policy()).unwrap().replace(r#""lanes":true,"#, "");
    let old = with_lanes.with_policy(&serde_json::from_str(&stored).unwrap()).unwrap();
    assert!(!old.has_lanes() && old.fixed_settings().len() < with_lanes.fixed_settings().len());
    let own = old.addresses_of(ShardId(1)).into_iter().flat_map(|it| it.first()..=it.last());
    assert!(own.eq(Ipv4Addr::new(198, 18, 0, 22)..=Ipv4Addr::new(198, 18, 0, 42)));
    let shards = [1, 2, 3].map(|host| old.shard_of_subscriber(Ipv4Addr::new(100, 64, 0, host)).0);
    assert_eq!(shards, [29, 11, 41]);
}

#[test]
fn many_realms_with_one_address_are_spread_and_none_moves_when_others_come_and_go() {
    let file = |realms: std::ops::Range<u32>| {
        let realms =
            Vec::from_iter(realms.map(|id| format!("{{ id = {id}, prefixes = ['192.168.1.0/24'] }}")));
        settings(&format!("nat.pool = ['198.18.0.0/24']\nsubscribers.realms = [{}]", realms.join(", ")))
    };
    let shards = |plan: &Plan, realms: std::ops::Range<u32>| {
        let host = |id| Realm::stand_ins(id, Ipv4Addr::new(192, 168, 1, 2).into()).addr();
        Vec::from_iter(realms.map(|id| plan.shard_of_inside(host(id)).unwrap()))
    };
    let running = Plan::new(file(1..2001), 16).unwrap();
    let (_, most) = least_and_most(shards(&running, 1..2001).into_iter(), 16);
    assert!(most < 190, "{most} in one shard, where 125 would be even");

    let steps = Policy::steps(&running, &Plan::new(file(20..2100), 16).unwrap()).unwrap();
    let next = running.with_policy(steps.last().unwrap()).unwrap();
    assert_eq!(shards(&next, 20..2001), shards(&running, 20..2001));
    assert_eq!(shards(&next, 2001..2020), shards(&running, 1..20), "newcomers get the lanes that were left");

    let mut shown = next.settings();
    shown.nat.placement = Some(next.placement());
    let rebuilt = Plan::new(toml::from_str(&toml::to_string(&shown).unwrap()).unwrap(), 16).unwrap();
    assert_eq!(shards(&rebuilt, 20..2100), shards(&next, 20..2100));
}
