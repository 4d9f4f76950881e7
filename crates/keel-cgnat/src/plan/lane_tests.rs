//! With the key and the table that a node chooses, a card puts packets that it has never seen on their workers' queues.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use keel_functions::{Plan, Policy, Realm};
use keel_node::wire::lanes::Trial;
use keel_packet::rss::{Abilities, Toeplitz};
use keel_state::{ShardId, Side, WorkerNumber};
use rand::prelude::*;

const LARGE: Abilities = Abilities { table_bits: 9, hashes_one_address: true };
const SMALL: Abilities = Abilities { table_bits: 7, hashes_one_address: false };
const SCATTERED: &str =
    "'31.4.8.0/21', '45.9.200.0/22', '77.1.4.0/22', '91.200.6.0/23', '185.3.9.1-185.3.9.254'";
const PACKETS: usize = 20_000;

fn plan(pool: &str, shards: u16, more: &str) -> Plan {
    let file = format!("subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = [{pool}]\n{more}");
    Plan::new(toml::from_str(&file).unwrap(), shards).unwrap()
}

fn with_ipv6(length: u8) -> String {
    let prefix = |prefix| format!("{{ prefix = '{prefix}', subscriber_length = {length} }}");
    format!(
        "ipv6 = {{ icmp_source = '2001:db8::1', prefixes = [{}, {}] }}",
        prefix("2a02:c78::/32"),
        prefix("2001:db8::/32")
    )
}

/// The share of packets that come to their worker, or `None` if the card is left as it is. `draw` gives one's address and shard.
fn found(
    plan: &Plan,
    (side, card, workers): (Side, Abilities, usize),
    mut draw: impl FnMut(&mut StdRng) -> (IpAddr, ShardId),
) -> Option<f64> {
    let number = |shard| match plan.has_lanes() {
        true => WorkerNumber::in_lanes(ShardId(shard), plan.shards().into()),
        false => WorkerNumber(shard),
    };
    let worker_of = Vec::from_iter((0..plan.shards()).map(|shard| number(shard).among(workers)));
    let rss =
        Trial::new(side, plan.card_keys(side, card), &plan.sample(side)).choose(workers, &worker_of)?.rss;
    assert!(rss.table.len() <= 1 << card.table_bits);
    let (toeplitz, random) = (Toeplitz::new(&rss.key, rss.fields), &mut StdRng::seed_from_u64(1));
    let is_right = |_: &usize| {
        let (local, shard) = draw(random);
        let remote: IpAddr = if local.is_ipv4() {
            random.random::<[u8; 4]>().into()
        } else {
            random.random::<[u8; 16]>().into()
        };
        let [local, remote] = [local, remote].map(|it| SocketAddr::new(it, random.random()));
        let hash =
            if side == Side::Inside { toeplitz.hash(local, remote) } else { toeplitz.hash(remote, local) };
        usize::from(rss.table[hash as usize % rss.table.len()]) == worker_of[shard.index()]
    };
    Some((0..PACKETS).filter(is_right).count() as f64 / PACKETS as f64)
}

fn any_host(random: &mut StdRng) -> Ipv4Addr {
    Ipv4Addr::from_bits(0x6440_0000 + random.random_range(0..1 << 22))
}

/// For the IPv4 subscribers, and for the addresses that the outside sends to.
fn found_in_ipv4(plan: &Plan, card: Abilities, workers: usize) -> [Option<f64>; 2] {
    let subscriber = |random: &mut StdRng| {
        let host = any_host(random);
        (host.into(), plan.shard_of_subscriber(host))
    };
    let of_shard = |shard| {
        let addresses = plan.addresses_of(shard).into_iter().flat_map(|it| it.first()..=it.last());
        addresses.map(move |address| (IpAddr::from(address), shard))
    };
    let pool = Vec::from_iter((0..plan.shards()).map(ShardId).flat_map(of_shard));
    let external = |random: &mut StdRng| pool.choose(random).copied().unwrap_or_else(|| subscriber(random));
    [
        found(plan, (Side::Inside, card, workers), subscriber),
        found(plan, (Side::Outside, card, workers), external),
    ]
}

