//! Deterministic NAT (RFC 7422).

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use keel_functions::DropReason::{PoolFull, Quota};
use keel_functions::Happening::{self, Assigned, Held, Released};
use keel_functions::{Plan, Sinks};
use keel_state::{ShardId, Side};

use crate::block_log::deliver;
use crate::forwards::wait;
use crate::rig::{Rig, explain, settings};
use crate::wire::{SERVER, subscriber, udp};

/// Four subscribers, and a pool of two addresses. Blocks have four ports.
fn layout(keys: &str, of_class: &str) -> String {
    format!(
        "log.directory = 'unused'
         nat = {{ port_block = 4, pools = [{{ name = 'old', addresses = ['198.18.1.0/31'] }}] }}
         subscribers.classes = [{{ name = 'old', prefixes = ['100.64.0.0/30'], pool = 'old', {of_class}
            deterministic = [{{ inside = '100.64.0.0/30', external = '198.18.1.0/31', {keys} }}] }}]
         "
    )
}

/// Each event's last byte of the subscriber, first port, and number of subscribers if it is of a run.
pub fn logged(rig: &mut Rig) -> Vec<(Happening, u8, u16, Option<u16>)> {
    let events = deliver(rig, Sinks::DISK).into_iter();
    events
        .map(|it| {
            (
                it.happening,
                it.subscriber.id().to_bits() as u8,
                it.block.port(),
                it.run.map(|it| it.subscribers),
            )
        })
        .collect()
}

fn ports(rig: &mut Rig, host: u32, inside: std::ops::Range<u16>) -> Vec<u16> {
    let ports = inside.map(|port| rig.open(subscriber(host, port)).unwrap().port());
    BTreeSet::from_iter(ports).into_iter().collect()
}

pub fn is_wholly_logged(rig: &Rig) -> bool {
    let (plan, copies) = (rig.pair.owner().function().plan(), [rig.pair.owner(), rig.pair.backup()]);
    copies.iter().all(|it| it.store(ShardId(0)).unwrap().derived().left_of_log_switch(plan) == 0)
}

#[test]
fn the_usual_formula_gives_each_subscriber_its_ports_at_any_ratio() {
    for ratio in [1u32, 3, 32, 50, 100, 256] {
        let changes = format!(
            "subscribers.max = 2000
             nat.pools = [{{ name = 'old', addresses = ['198.18.4.0/22'] }}]
             subscribers.classes = [{{ name = 'old', prefixes = ['100.64.0.0/23'], except = ['100.64.0.0'], pool = 'old', deterministic = [
                {{ inside = '100.64.0.1-100.64.3.254', external = '198.18.4.0/22', subscribers_per_address = {ratio} }}] }}]"
        );
        let (mut rig, each) =
            (Rig::sharded(4, &format!("nat.pool = ['198.18.0.0/30']\n{changes}")), 64512 / ratio);
        for place in 0..511 {
            let external = rig.open(subscriber(place + 1, 9)).unwrap();
            let [address, port] = [external.ip().to_bits() % 1024, external.port().into()];
            assert_eq!((address, (port - 1024) / each), (place / ratio, place % ratio), "at {ratio}");
            assert_eq!(rig.inbound(&udp(SERVER, external)), Ok(subscriber(place + 1, 9)));
        }
    }
}

#[test]
fn only_the_layout_and_its_overflow_are_logged() {
    let mut rig = Rig::new(&layout("first_port = 2000, ports = 10", "block_limit = 1,"));
    rig.tend_runs();
    assert_eq!(logged(&mut rig), [(Assigned, 0, 2000, Some(2)), (Assigned, 2, 2000, Some(2))]);
    assert_eq!(ports(&mut rig, 1, 0..4).len(), 4);
    rig.take_over();
    assert!(ports(&mut rig, 1, 4..8).iter().all(|it| (2012..2020).contains(it)));
    assert_eq!((logged(&mut rig), is_wholly_logged(&rig)), (vec![], true));

    let overflow = ports(&mut rig, 1, 8..12);
    assert!(overflow.iter().all(|it| !(2000..2020).contains(it)));
    assert_eq!(logged(&mut rig), [(Assigned, 1, overflow[0], None)]);
    assert_eq!(rig.open(subscriber(1, 12)), Err(Quota));
    assert_eq!(ports(&mut rig, 0, 0..8), Vec::from_iter(2000..2008));
    wait(&mut rig, 430);
    assert_eq!(BTreeSet::from_iter(logged(&mut rig)), [(Released, 1, overflow[0], None)].into());
    rig.wait(3200.0);
    rig.wait(1.0);
    assert!(logged(&mut rig).contains(&(Held, 2, 2000, Some(2))));
}

