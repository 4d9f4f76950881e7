//! A few subscribers who take all that they can leave the others room for their flows.

use keel_functions::DropReason::{self, PoolFull, TableFull};
use keel_state::Side;

use crate::explain::explain;
use crate::rig::Rig;
use crate::wire::{SERVER, subscriber, udp};

/// Opens and closes connections, and then opens flows, until neither works. Returns the last refusal.
fn take_all(rig: &mut Rig, greedy: u32) -> DropReason {
    for port in 0.. {
        // Slowly enough for the limit on its rate.
        rig.wait(0.0002);
        if rig.open_and_close(subscriber(greedy, port)).is_err() {
            break;
        }
    }
    rig.wait(1.0);
    (0..).find_map(|port| rig.open(subscriber(greedy, port)).err()).unwrap()
}

#[test]
fn in_a_small_table() {
    // One of 24 shards of a cluster with `flows.max = 200000`.
    let small = "flows.max = 8334\nsubscribers.max = 20834\nnat.pool = ['198.18.0.0/29']\n";
    let shared = "nat.mapping = 'endpoint-independent'\n";
    let permits = format!("{shared}nat.filtering = 'address-dependent'");
    for changes in ["", shared, &permits, "nat.enabled = false"] {
        let mut rig = Rig::new(&format!("{small}{changes}"));
        rig.open(subscriber(100, 0)).unwrap();
        (0..10).for_each(|greedy| assert_eq!(take_all(&mut rig, greedy), TableFull, "{changes}"));
        rig.take_over();
        assert_eq!(rig.open(subscriber(0, u16::MAX)), Err(TableFull));
        for (other, port) in (100..120).flat_map(|other| (1..=5).map(move |port| (other, port))) {
            assert!(rig.open(subscriber(other, port)).is_ok(), "{changes}: {other}, {port}");
        }
    }
}

#[test]
fn on_one_address() {
    for block in [1, 64] {
        let mut rig = Rig::new(&format!("flows.max = 200000\nnat.port_block = {block}"));
        // Its ports are the last, so it will need another block.
        (0..block).for_each(|port| _ = rig.open(subscriber(100, port)).unwrap());
        let refusals: Vec<_> = (0..10).map(|greedy| take_all(&mut rig, greedy)).collect();
        assert_eq!(refusals.last(), Some(&PoolFull));
        rig.take_over();
        let room = explain(&mut rig, Side::Inside, &udp(subscriber(9, u16::MAX), SERVER)).room.unwrap();
        assert!(room.reserve_block_limit.is_some_and(|limit| limit <= room.blocks));
        for (other, port) in (100..130).flat_map(|other| (100..150).map(move |port| (other, port))) {
            assert!(rig.open(subscriber(other, port)).is_ok(), "blocks of {block}: {other}, {port}");
        }
    }
}

#[test]
fn subscribers_that_are_busy_but_not_greedy_can_use_a_whole_address() {
    // As in `workloads/hot-pool.toml`, a tenth of them open three tenths of the flows.
    let mut rig = Rig::new("flows.max = 80000\nsubscribers.max = 256\nnat.port_block = 1");
    let (mut opened, mut ports) = (0, [0; 256]);
    let turns = (0..).flat_map(|_| (0..256).chain((0..3 * 24).map(|busy| busy % 24)));
    for n in turns.take(64_512) {
        ports[n] += 1;
        opened += usize::from(rig.open(subscriber(n as u32, ports[n])).is_ok());
    }
    assert_eq!(opened, 64_512);
}
