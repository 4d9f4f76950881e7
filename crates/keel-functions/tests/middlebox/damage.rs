//! Bad memory in a backup's table costs that table, and not the node. In an owner's it may stop that node, and no other.

use std::net::SocketAddrV4;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use keel_functions::{Flow, Occupancy, Plan};
use keel_state::{Event, Record, ShardId, Side, Slot};
use rand::prelude::*;
use zerocopy::{FromBytes, IntoBytes};

use crate::explain::explain;
use crate::rig::{Rig, settings};
use crate::wire::{SERVER, Tcp, ends, subscriber, udp};

const SHARD: ShardId = ShardId(0);
const BITS: usize = 512;
/// The first bit of a record's addresses. From here on every bit matters but one.
const ADDRESSES: usize = 44 * 8;

/// Slot 0 has a UDP flow, slot 1 a TCP one, and slot 2 is the next to be used.
fn two_flows() -> Rig {
    let mut rig = Rig::new("flows.max = 64\nsubscribers.max = 8\nnat.port_rest_s = 1");
    rig.open(subscriber(1, 1000)).unwrap();
    rig.outbound(&Tcp::syn(0).between(subscriber(2, 1000), SERVER)).unwrap();
    rig
}

#[test]
fn no_flipped_bit_in_a_backups_table_stops_its_node() {
    for (slot, bit) in (0..3).flat_map(|slot| (0..BITS).map(move |bit| (slot, bit))) {
        let mut rig = two_flows();
        rig.pair.backup_mut().flip_bit(SHARD, Slot(slot), bit);
        rig.pair.send(Side::Inside, &udp(subscriber(3, 1000), SERVER));
        // Each flow rests, and then goes.
        (0..4).for_each(|_| rig.pair.advance(Duration::from_secs(400)));
        rig.pair.begin_epoch();
        (0..4).for_each(|_| rig.pair.advance(Duration::from_secs(400)));
        rig.open(subscriber(4, 1000)).unwrap();
        let [owner, backup] = [rig.pair.owner(), rig.pair.backup()]
            .map(|engine| Vec::from_iter(engine.store(SHARD).unwrap().records_from(Slot(0))));
        assert_eq!(owner, backup, "bit {bit} of slot {slot}");
    }
}

#[test]
fn a_backup_without_its_table_lets_nothing_leave_until_it_is_being_filled_again() {
    let mut rig = two_flows();
    rig.pair.backup_mut().flip_bit(SHARD, Slot(1), ADDRESSES);
    let kept = rig.open(subscriber(1, 1000)).unwrap();
    rig.pair.transact(SHARD, |_, state| state.remove(Slot(1)));
    assert!(rig.pair.backup().store(SHARD).is_none());
    assert_eq!(rig.pair.backup().events().get(Event::VerifyDifferences), 1);
    assert_eq!(rig.pair.send(Side::Inside, &udp(subscriber(1, 1000), SERVER)), []);
    rig.pair.begin_epoch();
    rig.pair.take_over();
    assert_eq!(rig.inbound(&udp(SERVER, kept)), Ok(subscriber(1, 1000)));
}