#[test]
fn without_room_beyond_the_ranges_or_with_no_blocks_allowed_nothing_overflows() {
    for (keys, of_class, reason) in
        [("first_port = 1024, ports = 8", "block_limit = 0,", Quota), ("first_port = 65520", "", PoolFull)]
    {
        let first = if reason == Quota { 1024 } else { 65520 };
        let mut rig = Rig::new(
            &layout(keys, of_class).replace("port_block", &format!("first_port = {first}, port_block")),
        );
        assert_eq!(ports(&mut rig, 2, 0..8), Vec::from_iter(first..first + 8));
        assert_eq!(rig.open(subscriber(2, 8)), Err(reason));
    }
}

#[test]
fn a_subscriber_is_told_only_of_the_free_blocks_that_it_can_get() {
    let mut rig = Rig::new(&layout("first_port = 2000, ports = 10", "block_limit = 1,"));
    // Its range has two whole blocks, and it may have one more.
    for (inside, free) in [(0..4, 3), (4..8, 2), (8..12, 1), (12..12, 0)] {
        let room = explain(&mut rig, Side::Inside, &udp(subscriber(1, 99), SERVER)).room.unwrap();
        assert_eq!((room.free_blocks, room.reserve_block_limit), (Some(free), None));
        ports(&mut rig, 1, inside);
    }
    assert_eq!(rig.open(subscriber(1, 99)), Err(Quota));
}

#[test]
fn a_change_of_layout_leaves_flows_their_ports_and_the_log_their_names() {
    for is_tended_at_once in [true, false] {
        let mut rig = Rig::new(&layout("first_port = 2004, ports = 4", ""));
        rig.tend_runs();
        let old = rig.open(subscriber(0, 1)).unwrap();
        logged(&mut rig);

        // The second subscriber is to have the block that the first still uses, and the next.
        rig.apply(&layout("first_port = 1996, ports = 8", ""));
        if is_tended_at_once {
            rig.tend_runs();
        }
        rig.take_over();
        assert_eq!(ports(&mut rig, 1, 0..4), Vec::from_iter(2008..2012));
        assert!(!(1996..2012).contains(&rig.open(subscriber(1, 4)).unwrap().port()));
        assert!((1996..2004).contains(&rig.open(subscriber(0, 2)).unwrap().port()));
        rig.tend_runs();
        let events = logged(&mut rig);
        let place = |event| {
            events.iter().position(|it| *it == event).unwrap_or_else(|| panic!("{event:?} {events:?}"))
        };
        assert!(place((Assigned, 0, 2004, None)) < place((Released, 0, 2004, Some(2))));
        assert!(!events.contains(&(Assigned, 0, 1996, Some(2))) && place((Assigned, 1, 2008, None)) > 0);
        assert_eq!((rig.inbound(&udp(SERVER, old)), is_wholly_logged(&rig)), (Ok(subscriber(0, 1)), true));

        rig.end_flows(|it| it.external() == old);
        wait(&mut rig, 122);
        logged(&mut rig);
        rig.tend_runs();
        let events = logged(&mut rig);
        assert_eq!([events[0], events[3]], [(Assigned, 0, 1996, Some(2)), (Held, 0, 1996, Some(2))]);
        assert_eq!((events[2], events.len()), ((Released, 1, 2008, None), 4));
        assert_eq!(ports(&mut rig, 1, 5..9), Vec::from_iter(2004..2008));
        assert_eq!((logged(&mut rig), is_wholly_logged(&rig)), (vec![], true));
    }
}