#[track_caller]
fn expect(least: f64, found: impl IntoIterator<Item = Option<f64>>, case: impl std::fmt::Debug) {
    let found = Vec::from_iter(found);
    assert!(found.iter().all(|&it| it >= Some(least)), "{found:?} for {case:?}");
}

#[test]
fn under_two_percent_miss_their_worker_whatever_the_pool_the_shards_and_the_workers() {
    for (pool, shards) in [
        ("'198.18.0.0/24'", 48),
        ("'198.18.0.0/28'", 16),
        ("'198.18.0.0/20'", 510),
        ("'198.18.0.0-198.18.20.87'", 96),
        ("'198.18.0.0/16'", 2304),
        (SCATTERED, 288),
    ] {
        let plan = plan(pool, shards, "");
        for workers in [2, 3, 4, 6, 8, 12, 16] {
            expect(0.98, found_in_ipv4(&plan, LARGE, workers), (pool, workers));
            expect(0.96, found_in_ipv4(&plan, SMALL, workers), (pool, workers, "on a small table"));
        }
    }
}

#[test]
fn so_it_is_for_a_firewall_and_for_realms() {
    expect(0.98, found_in_ipv4(&plan("", 48, "nat.enabled = false"), LARGE, 6), "a firewall");
    let plan =
        plan("'198.18.0.0/24'", 48, "subscribers.realms = [{ id = 300, prefixes = ['100.64.0.0/10'] }]");
    let in_realm = |random: &mut StdRng| {
        let host = any_host(random);
        (host.into(), plan.shard_of_inside(Realm::stand_ins(300, host.into()).addr()).unwrap())
    };
    expect(0.98, [found(&plan, (Side::Inside, LARGE, 6), in_realm)], "a realm");
}

#[test]
fn with_ipv6_one_key_finds_both_families_if_the_card_hashes_one_address() {
    for length in [48, 52, 56, 60, 64] {
        let plan = plan(SCATTERED, 96, &with_ipv6(length));
        let subscriber = |random: &mut StdRng| {
            let top = *[0x2a02_0c78, 0x2001_0db8].choose(random).unwrap();
            let host = Ipv6Addr::from_bits(top << 96 | random.random::<u128>() >> 32);
            (host.into(), plan.shard_of_ipv6(host).unwrap())
        };
        expect(
            0.98,
            [Side::Inside, Side::Outside].map(|side| found(&plan, (side, LARGE, 8), subscriber)),
            length,
        );
        expect(0.98, found_in_ipv4(&plan, LARGE, 8), (length, "IPv4"));
        assert_eq!(found_in_ipv4(&plan, SMALL, 8), [None, None]);
    }
}

#[test]
fn a_pool_that_is_added_follows_the_lanes() {
    for more in [String::new(), with_ipv6(56)] {
        let running = plan("'198.18.0.0/24'", 48, &more);
        let steps =
            Policy::steps(&running, &plan(&format!("'198.18.0.0/24', {SCATTERED}"), 48, &more)).unwrap();
        let grown = running.with_policy(steps.last().unwrap()).unwrap();
        for workers in [4, 6] {
            expect(0.98, found_in_ipv4(&grown, LARGE, workers), (workers, &more));
        }
    }
}

#[test]
fn a_cluster_without_lanes_gets_a_key_for_its_pool_and_keeps_the_hash_for_its_subscribers() {
    for (pool, shards) in [("'198.18.0.0/24'", 48), ("'198.18.0.0/20'", 512)] {
        let old = plan(pool, shards, "nat.placement.lanes = false");
        assert_eq!(found_in_ipv4(&old, LARGE, 8), [None, Some(1.0)], "{pool}");
    }
}