/// Fails with the step at which a second node has stopped, or one that was not the damaged owner.
fn outlive_damaged_owner(mapping: &str, slot: Slot, bit: usize, refills: bool) -> Result<(), &'static str> {
    let settings = "flows.max = 64\nsubscribers.max = 16\nnat.port_rest_s = 1\nlog.directory = 'unused'";
    let pool = "nat.pool = ['198.18.0.0/31']\nnat.first_port = 65280";
    let mut rig = Rig::sharded(2, &format!("{settings}\n{pool}\nnat.mapping = '{mapping}'"));
    let plan = rig.pair.owner().function().plan().clone();
    let host = (1..).find(|&host| plan.shard_of_subscriber(*subscriber(host, 0).ip()) == SHARD).unwrap();
    let [one, two, three] = [1000, 1001, 1002].map(|port| subscriber(host, port));
    let udp_end = rig.open(one).unwrap();
    rig.inbound(&udp(SERVER, udp_end)).unwrap();
    for port in [1, 2] {
        rig.outbound(&udp(one, SocketAddrV4::new(*SERVER.ip(), port))).unwrap();
    }
    let tcp_end = rig.outbound(&Tcp::syn(0).between(two, SERVER)).unwrap();
    rig.inbound(&Tcp::syn(0).ack(1).between(SERVER, tcp_end)).unwrap();
    rig.pair.owner_mut().flip_bit(SHARD, slot, bit);

    let mut has_stopped = false;
    let mut step = |name, step: &dyn Fn(&mut Rig)| {
        if catch_unwind(AssertUnwindSafe(|| step(&mut rig))).is_ok() {
            return Ok(());
        }
        let go_on = || {
            !std::mem::replace(&mut has_stopped, true) && rig.pair.take_over_from_panic() && {
                step(&mut rig);
                true
            }
        };
        catch_unwind(AssertUnwindSafe(go_on)).unwrap_or(false).then_some(()).ok_or(name)
    };
    if refills {
        step("filling", &|rig| rig.pair.refill_backup())?;
    }
    step("packets", &|rig| {
        rig.pair.send(Side::Inside, &udp(one, SERVER));
        rig.pair.send(Side::Outside, &udp(SERVER, udp_end));
        rig.pair.send(Side::Inside, &Tcp::rst(1).ack(1).between(two, SERVER));
        rig.pair.send(Side::Outside, &Tcp::rst(1).ack(1).between(SERVER, tcp_end));
        rig.pair.send(Side::Inside, &udp(three, SERVER));
    })?;
    step("one flow outlives the rest", &|rig| {
        for seconds in [200, 200, 5] {
            rig.pair.send(Side::Inside, &udp(one, SERVER));
            rig.pair.advance(Duration::from_secs(seconds));
        }
    })?;
    step("expiry", &|rig| (0..3).for_each(|_| rig.pair.advance(Duration::from_secs(400))))?;
    step("a new flow", &|rig| _ = rig.open(one).unwrap())
}

/// Such a record must not follow the shard: not to a backup that is being filled, and not through the log.
#[test]
fn no_flipped_bit_in_an_owners_table_stops_another_node() {
    // The log's count, a block, an event, a UDP flow and a TCP one; then a mapping and one of its flows.
    for (mapping, slots) in [("per-flow", &[0, 1, 2, 3, 6][..]), ("endpoint-independent", &[3, 4])] {
        for (slot, bit) in slots.iter().flat_map(|&slot| (0..BITS).map(move |bit| (Slot(slot), bit))) {
            for refills in [false, true] {
                let outcome = outlive_damaged_owner(mapping, slot, bit, refills);
                assert_eq!(outcome, Ok(()), "bit {bit} of {slot:?}, {mapping}, refills: {refills}");
            }
        }
    }
}

#[test]
#[should_panic = "the flow has another port"]
fn open_bug_a_flow_outlives_a_flipped_bit_of_its_key_in_the_owners_table() {
    let mut rig = two_flows();
    let external = rig.open(subscriber(1, 1000)).unwrap();
    rig.pair.owner_mut().flip_bit(SHARD, Slot(0), ADDRESSES);
    let send = || rig.pair.send(Side::Inside, &udp(subscriber(1, 1000), SERVER));
    assert!(catch_unwind(AssertUnwindSafe(send)).is_ok() || rig.pair.take_over_from_panic());
    let sent = rig.pair.send(Side::Inside, &udp(subscriber(1, 1000), SERVER));
    assert_eq!(ends(&sent[0].1).0, external, "the flow has another port");
}

/// The settings as they are, and as bad memory might leave them.
const MISTAKES: [(&str, &str); 3] = [
    ("subscribers.max = 8", "subscribers.max = 2000"),
    ("nat.port_block = 16384", "nat.port_block = 64"),
    ("nat.first_port = 60000", "nat.first_port = 1024"),
];

/// The owner's derived state goes by the `wrong` settings, as if bad memory had changed it.
fn with_wrong_occupancy(right: &str, wrong: &str) -> Rig {
    let [right, wrong] = [right, wrong].map(|it| Arc::new(Plan::new(settings(it), 1).unwrap()));
    let (plan, wrong) = (right.clone(), Arc::new(Mutex::new(Some(wrong))));
    let occupancy = move || Occupancy::new(wrong.lock().unwrap().take().unwrap_or(right.clone()));
    Rig::with_occupancy(1, plan, occupancy)
}

