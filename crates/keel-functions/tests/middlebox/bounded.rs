//! What a worker reads for packets that lack room does not grow with its tables, or with their number.

use std::net::SocketAddrV4;

use keel_functions::most_walked;
use keel_state::{Cut, ShardId, Side};

use crate::reclaim::{nearly_close, open};
use crate::rig::Rig;
use crate::wire::{SERVER, Tcp, subscriber, udp, with_port};

const BURST: usize = 64;
const MANY_SHARDS: u16 = 100;
const POOL: &str = "nat.pool = ['198.18.0.0/25']\n subscribers.new_flows_per_s = 100000\n";

fn walked(rig: &Rig) -> u64 {
    let owner = rig.pair.owner();
    (0..owner.function().plan().shards()).map(|it| owner.store(ShardId(it)).unwrap().records_walked()).sum()
}

/// Sends packets from inside in bursts that must each keep to the bound. Returns how many passed, and how many records were read.
fn send(rig: &mut Rig, packets: impl Iterator<Item = Vec<u8>>) -> (usize, u64) {
    let (packets, mut passed, at_first) = (Vec::from_iter(packets), 0, walked(rig));
    for burst in packets.chunks(BURST) {
        let before = walked(rig);
        let left = rig.pair.send_burst(burst.iter().map(|it| (Side::Inside, &it[..])));
        passed += left.iter().filter(|(side, _)| *side == Side::Outside).count();
        let read = walked(rig) - before;
        assert!(read <= most_walked(burst.len()) as u64, "one round has read {read} records");
        rig.wait(0.005);
    }
    (passed, walked(rig) - at_first)
}

/// So many `homes` from the `first` on have 64 flows each, or try to.
fn flows(first: u32, homes: u32) -> impl Iterator<Item = Vec<u8>> {
    (1..=64).flat_map(move |port| (first..first + homes).map(move |home| udp(subscriber(home, port), SERVER)))
}

#[test]
fn a_full_shard_finds_at_once_that_no_sleeper_has_room_to_give_and_later_that_some_have() {
    for (shards, limit) in [1, MANY_SHARDS].into_iter().flat_map(|shards| {
        [
            "flows.max = 100000\n subscribers.max = 60000",
            "flows.max = 400000\n subscribers.max = 20000\n nat.first_port = 64768",
            "flows.max = 400000\n subscribers.max = 1000",
        ]
        .map(|limit| (shards, limit))
    }) {
        let (mut rig, what) =
            (Rig::sharded(shards, &format!("{POOL}{limit}")), format!("{shards} shards with {limit}"));
        send(&mut rig, flows(0, 2000));
        let newcomers =
            |round: u32| (0..640).map(move |it| udp(subscriber(10_000 + 640 * round + it, 1), SERVER));
        let is_full = (0..40).any(|round| send(&mut rig, newcomers(round)).0 == 0);
        assert!(is_full, "{what} have room");
        rig.pair.set_cuts(&[Cut::Suspected]);
        [301.0, 30.0].into_iter().for_each(|it| rig.wait(it));
        rig.take_over();
        let (sleepers, mut read) = (rig.sleepers(), Vec::new());
        for round in 40..60 {
            let (passed, now_read) = send(&mut rig, newcomers(round));
            assert_eq!(passed, 0, "{what}: no port has rested");
            read.push(now_read);
            rig.wait(0.5);
        }
        assert!(read.iter().sum::<u64>() <= sleepers as u64, "{what}: some are read twice: {read:?}");
        assert_eq!(read.last(), Some(&0), "{what}: {read:?}");
        rig.wait(110.0);
        for round in 60..70 {
            assert_eq!(send(&mut rig, newcomers(round).take(20)).0, 20, "{what}: all ports have rested");
            rig.wait(0.01);
        }
    }
}

#[test]
fn homes_that_have_no_port_to_use_again_cost_little_and_keep_none_from_those_that_have() {
    let mut rig = Rig::sharded(
        MANY_SHARDS,
        &format!("{POOL} nat.block_limit = 1\n flows.max = 2000000\n subscribers.max = 20000"),
    );
    let syn = |from: SocketAddrV4, to| Tcp::syn(100).between(from, to);
    // The first have been refused by their server. The others have closed their connections, and it may be in TIME-WAIT.
    for (home, port) in (0..600).flat_map(|home| (1..=64).map(move |port| (home, port))) {
        let from = subscriber(home, port);
        if home < 300 {
            rig.open_and_close(from).unwrap();
        } else {
            open(&mut rig, from, SERVER).unwrap();
            let last = nearly_close(&mut rig, from, SERVER);
            rig.outbound(&last).unwrap();
        }
    }
    rig.take_over();
    let (passed, read) = send(&mut rig, (0..300).map(|home| syn(subscriber(home, 100), SERVER)));
    assert!(passed == 0 && read < 300, "{passed} have passed, and {read} records were read");
    for port in 100..110 {
        assert_eq!(send(&mut rig, (0..600).map(|home| syn(subscriber(home, port), SERVER))).0, 0);
        let elsewhere = (300..600).map(|home| syn(subscriber(home, port), with_port(SERVER, 80)));
        assert_eq!(send(&mut rig, elsewhere).0, 300);
    }
}

#[test]
fn a_subscriber_with_more_sleepers_than_one_search_reads_gives_up_its_blocks_all_the_same() {
    let mut rig =
        Rig::new("nat.first_port = 55296\n subscribers = { flow_limit = 20000, new_flows_per_s = 100000 }");
    let own = (1..=10_240).map(|port| udp(subscriber(1, port), SERVER));
    assert!(send(&mut rig, own).0 > 8000);
    let others = |first| (first..first + 100).map(|home| udp(subscriber(home, 1), SERVER));
    assert!(send(&mut rig, others(100)).0 < 100, "the pool is not full");
    rig.pair.set_cuts(&[Cut::Suspected]);
    [301.0, 125.0].into_iter().for_each(|it| rig.wait(it));
    let passed = (0..30).map(|_| (rig.wait(0.1), send(&mut rig, others(200)).0).1);
    assert_eq!(passed.last(), Some(100));
}