#[test]
fn a_forward_may_be_in_its_own_range_or_in_none() {
    let with = |external: &str| {
        let forwards = format!(
            "forwards = [{{ protocol = 'udp', external = '{external}', inside = '100.64.0.1:9' }}], port_block"
        );
        layout("first_port = 2000, ports = 10", "").replace("port_block", &forwards)
    };
    for external in ["198.18.1.0:80", "198.18.1.0:2013", "198.18.1.0:3000"] {
        let external: SocketAddrV4 = external.parse().unwrap();
        assert_eq!(
            Rig::new(&with(&external.to_string())).inbound(&udp(SERVER, external)),
            Ok(subscriber(1, 9))
        );
    }
    for (external, words) in
        [("198.18.1.0:2011", "gives some of ports 2008-2011 to others"), ("198.18.1.1:80", "on 198.18.1.0")]
    {
        let error = Plan::new(settings(&with(external)), 1).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn a_layout_that_cannot_work_is_refused() {
    let usual = layout("ports = 8", "");
    let second = "}, { inside = '100.64.1.0', external = '198.18.1.1', first_port = 1039, ports = 8 }]";
    for (changes, words) in [
        (layout("subscribers_per_address = 1", ""), "needs 4 at 1 each"),
        (layout("subscribers_per_address = 0", ""), "is 0"),
        (layout("first_port = 0", ""), "is 0"),
        (layout("ports = 40000", ""), "lower it to 32256"),
        (layout("ports = 5, first_port = 1025", ""), "`nat.port_block = 1`"),
        (layout("ports = 8", "translate = false,").replace("pool = 'old',", ""), "`translate` is false"),
        (usual.replace("pool = 'old',", ""), "name one of `nat.pools`"),
        (usual.replace("['100.64.0.0/30']", "['100.64.0.0/29']"), "has no place for 100.64.0.4/30"),
        (usual.replace("['198.18.1.0/31']", "['198.18.1.0']"), "puts 100.64.0.2 on 198.18.1.1"),
        (
            usual.replace("port_block", "exclude = ['198.18.1.1'], port_block"),
            "puts 100.64.0.2 on 198.18.1.1",
        ),
        (usual.replace("ports = 8 }]", &format!("ports = 8 {second}")), "gives 198.18.1.1:1039 to a second"),
        (
            usual.replace("}] }]", "}] }, { name = 'b', prefixes = ['100.64.9.0'], pool = 'old' }]"),
            "which has no layout",
        ),
    ] {
        let error = Plan::new(settings(&changes), 1).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }
    let warnings = Plan::new(settings(&layout("ports = 10", "")), 1).unwrap().wasteful_layouts();
    assert!(warnings[0].contains("only the 8") && warnings[0].contains("`nat.port_block = 10`"));
}

#[test]
fn a_shard_has_room_for_all_the_subscribers_that_a_layout_puts_there() {
    let crowded = |max: usize| {
        format!(
            "nat = {{ pool = ['198.18.0.0/28'], pools = [{{ name = 'old', addresses = ['198.18.1.0/31'] }}] }}
             subscribers = {{ max = {max}, classes = [{{ name = 'old', prefixes = ['100.64.0.0/22'], pool = 'old', deterministic = [
                {{ inside = '100.64.0.0/22', external = '198.18.1.0/31', ports = 64 }}] }}] }}"
        )
    };
    for (max, step) in [(2000, 1), (512, 2)] {
        let mut rig = Rig::sharded(16, &crowded(max));
        let refused = (0..1024).step_by(step).filter(|&host| rig.open(subscriber(host, 5000)).is_err());
        assert_eq!(refused.count(), 0, "with room for {max}");
    }
}

#[test]
fn a_router_is_told_the_shard_of_each_subscriber_that_has_followed_an_address_or_is_pinned() {
    let file = "nat = { pool = ['198.18.0.0/26'], one_to_one = [{ inside = '100.64.1.0/30', external = '198.18.0.10-198.18.0.13' }], pools = [
            { name = 'old', addresses = ['198.18.1.0/30'] }, { name = 'small', addresses = ['198.18.2.0/30'] }] }
         subscribers = { prefixes = ['100.64.0.0/22'], classes = [{ name = 'small', prefixes = ['100.64.2.0/25'], pool = 'small' },
            { name = 'old', prefixes = ['100.64.0.0/24'], pool = 'old', deterministic = [{ inside = '100.64.0.0/24', external = '198.18.1.0/30' }] }] }";
    let [plan, plain] = [file, "nat.pool = ['198.18.0.0/26']"].map(|it| Plan::new(settings(it), 16).unwrap());
    let displaced = plan.policy().displaced_subscribers(16).unwrap();
    assert_eq!(displaced.len(), 4 + 4 + 128);
    for host in (0..1024).map(|it| *subscriber(it, 0).ip()) {
        let told = displaced.iter().find(|(range, _)| range.contains(host));
        assert_eq!(
            told.map_or(plain.shard_of_subscriber(host), |it| it.1.unwrap()),
            plan.shard_of_subscriber(host)
        );
    }
}

#[test]
fn an_end_does_not_get_its_port_of_the_overflow_back_once_its_range_has_room() {
    for mapping in ["per-flow", "endpoint-independent"] {
        let mut rig = Rig::new(&format!(
            "nat.pools = [{{ name = 'a', addresses = ['198.18.8.0'] }}]
            subscribers.classes = [{{ name = 'a', prefixes = ['100.64.0.0/29'], pool = 'a', mapping = '{mapping}', deterministic = [
                {{ inside = '100.64.0.0/29', external = '198.18.8.0', ports = 64 }} ] }}]"
        ));
        let from = |port| crate::wire::with_port(crate::wire::CLIENT, port);
        let ports = Vec::from_iter((1..=65).map(|port| rig.open(from(port)).unwrap().port()));
        assert_ne!(ports[64] / 64, ports[0] / 64);
        rig.end_flows(|it| it.inside() != from(65));
        crate::forwards::wait(&mut rig, 125);
        rig.end_flows(|_| true);
        assert_eq!(rig.open(from(65)).unwrap().port() / 64, ports[0] / 64, "{mapping}");
    }
}