#[test]
fn an_owner_whose_derived_state_is_misled_stops_and_its_shard_keeps_a_backup() {
    for (right, wrong) in MISTAKES {
        let mut rig = with_wrong_occupancy(right, wrong);
        rig.pair.set_sizing(keel_state::Sizing::new(rig.pair.owner().function().plan().table_size()));
        for host in 1..100 {
            let send = || rig.pair.send(Side::Inside, &udp(subscriber(host, 1000), SERVER));
            assert!(catch_unwind(AssertUnwindSafe(send)).is_ok() || rig.pair.take_over_from_panic());
        }
        assert!(rig.pair.backup().store(SHARD).is_some(), "no backup takes the shard: {wrong}");
        assert_eq!(rig.pair.owner().events().get(Event::VerifyDifferences), 0, "{wrong}");
        rig.open(subscriber(2, 1000)).unwrap();
    }
}

/// Both of the owner's plans have the same mistake, so nothing on that node disagrees. Subscribers open a flow each
/// until one does not get through.
fn misled_owner(right: &str, wrong: &str) -> Rig {
    let mut rig = with_wrong_occupancy(right, wrong);
    rig.pair.owner_mut().function_mut().set_plan(Arc::new(Plan::new(settings(wrong), 1).unwrap()));
    assert!(
        (1..100).any(|host| rig.pair.send(Side::Inside, &udp(subscriber(host, 1000), SERVER)).is_empty())
    );
    rig
}

#[test]
fn a_record_that_contradicts_the_others_costs_a_backup_only_its_table() {
    for (right, wrong) in MISTAKES {
        let mut rig = misled_owner(right, wrong);
        assert!(rig.pair.backup().store(SHARD).is_none(), "{wrong}");
        assert_eq!(rig.pair.backup().events().get(Event::VerifyDifferences), 1, "{wrong}");
        // It meets the record again as it is filled, and the shard has a backup again when that has gone.
        for seconds in [1, 1, 400, 400, 400, 400, 1] {
            rig.pair.begin_epoch();
            rig.pair.advance(Duration::from_secs(seconds));
        }
        rig.pair.take_over();
        rig.open(subscriber(1, 1000)).unwrap();
    }
}

/// A node has two plans, and bad memory changes one. Its records are then never in contradiction: it stops, or refuses them.
#[test]
fn a_mistake_in_either_of_an_owners_plans_costs_no_backup_its_table_and_no_flow() {
    let pools = ("nat.pool = ['198.18.0.0/30']", "nat.pool = ['198.18.0.0/29']");
    for ((right, wrong), is_in_workers) in
        MISTAKES.into_iter().chain([pools]).flat_map(|it| [(it, false), (it, true)])
    {
        let (shards, case) =
            (1 + u16::from(right == pools.0), format!("{wrong}, in the workers' plan: {is_in_workers}"));
        let [right, wrong] = [right, wrong].map(|it| Arc::new(Plan::new(settings(it), shards).unwrap()));
        let (plan, first) = (right.clone(), Arc::new(Mutex::new((!is_in_workers).then(|| wrong.clone()))));
        let occupancy = move || Occupancy::new(first.lock().unwrap().take().unwrap_or(plan.clone()));
        let mut rig: Rig = Rig::with_occupancy(shards, right.clone(), occupancy);
        // With the larger pool, that would give the shard a new table.
        if shards == 1 {
            rig.pair.set_sizing(keel_state::Sizing::new(right.table_size()));
        }
        rig.pair.expect_refusals();
        if is_in_workers {
            rig.pair.owner_mut().function_mut().set_plan(wrong);
        }
        let (mut opened, mut stops) = (Vec::new(), 0);
        for from in (1..100).map(|host| subscriber(host, 1000)) {
            match catch_unwind(AssertUnwindSafe(|| rig.pair.send(Side::Inside, &udp(from, SERVER)))) {
                Ok(left) => opened
                    .extend(left.iter().filter(|it| it.0 == Side::Outside).map(|it| (from, ends(&it.1).0))),
                Err(_) => {
                    stops += 1;
                    assert!(stops == 1 && rig.pair.take_over_from_panic(), "{case}");
                }
            }
            assert_eq!(rig.pair.backup().events().get(Event::VerifyDifferences), 0, "{case}");
        }
        rig.pair.begin_epoch();
        rig.pair.advance(Duration::from_secs(1));
        assert!(rig.pair.backup().store(SHARD).is_some(), "no backup has the sound flows: {case}");
        if stops == 0 {
            rig.pair.take_over();
        }
        assert!(!opened.is_empty(), "{case}");
        for (from, external) in opened {
            assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(from), "{case}");
        }
    }
}

/// Few blocks pass between many subscribers, while the pool changes and copies are made from the records alone.
#[test]
fn no_record_of_a_healthy_owner_contradicts_the_others() {
    for seed in 0..12 {
        let random = &mut StdRng::seed_from_u64(seed);
        let base = format!(
            "subscribers.max = 5
             flows.max = 500
             timeouts = {{ udp_s = 4, tcp_s = 9, tcp_transitory_s = 3 }}
             [nat]
             mapping = '{}'
             port_block = {}
             first_port = 65529
             port_rest_s = 2\n",
            ["per-flow", "endpoint-independent"][seed as usize % 2],
            1 + seed / 2 % 3,
        );
        let mut rig = Rig::new(&base);
        for _ in 0..600 {
            let from = subscriber(random.random_range(0..8), random.random_range(1..4));
            let to = SocketAddrV4::new(*SERVER.ip(), random.random_range(80..82));
            let number = random.random_range(0..1 << 30);
            match random.random_range(0..24) {
                0 | 1 => rig.wait(random.random_range(0.0..3.0)),
                2 => rig.take_over(),
                3 => rig.pair.refill_backup(),
                4 => _ = rig.apply(&format!("{base}pool = ['198.18.0.{}']", random.random_range(1..4))),
                5 => _ = rig.release(),
                6 => rig.end_flows(|flow| flow.inside().ip() == from.ip()),
                7 | 8 => _ = explain(&mut rig, Side::Inside, &udp(from, to)),
                9..14 => _ = rig.pair.send(Side::Inside, &udp(from, to)),
                kind => {
                    let left = rig.pair.send(Side::Inside, &Tcp::syn(number).between(from, to));
                    let Some((Side::Outside, syn)) = left.first() else { continue };
                    let answer = if kind < 16 { Tcp::rst(0) } else { Tcp::syn(number) }.ack(number + 1);
                    rig.pair.send(Side::Outside, &answer.between(to, ends(syn).0));
                    rig.pair.send(Side::Inside, &Tcp::at(number + 1).ack(number + 1).between(from, to));
                }
            }
            assert_eq!(rig.pair.backup().events().get(Event::VerifyDifferences), 0, "seed {seed}");
        }
    }
}

/// A limit: a node that lies is outside the fault model.
#[test]
fn no_backup_takes_a_table_whose_records_contradict_each_other() {
    let mut rig = misled_owner("subscribers.max = 8", "subscribers.max = 2000");
    rig.pair.begin_epoch();
    rig.pair.advance(Duration::from_secs(1));
    assert!(rig.pair.backup().store(SHARD).is_none());
    assert_eq!(rig.pair.backup().events().get(Event::VerifyDifferences), 2);
}

#[test]
fn an_owner_refuses_a_record_that_contradicts_the_others_and_goes_on() {
    let mut rig = two_flows();
    rig.pair.expect_refusals();
    rig.pair.transact(SHARD, |_, state| {
        let flow = state.get(Slot(0));
        state.remove(Slot(1));
        state.insert(&flow);
    });
    assert_eq!(rig.pair.owner().events().get(Event::TransactionsRefused), 1);
    assert_eq!(rig.pair.owner().store(SHARD).unwrap().flows(), 2);
    rig.open(subscriber(3, 1000)).unwrap();
    rig.pair.take_over();
    assert_eq!(rig.pair.owner().store(SHARD).unwrap().flows(), 3);
}

/// A copy keeps a slot's parity when it writes a record that is alike. Were they to differ, a healthy table would be given up.
#[test]
fn records_that_are_alike_have_the_same_likeness() {
    let flipped = |mut flow: Flow, bit: usize| {
        flow.as_mut_bytes()[bit / 8] ^= 1 << (bit % 8);
        flow
    };
    for base in [0, !0].map(|byte| Flow::read_from_bytes(&[byte; BITS / 8]).unwrap()) {
        for (old, bit) in (0..BITS).flat_map(|one| (0..BITS).map(move |bit| (flipped(base, one), bit))) {
            let new = flipped(old, bit);
            assert_eq!(old.is_alike(&new), old.likeness() == new.likeness(), "bit {bit}");
        }
    }
}
